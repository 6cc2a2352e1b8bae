//! What the recovery account lends to the payers of a resent row. It is a shortfall, like that of a
//! restored debit.

use bursa_protocol::{
    AccountId, Amount, Record, RecordKind, SUPPLY_MAX, TransferId, get_asset, get_recovery_account,
};

use super::EntryBuilder;

impl EntryBuilder<'_> {
    /// Returns the credit after which `account` can spend `amount`, its debt considered.
    pub fn get_missing_amount(&mut self, account: AccountId, amount: Amount) -> Amount {
        if self.balances.lacks_credits {
            self.balances.load_credits();
        }
        let index = self.balances.load_balance(account);
        let unavailable =
            self.balances.get_debt(account) + self.balances.reservations.get_sum(account);
        amount.saturating_add(unavailable).saturating_sub(self.balances.overlay[index])
    }

    /// Credits `loans`, and calls `decide` before they count as debts. Removes them unless it has
    /// added a record, which for a resent row is its payment.
    pub fn lend_during(
        &mut self,
        id: TransferId,
        loans: &[(AccountId, Amount)],
        decide: impl FnOnce(&mut Self),
    ) {
        let mut can_lend = |&(account, amount): &(AccountId, Amount)| {
            let index = self.balances.load_balance(account);
            let totals = [self.balances.overlay[index], self.balances.get_debt(account)];
            totals.iter().all(|total| total.saturating_add(amount) <= SUPPLY_MAX)
        };
        if loans.is_empty()
            || !loans.iter().all(&mut can_lend)
            || loans.len() > self.holds.spare_record_count
        {
            return decide(self);
        }
        let first_index = self.records.get_records().get_length();
        for &(account, amount) in loans {
            let from = get_recovery_account(get_asset(account));
            let record = Record { id, amount, ..Record::new(RecordKind::Shortfall, from, account) };
            self.post_record(record, &self.create_key(from, id));
        }
        decide(self);
        if self.records.get_records().get_length() == first_index + loans.len() {
            return self.revert_records(first_index);
        }
        self.holds.spare_record_count -= loans.len();
        for &(account, amount) in loans {
            *self.balances.loans.entry(account).or_default() += amount;
        }
    }
}
