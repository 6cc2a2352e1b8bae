//! The index of all ids that are not ordered. Every replica derives its own from the segments.
//!
//! It changes only through jobs, one at a time, each of which does a bounded step.

mod flush;
mod job;
mod manifest;
mod merge;
mod run_set;
mod search;

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bursa_protocol::ShardId;

pub use self::job::{IdIndexJob, IdIndexOutcome};
use self::job::{Product, Task};
use self::manifest::{DIGEST_COUNT_MAX, Manifest};
use self::run_set::RunSet;
pub use self::search::MergedView;
use super::run::{IdScrubJob, IdScrubPosition, RunFile};
use crate::StorageError;
use crate::history::key::{IdKey, IdRange, ORDERED_SKEW_MS_MAX};
use crate::history::segment::IndexKind;
use crate::history::{HistoryCache, HistoryView, SegmentInfo};

/// With this many files to remove, saving the manifest goes ahead of other work.
const UNUSED_FILE_COUNT_MAX: usize = 16;

/// Each class of ids has its own runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum IdClass {
    /// Ids without a plausible time, and those that were settled long after their time. A version 7
    /// id from a right clock is outside their range, so it needs no lookup.
    Main,
    /// Ids that were settled long before their time. They are few, and their range holds the ids
    /// to come, so they must not share a run that is too large for a filter.
    Early,
}

pub struct MergedIndex {
    shard: ShardId,
    /// Tells this index's outcomes from those of one that it has replaced.
    identity: Arc<()>,
    is_loaded: bool,
    is_job_running: bool,
    /// In the order of [`IdClass::ALL`].
    sets: [RunSet; 2],
    files: Files,
    /// The manifest on disk lacks a change.
    is_changed: bool,
    /// Of the last segments, for the manifest.
    digests: VecDeque<u32>,
    /// A segment that a job needs is only in the archive.
    needs_archive: bool,
    /// Advances with each job, so that no kind of work starves another.
    turn: usize,
}

/// Every run file that may exist.
struct Files {
    shard: ShardId,
    next_serial: u64,
    all: Vec<Arc<RunFile>>,
}

impl IdClass {
    const ALL: [Self; 2] = [Self::Main, Self::Early];

    /// `key` is not ordered.
    fn classify(key: IdKey, stamp_ms: u64) -> Self {
        if key.has_plausible_time() && key.unix_ms > stamp_ms { Self::Early } else { Self::Main }
    }

    /// Whether a segment whose unordered ids have `range` can have ids of this class.
    fn is_possible(self, range: IdRange) -> bool {
        match self {
            Self::Main => !range.is_empty(),
            Self::Early => range.get_last_ms().is_some_and(|last_ms| last_ms > ORDERED_SKEW_MS_MAX),
        }
    }
}

impl MergedIndex {
    /// Returns an index that has yet to load its manifest. Until then, all segments are a gap.
    pub fn new(view: &HistoryView, cache: &Arc<HistoryCache>) -> Self {
        let mut sets = IdClass::ALL.map(|class| RunSet::new(class, cache));
        let range = view.get_id_range(IndexKind::UnorderedIds);
        sets.iter_mut().for_each(|set| set.add_gap(0..view.get_segment_count(), range));
        let mut digests = VecDeque::new();
        for digest in view.segments.get_last_digests().rev().take(DIGEST_COUNT_MAX) {
            digests.push_front(digest);
        }
        Self {
            shard: view.shard,
            identity: Arc::default(),
            is_loaded: false,
            is_job_running: false,
            sets,
            files: Files { shard: view.shard, next_serial: 0, all: Vec::new() },
            is_changed: false,
            digests,
            needs_archive: false,
            turn: 0,
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    pub fn add_segment(&mut self, segment: &SegmentInfo) {
        if self.digests.len() == DIGEST_COUNT_MAX {
            self.digests.pop_front();
        }
        self.digests.push_back(segment.digest);
        // A manifest with current digests can be verified without the archive.
        self.is_changed |= !self.files.all.is_empty();
        let range = segment.get_index(IndexKind::UnorderedIds).id_range;
        self.sets.iter_mut().for_each(|set| set.add_gap(segment.number..segment.number + 1, range));
    }

    pub fn get_view(&self) -> MergedView {
        MergedView(self.sets.each_ref().map(|set| set.contents.clone()))
    }

    pub fn plan_scrub(&self, position: IdScrubPosition) -> Option<IdScrubJob> {
        IdScrubJob::plan(self.sets.iter().flat_map(|set| &set.contents.runs), position)
    }

    /// Lets work that has failed be tried again.
    pub fn clear_failures(&mut self) {
        self.sets.iter_mut().for_each(RunSet::clear_failures);
    }

    /// Returns the next job, unless one is outstanding. A merge takes at most `spare_bytes` of disk.
    pub fn take_job(&mut self, view: &HistoryView, spare_bytes: u64) -> Option<IdIndexJob> {
        if self.is_job_running {
            return None;
        }
        let task = if self.is_loaded { self.plan_task(view, spare_bytes)? } else { Task::Load };
        self.is_job_running = true;
        let needs_archive = self.needs_archive && matches!(task, Task::Load | Task::Flush(_));
        Some(IdIndexJob {
            identity: self.identity.clone(),
            view: view.clone(),
            task,
            needs_archive,
        })
    }

    fn plan_task(&mut self, view: &HistoryView, spare_bytes: u64) -> Option<Task> {
        self.sets.iter_mut().for_each(RunSet::review_runs);
        let unused_count =
            self.files.all.iter().filter(|file| Arc::strong_count(file) == 1).count();
        if unused_count < UNUSED_FILE_COUNT_MAX {
            for _ in 0..2 * self.sets.len() {
                self.turn += 1;
                let (set, files) = (&mut self.sets[self.turn / 2 % 2], &mut self.files);
                let task = match self.turn % 2 {
                    0 => set.plan_flush(files, view.get_manifest()),
                    _ => set.plan_merge(files, spare_bytes),
                };
                if task.is_some() {
                    return task;
                }
            }
        }
        (self.is_changed || unused_count > 0).then(|| {
            self.is_changed = false;
            let unused = self.files.all.extract_if(.., |file| Arc::strong_count(file) == 1);
            let unused = unused.map(|file| file.name.clone()).collect();
            Task::Save { manifest: Manifest::new(self, view.get_segment_count()), unused }
        })
    }

    /// Returns the error of a job that failed. Its work is planned again.
    pub fn complete_job(
        &mut self,
        view: &HistoryView,
        outcome: IdIndexOutcome,
    ) -> Result<(), StorageError> {
        if !Arc::ptr_eq(&outcome.identity, &self.identity) {
            return Ok(());
        }
        self.is_job_running = false;
        match outcome.product {
            Product::Loaded(Err(error)) if error.is_archived() && !self.needs_archive => {
                self.needs_archive = true;
            }
            Product::Loaded(result) => self.complete_load(view, result?),
            Product::Flushed(flushed) => {
                let is_archived = flushed.error.as_ref().is_some_and(StorageError::is_archived);
                self.is_changed |= flushed.run.is_some();
                let is_first_miss = is_archived && !mem::replace(&mut self.needs_archive, true);
                let set = &mut self.sets[flushed.class as usize];
                let result = set.complete_flush(flushed);
                if is_first_miss {
                    set.clear_failures();
                    return Ok(());
                }
                self.needs_archive &= self.sets.iter().any(|set| !set.contents.gaps.is_empty());
                return result;
            }
            Product::Merged(class, progress) => {
                self.is_changed |= self.sets[class as usize].complete_merge(progress)?;
            }
            Product::Saved { remaining, result } => {
                self.files.all.extend(remaining.into_iter().map(RunFile::from_name));
                self.is_changed |= result.is_err();
                result?;
            }
        }
        Ok(())
    }

    fn complete_load(&mut self, view: &HistoryView, manifest: Manifest) {
        self.is_loaded = true;
        self.is_changed |= manifest.is_unsaved;
        self.files.next_serial = manifest.next_serial;
        self.needs_archive = false;
        // The stored digests may reach further back than the segments that are described in memory.
        let first_digest = view.get_segment_count() - self.digests.len() as u64;
        if let Some(overlap) = manifest.segment_count.checked_sub(first_digest) {
            let older = manifest.digests.into_iter().rev().skip(overlap as usize);
            for digest in older.take(DIGEST_COUNT_MAX - self.digests.len()) {
                self.digests.push_front(digest);
            }
        }
        let range = view.get_id_range(IndexKind::UnorderedIds);
        for (set, stored) in self.sets.iter_mut().zip(manifest.sets) {
            set.restore(self.shard, stored);
            set.add_gap(manifest.segment_count..view.get_segment_count(), range);
            self.files.all.extend(set.contents.runs.iter().map(|run| run.file.clone()));
        }
    }
}

impl Files {
    fn create_file(&mut self) -> (u64, Arc<RunFile>) {
        self.next_serial += 1;
        let file = RunFile::new(self.shard, self.next_serial - 1);
        self.all.push(file.clone());
        (self.next_serial - 1, file)
    }
}
