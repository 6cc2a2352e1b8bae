//! Restarts a shard that has lost committed entries from this replica alone, in a new epoch.

use std::sync::Arc;

use bursa_ledger::{Ledger, RequestId};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, LogEnd, RecoveryPhase, RecoveryReport, Response,
};

use super::{FileOutcome, ShardExecutor, StoredReplica};
use crate::context::NodeContext;
use crate::raft_types::{EntryKind, LogPosition, Membership, draw_epoch_start};
use crate::snapshot::SnapshotHeader;
use crate::state_machine::StateMachine;
use crate::wal_record::{DurableState, Trust};

#[derive(Clone, Copy)]
pub enum RecoveryCause {
    Operator(RequestId),
    /// The files of a majority were restored, and this replica has the best log.
    Restore,
}

impl ShardExecutor {
    /// Makes this replica the shard's only voter, with its whole log taken as committed.
    pub(super) fn request_recovery(
        &mut self,
        cause: RecoveryCause,
        context: &NodeContext,
    ) -> Result<(), String> {
        if self.machine.is_none() || self.state.is_removed() || self.state.is_stopped() {
            return Err(format!(
                "node {} has no usable state of shard {}",
                context.node, self.shard
            ));
        }
        if let Some(leader) = self.get_leader_node().filter(|_| !self.is_rewound()) {
            return Err(format!("shard {} needs no recovery: node {leader} leads it", self.shard));
        }
        self.state.stop();
        self.update_leadership(context);
        self.snapshot_receiver = None;
        let entries: Vec<_> = self.raft.get_unapplied_entries().cloned().collect();
        // A leader builds a ledger entry only once the one before it is committed.
        let uncertain_index = (entries.iter().skip(self.raft.get_applicable_count() as usize))
            .rfind(|entry| entry.kind == EntryKind::Ledger && !entry.data.is_empty())
            .map(|entry| entry.position.index);
        let mut committed_account_count = None;
        for entry in &entries {
            if let Some(machine) =
                self.machine.as_ref().filter(|_| Some(entry.position.index) == uncertain_index)
            {
                committed_account_count = Some(machine.ledger.get_summary().account_count);
            }
            self.apply_entry(entry)?;
        }
        let map = self.get_map(context).clone();
        if let Some(machine) = self.machine.as_mut().filter(|_| self.shard == CLUSTER_MAP_SHARD) {
            // An unreachable node may hold a map that this replica never saw. The jump keeps
            // that map from sharing a version with, or replacing, the maps that follow.
            let version = draw_epoch_start(map.version, context.now, &mut self.rng);
            machine.map = Some(Arc::new(ClusterMap { version, ..ClusterMap::clone(&map) }));
        }
        if let Some(machine) = &mut self.machine {
            machine.ledger.mark_recovered();
            if let RecoveryCause::Restore = cause {
                machine.ledger.mark_recovery_automatic();
            }
            if let Some(count) = committed_account_count {
                machine.ledger.remove_uncertain_external_ids(count);
            }
        }
        self.files.recovery_request = Some(cause);
        Ok(())
    }

    /// Keeps an automatically recovered shard closed while a transfer would be saved on one disk only.
    pub(super) fn update_reopening(&mut self, context: &NodeContext) {
        let is_alone = self.raft.get_membership().voters.len() == 1
            && context.map.get_replica_nodes(self.shard).len() > 1
            && self.machine.as_ref().is_some_and(|machine| machine.ledger.is_recovery_automatic());
        if let Some(leader) = self.get_leader_mut() {
            leader.set_reopening_allowed(!is_alone);
        }
    }

    /// Whether a peer shard has shown this one to be rewound.
    fn is_rewound(&self) -> bool {
        let phase = self.machine.as_ref().map(|machine| machine.ledger.get_recovery_phase());
        matches!(phase, Some(RecoveryPhase::Rewound { .. }))
    }

    /// Returns what a recovery from this replica would start from, if the shard may need one.
    pub(super) fn get_log_end(&self) -> Option<LogEnd> {
        let is_usable = !self.state.is_removed() && !self.state.is_stopped();
        let is_needed = self.get_leader_node().is_none() || self.is_rewound();
        let machine = self.machine.as_ref().filter(|_| is_usable && is_needed)?;
        let entries =
            self.raft.get_unapplied_entries().filter(|entry| entry.kind == EntryKind::Ledger);
        let state = entries.fold(describe_state(machine), |state, entry| {
            Ledger::predict_report(state, &entry.data)
        });
        let LogPosition { term, index } = self.raft.get_log().get_last();
        Some(LogEnd { term, index, state })
    }

    pub(super) fn start_recovery(&mut self, context: &NodeContext) {
        let last_index =
            self.raft.get_log().get_last().index.max(self.files.snapshot_position.index);
        let own_term = self.raft.get_term().max(self.election.fencing_term);
        let known_term = own_term.max(context.router.get_highest_term(self.shard));
        let last_entry = LogPosition {
            term: draw_epoch_start(known_term, context.now, &mut self.rng),
            index: last_index + 1,
        };
        let header = self.prepare_snapshot(
            last_entry,
            Membership::from_voters(vec![self.raft.get_id()]),
            context,
        );
        self.write_own_snapshot(header, FileOutcome::Recovery, context);
    }

    pub(super) fn complete_recovery(&mut self, snapshot: SnapshotHeader, context: &NodeContext) {
        let machine = self.machine.take().expect("recovery started from a state");
        let report = describe_state(&machine);
        tracing::warn!(shard = self.shard, ?report, "recovered the shard from this replica alone");
        if let Some(RecoveryCause::Operator(request)) = self.files.recovery_request {
            self.output.respond(request, Response::ShardRecovered(report));
        }
        let LogPosition { term, index } = snapshot.last_entry;
        let state = DurableState {
            replica: snapshot.replica,
            trust: Trust::Trusted,
            term,
            vote: 0,
            commit_index: index,
        };
        let stored = StoredReplica { state, snapshot, machine: Some(machine), entries: Vec::new() };
        self.replace_replica(stored, context);
        self.start(context);
    }
}

fn describe_state(machine: &StateMachine) -> RecoveryReport {
    let event_count = machine.history.get_event_count();
    RecoveryReport { last_entry: machine.ledger.get_stamp(), event_count }
}
