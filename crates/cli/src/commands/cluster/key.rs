//! The connection of the commands that need a key instead of a token.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, bail};
use bursa_client::{Client, ClientError, DEFAULT_TIMEOUT};
use bursa_protocol::{NodeId, ShardId};
use bursa_server::{Discovery, OperatorKey};
use tokio::time::Instant;

use super::Refusal;
use crate::context::{ClientOptions, Context};
use crate::overview::Overview;

const SURVEY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct KeyOptions {
    /// Use the key in this node's directory, instead of the ca.key beside the configuration
    #[arg(long, global = true, value_name = "NODE_DIRECTORY")]
    data_dir: Option<PathBuf>,
    /// Do not wait for these nodes, which will not return with their state
    #[arg(long, global = true, value_name = "NODES", value_delimiter = ',')]
    pub lost_nodes: Vec<NodeId>,
}

pub struct KeySession {
    pub context: Context,
    /// From cached maps only, since the map's own shard may be the one to recover.
    pub overview: Overview,
    /// Nodes that the key's directory lists, and that are newer than every map that was reached.
    pub unknown_nodes: Range<NodeId>,
    /// `None` with `--data-dir`, where the client configuration may be another cluster's.
    pub config_path: Option<PathBuf>,
}

impl KeyOptions {
    /// Also waits while the condition of a shard that passes `is_selected` is transient.
    pub async fn connect(
        &self,
        options: &ClientOptions,
        is_selected: impl Fn(ShardId) -> bool,
    ) -> anyhow::Result<KeySession> {
        let key = match &self.data_dir {
            Some(directory) => OperatorKey::from_node_directory(directory),
            None => OperatorKey::from_authority(&options.config),
        };
        let key = key.context(
            "this command needs ca.key beside the configuration, or --data-dir with a node's directory",
        )?;
        // A short timeout must not hide a replica, or leave the outcome of a request unknown.
        let timeout = options.timeout.max(DEFAULT_TIMEOUT);
        let (client, overview) =
            wait_for_nodes(&key, &self.lost_nodes, is_selected, timeout).await?;
        let client = client.with_timeout(timeout);
        let unknown_nodes = overview.map.nodes.len() as NodeId..key.get_node_count() as NodeId;
        let context = Context { currency: client.get_currency(), client, is_json: options.json };
        let config_path = self.data_dir.is_none().then(|| options.config.clone());
        Ok(KeySession { context, overview, unknown_nodes, config_path })
    }
}

/// Repeats the survey until every node outside `lost_nodes` has answered it and no selected
/// shard's condition is transient, or `timeout` has passed.
/// No error ends the wait: a node that restarts refuses connections, like one that is gone.
/// Fails if the last survey lacks such a node that has answered, since it may have the newest replica.
async fn wait_for_nodes(
    key: &OperatorKey,
    lost_nodes: &[NodeId],
    is_selected: impl Fn(ShardId) -> bool,
    timeout: Duration,
) -> anyhow::Result<(Client, Overview)> {
    let mut reached_nodes = BTreeSet::new();
    let survey = async |node_timeout| {
        let (result, mut failures) = survey_nodes(key, node_timeout, &mut reached_nodes).await;
        failures.retain(|(node, _)| !lost_nodes.contains(node));
        let mut transient_shards = result.as_ref().map_or(Vec::new(), |(_, overview)| {
            let shards = overview.get_shards().map(|(shard, _)| shard);
            shards.filter(|&shard| overview.survey_shard(shard).is_condition_transient()).collect()
        });
        transient_shards.retain(|&shard| is_selected(shard));
        (result, failures, transient_shards)
    };
    let (result, failures) = repeat_survey(timeout, survey).await;
    let (client, overview) = result?;
    if let Some((node, _)) = failures.iter().find(|(node, _)| reached_nodes.contains(node)) {
        bail!(Refusal(format!(
            "node {node} answered at first, but no longer does. Nothing was changed. Start it if \
             you can, and repeat the command. If it keeps failing, add it to --lost-nodes."
        )));
    }
    Ok((client, overview))
}

/// Calls `survey` with a timeout for each node, until it has no failed node and no transient shard,
/// or has started after `timeout`. An earlier one can miss a node that returns while another hangs.
async fn repeat_survey<T>(
    timeout: Duration,
    mut survey: impl AsyncFnMut(Duration) -> (T, Vec<(NodeId, String)>, Vec<ShardId>),
) -> (T, Vec<(NodeId, String)>) {
    let (start, mut reported_nodes) = (Instant::now(), BTreeSet::new());
    let mut reported_shards = BTreeSet::new();
    // The first survey is short, so that the operator learns early which nodes are missing.
    let mut node_timeout = DEFAULT_TIMEOUT;
    loop {
        let is_last = start.elapsed() >= timeout;
        let (result, failures, mut transient_shards) = survey(node_timeout).await;
        if (failures.is_empty() && transient_shards.is_empty()) || is_last {
            return (result, failures);
        }
        for (node, error) in failures.iter().filter(|(node, _)| reported_nodes.insert(*node)) {
            let timeout = humantime::format_duration(timeout);
            eprintln!(
                "waiting for node {node}, for up to {timeout} (--timeout), since it is not in \
                 --lost-nodes: {error}"
            );
        }
        transient_shards.retain(|&shard| reported_shards.insert(shard));
        if !transient_shards.is_empty() {
            eprintln!(
                "waiting for shards {transient_shards:?}, for up to {} (--timeout): they hold an \
                 election, or only a minority of their voters names a leader",
                humantime::format_duration(timeout)
            );
        }
        if !failures.is_empty() {
            node_timeout = timeout.saturating_sub(start.elapsed()).max(DEFAULT_TIMEOUT);
        }
        tokio::time::sleep(SURVEY_INTERVAL).await;
    }
}

/// Also returns the error of each node that did not answer and is not known to be removed.
/// Adds each node that sent its map or status to `reached_nodes`.
async fn survey_nodes(
    key: &OperatorKey,
    node_timeout: Duration,
    reached_nodes: &mut BTreeSet<NodeId>,
) -> (Result<(Client, Overview), ClientError>, Vec<(NodeId, String)>) {
    let Discovery { client, mut failures } = key.discover_cluster().await;
    let is_reached = |node: &NodeId| failures.iter().all(|(failed_node, _)| failed_node != node);
    reached_nodes.extend((0..key.get_node_count() as NodeId).filter(is_reached));
    let result = match client {
        Ok(client) => {
            Overview::fetch_with_timeout(&client, node_timeout).await.map(|it| (client, it))
        }
        Err(error) => Err(error),
    };
    if let Ok((_, overview)) = &result {
        // Only the discovery asks the nodes that are newer than the map.
        failures.retain(|&(node, _)| node as usize >= overview.map.nodes.len());
        for node in &overview.nodes {
            reached_nodes.extend(node.status.is_ok().then_some(node.id));
            failures.extend(node.status.as_ref().err().map(|error| (node.id, error.to_string())));
        }
    }
    (result, failures)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_returns_during_the_survey_at_the_deadline_is_reached() {
        let timeout = Duration::from_secs(14);
        for (return_second, failure_count) in [(13, 0), (60, 1)] {
            let return_time = Instant::now() + Duration::from_secs(return_second);
            let survey = async |_| {
                let failure = (Instant::now() < return_time).then(|| (2, "refused".into()));
                // Another node hangs.
                tokio::time::sleep(Duration::from_secs(7)).await;
                ((), Vec::from_iter(failure), Vec::new())
            };
            assert_eq!(repeat_survey(timeout, survey).await.1.len(), failure_count);
        }
    }
}
