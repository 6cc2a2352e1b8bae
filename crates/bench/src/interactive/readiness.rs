//! Ejects and readmits nodes by their `/readyz`, as a load balancer does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bursa_protocol::NodeId;
use bursa_workload::{FaultAction, FaultWindow, Workload};
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::clock::Clock;
use crate::http_client::HttpClient;
use crate::progress::print_status;

/// A probe that takes longer than this is a miss.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const EJECTION_MISS_COUNT: u32 = 2;

/// The first probe includes a handshake.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Indexed by node.
pub struct Readiness(Vec<NodeReadiness>);

struct NodeReadiness {
    is_ready: AtomicBool,
    /// When the last successful probe ended, of those before the end of the load.
    last_hit_us: AtomicU64,
}

impl Readiness {
    pub fn new(states: impl IntoIterator<Item = bool>) -> Self {
        let create_node =
            |is_ready: bool| NodeReadiness { is_ready: is_ready.into(), last_hit_us: 0.into() };
        Self(states.into_iter().map(create_node).collect())
    }

    pub async fn fetch(client: &HttpClient, node_count: usize) -> Self {
        let nodes = 0..node_count as NodeId;
        Self::new(
            join_all(nodes.map(|node| client.probe_readiness(node, FIRST_PROBE_TIMEOUT))).await,
        )
    }

    pub fn is_ready(&self, node: usize) -> bool {
        self.0[node].is_ready.load(Ordering::Relaxed)
    }

    /// Counts the kills and restarts that end during the load, but whose node was not ready again
    /// before the load ended. Such a run has not measured the node's return.
    pub fn count_missed_returns(&self, workload: &Workload, windows: &[FaultWindow]) -> u64 {
        let is_missed = |FaultWindow { fault, node, start, .. }: &&FaultWindow| {
            let restart_time = *start + workload.get_block_time(fault.duration_blocks);
            let last_hit_us = self.0[*node as usize].last_hit_us.load(Ordering::Relaxed);
            matches!(fault.action, FaultAction::Kill | FaultAction::Restart)
                && fault.at_block + fault.duration_blocks < workload.get_block_count()
                && Duration::from_micros(last_hit_us) <= restart_time
        };
        windows.iter().filter(is_missed).count() as u64
    }

    /// Probes every node until the result is dropped. The load ends at `end_time` of `clock`.
    pub fn spawn_probes(
        self: &Arc<Self>,
        client: &Arc<HttpClient>,
        clock: Clock,
        end_time: Duration,
    ) -> JoinSet<()> {
        let create_task =
            |node| Arc::clone(self).probe_node(Arc::clone(client), node, clock, end_time);
        (0..self.0.len()).map(create_task).collect()
    }

    async fn probe_node(
        self: Arc<Self>,
        client: Arc<HttpClient>,
        node: usize,
        clock: Clock,
        end_time: Duration,
    ) {
        let (mut ticks, mut miss_count) = (interval(PROBE_INTERVAL), 0);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let is_hit = client.probe_readiness(node as NodeId, PROBE_INTERVAL).await;
            let now = clock.get_time();
            if is_hit && now < end_time {
                self.0[node].last_hit_us.store(now.as_micros() as u64, Ordering::Relaxed);
            }
            miss_count = if is_hit { 0 } else { miss_count + 1 };
            if (is_hit || miss_count >= EJECTION_MISS_COUNT)
                && self.0[node].is_ready.swap(is_hit, Ordering::Relaxed) != is_hit
            {
                let verb = if is_hit { "readmit" } else { "eject" };
                print_status(format_args!("        {verb} node {node}"));
            }
        }
    }
}
