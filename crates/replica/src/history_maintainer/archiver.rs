//! A replica's work on the archive. The leader uploads and scrubs. No replica relies on that, since
//! the leader may reach another copy of the store: each looks for every committed upload in its own,
//! and reads the object back before it deletes its file. Either step uploads what is missing.
//!
//! A replica that finds a damaged object and cannot repair it tells the others, which may have the file.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bursa_protocol::{LOST_SEGMENTS_VERSION, ShardId};
use bursa_storage::{
    Archive, Disk, History, HistoryView, ManifestUpdate, StorageError, parse_object_name,
    split_segment_or_marker_name,
};
use rand::seq::IteratorRandom;

use super::damaged_objects::{DamagedObjects, read_damaged_objects};
use super::output::{MaintenanceAction, MaintenanceOutcome, MaintenanceOutput};
use super::replica_view::{LeaderPhase, ReplicaView};
use super::scrubber::{JOB_SEGMENTS_MAX, ScrubCursor};
use crate::JobClass;
use crate::bulk::Priority;
use crate::context::NodeContext;
use crate::raft_types::ReplicaId;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// An error that does not recur for this long is no longer reported.
const ERROR_LIFETIME: Duration = Duration::from_secs(10);

/// By one job. Another leader has uploaded any further ones.
const UPLOADED_SEGMENTS_MAX: usize = 16;

const EVICTED_SEGMENTS_MAX: usize = 16;
const CONFIRMED_SEGMENTS_MAX: usize = 16;
const SCRUBBED_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Archiver {
    /// Indexed by [`Task`].
    tasks: [TaskState; 5],
    /// When the store last failed a request, and how.
    last_outage: Option<(Duration, String)>,
    /// The term and log index of an update that is not applied yet.
    proposal: Option<(u64, u64)>,
    /// The segments that were not archived when the last upload started.
    backlog_length: u64,
    /// The archived segments below this number were looked for in this node's store, or precede the
    /// replica's start.
    confirmed_end: Option<u64>,
    scrub_cursor: ScrubCursor,
    /// The segment that the store failed to return, and the error. It is tried until it is returned.
    unreadable_segment: Option<(u64, String)>,
    next_recheck: Duration,
    /// Whether the disk was searched for files that the history no longer reads.
    has_no_orphans: bool,
    /// Files that were missing at start. Those that turn out to be archived had been evicted.
    missing_segments: Vec<u64>,
    /// Segments that were read back, and whose files wait for deletion.
    evicted_segments: Vec<u64>,
    pub damaged_objects: DamagedObjects,
    /// Once the replica has left its shard, the archive was found to have its files below this number.
    deletable_end: u64,
}

#[derive(Clone, Copy)]
enum Task {
    Upload,
    Confirm,
    Evict,
    Scrub,
    PrepareDeletion,
}

#[derive(Default)]
struct TaskState {
    is_running: bool,
    retry_at: Duration,
    error: Option<String>,
}

pub struct TaskOutcome {
    replica: ReplicaId,
    archive: Weak<Archive>,
    task: Task,
    report: Box<TaskReport>,
}

#[derive(Default)]
struct TaskReport {
    update: Option<ManifestUpdate>,
    deletable_end: u64,
    confirmed_end: u64,
    verified_segments: Vec<u64>,
    unreadable_segment: Option<(u64, String)>,
    verified_bytes: usize,
    repaired_count: usize,
    errors: Vec<StorageError>,
}

impl Archiver {
    pub fn get_error(&self, now: Duration) -> Option<&String> {
        let is_recent = |task: &&TaskState| task.is_running || now < task.retry_at + ERROR_LIFETIME;
        let outage = self.last_outage.as_ref().filter(|(time, _)| now < *time + ERROR_LIFETIME / 2);
        let task_error = self.tasks.iter().filter(is_recent).find_map(|task| task.error.as_ref());
        let read_error = self.unreadable_segment.as_ref().map(|(_, error)| error);
        task_error.or(read_error).or(outage.map(|(_, error)| error))
    }

    pub fn record_outage(&mut self, error: &StorageError, now: Duration) {
        self.last_outage = Some((now, error.to_string()));
    }

    pub fn record_proposal(&mut self, term: u64, index: u64) {
        self.proposal = Some((term, index));
    }

    pub fn record_missing_segment(&mut self, number: u64) {
        self.missing_segments.push(number);
    }

    pub fn forget_missing_segment(&mut self, number: u64) {
        self.missing_segments.retain(|&missing| missing != number);
    }

    /// Has the next eviction search the disk for files that the history no longer reads.
    pub fn suspect_orphans(&mut self) {
        self.has_no_orphans = false;
    }

    pub fn tick(
        &mut self,
        replica: &mut ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) {
        if context.is_assigned(replica.shard) {
            self.deletable_end = 0;
        }
        let Some(machine) = &mut replica.machine else { return };
        let archived_count = machine.history.get_manifest().get_archived_count();
        let missing_segments = &mut self.missing_segments;
        if let Some(last) = missing_segments.extract_if(.., |number| *number < archived_count).max()
        {
            machine.history.release_local_segments(last + 1);
            self.has_no_orphans = false;
        }
        let (term, applied_index) = (replica.term, replica.applied_index);
        self.proposal.take_if(|proposal| proposal.0 != term || proposal.1 <= applied_index);
        let now_unix_ms = context.now.unix_ms;
        let segment_count = machine.history.get_manifest().get_segment_count();
        self.damaged_objects.segment_end = archived_count.min(segment_count);
        if replica.leader_phase == LeaderPhase::Serving {
            self.damaged_objects.remove_segments(|number| number >= archived_count);
        }
        self.damaged_objects
            .remove_names(|name| machine.history.get_manifest().is_lost_object(name));
        if archived_count > 0 && self.damaged_objects.start_load() {
            let (disk, shard) = (context.store.disk.clone(), replica.shard);
            output.run_job(JobClass::Read, move || {
                MaintenanceOutcome::DamagedObjects(read_damaged_objects(&*disk, shard))
            });
        }
        if context.archive.is_some()
            && self.proposal.is_none()
            && machine.history.get_manifest().has_pending_upload(now_unix_ms)
            && replica.leader_phase == LeaderPhase::Serving
            && self.can_start(Task::Upload, context.get_time())
            && context.limits.bulk_budget.is_available(Priority::High)
        {
            self.charge_uploads(segment_count.saturating_sub(archived_count), context);
            self.start_task(Task::Upload, replica, context, output, move |view, report| match view
                .upload_next(now_unix_ms)
            {
                Ok(update) => report.update = update,
                Err(error) => report.errors.push(error),
            });
        }
        self.start_confirmation(archived_count.min(segment_count), replica, context, output);
    }

    /// Looks for the objects of the segments below `end` that were archived since the last call.
    fn start_confirmation(
        &mut self,
        end: u64,
        replica: &ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) {
        let start = self.confirmed_end.map_or(end, |number| number.min(end));
        self.confirmed_end = Some(start);
        // A missing object that finds no room in the list would not be fetched from a peer.
        if start == end || !self.damaged_objects.has_capacity(CONFIRMED_SEGMENTS_MAX) {
            return;
        }
        self.start_task(Task::Confirm, replica, context, output, move |view, report| {
            for number in (start..end).take(CONFIRMED_SEGMENTS_MAX) {
                if !view.has_archived_objects(number)
                    && !report.verify_segment(view, number)
                    && report.is_store_unavailable()
                {
                    break;
                }
                report.confirmed_end = number + 1;
            }
        });
    }

    pub fn get_eviction_priority(&self, history: &History, now: Duration) -> Option<(bool, usize)> {
        let first_local = history.get_manifest().get_first_local();
        let has_orphans = first_local > 0 && !self.has_no_orphans;
        let can_evict = (has_orphans || first_local < get_evictable_end(history))
            && self.can_start(Task::Evict, now)
            && self.evicted_segments.is_empty();
        can_evict.then_some((has_orphans, history.get_local_bytes()))
    }

    /// Reads back the oldest local files: the orphans, and about `size_bytes` of the others.
    pub fn start_eviction(
        &mut self,
        size_bytes: usize,
        replica: &ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) {
        let (disk, shard) = (context.store.disk.clone(), replica.shard);
        let end = replica.get_history().map_or(0, get_evictable_end);
        // Before that version, the operator could not end the wait by accepting a loss.
        let version = replica.machine.as_ref().map(|machine| machine.ledger.get_cluster_version());
        let checks_store = version >= Some(LOST_SEGMENTS_VERSION);
        self.start_task(Task::Evict, replica, context, output, move |view, report| {
            let damage = checks_store.then(|| view.check_evicted_history().err()).flatten();
            let end = if damage.is_some() { 0 } else { end };
            report.errors.extend(damage);
            let numbers = match list_evictable_segments(&*disk, shard, view, end, size_bytes) {
                Ok(numbers) => numbers,
                Err(error) => return report.errors.push(error),
            };
            for number in numbers {
                // The local segments must stay consecutive, but an orphan can be passed over.
                let is_orphan = number < view.get_manifest().get_first_local();
                if !report.verify_segment(view, number) && !is_orphan
                    || report.is_store_unavailable()
                    || report.verified_segments.len() == EVICTED_SEGMENTS_MAX
                {
                    break;
                }
            }
        });
    }

    /// Returns whether a replica that has left its shard may delete its segments. If not yet, reads
    /// back further objects. Its successor has not fetched the first `archived_count` segments.
    pub fn prepare_deletion(
        &mut self,
        archived_count: u64,
        replica: &ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) -> bool {
        let remaining = self.deletable_end..archived_count;
        if remaining.is_empty() || context.map.archive.is_none() {
            return true;
        }
        let (disk, shard) = (context.store.disk.clone(), replica.shard);
        let (view, options) =
            (replica.get_history().map(History::get_view), context.options.history);
        let is_handed_over = context.is_archive_handed_over(shard);
        self.start_job(Task::PrepareDeletion, replica, context, output, move |archive, report| {
            let view = view.map(|view| view.with_archive(archive.clone()));
            // The files can be ahead of a state whose log was lost, or can have no state at all.
            let ensure_archived = |number| match &view {
                Some(view) if number < view.get_segment_count() => view.ensure_archived(number),
                _ => archive.ensure_file_archived(&*disk, (shard, number), options),
            };
            let result = list_segment_files(&*disk, shard, remaining.clone()).and_then(|numbers| {
                if !is_handed_over && !numbers.is_empty() {
                    return Ok(());
                }
                for &number in numbers.iter().take(EVICTED_SEGMENTS_MAX) {
                    report.repaired_count += usize::from(ensure_archived(number)?);
                    report.deletable_end = number + 1;
                }
                report.deletable_end = *numbers.get(EVICTED_SEGMENTS_MAX).unwrap_or(&remaining.end);
                Ok(())
            });
            report.errors.extend(result.err());
        });
        false
    }

    /// Returns the segments whose files can be deleted now.
    pub fn take_evicted_segments(&mut self, history: &History) -> Vec<u64> {
        let first_local = history.get_manifest().get_first_local();
        self.evicted_segments.drain(..).filter(|&number| number < first_local).collect()
    }

    /// Checks an unreadable or damaged object again, or continues the leader's pass over the archive.
    pub fn start_scrub(
        &mut self,
        replica: &mut ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) {
        let (now, permits) = (context.get_time(), &context.limits.archive_scrubs);
        let Some(history) = replica.get_history() else { return };
        if !self.can_start(Task::Scrub, now) || permits.try_acquire().is_none() {
            return;
        }
        let manifest = history.get_manifest();
        let end = manifest.get_archived_count().min(manifest.get_segment_count());
        let Self { damaged_objects, unreadable_segment, scrub_cursor, next_recheck, .. } = self;
        damaged_objects.segment_end = end;
        unreadable_segment.take_if(|(number, _)| *number >= end);
        let mut numbers = Vec::from_iter(unreadable_segment.as_ref().map(|(number, _)| *number));
        if now >= *next_recheck {
            *next_recheck = now + 2 * RETRY_DELAY;
            let name = damaged_objects.get_names().choose(replica.rng);
            numbers.extend(name.and_then(|name| parse_object_name(name)));
        }
        if numbers.is_empty() && replica.leader_phase != LeaderPhase::NotLeading {
            scrub_cursor.start_pass(0..end, replica.rng, context);
            let count = SCRUBBED_BYTES_MAX / estimate_segment_bytes(context);
            let remaining = std::iter::from_fn(|| scrub_cursor.take_number());
            numbers.extend(remaining.take(count.clamp(1, JOB_SEGMENTS_MAX)).filter(|&n| n < end));
        }
        if !numbers.is_empty() {
            self.start_task(Task::Scrub, replica, context, output, move |view, report| {
                for number in numbers {
                    if !report.verify_segment(view, number) && report.is_store_unavailable() {
                        break;
                    }
                }
            });
        }
    }

    fn start_task(
        &mut self,
        task: Task,
        replica: &ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
        work: impl FnOnce(&HistoryView, &mut TaskReport) + Send + 'static,
    ) {
        if let Some(view) = replica.get_history().map(History::get_view) {
            self.start_job(task, replica, context, output, move |archive, report| {
                work(&view.with_archive(archive), report)
            });
        }
    }

    fn start_job(
        &mut self,
        task: Task,
        replica: &ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
        work: impl FnOnce(Arc<Archive>, &mut TaskReport) + Send + 'static,
    ) {
        let permits = match task {
            Task::Upload => &context.limits.uploads,
            Task::Confirm => &context.limits.internal_archive_reads,
            Task::Evict | Task::PrepareDeletion => &context.limits.evictions,
            Task::Scrub => &context.limits.archive_scrubs,
        };
        if let Some(archive) = &context.archive
            && self.can_start(task, context.get_time())
            && let Some(permit) = permits.try_acquire()
        {
            self.tasks[task as usize].is_running = true;
            let job_archive = archive.clone();
            let (replica, archive) = (replica.id, Arc::downgrade(archive));
            output.run_job(JobClass::Archive, move || {
                let (_permit, mut report) = (permit, Box::<TaskReport>::default());
                work(job_archive, &mut report);
                MaintenanceOutcome::ArchiveTask(TaskOutcome { replica, archive, task, report })
            });
        }
    }

    /// Returns the task's read errors.
    pub fn complete_task(
        &mut self,
        outcome: TaskOutcome,
        replica: &mut ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) -> Vec<StorageError> {
        if outcome.replica != replica.id {
            return Vec::new();
        }
        let (task, report) = (outcome.task, *outcome.report);
        // What was written to a former archive, or read from it, proves nothing now.
        if context.archive.as_ref().map(Arc::as_ptr) != Some(outcome.archive.as_ptr()) {
            self.tasks[task as usize] = TaskState::default();
            return Vec::new();
        }
        // A scrub starts with the unreadable segment.
        if matches!(task, Task::Scrub) || report.unreadable_segment.is_some() {
            self.unreadable_segment = report.unreadable_segment;
        }
        let TaskReport {
            update,
            verified_segments,
            verified_bytes,
            repaired_count,
            errors,
            deletable_end,
            confirmed_end,
            ..
        } = report;
        if self.damaged_objects.remove_segments(|number| verified_segments.contains(&number)) {
            self.next_recheck = Duration::ZERO;
        }
        for error in &errors {
            if let StorageError::DamagedObject { object, .. } = error {
                output.push(MaintenanceAction::AnnounceDamagedObject(object.clone()));
            }
        }
        output.add_count(|counters| &mut counters.objects_repaired, repaired_count as u64);

        let outage = errors.iter().find(|error| matches!(error, StorageError::StoreUnavailable(_)));
        let state = &mut self.tasks[task as usize];
        if let Some(error) = outage.filter(|_| state.error.is_none()) {
            tracing::warn!(shard = replica.shard, %error, "work on the archive failed and will be retried");
        }
        let delay = if errors.is_empty() { Duration::ZERO } else { RETRY_DELAY };
        let (retry_at, error) = (context.get_time() + delay, outage.map(ToString::to_string));
        *state = TaskState { is_running: false, retry_at, error };

        match task {
            Task::Upload => update
                .into_iter()
                .for_each(|update| output.push(MaintenanceAction::ProposeUpdate(update))),
            Task::Confirm => self.confirmed_end = self.confirmed_end.max(Some(confirmed_end)),
            Task::Scrub => output
                .add_count(|counters| &mut counters.archive_scrubbed_bytes, verified_bytes as u64),
            Task::PrepareDeletion => self.deletable_end = self.deletable_end.max(deletable_end),
            Task::Evict => {
                let is_complete = verified_segments.len() < EVICTED_SEGMENTS_MAX;
                self.has_no_orphans |= is_complete && errors.is_empty();
                if let Some((history, last)) =
                    replica.get_history_mut().zip(verified_segments.last())
                {
                    history.release_local_segments(last + 1);
                }
                let count = verified_segments.len() as u64;
                output.add_count(|counters| &mut counters.segments_evicted, count);
                self.evicted_segments = verified_segments;
            }
        }
        errors
    }

    /// Charges what the backlog has shrunk by, so that uploads always keep up with the shard.
    fn charge_uploads(&mut self, backlog_length: u64, context: &NodeContext) {
        let previous_length = std::mem::replace(&mut self.backlog_length, backlog_length);
        let segment_count = previous_length.saturating_sub(backlog_length) as usize;
        context.limits.bulk_budget.charge_bytes(
            segment_count.min(UPLOADED_SEGMENTS_MAX) * estimate_segment_bytes(context),
        );
    }

    fn can_start(&self, task: Task, now: Duration) -> bool {
        let state = &self.tasks[task as usize];
        !state.is_running && now >= state.retry_at
    }
}

impl TaskReport {
    /// Returns whether the objects of segment `number` are intact.
    fn verify_segment(&mut self, view: &HistoryView, number: u64) -> bool {
        let result = view.verify_archived(number).map(|(byte_count, repaired_objects)| {
            self.verified_segments.push(number);
            self.verified_bytes += byte_count;
            self.repaired_count += repaired_objects.len();
        });
        if let Err(error @ StorageError::StoreUnavailable(_)) = &result {
            self.unreadable_segment = Some((number, error.to_string()));
        }
        result.map_err(|error| self.errors.push(error)).is_ok()
    }

    fn is_store_unavailable(&self) -> bool {
        matches!(self.errors.last(), Some(StorageError::StoreUnavailable(_)))
    }
}

/// Segments are encoded in about 32 bytes per event.
fn estimate_segment_bytes(context: &NodeContext) -> usize {
    32 * context.options.history.segment_length
}

/// The indexes read a segment first, so that new ids and recent statements do not come to depend on
/// the archive.
fn get_evictable_end(history: &History) -> u64 {
    let manifest = history.get_manifest();
    manifest
        .get_archived_count()
        .min(manifest.get_segment_count())
        .min(history.get_first_unindexed())
        .min(history.get_first_statement_input())
}

/// Returns the orphans on `disk`, and then local segments below `end` of at least `size_bytes`.
fn list_evictable_segments(
    disk: &dyn Disk,
    shard: ShardId,
    view: &HistoryView,
    end: u64,
    mut size_bytes: usize,
) -> Result<Vec<u64>, StorageError> {
    let mut numbers = list_segment_files(disk, shard, 0..view.get_manifest().get_first_local())?;
    for segment in view.get_local_segments() {
        if size_bytes == 0 || segment.info.get_number() >= end {
            break;
        }
        size_bytes = size_bytes.saturating_sub(segment.get_payload_bytes());
        numbers.push(segment.info.get_number());
    }
    Ok(numbers)
}

/// Returns, in order, those of `range` for which `disk` has a segment or its damage marker.
fn list_segment_files(
    disk: &dyn Disk,
    shard: ShardId,
    range: Range<u64>,
) -> Result<Vec<u64>, StorageError> {
    let files = disk.list_files()?;
    let mut numbers: Vec<u64> =
        (files.iter().filter_map(|file| split_segment_or_marker_name(file)))
            .filter(|(owner, number)| *owner == shard && range.contains(number))
            .map(|(_, number)| number)
            .collect();
    numbers.sort_unstable();
    numbers.dedup();
    Ok(numbers)
}
