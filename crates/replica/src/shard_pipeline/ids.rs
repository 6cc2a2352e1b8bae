//! Runs a leader's prefetches for id deduplication.

use std::time::Duration;

use bursa_ledger::{PrefetchedIds, RequestId, get_transfer_ids};
use bursa_protocol::{LedgerOperation, RequestError, Response};
use bursa_storage::StorageError;

use super::{PipelineContext, ShardPipeline};
use crate::JobClass;
use crate::id_prefetch::{FinishedRequest, Lane, PrefetchOutcome};
use crate::shard_outcome::PipelineOutcome;

impl ShardPipeline {
    /// Passes `operation` to the serving leader, after a prefetch if memory cannot decide its ids.
    pub(super) fn submit_to_leader(
        &mut self,
        id: RequestId,
        operation: LedgerOperation,
        context: &mut PipelineContext,
    ) {
        let (first_event, mut unresolved) =
            context.machine.history.find_unresolved_ids(get_transfer_ids(&operation));
        context.machine.ledger.skip_open_holds(&operation, &mut unresolved);
        if !unresolved.is_empty() {
            let now = context.node.get_time();
            return self.id_prefetch.submit(id, operation, first_event, &unresolved, now);
        }
        let token = self.tokens.find_charged_token(id, &operation);
        self.run_leader(context, |leader, _, output| {
            let prefetched = PrefetchedIds { first_event, found: Vec::new() };
            leader.submit_prefetched(id, token, operation, prefetched, output);
        });
    }

    /// Whether every ledger request is with the leader, so that none needs a poll.
    pub fn has_submitted_all_requests(&self) -> bool {
        self.leader.is_some() && self.id_prefetch.is_empty()
    }

    /// Returns the job's read errors.
    pub fn complete_prefetch(
        &mut self,
        outcome: PrefetchOutcome,
        now: Duration,
    ) -> Vec<StorageError> {
        let mut errors = self.id_prefetch.complete_job(outcome, now);
        errors.dedup_by_key(|error| error.to_string());
        errors
    }

    pub fn poll_id_prefetch(&mut self, context: &mut PipelineContext) {
        let (prefetch, machine) = (&mut self.id_prefetch, &*context.machine);
        let history = &machine.history;
        for lane in Lane::ALL {
            while prefetch.can_start_job(lane) && history.is_id_index_loaded() {
                let mut searcher = history
                    .plan_search(&[])
                    .with_reused_ids(machine.ledger.may_have_reused_ids())
                    .with_captures(machine.ledger.may_have_captures());
                let (mut class, mut permit) = (JobClass::Prefetch, None);
                if let Some(archive) =
                    context.node.archive.clone().filter(|_| lane == Lane::Archive)
                {
                    let Some(acquired) = context.node.limits.archive_reads.try_acquire() else {
                        break;
                    };
                    (searcher, class, permit) =
                        (searcher.with_archive(archive), JobClass::Archive, Some(acquired));
                }
                let batch =
                    prefetch.start_job(lane, history, &mut searcher, context.node.get_time());
                context.output.run_job(class, move || {
                    let _permit = permit;
                    PipelineOutcome::Prefetch(batch.run(&searcher))
                });
            }
        }
        prefetch.expire_requests(context.node.get_time(), history.get_event_count());
        for FinishedRequest { id, operation, prefetched } in prefetch.take_finished() {
            let token = self.tokens.find_charged_token(id, &operation);
            self.run_leader(context, |leader, _, output| match prefetched {
                Some(prefetched) => {
                    leader.submit_prefetched(id, token, operation, prefetched, output)
                }
                None => output.responses.push((id, Response::Failed(RequestError::Overloaded))),
            });
        }
    }

    /// Returns the first event whose id must stay in memory for a request that is waiting.
    pub fn get_first_pinned_event(&self) -> Option<u64> {
        let pinned_by_leader = self.get_leader().and_then(|leader| leader.get_first_pinned_event());
        pinned_by_leader.into_iter().chain(self.id_prefetch.get_first_pinned_event()).min()
    }
}
