//! `recover-shard` and `resume-pair`.

use anyhow::{bail, ensure};
use bursa_protocol::{
    LedgerOperation, NodeId, Operation, RecoveryPhase, ReplicaStatus, Request, Response, Role,
    ShardId,
};
use futures::future::try_join_all;
use serde_json::json;

use super::Refusal;
use super::recovery_report::{RecoveredShard, report_recoveries};
use crate::context::{Context, format_time};
use crate::exit::Exit;
use crate::overview::Overview;

const LOSS_WARNING: &str = "The shard gets back every transfer that another shard still holds. \
    What else only the lost replicas held is gone: transfers within the shard, debits that were not \
    credited yet, rejections, freezes, the external ids of new accounts, and for shard 0 changes to \
    nodes and tokens. If a lost node can come back with its disk, start it instead.";

#[derive(clap::Args)]
pub struct RecoverArguments {
    #[arg(required_unless_present = "all")]
    shard: Option<ShardId>,
    /// Recover every shard that has no leader, or has stopped because it was rewound
    #[arg(long, conflicts_with = "shard")]
    all: bool,
    /// The node to rebuild from. By default, the one with the newest log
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

/// A shard's replicas that have state, best first, and the node to rebuild from.
struct Plan<'a> {
    shard: ShardId,
    copies: Vec<(NodeId, &'a ReplicaStatus)>,
    node: NodeId,
}

/// Uses cached maps only, since the map's own shard may be the one to recover.
pub async fn recover_shards(
    context: &Context,
    arguments: RecoverArguments,
) -> anyhow::Result<Exit> {
    let overview = Overview::fetch(&context.client).await?;
    let shards = select_shards(&overview, arguments.shard)?;
    let plans = shards.into_iter().map(|shard| plan_recovery(&overview, shard, arguments.node));
    let plans = plans.collect::<Result<Vec<_>, _>>()?;
    if !arguments.accept_data_loss {
        let text: String = plans.iter().map(describe_plan).collect();
        bail!(Refusal(format!(
            "recovery needs --accept-data-loss. It would rebuild from the copy marked *:\n\
             {text}{LOSS_WARNING}"
        )));
    }

    let recoveries = plans.iter().map(|&Plan { shard, node, .. }| async move {
        match context.client.request_node(node, Request::RecoverShard { shard }).await? {
            Response::ShardRecovered(report) => Ok(RecoveredShard { shard, node, report }),
            _ => bail!("node {node} sent no recovery report for shard {shard}"),
        }
    });
    report_recoveries(context, try_join_all(recoveries).await?).await
}

fn select_shards(overview: &Overview, shard: Option<ShardId>) -> anyhow::Result<Vec<ShardId>> {
    let find_working_leader = |shard: ShardId| {
        overview.leaders[shard as usize].as_ref().filter(|leader| {
            !matches!(leader.summary.recovery.phase, RecoveryPhase::Rewound { .. })
        })
    };
    let shard_count = overview.leaders.len() as ShardId;
    let Some(shard) = shard else {
        let shards =
            Vec::from_iter((0..shard_count).filter(|&shard| find_working_leader(shard).is_none()));
        ensure!(
            !shards.is_empty(),
            Refusal("every shard has a leader, and none is rewound".into())
        );
        return Ok(shards);
    };
    ensure!(shard < shard_count, "shard {shard} does not exist: there are {shard_count}");
    if let Some(leader) = find_working_leader(shard) {
        let (node, state) = (leader.node, leader.summary.recovery.phase.get_name());
        bail!(Refusal(format!("node {node} leads shard {shard}, which is {state}")));
    }
    Ok(vec![shard])
}

fn plan_recovery(
    overview: &Overview,
    shard: ShardId,
    chosen_node: Option<NodeId>,
) -> Result<Plan<'_>, Refusal> {
    let mut copies: Vec<_> = (overview.nodes.iter())
        .flat_map(|node| node.get_replicas().iter().map(|replica| (node.id, replica)))
        .filter(|(_, replica)| replica.shard == shard && replica.log_end.is_some())
        .collect();
    copies.sort_by_key(|(_, replica)| std::cmp::Reverse(replica.get_recovery_rank()));
    let mut nodes = copies.iter().map(|&(node, _)| node);
    let Some(node) = nodes.find(|&node| chosen_node.is_none_or(|chosen| chosen == node)) else {
        let location =
            chosen_node.map_or("any reachable node".into(), |node| format!("node {node}"));
        return Err(Refusal(format!("found no state of shard {shard} on {location}")));
    };
    let is_voting = |(_, replica): &&(_, &ReplicaStatus)| {
        matches!(replica.role, Role::Follower | Role::Candidate)
    };
    let may_elect =
        overview.leaders[shard as usize].is_none() && copies.iter().filter(is_voting).count() > 1;
    let plan = Plan { shard, copies, node };
    if may_elect && chosen_node.is_none() {
        return Err(Refusal(format!(
            "several replicas of shard {shard} are intact and may yet elect a leader. If they do \
             not, choose the newest, marked *, with --node:\n{}",
            describe_plan(&plan).trim_end()
        )));
    }
    Ok(plan)
}

fn describe_plan(plan: &Plan) -> String {
    let describe_copy = |&(node, replica): &(NodeId, &ReplicaStatus)| {
        let (end, marker) = (replica.log_end?, if node == plan.node { '*' } else { ' ' });
        Some(format!(
            "{marker} shard {} on node {node}: log index {}, {} events, last written {}\n",
            plan.shard,
            end.index,
            end.state.event_count,
            format_time(end.state.last_entry.unix_ms)
        ))
    };
    plan.copies.iter().filter_map(describe_copy).collect()
}

/// Pairs resume by themselves, so this waits for that. It also starts the recovery of a shard that
/// has stopped because it was rewound.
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
