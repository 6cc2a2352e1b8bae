//! One replica's part in its Raft group: elections, membership, replication, log repair and
//! readiness.
//!
//! It has no access to the ledger or the history. Its caller passes in the two facts that it needs of
//! them: whether a snapshot is installed, and the state of the id index, which decides who should lead.

mod election;
mod log_repair;
mod membership;
mod progress;
mod readiness;
mod replication;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bursa_protocol::{NodeId, RequestError, ShardId};
use rand::Rng;
use rand::rngs::SmallRng;

use self::election::Election;
pub use self::log_repair::LogRepair;
use self::membership::Leadership;
use self::progress::Progress;
use self::readiness::Readiness;
pub use self::replication::CommitNotice;
use self::replication::Replication;
use crate::context::NodeContext;
use crate::output::ReplicaOutput;
use crate::raft_group::{OutgoingMessage, RaftGroup};
use crate::raft_types::{
    EntryKind, IncarnationTable, LogPosition, ReplicaId, draw_replica_id, get_node,
    get_recovery_epoch,
};
use crate::recovery::RecoveryStateMachine;
use crate::verification::VerificationRecord;
use crate::wal_record::ReplicaValidity;
use crate::wal_writer::{RecordSequence, WalWriter};

pub struct ConsensusReplica {
    shard: ShardId,
    pub raft: RaftGroup,
    pub state: RecoveryStateMachine,
    pub incarnations: IncarnationTable,
    /// See [`VerificationRecord::is_damaged`].
    pub are_incarnations_damaged: bool,
    /// That of this start.
    wal_nonce: u64,
    pub last_leader_contact: Duration,
    /// Repeated in the replies to this replica's queries.
    pub query_nonce: u64,
    /// Where the log ended when the replica was last unverified.
    unverified_end: LogPosition,
    log_repair: LogRepair,
    election: Election,
    leadership: Option<Leadership>,
    replication: Replication,
    readiness: Readiness,
    progress: Progress,
}

impl ConsensusReplica {
    pub fn new(
        shard: ShardId,
        raft: RaftGroup,
        validity: ReplicaValidity,
        verification: VerificationRecord,
        log_repair: LogRepair,
        rng: &mut SmallRng,
        context: &NodeContext,
    ) -> Self {
        let now = context.get_time();
        Self {
            shard,
            election: Election::new(raft.get_term()),
            raft,
            state: RecoveryStateMachine::new(
                validity,
                verification.floor,
                draw_replica_id(context.node, rng),
                now,
            ),
            incarnations: verification.incarnations,
            are_incarnations_damaged: verification.is_damaged,
            wal_nonce: context.wal_nonce,
            query_nonce: rng.random(),
            unverified_end: LogPosition::default(),
            log_repair,
            last_leader_contact: now,
            leadership: None,
            replication: Replication::default(),
            readiness: Readiness::default(),
            progress: Progress::default(),
        }
    }

    /// Returns the term in which the replica should lead now. Must follow anything that can change
    /// Raft's role.
    pub fn observe_role(&mut self, rng: &mut SmallRng, context: &NodeContext) -> Option<u64> {
        self.observe_election(rng, context);
        (self.raft.is_leader() && self.state.is_active()).then(|| self.raft.get_term())
    }

    /// Writes and sends what Raft has ready. `offer_snapshot` gets a follower's id and the term.
    pub fn process_ready(
        &mut self,
        context: &NodeContext,
        output: &mut ReplicaOutput,
        mut offer_snapshot: impl FnMut(ReplicaId, u64, &mut ReplicaOutput),
    ) {
        let was_complete = self.state.is_complete();
        let get_validity = |last_entry| self.state.record_log(last_entry);
        let messages = self.raft.process_ready(&mut output.wal, &context.wal, get_validity);
        if !was_complete {
            self.record_promotion(output.wal.get_last_sequence());
        }
        for message in messages {
            match message {
                OutgoingMessage::Raft(message) => self.send_raft_message(message, context, output),
                OutgoingMessage::Snapshot { to, term } => offer_snapshot(to, term, output),
            }
        }
        self.poll_replication(context, output);
    }

    pub fn write_state(&mut self, wal: &mut WalWriter) -> RecordSequence {
        if self.state.is_unverified() {
            self.unverified_end = self.raft.get_last_position();
        }
        let was_complete = self.state.is_complete();
        let validity = self.state.record_log(self.raft.get_log().get_last());
        wal.set_verification(&VerificationRecord {
            wal_nonce: Some(self.wal_nonce),
            floor: self.state.get_vote_floor(LogPosition::default()),
            incarnations: self.incarnations.clone(),
            is_damaged: self.are_incarnations_damaged,
        });
        let sequence = wal.push_state(self.raft.get_durable_state(validity));
        if !was_complete {
            self.record_promotion(sequence);
        }
        sequence
    }

    /// Whether it has applied an entry that it did not hold when it was last unverified.
    pub fn has_applied_new_commit(&self) -> bool {
        self.raft.get_applied_position() > self.unverified_end
    }

    pub fn get_recovery_epoch(&self) -> u64 {
        let promised = self.raft.get_unmet_promise().unwrap_or_default().last_entry;
        get_recovery_epoch(self.raft.get_log().get_last().max(promised).term)
    }

    /// Whether the map places the shard on a node that holds none of its members.
    pub fn is_placed_elsewhere(&self, context: &NodeContext) -> bool {
        let has_member =
            |node| self.raft.get_membership().get_members().any(|id| get_node(id) == node);
        !context.map.get_replica_nodes(self.shard).iter().copied().all(has_member)
    }

    pub fn is_membership_stable(&self) -> bool {
        let mut unapplied = self.raft.get_unapplied_entries();
        !self.raft.get_membership().is_joint()
            && unapplied.all(|entry| entry.kind != EntryKind::Membership)
    }

    /// Returns the incarnations that a message to `addressee` carries. With five voters, a leader may
    /// learn only from a third replica that an acknowledgement has been superseded.
    pub fn select_incarnations(&self, addressee: ReplicaId) -> IncarnationTable {
        let (id, membership) = (self.raft.get_id(), self.raft.get_membership());
        self.incarnations.select(|it| it == id || it == addressee || membership.contains(it))
    }

    pub fn is_leading(&self) -> bool {
        self.leadership.is_some()
    }

    /// Whether this replica leads and another could.
    pub fn can_hand_over(&self) -> bool {
        self.is_leading() && self.raft.get_membership().voters.len() > 1
    }

    /// Whether this replica or a majority lacks disk space.
    pub fn is_disk_full(&self, context: &NodeContext) -> bool {
        let get_peer = |voter: ReplicaId| context.peers.get(get_node(voter));
        let has_space = |&&voter: &&ReplicaId| {
            let peer = get_peer(voter);
            voter == self.raft.get_id() || peer.is_reachable(context.get_time()) && !peer.disk_full
        };
        let voters = &self.raft.get_membership().voters;
        let is_any_full = voters.iter().any(|&voter| get_peer(voter).disk_full);
        context.is_disk_full()
            || is_any_full && voters.iter().filter(has_space).count() <= voters.len() / 2
    }

    pub fn get_not_leader_error(&self, context: &NodeContext) -> RequestError {
        // During an election, the replica that got this one's vote is the best guess.
        let candidate = self.raft.get_recent_vote().filter(|&id| id != self.raft.get_id());
        // A replica that has yet to join hears from no leader, so it relies on the router.
        let is_active_voter = self.state.is_active() && self.raft.is_voter();
        let hint = Some(context.router.get_leader(self.shard).node)
            .filter(|&node| node != context.node && !is_active_voter);
        let leader = self.get_leader_node().or(candidate.map(get_node)).or(hint);
        RequestError::NotLeader { leader }
    }

    /// Returns the nodes that hold, or should hold, the shard's replicas, with repetitions.
    pub fn get_peer_nodes(&self, context: &NodeContext) -> impl Iterator<Item = NodeId> {
        let placed = context.map.get_replica_nodes(self.shard).iter().copied();
        let nodes = self.raft.get_membership().get_members().map(get_node).chain(placed);
        nodes.filter(|&node| node != context.node && context.map.is_member(node))
    }

    pub fn get_distinct_peer_nodes(&self, context: &NodeContext) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.get_peer_nodes(context).collect();
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    pub fn get_leader_node(&self) -> Option<NodeId> {
        self.raft.get_leader().filter(|_| self.state.is_active()).map(get_node)
    }
}
