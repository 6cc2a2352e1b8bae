//! The leader's part in the exchange of pair summaries.

use std::sync::Arc;

use super::{PipelineContext, ShardPipeline};
use crate::message::{SummaryQuery, SummaryReply};
use crate::output::Action;
use crate::summary_collector::SummaryDelivery;

impl ShardPipeline {
    /// The answer waits for the next entry, since a deposed leader's pairs may be outdated.
    pub fn queue_summary_query(&mut self, query: Arc<SummaryQuery>) {
        self.summary_queries.insert(query.origin, query);
        self.request_entry();
    }

    pub(super) fn send_summary(&self, query: &SummaryQuery, context: &mut PipelineContext) {
        let leader = self.leader.as_ref().expect("only a serving leader has an entry in flight");
        let requesters = query.requesters.keys().copied();
        let summary = leader.summarize_pairs(&context.machine.ledger, requesters);
        let reply = Box::new(SummaryReply { query: query.id, shard: self.shard, summary });
        context.output.push(Action::SendSummary { node: query.origin, reply });
    }

    pub fn receive_summaries(&mut self, delivery: &SummaryDelivery, context: &mut PipelineContext) {
        if let Some(leader) = &mut self.leader
            && delivery.get_term() == self.term
        {
            leader.receive_summaries(&context.machine.ledger, delivery.list_summaries());
        }
    }
}
