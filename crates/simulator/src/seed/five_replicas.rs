//! The runs that have five replicas, or change between three and five, and the faults that only they draw.

use std::time::Duration;

use bursa_memory_storage::DiskImage;
use bursa_protocol::{NodeId, PLACEMENT_POLICY_VERSION, ReplicaCount};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::faults::Fault;
use super::rollbacks::ELECTION_TIME;
use super::{SeedRun, pick};
use crate::cluster::{ClusterOptions, Stop};
use crate::violation::Verdict;

pub const FAULTS: &[(&str, Fault)] = &[
    ("faults/changed replica count", SeedRun::change_replica_count),
    ("faults/two stopped nodes", SeedRun::stop_two_nodes),
    ("faults/two lost disks", SeedRun::lose_two_disks),
    ("faults/two lost disks after a minority commit", SeedRun::lose_two_disks_after_commit),
];

const HEALTH_TIMEOUT: Duration = Duration::from_secs(4);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub fn is_drawn(seed: u64) -> bool {
    seed % 5 == 4
}

/// A third of the runs without a focus start with three replicas, and so do those that upgrade.
pub fn adjust_options(seed: u64, has_focus: bool, options: &mut ClusterOptions) {
    options.node_count = options.node_count.max(5 + (seed / 15 % 3) as u32);
    if options.cluster_version >= PLACEMENT_POLICY_VERSION && (has_focus || !seed.is_multiple_of(3))
    {
        options.replica_count = ReplicaCount::Five;
    }
}

impl SeedRun {
    /// Reverses an earlier change too, wherever that has got to.
    fn change_replica_count(&mut self, _: NodeId) -> Verdict<bool> {
        let map = self.harness.cluster.get_map();
        let count = match map.get_replica_count() {
            ReplicaCount::Three => ReplicaCount::Five,
            ReplicaCount::Five if self.loss.second_target_node.is_some() => return Ok(false),
            ReplicaCount::Five => {
                self.loss.reduction_version = map.version + 1;
                ReplicaCount::Three
            }
        };
        Ok(self.update_map(|map, _| {
            map.cluster_version >= PLACEMENT_POLICY_VERSION && map.set_replica_count(count).is_ok()
        }))
    }

    fn stop_two_nodes(&mut self, node: NodeId) -> Verdict<bool> {
        for node in [node, self.draw_other_node(node)] {
            let stop = self.draw_stop();
            self.stop_and_restart(node, stop);
        }
        Ok(true)
    }

    /// Each of two nodes returns empty or with any earlier image, while other faults go on.
    fn lose_two_disks(&mut self, node: NodeId) -> Verdict<bool> {
        if !self.wait_for_five_voters()? {
            return Ok(false);
        }
        let nodes = [node, self.draw_other_node(node)];
        self.record_two_targets(nodes);
        for node in nodes {
            let image = self.draw_backup(node).filter(|_| self.rng.random());
            self.stop_and_restart(node, Stop::PowerLoss);
            self.harness.cluster.get_disk(node).restore_image(image.unwrap_or_default());
        }
        Ok(true)
    }

    /// Three replicas commit alone. Two of them forget that while the third is down, and must not help
    /// the other two to win an election.
    fn lose_two_disks_after_commit(&mut self, _: NodeId) -> Verdict<bool> {
        if !self.wait_for_five_voters()? {
            return Ok(false);
        }
        let cluster = &mut self.harness.cluster;
        let mut nodes = cluster.get_map().placement.choose(&mut self.rng).expect("a shard").clone();
        nodes.shuffle(&mut self.rng);
        let (targets, current, lagging_nodes) = ([nodes[0], nodes[1]], nodes[2], &nodes[3..]);
        let images = targets.map(|node| cluster.get_disk(node).get_image());
        lagging_nodes.iter().for_each(|&node| cluster.set_isolated(node, true));
        self.record_two_targets(targets);
        self.run_for_up_to(ELECTION_TIME)?;

        let stop = self.draw_stop();
        let cluster = &mut self.harness.cluster;
        cluster.stop_node(current, stop);
        for (node, image) in targets.into_iter().zip(images) {
            let is_wiped = pick(&mut self.rng, &[false, false, true]);
            cluster.stop_node(node, Stop::Reboot);
            cluster.get_disk(node).restore_image(if is_wiped {
                DiskImage::default()
            } else {
                image
            });
            cluster.start_node(node);
        }
        lagging_nodes.iter().for_each(|&node| cluster.set_isolated(node, false));
        self.run_with_load(ELECTION_TIME)?;
        Ok(self.stop_and_restart(current, Stop::PowerLoss))
    }

    /// Returns a node that may stay down beside the target node or, if there is none, beside any.
    pub(super) fn choose_second_stopped_node(&mut self) -> Option<NodeId> {
        let nodes = self.harness.cluster.get_node_ids();
        let is_any_allowed = self.has_five_voters();
        self.loss
            .second_target_node
            .or_else(|| is_any_allowed.then(|| self.rng.random_range(nodes)))
    }

    /// Ends every other fault. Returns whether two disks may be lost now.
    fn wait_for_five_voters(&mut self) -> Verdict<bool> {
        let count = self.harness.cluster.get_map().get_replica_count();
        if !self.loss.is_allowed || count != ReplicaCount::Five {
            return Ok(false);
        }
        self.perform_all_repairs();
        let deadline = self.harness.get_time() + HEALTH_TIMEOUT;
        while !self.has_five_voters() && self.harness.get_time() < deadline {
            self.run_with_load(HEALTH_POLL_INTERVAL)?;
        }
        self.update_target_node();
        Ok(self.has_five_voters() && self.loss.target_node.is_none())
    }

    /// Whether every shard has five caught-up voters, and is not about to have fewer.
    fn has_five_voters(&self) -> bool {
        let map = self.harness.cluster.get_map();
        map.get_replica_count() == ReplicaCount::Five
            && map.version >= self.loss.reduction_version
            && map.placement.iter().all(|nodes| nodes.len() == 5)
            && self.harness.find_unhealthy_shard().is_none()
    }

    fn record_two_targets(&mut self, nodes: [NodeId; 2]) {
        (self.loss.target_node, self.loss.second_target_node) = (Some(nodes[0]), Some(nodes[1]));
        self.loss.record_past_targets(&nodes);
    }

    fn draw_other_node(&mut self, node: NodeId) -> NodeId {
        let nodes = self.harness.cluster.get_node_ids().filter(|&other| other != node);
        nodes.choose(&mut self.rng).expect("the run has five nodes")
    }
}
