//! Routes the queries for pair summaries, and their replies.

use std::sync::Arc;

use super::Node;
use crate::message::{LeaderHint, RoutedMessage, SummaryQuery, SummaryReply};
use crate::shard_input::ShardInput;
use crate::slot::ExecutorSlot;

impl Node {
    pub(super) fn poll_summaries(&mut self) {
        let now = self.services.get_time();
        if !self.services.summaries.begin_poll(now) {
            return;
        }
        let is_leading = |shard| self.replicas.get(&shard).is_some_and(ExecutorSlot::is_leading);
        for (shard, delivery) in self.services.summaries.take_deliveries(is_leading) {
            self.dispatch(shard, ShardInput::Summaries(delivery));
        }
        let services = &mut self.services;
        let get_leader = |shard| services.context.router.get_leader(shard);
        for (node, query) in services.summaries.plan_queries(get_leader, now) {
            query.destinations.iter().for_each(|&shard| services.record_send(shard, true));
            services.send_routed(node, RoutedMessage::SummaryQuery(Arc::new(query)));
        }
    }

    pub(super) fn receive_summary_query(&mut self, query: Arc<SummaryQuery>) {
        // The source of a receipt that the previous leader has lost may have missed the announcement.
        for (&shard, &term) in &query.requesters {
            self.services.learn_leader(shard, LeaderHint { node: query.origin, term });
        }
        for &shard in &query.destinations {
            if self.replicas.get(&shard).is_some_and(ExecutorSlot::is_leading) {
                self.dispatch(shard, ShardInput::SummaryQuery(query.clone()));
            } else if let hint = self.get_leader_hint(shard)
                && hint.node != self.services.context.node
            {
                self.services.send_routed(query.origin, RoutedMessage::Leader { shard, hint });
            }
        }
    }

    pub(super) fn receive_summary(&mut self, reply: SummaryReply) {
        self.services.context.router.record_answer(reply.shard);
        self.services.summaries.receive_reply(reply);
    }
}
