//! What a replica does when it meets another recovery epoch of its shard.
//!
//! The replica of the lower epoch stops at once, and runs a [`RecoveryEpochCheck`]. If a majority still
//! holds its epoch, it stops the higher one too, and the operator chooses. If none can, it gives its
//! epoch up. No history therefore wins by its number.

use std::collections::BTreeSet;

use bursa_protocol::NodeId;
use rand::Rng;

use crate::context::NodeContext;
use crate::local_replica::LocalReplica;
use crate::message::ShardMessage;
use crate::output::Action;
use crate::raft_types::{ReplicaId, get_first_term, get_node, get_recovery_epoch};
use crate::recovery::{
    OtherRecoveryEpoch, RecoveryEpochCheck, RecoveryEpochVerdict, StateLossEvidence,
};

#[derive(Default)]
pub struct EpochGuard {
    check: Option<RecoveryEpochCheck>,
}

impl EpochGuard {
    /// Returns whether a message with this addressee and term is for the active replica.
    pub fn admit_message(
        &mut self,
        replica: &mut LocalReplica,
        from: ReplicaId,
        to: ReplicaId,
        term: u64,
        context: &NodeContext,
    ) -> bool {
        self.check_recovery_epoch(replica, get_node(from), term, context)
            && to == replica.consensus.raft.get_id()
            && replica.consensus.state.is_active()
    }

    pub fn receive_divergence(
        &mut self,
        replica: &mut LocalReplica,
        peer: NodeId,
        term: u64,
        context: &NodeContext,
    ) {
        if replica.machine.is_some() && self.check_recovery_epoch(replica, peer, term, context) {
            replica.record_evidence(StateLossEvidence::ConflictingCommits, context);
        }
    }

    /// Returns whether `term`, which `node` has reached, is of the epoch of this replica's log.
    pub fn check_recovery_epoch(
        &mut self,
        replica: &mut LocalReplica,
        node: NodeId,
        term: u64,
        context: &NodeContext,
    ) -> bool {
        let (epoch, own_epoch) = (get_recovery_epoch(term), replica.consensus.get_recovery_epoch());
        if replica.is_empty() || epoch == own_epoch {
            return true;
        }
        if epoch > own_epoch {
            replica.output.push(Action::RecordTerm(term));
            replica.record_evidence(StateLossEvidence::HigherEpoch, context);
            if self.check.as_ref().is_none_or(|check| check.other.epoch < epoch) {
                let other = OtherRecoveryEpoch { epoch, node };
                self.check =
                    Some(RecoveryEpochCheck::new(other, replica.rng.random(), context.node));
                self.tick(replica, context);
            }
        } else if replica.get_held_epoch().is_some() {
            // `node` may have no other reason to hear from this replica.
            send_epoch_report(replica, node, None);
        }
        false
    }

    pub fn receive_epoch_report(
        &mut self,
        replica: &mut LocalReplica,
        peer: NodeId,
        nonce: Option<u64>,
        held_epoch: Option<u64>,
        context: &NodeContext,
    ) {
        let is_held = held_epoch.is_some_and(|epoch| {
            self.check_recovery_epoch(replica, peer, get_first_term(epoch), context)
        });
        if let Some((check, nonce)) = self.check.as_mut().zip(nonce) {
            check.record_report(peer, nonce, is_held);
            self.apply_verdict(replica, context);
        }
    }

    pub fn tick(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        self.apply_verdict(replica, context);
        let Some(check) = self.check.as_ref().filter(|_| replica.get_held_epoch().is_some()) else {
            return;
        };
        for node in BTreeSet::from_iter(list_voter_sets(replica, context).into_iter().flatten()) {
            replica.output.send(node, ShardMessage::EpochQuery { nonce: check.nonce });
        }
    }

    fn apply_verdict(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let Some(check) = self.check.as_ref().filter(|_| replica.get_held_epoch().is_some()) else {
            return;
        };
        match check
            .get_verdict(&list_voter_sets(replica, context), |node| context.map.is_member(node))
        {
            RecoveryEpochVerdict::Held => {
                let OtherRecoveryEpoch { epoch, node } = check.other;
                let mut nodes = BTreeSet::from_iter(replica.get_peer_nodes(context));
                nodes.insert(node);
                for node in nodes {
                    let term = get_first_term(epoch);
                    replica.output.send(node, ShardMessage::Divergence { term });
                }
            }
            RecoveryEpochVerdict::Abandoned => {
                replica.record_evidence(StateLossEvidence::AbandonedEpoch, context)
            }
            RecoveryEpochVerdict::Undecided => {}
        }
    }
}

pub fn send_epoch_report(replica: &mut LocalReplica, peer: NodeId, nonce: Option<u64>) {
    let held_epoch = replica.get_held_epoch();
    replica.output.send(peer, ShardMessage::EpochReport { nonce, held_epoch });
}

/// Returns the nodes of the applied voters, and of the voters at the end of the log.
fn list_voter_sets(replica: &LocalReplica, context: &NodeContext) -> Vec<BTreeSet<NodeId>> {
    let raft = &replica.consensus.raft;
    if replica.machine.is_none() {
        // The membership was lost with the snapshot.
        let placed_nodes = context.map.get_replica_nodes(replica.shard);
        return vec![placed_nodes.iter().copied().collect()];
    }
    let entries = Vec::from_iter(raft.get_unapplied_entries().cloned());
    let last_membership = raft.predict_membership(&entries).ok();
    let memberships = last_membership.iter().chain([raft.get_membership()]);
    let voter_sets = memberships.flat_map(|it| [&it.voters, &it.outgoing_voters]);
    voter_sets.map(|voters| voters.iter().copied().map(get_node).collect()).collect()
}
