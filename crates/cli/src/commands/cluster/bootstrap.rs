//! `bootstrap`: creates the first state on nodes that run on empty volumes.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use bursa_protocol::{ClusterMap, ClusterVersion, NodeId};
use bursa_server::{
    BootstrapStage, OperatorKey, find_started_state, has_bootstrap_permit, has_bootstrap_record,
    use_bootstrap_permit,
};
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::Refusal;
use crate::context::{ClientOptions, print_result};
use crate::exit::Exit;

const FIRST_VERSION: ClusterVersion = ClusterVersion(8);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub async fn bootstrap_cluster(options: &ClientOptions, directory: &Path) -> anyhow::Result<Exit> {
    let key = OperatorKey::from_authority(&options.config)
        .context("this command needs ca.key beside the configuration")?;
    let nodes = Vec::from_iter(0..key.get_node_count() as NodeId);
    let advance_nodes = async |nodes: &[NodeId], stage| {
        ask_nodes(nodes, options.timeout, async |node| key.advance_bootstrap(node, stage).await)
            .await
    };
    let mut stages = advance_nodes(&nodes, BootstrapStage::Empty).await?;
    if !has_bootstrap_record(directory) {
        ensure!(
            has_bootstrap_permit(directory),
            Refusal(format!(
                "{} lacks the file bootstrap-permit, which `init` writes for a cluster that has never \
                 run. Start the nodes with their state, or restore a backup",
                directory.display()
            ))
        );
        require_no_state(&stages)?;
        if let Some(path) = find_started_state(directory, &nodes)? {
            let path = path.display();
            return Err(Refusal(format!("{path} has state. Start its node with that state")).into());
        }
        let fetch_map = async |node| key.fetch_node_map(node).await;
        let maps = ask_nodes(&nodes, options.timeout, fetch_map).await?;
        for (node, map) in (0..).zip(&maps) {
            check_map(map, &maps[0], node, nodes.len())?;
        }
        stages = advance_nodes(&nodes, BootstrapStage::Prepared).await?;
        require_no_state(&stages)?;
        use_bootstrap_permit(directory, &nodes)?;
    }
    let prepared = (0..).zip(stages).filter(|&(_, stage)| stage == BootstrapStage::Prepared);
    let prepared_nodes = Vec::from_iter(prepared.map(|(node, _)| node));
    ensure!(
        !prepared_nodes.is_empty(),
        Refusal(
            "this cluster has had its first state, from an earlier bootstrap. An \
             empty node rejoins by itself. If all are empty, restore a backup"
                .into()
        )
    );
    if let Err(error) = advance_nodes(&prepared_nodes, BootstrapStage::Started).await {
        eprintln!("the bootstrap is unfinished; repeat the command: {error}");
        return Ok(Exit::Unknown);
    }
    print_result(options.json, &json!({"bootstrapped_nodes": prepared_nodes}), || {
        let node_count = prepared_nodes.len();
        format!("{node_count} nodes create their first state. Wait with: bursa status --wait 60s")
    })?;
    Ok(Exit::Done)
}

/// Repeats each request until `timeout`, since nodes may still be starting.
async fn ask_nodes<T>(
    nodes: &[NodeId],
    timeout: Duration,
    send_request: impl AsyncFn(NodeId) -> std::io::Result<T>,
) -> Result<Vec<T>, Refusal> {
    let deadline = Instant::now() + timeout;
    let ask_node = async |node| loop {
        match send_request(node).await {
            Ok(value) => return Ok(value),
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            Err(error) => {
                return Err(Refusal(format!("node {node} does not answer, but all must: {error}")));
            }
        }
    };
    try_join_all(nodes.iter().copied().map(ask_node)).await
}

fn require_no_state(stages: &[BootstrapStage]) -> Result<(), Refusal> {
    match stages.iter().position(|&stage| stage == BootstrapStage::Started) {
        None => Ok(()),
        Some(node) => Err(Refusal(format!(
            "node {node} has state, has had some, or knows a node that has. An empty node rejoins \
             by itself. If all are empty, mount their volumes or restore a backup"
        ))),
    }
}

fn check_map(
    map: &ClusterMap,
    first: &ClusterMap,
    node: NodeId,
    node_count: usize,
) -> Result<(), Refusal> {
    let message = if map.version > 1 || map.nodes.len() != node_count {
        "nodes were added to this cluster, so it has had state. Restore a backup".into()
    } else if map != first {
        format!("the cluster.json of node {node} differs from that of node 0")
    } else if map.cluster_version < FIRST_VERSION {
        format!("an earlier release created this cluster, at version {}", map.cluster_version)
    } else {
        return Ok(());
    };
    Err(Refusal(message))
}
