//! Decides the creation and the freeze of an account.

use bursa_protocol::*;

use crate::entry::AccountUpdate;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::operations::{Planner, Query};

impl Planner<'_, '_> {
    pub fn create_accounts(&mut self, external_ids: Vec<String>) -> Query {
        let accounts = &self.builder.ledger.accounts;
        if self.builder.is_disk_full
            && external_ids.iter().any(|id| accounts.find_account(id).is_none())
        {
            return Query::Fail(RequestError::DiskFull);
        }
        let count = accounts.get_count() + (self.created.len() + external_ids.len()) as u64;
        if count > ACCOUNTS_PER_SHARD_MAX {
            let message = format!("a shard holds at most {ACCOUNTS_PER_SHARD_MAX} accounts");
            return Query::Fail(RequestError::Invalid(message));
        }
        let create = |external_id: String| {
            let is_new = accounts.find_account(&external_id).is_none()
                && self.created.insert(external_id.clone());
            if is_new {
                let external_id = external_id.clone();
                self.header.account_updates.push(AccountUpdate::Create { external_id });
            }
            (external_id, !is_new)
        };
        Query::CreateAccounts(external_ids.into_iter().map(create).collect())
    }

    /// Whether `account` has `freeze_version` at this point of the entry.
    pub fn has_freeze_version(&self, account: AccountId, freeze_version: u64) -> bool {
        let is_current = !self.freeze_requests.contains(&account)
            && self.builder.ledger.accounts.get_freeze_version(account) == freeze_version;
        is_current || is_injected(InjectedBug::FreezeVersionIgnored)
    }

    /// Includes the updates that the entry already has.
    pub fn is_frozen(&self, account: AccountId) -> bool {
        let planned = self.header.account_updates.iter().rev().find_map(|update| match *update {
            AccountUpdate::SetFrozen { account: id, is_frozen } if id == account => Some(is_frozen),
            _ => None,
        });
        planned.unwrap_or_else(|| self.builder.ledger.accounts.is_frozen(account))
    }

    pub fn set_frozen(
        &mut self,
        account: AccountId,
        is_frozen: bool,
        expected_version: u64,
    ) -> Query {
        let accounts = &self.builder.ledger.accounts;
        let exists = accounts.get_balance(account).is_some();
        let is_change = exists && accounts.is_frozen(account) != is_frozen;
        // A request that changes nothing takes effect before all of the entry's updates.
        let mut status = self.builder.ledger.closures.get_status(account);
        let mut freeze_version = accounts.get_freeze_version(account);
        if exists && self.has_freeze_version(account, expected_version) {
            // Also without a change: the request supersedes those that are still on their way.
            self.freeze_requests.insert(account);
            self.header.account_updates.push(AccountUpdate::AdvanceFreezeVersion { account });
            freeze_version = freeze_version.wrapping_add(1);
        } else if is_change
            || (self.freeze_requests.contains(&account) && self.is_frozen(account) != is_frozen)
        {
            return Query::Fail(RequestError::FreezeVersionConflict(account));
        }
        if is_change {
            if self.closing.contains_key(&account) {
                status = AccountStatus::Closing;
            }
            self.header.account_updates.push(AccountUpdate::SetFrozen { account, is_frozen });
        }
        Query::SetFrozen { account: exists.then_some(account), is_frozen, freeze_version, status }
    }
}
