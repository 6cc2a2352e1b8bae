//! `resume-shard --lost-nodes`: ends the waits for voters and witnesses whose nodes will not return.

use std::time::Duration;

use bursa_client::Client;
use bursa_protocol::{NodeId, NodeStatus, Request, Response, ShardSurvey};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::exit::UnfinishedRecovery;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Has each replica of the shard take the unreached nodes as empty, and waits for a leader.
pub async fn resume_without_unreached_nodes(
    client: &Client,
    survey: &ShardSurvey<'_>,
    timeout: Duration,
) -> anyhow::Result<()> {
    declare_lost_nodes(client, survey, &survey.unreached_nodes, timeout, |_| true).await
}

/// Has the shard's leader stop waiting for the witnesses that need `lost_nodes`.
pub async fn resume_without_witnesses(
    client: &Client,
    survey: &ShardSurvey<'_>,
    lost_nodes: &[NodeId],
    timeout: Duration,
) -> anyhow::Result<()> {
    let map = client.get_map();
    let is_resumed = |status: &NodeStatus| {
        let witnesses = status.get_witness_waits().remove(&survey.shard).unwrap_or_default();
        !witnesses.iter().any(|&witness| map.lacks_majority_without(witness, lost_nodes))
    };
    declare_lost_nodes(client, survey, lost_nodes, timeout, is_resumed).await
}

/// Waits for a leader whose status passes `is_resumed`.
///
/// A replica keeps the declaration only in memory, and only while it waits, so each poll repeats it.
async fn declare_lost_nodes(
    client: &Client,
    survey: &ShardSurvey<'_>,
    lost_nodes: &[NodeId],
    timeout: Duration,
    is_resumed: impl Fn(&NodeStatus) -> bool,
) -> anyhow::Result<()> {
    let (shard, deadline) = (survey.shard, Instant::now() + timeout);
    let has_leader = async |node: NodeId| {
        let lost_nodes = lost_nodes.to_vec();
        let response = client.request_node(node, Request::VerifyWithoutNodes { shard, lost_nodes });
        response.await.map(|response| match response {
            Response::NodeStatus(status) => {
                status.replicas.iter().any(|it| it.shard == shard && it.leader == Some(node))
                    && is_resumed(&status)
            }
            _ => false,
        })
    };
    while Instant::now() < deadline {
        match try_join_all(survey.replicas.iter().map(|&(node, _)| has_leader(node))).await {
            Ok(answers) if answers.contains(&true) => return Ok(()),
            Ok(_) => sleep(POLL_INTERVAL).await,
            Err(error) => return Err(anyhow::Error::new(error).context(UnfinishedRecovery(shard))),
        }
    }
    Err(UnfinishedRecovery(shard).into())
}
