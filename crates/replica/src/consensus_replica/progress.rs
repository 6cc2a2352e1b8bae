//! Notices a replica that is in contact with its group, but applies nothing. Heartbeats cannot show
//! that: they have their own connection, and need no disk.

use super::ConsensusReplica;
use crate::context::NodeContext;
use crate::output::{Action, ReplicaOutput};
use crate::raft_types::{ReplicaId, get_node};
use crate::timing::TICK_INTERVAL;

/// Five seconds, which no single entry takes under overload. Ticks leave out a pause of the process.
pub(super) const STALL_TICKS: u32 = 50;

/// A link can deliver parts forever and no entry, if its connections keep breaking. After a minute
/// without a commit, an election costs little.
const SLOW_LINK_TICKS_MAX: u32 = 600;

/// An entry that has waited this long for a slow link counts as a slow commit already.
const SLOW_COMMIT_TICKS: u32 = 10;

#[derive(Default)]
pub struct Progress {
    applied_index: u64,
    /// Ticks in a row at which an entry was waiting, and none had been applied.
    waiting_ticks: u32,
    /// Those of them at which the entry was committed, and so waited only for this node.
    pub committed_ticks: u32,
    /// Whether this node's WAL was stalled at one of the `waiting_ticks`.
    has_wal_stalled: bool,
}

impl ConsensusReplica {
    pub fn is_stalled(&self) -> bool {
        self.progress.waiting_ticks >= STALL_TICKS
    }

    /// A stalled leader steps down if the other voters could serve without it. A handover would need
    /// the replication that may have failed. Returns whether it stepped down.
    #[must_use]
    pub fn tick_progress(&mut self, context: &NodeContext, output: &mut ReplicaOutput) -> bool {
        let applied_index = self.raft.get_applied_index();
        let expected_index = match self.raft.is_leader() {
            true => self.raft.get_last_position().index,
            false => self.get_leader_commit_index(),
        };
        let is_waiting =
            applied_index == self.progress.applied_index && applied_index < expected_index;
        let waiting_ticks = if is_waiting { self.progress.waiting_ticks + 1 } else { 0 };
        let is_committed = is_waiting && applied_index < self.raft.get_commit_index();
        let committed_ticks = if is_committed { self.progress.committed_ticks + 1 } else { 0 };
        let has_wal_stalled = is_waiting
            && (self.progress.has_wal_stalled || context.wal.is_stalled(context.get_time()));
        self.progress = Progress { applied_index, waiting_ticks, committed_ticks, has_wal_stalled };
        // Otherwise the node would seem idle until the commit, and be handed more leaderships.
        if self.raft.is_leader()
            && waiting_ticks >= SLOW_COMMIT_TICKS
            && self.is_waiting_for_slow_link(TICK_INTERVAL * STALL_TICKS, context)
        {
            output.push(Action::RecordCommit { latency: TICK_INTERVAL * waiting_ticks });
        }
        if !self.raft.is_leader() || !self.is_stalled() {
            return false;
        }
        // Another leader would have the same load to send, and would start over.
        if waiting_ticks < SLOW_LINK_TICKS_MAX
            && self.is_waiting_for_slow_link(TICK_INTERVAL * STALL_TICKS, context)
        {
            return false;
        }

        // A follower that was unfit meanwhile may be the cause, and another leader would not help.
        // Missing appends and snapshots do not count, since this node may be their sender, in any shard.
        let is_fit = |&&voter: &&ReplicaId| {
            let peer = context.peers.get(get_node(voter));
            let comparison_period = context.get_comparison_period(get_node(voter));
            voter != self.raft.get_id()
                && self.is_live(voter)
                && peer.is_locally_fit_for(TICK_INTERVAL * STALL_TICKS, context.get_time())
                // Earlier disk stalls excuse only another disk stall.
                && (!has_wal_stalled || TICK_INTERVAL * waiting_ticks >= comparison_period)
        };
        let voters = &self.raft.get_membership().voters;
        if voters.iter().filter(is_fit).count() <= voters.len() / 2 {
            return false;
        }
        tracing::warn!(
            shard = self.shard,
            applied_index,
            waiting_ticks,
            committed_ticks,
            "stepping down: no entry is applied"
        );
        output.push(Action::RecordStall);
        self.raft.step_down();
        true
    }
}
