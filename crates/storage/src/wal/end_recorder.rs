//! Shares the bounds file between the appends and a job that syncs their end in parallel.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use super::bounds::BoundsFile;
use super::summary::WalSummary;
use crate::StorageError;

pub(super) struct SharedBounds {
    file: Mutex<BoundsFile>,
    /// A copy, so that an append never waits for the lock.
    end: AtomicU64,
}

impl SharedBounds {
    pub fn new(file: BoundsFile) -> Self {
        Self { end: AtomicU64::new(file.get_end()), file: Mutex::new(file) }
    }

    pub fn lock(&self) -> MutexGuard<'_, BoundsFile> {
        self.file.lock().expect("a thread panicked while writing the bounds file")
    }

    pub fn get_end(&self) -> u64 {
        self.end.load(Ordering::Acquire)
    }

    /// Does nothing if a later end has been recorded meanwhile.
    pub fn record_end(&self, summary: &mut WalSummary) -> io::Result<()> {
        let mut file = self.lock();
        if summary.position > file.get_end() {
            summary.file_identity = file.get_identity();
            file.set_end(summary.position, summary)?;
        }
        self.end.store(file.get_end(), Ordering::Release);
        Ok(())
    }
}

/// Does the work of [`super::Wal::record_end`] on any thread, for the appends before its creation.
pub struct EndRecorder {
    pub(super) bounds: Arc<SharedBounds>,
    pub(super) summary: WalSummary,
}

impl EndRecorder {
    /// After an error the log must be opened again.
    pub fn run(mut self) -> Result<(), StorageError> {
        Ok(self.bounds.record_end(&mut self.summary)?)
    }
}
