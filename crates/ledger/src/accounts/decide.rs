//! Decides the creation and the freeze of an account.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::*;

use super::later_assets::get_account_count_max;
use crate::entry::AccountUpdate;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::operations::{Planner, Query};

/// The accounts that one entry, or one request, adds.
#[derive(Default)]
pub struct PlannedAccounts {
    keys: BTreeSet<AccountKey>,
    /// These include the accounts that the shard has.
    asset_counts: BTreeMap<AssetId, u64>,
    group_sizes: BTreeMap<AccountGroup, usize>,
    /// The existing accounts that get one of `keys`.
    restored_ids: BTreeSet<AccountId>,
}

impl PlannedAccounts {
    fn merge(&mut self, added: Self) {
        self.keys.extend(added.keys);
        self.asset_counts.extend(added.asset_counts);
        self.group_sizes.extend(added.group_sizes);
        self.restored_ids.extend(added.restored_ids);
    }
}

impl Planner<'_, '_> {
    /// Creates all of the missing `accounts`, or none.
    pub fn create_accounts(&mut self, accounts: impl Iterator<Item = NewAccount>) -> Query {
        let (mut added, mut updates, mut results) = (PlannedAccounts::default(), vec![], vec![]);
        for NewAccount { key, asset } in accounts {
            let key = key.normalize();
            let is_new = self.claim_key(&key, &mut added);
            results.push((key.clone(), !is_new));
            if !is_new {
                continue;
            }
            if let Err(error) = self.count_new_account(&key, asset, &mut added) {
                return Query::Fail(error);
            }
            updates.push(match (&key.group, asset) {
                (None, FIRST_ASSET) => AccountUpdate::Create { external_id: key.external_id },
                _ => AccountUpdate::CreateMember(Box::new(NewAccount { key, asset })),
            });
        }
        self.header.account_updates.append(&mut updates);
        self.created.merge(added);
        Query::CreateAccounts(results)
    }

    /// Skips each account that has a key, and each key that has an account, so a repetition or a
    /// delayed copy changes nothing.
    pub fn restore_keys(&mut self, accounts: Vec<(AccountId, AccountKey)>) -> Query {
        let (mut added, mut updates, mut keys) = (PlannedAccounts::default(), vec![], vec![]);
        for (account, key) in accounts {
            let key = key.normalize();
            if self.builder.ledger.has_lost_key(account)
                && !self.created.restored_ids.contains(&account)
                && !added.restored_ids.contains(&account)
                && self.claim_key(&key, &mut added)
            {
                if let Err(error) = self.count_new_key(&key, &mut added) {
                    return Query::Fail(error);
                }
                added.restored_ids.insert(account);
                updates.push(AccountUpdate::RestoreKey(account, Box::new(key.clone())));
            }
            keys.push(key);
        }
        self.header.account_updates.append(&mut updates);
        self.created.merge(added);
        Query::ResolveKeys(keys)
    }

    /// Adds the normalized `key` to `added`, unless it has an account or is planned to get one.
    fn claim_key(&self, key: &AccountKey, added: &mut PlannedAccounts) -> bool {
        self.builder.ledger.accounts.find_member(key.get_group(), &key.external_id).is_none()
            && !self.created.keys.contains(key)
            && added.keys.insert(key.clone())
    }

    /// Makes the checks of [`Self::create_accounts`], and finds the keys that have accounts.
    pub fn check_new_accounts(&self, accounts: Vec<NewAccount>) -> Query {
        let mut added = PlannedAccounts::default();
        let check_account = |NewAccount { key, asset }| {
            let (key, existing) = (key.normalize(), &self.builder.ledger.accounts);
            if self.claim_key(&key, &mut added) {
                self.count_new_account(&key, asset, &mut added)?;
            }
            Ok(existing.find_member(key.get_group(), &key.external_id))
        };
        let result = Result::from_iter(accounts.into_iter().map(check_account));
        result.map_or_else(Query::Fail, Query::CheckNewAccounts)
    }

    fn count_new_account(
        &self,
        key: &AccountKey,
        asset: AssetId,
        added: &mut PlannedAccounts,
    ) -> Result<(), RequestError> {
        let (ledger, planned) = (self.builder.ledger, &self.created);
        self.count_new_key(key, added)?;
        if !ledger.has_asset(asset) {
            let message = format!("shard {} has yet to learn of asset {asset}", ledger.shard);
            return Err(RequestError::Unavailable(message));
        }
        let count = added.asset_counts.entry(asset).or_insert_with(|| {
            planned
                .asset_counts
                .get(&asset)
                .copied()
                .unwrap_or(ledger.accounts.get_asset_count(asset))
        });
        *count += 1;
        let count_max = get_account_count_max(asset, ledger.config.shard_count);
        if *count > count_max {
            let message = format!("a shard holds at most {count_max} accounts of this asset");
            return Err(RequestError::Invalid(message));
        }
        Ok(())
    }

    fn count_new_key(
        &self,
        key: &AccountKey,
        added: &mut PlannedAccounts,
    ) -> Result<(), RequestError> {
        let (ledger, planned) = (self.builder.ledger, &self.created);
        if self.builder.is_disk_full {
            return Err(RequestError::DiskFull);
        }
        let Some(group) = &key.group else { return Ok(()) };
        let size = added.group_sizes.entry(group.clone()).or_insert_with(|| {
            let count_members = || ledger.accounts.get_members(group.as_deref()).count();
            planned.group_sizes.get(group).copied().unwrap_or_else(count_members)
        });
        *size += 1;
        (*size <= GROUP_ACCOUNTS_MAX).then_some(()).ok_or_else(|| {
            RequestError::Invalid(match group {
                AccountGroup::Named(name) => {
                    format!("group {name:?} would have more than {GROUP_ACCOUNTS_MAX} accounts")
                }
                AccountGroup::House(shard) => {
                    format!(
                        "shard {shard} would have more than {GROUP_ACCOUNTS_MAX} house accounts"
                    )
                }
            })
        })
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
        } else if is_change && self.is_frozen(account) == is_frozen {
            // Another copy of the request may have made that change in this entry.
            let (frozen, freeze_version) = (is_frozen, expected_version);
            return Query::Deferred(LedgerOperation::SetFrozen { account, frozen, freeze_version });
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
