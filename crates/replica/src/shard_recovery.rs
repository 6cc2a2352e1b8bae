//! An operator's recovery of a shard: fences this replica, and then restarts the shard from it alone,
//! in a new epoch.

mod fence;
mod log_end;

use std::io;
use std::sync::Arc;

use bursa_ledger::{InjectedBug, RequestId, is_injected};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, LogCondition, LogEnd, RecoveryPhase, RecoveryPlan, Response,
};
use bursa_storage::StorageError;
use rand::Rng;

use self::fence::{FenceRequest, create_write_error, is_wal_failing};
use self::log_end::{LogEndCache, predict_end};
use crate::cleanup;
use crate::consensus_replica::LogRepair;
use crate::context::NodeContext;
use crate::local_replica::{LocalReplica, StoredReplica};
use crate::raft_types::{LogPosition, Membership, get_first_term, get_recovery_epoch};
use crate::recovery::Rewind;
use crate::shard_outcome::FileOutcome;
use crate::snapshot::{SnapshotHeader, write_snapshot};
use crate::state_machine::StateMachine;
use crate::verification::VerificationRecord;
use crate::wal_record::{DurableState, ReplicaValidity};
use crate::wal_writer::RecordSequence;

#[derive(Default)]
pub struct ShardRecovery {
    fence_requests: Vec<FenceRequest>,
    pending: Option<PendingRecovery>,
    log_end: LogEndCache,
}

/// A recovery whose snapshot is not durable yet. A crash before that write leaves the replica
/// fenced, and after a later crash the node completes the recovery at its start.
struct PendingRecovery {
    request: RequestId,
    rewind: Arc<Rewind>,
    /// It omits entries that may have been committed, and are not retained yet.
    is_retention_due: bool,
    /// The state record that must be durable before the snapshot is written.
    state_sequence: RecordSequence,
}

impl ShardRecovery {
    /// Returns the state for a replica that replaces this one, and answers its fence requests.
    pub fn take_inherited_state(&mut self) -> Self {
        Self { fence_requests: std::mem::take(&mut self.fence_requests), ..Self::default() }
    }

    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn has_fence_requests(&self) -> bool {
        !self.fence_requests.is_empty()
    }

    pub fn record_retention(&mut self) {
        if let Some(pending) = &mut self.pending {
            pending.is_retention_due = false;
        }
    }

    /// Makes this replica the shard's only voter. It leaves out the entries that may be in its log
    /// alone, since a later leader may have cancelled or rejected their transfers.
    pub fn request_recovery(
        &mut self,
        replica: &mut LocalReplica,
        request: RequestId,
        plan: &RecoveryPlan,
        context: &NodeContext,
    ) -> Result<(), String> {
        self.check_recovery_plan(replica, plan, context)?;
        let highest_term = plan.highest_term.max(replica.consensus.raft.get_term());
        // A later recovery epoch may have branched from this log at any index, even a committed one.
        let has_missed_recovery = get_recovery_epoch(highest_term)
            > replica.consensus.get_recovery_epoch()
            && !is_injected(InjectedBug::MissedRecoveryIgnored);
        let is_forked = plan.is_forked || has_missed_recovery;
        let commit_index = find_commit_index(replica, &plan.commits);
        let (committed_entries, mut later_entries): (Vec<_>, Vec<_>) =
            (replica.consensus.raft.get_unapplied_entries().cloned())
                .partition(|entry| entry.position.index <= commit_index);
        let membership = replica.consensus.raft.predict_membership(&committed_entries)?;
        let applied_end = replica.machine.as_ref().expect("the plan was checked").get_end();
        let log_end = predict_end(applied_end, replica.consensus.raft.get_unapplied_entries());
        let mut has_omitted_events = false;
        if !plan.is_lossless && (has_missed_recovery || !is_log_on_majority(replica, &membership)) {
            later_entries.clear();
            let end = predict_end(applied_end, committed_entries.iter());
            has_omitted_events = log_end.event_count > end.event_count;
        }
        replica.consensus.state.set_frozen(true);

        let is_retention_due =
            has_omitted_events || replica.consensus.get_detached_entries().next().is_some();
        let rewind = Rewind {
            committed_entries,
            later_entries,
            log_end,
            is_lossless: plan.is_lossless,
            is_forked,
            node_map: (replica.machine.as_ref().filter(|_| replica.shard == CLUSTER_MAP_SHARD))
                .map(|machine| context.choose_recovery_map(machine)),
            epoch: plan.epoch,
            retaining_node: is_retention_due.then_some(context.node),
            seed: replica.rng.random(),
        };
        self.pending = Some(PendingRecovery {
            request,
            rewind: Arc::new(rewind),
            is_retention_due,
            state_sequence: replica.write_state(),
        });
        Ok(())
    }

    /// The request may have been delayed for any time since its fence.
    fn check_recovery_plan(
        &mut self,
        replica: &mut LocalReplica,
        plan: &RecoveryPlan,
        context: &NodeContext,
    ) -> Result<(), String> {
        let (node, shard) = (context.node, replica.shard);
        if self.pending.is_some() {
            Err(format!("node {node} is still writing an earlier recovery of shard {shard}"))
        } else if replica.machine.is_none() || !replica.consensus.state.can_apply() {
            Err(format!("node {node} has no usable state of shard {shard}"))
        } else if replica.consensus.state.get_fence().is_none_or(|fence| fence.epoch != plan.epoch)
        {
            Err(format!("node {node} has no fence of shard {shard} for epoch {}", plan.epoch))
        } else if get_recovery_epoch(context.router.get_highest_term(shard))
            > get_recovery_epoch(plan.highest_term)
        {
            Err(format!("shard {shard} has been recovered since node {node} was chosen"))
        } else if replica.consensus.state.get_cleanup_mut().is_some_and(|it| it.has_successor()) {
            Err(format!("shard {shard} needs no recovery: its leader rebuilds node {node}"))
        } else {
            Ok(())
        }
    }

    /// Returns what a recovery from this replica would start from, if the shard may need one.
    pub fn get_log_end(&self, replica: &LocalReplica) -> Option<LogEnd> {
        let is_needed = replica.consensus.get_leader_node().is_none() || is_rewound(replica);
        let is_recovery_pending = self.pending.is_some();
        if !replica.consensus.state.can_apply() && !is_recovery_pending || !is_needed {
            self.log_end.clear();
            return None;
        }
        let applied_end = replica.machine.as_ref()?.get_end();
        Some(LogEnd {
            replica_id: replica.consensus.raft.get_id(),
            last_entry: replica.consensus.raft.get_log().get_last(),
            last_commit: get_last_commit(replica),
            state: self
                .log_end
                .predict_end(applied_end, replica.consensus.raft.get_unapplied_entries()),
            condition: match replica.consensus.raft.has_gap() {
                true => get_log_condition(replica).max(LogCondition::Incomplete),
                false => get_log_condition(replica),
            },
            vote_floor: (replica.consensus.state)
                .get_vote_floor(replica.consensus.raft.get_promised_position()),
            is_recovery_pending,
        })
    }

    /// Takes the next step of the pending recovery. No file job may be running.
    pub fn advance_recovery(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let pending = self.pending.as_ref().expect("a recovery is pending");
        // A start trusts the snapshot only if the WAL ends in an intact record from before it.
        let is_state_durable =
            replica.output.wal.get_durable_sequence(&context.wal) >= pending.state_sequence;
        if !is_state_durable && is_wal_failing(context) {
            self.fail_recovery(replica, "no space left for the WAL", context);
        } else if pending.is_retention_due || cleanup::is_retention_due(replica) {
            // The recovery leaves out what lies beyond a gap or the last known commit.
            cleanup::start_retention(replica, context);
        } else if is_state_durable {
            self.write_recovery_snapshot(replica, context);
        }
    }

    fn write_recovery_snapshot(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let pending = self.pending.as_ref().expect("a recovery is pending");
        let rewind = pending.rewind.clone();
        let last_index = replica
            .consensus
            .raft
            .get_log()
            .get_last()
            .index
            .max(replica.files.snapshot_position.index);
        let last_entry = LogPosition { term: get_first_term(rewind.epoch), index: last_index + 1 };
        let header = replica.prepare_snapshot(
            last_entry,
            Membership::from_voters(vec![replica.consensus.raft.get_id()]),
            context,
        );
        let state = replica.machine.as_ref().expect("the plan was checked").copy_state();
        let (store, shard) = (context.store.clone(), replica.shard);
        let write_state = move || -> Result<SnapshotHeader, StorageError> {
            let mut machine = StateMachine::from_copy(&store, shard, state)?;
            rewind.apply(&mut machine).map_err(io::Error::other)?;
            machine
                .lend_state(|state| write_snapshot(&*store.disk, shard, &header, Some(state)))?;
            Ok(header)
        };
        replica.run_file_job(move || FileOutcome::Recovery(write_state()));
    }

    /// Leaves the replica fenced. Otherwise the recovery could complete hours later, and stop a shard
    /// whose lost nodes have returned.
    pub fn fail_recovery(
        &mut self,
        replica: &mut LocalReplica,
        cause: &str,
        context: &NodeContext,
    ) {
        let Some(pending) = self.pending.take() else { return };
        tracing::warn!(shard = replica.shard, cause, "the recovery has failed");
        replica.output.fail_request(pending.request, create_write_error(context, cause));
        replica.consensus.state.set_frozen(false);
    }

    /// Returns the replica that must replace `replica`.
    pub fn complete_recovery(
        &mut self,
        replica: &mut LocalReplica,
        snapshot: SnapshotHeader,
    ) -> StoredReplica {
        let mut machine = replica.machine.take().expect("recovery started from a state");
        let pending = self.pending.take().expect("a request started the recovery");
        let end = pending.rewind.apply(&mut machine).expect("it was applied to a copy of machine");
        tracing::warn!(shard = replica.shard, ?end, "recovered the shard from this replica alone");
        replica.output.respond(pending.request, Response::ShardRecovered(end));
        StoredReplica {
            state: DurableState::for_first_entry(snapshot.replica, snapshot.last_entry),
            verification: VerificationRecord::for_new_replica(),
            snapshot,
            machine: Some(machine),
            entries: Vec::new(),
            promise: None,
            log_repair: LogRepair::default(),
        }
    }
}

/// Returns the last index that this replica, or one of `commits` in its log, shows committed.
fn find_commit_index(replica: &LocalReplica, commits: &[LogPosition]) -> u64 {
    let log = replica.consensus.raft.get_log();
    let is_held = |commit: &&LogPosition| {
        log.get(commit.index).is_some_and(|stored| stored.entry.position == **commit)
    };
    let indexes = commits.iter().filter(is_held).map(|commit| commit.index);
    indexes.fold(get_last_commit(replica).index, u64::max)
}

/// Whether this voter received its last entry from the leader of its current term, which had synced
/// it. Every later leader needs the vote of one of the two, and so has the entry, which may have
/// been confirmed before this replica could learn of that. With more than three voters, only the survey
/// can show that an entry is on a majority.
fn is_log_on_majority(replica: &LocalReplica, membership: &Membership) -> bool {
    let raft = &replica.consensus.raft;
    raft.get_log().get_last().term == raft.get_term()
        && !raft.may_have_led_term()
        && membership.is_committed_voter(raft.get_id())
        && membership.voters.len() <= 3
}

fn get_last_commit(replica: &LocalReplica) -> LogPosition {
    let entries = replica.consensus.raft.get_unapplied_entries();
    let last_entry =
        entries.take(replica.consensus.raft.get_applicable_count() as usize).next_back();
    last_entry.map_or(replica.consensus.raft.get_applied_position(), |entry| entry.position)
}

/// Whether a peer shard has shown this one to be rewound.
fn is_rewound(replica: &LocalReplica) -> bool {
    let phase = replica.machine.as_ref().map(|machine| machine.ledger.get_recovery_phase());
    matches!(phase, Some(RecoveryPhase::Rewound { .. }))
}

/// Ignores a gap, which a repair may fill.
fn get_log_condition(replica: &LocalReplica) -> LogCondition {
    let state = &replica.consensus.state;
    match state.get_fence().map_or(state.get_validity(), ReplicaValidity::Fenced) {
        ReplicaValidity::Valid => LogCondition::Intact,
        ReplicaValidity::Suspect => LogCondition::Copied,
        ReplicaValidity::Lost => LogCondition::Incomplete,
        ReplicaValidity::Diverged => LogCondition::Diverged,
        ReplicaValidity::Fenced(fence) => fence.condition,
    }
}
