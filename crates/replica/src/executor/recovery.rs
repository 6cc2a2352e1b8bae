//! The second step of a recovery: restarts a shard from this fenced replica alone, in a new epoch.

use std::io;
use std::sync::Arc;

use bursa_ledger::{InjectedBug, Ledger, RequestId, is_injected};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, HistoryPoint, LogCondition, LogEnd, REPLICA_COUNT, RecoveryPhase,
    RecoveryPlan, Response,
};
use bursa_storage::StorageError;
use rand::Rng;

use super::fence::{create_write_error, is_wal_failing};
use super::{ShardExecutor, StoredReplica};
use crate::consensus_replica::LogRepair;
use crate::context::NodeContext;
use crate::raft_types::{
    EntryKind, LogEntry, LogPosition, Membership, get_first_term, get_recovery_epoch,
};
use crate::recovery::Rewind;
use crate::shard_outcome::FileOutcome;
use crate::snapshot::{SnapshotHeader, write_snapshot};
use crate::state_machine::StateMachine;
use crate::verification::VerificationRecord;
use crate::wal_record::{DurableState, ReplicaValidity};
use crate::wal_writer::RecordSequence;

/// A recovery whose snapshot is not durable yet. A crash before that write leaves the replica
/// fenced, and after a later crash the node completes the recovery at its start.
pub struct PendingRecovery {
    request: RequestId,
    rewind: Arc<Rewind>,
    /// It omits entries that may have been committed, and are not retained yet.
    pub is_retention_due: bool,
    /// The state record that must be durable before the snapshot is written.
    state_sequence: RecordSequence,
}

impl ShardExecutor {
    /// Makes this replica the shard's only voter. It leaves out the entries that may be in its log
    /// alone, since a later leader may have cancelled or rejected their transfers.
    pub(super) fn request_recovery(
        &mut self,
        request: RequestId,
        plan: &RecoveryPlan,
        context: &NodeContext,
    ) -> Result<(), String> {
        self.check_recovery_plan(plan, context)?;
        let highest_term = plan.highest_term.max(self.consensus.raft.get_term());
        // A later recovery epoch may have branched from this log at any index, even a committed one.
        let has_missed_recovery = get_recovery_epoch(highest_term)
            > self.consensus.get_recovery_epoch()
            && !is_injected(InjectedBug::MissedRecoveryIgnored);
        let is_forked = plan.is_forked || has_missed_recovery;
        let commit_index = self.find_commit_index(&plan.commits);
        let (committed_entries, mut later_entries): (Vec<_>, Vec<_>) =
            (self.consensus.raft.get_unapplied_entries().cloned())
                .partition(|entry| entry.position.index <= commit_index);
        let membership = self.consensus.raft.predict_membership(&committed_entries)?;
        let log_end = self.predict_log_end().expect("the plan was checked");
        let mut has_omitted_events = false;
        if !plan.is_lossless && (has_missed_recovery || !self.is_log_on_majority(&membership)) {
            later_entries.clear();
            let end = self.predict_end(committed_entries.iter()).expect("the plan was checked");
            has_omitted_events = log_end.event_count > end.event_count;
        }
        self.consensus.state.set_frozen(true);

        let is_retention_due =
            has_omitted_events || self.consensus.get_detached_entries().next().is_some();
        let rewind = Rewind {
            committed_entries,
            later_entries,
            log_end,
            is_lossless: plan.is_lossless,
            is_forked,
            node_map: (self.machine.as_ref().filter(|_| self.shard == CLUSTER_MAP_SHARD))
                .map(|machine| context.choose_recovery_map(machine)),
            epoch: plan.epoch,
            retaining_node: is_retention_due.then_some(context.node),
            seed: self.rng.random(),
        };
        self.files.recovery_request = Some(PendingRecovery {
            request,
            rewind: Arc::new(rewind),
            is_retention_due,
            state_sequence: self.write_state(),
        });
        Ok(())
    }

    /// The request may have been delayed for any time since its fence.
    fn check_recovery_plan(
        &mut self,
        plan: &RecoveryPlan,
        context: &NodeContext,
    ) -> Result<(), String> {
        let (node, shard) = (context.node, self.shard);
        if self.files.recovery_request.is_some() {
            Err(format!("node {node} is still writing an earlier recovery of shard {shard}"))
        } else if self.machine.is_none() || !self.consensus.state.can_apply() {
            Err(format!("node {node} has no usable state of shard {shard}"))
        } else if self.consensus.state.get_fence().is_none_or(|fence| fence.epoch != plan.epoch) {
            Err(format!("node {node} has no fence of shard {shard} for epoch {}", plan.epoch))
        } else if get_recovery_epoch(context.router.get_highest_term(shard))
            > get_recovery_epoch(plan.highest_term)
        {
            Err(format!("shard {shard} has been recovered since node {node} was chosen"))
        } else if self.consensus.state.get_cleanup_mut().is_some_and(|it| it.has_successor()) {
            Err(format!("shard {shard} needs no recovery: its leader rebuilds node {node}"))
        } else {
            Ok(())
        }
    }

    /// Returns the last index that this replica, or one of `commits` in its log, shows committed.
    fn find_commit_index(&self, commits: &[LogPosition]) -> u64 {
        let log = self.consensus.raft.get_log();
        let is_held = |commit: &&LogPosition| {
            log.get(commit.index).is_some_and(|stored| stored.entry.position == **commit)
        };
        let indexes = commits.iter().filter(is_held).map(|commit| commit.index);
        indexes.fold(self.get_last_commit().index, u64::max)
    }

    /// Whether this voter received its last entry from the leader of its current term, which had synced
    /// it. Every later leader needs the vote of one of the two, and so has the entry, which may have
    /// been confirmed before this replica could learn of that.
    fn is_log_on_majority(&self, membership: &Membership) -> bool {
        let raft = &self.consensus.raft;
        raft.get_log().get_last().term == raft.get_term()
            && !raft.may_have_led_term()
            && membership.is_committed_voter(raft.get_id())
            && membership.voters.len() <= REPLICA_COUNT
    }

    fn get_last_commit(&self) -> LogPosition {
        let entries = self.consensus.raft.get_unapplied_entries();
        let last_entry = entries.take(self.consensus.raft.get_applicable_count() as usize).last();
        last_entry.map_or(self.consensus.raft.get_applied_position(), |entry| entry.position)
    }

    /// Keeps a shard that resumed without loss closed while it would save on one disk only.
    pub(super) fn can_reopen(&self, context: &NodeContext) -> bool {
        let is_alone = self.consensus.raft.get_membership().voters.len() == 1
            && context.map.get_replica_nodes(self.shard).len() > 1
            && self
                .machine
                .as_ref()
                .is_some_and(|machine| machine.ledger.is_second_voter_required());
        !is_alone
    }

    /// Whether a peer shard has shown this one to be rewound.
    fn is_rewound(&self) -> bool {
        let phase = self.machine.as_ref().map(|machine| machine.ledger.get_recovery_phase());
        matches!(phase, Some(RecoveryPhase::Rewound { .. }))
    }

    /// Returns what a recovery from this replica would start from, if the shard may need one.
    pub(super) fn get_log_end(&self) -> Option<LogEnd> {
        let is_needed = self.consensus.get_leader_node().is_none() || self.is_rewound();
        let is_recovery_pending = self.files.recovery_request.is_some();
        if !self.consensus.state.can_apply() && !is_recovery_pending || !is_needed {
            return None;
        }
        Some(LogEnd {
            replica_id: self.consensus.raft.get_id(),
            last_entry: self.consensus.raft.get_log().get_last(),
            last_commit: self.get_last_commit(),
            state: self.predict_log_end()?,
            condition: match self.consensus.raft.has_gap() {
                true => self.get_log_condition().max(LogCondition::Incomplete),
                false => self.get_log_condition(),
            },
            vote_floor: (self.consensus.state)
                .get_vote_floor(self.consensus.raft.get_promised_position()),
            is_recovery_pending,
        })
    }

    /// Ignores a gap, which a repair may fill.
    pub(super) fn get_log_condition(&self) -> LogCondition {
        let state = &self.consensus.state;
        match state.get_fence().map_or(state.get_validity(), ReplicaValidity::Fenced) {
            ReplicaValidity::Valid => LogCondition::Intact,
            ReplicaValidity::Suspect => LogCondition::Copied,
            ReplicaValidity::Lost => LogCondition::Incomplete,
            ReplicaValidity::Diverged => LogCondition::Diverged,
            ReplicaValidity::Fenced(fence) => fence.condition,
        }
    }

    /// Returns the end of the history after every entry of the log.
    fn predict_log_end(&self) -> Option<HistoryPoint> {
        self.predict_end(self.consensus.raft.get_unapplied_entries())
    }

    /// `entries` must follow the last applied one.
    fn predict_end<'a>(&self, entries: impl Iterator<Item = &'a LogEntry>) -> Option<HistoryPoint> {
        let entries = entries.filter(|entry| entry.kind == EntryKind::Ledger);
        let applied_end = self.machine.as_ref()?.get_end();
        Some(entries.fold(applied_end, |end, entry| Ledger::predict_end(end, &entry.data)))
    }

    /// Takes the next step of the pending recovery. No file job may be running.
    pub(super) fn advance_recovery(&mut self, context: &NodeContext) {
        let pending = self.files.recovery_request.as_ref().expect("a recovery is pending");
        // A start trusts the snapshot only if the WAL ends in an intact record from before it.
        let is_state_durable =
            self.output.wal.get_durable_sequence(&context.wal) >= pending.state_sequence;
        if !is_state_durable && is_wal_failing(context) {
            self.fail_recovery("no space left for the WAL", context);
        } else if !self.start_retention(context) && is_state_durable {
            self.write_recovery_snapshot(context);
        }
    }

    fn write_recovery_snapshot(&mut self, context: &NodeContext) {
        let pending = self.files.recovery_request.as_ref().expect("a recovery is pending");
        let rewind = pending.rewind.clone();
        let last_index =
            self.consensus.raft.get_log().get_last().index.max(self.files.snapshot_position.index);
        let last_entry = LogPosition { term: get_first_term(rewind.epoch), index: last_index + 1 };
        let header = self.prepare_snapshot(
            last_entry,
            Membership::from_voters(vec![self.consensus.raft.get_id()]),
            context,
        );
        let state = self.machine.as_ref().expect("the plan was checked").copy_state();
        let (store, shard) = (context.store.clone(), self.shard);
        let write_state = move || -> Result<SnapshotHeader, StorageError> {
            let mut machine = StateMachine::from_copy(&store, shard, state)?;
            rewind.apply(&mut machine).map_err(io::Error::other)?;
            let encode_state = |output: &mut _| machine.copy_state().encode(output);
            write_snapshot(&*store.disk, shard, &header, encode_state)?;
            Ok(header)
        };
        self.run_file_job(move || FileOutcome::Recovery(write_state()));
    }

    /// Leaves the replica fenced. Otherwise the recovery could complete hours later, and stop a shard
    /// whose lost nodes have returned.
    pub(super) fn fail_recovery(&mut self, cause: &str, context: &NodeContext) {
        let Some(pending) = self.files.recovery_request.take() else { return };
        tracing::warn!(shard = self.shard, cause, "the recovery has failed");
        self.output.fail_request(pending.request, create_write_error(context, cause));
        self.consensus.state.set_frozen(false);
    }

    pub(super) fn complete_recovery(&mut self, snapshot: SnapshotHeader, context: &NodeContext) {
        let mut machine = self.machine.take().expect("recovery started from a state");
        let pending = self.files.recovery_request.take().expect("a request started the recovery");
        let end = pending.rewind.apply(&mut machine).expect("it was applied to a copy of machine");
        tracing::warn!(shard = self.shard, ?end, "recovered the shard from this replica alone");
        self.output.respond(pending.request, Response::ShardRecovered(end));
        let stored = StoredReplica {
            state: DurableState::for_first_entry(snapshot.replica, snapshot.last_entry),
            verification: VerificationRecord::for_new_replica(),
            snapshot,
            machine: Some(machine),
            entries: Vec::new(),
            promise: None,
            log_repair: LogRepair::default(),
        };
        self.replace_replica(stored, context);
        // Another recovery may have completed while this one waited for the disk.
        let leader = context.router.get_leader(self.shard).node;
        self.check_recovery_epoch(leader, context.router.get_highest_term(self.shard), context);
        self.start(context);
    }
}
