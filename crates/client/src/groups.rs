//! Creating and finding the accounts of groups and of later assets.

use bursa_protocol::{
    Account, AccountGroup, AccountKey, CreatedAccount, FIRST_ASSET, NewAccount, get_asset, ops,
};

use crate::client::check_length;
use crate::{Client, ClientError, WriteLog};

impl Client {
    /// Returns the account of each key, in order, and creates those that are missing. Fails with
    /// [`ClientError::AssetConflict`] if a key has an account of another asset; the others then exist.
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
        match created.iter().zip(assets).position(|(it, asset)| get_asset(it.id) != asset) {
            Some(index) => Err(ClientError::AssetConflict { index, account: created[index].id }),
            None => Ok(created),
        }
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
