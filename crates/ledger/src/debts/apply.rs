//! Applies shortfalls and repayments.

use bursa_protocol::*;

use crate::ledger::Ledger;
use crate::ledger::apply::{Result, create_violation, ensure};

/// The shortfalls in entries of earlier formats stay permanent: a replay must give the state of a
/// replica that applied them before its upgrade.
const FIRST_DEBT_ENTRY_VERSION: u8 = 7;

/// That of the operation `Resend`.
const FIRST_LOAN_VERSION: ClusterVersion = ClusterVersion(9);

impl Ledger {
    /// Adds the shortfalls among the `records` of a recovery step.
    pub(crate) fn add_debts(&mut self, records: &RecordBatch, entry_version: u8) {
        if entry_version < FIRST_DEBT_ENTRY_VERSION {
            return;
        }
        for record in records.iter().filter(|record| record.kind == RecordKind::Shortfall) {
            self.add_debt(&record);
        }
    }

    fn add_debt(&mut self, shortfall: &Record) {
        if let amount @ 1.. = self.return_late_credits(shortfall.to, shortfall.amount) {
            let debt = self.debts.0.entry(shortfall.to).or_default();
            *debt = debt.saturating_add(amount);
        }
    }

    /// Applies a shortfall that funds a resent row, or the sweep of late credits.
    #[cold]
    pub(crate) fn apply_loan(&mut self, record: &Record) -> Result {
        let version = self.get_cluster_version();
        ensure!(version >= FIRST_LOAN_VERSION, "{record:?} at cluster version {version}");
        self.apply_postings(record)?;
        self.add_recovery_adjustment(record);
        self.add_debt(record);
        Ok(())
    }

    /// Returns the record of the repayment.
    pub(crate) fn repay_debt(&mut self, account: AccountId, amount: Amount) -> Result<Record> {
        let debt = self.debts.0.remove(&account).unwrap_or(0);
        ensure!(amount <= debt, "account {account} repays {amount} of a debt of {debt}");
        self.debts.0.extend((amount < debt).then_some((account, debt - amount)));
        let to = get_recovery_account(get_asset(account));
        let record = Record { amount, ..Record::new(RecordKind::Repayment, account, to) };
        self.apply_postings(&record)?;
        self.add_recovery_adjustment(&record);
        Ok(record)
    }
}
