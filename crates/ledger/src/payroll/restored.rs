//! The payroll debits that a recovery or `resend` has restored. Neither knows a debit's batch, so
//! each counts for every batch of the payer, until one of them claims it.

use std::collections::BTreeMap;

use bursa_protocol::{AccountId, Amount, DebitKey, TransferId};
use serde::{Deserialize, Serialize};

/// Of one payer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestoredDebits {
    /// The debits that formats before 6 have restored, which stored no ids.
    counts_by_payee: BTreeMap<AccountId, u64>,
    pub first_unix_ms: u64,
    pub last_unix_ms: u64,
    /// Snapshots have it separately, from format 6 on.
    #[serde(skip)]
    pub debits: BTreeMap<DebitKey, RestoredDebit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestoredDebit {
    pub amount: Amount,
    pub unix_ms: u64,
}

impl RestoredDebits {
    pub fn new(unix_ms: u64) -> Self {
        Self { first_unix_ms: unix_ms, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.counts_by_payee.is_empty() && self.debits.is_empty()
    }

    pub fn has_payee(&self, payee: AccountId) -> bool {
        let [first, last] = [TransferId::nil(), TransferId::max()].map(|id| DebitKey { payee, id });
        self.counts_by_payee.contains_key(&payee)
            || self.debits.range(first..=last).next().is_some()
    }

    pub fn add_unidentified_debit(&mut self, payee: AccountId) {
        *self.counts_by_payee.entry(payee).or_default() += 1;
    }

    pub fn remove_unidentified_debit(&mut self, payee: AccountId) {
        match self.counts_by_payee.get_mut(&payee) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.counts_by_payee.remove(&payee)),
        }
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::PayrollOpening;

    use crate::payroll::{BatchUpdate, PayrollBatches};

    /// Opens the batch `name` of payer 0 with a payment at `unix_ms`, and claims payee 1 twice.
    fn adopt_payment(batches: &mut PayrollBatches, name: &str, unix_ms: u64) {
        let mut opening = PayrollOpening {
            normalized_name: name.into(),
            content: Default::default(),
            paid: Default::default(),
            has_pending_rows: false,
            allows_similar_name: false,
            allows_same_content: false,
        };
        opening.paid.add_payments(1, 10, unix_ms);
        let claim = BatchUpdate::RestoreClaims { payees: vec![1], payment_count: Some(1) };
        for update in [&BatchUpdate::Open(opening), &claim, &claim] {
            batches.apply_update(&(0, name.into()), update, 200).unwrap();
        }
    }

    #[test]
    fn each_later_batch_releases_one_debit_that_has_no_id() {
        let mut batches = PayrollBatches::default();
        (0..2).for_each(|_| batches.add_unidentified_debit(0, 1, 100));
        for (name, unix_ms, is_blocked) in
            [("older", 99, true), ("a", 100, true), ("b", 100, false)]
        {
            adopt_payment(&mut batches, name, unix_ms);
            assert_eq!(batches.has_restored_debit(0, 1), is_blocked, "{name}");
        }
    }
}
