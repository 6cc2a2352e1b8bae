//! On the operator's request, restarts a shard from this replica alone, in a new recovery epoch.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{Ledger, PlantedBug, RequestId, is_planted};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, HistoryPoint, LogCondition, LogEnd, NodeId, REPLICA_COUNT, RecoveryPhase,
    RecoveryPlan, RequestError, Response, Time,
};
use bursa_storage::StorageError;
use rand::Rng;

use super::{FileOutcome, ShardExecutor, StoredReplica, TICK_INTERVAL};
use crate::consensus_replica::LogRepair;
use crate::context::NodeContext;
use crate::event_tail::EventTail;
use crate::message::ShardMessage;
use crate::raft_types::{
    EntryKind, LogEntry, LogPosition, Membership, draw_recovery_epoch_start, get_recovery_epoch,
    get_superseding_unix_ms,
};
use crate::recovery::{Containment, RecoveryDecision, Rewind};
use crate::snapshot::{SnapshotHeader, read_snapshot_header, write_snapshot_if};
use crate::state_machine::StateMachine;
use crate::verification::VerificationRecord;
use crate::wal_record::{DurableState, ReplicaValidity};
use crate::wal_writer::RecordSequence;
use crate::write_failures::PERSISTENT_FAILURE_DURATION;

/// A recovery that is pending for longer is aborted once its shard has a leader. Until then, the
/// operator's survey counts for more than a message that may precede it.
const PLAN_VALIDITY_DURATION: Duration = Duration::from_secs(1);

/// A recovery that has outlasted its plan waits this long after its write. A node that was paused
/// has yet to hear from a leader that was elected meanwhile, whose connection attempt can take 1 s
/// to time out. In ticks, since a further pause must not count.
const LEADER_DISCOVERY_TICKS: u32 = 20;

/// A recovery that has changed nothing in memory, and that no peer or client depends on. A crash
/// before its snapshot is written leaves no trace of it, and after a later crash the node completes
/// it at its start.
pub struct PendingRecovery {
    /// The first request and its repetitions, which all get the same answer.
    requests: Vec<RequestId>,
    /// The first term of the new recovery epoch.
    term: u64,
    /// The monotonic time of the first request.
    request_time: Duration,
    /// The latest recovery epoch that the survey or the replica knew of at the request.
    known_epoch: u64,
    rewind: Arc<Rewind>,
    /// It omits entries that may have been committed, and are not retained yet.
    pub is_retention_due: bool,
    /// The state record that must be durable before the snapshot is written.
    state_sequence: RecordSequence,
    /// The highest term that the node had heard a leader announce at the request.
    announced_term: u64,
    /// From when a leader aborts it. Absent for a rewound shard, which has one anyway.
    plan_expiry: Option<Duration>,
    decision: Arc<RecoveryDecision>,
    /// The durable snapshot, and the ticks until the recovery completes unless it is aborted.
    completion: Option<(SnapshotHeader, u32)>,
    /// Present once a leader of an epoch that the survey did not know of has been heard.
    containment_check: Option<ContainmentCheck>,
}

/// Asks a leader whether its history holds every event that the recovery would keep.
struct ContainmentCheck {
    nonce: u64,
    /// Absent during and after the read of `tail`, and if a comparison of events proves nothing.
    next_read: Option<Duration>,
    /// Present once it has been read.
    tail: Option<EventTail>,
    next_query: Duration,
}

impl PendingRecovery {
    /// Has no effect once the snapshot file may have been replaced.
    pub fn record_write_failure(&self, node: NodeId, error: impl Display) {
        self.decision.request_abort(format!(
            "node {node} cannot write its state ({error}); check its disk, and repeat the command"
        ));
    }

    /// Takes a checkpoint that has replaced the snapshot file.
    pub fn record_checkpoint(&self) {
        self.decision.revert_commit();
    }

    /// Takes the recovery's own snapshot, which is durable.
    fn record_snapshot(&mut self, header: SnapshotHeader, now: Duration) {
        let tick_count = if self.is_expired(now) { LEADER_DISCOVERY_TICKS } else { 0 };
        self.completion = Some((header, tick_count));
    }

    pub fn record_tick(&mut self) {
        if let Some((_, remaining_ticks)) = &mut self.completion {
            *remaining_ticks = remaining_ticks.saturating_sub(1);
        }
    }

    /// `tail` is `None` if the read has failed.
    pub fn record_tail(&mut self, nonce: u64, tail: Option<EventTail>, now: Duration) {
        if let Some(check) = self.containment_check.as_mut().filter(|it| it.nonce == nonce) {
            check.tail = tail;
            check.next_read = tail.is_none().then(|| now + TICK_INTERVAL);
        }
    }

    /// Returns a wall clock whose epoch exceeds that of `term`. It advances with the monotonic
    /// time `now`, so that two recoveries that supersede this one are ordered by their surveys.
    fn get_observed_unix_ms(&self, now: Duration) -> u64 {
        let elapsed_ms = now.saturating_sub(self.request_time).as_millis() as u64;
        get_superseding_unix_ms(self.term) + elapsed_ms
    }

    fn is_expired(&self, now: Duration) -> bool {
        self.plan_expiry.is_some_and(|expiry| now >= expiry)
    }

    fn can_complete(&self) -> bool {
        self.decision.get_abort_reason().is_none() || self.decision.is_committed()
    }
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
        if let Some(pending) = &mut self.files.recovery_request {
            pending.requests.extend(request);
            return Ok(());
        }
        self.check_recovery_plan(plan, context)?;
        let plan_expiry = (!self.is_rewound()).then(|| context.get_time() + PLAN_VALIDITY_DURATION);
        let highest_term = plan.highest_term.max(self.consensus.raft.get_term());
        // A later recovery epoch may have branched from this log at any index, even a committed one.
        let has_missed_recovery = get_recovery_epoch(highest_term)
            > self.consensus.get_recovery_epoch()
            && !is_planted(PlantedBug::MissedRecoveryIgnored);
        let is_forked = plan.is_forked || has_missed_recovery || self.consensus.state.is_diverged();
        let commit_index = self.find_commit_index(&plan.commits);
        let (committed_entries, mut later_entries): (Vec<_>, Vec<_>) =
            (self.consensus.raft.get_unapplied_entries().cloned())
                .partition(|entry| entry.position.index <= commit_index);
        let membership = self.consensus.raft.predict_membership(&committed_entries)?;
        let log_end = self.predict_log_end().expect("the plan was checked");
        let mut has_omitted_events = false;
        if !plan.is_lossless && !self.is_log_on_majority(highest_term, &membership) {
            later_entries.clear();
            let end = self.predict_end(committed_entries.iter()).expect("the plan was checked");
            has_omitted_events = log_end.event_count > end.event_count;
        }
        self.consensus.state.stop_for_recovery();
        self.update_leadership(context);
        self.snapshot_receiver = None;

        let rewind = Rewind {
            committed_entries,
            later_entries,
            log_end,
            is_lossless: plan.is_lossless,
            is_forked,
            node_map: (self.shard == CLUSTER_MAP_SHARD).then(|| context.map.clone()),
            plan_time: Time { unix_ms: plan.unix_ms, ..context.now },
            seed: self.rng.random(),
        };
        self.files.recovery_request = Some(PendingRecovery {
            requests: Vec::from_iter(request),
            term: draw_recovery_epoch_start(highest_term, rewind.plan_time, &mut self.rng),
            request_time: context.get_time(),
            known_epoch: get_recovery_epoch(highest_term),
            rewind: Arc::new(rewind),
            is_retention_due: has_omitted_events
                || self.consensus.get_detached_entries().next().is_some(),
            state_sequence: self.write_state(),
            announced_term: context.router.get_highest_term(self.shard),
            plan_expiry,
            decision: Arc::default(),
            completion: None,
            containment_check: None,
        });
        Ok(())
    }

    /// Takes a heartbeat of `leader` in `term`.
    pub(super) fn observe_leader(&mut self, leader: NodeId, term: u64, context: &NodeContext) {
        let Some(pending) = &self.files.recovery_request else { return };
        let (epoch, now) = (get_recovery_epoch(term), context.get_time());
        if epoch < self.consensus.get_recovery_epoch() || !pending.is_expired(now) {
            return;
        }
        // A recovery that was commanded before this one may have started from an older log.
        match pending.known_epoch < epoch && epoch < get_recovery_epoch(pending.term) {
            true => self.advance_containment_check(leader, now),
            false => self.yield_to_leader(leader),
        }
    }

    fn advance_containment_check(&mut self, leader: NodeId, now: Duration) {
        let pending = self.files.recovery_request.as_mut().expect("a recovery is pending");
        let check = pending.containment_check.get_or_insert_with(|| {
            let (raft, log) = (&self.consensus.raft, self.consensus.raft.get_log());
            let indexes = log.get_base().index + 1..=raft.get_applied_index();
            let applied_entries = indexes.filter_map(|index| Some(&log.get(index)?.entry));
            let machine = self.machine.as_ref().expect("the plan was checked");
            let next_read =
                pending.rewind.is_covered_by_last_event(machine, applied_entries).then_some(now);
            ContainmentCheck { nonce: self.rng.random(), next_read, tail: None, next_query: now }
        });
        let nonce = check.nonce;
        if check.next_read.take_if(|time| now >= *time).is_some() {
            let Rewind { committed_entries, later_entries, .. } = &*pending.rewind;
            let entries = [&committed_entries[..], later_entries].concat();
            self.run_tail_read(nonce, entries);
        } else if let Some(tail) = check.tail.filter(|_| now >= check.next_query) {
            check.next_query = now + TICK_INTERVAL;
            self.output.send(leader, ShardMessage::ContainmentQuery { nonce, tail });
        }
    }

    /// A recovery gains nothing over a history that holds all that it would keep.
    pub(super) fn complete_containment_check(
        &self,
        leader: NodeId,
        nonce: u64,
        containment: Containment,
    ) {
        let pending = self.files.recovery_request.as_ref();
        let check = pending.and_then(|it| it.containment_check.as_ref());
        if containment == Containment::Contained && check.is_some_and(|it| it.nonce == nonce) {
            self.yield_to_leader(leader);
        }
    }

    fn yield_to_leader(&self, leader: NodeId) {
        let pending = self.files.recovery_request.as_ref().expect("a recovery is pending");
        let reason = format!("node {leader} has led it since the request");
        // No checkpoint may precede the former snapshot, since the WAL may lack the entries between.
        match self.is_snapshot_ahead() {
            true => pending.decision.request_abort(reason),
            false => pending.decision.force_abort(reason),
        }
    }

    /// A leader sends no heartbeat to a replica that it has replaced.
    pub(super) fn observe_announced_leader(&mut self, context: &NodeContext) {
        let Some(pending) = &self.files.recovery_request else { return };
        let leader = context.router.get_leader(self.shard);
        if leader.term > pending.announced_term {
            self.observe_leader(leader.node, leader.term, context);
        }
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
            .max(self.consensus.get_recovery_epoch())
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
    fn is_log_on_majority(&self, highest_term: u64, membership: &Membership) -> bool {
        let raft = &self.consensus.raft;
        raft.get_log().get_last().term == highest_term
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
    pub(super) fn get_log_end(&self, context: &NodeContext) -> Option<LogEnd> {
        let is_needed = self.consensus.get_leader_node().is_none() || self.is_rewound();
        let pending = self.files.recovery_request.as_ref();
        if !self.consensus.state.can_apply() && pending.is_none() || !is_needed {
            return None;
        }
        let live_pending = pending.filter(|it| it.can_complete());
        Some(LogEnd {
            replica_id: self.consensus.raft.get_id(),
            last_entry: self.consensus.raft.get_log().get_last(),
            last_commit: self.get_last_commit(),
            state: self.predict_log_end()?,
            condition: match self.consensus.state.get_validity() {
                _ if self.consensus.raft.has_gap() => LogCondition::Incomplete,
                // `resume-shard` must not take the answer to such a recovery for its own.
                _ if pending.is_some_and(|it| !it.rewind.is_lossless) => LogCondition::Incomplete,
                ReplicaValidity::Valid => LogCondition::Intact,
                ReplicaValidity::Suspect => LogCondition::Copied,
                ReplicaValidity::Lost | ReplicaValidity::Diverged => LogCondition::Incomplete,
            },
            vote_floor: match live_pending.is_some() {
                true => Some(LogEnd::PENDING_RECOVERY_FLOOR),
                false => (self.consensus.state)
                    .get_vote_floor(self.consensus.raft.get_promised_position()),
            },
            observed_unix_ms: live_pending
                .map_or(context.now.unix_ms, |it| it.get_observed_unix_ms(context.get_time())),
        })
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
        if !is_state_durable
            && context.wal.is_out_of_space
            && context.wal.get_busy_duration(context.get_time()) >= PERSISTENT_FAILURE_DURATION
        {
            pending.record_write_failure(context.node, "no space left for the WAL");
        }
        if let Some(reason) = pending.decision.get_abort_reason() {
            match pending.decision.is_committed() {
                true => self.write_checkpoint(context),
                false => self.abort_recovery(&reason, context),
            }
        } else if let Some((snapshot, remaining_ticks)) = &pending.completion {
            if *remaining_ticks == 0 {
                self.complete_recovery(snapshot.clone(), context);
            }
        } else if !self.start_retention(context) && is_state_durable {
            self.write_recovery_snapshot(context);
        }
    }

    fn write_recovery_snapshot(&mut self, context: &NodeContext) {
        let pending = self.files.recovery_request.as_ref().expect("a recovery is pending");
        let (rewind, decision) = (pending.rewind.clone(), pending.decision.clone());
        let last_index =
            self.consensus.raft.get_log().get_last().index.max(self.files.snapshot_position.index);
        let last_entry = LogPosition { term: pending.term, index: last_index + 1 };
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
            let (disk, is_confirmed) = (&*store.disk, || decision.request_commit());
            write_snapshot_if(disk, shard, &header, encode_state, is_confirmed).inspect_err(
                |_| {
                    // The error may also be that of the directory's sync, which follows the rename.
                    if read_snapshot_header(disk, shard).is_ok_and(|it| it.last_entry != last_entry)
                    {
                        decision.revert_commit();
                    }
                },
            )?;
            Ok(header)
        };
        self.run_file_job(move || FileOutcome::Recovery(write_state()));
    }

    /// Returns the replica to what it did before the request.
    fn abort_recovery(&mut self, reason: &str, context: &NodeContext) {
        let pending = self.files.recovery_request.take().expect("a recovery is pending");
        tracing::warn!(shard = self.shard, reason, "aborted the recovery");
        for request in pending.requests {
            let message = format!("shard {} was not recovered: {reason}", self.shard);
            self.output.fail_request(request, RequestError::Invalid(message));
        }
        self.consensus.raft.step_down();
        self.consensus.state.abort_recovery();
        self.update_leadership(context);
        self.write_state();
    }

    pub(super) fn complete_recovery_write(
        &mut self,
        header: SnapshotHeader,
        context: &NodeContext,
    ) {
        let pending = self.files.recovery_request.as_mut().expect("a recovery is pending");
        pending.record_snapshot(header, context.get_time());
        self.advance_recovery(context);
    }

    fn complete_recovery(&mut self, snapshot: SnapshotHeader, context: &NodeContext) {
        let mut machine = self.machine.take().expect("recovery started from a state");
        let pending = self.files.recovery_request.take().expect("a request started the recovery");
        let end = pending.rewind.apply(&mut machine).expect("it was applied to a copy of machine");
        tracing::warn!(shard = self.shard, ?end, "recovered the shard from this replica alone");
        for request in pending.requests {
            self.output.respond(request, Response::ShardRecovered(end));
        }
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
        // A later recovery may have completed while this one waited for the disk.
        self.check_recovery_epoch(context.router.get_highest_term(self.shard), context);
        self.start(context);
    }
}
