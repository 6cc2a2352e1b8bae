//! Takes a replica out of consensus when evidence shows that its state cannot be trusted.

use rand::Rng;

use super::LocalReplica;
use crate::context::NodeContext;
use crate::message::ShardMessage;
use crate::recovery::StateLossEvidence;

impl LocalReplica {
    pub fn record_evidence(&mut self, evidence: StateLossEvidence, context: &NodeContext) {
        if self.consensus.state.record_evidence(evidence) {
            self.leave_consensus(evidence, context);
        }
    }

    pub fn leave_consensus(&mut self, evidence: StateLossEvidence, context: &NodeContext) {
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

    pub fn record_inactivity(&mut self, context: &NodeContext) {
        // Every reply from now on follows the replica's last event.
        self.consensus.query_nonce = self.rng.random();
        self.catch_up.receiver = None;
        self.update_leadership(context);
        self.write_state();
        self.announce_divergence(context);
    }

    pub fn stop(&mut self, violation: &str, context: &NodeContext) {
        tracing::error!(
            shard = self.shard,
            violation,
            "the replica has stopped on a broken invariant"
        );
        self.consensus.state.stop_on_violation();
        self.update_leadership(context);
    }

    pub fn mark_removed(&mut self) {
        self.consensus.state.mark_removed();
        self.catch_up.receiver = None;
        self.write_state();
    }

    pub fn announce_divergence(&mut self, context: &NodeContext) {
        if self.consensus.state.is_diverged() {
            let term = self.consensus.raft.get_last_position().term;
            for peer in self.consensus.get_distinct_peer_nodes(context) {
                self.output.send(peer, ShardMessage::Divergence { term });
            }
        }
    }
}
