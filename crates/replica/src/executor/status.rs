//! How a replica describes itself.

use bursa_protocol::{ReplicaStatus, Role, ShardStatus};

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::message::ShardReport;
use crate::raft_group::RaftRole;

/// A replica that is within this many entries of the commit index has caught up.
const READY_LAG_ENTRIES: u64 = 64;

impl ShardExecutor {
    pub fn get_status(&self) -> ReplicaStatus {
        let (machine, membership) = (self.machine.as_ref(), self.raft.get_membership());
        let pairs = machine.filter(|_| self.is_leading()).map(|machine| machine.ledger.get_pairs());
        let in_flight =
            pairs.into_iter().flatten().map(|pair| (pair.peer, pair.next_send - pair.acknowledged));
        ReplicaStatus {
            shard: self.shard,
            role: self.get_role(),
            leader: self.get_leader_node(),
            term: self.raft.get_term(),
            applied_index: self.raft.get_applied_index(),
            state_digest: machine.map_or(0, |machine| machine.ledger.get_digest()),
            event_count: machine.map_or(0, |machine| machine.history.get_event_count()),
            summary: machine.map(|machine| machine.ledger.get_summary()),
            log_end: self.get_log_end(),
            voter_ids: if membership.is_joint() { Vec::new() } else { membership.voters.clone() },
            members: self.get_member_statuses(),
            in_flight: in_flight.filter(|&(_, count)| count > 0).collect(),
            damaged_file_count: self.get_damaged_file_count() as u64,
            damaged_objects: self.archiver.damaged_objects.iter().cloned().collect(),
            load: self
                .get_leader()
                .zip(machine)
                .map(|(leader, machine)| leader.get_load(&machine.ledger)),
        }
    }

    fn get_role(&self) -> Role {
        match self.raft.get_role() {
            _ if self.files.recovery_request.is_some() => Role::Recovering,
            _ if self.state.is_stopped() => Role::Stopped,
            _ if self.state.is_diverged() => Role::Diverged,
            _ if !self.state.is_active() || self.machine.is_none() => Role::Recovering,
            _ if !self.raft.is_voter() => Role::Learner,
            RaftRole::Leader => Role::Leader,
            RaftRole::Follower => Role::Follower,
            RaftRole::PreCandidate | RaftRole::Candidate => Role::Candidate,
        }
    }

    /// Whether the replica is busy fetching or applying what it missed.
    pub fn is_catching_up(&self) -> bool {
        self.snapshot_receiver.is_some()
            || self.state.is_active() && self.raft.get_applicable_count() > READY_LAG_ENTRIES
    }

    pub(super) fn get_shard_status(&self, context: &NodeContext) -> ShardStatus {
        let machine = self.machine.as_ref().expect("a leader has state");
        ShardStatus {
            shard: self.shard,
            leader: context.node,
            term: self.raft.get_term(),
            event_count: machine.history.get_event_count(),
            summary: machine.ledger.get_summary(),
            members: self.get_member_statuses(),
            pairs: machine.ledger.get_pairs(),
        }
    }

    /// Returns the leader's report to the placement controller.
    pub fn get_report(&self, context: &NodeContext) -> Option<ShardReport> {
        let machine = self.machine.as_ref().filter(|_| self.is_leading())?;
        Some(ShardReport {
            shard: self.shard,
            event_count: machine.history.get_event_count(),
            is_converged: self.is_converged(context),
        })
    }
}
