//! Gives the lost accounts their new ids.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, AccountKey, DetailedTransfer, NewAccount, Transfer, list_payments,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::assets::AssetIds;
use super::earlier_ids::find_earlier_ids;
use super::{CALL_ACCOUNT_COUNT, CONCURRENT_LOOKUPS_MAX};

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
    let (rows, mut lost_ids, mut unnamed_ids) = (Vec::from_iter(keys), Vec::new(), Vec::new());
    for rows in rows.chunks(CALL_ACCOUNT_COUNT) {
        let accounts = client.get_accounts(rows.iter().map(|row| *row.0).collect()).await?;
        for (&(&id, AccountKey { group, external_id }), account) in rows.iter().zip(accounts) {
            match account.map(|account| (account.external_id, account.group)) {
                None => lost_ids.push(id),
                Some((None, _)) => unnamed_ids.push(id),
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
    let former_ids = BTreeSet::from_iter(lost_ids.iter().chain(&unnamed_ids).copied());
    let mut new_ids = find_earlier_ids(client, keys, &former_ids, asset_ids, transfers).await?;
    lost_ids.retain(|id| !new_ids.contains_key(id));
    unnamed_ids.extend(new_ids.keys());
    for ids in lost_ids.chunks(CALL_ACCOUNT_COUNT) {
        let accounts = ids
            .iter()
            .map(|&id| NewAccount { key: keys[&id].clone(), asset: asset_ids.get_new_asset(id) });
        let created = client.open_accounts(accounts.collect()).await?;
        new_ids.extend(ids.iter().copied().zip(created.iter().map(|account| account.id)));
    }
    let successors = find_successors(client, keys, &unnamed_ids).await?;
    for (former_id, id) in find_used_successors(client, transfers, &new_ids, &successors).await? {
        let earlier_id = *new_ids.entry(former_id).or_insert(id);
        ensure!(
            earlier_id == id,
            "rows of account {former_id} are paid as account {earlier_id} and as account {id}; give \
             each row the id that has it; nothing was sent"
        );
    }
    let create_row = |(former_id, id)| RenumberedAccount {
        external_id: keys[&former_id].external_id.clone(),
        former_id,
        id,
    };
    Ok(new_ids.into_iter().map(create_row).collect())
}

/// Returns the other account that the key of each of `ids` now names.
async fn find_successors(
    client: &Client,
    keys: &BTreeMap<AccountId, AccountKey>,
    ids: &[AccountId],
) -> Result<NewIds, ClientError> {
    let lookups = ids.iter().map(|&id| async move {
        let account = client.find_account(keys[&id].clone()).await?;
        Ok(account.map(|account| (id, account.id)))
    });
    let found = stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX);
    found.try_filter_map(async |pair| Ok(pair)).try_collect().await
}

/// Returns those of `successors` under which one of `transfers` is paid. An earlier command has then
/// renumbered the account, and the former id would pay that transfer again.
async fn find_used_successors(
    client: &Client,
    transfers: &[DetailedTransfer],
    new_ids: &NewIds,
    successors: &NewIds,
) -> Result<NewIds, ClientError> {
    let lookups = transfers.iter().filter_map(|DetailedTransfer { transfer, details }| {
        let accounts = list_payments(transfer, details).flat_map(|it| [it.from, it.to]);
        let pairs = NewIds::from_iter(accounts.filter_map(|id| Some((id, *successors.get(&id)?))));
        let Transfer { from, id, .. } = *transfer;
        let owners = [successors.get(&from).copied(), Some(*new_ids.get(&from).unwrap_or(&from))];
        let has_legs = !details.legs.is_empty();
        (!pairs.is_empty()).then_some(async move {
            let mut used_ids = BTreeSet::new();
            for owner in owners.into_iter().flatten() {
                let statuses = match has_legs {
                    true => client.get_legs(owner, id).await?,
                    false => vec![client.get_transfer(owner, id).await?],
                };
                let records = statuses.into_iter().flatten().map(|status| status.event.record);
                let payments = records.filter(|record| record.kind.debits_payer());
                used_ids.extend(payments.flat_map(|record| [owner, record.from, record.to]));
            }
            Ok(Vec::from_iter(pairs.into_iter().filter(|(_, id)| used_ids.contains(id))))
        })
    });
    let used: Result<Vec<_>, ClientError> =
        stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_concat().await;
    Ok(NewIds::from_iter(used?))
}
