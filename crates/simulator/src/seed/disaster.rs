//! The optional last phase of a seed: shards lose committed entries, up to three times, while
//! clients pay and create accounts, and an operator recovers them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{ClusterMap, NodeId, ShardId};
use bursa_storage::DiskImage;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{CONVERGENCE_TIMEOUT, SeedRun};
use crate::checker::Loss;
use crate::cluster::Stop;
use crate::harness::{Call, Harness};
use crate::violation::Verdict;

/// Long enough for every shard that has a majority to elect a leader.
const OPERATOR_DELAY: Duration = Duration::from_millis(2500);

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
    pub(super) fn run_disaster(&mut self) -> Verdict {
        self.load.start_creating_customers();
        let image = self.take_cluster_image();
        for round in 0..self.rng.random_range(1..=3) {
            self.run_for_up_to(Duration::from_secs(2))?;
            self.harness.cluster.counters.add("paths/repeated losses", u64::from(round > 0));
            match self.rng.random_range(0..4) {
                0 => self.restore_files(&image)?,
                1 => self.roll_back_disks(&image)?,
                _ => self.lose_two_nodes()?,
            }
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

    pub(super) fn has_had_disaster(&self) -> bool {
        self.load.is_creating_customers()
    }

    fn run_for_up_to(&mut self, limit: Duration) -> Verdict {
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

    /// Copies old files onto the nodes of one shard, or onto every node.
    fn restore_files(&mut self, image: &ClusterImage) -> Verdict {
        let nodes = match self.rng.random_ratio(1, 3) {
            true => image.disks.keys().copied().collect(),
            false => image.select_nodes(self.draw_replica_nodes()),
        };
        self.expect_loss_on(&nodes, 1, Loss::Noticed)?;
        let cluster = &mut self.harness.cluster;
        cluster.counters.add("faults/old files on a majority", 1);
        if nodes.len() == image.disks.len() {
            cluster.rewind_map(image.map.clone());
        }
        nodes.iter().for_each(|&node| cluster.stop_node(node, Stop::Kill));
        for node in nodes {
            cluster.get_disk(node).copy_image(image.disks[&node].clone());
            cluster.start_node(node);
        }
        self.run_for_up_to(2 * OPERATOR_DELAY)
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
        nodes.iter().for_each(|&node| cluster.stop_node(node, Stop::Kill));
        for node in nodes {
            cluster.get_disk(node).restore_image(image.disks[&node].clone());
            cluster.start_node(node);
        }
        cluster.network.drops_pair_messages = true;
        self.run_for_up_to(2 * OPERATOR_DELAY)?;
        self.harness.cluster.network.drops_pair_messages = false;
        self.recover_stopped_shards()
    }

    /// Leaves a shard with one replica, which lags. One of the other two nodes may be only presumed
    /// lost, and return with its disk after the recovery.
    fn lose_two_nodes(&mut self) -> Verdict {
        // A shard with a single replica could be left with none.
        self.recover_stopped_shards()?;
        self.harness.wait_until_resolved(
            "liveness",
            CONVERGENCE_TIMEOUT,
            Harness::find_unhealthy_shard,
        )?;
        let nodes = self.draw_replica_nodes();
        let (survivor, lost_nodes) = (nodes[0], &nodes[1..]);
        self.harness.cluster.set_isolated(survivor, true);
        self.run_for_up_to(Duration::from_secs(2))?;

        self.expect_loss_on(lost_nodes, 2, Loss::Noticed)?;
        let returning_node = self.rng.random_ratio(1, 3).then_some(lost_nodes[0]);
        let cluster = &mut self.harness.cluster;
        cluster.counters.add("faults/loss of two nodes", 1);
        cluster.set_isolated(survivor, false);
        for &node in lost_nodes {
            cluster.stop_node(node, Stop::PowerLoss);
            if Some(node) != returning_node {
                cluster.get_disk(node).wipe();
                cluster.start_node(node);
            }
        }
        self.recover_stopped_shards()?;
        returning_node.into_iter().for_each(|node| self.harness.cluster.start_node(node));
        Ok(())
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
            if self.harness.needs_recovery(shard) {
                self.harness.recover_shard(shard)?;
            }
        }
        Ok(())
    }

    fn get_shards(&self) -> Range<ShardId> {
        0..self.harness.cluster.get_map().ledger.shard_count
    }
}
