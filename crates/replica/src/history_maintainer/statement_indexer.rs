//! Schedules the jobs that load and build the statement index. A build that nothing waits for
//! yields to a flood of writes (journal/statement-index.md).

use std::time::Duration;

use bursa_storage::{StatementBacklog, StatementIndexOutcome, StorageError};

use super::output::{MaintenanceOutcome, MaintenanceOutput};
use super::replica_view::ReplicaView;
use crate::JobClass;
use crate::bulk::Priority;
use crate::context::NodeContext;
use crate::permits::Permit;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A failed build may have read many segments, so the delay doubles with each failure.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(250);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(32);

#[derive(Default)]
pub struct StatementIndexer {
    is_job_running: bool,
    next_poll: Duration,
    retry_delay: Duration,
    /// Held from the first job of a build to its last, since it bounds their memory too.
    permit: Option<Permit>,
}

impl StatementIndexer {
    /// Returns the indexer of a replica that replaces this one's, and so must wait for its job.
    pub fn create_successor(&self) -> Self {
        Self { is_job_running: self.is_job_running, ..Self::default() }
    }

    pub fn is_job_running(&self) -> bool {
        self.is_job_running
    }

    pub fn start_job(
        &mut self,
        replica: &mut ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) {
        let now = context.get_time();
        if self.is_job_running || now < self.next_poll {
            return;
        }
        self.next_poll = now + POLL_INTERVAL;
        let (held_permit, is_removed) = (self.permit.take(), replica.is_removed);
        let Some(history) = replica.get_history_mut().filter(|_| !is_removed) else { return };
        if context.is_disk_full() {
            history.discard_statement_index();
        }
        let (backlog, budget) = (history.get_statement_backlog(), &context.limits.bulk_budget);
        let should_build = match backlog {
            StatementBacklog::Empty => false,
            StatementBacklog::Deferrable => {
                !context.is_flooded && budget.is_available(Priority::Normal)
            }
            StatementBacklog::Urgent => true,
        };
        let permit = match history.is_building_statement_index() {
            true => held_permit,
            false => context.limits.statement_builds.try_acquire().filter(|_| should_build),
        };
        // Other replicas of the node may be building too.
        let spare_bytes = (context.disk_free_bytes.filter(|_| permit.is_some()))
            .map(|free_bytes| free_bytes.saturating_sub(context.options.disk_reserve_bytes) / 2);
        let Some(job) = history.take_statement_index_job(spare_bytes) else { return };
        if backlog == StatementBacklog::Deferrable {
            budget.charge_bytes(job.estimate_new_bytes());
        }
        self.is_job_running = true;
        output.run_job(JobClass::Background, move || MaintenanceOutcome::StatementIndex {
            outcome: job.run(),
            permit,
        });
    }

    /// Returns the job's error, after which the next job waits for a retry.
    pub fn complete_job(
        &mut self,
        outcome: StatementIndexOutcome,
        permit: Option<Permit>,
        replica: &mut ReplicaView,
        now: Duration,
    ) -> Option<StorageError> {
        (self.is_job_running, self.next_poll) = (false, now);
        let history = replica.get_history_mut()?;
        let error = history.complete_statement_index_job(outcome).err();
        self.permit = permit.filter(|_| history.is_building_statement_index());
        if error.is_some() {
            self.retry_delay = (2 * self.retry_delay).clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX);
            self.next_poll += self.retry_delay;
        } else if history.get_statement_backlog() == StatementBacklog::Empty {
            self.retry_delay = Duration::ZERO;
        }
        error
    }
}
