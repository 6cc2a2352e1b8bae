//! The optional last phase of a seed: shards lose committed entries, up to three times, while
//! clients pay and create accounts, and an operator recovers them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::{DiskImage, MemoryDisk};
use bursa_protocol::{ClusterMap, NodeId, NodeState, ReplicaCount, ShardId};
use bursa_replica::create_state;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::{CONVERGENCE_TIMEOUT, SeedRun, pick};
use crate::checker::Loss;
use crate::cluster::{Stop, create_node_info};
use crate::harness::{Call, Harness};
use crate::violation::{Verdict, require, violate};

/// Long enough for every shard that has a majority to elect a leader.
const OPERATOR_DELAY: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy)]
pub enum DataLossScenario {
    RestoreFormerMembers,
    RecoverBesideMajority,
    RecoverClone,
    RestoreFiles,
    RedeployFirstState,
    RollBackDisks,
    RecoverDuringFaults,
    /// With five replicas, this and the next two scenarios lose three nodes.
    LoseTwoNodes,
    /// One of the two returns with its disk after the recovery.
    PresumeTwoNodesLost,
    /// Both return with their disks, and the operator chooses between the histories.
    ReturnBothLostNodes,
    LoseRecoveredHistory,
}

/// Every node's disk at one moment.
struct ClusterImage {
    map: Arc<ClusterMap>,
    disks: BTreeMap<NodeId, DiskImage>,
}

impl ClusterImage {
    /// A node that was added later has no image.
    fn select_nodes(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.retain(|node| self.disks.contains_key(node));
        nodes
    }
}

impl SeedRun {
    /// Runs `chosen` once, or else several drawn scenarios.
    pub(super) fn run_data_loss_scenarios(&mut self, chosen: Option<DataLossScenario>) -> Verdict {
        use DataLossScenario::*;
        self.load.start_creating_customers();
        // These need a checker that expects no loss yet, so they come first.
        let lossless = [
            Some(RestoreFormerMembers),
            Some(RecoverBesideMajority),
            Some(RecoverClone),
            None,
            None,
        ];
        if let Some(scenario) = pick(&mut self.rng, &lossless).filter(|_| chosen.is_none()) {
            self.run_data_loss_scenario(scenario, &self.take_cluster_image())?;
        }
        let image = self.take_cluster_image();
        for round in 0..if chosen.is_some() { 1 } else { self.rng.random_range(1..=3) } {
            self.run_for_up_to(Duration::from_secs(2))?;
            self.harness.cluster.counters.add("paths/repeated losses", u64::from(round > 0));
            let scenarios = [
                [RestoreFiles, RollBackDisks, RecoverDuringFaults, LoseRecoveredHistory],
                [RestoreFiles, RollBackDisks, RecoverDuringFaults, LoseTwoNodes],
                [LoseTwoNodes, LoseTwoNodes, LoseTwoNodes, PresumeTwoNodesLost],
            ];
            let drawn = pick(
                &mut self.rng,
                &[scenarios.as_flattened(), &[RedeployFirstState, ReturnBothLostNodes]].concat(),
            );
            self.run_data_loss_scenario(chosen.unwrap_or(drawn), &image)?;
        }

        self.loss.is_allowed = false;
        for _ in 0..self.rng.random_range(0..4) {
            self.run_with_load(Duration::from_millis(400))?;
            self.inject_fault()?;
        }
        self.perform_all_repairs();
        if self.harness.checker.is_expecting_loss() {
            self.harness.verify_recovery(CONVERGENCE_TIMEOUT)?;
        }

        // Every promise holds again, for the transfers that survived and for new ones.
        self.load.forget_positions(self.harness.checker.get_unused_audit_epoch());
        self.run_with_load(Duration::from_millis(500))?;
        let mut operations = self.load.create_replays(&self.harness);
        operations.extend(self.load.create_probes());
        self.harness.execute_all(operations, self.get_progress_timeout(), Call::is_settled)?;
        self.harness.verify_convergence(CONVERGENCE_TIMEOUT)
    }

    fn run_data_loss_scenario(
        &mut self,
        scenario: DataLossScenario,
        image: &ClusterImage,
    ) -> Verdict {
        use DataLossScenario::*;
        match scenario {
            RestoreFormerMembers => self.restore_former_members(image),
            RecoverBesideMajority => self.run_recovery_commands_beside_majority(),
            RecoverClone => self.replace_node_with_clone(),
            RestoreFiles => self.restore_files(image),
            RedeployFirstState => self.redeploy_first_state(),
            RollBackDisks => self.roll_back_disks(image),
            RecoverDuringFaults => self.run_recovery_commands_during_faults(),
            LoseTwoNodes => self.lose_majority(0).map(drop),
            PresumeTwoNodesLost => {
                let (_, lost_nodes) = self.lose_majority(1)?;
                self.harness.cluster.start_node(lost_nodes[0]);
                Ok(())
            }
            ReturnBothLostNodes => self.return_both_lost_nodes(),
            LoseRecoveredHistory => self.lose_recovered_history(),
        }
    }

    pub(super) fn has_run_data_loss_scenario(&self) -> bool {
        self.load.is_creating_customers()
    }

    pub(super) fn run_for_up_to(&mut self, limit: Duration) -> Verdict {
        let duration = self.rng.random_range(Duration::ZERO..limit);
        self.run_with_load(duration)
    }

    fn take_cluster_image(&self) -> ClusterImage {
        let cluster = &self.harness.cluster;
        let disks = cluster.get_node_ids().map(|node| (node, cluster.get_disk(node).get_image()));
        ClusterImage { map: cluster.get_map().clone(), disks: disks.collect() }
    }

    /// Returns the nodes of one shard, in random order.
    fn draw_replica_nodes(&mut self) -> Vec<NodeId> {
        let placement = &self.harness.cluster.get_map().placement;
        let mut nodes = placement.choose(&mut self.rng).expect("there is a shard").clone();
        nodes.shuffle(&mut self.rng);
        nodes
    }

    /// Expects `loss` of each shard that has at least `replica_count` replicas on `nodes`.
    fn expect_loss_on(&mut self, nodes: &[NodeId], replica_count: usize, loss: Loss) -> Verdict {
        let is_affected = |&shard: &ShardId| {
            let replicas = self.harness.get_replicas(shard);
            replicas.iter().filter(|(node, _)| nodes.contains(node)).count() >= replica_count
        };
        let shards: Vec<_> = self.get_shards().filter(is_affected).collect();
        self.harness.expect_loss(shards, loss)
    }

    /// Moves every shard to new nodes, and then restores the old nodes' files from before.
    fn restore_former_members(&mut self, image: &ClusterImage) -> Verdict {
        let old_node_count = image.map.nodes.len() as NodeId;
        let new_nodes =
            Vec::from_iter((old_node_count..).take(image.map.get_replica_count().get()));
        self.update_map(|map, _| {
            let old_nodes = map.nodes.iter_mut().filter(|node| node.state == NodeState::Active);
            old_nodes.for_each(|node| node.state = NodeState::Draining);
            map.nodes.extend(new_nodes.iter().copied().map(create_node_info));
            map.placement.fill(new_nodes.clone());
            true
        });
        self.run_with_load(OPERATOR_DELAY)?;
        self.harness.verify_convergence(CONVERGENCE_TIMEOUT)?;
        // The update can lose to another, after which the old nodes are still the members.
        if self
            .harness
            .cluster
            .get_map()
            .placement
            .iter()
            .flatten()
            .any(|&node| node < old_node_count)
        {
            return Ok(());
        }

        let cluster = &mut self.harness.cluster;
        cluster.counters.add("faults/files from before a membership change", 1);
        for (&node, disk) in &image.disks {
            cluster.stop_node(node, Stop::Kill);
            cluster.get_disk(node).copy_image(disk.clone());
            cluster.start_node(node);
            new_nodes.iter().for_each(|&sender| cluster.network.set_blocked(sender, node, true));
        }
        self.run_for_up_to(2 * OPERATOR_DELAY)?;
        self.harness.cluster.network.clear_faults();
        self.run_with_load(OPERATOR_DELAY)?;
        self.harness.verify_convergence(CONVERGENCE_TIMEOUT)
    }

    /// Cuts one replica off. Each command reaches a majority that includes it, and must refuse.
    fn run_recovery_commands_beside_majority(&mut self) -> Verdict {
        // Only while no replica moves are the others a majority.
        if self.harness.find_unhealthy_shard().is_some() {
            return Ok(());
        }
        let (nodes, map_version) =
            (self.draw_replica_nodes(), self.harness.cluster.get_map().version);
        self.harness.cluster.set_isolated(nodes[0], true);
        for _ in 0..3 {
            self.run_for_up_to(Duration::from_secs(1))?;
            if self.harness.cluster.get_map().version != map_version {
                break;
            }
            let reached_nodes = &nodes[..self.rng.random_range(nodes.len() / 2 + 1..=nodes.len())];
            for shard in self.get_shards() {
                let placement = self.harness.cluster.get_map().get_replica_nodes(shard);
                if nodes.iter().all(|node| placement.contains(node)) {
                    self.harness
                        .cluster
                        .counters
                        .add("faults/recovery command beside a majority", 1);
                    self.send_recovery_command(shard, reached_nodes)?;
                }
            }
        }
        self.harness.cluster.set_isolated(nodes[0], false);
        self.run_with_load(OPERATOR_DELAY)?;
        self.harness.verify_convergence(CONVERGENCE_TIMEOUT)
    }

    /// Recovers a copy of one node in isolation, and then starts that copy instead of the node. Its
    /// shards must stop, and keep their live histories once the operator has chosen those.
    fn replace_node_with_clone(&mut self) -> Verdict {
        let node = self.draw_replica_nodes()[0];
        let cluster = &self.harness.cluster;
        // The node's replicas are rebuilt, which takes a majority on other nodes.
        if cluster.get_map().placement.iter().any(|nodes| nodes.len() < ReplicaCount::Three.get()) {
            return Ok(());
        }
        self.set_wrong_clock(node);
        let cluster = &self.harness.cluster;
        let (clone, map_version) = (cluster.recover_clone(node), cluster.get_map().version);
        self.run_with_load(clone.end_time - self.harness.get_time())?;
        self.run_for_up_to(OPERATOR_DELAY)?;
        if self.harness.cluster.get_map().version != map_version || !self.harness.is_healthy() {
            return Ok(());
        }
        self.harness.cluster.counters.add("faults/recovered clone", 1);
        let model = &self.harness.checker.model;
        let epochs = clone.epochs.iter();
        let histories = Vec::from_iter(epochs.map(|&it| (it, model.get_events(it.0).to_vec())));
        // A recovery keeps what the replicas know to be committed.
        self.run_with_load(Duration::from_secs(1))?;
        self.harness.expect_loss(clone.epochs.iter().map(|&(shard, _)| shard), Loss::Overridden)?;
        self.harness.replace_with_clone(clone);
        self.run_with_load(2 * OPERATOR_DELAY)?;
        for ((shard, clone_epoch), events) in histories {
            let leader = self.harness.cluster.find_leader(shard);
            require!(
                leader.is_none(),
                "recovery",
                "node {leader:?} leads shard {shard} beside a clone"
            );
            self.harness.expect_loss([shard], Loss::Overridden)?;
            let Some(live_node) = self.harness.find_best_log(shard, |epoch| epoch != clone_epoch)
            else {
                violate!("recovery", "the clone has replaced every replica of shard {shard}");
            };
            self.harness.recover_shard_from(shard, live_node)?;
            self.run_with_load(Duration::from_millis(200))?;
            self.harness.checker.check_history_prefix(live_node, shard, &events)?;
        }
        Ok(())
    }

    /// A command that misses a working majority rewinds the shard, while that majority runs on.
    fn run_recovery_commands_during_faults(&mut self) -> Verdict {
        let is_loss_allowed = std::mem::replace(&mut self.loss.is_allowed, false);
        for _ in 0..4 {
            self.inject_fault()?;
            self.run_for_up_to(OPERATOR_DELAY)?;
            let nodes = self.harness.cluster.get_node_ids();
            let reached_count = self.rng.random_range(1..=nodes.len());
            let reached_nodes = nodes.choose_multiple(&mut self.rng, reached_count);
            for shard in self.get_shards() {
                if self.harness.plan_recovery(shard, &reached_nodes).is_some() {
                    self.harness.cluster.counters.add("faults/recovery command during a fault", 1);
                    self.harness.expect_loss([shard], Loss::Overridden)?;
                    self.send_recovery_command(shard, &reached_nodes)?;
                }
            }
        }
        self.perform_all_repairs();
        self.loss.is_allowed = is_loss_allowed;
        Ok(())
    }

    /// Does not wait for the answers, so each request may arrive late or never.
    fn send_recovery_command(&mut self, shard: ShardId, reached_nodes: &[NodeId]) -> Verdict {
        let Some(command) = self.harness.plan_recovery(shard, reached_nodes) else { return Ok(()) };
        self.harness.checker.expect_recovery(&command);
        self.set_wrong_clock(command.node);
        let is_interrupted = self.rng.random_ratio(1, 4);
        for (node, request) in command.list_fence_requests() {
            if !is_interrupted || self.rng.random() {
                self.harness.cluster.send_request(node, request);
            }
        }
        self.run_for_up_to(Duration::from_millis(200))?;
        match is_interrupted {
            true => self.harness.cluster.counters.add("faults/interrupted recovery command", 1),
            false => drop(
                self.harness.cluster.send_request(command.node, command.create_recovery_request()),
            ),
        }
        Ok(())
    }

    /// Moves the wall clock of `node` in half of the calls, by up to a minute or up to decades.
    fn set_wrong_clock(&mut self, node: NodeId) {
        if let Some(limit_ms) = pick(&mut self.rng, &[None, None, Some(60_000), Some(1 << 40)]) {
            let cluster = &mut self.harness.cluster;
            cluster.counters.add("faults/wrong clock in a recovery", 1);
            cluster.jump_clocks(node, self.rng.random_range(-limit_ms..limit_ms), Duration::ZERO);
        }
    }

    /// Copies old files onto the nodes of one shard, or onto every node.
    fn restore_files(&mut self, image: &ClusterImage) -> Verdict {
        let nodes = match self.rng.random_ratio(1, 3) {
            true => image.disks.keys().copied().collect(),
            false => image.select_nodes(self.draw_replica_nodes()),
        };
        if !self.has_state_after_restore(image, &nodes) {
            return Ok(());
        }
        // A shard that has since moved entirely to these nodes would be left with no state.
        let keeps_state = |shard| {
            let current_nodes = self.harness.cluster.get_map().get_replica_nodes(shard);
            current_nodes.iter().any(|node| !nodes.contains(node))
                || image.map.get_replica_nodes(shard).iter().any(|node| nodes.contains(node))
        };
        if !self.get_shards().all(keeps_state) {
            return Ok(());
        }
        self.harness.cluster.counters.add("faults/old files on a majority", 1);
        if nodes.len() == image.disks.len() {
            self.harness.cluster.rewind_map(image.map.clone());
        }
        self.copy_files(image, nodes, Loss::Noticed)
    }

    fn copy_files(&mut self, image: &ClusterImage, nodes: Vec<NodeId>, loss: Loss) -> Verdict {
        self.expect_loss_on(&nodes, 1, loss)?;
        let cluster = &mut self.harness.cluster;
        nodes.iter().for_each(|&node| cluster.stop_node(node, Stop::Kill));
        for node in nodes {
            cluster.get_disk(node).copy_image(image.disks[&node].clone());
            cluster.start_node(node);
        }
        self.run_for_up_to(2 * OPERATOR_DELAY)
    }

    /// Copies what `init` wrote onto the nodes of one shard, while another node can tell.
    fn redeploy_first_state(&mut self) -> Verdict {
        let map = self.harness.cluster.get_map().clone();
        if map.version > 1 || map.nodes.len() <= map.get_replica_count().get() {
            return Ok(());
        }
        let create_image = |node| {
            let disk = MemoryDisk::new();
            create_state(Arc::new(disk.clone()), node, &map).expect("a new disk has no faults");
            (node, disk.get_image())
        };
        let disks = self.draw_replica_nodes().into_iter().map(create_image).collect();
        let image = ClusterImage { map, disks };
        self.harness.cluster.counters.add("faults/redeployed first state", 1);
        // All of its disks then show a shard that has never run, and only other shards can object.
        self.copy_files(&image, image.disks.keys().copied().collect(), Loss::Unnoticed)
    }

    /// A shard's only replica may be on one of `nodes`, and have moved there after `image`. Only a
    /// backup could recover from that.
    fn has_state_after_restore(&self, image: &ClusterImage, nodes: &[NodeId]) -> bool {
        self.get_shards().all(|shard| {
            let mut replicas = self.harness.get_replicas(shard).into_iter();
            image.map.get_replica_nodes(shard).iter().any(|node| nodes.contains(node))
                || replicas.any(|(node, it)| !nodes.contains(&node) && it.summary.is_some())
        })
    }

    /// Rolls the nodes of one shard back beneath the file system, and lets it serve for a while
    /// before any other shard can contradict it.
    fn roll_back_disks(&mut self, image: &ClusterImage) -> Verdict {
        // No record of a later map could be told from one of the maps that follow.
        if self.harness.cluster.get_map().version != image.map.version {
            return Ok(());
        }
        let nodes = image.select_nodes(self.draw_replica_nodes());
        self.expect_loss_on(&nodes, 1, Loss::Unnoticed)?;
        let cluster = &mut self.harness.cluster;
        cluster.counters.add("faults/block-level rollback of a shard", 1);
        nodes.iter().for_each(|&node| cluster.stop_node(node, Stop::Reboot));
        for node in nodes {
            cluster.get_disk(node).restore_image(image.disks[&node].clone());
            cluster.start_node(node);
        }
        cluster.network.drops_pair_messages = true;
        self.run_for_up_to(2 * OPERATOR_DELAY)?;
        self.harness.cluster.network.drops_pair_messages = false;
        self.recover_stopped_shards()
    }

    /// Leaves a shard with a minority, which lags, and recovers it. Returns the survivors and the
    /// lost nodes. The first `kept_disk_count` of those are only presumed lost, and are still down.
    fn lose_majority(&mut self, kept_disk_count: usize) -> Verdict<(Vec<NodeId>, Vec<NodeId>)> {
        // A shard with a single replica could be left with none.
        self.recover_stopped_shards()?;
        // A rolled-back shard may stop only once the recovered ones have contradicted it.
        self.recover_stopped_shards()?;
        self.harness.wait_until_resolved(
            "liveness",
            CONVERGENCE_TIMEOUT,
            Harness::find_unhealthy_shard,
        )?;
        let nodes = self.draw_replica_nodes();
        let (survivors, lost_nodes) = nodes.split_at(nodes.len() / 2);
        survivors.iter().for_each(|&node| self.harness.cluster.set_isolated(node, true));
        self.run_for_up_to(Duration::from_secs(2))?;

        self.expect_loss_on(lost_nodes, lost_nodes.len(), Loss::Noticed)?;
        self.set_wrong_clock(survivors[0]);
        let cluster = &mut self.harness.cluster;
        cluster.counters.add("faults/loss of two nodes", 1);
        survivors.iter().for_each(|&node| cluster.set_isolated(node, false));
        for (index, &node) in lost_nodes.iter().enumerate() {
            cluster.stop_node(node, Stop::PowerLoss);
            if index >= kept_disk_count {
                cluster.get_disk(node).wipe();
                cluster.start_node(node);
            }
        }
        self.recover_stopped_shards()?;
        Ok((survivors.into(), lost_nodes.into()))
    }

    fn return_both_lost_nodes(&mut self) -> Verdict {
        let (_, lost_nodes) = self.lose_majority(usize::MAX)?;
        self.harness.cluster.counters.add("faults/return of two lost nodes", 1);
        for &node in &lost_nodes {
            self.harness.cluster.start_node(node);
            self.run_for_up_to(OPERATOR_DELAY)?;
        }
        self.expect_loss_on(&lost_nodes, lost_nodes.len(), Loss::Overridden)?;
        self.recover_stopped_shards()
    }

    /// Recovers a shard while one replica is down, erases the others, and restarts every node. That
    /// replica has then missed a recovery, and holds the shard's last state.
    fn lose_recovered_history(&mut self) -> Verdict {
        let (survivors, erased_nodes) = self.lose_majority(1)?;
        let (returning_node, lost_nodes) =
            (erased_nodes[0], [&survivors, &erased_nodes[1..]].concat());
        self.run_with_load(OPERATOR_DELAY)?;
        self.expect_loss_on(&lost_nodes, 1, Loss::Noticed)?;
        let cluster = &mut self.harness.cluster;
        cluster.counters.add("faults/loss of a recovered history", 1);
        let nodes = cluster.get_node_ids().filter(|&node| cluster.get_node(node).is_some());
        let nodes = Vec::from_iter(nodes);
        nodes.iter().for_each(|&node| cluster.stop_node(node, Stop::PowerLoss));
        lost_nodes.into_iter().for_each(|node| cluster.get_disk(node).wipe());
        nodes.into_iter().chain([returning_node]).for_each(|node| cluster.start_node(node));
        self.recover_stopped_shards()
    }

    fn recover_stopped_shards(&mut self) -> Verdict {
        if !self.harness.checker.is_expecting_loss() {
            return Ok(());
        }
        let mut shards: Vec<_> = self.get_shards().collect();
        // A single sample could catch a healthy shard in the middle of a handover.
        for _ in 0..2 {
            self.run_with_load(OPERATOR_DELAY)?;
            shards.retain(|&shard| self.harness.needs_recovery(shard));
        }
        for shard in shards {
            if self.harness.needs_recovery(shard) && self.rng.random_ratio(1, 4) {
                self.interrupt_recovery_command(shard)?;
            }
            if self.harness.needs_recovery(shard) {
                self.harness.recover_shard(shard)?;
            }
        }
        Ok(())
    }

    /// Ends a command after some of its fences, and restarts the node that it has chosen.
    fn interrupt_recovery_command(&mut self, shard: ShardId) -> Verdict {
        let nodes = Vec::from_iter(self.harness.cluster.get_node_ids());
        let Some(mut command) = self.harness.plan_recovery(shard, &nodes) else { return Ok(()) };
        self.harness.cluster.counters.add("faults/interrupted recovery command", 1);
        command.fences.retain(|_| self.rng.random_ratio(2, 3));
        self.harness.fence_replicas(&command)?;
        self.harness.cluster.stop_node(command.node, Stop::Kill);
        self.harness.cluster.start_node(command.node);
        self.run_with_load(OPERATOR_DELAY)
    }

    fn get_shards(&self) -> Range<ShardId> {
        0..self.harness.cluster.get_map().ledger.shard_count
    }
}
