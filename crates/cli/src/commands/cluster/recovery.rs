//! `recover-shard`, `resume-shard` and `resume-pair`.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::ops::Range;
use std::path::Path;

use anyhow::{bail, ensure};
use bursa_client::{Client, ClientError, DEFAULT_TIMEOUT};
use bursa_protocol::{
    LedgerOperation, LogCondition, NodeId, Operation, RecoveryCommand, RecoveryPhase,
    ReplicaStatus, RequestError, Response, ShardCondition, ShardId, ShardSurvey,
    get_recovery_epoch, get_replica_node, list_witnesses,
};
use bursa_server::clear_node_removal;
use futures::future::{join_all, try_join_all};
use serde_json::json;

use super::Refusal;
use super::key::{KeyOptions, KeySession};
use super::lost_nodes::resume_without_lost_nodes;
use super::recovery_report::{RecoveredShard, report_recoveries};
use crate::commands::status::describe_witness_waits;
use crate::context::{ClientOptions, Context, format_time};
use crate::exit::{Exit, UnfinishedRecovery};
use crate::overview::Overview;

const LOSS_WARNING: &str = "The shard gets back every transfer that another shard still holds. \
    What else only the other replicas hold leaves the ledger: transfers within the shard, debits that \
    were not credited yet, rejections, freezes, spending limits, the external ids of new accounts, and \
    for shard 0 new tokens. If a node can come back with its disk, start it instead.";

#[derive(clap::Args)]
pub struct ShardSelection {
    #[arg(required_unless_present = "all")]
    shard: Option<ShardId>,
    /// Every shard that waits for the operator
    #[arg(long, conflicts_with = "shard")]
    all: bool,
    #[command(flatten)]
    key: KeyOptions,
}

impl ShardSelection {
    async fn connect(&self, options: &ClientOptions) -> anyhow::Result<KeySession> {
        self.key.connect(options, |shard| self.contains(shard)).await
    }

    fn contains(&self, shard: ShardId) -> bool {
        self.shard.is_none_or(|it| it == shard)
    }
}

#[derive(clap::Args)]
pub struct RecoverArguments {
    #[command(flatten)]
    selection: ShardSelection,
    /// The node to rebuild from. By default, the one with the newest log. Required if the replicas
    /// hold histories of different recoveries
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
    /// Wait for the shard's pairs with every other shard
    #[arg(long, conflicts_with = "peer")]
    all: bool,
}

/// What the command does about one shard.
struct Step<'a> {
    survey: ShardSurvey<'a>,
    node: NodeId,
    /// Absent if an earlier command has recovered the shard, which has yet to open.
    command: Option<RecoveryCommand>,
}

pub async fn recover_shards(
    options: &ClientOptions,
    arguments: RecoverArguments,
) -> anyhow::Result<Exit> {
    let session = arguments.selection.connect(options).await?;
    let (waiting, others): (Vec<_>, Vec<_>) =
        select_shards(&session.overview, arguments.selection.shard)?
            .into_iter()
            .partition(|survey| arguments.selection.all && survey.awaits_unreached_nodes());
    let steps = plan_recoveries(&session, others, &waiting, &arguments)?;
    resume_waiting_shards(&session, options, &waiting, &[], steps.is_empty()).await?;
    run_steps(&session, options, steps).await
}

fn plan_recoveries<'a>(
    session: &KeySession,
    surveys: Vec<ShardSurvey<'a>>,
    waiting: &[ShardSurvey],
    arguments: &RecoverArguments,
) -> anyhow::Result<Vec<Step<'a>>> {
    let steps =
        surveys.into_iter().map(|survey| plan_step(&session.unknown_nodes, survey, arguments.node));
    let steps = steps.collect::<Result<Vec<_>, _>>()?;
    let mut text = String::from_iter(
        steps.iter().map(|it| describe_survey(&session.unknown_nodes, &it.survey, Some(it.node))),
    );
    for ShardSurvey { shard, unreached_nodes, .. } in waiting {
        writeln!(
            text,
            "  shard {shard} has an intact majority, and resumes without nodes {unreached_nodes:?}"
        )?;
    }
    ensure!(
        arguments.accept_data_loss,
        Refusal(format!(
            "recovery needs --accept-data-loss. It would rebuild from the copy marked *:\n\
             {text}{LOSS_WARNING}"
        ))
    );
    eprintln!("{}", text.trim_end());
    Ok(steps)
}

pub async fn resume_shards(
    options: &ClientOptions,
    selection: ShardSelection,
) -> anyhow::Result<Exit> {
    // Only a witness's leader reports the heights that expose old copies, so every election counts.
    let session = selection.key.connect(options, |_| true).await?;
    if resume_unwitnessed_shards(&session, options, &selection).await? {
        return Ok(Exit::Done);
    }
    let (waiting, others): (Vec<_>, Vec<_>) = select_shards(&session.overview, selection.shard)?
        .into_iter()
        .partition(ShardSurvey::awaits_unreached_nodes);
    waiting.iter().try_for_each(|survey| check_lost_nodes(survey, &selection.key.lost_nodes))?;
    // The waiting shards serve without the others, so a refusal of those must not stop them.
    let steps = plan_resumptions(&session, others, &selection);
    let is_last_step = steps.as_ref().is_ok_and(Vec::is_empty);
    ensure!(!is_last_step || !waiting.is_empty(), Refusal("no shard waits on copied files".into()));
    resume_waiting_shards(&session, options, &waiting, &selection.key.lost_nodes, is_last_step)
        .await?;
    run_steps(&session, options, steps?).await
}

/// Resumes the selected shards that wait for a witness on the lost nodes. Returns whether that
/// completes the command, because no other shard can be resumed.
async fn resume_unwitnessed_shards(
    session: &KeySession,
    options: &ClientOptions,
    selection: &ShardSelection,
) -> anyhow::Result<bool> {
    let (KeySession { context, overview, .. }, lost_nodes) = (session, &selection.key.lost_nodes);
    let mut waits = overview.get_witness_waits();
    waits.retain(|&shard, _| selection.contains(shard));
    if waits.is_empty() {
        return Ok(false);
    }
    let mut selected = overview.get_shards().filter(|&(shard, _)| selection.contains(shard));
    let is_last_step = !selected.any(|(shard, _)| {
        let survey = overview.survey_shard(shard);
        survey.awaits_unreached_nodes() || survey.get_condition() == ShardCondition::Moved
    });
    let is_lost = |&witness: &ShardId| overview.map.lacks_majority_without(witness, lost_nodes);
    waits.retain(|_, witnesses| witnesses.iter().any(is_lost));
    if waits.is_empty() {
        ensure!(!is_last_step, Refusal(describe_witness_waits(overview).unwrap_or_default()));
        return Ok(false);
    }
    let (shards, timeout) =
        (Vec::from_iter(waits.into_keys()), options.timeout.max(DEFAULT_TIMEOUT));
    let resume = async |&shard| {
        let survey = overview.survey_shard(shard);
        resume_without_lost_nodes(&context.client, &survey, lost_nodes, timeout).await
    };
    collect_results(join_all(shards.iter().map(resume)).await)?;
    print_resumed_shards(context, &shards, is_last_step)?;
    Ok(is_last_step)
}

/// Resumes the shards whose intact majority waits for unreached nodes. With `is_last_step`, that is
/// the command's result.
async fn resume_waiting_shards(
    session: &KeySession,
    options: &ClientOptions,
    waiting: &[ShardSurvey<'_>],
    declared_nodes: &[NodeId],
    is_last_step: bool,
) -> anyhow::Result<()> {
    let (context, timeout) = (&session.context, options.timeout.max(DEFAULT_TIMEOUT));
    let resume =
        |survey| resume_without_lost_nodes(&context.client, survey, declared_nodes, timeout);
    collect_results(join_all(waiting.iter().map(resume)).await)?;
    let shards = Vec::from_iter(waiting.iter().map(|survey| survey.shard));
    print_resumed_shards(context, &shards, is_last_step)
}

fn print_resumed_shards(
    context: &Context,
    shards: &[ShardId],
    is_last_step: bool,
) -> anyhow::Result<()> {
    let describe = || format!("resumed shards {shards:?} without the lost nodes; none was rewound");
    if is_last_step {
        context.print_result(&json!({"resumed_shards": shards, "recovered": []}), describe)?;
    } else if !shards.is_empty() {
        eprintln!("{}", describe());
    }
    Ok(())
}

/// An unreached node may hold commits that a rolled-back survivor lacks, so the operator must name it.
fn check_lost_nodes(survey: &ShardSurvey, lost_nodes: &[NodeId]) -> Result<(), Refusal> {
    match survey.unreached_nodes.iter().find(|node| !lost_nodes.contains(node)) {
        Some(node) => Err(Refusal(format!(
            "shard {} is waiting for node {node} to verify its other replicas. Start node {node}, \
             even with an empty disk, or add it to --lost-nodes if it will not return.",
            survey.shard
        ))),
        None => Ok(()),
    }
}

/// Only a witness exposes old copies, so one that cannot report what it has heard proves nothing.
fn check_witnesses(
    overview: &Overview,
    shard: ShardId,
    lost_nodes: &[NodeId],
) -> Result<(), Refusal> {
    for witness in list_witnesses(shard, overview.leaders.len() as u32) {
        let mut nodes = Vec::from_iter(list_nodes_without_state(overview, witness));
        nodes.retain(|node| !lost_nodes.contains(node));
        if !nodes.is_empty() {
            return Err(Refusal(format!(
                "only its witness, shard {witness}, can tell whether the copies of shard {shard} are \
                 old. Start nodes {nodes:?} with their complete state of shard {witness}, or add them \
                 to --lost-nodes if that will not return."
            )));
        }
    }
    Ok(())
}

/// Returns the nodes that may have stored a later height than the replicas of `witness` report.
/// Without a working majority, that is any node that is unreached or has lost part of its state.
fn list_nodes_without_state(overview: &Overview, witness: ShardId) -> BTreeSet<NodeId> {
    use ShardCondition::{Moved, Open, Reconciling};
    let survey = overview.survey_shard(witness);
    if matches!(survey.get_condition(), Open { .. } | Reconciling { .. } | Moved)
        && !survey.is_condition_transient()
    {
        return BTreeSet::new();
    }
    let is_complete = |replica: &ReplicaStatus| {
        let phase = replica.summary.map(|it| it.recovery.phase);
        replica.log_end.is_some_and(|end| end.condition < LogCondition::Incomplete)
            && phase.is_some_and(|it| !matches!(it, RecoveryPhase::Rewound { .. }))
    };
    let voter_ids = survey.replicas.iter().flat_map(|(_, replica)| &replica.voter_ids);
    let mut nodes = BTreeSet::from_iter(voter_ids.map(|&id| get_replica_node(id)));
    nodes.extend(overview.map.get_replica_nodes(witness).iter().chain(&survey.unreached_nodes));
    nodes.retain(|&node| !survey.replicas.iter().any(|&(id, it)| id == node && is_complete(it)));
    nodes
}

fn plan_resumptions<'a>(
    session: &KeySession,
    surveys: Vec<ShardSurvey<'a>>,
    selection: &ShardSelection,
) -> anyhow::Result<Vec<Step<'a>>> {
    let mut steps = Vec::new();
    for survey in surveys {
        let is_lossless = match survey.get_condition() {
            ShardCondition::Electing | ShardCondition::Restarting if selection.all => continue,
            ShardCondition::Moved => session.unknown_nodes.is_empty(),
            condition => matches!(condition, ShardCondition::Reconciling { .. }),
        };
        ensure!(
            is_lossless,
            Refusal(format!(
                "shard {} resumes without loss only if all its replicas answer, most of them are \
                 copies, and none is incomplete:\n{}Start the missing nodes, or see what `bursa \
                 cluster recover-shard` would do.",
                survey.shard,
                describe_survey(&session.unknown_nodes, &survey, None)
            ))
        );
        if survey.get_condition() == ShardCondition::Moved {
            check_witnesses(&session.overview, survey.shard, &selection.key.lost_nodes)?;
        }
        steps.push(plan_step(&session.unknown_nodes, survey, None)?);
    }
    Ok(steps)
}

fn select_shards(
    overview: &Overview,
    shard: Option<ShardId>,
) -> anyhow::Result<Vec<ShardSurvey<'_>>> {
    let shard_count = overview.leaders.len() as ShardId;
    if let Some(shard) = shard {
        ensure!(shard < shard_count, "shard {shard} does not exist: there are {shard_count}");
        return Ok(vec![overview.survey_shard(shard)]);
    }
    let mut surveys = Vec::from_iter((0..shard_count).map(|shard| overview.survey_shard(shard)));
    for survey in surveys.iter().filter(|survey| survey.is_condition_transient()) {
        if let ShardCondition::Open { leader } = survey.get_condition() {
            eprintln!(
                "skipping shard {}: a replica still names node {leader} as its leader, although the \
                 command reached no majority that does",
                survey.shard
            );
        }
    }
    surveys.retain(|survey| !matches!(survey.get_condition(), ShardCondition::Open { .. }));
    ensure!(!surveys.is_empty(), Refusal("every shard has a leader, and none is rewound".into()));
    Ok(surveys)
}

fn plan_step<'a>(
    unknown_nodes: &Range<NodeId>,
    survey: ShardSurvey<'a>,
    chosen_node: Option<NodeId>,
) -> Result<Step<'a>, Refusal> {
    let (shard, command) = (survey.shard, survey.plan_recovery(chosen_node, rand::random()));
    let reason = match (survey.get_condition(), command) {
        (ShardCondition::Open { leader }, _) => {
            format!("node {leader} leads shard {shard}, which is open")
        }
        (ShardCondition::Reconciling { leader }, _) => {
            return Ok(Step { survey, node: leader, command: None });
        }
        // Also with `chosen_node`: a working shard has no leader during each leadership transfer.
        (ShardCondition::Electing, _) => format!(
            "several replicas of shard {shard} can vote and may yet elect a leader. If they \
             cannot, stop the nodes of all but the first, run `bursa cluster recover-shard \
             {shard}`, and start them again. Do not use --all while they are stopped: it would \
             also rewind the shards that need them for a majority"
        ),
        (ShardCondition::Restarting, _) => format!(
            "the replicas of shard {shard} are still repairing their logs or verifying their \
             disks, and may then elect a leader. If that does not end, check the network between \
             their nodes"
        ),
        // A recovery would omit the commits that its replica cannot show to be on a majority.
        _ if survey.awaits_unreached_nodes() => format!(
            "a majority of the replicas of shard {shard} is intact, so it needs no recovery. Start \
             the other nodes, or run `bursa cluster resume-shard {shard}` with --lost-nodes. If \
             those replicas were restored from disk images, restart their nodes with --recover first"
        ),
        _ if chosen_node.is_none() && survey.has_conflicting_epochs() => format!(
            "the replicas of shard {shard} hold the histories of different recoveries. Choose one \
             with --node; the others are retained"
        ),
        (_, Some(command)) => {
            return Ok(Step { survey, node: command.node, command: Some(command) });
        }
        (_, None) => match chosen_node {
            Some(node) => format!(
                "found no state of shard {shard} on node {node}. Recover each shard by its number, \
                 with a --node that holds it"
            ),
            None => format!(
                "found no state of shard {shard} on any reachable node. Start a node that has its \
                 disk, or restore a backup with `bursa restore`"
            ),
        },
    };
    Err(Refusal(format!("{reason}:\n{}", describe_survey(unknown_nodes, &survey, None).trim_end())))
}

async fn run_steps(
    session: &KeySession,
    options: &ClientOptions,
    steps: Vec<Step<'_>>,
) -> anyhow::Result<Exit> {
    if steps.is_empty() {
        return Ok(Exit::Done);
    }
    let run_step = async |Step { survey: ShardSurvey { shard, .. }, node, command }| match command {
        Some(command) => run_command(&session.context.client, command).await,
        None => Ok(RecoveredShard { shard, node, end: None, is_lossless: false }),
    };
    let results = join_all(steps.into_iter().map(run_step)).await;
    if let Some(config_path) = &session.config_path {
        results.iter().flatten().for_each(|shard| trust_survivor(config_path, shard.node));
    }
    if results.iter().any(Result::is_err) {
        for RecoveredShard { shard, node, .. } in results.iter().flatten() {
            eprintln!("recovered shard {shard} from node {node}");
        }
    }
    report_recoveries(&session.context, collect_results(results)?, options.timeout).await
}

/// Nothing is reverted after a failure. A repetition surveys anew, and fences with a higher epoch.
async fn run_command(client: &Client, command: RecoveryCommand) -> anyhow::Result<RecoveredShard> {
    let RecoveryCommand { shard, node, .. } = command;
    let fences = command.list_fence_requests().into_iter();
    let results = join_all(fences.map(|(node, request)| client.request_node(node, request))).await;
    for ((other_node, _), result) in command.fences.iter().zip(&results) {
        if result.is_err() && *other_node != node {
            eprintln!(
                "node {other_node} has not fenced its replica of shard {shard}. If a repetition \
                 fails there too, stop that node and add it to --lost-nodes."
            );
        }
    }
    check_fence_results(shard, results)?;
    match client.request_node(node, command.create_recovery_request()).await {
        Ok(Response::ShardRecovered(end)) => Ok(RecoveredShard {
            shard,
            node,
            end: Some(end),
            is_lossless: command.plan.is_lossless,
        }),
        Ok(_) => bail!("node {node} sent no recovery report for shard {shard}"),
        Err(error) => Err(anyhow::Error::new(error).context(UnfinishedRecovery(shard))),
    }
}

/// The failure is a [`Refusal`] only if every replica has refused, so that nothing has changed.
fn check_fence_results(
    shard: ShardId,
    results: Vec<Result<Response, ClientError>>,
) -> anyhow::Result<()> {
    let is_refused = |result: &Result<_, _>| {
        matches!(result, Err(ClientError::Request(RequestError::Invalid(_))))
    };
    let is_unchanged = results.iter().all(is_refused);
    match results.into_iter().find_map(Result::err) {
        None => Ok(()),
        Some(ClientError::Request(RequestError::Invalid(reason))) if is_unchanged => {
            Err(Refusal(reason).into())
        }
        Some(error) => Err(anyhow::Error::new(error).context(UnfinishedRecovery(shard))),
    }
}

/// Returns the error with the highest exit code, and prints the others. A refusal must not hide
/// that the outcome of another shard is unknown.
fn collect_results<T>(results: Vec<anyhow::Result<T>>) -> anyhow::Result<Vec<T>> {
    let (mut values, mut errors) = (Vec::new(), Vec::new());
    for result in results {
        match result {
            Ok(value) => values.push(value),
            Err(error) => errors.push(error),
        }
    }
    errors.sort_by_key(|error| (!error.is::<Refusal>()).then(|| Exit::from_error(error)));
    let Some(worst_error) = errors.pop() else { return Ok(values) };
    for error in errors {
        eprintln!("{}: {error:#}", if error.is::<Refusal>() { "refused" } else { "error" });
    }
    Err(worst_error)
}

/// `node` has a shard's only replica, and clients refuse its certificate if it is in `removed_nodes`.
fn trust_survivor(config_path: &Path, node: NodeId) {
    let path = config_path.display();
    match clear_node_removal(config_path, node) {
        Ok(false) => {}
        Ok(true) => eprintln!(
            "node {node} is a member again, so it was deleted from removed_nodes in {path}. Do the \
             same for your other clients."
        ),
        Err(error) => {
            eprintln!("warning: if removed_nodes in {path} lists {node}, delete it: {error:#}")
        }
    }
}

fn describe_survey(
    unknown_nodes: &Range<NodeId>,
    survey: &ShardSurvey,
    chosen_node: Option<NodeId>,
) -> String {
    let (shard, mut text) = (survey.shard, String::new());
    for &(node, replica) in &survey.replicas {
        let marker = if chosen_node == Some(node) { '*' } else { ' ' };
        let _ =
            writeln!(text, "{marker} shard {shard} on node {node}: {}", describe_replica(replica));
    }
    for node in &survey.unreached_nodes {
        let _ = writeln!(
            text,
            "  not reached: node {node}, whose replica of shard {shard} may be newer"
        );
    }
    for node in unknown_nodes.clone() {
        let _ = writeln!(
            text,
            "  not reached: node {node}, which was added later and may hold shard {shard}"
        );
    }
    text
}

fn describe_replica(replica: &ReplicaStatus) -> String {
    match (replica.log_end, replica.leader) {
        (Some(end), _) => format!(
            "log index {}, {} events, last written {}, {}, epoch {}{}",
            end.last_entry.index,
            end.state.event_count,
            format_time(end.state.last_entry.unix_ms),
            match end.condition {
                _ if end.is_recovery_pending => "with a pending recovery",
                LogCondition::Intact => "intact",
                LogCondition::Copied => "a copy",
                LogCondition::Incomplete => "incomplete",
                LogCondition::Diverged => "diverged",
            },
            get_recovery_epoch(end.last_entry.term),
            if replica.fence_epoch.is_some() { ", fenced" } else { "" }
        ),
        (None, Some(leader)) => format!("{} events, led by node {leader}", replica.event_count),
        (None, None) => "no usable state".into(),
    }
}

/// Pairs resume by themselves, so this only waits.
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

#[cfg(test)]
mod tests {
    use bursa_protocol::{
        ClusterMap, HistoryPoint, LedgerConfig, LogEnd, LogPosition, NodeStatus, Role, Stamp,
    };

    use super::*;

    fn create_map() -> ClusterMap {
        ClusterMap {
            placement: vec![vec![0, 1, 2]],
            ..ClusterMap::new(
                Default::default(),
                LedgerConfig {
                    shard_count: 1,
                    account_count: 0,
                    initial_balance: 0,
                    block_interval_ms: 100,
                    receipt_quota: 128,
                    round_trip_limit_blocks: 2,
                    fee_ceiling: 0,
                },
            )
        }
    }

    fn create_leaderless_status(node: NodeId, role: Role) -> NodeStatus {
        let last_entry = LogPosition { term: 1, index: 10 };
        let log_end = LogEnd {
            replica_id: node.into(),
            last_entry,
            last_commit: last_entry,
            state: HistoryPoint { last_entry: Stamp::default(), event_count: 0 },
            condition: LogCondition::Intact,
            vote_floor: Some(last_entry),
            is_recovery_pending: false,
        };
        let (log_end, voter_ids) = (Some(log_end), vec![0, 1, 2]);
        let replica = ReplicaStatus { role, term: 2, log_end, voter_ids, ..Default::default() };
        NodeStatus { node, replicas: vec![replica], ..Default::default() }
    }

    fn create_refusal() -> Result<Response, ClientError> {
        Err(RequestError::Invalid("node 1 leads it".into()).into())
    }

    #[test]
    fn a_failed_fence_is_a_refusal_only_if_no_replica_may_have_changed() {
        let error = check_fence_results(0, vec![create_refusal(), create_refusal()]).unwrap_err();
        assert!(error.is::<Refusal>());
        let write_error = RequestError::Unavailable("node 2 cannot write its state".into());
        for other_result in [Ok(Response::ShardFenced), Err(write_error.into())] {
            let error = check_fence_results(0, vec![create_refusal(), other_result]).unwrap_err();
            assert_eq!(Exit::from_error(&error), Exit::Unknown);
        }
        check_fence_results(0, vec![Ok(Response::ShardFenced)]).unwrap();
    }

    #[test]
    fn a_refusal_does_not_hide_an_unknown_outcome() {
        for refused_shard in 0..2 {
            let create_result = |shard| {
                let result = match shard == refused_shard {
                    true => create_refusal(),
                    false => Err(ClientError::Protocol("the response is truncated".into())),
                };
                check_fence_results(shard, vec![result])
            };
            let error = collect_results([0, 1].map(create_result).into()).unwrap_err();
            assert_eq!(Exit::from_error(&error), Exit::Unknown, "refused_shard is {refused_shard}");
        }
    }

    #[test]
    fn only_the_operator_chooses_between_two_epochs() {
        const EPOCH: u64 = 5;
        let mut statuses = [1, 2].map(|node| create_leaderless_status(node, Role::Diverged));
        let end = statuses[1].replicas[0].log_end.as_mut().unwrap();
        end.last_entry.term = bursa_protocol::get_first_term(EPOCH);
        let plan_node = |statuses: &[NodeStatus], chosen_node| {
            let survey = ShardSurvey::new(&create_map(), 0, statuses);
            plan_step(&(0..0), survey, chosen_node).map(|step| step.node)
        };
        assert!(plan_node(&statuses, None).unwrap_err().0.contains("--node"));
        assert_eq!(plan_node(&statuses, Some(1)).unwrap(), 1);
        // The recovery that fenced node 1 has made that choice.
        statuses[0].replicas[0].fence_epoch = Some(EPOCH);
        assert_eq!(plan_node(&statuses, None).unwrap(), 2);
    }

    #[test]
    fn a_recovery_from_a_chosen_node_is_refused_during_a_leadership_transfer() {
        let map = create_map();
        let statuses = [
            create_leaderless_status(1, Role::Follower),
            create_leaderless_status(2, Role::Candidate),
        ];
        let get_refusal = |statuses: &[NodeStatus], chosen_node| {
            plan_step(&(0..0), ShardSurvey::new(&map, 0, statuses), chosen_node).err()
        };
        for chosen_node in [None, Some(1), Some(2)] {
            let refusal = get_refusal(&statuses, chosen_node);
            let is_refused = refusal.is_some_and(|it| it.0.contains("may yet elect a leader"));
            assert!(is_refused, "chosen_node is {chosen_node:?}");
        }
        // The remedy that the refusal names: node 2 is stopped.
        assert!(get_refusal(&statuses[..1], Some(1)).is_none());
    }

    #[test]
    fn the_refusal_during_an_election_limits_the_next_recovery_to_its_shard() {
        let statuses = [1, 2].map(|node| create_leaderless_status(node, Role::Candidate));
        let survey = ShardSurvey::new(&create_map(), 0, &statuses);
        let Err(Refusal(text)) = plan_step(&(0..0), survey, None) else {
            panic!("plan_step accepted an electing shard");
        };
        assert!(text.contains("`bursa cluster recover-shard 0`"), "{text}");
        assert!(text.contains("Do not use --all"), "{text}");
    }
}
