//! Several shards on virtual time. An entry commits `commit_ticks` after it is built.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use bursa_ledger::*;
use bursa_protocol::wire::{decode_value, encode_value};
use bursa_protocol::*;
use rand::prelude::*;

pub const BALANCE: Amount = 1_000_000;
pub const TICKS_PER_BLOCK: u64 = 10;
const BLOCK_INTERVAL_MS: u32 = 500;
const START_UNIX_MS: u64 = 1_800_000_000_000;

pub struct Cluster {
    pub config: LedgerConfig,
    pub shards: Vec<Shard>,
    pub network: Network,
    /// Added to the wall clock only.
    pub clock_offset_ms: u64,
    pub commit_ticks: u64,
    pub tick_ms: u64,
    /// It sends the next requests.
    pub token: Option<TokenKey>,
    options: LeaderOptions,
    tick: u64,
    next_nonce: u64,
    responses: Vec<Vec<Response>>,
}

#[derive(Clone)]
pub struct Shard {
    pub ledger: Ledger,
    pub history: History,
    pub leader: Option<Leader>,
    /// With the tick at which each was built.
    pub entries_in_flight: VecDeque<(u64, Vec<u8>)>,
    /// The credits that the shard has applied while it was open, by height.
    open_credit_counts: BTreeMap<u64, u64>,
}

#[derive(Clone, Default)]
pub struct History {
    pub records: Vec<Record>,
    details: DetailList,
    /// The payments of each id, or else its first rejection.
    pub settled: HashMap<(AccountId, TransferId), Vec<DetailedRecord>>,
    /// The payments and reservations of the later payers of transactions.
    later_uses: HashMap<(AccountId, TransferId), Vec<DetailedRecord>>,
}

pub struct Network {
    pub random: StdRng,
    pub loss_rate: f64,
    pub duplicate_rate: f64,
    pub delay_ticks_max: u64,
    /// Messages from the first shard to the second are dropped.
    pub blocked: BTreeSet<(ShardId, ShardId)>,
    /// Every message so far, as `(from, to, encoding)`.
    pub sent: Vec<(ShardId, ShardId, Vec<u8>)>,
    /// Indexes into `sent`, by delivery tick.
    queue: BTreeMap<u64, Vec<usize>>,
}

/// Returns a config with 100 accounts per shard.
pub fn create_config(shard_count: u32, receipt_quota: u64) -> LedgerConfig {
    LedgerConfig {
        account_count: 100 * u64::from(shard_count),
        initial_balance: BALANCE,
        receipt_quota,
        ..LedgerConfig::new(shard_count, BLOCK_INTERVAL_MS)
    }
}

pub fn create_transfer(id: u64, from: AccountId, to: AccountId, amount: Amount) -> Transfer {
    Transfer { id: TransferId::from_u64_pair(7, id), from, to, amount, max_fee: 0 }
}

impl IdIndex for History {
    fn find_settled(
        &mut self,
        transfers: &[Transfer],
        _first_event: u64,
        found: &mut Vec<(usize, DetailedRecord)>,
    ) {
        for (index, transfer) in transfers.iter().enumerate() {
            let key = (transfer.from, transfer.id);
            let records =
                self.settled.get(&key).into_iter().chain(self.later_uses.get(&key)).flatten();
            found.extend(records.map(|record| (index, *record)));
        }
    }
}

impl History {
    pub fn iter_detailed(&self) -> impl Iterator<Item = DetailedRecord> {
        self.iter_events(0..self.records.len() as u64).map(|event| (&event).into())
    }

    pub fn iter_events(&self, indexes: std::ops::Range<u64>) -> impl Iterator<Item = Event> {
        indexes.map(|index| Event {
            index,
            stamp: Stamp::default(),
            record: self.records[index as usize],
            details: *self.details.get(index as usize),
        })
    }

    fn run_refund_read(&self, read: RefundRead) -> RefundTotals {
        let mut sums = read.start_sums();
        self.iter_events(0..self.records.len() as u64).for_each(|event| sums.add_event(&event));
        sums.finish_read(&Default::default()).0
    }
}

impl Shard {
    fn commit_entry(&mut self) -> bool {
        let Some((_, entry)) = self.entries_in_flight.pop_front() else { return false };
        let History { records, details, settled, later_uses } = &mut self.history;
        let first = records.len();
        // The entry's seal may change it for the next block.
        let quota = self.ledger.get_summary().receipt_quota;
        let is_open = self.ledger.get_recovery_phase() == RecoveryPhase::Open;
        let is_reconciling = !is_open || self.ledger.get_summary().halted_pair_count > 0;
        let mut append = |_, applied: &RecordBatch| {
            details.append_range(&applied.details, 0..applied.get_length(), records.len());
            records.extend(applied.iter());
        };
        self.ledger.apply(&entry, &mut append).unwrap();
        if is_open {
            let height = self.ledger.get_stamp().height;
            let credits = records[first..].iter().filter(|it| it.kind == RecordKind::Credit);
            let credit_count = self.open_credit_counts.entry(height).or_default();
            *credit_count += credits.count() as u64;
            assert!(*credit_count <= quota, "{credit_count} credits at height {height}");
        }
        let start = HistoryPoint { last_entry: self.ledger.get_stamp(), event_count: first as u64 };
        let predicted_count = Ledger::predict_end(start, &entry).event_count as usize;
        // The prediction omits the events of a reconciliation, on either side of the pair.
        assert!(
            predicted_count == records.len() || is_reconciling && predicted_count < records.len(),
            "predict_end gave {predicted_count} events, but there are {}",
            records.len()
        );
        for (index, &record) in (first..).zip(&records[first..]).filter(|it| it.1.kind.uses_id()) {
            let details = *details.get(index);
            if details.first_payer.is_some() {
                let key = (record.from, record.id);
                later_uses.entry(key).or_default().push(DetailedRecord { record, details });
            }
            if !record.kind.settles_id() {
                continue;
            }
            let earlier =
                settled.entry((details.get_id_owner(record.from), record.id)).or_default();
            let is_other_leg = |it: &&DetailedRecord| {
                it.details.leg.zip(details.leg).is_some_and(|legs| legs.0.index != legs.1.index)
                    || it.details.is_partial
            };
            let previous = earlier
                .iter()
                .find(|it| !is_other_leg(it) && !it.record.kind.is_hold())
                .map(|it| it.record);
            // A shard that did not know of its rewind may have rejected the id of a lost debit.
            let is_restored = !is_open
                && record.kind == RecordKind::Debit
                && previous.is_some_and(|first| matches!(first.kind, RecordKind::Rejected(_)));
            assert!(previous.is_none() || is_restored, "{record:?} settles its id a second time");
            earlier.retain(|it| !it.record.is_rejection());
            earlier.push(DetailedRecord { record, details });
        }
        true
    }
}

impl Network {
    fn send(&mut self, tick: u64, from: ShardId, to: ShardId, message: &PairMessage) {
        let mut encoding = Vec::new();
        encode_value(message, &mut encoding);
        self.sent.push((from, to, encoding));
        let is_lost = self.blocked.contains(&(from, to)) || self.random.random_bool(self.loss_rate);
        let copy_count = u32::from(!is_lost)
            + u32::from(!is_lost && self.random.random_bool(self.duplicate_rate));
        for _ in 0..copy_count {
            let delay = self.random.random_range(1..=self.delay_ticks_max);
            self.queue.entry(tick + delay).or_default().push(self.sent.len() - 1);
        }
    }
}

impl Cluster {
    pub fn new(shard_count: u32, receipt_quota: u64) -> Self {
        Self::with_options(create_config(shard_count, receipt_quota), LeaderOptions::default())
    }

    pub fn with_options(config: LedgerConfig, options: LeaderOptions) -> Self {
        let create_shard = |shard| Shard {
            ledger: Ledger::new(config, shard),
            history: History::default(),
            leader: None,
            entries_in_flight: VecDeque::new(),
            open_credit_counts: BTreeMap::new(),
        };
        let mut cluster = Self {
            config,
            shards: (0..config.shard_count).map(create_shard).collect(),
            network: Network {
                random: StdRng::seed_from_u64(0),
                loss_rate: 0.0,
                duplicate_rate: 0.0,
                delay_ticks_max: 1,
                blocked: BTreeSet::new(),
                sent: Vec::new(),
                queue: BTreeMap::new(),
            },
            options,
            clock_offset_ms: 0,
            commit_ticks: 1,
            token: None,
            tick_ms: u64::from(BLOCK_INTERVAL_MS) / TICKS_PER_BLOCK,
            tick: 0,
            next_nonce: 1,
            responses: Vec::new(),
        };
        (0..config.shard_count).for_each(|shard| cluster.start_leader(shard));
        cluster
    }

    pub fn get_time(&self) -> Time {
        let elapsed_ms = self.tick * self.tick_ms;
        Time {
            monotonic: Duration::from_millis(elapsed_ms),
            unix_ms: START_UNIX_MS + self.clock_offset_ms + elapsed_ms,
        }
    }

    pub fn get_ledger(&self, shard: ShardId) -> &Ledger {
        &self.shards[shard as usize].ledger
    }

    pub fn get_balance(&self, account: AccountId) -> Amount {
        let ledger = self.get_ledger(get_shard(account, self.config.shard_count));
        ledger.get_account(account).unwrap().balance
    }

    /// The oldest entry in flight is committed without any reply, or else lost like the others.
    pub fn stop_leader(&mut self, shard: ShardId, is_entry_committed: bool) {
        let shard = &mut self.shards[shard as usize];
        if is_entry_committed {
            shard.commit_entry();
        }
        (shard.leader, shard.entries_in_flight) = Default::default();
    }

    pub fn recover_shard(&mut self, shard: ShardId) {
        self.shards[shard as usize].ledger.mark_recovered(None);
        self.start_leader(shard);
    }

    /// The new leader starts from a snapshot, so every failover tests the snapshot format too.
    pub fn start_leader(&mut self, index: ShardId) {
        self.stop_leader(index, false);
        let now = self.get_time();
        let shard = &mut self.shards[index as usize];
        let mut snapshot = Vec::new();
        shard.ledger.encode_snapshot(&mut snapshot);
        let restored = Ledger::decode_snapshot(self.config, index, &snapshot).unwrap();
        assert!(restored == shard.ledger, "shard {index} differs after a snapshot");
        shard.leader = Some(Leader::new(&restored, self.options, self.next_nonce, now));
        self.next_nonce += 1;
    }

    pub fn run_tick(&mut self) {
        self.tick += 1;
        for index in self.network.queue.remove(&self.tick).unwrap_or_default() {
            self.deliver_message(index);
        }
        let now = self.get_time();
        for index in 0..self.config.shard_count {
            self.poll_payroll(index);
            let shard = &mut self.shards[index as usize];
            let mut output = Output::default();
            let is_due = |(tick, _): &(u64, _)| tick + self.commit_ticks <= self.tick;
            let is_committed =
                shard.entries_in_flight.front().is_some_and(is_due) && shard.commit_entry();
            if let Some(leader) = &mut shard.leader {
                if is_committed {
                    leader.complete_entry(&shard.ledger, &mut output);
                }
                if leader.has_work(now) && leader.can_build_entry(&shard.ledger) {
                    let entry = leader.build_entry(&shard.ledger, &mut shard.history, now);
                    shard.entries_in_flight.push_back((self.tick, entry));
                }
            } else if self.tick.is_multiple_of(2 * TICKS_PER_BLOCK) {
                output.messages = shard.ledger.get_undelivered_messages();
            }
            self.route_output(index, output);
        }
    }

    pub fn run_blocks(&mut self, block_count: u64) {
        (0..block_count * TICKS_PER_BLOCK).for_each(|_| self.run_tick());
    }

    /// Delivers `network.sent[index]` now, whether or not it was delivered before.
    pub fn deliver_message(&mut self, index: usize) {
        let mut output = Output::default();
        let (from, to, ref encoding) = self.network.sent[index];
        let Shard { ledger, leader: Some(leader), .. } = &mut self.shards[to as usize] else {
            return;
        };
        leader.receive(ledger, from, decode_value(encoding).unwrap(), &mut output);
        self.route_output(to, output);
    }

    /// Submits the rows of the shard's payroll runs that are due.
    pub fn poll_payroll(&mut self, shard: ShardId) {
        let Shard { ledger, leader: Some(leader), .. } = &mut self.shards[shard as usize] else {
            return;
        };
        let mut output = Output::default();
        for (request, operation) in leader.payroll_scheduler.take_requests(ledger) {
            leader.submit(request, operation, &mut output);
        }
        self.route_output(shard, output);
    }

    fn route_output(&mut self, shard: ShardId, mut output: Output) {
        if let Shard { ledger, leader: Some(leader), .. } = &mut self.shards[shard as usize] {
            leader.payroll_scheduler.take_responses(ledger, &mut output.responses);
        }
        for (request, response) in output.responses {
            assert!(!self.is_finished(request), "{response:?} follows the last response");
            self.responses[request as usize].push(response);
        }
        for (to, message) in output.messages {
            self.network.send(self.tick, shard, to, &message);
        }
        for read in output.refund_reads {
            let Shard { ledger, history, leader, .. } = &mut self.shards[shard as usize];
            let (totals, mut output) = (history.run_refund_read(read), Output::default());
            leader.as_mut().unwrap().complete_refund_read(ledger, totals, &mut output);
            self.route_output(shard, output);
        }
        for read in output.stream_reads {
            let Shard { ledger, history, leader, .. } = &mut self.shards[shard as usize];
            let Ok(page) = read.run(history.records.len() as u64, |indexes| {
                Ok::<_, Infallible>(history.iter_events(indexes).collect())
            });
            let mut output = Output::default();
            leader.as_mut().unwrap().complete_stream_read(ledger, &read, Some(page), &mut output);
            self.route_output(shard, output);
        }
    }

    /// A request to a shard without a leader is never answered.
    pub fn submit(&mut self, shard: ShardId, operation: LedgerOperation) -> RequestId {
        self.submit_prefetched(shard, operation, PrefetchedIds::default())
    }

    /// Like [`Self::submit`], but the records of the operation's ids first leave the id index, so
    /// that only its prefetch has them.
    pub fn submit_after_eviction(
        &mut self,
        shard: ShardId,
        operation: LedgerOperation,
    ) -> RequestId {
        let history = &mut self.shards[shard as usize].history;
        let mut prefetched =
            PrefetchedIds { first_event: history.records.len() as u64, found: Vec::new() };
        for (index, id) in get_transfer_ids(&operation).enumerate() {
            let records = [history.settled.remove(&id), history.later_uses.remove(&id)];
            let records = records.into_iter().flatten().flatten();
            prefetched.found.extend(records.map(|record| (index, PrefetchedId::Settled(record))));
        }
        self.submit_prefetched(shard, operation, prefetched)
    }

    fn submit_prefetched(
        &mut self,
        shard: ShardId,
        operation: LedgerOperation,
        prefetched: PrefetchedIds,
    ) -> RequestId {
        let request = self.responses.len() as RequestId;
        self.responses.push(Vec::new());
        let mut output = Output::default();
        if let Some(leader) = &mut self.shards[shard as usize].leader {
            leader.submit_prefetched(request, self.token, operation, prefetched, &mut output);
        }
        self.route_output(shard, output);
        request
    }

    /// All payers must be on one shard.
    pub fn submit_transfers(&mut self, transfers: &[Transfer], wait: Wait) -> RequestId {
        let shard = get_shard(transfers[0].from, self.config.shard_count);
        self.submit(shard, LedgerOperation::Transfer { transfers: transfers.to_vec(), wait })
    }

    pub fn is_finished(&self, request: RequestId) -> bool {
        self.responses[request as usize].last().is_some_and(Response::is_last)
    }

    /// Returns the last response.
    pub fn wait_for_request(&mut self, request: RequestId) -> Response {
        let deadline = self.tick + 100 * TICKS_PER_BLOCK;
        while !self.is_finished(request) {
            assert!(self.tick < deadline, "request {request} timed out");
            self.run_tick();
        }
        self.responses[request as usize].last().unwrap().clone()
    }

    pub fn execute(&mut self, shard: ShardId, operation: LedgerOperation) -> Response {
        let request = self.submit(shard, operation);
        self.wait_for_request(request)
    }

    pub fn execute_transfers(&mut self, transfers: &[Transfer], wait: Wait) -> Vec<TransferResult> {
        let request = self.submit_transfers(transfers, wait);
        self.wait_for_results(request)
    }

    pub fn wait_for_results(&mut self, request: RequestId) -> Vec<TransferResult> {
        self.wait_for_request(request);
        self.get_results(request).into_values().collect()
    }

    /// Returns the latest result of each transfer that has one, by index.
    pub fn get_results(&self, request: RequestId) -> BTreeMap<u32, TransferResult> {
        let mut results = BTreeMap::new();
        for response in &self.responses[request as usize] {
            let Response::Transfers(updates) = response else { continue };
            for &(index, result) in &updates.results {
                assert_eq!(results.insert(index, result), None, "index {index} has two results");
            }
            for &index in &updates.credited {
                let TransferResult::Saved { fee, sequence, replayed } = results[&index] else {
                    panic!("index {index} is credited after {:?}", results[&index]);
                };
                let sequence = Some(sequence);
                results.insert(index, TransferResult::Credited { fee, sequence, replayed });
            }
        }
        results
    }

    /// Audits one shard after another while the cluster keeps running.
    pub fn run_audit(&mut self, epoch: u64) -> Audit {
        let shards = 0..self.config.shard_count;
        let get_capture = |shard| match self.execute(shard, LedgerOperation::Audit { epoch }) {
            Response::Audit { capture: Some(capture), .. }
            | Response::AssetAudit { capture: Some(capture), .. } => capture,
            response => panic!("shard {shard} answered {response:?}"),
        };
        Audit::from_captures(&shards.map(get_capture).collect::<Vec<_>>())
    }

    /// Asserts that each pair's credits equal its debits in order, and that no pair is halted.
    pub fn assert_settled(&self) {
        assert!(self.get_streams(RecordKind::Debit) == self.get_streams(RecordKind::Credit));
        self.assert_idle();
    }

    /// Like [`Self::assert_settled`], but the ends of a pair may have different orders.
    #[track_caller]
    pub fn assert_reconciled(&self) {
        self.assert_idle();
        let [debits, credits] = [RecordKind::Debit, RecordKind::Credit].map(|kind| {
            let mut receipts = Vec::from_iter(self.get_streams(kind).into_values().flatten());
            receipts.sort_unstable();
            receipts
        });
        assert!(debits == credits, "{} debits, {} credits", debits.len(), credits.len());
        let is_unique =
            credits.is_sorted_by(|first, second| (first.0, first.1) < (second.0, second.1));
        assert!(is_unique, "an id was paid twice");
    }

    #[track_caller]
    fn assert_idle(&self) {
        for summary in self.shards.iter().map(|shard| shard.ledger.get_summary()) {
            let state =
                (summary.recovery.phase, summary.halted_pair_count, summary.outbox_receipts);
            assert_eq!(state, (RecoveryPhase::Open, 0, 0));
        }
    }

    /// Returns the records of `kind` by pair, and asserts that their sequences are consecutive.
    fn get_streams(&self, kind: RecordKind) -> BTreeMap<[ShardId; 2], Vec<ReceiptFields>> {
        let mut streams: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let records = self.shards.iter().flat_map(|shard| &shard.history.records);
        for record in records.filter(|record| record.kind == kind) {
            let pair = [record.from, record.to].map(|id| get_shard(id, self.config.shard_count));
            let stream = streams.entry(pair).or_default();
            assert_eq!(record.sequence, stream.len() as u64, "{record:?}");
            stream.push((record.from, record.id, record.to, record.amount));
        }
        streams
    }
}

type ReceiptFields = (AccountId, TransferId, AccountId, Amount);

/// Returns each result's reason, or its status if it has none.
pub fn get_outcomes(results: &[TransferResult]) -> Vec<&'static str> {
    results
        .iter()
        .map(|result| result.get_reason_name().unwrap_or(result.get_status_name()))
        .collect()
}

pub fn count_outcome(results: &[TransferResult], outcome: &str) -> usize {
    get_outcomes(results).into_iter().filter(|&name| name == outcome).count()
}
