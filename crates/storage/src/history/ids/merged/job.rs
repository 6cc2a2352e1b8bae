use std::sync::Arc;

use super::IdClass;
use super::flush::{Flush, Flushed};
use super::manifest::Manifest;
use super::merge::{Merge, Progress};
use crate::history::HistoryView;
use crate::{Archive, StorageError, remove_file_if_present};

/// One step of work on a history's id index, which can run on any thread.
pub struct IdIndexJob {
    pub(super) identity: Arc<()>,
    pub(super) view: HistoryView,
    pub(super) task: Task,
    pub(super) needs_archive: bool,
}

/// The result of an [`IdIndexJob`].
pub struct IdIndexOutcome {
    pub(super) identity: Arc<()>,
    pub(super) product: Product,
}

pub enum Task {
    Load,
    Flush(Flush),
    Merge(IdClass, Box<Merge>),
    /// Removes the files `unused` once the manifest no longer names them.
    Save {
        manifest: Manifest,
        unused: Vec<String>,
    },
}

pub enum Product {
    Loaded(Result<Manifest, StorageError>),
    Flushed(Flushed),
    Merged(IdClass, Progress),
    /// `remaining` are the unused files that may still exist.
    Saved {
        remaining: Vec<String>,
        result: Result<(), StorageError>,
    },
}

impl IdIndexJob {
    /// Whether the job should get [`Self::with_archive`], and so can block for seconds.
    pub fn needs_archive(&self) -> bool {
        self.needs_archive
    }

    /// Returns about how many bytes of segments the job reads.
    pub fn estimate_segment_bytes(&self) -> usize {
        match &self.task {
            Task::Flush(flush) => flush.estimate_read_bytes(&self.view),
            Task::Load | Task::Merge(..) | Task::Save { .. } => 0,
        }
    }

    pub fn with_archive(self, archive: Arc<Archive>) -> Self {
        Self { view: self.view.with_archive(archive), ..self }
    }

    pub fn run(self) -> IdIndexOutcome {
        let view = &self.view;
        let product = match self.task {
            Task::Load => Product::Loaded(Manifest::load(view)),
            Task::Flush(flush) => Product::Flushed(flush.run(view)),
            Task::Merge(class, merge) => Product::Merged(class, merge.run_step(view)),
            Task::Save { manifest, mut unused } => {
                let result = manifest.save(view).and_then(|()| remove_files(view, &mut unused));
                Product::Saved { remaining: unused, result }
            }
        };
        IdIndexOutcome { identity: self.identity, product }
    }
}

/// Leaves in `names` what it has not removed. A job that failed may never have created its file.
pub fn remove_files(view: &HistoryView, names: &mut Vec<String>) -> Result<(), StorageError> {
    while let Some(name) = names.last() {
        remove_file_if_present(&*view.disk, name)?;
        names.pop();
    }
    Ok(())
}
