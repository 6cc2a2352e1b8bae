//! Starting, stopping and disturbing machines.

use std::mem;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::MemoryRuntimeStore;
use bursa_protocol::{ClusterMap, NodeId, Role, ShardId};
use bursa_replica::{Input, Node, NodeConfig, NodeOptions};
use bursa_storage::StorageError;
use rand::Rng;

use super::machine::{Machine, Process};
use super::{Cluster, Event, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Connections close, and unsynced writes stay in the page cache.
    Kill,
    /// The same, but the machine loses its runtime records, as it does when a disk image is restored.
    Reboot,
    /// Peers hear nothing, and unsynced writes may be lost or torn.
    PowerLoss,
}

impl Cluster {
    /// Starts a machine with an empty disk for each node that `map` adds. It need not be the newest
    /// map, since a majority can commit one after a recovery that it has not heard of.
    pub(super) fn add_missing_machines(&mut self, map: &Arc<ClusterMap>) {
        for node in self.machines.len()..map.nodes.len() {
            self.machines.push(Machine::new(map.clone()));
            self.start_node(node as NodeId);
        }
    }

    /// Stops `node`, and gives it the empty directory that `add-node` would write now.
    pub fn reinstall_node(&mut self, node: NodeId) {
        self.stop_node(node, Stop::Reboot);
        self.get_disk(node).wipe();
        self.machines[node as usize].initial_map = self.map.clone();
    }

    /// Does nothing if the node is running. It stays down if its disk is too full to start.
    pub fn start_node(&mut self, node: NodeId) {
        self.start_process(node, false);
    }

    /// Returns the options of the nodes that start from now on.
    pub fn get_node_options_mut(&mut self) -> &mut NodeOptions {
        &mut self.options.node
    }

    /// Starts the node as `bursa node --recover` does.
    pub fn recover_node(&mut self, node: NodeId) {
        self.start_process(node, true);
    }

    fn start_process(&mut self, node: NodeId, recover: bool) {
        let disks: Vec<_> = self.machines.iter().map(Machine::get_mounted_disk).collect();
        self.copies.account_for_faults(&disks, self.options.ledger.shard_count);
        let (_span, versions) = (self.enter_span(node), self.get_binary(node));
        let machine = &mut self.machines[node as usize];
        if machine.process.is_some() {
            return;
        }
        tracing::info!(recover, "starting");
        machine.boot_count += 1;
        machine.is_powered = true;
        // Each process has its own origin of monotonic time, and so its own phase of blocks.
        machine.monotonic_offset = self.rng.random_range(Duration::ZERO..Duration::from_secs(60));
        let config = NodeConfig {
            node,
            initial_map: machine.initial_map.clone(),
            recover,
            seed: self.rng.random(),
            options: NodeOptions {
                runtime_store: Some(Arc::new(machine.runtime_store.clone())),
                versions,
                ..self.options.node.clone()
            },
        };
        let disk = (self.options.mount_disk)(&machine.disk, node, &machine.initial_map);
        match Node::open(config, disk, machine.get_local_time(self.now)) {
            Ok(opened) => machine.process = Some(Process::new(opened)),
            Err(error) if error.is_disk_full() => {}
            Err(error) => self.handle_node_error(node, &error),
        }
        self.schedule_poll(node, Duration::ZERO);
    }

    pub fn stop_node(&mut self, node: NodeId, stop: Stop) {
        tracing::info!(time = ?self.now, node, ?stop, "stopping");
        self.record_node_counters(node);
        let machine = &mut self.machines[node as usize];
        let process = machine.process.take();
        machine.stop_at_write_failure = None;
        machine.disk.clear_failure();
        if stop != Stop::Kill {
            machine.runtime_store.clear();
        }
        if stop == Stop::PowerLoss {
            machine.is_powered = false;
            machine.disk.crash(self.rng.random());
        } else if let Some(process) = process {
            process.open_requests.into_iter().for_each(|id| self.fail_request(id));
            for peer in self.get_node_ids() {
                if self.network.has_control_connection(peer, node) {
                    self.report_peer_down(peer, node);
                }
            }
        }
    }

    pub fn copy_runtime_store(&self, node: NodeId) -> MemoryRuntimeStore {
        self.machines[node as usize].runtime_store.fork()
    }

    /// Makes the next start of `node`, which must be stopped, follow a reboot.
    pub fn clear_runtime_store(&mut self, node: NodeId) {
        let machine = &self.machines[node as usize];
        assert!(machine.process.is_none(), "node {node} is running");
        machine.runtime_store.clear();
    }

    /// Has the node hand its leaderships over, as on SIGTERM.
    pub fn begin_shutdown(&mut self, node: NodeId) {
        if let Some(process) = &mut self.machines[node as usize].process {
            process.node.begin_shutdown();
        }
        self.schedule_poll(node, Duration::ZERO);
    }

    /// Tells `observer` that its connection to `peer` was closed.
    pub fn report_peer_down(&mut self, observer: NodeId, peer: NodeId) {
        if !self.network.is_blocked(peer, observer) {
            let arrival = self.now + self.network.draw_latency(&mut self.rng);
            self.schedule_input(arrival, observer, Input::PeerDown(peer));
        }
    }

    pub fn set_paused(&mut self, node: NodeId, is_paused: bool) {
        if let Some(process) = &mut self.machines[node as usize].process {
            process.is_paused = is_paused;
        }
        self.release_deferred_events(node);
    }

    pub fn set_disk_stalled(&mut self, node: NodeId, is_stalled: bool) {
        self.machines[node as usize].is_disk_stalled = is_stalled;
        self.release_deferred_events(node);
    }

    pub fn set_disk_delay(&mut self, node: NodeId, delay_max: Duration) {
        self.machines[node as usize].disk_delay_max = delay_max;
    }

    pub fn set_link_bandwidth(&mut self, bytes_per_second: Option<NonZeroU64>) {
        self.options.costs.link_bytes_per_second = bytes_per_second;
    }

    pub fn set_append_delay(&mut self, node: NodeId, delay: Duration) {
        self.machines[node as usize].append_delay = delay;
    }

    pub fn set_cpu_percent(&mut self, node: NodeId, cpu_percent: u32) {
        assert!((1..=100).contains(&cpu_percent), "cpu_percent {cpu_percent} is not from 1 to 100");
        self.machines[node as usize].cpu_percent = cpu_percent;
    }

    pub fn set_read_delay(&mut self, node: NodeId, delay: Duration) {
        self.machines[node as usize].read_delay = delay;
    }

    /// Tells the node how busy its core is, which changes its pace of entries.
    pub fn report_load(&mut self, node: NodeId, busy_percent: u8) {
        let busy_permille = 10 * u32::from(busy_percent);
        self.schedule_input(
            self.now,
            node,
            Input::Load { busy_permille, cpu_permille: busy_permille, run_queue_permille: 0 },
        );
    }

    fn release_deferred_events(&mut self, node: NodeId) {
        let process = self.machines[node as usize].process.as_mut();
        for event in process.into_iter().flat_map(|process| mem::take(&mut process.deferred_events))
        {
            self.events.push(self.now, event);
        }
    }

    /// Fails every disk write after `write_count` more. With `stop`, the process ends at the
    /// first failure; without, it sees I/O errors.
    pub fn fail_writes_after(&mut self, node: NodeId, write_count: u64, stop: Option<Stop>) {
        let machine = &mut self.machines[node as usize];
        machine.disk.fail_writes_after(write_count);
        machine.stop_at_write_failure = stop;
    }

    /// Moves the wall clock by `wall_clock_ms`, and the monotonic clock forward by `monotonic`.
    pub fn jump_clocks(&mut self, node: NodeId, wall_clock_ms: i64, monotonic: Duration) {
        let machine = &mut self.machines[node as usize];
        machine.wall_clock_offset_ms += wall_clock_ms;
        machine.monotonic_offset += monotonic;
        self.schedule_poll(node, Duration::ZERO);
    }

    pub fn drop_packets_in_flight(&mut self, sender: NodeId) {
        self.events.retain(|event| !matches!(event, Event::Input { input: Input::Packet { peer, .. }, .. } if *peer == sender));
    }

    /// Cuts `node` off from its peers, or reconnects it. Clients still reach it.
    pub fn set_isolated(&mut self, node: NodeId, is_isolated: bool) {
        for peer in self.get_node_ids() {
            self.network.set_blocked(node, peer, is_isolated);
            self.network.set_blocked(peer, node, is_isolated);
        }
    }

    /// Returns the running node that leads `shard` in the highest term.
    pub fn find_leader(&self, shard: ShardId) -> Option<NodeId> {
        let hosts = self.get_node_ids().filter(|&node| {
            self.get_node(node)
                .is_some_and(|node| node.get_ledger(shard).is_some() || node.is_running_step(shard))
        });
        let terms = hosts.filter_map(|node| {
            let mut replicas = self.get_node_status(node)?.replicas.into_iter();
            let leader =
                replicas.find(|other| other.shard == shard && other.role == Role::Leader)?;
            Some((leader.term, node))
        });
        terms.max().map(|(_, node)| node)
    }

    /// Adds the node's own counters to the cluster's. Call it once per process.
    pub fn record_node_counters(&mut self, node: NodeId) {
        if let Some(status) = self.get_node_status(node) {
            let counters = status.counters;
            self.counters.add("paths/elections won", counters.elections_won);
            self.counters.add("paths/leader handovers", counters.leader_handovers);
            self.counters.add("paths/snapshots written", counters.snapshots_written);
            self.counters.add("paths/snapshots installed", counters.snapshots_installed);
            self.counters.add("paths/ids prefetched", status.id_index.lookups);
            self.counters.add("paths/id pages read", status.id_index.page_reads);
            self.counters.add("paths/id index bytes merged", status.id_index.merged_bytes);
            self.counters.add("paths/statement index bytes", status.history.statement_index_bytes);
            self.counters.add("paths/pages repaired", counters.pages_repaired);
            self.counters.add("paths/log entries repaired", counters.entries_repaired);
            self.counters.add("paths/objects repaired", counters.objects_repaired);
            self.counters.add("paths/segments evicted", counters.segments_evicted);
        }
    }

    /// Returns whether the process was stopped.
    pub(super) fn stop_if_write_failed(&mut self, node: NodeId) -> bool {
        let machine = &self.machines[node as usize];
        let stop = machine.stop_at_write_failure.filter(|_| machine.disk.has_failed());
        if let Some(stop) = stop {
            self.counters.add("paths/crashes at a write", 1);
            self.stop_node(node, stop);
        }
        stop.is_some()
    }

    pub(super) fn handle_node_error(&mut self, node: NodeId, error: &StorageError) {
        if let StorageError::ClusterVersion(error) = error {
            return self.handle_version_exit(node, *error);
        }
        if self.stop_if_write_failed(node) {
            return;
        }
        if self.get_disk(node).has_failed() {
            self.counters.add("paths/exits on an I/O error", 1);
        } else {
            self.events.push(self.now, Event::Output(Step::Exited(node, error.to_string())));
        }
        self.stop_node(node, Stop::Kill);
    }
}
