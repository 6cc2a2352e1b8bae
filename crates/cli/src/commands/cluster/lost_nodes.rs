//! `resume-shard --lost-nodes`: ends the verifications that wait for nodes which will not return.

use std::time::Duration;

use bursa_client::Client;
use bursa_protocol::{NodeId, Request, Response, ShardSurvey};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::exit::UnfinishedRecovery;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Has each replica of the shard take the unreached nodes as empty, and waits for a leader.
///
/// A replica keeps the declaration only in memory, and only while it verifies, so each poll repeats it.
pub async fn resume_without_unreached_nodes(
    client: &Client,
    survey: &ShardSurvey<'_>,
    timeout: Duration,
) -> anyhow::Result<()> {
    let (shard, deadline) = (survey.shard, Instant::now() + timeout);
    let has_leader = async |node: NodeId| {
        let lost_nodes = survey.unreached_nodes.clone();
        let response = client.request_node(node, Request::VerifyWithoutNodes { shard, lost_nodes });
        response.await.map(|response| match response {
            Response::NodeStatus(status) => {
                status.replicas.iter().any(|it| it.shard == shard && it.leader == Some(node))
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
