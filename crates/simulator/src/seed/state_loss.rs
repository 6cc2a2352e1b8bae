//! Faults that destroy state. To stay within the fault model they hit one node, the target node, until
//! every shard has all its replicas again.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_protocol::{LogCondition, NodeId, ReplicaCount, Role};
use bursa_storage::{Disk, read_file, split_segment_name};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::faults::Fault;
use super::rollbacks::ELECTION_TIME;
use super::{HealthCheck, SeedRun, pick};
use crate::cluster::Stop;
use crate::violation::{Verdict, require};

const ERASE_SERIES_DURATION: Duration = Duration::from_secs(4);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct StateLoss {
    /// False while some shard may have fewer than three replicas.
    pub is_allowed: bool,
    /// The node that may be without some of its state.
    pub target_node: Option<NodeId>,
    /// Another such node, while every shard has five voters.
    pub second_target_node: Option<NodeId>,
    /// The map version of the last request for fewer replicas. It may commit until a map has that version.
    pub reduction_version: u64,
    /// Files of the target node whose damage it may not have noticed.
    pub damaged_files: Vec<String>,
    past_target_nodes: BTreeSet<NodeId>,
    is_healthy: HealthCheck,
}

impl StateLoss {
    pub fn new(node_count: u32, is_healthy: HealthCheck) -> Self {
        Self {
            is_allowed: node_count as usize >= ReplicaCount::Three.get(),
            target_node: None,
            second_target_node: None,
            reduction_version: 0,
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
            (self.loss.target_node, self.loss.second_target_node) = (None, None);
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
        // The last writes matter most.
        others.sort_by_key(|file| disk.get_last_write(file).ok());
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

    pub(super) fn lose_state_after_minority_commit(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(target_node) = self.loss.choose_target_node(node) else { return Ok(false) };
        self.take_backup(target_node);
        let destroy_state: Fault = pick(
            &mut self.rng,
            &[Self::wipe_disk, Self::restore_backup, Self::restore_backup, Self::flip_bit],
        );
        let Some(peers) = self.draw_peers(target_node) else { return Ok(false) };
        self.commit_on_minority(peers)?;
        let is_injected = destroy_state(self, target_node)?;
        self.harness.cluster.start_node(target_node);
        if self.rng.random() {
            self.run_with_load(ELECTION_TIME)?;
        }
        self.stop_and_restart(peers.current, Stop::PowerLoss);
        Ok(is_injected)
    }
}
