//! Notices a replica that is in contact with its group, but applies nothing. Heartbeats cannot show
//! that: they have their own connection, and need no disk.

use std::time::Duration;

use super::ConsensusReplica;
use crate::context::NodeContext;
use crate::node_health::OUTLIER_FACTOR;
use crate::output::{Action, ReplicaOutput};
use crate::peers::Peer;
use crate::raft_types::{ReplicaId, get_node};
use crate::timing::TICK_INTERVAL;
use crate::wal_status::STALL_TIMEOUT;

/// Five seconds, which no single entry takes under overload. Ticks leave out a pause of the process.
const STALL_TICKS: u32 = 50;

/// A handover needs the disk and the links that may be slow. After this long, an election is faster.
const AVOIDED_TICKS_MAX: u32 = 3;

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
    committed_ticks: u32,
    /// Whether this node's WAL was stalled at one of the `waiting_ticks`.
    has_wal_stalled: bool,
    /// Ticks in a row at which the replica led, although its node should not.
    avoided_ticks: u32,
}

impl ConsensusReplica {
    pub fn is_stalled(&self) -> bool {
        self.progress.waiting_ticks >= STALL_TICKS
    }

    /// Whether this node's bytes have reached the fit voters that a quorum lacks within `timeout`, and no
    /// committed entry has waited that long to be applied. A leader's next entry then only takes time.
    pub fn is_waiting_for_slow_link(&self, timeout: Duration, context: &NodeContext) -> bool {
        let (now, membership) = (context.get_time(), self.raft.get_membership());
        let is_receiving = |voter| {
            let peer = context.peers.get(get_node(voter));
            peer.last_delivery.is_some_and(|time| now < time + timeout)
                && peer.is_locally_fit_for(Duration::ZERO, now)
        };
        let has_next_entry = |voter| {
            let progress = self.raft.get_progress(voter);
            voter == self.raft.get_id()
                || progress.is_some_and(|it| it.matched_index > self.raft.get_commit_index())
        };
        TICK_INTERVAL * self.progress.committed_ticks < timeout
            && membership.voters.iter().copied().any(is_receiving)
            && membership.is_quorum(|voter| is_receiving(voter) || has_next_entry(voter))
    }

    /// Whether some fit follower reaches enough others for a majority without this leader. One that only
    /// the leader cannot reach counts as fit, since nothing else is known of it.
    fn has_other_majority(&self, is_fit: &dyn Fn(Peer) -> bool, context: &NodeContext) -> bool {
        let (voters, peers) = (&self.raft.get_membership().voters, &context.peers);
        let followers = voters.iter().copied().filter(|&voter| voter != self.raft.get_id());
        let is_known_fit = |voter| self.is_live(voter) && is_fit(peers.get(get_node(voter)));
        followers.clone().filter(|&voter| is_known_fit(voter)).any(|successor| {
            let is_usable = |&voter: &ReplicaId| {
                peers.can_reach(get_node(successor), get_node(voter))
                    && (is_known_fit(voter) || !peers.can_reach(context.node, get_node(voter)))
            };
            followers.clone().filter(is_usable).count() > voters.len() / 2
        })
    }

    /// A stalled or slow leader steps down if the other voters could serve without it. A handover would need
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
        let is_avoided = context.is_avoided && self.raft.is_leader();
        let avoided_ticks = if is_avoided { self.progress.avoided_ticks + 1 } else { 0 };
        self.progress = Progress {
            applied_index,
            waiting_ticks,
            committed_ticks,
            has_wal_stalled,
            avoided_ticks,
        };
        // Otherwise the node would seem idle until the commit, and be handed more leaderships.
        if self.raft.is_leader()
            && waiting_ticks >= SLOW_COMMIT_TICKS
            && self.is_waiting_for_slow_link(TICK_INTERVAL * STALL_TICKS, context)
        {
            output.push(Action::RecordCommit { latency: TICK_INTERVAL * waiting_ticks });
        }
        let now = context.get_time();
        let has_majority = |is_fit: &dyn Fn(Peer) -> bool| self.has_other_majority(is_fit, context);
        // Another leader would stall too if its disk is as slow. Behind a slow link, it would have the
        // same load to send, and would start over.
        let is_excused = || {
            let is_faster = |peer: Peer| {
                peer.sync_delay.max(STALL_TIMEOUT).saturating_mul(OUTLIER_FACTOR)
                    < context.wal.get_busy_duration(now)
            };
            has_wal_stalled && !context.is_disk_full() && !has_majority(&is_faster)
                || waiting_ticks < SLOW_LINK_TICKS_MAX
                    && self.is_waiting_for_slow_link(TICK_INTERVAL * STALL_TICKS, context)
        };
        let is_slower = avoided_ticks > AVOIDED_TICKS_MAX
            && has_majority(&|peer| {
                peer.is_locally_fit_for(Duration::ZERO, now)
                    && !peer.has_fault
                    && (context.has_fault || !peer.is_avoided)
            });
        // A follower that was unfit meanwhile may be the cause, and another leader would not help. One
        // that is slow or downloads a snapshot is still better than this leader.
        let is_stalled = self.raft.is_leader()
            && self.is_stalled()
            && !is_excused()
            && has_majority(&|peer| peer.is_locally_fit_for(TICK_INTERVAL * STALL_TICKS, now));
        if !is_slower && !is_stalled {
            return false;
        }
        tracing::warn!(
            shard = self.shard,
            applied_index,
            waiting_ticks,
            committed_ticks,
            is_avoided,
            "stepping down: the node is slow, or applies no entry"
        );
        output.push(Action::RecordStall);
        self.raft.step_down();
        true
    }
}
