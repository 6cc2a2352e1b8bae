//! How a replica describes itself.

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::{ReplicaStatus, Role};

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::message::ShardReport;
use crate::raft_group::RaftRole;

impl ShardExecutor {
    /// Without `has_pairs`, the counts of receipts in flight and of halted pairs are zero.
    pub fn get_status(&self, has_pairs: bool, context: &NodeContext) -> ReplicaStatus {
        let replica = &self.replica;
        let (machine, membership) =
            (replica.machine.as_ref(), replica.consensus.raft.get_membership());
        let leader_ledger = machine.filter(|_| replica.is_leading()).map(|machine| &machine.ledger);
        ReplicaStatus {
            shard: replica.shard,
            role: self.get_role(),
            leader: replica
                .consensus
                .get_leader_node()
                .filter(|_| replica.is_leading() || !is_injected(InjectedBug::FollowerHidesLeader)),
            term: replica.consensus.raft.get_term(),
            applied_index: replica.consensus.raft.get_applied_index(),
            state_digest: machine.map_or(0, |machine| machine.ledger.get_digest()),
            event_count: machine.map_or(0, |machine| machine.history.get_event_count()),
            summary: machine.map(|machine| match has_pairs {
                true => machine.ledger.get_summary(),
                false => machine.ledger.get_summary_without_pairs(),
            }),
            log_end: self.recovery.get_log_end(replica),
            fence_epoch: replica.consensus.state.get_fence().map(|fence| fence.epoch),
            repair_source_nodes: replica.consensus.list_repair_sources(context),
            retaining_nodes: machine.iter().flat_map(|it| &it.retaining_nodes).copied().collect(),
            voter_ids: if membership.is_joint() { Vec::new() } else { membership.voters.clone() },
            joint_voter_ids: membership
                .is_joint()
                .then(|| [membership.voters.clone(), membership.outgoing_voters.clone()]),
            members: replica.consensus.get_member_statuses(),
            in_flight: leader_ledger
                .iter()
                .filter(|_| has_pairs)
                .flat_map(|it| it.list_outboxes())
                .collect(),
            damaged_file_count: replica.maintainer.get_damaged_segment_count() as u64
                + u64::from(replica.files.is_snapshot_damaged)
                + u64::from(replica.needs_damaged_wal(context)),
            is_stalled: replica.consensus.is_stalled(),
            is_disk_full: replica.is_leading() && replica.consensus.is_disk_full(context),
            damaged_objects: replica.maintainer.get_damaged_objects().cloned().collect(),
            id_index: replica.get_id_index_state(),
            load: replica
                .get_leader()
                .zip(machine)
                .map(|(leader, machine)| leader.get_load(&machine.ledger)),
            verification: self.verifier.get_status(replica),
            entries_in_flight: replica
                .pipeline
                .as_ref()
                .map_or(0, |it| it.count_entries_in_flight()),
            heard_heights: machine.iter().flat_map(|it| it.ledger.list_heard_heights()).collect(),
        }
    }

    fn get_role(&self) -> Role {
        let replica = &self.replica;
        match replica.consensus.raft.get_role() {
            _ if replica.consensus.state.is_stopped() => Role::Stopped,
            _ if replica.consensus.state.is_diverged() => Role::Diverged,
            _ if !replica.consensus.state.is_active()
                || replica.machine.is_none()
                || replica.consensus.raft.has_gap() =>
            {
                Role::Recovering
            }
            _ if !replica.consensus.raft.is_voter() => Role::Learner,
            RaftRole::Leader => Role::Leader,
            RaftRole::Follower => Role::Follower,
            RaftRole::PreCandidate | RaftRole::Candidate => Role::Candidate,
        }
    }

    /// Returns the leader's report to the placement controller.
    pub fn get_report(&self, context: &NodeContext) -> Option<ShardReport> {
        let replica = &self.replica;
        let machine = replica.machine.as_ref().filter(|_| replica.is_leading())?;
        Some(ShardReport {
            shard: replica.shard,
            event_count: machine.history.get_event_count(),
            is_converged: replica.consensus.is_converged(context),
        })
    }
}
