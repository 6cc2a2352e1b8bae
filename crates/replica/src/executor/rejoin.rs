//! Takes a replica out of consensus when its state is in doubt, and brings it back. The rules are
//! those of [`ReplicaState`].

use std::time::Duration;

use bursa_protocol::NodeId;

use super::{ShardExecutor, StoredReplica};
use crate::context::NodeContext;
use crate::message::{MembershipQuery, MembershipReply, ShardMessage};
use crate::raft_types::{EntryKind, ReplicaId, draw_replica_id, get_node, get_recovery_epoch};
use crate::replica_state::ReplicaState;
use crate::wal_record::Trust;

/// A voter that has no leader for this long asks whether it is still a member.
const LEADERLESS_TIMEOUT: Duration = Duration::from_secs(1);

impl ShardExecutor {
    /// Returns whether a message with this addressee and term is for the active replica. The
    /// first message to its new id replaces an untrusted replica with an empty one.
    pub(super) fn admit_message(
        &mut self,
        to: ReplicaId,
        term: u64,
        context: &NodeContext,
    ) -> bool {
        if self.state.get_new_id() == Some(to) {
            self.replace_replica(StoredReplica::create_empty(to, context), context);
        }
        self.check_epoch(term, context) && to == self.raft.get_id() && self.state.is_active()
    }

    pub(super) fn get_recovery_epoch(&self) -> u64 {
        get_recovery_epoch(self.raft.get_log().get_last().term)
    }

    /// Returns whether `term` is of the epoch of this replica's log.
    pub(super) fn check_epoch(&mut self, term: u64, context: &NodeContext) -> bool {
        let epoch = self.get_recovery_epoch();
        if self.machine.is_none() {
            return true;
        }
        if get_recovery_epoch(term) > epoch {
            self.election.fencing_term = self.election.fencing_term.max(term);
            self.mark_state_lost("the shard was recovered from another replica", context);
        }
        get_recovery_epoch(term) == epoch
    }

    pub(super) fn handle_rollback(&mut self, context: &NodeContext) {
        if self.is_loaded {
            self.mark_state_lost("a peer has seen this node's disk further ahead", context);
        }
    }

    pub(super) fn mark_state_lost(&mut self, reason: &str, context: &NodeContext) {
        if self.state.get_trust() != Trust::Lost && !self.state.is_stopped() {
            tracing::warn!(
                shard = self.shard,
                reason,
                "the replica will be rebuilt from its peers"
            );
            let join_as = draw_replica_id(context.node, &mut self.rng);
            self.deactivate(ReplicaState::Lost { join_as }, context);
        }
    }

    pub(super) fn stop(&mut self, violation: &str, context: &NodeContext) {
        tracing::error!(
            shard = self.shard,
            violation,
            "the replica has stopped on a broken invariant"
        );
        self.state.stop();
        self.update_leadership(context);
    }

    pub(super) fn deactivate(&mut self, state: ReplicaState, context: &NodeContext) {
        self.state = state;
        self.snapshot_receiver = None;
        self.update_leadership(context);
        self.write_state();
    }

    pub(super) fn send_membership_queries(&mut self, context: &NodeContext) {
        let (id, now, is_assigned) =
            (self.raft.get_id(), context.get_time(), context.is_assigned(self.shard));
        if !is_assigned && self.machine.is_none() && !self.state.is_removed() {
            return self.deactivate(ReplicaState::Removed, context);
        }
        let join_as = match self.state {
            ReplicaState::Removed | ReplicaState::Stopped { .. } => return,
            ReplicaState::Suspect { join_as, join_after, .. } => {
                (now >= join_after).then_some(join_as)
            }
            ReplicaState::Lost { join_as } => Some(join_as),
            ReplicaState::Diverged => None,
            // Its own membership may be stale. A leader ignores the request of a voter.
            _ if !self.raft.get_membership().is_voter(id) || self.is_catching_up() => Some(id),
            _ if now >= self.last_leader_contact + LEADERLESS_TIMEOUT => Some(id),
            _ => return,
        };
        let query = MembershipQuery {
            replica: id,
            nonce: self.query_nonce,
            join_as: join_as.filter(|_| is_assigned),
        };
        let mut peers = self.get_distinct_peer_nodes(context);
        let leader = context.router.get_leader(self.shard).node;
        if !peers.contains(&leader) {
            peers.push(leader);
        }
        for peer in peers {
            self.output.send(peer, ShardMessage::MembershipQuery(query));
        }
    }

    pub(super) fn answer_query(
        &mut self,
        peer: NodeId,
        query: MembershipQuery,
        context: &NodeContext,
    ) {
        if let (Some(leadership), Some(id)) = (&mut self.leadership, query.join_as)
            && get_node(id) == peer
            // Such a request would outlive the voter's replacement, and admit the old id again.
            && !self.raft.get_membership().is_voter(id)
        {
            leadership.join_requests.insert(id, context.get_time());
        }
        if self.machine.is_none() {
            return;
        }
        let is_former_member = self.is_leading()
            && !self.raft.get_membership().contains(query.replica)
            && !context.map.get_replica_nodes(self.shard).contains(&peer);
        let reply = MembershipReply {
            needs_copy: is_former_member && self.repairer.add_former_member(peer),
            nonce: query.nonce,
            replica: self.raft.get_id(),
            term: self.raft.get_term(),
            last_entry: self.raft.get_last_position(),
            applied_index: self.raft.get_applied_index(),
            membership: self.raft.get_membership().clone(),
            is_comparable: self.state.get_trust() < Trust::Lost && self.is_membership_stable(),
            is_restored: self.state.get_trust() == Trust::Suspect,
            is_membership_final: self.is_membership_final(),
        };
        self.output.send(peer, ShardMessage::MembershipReply(reply));
    }

    pub(super) fn is_membership_stable(&self) -> bool {
        let mut unapplied = self.raft.get_unapplied_entries();
        !self.raft.get_membership().is_joint()
            && unapplied.all(|entry| entry.kind != EntryKind::Membership)
    }

    pub(super) fn receive_membership_reply(
        &mut self,
        reply: MembershipReply,
        context: &NodeContext,
    ) {
        if reply.nonce != self.query_nonce || self.machine.is_none() || self.state.is_stopped() {
            return;
        }
        let is_same_epoch = self.check_epoch(reply.last_entry.term, context);
        let is_newer = match is_same_epoch {
            true => reply.applied_index >= self.raft.get_applied_index(),
            false => reply.last_entry > self.raft.get_log().get_last(),
        };
        if is_newer && reply.is_membership_final && !reply.membership.contains(self.raft.get_id()) {
            // Its files may be the last copy of commits that a rolled-back disk has lost.
            if is_same_epoch
                && self.state.is_active()
                && !self.confirm_leader(reply.replica, reply.term, context.get_time())
            {
                self.hold_message(ShardMessage::MembershipReply(reply));
            } else if context.is_assigned(self.shard) {
                self.mark_state_lost("it is no longer a member", context);
            } else if !self.state.is_removed() && !reply.needs_copy {
                self.deactivate(ReplicaState::Removed, context);
            }
        } else if let ReplicaState::Suspect { replies, .. } = &mut self.state
            && is_same_epoch
            && reply.is_comparable
        {
            replies.insert(reply.replica, reply);
            self.compare_logs(context);
        }
    }
}
