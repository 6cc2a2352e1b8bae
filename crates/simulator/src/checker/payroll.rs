//! Checks that no payroll row is paid twice, that a batch pays a payee once, and that its record
//! is true. Every other check sees a row as a plain transfer.

mod runs;

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::wire::decode_value;
use bursa_protocol::{
    AccountId, Amount, ContentDigest, Event, LedgerOperation, Operation, PayrollAction,
    PayrollBatch, PayrollRequest, PayrollResponse, RecordKind, RejectReason, RequestError,
    Response, RowTotal, RunId, RunState, ShardId, Transfer, TransferId, TransferResult,
};

use super::{Checker, Loss, OpenRequest};
use crate::violation::{Verdict, require};

/// A row's reference, payee and amount. A stored chunk is a list of these.
pub type Row = (u16, AccountId, Amount);

/// The low half of every row's id.
const ROW_ID_SUFFIX: u64 = 0x8000_7061_7972_6f6c;

/// Unlike the hash of a real row, this id shows its row. A batch's name is its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowId {
    pub batch: u32,
    pub reference: u16,
    pub generation: u8,
}

#[derive(Default)]
pub struct PayrollChecker {
    batches: BTreeMap<u32, BatchHistory>,
    /// The shards that may have served clients from two histories, which no guard covers.
    forked_shards: BTreeSet<ShardId>,
    /// Whether the model may have debits that were imported after a recovery, and so not checked.
    has_unchecked_debits: bool,
    /// The shards that were sent a release.
    released_shards: BTreeSet<ShardId>,
}

/// Everything that clients have sent about one batch.
#[derive(Default)]
struct BatchHistory {
    payer: AccountId,
    files: BTreeMap<ContentDigest, Vec<Row>>,
    /// Each with whether any of its requests needed no release.
    sent_ids: BTreeMap<TransferId, bool>,
    allows_repeated_payee: bool,
    has_resends: bool,
    /// The ids that may have been sent without a reservation.
    unreserved_ids: BTreeSet<TransferId>,
    run_rows: BTreeMap<RunId, Vec<Transfer>>,
    /// The state and the payments with which each run was first seen to have ended.
    run_endings: BTreeMap<RunId, (RunState, RowTotal)>,
}

impl RowId {
    pub fn encode(self) -> TransferId {
        let row = u64::from(self.batch) << 32 | u64::from(self.reference) << 16;
        TransferId::from_u64_pair(row | 0x8000 | u64::from(self.generation), ROW_ID_SUFFIX)
    }

    pub fn decode(id: TransferId) -> Option<Self> {
        let (high, low) = id.as_u64_pair();
        let (batch, reference, generation) = ((high >> 32) as u32, (high >> 16) as u16, high as u8);
        (low == ROW_ID_SUFFIX).then_some(Self { batch, reference, generation })
    }
}

/// Whether `result` is a guard's refusal of a row, which leaves its id unused.
pub fn is_row_refusal(transfer: &Transfer, result: TransferResult) -> bool {
    use RejectReason::{BatchNotOpen, PayeeAlreadyPaid};
    // A replay repeats the rejection that a run has recorded.
    matches!(
        result,
        TransferResult::Rejected { reason: PayeeAlreadyPaid | BatchNotOpen, replayed: false }
    ) && RowId::decode(transfer.id).is_some()
}

impl PayrollChecker {
    pub fn record_loss(&mut self, shard: ShardId, loss: Loss) {
        self.has_unchecked_debits = true;
        self.forked_shards.extend((loss != Loss::Noticed).then_some(shard));
    }

    /// Returns the operation as the other checks must see it.
    pub fn record_request(&mut self, shard: ShardId, operation: Operation) -> Operation {
        let Operation::Ledger(LedgerOperation::Payroll(request)) = &operation else {
            return operation;
        };
        let PayrollRequest { payer, batch_name, action, .. } = &**request;
        let Ok(number) = batch_name.parse() else {
            self.released_shards.extend((*action == PayrollAction::Release).then_some(shard));
            return operation;
        };
        let batch = self.batches.entry(number).or_default();
        batch.payer = *payer;
        let (transfers, wait, skips_release) = match action {
            PayrollAction::StoreChunk { digest, rows, .. } => {
                batch.files.insert(*digest, decode_value(rows).expect("a chunk is a list of rows"));
                return operation;
            }
            PayrollAction::Pay { transfers, wait, allows_repeated_payee, pays_pending } => {
                batch.allows_repeated_payee |= allows_repeated_payee;
                (transfers, wait, *pays_pending)
            }
            PayrollAction::Resend { transfers, wait } => {
                batch.has_resends = true;
                (transfers, wait, true)
            }
            _ => return operation,
        };
        transfers
            .iter()
            .for_each(|row| *batch.sent_ids.entry(row.id).or_default() |= skips_release);
        batch.unreserved_ids.extend(transfers.iter().map(|row| row.id));
        Operation::Ledger(LedgerOperation::Transfer { transfers: transfers.clone(), wait: *wait })
    }
}

impl Checker {
    /// Checks the model's newest event.
    pub(super) fn check_payroll_event(&mut self, event: &Event) -> Verdict {
        match RowId::decode(event.record.id) {
            Some(row) if event.record.kind.debits_payer() => self.check_batch_debits(row.batch),
            Some(row) => self.check_reserved_row(row, event),
            None => Ok(()),
        }
    }

    /// Returns false unless `response` is a valid answer to a request about a batch.
    pub(super) fn check_payroll_response(
        &mut self,
        request: &OpenRequest,
        response: &Response,
    ) -> Verdict<bool> {
        let Operation::Ledger(LedgerOperation::Payroll(_) | LedgerOperation::PayrollRun(_)) =
            &request.operation
        else {
            return Ok(false);
        };
        if std::mem::take(&mut self.payroll.has_unchecked_debits) {
            let numbers = Vec::from_iter(self.payroll.batches.keys().copied());
            numbers.into_iter().try_for_each(|number| self.check_batch_debits(number))?;
        }
        let is_forked = self.payroll.forked_shards.contains(&request.shard);
        match response {
            Response::Payroll(PayrollResponse::Page(page)) if !is_forked => {
                let mut batches = page.batches.iter();
                batches.try_for_each(|batch| self.check_batch(request, batch))?;
                Ok(true)
            }
            Response::Payroll(PayrollResponse::Status(status)) if !is_forked => {
                if let (Some(batch), Some(run)) = (&status.batch, &status.run) {
                    let number = batch.name.parse().expect("a batch's name is its number");
                    self.check_batch(request, batch)?;
                    self.check_run(request, number, run)?;
                }
                Ok(true)
            }
            Response::Payroll(_) => Ok(true),
            // The write was prepared for an earlier history.
            Response::Failed(RequestError::Invalid(_)) => {
                Ok(is_forked || self.find_last_recovery(request.shard).is_some())
            }
            _ => Ok(false),
        }
    }

    fn check_batch(&mut self, request: &OpenRequest, batch: &PayrollBatch) -> Verdict {
        let number = batch.name.parse().expect("a batch's name is its number");
        self.check_batch_debits(number)?;
        let (history, debits) = (&self.payroll.batches[&number], self.list_debits(number));
        let is_paid = |&(reference, to, amount): &Row| {
            (debits.iter()).any(|(row, it)| {
                (row.reference, it.record.to, it.record.amount) == (reference, to, amount)
            })
        };
        let unpaid = history.files[&batch.content.digest].iter().find(|row| !is_paid(row));
        let is_true = !batch.is_complete || unpaid.is_none();
        require!(is_true, "payroll", "{batch:?} is complete, but has not paid {unpaid:?}");

        // A restored or resent debit counts only once a run has claimed it.
        let counts_all = !history.has_resends && self.find_last_recovery(request.shard).is_none();
        let earlier = debits.iter().filter(|(_, it)| (it.index as usize) < request.first_version);
        let counts = if counts_all { earlier.count() } else { 0 }..=debits.len();
        let is_true = counts.contains(&(batch.paid.count as usize));
        require!(is_true, "payroll", "{batch:?} must have a count of paid rows in {counts:?}");
        self.counters.add("checks/complete payroll batches", batch.is_complete.into());
        Ok(())
    }

    /// Checks each debit of the batch that the shard has decided since its last recovery.
    fn check_batch_debits(&mut self, number: u32) -> Verdict {
        let shard = self.model.get_shard(self.payroll.batches[&number].payer);
        if self.payroll.forked_shards.contains(&shard) {
            return Ok(());
        }
        let (history, debits) = (&self.payroll.batches[&number], self.list_debits(number));
        let recovery_index = self.find_last_recovery(shard);
        // `resend` cannot know the batch of a restored debit.
        let allows_repeated_payee =
            history.allows_repeated_payee || history.has_resends && recovery_index.is_some();
        let may_be_released = self.payroll.released_shards.contains(&shard);
        let decided = debits.iter().filter(|(_, event)| Some(event.index) > recovery_index);
        for (row, event) in decided.clone() {
            for (other_row, other) in debits.iter().filter(|(_, other)| other.index < event.index) {
                let is_repeat = row.reference == other_row.reference
                    || event.record.to == other.record.to && !allows_repeated_payee;
                require!(!is_repeat, "payroll", "{row:?} repeats {other_row:?}: {event:?}");
            }
            let is_allowed =
                recovery_index.is_none() || may_be_released || history.sent_ids[&event.record.id];
            require!(is_allowed, "payroll", "{row:?} was paid without a release: {event:?}");
        }
        let retried_count = decided.clone().filter(|(row, _)| row.generation > 0).count();
        let recovered_count = decided.clone().filter(|_| recovery_index.is_some()).count();
        self.counters.add("checks/payroll rows", decided.count() as u64);
        self.counters.add("checks/retried payroll rows", retried_count as u64);
        self.counters.add("checks/payroll rows after a recovery", recovered_count as u64);
        Ok(())
    }

    fn list_debits(&self, number: u32) -> Vec<(RowId, Event)> {
        let BatchHistory { payer, sent_ids, .. } = &self.payroll.batches[&number];
        let events = sent_ids.keys().filter_map(|&id| self.model.get_settling_event((*payer, id)));
        let debits = events.filter(|event| event.record.kind.debits_payer());
        debits.filter_map(|event| Some((RowId::decode(event.record.id)?, *event))).collect()
    }

    /// Returns the index of the event that ended it.
    fn find_last_recovery(&self, shard: ShardId) -> Option<u64> {
        let mut events = self.model.get_events(shard).iter();
        Some(events.rfind(|event| event.record.kind == RecordKind::Recovered)?.index)
    }
}
