//! The payees that the payroll debits of the entry being built claim.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bursa_protocol::{
    AccountId, Amount, DebitKey, PayrollAction, PayrollRequest, Record, RejectReason, Transfer,
    TransferDetails, Wait,
};

use crate::entry::AccountUpdate;
use crate::ledger::Ledger;
use crate::payroll::{BatchDebits, BatchKey, BatchUpdate, MemoryUsage};

/// The encoding of a batch's update without its name and claims, and that of an isolated claim.
const UPDATE_BYTES_MAX: usize = 64;
const CLAIM_BYTES_MAX: usize = 24;

/// The encoding of the key and the amount of a resent row.
const RESENT_DEBIT_BYTES_MAX: usize = 36;

/// Marks the transfers of a request as rows of a payroll batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BatchTag {
    pub key: BatchKey,
    pub allows_repeated_payee: bool,
    precondition: Precondition,
}

/// A run and a resend may have different ids for one row, so each needs the other's count of the
/// payer's debits to be the one that it has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Precondition {
    Pay { restored_count: u64 },
    Resend { paid_count: u64 },
}

/// An overlay on the applied claims. An entry that changes them is a barrier, so none is in flight.
#[derive(Default)]
pub struct EntryClaims {
    debits: BTreeMap<BatchKey, BatchDebits>,
    /// By payer, the key and the amount of each resent row.
    resent_debits: BTreeMap<AccountId, Vec<(DebitKey, Amount)>>,
    /// Caches each payer's applied count of paid rows, which takes a scan of its batches.
    paid_counts: RefCell<BTreeMap<AccountId, u64>>,
    /// The memory that the entry's other payroll updates may take.
    pub reserved: MemoryUsage,
    /// An upper bound on the size of the updates for `debits`.
    pub encoded_bytes: usize,
}

impl BatchTag {
    /// # Panics
    /// Unless the action is `Pay` or `Resend`.
    pub fn split_payment(
        request: PayrollRequest,
    ) -> (Vec<Transfer>, Vec<TransferDetails>, Wait, Arc<Self>) {
        let create_tag = |allows_repeated_payee, precondition| {
            let key = (request.payer, request.batch_name);
            Arc::new(Self { key, allows_repeated_payee, precondition })
        };
        match request.action {
            PayrollAction::Pay {
                transfers,
                wait,
                allows_repeated_payee,
                expected_restored_count,
            } => {
                let precondition = Precondition::Pay { restored_count: expected_restored_count };
                (transfers, Vec::new(), wait, create_tag(allows_repeated_payee, precondition))
            }
            PayrollAction::Resend { transfers, details, wait, expected_paid_count } => {
                let precondition = Precondition::Resend { paid_count: expected_paid_count };
                (transfers, details, wait, create_tag(true, precondition))
            }
            action => panic!("{action:?} pays no rows"),
        }
    }
}

impl EntryClaims {
    /// Returns whether a debit to `payee` would be the batch's first.
    pub fn check_payee(
        &self,
        ledger: &Ledger,
        tag: &BatchTag,
        payee: AccountId,
    ) -> Result<bool, RejectReason> {
        let payer = tag.key.0;
        match tag.precondition {
            Precondition::Pay { restored_count }
                if restored_count == ledger.payroll.get_restored_count(payer)
                    && !self.resent_debits.contains_key(&payer) => {}
            Precondition::Resend { paid_count }
                if self.has_paid_count(ledger, payer, paid_count) =>
            {
                return Ok(false);
            }
            _ => return Err(RejectReason::BatchNotOpen),
        }
        let claims = ledger.payroll.get_claims(&tag.key).ok_or(RejectReason::BatchNotOpen)?;
        let is_claimed = claims.contains(payee)
            || self.debits.get(&tag.key).is_some_and(|debits| debits.claimed.0.contains(payee));
        let has_all_claims = || {
            ledger.payroll.get_record(&tag.key).is_some_and(|record| record.batch.has_all_claims)
        };
        if ledger.payroll.get_usage().is_exhausted(payer) {
            Err(RejectReason::BatchNotOpen)
        } else if tag.allows_repeated_payee {
            Ok(!is_claimed)
        } else if is_claimed || ledger.payroll.has_restored_debit(payer, payee) {
            Err(RejectReason::PayeeAlreadyPaid)
        } else if has_all_claims() {
            Ok(true)
        } else {
            Err(RejectReason::BatchNotOpen)
        }
    }

    fn has_paid_count(&self, ledger: &Ledger, payer: AccountId, expected_count: u64) -> bool {
        let count_paid_rows = || {
            let counts = ledger.payroll.get_records(payer, "").map(|it| it.batch.paid.count);
            counts.fold(0, u64::wrapping_add)
        };
        let next_debits = self.debits.range((payer, String::new())..).next();
        next_debits.is_none_or(|(key, _)| key.0 != payer)
            && *self.paid_counts.borrow_mut().entry(payer).or_insert_with(count_paid_rows)
                == expected_count
    }

    /// `is_first` is from [`Self::check_payee`].
    pub fn add_debit(&mut self, tag: &BatchTag, record: &Record, is_first: bool) {
        if let Precondition::Resend { .. } = tag.precondition {
            let debits = self.resent_debits.entry(tag.key.0).or_default();
            self.encoded_bytes += if debits.is_empty() { UPDATE_BYTES_MAX } else { 0 };
            self.encoded_bytes += RESENT_DEBIT_BYTES_MAX;
            debits.push((DebitKey { payee: record.to, id: record.id }, record.amount));
            return;
        }
        self.encoded_bytes += CLAIM_BYTES_MAX;
        let debits = match self.debits.get_mut(&tag.key) {
            Some(debits) => debits,
            None => {
                self.encoded_bytes += UPDATE_BYTES_MAX + tag.key.1.len();
                self.debits.entry(tag.key.clone()).or_default()
            }
        };
        debits.count += 1;
        debits.total += u128::from(record.amount);
        debits.claimed.0.extend(is_first.then_some(record.to));
    }

    /// The claims were checked against the applied state, so they go before the entry's other
    /// account updates.
    pub fn prepend_updates(self, updates: &mut Vec<AccountUpdate>) {
        let payments = self.debits.into_iter().map(|(key, debits)| (key, BatchUpdate::Pay(debits)));
        let resends = self.resent_debits.into_iter().map(|(payer, debits)| {
            ((payer, String::new()), BatchUpdate::AddResentDebits { debits })
        });
        let create_update = |(key, update)| AccountUpdate::PayrollBatch(key, Box::new(update));
        updates.splice(..0, payments.chain(resends).map(create_update));
    }
}
