//! Holds the requests for the end of the history until it moves, so that readers need not poll.

use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{HistoryQuery, RequestError};

use super::{PipelineContext, ShardPipeline, push_bounded};

/// A gateway or a client has one per shard, however many readers it serves.
const FEED_WAITS_MAX: usize = 4096;

/// A `GetFeedHead` that a commit has confirmed, and that has found nothing new.
pub struct FeedWait {
    pub request: RequestId,
    event_count: u64,
    deadline: Duration,
}

impl ShardPipeline {
    pub(super) fn hold_feed_wait(
        &mut self,
        request: RequestId,
        wait_ms: u32,
        context: &PipelineContext,
    ) -> Result<(), RequestError> {
        let event_count = context.machine.history.get_event_count();
        let deadline = context.node.get_time() + Duration::from_millis(wait_ms.into());
        let wait = FeedWait { request, event_count, deadline };
        push_bounded(&mut self.feed_waits, wait, FEED_WAITS_MAX)
    }

    /// Answers the waits that have new events or have timed out.
    pub fn release_feed_waits(&mut self, context: &mut PipelineContext) {
        let (event_count, now) =
            (context.machine.history.get_event_count(), context.node.get_time());
        let is_due = |wait: &mut FeedWait| wait.event_count != event_count || wait.deadline <= now;
        for FeedWait { request, .. } in Vec::from_iter(self.feed_waits.extract_if(.., is_due)) {
            let query = HistoryQuery::GetFeedHead { known_event_count: 0, wait_ms: 0 };
            if let Err(error) = self.start_history_read(request, query, context) {
                context.output.fail_request(request, error);
            }
        }
    }
}
