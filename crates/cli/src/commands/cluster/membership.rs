//! `add-node`, `drain-node` and `remove-node`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bursa_placement::evacuate_node;
use bursa_protocol::{ClusterMap, MemberStatus, NodeId, NodeState, ShardId};
use bursa_server::{Host, NodeProvisioner, record_removed_nodes};
use serde_json::json;

use super::{Refusal, fetch_overview};
use crate::commands::status::describe_zones;
use crate::context::Context;
use crate::overview::{Overview, ShardLeader};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Longer than an election.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn add_node(
    context: &Context,
    data_directory: &Path,
    host: &Host,
    port: Option<u16>,
) -> anyhow::Result<()> {
    let map = context.client.fetch_map().await?;
    let provisioner = NodeProvisioner::open(data_directory)?;
    let info = NodeProvisioner::plan_node(&map, host, port)?;
    let find_node = |map: &ClusterMap| map.nodes.iter().position(|other| *other == info);
    let map = context.client.update_map(|map| {
        if find_node(map).is_none() {
            map.nodes.push(info.clone());
        }
        Ok(())
    });
    let map = map.await?;
    let node = find_node(&map).expect("the committed map has the node") as NodeId;
    let directory = provisioner.write_node(&map, node)?;
    let (host, port) = (&info.host, info.client_port);
    let json = json!({"node": node, "directory": directory, "host": host, "client_port": port,
        "peer_port": info.peer_port});
    Ok(context.print_result(&json, || {
        format!(
            "added node {node} at {host}:{port}. Copy its directory to that host, and run there:\n\
             bursa node --data-dir {}",
            directory.display()
        )
    })?)
}

pub async fn drain_node(context: &Context, node: NodeId, should_wait: bool) -> anyhow::Result<()> {
    let overview = wait_for_leaders(context).await?;
    check_member(&overview.map, node)?;
    if overview.map.nodes[node as usize].state == NodeState::Active {
        check_drain(&overview, node)?;
        set_node_state(context, node, NodeState::Draining).await?;
    }
    if !should_wait {
        return print_state(context, node, "draining");
    }
    let mut last_count = 0;
    loop {
        let overview = fetch_overview(context).await?;
        match find_held_shards(&overview, node).len() {
            0 => {
                if let Some(zones) =
                    overview.health.critical_zones.filter(|zones| !zones.is_empty())
                {
                    eprintln!("warning: {}", describe_zones(&zones));
                }
                return print_state(context, node, "drained");
            }
            count if count != std::mem::replace(&mut last_count, count) && !context.is_json => {
                eprintln!("node {node} still holds {count} replicas");
            }
            _ => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn cancel_drain(context: &Context, node: NodeId) -> anyhow::Result<()> {
    set_node_state(context, node, NodeState::Active).await?;
    print_state(context, node, "active")
}

pub async fn remove_node(
    context: &Context,
    config_path: &Path,
    node: NodeId,
) -> anyhow::Result<()> {
    let overview = wait_for_leaders(context).await?;
    if overview.map.nodes.get(node as usize).is_none_or(|info| info.state != NodeState::Removed) {
        check_member(&overview.map, node)?;
        check_removal(&overview, node)?;
        let down_nodes = find_down_nodes(&overview);
        let change = |map: &mut ClusterMap| {
            map.placement = evacuate_node(map, node, &down_nodes).map_err(|e| e.to_string())?;
            map.nodes[node as usize].state = NodeState::Removed;
            Ok(())
        };
        context.client.update_map(change).await?;
    }
    if let Err(error) = record_removed_nodes(config_path, &context.client.get_map()) {
        eprintln!("warning: add {node} to removed_nodes in {}: {error:#}", config_path.display());
    }
    print_state(context, node, "removed")
}

/// Returns the first overview with a leader for every shard, or the last one at `LEADER_TIMEOUT`.
/// Nodes answer at different times, so a shard looks leaderless during any handover.
async fn wait_for_leaders(context: &Context) -> anyhow::Result<Overview> {
    let deadline = Instant::now() + LEADER_TIMEOUT;
    loop {
        let overview = fetch_overview(context).await?;
        if overview.leaders.iter().all(Option::is_some) || Instant::now() >= deadline {
            return Ok(overview);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A drain replaces one voter of each shard, so the others must be healthy.
fn check_drain(overview: &Overview, node: NodeId) -> Result<(), Refusal> {
    for shard in find_held_shards(overview, node) {
        let members = &get_leader(overview, shard)?.replica.members;
        let is_healthy = |peer| members.iter().any(|m| m.node == peer && m.voter && m.caught_up);
        let mut peers = overview.map.get_replica_nodes(shard).iter().copied();
        if let Some(peer) = peers.find(|&peer| peer != node && !is_healthy(peer)) {
            return Err(Refusal(format!(
                "the replica of shard {shard} on node {peer} is down or lags, so the shard's \
                 majority depends on node {node}"
            )));
        }
    }
    check_capacity(overview, node)
}

fn check_removal(overview: &Overview, node: NodeId) -> Result<(), Refusal> {
    // The node may hold the only copy of a leaderless shard's last entries.
    for (shard, _) in overview.get_shards() {
        let members = &get_leader(overview, shard)?.replica.members;
        let voters = members.iter().filter(|member| member.voter);
        let is_remaining = |member: &&MemberStatus| member.caught_up && member.node != node;
        if voters.clone().any(|member| member.node == node)
            && voters.clone().filter(is_remaining).count() * 2 <= voters.count()
        {
            return Err(Refusal(format!("the majority of shard {shard} depends on node {node}")));
        }
    }
    let replica_count = find_held_shards(overview, node).len();
    if replica_count > 0 && !find_down_nodes(overview).contains(&node) {
        return Err(Refusal(format!(
            "node {node} is up and holds {replica_count} replicas; run drain-node first"
        )));
    }
    check_capacity(overview, node)
}

fn check_capacity(overview: &Overview, node: NodeId) -> Result<(), Refusal> {
    let placement = evacuate_node(&overview.map, node, &find_down_nodes(overview));
    placement.map(drop).map_err(|error| Refusal(error.to_string()))
}

fn check_member(map: &ClusterMap, node: NodeId) -> anyhow::Result<()> {
    ensure!(map.is_member(node), "node {node} is not a member of the cluster");
    Ok(())
}

fn get_leader(overview: &Overview, shard: ShardId) -> Result<&ShardLeader, Refusal> {
    let leader = overview.leaders[shard as usize].as_ref();
    leader.ok_or_else(|| Refusal(format!("shard {shard} has no leader")))
}

/// Returns the shards that have `node` in their placement or their Raft group, or state on it.
fn find_held_shards(overview: &Overview, node: NodeId) -> BTreeSet<ShardId> {
    let is_member = |leader: &&ShardLeader| leader.replica.members.iter().any(|m| m.node == node);
    let groups = overview.leaders.iter().flatten().filter(is_member).map(|leader| &leader.replica);
    let status = overview.nodes.iter().filter(|status| status.id == node);
    let replicas = status.flat_map(|status| status.get_replicas()).chain(groups);
    replicas.map(|replica| replica.shard).chain(overview.map.get_assigned_shards(node)).collect()
}

fn find_down_nodes(overview: &Overview) -> BTreeSet<NodeId> {
    overview.nodes.iter().filter(|node| node.status.is_err()).map(|node| node.id).collect()
}

async fn set_node_state(context: &Context, node: NodeId, state: NodeState) -> anyhow::Result<()> {
    let change = |map: &mut ClusterMap| {
        check_member(map, node).map_err(|error| error.to_string())?;
        map.nodes[node as usize].state = state;
        Ok(())
    };
    context.client.update_map(change).await?;
    Ok(())
}

fn print_state(context: &Context, node: NodeId, state: &str) -> anyhow::Result<()> {
    let json = json!({"node": node, "state": state});
    Ok(context.print_result(&json, || format!("node {node} is {state}"))?)
}
