//! Lists a shard's accounts, for an export.

use bursa_protocol::{AccountPage, ISSUER_ACCOUNT, get_fee_account};

use super::Ledger;

impl Ledger {
    /// Returns up to `limit` accounts, after the `skipped_count` oldest. `event_count` is that of
    /// the history.
    pub fn get_account_page(
        &self,
        skipped_count: u64,
        limit: u32,
        event_count: u64,
    ) -> AccountPage {
        let ids = self.accounts.get_ids(skipped_count as usize).take(limit as usize);
        let system_ids = [get_fee_account(self.shard), ISSUER_ACCOUNT];
        AccountPage {
            event_count,
            accounts: ids.filter_map(|id| self.get_account(id)).collect(),
            system_accounts: system_ids.into_iter().filter_map(|id| self.get_account(id)).collect(),
            recovery_adjustment: self.audit.recovery_adjustment,
        }
    }
}
