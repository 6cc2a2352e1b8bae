//! Keeps a closed account empty if a recovery revives a payment to it that an earlier one had lost.
//!
//! The sweep may need the pair that waits for this credit. So the recovery account takes the money with
//! the credit, and returns it in the entry that sweeps it. See journal/bugs/LS18-*.

use bursa_protocol::*;

use super::Closures;
use crate::ledger::Ledger;
use crate::ledger::apply::Result;

impl Ledger {
    /// Follows the replayed `credit`, and moves it to the recovery account if its payee is closed.
    pub(crate) fn take_late_credit(
        &mut self,
        credit: &Record,
        records: &mut RecordBatch,
    ) -> Result {
        let Record { to: account, amount, .. } = *credit;
        if self.get_cluster_version() >= Closures::LATE_CREDIT_VERSION
            && self.closures.get_status(account) == AccountStatus::Closed
            && self.get_debt(account) == 0
            && let Some(total) =
                self.closures.late_credits.get(&account).unwrap_or(&0).checked_add(amount)
            && total <= SUPPLY_MAX
        {
            self.closures.late_credits.insert(account, total);
            let to = get_recovery_account(get_asset(account));
            let record = Record { amount, ..Record::new(RecordKind::Repayment, account, to) };
            self.apply_postings(&record)?;
            self.add_recovery_adjustment(&record);
            records.push(record);
        }
        Ok(())
    }

    /// Returns the part of a shortfall of `amount` that the late credits of `account` do not cover.
    pub(crate) fn return_late_credits(&mut self, account: AccountId, amount: Amount) -> Amount {
        let total = self.closures.late_credits.remove(&account).unwrap_or(0);
        self.closures.late_credits.extend((total > amount).then(|| (account, total - amount)));
        amount.saturating_sub(total)
    }
}
