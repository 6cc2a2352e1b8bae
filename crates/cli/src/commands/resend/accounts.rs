//! Gives the lost accounts their new ids, and the restored ones their keys.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use bursa_client::{Client, ClientError};
use bursa_protocol::{AccountId, AccountKey, DetailedTransfer, NewAccount};
use serde::Serialize;

use super::CALL_ACCOUNT_COUNT;
use super::assets::AssetIds;
use super::current_ids::FormerAccounts;

#[derive(Serialize)]
pub struct RenumberedAccount {
    pub external_id: String,
    pub former_id: AccountId,
    pub id: AccountId,
}

/// An account that stays without its external id, because that names `other_id`.
#[derive(Serialize)]
pub struct DuplicatedAccount {
    pub external_id: String,
    pub id: AccountId,
    pub other_id: AccountId,
}

/// By former id.
pub type NewIds = BTreeMap<AccountId, AccountId>;

/// Creates the accounts whose former ids the ledger lacks, and restores the keys of the others. A
/// repetition gets the same new ids, also if a former id has returned since.
pub async fn recreate_accounts(
    client: &Client,
    keys: &BTreeMap<AccountId, AccountKey>,
    asset_ids: &AssetIds,
    transfers: &[DetailedTransfer],
) -> anyhow::Result<(Vec<RenumberedAccount>, Vec<DuplicatedAccount>)> {
    let config = client.get_map().ledger;
    let (mut lost_ids, mut unnamed_ids) = (BTreeSet::new(), BTreeSet::new());
    for rows in Vec::from_iter(keys).chunks(CALL_ACCOUNT_COUNT) {
        let accounts = client.get_accounts(rows.iter().map(|row| *row.0).collect()).await?;
        for (&(&id, key @ AccountKey { group, external_id }), account) in rows.iter().zip(accounts)
        {
            match account.map(|account| (account.external_id, account.group)) {
                None => _ = lost_ids.insert(id),
                Some((None, _)) => {
                    ensure!(
                        !config.is_created_account(id)
                            || key.get_group().get_shard(config.shard_count)
                                == client.get_shard(id),
                        "--accounts gives account {id} an external_id or group of another shard than \
                         its own; nothing was sent"
                    );
                    unnamed_ids.insert(id);
                }
                Some((Some(actual), _)) if actual != *external_id => bail!(
                    "--accounts gives account {id} the external_id {external_id:?}, but it has \
                     {actual:?}; nothing was sent"
                ),
                Some((Some(_), actual)) if actual != *group => {
                    bail!(
                        "--accounts gives account {id} another group than it has; nothing was sent"
                    )
                }
                Some(_) => {}
            }
        }
    }
    let former_accounts = FormerAccounts { keys, asset_ids, lost_ids, unnamed_ids };
    let mut new_ids = former_accounts.find_current_ids(client, transfers).await?;
    let unnamed_ids = former_accounts.unnamed_ids.into_iter().map(|id| (id, id));
    let mut existing_ids = Vec::from_iter(unnamed_ids.chain(new_ids.clone()));
    existing_ids.retain(|&(_, id)| config.is_created_account(id));
    let mut lost_ids = Vec::from_iter(former_accounts.lost_ids);
    lost_ids.retain(|id| !new_ids.contains_key(id));
    for ids in lost_ids.chunks(CALL_ACCOUNT_COUNT) {
        let accounts = ids
            .iter()
            .map(|&id| NewAccount { key: keys[&id].clone(), asset: asset_ids.get_new_asset(id) });
        let created = client.open_accounts(accounts.collect()).await?;
        new_ids.extend(ids.iter().copied().zip(created.iter().map(|account| account.id)));
    }
    let duplicated_accounts = restore_keys(client, keys, existing_ids).await?;
    let create_row = |(former_id, id)| RenumberedAccount {
        external_id: keys[&former_id].external_id.clone(),
        former_id,
        id,
    };
    Ok((new_ids.into_iter().map(create_row).collect(), duplicated_accounts))
}

/// `ids` pairs listed ids with existing accounts. A key that is free goes to the latest of its
/// accounts, which the application uses.
async fn restore_keys(
    client: &Client,
    keys: &BTreeMap<AccountId, AccountKey>,
    ids: Vec<(AccountId, AccountId)>,
) -> Result<Vec<DuplicatedAccount>, ClientError> {
    let accounts = BTreeMap::from_iter(ids.iter().map(|(listed_id, id)| (*id, &keys[listed_id])));
    let mut duplicated = Vec::new();
    for rows in Vec::from_iter(accounts.into_iter().rev()).chunks(CALL_ACCOUNT_COUNT) {
        let accounts = rows.iter().map(|&(id, key)| (id, key.clone())).collect();
        for (&(id, key), owner) in rows.iter().zip(client.restore_account_keys(accounts).await?) {
            if let Some(other_id) = owner.filter(|&owner| owner != id) {
                let external_id = key.external_id.clone();
                duplicated.push(DuplicatedAccount { external_id, id, other_id });
            }
        }
    }
    Ok(duplicated)
}
