//! Payroll runs and resends, with the requests that the commands send. Several share each batch,
//! under two sets of references. They retry rejected rows, and may stop or be duplicated at any step.
//! A run sends its rows itself, as version 0.3.0 does, or has the shard pay them.

mod shard_runs;

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::wire::encode_value;
use bursa_protocol::{
    AccountId, ContentDigest, DebitKey, HistoryQuery, LedgerConfig, LedgerOperation, Operation,
    PAYMENT_DIGEST_BYTES, PayrollAction, PayrollContent, PayrollOpening, PayrollPayments,
    PayrollRequest, PayrollResponse, RecoveryId, Response, RunAction, ShardId, Transfer,
    TransferId, TransferResult, TransferStatus, Wait, get_fee_account, get_shard,
};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use self::shard_runs::ShardRun;
use crate::checker::{Row, RowId};
use crate::client::RESEND_DELAY;
use crate::harness::{Call, Harness};
use crate::queue::EventQueue;
use crate::seed::pick;

/// Of one row.
const ID_COUNT: u8 = 4;

/// The references of a batch's second file start here.
const RETYPED_REFERENCE: u16 = 100;

pub struct PayrollLoad {
    config: LedgerConfig,
    /// `Duration::MAX` in a seed without payroll.
    next_run: Duration,
    batches: Vec<Batch>,
    /// A delayed copy has no run.
    scheduled: EventQueue<((ShardId, Operation), Option<Run>)>,
    open_calls: BTreeMap<u64, Option<Run>>,
    /// Apart from the load's, so that payroll changes no other draw.
    rng: StdRng,
    /// Absent in a seed whose shards pay no run, and whose accounts therefore have no reservation.
    shard_run_rng: Option<StdRng>,
}

#[derive(Clone)]
struct Batch {
    number: u32,
    payer: AccountId,
    shard_count: u32,
    rows: Vec<Row>,
    allows_repeated_payee: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Plain,
    RetryRejected,
    /// Pays each unpaid row under the id of this generation.
    Resend(u8),
}

/// One command.
struct Run {
    /// With the references of the run's file.
    batch: Batch,
    mode: Mode,
    recovery: Option<RecoveryId>,
    batch_version: u64,
    paid: Vec<DebitKey>,
    pending: Vec<Transfer>,
    /// The ids that a resend has yet to cancel.
    earlier_ids: Vec<TransferId>,
    shard_run: Option<ShardRun>,
}

impl PayrollLoad {
    pub fn new(config: LedgerConfig, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed.rotate_left(16));
        let mut shard_run_rng = StdRng::seed_from_u64(seed.rotate_left(24));
        Self {
            shard_run_rng: shard_run_rng.random_ratio(2, 3).then_some(shard_run_rng),
            config,
            next_run: if rng.random() { Duration::ZERO } else { Duration::MAX },
            batches: Vec::new(),
            scheduled: EventQueue::default(),
            open_calls: BTreeMap::new(),
            rng,
        }
    }

    pub fn get_next_time(&self) -> Duration {
        self.scheduled.get_next_time().unwrap_or(Duration::MAX).min(self.next_run)
    }

    pub fn send_due_operations(&mut self, harness: &mut Harness) {
        let now = harness.get_time();
        if now >= self.next_run {
            let gap_max = Duration::from_millis(pick(&mut self.rng, &[5, 200, 1_000]));
            self.next_run = now + self.rng.random_range(Duration::ZERO..gap_max);
            let mut run = self.draw_run();
            let rng = self.shard_run_rng.as_mut().filter(|_| !matches!(run.mode, Mode::Resend(_)));
            let unix_ms = harness.checker.model.get_latest_unix_ms();
            run.shard_run = rng.and_then(|rng| ShardRun::draw(rng, unix_ms));
            let operation = match run.shard_run {
                Some(_) => run.create_run_request(RunAction::GetStatus),
                None => run.create_request(PayrollAction::List { limit: 1 }),
            };
            self.schedule_step(run, operation, now);
        }
        while let Some((_, ((shard, operation), run))) = self.scheduled.pop_due(now) {
            self.open_calls.insert(harness.send(shard, operation), run);
        }
    }

    /// Continues the run that has sent `call`. Returns whether `call` is of this load.
    pub fn complete_call(&mut self, call: &Call, now: Duration) -> bool {
        let Some(run) = self.open_calls.remove(&call.id) else { return false };
        if let Some(mut run) = run {
            match call.is_answered().then(|| run.advance(call)) {
                Some(Some(operation)) => self.schedule_step(run, operation, now),
                Some(None) => {}
                None => self.schedule_step(run, call.operation.clone(), now + RESEND_DELAY),
            }
        }
        true
    }

    /// The process may be killed before the step or paused, and its request may arrive twice.
    fn schedule_step(&mut self, run: Run, operation: Operation, now: Duration) {
        let shard = get_shard(run.batch.payer, self.config.shard_count);
        let mut draw_time = |delays_ms: &[u64]| {
            let delay_max = Duration::from_millis(pick(&mut self.rng, delays_ms));
            now + self.rng.random_range(Duration::ZERO..delay_max)
        };
        let (time, copy_time) = (draw_time(&[1, 1, 1, 1, 30, 1_000]), draw_time(&[100, 8_000]));
        if self.rng.random_ratio(1, 10) {
            self.scheduled.push(copy_time, ((shard, operation.clone()), None));
        }
        if !self.rng.random_ratio(1, 16) {
            self.scheduled.push(time, ((shard, operation), Some(run)));
        }
    }

    fn draw_run(&mut self) -> Run {
        if self.batches.is_empty() || self.rng.random_ratio(1, 5) {
            let batch = self.draw_batch();
            self.batches.push(batch);
        }
        let recent_count = pick(&mut self.rng, &[1, 1, 3, usize::MAX]);
        let recent = self.batches.iter().rev().take(recent_count);
        let mut batch = recent.choose(&mut self.rng).expect("there is a batch").clone();
        let mode = match self.rng.random_range(0..10) {
            0 => Mode::Resend(self.rng.random_range(0..ID_COUNT)),
            1..5 => Mode::RetryRejected,
            _ => Mode::Plain,
        };
        if !matches!(mode, Mode::Resend(_)) && self.rng.random_ratio(1, 4) {
            batch.rows.iter_mut().for_each(|row| row.0 += RETYPED_REFERENCE);
        }
        Run {
            batch,
            mode,
            recovery: None,
            batch_version: 0,
            paid: Vec::new(),
            pending: Vec::new(),
            earlier_ids: Vec::new(),
            shard_run: None,
        }
    }

    /// The rest of the load freezes, closes and drains these accounts, so rows get rejected. Each
    /// shard's first account must stay able to pay for the probes.
    fn draw_batch(&mut self) -> Batch {
        let LedgerConfig { shard_count, account_count, .. } = self.config;
        let payer = self.rng.random_range(shard_count.into()..account_count);
        let row_count = self.rng.random_range(1..=4);
        let payees = (0..account_count).filter(|&payee| payee != payer);
        let payees = payees.choose_multiple(&mut self.rng, row_count);
        let create_row = |(reference, payee)| (reference, payee, self.rng.random_range(1..60));
        let rows = (0..).zip(payees).map(create_row).collect();
        let allows_repeated_payee = self.rng.random_ratio(1, 3);
        Batch { number: self.batches.len() as u32, payer, shard_count, rows, allows_repeated_payee }
    }
}

impl Run {
    /// Returns the operation that follows the answered `call`.
    fn advance(&mut self, call: &Call) -> Option<Operation> {
        use {PayrollAction::*, PayrollResponse::*};
        let action = match &call.operation {
            Operation::Ledger(LedgerOperation::Payroll(request)) => Some(&request.action),
            Operation::Ledger(LedgerOperation::PayrollRun(request)) => {
                return self.advance_shard_run(&request.action, call.responses.last()?);
            }
            _ => None,
        };
        let next_action = match (action, call.responses.last()?) {
            (_, Response::Payroll(Page(page))) if self.paid.is_empty() => {
                (self.recovery, self.batch_version) = (page.last_recovery, page.batch_version);
                // Other runs leave it to the shard to refuse their rows.
                let is_admin = page.needs_release && self.batch.number.is_multiple_of(3);
                return Some(if is_admin {
                    self.create_release(call.shard)
                } else {
                    self.create_lookup()
                });
            }
            (Some(Release), Response::Payroll(Done)) => return Some(self.create_lookup()),
            (None, Response::Accounts(accounts)) => {
                return self.create_overdraft(accounts[0].as_ref()?);
            }
            (None, Response::Transfers(_)) => {
                return Some(self.create_run_request(RunAction::GetStatus));
            }
            (_, Response::TransferStatuses(statuses)) => {
                self.load_states(statuses);
                if let Mode::Resend(_) = self.mode {
                    return self.continue_resend();
                }
                let mut rows = Vec::new();
                encode_value(&self.batch.rows, &mut rows);
                StoreChunk { digest: self.get_digest(), index: 0, rows: rows.into() }
            }
            (_, Response::Cancelled(TransferResult::Rejected { .. })) => {
                return self.continue_resend();
            }
            (Some(StoreChunk { .. }), Response::Payroll(Done)) => self.create_opening(u64::MAX),
            (_, Response::Payroll(Review(review))) => {
                self.batch_version = review.replaced_version.unwrap_or(self.batch_version);
                self.create_opening(review.revision)
            }
            (Some(Open { .. }), Response::Payroll(Done)) if !self.paid.is_empty() => {
                ClaimRestoredDebits { debits: self.paid.clone() }
            }
            (Some(Open { .. } | ClaimRestoredDebits { .. }), Response::Payroll(Done)) => {
                if let Some(upload) = self.create_upload() {
                    return Some(upload);
                }
                self.continue_payment()?
            }
            (Some(Pay { .. }), Response::Transfers(_)) => {
                self.record_results(call.get_results());
                self.continue_payment()?
            }
            // It lets the checker see the record at once.
            (Some(Complete { .. }), Response::Payroll(Done)) => List { limit: 1 },
            _ => return None,
        };
        Some(self.create_request(next_action))
    }

    fn get_id(&self, reference: u16, generation: u8) -> TransferId {
        RowId { batch: self.batch.number, reference, generation }.encode()
    }

    fn create_lookup(&self) -> Operation {
        let rows = self.batch.rows.iter();
        let ids = rows.flat_map(|row| (0..ID_COUNT).map(|it| self.get_id(row.0, it))).collect();
        Operation::History(HistoryQuery::GetTransfers { from: self.batch.payer, ids })
    }

    /// `statuses` has `ID_COUNT` elements per row.
    fn load_states(&mut self, statuses: &[Option<TransferStatus>]) {
        for (&(reference, to, amount), statuses) in
            self.batch.rows.iter().zip(statuses.chunks(ID_COUNT.into()))
        {
            let mut records = statuses.iter().flatten().map(|status| status.event.record);
            if let Some(record) = records.find(|record| record.kind.debits_payer()) {
                self.paid.push(DebitKey { payee: to, id: record.id });
                continue;
            }
            let rejected_count = statuses.iter().take_while(|it| it.is_some()).count() as u8;
            let generation = match self.mode {
                Mode::Plain if rejected_count == 0 => 0,
                Mode::RetryRejected if rejected_count < ID_COUNT => rejected_count,
                Mode::Resend(generation) => {
                    let ids = Vec::from_iter((0..generation).map(|it| self.get_id(reference, it)));
                    self.earlier_ids.splice(..0, ids.into_iter().rev());
                    generation
                }
                _ => continue,
            };
            let (id, from) = (self.get_id(reference, generation), self.batch.payer);
            self.pending.push(Transfer {
                id,
                from,
                to,
                amount,
                max_fee: 5 * u64::from(generation),
            });
        }
    }

    fn continue_resend(&mut self) -> Option<Operation> {
        if let Some(id) = self.earlier_ids.pop() {
            return Some(Operation::Ledger(LedgerOperation::Cancel { from: self.batch.payer, id }));
        }
        let transfers = Some(self.pending.clone()).filter(|rows| !rows.is_empty())?;
        Some(self.create_request(PayrollAction::Resend { transfers, wait: Wait::Credited }))
    }

    fn continue_payment(&self) -> Option<PayrollAction> {
        if self.pending.is_empty() {
            let is_paid = self.paid.len() == self.batch.rows.len();
            return is_paid.then(|| PayrollAction::Complete { digest: self.get_digest() });
        }
        Some(PayrollAction::Pay {
            transfers: self.pending.clone(),
            wait: Wait::Saved,
            allows_repeated_payee: self.batch.allows_repeated_payee,
            pays_pending: self.mode == Mode::RetryRejected,
        })
    }

    /// Leaves the rows that were not taken for a later run.
    fn record_results(&mut self, results: Vec<Option<TransferResult>>) {
        for (row, result) in std::mem::take(&mut self.pending).into_iter().zip(results) {
            match result {
                Some(TransferResult::Saved { .. } | TransferResult::Credited { .. }) => {
                    self.paid.push(DebitKey { payee: row.to, id: row.id });
                }
                None | Some(TransferResult::Unknown { .. }) => self.pending.push(row),
                _ => {}
            }
        }
    }

    /// The files of a batch have the same payments, and so the same first half.
    fn get_digest(&self) -> ContentDigest {
        let mut digest = ContentDigest::default();
        digest[..4].copy_from_slice(&self.batch.number.to_le_bytes());
        digest[PAYMENT_DIGEST_BYTES] = self.batch.rows[0].0 as u8;
        digest
    }

    fn create_opening(&self, compared_revision: u64) -> PayrollAction {
        let (rows, digest) = (&self.batch.rows, self.get_digest());
        let total = rows.iter().map(|row| u128::from(row.2)).sum();
        let opening = PayrollOpening {
            normalized_name: self.batch.number.to_string(),
            content: PayrollContent { row_count: rows.len() as u64, total, digest },
            paid: PayrollPayments::default(),
            has_pending_rows: !self.pending.is_empty(),
            allows_similar_name: true,
            allows_same_content: false,
        };
        let (is_retry, batch_version) = (self.mode == Mode::RetryRejected, self.batch_version);
        PayrollAction::Open { opening, is_retry, chunk_count: 1, compared_revision, batch_version }
    }

    fn create_release(&self, shard: ShardId) -> Operation {
        self.create_operation(get_fee_account(shard), String::new(), PayrollAction::Release)
    }

    fn create_request(&self, action: PayrollAction) -> Operation {
        self.create_operation(self.batch.payer, self.batch.number.to_string(), action)
    }

    fn create_operation(
        &self,
        payer: AccountId,
        batch_name: String,
        action: PayrollAction,
    ) -> Operation {
        let request =
            PayrollRequest { payer, batch_name, action, expected_recovery: self.recovery };
        Operation::Ledger(LedgerOperation::Payroll(request.into()))
    }
}
