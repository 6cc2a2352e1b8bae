//! `recover-shard` and `resume-pair`.

use anyhow::{bail, ensure};
use bursa_protocol::{
    LedgerOperation, NodeId, Operation, RecoveryReport, ReplicaStatus, Request, Response, ShardId,
};
use futures::future::try_join_all;
use serde_json::json;

use super::Refusal;
use crate::context::{Context, format_time};
use crate::overview::Overview;

const LOSS_WARNING: &str = "Whatever only the lost replicas held is gone: saved transfers, their \
    ids, credits and new accounts, and for shard 0 changes to nodes and tokens. If a lost node can \
    come back with its disk, start it instead.";

#[derive(clap::Args)]
pub struct RecoverArguments {
    #[arg(required_unless_present = "all")]
    shard: Option<ShardId>,
    /// Recover every shard that has no leader
    #[arg(long, conflicts_with = "shard")]
    all: bool,
    /// The node to rebuild from, if several have state
    #[arg(long)]
    node: Option<NodeId>,
    /// Without this, the command only describes what it would do
    #[arg(long)]
    accept_data_loss: bool,
}

#[derive(clap::Args)]
pub struct ResumeArguments {
    shard: ShardId,
    #[arg(required_unless_present = "all")]
    peer: Option<ShardId>,
    /// Resume the shard's pairs with every other shard
    #[arg(long, conflicts_with = "peer")]
    all: bool,
}

/// Uses cached maps only, since the map's own shard may be the one to recover.
pub async fn recover_shards(context: &Context, arguments: RecoverArguments) -> anyhow::Result<()> {
    let overview = Overview::fetch(&context.client).await?;
    let shards = select_shards(&overview, arguments.shard)?;
    let survivors = shards.into_iter().map(|shard| find_survivor(&overview, shard, arguments.node));
    let survivors = survivors.collect::<Result<Vec<_>, _>>()?;
    if !arguments.accept_data_loss {
        let plan: String = survivors.iter().map(describe_survivor).collect();
        bail!(Refusal(format!(
            "recovery needs --accept-data-loss. It would rebuild from:\n{plan}{LOSS_WARNING}"
        )));
    }

    let recoveries = survivors.iter().map(|&(node, &ReplicaStatus { shard, .. })| async move {
        match context.client.request_node(node, Request::RecoverShard { shard }).await? {
            Response::ShardRecovered(report) => Ok((shard, node, report)),
            _ => bail!("node {node} sent no recovery report for shard {shard}"),
        }
    });
    print_recoveries(context, &try_join_all(recoveries).await?)
}

fn select_shards(overview: &Overview, shard: Option<ShardId>) -> anyhow::Result<Vec<ShardId>> {
    let Some(shard) = shard else {
        let leaderless = overview.get_shards().filter(|(_, leader)| leader.is_none());
        let shards: Vec<_> = leaderless.map(|(shard, _)| shard).collect();
        ensure!(!shards.is_empty(), Refusal("every shard has a leader".into()));
        return Ok(shards);
    };
    match overview.leaders.get(shard as usize) {
        None => bail!("shard {shard} does not exist: there are {}", overview.leaders.len()),
        Some(Some(leader)) => bail!(Refusal(format!("node {} leads shard {shard}", leader.node))),
        Some(None) => Ok(vec![shard]),
    }
}

fn find_survivor(
    overview: &Overview,
    shard: ShardId,
    chosen_node: Option<NodeId>,
) -> Result<(NodeId, &ReplicaStatus), Refusal> {
    let survivors: Vec<_> = (overview.nodes.iter())
        .filter(|node| chosen_node.is_none_or(|chosen| chosen == node.id))
        .flat_map(|node| node.get_replicas().iter().map(|replica| (node.id, replica)))
        .filter(|(_, replica)| replica.shard == shard && replica.summary.is_some())
        .collect();
    match survivors[..] {
        [survivor] => Ok(survivor),
        [] => Err(Refusal(format!("found no reachable replica of shard {shard} with state"))),
        _ => Err(Refusal(format!(
            "several replicas of shard {shard} have state and may yet elect a leader. If they do \
             not, choose the newest with --node:\n{}",
            survivors.iter().map(describe_survivor).collect::<String>().trim_end()
        ))),
    }
}

fn describe_survivor(&(node, replica): &(NodeId, &ReplicaStatus)) -> String {
    let ReplicaStatus { shard, event_count, applied_index, .. } = replica;
    format!("  shard {shard} on node {node}: log index {applied_index}, {event_count} events\n")
}

fn print_recoveries(
    context: &Context,
    recoveries: &[(ShardId, NodeId, RecoveryReport)],
) -> anyhow::Result<()> {
    let (mut items, mut text) = (Vec::new(), String::new());
    for &(shard, node, RecoveryReport { last_entry, event_count }) in recoveries {
        let (height, time) = (last_entry.height, format_time(last_entry.unix_ms));
        items.push(json!({"shard": shard, "node": node, "height": height, "time": time,
            "event_count": event_count}));
        text += &format!(
            "recovered shard {shard} from node {node} at height {height} with {event_count} \
             events. Anything it committed after {time} is lost.\n"
        );
    }
    text += "Next, wipe or remove the lost nodes, and run `bursa cluster resume-pair SHARD --all`.";
    Ok(context.print_result(&json!({"recovered": items}), || text)?)
}

/// Resuming a pair that is not halted only verifies it.
pub async fn resume_pairs(context: &Context, arguments: ResumeArguments) -> anyhow::Result<()> {
    let (client, shard) = (&context.client, arguments.shard);
    let peers = match arguments.peer {
        Some(peer) => vec![peer],
        None => (0..client.get_shard_count()).filter(|&peer| peer != shard).collect(),
    };
    let resume_direction = |(shard, peer)| {
        client.execute(shard, Operation::Ledger(LedgerOperation::ResumePair { peer }))
    };
    // Each end verifies only its outgoing direction, and an idle one may not have halted yet.
    let directions = peers.iter().flat_map(|&peer| [(shard, peer), (peer, shard)]);
    try_join_all(directions.map(resume_direction)).await?;
    Ok(context.print_result(&json!({"shard": shard, "peers": peers}), || match arguments.peer {
        Some(peer) => format!("receipts flow between shards {shard} and {peer}"),
        None => format!("receipts flow between shard {shard} and every other shard"),
    })?)
}
