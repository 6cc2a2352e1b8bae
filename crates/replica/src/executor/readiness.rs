//! Whether a replica is a committed, caught-up voter, which is what `/readyz` reports.

use std::time::Duration;

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::raft_types::get_node;
use crate::wal_writer::RecordSequence;

/// A ready replica stays ready for this long without a leader, so that the failure of another node
/// does not take this one out of a load balancer.
const ELECTION_GRACE: Duration = Duration::from_secs(3);

/// That grace needs a majority which was heard from this recently. Peers send every tick.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Readiness {
    /// The state record after which a restart finds the replica to be a voter.
    pub promotion_sequence: RecordSequence,
    /// Present while the replica may be ready without a leader.
    grace_end: Option<Duration>,
}

impl ShardExecutor {
    pub fn is_ready(&self) -> bool {
        self.state.is_complete()
            && self.raft.get_membership().is_committed_voter(self.raft.get_id())
            && self.output.wal.is_known_durable(self.readiness.promotion_sequence)
            && !self.is_catching_up()
            && (self.is_following_leader() || self.readiness.grace_end.is_some())
    }

    fn is_following_leader(&self) -> bool {
        self.get_leader_node().is_some() && self.raft.has_applied_current_term()
    }

    /// Starts the grace with the readiness, because the leader may fail before the next tick.
    pub(super) fn poll_readiness(&mut self, context: &NodeContext) {
        if self.readiness.grace_end.is_none() && self.is_following_leader() {
            self.tick_readiness(context);
        }
    }

    pub(super) fn tick_readiness(&mut self, context: &NodeContext) {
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
