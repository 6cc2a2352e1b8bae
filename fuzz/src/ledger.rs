//! Two shards that exchange transfers, without replication.

use std::convert::Infallible;
use std::time::Duration;

use bursa_ledger::{IdIndex, Leader, LeaderOptions, Ledger, Output, PairMessage};
use bursa_protocol::{
    LedgerConfig, LedgerOperation, PayrollAction, PayrollContent, PayrollOpening, PayrollPayments,
    PayrollRequest, Record, RecoveryPhase, ShardId, Time, Transfer, TransferId, Wait,
};

pub const CONFIG: LedgerConfig = LedgerConfig {
    account_count: 8,
    initial_balance: 1000,
    receipt_quota: 4,
    ..LedgerConfig::new(2, 100)
};

#[derive(Clone)]
pub struct Shard {
    pub ledger: Ledger,
    leader: Leader,
    records: Records,
    messages: Vec<PairMessage>,
    now: Time,
    request_count: u64,
}

/// One entry of shard 0 with the state that it applies to.
pub struct Step {
    pub shard: Shard,
    pub entry: Vec<u8>,
    /// What shard 1 sent in the same round.
    pub messages: Vec<PairMessage>,
}

#[derive(Clone, Default)]
struct Records(Vec<Record>);

impl IdIndex for Records {
    fn find_settled(
        &mut self,
        transfers: &[Transfer],
        _first_event: u64,
        found: &mut Vec<(usize, bursa_protocol::DetailedRecord)>,
    ) {
        for (index, transfer) in transfers.iter().enumerate() {
            let record = self.0.iter().find(|record| {
                record.kind.settles_id() && (record.from, record.id) == (transfer.from, transfer.id)
            });
            found.extend(record.map(|record| (index, (*record).into())));
        }
    }
}

impl Shard {
    fn new(shard: ShardId) -> Self {
        let (ledger, now) = (Ledger::new(CONFIG, shard), Time::default());
        let leader = Leader::new(&ledger, LeaderOptions::default(), 1, now);
        Self {
            ledger,
            leader,
            records: Records::default(),
            messages: Vec::new(),
            now,
            request_count: 0,
        }
    }

    pub fn submit(&mut self, operation: LedgerOperation) {
        self.request_count += 1;
        self.leader.submit(self.request_count, operation, &mut Output::default());
    }

    pub fn receive(&mut self, peer: ShardId, message: PairMessage) {
        let mut output = Output::default();
        self.leader.receive(&self.ledger, peer, message, &mut output);
        self.take_output(output);
    }

    /// Runs the history reads of `output`, and keeps its messages for the next entry.
    fn take_output(&mut self, mut output: Output) {
        while let Some(read) = output.stream_reads.pop() {
            let records = &self.records.0;
            let Ok(page) = read.run(records.len() as u64, |indexes| {
                Ok::<_, Infallible>(
                    records[indexes.start as usize..indexes.end as usize].iter().copied().collect(),
                )
            });
            self.leader.complete_stream_read(&self.ledger, &read, Some(page), &mut output);
        }
        self.messages.extend(output.messages.into_iter().map(|(_, message)| message));
    }

    fn recover(&mut self) {
        self.ledger.mark_recovered(None);
        self.leader = Leader::new(&self.ledger, LeaderOptions::default(), 2, self.now);
    }

    /// Builds and applies an entry, which must be valid. Returns it and the messages that follow.
    pub fn commit_entry(&mut self) -> (Vec<u8>, Vec<PairMessage>) {
        self.now.monotonic += Duration::from_millis(60);
        let entry = self.leader.build_entry(&self.ledger, &mut self.records, self.now);
        let mut records = Vec::new();
        self.ledger.apply(&entry, &mut |_, applied| records.extend(applied.iter())).unwrap();
        self.records.0.append(&mut records);
        let mut output = Output::default();
        self.leader.complete_entry(&self.ledger, &mut output);
        self.take_output(output);
        (entry, std::mem::take(&mut self.messages))
    }
}

/// Takes each batch through its four steps, one per round.
fn create_payroll_operation(payer: u64, round: u64) -> LedgerOperation {
    let (batch_name, digest) = ((round / 4).to_string(), [(round / 4) as u8; 32]);
    let action = match round % 4 {
        0 => PayrollAction::Open {
            opening: PayrollOpening {
                normalized_name: batch_name.clone(),
                content: PayrollContent { row_count: 2, total: 2, digest },
                paid: PayrollPayments::default(),
                has_pending_rows: true,
                allows_similar_name: false,
                allows_same_content: true,
            },
            is_retry: false,
            chunk_count: 0,
            compared_revision: 0,
            batch_version: 0,
        },
        1 => {
            let id = |to| TransferId::from_u64_pair(round << 16 | 0x8000, to);
            let create_row = |to| Transfer { id: id(to), from: payer, to, amount: 1, max_fee: 9 };
            let transfers = [6, 7].map(create_row).into();
            PayrollAction::Pay {
                transfers,
                wait: Wait::Saved,
                allows_repeated_payee: false,
                pays_pending: true,
            }
        }
        2 => PayrollAction::RestoreClaims { payees: vec![5], payment_count: Some(2) },
        _ => PayrollAction::Complete { digest },
    };
    LedgerOperation::Payroll(Box::new(PayrollRequest {
        payer,
        batch_name,
        action,
        expected_recovery: None,
    }))
}

/// Shard 0 is recovered halfway from an early state, so the later steps are of its reconciliation.
fn create_steps() -> Vec<Step> {
    let mut shards = [0, 1].map(Shard::new);
    let mut backup = shards[0].clone();
    let create_step = |round: u64| {
        if round == 1 {
            backup = shards[0].clone();
        } else if round == 8 {
            shards[0] = Shard { now: shards[0].now, ..backup.clone() };
            shards[0].recover();
        }
        for (from, shard) in (0..).zip(&mut shards) {
            let id = |to| TransferId::from_u64_pair(round, to);
            let transfers =
                (0..5).map(|to| Transfer { id: id(to), from, to, amount: 1 + to, max_fee: to });
            shard.submit(LedgerOperation::Transfer {
                transfers: transfers.collect(),
                wait: Wait::Credited,
            });
            shard.submit(LedgerOperation::CreateAccounts { external_ids: vec![round.to_string()] });
            shard.submit(LedgerOperation::SetFrozen {
                account: from + 2,
                frozen: round.is_multiple_of(2),
                freeze_version: shard
                    .ledger
                    .get_account(from + 2)
                    .map_or(0, |it| it.freeze_version),
            });
            shard.submit(LedgerOperation::Audit { epoch: round / 3 });
            shard.submit(create_payroll_operation(from, round));
        }
        let shard = shards[0].clone();
        let [(entry, sent), (_, messages)] = shards.each_mut().map(Shard::commit_entry);
        sent.into_iter().for_each(|message| shards[1].receive(0, message));
        messages.iter().for_each(|message| shards[0].receive(1, message.clone()));
        Step { shard, entry, messages }
    };
    let steps = (0..32).map(create_step).collect();
    let summary = shards[0].ledger.get_summary().recovery;
    assert!(
        summary.phase == RecoveryPhase::Open && summary.restored_debit_count > 0,
        "{summary:?}"
    );
    steps
}

/// Returns one of the steps, which are built once.
pub fn get_step(index: u8) -> &'static Step {
    thread_local! {
        static STEPS: &'static [Step] = create_steps().leak();
    }
    STEPS.with(|steps| &steps[usize::from(index) % steps.len()])
}
