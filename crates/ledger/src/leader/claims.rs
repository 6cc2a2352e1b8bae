//! The payees that the payroll debits of the entry being built claim.

use std::collections::BTreeMap;
use std::sync::Arc;

use bursa_protocol::{
    AccountId, PayrollAction, PayrollRequest, Record, RejectReason, Transfer, Wait,
};

use crate::entry::AccountUpdate;
use crate::ledger::Ledger;
use crate::payroll::{BatchDebits, BatchKey, BatchUpdate, MemoryUsage};

/// The encoding of a batch's update without its name and claims, and that of an isolated claim.
const UPDATE_BYTES_MAX: usize = 64;
const CLAIM_BYTES_MAX: usize = 24;

/// Marks the transfers of a request as rows of a payroll batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BatchTag {
    pub key: BatchKey,
    pub allows_repeated_payee: bool,
}

/// An overlay on the applied claims.
#[derive(Default)]
pub struct EntryClaims {
    debits: BTreeMap<BatchKey, BatchDebits>,
    /// The memory that the entry's other payroll updates may take.
    pub reserved: MemoryUsage,
    /// An upper bound on the size of the updates for `debits`.
    pub encoded_bytes: usize,
}

impl BatchTag {
    /// # Panics
    /// Unless the action is `Pay`.
    pub fn split_payment(request: PayrollRequest) -> (Vec<Transfer>, Wait, Arc<Self>) {
        let PayrollAction::Pay { transfers, wait, allows_repeated_payee } = request.action else {
            panic!("{request:?} pays no rows");
        };
        (
            transfers,
            wait,
            Arc::new(Self { key: (request.payer, request.batch_name), allows_repeated_payee }),
        )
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
        let claims = ledger.payroll.get_claims(&tag.key).ok_or(RejectReason::BatchNotOpen)?;
        let is_claimed = claims.contains(payee)
            || self.debits.get(&tag.key).is_some_and(|debits| debits.claimed.0.contains(payee));
        let has_all_claims = || {
            ledger.payroll.get_record(&tag.key).is_some_and(|record| record.batch.has_all_claims)
        };
        if ledger.payroll.get_usage().is_exhausted(tag.key.0) {
            Err(RejectReason::BatchNotOpen)
        } else if tag.allows_repeated_payee {
            Ok(!is_claimed)
        } else if is_claimed || ledger.payroll.has_restored_debit(tag.key.0, payee) {
            Err(RejectReason::PayeeAlreadyPaid)
        } else if has_all_claims() {
            Ok(true)
        } else {
            Err(RejectReason::BatchNotOpen)
        }
    }

    /// `is_first` is from [`Self::check_payee`].
    pub fn add_debit(&mut self, tag: &BatchTag, record: &Record, is_first: bool) {
        let debits = match self.debits.get_mut(&tag.key) {
            Some(debits) => debits,
            None => {
                self.encoded_bytes += UPDATE_BYTES_MAX + tag.key.1.len();
                self.debits.entry(tag.key.clone()).or_default()
            }
        };
        self.encoded_bytes += CLAIM_BYTES_MAX;
        debits.count += 1;
        debits.total += u128::from(record.amount);
        debits.claimed.0.extend(is_first.then_some(record.to));
    }

    /// The claims were checked against the applied state, so they go before the entry's other
    /// account updates.
    pub fn prepend_updates(self, updates: &mut Vec<AccountUpdate>) {
        let create_update =
            |(key, debits)| AccountUpdate::PayrollBatch(key, Box::new(BatchUpdate::Pay(debits)));
        updates.splice(..0, self.debits.into_iter().map(create_update));
    }
}
