//! What a transfer's details add to its decision: their record, and the limit of a refund.

use std::sync::Arc;

use bursa_protocol::*;

use super::{Attempt, Decisions};
use crate::leader::claims::BatchTag;
use crate::leader::refunds::RefundVerdict;
use crate::refund_read::Original;

/// Waiting attempts are copied this many at a time, which stays in the CPU cache.
const CHUNK_LENGTH: usize = 1024;

impl Decisions<'_> {
    /// Calls `decide` with the index of each of `attempts` whose id was not settled while it waited.
    pub fn deduplicate_attempts(
        &mut self,
        attempts: &[Attempt],
        mut decide: impl FnMut(&mut Self, usize),
    ) {
        for (start, chunk) in (0..).step_by(CHUNK_LENGTH).zip(attempts.chunks(CHUNK_LENGTH)) {
            let transfers = Vec::from_iter(chunk.iter().map(|attempt| attempt.transfer));
            let get_slot = |index: usize| chunk[index].slot;
            self.deduplicate(&transfers, get_slot, |decisions, index| {
                decide(decisions, start + index)
            });
        }
    }

    /// Returns whether to decide a valid attempt now. A refund may have to wait for its original.
    #[inline(always)]
    pub fn admit_refund(&mut self, attempt: &Attempt) -> bool {
        self.details.is_none() || self.admit_detailed(attempt)
    }

    #[inline(never)]
    fn admit_detailed(&mut self, attempt: &Attempt) -> bool {
        let Some(original) = self.get_original(&attempt.transfer) else { return true };
        let verdict = self.refunds.admit_refund(self.ledger, original, attempt);
        verdict.is_some_and(|verdict| self.apply_refund_verdict(attempt, verdict))
    }

    /// Answers `attempt`, or returns true if it proceeds.
    pub fn apply_refund_verdict(&mut self, attempt: &Attempt, verdict: RefundVerdict) -> bool {
        match verdict {
            RefundVerdict::Proceed => return true,
            RefundVerdict::Reject(reason) => self.reject(attempt, reason),
            RefundVerdict::Refuse(reason) => self.refuse(attempt, reason, 0),
            RefundVerdict::Unreadable => self.report_unknown(attempt),
        }
        false
    }

    #[inline(never)]
    pub(super) fn check_refund_amount(&self, transfer: &Transfer) -> Result<(), RejectReason> {
        let original = self.get_original(transfer);
        original.map_or(Ok(()), |original| self.refunds.check_amount(&original, transfer.amount))
    }

    /// Gives the current details to `record`, which is the last one.
    #[inline(never)]
    pub(super) fn record_details(&mut self, record: &Record) {
        let mut details = self.details.unwrap_or_default();
        // Only the receipt survives a recovery, so it must say that its id is not a row's.
        details.is_non_payroll = self.pending_claim.is_none()
            && DetailedRecord { record: *record, details }.is_payroll_debit();
        self.records.set_last_details(&details);
        let Record { kind, id, from, to, amount, .. } = *record;
        let transfer = Transfer { id, from, to, amount, max_fee: 0 };
        if let Some(original) = self.get_original(&transfer).filter(|_| kind.debits_payer()) {
            self.refunds.add_refund(&original, amount);
        }
    }

    /// Returns the batch of the payroll row that is being decided, if it pays each payee only once.
    pub fn get_exclusive_batch(&self) -> Option<Arc<BatchTag>> {
        let tag = self.pending_claim.as_ref().map(|claim| &claim.tag);
        tag.filter(|tag| !tag.allows_repeated_payee).cloned()
    }

    /// Returns the part of `transfer.amount` that comes from its payer's available balance.
    pub fn get_required_balance(&self, transfer: &Transfer) -> Amount {
        transfer.amount.saturating_sub(self.get_captured_funds())
    }

    pub fn get_original(&self, transfer: &Transfer) -> Option<Original> {
        Some(Original::from_refund(transfer, self.details.as_ref()?.refund_of?))
    }
}
