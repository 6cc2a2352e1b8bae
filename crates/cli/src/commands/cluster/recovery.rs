//! `recover-shard`, `resume-shard` and `resume-pair`.

use std::fmt::Write;
use std::ops::Range;
use std::path::Path;

use anyhow::{bail, ensure};
use bursa_client::ClientError;
use bursa_protocol::{
    LedgerOperation, LogCondition, NodeId, Operation, RecoveryPlan, ReplicaStatus, Request,
    RequestError, Response, ShardCondition, ShardId, ShardSurvey,
};
use bursa_server::clear_node_removal;
use futures::future::{join_all, try_join_all};
use serde_json::json;

use super::Refusal;
use super::key::{KeyOptions, KeySession};
use super::recovery_report::{RecoveredShard, report_recoveries};
use crate::context::{ClientOptions, Context, format_time};
use crate::exit::{Exit, PendingRecovery};
use crate::overview::Overview;

const LOSS_WARNING: &str = "The shard gets back every transfer that another shard still holds. \
    What else only the other replicas hold leaves the ledger: transfers within the shard, debits that \
    were not credited yet, rejections, freezes, the external ids of new accounts, and for shard 0 new \
    nodes and tokens. If a node can come back with its disk, start it instead.";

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

    fn list_pending_recoveries(&self, overview: &Overview) -> Vec<PendingRecovery> {
        let shards = (0..overview.leaders.len() as ShardId).filter(|&shard| self.contains(shard));
        shards.flat_map(|shard| list_pending_recoveries(&overview.survey_shard(shard))).collect()
    }
}

#[derive(clap::Args)]
pub struct RecoverArguments {
    #[command(flatten)]
    selection: ShardSelection,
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
    /// Wait for the shard's pairs with every other shard
    #[arg(long, conflicts_with = "peer")]
    all: bool,
}

/// What the command does about one shard.
struct Step<'a> {
    survey: ShardSurvey<'a>,
    node: NodeId,
    /// Absent if an earlier command has recovered the shard, which has yet to open.
    plan: Option<RecoveryPlan>,
}

pub async fn recover_shards(
    options: &ClientOptions,
    arguments: RecoverArguments,
) -> anyhow::Result<Exit> {
    let session = arguments.selection.connect(options).await?;
    let pending = arguments.selection.list_pending_recoveries(&session.overview);
    run_steps(&session, options, plan_recoveries(&session, &arguments), pending).await
}

fn plan_recoveries<'a>(
    session: &'a KeySession,
    arguments: &RecoverArguments,
) -> anyhow::Result<Vec<Step<'a>>> {
    let surveys = select_shards(&session.overview, arguments.selection.shard)?;
    let steps =
        surveys.into_iter().map(|survey| plan_step(&session.unknown_nodes, survey, arguments.node));
    let steps = steps.collect::<Result<Vec<_>, _>>()?;
    let text = String::from_iter(
        steps.iter().map(|it| describe_survey(&session.unknown_nodes, &it.survey, Some(it.node))),
    );
    ensure!(
        arguments.accept_data_loss,
        Refusal(format!(
            "recovery needs --accept-data-loss. It would rebuild from the copy marked *:\n\
             {text}{LOSS_WARNING}"
        ))
    );
    eprint!("{text}");
    Ok(steps)
}

pub async fn resume_shards(
    options: &ClientOptions,
    selection: ShardSelection,
) -> anyhow::Result<Exit> {
    let session = selection.connect(options).await?;
    let pending = selection.list_pending_recoveries(&session.overview);
    run_steps(&session, options, plan_resumptions(&session, &selection), pending).await
}

fn plan_resumptions<'a>(
    session: &'a KeySession,
    selection: &ShardSelection,
) -> anyhow::Result<Vec<Step<'a>>> {
    let mut steps = Vec::new();
    for survey in select_shards(&session.overview, selection.shard)? {
        let is_lossless = match survey.get_condition() {
            ShardCondition::Electing if selection.all => continue,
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
        steps.push(plan_step(&session.unknown_nodes, survey, None)?);
    }
    ensure!(!steps.is_empty(), Refusal("no shard waits on copied files".into()));
    Ok(steps)
}

fn list_pending_recoveries(survey: &ShardSurvey) -> Vec<PendingRecovery> {
    let replicas = survey.replicas.iter();
    let pending =
        replicas.filter(|(_, it)| it.log_end.is_some_and(|end| end.is_recovery_pending()));
    pending.map(|&(node, _)| PendingRecovery { shard: survey.shard, node }).collect()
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
    let (shard, plan) = (survey.shard, survey.plan_recovery(chosen_node));
    let reason = match (survey.get_condition(), plan) {
        (ShardCondition::Open { leader }, _) => {
            format!("node {leader} leads shard {shard}, which is open")
        }
        (ShardCondition::Reconciling { leader }, _) => {
            return Ok(Step { survey, node: leader, plan: None });
        }
        // Also with `chosen_node`: a working shard has no leader during each leadership transfer.
        (ShardCondition::Electing, _) => format!(
            "several replicas of shard {shard} can vote and may yet elect a leader. If they \
             cannot, stop the nodes of all but the first, run `bursa cluster recover-shard \
             {shard}`, and start them again. Do not use --all while they are stopped: it would \
             also rewind the shards that need them for a majority"
        ),
        (_, Some((node, plan))) => return Ok(Step { survey, node, plan: Some(plan) }),
        (_, None) => {
            let location =
                chosen_node.map_or("any reachable node".into(), |it| format!("node {it}"));
            format!("found no state of shard {shard} on {location}")
        }
    };
    Err(Refusal(format!("{reason}:\n{}", describe_survey(unknown_nodes, &survey, None).trim_end())))
}

/// Each shard's recovery is one atomic write, so the command can be repeated after any failure.
async fn run_steps(
    session: &KeySession,
    options: &ClientOptions,
    steps: anyhow::Result<Vec<Step<'_>>>,
    pending: Vec<PendingRecovery>,
) -> anyhow::Result<Exit> {
    let (steps, planning_error) = match steps {
        Ok(steps) => (steps, None),
        Err(error) => (Vec::new(), Some(error)),
    };
    let requests = steps.iter().filter(|step| step.plan.is_some());
    let requests = Vec::from_iter(requests.map(|step| (step.survey.shard, step.node)));
    let run_step = |Step { survey: ShardSurvey { shard, .. }, node, plan }| async move {
        let Some(plan) = plan else {
            return Ok(RecoveredShard { shard, node, end: None, is_lossless: false });
        };
        let is_lossless = plan.is_lossless;
        let request = Request::RecoverShard { shard, plan: Box::new(plan) };
        match session.context.client.request_node(node, request).await {
            Ok(Response::ShardRecovered(end)) => {
                Ok(RecoveredShard { shard, node, end: Some(end), is_lossless })
            }
            Ok(_) => bail!("node {node} sent no recovery report for shard {shard}"),
            Err(error) => Err(convert_recovery_error(shard, error)),
        }
    };
    let mut results: Vec<anyhow::Result<_>> = join_all(steps.into_iter().map(run_step)).await;
    let successes = Vec::from_iter(results.iter().flatten().map(|it| (it.shard, it.node)));
    let pending = list_unresolved_recoveries(pending, &requests, &successes);
    results.extend(planning_error.into_iter().chain(pending.into_iter().map(Into::into)).map(Err));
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

/// Returns those of `pending` that may still rewind their shard. `requests` has the shard and node
/// of each request that was sent, and `successes` those of each step that did not fail.
fn list_unresolved_recoveries(
    mut pending: Vec<PendingRecovery>,
    requests: &[(ShardId, NodeId)],
    successes: &[(ShardId, NodeId)],
) -> Vec<PendingRecovery> {
    // A pending recovery gives way only to a later one. A step that sent no request, or that joined
    // another pending recovery, may have reported an earlier one.
    let is_new = |&&request: &&(ShardId, NodeId)| {
        successes.contains(&request) && pending.iter().all(|it| (it.shard, it.node) != request)
    };
    let new_shards = Vec::from_iter(requests.iter().filter(is_new).map(|&(shard, _)| shard));
    // A request to the same node gets the pending recovery's outcome.
    pending
        .retain(|it| !new_shards.contains(&it.shard) && !requests.contains(&(it.shard, it.node)));
    pending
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

fn convert_recovery_error(shard: ShardId, error: ClientError) -> anyhow::Error {
    match error {
        ClientError::Request(RequestError::Invalid(reason)) => Refusal(reason).into(),
        // Its usual exit code, 3, would say here that the shard is recovered.
        ClientError::Request(RequestError::Unavailable(reason)) => {
            Refusal(format!("shard {shard} is unchanged: {reason}; repeat the command")).into()
        }
        error => anyhow::Error::new(error)
            .context(format!("shard {shard} may or may not be recovered; repeat the command")),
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
            "log index {}, {} events, last written {}, {}",
            end.last_entry.index,
            end.state.event_count,
            format_time(end.state.last_entry.unix_ms),
            match end.condition {
                _ if end.is_recovery_pending() => "with a pending recovery",
                LogCondition::Intact => "intact",
                LogCondition::Copied => "a copy",
                LogCondition::Incomplete => "incomplete",
            }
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
            observed_unix_ms: 0,
        };
        let (log_end, voter_ids) = (Some(log_end), vec![0, 1, 2]);
        let replica = ReplicaStatus { role, term: 2, log_end, voter_ids, ..Default::default() };
        NodeStatus { node, replicas: vec![replica], ..Default::default() }
    }

    #[test]
    fn a_recovery_on_a_node_that_is_starting_is_a_refusal() {
        let error = RequestError::Unavailable("the node is starting".into());
        assert!(convert_recovery_error(0, error.into()).is::<Refusal>());
    }

    #[test]
    fn a_refusal_does_not_hide_an_unknown_outcome() {
        for refused_shard in 0..2 {
            let create_result = |shard| {
                let error = match shard == refused_shard {
                    true => RequestError::Invalid("node 1 leads it".into()).into(),
                    false => ClientError::Protocol("the response is truncated".into()),
                };
                Err(convert_recovery_error(shard, error))
            };
            let error = collect_results::<()>([0, 1].map(create_result).into()).unwrap_err();
            assert_eq!(Exit::from_error(&error), Exit::Unknown, "refused_shard is {refused_shard}");
        }
    }

    #[test]
    fn only_a_new_recovery_resolves_the_pending_one_of_another_node() {
        let list_nodes = |nodes: &[NodeId], requests: &[_], successes: &[_]| {
            let pending = nodes.iter().map(|&node| PendingRecovery { shard: 0, node }).collect();
            let unresolved = list_unresolved_recoveries(pending, requests, successes);
            Vec::from_iter(unresolved.iter().map(|it| it.node))
        };
        let step = [(0, 1)];
        assert_eq!(list_nodes(&[2], &[], &step), [2], "the step only waited for its shard");
        assert_eq!(list_nodes(&[1, 2], &step, &step), [2], "the step joined a pending recovery");
        assert_eq!(list_nodes(&[2], &step, &[]), [2], "the step failed");
        assert_eq!(list_nodes(&[2], &[(1, 1)], &[(1, 1)]), [2], "the step had another shard");
        assert!(list_nodes(&[2], &step, &step).is_empty());
        assert!(list_nodes(&[1], &step, &[]).is_empty());
    }

    #[test]
    fn a_refusal_does_not_hide_a_pending_recovery() {
        let mut statuses = [1, 2].map(|node| create_leaderless_status(node, Role::Recovering));
        let end = statuses[1].replicas[0].log_end.as_mut().unwrap();
        end.vote_floor = Some(LogEnd::PENDING_RECOVERY_FLOOR);
        let pending = list_pending_recoveries(&ShardSurvey::new(&create_map(), 0, &statuses));
        let [pending @ PendingRecovery { shard: 0, node: 2 }] =
            <[_; 1]>::try_from(pending).unwrap()
        else {
            panic!("expected the pending recovery of node 2");
        };
        let results = vec![Err(pending.into()), Err(Refusal("shard 0 is open".into()).into())];
        assert_eq!(Exit::from_error(&collect_results::<()>(results).unwrap_err()), Exit::Unknown);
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
