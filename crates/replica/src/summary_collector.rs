//! Collects a summary of every shard's pairs, once for all of the node's new leaders.
//!
//! Queries are numbered. A leader takes only the replies to queries from after its request, and one of
//! each shard. A shard that is down is asked until it answers. See journal/pair-summaries.md.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::PairSummary;
use bursa_protocol::{NodeId, ShardId};

use crate::message::{LeaderHint, SummaryQuery, SummaryQueryId, SummaryReply};

/// A query costs its shard an entry, and a delivery costs each requester a poll, so both are batched.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct SummaryCollector {
    node: NodeId,
    /// That of the last queries.
    query_id: SummaryQueryId,
    requesters: BTreeMap<ShardId, Requester>,
    /// Indexed by shard.
    peers: Vec<Peer>,
    received: Vec<ReceivedSummary>,
    has_work: bool,
    next_poll: Duration,
}

#[derive(Clone, Copy)]
struct Requester {
    term: u64,
    /// Of the first query after its request.
    first_number: u64,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    answered_number: u64,
    sent_number: u64,
    /// Where the last query went, and when it is repeated.
    leader: Option<LeaderHint>,
    retry_time: Duration,
}

struct ReceivedSummary {
    reply: SummaryReply,
    /// Of the shard's previous reply. The query has listed every requester after that.
    previous_number: u64,
}

/// The summaries for one requester.
pub struct SummaryDelivery {
    requester: Requester,
    /// Shared by all requesters.
    received: Arc<[ReceivedSummary]>,
}

impl SummaryDelivery {
    pub fn get_term(&self) -> u64 {
        self.requester.term
    }

    pub fn list_summaries(&self) -> impl Iterator<Item = (ShardId, &PairSummary)> {
        let is_covered = |it: &&ReceivedSummary| {
            (it.previous_number + 1..=it.reply.query.number).contains(&self.requester.first_number)
        };
        self.received.iter().filter(is_covered).map(|it| (it.reply.shard, &it.reply.summary))
    }
}

impl SummaryCollector {
    /// `nonce` must differ from that of the node's earlier processes.
    pub fn new(node: NodeId, nonce: u64, shard_count: u32) -> Self {
        Self {
            node,
            query_id: SummaryQueryId { nonce, number: 0 },
            requesters: BTreeMap::new(),
            peers: vec![Peer::default(); shard_count as usize],
            received: Vec::new(),
            has_work: false,
            next_poll: Duration::ZERO,
        }
    }

    pub fn add_requester(&mut self, shard: ShardId, term: u64) {
        self.requesters.insert(shard, Requester { term, first_number: self.query_id.number + 1 });
        self.has_work = true;
    }

    pub fn receive_reply(&mut self, reply: SummaryReply) {
        if let Some(peer) = self.peers.get_mut(reply.shard as usize)
            && reply.query.nonce == self.query_id.nonce
            && (peer.answered_number + 1..=peer.sent_number).contains(&reply.query.number)
        {
            let previous_number = mem::replace(&mut peer.answered_number, reply.query.number);
            self.received.push(ReceivedSummary { reply, previous_number });
            self.has_work = true;
        }
    }

    /// Retries need no deadline, since the node polls at every tick.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.has_work.then_some(self.next_poll)
    }

    /// Returns whether [`Self::take_deliveries`] and then [`Self::plan_queries`] are due.
    pub fn begin_poll(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_poll && (self.has_work || !self.requesters.is_empty());
        if is_due {
            (self.has_work, self.next_poll) = (false, now + POLL_INTERVAL);
        }
        is_due
    }

    /// Also forgets the requesters that no longer lead, or that have the summary of every shard.
    pub fn take_deliveries(
        &mut self,
        is_leading: impl Fn(ShardId) -> bool,
    ) -> Vec<(ShardId, SummaryDelivery)> {
        let received = Arc::<[_]>::from(mem::take(&mut self.received));
        let deliveries = (self.requesters.iter())
            .map(|(&shard, &requester)| {
                (shard, SummaryDelivery { requester, received: received.clone() })
            })
            .filter(|(_, delivery)| delivery.list_summaries().next().is_some())
            .collect();
        let answered_number = self.peers.iter().map(|peer| peer.answered_number).min().unwrap_or(0);
        self.requesters.retain(|&shard, it| it.first_number > answered_number && is_leading(shard));
        deliveries
    }

    /// Returns each query with its target node. A shard has one unanswered query at a time, unless its
    /// leader changes or the query times out.
    pub fn plan_queries(
        &mut self,
        get_leader: impl Fn(ShardId) -> LeaderHint,
        now: Duration,
    ) -> Vec<(NodeId, SummaryQuery)> {
        let needed_number = self.requesters.values().map(|it| it.first_number).max().unwrap_or(0);
        self.query_id.number += 1;
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (shard, peer) in (0..).zip(&mut self.peers) {
            let leader = get_leader(shard);
            let is_waiting = peer.answered_number < peer.sent_number
                && peer.leader == Some(leader)
                && now < peer.retry_time;
            if peer.answered_number < needed_number && !is_waiting {
                (peer.sent_number, peer.leader) = (self.query_id.number, Some(leader));
                peer.retry_time = now + RETRY_INTERVAL;
                groups.entry((leader.node, peer.answered_number)).or_default().push(shard);
            }
        }
        let create_query = |((node, answered_number), destinations)| {
            let requesters = (self.requesters.iter())
                .filter(|(_, requester)| requester.first_number > answered_number)
                .map(|(&shard, requester)| (shard, requester.term))
                .collect();
            (node, SummaryQuery { origin: self.node, id: self.query_id, requesters, destinations })
        };
        groups.into_iter().map(create_query).collect()
    }
}

#[cfg(test)]
mod tests {
    use bursa_ledger::{Leader, LeaderOptions, Ledger};
    use bursa_protocol::{LedgerConfig, Time};

    use super::*;

    const NONCE: u64 = 7;
    const PEER: ShardId = 2;

    fn plan_query(collector: &mut SummaryCollector, now: Duration) -> Option<SummaryQuery> {
        let queries = collector.plan_queries(|node| LeaderHint { node, term: 1 }, now);
        queries.into_iter().find_map(|(node, query)| (node == PEER).then_some(query))
    }

    /// Returns the requesters that get the reply.
    fn deliver_reply(collector: &mut SummaryCollector, query: SummaryQueryId) -> Vec<ShardId> {
        let ledger = Ledger::new(LedgerConfig::new(3, 500), PEER);
        let now = Time { monotonic: Duration::ZERO, unix_ms: 0 };
        let leader = Leader::new(&ledger, LeaderOptions::default(), 1, now);
        let summary = leader.summarize_pairs(&ledger, 0..2);
        collector.receive_reply(SummaryReply { query, shard: PEER, summary });
        collector.take_deliveries(|_| true).into_iter().map(|(shard, _)| shard).collect()
    }

    #[test]
    fn a_requester_gets_one_reply_and_only_to_a_later_query_of_this_process() {
        let mut collector = SummaryCollector::new(0, NONCE, 3);
        collector.add_requester(0, 1);
        let first = plan_query(&mut collector, Duration::ZERO).unwrap();
        collector.add_requester(1, 1);
        assert!(plan_query(&mut collector, Duration::ZERO).is_none());
        let foreign_id = SummaryQueryId { nonce: NONCE + 1, ..first.id };
        assert_eq!(deliver_reply(&mut collector, foreign_id), [0; 0]);
        assert_eq!(deliver_reply(&mut collector, first.id), [0]);
        assert_eq!(deliver_reply(&mut collector, first.id), [0; 0]);

        let second = plan_query(&mut collector, Duration::ZERO).unwrap();
        assert_eq!(second.requesters, BTreeMap::from([(1, 1)]));
        let retry = plan_query(&mut collector, RETRY_INTERVAL).unwrap();
        assert_eq!(deliver_reply(&mut collector, second.id), [1]);
        assert_eq!(deliver_reply(&mut collector, retry.id), [0; 0]);
        assert!(plan_query(&mut collector, 2 * RETRY_INTERVAL).is_none());
    }
}
