//! The assets that a shard knows, and the rules that concern several accounts' assets or groups.

use bursa_protocol::{AccountGroup, AccountId, FeeScale};

use crate::ledger::Ledger;

impl Ledger {
    /// Returns how the fees of `payer` convert to the prices of auctions.
    #[inline(always)]
    pub fn get_fee_scale(&self, _payer: AccountId) -> FeeScale {
        let price_ceiling = self.config.fee_ceiling;
        FeeScale { fee_ceiling: price_ceiling, price_ceiling }
    }

    /// Whether the `payers`, which exist on this shard, may pay in one transaction: all but the house
    /// accounts are of one group. An account without an external id counts as a house account.
    pub fn are_payers_colocated(&self, payers: impl IntoIterator<Item = AccountId>) -> bool {
        let mut owners = payers.into_iter().filter_map(|id| match self.accounts.get_group(id)? {
            AccountGroup::Named(name) => Some(name),
            AccountGroup::House(_) => None,
        });
        owners.next().is_none_or(|first| owners.all(|owner| owner == first))
    }
}
