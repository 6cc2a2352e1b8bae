//! Faults that destroy state. To stay within the fault model they hit one node, the target node, until
//! every shard has all its replicas again.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_protocol::{LogCondition, NodeId, REPLICA_COUNT, Role};
use bursa_storage::{Disk, DiskImage, read_file, split_segment_name};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::faults::Fault;
use super::{HealthCheck, SeedRun, pick};
use crate::cluster::Stop;
use crate::violation::{Verdict, require};

/// Long enough for peers to persist a node's mark, and for a starting node to ask them for it.
const MARK_EXCHANGE_TIME: Duration = Duration::from_millis(1200);

/// Long enough for a node to start without one of its peers, and to win an election.
const ELECTION_TIME: Duration = Duration::from_millis(2500);

const ERASE_SERIES_DURATION: Duration = Duration::from_secs(4);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct StateLoss {
    /// False while some shard may have fewer than three replicas.
    pub is_allowed: bool,
    /// The node that may be without some of its state.
    pub target_node: Option<NodeId>,
    /// Files of the target node whose damage it may not have noticed.
    pub damaged_files: Vec<String>,
    past_target_nodes: BTreeSet<NodeId>,
    is_healthy: HealthCheck,
}

impl StateLoss {
    pub fn new(node_count: u32, is_healthy: HealthCheck) -> Self {
        Self {
            is_allowed: node_count as usize >= REPLICA_COUNT,
            target_node: None,
            damaged_files: Vec::new(),
            past_target_nodes: BTreeSet::new(),
            is_healthy,
        }
    }

    /// Returns the node whose state may be destroyed now: the current target, or else `node`.
    pub fn choose_target_node(&mut self, node: NodeId) -> Option<NodeId> {
        let target_node = self.is_allowed.then(|| *self.target_node.get_or_insert(node));
        self.past_target_nodes.extend(target_node);
        target_node
    }

    pub fn record_past_targets(&mut self, nodes: &[NodeId]) {
        self.past_target_nodes.extend(nodes);
    }
}

impl SeedRun {
    /// Forgets the target node once it has all its state again.
    pub(super) fn update_target_node(&mut self) {
        let Some(target_node) = self.loss.target_node else { return };
        let disk = self.harness.cluster.get_disk(target_node);
        let is_damaged =
            |file: &String| read_file(disk, file).is_err_and(|error| !error.is_not_found());
        self.loss.damaged_files.retain(is_damaged);
        if self.loss.damaged_files.is_empty() && self.harness.find_unhealthy_shard().is_none() {
            self.loss.target_node = None;
        }
    }

    /// No crash may cost a replica its vote. A move may, so this holds until the map changes.
    pub(super) fn check_intact_replicas(&self) -> Verdict {
        let cluster = &self.harness.cluster;
        if self.has_run_data_loss_scenario() || cluster.get_map().version > 1 {
            return Ok(());
        }
        let nodes =
            cluster.get_node_ids().filter(|node| !self.loss.past_target_nodes.contains(node));
        for status in nodes.filter_map(|node| cluster.get_node_status(node)) {
            let lost = status.replicas.iter().find(|replica| {
                let is_stale =
                    replica.log_end.is_some_and(|it| it.condition != LogCondition::Intact);
                replica.role == Role::Recovering && (replica.verification.is_none() || is_stale)
            });
            require!(lost.is_none(), "durability", "intact node {} has {lost:?}", status.node);
        }
        Ok(())
    }

    pub(super) fn wipe_disk(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(node) = self.loss.choose_target_node(node) else { return Ok(false) };
        let stop = self.draw_stop();
        self.stop_and_restart(node, stop);
        self.harness.cluster.get_disk(node).wipe();
        Ok(true)
    }

    pub(super) fn restart_with_recover(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(node) = self.loss.choose_target_node(node) else { return Ok(false) };
        self.harness.cluster.stop_node(node, Stop::Kill);
        self.harness.cluster.recover_node(node);
        Ok(true)
    }

    /// Erases one node after another, each at the first moment that the cluster is healthy.
    pub(super) fn erase_nodes_in_turn(&mut self, _: NodeId) -> Verdict<bool> {
        self.perform_all_repairs();
        if !self.loss.is_allowed || !self.loss.damaged_files.is_empty() {
            return Ok(false);
        }
        let deadline = self.harness.get_time() + ERASE_SERIES_DURATION;
        let mut erase_count = 0;
        while self.harness.get_time() < deadline {
            if (self.loss.is_healthy)(&self.harness) {
                let node = self.rng.random_range(self.harness.cluster.get_node_ids());
                self.loss.target_node = None;
                self.wipe_disk(node)?;
                self.harness.cluster.start_node(node);
                erase_count += 1;
            }
            self.run_with_load(HEALTH_POLL_INTERVAL)?;
        }
        Ok(erase_count > 1)
    }

    /// Damage to a segment waits for a read. Other files are read at start, so the node restarts.
    pub(super) fn flip_bit(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(node) = self.loss.choose_target_node(node) else { return Ok(false) };
        let disk = self.harness.cluster.get_disk(node).clone();
        let files = disk.list_files().expect("a memory disk lists its files");
        let (segments, mut others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|file| split_segment_name(file).is_some());
        // The last writes matter most, but those are always to markers, which hold no data.
        others.sort_by_key(|file| {
            disk.get_last_write(file).ok().filter(|_| !file.starts_with("marker-"))
        });
        let recent = &others[others.len().saturating_sub(2)..];
        let Some(file) =
            pick(&mut self.rng, &[&segments[..], &others, recent]).iter().choose(&mut self.rng)
        else {
            return Ok(false);
        };
        tracing::info!(node, file, "flipping a bit");
        if segments.contains(file) {
            self.harness.checker.record_damaged_file(node, file.clone());
        } else {
            self.stop_and_restart(node, Stop::Kill);
        }
        // `damage_all_replicas` may have damaged the segment without recording it here.
        if segments.contains(file) || read_file(&disk, file).is_ok() {
            self.loss.damaged_files.push(file.clone());
        }
        disk.flip_bit(file, self.rng.random()).expect("the file was listed");
        Ok(true)
    }

    /// Files keep their identities, so only the peers' marks reveal this. No other fault may keep
    /// the marks from being persisted, or the last peer from reporting one.
    pub(super) fn roll_back_disk(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(image) = self.take_outdated_image(node)? else { return Ok(false) };
        self.start_from_image(node, image, 0)
    }

    /// No peer answers the first starts from the image.
    pub(super) fn restart_after_rollback(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(image) = self.take_outdated_image(node)? else { return Ok(false) };
        let restart_count = self.rng.random_range(1..=3);
        self.start_from_image(node, image, restart_count)
    }

    /// The node runs on a copy of its files, and then starts on the original.
    pub(super) fn start_on_original_files(&mut self, node: NodeId) -> Verdict<bool> {
        if !self.choose_target_if_healthy(node) {
            return Ok(false);
        }
        let cluster = &mut self.harness.cluster;
        cluster.stop_node(node, Stop::Kill);
        let original = cluster.get_disk(node).get_image();
        cluster.get_disk(node).copy_image(original.clone());
        cluster.start_node(node);
        self.run_with_load(ELECTION_TIME)?;
        if self.harness.find_unhealthy_shard().is_some() {
            return Ok(false);
        }
        self.start_from_image(node, original, 0)
    }

    fn choose_target_if_healthy(&mut self, node: NodeId) -> bool {
        self.perform_all_repairs();
        self.update_target_node();
        self.loss.target_node.is_none()
            && self.harness.find_unhealthy_shard().is_none()
            && self.loss.choose_target_node(node).is_some()
    }

    /// Returns an image of the disk of `node`, which has since come further.
    fn take_outdated_image(&mut self, node: NodeId) -> Verdict<Option<DiskImage>> {
        if !self.choose_target_if_healthy(node) {
            return Ok(None);
        }
        let image = self.harness.cluster.get_disk(node).get_image();
        let append_count = self.count_appends(node);
        let block_interval = self.harness.checker.model.config.get_block_interval();
        self.run_with_load(2 * block_interval)?;
        // The mark must pass the image, which may already hold the first of these appends.
        Ok((self.count_appends(node) >= append_count + 2).then_some(image))
    }

    /// Rolls the disk back past a minority commit. The node first restarts `restart_count` times
    /// while it is cut off.
    fn start_from_image(
        &mut self,
        node: NodeId,
        image: DiskImage,
        restart_count: u32,
    ) -> Verdict<bool> {
        self.run_with_load(MARK_EXCHANGE_TIME)?;
        let Some(absent_peer) = self.commit_on_minority(node)? else { return Ok(false) };
        self.harness.cluster.stop_node(node, Stop::Kill);
        self.harness.cluster.get_disk(node).restore_image(image);
        for _ in 0..restart_count {
            self.harness.cluster.set_isolated(node, true);
            self.harness.cluster.start_node(node);
            let duration = self.rng.random_range(Duration::ZERO..ELECTION_TIME);
            self.run_with_load(duration)?;
            let stop = self.draw_stop();
            self.harness.cluster.stop_node(node, stop);
            self.harness.cluster.set_isolated(node, false);
        }
        self.harness.cluster.start_node(node);
        if self.rng.random_ratio(3, 4) {
            self.run_with_load(ELECTION_TIME)?;
        }
        self.stop_and_restart(absent_peer, Stop::PowerLoss);
        self.run_with_load(MARK_EXCHANGE_TIME)?;
        Ok(true)
    }

    fn count_appends(&self, node: NodeId) -> u64 {
        self.harness.cluster.get_node_status(node).map_or(0, |status| status.counters.wal_writes)
    }

    pub(super) fn lose_state_after_minority_commit(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(target_node) = self.loss.choose_target_node(node) else { return Ok(false) };
        self.take_backup(target_node);
        let destroy_state: Fault = pick(
            &mut self.rng,
            &[Self::wipe_disk, Self::restore_backup, Self::restore_backup, Self::flip_bit],
        );
        let Some(absent_peer) = self.commit_on_minority(target_node)? else { return Ok(false) };
        let is_injected = destroy_state(self, target_node)?;
        self.harness.cluster.start_node(target_node);
        if self.rng.random() {
            self.run_with_load(ELECTION_TIME)?;
        }
        self.stop_and_restart(absent_peer, Stop::PowerLoss);
        Ok(is_injected)
    }

    /// Lets one shard commit on `target_node` and one peer only, and then stops and returns that
    /// peer. If the node forgets those commits, it must not help the third replica to win an election.
    fn commit_on_minority(&mut self, target_node: NodeId) -> Verdict<Option<NodeId>> {
        let map = self.harness.cluster.get_map().clone();
        let Some(shard) = map.get_assigned_shards(target_node).choose(&mut self.rng) else {
            return Ok(None);
        };
        let mut peers = map.get_replica_nodes(shard).to_vec();
        peers.retain(|&peer| peer != target_node);
        peers.shuffle(&mut self.rng);
        self.harness.cluster.set_isolated(peers[0], true);
        let duration = self.rng.random_range(Duration::ZERO..Duration::from_millis(1500));
        self.run_with_load(duration)?;
        self.harness.cluster.stop_node(peers[1], Stop::PowerLoss);
        self.harness.cluster.set_isolated(peers[0], false);
        Ok(Some(peers[1]))
    }
}
