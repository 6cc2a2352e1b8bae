//! Reads the histories and the final state, and feeds them to the checker.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bursa_client::Client;
use bursa_protocol::{AccountId, Amount, BlockSummary, ISSUER_ACCOUNT, LedgerConfig, ShardId};
use bursa_workload::{
    FaultWindow, FinalState, InteractiveChecker, OperationLog, Promise, ReadPlan, ReadTallies,
    ShardCheck, ShardLog, SourceTally,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::api::{EventCursor, ShardView};
use crate::check::{SETTLE_TIMEOUT, replay_events};
use crate::http_client::HttpClient;

/// Of one shard's balances. The API has no route for many accounts by id.
const BALANCE_REQUEST_COUNT: usize = 32;
const ACCOUNT_PAGE_LENGTH: usize = 4096;
const SHARD_REQUEST_COUNT: usize = 64;

/// What the checks of all shards share.
pub struct CheckInput {
    pub client: Arc<HttpClient>,
    /// If present, it reads the events and the balances, many times faster than JSON.
    pub binary_client: Option<Client>,
    pub ledger: LedgerConfig,
    pub plan: Arc<ReadPlan>,
    pub logs: BTreeMap<ShardId, ShardLog>,
    pub windows: Vec<FaultWindow>,
}

pub struct ShardVerdict {
    pub check: ShardCheck,
    pub transfers: SourceTally,
    pub reads: ReadTallies,
    /// Including those before the run.
    pub event_count: u64,
}

/// The blocks of one shard that were sealed since `first_height`.
pub struct BlockLog {
    pub shard: ShardId,
    pub first_height: u64,
    pub blocks: Vec<BlockSummary>,
}

pub async fn fetch_shards(
    client: &HttpClient,
    shards: &[ShardId],
) -> anyhow::Result<Vec<ShardView>> {
    let requests = stream::iter(shards).map(|&shard| client.fetch_shard(shard));
    requests.buffered(SHARD_REQUEST_COUNT).try_collect().await
}

/// Waits until `shards` have no receipt in flight, and none for `quiet_period`. At the timeout,
/// describes a shard that is still busy.
pub async fn wait_until_idle(
    client: &HttpClient,
    shards: &[ShardId],
    quiet_period: Duration,
) -> anyhow::Result<Option<String>> {
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    let mut previous = fetch_shards(client, shards).await?;
    loop {
        sleep(quiet_period).await;
        let current = fetch_shards(client, shards).await?;
        let busy = current.iter().zip(&previous).find(|(current, previous)| {
            current.backlog + current.outbox_receipts > 0
                || current.get_pairs() != previous.get_pairs()
        });
        if busy.is_none() || Instant::now() >= deadline {
            return Ok(busy.map(|(ShardView { index, backlog, outbox_receipts, .. }, _)| {
                format!(
                    "shard {index} does not settle: its backlog is {backlog}, and its outbox holds \
                     {outbox_receipts} receipts"
                )
            }));
        }
        previous = current;
    }
}

/// Returns the violations that the cluster's own audit and health report.
pub async fn check_cluster(client: &HttpClient) -> anyhow::Result<Vec<(Promise, String)>> {
    let audit: Value = client.fetch_json("/v1/audit").await?;
    let failure = (audit["ok"] != true).then(|| (Promise::P3, format!("the audit fails: {audit}")));
    let shards = client.fetch_shard_health().await?.into_iter();
    let shards =
        shards.filter(|it| it.replica_mismatch || ["diverged", "damaged"].contains(&&*it.health));
    let mismatches = shards
        .map(|it| (Promise::P1, format!("a replica of shard {} has stopped or differs", it.index)));
    Ok(mismatches.chain(failure).collect())
}

impl CheckInput {
    pub async fn check_shard(self: Arc<Self>, blocks: BlockLog) -> anyhow::Result<ShardVerdict> {
        let (shard, operations) = (blocks.shard, OperationLog::new(self.ledger));
        let mut checker =
            block_in_place(|| InteractiveChecker::new(&self.plan, &self.logs, &operations, shard));
        let mut cursor = EventCursor::default();
        if let Some(client) = &self.binary_client {
            cursor.event_count = client.get_shard_status(shard).await?.event_count;
            replay_events(client, shard, 0..cursor.event_count, |it| checker.check_events(it))
                .await?;
        } else {
            while let events = self.client.fetch_events(shard, &mut cursor).await?
                && !events.is_empty()
            {
                block_in_place(|| checker.check_events(&events));
            }
        }
        let state = self.fetch_final_state(blocks).await?;
        let is_unchanged = match &self.binary_client {
            Some(client) => client.get_shard_status(shard).await?.event_count == cursor.event_count,
            None => self.client.fetch_events(shard, &mut cursor).await?.is_empty(),
        };
        ensure!(
            is_unchanged,
            "the history keeps changing; the check needs a cluster with no other clients"
        );
        block_in_place(|| {
            let (check, reads) = checker.finish(&state, &self.windows);
            let transfers = SourceTally::new(&self.logs[&shard].source, &self.windows);
            Ok(ShardVerdict { check, transfers, reads, event_count: cursor.event_count })
        })
    }

    async fn fetch_final_state(&self, mut log: BlockLog) -> anyhow::Result<FinalState> {
        log.collect_blocks(&self.client).await?;
        let view = self.client.fetch_shard(log.shard).await?;
        let (summary, pairs) = (view.get_summary(), view.get_pairs());
        let mut state = FinalState { summary, pairs, blocks: log.blocks, ..FinalState::default() };
        let (shard, shard_count) = (u64::from(log.shard), u64::from(self.ledger.shard_count));
        let ids: Vec<_> =
            (0..view.account_count).map(|index| index * shard_count + shard).collect();
        let accounts = self.fetch_accounts(&ids).await.context("cannot read the balances")?;
        for (id, (balance, is_frozen)) in ids.into_iter().zip(accounts) {
            state.balances.push(balance);
            state.frozen_accounts.extend(is_frozen.then_some(id));
        }
        if shard == 0 {
            state.issuer_balance = self.client.fetch_account(ISSUER_ACCOUNT).await?.balance.0;
        }
        Ok(state)
    }

    /// Returns each account's balance, and whether it is frozen.
    async fn fetch_accounts(&self, ids: &[AccountId]) -> anyhow::Result<Vec<(Amount, bool)>> {
        let Some(client) = &self.binary_client else {
            let requests =
                stream::iter(ids.iter().copied()).map(|id| self.client.fetch_account(id));
            let views = requests.buffered(BALANCE_REQUEST_COUNT);
            return views.map_ok(|view| (view.balance.0, view.frozen)).try_collect().await;
        };
        let mut accounts = Vec::with_capacity(ids.len());
        for page in ids.chunks(ACCOUNT_PAGE_LENGTH) {
            for (id, account) in page.iter().zip(client.get_accounts(page.to_vec()).await?) {
                let account = account.with_context(|| format!("account {id} does not exist"))?;
                accounts.push((account.balance, account.frozen));
            }
        }
        Ok(accounts)
    }
}

impl BlockLog {
    pub async fn collect_blocks(&mut self, client: &HttpClient) -> anyhow::Result<()> {
        client.collect_blocks(self.shard, self.first_height, &mut self.blocks).await
    }
}
