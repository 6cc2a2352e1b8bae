//! Linearizable views of one shard.

use bursa_protocol::{
    BlockSummary, MemberStatus, NodeId, PairStatus, ShardId, ShardSummary, format_account,
    get_fee_account,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::validate_shard;
use crate::Problem;
use crate::auth::ReadAccess;
use crate::extract::{Path, Query};
use crate::json::Decimal;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct ShardPath {
    /// The shard's index. An account belongs to shard `id % shard_count`.
    pub index: u32,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Shard)]
pub(super) struct ShardView {
    index: ShardId,
    /// The index of the node that leads the shard.
    leader: NodeId,
    term: u64,
    /// The system account that holds `fee_balance`.
    fee_account: u64,
    fee_account_name: String,
    #[serde(flatten)]
    summary: SummaryView,
    replicas: Vec<ReplicaView>,
    /// One per other shard.
    pairs: Vec<PairView>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = ShardSummary)]
pub(super) struct SummaryView {
    height: u64,
    /// Receipts that have arrived and are not credited yet.
    backlog: u64,
    base_fee: Decimal,
    /// Receipts that the shard credits per block.
    receipt_quota: u64,
    /// The most blocks from a transfer's save to its credit.
    delay_bound_blocks: u64,
    account_count: u64,
    fee_balance: Decimal,
    /// Outgoing receipts that are not acknowledged yet.
    outbox_receipts: u64,
    oldest_receipt_age_blocks: u64,
    halted_pair_count: u32,
    /// `open`, or why a shard that lost entries serves no client: `rewound` or `reconciling`.
    recovery_phase: &'static str,
}

impl From<ShardSummary> for SummaryView {
    fn from(summary: ShardSummary) -> Self {
        Self {
            height: summary.height,
            backlog: summary.backlog,
            base_fee: summary.base_fee.into(),
            receipt_quota: summary.receipt_quota,
            delay_bound_blocks: summary.delay_bound_blocks,
            account_count: summary.account_count,
            fee_balance: summary.fee_balance.into(),
            outbox_receipts: summary.outbox_receipts,
            oldest_receipt_age_blocks: summary.oldest_receipt_age_blocks,
            halted_pair_count: summary.halted_pair_count,
            recovery_phase: summary.recovery.phase.get_name(),
        }
    }
}

#[derive(Serialize, ToSchema)]
#[schema(as = Replica)]
struct ReplicaView {
    node: NodeId,
    voter: bool,
    caught_up: bool,
}

/// Both directions between the shard and `peer`, as the shard knows them.
#[derive(Serialize, ToSchema)]
#[schema(as = Pair)]
struct PairView {
    peer: ShardId,
    /// The sequence of the next receipt to `peer`.
    next_send: u64,
    /// Receipts to `peer` below this sequence are credited.
    acknowledged: u64,
    /// The shard may send while `next_send + released < send_limit`.
    send_limit: u64,
    released: u64,
    /// The sequence of the next receipt from `peer` to be credited.
    next_expected: u64,
    backlog: u64,
    granted_window: u64,
    halted: bool,
}

impl From<PairStatus> for PairView {
    fn from(pair: PairStatus) -> Self {
        Self {
            peer: pair.peer,
            next_send: pair.next_send,
            acknowledged: pair.acknowledged,
            send_limit: pair.send_limit,
            released: pair.released,
            next_expected: pair.next_expected,
            backlog: pair.backlog,
            granted_window: pair.granted_window,
            halted: pair.halted,
        }
    }
}

/// Get a shard's leader, congestion, pair counters and replicas
#[utoipa::path(get, path = "/v1/shards/{index}", tag = "shards", security(("token" = ["read"])),
    params(ShardPath),
    responses((status = OK, description = "The shard.", body = ShardView)))]
pub(super) async fn get_shard(
    access: ReadAccess,
    Path(ShardPath { index }): Path<ShardPath>,
) -> Result<axum::Json<ShardView>, Problem> {
    let status =
        access.client.get_shard_status(validate_shard(&access.client, "index", index)?).await?;
    let create_replica =
        |MemberStatus { node, voter, caught_up }| ReplicaView { node, voter, caught_up };
    Ok(axum::Json(ShardView {
        index,
        leader: status.leader,
        term: status.term,
        fee_account: get_fee_account(index),
        fee_account_name: format_account(get_fee_account(index)),
        summary: status.summary.into(),
        replicas: status.members.into_iter().map(create_replica).collect(),
        pairs: status.pairs.into_iter().map(PairView::from).collect(),
    }))
}

#[derive(Serialize, ToSchema)]
pub(super) struct Queues {
    destination: ShardId,
    #[serde(flatten)]
    summary: SummaryView,
    /// One per source shard, longest backlog first.
    queues: Vec<Queue>,
}

#[derive(Serialize, ToSchema)]
struct Queue {
    source: ShardId,
    /// Receipts that have arrived and are not credited yet.
    backlog: u64,
    /// The number of receipts credited so far.
    next_expected: u64,
    /// Window granted to the source and not consumed yet.
    granted_window: u64,
    halted: bool,
}

/// Get the queues of receipts into a shard
#[utoipa::path(get, path = "/v1/shards/{index}/queues", tag = "shards",
    security(("token" = ["read"])), params(ShardPath),
    responses((status = OK, description = "The queues.", body = Queues)))]
pub(super) async fn get_queues(
    access: ReadAccess,
    Path(ShardPath { index }): Path<ShardPath>,
) -> Result<axum::Json<Queues>, Problem> {
    let status =
        access.client.get_shard_status(validate_shard(&access.client, "index", index)?).await?;
    let create_queue = |PairStatus {
                            peer, backlog, next_expected, granted_window, halted, ..
                        }| {
        Queue { source: peer, backlog, next_expected, granted_window, halted }
    };
    let mut queues: Vec<_> = status.pairs.into_iter().map(create_queue).collect();
    queues.sort_by_key(|queue| std::cmp::Reverse(queue.backlog));
    Ok(axum::Json(Queues { destination: index, summary: status.summary.into(), queues }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BlockQuery {
    #[serde(default)]
    first_height: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Blocks {
    /// Oldest first. A shard retains only its recent blocks.
    blocks: Vec<Block>,
}

#[derive(Serialize, ToSchema)]
struct Block {
    height: u64,
    sealed_unix_ms: u64,
    /// Incoming receipts credited in the block.
    credited: u64,
    backlog: u64,
    base_fee: Decimal,
    /// The longest time from arrival to credit among them; 1 is the block of arrival.
    max_delay_blocks: u64,
}

/// Get a shard's recent blocks
#[utoipa::path(get, path = "/v1/shards/{index}/blocks", tag = "shards",
    security(("token" = ["read"])), params(ShardPath, BlockQuery),
    responses((status = OK, description = "The retained blocks.", body = Blocks)))]
pub(super) async fn get_blocks(
    access: ReadAccess,
    Path(ShardPath { index }): Path<ShardPath>,
    Query(BlockQuery { first_height }): Query<BlockQuery>,
) -> Result<axum::Json<Blocks>, Problem> {
    let shard = validate_shard(&access.client, "index", index)?;
    let create_block = |block: BlockSummary| Block {
        height: block.height,
        sealed_unix_ms: block.sealed_unix_ms,
        credited: block.credited,
        backlog: block.backlog,
        base_fee: block.base_fee.into(),
        max_delay_blocks: block.max_delay_blocks,
    };
    let blocks = access.client.get_blocks(shard, first_height).await?;
    Ok(axum::Json(Blocks { blocks: blocks.into_iter().map(create_block).collect() }))
}
