//! Reads a shard's state and history, and feeds them to the checker.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    Amount, BlockSummary, Event, ISSUER_ACCOUNT, PAGE_LENGTH_MAX, ShardId, ShardStatus,
};
use bursa_workload::{Baseline, FinalState, OperationLog, ShardCheck, ShardChecker, Source};
use futures::StreamExt;
use futures::future::try_join_all;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

const EVENT_PAGE_LENGTH: usize = 32_768;

/// Pages of one shard that are fetched while an earlier one is checked.
const PREFETCH_PAGE_COUNT: usize = 4;

/// Reads of a shard's balances that a concurrent change may invalidate.
const READ_ATTEMPT_COUNT_MAX: u32 = 5;

pub const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A shard's status and balances at one point of its history.
struct Snapshot {
    status: ShardStatus,
    balances: Vec<Amount>,
    issuer_balance: Amount,
}

/// Waits until `shards` have no receipt in flight, and no new event for `quiet_period`. At the
/// timeout, returns the status of a shard that is still busy.
pub async fn wait_until_idle(
    client: &Client,
    shards: &[ShardId],
    quiet_period: Duration,
) -> Result<Option<ShardStatus>, ClientError> {
    let fetch_statuses = || try_join_all(shards.iter().map(|&it| client.get_shard_status(it)));
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    let mut previous = fetch_statuses().await?;
    loop {
        sleep(quiet_period).await;
        let current = fetch_statuses().await?;
        let busy = current.iter().zip(&previous).find(|(current, previous)| {
            current.event_count != previous.event_count
                || current.summary.outbox_receipts + current.summary.backlog > 0
        });
        if busy.is_none() || Instant::now() >= deadline {
            return Ok(busy.map(|(status, _)| status.clone()));
        }
        previous = current;
    }
}

/// Returns the baseline and the shard's Raft term.
pub async fn fetch_baseline(client: &Client, shard: ShardId) -> anyhow::Result<(Baseline, u64)> {
    let status = client.get_shard_status(shard).await?;
    if status.event_count == 0 {
        let genesis = Baseline::genesis(&client.get_map().ledger, shard);
        return Ok((Baseline { height: status.summary.height, ..genesis }, status.term));
    }
    let Snapshot { status, balances, issuer_balance } = fetch_snapshot(client, shard).await?;
    let ShardStatus { event_count, pairs, summary, term, .. } = status;
    let (height, fee_balance) = (summary.height, summary.fee_balance);
    Ok((Baseline { event_count, height, pairs, balances, fee_balance, issuer_balance }, term))
}

/// Appends the shard's blocks that were sealed since the last of `blocks`, or from `first_height`.
pub async fn collect_blocks(
    client: &Client,
    shard: ShardId,
    first_height: u64,
    blocks: &mut Vec<BlockSummary>,
) -> Result<(), ClientError> {
    let next_height = blocks.last().map_or(first_height, |block| block.height + 1);
    blocks.extend(client.get_blocks(shard, next_height).await?);
    Ok(())
}

/// Replays the history of the shard of `source` since `baseline`.
pub async fn check_shard(
    client: &Client,
    source: &Source,
    operations: &OperationLog,
    baseline: Baseline,
    mut blocks: Vec<BlockSummary>,
) -> anyhow::Result<ShardCheck> {
    let shard = source.get_shard();
    collect_blocks(client, shard, baseline.height, &mut blocks).await?;
    let Snapshot { status, balances, issuer_balance } = fetch_snapshot(client, shard).await?;
    let indexes = baseline.event_count..status.event_count;
    let mut checker = ShardChecker::new(source, operations, baseline);
    replay_events(client, shard, indexes, |events| checker.check_events(events)).await?;

    let accounts = client.get_accounts(checker.get_frozen_accounts()).await?.into_iter().flatten();
    let frozen_accounts = accounts.filter(|account| account.frozen).map(|it| it.id).collect();
    let ShardStatus { summary, pairs, .. } = status;
    let state = FinalState { summary, pairs, balances, issuer_balance, frozen_accounts, blocks };
    Ok(block_in_place(|| checker.finish(&state)))
}

/// Passes the shard's events at `indexes` to `check_page`, in order.
pub async fn replay_events(
    client: &Client,
    shard: ShardId,
    indexes: Range<u64>,
    mut check_page: impl FnMut(&[Event]),
) -> anyhow::Result<()> {
    let end_index = indexes.end;
    let fetch_page = |first_index: u64| {
        let length = EVENT_PAGE_LENGTH.min((end_index - first_index) as usize);
        tokio::spawn(fetch_events(client.clone(), shard, first_index, length))
    };
    let first_indexes = futures::stream::iter(indexes.step_by(EVENT_PAGE_LENGTH));
    let mut pages = first_indexes.map(fetch_page).buffered(PREFETCH_PAGE_COUNT);
    while let Some(page) = pages.next().await {
        let events = page??;
        block_in_place(|| check_page(&events));
    }
    Ok(())
}

async fn fetch_events(
    client: Client,
    shard: ShardId,
    first_index: u64,
    length: usize,
) -> anyhow::Result<Vec<Event>> {
    let mut events = client.get_events(shard, first_index, length as u32).await?;
    while events.len() < length {
        let next_index = first_index + events.len() as u64;
        let page = client.get_events(shard, next_index, (length - events.len()) as u32).await?;
        ensure!(!page.is_empty(), "event {next_index} is counted, but missing from the history");
        events.extend(page);
    }
    Ok(events)
}

async fn fetch_snapshot(client: &Client, shard: ShardId) -> anyhow::Result<Snapshot> {
    for _ in 0..READ_ATTEMPT_COUNT_MAX {
        let status = client.get_shard_status(shard).await?;
        let first_indexes = (0..status.summary.account_count).step_by(PAGE_LENGTH_MAX as usize);
        let mut balances = Vec::with_capacity(status.summary.account_count as usize);
        for first_index in first_indexes {
            balances.extend(client.get_balances(shard, first_index, PAGE_LENGTH_MAX).await?);
        }
        let issuer_balance = match shard {
            0 => client.get_account(ISSUER_ACCOUNT).await?.context("no issuer account")?.balance,
            _ => 0,
        };
        if client.get_shard_status(shard).await?.event_count == status.event_count {
            return Ok(Snapshot { status, balances, issuer_balance });
        }
    }
    bail!("shard {shard} keeps changing; the check needs a cluster with no other clients")
}
