//! `set-replica-count`, `set-leader-zone` and `set-copysets`. Each commits a setting, and the cluster
//! moves the replicas.

use std::time::Duration;

use anyhow::ensure;
use bursa_protocol::{ClusterMap, PLACEMENT_POLICY_VERSION, ReplicaCount};
use serde_json::json;

use super::{Refusal, fetch_overview};
use crate::context::Context;
use crate::overview::Overview;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub async fn set_replica_count(
    context: &Context,
    count: ReplicaCount,
    should_wait: bool,
) -> anyhow::Result<()> {
    commit_setting(context, |map| map.set_replica_count(count)).await?;
    if should_wait {
        wait_for_replica_count(context, count).await?;
    }
    Ok(context.print_result(&json!({"replica_count": count}), || match should_wait {
        true => format!("the replica count is {count}"),
        false => {
            format!("the change to {count} replicas has started; `bursa status` shows its progress")
        }
    })?)
}

pub async fn set_leader_zone(context: &Context, zone: Option<String>) -> anyhow::Result<()> {
    commit_setting(context, |map| map.set_leader_zone(zone.clone())).await?;
    Ok(context.print_result(&json!({"leader_zone": zone}), || match &zone {
        Some(zone) => format!("the leaders move to zone {zone}"),
        None => "the leaders spread over all zones".into(),
    })?)
}

pub async fn set_copysets(context: &Context, is_enabled: bool) -> anyhow::Result<()> {
    let change = |map: &mut ClusterMap| {
        map.set_copysets(is_enabled);
        Ok(())
    };
    commit_setting(context, change).await?;
    let describe = || format!("copysets are {}", if is_enabled { "on" } else { "off" });
    Ok(context.print_result(&json!({"has_copysets": is_enabled}), describe)?)
}

async fn commit_setting(
    context: &Context,
    change: impl Fn(&mut ClusterMap) -> Result<(), String>,
) -> anyhow::Result<()> {
    let map = context.client.fetch_map().await?;
    PLACEMENT_POLICY_VERSION
        .require_active(map.cluster_version)
        .map_err(|error| Refusal(error.to_string()))?;
    change(&mut ClusterMap::clone(&map)).map_err(Refusal)?;
    context.client.update_map(change).await?;
    Ok(())
}

async fn wait_for_replica_count(context: &Context, count: ReplicaCount) -> anyhow::Result<()> {
    let mut last_progress = String::new();
    loop {
        let overview = fetch_overview(context).await?;
        ensure!(
            overview.map.get_replica_count() == count,
            Refusal(format!("another command has changed the replica count from {count}"))
        );
        let node_count = overview.map.list_active_nodes().count();
        ensure!(
            node_count >= overview.map.get_replica_count_min(),
            Refusal(format!(
                "the replica count is {count}, but only {node_count} nodes are active; add a node"
            ))
        );
        let Some(progress) = describe_pending_shards(&overview) else { return Ok(()) };
        if progress != last_progress && !context.is_json {
            eprintln!("{progress}");
        }
        last_progress = progress;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Describes the shards whose members are not yet as many voters as the replica count asks for.
fn describe_pending_shards(overview: &Overview) -> Option<String> {
    let count = overview.map.get_replica_count().get();
    let count = count.min(overview.map.get_members().count());
    let pending_shards = overview.get_shards().filter(|(_, leader)| {
        leader.is_none_or(|it| {
            it.replica.voter_ids.len() != count || it.replica.members.len() != count
        })
    });
    let pending_count = pending_shards.count();
    let down_nodes = overview.nodes.iter().filter(|node| node.status.is_err());
    let obstacle = String::from_iter(down_nodes.map(|node| format!("; node {} is down", node.id)));
    (pending_count > 0)
        .then(|| format!("{pending_count} shards do not have {count} replicas yet{obstacle}"))
}
