//! Schedules the jobs that load, build and merge the id index.

use std::time::Duration;

use bursa_protocol::IdIndexState;
use bursa_storage::{History, IdIndexOutcome, StorageError};

use super::output::{MaintenanceOutcome, MaintenanceOutput};
use super::replica_view::{LeaderPhase, ReplicaView};
use crate::JobClass;
use crate::bulk::Priority;
use crate::context::NodeContext;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
pub struct IdIndexer {
    is_job_running: bool,
    /// The index may have a job. Otherwise a poll does not ask it.
    is_due: bool,
    segment_count: u64,
    next_retry: Duration,
}

impl IdIndexer {
    pub fn is_job_running(&self) -> bool {
        self.is_job_running
    }

    /// Returns whether the history has a new segment, or a retry is due.
    pub fn poll_history(&mut self, history: &mut History, now: Duration) -> bool {
        let segment_count = history.get_manifest().get_segment_count();
        let is_retry_due = now >= self.next_retry;
        if is_retry_due {
            self.next_retry = now + RETRY_INTERVAL;
            history.retry_id_index_jobs();
        }
        let has_changed = is_retry_due || segment_count != self.segment_count;
        self.segment_count = segment_count;
        self.is_due |= has_changed;
        has_changed
    }

    pub fn start_job(
        &mut self,
        replica: &mut ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) {
        if self.is_job_running || !self.is_due || replica.is_removed {
            return;
        }
        let is_following = replica.leader_phase == LeaderPhase::NotLeading;
        let Some(history) = replica.get_history_mut() else { return };
        // A leader's ids are slow until its index is built, so only a follower's build yields.
        let is_bulk = is_following && history.get_id_index_state() != IdIndexState::Complete;
        if is_bulk && !context.limits.bulk_budget.is_available(Priority::Normal) {
            return;
        }
        self.is_due = false;
        // Other replicas of the node may be merging too.
        let free_bytes = context.disk_free_bytes.unwrap_or(0);
        let spare_bytes = free_bytes.saturating_sub(context.options.disk_reserve_bytes) / 2;
        if let Some(job) = history.take_id_index_job(spare_bytes) {
            self.is_job_running = true;
            if is_bulk {
                context.limits.bulk_budget.charge_bytes(job.estimate_segment_bytes());
            }
            let (job, class) = match context.archive.clone().filter(|_| job.needs_archive()) {
                Some(archive) => (job.with_archive(archive), JobClass::Archive),
                None => (job, JobClass::Background),
            };
            output.run_job(class, move || MaintenanceOutcome::IdIndex(job.run()));
        }
    }

    /// Returns the job's error, after which the next job waits for a retry.
    pub fn complete_job(
        &mut self,
        outcome: IdIndexOutcome,
        replica: &mut ReplicaView,
    ) -> Option<StorageError> {
        let history = replica.get_history_mut();
        let error = history.and_then(|history| history.complete_id_index_job(outcome).err());
        self.is_job_running = false;
        self.is_due = error.is_none();
        error
    }
}
