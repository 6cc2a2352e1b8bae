//! Observes the nodes: their resource usage and the agreement of their replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_client::{Client, ClientError};
use bursa_protocol::{NodeId, NodeStatus, ProcessUsage, RequestError, Role};
use bursa_server::{ClusterUsage, measure_process};
use bursa_workload::Usage;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep};

use crate::{Cluster, Part};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Outside the load, an overloaded node is asked again for this long.
const STATUS_RETRY_DURATION: Duration = Duration::from_secs(30);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Of a process that is killed, at most the usage of this interval is missed.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Measures what the nodes of one part use during the load.
pub struct UsageMeter {
    /// Absent if the nodes are not asked, or speak another version of the binary protocol.
    client: Option<Client>,
    nodes: Vec<NodeId>,
    /// By node and boot generation: the counters at the start of the load, and the latest ones.
    processes: BTreeMap<(NodeId, u64), [ProcessUsage; 2]>,
    /// Nodes that did not answer at the start. Their first answer becomes their start.
    late_nodes: Vec<NodeId>,
    /// For child processes, which are measured directly.
    first_local_usage: Option<ClusterUsage>,
    first_generator_cpu_ms: u64,
}

impl UsageMeter {
    pub async fn start(cluster: &Cluster, client: Option<Client>, part: Part) -> Self {
        let nodes = match &client {
            Some(client) => get_nodes(client, part),
            None => {
                (0..cluster.config.endpoints.len() as NodeId).filter(|&it| part.owns(it)).collect()
            }
        };
        let statuses = fetch_statuses(client.as_ref(), &nodes, STATUS_RETRY_DURATION).await;
        let get_start = |it: &NodeStatus| ((it.node, it.boot_generation), [it.process; 2]);
        let is_late = |node: &NodeId| statuses.iter().all(|status| status.node != *node);
        Self {
            processes: statuses.iter().map(get_start).collect(),
            late_nodes: nodes.iter().copied().filter(is_late).collect(),
            first_local_usage: cluster.nodes.as_ref().map(|nodes| nodes.get_usage()),
            first_generator_cpu_ms: get_generator_cpu_ms(),
            client,
            nodes,
        }
    }

    /// Samples the nodes of an existing cluster until it is dropped.
    pub async fn sample_nodes(&mut self) -> ! {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            if self.first_local_usage.is_none() {
                let statuses =
                    fetch_statuses(self.client.as_ref(), &self.nodes, Duration::ZERO).await;
                self.record_statuses(&statuses);
            }
        }
    }

    /// Returns the CPU time and the writes since the start, and the current footprint.
    pub async fn finish(mut self, cluster: &Cluster) -> Usage {
        let generator_cpu_ms = get_generator_cpu_ms() - self.first_generator_cpu_ms;
        let local_usage = cluster.nodes.as_ref().map(|nodes| nodes.get_usage());
        let statuses =
            fetch_statuses(self.client.as_ref(), &self.nodes, STATUS_RETRY_DURATION).await;
        self.record_statuses(&statuses);
        let generator = measure_process(std::process::id()).unwrap_or_default();
        let generator_peak_rss_bytes = generator.peak_rss_bytes;
        let mut usage = Usage { generator_cpu_ms, generator_peak_rss_bytes, ..Usage::default() };
        for status in &statuses {
            usage.peak_rss_bytes += status.process.peak_rss_bytes;
            usage.disk_bytes += status.process.disk_bytes;
            usage.stored_records += status.replicas.iter().map(|it| it.event_count).sum::<u64>();
        }
        if let (Some(last), Some(first)) = (local_usage, self.first_local_usage) {
            return Usage {
                cpu_ms: ((last.cpu_seconds - first.cpu_seconds) * 1000.0) as u64,
                written_bytes: last.written_bytes - first.written_bytes,
                peak_rss_bytes: last.peak_rss_bytes,
                disk_bytes: last.disk_bytes,
                ..usage
            };
        }
        for [first, last] in self.processes.values() {
            usage.cpu_ms += last.cpu_ms.saturating_sub(first.cpu_ms);
            usage.written_bytes += last.written_bytes.saturating_sub(first.written_bytes);
        }
        let measured = statuses.iter().filter(|status| !self.late_nodes.contains(&status.node));
        usage.unmeasured_nodes = (self.nodes.len() - measured.count()) as u64;
        usage
    }

    fn record_statuses(&mut self, statuses: &[NodeStatus]) {
        for &NodeStatus { node, boot_generation, process, .. } in statuses {
            let is_restarted = self.processes.keys().any(|&(known, _)| known == node);
            let first = if is_restarted { ProcessUsage::default() } else { process };
            self.processes.entry((node, boot_generation)).or_insert([first; 2])[1] = process;
        }
    }
}

/// Describes each replica on the nodes of `part` that has stopped, or that differs from another at
/// the same index.
pub async fn find_replica_failures(client: &Client, part: Part) -> Vec<String> {
    let (mut failures, mut digests) = (Vec::new(), BTreeMap::new());
    for status in
        fetch_statuses(Some(client), &get_nodes(client, part), STATUS_RETRY_DURATION).await
    {
        for replica in &status.replicas {
            let (node, shard, index) = (status.node, replica.shard, replica.applied_index);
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

fn get_nodes(client: &Client, part: Part) -> Vec<NodeId> {
    client.get_map().get_members().map(|(node, _)| node).filter(|&node| part.owns(node)).collect()
}

/// Leaves out nodes that refuse connections, or give no status within `retry_duration`.
async fn fetch_statuses(
    client: Option<&Client>,
    nodes: &[NodeId],
    retry_duration: Duration,
) -> Vec<NodeStatus> {
    let Some(client) = client else { return Vec::new() };
    let (client, deadline) = (client.with_timeout(STATUS_TIMEOUT), Instant::now() + retry_duration);
    let fetch_status = async |node: NodeId| loop {
        let started_at = Instant::now();
        let error = match client.get_node_status(node).await {
            Ok(status) => return Some(status),
            Err(error) => error,
        };
        let is_overloaded = error == ClientError::Request(RequestError::Overloaded)
            || started_at.elapsed() >= STATUS_TIMEOUT;
        if !is_overloaded || Instant::now() >= deadline {
            return None;
        }
        sleep(STATUS_RETRY_DELAY).await;
    };
    join_all(nodes.iter().copied().map(&fetch_status)).await.into_iter().flatten().collect()
}

pub fn get_generator_cpu_ms() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    (time.tv_sec * 1000 + time.tv_nsec / 1_000_000) as u64
}
