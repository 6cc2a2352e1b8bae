//! Whether a replica is a committed voter with a leader, which `/readyz` requires.

use std::time::Duration;

use super::ConsensusReplica;
use crate::context::NodeContext;
use crate::raft_types::{LogPosition, RaftMessage, RaftMessageKind, get_node};
use crate::wal_writer::{RecordSequence, WalWriter};

/// A ready replica stays ready for this long without a leader, so that the failure of another node
/// does not take this one out of a load balancer.
const ELECTION_GRACE: Duration = Duration::from_secs(3);

/// That grace needs a majority which was heard from this recently. Peers send every tick.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Readiness {
    /// The state record after which a restart finds the replica to be a valid voter.
    promotion_sequence: RecordSequence,
    /// Present while the replica may be ready without a leader.
    grace_end: Option<Duration>,
    /// The latest leader's term, and the commit index in the first message from it.
    first_leader_commit: LogPosition,
    /// The same in its last message.
    last_leader_commit: LogPosition,
}

impl ConsensusReplica {
    /// Withholds readiness until `sequence`, which may make the replica valid or a voter, is durable.
    pub fn record_promotion(&mut self, sequence: RecordSequence) {
        self.readiness.promotion_sequence = sequence;
    }

    /// Takes an append or a heartbeat. A replica that restarts within a term has applied entries of
    /// that term, however many it has missed since.
    pub fn record_leader_commit(&mut self, message: &RaftMessage) {
        let index = match message.kind {
            RaftMessageKind::Heartbeat => message.log.index,
            _ => message.commit.index,
        };
        let commit = LogPosition { term: message.term, index };
        if message.term > self.readiness.first_leader_commit.term {
            self.readiness.first_leader_commit = commit;
        }
        self.readiness.last_leader_commit = self.readiness.last_leader_commit.max(commit);
    }

    /// Returns the highest index that is known to be committed, which the log may not reach.
    pub(super) fn get_leader_commit_index(&self) -> u64 {
        let LogPosition { term, index } = self.readiness.last_leader_commit;
        self.raft.get_commit_index().max(if term == self.raft.get_term() { index } else { 0 })
    }

    pub fn is_ready_voter(&self, wal: &WalWriter) -> bool {
        // A leader may only be waiting for its followers.
        self.state.is_complete()
            && (self.raft.is_leader() || !self.is_stalled())
            && self.raft.get_membership().is_committed_voter(self.raft.get_id())
            && wal.is_known_durable(self.readiness.promotion_sequence)
            && (self.is_following_leader() || self.readiness.grace_end.is_some())
    }

    fn is_following_leader(&self) -> bool {
        let LogPosition { term, index } = self.readiness.first_leader_commit;
        let is_behind = term == self.raft.get_term() && self.raft.get_applied_index() < index;
        self.get_leader_node().is_some() && self.raft.has_applied_current_term() && !is_behind
    }

    /// Starts the grace with the readiness, because the leader may fail before the next tick.
    pub fn poll_readiness(&mut self, context: &NodeContext) {
        if self.readiness.grace_end.is_none() && self.is_following_leader() {
            self.tick_readiness(context);
        }
    }

    pub fn tick_readiness(&mut self, context: &NodeContext) {
        let (now, voters) = (context.get_time(), &self.raft.get_membership().voters);
        let is_heard = |node| {
            let peer = context.peers.get(node);
            !peer.is_down && peer.last_received.is_some_and(|time| now < time + PEER_TIMEOUT)
        };
        let nodes = voters.iter().map(|&voter| get_node(voter));
        let heard_count = nodes.filter(|&node| node == context.node || is_heard(node)).count();
        let grace_end = match self.is_following_leader() {
            true => Some(now + ELECTION_GRACE),
            false => self.readiness.grace_end.filter(|&end| now < end),
        };
        self.readiness.grace_end = grace_end.filter(|_| heard_count > voters.len() / 2);
    }
}
