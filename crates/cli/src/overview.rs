//! The state of the whole cluster, assembled from one status request per node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AdmissionStatus, Amount, ClusterHealth, ClusterMap, NodeId, NodeInfo, NodeState, NodeStatus,
    ReplicaStatus, Request, RequestError, Response, RetainedId, Role, ShardId, ShardLoad,
    ShardSummary, ShardSurvey,
};

/// A silent node is reported as down after this long.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Overview {
    pub map: Arc<ClusterMap>,
    pub nodes: Vec<NodeOverview>,
    /// Indexed by shard. `None` if no reachable node leads it.
    pub leaders: Vec<Option<ShardLeader>>,
    pub health: ClusterHealth,
    /// Indexed by shard: the fee that gets a transfer through, or `None` if it is not congested.
    pub congestion_fees: Vec<Option<Amount>>,
}

pub struct NodeOverview {
    pub id: NodeId,
    pub info: NodeInfo,
    pub status: Result<NodeStatus, ClientError>,
}

#[derive(Clone)]
pub struct ShardLeader {
    pub node: NodeId,
    pub summary: ShardSummary,
    pub replica: ReplicaStatus,
}

impl Overview {
    pub async fn fetch(client: &Client) -> Result<Self, ClientError> {
        Self::fetch_with_timeout(client, client.get_timeout().min(NODE_TIMEOUT)).await
    }

    /// Reports a silent node as down after `node_timeout`.
    pub async fn fetch_with_timeout(
        client: &Client,
        node_timeout: Duration,
    ) -> Result<Self, ClientError> {
        let client = client.with_timeout(node_timeout);
        let mut statuses = client.get_node_statuses().await;
        // A newer map may have other members.
        let versions = statuses
            .iter()
            .flat_map(|(_, status)| status)
            .map(|status| (status.map_version, status.node));
        if let Some((version, node)) = versions.max()
            && version > client.get_map().version
            && let Ok(Response::ClusterMap(map)) =
                client.request_node(node, Request::GetClusterMap).await
        {
            client.set_map(map);
            statuses = client.get_node_statuses().await;
        }
        // A refusal of the token says nothing about the cluster, also if some nodes are down.
        let mut errors = statuses.iter().filter_map(|(_, status)| status.as_ref().err());
        if statuses.iter().all(|(_, status)| status.is_err())
            && let Some(refusal) = errors.find(|error| is_token_refusal(error))
        {
            return Err(refusal.clone());
        }
        Ok(Self::new(client.get_map(), statuses))
    }

    pub fn new(
        map: Arc<ClusterMap>,
        statuses: Vec<(NodeId, Result<NodeStatus, ClientError>)>,
    ) -> Self {
        let create_node = |(id, status): (NodeId, _)| NodeOverview {
            id,
            info: map.nodes[id as usize].clone(),
            status,
        };
        let nodes: Vec<_> = statuses.into_iter().map(create_node).collect();
        let mut leaders: Vec<Option<ShardLeader>> = vec![None; map.placement.len()];
        for node in &nodes {
            for replica in node.get_led_replicas() {
                // A deposed leader may not know yet; the highest term is the current one.
                if let Some(leader) = leaders.get_mut(replica.shard as usize)
                    && leader.as_ref().is_none_or(|leader| leader.replica.term < replica.term)
                {
                    let summary = replica.summary.unwrap_or_default();
                    *leader =
                        Some(ShardLeader { node: node.id, summary, replica: replica.clone() });
                }
            }
        }
        let health = ClusterHealth::new(&map, nodes.iter().flat_map(|node| &node.status));
        let loads = leaders.iter().flatten().flat_map(|leader| &leader.replica.load);
        let congestion_fees = ShardLoad::merge_congestion_fees(leaders.len(), loads);
        Self { map, nodes, leaders, health, congestion_fees }
    }

    pub fn get_shards(&self) -> impl Iterator<Item = (ShardId, Option<&ShardLeader>)> {
        (0..).zip(self.leaders.iter().map(Option::as_ref))
    }

    pub fn survey_shard(&self, shard: ShardId) -> ShardSurvey<'_> {
        ShardSurvey::new(&self.map, shard, self.nodes.iter().flat_map(|node| &node.status))
    }

    pub fn get_retained_histories(&self) -> impl Iterator<Item = (NodeId, RetainedId)> {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        statuses.flat_map(|status| {
            status.history.retained_histories.iter().map(|&id| (status.node, id))
        })
    }

    /// Returns the witnesses that each shard's leader waits for, where there are any.
    pub fn get_witness_waits(&self) -> BTreeMap<ShardId, Vec<ShardId>> {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let waits = statuses.flat_map(|status| {
            status.get_witness_waits().into_iter().filter(|&(shard, _)| {
                self.leaders[shard as usize].as_ref().is_some_and(|it| it.node == status.node)
            })
        });
        waits.collect()
    }

    /// Sums one field of the summary over the shards that have a leader.
    pub fn sum_summaries(&self, get_value: impl Fn(&ShardSummary) -> u64) -> u64 {
        self.leaders.iter().flatten().map(|leader| get_value(&leader.summary)).sum()
    }

    pub fn get_led_shard_count(&self) -> usize {
        self.leaders.iter().flatten().count()
    }

    pub fn get_congested_shard_count(&self) -> usize {
        self.congestion_fees.iter().flatten().count()
    }

    pub fn get_overloaded_shard_count(&self) -> usize {
        self.leaders.iter().flatten().filter(|leader| leader.get_admission().is_shedding).count()
    }

    pub fn get_ready_node_count(&self) -> usize {
        self.nodes.iter().filter(|node| node.is_ready()).count()
    }

    pub fn get_halted_pair_count(&self) -> u64 {
        self.sum_summaries(|summary| summary.halted_pair_count.into())
    }
}

impl NodeOverview {
    pub fn get_replicas(&self) -> &[ReplicaStatus] {
        self.status.as_ref().map_or(&[], |status| &status.replicas)
    }

    pub fn get_led_replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.get_replicas().iter().filter(|replica| replica.role == Role::Leader)
    }

    pub fn get_address(&self) -> String {
        format!("{}:{}", self.info.host, self.info.client_port)
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.get_state_name(), "ready" | "draining")
    }

    pub fn get_state_name(&self) -> &'static str {
        let Ok(status) = &self.status else { return "down" };
        let has_stopped_replica =
            status.replicas.iter().any(|replica| replica.role == Role::Stopped);
        let problems = [
            (has_stopped_replica, "replica_stopped"),
            (status.disk_stalled, "disk_stalled"),
            (status.disk_full, "disk_full"),
            (status.health.fault.is_some(), status.health.fault.map_or("", |it| it.get_name())),
            (!status.ready, "not_ready"),
            (self.info.state == NodeState::Draining, "draining"),
            (self.info.state == NodeState::Removing, "removing"),
        ];
        problems.into_iter().find(|&(is_present, _)| is_present).map_or("ready", |(_, name)| name)
    }
}

impl ShardLeader {
    /// The backlog itself falls to zero early in each block, so a poll can miss it every time.
    pub fn get_backlog_peak(&self) -> u64 {
        self.replica.load.as_ref().map_or(self.summary.backlog, |load| load.backlog_peak)
    }

    pub fn get_admission(&self) -> AdmissionStatus {
        self.replica.load.as_ref().map(|load| load.admission).unwrap_or_default()
    }

    pub fn format_queueing_delay(&self) -> String {
        format!("{} ms", self.get_admission().queueing_delay_us.div_ceil(1000))
    }

    pub fn get_caught_up_count(&self) -> usize {
        self.replica.members.iter().filter(|member| member.voter && member.caught_up).count()
    }
}

pub fn format_mebibytes(bytes: u64) -> String {
    format!("{} MiB", bytes >> 20)
}

fn is_token_refusal(error: &ClientError) -> bool {
    use RequestError::{AccountForbidden, Forbidden, Unauthorized};
    matches!(error, ClientError::Request(Unauthorized | Forbidden { .. } | AccountForbidden(_)))
}
