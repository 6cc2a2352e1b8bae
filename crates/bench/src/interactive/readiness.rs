//! Ejects and readmits nodes by their `/readyz`, as a load balancer does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bursa_protocol::NodeId;
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::http_client::HttpClient;
use crate::progress::print_status;

/// A probe that takes longer than this is a miss.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const EJECTION_MISS_COUNT: u32 = 2;

/// The first probe includes a handshake.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Indexed by node.
pub struct Readiness(Vec<AtomicBool>);

impl Readiness {
    pub fn new(states: impl IntoIterator<Item = bool>) -> Self {
        Self(states.into_iter().map(AtomicBool::new).collect())
    }

    pub async fn fetch(client: &HttpClient, node_count: usize) -> Self {
        let nodes = 0..node_count as NodeId;
        Self::new(
            join_all(nodes.map(|node| client.probe_readiness(node, FIRST_PROBE_TIMEOUT))).await,
        )
    }

    pub fn is_ready(&self, node: usize) -> bool {
        self.0[node].load(Ordering::Relaxed)
    }

    /// Probes every node until the result is dropped.
    pub fn spawn_probes(self: &Arc<Self>, client: &Arc<HttpClient>) -> JoinSet<()> {
        let create_task = |node| Arc::clone(self).probe_node(Arc::clone(client), node);
        (0..self.0.len()).map(create_task).collect()
    }

    async fn probe_node(self: Arc<Self>, client: Arc<HttpClient>, node: usize) {
        let (mut ticks, mut miss_count) = (interval(PROBE_INTERVAL), 0);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let is_hit = client.probe_readiness(node as NodeId, PROBE_INTERVAL).await;
            miss_count = if is_hit { 0 } else { miss_count + 1 };
            if (is_hit || miss_count >= EJECTION_MISS_COUNT)
                && self.0[node].swap(is_hit, Ordering::Relaxed) != is_hit
            {
                let verb = if is_hit { "readmit" } else { "eject" };
                print_status(format_args!("        {verb} node {node}"));
            }
        }
    }
}
