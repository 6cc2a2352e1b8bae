//! A replica's work on the archive. The leader uploads and scrubs. Every replica deletes its own
//! files, each after the log has committed its upload and the replica has read the object back.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_protocol::ShardId;
use bursa_protocol::wire::encode_value;
use bursa_storage::{
    Disk, History, HistoryView, ManifestUpdate, Segment, StorageError, parse_object_name,
    remove_segment, split_segment_or_marker_name,
};
use bytes::Bytes;
use rand::seq::IteratorRandom;

use super::scrub::{JOB_SEGMENTS_MAX, ScrubCursor};
use super::{FileOutcome, ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;
use crate::permits::Permits;
use crate::raft_types::ReplicaId;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// An error that does not recur for this long is no longer reported.
const ERROR_LIFETIME: Duration = Duration::from_secs(10);

const EVICTED_SEGMENTS_MAX: usize = 16;
const SCRUBBED_BYTES_MAX: usize = 1 << 20;
const DAMAGED_OBJECTS_MAX: usize = 64;

#[derive(Default)]
pub struct Archiver {
    /// Indexed by [`Task`].
    tasks: [TaskState; 3],
    /// When the store last failed a request, and how.
    last_outage: Option<(Duration, String)>,
    /// The term and log index of an update that is not applied yet.
    proposal: Option<(u64, u64)>,
    scrub_cursor: ScrubCursor,
    next_recheck: Duration,
    /// Whether the disk was searched for files that the history no longer reads.
    pub has_no_orphans: bool,
    /// Files that were missing at start. Those that turn out to be archived had been evicted.
    pub missing_segments: Vec<u64>,
    /// Segments that were read back, and whose files wait for deletion.
    evicted_segments: Vec<u64>,
    pub damaged_objects: BTreeSet<String>,
}

#[derive(Clone, Copy)]
pub enum Task {
    Upload,
    Evict,
    Scrub,
}

#[derive(Default)]
struct TaskState {
    is_running: bool,
    retry_at: Duration,
    error: Option<String>,
}

pub enum ArchiveOutcome {
    Task { replica: ReplicaId, task: Task, report: TaskReport },
    Copies { number: u64, copies: Vec<Bytes> },
}

#[derive(Default)]
pub struct TaskReport {
    update: Option<ManifestUpdate>,
    verified_segments: Vec<u64>,
    verified_bytes: usize,
    repaired_count: usize,
    errors: Vec<StorageError>,
}

impl Archiver {
    fn get_error(&self, now: Duration) -> Option<&String> {
        let is_recent = |task: &&TaskState| task.is_running || now < task.retry_at + ERROR_LIFETIME;
        let outage = self.last_outage.as_ref().filter(|(time, _)| now < *time + ERROR_LIFETIME / 2);
        let task_error = self.tasks.iter().filter(is_recent).find_map(|task| task.error.as_ref());
        task_error.or(outage.map(|(_, error)| error))
    }

    pub fn record_outage(&mut self, error: &StorageError, now: Duration) {
        self.last_outage = Some((now, error.to_string()));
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
        result.map_err(|error| self.errors.push(error)).is_ok()
    }

    fn is_store_unavailable(&self) -> bool {
        matches!(self.errors.last(), Some(StorageError::StoreUnavailable(_)))
    }
}

impl ShardExecutor {
    pub fn get_archive_error(&self, context: &NodeContext) -> Option<&String> {
        self.archiver.get_error(context.get_time())
    }

    pub(super) fn tick_archiver(&mut self, context: &NodeContext) {
        let Some(machine) = &mut self.machine else { return };
        let archived_count = machine.history.get_manifest().get_archived_count();
        let missing_segments = &mut self.archiver.missing_segments;
        if let Some(last) = missing_segments.extract_if(.., |number| *number < archived_count).max()
        {
            machine.history.release_local_segments(last + 1);
            self.archiver.has_no_orphans = false;
        }
        let (term, applied_index) = (self.raft.get_term(), self.raft.get_applied_index());
        self.archiver
            .proposal
            .take_if(|proposal| proposal.0 != term || proposal.1 <= applied_index);
        if context.archive.is_some()
            && self.archiver.proposal.is_none()
            && machine.history.get_manifest().has_pending_upload()
            && self.get_leader().is_some()
        {
            self.start_task(Task::Upload, &context.limits.uploads, context, |view, report| {
                match view.upload_next() {
                    Ok(update) => report.update = update,
                    Err(error) => report.errors.push(error),
                }
            });
        }
    }

    /// Returns `None` if the replica can delete nothing now. Otherwise returns whether it may have
    /// files that it does not read any more, and the size of those that it does.
    pub fn get_eviction_priority(&self, context: &NodeContext) -> Option<(bool, usize)> {
        let history = &self.machine.as_ref().filter(|_| self.state.is_active())?.history;
        let first_local = history.get_manifest().get_first_local();
        let has_orphans = first_local > 0 && !self.archiver.has_no_orphans;
        let can_evict = (has_orphans || first_local < get_evictable_end(history))
            && self.archiver.can_start(Task::Evict, context.get_time())
            && self.archiver.evicted_segments.is_empty();
        can_evict.then_some((has_orphans, history.get_local_bytes()))
    }

    /// Reads back the oldest local files: the orphans, and about `size_bytes` of the others.
    pub(super) fn start_eviction(&mut self, size_bytes: usize, context: &NodeContext) {
        let (disk, shard) = (context.store.disk.clone(), self.shard);
        let end = self.machine.as_ref().map_or(0, |machine| get_evictable_end(&machine.history));
        self.start_task(Task::Evict, &context.limits.evictions, context, move |view, report| {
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

    /// Returns whether a job was started.
    pub(super) fn start_evicted_deletion(&mut self, context: &NodeContext) -> bool {
        let Some(machine) = &self.machine else { return false };
        let first_local = machine.history.get_manifest().get_first_local();
        let numbers =
            self.archiver.evicted_segments.drain(..).filter(|&number| number < first_local);
        let (shard, numbers) = (self.shard, Vec::from_iter(numbers));
        if numbers.is_empty() {
            return false;
        }
        let disk = context.store.disk.clone();
        self.run_file_job(move || {
            let result =
                numbers.iter().try_for_each(|&number| remove_segment(&*disk, shard, number));
            FileOutcome::Eviction(result.map_err(Into::into))
        });
        true
    }

    /// Checks a damaged object again, or continues the leader's pass over the archive.
    pub(super) fn start_archive_scrub(&mut self, context: &NodeContext) {
        let (now, permits) = (context.get_time(), &context.limits.archive_scrubs);
        let Some(machine) = &self.machine else { return };
        if !self.archiver.can_start(Task::Scrub, now) || permits.try_acquire().is_none() {
            return;
        }
        let manifest = machine.history.get_manifest();
        let end = manifest.get_archived_count().min(manifest.get_segment_count());
        let is_leading = self.is_leading();
        let Archiver { damaged_objects, scrub_cursor, next_recheck, .. } = &mut self.archiver;
        damaged_objects.retain(|name| parse_object_name(name).is_some_and(|number| number < end));
        let mut numbers = Vec::new();
        if now >= *next_recheck {
            *next_recheck = now + 2 * RETRY_DELAY;
            let name = damaged_objects.iter().choose(&mut self.rng);
            numbers.extend(name.and_then(|name| parse_object_name(name)));
        }
        if numbers.is_empty() && is_leading {
            scrub_cursor.start_pass(0..end, &mut self.rng, context);
            // Segments are encoded in about 32 bytes per event.
            let count = SCRUBBED_BYTES_MAX / (32 * context.options.history.segment_length);
            let remaining = std::iter::from_fn(|| scrub_cursor.take_number());
            numbers.extend(remaining.take(count.clamp(1, JOB_SEGMENTS_MAX)).filter(|&n| n < end));
        }
        if !numbers.is_empty() {
            self.start_task(Task::Scrub, permits, context, move |view, report| {
                for number in numbers {
                    if !report.verify_segment(view, number) && report.is_store_unavailable() {
                        break;
                    }
                }
            });
        }
    }

    pub(super) fn fetch_archived_copies(&mut self, segment: Segment, context: &NodeContext) {
        if let Some(archive) = context.archive.clone()
            && let Some(permit) = context.limits.internal_archive_reads.try_acquire()
        {
            self.output.run_job(JobClass::Archive, move || {
                let _permit = permit;
                let copies = archive.find_copies(&segment).unwrap_or_default();
                ShardOutcome::Archive(ArchiveOutcome::Copies {
                    number: segment.info.get_number(),
                    copies,
                })
            });
        }
    }

    fn start_task(
        &mut self,
        task: Task,
        permits: &Permits,
        context: &NodeContext,
        work: impl FnOnce(&HistoryView, &mut TaskReport) + Send + 'static,
    ) {
        if let Some((machine, archive)) = self.machine.as_ref().zip(context.archive.as_ref())
            && self.archiver.can_start(task, context.get_time())
            && let Some(permit) = permits.try_acquire()
        {
            self.archiver.tasks[task as usize].is_running = true;
            let view = machine.history.get_view().with_archive(archive.clone());
            let replica = self.raft.get_id();
            self.output.run_job(JobClass::Archive, move || {
                let (_permit, mut report) = (permit, TaskReport::default());
                work(&view, &mut report);
                ShardOutcome::Archive(ArchiveOutcome::Task { replica, task, report })
            });
        }
    }

    pub(super) fn complete_archive_job(&mut self, outcome: ArchiveOutcome, context: &NodeContext) {
        match outcome {
            ArchiveOutcome::Copies { number, copies } => {
                self.repairer.receive_copies(number, copies)
            }
            ArchiveOutcome::Task { replica, task, report } if replica == self.raft.get_id() => {
                self.complete_task(task, report, context)
            }
            ArchiveOutcome::Task { .. } => {}
        }
    }

    fn complete_task(&mut self, task: Task, report: TaskReport, context: &NodeContext) {
        let TaskReport { update, verified_segments, verified_bytes, repaired_count, errors } =
            report;
        let is_intact = |number| verified_segments.contains(&number);
        self.archiver
            .damaged_objects
            .retain(|name| !parse_object_name(name).is_some_and(is_intact));
        self.output.add_count(|counters| &mut counters.objects_repaired, repaired_count as u64);
        errors.iter().for_each(|error| self.record_read_error(error, context));

        let outage = errors.iter().find(|error| matches!(error, StorageError::StoreUnavailable(_)));
        let state = &mut self.archiver.tasks[task as usize];
        if let Some(error) = outage.filter(|_| state.error.is_none()) {
            tracing::warn!(shard = self.shard, %error, "work on the archive failed and will be retried");
        }
        let delay = if errors.is_empty() { Duration::ZERO } else { RETRY_DELAY };
        let (retry_at, error) = (context.get_time() + delay, outage.map(ToString::to_string));
        *state = TaskState { is_running: false, retry_at, error };

        match task {
            Task::Upload => update.into_iter().for_each(|update| self.propose_update(&update)),
            Task::Scrub => self
                .output
                .add_count(|counters| &mut counters.archive_scrubbed_bytes, verified_bytes as u64),
            Task::Evict => {
                let is_complete = verified_segments.len() < EVICTED_SEGMENTS_MAX;
                self.archiver.has_no_orphans |= is_complete && errors.is_empty();
                if let Some((machine, last)) = self.machine.as_mut().zip(verified_segments.last()) {
                    machine.history.release_local_segments(last + 1);
                }
                let count = verified_segments.len() as u64;
                self.output.add_count(|counters| &mut counters.segments_evicted, count);
                self.archiver.evicted_segments = verified_segments;
            }
        }
    }

    /// A replica that no longer leads drops the update, and the next leader finds the objects.
    fn propose_update(&mut self, update: &ManifestUpdate) {
        let mut data = Vec::new();
        encode_value(update, &mut data);
        if self.get_leader().is_some()
            && let Some(index) = self.raft.propose_manifest_update(data)
        {
            self.archiver.proposal = Some((self.raft.get_term(), index));
        }
    }

    pub(super) fn record_damaged_object(&mut self, object: &str, error: &StorageError) {
        let damaged_objects = &mut self.archiver.damaged_objects;
        if damaged_objects.len() < DAMAGED_OBJECTS_MAX && damaged_objects.insert(object.into()) {
            tracing::error!(shard = self.shard, %error, "the archive needs repair");
        }
    }
}

/// The id index reads a segment first, so that new ids do not come to depend on the archive.
fn get_evictable_end(history: &History) -> u64 {
    let manifest = history.get_manifest();
    manifest
        .get_archived_count()
        .min(manifest.get_segment_count())
        .min(history.get_first_unindexed())
}

/// Returns the orphans on `disk`, and then local segments below `end` of at least `size_bytes`.
fn list_evictable_segments(
    disk: &dyn Disk,
    shard: ShardId,
    view: &HistoryView,
    end: u64,
    mut size_bytes: usize,
) -> Result<Vec<u64>, StorageError> {
    let manifest = view.get_manifest();
    let files = disk.list_files()?;
    let mut numbers: Vec<u64> =
        (files.iter().filter_map(|file| split_segment_or_marker_name(file)))
            .filter(|&(owner, number)| owner == shard && number < manifest.get_first_local())
            .map(|(_, number)| number)
            .collect();
    numbers.sort_unstable();
    numbers.dedup();
    for segment in view.get_local_segments() {
        if size_bytes == 0 || segment.info.get_number() >= end {
            break;
        }
        size_bytes = size_bytes.saturating_sub(segment.get_payload_bytes());
        numbers.push(segment.info.get_number());
    }
    Ok(numbers)
}
