//! The steps of a statement index that use the disk.

use std::sync::Arc;

use super::build::{Build, BuildPlan, BuildProgress, estimate_row_bytes};
use super::run::{Run, split_run_name};
use crate::history::{HistoryCache, HistoryView};
use crate::{StorageError, remove_file_if_present};

/// One step of work on a history's statement index, which can run on any thread.
pub struct StatementIndexJob {
    pub(super) identity: Arc<()>,
    pub(super) view: HistoryView,
    pub(super) task: Task,
}

/// The result of a [`StatementIndexJob`].
pub struct StatementIndexOutcome {
    pub(super) identity: Arc<()>,
    pub(super) product: Product,
}

pub enum Task {
    Load(Arc<HistoryCache>),
    StartBuild(BuildPlan),
    ContinueBuild(Box<Build>),
    /// Closing a removed file frees its pages, so the job drops the last reference to each run.
    Remove {
        names: Vec<String>,
        runs: Vec<Arc<Run>>,
    },
}

pub enum Product {
    Loaded(Result<LoadedFiles, StorageError>),
    Built(Result<BuildProgress, StorageError>),
    Removed { remaining_names: Vec<String>, result: Result<(), StorageError> },
}

#[derive(Default)]
pub struct LoadedFiles {
    pub runs: Vec<Arc<Run>>,
    /// The files that are incomplete or damaged.
    pub invalid_names: Vec<String>,
    pub next_serial: u64,
}

impl StatementIndexJob {
    /// Returns about how many bytes the job reads of segments and writes of their rows.
    pub fn estimate_new_bytes(&self) -> usize {
        let Task::StartBuild(BuildPlan { new_segments, .. }) = &self.task else { return 0 };
        estimate_row_bytes(self.view.layout, new_segments)
    }

    pub fn run(self) -> StatementIndexOutcome {
        let view = &self.view;
        let product = match self.task {
            Task::Load(cache) => Product::Loaded(load_files(view, &cache)),
            Task::StartBuild(plan) => {
                Product::Built(plan.start(view).and_then(|build| build.run_step(view)))
            }
            Task::ContinueBuild(build) => Product::Built(build.run_step(view)),
            Task::Remove { mut names, runs } => {
                names.extend(runs.iter().map(|run| run.name.clone()));
                let damage = runs.iter().find(|run| run.is_damaged());
                let damage = damage.map(|run| StorageError::damaged(&run.name, "a read failed"));
                let result = remove_files(view, &mut names).and(damage.map_or(Ok(()), Err));
                Product::Removed { remaining_names: names, result }
            }
        };
        StatementIndexOutcome { identity: self.identity, product }
    }
}

fn load_files(view: &HistoryView, cache: &Arc<HistoryCache>) -> Result<LoadedFiles, StorageError> {
    let mut files = LoadedFiles::default();
    for name in view.disk.list_files()? {
        let Some((_, serial)) = split_run_name(&name).filter(|&(shard, _)| shard == view.shard)
        else {
            continue;
        };
        files.next_serial = files.next_serial.max(serial.saturating_add(1));
        match Run::load(&*view.disk, &name, cache.clone()) {
            Ok(run) => files.runs.push(Arc::new(run)),
            Err(error) if error.is_damage() => files.invalid_names.push(name),
            Err(error) => return Err(error),
        }
    }
    Ok(files)
}

/// Leaves in `names` what it has not removed.
fn remove_files(view: &HistoryView, names: &mut Vec<String>) -> Result<(), StorageError> {
    // The name of the run that replaces them must be durable first.
    view.disk.sync_directory()?;
    while let Some(name) = names.last() {
        remove_file_if_present(&*view.disk, name)?;
        names.pop();
    }
    Ok(())
}
