//! Finds out whether a replica that has no leader is still a member, and asks for its admission or
//! prepares its removal.

use std::time::Duration;

use bursa_protocol::NodeId;

use crate::cleanup::advance_cleanup;
use crate::context::NodeContext;
use crate::epoch_guard::EpochGuard;
use crate::local_replica::LocalReplica;
use crate::message::{MembershipQuery, MembershipReply, ShardMessage};
use crate::raft_types::{RaftMessage, ReplicaId, draw_replica_id, get_node, get_recovery_epoch};

/// A voter that has no leader for this long asks whether it is still a member.
const LEADERLESS_TIMEOUT: Duration = Duration::from_secs(1);

/// A leader's messages to the new id of an invalid replica clean up its state, and then replace
/// it with an empty one. Returns the id of the empty replica once that is due.
pub fn find_replacement_id(
    replica: &mut LocalReplica,
    epoch_guard: &mut EpochGuard,
    message: &RaftMessage,
    context: &NodeContext,
) -> Option<ReplicaId> {
    let &RaftMessage { from, to, term, .. } = message;
    if replica.consensus.state.get_new_id() == Some(to)
        && advance_cleanup(replica, epoch_guard, get_node(from), term, context)
    {
        Some(to)
    } else if replica.is_empty()
        && to == replica.consensus.raft.get_id()
        && get_recovery_epoch(term) < get_recovery_epoch(replica.consensus.raft.get_term())
    {
        // It has followed a leader whose history is gone, and Raft ignores a lower term.
        Some(draw_replica_id(context.node, &mut replica.rng))
    } else {
        None
    }
}

pub fn send_membership_queries(replica: &mut LocalReplica, context: &NodeContext) {
    let (id, now, is_assigned) =
        (replica.consensus.raft.get_id(), context.get_time(), context.is_assigned(replica.shard));
    if !is_assigned && replica.is_empty() && !replica.consensus.state.is_removed() {
        // It may have the files of the replica that it replaced, and knows of no upload.
        if replica.run_maintainer(context, |maintainer, view| {
            maintainer.prepare_deletion(u64::MAX, view, context)
        }) {
            replica.mark_removed();
        }
        return;
    }
    let join_as = match replica.consensus.state.is_active() {
        false
            if replica.consensus.state.get_new_id().is_none()
                && !replica.consensus.state.is_diverged() =>
        {
            return;
        }
        false => replica.consensus.state.get_requested_id(now),
        // Its own membership may be stale. A leader ignores the request of a voter.
        true if !replica.consensus.raft.get_membership().is_voter(id)
            || replica.is_catching_up() =>
        {
            Some(id)
        }
        true if now >= replica.consensus.last_leader_contact + LEADERLESS_TIMEOUT => Some(id),
        // Disks that were rolled back together can elect a leader in an outdated membership.
        true if replica.consensus.is_placed_elsewhere(context) => None,
        true => return,
    };
    let query = MembershipQuery {
        replica: id,
        nonce: replica.consensus.query_nonce,
        join_as: join_as.filter(|_| is_assigned),
    };
    let mut peers = replica.consensus.get_distinct_peer_nodes(context);
    let leader = context.router.get_leader(replica.shard).node;
    if !peers.contains(&leader) {
        peers.push(leader);
    }
    for peer in peers {
        replica.output.send(peer, ShardMessage::MembershipQuery(query));
    }
}

pub fn answer_membership_query(
    replica: &mut LocalReplica,
    peer: NodeId,
    query: MembershipQuery,
    context: &NodeContext,
) {
    if let Some(id) = query.join_as {
        replica.consensus.record_join_request(peer, id, context.get_time());
    }
    replica.consensus.send_promise_if_unlisted(peer, context, &mut replica.output);
    // A history that was given up must not stop a lower epoch.
    let Some(machine) = replica.machine.as_ref().filter(|_| replica.get_held_epoch().is_some())
    else {
        return;
    };
    let is_former_member = replica.is_leading()
        && !replica.consensus.raft.get_membership().contains(query.replica)
        && !context.map.get_replica_nodes(replica.shard).contains(&peer);
    let reply = MembershipReply {
        needs_copy: is_former_member && replica.maintainer.add_former_member(peer),
        archived_segment_count: machine.history.get_manifest().get_archived_count(),
        nonce: query.nonce,
        replica: replica.consensus.raft.get_id(),
        term: replica.consensus.raft.get_term(),
        last_entry: replica.consensus.raft.get_promised_position(),
        applied_index: replica.consensus.raft.get_applied_index(),
        membership: replica.consensus.raft.get_membership().clone(),
        is_membership_final: replica.consensus.is_membership_final(),
    };
    replica.output.send(peer, ShardMessage::MembershipReply(reply));
}

pub fn receive_membership_reply(
    replica: &mut LocalReplica,
    epoch_guard: &mut EpochGuard,
    reply: MembershipReply,
    context: &NodeContext,
) {
    if reply.nonce != replica.consensus.query_nonce
        || replica.is_empty()
        || replica.consensus.state.is_stopped()
    {
        return;
    }
    let is_same_epoch = epoch_guard.check_recovery_epoch(
        replica,
        get_node(reply.replica),
        reply.last_entry.term,
        context,
    );
    let membership = replica.consensus.raft.get_membership();
    let is_sole_voter =
        !membership.is_joint() && membership.voters == [replica.consensus.raft.get_id()];
    let is_newer = match is_same_epoch {
        // Another leader beside a sole voter has another history, so the indexes are not
        // comparable. That leader never queries a node outside the placement.
        true if is_sole_voter && !context.is_assigned(replica.shard) => true,
        true => reply.applied_index >= replica.consensus.get_known_commit_index(),
        false => replica.get_held_epoch().is_none(),
    };
    if is_newer
        && reply.is_membership_final
        && !reply.membership.contains(replica.consensus.raft.get_id())
    {
        let can_discard_state =
            advance_cleanup(replica, epoch_guard, get_node(reply.replica), reply.term, context);
        if can_discard_state
            && !context.is_assigned(replica.shard)
            && !reply.needs_copy
            && replica.run_maintainer(context, |maintainer, view| {
                maintainer.prepare_deletion(reply.archived_segment_count, view, context)
            })
        {
            replica.mark_removed();
        }
    }
}
