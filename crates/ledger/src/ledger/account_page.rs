//! Lists a shard's accounts, for an export.

use bursa_protocol::*;

use super::Ledger;

impl Ledger {
    /// Returns up to `limit` accounts of `asset`, after the `skipped_count` oldest. `event_count` is
    /// that of the history.
    pub fn get_account_page(
        &self,
        asset: AssetId,
        skipped_count: u64,
        limit: u32,
        event_count: u64,
    ) -> AccountPage {
        let (skipped_count, limit) = (skipped_count as usize, limit as usize);
        let ids: Vec<_> = match asset {
            FIRST_ASSET => self.accounts.get_ids(skipped_count).take(limit).collect(),
            _ => self.accounts.later.get_ids(asset, skipped_count).take(limit).collect(),
        };
        let system_ids = [get_asset_fee_account(asset, self.shard), get_issuer_account(asset)];
        AccountPage {
            event_count,
            accounts: ids.into_iter().filter_map(|id| self.get_account(id)).collect(),
            system_accounts: system_ids.into_iter().filter_map(|id| self.get_account(id)).collect(),
            recovery_adjustment: self.get_recovery_adjustment(asset),
        }
    }

    /// Returns the accounts of `group` by ascending external id, or only the one with `external_id`.
    pub(crate) fn get_group_accounts(
        &self,
        group: AccountGroup<&str>,
        external_id: Option<&str>,
    ) -> Vec<Option<Account>> {
        let ids: Vec<_> = match external_id {
            Some(external_id) => {
                self.accounts.find_member(group, external_id).into_iter().collect()
            }
            None => self.accounts.get_members(group).collect(),
        };
        let mut accounts = Vec::from_iter(ids.into_iter().filter_map(|id| self.get_account(id)));
        accounts.sort_by(|left, right| left.external_id.cmp(&right.external_id));
        accounts.into_iter().map(Some).collect()
    }
}
