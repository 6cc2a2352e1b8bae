//! On the operator's request, restarts a shard from this replica alone, in a new recovery epoch.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bursa_ledger::{Ledger, PlantedBug, RequestId, is_planted};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, HistoryPoint, LogCondition, LogEnd, REPLICA_COUNT,
    RecoveryPhase, RecoveryPlan, Response, Time,
};
use rand::Rng;

use super::{FileOutcome, ShardExecutor, StoredReplica};
use crate::consensus_replica::LogRepair;
use crate::context::NodeContext;
use crate::raft_types::{
    EntryKind, LogPosition, Membership, draw_recovery_epoch_start, get_recovery_epoch,
    get_superseding_map_version,
};
use crate::recovery::StateLossEvidence;
use crate::snapshot::SnapshotHeader;
use crate::wal_record::{DurableState, ReplicaValidity};
use crate::wal_writer::RecordSequence;

/// A recovery advances the shard's time by a random step in this range. While timestamps stand still,
/// its events could otherwise equal lost ones, and a replica would discard their entries.
const TIME_STEP_MS: RangeInclusive<u64> = 1..=64;

/// A recovery whose snapshot is not durable yet. A crash before that leaves no trace of it, and
/// after a later crash the node completes it at its start.
#[derive(Clone, Copy)]
pub struct PendingRecovery {
    request: Option<RequestId>,
    /// The first term of the new recovery epoch.
    term: u64,
    /// The end of the history that it continues.
    end: HistoryPoint,
    /// The log has events beyond `end`, which may have been committed and are not retained yet.
    pub has_omitted_events: bool,
    /// The state record that must be durable before the snapshot is written.
    state_sequence: RecordSequence,
}

impl ShardExecutor {
    /// Makes this replica the shard's only voter. It leaves out the entries that may be in its log
    /// alone, since a later leader may have cancelled or rejected their transfers.
    pub(super) fn request_recovery(
        &mut self,
        request: Option<RequestId>,
        plan: &RecoveryPlan,
        context: &NodeContext,
    ) -> Result<(), String> {
        self.check_recovery_plan(plan, context)?;
        let highest_term = plan.highest_term.max(self.consensus.raft.get_term());
        // A later recovery epoch may have branched from this log at any index, even a committed one.
        let has_missed_recovery = get_recovery_epoch(highest_term)
            > self.consensus.get_recovery_epoch()
            && !is_planted(PlantedBug::MissedRecoveryIgnored);
        let is_forked = plan.is_forked || has_missed_recovery || self.consensus.state.is_diverged();
        self.consensus.state.stop_for_recovery();
        self.update_leadership(context);
        self.snapshot_receiver = None;

        let commit_index = self.find_commit_index(&plan.commits);
        self.apply_log_through(commit_index)?;
        let machine = self.machine.as_ref().expect("the plan was checked");
        let (mut intact_end, intact_account_count) =
            (machine.get_end(), machine.ledger.get_summary().account_count);
        let was_reconciling = machine.ledger.get_recovery_phase().is_reconciling();
        if plan.is_lossless || self.is_log_on_majority(highest_term) {
            self.apply_log_through(u64::MAX)?;
        }
        let log_end = self.predict_log_end().expect("the plan was checked");

        let map = self.get_map(context).clone();
        let machine = self.machine.as_mut().expect("the plan was checked");
        let (end, plan_time) = (machine.get_end(), Time { unix_ms: plan.unix_ms, ..context.now });
        if is_planted(PlantedBug::ReportAtLogEnd) {
            intact_end = log_end;
        }
        if was_reconciling {
            machine.ledger.revert_reopening();
        }
        machine.ledger.advance_time(self.rng.random_range(TIME_STEP_MS));
        machine.ledger.mark_recovered(Some(intact_end).filter(|_| !is_forked));
        match plan.is_lossless {
            true => machine.ledger.require_second_voter(),
            false => machine.ledger.remove_uncertain_external_ids(intact_account_count),
        }
        if self.shard == CLUSTER_MAP_SHARD {
            // An unreachable node may hold a map that this replica never saw. The jump keeps
            // that map from sharing a version with, or replacing, the maps that follow.
            let version = draw_recovery_epoch_start(map.version, plan_time, &mut self.rng);
            machine.map = Some(Arc::new(ClusterMap { version, ..ClusterMap::clone(&map) }));
        }
        let term = draw_recovery_epoch_start(highest_term, plan_time, &mut self.rng);
        let has_omitted_events = log_end.event_count > end.event_count;
        let state_sequence = self.write_state();
        self.files.recovery_request =
            Some(PendingRecovery { request, term, end, has_omitted_events, state_sequence });
        Ok(())
    }

    /// The request may have been delayed for any time since its plan was made.
    fn check_recovery_plan(
        &self,
        plan: &RecoveryPlan,
        context: &NodeContext,
    ) -> Result<(), String> {
        let (node, shard) = (context.node, self.shard);
        if self.machine.is_none() || !self.consensus.state.can_apply() {
            Err(format!("node {node} has no usable state of shard {shard}"))
        } else if get_recovery_epoch(context.router.get_highest_term(shard))
            > get_recovery_epoch(plan.highest_term)
        {
            Err(format!("shard {shard} has been recovered since node {node} was chosen"))
        } else if self.is_rewound() {
            Ok(())
        } else if let Some(leader) = self.consensus.get_leader_node() {
            Err(format!("shard {shard} needs no recovery: node {leader} leads it"))
        } else if self.consensus.raft.get_log().get_last() != plan.last_entry {
            Err(format!("the log of shard {shard} on node {node} has changed since it was chosen"))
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

    /// Whether this voter received its last entry from the leader of `highest_term`. The two are a
    /// majority, so the entry may have been confirmed before this replica could learn of that.
    fn is_log_on_majority(&self, highest_term: u64) -> bool {
        let raft = &self.consensus.raft;
        let (id, membership) = (raft.get_id(), raft.get_membership());
        raft.get_log().get_last().term == highest_term
            && !raft.may_have_led_term()
            && membership.is_committed_voter(id)
            && membership.voters.len() <= REPLICA_COUNT
    }

    fn get_last_commit(&self) -> LogPosition {
        let entries = self.consensus.raft.get_unapplied_entries();
        let last_entry = entries.take(self.consensus.raft.get_applicable_count() as usize).last();
        last_entry.map_or(self.consensus.raft.get_applied_position(), |entry| entry.position)
    }

    fn apply_log_through(&mut self, last_index: u64) -> Result<(), String> {
        let entries = self.consensus.raft.get_unapplied_entries();
        let entries = entries.take_while(|entry| entry.position.index <= last_index);
        Vec::from_iter(entries.cloned()).iter().try_for_each(|entry| self.apply_entry(entry))
    }

    /// Ends a replica of `epoch`. The leader of the map's shard instead supersedes that epoch's map,
    /// which any node may have adopted.
    pub fn handle_refused_epoch(&mut self, epoch: u64, context: &NodeContext) {
        if epoch == self.consensus.get_recovery_epoch() {
            self.is_refused_clone = true;
            self.record_evidence(StateLossEvidence::RecoveredClone, context);
        } else if self.shard == CLUSTER_MAP_SHARD {
            self.run_pipeline(context, |pipeline, context| {
                pipeline.raise_map_version(get_superseding_map_version(epoch), context)
            });
        }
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
    pub(super) fn get_log_end(&self, context: &NodeContext) -> Option<LogEnd> {
        let is_needed = self.consensus.get_leader_node().is_none() || self.is_rewound();
        if !self.consensus.state.can_apply() || !is_needed {
            return None;
        }
        Some(LogEnd {
            replica_id: self.consensus.raft.get_id(),
            last_entry: self.consensus.raft.get_log().get_last(),
            last_commit: self.get_last_commit(),
            state: self.predict_log_end()?,
            condition: match self.consensus.state.get_validity() {
                _ if self.consensus.raft.has_gap() => LogCondition::Incomplete,
                ReplicaValidity::Valid => LogCondition::Intact,
                ReplicaValidity::Suspect => LogCondition::Copied,
                ReplicaValidity::Lost | ReplicaValidity::Diverged => LogCondition::Incomplete,
            },
            vote_floor: (self.consensus.state)
                .get_vote_floor(self.consensus.raft.get_promised_position()),
            observed_unix_ms: context.now.unix_ms,
        })
    }

    /// Returns the end of the history after every entry of the log.
    fn predict_log_end(&self) -> Option<HistoryPoint> {
        let entries = self.consensus.raft.get_unapplied_entries();
        let entries = entries.filter(|entry| entry.kind == EntryKind::Ledger);
        let applied_end = self.machine.as_ref()?.get_end();
        Some(entries.fold(applied_end, |end, entry| Ledger::predict_end(end, &entry.data)))
    }

    pub(super) fn start_recovery(&mut self, pending: PendingRecovery, context: &NodeContext) {
        // A start trusts the snapshot only if the WAL ends in an intact record from before it.
        if self.output.wal.get_durable_sequence(&context.wal) < pending.state_sequence {
            return;
        }
        let last_index =
            self.consensus.raft.get_log().get_last().index.max(self.files.snapshot_position.index);
        let last_entry = LogPosition { term: pending.term, index: last_index + 1 };
        let header = self.prepare_snapshot(
            last_entry,
            Membership::from_voters(vec![self.consensus.raft.get_id()]),
            context,
        );
        self.write_own_snapshot(header, FileOutcome::Recovery, context);
    }

    pub(super) fn complete_recovery(&mut self, snapshot: SnapshotHeader, context: &NodeContext) {
        let machine = self.machine.take().expect("recovery started from a state");
        let PendingRecovery { request, end, .. } =
            self.files.recovery_request.expect("a request started the recovery");
        tracing::warn!(shard = self.shard, ?end, "recovered the shard from this replica alone");
        if let Some(request) = request {
            self.output.respond(request, Response::ShardRecovered(end));
        }
        let stored = StoredReplica {
            state: DurableState::for_first_entry(snapshot.replica, snapshot.last_entry),
            snapshot,
            machine: Some(machine),
            entries: Vec::new(),
            promise: None,
            log_repair: LogRepair::default(),
        };
        let accepted_loss = std::mem::take(&mut self.accepted_loss).accept_queried_tails();
        self.replace_replica(stored, context);
        self.accepted_loss = accepted_loss;
        // A later recovery may have completed while this one waited for the disk.
        self.check_recovery_epoch(context.router.get_highest_term(self.shard), context);
        self.start(context);
    }
}
