//! Looks up the payees of a file.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    ASSET_ID_BITS, AccountId, AccountStatus, BATCH_LENGTH_MAX, FIRST_ASSET, FIRST_ASSET_ID_END,
    RequestError, ShardId, UnknownReason, get_asset, get_shard,
};
use foldhash::HashMap;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::columns::{ACCOUNT, EXTERNAL_ID};
use crate::payroll::LOOKUP_ROW_COUNT;
use crate::{Entry, Payee, Problem};

/// A shard that is silent for this long, or for two fifths of a longer client timeout, counts as down.
/// That outlasts an election, and leaves the caller of a commit time to receive its answer.
const STATUS_TIMEOUT: Duration = Duration::from_secs(4);

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The error of each shard that has not answered a lookup.
pub type UnavailableShards = BTreeMap<ShardId, ClientError>;

/// Gives each row with an external id its account. Returns false if the token may not read the
/// accounts that rows give with an external id of another group.
pub(crate) async fn resolve_external_ids(
    client: &Client,
    entries: &mut [Entry],
) -> Result<bool, ClientError> {
    let external_ids = entries.iter().filter_map(|entry| entry.row.payee.get_external_id());
    let accounts = client.resolve_external_ids(external_ids.map(String::from).collect()).await?;
    let entries = entries.iter_mut().filter(|entry| entry.row.payee.get_external_id().is_some());
    let mut mismatches = Vec::new();
    for (entry, found) in entries.zip(accounts) {
        match entry.account.take() {
            Some(given) if found != Some(given) => mismatches.push((given, entry)),
            _ => entry.account = found,
        }
    }
    // The lookup has covered only the default groups.
    let accounts = match client.get_accounts(mismatches.iter().map(|it| it.0).collect()).await {
        Err(ClientError::Request(RequestError::AccountForbidden(_))) => return Ok(false),
        accounts => accounts?,
    };
    for ((given, entry), account) in mismatches.into_iter().zip(accounts) {
        let external_id = account.and_then(|account| account.external_id);
        entry.account =
            (external_id.as_deref() == entry.row.payee.get_external_id()).then_some(given);
    }
    Ok(true)
}

/// Returns the last id of the asset and the shard of `payer`, which no account reaches.
pub(crate) fn get_absent_account(payer: AccountId, shard_count: u32) -> AccountId {
    let id_end = match get_asset(payer) {
        FIRST_ASSET => FIRST_ASSET_ID_END,
        asset => FIRST_ASSET_ID_END + ((u64::from(asset) + 1) << ASSET_ID_BITS),
    };
    let (shard, shard_count) = (get_shard(payer, shard_count), u64::from(shard_count));
    (id_end / shard_count - 1) * shard_count + u64::from(shard)
}

/// Returns a problem for each line whose payee exists, since it is no title, heading or total.
/// The payer is never a payee, and a title may name it.
pub(crate) async fn find_skipped_payees(
    client: &Client,
    payer: AccountId,
    payees: &[(u64, Payee)],
) -> Result<Vec<Problem>, ClientError> {
    let cause = "names an account, but its row would be skipped as a title, a heading, a total \
                 or a zero amount; if it is a payment, put the row below the header with its own \
                 reference and an amount; otherwise pass --skip-line with this line";
    let mut problems = Vec::new();
    for payees in payees.chunks(LOOKUP_ROW_COUNT) {
        let cells = payees.iter().filter_map(|(line, it)| Some((*line, it.get_external_id()?)));
        let accounts =
            client.resolve_external_ids(cells.clone().map(|(_, id)| id.into()).collect()).await?;
        let found =
            cells.zip(accounts).filter(|(_, account)| account.is_some_and(|it| it != payer));
        problems
            .extend(found.map(|((line, id), _)| Problem::for_cell(line, EXTERNAL_ID, id, cause)));

        let cells = payees.iter().filter_map(|(line, it)| Some((*line, it.get_account()?)));
        let statuses = client.resolve_accounts(cells.clone().map(|(_, id)| id).collect()).await?;
        let found =
            cells.zip(statuses).filter(|&((_, id), status)| status.is_some() && id != payer);
        problems.extend(
            found.map(|((line, id), _)| Problem::for_cell(line, ACCOUNT, &id.to_string(), cause)),
        );
    }
    problems.sort_by_key(|problem| problem.line);
    problems.dedup_by_key(|problem| problem.line);
    Ok(problems)
}

/// Returns those of `payees` that are not open, each with its status if it exists, and the shards
/// that did not answer. No guard depends on a status, so those shards need not delay the others.
pub(crate) async fn find_unpayable_accounts(
    client: &Client,
    payees: impl Iterator<Item = AccountId>,
) -> Result<(HashMap<AccountId, Option<AccountStatus>>, UnavailableShards), ClientError> {
    let mut payees_by_shard = BTreeMap::<_, Vec<_>>::new();
    let shard_count = client.get_shard_count();
    for payee in payees {
        payees_by_shard.entry(get_shard(payee, shard_count)).or_default().push(payee);
    }
    let chunk_length =
        LOOKUP_ROW_COUNT.div_ceil(payees_by_shard.len().max(1)).min(BATCH_LENGTH_MAX);
    let timeout = client.get_timeout();
    let status_timeout = timeout.min(STATUS_TIMEOUT).max(timeout * 2 / 5);
    let resolve_chunk = async |chunk: &[AccountId]| {
        let deadline = Instant::now() + status_timeout;
        loop {
            let timeout = deadline.saturating_duration_since(Instant::now());
            match client.with_timeout(timeout).resolve_accounts(chunk.to_vec()).await {
                // A shard that sheds requests is not down.
                Err(ClientError::Timeout { reason: UnknownReason::Overloaded, .. }) => {
                    return client.resolve_accounts(chunk.to_vec()).await;
                }
                // A gateway gives a stalled shard up early once that shard has its share of the memory.
                Err(ClientError::Timeout { .. }) if Instant::now() + RETRY_DELAY < deadline => {
                    sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    };
    let look_up_shard = async |(shard, payees): (ShardId, Vec<AccountId>)| {
        let mut unpayable = Vec::new();
        for chunk in payees.chunks(chunk_length) {
            let statuses = resolve_chunk(chunk).await.map_err(|error| (shard, error))?;
            let statuses = chunk.iter().copied().zip(statuses);
            unpayable.extend(statuses.filter(|&(_, status)| status != Some(AccountStatus::Open)));
        }
        Ok(unpayable)
    };
    let (mut unpayable, mut unavailable_shards) = (HashMap::default(), UnavailableShards::new());
    for outcome in join_all(payees_by_shard.into_iter().map(look_up_shard)).await {
        match outcome {
            Ok(accounts) => unpayable.extend(accounts),
            Err((
                shard,
                error @ (ClientError::Timeout { .. }
                | ClientError::Request(RequestError::Unavailable(_))),
            )) => _ = unavailable_shards.insert(shard, error),
            Err((_, error)) => return Err(error),
        }
    }
    Ok((unpayable, unavailable_shards))
}
