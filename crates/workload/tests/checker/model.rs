//! A minimal correct ledger, whose histories and answers the tests corrupt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::*;
use bursa_workload::*;

pub const SHARD_COUNT: u32 = 3;
pub const DELAY_BOUND_BLOCKS: u64 = 4;

pub const WORKLOAD: &str = r#"
seed = 1
shard_count = 3
account_count = 30
initial_balance = 1_000_000
block_interval_ms = 100
receipt_quota = 50

[[stream]]
name = "retail"
start_block = 0
end_block = 80
transfers_per_block = 30
source = { shards = "all" }
destination = { shards = "all" }
amount = { min = 1, max = 500 }
max_fee = { min = 0, max = 4 }
resubmit_fraction = 0.1
"#;

pub struct Model {
    pub config: LedgerConfig,
    pub plan: Arc<Plan>,
    pub sources: Vec<Source>,
    pub operations: OperationLog,
    pub baselines: Vec<Baseline>,
    pub events: Vec<Vec<Event>>,
    pub states: Vec<FinalState>,
    pub windows: Vec<FaultWindow>,
    pub handover_limit: HandoverLimit,
    pub now: Duration,
    records: BTreeMap<(AccountId, TransferId), Record>,
}

impl Model {
    pub fn new() -> Self {
        Self::with_workload(WORKLOAD)
    }

    pub fn with_workload(text: &str) -> Self {
        let workload = Workload::parse(text).unwrap();
        let config = workload.get_ledger_config();
        let plan = Arc::new(Plan::new(&workload, PlanOptions::default()).unwrap());
        let baselines = Vec::from_iter((0..SHARD_COUNT).map(|it| Baseline::genesis(&config, it)));
        let create_state = |baseline: &Baseline| FinalState {
            summary: ShardSummary { delay_bound_blocks: DELAY_BOUND_BLOCKS, ..Default::default() },
            pairs: (0..SHARD_COUNT).map(|peer| PairStatus { peer, ..Default::default() }).collect(),
            balances: baseline.balances.clone(),
            issuer_balance: baseline.issuer_balance,
            ..FinalState::default()
        };
        Self {
            config,
            sources: (0..SHARD_COUNT).map(|shard| Source::new(plan.clone(), shard)).collect(),
            plan,
            operations: OperationLog::new(config),
            events: vec![Vec::new(); SHARD_COUNT as usize],
            states: baselines.iter().map(create_state).collect(),
            baselines,
            windows: Vec::new(),
            handover_limit: HandoverLimit::default(),
            now: Duration::ZERO,
            records: BTreeMap::new(),
        }
    }

    /// Sends the plan in steps of 10 ms. `answer` returns `None` to leave a request unanswered.
    pub fn run_load(
        &mut self,
        mut answer: impl FnMut(&mut Self, Transfer) -> Option<TransferResult>,
    ) {
        while !self.sources.iter().all(Source::is_done) {
            self.now += Duration::from_millis(10);
            for shard in 0..self.sources.len() {
                let Some((mut batch, transfers)) = self.sources[shard].take_batch(self.now, 1000)
                else {
                    continue;
                };
                let results = (0..).zip(transfers);
                let results = results.filter_map(|(index, it)| Some((index, answer(self, it)?)));
                let updates = TransferUpdates { results: results.collect(), ..Default::default() };
                self.sources[shard].record_updates(&mut batch, &updates, self.now);
                self.sources[shard].finish_batch(batch, self.now);
            }
        }
    }

    /// Applies `transfer` without validation, at half its `max_fee`.
    pub fn execute(&mut self, transfer: Transfer) -> TransferResult {
        let Transfer { id, from, to, amount, max_fee } = transfer;
        if let Some(record) = self.records.get(&(from, id)) {
            return get_result(record, true);
        }
        let [source, destination] = [from, to].map(|it| get_shard(it, SHARD_COUNT) as usize);
        let mut record =
            Record { kind: RecordKind::Local, id, from, to, amount, fee: 0, sequence: 0 };
        if source != destination {
            let sequence = self.states[source].pairs[destination].next_send;
            self.states[source].pairs[destination].next_send += 1;
            self.states[destination].pairs[source].next_expected += 1;
            self.append_record(to, Record { kind: RecordKind::Credit, sequence, ..record });
            record = Record { kind: RecordKind::Debit, fee: max_fee / 2, sequence, ..record };
        }
        self.append_record(from, record);
        self.add_balance(from, -((amount + record.fee) as i64));
        self.add_balance(to, amount as i64);
        self.add_balance(get_fee_account(source as ShardId), record.fee as i64);
        self.records.insert((from, id), record);
        get_result(&record, false)
    }

    /// Logs and executes a transfer that is not in the plan.
    pub fn submit(&mut self, transfer: Transfer) {
        let attempt = self.operations.record_transfer(transfer);
        let result = self.execute(transfer);
        self.operations.record_result(attempt, result);
    }

    /// Logs a transfer that is not in the plan, and rejects it whatever the state.
    pub fn reject(&mut self, transfer: Transfer, reason: RejectReason) {
        let Transfer { id, from, to, amount, .. } = transfer;
        let kind = RecordKind::Rejected(reason);
        self.append_record(from, Record { kind, id, from, to, amount, fee: 0, sequence: 0 });
        self.answer(transfer, TransferResult::Rejected { reason, replayed: false });
    }

    /// Logs a transfer that is not in the plan, and answers it without a record.
    pub fn answer(&mut self, transfer: Transfer, result: TransferResult) {
        let attempt = self.operations.record_transfer(transfer);
        self.operations.record_result(attempt, result);
    }

    /// Appends a record of `kind` for `account` that moves no money, and updates the final state.
    pub fn append_account_record(&mut self, kind: RecordKind, account: AccountId, id: TransferId) {
        let state = &mut self.states[get_shard(account, SHARD_COUNT) as usize];
        let mut record = Record { kind, id, from: account, to: 0, amount: 0, fee: 0, sequence: 0 };
        match kind {
            RecordKind::AccountCreated => {
                (record.from, record.to) = (0, account);
                state.balances.push(0);
            }
            RecordKind::Frozen => _ = state.frozen_accounts.insert(account),
            RecordKind::Unfrozen => _ = state.frozen_accounts.remove(&account),
            _ => {}
        }
        self.append_record(account, record);
    }

    pub fn add_balance(&mut self, account: AccountId, change: i64) {
        let shard = get_shard(account, SHARD_COUNT);
        let state = &mut self.states[shard as usize];
        let balance = match account {
            ISSUER_ACCOUNT => &mut state.issuer_balance,
            _ if account == get_fee_account(shard) => &mut state.summary.fee_balance,
            _ => &mut state.balances[(account / u64::from(SHARD_COUNT)) as usize],
        };
        *balance = balance.wrapping_add_signed(change);
    }

    /// Returns the index of the last event of shard 0 that has `kind`.
    pub fn find_event(&self, kind: RecordKind) -> usize {
        self.events[0].iter().rposition(|event| event.record.kind == kind).unwrap()
    }

    pub fn renumber_events(&mut self) {
        (0..).zip(&mut self.events[0]).for_each(|(index, event)| event.index = index);
    }

    pub fn create_tally(&self, shards: impl IntoIterator<Item = usize>) -> Tally {
        let check_shard = |shard: usize| {
            let (source, baseline) = (&self.sources[shard], self.baselines[shard].clone());
            let mut checker = ShardChecker::new(source, &self.operations, baseline);
            self.events[shard].chunks(100).for_each(|page| checker.check_events(page));
            (checker.finish(&self.states[shard]), SourceTally::new(source, &self.windows))
        };
        let checks = shards.into_iter().map(check_shard).collect();
        Tally::new(&self.plan, Some(&self.handover_limit), checks)
    }

    pub fn create_report(&self) -> Report {
        self.create_tally(0..self.sources.len()).into_report()
    }

    fn append_record(&mut self, account: AccountId, record: Record) {
        let shard = get_shard(account, SHARD_COUNT) as usize;
        let index = self.baselines[shard].event_count + self.events[shard].len() as u64;
        let unix_ms = self.now.as_millis() as u64;
        let stamp = Stamp { height: self.plan.get_block(self.now), unix_ms };
        self.events[shard].push(Event { index, stamp, record, details: Default::default() });
    }
}

fn get_result(record: &Record, replayed: bool) -> TransferResult {
    let sequence = (record.kind == RecordKind::Debit).then_some(record.sequence);
    TransferResult::Credited { fee: record.fee, sequence, replayed }
}
