//! The steps that all schedules of faults share.

use std::fmt::Debug;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::cluster::LocalCluster;
use crate::record::ShardIndex;
use crate::run::{StopLoad, wait_for_delivery, wait_for_progress};
use crate::session::{RECOVERY_TIMEOUT, Session};
use crate::workload::{Workload, generate_id};

/// Longer than an election, so that the other nodes act on the fault.
pub const FAULT_DURATION: Duration = Duration::from_millis(1500);
const HEALTHY_DURATION: Duration = Duration::from_millis(500);

pub struct Injector<'a, 's> {
    pub cluster: &'a mut LocalCluster,
    pub session: &'a mut Session<'s>,
    pub workload: &'a Workload,
    pub stop_load: StopLoad<'a, 's>,
    pub rng: &'a mut StdRng,
}

impl Injector<'_, '_> {
    pub fn record_fault(&mut self, fault: impl Debug, nodes: &[usize]) {
        self.session.record_fault(format!("{fault:?}"), nodes);
    }

    /// All nodes, in random order.
    pub fn draw_nodes(&mut self) -> Vec<usize> {
        let mut nodes = self.cluster.list_nodes();
        nodes.shuffle(self.rng);
        nodes
    }

    pub fn draw_shard(&mut self) -> ShardIndex {
        self.rng.random_range(0..self.workload.accounts.len())
    }

    /// The nodes of `shard`, in random order.
    pub fn draw_replicas(&mut self, shard: ShardIndex) -> Result<Vec<usize>> {
        let mut nodes = self.read_placement()?.swap_remove(shard);
        nodes.shuffle(self.rng);
        Ok(nodes)
    }

    pub fn read_placement(&mut self) -> Result<Vec<Vec<usize>>> {
        Ok(self.session.retry_until("the placement", Session::read_settings)?.placement)
    }

    pub fn read_leader(&mut self, shard: ShardIndex) -> Result<usize> {
        Ok(self.session.retry_until("a leader", |session| session.read_shard(shard))?.leader)
    }

    pub fn reboot_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.cluster.kill_nodes(nodes)?;
        self.cluster.erase_runtime_directories(nodes)?;
        self.cluster.start_nodes(nodes)
    }

    pub fn wait_until_ready(&mut self, node: usize) -> Result<()> {
        let goal = format!("node {node} is ready");
        self.session.retry_until(&goal, |session| session.http.is_ready(node).then_some(()))
    }

    /// Every shard must commit during the fault, which lasts at least `duration`.
    pub fn require_progress(&mut self, live_node: usize, duration: Duration) -> Result<()> {
        self.session.node_index = live_node;
        let result = wait_for_progress(self.session, self.workload, generate_id);
        self.cluster.check_processes()?;
        thread::sleep(duration.saturating_sub(result?));
        Ok(())
    }

    /// Returns as soon as `bursa status` says `healthy`.
    pub fn wait_until_healthy(&mut self) -> Result<()> {
        let timeout = RECOVERY_TIMEOUT.as_secs().to_string();
        let result = self.cluster.cli.require_success(&["status", "--wait", &timeout]);
        self.cluster.check_processes()?;
        result.map(drop)
    }

    /// Waits until the cluster is healthy, has credited all earlier receipts, and commits.
    pub fn wait_until_recovered(&mut self) -> Result<()> {
        self.wait_until_healthy()?;
        wait_for_delivery(self.session, self.workload.accounts.len())?;
        self.require_progress(0, HEALTHY_DURATION)
    }

    /// Stops `nodes`, copies their `state/`, and starts them again.
    pub fn save_copies(&mut self, nodes: &[usize]) -> Result<()> {
        self.cluster.kill_nodes(nodes)?;
        nodes.iter().try_for_each(|&node| self.cluster.get_state(node).save_copy())?;
        self.cluster.start_nodes(nodes)?;
        self.wait_until_recovered()
    }
}
