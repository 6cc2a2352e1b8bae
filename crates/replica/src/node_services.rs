//! The part of a node that its replicas share, and that acts on their output.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{PairMessage, RequestId};
use bursa_protocol::{
    ClusterMap, LatencyHistogram, NodeCounters, NodeId, RequestError, Response, RetainedId, ShardId,
};
use rand::rngs::SmallRng;

use crate::bulk::{BulkPacer, CongestionDetector};
use crate::context::NodeContext;
use crate::io::Outcome;
use crate::message::{LeaderHint, Message, PairEnvelope, RoutedMessage};
use crate::node_health::NodeHealth;
use crate::node_map::MapSource;
use crate::outbox::Outbox;
use crate::output::{Action, ReplicaOutput};
use crate::reads::ReadScheduler;
use crate::summary_collector::SummaryCollector;
use crate::wal_queue::WalQueue;
use crate::{Effect, Job, JobClass, Lane};

pub struct NodeServices {
    pub context: NodeContext,
    /// After changing it, call [`Self::update_wal_status`].
    pub wal: WalQueue,
    pub outbox: Outbox,
    pub reads: ReadScheduler,
    pub summaries: SummaryCollector,
    pub effects: Vec<Effect>,
    /// Routed messages whose target is this node.
    pub loopback: VecDeque<RoutedMessage>,
    /// Shards whose new leader the local leaders have yet to be told of.
    pub leader_changes: Vec<ShardId>,
    pub should_abandon_replicas: bool,
    pub counters: NodeCounters,
    pub save_latency: LatencyHistogram,
    pub credit_latency: LatencyHistogram,
    pub congestion: CongestionDetector,
    pub health: NodeHealth,
    pub bulk_pacer: BulkPacer,
    pub rng: SmallRng,
    /// The retained histories on the node's disk.
    pub retained_ids: BTreeSet<RetainedId>,
}

impl NodeServices {
    pub fn get_time(&self) -> Duration {
        self.context.get_time()
    }

    pub fn update_wal_status(&mut self) {
        self.context.wal = self.wal.get_status();
    }

    /// Empties the output of the replica of `shard`.
    pub fn take_output(&mut self, shard: ShardId, output: &mut ReplicaOutput) {
        let records = output.wal.take_records(self.wal.get_pending_sequence());
        if !records.is_empty() {
            records.into_iter().for_each(|record| self.wal.push(record));
            self.update_wal_status();
        }
        for action in output.actions.drain(..) {
            self.run_action(shard, action);
        }
    }

    fn run_action(&mut self, shard: ShardId, action: Action) {
        match action {
            Action::Send { peer, message } => self.send(peer, Message::Shard { shard, message }),
            Action::SendOnLane { peer, lane, message } => {
                self.enqueue_on_lane(peer, lane, Message::Shard { shard, message }, true)
            }
            Action::SendDeferred { peer, message } => {
                self.enqueue_message(peer, Message::Shard { shard, message }, false)
            }
            Action::SendPairMessages { term, messages } => {
                for (destination, message) in messages {
                    self.send_pair_message(shard, term, destination, message)
                }
            }
            Action::RequestSummaries { term } => self.summaries.add_requester(shard, term),
            Action::SendSummary { node, reply } => {
                self.send_routed(node, RoutedMessage::Summary(reply))
            }
            Action::ReportArrival { node, source, arrived_end } => self.send_routed(
                node,
                RoutedMessage::Arrival { source, destination: shard, arrived_end },
            ),
            Action::Respond { id, response } => self.respond(id, response),
            Action::AnswerRead(answer) => self.reads.record_answer(answer, self.get_time()),
            Action::RunRead(job) => {
                if let Some(refusal) = self.reads.jobs.push_job(job) {
                    self.reads.record_answer(refusal, self.get_time());
                }
            }
            Action::Run { class, work } => {
                self.run_job(class, move || Outcome::Shard { shard, outcome: work() })
            }
            Action::AdoptMap(map, source) => self.adopt_map(&map, source),
            Action::AbandonReplicas => self.should_abandon_replicas = true,
            Action::RecordProposal => {
                self.wal.record_proposal();
                self.counters.entries_proposed += 1;
            }
            Action::StoreCommit(commit) => {
                if let Some(store) = &self.context.options.runtime_store
                    && let Err(error) = store.write_commit(shard, commit)
                {
                    tracing::warn!(shard, %error, "storing the commit index failed");
                }
            }
            Action::LearnLeader(hint) => self.learn_leader(shard, hint),
            Action::RecordTerm(term) => self.context.router.record_term(shard, term),
            Action::AnnounceLeader(hint) => {
                for (node, _) in self.context.map.clone().get_members() {
                    self.send_routed(node, RoutedMessage::Leader { shard, hint });
                }
            }
            Action::Invite { node, hint } => {
                self.send_via(node, node, RoutedMessage::Leader { shard, hint })
            }
            Action::RecordCheckedIncarnations(digests) => {
                Arc::make_mut(&mut self.context.checked_incarnations).insert(shard, digests);
            }
            Action::RecordRetention(id) => self.retained_ids.extend([id]),
            Action::Count(update) => update(&mut self.counters),
            Action::AddCount(get_counter, amount) => *get_counter(&mut self.counters) += amount,
            Action::RecordCommit { latency } => self.congestion.record_latency(latency),
            Action::RecordStall => self.health.record_stall(self.get_time()),
            Action::RecordTransfers(sample) => {
                self.save_latency.record(sample.latency, sample.saved_count);
                self.credit_latency.record(sample.latency, sample.credited_count);
                self.counters.transfers_refused += sample.refused_count;
            }
        }
    }

    /// Takes as much of `map` as its `source` allows.
    pub fn adopt_map(&mut self, map: &Arc<ClusterMap>, source: MapSource) {
        let previous = self.context.node_map.get_summary();
        self.context.node_map.receive_map(map, source);
        if self.context.node_map.get_summary() == previous {
            return;
        }
        let map = self.context.node_map.create_routing_map();
        if map != self.context.map {
            self.context.router.update_map(&map);
            self.context.map = map.clone();
            self.effects.push(Effect::MapChanged(map));
        }
    }

    pub fn respond(&mut self, id: RequestId, response: Response) {
        self.effects.push(Effect::Respond { id, response });
    }

    pub fn fail_request(&mut self, id: RequestId, error: RequestError) {
        self.respond(id, Response::Failed(error));
    }

    pub fn run_job(&mut self, class: JobClass, work: impl FnOnce() -> Outcome + Send + 'static) {
        self.effects.push(Effect::Run(Job::new(class, work)));
    }

    pub fn send(&mut self, peer: NodeId, message: Message) {
        self.enqueue_message(peer, message, true);
    }

    pub fn enqueue_message(&mut self, peer: NodeId, message: Message, is_urgent: bool) {
        self.enqueue_on_lane(peer, message.get_lane(), message, is_urgent);
    }

    fn enqueue_on_lane(&mut self, peer: NodeId, lane: Lane, message: Message, is_urgent: bool) {
        if peer != self.context.node && self.context.map.is_member(peer) {
            self.outbox.push(peer, lane, message, is_urgent);
        }
    }

    pub fn send_routed(&mut self, target: NodeId, message: RoutedMessage) {
        let now = self.get_time();
        let hop = self.context.router.paths.choose_first_hop(
            target,
            message.get_direction(),
            &self.context.peers,
            now,
        );
        // A node that this node's map does not list can be heard from, but not sent to.
        self.send_via(if self.context.map.is_member(hop) { hop } else { target }, target, message);
    }

    pub fn send_via(&mut self, hop: NodeId, target: NodeId, message: RoutedMessage) {
        if target == self.context.node && self.context.options.sends_to_self {
            let message = Message::Routed { target, is_relayed: false, message };
            self.outbox.push(target, message.get_lane(), message, false);
        } else if target == self.context.node {
            self.loopback.push_back(message);
        } else {
            self.enqueue_message(
                hop,
                Message::Routed { target, is_relayed: false, message },
                false,
            );
        }
    }

    fn send_pair_message(
        &mut self,
        source: ShardId,
        term: u64,
        destination: ShardId,
        message: PairMessage,
    ) {
        let expects_answer = message.expects_answer();
        let origin = LeaderHint { node: self.context.node, term };
        let envelope = PairEnvelope { source, destination, origin, is_forwarded: false, message };
        self.send_to_leader(destination, expects_answer, RoutedMessage::Pair(envelope));
    }

    pub fn send_to_leader(&mut self, shard: ShardId, expects_answer: bool, message: RoutedMessage) {
        self.send_routed(self.context.router.get_leader(shard).node, message);
        self.record_send(shard, expects_answer);
    }

    /// If `shard` has stopped answering, also asks its replicas who leads, and probes other paths.
    pub fn record_send(&mut self, shard: ShardId, expects_answer: bool) {
        let (leader, now) = (self.context.router.get_leader(shard), self.get_time());
        let has_timed_out = self.context.router.record_send(shard, expects_answer, now);
        self.probe_paths(leader.node, has_timed_out);
        if has_timed_out {
            for &node in self.context.map.clone().get_replica_nodes(shard) {
                let query = RoutedMessage::FindLeader { shard, origin: self.context.node };
                self.send_routed(node, query);
            }
        }
    }

    fn probe_paths(&mut self, target: NodeId, has_timed_out: bool) {
        let (origin, now) = (self.context.node, self.get_time());
        let NodeContext { router, peers, .. } = &mut self.context;
        for first_hop in router.paths.plan_probes(target, has_timed_out, peers, &mut self.rng, now)
        {
            self.send_via(first_hop, target, RoutedMessage::PathProbe { origin, first_hop });
        }
    }

    pub fn learn_leader(&mut self, shard: ShardId, hint: LeaderHint) {
        if self.context.router.learn_leader(shard, hint) {
            self.leader_changes.push(shard);
        }
    }
}
