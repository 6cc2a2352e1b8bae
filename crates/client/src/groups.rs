//! Creating and finding the accounts of groups and of later assets.

use std::collections::BTreeMap;

use bursa_protocol::{
    Account, AccountGroup, AccountId, AccountKey, AssetId, ClusterVersion, CreatedAccount,
    FIRST_ASSET, NewAccount, RequestError, get_asset, ops,
};

use crate::client::check_length;
use crate::{Client, ClientError, WriteLog};

/// Before it, only a token that may read every account can resolve a key with a group.
const RESOLVE_GROUP_ACCOUNT_VERSION: ClusterVersion = ClusterVersion(9);

impl Client {
    /// Returns the account of each key, in order, and creates those that are missing. Fails with
    /// [`ClientError::AssetConflict`] if a key has an account of another asset. A refused call
    /// creates no account.
    pub async fn open_accounts(
        &self,
        accounts: Vec<NewAccount>,
    ) -> Result<Vec<CreatedAccount>, ClientError> {
        let (shard_count, log) = (self.get_shard_count(), &WriteLog::default());
        let assets = Vec::from_iter(accounts.iter().map(|account| account.asset));
        // Checked before any shard is asked, so that one bad key creates no account.
        let mut asset_count = self.get_assets().len();
        if assets.iter().any(|&asset| usize::from(asset) >= asset_count) {
            asset_count = self.fetch_assets().await?.len();
        }
        for (index, NewAccount { key, asset }) in accounts.iter().enumerate() {
            let result = match usize::from(*asset) < asset_count {
                true => key.validate(shard_count),
                false => Err(format!("asset {asset} does not exist")),
            };
            result.map_err(|message| {
                ClientError::from_invalid_argument(format!("accounts[{index}]: {message}"))
            })?;
        }
        // Only assets and groups make one shard refuse what the others accept.
        let has_groups = accounts.iter().any(|account| account.key.group.is_some());
        if accounts.len() > 1 && (asset_count > 1 || has_groups) {
            self.check_new_accounts(&accounts).await?;
        }
        let run_batch = |shard, accounts: Vec<NewAccount>| async move {
            let count = accounts.len();
            // The older operation also works at cluster version 7.
            let created = if accounts
                .iter()
                .all(|it| it.key.group.is_none() && it.asset == FIRST_ASSET)
            {
                let external_ids = accounts.into_iter().map(|it| it.key.external_id).collect();
                self.call_step(shard, ops::accounts::CreateAccounts { external_ids }, log).await?
            } else {
                self.call_step(shard, ops::groups::CreateGroupAccounts { accounts }, log).await?
            };
            check_length(created, count)
        };
        let get_shard = |account: &NewAccount| account.key.get_group().get_shard(shard_count);
        let result = Self::run_by_shard(accounts, get_shard, run_batch).await;
        let created = result.map_err(|error| log.qualify_error(error))?;
        let Some(error) = find_asset_conflict(created.iter().map(|it| Some(it.id)), assets) else {
            return Ok(created);
        };
        if created.len() == 1 {
            return Err(error);
        }
        // A concurrent call has taken the key since the check, or this client has yet to learn of
        // the asset. Other keys may have got accounts, and a repeat is refused by the check.
        self.fetch_assets().await.map_err(|error| log.qualify_error(error))?;
        Err(ClientError::OutcomeUnknown(RequestError::Invalid(error.to_string())))
    }

    /// Fails if any shard would refuse its part of `accounts`.
    async fn check_new_accounts(&self, accounts: &[NewAccount]) -> Result<(), ClientError> {
        let mut assets = BTreeMap::new();
        for (index, NewAccount { key, asset }) in accounts.iter().enumerate() {
            if *assets.entry((key.get_group(), &key.external_id)).or_insert(asset) != asset {
                let message = format!("accounts[{index}] repeats a key with another asset");
                return Err(ClientError::from_invalid_argument(message));
            }
        }
        let run_batch = |shard, accounts: Vec<NewAccount>| async move {
            let count = accounts.len();
            check_length(self.call(shard, ops::groups::CheckNewAccounts { accounts }).await?, count)
        };
        let shard_count = self.get_shard_count();
        let get_shard = |account: &NewAccount| account.key.get_group().get_shard(shard_count);
        let existing = Self::run_by_shard(accounts.to_vec(), get_shard, run_batch).await?;
        find_asset_conflict(existing, accounts.iter().map(|it| it.asset)).map_or(Ok(()), Err)
    }

    /// Returns the account that each key then has. See [`ops::groups::RestoreAccountKeys`].
    pub async fn restore_account_keys(
        &self,
        accounts: Vec<(AccountId, AccountKey)>,
    ) -> Result<Vec<Option<AccountId>>, ClientError> {
        let log = &WriteLog::default();
        let run_batch = |shard, accounts: Vec<_>| async move {
            let (count, operation) = (accounts.len(), ops::groups::RestoreAccountKeys { accounts });
            check_length(self.call_step(shard, operation, log).await?, count)
        };
        let result = Self::run_by_shard(accounts, |&(id, _)| self.get_shard(id), run_batch).await;
        result.map_err(|error| log.qualify_error(error))
    }

    /// Returns the accounts of `group`, by ascending external id.
    pub async fn get_group(&self, group: AccountGroup) -> Result<Vec<Account>, ClientError> {
        self.read_group(group, None).await
    }

    /// Returns `None` if `key` has no account.
    pub async fn find_account(&self, key: AccountKey) -> Result<Option<Account>, ClientError> {
        key.validate(self.get_shard_count()).map_err(ClientError::from_invalid_argument)?;
        let AccountKey { group, external_id } = key.normalize();
        Ok(match group {
            Some(group) => self.read_group(group, Some(external_id)).await?.pop(),
            None => self.find_accounts(vec![external_id]).await?.pop().flatten(),
        })
    }

    /// Like [`Self::find_account`], but returns only the id, which any token of a payer may learn.
    pub async fn resolve_account(&self, key: AccountKey) -> Result<Option<AccountId>, ClientError> {
        key.validate(self.get_shard_count()).map_err(ClientError::from_invalid_argument)?;
        let AccountKey { group, external_id } = key.normalize();
        let Some(group) = group else {
            return Ok(self.resolve_external_ids(vec![external_id]).await?.pop().flatten());
        };
        if self.get_map().cluster_version < RESOLVE_GROUP_ACCOUNT_VERSION {
            return Ok(self.read_group(group, Some(external_id)).await?.pop().map(|it| it.id));
        }
        let shard = group.get_shard(self.get_shard_count());
        self.call(shard, ops::groups::ResolveGroupAccount { group, external_id }).await
    }

    async fn read_group(
        &self,
        group: AccountGroup,
        external_id: Option<String>,
    ) -> Result<Vec<Account>, ClientError> {
        group.validate(self.get_shard_count()).map_err(ClientError::from_invalid_argument)?;
        let shard = group.get_shard(self.get_shard_count());
        self.call(shard, ops::groups::GetGroup { group, external_id }).await
    }
}

fn find_asset_conflict(
    accounts: impl IntoIterator<Item = Option<AccountId>>,
    assets: impl IntoIterator<Item = AssetId>,
) -> Option<ClientError> {
    accounts.into_iter().zip(assets).enumerate().find_map(|(index, (account, asset))| {
        let account = account.filter(|&account| get_asset(account) != asset)?;
        Some(ClientError::AssetConflict { index, account })
    })
}
