//! Disk images and duplicated machines. Nothing on the disk reveals them, so only the verification
//! keeps them from costing a commit. They hit the target node, whatever else is broken.

use std::time::Duration;

use bursa_memory_storage::DiskImage;
use bursa_protocol::{NodeId, Role, ShardId};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{SeedRun, pick};
use crate::cluster::Stop;
use crate::violation::Verdict;

/// Long enough for a majority to elect a leader, and to commit.
pub const ELECTION_TIME: Duration = Duration::from_millis(2500);

const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The other two voters of one of the target node's shards.
#[derive(Clone, Copy)]
pub struct Peers {
    shard: ShardId,
    /// It misses what the target node and `current` do.
    lagging: NodeId,
    pub current: NodeId,
}

impl SeedRun {
    /// Restores any earlier image, while other faults go on.
    pub(super) fn roll_back_disk(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(node) = self.loss.choose_target_node(node) else { return Ok(false) };
        let Some(image) = self.draw_backup(node) else { return Ok(false) };
        let stop = pick(&mut self.rng, &[Stop::Kill, Stop::Reboot, Stop::Reboot]);
        self.stop_and_restart(node, stop);
        self.harness.cluster.get_disk(node).restore_image(image);
        Ok(true)
    }

    /// The only other replica with the last commits is down, through any restarts of the node.
    pub(super) fn roll_back_beside_stopped_voter(&mut self, node: NodeId) -> Verdict<bool> {
        let Some((node, peers)) = self.choose_target_and_peers(node) else { return Ok(false) };
        let image = self.harness.cluster.get_disk(node).get_image();
        self.commit_on_minority(peers)?;
        self.start_on_image(node, image);
        for _ in 0..self.rng.random_range(0..3) {
            self.run_for_up_to(ELECTION_TIME)?;
            let stop = self.draw_stop();
            self.harness.cluster.stop_node(node, stop);
            self.harness.cluster.start_node(node);
        }
        self.run_with_load(ELECTION_TIME)?;
        Ok(self.stop_and_restart(peers.current, Stop::PowerLoss))
    }

    /// The only other replica with the last commits answers the verification, and is then cut off.
    pub(super) fn roll_back_before_voter_fails(&mut self, node: NodeId) -> Verdict<bool> {
        let Some((node, peers)) = self.choose_target_and_peers(node) else { return Ok(false) };
        let image = self.harness.cluster.get_disk(node).get_image();
        self.harness.cluster.set_isolated(peers.lagging, true);
        self.run_for_up_to(ELECTION_TIME)?;
        self.verify_image_before_isolation(node, image, peers)
    }

    /// The node forgets that it has won a term, of which no other replica has an entry.
    pub(super) fn roll_back_election(&mut self, node: NodeId) -> Verdict<bool> {
        let Some((node, peers)) = self.choose_target_and_peers(node) else { return Ok(false) };
        let cluster = &mut self.harness.cluster;
        // The three logs then become equal, so that any of them can win.
        let nodes = [node, peers.lagging, peers.current];
        cluster
            .network
            .control_only_links
            .extend(nodes.iter().flat_map(|&a| nodes.map(|b| (a, b))));
        self.run_with_load(Duration::from_millis(100))?;
        let cluster = &mut self.harness.cluster;
        cluster.set_isolated(peers.lagging, true);
        let image = cluster.get_disk(node).get_image();
        for restarted in [node, peers.current] {
            cluster.stop_node(restarted, Stop::Kill);
            cluster.start_node(restarted);
        }
        self.run_with_load(ELECTION_TIME)?;
        self.verify_image_before_isolation(node, image, peers)?;
        self.harness.cluster.network.control_only_links.clear();
        Ok(true)
    }

    /// A second machine takes the node's address, and the two alternate. Each may commit with one peer
    /// before the other meets the second.
    pub(super) fn duplicate_node(&mut self, node: NodeId) -> Verdict<bool> {
        let Some((node, mut peers)) = self.choose_target_and_peers(node) else { return Ok(false) };
        let current_image = self.harness.cluster.get_disk(node).get_image();
        let image = match self.rng.random_range(0..4) {
            0 => DiskImage::default(),
            1 => self.draw_backup(node).unwrap_or(current_image),
            _ => current_image,
        };
        let mut other = self.harness.cluster.duplicate_machine(node, image);
        self.harness.cluster.start_node(node);
        for _ in 0..self.rng.random_range(1..=3) {
            self.run_for_up_to(ELECTION_TIME)?;
            if self.rng.random_ratio(3, 4) {
                self.commit_on_minority(peers)?;
            }
            self.harness.cluster.swap_duplicate(&mut other);
            self.run_for_up_to(2 * ELECTION_TIME)?;
            self.harness.cluster.start_node(peers.current);
            peers = Peers { lagging: peers.current, current: peers.lagging, ..peers };
        }
        Ok(true)
    }

    /// Every node loses power at some step of a replica's move, and one may return with an image, or empty.
    pub(super) fn cut_power_during_move(&mut self, node: NodeId) -> Verdict<bool> {
        let node = self.loss.target_node.unwrap_or(node);
        let image = self.harness.cluster.get_disk(node).get_image();
        let is_image_intact = self.loss.damaged_files.is_empty();
        let cluster = &self.harness.cluster;
        let shard = self.rng.random_range(0..cluster.get_map().ledger.shard_count);
        let placement = cluster.get_map().get_replica_nodes(shard);
        let spare_nodes = cluster.get_node_ids().filter(|node| !placement.contains(node));
        let Some(incoming) = spare_nodes.choose(&mut self.rng) else { return Ok(false) };
        self.update_map(|map, rng| {
            map.placement[shard as usize].shuffle(rng);
            map.placement[shard as usize][0] = incoming;
            true
        });
        let deadline = self.harness.get_time() + ELECTION_TIME;
        for _ in 0..self.rng.random_range(1..12) {
            let memberships = self.list_memberships(shard);
            while self.list_memberships(shard) == memberships && self.harness.get_time() < deadline
            {
                self.run_with_load(VERIFICATION_POLL_INTERVAL)?;
            }
        }
        self.cut_all_power(node)?;
        let image = match self.rng.random_range(0..3) {
            0 => DiskImage::default(),
            1 if is_image_intact => image,
            _ => return Ok(true),
        };
        if let Some(node) = self.loss.choose_target_node(node) {
            self.harness.cluster.get_disk(node).restore_image(image);
        }
        Ok(true)
    }

    /// Changes at each step of a move: when a replica appears or leaves, or applies a change.
    fn list_memberships(&self, shard: ShardId) -> Vec<(Vec<u64>, usize)> {
        let replicas = self.harness.get_replicas(shard).into_iter();
        replicas.map(|(_, replica)| (replica.voter_ids, replica.members.len())).collect()
    }

    /// Ends every other fault.
    fn choose_target_and_peers(&mut self, node: NodeId) -> Option<(NodeId, Peers)> {
        self.perform_all_repairs();
        let node = self.loss.choose_target_node(node)?;
        Some((node, self.draw_peers(node).filter(|_| self.loss.damaged_files.is_empty())?))
    }

    pub(super) fn draw_peers(&mut self, node: NodeId) -> Option<Peers> {
        let map = self.harness.cluster.get_map();
        let shard = map.get_assigned_shards(node).choose(&mut self.rng)?;
        let mut peers = map.get_replica_nodes(shard).to_vec();
        peers.retain(|&peer| peer != node);
        peers.shuffle(&mut self.rng);
        Some(Peers { shard, lagging: peers[0], current: peers[1] })
    }

    /// Lets the shard commit without `peers.lagging`, and then stops `peers.current`. If the target
    /// node forgets those commits, it must not help the lagging replica to win an election.
    pub(super) fn commit_on_minority(&mut self, peers: Peers) -> Verdict {
        self.harness.cluster.set_isolated(peers.lagging, true);
        self.run_for_up_to(Duration::from_millis(1500))?;
        let stop = self.draw_stop();
        self.harness.cluster.stop_node(peers.current, stop);
        self.harness.cluster.set_isolated(peers.lagging, false);
        Ok(())
    }

    fn start_on_image(&mut self, node: NodeId, image: DiskImage) {
        self.harness.cluster.stop_node(node, Stop::Reboot);
        self.harness.cluster.get_disk(node).restore_image(image);
        self.harness.cluster.start_node(node);
    }

    /// Starts `node` on `image`, and cuts `peers.current` off at the moment of the verification. The two
    /// peers hear nothing of each other until the end.
    fn verify_image_before_isolation(
        &mut self,
        node: NodeId,
        image: DiskImage,
        Peers { shard, lagging, current }: Peers,
    ) -> Verdict<bool> {
        self.start_on_image(node, image);
        let cluster = &mut self.harness.cluster;
        cluster.set_isolated(lagging, false);
        cluster.network.set_blocked(lagging, current, true);
        cluster.network.set_blocked(current, lagging, true);
        let deadline = self.harness.get_time() + ELECTION_TIME;
        let is_unverified = |run: &Self| {
            let mut replicas = run.harness.get_replicas(shard).into_iter();
            replicas.any(|(other, replica)| other == node && replica.role == Role::Recovering)
        };
        while is_unverified(self) && self.harness.get_time() < deadline {
            self.run_with_load(VERIFICATION_POLL_INTERVAL)?;
        }
        self.harness.cluster.set_isolated(current, true);
        self.harness.cluster.drop_packets_in_flight(current);
        self.run_with_load(ELECTION_TIME)?;
        self.harness.cluster.set_isolated(current, false);
        Ok(true)
    }
}
