//! Decides which existing account a listed id stands for, if the external ids alone do not show it.
//!
//! Only a paid row or `--accounts` relates two ids. See journal/resend-identities.md.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{bail, ensure};
use bursa_client::{Client, ClientError};
use bursa_protocol::{AccountId, AccountKey, AssetId, DetailedTransfer, ShardId, get_asset};
use futures::{StreamExt, TryStreamExt, stream};

use super::CONCURRENT_LOOKUPS_MAX;
use super::accounts::NewIds;
use super::assets::AssetIds;
use super::paid_ids::{IdSets, RowIndex, StatementMatch, list_accounts};

const PAGE_LENGTH: u32 = 4096;

const UNLISTED_ACCOUNT_ADVICE: &str = "add its row to --accounts, with any id that it has replaced \
    in the column former_account; nothing was sent";

/// The accounts of `--accounts` that the ledger does not have under their keys.
pub struct FormerAccounts<'a> {
    pub keys: &'a BTreeMap<AccountId, AccountKey>,
    pub asset_ids: &'a AssetIds,
    pub lost_ids: BTreeSet<AccountId>,
    /// These exist without an external id.
    pub unnamed_ids: BTreeSet<AccountId>,
}

impl FormerAccounts<'_> {
    /// Returns the existing account that each former id stands for. One that it omits stands for
    /// itself if it exists, and otherwise for the account with its key.
    pub async fn find_current_ids(
        &self,
        client: &Client,
        transfers: &[DetailedTransfer],
    ) -> anyhow::Result<NewIds> {
        let former_ids = &self.lost_ids | &self.unnamed_ids;
        let unlisted_ids = self.list_unlisted_accounts(client, &former_ids).await?;
        if unlisted_ids.is_empty() && self.unnamed_ids.is_empty() {
            return Ok(NewIds::new());
        }
        let index = RowIndex::new(&former_ids, transfers);
        let key_owners = self.find_key_owners(client, &former_ids).await?;
        let listed_ids = self.list_unnamed_aliases(&former_ids);
        let mut possible_ids = listed_ids.clone();
        let mut paid_ids = IdSets::new();
        let mut unlisted = index.match_statements(client, unlisted_ids.iter().copied()).await?;
        let matches = unlisted.iter().flat_map(list_matches);
        let matches =
            Vec::from_iter(matches.filter(|&(former, id)| self.may_follow(client, former, id)));
        insert_pairs(&mut possible_ids, matches.iter().copied().chain(key_owners.clone()));
        insert_pairs(&mut paid_ids, matches);

        let mut matches = index.find_first_payers(client, &possible_ids).await?;
        let is_unlisted = |&&(_, id): &&_| unlisted_ids.contains(&id);
        insert_pairs(&mut possible_ids, matches.iter().filter(is_unlisted).copied());
        let contested_ids = possible_ids.values().filter(|ids| ids.len() > 1).flatten().copied();
        let contested_ids = &BTreeSet::from_iter(contested_ids) - &unlisted_ids;
        matches.extend(
            index.match_statements(client, contested_ids).await?.iter().flat_map(list_matches),
        );
        matches.retain(|(former_id, id)| possible_ids[former_id].contains(id));
        insert_pairs(&mut paid_ids, matches);

        let mut current_ids = self.select_paid_ids(paid_ids)?;
        // An earlier command has given it the first of its later ids.
        for (former_id, ids) in listed_ids {
            if let Some(&id) = ids.first() {
                current_ids.entry(former_id).or_insert(id);
            }
        }
        let identified_ids = HashSet::<_>::from_iter(current_ids.values());
        let row_ids = HashSet::<_>::from_iter(transfers.iter().flat_map(list_accounts));
        unlisted.retain(|it| {
            !identified_ids.contains(&it.account)
                && (it.has_payments || row_ids.contains(&it.account))
        });
        let unknown_ids = BTreeSet::from_iter(unlisted.iter().map(|it| it.account));
        for &former_id in self.lost_ids.iter().filter(|id| !current_ids.contains_key(id)) {
            // No later account can have had a key that an earlier one still has.
            let end = key_owners.get(&former_id).copied().unwrap_or(AccountId::MAX);
            if let Some(id) =
                unknown_ids.range(..end).find(|&&id| self.may_follow(client, former_id, id))
            {
                bail!(
                    "account {id} has lost its external id, and an earlier resend may have created it \
                     for account {former_id} ({:?}); {UNLISTED_ACCOUNT_ADVICE}",
                    self.keys[&former_id].external_id
                );
            }
        }
        current_ids.retain(|former_id, id| former_id != id);
        Ok(current_ids)
    }

    /// Fails unless each former id has one paid id, which no account with another key shares.
    fn select_paid_ids(&self, paid_ids: IdSets) -> anyhow::Result<NewIds> {
        let (mut current_ids, mut former_ids) = (NewIds::new(), NewIds::new());
        for (former_id, ids) in paid_ids {
            let [id] = Vec::from_iter(ids.iter().copied())[..] else {
                bail!(
                    "rows of account {former_id} are paid as the accounts {ids:?}; give each row the \
                     account that has it; nothing was sent"
                );
            };
            let other_id = *former_ids.entry(id).or_insert(former_id);
            ensure!(
                self.keys[&other_id] == self.keys[&former_id],
                "account {id} may have rows of the accounts {other_id} and {former_id}; \
                 {UNLISTED_ACCOUNT_ADVICE}"
            );
            current_ids.insert(former_id, id);
        }
        Ok(current_ids)
    }

    /// Whether `id` can have been created in place of `former_id`.
    fn may_follow(&self, client: &Client, former_id: AccountId, id: AccountId) -> bool {
        client.get_shard(id) == client.get_shard(former_id) && self.is_later_id(former_id, id)
    }

    /// Within an asset, a new id is above every former one.
    fn is_later_id(&self, former_id: AccountId, id: AccountId) -> bool {
        let asset = self.asset_ids.get_new_asset(former_id);
        get_asset(id) == asset && (id > former_id || asset != get_asset(former_id))
    }

    /// Returns for each of `former_ids` the accounts without an external id that are listed with its
    /// key: itself, and the later ones.
    fn list_unnamed_aliases(&self, former_ids: &BTreeSet<AccountId>) -> IdSets {
        let mut ids_by_key = HashMap::<_, Vec<_>>::new();
        for &id in &self.unnamed_ids {
            ids_by_key.entry(&self.keys[&id]).or_default().push(id);
        }
        let list_aliases = |&former_id: &AccountId| {
            let ids = ids_by_key.get(&self.keys[&former_id]).into_iter().flatten().copied();
            (
                former_id,
                ids.filter(|&id| id == former_id || self.is_later_id(former_id, id)).collect(),
            )
        };
        former_ids.iter().map(list_aliases).collect()
    }

    /// Returns the account that the key of each of `former_ids` now names.
    async fn find_key_owners(
        &self,
        client: &Client,
        former_ids: &BTreeSet<AccountId>,
    ) -> Result<NewIds, ClientError> {
        let lookups = former_ids.iter().map(|&id| async move {
            let account = client.find_account(self.keys[&id].clone()).await?;
            Ok(account.map(|account| (id, account.id)))
        });
        let found = stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX);
        found.try_filter_map(async |pair| Ok(pair)).try_collect().await
    }

    /// Returns the accounts without an external id that `keys` lacks, and that an earlier command may
    /// have created for one of `former_ids` before a further recovery.
    async fn list_unlisted_accounts(
        &self,
        client: &Client,
        former_ids: &BTreeSet<AccountId>,
    ) -> Result<BTreeSet<AccountId>, ClientError> {
        let mut first_ids = BTreeMap::<(ShardId, AssetId), BTreeMap<AssetId, AccountId>>::new();
        for &id in former_ids {
            let ids = first_ids.entry((client.get_shard(id), self.asset_ids.get_new_asset(id)));
            ids.or_default().entry(get_asset(id)).or_insert(id);
        }
        let scans = first_ids.into_iter().map(|((shard, asset), first_ids)| async move {
            let recovery = client.get_shard_status(shard).await?.summary.recovery;
            let (mut ids, mut skipped_count) = (BTreeSet::new(), 0);
            while recovery.recovery_count > 1
                && let page =
                    client.get_account_page(shard, asset, skipped_count, PAGE_LENGTH).await?
                && !page.accounts.is_empty()
            {
                skipped_count += page.accounts.len() as u64;
                let unnamed = page.accounts.iter().filter(|it| it.external_id.is_none());
                ids.extend(unnamed.map(|it| it.id).filter(|&id| {
                    !self.keys.contains_key(&id)
                        && first_ids.values().any(|&first_id| self.is_later_id(first_id, id))
                }));
            }
            Ok(ids)
        });
        stream::iter(scans).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_concat().await
    }
}

fn list_matches(matched: &StatementMatch) -> impl Iterator<Item = (AccountId, AccountId)> {
    matched.former_ids.iter().map(|&former_id| (former_id, matched.account))
}

fn insert_pairs(sets: &mut IdSets, pairs: impl IntoIterator<Item = (AccountId, AccountId)>) {
    for (former_id, id) in pairs {
        sets.entry(former_id).or_default().insert(id);
    }
}
