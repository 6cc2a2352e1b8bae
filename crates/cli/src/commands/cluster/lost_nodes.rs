//! `resume-shard --lost-nodes`: ends the waits for voters and witnesses whose nodes will not return.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_client::Client;
use bursa_protocol::{NodeId, NodeStatus, Request, Response, ShardSurvey};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::exit::UnfinishedRecovery;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Has each replica of the shard take the unreached nodes as empty, and waits for a leader that does not
/// wait for a witness on `declared_nodes`.
///
/// A replica keeps the declaration only in memory, and only while it waits, so each poll repeats it.
pub async fn resume_without_lost_nodes(
    client: &Client,
    survey: &ShardSurvey<'_>,
    declared_nodes: &[NodeId],
    timeout: Duration,
) -> anyhow::Result<()> {
    // A verification must not take a replica that has answered the survey for lost.
    let is_reached = |node: &NodeId| {
        survey.awaits_unreached_nodes() && survey.replicas.iter().any(|(other, _)| other == node)
    };
    let mut lost_nodes =
        BTreeSet::from_iter(declared_nodes.iter().copied().filter(|it| !is_reached(it)));
    if survey.awaits_unreached_nodes() {
        lost_nodes.extend(&survey.unreached_nodes);
    }
    let (lost_nodes, map) = (Vec::from_iter(lost_nodes), client.get_map());
    let is_resumed = |status: &NodeStatus| {
        let witnesses = status.get_witness_waits().remove(&survey.shard).unwrap_or_default();
        !witnesses.iter().any(|&witness| map.lacks_majority_without(witness, &lost_nodes))
    };
    let (shard, deadline) = (survey.shard, Instant::now() + timeout);
    let has_leader = async |node: NodeId| {
        let lost_nodes = lost_nodes.clone();
        let response = client.request_node(node, Request::VerifyWithoutNodes { shard, lost_nodes });
        response.await.map(|response| match response {
            // A leader reports its load, and its witnesses, once it has applied the earlier terms.
            Response::NodeStatus(status) => {
                status.replicas.iter().any(|it| it.shard == shard && it.load.is_some())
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
