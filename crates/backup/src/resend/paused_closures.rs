//! Resumes the sweeps that a recovery has paused, once their accounts' rows are paid.

use std::collections::{BTreeSet, HashSet};

use bursa_client::{Client, ClientError};
use bursa_protocol::ops::accounts::ResumeSweeps;
use bursa_protocol::{AccountId, PausedClosures, ShardId};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{CALL_LENGTH_MAX, CONCURRENT_CALLS_MAX, POLL_INTERVAL, Row};

/// Resumes each closure without an unpaid row, if the list has rows of its account or its sweep target
/// lacks funds. Any other may have its rows in another list. Returns whether it has resumed one.
pub(super) async fn resume_sweeps(client: &Client, rows: &[Row<'_>]) -> Result<bool, ClientError> {
    let paid_rows = rows.iter().filter(|row| row.is_paid());
    // A sweep from any shard can be what a row lacks.
    let shards: BTreeSet<ShardId> = match rows.iter().any(Row::awaits_other_rows) {
        true => (0..client.get_shard_count()).collect(),
        false => paid_rows.map(|row| client.get_shard(row.listed.transfer.from)).collect(),
    };
    let list_closures = async |shard| {
        let operation = ResumeSweeps { recovery_count: 0, accounts: Vec::new() };
        Ok::<_, ClientError>((shard, client.call(shard, operation).await?))
    };
    let listings = stream::iter(shards).map(list_closures).buffer_unordered(CONCURRENT_CALLS_MAX);
    let mut listings: Vec<_> = listings.try_collect().await?;
    listings.retain(|(_, paused)| !paused.closures.is_empty());
    if listings.is_empty() {
        return Ok(false);
    }

    let collect_payers = |is_selected: &dyn Fn(&Row) -> bool| {
        let payments = rows.iter().filter(|row| is_selected(row)).flat_map(Row::list_payments);
        HashSet::<AccountId>::from_iter(payments.map(|payment| payment.from))
    };
    let paid_payers = collect_payers(&|row| row.is_paid());
    let unpaid_payers = collect_payers(&|row| row.is_unpaid());
    let unfunded_payers = collect_payers(&|row| row.awaits_other_rows());
    let mut resumed_accounts = Vec::new();
    for (shard, PausedClosures { recovery_count, mut closures }) in listings {
        closures.retain(|(account, sweep_to)| {
            !unpaid_payers.contains(account)
                && (paid_payers.contains(account) || unfunded_payers.contains(sweep_to))
        });
        for closures in closures.chunks(CALL_LENGTH_MAX) {
            let accounts = Vec::from_iter(closures.iter().map(|&(account, _)| account));
            let operation = ResumeSweeps { recovery_count, accounts: accounts.clone() };
            if client.call(shard, operation).await?.recovery_count == recovery_count {
                resumed_accounts.extend(accounts);
            }
        }
    }
    wait_for_sweeps(client, &resumed_accounts).await?;
    Ok(!resumed_accounts.is_empty())
}

async fn wait_for_sweeps(client: &Client, accounts: &[AccountId]) -> Result<(), ClientError> {
    let deadline = Instant::now() + client.get_timeout();
    let wait_for_sweep = async |&account| {
        while Instant::now() < deadline
            && let Some(closure) = client.get_closure(account).await?
            && closure.balance > closure.held
            && closure.blocked_by.is_none()
        {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    let waits = stream::iter(accounts).map(wait_for_sweep);
    waits.buffer_unordered(CONCURRENT_CALLS_MAX).try_collect().await
}
