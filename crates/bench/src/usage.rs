//! Observes the nodes: their resource usage and the agreement of their replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::{NodeId, NodeStatus, Role};
use bursa_workload::Usage;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};

use crate::{Cluster, Part};

/// Nodes that take longer to answer are left out.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// The state of the nodes that one part is responsible for.
pub struct NodeSample {
    statuses: BTreeMap<NodeId, NodeStatus>,
    /// For child processes. Unlike their statuses, it includes the ones that were killed.
    local_usage: Option<bursa_server::ClusterUsage>,
    generator_cpu_ms: u64,
}

impl NodeSample {
    pub async fn fetch(cluster: &Cluster, part: Part) -> Self {
        let local_usage = cluster.nodes.as_ref().map(|nodes| nodes.get_usage());
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
        let client = cluster.client.with_timeout(STATUS_TIMEOUT);
        let map = client.get_map();
        let nodes = map.get_members().map(|(node, _)| node).filter(|&node| part.owns(node));
        let statuses = join_all(nodes.map(|node| client.get_node_status(node))).await;
        Self {
            statuses: statuses.into_iter().flatten().map(|status| (status.node, status)).collect(),
            local_usage,
            generator_cpu_ms: (cpu_time.tv_sec * 1000 + cpu_time.tv_nsec / 1_000_000) as u64,
        }
    }

    /// Returns the CPU time since `earlier`, and the current footprint.
    pub fn get_usage_since(&self, earlier: &Self) -> Usage {
        let generator_cpu_ms = self.generator_cpu_ms - earlier.generator_cpu_ms;
        let mut usage = Usage { generator_cpu_ms, ..Usage::default() };
        for (node, status) in &self.statuses {
            let same_process =
                earlier.statuses.get(node).filter(|it| it.boot_epoch == status.boot_epoch);
            let earlier_cpu_ms = same_process.map_or(0, |status| status.process.cpu_ms);
            usage.cpu_ms += status.process.cpu_ms.saturating_sub(earlier_cpu_ms);
            usage.peak_rss_bytes += status.process.peak_rss_bytes;
            usage.disk_bytes += status.process.disk_bytes;
            usage.stored_records += status.replicas.iter().map(|it| it.event_count).sum::<u64>();
        }
        if let (Some(current), Some(earlier)) = (&self.local_usage, &earlier.local_usage) {
            usage.cpu_ms = ((current.cpu_seconds - earlier.cpu_seconds) * 1000.0) as u64;
            usage.peak_rss_bytes = current.peak_rss_bytes;
            usage.disk_bytes = current.disk_bytes;
        }
        usage
    }

    /// Describes each replica that has stopped, or that differs from another at the same index.
    pub fn find_replica_failures(&self) -> Vec<String> {
        let (mut failures, mut digests) = (Vec::new(), BTreeMap::new());
        for (node, status) in &self.statuses {
            for replica in &status.replicas {
                let (shard, index) = (replica.shard, replica.applied_index);
                if replica.role == Role::Stopped {
                    failures.push(format!("node {node} stopped its replica of shard {shard}"));
                } else if replica.summary.is_some()
                    && *digests.entry((shard, index)).or_insert(replica.state_digest)
                        != replica.state_digest
                {
                    failures.push(format!("the replicas of shard {shard} differ at index {index}"));
                }
            }
        }
        failures
    }
}
