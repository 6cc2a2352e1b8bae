//! Gives the assets that a restore has lost their new ids, which depend on the order of their creation.

use std::collections::BTreeMap;

use anyhow::{Context as _, ensure};
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, AssetId, FIRST_ASSET, find_asset, get_asset, get_issuer_account, is_system_account,
};

use super::files::ListedAccounts;

/// By former id. It has only the assets whose id has changed.
pub struct AssetIds(BTreeMap<AssetId, AssetId>);

impl AssetIds {
    /// Fails unless each asset of `accounts` has a code, or can only have kept its id.
    pub async fn resolve(client: &Client, accounts: &ListedAccounts) -> anyhow::Result<Self> {
        let (assets, mut new_ids) = (client.get_assets(), BTreeMap::new());
        let last_accounts =
            BTreeMap::from_iter(accounts.keys.keys().map(|&id| (get_asset(id), id)));
        for (former_id, last_account) in last_accounts {
            let has_survived = async || {
                anyhow::Ok(
                    former_id == FIRST_ASSET || has_account_up_to(client, last_account).await?,
                )
            };
            let Some(code) = accounts.asset_codes.get(&former_id) else {
                ensure!(
                    assets.len() <= 2 || has_survived().await?,
                    "--accounts needs the column asset, with the code of each account's asset: all \
                     accounts of asset {former_id} are lost, so that id may now be another's; nothing \
                     was sent"
                );
                continue;
            };
            let id = find_asset(&assets, code).with_context(|| {
                format!("--accounts has the asset {code:?}, which is lost; create it again first")
            })?;
            if id != former_id {
                ensure!(
                    id != FIRST_ASSET && !has_survived().await?,
                    "--accounts gives account {last_account} the asset {code:?}, but it has another; \
                     nothing was sent"
                );
                new_ids.insert(former_id, id);
            }
        }
        Ok(Self(new_ids))
    }

    /// Returns the id that the asset of the former `account` has now.
    pub fn get_new_asset(&self, account: AccountId) -> AssetId {
        let former_id = get_asset(account);
        self.0.get(&former_id).copied().unwrap_or(former_id)
    }

    /// Returns any other account unchanged.
    pub fn convert_system_account(&self, account: AccountId) -> AccountId {
        match is_system_account(account) {
            true => {
                let offset = account - get_issuer_account(get_asset(account));
                get_issuer_account(self.get_new_asset(account)) + offset
            }
            false => account,
        }
    }
}

/// Whether the asset of `account` has an account with at most that id. A restore raises the ids of
/// new accounts above all former ones, so the asset is then as old as the backup.
async fn has_account_up_to(client: &Client, account: AccountId) -> Result<bool, ClientError> {
    let (asset, shard_count) = (get_asset(account), client.get_shard_count());
    if usize::from(asset) >= client.get_assets().len() {
        return Ok(false);
    }
    // The account's own shard comes first, since a recovery may have closed the others.
    for shard in (0..shard_count).map(|offset| (client.get_shard(account) + offset) % shard_count) {
        let page = client.get_account_page(shard, asset, 0, 1).await?;
        if page.accounts.first().is_some_and(|oldest| oldest.id <= account) {
            return Ok(true);
        }
    }
    Ok(false)
}
