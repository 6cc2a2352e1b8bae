//! Draws faults, and repairs each after a while. They overlap freely.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{CLUSTER_MAP_SHARD, ClusterMap, NodeId, NodeState, Operation};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::config::DISK_RESERVE_BYTES;
use super::{SeedRun, five_replicas, pick};
use crate::cluster::{PacketFaults, SlowLink, Stop, create_node_info};
use crate::harness::Harness;
use crate::queue::EventQueue;
use crate::violation::Verdict;

const NODE_COUNT_MAX: usize = 11;

/// Injects a fault at or around a node. Returns false if the cluster's state rules it out.
pub type Fault = fn(&mut SeedRun, NodeId) -> Verdict<bool>;

const FAULTS: &[(&str, Fault)] = &[
    ("faults/kill", |run, node| Ok(run.stop_and_restart(node, Stop::Kill))),
    ("faults/reboot", |run, node| Ok(run.stop_and_restart(node, Stop::Reboot))),
    ("faults/power loss", |run, node| Ok(run.stop_and_restart(node, Stop::PowerLoss))),
    ("faults/power loss of all nodes", SeedRun::cut_all_power),
    ("faults/crash at a write", SeedRun::crash_at_write),
    ("faults/crash during recovery", SeedRun::crash_during_recovery),
    ("faults/write error", SeedRun::fail_writes),
    ("faults/graceful restart", SeedRun::restart_gracefully),
    ("faults/pause", SeedRun::pause_node),
    ("faults/partition", |run, node| Ok(run.partition_network(node, false))),
    ("faults/one-way partition", |run, node| Ok(run.partition_network(node, true))),
    ("faults/packet loss, duplication, reordering", SeedRun::degrade_network),
    ("faults/loss of all cross-shard messages", SeedRun::drop_pair_messages),
    ("faults/connection reset", SeedRun::reset_connections),
    ("faults/clock jump", SeedRun::jump_clocks),
    ("faults/full disk", SeedRun::fill_disk),
    ("faults/stalled disk", SeedRun::stall_disk),
    ("faults/slow disk", SeedRun::slow_disk),
    ("faults/slow node", SeedRun::slow_node),
    ("faults/slow history reads", SeedRun::slow_reads),
    ("faults/busy core", SeedRun::report_load),
    ("faults/wiped disk", SeedRun::wipe_disk),
    ("faults/erase as soon as healthy", SeedRun::erase_nodes_in_turn),
    ("faults/old files copied into place", SeedRun::restore_backup),
    ("faults/block-level rollback", SeedRun::roll_back_disk),
    ("faults/rollback beside a stopped voter", SeedRun::roll_back_beside_stopped_voter),
    ("faults/rollback before a voter fails", SeedRun::roll_back_before_voter_fails),
    ("faults/rollback of an election", SeedRun::roll_back_election),
    ("faults/duplicated node", SeedRun::duplicate_node),
    ("faults/power loss during a move", SeedRun::cut_power_during_move),
    ("faults/bit flip", SeedRun::flip_bit),
    ("faults/damage on all replicas", SeedRun::damage_all_replicas),
    ("faults/WAL damage on every node", SeedRun::damage_all_wals),
    ("faults/archive set", SeedRun::set_archive),
    ("faults/failing, slow or damaged archive", SeedRun::disturb_archive),
    ("faults/state loss after a minority commit", SeedRun::lose_state_after_minority_commit),
    ("faults/start with --recover", SeedRun::restart_with_recover),
    ("faults/added node", SeedRun::add_node),
    ("faults/drained node", SeedRun::drain_node),
    ("faults/moved replica", SeedRun::move_replica),
];

/// Returns the counter name of each kind of fault.
pub fn get_fault_names() -> impl Iterator<Item = &'static str> {
    list_all_faults().map(|(name, _)| name)
}

fn list_all_faults() -> impl Iterator<Item = (&'static str, Fault)> {
    FAULTS.iter().chain(five_replicas::FAULTS).copied()
}

pub struct FaultState {
    /// Each run uses a subset of the faults, so that rare combinations occur often.
    enabled: Vec<(&'static str, Fault)>,
    mean_gap: Duration,
    repairs: EventQueue<Repair>,
}

#[derive(Debug)]
enum Repair {
    Start(NodeId),
    /// Ends a write failure, whether or not the process has reached it.
    ClearWriteFailure(NodeId),
    Resume(NodeId),
    UnblockLinks(Vec<(NodeId, NodeId)>),
    StopPacketFaults,
    DeliverPairMessages,
    RestoreArchive,
    FreeDisk(NodeId),
    UnstallDisk(NodeId),
    RestoreDiskSpeed(NodeId),
    RestoreReadSpeed(NodeId),
    RestoreNodeSpeed(NodeId),
}

impl FaultState {
    pub fn new(rng: &mut StdRng, has_five_replicas: bool) -> Self {
        let count = pick(rng, &[2, 4, 8, FAULTS.len()]);
        let mut enabled = Vec::from_iter(FAULTS.choose_multiple(rng, count).copied());
        if has_five_replicas {
            // They get about a third of the draws.
            enabled.extend(five_replicas::FAULTS.repeat(count.div_ceil(8)));
        }
        Self {
            enabled,
            mean_gap: Duration::from_millis(pick(rng, &[150, 400, 800, 1500])),
            repairs: EventQueue::default(),
        }
    }

    pub fn enable_only(&mut self, names: &[&str]) {
        self.enabled = list_all_faults().filter(|(name, _)| names.contains(name)).collect();
        assert_eq!(self.enabled.len(), names.len(), "one of {names:?} is not a fault");
    }

    /// Some faults follow at once, so that they hit the recovery from the last one.
    pub fn draw_gap(&self, rng: &mut StdRng) -> Duration {
        let limit = 2 * self.mean_gap / pick(rng, &[1, 1, 1, 20]);
        rng.random_range(Duration::ZERO..limit)
    }

    pub fn get_next_repair_time(&self) -> Duration {
        self.repairs.get_next_time().unwrap_or(Duration::MAX)
    }
}

impl SeedRun {
    pub(super) fn inject_fault(&mut self) -> Verdict {
        let (name, inject) = pick(&mut self.rng, &self.faults.enabled);
        self.update_target_node();
        let cluster = &mut self.harness.cluster;
        let shard = self.rng.random_range(0..cluster.get_map().ledger.shard_count);
        let leader = cluster.find_leader(shard).filter(|_| self.rng.random());
        let node = leader.unwrap_or_else(|| self.rng.random_range(cluster.get_node_ids()));
        let backup_node = self.rng.random_range(cluster.get_node_ids());
        self.take_backup(backup_node);
        if inject(self, node)? {
            tracing::info!(time = ?self.harness.get_time(), name, node, "injected");
            self.harness.cluster.counters.add(name, 1);
        }
        Ok(())
    }

    pub(super) fn perform_due_repairs(&mut self) {
        while let Some((_, repair)) = self.faults.repairs.pop_due(self.harness.get_time()) {
            self.perform_repair(repair);
        }
    }

    /// Ends every fault, but may keep one node down, or one of its links broken. With five replicas,
    /// two may stay down.
    ///
    /// A replica counts as up only once it is verified, which takes all nodes and must not take long.
    pub(super) fn heal_majority(&mut self) -> Verdict {
        self.perform_all_repairs();
        let timeout = self.get_progress_timeout();
        self.harness.wait_until_resolved("liveness", timeout, Harness::find_unverified_node)?;
        let second_node = self.choose_second_stopped_node();
        let (cluster, rng) = (&mut self.harness.cluster, &mut self.rng);
        let [other_node, peer] = [(); 2].map(|()| rng.random_range(cluster.get_node_ids()));
        let node = self.loss.target_node.unwrap_or(other_node);
        match rng.random_range(0..4) {
            _ if !self.loss.is_allowed => {}
            0 | 1 => {
                cluster.stop_node(node, pick(rng, &[Stop::Kill, Stop::PowerLoss]));
                if let Some(second_node) = second_node.filter(|&it| it != node) {
                    cluster.stop_node(second_node, Stop::PowerLoss);
                    cluster.counters.add("faults/two nodes that stay down", 1);
                }
            }
            2 if peer != node => {
                let (is_outbound, is_inbound) =
                    pick(rng, &[(true, true), (true, false), (false, true)]);
                tracing::info!(node, peer, is_outbound, is_inbound, "a link stays broken");
                cluster.network.set_blocked(node, peer, is_outbound);
                cluster.network.set_blocked(peer, node, is_inbound);
                cluster.counters.add("faults/link that stays broken", 1);
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn start_all_nodes(&mut self) {
        let cluster = &mut self.harness.cluster;
        cluster.get_node_ids().for_each(|node| cluster.start_node(node));
    }

    pub(super) fn perform_all_repairs(&mut self) {
        while let Some((_, repair)) = self.faults.repairs.pop_due(Duration::MAX) {
            self.perform_repair(repair);
        }
        self.start_all_nodes();
    }

    fn perform_repair(&mut self, repair: Repair) {
        tracing::info!(time = ?self.harness.get_time(), ?repair, "repairing");
        let cluster = &mut self.harness.cluster;
        match repair {
            Repair::Start(node) => cluster.start_node(node),
            Repair::ClearWriteFailure(node) => {
                // The error may be on its way to the node, which would then exit.
                if cluster.get_disk(node).has_failed() {
                    cluster.stop_node(node, Stop::Kill);
                }
                cluster.get_disk(node).clear_failure();
                cluster.start_node(node);
            }
            Repair::Resume(node) => cluster.set_paused(node, false),
            Repair::UnblockLinks(links) => {
                links.into_iter().for_each(|(sender, receiver)| {
                    cluster.network.set_blocked(sender, receiver, false)
                });
            }
            Repair::StopPacketFaults => cluster.network.faults = PacketFaults::default(),
            Repair::DeliverPairMessages => cluster.network.drops_pair_messages = false,
            Repair::RestoreArchive => self.restore_archive(),
            Repair::FreeDisk(node) => {
                cluster.get_disk(node).set_capacity(None);
                cluster.start_node(node);
            }
            Repair::RestoreDiskSpeed(node) => cluster.set_disk_delay(node, Duration::ZERO),
            Repair::RestoreReadSpeed(node) => cluster.set_read_delay(node, Duration::ZERO),
            Repair::RestoreNodeSpeed(node) => {
                cluster.set_append_delay(node, Duration::ZERO);
                cluster.set_cpu_percent(node, 100);
                cluster.network.slow_links.remove(&node);
            }
            Repair::UnstallDisk(node) => cluster.set_disk_stalled(node, false),
        }
    }

    pub(super) fn schedule_archive_repair(&mut self) -> bool {
        self.schedule_repair(Repair::RestoreArchive)
    }

    fn schedule_repair(&mut self, repair: Repair) -> bool {
        let limit = Duration::from_millis(pick(&mut self.rng, &[50, 500, 2_000, 2_000, 6_000]));
        let time = self.harness.get_time() + self.rng.random_range(Duration::ZERO..limit);
        self.faults.repairs.push(time, repair);
        true
    }

    pub(super) fn draw_stop(&mut self) -> Stop {
        pick(
            &mut self.rng,
            &[Stop::Kill, Stop::Kill, Stop::Reboot, Stop::PowerLoss, Stop::PowerLoss],
        )
    }

    pub(super) fn stop_and_restart(&mut self, node: NodeId, stop: Stop) -> bool {
        self.harness.cluster.stop_node(node, stop);
        self.schedule_repair(Repair::Start(node))
    }

    pub(super) fn cut_all_power(&mut self, _: NodeId) -> Verdict<bool> {
        Ok(self
            .harness
            .cluster
            .get_node_ids()
            .all(|node| self.stop_and_restart(node, Stop::PowerLoss)))
    }

    fn crash_at_write(&mut self, node: NodeId) -> Verdict<bool> {
        let (write_count, stop) = (self.rng.random_range(0..60), self.draw_stop());
        self.harness.cluster.fail_writes_after(node, write_count, Some(stop));
        Ok(self.schedule_repair(Repair::ClearWriteFailure(node)))
    }

    fn crash_during_recovery(&mut self, node: NodeId) -> Verdict<bool> {
        let (first_stop, second_stop) = (self.draw_stop(), self.draw_stop());
        let cluster = &mut self.harness.cluster;
        cluster.stop_node(node, first_stop);
        cluster.fail_writes_after(node, self.rng.random_range(0..25), Some(second_stop));
        cluster.start_node(node);
        Ok(self.schedule_repair(Repair::ClearWriteFailure(node)))
    }

    fn fail_writes(&mut self, node: NodeId) -> Verdict<bool> {
        self.harness.cluster.fail_writes_after(node, self.rng.random_range(0..30), None);
        Ok(self.schedule_repair(Repair::ClearWriteFailure(node)))
    }

    fn restart_gracefully(&mut self, node: NodeId) -> Verdict<bool> {
        self.harness.cluster.begin_shutdown(node);
        let handover_time = self.rng.random_range(Duration::ZERO..Duration::from_millis(200));
        self.run_with_load(handover_time)?;
        Ok(self.stop_and_restart(node, Stop::Kill))
    }

    fn pause_node(&mut self, node: NodeId) -> Verdict<bool> {
        self.harness.cluster.set_paused(node, true);
        Ok(self.schedule_repair(Repair::Resume(node)))
    }

    /// Cuts `node`, and possibly others, off from all or some of the rest.
    fn partition_network(&mut self, node: NodeId, is_one_way: bool) -> bool {
        let (rng, cluster) = (&mut self.rng, &mut self.harness.cluster);
        let (inside_fraction, cut_fraction) = (pick(rng, &[0.0, 0.4]), pick(rng, &[1.0, 1.0, 0.5]));
        let (inside, outside): (Vec<_>, Vec<_>) = cluster
            .get_node_ids()
            .partition(|&other| other == node || rng.random_bool(inside_fraction));
        let is_outbound = rng.random();
        let mut links = Vec::new();
        for (a, b) in inside.iter().flat_map(|&a| outside.iter().map(move |&b| (a, b))) {
            if rng.random_bool(cut_fraction) {
                links.extend((!is_one_way || is_outbound).then_some((a, b)));
                links.extend((!is_one_way || !is_outbound).then_some((b, a)));
            }
        }
        links
            .iter()
            .for_each(|&(sender, receiver)| cluster.network.set_blocked(sender, receiver, true));
        !links.is_empty() && self.schedule_repair(Repair::UnblockLinks(links))
    }

    fn degrade_network(&mut self, _: NodeId) -> Verdict<bool> {
        let [loss, duplication, reordering] =
            [(); 3].map(|()| pick(&mut self.rng, &[0.0, 0.02, 0.1, 0.4]));
        self.harness.cluster.network.faults = PacketFaults { loss, duplication, reordering };
        Ok(self.schedule_repair(Repair::StopPacketFaults))
    }

    /// Lasts long enough for the node to hand its leaderships over.
    fn slow_node(&mut self, node: NodeId) -> Verdict<bool> {
        let (rng, cluster) = (&mut self.rng, &mut self.harness.cluster);
        let delay = Duration::from_millis(pick(rng, &[50, 200, 500]));
        match rng.random_range(0..4) {
            0 => cluster.set_append_delay(node, delay),
            1 => cluster.set_cpu_percent(node, 10),
            2 => _ = cluster.network.slow_links.insert(node, SlowLink { delay, loss: 0.0 }),
            _ => {
                _ = cluster
                    .network
                    .slow_links
                    .insert(node, SlowLink { loss: 0.2, ..SlowLink::default() })
            }
        }
        let duration = rng.random_range(Duration::from_secs(1)..Duration::from_secs(8));
        self.faults
            .repairs
            .push(self.harness.get_time() + duration, Repair::RestoreNodeSpeed(node));
        Ok(true)
    }

    fn drop_pair_messages(&mut self, _: NodeId) -> Verdict<bool> {
        self.harness.cluster.network.drops_pair_messages = true;
        Ok(self.schedule_repair(Repair::DeliverPairMessages))
    }

    /// Makes some peers believe that `node` is down, although it runs.
    fn reset_connections(&mut self, node: NodeId) -> Verdict<bool> {
        let cluster = &mut self.harness.cluster;
        for peer in
            cluster.get_node_ids().filter(|&peer| peer != node && self.rng.random_ratio(2, 3))
        {
            cluster.report_peer_down(peer, node);
        }
        Ok(true)
    }

    fn jump_clocks(&mut self, node: NodeId) -> Verdict<bool> {
        let limit_ms = pick(&mut self.rng, &[1_000, 100_000_000, 2_000_000_000_000]);
        let monotonic = Duration::from_millis(pick(&mut self.rng, &[0, 300, 5_000, 3_600_000]));
        self.harness.cluster.jump_clocks(
            node,
            self.rng.random_range(-limit_ms..limit_ms),
            monotonic,
        );
        Ok(true)
    }

    /// Leaves one node, or all, less than the reserve or no space at all.
    fn fill_disk(&mut self, node: NodeId) -> Verdict<bool> {
        let nodes = if self.rng.random_ratio(1, 3) {
            self.harness.cluster.get_node_ids()
        } else {
            node..node + 1
        };
        for node in nodes {
            let free_bytes = pick(&mut self.rng, &[0, 16 << 10, DISK_RESERVE_BYTES / 2]);
            let disk = self.harness.cluster.get_disk(node);
            disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
            self.schedule_repair(Repair::FreeDisk(node));
        }
        Ok(true)
    }

    fn stall_disk(&mut self, node: NodeId) -> Verdict<bool> {
        self.harness.cluster.set_disk_stalled(node, true);
        Ok(self.schedule_repair(Repair::UnstallDisk(node)))
    }

    fn slow_disk(&mut self, node: NodeId) -> Verdict<bool> {
        let delay_max = Duration::from_millis(pick(&mut self.rng, &[100, 1_500]));
        self.harness.cluster.set_disk_delay(node, delay_max);
        Ok(self.schedule_repair(Repair::RestoreDiskSpeed(node)))
    }

    fn slow_reads(&mut self, node: NodeId) -> Verdict<bool> {
        let delay = Duration::from_millis(pick(&mut self.rng, &[20, 300, 3_000]));
        self.harness.cluster.set_read_delay(node, delay);
        Ok(self.schedule_repair(Repair::RestoreReadSpeed(node)))
    }

    fn report_load(&mut self, node: NodeId) -> Verdict<bool> {
        let busy_percent = self.rng.random_range(0..=100);
        (0..self.rng.random_range(1..30))
            .for_each(|_| self.harness.cluster.report_load(node, busy_percent));
        Ok(true)
    }

    fn add_node(&mut self, _: NodeId) -> Verdict<bool> {
        Ok(self.update_map(|map, _| {
            map.nodes.push(create_node_info(map.nodes.len() as NodeId));
            map.nodes.len() <= NODE_COUNT_MAX
        }))
    }

    fn drain_node(&mut self, node: NodeId) -> Verdict<bool> {
        Ok(self.update_map(|map, _| {
            // A recovery can lose the map that added `node`.
            let Some(info) = map.nodes.get_mut(node as usize) else { return false };
            info.state = NodeState::Draining;
            map.list_active_nodes().count() >= map.get_replica_count().get()
        }))
    }

    /// Moves one replica and the leadership, even if an earlier move is still in progress.
    fn move_replica(&mut self, node: NodeId) -> Verdict<bool> {
        Ok(self.update_map(|map, rng| {
            let shard = rng.random_range(0..map.placement.len());
            let nodes = &mut map.placement[shard];
            nodes.shuffle(rng);
            if !nodes.contains(&node) {
                nodes[0] = node;
            }
            true
        }))
    }

    /// Proposes the changed map if `change` returns true.
    pub(super) fn update_map(
        &mut self,
        change: impl FnOnce(&mut ClusterMap, &mut StdRng) -> bool,
    ) -> bool {
        let mut map = ClusterMap::clone(self.harness.cluster.get_map());
        map.version += 1;
        let is_valid = change(&mut map, &mut self.rng);
        if is_valid {
            self.harness.send(CLUSTER_MAP_SHARD, Operation::UpdateClusterMap(Arc::new(map)));
        }
        is_valid
    }
}
