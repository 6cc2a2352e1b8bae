//! Injects a workload's faults on schedule, and records which shards each one affected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bursa_client::Client;
use bursa_protocol::{NodeId, Role, ShardId};
use bursa_server::LocalCluster;
use bursa_workload::{Fault, FaultAction, FaultTarget, FaultWindow, Workload};
use futures::future::try_join_all;
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::Cluster;
use crate::clock::Clock;
use crate::http_client::HttpClient;
use crate::progress::print_status;
use crate::throttles::{ThrottleGuard, Throttles};

/// How often the node processes are checked for an unplanned exit.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// A fault's target is looked up this long before it starts. Another program's schedule is less
/// exact, so an external fault gets more.
const LOCAL_LOOKUP_LEAD: Duration = Duration::from_millis(50);
const EXTERNAL_LOOKUP_LEAD: Duration = Duration::from_secs(3);

/// For the list of a target's shards.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

pub enum LeaderLookup {
    Binary(Client),
    Http(Arc<HttpClient>),
}

pub struct FaultInjector<'a> {
    lookup: LeaderLookup,
    clock: Clock,
    workload: &'a Workload,
    /// Without them, another program injects the faults, and they are only recorded.
    nodes: Option<&'a mut LocalCluster>,
    throttles: &'a Throttles,
    /// In start order.
    pending: VecDeque<Fault>,
    active: BTreeMap<NodeId, ActiveFault>,
    windows: Vec<FaultWindow>,
}

struct ActiveFault {
    action: FaultAction,
    recovery_time: Duration,
    _throttle: Option<ThrottleGuard>,
}

pub fn validate_targets(faults: &[Fault], node_count: usize) -> anyhow::Result<()> {
    for (number, fault) in (1..).zip(faults) {
        if let FaultTarget::Node(node) = fault.target {
            ensure!(
                (node as usize) < node_count,
                "fault {number}: target.node is {node}, but the cluster has {node_count} nodes"
            );
        }
    }
    Ok(())
}

impl LeaderLookup {
    /// Returns the node and the shards that it leads. Without an answer it leads nothing, so that no
    /// transfer is excused on its account.
    async fn find_target(
        &self,
        target: FaultTarget,
    ) -> anyhow::Result<(NodeId, BTreeSet<ShardId>)> {
        let node = match (target, self) {
            (FaultTarget::Node(node), _) => node,
            (FaultTarget::LeaderOfShard(shard), Self::Binary(client)) => {
                client.get_shard_status(shard).await?.leader
            }
            (FaultTarget::LeaderOfShard(shard), Self::Http(client)) => {
                client.fetch_shard(shard).await?.leader
            }
        };
        let shards = timeout(LOOKUP_TIMEOUT, self.fetch_led_shards(node)).await;
        Ok((node, shards.ok().and_then(Result::ok).unwrap_or_default()))
    }

    async fn fetch_led_shards(&self, node: NodeId) -> anyhow::Result<BTreeSet<ShardId>> {
        Ok(match self {
            Self::Binary(client) => {
                let replicas = client.get_node_status(node).await?.replicas.into_iter();
                replicas.filter(|it| it.role == Role::Leader).map(|it| it.shard).collect()
            }
            Self::Http(client) => {
                let shards = client.fetch_shard_health().await?.into_iter();
                shards.filter(|it| it.leader == Some(node)).map(|it| it.index).collect()
            }
        })
    }
}

impl<'a> FaultInjector<'a> {
    pub fn new(
        lookup: LeaderLookup,
        clock: Clock,
        workload: &'a Workload,
        cluster: &'a mut Cluster,
    ) -> Self {
        let (nodes, throttles) = (cluster.nodes.as_mut(), &*cluster.throttles);
        let mut pending = workload.faults.clone();
        pending.sort_by_key(|fault| fault.at_block);
        let (active, windows) = Default::default();
        Self { lookup, clock, workload, nodes, throttles, pending: pending.into(), active, windows }
    }

    /// Runs until the nominal end of the load, and then ends the faults that are still active.
    pub async fn run(mut self) -> anyhow::Result<Vec<FaultWindow>> {
        let end = self.workload.get_duration();
        let lead = match (&self.nodes, &self.lookup) {
            (None, _) => EXTERNAL_LOOKUP_LEAD,
            (Some(_), LeaderLookup::Binary(_)) => LOCAL_LOOKUP_LEAD,
            (Some(_), LeaderLookup::Http(_)) => LOOKUP_TIMEOUT,
        };
        while self.clock.get_time() < end || !self.pending.is_empty() {
            let next_lookup = self.pending.front().map_or(end, |fault| {
                self.workload.get_block_time(fault.at_block).saturating_sub(lead)
            });
            let recoveries = self.active.values().map(|it| it.recovery_time);
            let next_watch = self.clock.get_time() + WATCH_INTERVAL;
            self.clock.sleep_until(recoveries.fold(next_lookup.min(next_watch), Ord::min)).await;

            let now = self.clock.get_time();
            self.recover_nodes(|_, time| time <= now)?;
            if let Some(&Fault { at_block, .. }) =
                self.pending.front().filter(|_| next_lookup <= now)
            {
                let count = self.pending.partition_point(|fault| fault.at_block == at_block);
                let faults: Vec<_> = self.pending.drain(..count).collect();
                let result = self.inject_faults(&faults).await;
                result.with_context(|| format!("cannot inject the fault at block {at_block}"))?;
            }
            if let Some(nodes) = &mut self.nodes {
                nodes.check_nodes()?;
            }
        }
        self.recover_nodes(|_, _| true)?;
        Ok(self.windows)
    }

    /// Looks up all targets first, since each fault moves leaders.
    async fn inject_faults(&mut self, faults: &[Fault]) -> anyhow::Result<()> {
        let targets =
            try_join_all(faults.iter().map(|it| self.lookup.find_target(it.target))).await?;
        for (&fault, (node, shards)) in faults.iter().zip(targets) {
            self.inject_fault(fault, node, shards).await?;
        }
        Ok(())
    }

    async fn inject_fault(
        &mut self,
        fault: Fault,
        node: NodeId,
        shards: BTreeSet<ShardId>,
    ) -> anyhow::Result<()> {
        let mut start = self.workload.get_block_time(fault.at_block);
        if self.nodes.is_some() {
            self.clock.sleep_until(start).await;
            self.recover_nodes(|active_node, _| active_node == node)?;
            start = self.clock.get_time();
        }
        if let Some(nodes) = &mut self.nodes {
            let mut throttle = None;
            block_in_place(|| match fault.action {
                FaultAction::Kill => nodes.kill_node(node),
                FaultAction::Pause => nodes.pause_node(node),
                FaultAction::Partition => nodes.partition_node(node),
                FaultAction::Wipe => nodes.wipe_node(node),
                FaultAction::Restart => nodes.stop_node(node),
                FaultAction::Reboot => {
                    nodes.kill_node(node).and_then(|()| nodes.erase_runtime_record(node))
                }
                FaultAction::SlowDisk | FaultAction::SlowLink | FaultAction::SlowCpu => {
                    let process_id = nodes.get_process_id(node)?;
                    throttle = Some(self.throttles.start_fault(&fault, node, process_id)?);
                    Ok(())
                }
            })?;
            let (action, shard_count) = (fault.action, shards.len());
            print_status(format_args!(
                "        {action} node {node}, which leads {shard_count} shards"
            ));
            let recovery_time = start + self.workload.get_block_time(fault.duration_blocks);
            self.active.insert(node, ActiveFault { action, recovery_time, _throttle: throttle });
        }
        self.windows.push(FaultWindow { fault, node, start, shards });
        Ok(())
    }

    /// Ends the faults for whose node and recovery time `is_selected` holds.
    fn recover_nodes(
        &mut self,
        is_selected: impl Fn(NodeId, Duration) -> bool,
    ) -> anyhow::Result<()> {
        let Some(nodes) = &mut self.nodes else { return Ok(()) };
        for (node, fault) in
            self.active.extract_if(.., |&node, it| is_selected(node, it.recovery_time))
        {
            let (verb, result) = match fault.action {
                FaultAction::Kill
                | FaultAction::Wipe
                | FaultAction::Restart
                | FaultAction::Reboot => ("restart", nodes.spawn_node(node)),
                FaultAction::Pause => ("resume", nodes.resume_node(node)),
                FaultAction::Partition => ("reconnect", nodes.heal_node(node)),
                FaultAction::SlowDisk | FaultAction::SlowLink | FaultAction::SlowCpu => {
                    ("unthrottle", Ok(()))
                }
            };
            result.with_context(|| format!("cannot {verb} node {node}"))?;
            print_status(format_args!("        {verb} node {node}"));
        }
        Ok(())
    }
}
