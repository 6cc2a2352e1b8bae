//! Chooses the next write to the shard's files among those that the parts need, and returns its result.

use bursa_protocol::RetainedId;

use super::ShardExecutor;
use crate::cleanup;
use crate::context::NodeContext;
use crate::shard_outcome::FileOutcome;
use crate::snapshot::SnapshotHeader;

impl ShardExecutor {
    pub(super) fn start_file_job(&mut self, context: &NodeContext) {
        if !self.replica.file_scheduler.can_start_job(context.get_time()) {
            return;
        }
        if self.replica.consensus.state.is_removed() {
            if self.replica.maintainer.is_index_job_running() || self.recovery.has_fence_requests()
            {
                return;
            }
            self.replica.start_deletion(context);
        } else if self.replica.is_ledger_spilled() {
            self.replica.start_spilled_file_job(self.recovery.is_pending(), context);
        } else if self.recovery.is_pending() {
            self.recovery.advance_recovery(&mut self.replica, context);
        } else if cleanup::is_retention_due(&mut self.replica) {
            cleanup::start_retention(&mut self.replica, context);
        } else {
            self.replica.start_routine_file_job(context);
        }
        self.replica.file_scheduler.clear_failures_if_idle();
    }

    pub(super) fn complete_file_job(&mut self, outcome: FileOutcome, context: &NodeContext) {
        if !self.replica.file_scheduler.record_completion(self.replica.consensus.raft.get_id()) {
            return;
        }
        let is_checkpoint = matches!(outcome, FileOutcome::Checkpoint(_));
        let is_recovery_step =
            matches!(outcome, FileOutcome::Recovery(_) | FileOutcome::Retention(_));
        let result = match outcome {
            FileOutcome::History(outcome) => {
                self.replica.run_maintainer(context, |maintainer, view| {
                    maintainer.complete_file_job(outcome, view)
                })
            }
            FileOutcome::Checkpoint(result) => result
                .map(|(header, has_parity)| self.replica.complete_checkpoint(&header, has_parity)),
            FileOutcome::Download(outcome) => self.replica.complete_download(outcome, context),
            FileOutcome::Export { last_entry, state } => {
                return self.replica.catch_up.complete_export(
                    &mut self.replica.consensus.raft,
                    last_entry,
                    state,
                );
            }
            FileOutcome::Install(result) => self.replica.complete_install(result, context),
            FileOutcome::Spill(outcome) => self.replica.complete_spill_job(outcome, context),
            FileOutcome::Recovery(result) => {
                result.map(|header| self.complete_recovery(header, context))
            }
            FileOutcome::Retention(result) => result.map(|id| self.complete_retention(id)),
            FileOutcome::Deletion(result) => result.map(|()| {
                self.replica.files.is_deleted = true;
                // No poll follows, and a fence may have arrived during the job.
                self.recovery.poll_fence_requests(&mut self.replica, context);
            }),
        };
        if is_checkpoint || result.is_err() {
            self.replica.files.has_checkpoint_failed = is_checkpoint && result.is_err();
        }
        if let Err(error) = result {
            tracing::warn!(shard = self.replica.shard, %error, "a background write failed and will be retried");
            self.replica.file_scheduler.record_failure(context.get_time());
            if is_recovery_step && self.replica.file_scheduler.is_failing() {
                self.recovery.fail_recovery(&mut self.replica, &error.to_string(), context);
            }
        }
    }

    fn complete_recovery(&mut self, snapshot: SnapshotHeader, context: &NodeContext) {
        let stored = self.recovery.complete_recovery(&mut self.replica, snapshot);
        self.replace_replica(stored, context);
        // Another recovery may have completed while this one waited for the disk.
        let (replica, router) = (&mut self.replica, &context.router);
        let (leader, term) =
            (router.get_leader(replica.shard).node, router.get_highest_term(replica.shard));
        self.epoch_guard.check_recovery_epoch(replica, leader, term, context);
        replica.start(context);
    }

    fn complete_retention(&mut self, id: RetainedId) {
        cleanup::complete_retention(&mut self.replica, id);
        self.recovery.record_retention();
        // A recovery needs the fragments if its write fails.
        if !self.recovery.is_pending() {
            self.replica.consensus.discard_fragments();
        }
    }
}
