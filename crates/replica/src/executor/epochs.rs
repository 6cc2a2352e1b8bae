//! What a replica does when it meets another recovery epoch of its shard.
//!
//! The replica of the lower epoch stops at once, and runs an [`RecoveryEpochCheck`]. If a majority still
//! holds its epoch, it stops the higher one too, and the operator chooses. If none can, it gives its
//! epoch up. No history therefore wins by its number.

use std::collections::BTreeSet;

use bursa_protocol::NodeId;
use rand::Rng;

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::message::ShardMessage;
use crate::output::Action;
use crate::raft_types::{get_first_term, get_node, get_recovery_epoch};
use crate::recovery::{
    OtherRecoveryEpoch, RecoveryEpochCheck, RecoveryEpochVerdict, StateLossEvidence,
};
use crate::wal_record::ReplicaValidity;

impl ShardExecutor {
    /// Returns the epoch whose majority this replica could be a part of, now or after a restart.
    pub(super) fn get_held_epoch(&self) -> Option<u64> {
        let is_lost = self.consensus.state.get_validity() == ReplicaValidity::Lost;
        (!self.is_empty() && !is_lost).then(|| self.consensus.get_recovery_epoch())
    }

    /// Returns whether `term`, which `node` has reached, is of the epoch of this replica's log.
    pub(super) fn check_recovery_epoch(
        &mut self,
        node: NodeId,
        term: u64,
        context: &NodeContext,
    ) -> bool {
        let (epoch, own_epoch) = (get_recovery_epoch(term), self.consensus.get_recovery_epoch());
        if self.is_empty() || epoch == own_epoch {
            return true;
        }
        if epoch > own_epoch {
            self.output.push(Action::RecordTerm(term));
            self.record_evidence(StateLossEvidence::HigherEpoch, context);
            if self.epoch_check.as_ref().is_none_or(|check| check.other.epoch < epoch) {
                let other = OtherRecoveryEpoch { epoch, node };
                self.epoch_check =
                    Some(RecoveryEpochCheck::new(other, self.rng.random(), context.node));
                self.tick_epoch_check(context);
            }
        } else if self.get_held_epoch().is_some() {
            // `node` may have no other reason to hear from this replica.
            self.send_epoch_report(node, None);
        }
        false
    }

    pub(super) fn send_epoch_report(&mut self, peer: NodeId, nonce: Option<u64>) {
        let held_epoch = self.get_held_epoch();
        self.output.send(peer, ShardMessage::EpochReport { nonce, held_epoch });
    }

    pub(super) fn receive_epoch_report(
        &mut self,
        peer: NodeId,
        nonce: Option<u64>,
        held_epoch: Option<u64>,
        context: &NodeContext,
    ) {
        let is_held = held_epoch
            .is_some_and(|epoch| self.check_recovery_epoch(peer, get_first_term(epoch), context));
        if let Some((check, nonce)) = self.epoch_check.as_mut().zip(nonce) {
            check.record_report(peer, nonce, is_held);
            self.apply_epoch_verdict(context);
        }
    }

    pub(super) fn tick_epoch_check(&mut self, context: &NodeContext) {
        self.apply_epoch_verdict(context);
        let Some(check) = self.epoch_check.as_ref().filter(|_| self.get_held_epoch().is_some())
        else {
            return;
        };
        for node in BTreeSet::from_iter(self.list_voter_sets(context).into_iter().flatten()) {
            self.output.send(node, ShardMessage::EpochQuery { nonce: check.nonce });
        }
    }

    fn apply_epoch_verdict(&mut self, context: &NodeContext) {
        let Some(check) = self.epoch_check.as_ref().filter(|_| self.get_held_epoch().is_some())
        else {
            return;
        };
        match check.get_verdict(&self.list_voter_sets(context), |node| context.map.is_member(node))
        {
            RecoveryEpochVerdict::Held => {
                let OtherRecoveryEpoch { epoch, node } = check.other;
                let mut nodes = BTreeSet::from_iter(self.get_peer_nodes(context));
                nodes.insert(node);
                for node in nodes {
                    let term = get_first_term(epoch);
                    self.output.send(node, ShardMessage::Divergence { term });
                }
            }
            RecoveryEpochVerdict::Abandoned => {
                self.record_evidence(StateLossEvidence::AbandonedEpoch, context)
            }
            RecoveryEpochVerdict::Undecided => {}
        }
    }

    /// Returns the nodes of the applied voters, and of the voters at the end of the log.
    fn list_voter_sets(&self, context: &NodeContext) -> Vec<BTreeSet<NodeId>> {
        let raft = &self.consensus.raft;
        if self.machine.is_none() {
            // The membership was lost with the snapshot.
            let placed_nodes = context.map.get_replica_nodes(self.shard);
            return vec![placed_nodes.iter().copied().collect()];
        }
        let entries = Vec::from_iter(raft.get_unapplied_entries().cloned());
        let last_membership = raft.predict_membership(&entries).ok();
        let memberships = last_membership.iter().chain([raft.get_membership()]);
        let voter_sets = memberships.flat_map(|it| [&it.voters, &it.outgoing_voters]);
        voter_sets.map(|voters| voters.iter().copied().map(get_node).collect()).collect()
    }
}
