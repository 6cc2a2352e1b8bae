//! Verifies runs a few pages at a time, since a lookup reads only the page of its own id.

use std::ops::Range;

use super::Run;
use super::reader::verify_pages;
use crate::{BLOCK_BYTES, Disk, StorageError};

const JOB_PAGE_COUNT: u64 = 256;

/// The serial of a run, and a page of it. The default precedes every run.
pub type IdScrubPosition = (u64, u64);

/// Can run on any thread. The index rebuilds a run in which it finds damage.
pub struct IdScrubJob {
    run: Run,
    pages: Range<u64>,
}

impl IdScrubJob {
    /// Returns the job for the first pages of `runs` at or after `position`.
    pub(in crate::history) fn plan<'a>(
        runs: impl Iterator<Item = &'a Run>,
        position: IdScrubPosition,
    ) -> Option<Self> {
        let run = runs
            .filter(|run| (run.info.shape.serial, run.info.page_count) > position)
            .min_by_key(|run| run.info.shape.serial)?;
        let start = if run.info.shape.serial == position.0 { position.1 } else { 0 };
        Some(Self {
            run: run.clone(),
            pages: start..run.info.page_count.min(start + JOB_PAGE_COUNT),
        })
    }

    pub fn get_end(&self) -> IdScrubPosition {
        (self.run.info.shape.serial, self.pages.end)
    }

    pub fn get_size_bytes(&self) -> usize {
        (self.pages.end - self.pages.start) as usize * BLOCK_BYTES
    }

    pub fn run(self, disk: &dyn Disk) -> Result<(), StorageError> {
        verify_pages(disk, &self.run, self.pages)
    }
}
