//! `finalize-upgrade`. It raises the map's target version, and the cluster does the rest by itself.

use std::time::{Duration, Instant};

use anyhow::ensure;
use bursa_protocol::{ClusterMap, ClusterVersion};
use serde_json::json;

use super::{Refusal, fetch_overview};
use crate::context::Context;
use crate::exit::Exit;
use crate::overview::Overview;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub async fn finalize_upgrade(context: &Context) -> anyhow::Result<Exit> {
    let overview = fetch_overview(context).await?;
    let (previous, mut target) =
        (overview.map.cluster_version, overview.map.target_cluster_version);
    if target == previous {
        target = choose_target(&overview)?;
    }
    if target > overview.map.target_cluster_version {
        let raise_target = |map: &mut ClusterMap| {
            map.target_cluster_version = map.target_cluster_version.max(target);
            Ok(())
        };
        context.client.update_map(raise_target).await?;
    }
    let deadline = Instant::now() + context.client.get_timeout();
    while let Some(obstacle) = find_obstacle(&fetch_overview(context).await?, target) {
        if Instant::now() >= deadline {
            eprintln!(
                "cluster version {target} is not active everywhere yet: {obstacle}. The upgrade \
                 continues by itself, and cannot be rolled back. Repeat the command to wait for it"
            );
            return Ok(Exit::Unknown);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let json = json!({"cluster_version": target, "previous_cluster_version": previous});
    context.print_result(&json, || match target == previous {
        true => format!("cluster version {target} is active, and no node's binary has a later one"),
        false => format!("cluster version {target} is active; binaries without it are refused"),
    })?;
    Ok(Exit::Done)
}

/// Returns the highest version of any node's binary, which every other node's must have too.
fn choose_target(overview: &Overview) -> anyhow::Result<ClusterVersion> {
    let mut ranges = Vec::new();
    for node in &overview.nodes {
        let status = node.status.as_ref().map_err(|error| {
            Refusal(format!("node {} is down; start or remove it first ({error})", node.id))
        })?;
        ranges.push((node.id, status.versions.supported));
    }
    let target = ranges.iter().map(|it| it.1.max).fold(overview.map.cluster_version, Ord::max);
    let old_nodes = Vec::from_iter(ranges.iter().filter(|it| it.1.max < target).map(|it| it.0));
    ensure!(
        old_nodes.is_empty(),
        Refusal(format!("the binaries of nodes {old_nodes:?} lack cluster version {target}"))
    );
    Ok(target)
}

/// A node that is down matters only until it has stored the fence, which shard 0 checks.
fn find_obstacle(overview: &Overview, target: ClusterVersion) -> Option<String> {
    let is_committed = overview.map.cluster_version >= target;
    let node = overview.nodes.iter().find(|node| match (&node.status, is_committed) {
        (Ok(status), true) => status.cluster_version < target,
        (Ok(status), false) => status.versions.fence < target,
        (Err(_), _) => !is_committed,
    });
    let shard = (overview.get_shards())
        .find(|(_, leader)| leader.is_none_or(|leader| leader.summary.cluster_version < target));
    match (node, shard) {
        (Some(node), _) => Some(format!("node {} has not confirmed it", node.id)),
        (None, shard) => Some(format!("shard {} has not activated it", shard?.0)),
    }
}
