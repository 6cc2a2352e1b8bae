//! Limits each bid, so that no fee takes funds that a listed transfer needs.

use std::collections::{BTreeSet, HashMap};

use bursa_client::{Client, ClientError};
use bursa_protocol::{AccountId, Amount};

use super::{CALL_LENGTH_MAX, Row};

/// By payer, the total and the number of its unpaid payments. Empty if no row may pay a fee.
pub struct FeeBudget(HashMap<AccountId, (u128, u64)>);

/// By payer, the most that it can spare for each of its unpaid payments.
pub struct FeeShares(HashMap<AccountId, Amount>);

impl FeeBudget {
    pub(super) fn new<'a>(rows: impl Iterator<Item = &'a Row<'a>> + Clone) -> Self {
        let mut totals = HashMap::<_, (u128, u64)>::new();
        if rows.clone().any(|row| row.listed.transfer.max_fee > 0) {
            for payment in rows.flat_map(Row::list_payments) {
                let (total, count) = totals.entry(payment.from).or_default();
                (*total, *count) = (*total + u128::from(payment.amount), *count + 1);
            }
        }
        Self(totals)
    }

    pub(super) fn remove_row(&mut self, row: &Row) {
        for payment in row.list_payments() {
            if let Some((total, count)) = self.0.get_mut(&payment.from) {
                (*total, *count) = (*total - u128::from(payment.amount), *count - 1);
            }
        }
    }

    /// Returns the shares of the payers of `rows`, which must be unpaid.
    pub(super) async fn fetch_shares<'a>(
        &self,
        client: &Client,
        rows: impl Iterator<Item = &'a Row<'a>>,
    ) -> Result<FeeShares, ClientError> {
        let payers = rows.flat_map(Row::list_payments).map(|payment| payment.from);
        let payers = BTreeSet::from_iter(payers.filter(|payer| self.0.contains_key(payer)));
        let mut shares = HashMap::new();
        for payers in Vec::from_iter(payers).chunks(CALL_LENGTH_MAX) {
            for account in client.get_accounts(payers.to_vec()).await?.into_iter().flatten() {
                let (total, count) = self.0[&account.id];
                let surplus = u128::from(account.get_available()).saturating_sub(total) as Amount;
                shares.insert(account.id, surplus / count);
            }
        }
        Ok(FeeShares(shares))
    }
}

impl FeeShares {
    pub(super) fn get_max_fee(&self, row: &Row) -> Amount {
        let shares = row.list_payments().map(|payment| *self.0.get(&payment.from).unwrap_or(&0));
        shares.fold(row.listed.transfer.max_fee, Amount::min)
    }
}
