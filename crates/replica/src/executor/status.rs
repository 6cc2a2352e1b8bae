//! How a replica describes itself.

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::{IdIndexState, ReplicaStatus, Role};

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::message::{LeaderHint, ShardReport};
use crate::raft_group::RaftRole;

/// A replica that is within this many entries of the commit index has caught up.
const READY_LAG_ENTRIES: u64 = 64;

impl ShardExecutor {
    pub fn get_status(&self, context: &NodeContext) -> ReplicaStatus {
        let (machine, membership) = (self.machine.as_ref(), self.consensus.raft.get_membership());
        let leader_ledger = machine.filter(|_| self.is_leading()).map(|machine| &machine.ledger);
        let pairs = leader_ledger.map(|ledger| ledger.get_pairs());
        let in_flight =
            pairs.into_iter().flatten().map(|pair| (pair.peer, pair.next_send - pair.acknowledged));
        ReplicaStatus {
            shard: self.shard,
            role: self.get_role(),
            leader: self
                .consensus
                .get_leader_node()
                .filter(|_| self.is_leading() || !is_injected(InjectedBug::FollowerHidesLeader)),
            term: self.consensus.raft.get_term(),
            applied_index: self.consensus.raft.get_applied_index(),
            state_digest: machine.map_or(0, |machine| machine.ledger.get_digest()),
            event_count: machine.map_or(0, |machine| machine.history.get_event_count()),
            summary: machine.map(|machine| machine.ledger.get_summary()),
            log_end: self.get_log_end(),
            fence_epoch: self.consensus.state.get_fence().map(|fence| fence.epoch),
            repair_source_nodes: self.consensus.list_repair_sources(context),
            retaining_nodes: machine.iter().flat_map(|it| &it.retaining_nodes).copied().collect(),
            voter_ids: if membership.is_joint() { Vec::new() } else { membership.voters.clone() },
            joint_voter_ids: membership
                .is_joint()
                .then(|| [membership.voters.clone(), membership.outgoing_voters.clone()]),
            members: self.consensus.get_member_statuses(),
            in_flight: in_flight.filter(|&(_, count)| count > 0).collect(),
            damaged_file_count: self.maintainer.get_damaged_segment_count() as u64
                + u64::from(self.files.is_snapshot_damaged)
                + u64::from(self.needs_damaged_wal(context)),
            is_stalled: self.consensus.is_stalled(),
            is_disk_full: self.is_leading() && self.consensus.is_disk_full(context),
            damaged_objects: self.maintainer.get_damaged_objects().cloned().collect(),
            id_index: self.get_id_index_state(),
            load: self
                .get_leader()
                .zip(machine)
                .map(|(leader, machine)| leader.get_load(&machine.ledger)),
            verification: self.get_verification_status(),
            entries_in_flight: self.pipeline.as_ref().map_or(0, |it| it.count_entries_in_flight()),
            heard_heights: leader_ledger.iter().flat_map(|it| it.list_heard_heights()).collect(),
        }
    }

    /// Returns the leader that the replica follows, which may be itself.
    pub fn get_followed_leader(&self) -> Option<LeaderHint> {
        let node = self.consensus.get_leader_node()?;
        Some(LeaderHint { node, term: self.consensus.raft.get_term() })
    }

    fn get_role(&self) -> Role {
        match self.consensus.raft.get_role() {
            _ if self.consensus.state.is_stopped() => Role::Stopped,
            _ if self.consensus.state.is_diverged() => Role::Diverged,
            _ if !self.consensus.state.is_active()
                || self.machine.is_none()
                || self.consensus.raft.has_gap() =>
            {
                Role::Recovering
            }
            _ if !self.consensus.raft.is_voter() => Role::Learner,
            RaftRole::Leader => Role::Leader,
            RaftRole::Follower => Role::Follower,
            RaftRole::PreCandidate | RaftRole::Candidate => Role::Candidate,
        }
    }

    pub(super) fn get_id_index_state(&self) -> IdIndexState {
        let history = self.machine.as_ref().map(|machine| &machine.history);
        history.map_or(IdIndexState::Missing, |history| history.get_id_index_state())
    }

    /// Whether the replica is a committed, caught-up voter, which is what `/readyz` reports.
    pub fn is_ready(&self) -> bool {
        self.consensus.is_ready_voter(&self.output.wal) && !self.is_catching_up()
    }

    /// Whether the replica is busy fetching or applying what it missed.
    pub fn is_catching_up(&self) -> bool {
        self.snapshot_receiver.is_some()
            || self.consensus.state.is_active()
                && self.consensus.raft.get_applicable_count() > READY_LAG_ENTRIES
    }

    /// Returns the leader's report to the placement controller.
    pub fn get_report(&self, context: &NodeContext) -> Option<ShardReport> {
        let machine = self.machine.as_ref().filter(|_| self.is_leading())?;
        Some(ShardReport {
            shard: self.shard,
            event_count: machine.history.get_event_count(),
            is_converged: self.consensus.is_converged(context),
        })
    }
}
