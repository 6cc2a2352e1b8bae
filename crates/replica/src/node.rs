//! One node: its replicas and everything that they share.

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
use rayon::ThreadPool;

pub use self::open::create_state;
use crate::boot::Boot;
use crate::host::Host;
use crate::io::Outcome;
use crate::pacer::Pacer;
use crate::replica::{Replica, complete_history_read};
use crate::workers::run_steps;
use crate::{Effect, Input};

/// Bounds the time of one poll, and so the delay of heartbeats, under overload.
const PROPOSED_BYTES_PER_POLL: usize = 1 << 20;

const PARALLEL_BUILDS_MAX: usize = 12;

pub struct Node {
    host: Host,
    replicas: BTreeMap<ShardId, Replica>,
    boot: Boot,
    pacer: Pacer,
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
        self.host.now = now;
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
        self.host.now = now;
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
            self.replicas.values().map(Replica::get_needed_wal_position).min().unwrap_or(u64::MAX)
        };
        effects.extend(host.wal.start_append(now, get_needed_position).map(Effect::Run));
        let is_full_flush = now >= self.pacer.next_flush && !host.outbox.is_empty();
        if is_full_flush {
            self.pacer.record_flush(now);
        }
        host.outbox.flush(is_full_flush, |peer, effect| {
            host.peers.get_mut(peer).last_sent = now;
            host.counters.packets_sent += 1;
            effects.push(effect);
        });
        effects.append(&mut host.effects);
        Ok(())
    }

    fn poll_replicas(&mut self, now: Duration) {
        self.host.fetch_count =
            self.replicas.values().filter(|replica| replica.is_fetching()).count();
        self.replicas.values_mut().for_each(|replica| replica.begin_poll(&mut self.host));
        self.apply_entries();
        self.replicas.values_mut().for_each(|replica| replica.finish_poll(&mut self.host));
        while !self.host.loopback.is_empty() {
            for message in mem::take(&mut self.host.loopback) {
                self.receive_routed_message(message);
            }
        }
        for shard in mem::take(&mut self.host.leader_changes) {
            self.replicas.values_mut().for_each(|replica| replica.handle_peer_leader_change(shard));
        }
        self.propose_entries(now);
    }

    /// Workers cost more CPU in total, so they run only while the core thread cannot keep up.
    fn get_active_workers(&self) -> Option<Arc<ThreadPool>> {
        self.host.options.workers.clone().filter(|_| self.pacer.is_core_saturated())
    }

    fn apply_entries(&mut self) {
        let workers = self.get_active_workers();
        let host = &mut self.host;
        let mut replicas: Vec<_> =
            self.replicas.values_mut().filter(|replica| replica.can_apply(host)).collect();
        let results = run_steps(
            workers.as_deref(),
            &mut replicas,
            |replica| replica.get_applicable_bytes(),
            |replica| replica.apply_ledger_entries(),
        );
        for (replica, result) in replicas.into_iter().zip(results) {
            replica.finish_applying(result, host);
        }
    }

    /// Lets each leader propose an entry. A large round takes several polls.
    fn propose_entries(&mut self, now: Duration) {
        let workers = self.get_active_workers();
        let (host, next_round, mut proposed_bytes) = (&mut self.host, self.pacer.next_round, 0);
        let time = host.now;
        let mut leaders: Vec<_> = (self.replicas.range_mut(self.round_cursor.unwrap_or(0)..))
            .filter(|(_, replica)| {
                replica.get_next_entry_time(next_round, host).is_some_and(|time| time <= now)
            })
            .collect();
        let group_length = if workers.is_some() { PARALLEL_BUILDS_MAX } else { 1 };
        for group in leaders.chunks_mut(group_length) {
            if proposed_bytes >= PROPOSED_BYTES_PER_POLL {
                self.round_cursor = Some(*group[0].0);
                return;
            }
            let entries = run_steps(
                workers.as_deref(),
                group,
                |(_, replica)| replica.get_last_entry_bytes(),
                |(_, replica)| replica.build_entry(time),
            );
            for ((_, replica), entry) in group.iter_mut().zip(entries) {
                proposed_bytes += replica.propose_entry(entry, host);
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
            let entry_time = replica.get_next_entry_time(self.pacer.next_round, host);
            entry_time.into_iter().chain(replica.get_deadline(host))
        });
        let flush_time = (!host.outbox.is_empty()).then_some(self.pacer.next_flush);
        let round_time = self.round_cursor.map(|_| Duration::ZERO);
        replica_deadlines.chain(flush_time).chain(round_time).fold(self.next_tick, Duration::min)
    }

    fn handle_request(&mut self, id: RequestId, request: Request) -> Result<(), RequestError> {
        if let Request::Shard { shard, .. } | Request::RecoverShard { shard } = request
            && shard >= self.host.map.ledger.shard_count
        {
            let shard_count = self.host.map.ledger.shard_count;
            return Err(RequestError::Invalid(format!(
                "shard {shard} does not exist: there are {shard_count} shards"
            )));
        }
        match request {
            Request::Shard { shard, operation } => match self.replicas.get_mut(&shard) {
                Some(replica) => replica.submit(id, operation, &mut self.host),
                None => {
                    return Err(RequestError::NotLeader {
                        leader: Some(self.host.router.get_leader(shard).node),
                    });
                }
            },
            Request::GetNodeStatus => {
                let status = self.get_status(self.host.now);
                self.host.respond(id, Response::NodeStatus(Box::new(status)));
            }
            Request::GetClusterMap => {
                self.host.respond(id, Response::ClusterMap(self.host.map.clone()))
            }
            Request::Delegate(_) => {
                return Err(RequestError::Invalid("only the server runs delegated queries".into()));
            }
            Request::RecoverShard { .. } if !self.boot.is_running() => {
                return Err(RequestError::Unavailable("the node is starting".into()));
            }
            Request::RecoverShard { shard } => {
                let missing = || {
                    RequestError::Invalid(format!(
                        "node {} has no replica of shard {shard}",
                        self.host.node
                    ))
                };
                let replica = self.replicas.get_mut(&shard).ok_or_else(missing)?;
                replica.request_recovery(id, &mut self.host).map_err(RequestError::Invalid)?;
            }
        }
        Ok(())
    }

    fn complete_job(&mut self, outcome: Outcome) {
        let host = &mut self.host;
        match outcome {
            Outcome::WalWritten { wal, result } => {
                match host.wal.complete_append(wal, result, host.now.monotonic) {
                    Ok(byte_count) => {
                        host.counters.wal_writes += 1;
                        host.counters.wal_bytes += byte_count;
                    }
                    Err(error) => self.fatal_error = Some(error),
                }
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
            Outcome::FreeSpaceMeasured(result) => {
                self.is_measuring_disk = false;
                host.disk_free_bytes = result
                    .inspect_err(|error| tracing::warn!(%error, "measuring free space failed"))
                    .ok();
            }
            Outcome::FileJobDone { shard, replica: id, outcome } => {
                host.busy_shards.remove(&shard);
                host.downloading_shard.take_if(|downloading| *downloading == shard);
                if let Some(replica) =
                    self.replicas.get_mut(&shard).filter(|replica| replica.get_id() == id)
                {
                    replica.complete_file_job(outcome, host);
                    if replica.is_deleted() {
                        self.replicas.remove(&shard);
                    }
                }
            }
            Outcome::SegmentRead { shard, read } => {
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.complete_segment_read(read, host);
                }
            }
            Outcome::HistoryRead { shard, request, result } => {
                complete_history_read(self.replicas.get_mut(&shard), request, result, host);
            }
        }
    }

    pub fn get_status(&self, now: Time) -> NodeStatus {
        let host = &self.host;
        let is_ready = |shard| self.replicas.get(&shard).is_some_and(Replica::is_ready);
        NodeStatus {
            node: host.node,
            ready: self.boot.is_running() && host.map.get_assigned_shards(host.node).all(is_ready),
            map_version: host.map.version,
            boot_epoch: self.boot.get_epoch(),
            disk_free_bytes: host.disk_free_bytes.unwrap_or(0),
            disk_full: host.is_disk_full(),
            disk_stalled: host.wal.is_stalled(now.monotonic),
            entry_interval_us: self.pacer.get_interval().as_micros() as u64,
            counters: host.counters,
            save_latency: host.save_latency,
            credit_latency: host.credit_latency,
            process: ProcessUsage::default(),
            replicas: self.replicas.values().map(Replica::get_status).collect(),
        }
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.host.map
    }

    /// Whether the map's tokens can be trusted. Until then the driver must admit no client.
    pub fn is_map_confirmed(&self) -> bool {
        !self.host.is_map_doubtful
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
        self.host.is_shutting_down = true;
        self.next_tick = Duration::ZERO;
    }

    /// Whether the node leads a shard that another node could lead.
    pub fn is_leading(&self) -> bool {
        self.replicas.values().any(Replica::can_hand_over)
    }
}
