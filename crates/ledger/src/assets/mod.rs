//! The assets that a shard knows, and the rules that concern several accounts' assets or groups.

mod state;

use bursa_protocol::*;

pub use self::state::{AnnouncedAssets, Assets};
use crate::ledger::Ledger;
use crate::receipt::Receipt;

/// Before it, the genesis accounts count as house accounts.
const GENESIS_GROUP_VERSION: ClusterVersion = ClusterVersion(9);

impl Ledger {
    pub(crate) fn has_asset(&self, asset: AssetId) -> bool {
        usize::from(asset) <= self.assets.fee_ceilings.len()
    }

    /// Whether the shard has each payee of `receipts` that is of a later asset. A delivery's
    /// `account_count` vouches for the others.
    pub(crate) fn has_later_asset_payees(&self, receipts: &[Receipt]) -> bool {
        let is_known = |to| get_asset(to) == FIRST_ASSET || self.accounts.get_balance(to).is_some();
        receipts.iter().fold(0, |bits, receipt| bits | receipt.to) < FIRST_ASSET_ID_END
            || receipts.iter().all(|receipt| is_known(receipt.to))
    }

    /// Returns how the fees of `payer` convert to the prices of auctions.
    #[inline(always)]
    pub fn get_fee_scale(&self, payer: AccountId) -> FeeScale {
        let price_ceiling = self.settings.target.fee_ceiling;
        let fee_ceiling = match get_asset(payer) {
            FIRST_ASSET => price_ceiling,
            // An issuer, or an account that a recovery has recreated, can precede its asset.
            asset => self.find_later_fee_ceiling(asset).unwrap_or(0),
        };
        FeeScale { fee_ceiling, price_ceiling }
    }

    /// Returns the highest fee that `transfer` can be charged.
    #[inline(always)]
    pub(crate) fn get_fee_max(&self, transfer: &Transfer) -> Amount {
        transfer.max_fee.min(self.get_fee_scale(transfer.from).fee_ceiling)
    }

    /// Whether the `payers`, which exist on this shard, may pay in one transaction: all but the house
    /// accounts are of one group. The genesis accounts are a group without a name. System accounts,
    /// and those that a recovery has recreated without their keys, count as house accounts.
    pub fn are_payers_colocated(&self, payers: impl IntoIterator<Item = AccountId>) -> bool {
        let has_genesis_group = self.get_cluster_version() >= GENESIS_GROUP_VERSION;
        let mut owners = payers.into_iter().filter_map(|id| match self.accounts.get_group(id) {
            Some(AccountGroup::Named(name)) => Some(Some(name)),
            None if has_genesis_group && id < self.config.account_count => Some(None),
            _ => None,
        });
        owners.next().is_none_or(|first| owners.all(|owner| owner == first))
    }
}
