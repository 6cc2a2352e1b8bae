//! Looks up payees separately on each shard, so that one without a majority delays no other's rows.

use std::collections::BTreeMap;

use bursa_client::{Client, ClientError};
use bursa_protocol::{AccountId, AccountStatus, RequestError, ShardId, get_external_id_shard};
use foldhash::HashMap;
use futures::future::join_all;

use crate::payroll::LOOKUP_ROW_COUNT;
use crate::{Entry, Problem, SkippedRow};

/// The error of each shard that has not answered a lookup.
pub type UnavailableShards = BTreeMap<ShardId, ClientError>;

/// Gives each row with an external id its account. A row whose shard is unavailable gets none.
pub(crate) async fn resolve_external_ids(
    client: &Client,
    entries: &mut [Entry],
    unavailable_shards: &mut UnavailableShards,
) -> Result<(), ClientError> {
    let rows = entries.iter_mut().filter_map(|entry| Some((get_id_shard(client, entry)?, entry)));
    let resolve_chunk = async |entries: &mut [&mut Entry]| {
        let ids = entries.iter().filter_map(|entry| entry.row.payee.get_external_id());
        let accounts = client.resolve_external_ids(ids.map(String::from).collect()).await?;
        for (entry, found) in entries.iter_mut().zip(accounts) {
            entry.account = found.filter(|&found| entry.account.is_none_or(|given| given == found));
        }
        Ok(())
    };
    look_up_by_shard(rows, resolve_chunk, unavailable_shards).await.map(drop)
}

/// Returns a problem for each of `rows` that names an account, since it is no heading or total.
pub(crate) async fn find_skipped_payees(
    client: &Client,
    rows: &[SkippedRow],
    unavailable_shards: &mut UnavailableShards,
) -> Result<Vec<Problem>, ClientError> {
    let cells = rows.iter().filter_map(|row| {
        let id = row.external_id.as_deref()?;
        Some((get_external_id_shard(id, client.get_shard_count()), (row.line, id)))
    });
    let check_chunk = async |cells: &mut [(u64, &str)]| {
        let ids = cells.iter().map(|&(_, id)| id.into()).collect();
        let accounts = client.resolve_external_ids(ids).await?;
        let cause = "has an account, but its row would be skipped as a heading or a total; \
                     give the row its own reference and an amount, or delete it";
        let payees = cells.iter().zip(accounts).filter(|(_, account)| account.is_some());
        let describe = |(&(line, id), _)| Problem::for_cell(line, "external_id", id, cause);
        Ok(Vec::from_iter(payees.map(describe)))
    };
    let chunks = look_up_by_shard(cells, check_chunk, unavailable_shards).await?;
    Ok(chunks.into_iter().flatten().collect())
}

/// Returns the shard that knows the external id of `entry`, if it has one.
pub(crate) fn get_id_shard(client: &Client, entry: &Entry) -> Option<ShardId> {
    Some(get_external_id_shard(entry.row.payee.get_external_id()?, client.get_shard_count()))
}

/// Returns those of `payees` that are not open, each with its status if it exists. It omits those
/// whose shard is unavailable.
pub(crate) async fn find_unpayable_accounts(
    client: &Client,
    payees: impl Iterator<Item = AccountId>,
    unavailable_shards: &mut UnavailableShards,
) -> Result<HashMap<AccountId, Option<AccountStatus>>, ClientError> {
    let resolve_chunk = async |payees: &mut [AccountId]| {
        let statuses = payees.iter().copied().zip(client.resolve_accounts(payees.to_vec()).await?);
        Ok(Vec::from_iter(statuses.filter(|&(_, status)| status != Some(AccountStatus::Open))))
    };
    let payees = payees.map(|payee| (client.get_shard(payee), payee));
    let chunks = look_up_by_shard(payees, resolve_chunk, unavailable_shards).await?;
    Ok(chunks.into_iter().flatten().collect())
}

/// Calls `look_up` with chunks of each shard's `items`, until that shard is found to be unavailable.
async fn look_up_by_shard<T, R>(
    items: impl Iterator<Item = (ShardId, T)>,
    look_up: impl AsyncFn(&mut [T]) -> Result<R, ClientError>,
    unavailable_shards: &mut UnavailableShards,
) -> Result<Vec<R>, ClientError> {
    let mut items_by_shard = BTreeMap::<_, Vec<T>>::new();
    for (shard, item) in items.filter(|(shard, _)| !unavailable_shards.contains_key(shard)) {
        items_by_shard.entry(shard).or_default().push(item);
    }
    let chunk_length = LOOKUP_ROW_COUNT.div_ceil(items_by_shard.len().max(1));
    let look_up_shard = async |(shard, mut items): (ShardId, Vec<T>)| {
        let mut results = Vec::new();
        for chunk in items.chunks_mut(chunk_length) {
            results.push(look_up(chunk).await.map_err(|error| (shard, error))?);
        }
        Ok(results)
    };
    let mut results = Vec::new();
    for outcome in join_all(items_by_shard.into_iter().map(look_up_shard)).await {
        match outcome {
            Ok(shard_results) => results.extend(shard_results),
            Err((
                shard,
                error @ (ClientError::Timeout { .. }
                | ClientError::Request(RequestError::Unavailable(_))),
            )) => _ = unavailable_shards.insert(shard, error),
            Err((_, error)) => return Err(error),
        }
    }
    Ok(results)
}
