//! Runs the jobs of id deduplication: the upkeep of the id index, and a leader's prefetches.

use std::time::Duration;

use bursa_ledger::{PrefetchedIds, RequestId, get_transfer_ids};
use bursa_protocol::{LedgerOperation, RequestError, Response};
use bursa_storage::{IdIndexOutcome, StorageError, parse_id_index_name};

use super::{RETRY_INTERVAL, ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;
use crate::id_prefetch::{FinishedRequest, Lane, PrefetchOutcome};

/// Outlasts a replica that another one replaces, since the two share the index's files.
#[derive(Clone, Copy, Default)]
pub struct IdIndexScheduler {
    pub is_job_running: bool,
    /// The index may have a job. Otherwise a poll does not ask it.
    is_due: bool,
    segment_count: u64,
    next_retry: Duration,
}

pub enum IdOutcome {
    Index(IdIndexOutcome),
    Prefetch(PrefetchOutcome),
}

impl ShardExecutor {
    /// Passes `operation` to the serving leader, after a prefetch if memory cannot decide its ids.
    pub(super) fn submit_to_leader(
        &mut self,
        id: RequestId,
        operation: LedgerOperation,
        context: &NodeContext,
    ) {
        let (Some(leadership), Some(machine)) = (&mut self.leadership, &mut self.machine) else {
            unreachable!("only a serving leader takes operations");
        };
        match machine.history.find_first_candidate(get_transfer_ids(&operation).map(|(_, id)| id)) {
            Some(first_event) => self.run_leader(context, |leader, _, output| {
                let prefetched = PrefetchedIds { first_event, found: Vec::new() };
                leader.submit_prefetched(id, operation, prefetched, output);
            }),
            None => leadership.id_prefetch.submit(id, operation, context.get_time()),
        }
    }

    pub(super) fn poll_ids(&mut self, context: &NodeContext) {
        self.poll_id_prefetch(context);
        let Some(machine) = self.machine.as_mut() else { return };
        let segment_count = machine.history.get_manifest().get_segment_count();
        let is_retry_due = context.get_time() >= self.id_index_scheduler.next_retry;
        if is_retry_due {
            self.id_index_scheduler.next_retry = context.get_time() + RETRY_INTERVAL;
            machine.history.retry_id_index_jobs();
        }
        if is_retry_due || segment_count != self.id_index_scheduler.segment_count {
            self.id_index_scheduler.segment_count = segment_count;
            self.id_index_scheduler.is_due = true;
            self.trim_id_tables();
        }
        self.start_id_index_job(context);
    }

    pub(super) fn complete_id_job(&mut self, outcome: IdOutcome, context: &NodeContext) {
        let mut errors = match outcome {
            IdOutcome::Index(outcome) => {
                let history = self.machine.as_mut().map(|machine| &mut machine.history);
                let error =
                    history.and_then(|history| history.complete_id_index_job(outcome).err());
                self.id_index_scheduler.is_job_running = false;
                self.id_index_scheduler.is_due = error.is_none();
                Vec::from_iter(error)
            }
            IdOutcome::Prefetch(outcome) => (self.leadership.as_mut())
                .map_or(Vec::new(), |leadership| leadership.id_prefetch.complete_job(outcome)),
        };
        errors.dedup_by_key(|error| error.to_string());
        for error in errors {
            match &error {
                StorageError::Damaged { file, .. } if parse_id_index_name(file).is_some() => {
                    tracing::warn!(shard = self.shard, %error, "rebuilding a part of the id index");
                }
                _ => self.record_read_error(&error, context),
            }
        }
    }

    fn poll_id_prefetch(&mut self, context: &NodeContext) {
        let (Some(leadership), Some(machine)) = (&mut self.leadership, &mut self.machine) else {
            return;
        };
        let (prefetch, history) = (&mut leadership.id_prefetch, &mut machine.history);
        for lane in Lane::ALL {
            while prefetch.can_start_job(lane) && history.is_id_index_loaded() {
                let mut searcher =
                    history.get_id_searcher().with_reused_ids(machine.ledger.may_have_reused_ids());
                let (mut class, mut permit) = (JobClass::Prefetch, None);
                if let Some(archive) = context.archive.clone().filter(|_| lane == Lane::Archive) {
                    let Some(acquired) = context.limits.archive_reads.try_acquire() else { break };
                    (searcher, class, permit) =
                        (searcher.with_archive(archive), JobClass::Archive, Some(acquired));
                }
                let batch = prefetch.start_job(lane, &searcher);
                self.output.run_job(class, move || {
                    let _permit = permit;
                    ShardOutcome::Ids(IdOutcome::Prefetch(batch.run(&searcher)))
                });
            }
        }
        prefetch.expire_requests(context.get_time(), history.get_event_count());
        for FinishedRequest { id, operation, prefetched } in prefetch.take_finished() {
            self.run_leader(context, |leader, _, output| match prefetched {
                Some(prefetched) => leader.submit_prefetched(id, operation, prefetched, output),
                None => output.responses.push((id, Response::Failed(RequestError::Overloaded))),
            });
        }
    }

    fn trim_id_tables(&mut self) {
        let first_pinned_events = [
            self.get_leader().and_then(|leader| leader.get_first_pinned_event()),
            self.leadership
                .as_ref()
                .and_then(|leadership| leadership.id_prefetch.get_first_pinned_event()),
        ];
        if let Some(machine) = &mut self.machine {
            machine.history.trim_id_tables(first_pinned_events.into_iter().flatten().min());
        }
    }

    fn start_id_index_job(&mut self, context: &NodeContext) {
        let scheduler = &mut self.id_index_scheduler;
        let Some(machine) = self.machine.as_mut() else { return };
        if scheduler.is_job_running || !scheduler.is_due || self.state.is_removed() {
            return;
        }
        scheduler.is_due = false;
        // Other replicas of the node may be merging too.
        let free_bytes = context.disk_free_bytes.unwrap_or(0);
        let spare_bytes = free_bytes.saturating_sub(context.options.disk_reserve_bytes) / 2;
        if let Some(job) = machine.history.take_id_index_job(spare_bytes) {
            scheduler.is_job_running = true;
            let (job, class) = match context.archive.clone().filter(|_| job.needs_archive()) {
                Some(archive) => (job.with_archive(archive), JobClass::Archive),
                None => (job, JobClass::Background),
            };
            self.output.run_job(class, move || ShardOutcome::Ids(IdOutcome::Index(job.run())));
        }
    }
}
