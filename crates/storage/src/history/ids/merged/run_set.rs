//! The runs of one class of ids, and the choice of what to flush, merge and filter next.
//!
//! A run is merged with all smaller ones once they are about as large, so a set of `n` segments has
//! about `log2(n) / 2` runs. Filters go to the smallest runs first. If the largest has none, it is
//! also rewritten before the others outgrow theirs, which keeps a lookup at one page read.

use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::ShardId;

use super::flush::{Flush, Flushed};
use super::job::Task;
use super::manifest::StoredSet;
use super::merge::{Merge, Progress, get_segments};
use super::{Files, IdClass};
use crate::StorageError;
use crate::history::cache::Demand;
use crate::history::ids::filter::Filter;
use crate::history::ids::run::{Run, RunFile, SEGMENT_COUNT_MAX};
use crate::history::key::IdRange;
use crate::history::{HistoryCache, SegmentManifest};

/// A run is never rewritten to absorb less than this fraction of its size. That bounds the write
/// amplification, at about the point where a second page read per lookup is cheaper.
const REWRITE_RATIO_MAX: u64 = 256;

pub struct RunSet {
    class: IdClass,
    cache: Arc<HistoryCache>,
    demand: Demand,
    pub contents: Arc<Contents>,
    /// Those that wait for their next step. Their inputs stay in `contents` until they finish.
    merges: Vec<Merge>,
    has_merge_failed: bool,
}

/// What a lookup searches.
#[derive(Clone, Default)]
pub struct Contents {
    /// The largest first.
    pub runs: Vec<Run>,
    pub gaps: Vec<Gap>,
}

/// Segments that are still to be flushed.
#[derive(Clone)]
pub struct Gap {
    pub segments: Range<u64>,
    /// Its intact pages answer for the segments until they are flushed again.
    pub damaged_run: Option<Run>,
    /// A flush found its only segment damaged, on the disk or in the archive.
    pub is_damaged: bool,
    has_failed: bool,
}

impl RunSet {
    pub fn new(class: IdClass, cache: &Arc<HistoryCache>) -> Self {
        Self {
            class,
            cache: cache.clone(),
            demand: Demand::new(cache.clone()),
            contents: Arc::default(),
            merges: Vec::new(),
            has_merge_failed: false,
        }
    }

    pub fn restore(&mut self, shard: ShardId, StoredSet { runs, gaps }: StoredSet) {
        let runs = runs.into_iter().map(|info| Run {
            file: RunFile::new(shard, info.shape.serial),
            info,
            filter: None,
        });
        let gaps = gaps.into_iter().map(Gap::new).collect();
        self.contents = Arc::new(Contents { runs: runs.collect(), gaps });
        self.update_runs(|_| {});
    }

    /// Adds `segments`, whose unordered ids are in `range`.
    pub fn add_gap(&mut self, segments: Range<u64>, range: IdRange) {
        if segments.is_empty() || !self.class.is_possible(range) {
            return;
        }
        let gaps = &mut Arc::make_mut(&mut self.contents).gaps;
        let precedes = |gap: &&mut Gap| {
            gap.segments.end == segments.start && gap.is_joinable() && !gap.has_failed
        };
        match gaps.iter_mut().find(precedes) {
            Some(gap) => gap.segments.end = segments.end,
            None => gaps.push(Gap::new(segments)),
        }
    }

    pub fn clear_failures(&mut self) {
        self.has_merge_failed = false;
        if self.contents.gaps.iter().any(|gap| gap.has_failed) {
            let gaps = &mut Arc::make_mut(&mut self.contents).gaps;
            gaps.iter_mut().for_each(|gap| gap.has_failed = false);
            gaps.sort_by_key(|gap| gap.segments.start);
            gaps.dedup_by(|next, gap| {
                let is_joined = gap.segments.end == next.segments.start
                    && gap.is_joinable()
                    && next.is_joinable();
                gap.segments.end = if is_joined { next.segments.end } else { gap.segments.end };
                is_joined
            });
        }
    }

    /// Turns damaged runs into gaps, and drops the filters that no longer fit the budget.
    pub fn review_runs(&mut self) {
        let is_damaged = |run: &Run| run.file.is_damaged();
        if self.contents.runs.iter().any(is_damaged) {
            self.merges.retain(|merge| !merge.inputs.iter().any(is_damaged));
            let mut damaged = Vec::new();
            self.update_runs(|runs| damaged.extend(runs.extract_if(.., |run| is_damaged(run))));
            Arc::make_mut(&mut self.contents).gaps.extend(
                damaged.into_iter().map(|run| Gap {
                    damaged_run: Some(run.clone()),
                    ..Gap::new(run.info.segments)
                }),
            );
        }
        let count = self.count_oversized_runs();
        if self.contents.runs[..count].iter().any(|run| run.filter.is_some()) {
            self.update_runs(|runs| runs[..count].iter_mut().for_each(|run| run.filter = None));
        }
    }

    /// Flushes the newest gap first, since its tables are about to leave memory, and damaged ones
    /// last. The segments from `first_local` on go before the archived ones of their gap, because
    /// their eviction waits for the index.
    pub fn plan_flush(&mut self, files: &mut Files, manifest: &SegmentManifest) -> Option<Task> {
        let first_local = manifest.get_first_local();
        let gaps =
            self.contents.gaps.iter().filter(|gap| !gap.has_failed && !gap.is_lost(manifest));
        let gap = gaps.max_by_key(|gap| (!gap.is_damaged, gap.segments.start))?;
        let mut segments = gap.segments.clone();
        if segments.contains(&first_local) {
            segments.start = first_local;
        }
        let (serial, file) = files.create_file();
        Some(Task::Flush(Flush {
            class: self.class,
            segments,
            serial,
            file,
            cache: self.cache.clone(),
        }))
    }

    pub fn complete_flush(&mut self, flushed: Flushed) -> Result<(), StorageError> {
        let Flushed { segments, run, error, .. } = flushed;
        self.update_runs(|runs| runs.extend(run));
        let is_damage = matches!(
            error,
            Some(StorageError::Damaged { .. } | StorageError::DamagedObject { .. })
        );
        let mut remaining = Vec::new();
        for gap in Arc::make_mut(&mut self.contents).gaps.drain(..) {
            let Range { start, end } = gap.segments;
            if !(start..end).contains(&segments.start) {
                remaining.push(gap);
                continue;
            }
            // A damaged segment waits for its repair alone. Other errors would hit the next too.
            let rest = segments.end.min(end);
            let failed_end = if is_damage { end.min(rest + 1) } else { end };
            let parts = [
                (start..segments.start, gap.has_failed, false),
                (rest..failed_end, error.is_some(), is_damage || gap.is_damaged),
                (failed_end..end, false, false),
            ];
            for (segments, has_failed, is_damaged) in
                parts.into_iter().filter(|part| !part.0.is_empty())
            {
                remaining.push(Gap { segments, has_failed, is_damaged, ..gap.clone() });
            }
        }
        Arc::make_mut(&mut self.contents).gaps = remaining;
        error.map_or(Ok(()), Err)
    }

    /// Steps the smallest merge, so that new runs do not pile up behind a large one.
    pub fn plan_merge(&mut self, files: &mut Files, spare_bytes: u64) -> Option<Task> {
        if self.has_merge_failed {
            return None;
        }
        let merge = self.choose_merge(files, spare_bytes).or_else(|| self.choose_filter());
        self.merges.extend(merge);
        let (index, _) =
            self.merges.iter().enumerate().min_by_key(|(_, merge)| merge.get_entry_count())?;
        Some(Task::Merge(self.class, Box::new(self.merges.swap_remove(index))))
    }

    /// Returns whether the files of the set have changed.
    pub fn complete_merge(&mut self, progress: Progress) -> Result<bool, StorageError> {
        match progress {
            Progress::Unfinished(merge) => self.merges.push(*merge),
            Progress::Finished { inputs, output } => {
                let is_new = !has_run(&inputs, &output);
                self.cache.record_merge(if is_new { output.get_file_bytes() } else { 0 });
                self.update_runs(|runs| {
                    runs.retain(|run| !has_run(&inputs, run));
                    runs.push(output);
                });
                return Ok(is_new);
            }
            Progress::Failed(error) => {
                self.has_merge_failed = true;
                return Err(error);
            }
        }
        Ok(false)
    }

    fn choose_merge(&self, files: &mut Files, spare_bytes: u64) -> Option<Merge> {
        let runs = &self.contents.runs;
        let first_idle =
            runs.iter().rposition(|run| self.is_merging(run)).map_or(0, |last| last + 1);
        let budget = self.demand.get_budget();
        let is_due = |&first: &usize| {
            let (largest, others) =
                (runs[first].info.entry_count, count_entries(&runs[first + 1..]));
            // The last third of the budget is for the ids that arrive during the rewrite.
            let is_outgrowing_filters = first == 0
                && self.count_oversized_runs() > 0
                && Filter::compute_bytes(others) >= budget / 3 * 2
                && largest <= REWRITE_RATIO_MAX * others;
            let segments = get_segments(&runs[first..]);
            (largest <= others + others / 4 || is_outgrowing_filters)
                && runs[first..].iter().map(Run::get_file_bytes).sum::<u64>() <= spare_bytes
                && segments.end - segments.start <= SEGMENT_COUNT_MAX
        };
        let inputs = runs[(first_idle..runs.len().saturating_sub(1)).find(is_due)?..].to_vec();
        let is_filtered = Filter::compute_bytes(count_entries(&inputs)) <= budget;
        Some(Merge::into_run(inputs, files.create_file(), is_filtered.then(|| self.cache.clone())))
    }

    fn choose_filter(&self) -> Option<Merge> {
        let affordable = &self.contents.runs[self.count_oversized_runs()..];
        let run = affordable.iter().rfind(|run| run.filter.is_none() && !self.is_merging(run))?;
        Some(Merge::into_filter(run.clone(), Filter::reserve(&self.cache, run.info.entry_count)?))
    }

    fn is_merging(&self, run: &Run) -> bool {
        self.merges.iter().any(|merge| has_run(&merge.inputs, run))
    }

    /// Returns how many of the largest runs must do without a filter.
    fn count_oversized_runs(&self) -> usize {
        let (runs, budget, mut bytes) = (&self.contents.runs, self.demand.get_budget(), 0);
        let exceeds_budget = |run: &Run| {
            bytes += run.get_filter_bytes();
            bytes > budget
        };
        runs.iter().rposition(exceeds_budget).map_or(0, |last| last + 1)
    }

    fn update_runs(&mut self, update: impl FnOnce(&mut Vec<Run>)) {
        let runs = &mut Arc::make_mut(&mut self.contents).runs;
        update(runs);
        runs.sort_by_key(|run| std::cmp::Reverse(run.info.entry_count));
        let filter_bytes = runs.iter().map(Run::get_filter_bytes).sum();
        self.demand.set_bytes(filter_bytes, runs.iter().map(Run::get_file_bytes).sum());
    }
}

impl Gap {
    fn new(segments: Range<u64>) -> Self {
        Self { segments, damaged_run: None, is_damaged: false, has_failed: false }
    }

    /// Such a gap stays, so a lookup that it concerns fails.
    pub fn is_lost(&self, manifest: &SegmentManifest) -> bool {
        self.is_damaged && manifest.is_lost(&self.segments)
    }

    fn is_joinable(&self) -> bool {
        self.damaged_run.is_none() && !self.is_damaged
    }
}

fn has_run(runs: &[Run], run: &Run) -> bool {
    runs.iter().any(|other| Arc::ptr_eq(&other.file, &run.file))
}

fn count_entries(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.info.entry_count).sum()
}
