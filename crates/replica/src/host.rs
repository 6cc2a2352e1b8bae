//! The part of a node that its replicas share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{PairMessage, RequestId};
use bursa_protocol::{
    ClusterMap, LatencyHistogram, NodeCounters, NodeId, RequestError, Response, ShardId, Time,
    TransferResult, TransferUpdates,
};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::io::Outcome;
use crate::message::{LeaderHint, Message, PairEnvelope, RoutedMessage, ShardMessage};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::raft_types::{FIRST_INCARNATION, ReplicaId, create_replica_id};
use crate::router::Router;
use crate::state_machine::StateStore;
use crate::wal_queue::WalQueue;
use crate::{Effect, Job, JobClass, NodeOptions};

pub struct Host {
    pub node: NodeId,
    pub now: Time,
    pub options: NodeOptions,
    pub map: Arc<ClusterMap>,
    pub store: StateStore,
    pub wal: WalQueue,
    pub peers: Peers,
    pub router: Router,
    pub outbox: Outbox,
    pub effects: Vec<Effect>,
    /// Routed messages whose target is this node.
    pub loopback: Vec<RoutedMessage>,
    /// Shards whose new leader the local leaders have yet to be told of.
    pub leader_changes: Vec<ShardId>,
    /// Shards with a file job outstanding. One job at a time keeps the writes to a shard's files
    /// in order, also when its replica is replaced meanwhile.
    pub busy_shards: BTreeSet<ShardId>,
    pub read_job_count: usize,
    /// Snapshot parts that local replicas are waiting for.
    pub fetch_count: usize,
    /// The shard that is writing a fetched segment. With one at a time, catching up slows down with
    /// the disk, and so yields to live traffic.
    pub downloading_shard: Option<ShardId>,
    /// Absent until it has been measured.
    pub disk_free_bytes: Option<u64>,
    pub is_shutting_down: bool,
    pub counters: NodeCounters,
    pub save_latency: LatencyHistogram,
    pub credit_latency: LatencyHistogram,
    pub rng: SmallRng,
    /// The node started without state and has not compared its map with a peer's, so the map may
    /// list tokens that were revoked.
    pub is_map_doubtful: bool,
}

impl Host {
    pub fn get_time(&self) -> Duration {
        self.now.monotonic
    }

    pub fn create_replica_id(&mut self) -> ReplicaId {
        create_replica_id(self.node, self.rng.random_range(FIRST_INCARNATION + 1..1 << 48))
    }

    pub fn is_assigned(&self, shard: ShardId) -> bool {
        self.map.get_replica_nodes(shard).contains(&self.node)
    }

    pub fn is_disk_full(&self) -> bool {
        self.wal.is_out_of_space()
            || self.disk_free_bytes.is_some_and(|free| free < self.options.disk_reserve_bytes)
    }

    /// Whether the node should keep the leaderships that it has.
    pub fn can_lead(&self) -> bool {
        !self.is_shutting_down && !self.is_disk_full() && !self.wal.is_stalled(self.get_time())
    }

    /// Adopts `map` if it is newer. Only committed maps circulate, so the highest version wins.
    pub fn adopt_map(&mut self, map: &Arc<ClusterMap>) {
        if map.version > self.map.version && map.cluster_id == self.map.cluster_id {
            self.map = map.clone();
            self.router.update_map(map);
            self.effects.push(Effect::MapChanged(map.clone()));
        }
    }

    pub fn respond(&mut self, id: RequestId, response: Response) {
        self.effects.push(Effect::Respond { id, response });
    }

    pub fn fail_request(&mut self, id: RequestId, error: RequestError) {
        self.respond(id, Response::Failed(error));
    }

    pub fn record_transfer_updates(&mut self, updates: &TransferUpdates, arrival: Duration) {
        let (mut saved_count, mut credited_count) = (0, 0);
        for (_, result) in &updates.results {
            saved_count += u64::from(matches!(result, TransferResult::Saved { .. }));
            credited_count += u64::from(matches!(result, TransferResult::Credited { .. }));
            self.counters.transfers_refused +=
                u64::from(matches!(result, TransferResult::RetryLater { .. }));
        }
        let latency = self.get_time() - arrival;
        self.save_latency.record(latency, saved_count + credited_count);
        self.credit_latency.record(latency, credited_count + updates.credited.len() as u64);
    }

    pub fn run_job(&mut self, class: JobClass, work: impl FnOnce() -> Outcome + Send + 'static) {
        self.effects.push(Effect::Run(Job::new(class, work)));
    }

    pub fn send(&mut self, peer: NodeId, message: Message) {
        if peer != self.node && self.map.is_member(peer) {
            self.outbox.push(peer, message);
        }
    }

    pub fn send_to_replica(&mut self, peer: NodeId, shard: ShardId, message: ShardMessage) {
        self.send(peer, Message::Shard { shard, message });
    }

    pub fn send_routed(&mut self, target: NodeId, message: RoutedMessage) {
        let now = self.get_time();
        let hop = self.router.choose_first_hop(target, message.get_direction(), &self.peers, now);
        // A node that this node's map does not list can be heard from, but not sent to.
        self.send_via(if self.map.is_member(hop) { hop } else { target }, target, message);
    }

    pub fn send_via(&mut self, hop: NodeId, target: NodeId, message: RoutedMessage) {
        if target == self.node && self.options.sends_to_self {
            self.outbox.push(target, Message::Routed { target, message });
        } else if target == self.node {
            self.loopback.push(message);
        } else {
            self.send(hop, Message::Routed { target, message });
        }
    }

    pub fn send_pair_message(
        &mut self,
        source: ShardId,
        term: u64,
        destination: ShardId,
        message: PairMessage,
    ) {
        let expects_answer = message.expects_answer();
        let origin = LeaderHint { node: self.node, term };
        let envelope = PairEnvelope { source, destination, origin, is_forwarded: false, message };
        self.send_to_leader(destination, expects_answer, RoutedMessage::Pair(envelope));
    }

    /// If `shard` has stopped answering, also asks its replicas who leads.
    pub fn send_to_leader(&mut self, shard: ShardId, expects_answer: bool, message: RoutedMessage) {
        let (leader, now) = (self.router.get_leader(shard), self.get_time());
        let has_timed_out = self.router.record_send(shard, expects_answer, now);
        self.send_routed(leader.node, message);
        if has_timed_out {
            for &node in self.map.clone().get_replica_nodes(shard) {
                let query =
                    RoutedMessage::FindLeader { shard, term: leader.term, origin: self.node };
                self.send_routed(node, query);
            }
        }
    }

    pub fn learn_leader(&mut self, shard: ShardId, hint: LeaderHint) {
        if self.router.learn_leader(shard, hint) {
            self.leader_changes.push(shard);
        }
    }
}
