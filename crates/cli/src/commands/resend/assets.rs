//! Gives the assets that a restore has lost their new ids, which depend on the order of their creation.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, bail, ensure};
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, AssetId, FIRST_ASSET, find_asset, get_asset, get_issuer_account, is_system_account,
};

use super::files::ListedAccounts;

#[derive(Default)]
pub struct AssetIds {
    /// By listed account, the new id of its asset if that has changed.
    new_ids: BTreeMap<AccountId, AssetId>,
    /// The former ids of those assets.
    changed_ids: BTreeSet<AssetId>,
}

impl AssetIds {
    /// Fails unless each asset of `accounts` has a code, or can only have kept its id.
    pub async fn resolve(client: &Client, accounts: &ListedAccounts) -> anyhow::Result<Self> {
        let (assets, mut resolved) = (client.get_assets(), Self::default());
        let groups = group_accounts(accounts);
        let mut ids = Vec::new();
        for (&(former_id, code), group) in &groups {
            let last_account = group[group.len() - 1];
            let has_survived = async || {
                anyhow::Ok(
                    former_id == FIRST_ASSET || has_account_up_to(client, last_account).await?,
                )
            };
            let Some(code) = code else {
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
                resolved.new_ids.extend(group.iter().map(|&account| (account, id)));
                resolved.changed_ids.insert(former_id);
            }
            if !group.iter().any(|it| accounts.renumbered_asset_accounts.contains(it)) {
                ids.push((former_id, id, group[0]));
            }
        }
        // An id and a code pair uniquely, except for accounts from after the asset's new creation.
        let has_changes = !resolved.changed_ids.is_empty();
        let (mut listed_ids, mut current_ids) = (BTreeSet::new(), BTreeSet::new());
        for (former_id, id, first_account) in ids.into_iter().filter(|_| has_changes) {
            if former_id != id || !has_account_up_to(client, first_account).await? {
                ensure!(
                    listed_ids.insert(former_id) && current_ids.insert(id),
                    "account {first_account} is of asset {former_id}, and another row of --accounts \
                     pairs that or {:?} with another; nothing was sent",
                    assets[usize::from(id)].code
                );
            }
        }
        Ok(resolved)
    }

    /// Returns the id that the asset of the ordinary `account` has now. One that is not listed as lost
    /// can only be paid if it exists, and its id then has the current asset.
    pub fn get_new_asset(&self, account: AccountId) -> AssetId {
        self.new_ids.get(&account).copied().unwrap_or_else(|| get_asset(account))
    }

    /// Returns the current asset of a row, and its accounts with the current ids of system accounts.
    /// A system account's id does not show whether it is from before the loss, so the other decides.
    pub fn convert_row(
        &self,
        accounts @ [from, to]: [AccountId; 2],
    ) -> anyhow::Result<(AssetId, [AccountId; 2])> {
        let asset = self.get_new_asset(if is_system_account(from) { to } else { from });
        let has_same_asset = match accounts.map(is_system_account) {
            [false, false] => self.get_new_asset(to) == asset,
            [true, true] if self.changed_ids.contains(&asset) => bail!(
                "from and to are system accounts of asset {asset}, whose id has changed; resend \
                 this row with the current ids, and without --accounts"
            ),
            _ => get_asset(from) == get_asset(to),
        };
        ensure!(has_same_asset, "from and to are of different assets");
        let convert_account = |account| match is_system_account(account) {
            true => get_issuer_account(asset) + (account - get_issuer_account(get_asset(account))),
            false => account,
        };
        Ok((asset, accounts.map(convert_account)))
    }
}

/// Returns the accounts in ascending order, by the asset in their ids and by code. A row without a
/// code has that of the other rows of its asset, if those agree.
fn group_accounts(accounts: &ListedAccounts) -> BTreeMap<(AssetId, Option<&str>), Vec<AccountId>> {
    let mut shared_codes = BTreeMap::new();
    for (&account, code) in &accounts.asset_codes {
        let shared_code = shared_codes.entry(get_asset(account)).or_insert(Some(code));
        shared_code.take_if(|it| *it != code);
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for &account in accounts.keys.keys() {
        let asset = get_asset(account);
        let code = accounts.asset_codes.get(&account).or_else(|| *shared_codes.get(&asset)?);
        groups.entry((asset, code.map(String::as_str))).or_default().push(account);
    }
    groups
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
