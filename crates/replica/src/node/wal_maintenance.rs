//! Keeps the part of the WAL that the replicas need short, recent and intact.

use std::time::Duration;

use super::Node;
use crate::JobClass;
use crate::executor::ExecutorSummary;
use crate::io::Outcome;
use crate::shard_input::ShardInput;
use crate::slot::ExecutorSlot;
use crate::wal_scrubber::{WalScrubOutcome, WalScrubber};

/// Snapshots are written a few at a time, since each holds a copy of a ledger.
const CHECKPOINTS_MAX: usize = 2;

#[derive(Default)]
pub struct WalMaintenance {
    scrubber: WalScrubber,
    /// When the WAL's contents next count as too old. Absent until the first tick.
    next_expiry: Option<Duration>,
}

impl Node {
    pub(super) fn tick_wal(&mut self, summaries: &[ExecutorSummary]) {
        let now = self.services.get_time();
        let next_expiry = now + self.services.context.options.snapshot_interval;
        if now >= *self.wal_maintenance.next_expiry.get_or_insert(next_expiry) {
            self.wal_maintenance.next_expiry = Some(next_expiry);
            self.services.wal.expire_records();
            self.services.update_wal_status();
        }
        self.request_checkpoints(summaries);
        self.start_wal_scrub();
    }

    fn request_checkpoints(&mut self, summaries: &[ExecutorSummary]) {
        let context = &self.services.context;
        let oldest_allowed = context.wal.get_oldest_allowed(context.get_wal_bytes_max());
        let (requested, mut overdue): (Vec<_>, Vec<_>) = (summaries.iter())
            .filter(|summary| {
                summary.snapshot_wal_position < oldest_allowed || summary.is_snapshot_outdated
            })
            .partition(|summary| summary.is_checkpoint_requested);
        overdue.sort_by_key(|summary| summary.snapshot_wal_position);
        for summary in overdue.into_iter().take(CHECKPOINTS_MAX.saturating_sub(requested.len())) {
            self.dispatch(summary.status.shard, ShardInput::Checkpoint);
        }
    }

    fn start_wal_scrub(&mut self) {
        let (start, services) = (self.get_scrub_start(), &mut self.services);
        let work = self.wal_maintenance.scrubber.start_job(
            (start, services.context.wal.position),
            services.wal.get_layout(),
            &services.context.store.disk,
            services.context.options.scrub,
            services.get_time(),
        );
        if let Some(work) = work {
            services.run_job(JobClass::Background, move || Outcome::WalScrubbed(work()));
        }
    }

    pub(super) fn complete_wal_scrub(&mut self, outcome: WalScrubOutcome) {
        let start = self.get_scrub_start();
        if let Some(error) = self.wal_maintenance.scrubber.complete_job(outcome, start) {
            tracing::error!(%error, "the WAL is damaged, so every replica writes a snapshot");
            self.services.counters.damaged_files_found += 1;
            self.services.wal.record_damage();
            self.services.update_wal_status();
        }
    }

    /// Returns the oldest position that is needed and not known to be damaged.
    fn get_scrub_start(&self) -> u64 {
        let wal = &self.services.context.wal;
        let needed = self.replicas.values().map(ExecutorSlot::get_needed_wal_position);
        needed.fold(wal.position, u64::min).max(wal.damage_end)
    }
}
