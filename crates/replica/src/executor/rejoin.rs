//! Feeds the [`crate::recovery::RecoveryStateMachine`], and takes a replica out of consensus and back
//! in as it decides.

use std::time::Duration;

use bursa_protocol::NodeId;
use rand::Rng;

use super::{ShardExecutor, StoredReplica};
use crate::context::NodeContext;
use crate::message::{MembershipQuery, MembershipReply, ShardMessage};
use crate::raft_types::{RaftMessage, ReplicaId, draw_replica_id, get_node, get_recovery_epoch};
use crate::recovery::StateLossEvidence;

/// A voter that has no leader for this long asks whether it is still a member.
const LEADERLESS_TIMEOUT: Duration = Duration::from_secs(1);

impl ShardExecutor {
    /// A leader's messages to the new id of an invalid replica clean up its state, and then replace
    /// it with an empty one.
    pub(super) fn replace_if_readmitted(&mut self, message: &RaftMessage, context: &NodeContext) {
        let &RaftMessage { from, to, term, .. } = message;
        if self.consensus.state.get_new_id() == Some(to)
            && self.advance_cleanup(get_node(from), term, context)
        {
            self.replace_replica(StoredReplica::create_empty(to, context), context);
        } else if self.is_empty()
            && to == self.consensus.raft.get_id()
            && get_recovery_epoch(term) < get_recovery_epoch(self.consensus.raft.get_term())
        {
            // It has followed a leader whose history is gone, and Raft ignores a lower term.
            let id = draw_replica_id(context.node, &mut self.rng);
            self.replace_replica(StoredReplica::create_empty(id, context), context);
        }
    }

    /// Returns whether a message with this addressee and term is for the active replica.
    pub(super) fn admit_message(
        &mut self,
        from: ReplicaId,
        to: ReplicaId,
        term: u64,
        context: &NodeContext,
    ) -> bool {
        self.check_recovery_epoch(get_node(from), term, context)
            && to == self.consensus.raft.get_id()
            && self.consensus.state.is_active()
    }

    /// Whether the replica has never had state. One whose snapshot is damaged still has a log.
    pub(super) fn is_empty(&self) -> bool {
        self.machine.is_none() && !self.consensus.has_damaged_log()
    }

    pub(super) fn record_evidence(&mut self, evidence: StateLossEvidence, context: &NodeContext) {
        if self.consensus.state.record_evidence(evidence) {
            self.leave_consensus(evidence, context);
        }
    }

    pub(super) fn leave_consensus(&mut self, evidence: StateLossEvidence, context: &NodeContext) {
        let shard = self.shard;
        match evidence {
            StateLossEvidence::ConflictingCommits => tracing::error!(
                shard,
                "the replicas hold conflicting commits, as after a restored disk image or a recovery \
                 that missed a majority, so the shard has stopped: choose one with `bursa cluster \
                 recover-shard --node`"
            ),
            StateLossEvidence::HigherEpoch => tracing::warn!(
                shard,
                "the shard was recovered without this replica, which stops and asks its voters"
            ),
            StateLossEvidence::Replaced => tracing::info!(shard, "the replica was replaced"),
            _ => tracing::warn!(shard, ?evidence, "the replica will be rebuilt from its peers"),
        }
        self.record_inactivity(context);
    }

    pub(super) fn record_inactivity(&mut self, context: &NodeContext) {
        // Every reply from now on follows the replica's last event.
        self.consensus.query_nonce = self.rng.random();
        self.snapshot_receiver = None;
        self.update_leadership(context);
        self.write_state();
        self.announce_divergence(context);
    }

    pub(super) fn stop(&mut self, violation: &str, context: &NodeContext) {
        tracing::error!(
            shard = self.shard,
            violation,
            "the replica has stopped on a broken invariant"
        );
        self.consensus.state.stop_on_violation();
        self.update_leadership(context);
    }

    fn mark_removed(&mut self) {
        self.consensus.state.mark_removed();
        self.snapshot_receiver = None;
        self.write_state();
    }

    pub(super) fn send_membership_queries(&mut self, context: &NodeContext) {
        let (id, now, is_assigned) =
            (self.consensus.raft.get_id(), context.get_time(), context.is_assigned(self.shard));
        if !is_assigned && self.is_empty() && !self.consensus.state.is_removed() {
            // It may have the files of the replica that it replaced, and knows of no upload.
            if self.run_maintainer(context, |maintainer, replica| {
                maintainer.prepare_deletion(u64::MAX, replica, context)
            }) {
                self.mark_removed();
            }
            return;
        }
        let join_as = match self.consensus.state.is_active() {
            false
                if self.consensus.state.get_new_id().is_none()
                    && !self.consensus.state.is_diverged() =>
            {
                return;
            }
            false => self.consensus.state.get_requested_id(now),
            // Its own membership may be stale. A leader ignores the request of a voter.
            true if !self.consensus.raft.get_membership().is_voter(id) || self.is_catching_up() => {
                Some(id)
            }
            true if now >= self.consensus.last_leader_contact + LEADERLESS_TIMEOUT => Some(id),
            // Disks that were rolled back together can elect a leader in an outdated membership.
            true if self.consensus.is_placed_elsewhere(context) => None,
            true => return,
        };
        let query = MembershipQuery {
            replica: id,
            nonce: self.consensus.query_nonce,
            join_as: join_as.filter(|_| is_assigned),
        };
        let mut peers = self.consensus.get_distinct_peer_nodes(context);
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
        if let Some(id) = query.join_as {
            self.consensus.record_join_request(peer, id, context.get_time());
        }
        self.consensus.send_promise_if_unlisted(peer, context, &mut self.output);
        self.record_possible_voter(peer);
        // A history that was given up must not stop a lower epoch.
        let Some(machine) = self.machine.as_ref().filter(|_| self.get_held_epoch().is_some())
        else {
            return;
        };
        let is_former_member = self.is_leading()
            && !self.consensus.raft.get_membership().contains(query.replica)
            && !context.map.get_replica_nodes(self.shard).contains(&peer);
        let reply = MembershipReply {
            needs_copy: is_former_member && self.maintainer.add_former_member(peer),
            archived_segment_count: machine.history.get_manifest().get_archived_count(),
            nonce: query.nonce,
            replica: self.consensus.raft.get_id(),
            term: self.consensus.raft.get_term(),
            last_entry: self.consensus.raft.get_promised_position(),
            applied_index: self.consensus.raft.get_applied_index(),
            membership: self.consensus.raft.get_membership().clone(),
            is_membership_final: self.consensus.is_membership_final(),
        };
        self.output.send(peer, ShardMessage::MembershipReply(reply));
    }

    pub(super) fn receive_membership_reply(
        &mut self,
        reply: MembershipReply,
        context: &NodeContext,
    ) {
        if reply.nonce != self.consensus.query_nonce
            || self.is_empty()
            || self.consensus.state.is_stopped()
        {
            return;
        }
        let is_same_epoch =
            self.check_recovery_epoch(get_node(reply.replica), reply.last_entry.term, context);
        let membership = self.consensus.raft.get_membership();
        let is_sole_voter =
            !membership.is_joint() && membership.voters == [self.consensus.raft.get_id()];
        let is_newer = match is_same_epoch {
            // Another leader beside a sole voter has another history, so the indexes are not
            // comparable. That leader never queries a node outside the placement.
            true if is_sole_voter && !context.is_assigned(self.shard) => true,
            true => reply.applied_index >= self.consensus.get_known_commit_index(),
            false => self.get_held_epoch().is_none(),
        };
        if is_newer
            && reply.is_membership_final
            && !reply.membership.contains(self.consensus.raft.get_id())
        {
            let can_discard_state =
                self.advance_cleanup(get_node(reply.replica), reply.term, context);
            if can_discard_state
                && !context.is_assigned(self.shard)
                && !reply.needs_copy
                && self.run_maintainer(context, |maintainer, replica| {
                    maintainer.prepare_deletion(reply.archived_segment_count, replica, context)
                })
            {
                self.mark_removed();
            }
        }
    }
}
