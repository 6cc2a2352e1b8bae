//! A shortfall is a debt to the recovery account. The debtor cannot spend that much of its balance,
//! and each seal repays what the balance covers.

use bursa_protocol::{
    AccountId, Amount, RECOVERY_ACCOUNT, Record, RecordBatch, RecordKind, RecoveryPhase,
};

use super::Ledger;
use super::apply::{Result, create_violation, ensure};
use crate::entry::AccountUpdate;

const BLOCK_REPAYMENTS_MAX: usize = 8192;

/// The shortfalls in entries of earlier formats stay permanent: a replay must give the state of a
/// replica that applied them before its upgrade.
const FIRST_DEBT_ENTRY_VERSION: u8 = 7;

impl Ledger {
    #[inline]
    pub(crate) fn get_debt(&self, account: AccountId) -> Amount {
        self.debts.get(&account).copied().unwrap_or(0)
    }

    /// Adds the shortfalls among the `records` of a recovery step.
    pub(super) fn add_debts(&mut self, records: &RecordBatch, entry_version: u8) {
        if entry_version < FIRST_DEBT_ENTRY_VERSION {
            return;
        }
        for record in records.iter().filter(|record| record.kind == RecordKind::Shortfall) {
            let debt = self.debts.entry(record.to).or_default();
            *debt = debt.saturating_add(record.amount);
        }
    }

    /// The amounts stay funded through the entries in flight, since no decision spends them. Only a
    /// shard that reconciles does, for a debit that it restores.
    pub(crate) fn plan_repayments(&self) -> impl Iterator<Item = AccountUpdate> {
        let is_open = self.get_recovery_phase() == RecoveryPhase::Open;
        let repayments = self.debts.iter().filter_map(move |(&account, &debt)| {
            let amount = debt.min(self.accounts.get_balance(account)?);
            (is_open && amount > 0).then_some(AccountUpdate::RepayDebt { account, amount })
        });
        repayments.take(BLOCK_REPAYMENTS_MAX)
    }

    /// Returns the record of the repayment.
    pub(super) fn repay_debt(&mut self, account: AccountId, amount: Amount) -> Result<Record> {
        let debt = self.debts.remove(&account).unwrap_or(0);
        ensure!(amount <= debt, "account {account} repays {amount} of a debt of {debt}");
        self.debts.extend((amount < debt).then_some((account, debt - amount)));
        let record =
            Record { amount, ..Record::new(RecordKind::Repayment, account, RECOVERY_ACCOUNT) };
        self.apply_postings(&record)?;
        self.audit.recovery_adjustment += record.get_recovery_adjustment();
        Ok(record)
    }
}
