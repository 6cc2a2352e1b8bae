//! One transfer, with everything that its request adds to its decision.

use std::sync::Arc;

use bursa_protocol::{AccountId, Amount, DetailedRecord, Details, Record, RecordKind, Transfer};

use super::IdKey;
use crate::leader::requests::Slot;
use crate::payroll::claims::{BatchTag, PendingClaim};
use crate::refunds::Original;

/// A transfer whose id has passed deduplication in the entry that is being built. One that has to
/// wait keeps only its [`Attempt`], and gets a new context when it is decided again.
#[derive(Clone, Copy)]
pub struct TransferContext<'a> {
    pub attempt: Attempt,
    pub key: IdKey,
    /// Absent if they are empty.
    pub details: Option<&'a Details>,
    pub role: Role<'a>,
}

/// A transfer with the request that is waiting for its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attempt {
    pub transfer: Transfer,
    pub slot: Slot,
}

/// What a transfer does. Every role meets the same checks, windows and fees.
#[derive(Clone, Copy)]
pub enum Role<'a> {
    /// Also a refund, which has `refund_of` in its details.
    Payment,
    PayrollRow(&'a PendingClaim),
    /// Has legs. So do splits and some captures.
    Transaction {
        /// Empty unless a recovery has restored only these.
        paid_records: &'a [DetailedRecord],
        /// For a capture, the record that ends its hold. If any leg is paid, the hold has ended.
        hold_ending: Option<&'a DetailedRecord>,
    },
    /// Creates a hold.
    Reservation,
    Capture {
        held_amount: Amount,
    },
}

impl TransferContext<'_> {
    #[inline(always)]
    pub fn new(attempt: Attempt, key: IdKey) -> Self {
        Self { attempt, key, details: None, role: Role::Payment }
    }

    /// Returns what the transfer may spend besides its payer's available balance.
    #[inline(always)]
    pub fn get_captured_funds(&self) -> Amount {
        match self.role {
            Role::Capture { held_amount } => held_amount,
            Role::PayrollRow(claim) if claim.is_reserved() => self.attempt.transfer.amount,
            _ => 0,
        }
    }

    /// Returns the part of the amount that comes from the payer's available balance.
    pub fn get_required_balance(&self) -> Amount {
        self.attempt.transfer.amount.saturating_sub(self.get_captured_funds())
    }

    /// Returns the records of a transaction that a recovery has restored in part.
    pub fn get_paid_records(&self) -> &[DetailedRecord] {
        match self.role {
            Role::Transaction { paid_records, .. } => paid_records,
            _ => &[],
        }
    }

    #[inline(always)]
    pub fn is_seizure(&self) -> bool {
        self.details.is_some_and(|details| details.is_seizure)
    }

    /// Returns the batch and the payee of a payroll row, if that batch pays each payee only once.
    pub fn get_exclusive_payee(&self) -> Option<(Arc<BatchTag>, AccountId)> {
        let Role::PayrollRow(claim) = self.role else { return None };
        claim.get_exclusive_batch().map(|tag| (tag, self.attempt.transfer.to))
    }

    /// Returns the transfer that this one refunds.
    #[inline(always)]
    pub fn get_original(&self) -> Option<Original> {
        Some(Original::from_refund(&self.attempt.transfer, self.details?.refund_of?))
    }

    #[inline(always)]
    pub fn create_record(&self, kind: RecordKind, fee: Amount, sequence: u64) -> Record {
        let Transfer { id, from, to, amount, .. } = self.attempt.transfer;
        Record { kind, id, from, to, amount, fee, sequence }
    }
}
