//! Passes each message from a peer through its checks, and on to the part that it is for.

use bursa_protocol::NodeId;

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::leader_check::ReleasedMessages;
use crate::local_replica::{LocalReplica, StoredReplica};
use crate::message::{ReadIndexMessage, ShardMessage};
use crate::raft_types::{RaftMessage, RaftMessageKind, SnapshotOffer, get_first_term};
use crate::{cleanup, epoch_guard, leader_check, rejoin};

impl ShardExecutor {
    pub(super) fn receive(&mut self, peer: NodeId, message: ShardMessage, context: &NodeContext) {
        match message {
            ShardMessage::Raft(message) => self.receive_raft_message(message, context),
            ShardMessage::ReadIndex(message) => self.receive_read_index_message(&message, context),
            ShardMessage::Committed(position) => {
                self.replica.consensus.receive_commit_notice(peer, position)
            }
            ShardMessage::VerificationRequest(request) => {
                // A lower epoch stops before the reply could verify its replica.
                self.epoch_guard.check_recovery_epoch(
                    &mut self.replica,
                    peer,
                    get_first_term(request.recovery_epoch),
                    context,
                );
                self.run_verifier(|verifier, replica| {
                    verifier.answer_request(replica, peer, request, context)
                })
            }
            ShardMessage::VerificationReply(reply) => {
                self.verifier.receive_reply(peer, *reply, false)
            }
            ShardMessage::CompleteVerificationReply(reply) => {
                self.verifier.receive_reply(peer, *reply, true)
            }
            ShardMessage::IncarnationNotice(notice) => self.run_verifier(|verifier, replica| {
                verifier.receive_notice(replica, notice, context)
            }),
            ShardMessage::MembershipQuery(query) => {
                self.verifier.record_possible_voter(&self.replica, peer);
                rejoin::answer_membership_query(&mut self.replica, peer, query, context)
            }
            ShardMessage::MembershipReply(reply) => rejoin::receive_membership_reply(
                &mut self.replica,
                &mut self.epoch_guard,
                reply,
                context,
            ),
            ShardMessage::ContainmentQuery { nonce, tail } => {
                cleanup::answer_containment_query(&mut self.replica, peer, nonce, tail)
            }
            ShardMessage::ContainmentReply { nonce, containment } => {
                cleanup::receive_containment(&mut self.replica, nonce, containment, context)
            }
            ShardMessage::Retention { nonce } => {
                self.retention_log.log_retention(&mut self.replica, peer, nonce)
            }
            ShardMessage::RetentionLogged { nonce } => {
                cleanup::receive_retention_logged(&mut self.replica, nonce)
            }
            // The node answers it, since it may have no replica.
            ShardMessage::RetentionQuery { .. } => {}
            ShardMessage::RetentionEnded { nonce } => {
                self.retention_log.log_retention_end(&mut self.replica, peer, nonce)
            }
            ShardMessage::PeersChecked => {
                self.peer_check.receive_completion(&mut self.replica, peer)
            }
            ShardMessage::CommitProbe(probe) => {
                leader_check::answer_probe(&mut self.replica, probe)
            }
            ShardMessage::CommitVerdict { probe, verdict } => {
                let released =
                    self.leader_checker.receive_verdict(&mut self.replica, probe, verdict, context);
                self.receive_released(released, context)
            }
            ShardMessage::Divergence { term } => {
                self.epoch_guard.receive_divergence(&mut self.replica, peer, term, context)
            }
            ShardMessage::EpochQuery { nonce } => {
                epoch_guard::send_epoch_report(&mut self.replica, peer, Some(nonce))
            }
            ShardMessage::EpochReport { nonce, held_epoch } => self
                .epoch_guard
                .receive_epoch_report(&mut self.replica, peer, nonce, held_epoch, context),
            ShardMessage::GapQuery(query) => self.replica.consensus.answer_gap_query(
                peer,
                query,
                context,
                &mut self.replica.output,
            ),
            ShardMessage::GapReply(reply) => {
                let has_snapshot = self.replica.machine.is_some();
                self.replica.consensus.receive_gap_reply(
                    peer,
                    reply,
                    has_snapshot,
                    context,
                    &mut self.replica.output,
                )
            }
            ShardMessage::SnapshotOffer(offer) => self.receive_snapshot_offer(offer, context),
            ShardMessage::DamagedObject { name } => {
                self.replica.maintainer.receive_damaged_object(&name)
            }
            ShardMessage::Fetch(part) => {
                let LocalReplica { catch_up, consensus, machine, output, .. } = &mut self.replica;
                catch_up.serve_part(peer, part, consensus, machine.as_ref(), output, context)
            }
            ShardMessage::Fetched { part, data } => self.replica.receive_part(peer, part, data),
        }
    }

    fn receive_raft_message(&mut self, message: RaftMessage, context: &NodeContext) {
        if let Some(id) =
            rejoin::find_replacement_id(&mut self.replica, &mut self.epoch_guard, &message, context)
        {
            self.replace_replica(StoredReplica::create_empty(id, context), context);
        }
        if !self.epoch_guard.admit_message(
            &mut self.replica,
            message.from,
            message.to,
            message.term,
            context,
        ) || !self.run_verifier(|verifier, replica| {
            verifier.forget_incarnations_of_other_epoch(replica, message.term);
            verifier.admit_incarnations(replica, message.from, &message.incarnations, context)
        }) || !self.replica.check_raft_message(&message, context)
        {
            return;
        }
        if let RaftMessageKind::Append | RaftMessageKind::Heartbeat = message.kind {
            self.replica.consensus.record_leader_commit(&message);
            // A heartbeat keeps the check alive, and commits only what this leader has appended.
            let is_confirmed = self.leader_checker.confirm_leader(
                &mut self.replica,
                message.from,
                message.term,
                context.get_time(),
            );
            if !is_confirmed && message.kind == RaftMessageKind::Append {
                return self.leader_checker.hold_message(ShardMessage::Raft(message));
            }
        }
        self.replica.step_raft(message, context);
    }

    /// It stands for a vote of its sender, so it passes the same checks.
    fn receive_read_index_message(&mut self, message: &ReadIndexMessage, context: &NodeContext) {
        let &ReadIndexMessage { from, to, term, .. } = message;
        if self.epoch_guard.admit_message(&mut self.replica, from, to, term, context)
            && self.run_verifier(|verifier, replica| {
                verifier.admit_incarnations(replica, from, &message.incarnations, context)
            })
        {
            let standing = self.get_standing(context);
            self.reads.receive_message(&mut self.replica, message, standing);
        }
    }

    fn receive_snapshot_offer(&mut self, offer: SnapshotOffer, context: &NodeContext) {
        if !self.epoch_guard.admit_message(
            &mut self.replica,
            offer.from,
            offer.to,
            offer.term,
            context,
        ) || offer.term < self.replica.consensus.raft.get_term()
        {
            return;
        }
        self.verifier.forget_incarnations_of_other_epoch(&mut self.replica, offer.term);
        if !self.leader_checker.confirm_leader(
            &mut self.replica,
            offer.from,
            offer.term,
            context.get_time(),
        ) {
            return self.leader_checker.hold_message(ShardMessage::SnapshotOffer(offer));
        }
        if self.replica.consensus.raft.covers_snapshot(offer.last_entry) {
            self.replica.consensus.raft.step_snapshot(&offer);
            return self.replica.finish_step(offer.from, context);
        }
        self.replica.catch_up.receive_offer(offer, self.replica.machine.as_ref(), context);
    }

    /// Takes the messages that waited for the confirmation of their leader.
    pub(super) fn receive_released(&mut self, released: ReleasedMessages, context: &NodeContext) {
        for (leader, message) in released {
            self.receive(leader, message, context);
        }
    }
}
