//! One node: its replicas and everything that they share.

mod history;
mod maintenance;
mod messages;
mod open;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{Ledger, RequestId};
use bursa_protocol::{
    ClusterMap, NodeId, NodeStatus, ProcessUsage, Request, RequestError, Response, ShardId, Time,
};
use bursa_storage::{HistoryView, StorageError};
use rand::Rng;
use rayon::ThreadPool;

use self::history::HistoryState;
pub use self::open::create_state;
use crate::boot::Boot;
use crate::executor::{ShardExecutor, ShardInput, StoredReplica};
use crate::host::Host;
use crate::io::Outcome;
use crate::pacer::Pacer;
use crate::raft_types::draw_replica_id;
use crate::workers::run_steps;
use crate::{Effect, Input};

/// Bounds the time of one poll, and so the delay of heartbeats, under overload.
const PROPOSED_BYTES_PER_POLL: usize = 1 << 20;

const PARALLEL_BUILDS_MAX: usize = 12;

pub struct Node {
    host: Host,
    replicas: BTreeMap<ShardId, ShardExecutor>,
    boot: Boot,
    pacer: Pacer,
    history: HistoryState,
    /// The next shard to propose, while a round is unfinished.
    round_cursor: Option<ShardId>,
    /// The nodes that share a shard with this one.
    raft_peers: BTreeSet<NodeId>,
    next_tick: Duration,
    tick_count: u64,
    /// The version of the map that is on disk or on its way there.
    stored_map_version: u64,
    /// The version of the map that was last pushed to the Raft peers.
    pushed_map_version: u64,
    is_writing_map: bool,
    is_measuring_disk: bool,
    fatal_error: Option<StorageError>,
}

impl Node {
    pub fn handle(&mut self, input: Input, now: Time) {
        self.host.context.now = now;
        match input {
            Input::Packet { peer, packet } => self.receive_packet(peer, packet),
            Input::PeerDown(peer) => self.handle_peer_down(peer),
            Input::Request { id, request } => {
                if let Err(error) = self.handle_request(id, request) {
                    self.host.fail_request(id, error);
                }
            }
            Input::Completion(completion) => self.complete_job(*completion.0),
            Input::Load { busy_percent } => self.pacer.record_load(busy_percent),
        }
    }

    /// Appends what the driver must do to `effects`. Call it after a batch of inputs and at
    /// [`Self::get_deadline`]. An error is fatal, and the process must exit.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Result<(), StorageError> {
        self.host.context.now = now;
        let now = now.monotonic;
        if let Some(error) = self.fatal_error.take() {
            return Err(error);
        }
        if self.boot.poll(&self.raft_peers, &mut self.host) {
            self.handle_boot_progress();
        }
        if now >= self.next_tick {
            self.tick();
        }
        if self.boot.is_running() {
            self.poll_replicas(now);
        }

        self.push_map();

        let host = &mut self.host;
        let get_needed_position = || {
            self.replicas
                .values()
                .map(ShardExecutor::get_needed_wal_position)
                .min()
                .unwrap_or(u64::MAX)
        };
        effects.extend(host.wal.start_append(now, get_needed_position).map(Effect::Run));
        host.update_wal_status();
        let is_full_flush = now >= self.pacer.next_flush && !host.outbox.is_empty();
        if is_full_flush {
            self.pacer.record_flush(now);
        }
        host.outbox.flush(is_full_flush, |peer, effect| {
            host.context.peers.get_mut(peer).last_sent = now;
            host.counters.packets_sent += 1;
            effects.push(effect);
        });
        effects.append(&mut host.effects);
        Ok(())
    }

    fn poll_replicas(&mut self, now: Duration) {
        let workers = self.get_active_workers();
        let context = &self.host.context;
        run_steps(
            workers.as_deref(),
            &mut self.replicas.values_mut().collect::<Vec<_>>(),
            |replica| replica.estimate_applicable_bytes(),
            |replica| replica.poll(context),
        );
        for (&shard, replica) in &mut self.replicas {
            self.host.take_output(shard, &mut replica.output);
        }
        while !self.host.loopback.is_empty() {
            for message in mem::take(&mut self.host.loopback) {
                self.receive_routed_message(self.host.context.node, message);
            }
        }
        for shard in mem::take(&mut self.host.leader_changes) {
            self.broadcast(|| ShardInput::LeaderChange(shard));
        }
        self.propose_entries(now);
    }

    /// Workers cost more CPU in total, so they run only while the core thread cannot keep up.
    fn get_active_workers(&self) -> Option<Arc<ThreadPool>> {
        self.host.context.options.workers.clone().filter(|_| self.pacer.is_core_saturated())
    }

    /// Passes `input` to the replica of `shard`, if the node has one.
    fn dispatch(&mut self, shard: ShardId, input: ShardInput) {
        if let Some(replica) = self.replicas.get_mut(&shard) {
            replica.handle(input, &self.host.context);
            self.host.take_output(shard, &mut replica.output);
            if replica.is_deleted() {
                self.replicas.remove(&shard);
            }
        }
    }

    fn broadcast(&mut self, create_input: impl Fn() -> ShardInput) {
        for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.dispatch(shard, create_input());
        }
    }

    /// Without `stored`, the replica starts empty.
    fn add_replica(&mut self, shard: ShardId, stored: Option<StoredReplica>) {
        let Host { context, rng, .. } = &mut self.host;
        let stored = stored.unwrap_or_else(|| {
            StoredReplica::create_empty(draw_replica_id(context.node, rng), context)
        });
        let mut replica = ShardExecutor::new(shard, stored, rng.random(), context);
        self.host.take_output(shard, &mut replica.output);
        self.replicas.insert(shard, replica);
    }

    /// Lets each leader propose an entry. A large round takes several polls.
    fn propose_entries(&mut self, now: Duration) {
        let workers = self.get_active_workers();
        let (host, next_round, mut proposed_bytes) = (&mut self.host, self.pacer.next_round, 0);
        let mut leaders: Vec<_> = (self.replicas.range_mut(self.round_cursor.unwrap_or(0)..))
            .filter(|(_, replica)| {
                replica
                    .get_next_entry_time(next_round, &host.context)
                    .is_some_and(|time| time <= now)
            })
            .collect();
        let group_length = if workers.is_some() { PARALLEL_BUILDS_MAX } else { 1 };
        for group in leaders.chunks_mut(group_length) {
            if proposed_bytes >= PROPOSED_BYTES_PER_POLL {
                self.round_cursor = Some(*group[0].0);
                return;
            }
            let entry_sizes = run_steps(
                workers.as_deref(),
                group,
                |(_, replica)| replica.get_last_entry_bytes(),
                |(_, replica)| replica.propose_entry(&host.context),
            );
            proposed_bytes += entry_sizes.iter().sum::<usize>();
            for (shard, replica) in group {
                host.take_output(**shard, &mut replica.output);
            }
        }
        if (self.round_cursor.take().is_some() || proposed_bytes > 0) && now >= next_round {
            self.pacer.record_round(now);
        }
    }

    /// Returns the monotonic time at which to call [`Self::poll`] if no input arrives.
    pub fn get_deadline(&self) -> Duration {
        let host = &self.host;
        let replicas = self.replicas.values().filter(|_| self.boot.is_running());
        let replica_deadlines = replicas.flat_map(|replica| {
            let entry_time = replica.get_next_entry_time(self.pacer.next_round, &host.context);
            entry_time.into_iter().chain(replica.get_deadline(&host.context))
        });
        let flush_time = (!host.outbox.is_empty()).then_some(self.pacer.next_flush);
        let round_time = self.round_cursor.map(|_| Duration::ZERO);
        replica_deadlines.chain(flush_time).chain(round_time).fold(self.next_tick, Duration::min)
    }

    fn handle_request(&mut self, id: RequestId, request: Request) -> Result<(), RequestError> {
        if let Request::Shard { shard, .. }
        | Request::Forwarded { shard, .. }
        | Request::RecoverShard { shard } = request
            && shard >= self.host.context.map.ledger.shard_count
        {
            let shard_count = self.host.context.map.ledger.shard_count;
            return Err(RequestError::Invalid(format!(
                "shard {shard} does not exist: there are {shard_count} shards"
            )));
        }
        match request {
            Request::Shard { shard, .. } | Request::Forwarded { shard, .. }
                if !self.replicas.contains_key(&shard) =>
            {
                let leader = Some(self.host.context.router.get_leader(shard).node);
                return Err(RequestError::NotLeader { leader });
            }
            Request::Shard { shard, operation } => {
                self.dispatch(shard, ShardInput::Request { id, operation })
            }
            Request::Forwarded { shard, caller, operation } => {
                self.dispatch(shard, ShardInput::CallerRequest { id, caller, operation })
            }
            Request::GetNodeStatus => {
                let status = self.get_status(self.host.context.now);
                self.host.respond(id, Response::NodeStatus(Box::new(status)));
            }
            Request::ProbeArchive { config, creates_marker } => {
                self.probe_archive(id, config, creates_marker)?
            }
            Request::GetClusterMap => {
                self.host.respond(id, Response::ClusterMap(self.host.context.map.clone()))
            }
            Request::Delegate(_) => {
                return Err(RequestError::Invalid("only the server runs delegated queries".into()));
            }
            Request::RecoverShard { .. } if !self.boot.is_running() => {
                return Err(RequestError::Unavailable("the node is starting".into()));
            }
            Request::RecoverShard { shard } if !self.replicas.contains_key(&shard) => {
                let node = self.host.context.node;
                return Err(RequestError::Invalid(format!(
                    "node {node} has no replica of shard {shard}"
                )));
            }
            Request::RecoverShard { shard } => self.dispatch(shard, ShardInput::Recover { id }),
        }
        Ok(())
    }

    fn complete_job(&mut self, outcome: Outcome) {
        let host = &mut self.host;
        match outcome {
            Outcome::WalWritten { wal, result } => {
                match host.wal.complete_append(wal, result, host.context.now.monotonic) {
                    Ok(byte_count) => {
                        host.counters.wal_writes += 1;
                        host.counters.wal_bytes += byte_count;
                    }
                    Err(error) => self.fatal_error = Some(error),
                }
                host.update_wal_status();
            }
            Outcome::NodeFileWritten(result) => {
                let result = result
                    .inspect_err(|error| tracing::warn!(%error, "writing the node file failed"));
                self.boot.complete_write(result.is_ok(), host);
            }
            Outcome::MapFileWritten { version, result } => {
                self.is_writing_map = false;
                match result {
                    Ok(()) => self.stored_map_version = version,
                    Err(error) => tracing::warn!(%error, "writing the cluster map failed"),
                }
            }
            Outcome::Answer { request, response } => host.respond(request, response),
            Outcome::FreeSpaceMeasured(result) => {
                self.is_measuring_disk = false;
                host.context.disk_free_bytes = result
                    .inspect_err(|error| tracing::warn!(%error, "measuring free space failed"))
                    .ok();
            }
            Outcome::Shard { shard, outcome } if self.replicas.contains_key(&shard) => {
                self.dispatch(shard, ShardInput::Completion(outcome))
            }
            // The replica was deleted while the job ran.
            Outcome::Shard { outcome, .. } => {
                if let Some(id) = outcome.get_request() {
                    host.fail_request(id, RequestError::NotLeader { leader: None });
                }
            }
        }
    }

    pub fn get_status(&self, now: Time) -> NodeStatus {
        let host = &self.host;
        let is_ready = |shard| self.replicas.get(&shard).is_some_and(ShardExecutor::is_ready);
        NodeStatus {
            node: host.context.node,
            ready: self.boot.is_running()
                && host.context.map.get_assigned_shards(host.context.node).all(is_ready),
            map_version: host.context.map.version,
            boot_epoch: self.boot.get_epoch(),
            disk_free_bytes: host.context.disk_free_bytes.unwrap_or(0),
            disk_full: host.context.is_disk_full(),
            disk_stalled: host.context.wal.is_stalled(now.monotonic),
            entry_interval_us: self.pacer.get_interval().as_micros() as u64,
            counters: host.counters,
            save_latency: host.save_latency,
            credit_latency: host.credit_latency,
            process: ProcessUsage::default(),
            history: self.get_history_status(),
            id_index: host.context.store.cache.get_status(),
            replicas: self.replicas.values().map(ShardExecutor::get_status).collect(),
        }
    }

    /// Whether the node would learn of a revocation: through the log of a shard, or, if it has no
    /// replica, from a peer.
    pub fn is_in_contact(&self) -> bool {
        let context = &self.host.context;
        let is_reachable = |(node, _)| context.peers.get(node).is_reachable(context.get_time());
        self.replicas.values().any(ShardExecutor::is_ready)
            || self.replicas.is_empty() && context.map.get_members().any(is_reachable)
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.host.context.map
    }

    /// Whether the map's tokens can be trusted. Until then the driver must admit no client.
    pub fn is_map_confirmed(&self) -> bool {
        !self.host.is_map_unverified
    }

    /// Returns the local replica's applied state, which may be stale.
    pub fn get_ledger(&self, shard: ShardId) -> Option<&Ledger> {
        Some(&self.replicas.get(&shard)?.get_machine()?.ledger)
    }

    /// Returns the local replica's applied history, which may be stale.
    pub fn get_history(&self, shard: ShardId) -> Option<HistoryView> {
        Some(self.replicas.get(&shard)?.get_machine()?.history.get_view())
    }

    /// Starts handing the leaderships over. That is done when [`Self::is_leading`] is false.
    pub fn begin_shutdown(&mut self) {
        self.host.context.is_shutting_down = true;
        self.next_tick = Duration::ZERO;
    }

    /// Whether the node leads a shard that another node could lead.
    pub fn is_leading(&self) -> bool {
        self.replicas.values().any(ShardExecutor::can_hand_over)
    }
}
