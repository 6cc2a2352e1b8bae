//! Connects the [`HistoryMaintainer`] to Raft, the peers and the node.

use bursa_protocol::wire::encode_value;
use bursa_storage::{ManifestUpdate, StorageError};

use super::LocalReplica;
use crate::JobClass;
use crate::context::NodeContext;
use crate::history_maintainer::{
    ArchiveRead, HistoryMaintainer, LeaderPhase, MaintenanceAction, ReplicaView,
};
use crate::message::{Part, ShardMessage};
use crate::raft_types::get_node;
use crate::shard_outcome::ShardOutcome;

impl LocalReplica {
    /// Calls the maintainer, and carries out its actions.
    pub fn run_maintainer<T>(
        &mut self,
        context: &NodeContext,
        step: impl FnOnce(&mut HistoryMaintainer, &mut ReplicaView) -> T,
    ) -> T {
        let leader_phase = match self.get_leader() {
            Some(_) => LeaderPhase::Serving,
            None if self.is_leading() => LeaderPhase::Preparing,
            None => LeaderPhase::NotLeading,
        };
        let mut replica = ReplicaView {
            shard: self.shard,
            id: self.consensus.raft.get_id(),
            term: self.consensus.raft.get_term(),
            applied_index: self.consensus.raft.get_applied_index(),
            leader_phase,
            is_active: self.consensus.state.is_active(),
            is_removed: self.consensus.state.is_removed(),
            is_downloading: self.catch_up.receiver.is_some(),
            is_snapshot_damaged: self.files.is_snapshot_damaged,
            machine: self.machine.as_mut(),
            rng: &mut self.rng,
        };
        let result = step(&mut self.maintainer, &mut replica);
        for action in self.maintainer.take_actions() {
            self.run_maintenance_action(action, context);
        }
        result
    }

    pub fn record_read_error(&mut self, error: &StorageError, context: &NodeContext) {
        self.run_maintainer(context, |maintainer, replica| {
            maintainer.record_read_error(error, replica, context)
        });
    }

    pub fn adopt_history(&mut self, context: &NodeContext) {
        self.run_maintainer(context, |maintainer, replica| {
            maintainer.adopt_history(replica, context)
        });
    }

    pub fn poll_id_index(&mut self, context: &NodeContext) {
        let (Some(machine), now) = (&mut self.machine, context.get_time()) else { return };
        if self.maintainer.poll_id_index(&mut machine.history, now) {
            let first_pinned = self.pipeline.as_ref().and_then(|it| it.get_first_pinned_event());
            machine.history.trim_memory_index(now, first_pinned);
        }
        self.run_maintainer(context, |maintainer, replica| {
            maintainer.start_index_jobs(replica, context)
        });
    }

    pub fn poll_repairs(&mut self, context: &NodeContext) {
        if self.maintainer.get_damaged_segment_count() == 0 {
            return;
        }
        // A joining replica learns only from the offer whom it replaces.
        let offers = self.catch_up.receiver.iter().map(|receiver| &receiver.offer);
        let peers = (offers.flat_map(|offer| offer.membership.get_members().map(get_node)))
            .filter(|&node| node != context.node && context.map.is_member(node))
            .chain(self.get_peer_nodes(context))
            .collect();
        self.run_maintainer(context, |maintainer, replica| {
            maintainer.poll_repairs(peers, replica.rng, context)
        });
    }

    /// Returns the outcome of a read that cannot start.
    pub fn start_archive_read(
        &mut self,
        read: ArchiveRead<ShardOutcome>,
        context: &NodeContext,
    ) -> Option<ShardOutcome> {
        match read.admit(context) {
            Ok(work) => self.output.run_job(JobClass::Archive, work),
            Err(failure) => return Some(failure),
        }
        None
    }

    fn run_maintenance_action(&mut self, action: MaintenanceAction, context: &NodeContext) {
        match action {
            MaintenanceAction::Run { class, work } => {
                self.output.run_job(class, || ShardOutcome::Maintenance(work()))
            }
            MaintenanceAction::FetchCopy { peer, number } => {
                self.output.send(peer, ShardMessage::Fetch(Part::Copy { number }))
            }
            MaintenanceAction::AnnounceDamagedObject(name) => {
                for peer in self.consensus.get_distinct_peer_nodes(context) {
                    self.output.send(peer, ShardMessage::DamagedObject { name: name.clone() });
                }
            }
            MaintenanceAction::ProposeUpdate(update) => self.propose_manifest_update(&update),
            MaintenanceAction::RewriteSnapshot => {
                self.files.is_snapshot_damaged = true;
                self.request_checkpoint(context);
            }
            MaintenanceAction::AddCount(get_counter, amount) => {
                self.output.add_count(get_counter, amount)
            }
        }
    }

    fn propose_manifest_update(&mut self, update: &ManifestUpdate) {
        let mut data = Vec::new();
        encode_value(update, &mut data);
        if self.get_leader().is_some()
            && let Some(index) = self.consensus.raft.propose_manifest_update(data)
        {
            self.maintainer.record_proposal(self.consensus.raft.get_term(), index);
        }
    }
}
