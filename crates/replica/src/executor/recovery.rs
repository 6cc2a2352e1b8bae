//! `recover-shard`: restarts a shard that has lost its majority from this replica alone.

use std::sync::Arc;

use bursa_ledger::RequestId;
use bursa_protocol::{CLUSTER_MAP_SHARD, ClusterMap, RecoveryReport, Response};

use super::{FileOutcome, ShardExecutor, StoredReplica};
use crate::context::NodeContext;
use crate::raft_types::{LogPosition, Membership, get_next_generation_start};
use crate::snapshot::SnapshotHeader;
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
        if let Some(leader) = self.get_leader_node() {
            return Err(format!("shard {} needs no recovery: node {leader} leads it", self.shard));
        }
        self.state.stop();
        self.snapshot_receiver = None;
        let entries: Vec<_> = self.raft.get_unapplied_entries().cloned().collect();
        for entry in &entries {
            self.apply_entry(entry)?;
        }
        let map = self.get_map(context).clone();
        if let Some(machine) = self.machine.as_mut().filter(|_| self.shard == CLUSTER_MAP_SHARD) {
            // An unreachable node may hold a map that this replica never saw. The jump keeps
            // that map from sharing a version with, or replacing, the maps that follow.
            let version = get_next_generation_start(map.version);
            machine.map = Some(Arc::new(ClusterMap { version, ..ClusterMap::clone(&map) }));
        }
        if let Some(machine) = &mut self.machine {
            machine.ledger.mark_recovered();
        }
        self.files.recovery_request = Some(cause);
        Ok(())
    }

    pub(super) fn start_recovery(&mut self, context: &NodeContext) {
        let last_index =
            self.raft.get_log().get_last().index.max(self.files.snapshot_position.index);
        let last_entry = LogPosition {
            term: get_next_generation_start(self.raft.get_term()),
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
        let report = RecoveryReport {
            last_entry: machine.ledger.get_stamp(),
            event_count: machine.history.get_event_count(),
        };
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
