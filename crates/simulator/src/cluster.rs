//! Production nodes on simulated machines, driven by one seeded event loop.

mod binaries;
mod clone;
mod costs;
mod duplicate;
mod faults;
mod ingress;
mod machine;
mod network;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_memory_storage::{MemoryDisk, MemoryObjectStore};
use bursa_placement::initialize_placement;
use bursa_protocol::wire::{decode_value, encode_value};
use bursa_protocol::{
    ArchiveConfig, ClusterMap, ClusterVersion, LedgerConfig, NodeId, NodeInfo, NodeState,
    NodeStatus, ReplicaCount, RequestError, Response, Scope, ShardId, Time, TokenInfo,
};
use bursa_replica::{
    Effect, Input, Job, JobClass, Lane, Node, NodeOptions, OpenStore, Packet, create_state,
};
use bursa_storage::{Archive, Disk, HistoryView};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use uuid::Uuid;

pub use self::binaries::{NEW_BINARY, OLD_BINARY};
pub use self::clone::RecoveredClone;
pub use self::costs::CostModel;
pub use self::duplicate::SuspendedMachine;
pub use self::faults::Stop;
use self::ingress::Arrival;
use self::machine::Machine;
use self::network::Delivery;
pub use self::network::{Network, PacketFaults, SlowLink};
use crate::checker::CopyTracker;
use crate::counters::Counters;
use crate::queue::EventQueue;
use crate::violation::Verdict;

/// The wall-clock time at which every simulation starts.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;

/// Inputs that arrive within this time of each other share a poll, as on a busy server.
const POLL_DELAY: Duration = Duration::from_micros(50);

/// A node whose deadline stays in the past for this many polls would burn a core on a server.
const OVERDUE_POLLS_MAX: u32 = 1000;

const ARCHIVE_ID: Uuid = Uuid::from_u128(1);

const STEP_LATENCY: RangeInclusive<Duration> = Duration::from_micros(20)..=Duration::from_millis(3);

/// Gives a starting node its disk. Tests inject bugs by replacing it.
pub type MountDisk = fn(&MemoryDisk, NodeId, &ClusterMap) -> Arc<dyn Disk>;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub seed: u64,
    pub ledger: LedgerConfig,
    pub node_count: u32,
    pub replica_count: ReplicaCount,
    /// The first nodes are in these zones in turn. Empty for nodes without zones.
    pub zones: &'static [&'static str],
    /// The version at which the cluster starts.
    pub cluster_version: ClusterVersion,
    pub node: NodeOptions,
    /// One way, between any two machines.
    pub network_latency: RangeInclusive<Duration>,
    pub wal_latency: RangeInclusive<Duration>,
    /// The duration of every job that is not a WAL append.
    pub job_latency: RangeInclusive<Duration>,
    pub costs: CostModel,
    /// Off only to show what admission control prevents.
    pub has_admission_control: bool,
    /// Passes every packet through the wire encoding.
    pub encodes_packets: bool,
    pub mount_disk: MountDisk,
    /// Starts the cluster with an archive, and with this limit of local history.
    pub local_history_mib: Option<u64>,
}

impl ClusterOptions {
    /// Returns production options on a data-centre network with fast disks.
    pub fn new(ledger: LedgerConfig, node_count: u32, seed: u64) -> Self {
        Self {
            seed,
            ledger,
            node_count,
            replica_count: ReplicaCount::default(),
            zones: &[],
            cluster_version: ClusterVersion::LATEST,
            node: NodeOptions::default(),
            network_latency: Duration::from_micros(100)..=Duration::from_micros(300),
            wal_latency: Duration::from_micros(500)..=Duration::from_micros(1500),
            job_latency: Duration::from_millis(1)..=Duration::from_millis(5),
            costs: CostModel::default(),
            has_admission_control: true,
            encodes_packets: false,
            local_history_mib: None,
            mount_disk: |disk, _, _| Arc::new(disk.clone()),
        }
    }
}

pub struct Cluster {
    pub network: Network,
    pub counters: Counters,
    /// The store that every archive URL leads to.
    pub store: MemoryObjectStore,
    /// Added to each job that uses the store.
    pub archive_delay: Duration,
    /// The highest version whose finalization was requested. No node may exit for a later one.
    pub requested_version: ClusterVersion,
    /// For the checker, which reads despite outages and damaged objects.
    observed_archive: Arc<Archive>,
    options: ClusterOptions,
    machines: Vec<Machine>,
    copies: CopyTracker,
    /// The newest map that any node has adopted.
    map: Arc<ClusterMap>,
    now: Duration,
    events: EventQueue<Event>,
    next_request: RequestId,
    rng: StdRng,
}

enum Event {
    /// `boot` is the receiver's boot count when the input was sent.
    Input {
        node: NodeId,
        boot: u64,
        input: Input,
    },
    Arrival {
        node: NodeId,
        boot: u64,
        arrival: Arrival,
    },
    Job {
        node: NodeId,
        boot: u64,
        job: Job,
    },
    Poll {
        node: NodeId,
    },
    Output(Step),
}

/// What an observer of the cluster can react to.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a step is consumed at once")]
pub enum Step {
    /// The node's state may have changed.
    Polled(NodeId),
    /// A response has reached the client.
    Response(RequestId, Response),
    /// The node exited with an error that no injected fault explains.
    Exited(NodeId, String),
}

impl Cluster {
    /// Creates the state of every node, as `bursa init` does, and starts them.
    pub fn new(mut options: ClusterOptions) -> Self {
        let store = MemoryObjectStore::default();
        let archive = Archive::new(Arc::new(store.without_faults()), ARCHIVE_ID.as_u128());
        archive.write_marker().expect("a new store has no faults");
        let shared_store = Arc::new(store.clone());
        options.node.open_store = OpenStore(Arc::new(move |_| Ok(shared_store.clone())));
        let map = Arc::new(create_map(&options));
        let mut cluster = Self {
            network: Network::new(options.network_latency.clone()),
            counters: Counters::default(),
            store,
            archive_delay: Duration::ZERO,
            requested_version: options.cluster_version,
            observed_archive: Arc::new(archive),
            machines: Vec::new(),
            copies: CopyTracker::default(),
            now: Duration::ZERO,
            events: EventQueue::default(),
            next_request: 0,
            rng: StdRng::seed_from_u64(options.seed),
            map,
            options,
        };
        for node in 0..cluster.options.node_count {
            let machine = Machine::new(cluster.map.clone());
            let disk = (cluster.options.mount_disk)(&machine.disk, node, &cluster.map);
            create_state(disk, node, &cluster.map).expect("a new disk has no faults");
            cluster.machines.push(machine);
            cluster.start_node(node);
        }
        cluster
    }

    /// Whether any input waits for a node's CPU or for the link from the client.
    pub fn has_queued_input(&self) -> bool {
        self.machines.iter().any(|it| it.cpu.is_busy(self.now) || it.client_link.is_busy(self.now))
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns a running replica's history, which reads through to the archive.
    pub fn get_history(&self, node: NodeId, shard: ShardId) -> Option<HistoryView> {
        Some(self.get_node(node)?.get_history(shard)?.with_archive(self.observed_archive.clone()))
    }

    pub fn get_observed_archive(&self) -> &Archive {
        &self.observed_archive
    }

    pub fn get_options(&self) -> &ClusterOptions {
        &self.options
    }

    /// Returns to `map` after a restore has erased the later ones. A node that still holds one
    /// passes it on.
    pub fn rewind_map(&mut self, map: Arc<ClusterMap>) {
        self.map = map;
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn get_node_ids(&self) -> std::ops::Range<NodeId> {
        0..self.machines.len() as NodeId
    }

    /// Returns the node if its process exists, paused or not.
    pub fn get_node(&self, node: NodeId) -> Option<&Node> {
        Some(&self.machines[node as usize].process.as_ref()?.node)
    }

    pub fn get_node_status(&self, node: NodeId) -> Option<NodeStatus> {
        Some(self.get_node(node)?.get_status(self.get_local_time(node)))
    }

    pub fn get_boot_count(&self, node: NodeId) -> u64 {
        self.machines[node as usize].boot_count
    }

    pub fn get_disk(&self, node: NodeId) -> &MemoryDisk {
        &self.machines[node as usize].disk
    }

    /// Requires a copy of each committed entry that had one at the last call, unless a fault has
    /// changed a disk since.
    pub fn check_copies(&mut self) -> Verdict {
        let disks: Vec<_> = self.machines.iter().map(Machine::get_mounted_disk).collect();
        self.copies.check(&disks, self.options.ledger.shard_count)
    }

    /// Returns a request that a node has received and not ended.
    pub fn find_open_request(&self) -> Option<(NodeId, RequestId)> {
        self.get_node_ids().zip(&self.machines).find_map(|(node, machine)| {
            Some((node, *machine.process.as_ref()?.open_requests.first()?))
        })
    }

    /// Runs until something is observable. Returns `None` once the time has reached `limit`.
    pub fn step(&mut self, limit: Duration) -> Option<Step> {
        while let Some((time, event)) = self.events.pop_due(limit) {
            self.now = time;
            if let Some(step) = self.handle_event(event) {
                return Some(step);
            }
        }
        self.now = self.now.max(limit);
        None
    }

    fn handle_event(&mut self, event: Event) -> Option<Step> {
        let node = match event {
            Event::Output(step) => return Some(step),
            Event::Input { node, .. }
            | Event::Arrival { node, .. }
            | Event::Job { node, .. }
            | Event::Poll { node } => node,
        };
        let _span = self.enter_span(node);
        let machine = &mut self.machines[node as usize];
        if let Some(time) = machine.find_throttle_end(self.now) {
            self.events.push(time, event);
            return None;
        }
        let (event, current_boot) = (machine.defer_if_blocked(event)?, machine.boot_count);
        match event {
            Event::Input { boot, input, .. } => self.deliver_input(node, boot, input),
            Event::Arrival { boot, arrival, .. } => self.admit_request(node, boot, arrival),
            Event::Job { boot, job, .. }
                if boot == current_boot && job.get_class() == JobClass::Shard =>
            {
                // Observers must see the state before the next poll reveals it or starts another step.
                self.deliver_input(node, boot, Input::Completion(job.run()));
                return Some(Step::Polled(node));
            }
            Event::Job { boot, job, .. } if boot == current_boot => self.run_job(node, job),
            Event::Poll { .. } => return self.poll_node(node),
            _ => {}
        }
        None
    }

    fn deliver_input(&mut self, node: NodeId, boot: u64, input: Input) {
        let now = self.get_local_time(node);
        let machine = &mut self.machines[node as usize];
        // A sender's queue can hold a packet until it has reconnected to the next process.
        let is_deliverable = boot == machine.boot_count || matches!(input, Input::Packet { .. });
        let Some(process) = machine.process.as_mut().filter(|_| is_deliverable) else {
            if machine.is_powered {
                self.refuse_input(node, input);
            }
            return;
        };
        if let Input::Request { id, .. } = input {
            process.open_requests.insert(id);
        }
        process.node.handle(input, now);
        self.schedule_poll(node, Duration::ZERO);
    }

    fn refuse_input(&mut self, node: NodeId, input: Input) {
        match input {
            Input::Packet { peer, .. } => self.report_peer_down(peer, node),
            Input::Request { id, .. } => self.fail_request(id),
            _ => {}
        }
    }

    fn fail_request(&mut self, id: RequestId) {
        let error = RequestError::Unavailable("the connection was closed".into());
        self.send_response(id, Response::Failed(error));
    }

    /// The job's writes happen now, and the node learns of them a little later.
    fn run_job(&mut self, node: NodeId, job: Job) {
        if self.get_node(node).is_some() {
            let completion = job.run();
            let time = self.now + POLL_DELAY + self.draw_disk_delay(node);
            self.schedule_input(time, node, Input::Completion(completion));
            self.stop_if_write_failed(node);
        }
    }

    fn draw_disk_delay(&mut self, node: NodeId) -> Duration {
        draw_delay(self.machines[node as usize].disk_delay_max, &mut self.rng)
    }

    fn poll_node(&mut self, node: NodeId) -> Option<Step> {
        let now = self.get_local_time(node);
        let process = self.machines[node as usize].process.as_mut()?;
        process.next_poll.take_if(|time| *time <= self.now)?;
        if let Some(refusal) = process.version_refusal {
            self.handle_version_exit(node, refusal);
            return None;
        }
        let mut effects = Vec::new();
        if let Err(error) = process.node.poll(now, &mut effects) {
            self.handle_node_error(node, &error);
            return None;
        }
        let delay = process.node.get_deadline().saturating_sub(now.monotonic);
        process.overdue_poll_count =
            if delay.is_zero() { process.overdue_poll_count + 1 } else { 0 };
        assert!(process.overdue_poll_count < OVERDUE_POLLS_MAX, "node {node} is in a busy loop");
        self.schedule_poll(node, delay);
        // A new node must have its machine before any packet is sent to it.
        effects.sort_by_key(|effect| !matches!(effect, Effect::MapChanged(_)));
        for effect in effects {
            self.perform_effect(node, effect);
        }
        Some(Step::Polled(node))
    }

    fn perform_effect(&mut self, node: NodeId, effect: Effect) {
        match effect {
            Effect::Send { peer, lane, packet } => self.send_packet(node, peer, lane, packet),
            Effect::Respond { id, mut response } => {
                let process = self.machines[node as usize].process.as_mut().expect("it was polled");
                assert!(process.open_requests.contains(&id), "request {id} has already ended");
                process.ingress.record_response(id, &mut response, self.now);
                if response.is_last() {
                    process.open_requests.remove(&id);
                }
                if let Response::ShardRecovered(_) = response {
                    let (index, shard_count) = (node as usize, self.options.ledger.shard_count);
                    self.copies.record_recoveries(index, &self.machines[index].disk, shard_count);
                }
                self.send_response(id, response);
            }
            Effect::Run(job) => {
                let latency = match job.get_class() {
                    JobClass::Wal { .. } => &self.options.wal_latency,
                    JobClass::Shard => &STEP_LATENCY,
                    _ => &self.options.job_latency,
                };
                let mut time = self.now + self.rng.random_range(latency.clone());
                if job.get_class() != JobClass::Shard {
                    time += self.draw_disk_delay(node);
                }
                if let JobClass::Wal { sync_count } = job.get_class() {
                    // The delays are those of a whole append, which has two syncs.
                    let delay = time - self.now + self.machines[node as usize].append_delay;
                    time = self.now + delay * sync_count / 2;
                }
                if matches!(
                    job.get_class(),
                    JobClass::Read | JobClass::Lookup(_) | JobClass::Bulk | JobClass::Prefetch
                ) {
                    time += self.machines[node as usize].read_delay;
                }
                if job.get_class() == JobClass::Archive {
                    time += self.archive_delay;
                }
                self.events.push(time, Event::Job { node, boot: self.get_boot_count(node), job });
            }
            Effect::MapChanged(map) => {
                self.add_missing_machines(&map);
                if map.get_revision() > self.map.get_revision() {
                    self.map = map;
                }
            }
        }
    }

    /// The latency is constant, so that the responses to one request stay in order.
    fn send_response(&mut self, id: RequestId, response: Response) {
        let arrival = self.now + *self.options.network_latency.start();
        self.events.push(arrival, Event::Output(Step::Response(id, response)));
    }

    fn send_packet(&mut self, sender: NodeId, receiver: NodeId, lane: Lane, mut packet: Packet) {
        if !self.run_handshake(sender, receiver) {
            return;
        }
        if lane == Lane::Control && self.network.rejecting_links.contains(&(sender, receiver)) {
            self.schedule_input(self.now + POLL_DELAY, sender, Input::PeerDown(receiver));
        }
        self.counters.add("network/packets", 1);
        self.counters.add("network/pair messages", packet.count_pair_messages() as u64);
        let vote_requests = packet.list_vote_requests().map(|(shard, term)| (sender, shard, term));
        self.network.vote_requests.extend(vote_requests);
        let bytes = packet.get_size_hint();
        self.counters.add("network/bytes", bytes as u64);
        // A node handles its peers before its clients, so their work only delays requests.
        let cpu_time = self.options.costs.get_packet_cpu_time(bytes);
        self.machines[receiver as usize].cpu.schedule_work(cpu_time, self.now);
        let mut costs = self.options.costs;
        if let Some(&bandwidth) = self.network.link_bandwidths.get(&(sender, receiver)) {
            costs.link_bytes_per_second = Some(bandwidth);
        }
        let (connection, duration) = ((sender, receiver, lane), costs.get_transmission_time(bytes));
        let offset = self.network.get_sent_bytes(sender, receiver, lane);
        self.network.sent_bytes.insert(connection, offset + bytes as u64);
        let sent_at = self.network.transmit_packet(connection, duration, self.now);
        if self.options.encodes_packets {
            let mut bytes = Vec::new();
            encode_value(&packet, &mut bytes);
            packet = decode_value(&bytes).expect("an encoded packet decodes");
        }
        let mut deliveries = [None, None];
        match self.network.draw_delivery(connection, sent_at, &mut self.rng) {
            Delivery::Lost => self.counters.add("network/lost packets", 1),
            Delivery::InOrder(time) => deliveries[0] = Some((time, packet)),
            Delivery::Reordered(time) => {
                self.counters.add("network/reordered packets", 1);
                deliveries[0] = Some((time, packet));
            }
            Delivery::Duplicated(first, second) => {
                self.counters.add("network/duplicated packets", 1);
                deliveries = [Some((first, packet.clone())), Some((second, packet))];
            }
        }
        if lane != Lane::Control && deliveries[0].is_some() {
            for time in costs.list_record_times(offset, bytes) {
                let input = Input::PartialPacket { peer: sender, lane };
                self.schedule_input(sent_at - duration + time, receiver, input);
            }
        }
        let Network { pair_message_delay, drops_pair_messages, .. } = self.network;
        for (time, mut packet) in deliveries.into_iter().flatten() {
            if (drops_pair_messages || !pair_message_delay.is_zero())
                && let Some(packet) = packet.split_pair_messages()
                && !drops_pair_messages
            {
                let input = Input::Packet { peer: sender, packet };
                self.schedule_input(time + pair_message_delay, receiver, input);
            }
            self.schedule_input(time, receiver, Input::Packet { peer: sender, packet });
        }
    }

    fn schedule_input(&mut self, time: Duration, node: NodeId, input: Input) {
        let boot = self.get_boot_count(node);
        self.events.push(time, Event::Input { node, boot, input });
    }

    /// Does nothing if an earlier poll is scheduled.
    fn schedule_poll(&mut self, node: NodeId, delay: Duration) {
        let time = self.now + delay.max(POLL_DELAY);
        if let Some(process) = &mut self.machines[node as usize].process
            && process.next_poll.is_none_or(|scheduled| time < scheduled)
        {
            process.next_poll = Some(time);
            self.events.push(time, Event::Poll { node });
        }
    }

    /// Labels the node's log lines with the node and the simulated time.
    fn enter_span(&self, node: NodeId) -> tracing::span::EnteredSpan {
        tracing::info_span!("at", time = ?self.now, node).entered()
    }

    fn get_local_time(&self, node: NodeId) -> Time {
        self.machines[node as usize].get_local_time(self.now)
    }
}

/// Roughly log-uniform, so that the delayed event is overtaken by a few others or by whole
/// elections.
fn draw_delay(maximum: Duration, rng: &mut StdRng) -> Duration {
    if maximum.is_zero() {
        return maximum;
    }
    let limit = maximum / (1 << rng.random_range(0..10));
    rng.random_range(Duration::ZERO..=limit)
}

pub fn create_node_info(node: NodeId) -> NodeInfo {
    let host = format!("node-{node}");
    NodeInfo { host, client_port: 0, peer_port: 0, zone: None, state: NodeState::Active }
}

pub fn create_archive_config(local_history_mib: u64) -> ArchiveConfig {
    ArchiveConfig::new("memory:".into(), ARCHIVE_ID, local_history_mib)
}

fn create_map(options: &ClusterOptions) -> ClusterMap {
    let mut nodes: Vec<_> = (0..options.node_count).map(create_node_info).collect();
    for (node, &zone) in nodes.iter_mut().zip(options.zones.iter().cycle()) {
        node.zone = Some(zone.into());
    }
    let mut map = ClusterMap {
        nodes,
        tokens: vec![TokenInfo::new("admin".into(), Scope::Admin, [0; 32])],
        archive: options.local_history_mib.map(create_archive_config),
        cluster_version: options.cluster_version,
        target_cluster_version: options.cluster_version,
        ..ClusterMap::new(uuid::Uuid::from_u64_pair(0, options.seed), options.ledger)
    };
    map.set_replica_count(options.replica_count).expect("node_count suffices for replica_count");
    initialize_placement(&mut map);
    map
}
