//! What the node needs to know about an executor, in a form that outlasts a borrow of it.

use bursa_ledger::{StateSize, TokenKey};
use bursa_protocol::{NodeId, ReplicaStatus, ShardId};

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::message::ShardReport;

#[derive(Clone)]
pub struct ExecutorSummary {
    pub status: ReplicaStatus,
    /// Present on a leader.
    pub report: Option<ShardReport>,
    /// With repetitions.
    pub peer_nodes: Vec<NodeId>,
    /// It commits without a peer, as after a recovery.
    pub is_sole_voter: bool,
    pub is_ready: bool,
    /// It is not unverified, and has reached its vote floor.
    pub is_verified: bool,
    /// On a leader that does not serve until they have answered.
    pub awaited_witnesses: Vec<ShardId>,
    pub is_catching_up: bool,
    pub is_receiving_snapshot: bool,
    pub can_hand_over: bool,
    pub stalled_outbox_count: u32,
    pub log_bytes: usize,
    /// The part of `log_bytes` that a snapshot transfer may add to the limit of the node.
    pub catch_up_log_bytes: usize,
    pub state_size: StateSize,
    pub token_sizes: Vec<(TokenKey, StateSize)>,
    pub needed_wal_position: u64,
    /// What the snapshot needs, which a checkpoint advances.
    pub snapshot_wal_position: u64,
    pub is_snapshot_outdated: bool,
    pub is_checkpoint_requested: bool,
    pub are_writes_failing: bool,
    pub history: HistorySummary,
    pub eviction_priority: Option<(bool, usize)>,
    pub archive_error: Option<String>,
}

#[derive(Clone, Copy, Default)]
pub struct HistorySummary {
    pub unwritten_event_count: u64,
    pub local_bytes: u64,
    pub segment_count: u64,
    /// Of the written segments. The log can be ahead of the replica's writes.
    pub archived_segment_count: u64,
}

impl ShardExecutor {
    /// See [`Self::get_status`] for `has_pairs`.
    pub fn summarize(&self, has_pairs: bool, context: &NodeContext) -> ExecutorSummary {
        let replica = &self.replica;
        let history = replica.machine.as_ref().map(|machine| HistorySummary {
            unwritten_event_count: machine.history.get_unwritten_count(),
            local_bytes: machine.history.get_local_bytes() as u64,
            segment_count: machine.history.get_manifest().get_segment_count(),
            archived_segment_count: (machine.history.get_manifest().get_archived_count())
                .min(machine.history.get_manifest().get_segment_count()),
        });
        let raft = &replica.consensus.raft;
        ExecutorSummary {
            status: self.get_status(has_pairs, context),
            report: self.get_report(context),
            peer_nodes: replica.get_peer_nodes(context).collect(),
            is_sole_voter: raft.get_membership().is_quorum(|voter| voter == raft.get_id()),
            is_verified: !replica.consensus.state.is_verifying(),
            awaited_witnesses: self.peer_check.get_awaited_witnesses(replica).to_vec(),
            is_ready: replica.is_ready(),
            is_catching_up: replica.is_catching_up(),
            is_receiving_snapshot: replica.catch_up.receiver.is_some(),
            can_hand_over: replica.can_hand_over(),
            stalled_outbox_count: self.follower_delivery.count_stalled_outboxes(replica, context),
            log_bytes: replica.get_log_bytes(),
            catch_up_log_bytes: replica.get_log_bytes().min(replica.catch_up.served_state_bytes),
            state_size: replica.get_state_size(),
            token_sizes: replica
                .machine
                .iter()
                .flat_map(|it| it.ledger.list_token_sizes())
                .collect(),
            needed_wal_position: replica.get_needed_wal_position(),
            snapshot_wal_position: replica.files.wal_position,
            is_snapshot_outdated: replica.is_snapshot_outdated(),
            is_checkpoint_requested: replica.is_checkpoint_requested(),
            are_writes_failing: replica.file_scheduler.is_failing(),
            history: history.unwrap_or_default(),
            eviction_priority: (replica
                .machine
                .as_ref()
                .filter(|_| replica.consensus.state.is_active()))
            .and_then(|machine| {
                replica.maintainer.get_eviction_priority(&machine.history, context.get_time())
            }),
            archive_error: replica.maintainer.get_archive_error(context).cloned(),
        }
    }
}
