//! One node: its replicas and everything that they share.

mod archive_peers;
mod archive_probe;
mod file_writer;
mod genesis;
mod history;
mod load;
mod maintenance;
mod map_gossip;
mod messages;
mod open;
mod reads;
mod restore;
mod retained;
mod scheduler;
mod summaries;
mod versions;
mod wal_maintenance;

use std::collections::{BTreeMap, BTreeSet};

use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{Ledger, RequestId};
use bursa_protocol::{
    BackupProgress, ClusterMap, Extensions, NodeId, NodeStatus, ProcessUsage, Request,
    RequestError, Response, ShardId, Time, UnreachablePeers, WitnessWaits,
};
use bursa_storage::{HistoryView, StorageError};

use self::file_writer::NodeFileWriter;
pub use self::genesis::{check_stored_genesis, has_started_with_state, remove_first_state};
use self::history::HistoryState;
use self::map_gossip::MapGossip;
pub use self::open::create_state;
use self::wal_maintenance::WalMaintenance;
use crate::executor::ExecutorSummary;
use crate::flood_detector::{EventRate, FloodDetector};
use crate::io::Outcome;
use crate::message::Message;
use crate::node_map::{MapState, MapSummary};
use crate::node_services::NodeServices;
use crate::pacer::Pacer;
use crate::shard_input::ShardInput;

use crate::shard_outcome::ShardOutcome;
use crate::slot::ExecutorSlot;
use crate::{Effect, Input};

/// Several reports to the placement controller, each of which is answered, and an election.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);

/// A poll is due this long before each tick. The ticks of a throttled process fall into step with its
/// scheduler's period, and so would never be late.
const DELAY_SAMPLE_LEAD: Duration = Duration::from_millis(70);

pub struct Node {
    services: NodeServices,
    replicas: BTreeMap<ShardId, ExecutorSlot>,
    file_writer: NodeFileWriter,
    /// See [`crate::message::Health::process_nonce`].
    process_nonce: u64,
    pacer: Pacer,
    event_rate: EventRate,
    flood_detector: FloodDetector,
    history: HistoryState,
    wal_maintenance: WalMaintenance,
    /// The next shard to propose, while a round is unfinished.
    round_cursor: Option<ShardId>,
    /// The node's map at the last poll of the replicas.
    polled_map: MapSummary,
    /// The nodes that share a shard with this one.
    raft_peers: BTreeSet<NodeId>,
    next_tick: Duration,
    tick_count: u64,
    /// Of each replica, as of its last tick.
    tick_summaries: Vec<ExecutorSummary>,
    /// When the next poll is due. Absent before the first one.
    deadline: Option<Duration>,
    next_data_probe: Duration,
    /// Until when an answer from a working shard counts as contact.
    contact_end: Duration,
    /// Absent if no peer can fall silent before the next tick.
    next_silence_check: Option<Duration>,
    map_gossip: MapGossip,
    is_measuring_disk: bool,
    fatal_error: Option<StorageError>,
}

impl Node {
    pub fn handle(&mut self, input: Input, now: Time) {
        self.services.context.now = now;
        match input {
            Input::Packet { peer, packet } => self.receive_packet(peer, packet),
            Input::PartialPacket { peer, lane } => {
                self.services.context.peers.get_mut(peer).record_partial_packet(lane, now.monotonic)
            }
            Input::PeerDown(peer) => self.handle_peer_down(peer),
            Input::Request { id, request } => {
                if let Err(error) = self.handle_request(id, request) {
                    self.services.fail_request(id, error);
                }
            }
            Input::QueueDelay(delay) => self.services.bulk_pacer.record_queue_delay(delay),
            Input::AbandonedRequest(id) => self.services.reads.abandon_request(id),
            Input::Completion(completion) => self.complete_job(*completion.0),
            Input::Load { busy_permille, cpu_permille, run_queue_permille } => {
                // The busy time omits the wait between a wake-up and the CPU.
                self.pacer.record_load(busy_permille.max(cpu_permille + run_queue_permille));
                self.services.health.record_cpu_usage(cpu_permille);
            }
        }
    }

    /// Appends what the driver must do to `effects`. Call it after a batch of inputs and at
    /// [`Self::get_deadline`]. An error is fatal, and the process must exit.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Result<(), StorageError> {
        self.services.context.now = now;
        let now = now.monotonic;
        if let Some(error) = self.fatal_error.take() {
            return Err(error);
        }
        self.observe_map_version()?;
        self.services.health.record_poll_delay(now.saturating_sub(self.deadline.unwrap_or(now)));
        self.poll_silent_peers();
        self.file_writer.poll(&mut self.services);
        // A node that reports a map must have stopped using the archive of an earlier one.
        self.update_archive();
        self.services.bulk_pacer.refill_budget(&self.services.context.limits.bulk_budget, now);
        if now >= self.next_tick {
            self.tick();
        }
        self.start_read_round();
        self.poll_summaries();
        self.poll_replicas(now);
        self.flush_reads(effects);

        self.push_map();

        let services = &mut self.services;
        let get_needed_position = || {
            self.replicas
                .values()
                .map(ExecutorSlot::get_needed_wal_position)
                .min()
                .unwrap_or(u64::MAX)
        };
        if services.wal.get_pending_bytes() > 0 || !services.outbox.is_empty() {
            self.pacer.poll_empty_round(now, &services.context.wal);
        }
        if now >= self.pacer.get_append_time(services.wal.get_pending_bytes())
            && let Some(job) = services.wal.start_append(
                now,
                self.pacer.get_append_interval(),
                get_needed_position,
            )
        {
            self.pacer.record_append(now);
            effects.push(Effect::Run(job));
        }
        services.update_wal_status();
        let is_full_flush = now >= self.pacer.next_flush && !services.outbox.is_empty();
        if is_full_flush {
            self.pacer.record_flush(now, services.outbox.count_deferred_work());
        }
        services.outbox.flush(is_full_flush, |peer, effect| {
            services.context.peers.get_mut(peer).last_sent = now;
            services.counters.packets_sent += 1;
            if let Effect::Send { packet, .. } = &effect {
                services.health.record_traffic(packet.get_size_hint());
            }
            effects.push(effect);
        });
        effects.append(&mut services.effects);
        self.deadline = Some(self.compute_deadline().max(now));
        Ok(())
    }

    /// Returns the monotonic time at which to call [`Self::poll`] if no input arrives.
    pub fn get_deadline(&self) -> Duration {
        self.deadline.unwrap_or_default()
    }

    fn compute_deadline(&self) -> Duration {
        let flush_time = (!self.services.outbox.is_empty()).then_some(self.pacer.next_flush);
        let pending_bytes = self.services.wal.get_pending_bytes();
        // A time in the past means that the append waits for the disk instead.
        let append_time = Some(self.pacer.get_append_time(pending_bytes))
            .filter(|&time| pending_bytes > 0 && time > self.services.get_time());
        let sample_time = Some(self.next_tick.saturating_sub(DELAY_SAMPLE_LEAD))
            .filter(|&time| time > self.services.get_time());
        self.get_replica_deadlines()
            .chain(self.services.reads.get_deadline())
            .chain(self.services.summaries.get_deadline())
            .chain(sample_time)
            .chain(self.next_silence_check)
            .chain(flush_time)
            .chain(append_time)
            .fold(self.next_tick, Duration::min)
    }

    /// Returns the monotonic time before which only a full entry is built.
    pub fn get_next_round(&self) -> Duration {
        self.pacer.get_round_time(&self.services.context.wal)
    }

    /// Returns the monotonic time before which new reads only wait.
    pub fn get_next_read_round(&self) -> Duration {
        self.services.reads.get_next_round()
    }

    /// Returns the nodes that take a silence of this one for a failure.
    pub fn list_raft_peers(&self) -> impl Iterator<Item = NodeId> {
        self.raft_peers.iter().copied()
    }

    /// Returns the size of the log entries that the replicas keep in memory.
    pub fn get_log_bytes(&self) -> usize {
        self.get_summaries().iter().map(|summary| summary.log_bytes).sum()
    }

    fn get_summaries(&self) -> Vec<ExecutorSummary> {
        self.replicas.values().map(|slot| slot.get_summary(&self.services.context)).collect()
    }

    fn handle_request(&mut self, id: RequestId, request: Request) -> Result<(), RequestError> {
        if let Request::Shard { shard, .. }
        | Request::Forwarded { shard, .. }
        | Request::Backup { shard, .. }
        | Request::VerifyWithoutNodes { shard, .. }
        | Request::FenceShard { shard, .. }
        | Request::RecoverShard { shard, .. } = request
            && shard >= self.services.context.map.ledger.shard_count
        {
            let shard_count = self.services.context.map.ledger.shard_count;
            return Err(RequestError::Invalid(format!(
                "shard {shard} does not exist: there are {shard_count} shards"
            )));
        }
        match request {
            Request::Shard { shard, operation } if operation.is_replica_read() => {
                self.services.reads.submit_read(id, shard, None, operation)
            }
            Request::Forwarded { shard, caller, operation } if operation.is_replica_read() => {
                self.services.reads.submit_read(id, shard, Some(caller), operation)
            }
            Request::Shard { shard, operation } => {
                self.dispatch(shard, ShardInput::Request { id, operation })
            }
            Request::Forwarded { shard, caller, operation } => {
                self.dispatch(shard, ShardInput::CallerRequest { id, caller, operation })
            }
            Request::GetNodeStatus => {
                let status = self.get_status(self.services.context.now);
                self.services.respond(id, Response::NodeStatus(Box::new(status)));
            }
            Request::ProbeArchive { config, nonce, step } => {
                self.run_archive_step(id, config, nonce, step)?
            }
            Request::GetClusterMap => {
                self.services.respond(id, Response::ClusterMap(self.services.context.map.clone()))
            }
            Request::ConfirmRevocation { digest } => {
                self.check_revocation(&digest)?;
                self.services.respond(id, Response::RevocationConfirmed)
            }
            Request::Reads(batch) => {
                let (shard_count, now) =
                    (self.get_map().ledger.shard_count, self.services.get_time());
                self.services.reads.submit_batch(id, batch, shard_count, now)
            }
            Request::Delegate(_) | Request::CancelRead => {
                return Err(RequestError::Invalid("only a session runs this request".into()));
            }
            Request::Backup { shard, .. } if !self.replicas.contains_key(&shard) => {
                let progress = BackupProgress::Failed("the node has no such replica".into());
                self.services.respond(id, Response::Backup(progress));
            }
            Request::Backup { shard, request } => {
                self.dispatch(shard, ShardInput::Backup { id, request })
            }
            Request::RecoverShard { shard, .. } if !self.replicas.contains_key(&shard) => {
                let node = self.services.context.node;
                return Err(RequestError::Invalid(format!(
                    "node {node} has no replica of shard {shard}"
                )));
            }
            Request::FenceShard { shard, fence } => {
                tracing::info!(shard, action = "fence the shard", "admin action");
                self.dispatch(shard, ShardInput::Fence { id, fence })
            }
            Request::RecoverShard { shard, plan } => {
                tracing::info!(shard, action = "recover the shard", "admin action");
                self.dispatch(shard, ShardInput::Recover { id, plan })
            }
            Request::VerifyWithoutNodes { shard, lost_nodes } => {
                tracing::info!(shard, ?lost_nodes, action = "declare nodes lost", "admin action");
                self.dispatch(shard, ShardInput::LostNodes(lost_nodes));
                self.handle_request(id, Request::GetNodeStatus)?
            }
            Request::RetainedHistory { id: history, action } => {
                self.handle_retained_request(id, history, action)?
            }
        }
        Ok(())
    }

    fn complete_job(&mut self, outcome: Outcome) {
        let services = &mut self.services;
        match outcome {
            Outcome::WalSynced { second_step } => {
                services.wal.record_sync();
                services.update_wal_status();
                services.effects.extend(second_step.map(Effect::Run));
                services.reads.advance_round(services.context.get_time());
                self.replicas.values_mut().for_each(ExecutorSlot::observe_wal_progress);
            }
            Outcome::WalWritten { wal, result } => {
                self.pacer.record_append_completion();
                services.reads.advance_round(services.context.get_time());
                self.replicas.values_mut().for_each(ExecutorSlot::observe_wal_progress);
                match services.wal.complete_append(wal, result, services.context.now.monotonic) {
                    Ok(byte_count) => {
                        // A wait for space says nothing about the disk's speed.
                        if !services.context.wal.is_out_of_space {
                            let latency = services.wal.get_status().last_latency;
                            services.health.record_sync(latency, services.get_time());
                        }
                        services.counters.wal_writes += 1;
                        services.counters.wal_bytes += byte_count;
                    }
                    Err(error) => self.fatal_error = Some(error),
                }
                services.update_wal_status();
            }
            Outcome::ReadJobsDone(group) => self.complete_read_jobs(group),
            Outcome::WalScrubbed(outcome) => self.complete_wal_scrub(outcome),
            Outcome::NodeFileWritten(result) => {
                self.file_writer.complete_write(result, services.get_time())
            }
            Outcome::MapFileWritten(result) => self.complete_map_write(result),
            Outcome::Answer { request, response } => services.respond(request, response),
            Outcome::RetainedHistoryDeleted { request, id } => {
                self.complete_retained_deletion(request, id)
            }
            Outcome::RetainedHistoriesCopied { id, progress } => {
                self.history.retained_copies.insert(id, progress);
            }
            Outcome::ArchiveProbed(result) => self.history.probe.record_result(result, services),
            Outcome::ArchiveQueried { peer, reply } => {
                reply.into_iter().for_each(|reply| services.send(peer, Message::Archive(reply)))
            }
            Outcome::FreeSpaceMeasured(result) => {
                self.is_measuring_disk = false;
                services.context.disk_free_bytes = result
                    .inspect_err(|error| tracing::warn!(%error, "measuring free space failed"))
                    .ok();
            }
            Outcome::Shard { shard, outcome } => {
                // The job may have held a permit.
                if !matches!(outcome, ShardOutcome::Pipeline(_)) {
                    self.request_polls();
                }
                self.dispatch(shard, ShardInput::Completion(outcome))
            }
            Outcome::StepDone { shard, executor } => self.complete_step(shard, executor),
        }
    }

    pub fn get_status(&self, now: Time) -> NodeStatus {
        let services = &self.services;
        let summaries = self.get_summaries();
        let is_ready = |shard| {
            summaries.iter().any(|summary| summary.status.shard == shard && summary.is_ready)
        };
        let (map, node) = (&services.context.map, services.context.node);
        let is_heard = |(peer, _)| {
            let last_received = services.context.peers.get(peer).last_received;
            last_received.is_some_and(|time| now.monotonic < time + CONTACT_TIMEOUT)
        };
        // A node without replicas serves through its peers, which refuse it once it is removed.
        let can_serve = match map.get_assigned_shards(node).next() {
            Some(_) => map.get_assigned_shards(node).all(is_ready),
            None => map.is_member(node) && map.get_members().any(is_heard),
        };
        let are_writes_failing = self.file_writer.are_writes_failing()
            || self.map_gossip.write_failures.is_persistent()
            || summaries.iter().any(|summary| summary.are_writes_failing);
        let waiting_leaders = summaries.iter().filter(|it| !it.awaited_witnesses.is_empty());
        let waits = waiting_leaders.map(|it| (it.status.shard, it.awaited_witnesses.clone()));
        let mut extensions = Extensions::default();
        extensions.insert(&WitnessWaits(waits.collect()));
        extensions.insert(&UnreachablePeers(services.health.list_unreachable_peers()));
        NodeStatus {
            node,
            ready: can_serve && !services.health.is_unready(now.monotonic),
            health: services.health.get_status(now.monotonic),
            map_version: services.context.map.version,
            boot_generation: self.file_writer.get_boot_generation(),
            disk_free_bytes: services.context.disk_free_bytes.unwrap_or(0),
            disk_full: services.context.is_disk_full(),
            disk_stalled: services.context.wal.is_stalled(now.monotonic)
                || are_writes_failing && !services.context.is_disk_full(),
            entry_interval_us: self.pacer.get_interval().as_micros() as u64,
            counters: services.counters,
            save_latency: services.save_latency,
            credit_latency: services.credit_latency,
            process: ProcessUsage::default(),
            history: self.get_history_status(&summaries),
            id_index: services.context.store.cache.get_status(),
            replicas: summaries.into_iter().map(|summary| summary.status).collect(),
            announced_terms: (0..services.context.map.ledger.shard_count)
                .map(|shard| services.context.router.get_highest_term(shard))
                .collect(),
            versions: self.get_versions(),
            cluster_version: map.cluster_version,
            extensions,
        }
    }

    /// Whether the node would learn of a revocation: through the log of a shard, or, if it has no
    /// replica, from a peer that has a ready one. Any other peer may be cut off as well.
    pub fn is_in_contact(&self) -> bool {
        self.replicas.values().any(ExecutorSlot::is_ready)
            || self.replicas.is_empty() && self.services.get_time() < self.contact_end
    }

    /// Whether no replica depends on a particular peer: for its verification, or to reach its vote floor.
    pub fn is_verified(&self) -> bool {
        self.get_summaries().iter().all(|summary| summary.is_verified)
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.services.context.map
    }

    /// Whether the map's tokens can be trusted. Until then the driver must admit no client.
    pub fn is_map_confirmed(&self) -> bool {
        self.services.context.node_map.get_state() != MapState::Initial
    }

    /// Absent until the node knows that its map is from this cluster's history.
    pub fn get_verified_map(&self) -> Option<&Arc<ClusterMap>> {
        self.services.context.node_map.get_verified()
    }

    /// Whether a job has the replica of `shard`, whose ledger and history are then unavailable.
    pub fn is_running_step(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(|slot| slot.get_executor().is_none())
    }

    /// Whether the files of `shard` only await their deletion or replacement.
    pub fn has_released_state(&self, shard: ShardId) -> bool {
        let executor = self.replicas.get(&shard).and_then(ExecutorSlot::get_executor);
        executor.is_some_and(|executor| executor.replica.has_released_state())
    }

    /// Returns the local replica's applied state, which may be stale, unless it is spilled.
    pub fn get_ledger(&self, shard: ShardId) -> Option<&Ledger> {
        let replica = &self.replicas.get(&shard)?.get_executor()?.replica;
        Some(&replica.get_machine().filter(|_| !replica.is_ledger_spilled())?.ledger)
    }

    /// Returns the local replica's applied history, which may be stale.
    pub fn get_history(&self, shard: ShardId) -> Option<HistoryView> {
        Some(self.replicas.get(&shard)?.get_executor()?.replica.get_machine()?.history.get_view())
    }

    /// Starts handing the leaderships over. That is done when [`Self::is_leading`] is false.
    pub fn begin_shutdown(&mut self) {
        self.services.context.is_shutting_down = true;
        self.next_tick = Duration::ZERO;
    }

    /// Whether the node leads a shard that another node could lead.
    pub fn is_leading(&self) -> bool {
        self.get_summaries().iter().any(|summary| summary.can_hand_over)
    }
}
