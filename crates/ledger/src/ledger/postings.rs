//! Applies a record's postings to the balances, and checks that none overdraws or overflows.

use bursa_protocol::{Amount, Posting, PostingKind, Record, get_fee_account};

use super::Ledger;
use super::apply::{Result, create_violation, ensure};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::receipt::fold_checksum;

impl Ledger {
    /// Where the kind of `record` is a constant, only the code of its postings remains.
    #[inline(always)]
    pub(crate) fn apply_postings(&mut self, record: &Record) -> Result {
        let [debit, credit, fee] = record.get_postings(self.shard);
        self.apply_posting(debit, record)?;
        self.apply_posting(credit, record)?;
        self.apply_posting(fee, record)
    }

    #[inline(always)]
    pub(crate) fn apply_posting(&mut self, posting: Option<Posting>, record: &Record) -> Result {
        let Some(posting @ Posting { kind, account, amount, fee }) = posting else { return Ok(()) };
        if kind == PostingKind::Fee && account == get_fee_account(self.shard) {
            self.accounts.fee_balance = posting.apply_to(self.accounts.fee_balance);
            return Ok(());
        }
        let Some(balance) = self.accounts.get_balance_mut(account) else {
            let verb = if kind == PostingKind::Debit { "debits" } else { "credits" };
            return Err(create_violation(format_args!("{record:?} {verb} an unknown account")));
        };
        if kind != PostingKind::Debit {
            ensure!(amount <= Amount::MAX - *balance, "{record:?} overflows {balance}");
        } else if *balance < amount.saturating_add(fee) {
            ensure!(
                is_injected(InjectedBug::Overdraft),
                "{record:?} overdraws a balance of {balance}"
            );
            *balance = amount.saturating_add(fee);
        }
        *balance = posting.apply_to(*balance);
        self.progress.digest = fold_checksum(self.progress.digest, *balance);
        Ok(())
    }
}
