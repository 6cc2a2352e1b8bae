//! `add-node`, `drain-node` and `remove-node`.

mod checks;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::ensure;
use bursa_client::ClientError;
use bursa_protocol::{ClusterMap, NodeId, NodeState};
use bursa_server::{Host, NodeProvisioner, record_removed_nodes};
use serde_json::json;

use self::checks::{
    CheckError, apply_drain, apply_removal, check_member, check_no_logged_retention,
    check_no_retained_history, find_deletion_obstacle, find_held_shards, find_unconfirmed_recovery,
};
use super::{Refusal, fetch_overview};
use crate::commands::status::describe_zones;
use crate::context::{ClientOptions, Context};
use crate::overview::Overview;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Longer than an election, and than the time until the new leader has heard from its followers.
const TRANSIENT_STATE_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn add_node(
    options: &ClientOptions,
    data_directory: &Path,
    host: &Host,
    port: Option<u16>,
) -> anyhow::Result<()> {
    // The provisioner excludes other commands, so the map that is read next has their nodes.
    let provisioner = NodeProvisioner::open(data_directory)?;
    let context = options.connect().await?;
    let map = context.client.fetch_map().await?;
    let info = NodeProvisioner::plan_node(&map, host, port)?;
    let find_node = |map: &ClusterMap| map.nodes.iter().position(|other| *other == info);
    if let Some(node) = find_node(&map) {
        provisioner.require_no_directory(node as NodeId)?;
    }
    let mut planned_map = ClusterMap::clone(&map);
    provisioner.append_lost_nodes(&mut planned_map)?;
    let planned_node = find_node(&map).unwrap_or(planned_map.nodes.len()) as NodeId;
    // A node whose certificate cannot be issued must not enter the map.
    provisioner.issue_credentials(planned_node, &info.host).map_err(Refusal::from_error)?;
    if let Some(error) = provisioner.find_chain_error() {
        eprintln!("warning: {error:#}. Run `bursa cluster rotate-ca`");
    }
    let first_new_node = map.nodes.len() as NodeId;
    let map = context.client.update_map(|map| {
        if find_node(map).is_none() {
            // A command on another machine may have taken the port meanwhile.
            let info = NodeProvisioner::plan_node(map, host, Some(info.client_port));
            provisioner.append_lost_nodes(map).map_err(|error| format!("{error:#}"))?;
            map.nodes.push(info.map_err(|error| error.to_string())?);
        }
        Ok(())
    });
    let map = map.await?;
    let node = find_node(&map).expect("the committed map has the node") as NodeId;
    for lost in (first_new_node..node).filter(|&it| !map.is_member(it)) {
        eprintln!("node {lost} is now removed, because a recovery had lost its addition");
    }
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
    update_checked_map(context, |map, overview| apply_drain(map, overview, node)).await?;
    if !should_wait {
        return print_state(context, node, "draining");
    }
    let (mut last_count, mut last_unobstructed) = (0, Instant::now());
    loop {
        let overview = fetch_overview(context).await?;
        ensure!(
            overview.map.nodes[node as usize].state != NodeState::Active,
            Refusal(format!("the drain of node {node} was cancelled"))
        );
        match find_held_shards(&overview.map, &overview, node).len() {
            0 => {
                if let Err(error) = check_no_retained_history(&overview, node) {
                    eprintln!("warning: {error}");
                }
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
        match find_deletion_obstacle(&overview, node) {
            Some(obstacle) => ensure!(
                last_unobstructed.elapsed() < TRANSIENT_STATE_TIMEOUT,
                "every replica of node {node} has been replaced, but the node cannot delete them, \
                 because {obstacle}. Repair that, or stop the node and run remove-node"
            ),
            None => last_unobstructed = Instant::now(),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn cancel_drain(context: &Context, node: NodeId) -> anyhow::Result<()> {
    let change = |map: &mut ClusterMap| {
        check_member(map, node).map_err(|error| error.to_string())?;
        map.nodes[node as usize].state = NodeState::Active;
        Ok(())
    };
    context.client.update_map(change).await?;
    print_state(context, node, "active")
}

pub async fn remove_node(
    context: &Context,
    config_path: &Path,
    node: NodeId,
    is_loss_accepted: bool,
) -> anyhow::Result<()> {
    let recovered_shard = OnceLock::new();
    let change = |map: &mut ClusterMap, overview: &Overview| {
        recovered_shard.get_or_init(|| find_unconfirmed_recovery(overview, node));
        if !is_loss_accepted {
            check_no_logged_retention(overview, node)?;
        }
        apply_removal(map, overview, node)
    };
    let mut map = update_checked_map(context, change).await?;
    if map.is_member(node) {
        // The first change has only redirected the moves to `node`.
        map = update_checked_map(context, change).await?;
    }
    ensure!(
        !map.is_member(node),
        Refusal(format!("node {node} was assigned a replica again; stop or drain it first"))
    );
    if let Err(error) = record_removed_nodes(config_path, &map) {
        eprintln!("warning: add {node} to removed_nodes in {}: {error:#}", config_path.display());
    }
    if let Some(Some(shard)) = recovered_shard.get() {
        eprintln!(
            "warning: node {node} is down, and shard {shard} has been recovered. If the node has not \
             run since, its disk may hold transfers that the ledger lacks; keep it until you have \
             resent them"
        );
    }
    print_state(context, node, "removed")
}

/// Commits `change`, which checks the very map version that it edits. A concurrent command
/// therefore cannot invalidate the check.
async fn update_checked_map(
    context: &Context,
    change: impl Fn(&mut ClusterMap, &Overview) -> Result<(), CheckError>,
) -> anyhow::Result<Arc<ClusterMap>> {
    retry_while_unhealthy(async || {
        let overview = fetch_overview(context).await?;
        let mut failure = None;
        let result = context.client.update_map(|map| {
            change(map, &overview).map_err(|error| failure.insert(error).to_string())
        });
        match (result.await, failure) {
            // An unknown outcome is no refusal, and a retry could commit `change` a second time.
            (Err(ClientError::Request(_)), Some(error)) => Err(error.into()),
            (result, _) => Ok(result?),
        }
    })
    .await
}

async fn retry_while_unhealthy<T>(
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + TRANSIENT_STATE_TIMEOUT;
    loop {
        let result = attempt().await;
        match result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            None | Some(CheckError::NotMember(_)) => return result,
            Some(CheckError::Unhealthy(_)) if Instant::now() < deadline => {
                tokio::time::sleep(POLL_INTERVAL).await
            }
            Some(error) => return Err(Refusal(error.to_string()).into()),
        }
    }
}

fn print_state(context: &Context, node: NodeId, state: &str) -> anyhow::Result<()> {
    let json = json!({"node": node, "state": state});
    Ok(context.print_result(&json, || format!("node {node} is {state}"))?)
}
