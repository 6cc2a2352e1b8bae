//! Keeps a history's [`IndexView`] current, and plans its jobs, one at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::build::{Build, BuildPlan, BuildProgress, estimate_row_bytes};
use super::chain::{get_rebuild_start, is_ahead, select_chain};
use super::gauge::{Gauge, StatementIndexTotals};
use super::job::{Product, StatementIndexJob, StatementIndexOutcome, Task};
use super::run::{Run, get_run_name};
use super::{IndexView, LazyTable, Limits};
use crate::StorageError;
use crate::history::view::SegmentBlocks;
use crate::history::{History, HistoryCache, HistoryView};

/// More than a busy shard writes during a large merge.
const RETAINED_COUNT_MAX: usize = 4;

pub struct StatementIndex {
    /// Tells this index's outcomes from those of one that it has replaced.
    identity: Arc<()>,
    is_loaded: bool,
    is_job_running: bool,
    /// The last build has failed or lacked the space, so no eviction waits for the index.
    is_blocked: bool,
    /// The complete runs that exist.
    runs: Vec<Arc<Run>>,
    /// Runs that are removed once no view has them, whatever they hold.
    discarded_runs: Vec<Arc<Run>>,
    /// Files that may exist, and are not complete runs.
    unused_names: Vec<String>,
    next_serial: u64,
    /// Between two of its steps.
    build: Option<Box<Build>>,
    gauge: Gauge,
}

/// The written segments that the statement index lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StatementBacklog {
    Empty,
    /// Nothing waits for them.
    Deferrable,
    /// Queries or an eviction wait, or a longer backlog would lose the older runs.
    Urgent,
}

impl History {
    pub fn get_statement_backlog(&self) -> StatementBacklog {
        let (view, limits) = (&self.view, Limits::new(self.view.layout));
        let first_unindexed = get_first_unindexed(view);
        let segment_count = view.get_segment_count() - first_unindexed;
        let is_evictable = first_unindexed == view.segments.get_first_local()
            && first_unindexed < view.segments.get_archived_count();
        if segment_count == 0 {
            StatementBacklog::Empty
        } else if view.statement_index.miss_count.load(Relaxed) >= limits.miss_count_max
            || is_evictable
            || segment_count >= limits.rebuilt_segment_count_max / 2
        {
            StatementBacklog::Urgent
        } else {
            StatementBacklog::Deferrable
        }
    }

    /// Returns the first local segment whose file the statement index may still have to read.
    pub fn get_first_statement_input(&self) -> u64 {
        match (self.statement_index.is_blocked, self.statement_index.is_loaded) {
            (true, _) => u64::MAX,
            (false, true) => get_first_unindexed(&self.view),
            (false, false) => 0,
        }
    }

    /// Gives up the runs to free their space, unless they have segments that are no longer local.
    pub fn discard_statement_index(&mut self) {
        let Self { statement_index: index, view, .. } = self;
        let indexed = view.statement_index.get_indexed_segments();
        if indexed.is_some_and(|segments| segments.start >= view.segments.get_first_local()) {
            index.discarded_runs.append(&mut index.runs);
            index.update_chain(view);
        }
    }

    /// Whether a build has started, and holds its rows in memory until its last job.
    pub fn is_building_statement_index(&self) -> bool {
        self.statement_index.build.is_some()
    }

    /// Returns the next job of the statement index, unless one is outstanding. No job of a history
    /// that this one replaced may be running. It starts a build only with `spare_bytes`, the space
    /// that the build may take.
    pub fn take_statement_index_job(
        &mut self,
        spare_bytes: Option<u64>,
    ) -> Option<StatementIndexJob> {
        let Self { statement_index: index, view, cache, .. } = self;
        if index.is_job_running || view.get_segment_count() == 0 {
            return None;
        }
        if view.statement_index.chain.iter().any(|prefix| prefix.run.is_damaged()) {
            index.update_chain(view);
        }
        let task = match index.build.take() {
            Some(build) => Task::ContinueBuild(build),
            None if !index.is_loaded => Task::Load(cache.clone()),
            None => (index.plan_removal(view))
                .or_else(|| index.plan_build(view, cache, spare_bytes?))?,
        };
        index.is_job_running = true;
        Some(StatementIndexJob { identity: index.identity.clone(), view: view.clone(), task })
    }

    /// Returns the error of a job that failed, or that removed a damaged run. Its work is planned
    /// again.
    pub fn complete_statement_index_job(
        &mut self,
        outcome: StatementIndexOutcome,
    ) -> Result<(), StorageError> {
        let Self { statement_index: index, view, .. } = self;
        if !Arc::ptr_eq(&outcome.identity, &index.identity) {
            return Ok(());
        }
        index.is_job_running = false;
        let result = index.apply_product(outcome.product, view);
        index.is_blocked = result.is_err();
        index.update_chain(view);
        result
    }
}

impl StatementIndex {
    /// Returns an index that has yet to load its runs.
    pub fn new(view: &mut HistoryView, cache: &Arc<HistoryCache>) -> Self {
        let mut index = Self {
            identity: Arc::default(),
            is_loaded: false,
            is_job_running: false,
            is_blocked: false,
            runs: Vec::new(),
            discarded_runs: Vec::new(),
            unused_names: Vec::new(),
            next_serial: 0,
            build: None,
            gauge: Gauge::new(cache.clone()),
        };
        Self::add_tables(view, cache);
        index.update_chain(view);
        index
    }

    /// Gives each unwritten segment a table.
    #[inline]
    pub fn add_tables(view: &mut HistoryView, cache: &Arc<HistoryCache>) {
        let table_count = view.statement_index.retained.len() + view.unwritten.len();
        if view.statement_index.tables.len() < table_count {
            let tables = &mut Arc::make_mut(&mut view.statement_index).tables;
            tables.resize_with(table_count, || Arc::new(LazyTable::new(cache.clone())));
        }
    }

    /// `blocks` are those of the last written segment of `view`.
    pub fn add_segment(&mut self, view: &mut HistoryView, blocks: SegmentBlocks) {
        Arc::make_mut(&mut view.statement_index).retained.push_back(blocks);
        self.update_chain(view);
    }

    /// Call it when the runs or the local segments have changed.
    pub fn update_chain(&mut self, view: &mut HistoryView) {
        let (chain, segment_count) = (select_chain(&self.runs, view), view.get_segment_count());
        let unindexed_count = segment_count - chain.last().map_or(0, |last| last.end_segment);
        let index = Arc::make_mut(&mut view.statement_index);
        let IndexView { retained, tables, miss_count, .. } = index;
        while retained.len() > RETAINED_COUNT_MAX.min(unindexed_count as usize)
            || !retained.is_empty() && !tables[0].is_used()
        {
            retained.pop_front();
            tables.pop_front();
        }
        if unindexed_count == 0 {
            miss_count.store(0, Relaxed);
        }
        index.chain = chain;
        self.gauge.set_values(StatementIndexTotals {
            disk_bytes: self.runs.iter().map(|run| run.get_bytes()).sum(),
            unindexed_segment_count: segment_count - get_first_unindexed(view),
        });
    }

    /// A run is unused once no view has it.
    fn plan_removal(&mut self, view: &HistoryView) -> Option<Task> {
        let is_unused = |run: &mut Arc<Run>| Arc::strong_count(run) == 1 && !is_ahead(run, view);
        let mut runs = Vec::from_iter(self.runs.extract_if(.., is_unused));
        runs.extend(self.discarded_runs.extract_if(.., |run| Arc::strong_count(run) == 1));
        let names = std::mem::take(&mut self.unused_names);
        (!runs.is_empty() || !names.is_empty()).then_some(Task::Remove { names, runs })
    }

    fn plan_build(
        &mut self,
        view: &HistoryView,
        cache: &Arc<HistoryCache>,
        spare_bytes: u64,
    ) -> Option<Task> {
        let (start, limits) = (get_first_unindexed(view), Limits::new(view.layout));
        let end = view.get_segment_count().min(start + limits.built_segment_count_max);
        let chain = view.statement_index.chain.clone();
        let new_bytes = estimate_row_bytes(view.layout, &(start..end)) as u64;
        let old_bytes: u64 = chain.iter().map(|prefix| prefix.run.get_bytes()).sum();
        self.is_blocked = start < end && new_bytes + old_bytes > spare_bytes;
        if start == end || self.is_blocked {
            return None;
        }
        self.next_serial += 1;
        let name = get_run_name(view.shard, self.next_serial - 1);
        Some(Task::StartBuild(BuildPlan {
            name,
            chain,
            new_segments: start..end,
            cache: cache.clone(),
        }))
    }

    fn apply_product(&mut self, product: Product, view: &HistoryView) -> Result<(), StorageError> {
        match product {
            Product::Loaded(files) => {
                let files = files?;
                (self.runs, self.unused_names) = (files.runs, files.invalid_names);
                (self.next_serial, self.is_loaded) = (files.next_serial, true);
            }
            Product::Built(Ok(BuildProgress::Unfinished(build))) => self.build = Some(build),
            Product::Built(Ok(BuildProgress::Finished(run))) => self.runs.push(Arc::new(run)),
            Product::Built(Err(error)) => {
                self.unused_names.push(get_run_name(view.shard, self.next_serial - 1));
                return Err(error);
            }
            Product::Removed { remaining_names, result } => {
                self.unused_names = remaining_names;
                return result;
            }
        }
        Ok(())
    }
}

/// Returns the segment at which the next build starts.
fn get_first_unindexed(view: &HistoryView) -> u64 {
    let indexed_end = view.statement_index.get_indexed_segments().map_or(0, |it| it.end);
    indexed_end.max(get_rebuild_start(view))
}
