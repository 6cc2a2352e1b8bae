//! Reads the WAL in the background, to find damage while the replicas still have its contents in
//! memory. Their snapshots then make the damaged part unnecessary.

use std::sync::Arc;
use std::time::Duration;

use bursa_storage::{Disk, StorageError, WalLayout};

use crate::ScrubOptions;
use crate::scrub_pacer::ScrubPacer;

/// The WAL gets this fraction of the rate for the other files, in addition to it.
const RATE_DIVISOR: u64 = 2;

#[derive(Default)]
pub struct WalScrubber {
    pacer: ScrubPacer,
    total_bytes: u64,
    /// The position of the next append to verify, while a pass is unfinished.
    cursor: Option<u64>,
    /// A pass ends here, or it would follow the appends for ever.
    pass_end: u64,
    next_pass: Duration,
    is_job_running: bool,
}

pub struct WalScrubOutcome {
    position: u64,
    /// The position after the verified appends.
    result: Result<u64, StorageError>,
}

impl WalScrubber {
    /// Returns the work of a job if one is due. `start..end` is the part of `layout` that matters.
    pub fn start_job(
        &mut self,
        (start, end): (u64, u64),
        layout: &Arc<WalLayout>,
        disk: &Arc<dyn Disk>,
        options: ScrubOptions,
        now: Duration,
    ) -> Option<impl FnOnce() -> WalScrubOutcome + use<>> {
        let rate = options.disk_bytes_per_second / RATE_DIVISOR;
        let is_new_pass = self.cursor.is_none();
        if self.is_job_running
            || !self.pacer.is_due(self.total_bytes, rate, now)
            || is_new_pass && now < self.next_pass
        {
            return None;
        }
        if is_new_pass {
            (self.pass_end, self.next_pass) = (end, now + options.pass_interval);
        }
        self.is_job_running = true;
        let position = self.cursor.unwrap_or(0).max(start);
        let (layout, disk) = (layout.clone(), disk.clone());
        Some(move || {
            let bounds = if is_new_pass { WalLayout::verify_bounds(&*disk) } else { Ok(()) };
            let result = bounds.and_then(|()| layout.verify_appends(&*disk, position));
            WalScrubOutcome { position, result }
        })
    }

    /// Returns the damage that the job found. Below `start`, a file may have been reused meanwhile.
    pub fn complete_job(&mut self, outcome: WalScrubOutcome, start: u64) -> Option<StorageError> {
        self.is_job_running = false;
        let WalScrubOutcome { position, result } = outcome;
        self.cursor = None;
        match result {
            Ok(next) => {
                self.total_bytes += next.saturating_sub(position);
                self.cursor = Some(next).filter(|&next| next < self.pass_end);
            }
            Err(_) if position < start => self.cursor = Some(start),
            Err(error) if error.is_damage() => return Some(error),
            Err(error) => tracing::error!(%error, position, "scrubbing the WAL failed"),
        }
        None
    }
}
