//! Gives the lost accounts their new ids.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use bursa_client::Client;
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

/// By former id.
pub type NewIds = BTreeMap<AccountId, AccountId>;

/// Creates the accounts whose former ids the ledger lacks. A repetition gets the same new ids, also
/// if a former id has returned since.
pub async fn recreate_accounts(
    client: &Client,
    keys: &BTreeMap<AccountId, AccountKey>,
    asset_ids: &AssetIds,
    transfers: &[DetailedTransfer],
) -> anyhow::Result<Vec<RenumberedAccount>> {
    let (mut lost_ids, mut unnamed_ids) = (BTreeSet::new(), BTreeSet::new());
    for rows in Vec::from_iter(keys).chunks(CALL_ACCOUNT_COUNT) {
        let accounts = client.get_accounts(rows.iter().map(|row| *row.0).collect()).await?;
        for (&(&id, AccountKey { group, external_id }), account) in rows.iter().zip(accounts) {
            match account.map(|account| (account.external_id, account.group)) {
                None => _ = lost_ids.insert(id),
                Some((None, _)) => _ = unnamed_ids.insert(id),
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
    let mut lost_ids = Vec::from_iter(former_accounts.lost_ids);
    lost_ids.retain(|id| !new_ids.contains_key(id));
    for ids in lost_ids.chunks(CALL_ACCOUNT_COUNT) {
        let accounts = ids
            .iter()
            .map(|&id| NewAccount { key: keys[&id].clone(), asset: asset_ids.get_new_asset(id) });
        let created = client.open_accounts(accounts.collect()).await?;
        new_ids.extend(ids.iter().copied().zip(created.iter().map(|account| account.id)));
    }
    let create_row = |(former_id, id)| RenumberedAccount {
        external_id: keys[&former_id].external_id.clone(),
        former_id,
        id,
    };
    Ok(new_ids.into_iter().map(create_row).collect())
}
