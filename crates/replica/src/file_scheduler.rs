//! Runs one file job of a shard at a time, which keeps the writes to its files in order, also when
//! its replica is replaced meanwhile.

use std::time::Duration;

use crate::raft_types::ReplicaId;
use crate::write_failures::WriteFailures;

const FAILURE_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
pub struct FileScheduler {
    /// The replica that started the running job.
    running_for: Option<ReplicaId>,
    retry_at: Duration,
    failures: WriteFailures,
}

impl FileScheduler {
    pub fn can_start_job(&self, now: Duration) -> bool {
        self.running_for.is_none() && now >= self.retry_at
    }

    pub fn record_start(&mut self, replica: ReplicaId) {
        let previous = self.running_for.replace(replica);
        assert_eq!(previous, None, "replica {replica} started a second file job");
    }

    /// Returns whether the job's result is for `replica`, and not for one that it has replaced.
    pub fn record_completion(&mut self, replica: ReplicaId) -> bool {
        self.running_for.take() == Some(replica)
    }

    pub fn record_failure(&mut self, now: Duration) {
        self.retry_at = now + FAILURE_RETRY_DELAY;
        self.failures.record_failure(now);
    }

    /// Call this after the choice of a job. A success would not show that the failures have ended,
    /// since snapshots may succeed while segments fail.
    pub fn clear_failures_if_idle(&mut self) {
        if self.running_for.is_none() {
            self.failures.clear();
        }
    }

    pub fn is_failing(&self) -> bool {
        self.failures.is_persistent()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_job_of_a_replaced_replica_blocks_the_next_and_is_ignored() {
        let mut scheduler = FileScheduler::default();
        scheduler.record_start(1);
        assert!(!scheduler.can_start_job(Duration::ZERO));
        assert!(!scheduler.record_completion(2));
        assert!(scheduler.can_start_job(Duration::ZERO));
    }

    #[test]
    fn a_failure_delays_the_next_job() {
        let mut scheduler = FileScheduler::default();
        scheduler.record_start(1);
        assert!(scheduler.record_completion(1));
        scheduler.record_failure(Duration::ZERO);
        assert!(!scheduler.can_start_job(FAILURE_RETRY_DELAY / 2));
        assert!(scheduler.can_start_job(FAILURE_RETRY_DELAY));
    }
}
