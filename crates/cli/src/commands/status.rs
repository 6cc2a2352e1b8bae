use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bursa_protocol::{
    HealthVerdict, IdIndexState, NodeFault, NodeStatus, ReplicaCount, Role, ShardCondition,
    ShardHealth, ShardId, ShardSurvey,
};
use serde_json::{Value, json};

use super::history_status::{create_history_json, list_history_fields, list_history_notes};
use crate::context::{ClientOptions, Context, format_time, parse_duration};
use crate::exit::Exit;
use crate::overview::{NodeOverview, Overview, ShardLeader, format_mebibytes};
use crate::table::{format_fields, format_table};

/// Longer tables are cut off unless `--all` is given.
const ROW_COUNT_MAX: usize = 16;

const LIST_LENGTH_MAX: usize = 6;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 1 if the cluster is unavailable: a shard has no leader or refuses transfers."
)]
pub struct Arguments {
    /// List every node and shard. By default, large clusters list those that need attention
    #[arg(long)]
    all: bool,
    /// Wait up to this long for `healthy` or `no_redundancy`, and otherwise exit with 1
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let (context, overview) = match arguments.wait {
        Some(timeout) => poll_overview(&arguments.client, timeout).await?,
        None => fetch_after_elections(&arguments.client).await?,
    };
    let json = json!({
        "cluster_id": overview.map.cluster_id,
        "map_version": overview.map.version,
        "cluster_version": overview.map.cluster_version,
        "target_cluster_version": overview.map.target_cluster_version,
        "health": overview.health.verdict,
        "survives_zone_failure": overview.health.critical_zones.as_ref().map(BTreeMap::is_empty),
        "replica_count": overview.map.get_replica_count(),
        "leader_zone": overview.map.get_leader_zone(),
        "has_copysets": overview.map.has_copysets(),
        "critical_zones": overview.health.critical_zones,
        "archive": overview.map.archive,
        "last_backup_time": overview.map.last_backup_unix_ms.map(format_time),
        "notes": list_notes(&overview),
        "nodes": Vec::from_iter(overview.nodes.iter().map(create_node_json)),
        "shards": Vec::from_iter(overview.get_shards().map(|shard| create_shard_json(&overview, shard))),
    });
    let row_limit = if arguments.all { usize::MAX } else { ROW_COUNT_MAX };
    context.print_result(&json, || {
        let nodes = format_nodes(&overview, row_limit);
        let tables =
            [format_summary(&overview), nodes, format_shards(&context, &overview, row_limit)];
        let notes = list_notes(&overview).into_iter().map(|note| note + "\n");
        Vec::from_iter(tables.into_iter().chain(notes)).join("\n")
    })?;
    let is_ok = match arguments.wait {
        Some(_) => overview.health.is_complete(),
        None => overview.health.verdict != HealthVerdict::Unavailable,
    };
    Ok(Exit::from_check(is_ok))
}

/// Returns the first overview of a complete cluster, or the last result once `timeout` has passed.
async fn poll_overview(
    options: &ClientOptions,
    timeout: Duration,
) -> anyhow::Result<(Context, Overview)> {
    let started_at = Instant::now();
    loop {
        let is_last_poll = started_at.elapsed() >= timeout;
        match options.connect_within(Duration::ZERO).await {
            Ok(context) => {
                let overview = Overview::fetch(&context.client).await?;
                if is_last_poll || overview.health.is_complete() {
                    return Ok((context, overview));
                }
            }
            Err(error) if is_last_poll || Exit::from_error(&error) == Exit::BadInput => {
                return Err(error);
            }
            Err(_) => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A transfer waits for an election or a handover until the client's timeout, so the verdict does too.
async fn fetch_after_elections(options: &ClientOptions) -> anyhow::Result<(Context, Overview)> {
    let context = options.connect().await?;
    let started_at = Instant::now();
    loop {
        let is_last_poll = started_at.elapsed() >= options.timeout;
        let overview = Overview::fetch(&context.client).await?;
        if is_last_poll || !is_changing_leader(&overview) {
            return Ok((context, overview));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Whether no node has claimed to lead a shard that is about to have a leader. The statuses are not
/// of one instant, so they can also miss both leaders of a handover.
fn is_changing_leader(overview: &Overview) -> bool {
    use ShardCondition::{Electing, Open};
    (0..).zip(&overview.health.shards).any(|(shard, &health)| {
        health == ShardHealth::Leaderless
            && matches!(overview.survey_shard(shard).get_condition(), Open { .. } | Electing)
    })
}

fn create_node_json(node: &NodeOverview) -> Value {
    json!({
        "node": node.id,
        "address": node.get_address(),
        "zone": node.info.zone,
        "state": node.get_state_name(),
        "error": node.status.as_ref().err().map(ToString::to_string),
        "supported_versions": node.status.as_ref().ok().map(|status| status.versions.supported),
        "replica_count": node.get_replicas().len(),
        "leader_count": node.get_led_replicas().count(),
        "process": node.status.as_ref().ok().map(|status| status.process),
        "history": node.status.as_ref().ok().map(create_history_json),
    })
}

/// Explains what the tables cannot.
fn list_notes(overview: &Overview) -> Vec<String> {
    let shards = (0..).zip(&overview.health.shards);
    let diverged = shards.filter(|&(shard, health)| {
        *health == ShardHealth::Diverged && !overview.survey_shard(shard).awaits_unreached_nodes()
    });
    let mut notes = Vec::from_iter(diverged.map(|(shard, _): (ShardId, _)| {
        format!(
            "Shard {shard} has stopped: its replicas hold conflicting commits, as after a restored disk \
             image, or a recovery that missed a majority. `bursa cluster recover-shard {shard}` lists \
             them. Choose the one to continue from with --node."
        )
    }));
    notes.extend(list_recovery_notes(overview));
    notes.extend(describe_witness_waits(overview));
    notes.extend(describe_earlier_histories(overview));
    notes.extend(list_history_notes(overview));
    let closures = overview
        .get_shards()
        .filter_map(|(shard, leader)| leader?.summary.recovery.phase.describe_closure(shard));
    notes.extend(closures.map(|closure| format!("Closed: {closure}.")));
    notes.extend(describe_missing_id_indexes(overview));
    notes.extend(describe_lost_id_indexes(overview));
    notes.extend(describe_stalled_disks(overview));
    notes.extend(overview.nodes.iter().flat_map(|node| &node.status).filter_map(describe_fault));
    notes.extend(describe_blocked_links(overview));
    notes.extend(describe_missing_nodes(overview));
    notes.extend(describe_stalled_shards(overview));
    notes.extend(describe_overdue_receipts(overview));
    if overview.health.critical_zones.as_ref().is_some_and(|zones| !zones.is_empty()) {
        notes.push(
            "To survive the failure of a zone, the cluster needs working nodes in 3 zones.".into(),
        );
    }
    if overview.map.placement.iter().any(|nodes| nodes.len() < ReplicaCount::Three.get()) {
        notes.push(
            "With fewer than 3 replicas per shard, the cluster survives no node's failure.".into(),
        );
    }
    notes
}

fn list_recovery_notes(overview: &Overview) -> impl Iterator<Item = String> {
    let shards = (0..).zip(&overview.health.shards);
    // Beside an intact majority, a diverged replica is only one that a recovery has missed.
    let leaderless = shards.filter(|&(shard, health)| match health {
        ShardHealth::Diverged => overview.survey_shard(shard).awaits_unreached_nodes(),
        _ => *health == ShardHealth::Leaderless,
    });
    let surveys = Vec::from_iter(leaderless.map(|(shard, _)| overview.survey_shard(shard)));
    let others = surveys.iter().filter(|survey| !survey.awaits_unreached_nodes());
    let conditions = Vec::from_iter(others.map(|survey| (survey.shard, survey.get_condition())));
    let list_shards = |expected| {
        let shards = conditions.iter().filter(|&&(_, condition)| condition == expected);
        format_list(shards.map(|(shard, _)| format!("shard {shard}")))
    };
    // A resumed shard opens only once every other has answered, so `--all` refuses a part.
    let advice = match list_shards(ShardCondition::Stopped) {
        None => {
            "If you moved them, run `bursa cluster resume-shard --all`, which loses nothing. If they \
             are old copies, stop them, or see `bursa cluster recover-shard --all`."
        }
        Some(_) => {
            "If they are old copies, stop them. Otherwise see to the following shards first: a \
             recovery of all shards also resumes these, and loses nothing that the copies hold."
        }
    };
    let moved = list_shards(ShardCondition::Moved).map(|shards| {
        format!("The replicas of {shards} run on copied files, and wait for you. {advice}")
    });
    let stateless = list_shards(ShardCondition::Stateless).map(|shards| {
        format!(
            "No node that answered has a usable state of {shards}. Start the nodes that still have \
             their disks, or put back the files that their logs name. If there are none, only \
             `bursa restore` brings the ledger back, from a backup."
        )
    });
    let stopped = list_shards(ShardCondition::Stopped).map(|shards| {
        format!(
            "No majority of the replicas of {shards} is up and intact. Start the nodes that still \
             have their disks. If there are none, see `bursa cluster recover-shard --all`."
        )
    });
    let retained =
        overview.get_retained_histories().map(|(node, id)| format!("{id} on node {node}"));
    let retained = format_list(retained).map(|histories| {
        format!(
            "Retained histories may hold confirmed transfers that the ledger lacks: {histories}. \
             List them with `bursa cluster retained show ID`."
        )
    });
    let notes = [moved, stopped, stateless, retained].into_iter().flatten();
    list_verification_notes(&surveys).into_iter().chain(notes)
}

fn list_verification_notes(surveys: &[ShardSurvey]) -> Vec<String> {
    let mut waits = BTreeMap::<_, Vec<_>>::new();
    for survey in surveys {
        survey
            .list_verification_waits()
            .for_each(|it| waits.entry(it).or_default().push(survey.shard));
    }
    let waits = waits.into_iter().take(LIST_LENGTH_MAX).filter_map(|((awaited, node), shards)| {
        let shards = format_list(shards.iter().map(|shard| format!("shard {shard}")))?;
        Some(format!("Stopped, waiting for node {awaited} to verify node {node}: {shards}."))
    });
    let resumable = surveys.iter().filter(|survey| survey.awaits_unreached_nodes());
    let lost_nodes = BTreeSet::from_iter(resumable.flat_map(|survey| &survey.unreached_nodes));
    let advice = format_list(lost_nodes.iter().map(|node| format!("node {node}"))).map(|nodes| {
        let list = Vec::from_iter(lost_nodes.iter().map(ToString::to_string)).join(",");
        format!(
            "Start {nodes}, even with an empty disk. If that is impossible, run `bursa cluster \
             resume-shard --all --lost-nodes {list}`, which loses nothing unless a running node was \
             restored from a disk image."
        )
    });
    waits.chain(advice).collect()
}

pub fn describe_witness_waits(overview: &Overview) -> Option<String> {
    let waits = overview.get_witness_waits();
    let witnesses = BTreeSet::from_iter(waits.values().flatten());
    Some(format!(
        "Stopped, waiting for the witness of a rebooted majority: {}. Bring back {}. If its nodes \
         will not return, name them in `bursa cluster resume-shard --all --lost-nodes`, which loses \
         nothing unless the waiting shards were restored from disk images.",
        format_list(waits.keys().map(|shard| format!("shard {shard}")))?,
        format_list(witnesses.iter().map(|&&shard| {
            format!("shard {shard} on nodes {:?}", overview.map.get_replica_nodes(shard))
        }))?
    ))
}

fn describe_earlier_histories(overview: &Overview) -> Option<String> {
    let replicas = overview.nodes.iter().flat_map(|node| {
        let replicas = node.get_replicas().iter().filter(|replica| {
            replica.role == Role::Diverged && overview.leaders[replica.shard as usize].is_some()
        });
        replicas.map(|replica| format!("shard {} on node {}", replica.shard, node.id))
    });
    Some(format!(
        "A history from before a recovery waits for its other voters: {}. Start those nodes empty \
         or with --recover, or remove them, or restart the listed node with --recover. If two start \
         with their disks, the shard stops.",
        format_list(replicas)?
    ))
}

fn describe_missing_id_indexes(overview: &Overview) -> Option<String> {
    let replicas = overview.nodes.iter().flat_map(|node| {
        let replicas = node.get_replicas().iter().filter(|replica| replica.is_missing_id_index());
        replicas.map(|replica| format!("shard {} on node {}", replica.shard, node.id))
    });
    Some(format!(
        "The id index of {} is incomplete, and needs the archive or a repair. Such a replica leads \
         only if no other can, and may then answer `unknown` to ids that are not of version 7.",
        format_list(replicas)?
    ))
}

fn describe_lost_id_indexes(overview: &Overview) -> Option<String> {
    let replicas = overview.nodes.iter().flat_map(|node| {
        let replicas = node.get_replicas().iter().filter(|it| it.id_index == IdIndexState::Lost);
        replicas.map(|replica| format!("shard {} on node {}", replica.shard, node.id))
    });
    Some(format!(
        "The id index of {} lacks the segments of an accepted data loss. While such a replica \
         leads, new ids that are not of version 7 stay `unknown`, and payrolls fail. Use version 7 \
         ids for new payments. If a store has those segments, run `bursa cluster repair-archive \
         --all --from URL`.",
        format_list(replicas)?
    ))
}

fn describe_fault(status: &NodeStatus) -> Option<String> {
    let (node, health) = (status.node, status.health);
    let (subject, delay_us) = match health.fault? {
        NodeFault::SlowDisk => ("its WAL writes take", health.sync_delay_us),
        NodeFault::SlowNetwork => {
            ("delay or packet loss on its links adds", health.network_delay_us)
        }
        NodeFault::SlowCpu => ("it waits for a CPU for", health.scheduling_delay_us),
        NodeFault::Isolated => {
            return Some(format!("Node {node} hears none of its peers: check them and its links."));
        }
    };
    Some(format!(
        "Node {node} is much slower than its peers: {subject} {} ms. They lead its shards until it recovers.",
        delay_us / 1000
    ))
}

fn describe_blocked_links(overview: &Overview) -> Option<String> {
    let links = overview.health.blocked_links.iter();
    Some(format!(
        "These nodes share a shard, but cannot reach each other's peer ports: {}.",
        format_list(links.map(|[node, peer]| format!("nodes {node} and {peer}")))?
    ))
}

fn describe_missing_nodes(overview: &Overview) -> Option<String> {
    let map = &overview.map;
    let (replica_count, node_count) =
        (map.get_replica_count_min(), map.list_active_nodes().count());
    (node_count < replica_count).then(|| {
        format!(
            "The replica count is {replica_count}, but only {node_count} nodes are active. Add a \
             node, or run `bursa cluster set-replica-count 3`."
        )
    })
}

fn describe_stalled_disks(overview: &Overview) -> Option<String> {
    let statuses = overview.nodes.iter().flat_map(|node| &node.status);
    let nodes = statuses.filter(|it| it.disk_stalled).map(|it| format!("node {}", it.node));
    Some(format!(
        "Writes hang or keep failing on {}: check the log, the disk and its free inodes.",
        format_list(nodes)?
    ))
}

fn describe_stalled_shards(overview: &Overview) -> Option<String> {
    let shards = (overview.get_shards())
        .filter(|(_, leader)| leader.is_some_and(|leader| leader.replica.is_stalled))
        .map(|(shard, _)| format!("shard {shard}"));
    Some(format!(
        "The leader of {} has applied nothing for 5 s: check its nodes' disks and links.",
        format_list(shards)?
    ))
}

fn describe_overdue_receipts(overview: &Overview) -> Option<String> {
    let sources = (overview.get_shards())
        .filter(|(_, leader)| leader.is_some_and(|leader| leader.summary.has_overdue_receipt()))
        .map(|(shard, _)| format!("shard {shard}"));
    Some(format!(
        "Receipts from {} are overdue: their destination is down, cut off or halted.",
        format_list(sources)?
    ))
}

pub fn describe_zones(critical_zones: &BTreeMap<String, usize>) -> String {
    let losses = critical_zones
        .iter()
        .map(|(zone, shard_count)| format!("losing {zone} stops {shard_count} shard(s)"));
    format_list(losses).unwrap_or_else(|| "any one may fail".into())
}

/// Returns `None` if there are no `items`.
fn format_list(mut items: impl Iterator<Item = String>) -> Option<String> {
    let list = Vec::from_iter(items.by_ref().take(LIST_LENGTH_MAX)).join(", ");
    match items.count() {
        0 => Some(list).filter(|list| !list.is_empty()),
        hidden_count => Some(format!("{list} and {hidden_count} more")),
    }
}

fn create_shard_json(
    overview: &Overview,
    (shard, leader): (ShardId, Option<&ShardLeader>),
) -> Value {
    let health = overview.health.shards[shard as usize];
    let congestion_fee = overview.congestion_fees[shard as usize];
    let Some(leader @ ShardLeader { node, summary, replica }) = leader else {
        return json!({"shard": shard, "health": health, "leader": null});
    };
    json!({
        "shard": shard,
        "health": health,
        "leader": node,
        "state": summary.recovery.phase.get_name(),
        "height": summary.height,
        "cluster_version": summary.cluster_version,
        "account_count": summary.account_count,
        "backlog": summary.backlog,
        "backlog_peak": leader.get_backlog_peak(),
        "congested": congestion_fee.is_some(),
        "base_fee": summary.base_fee.to_string(),
        "current_fee": congestion_fee.unwrap_or(0).to_string(),
        "queueing_delay_ms": leader.get_admission().queueing_delay_us as f64 / 1e3,
        "shedding": leader.get_admission().is_shedding,
        "shed_count": leader.get_admission().shed_count,
        "outbox_receipts": summary.outbox_receipts,
        "halted_pair_count": summary.halted_pair_count,
        "replicas": replica.members,
    })
}

fn format_summary(overview: &Overview) -> String {
    let (node_count, shard_count) = (overview.nodes.len(), overview.leaders.len());
    let transfer_count = overview.sum_summaries(|shard| shard.local_count + shard.debit_count);
    let [disk_left, archive, last_backup, scrub] = list_history_fields(overview);
    format_fields([
        ("cluster", overview.health.verdict.get_name().into()),
        ("version", describe_versions(overview)),
        ("nodes", format!("{} of {node_count} ready", overview.get_ready_node_count())),
        ("shards", format!("{} of {shard_count} have a leader", overview.get_led_shard_count())),
        ("replicas", describe_replicas(overview)),
        ("zones", overview.health.critical_zones.as_ref().map_or("none".into(), describe_zones)),
        ("congested", format!("{} of {shard_count} shards", overview.get_congested_shard_count())),
        (
            "overloaded",
            format!("{} of {shard_count} shards", overview.get_overloaded_shard_count()),
        ),
        ("accounts", overview.sum_summaries(|shard| shard.account_count).to_string()),
        ("transfers", transfer_count.to_string()),
        ("in flight", overview.sum_summaries(|shard| shard.outbox_receipts).to_string()),
        ("halted pairs", overview.get_halted_pair_count().to_string()),
        disk_left,
        archive,
        last_backup,
        scrub,
    ])
}

fn describe_replicas(overview: &Overview) -> String {
    let map = &overview.map;
    let count = map.get_replica_count().get().min(map.get_members().count());
    let count = count.max(map.get_replica_count_min());
    let mut text = format!("{count} per shard");
    let pending_count = map.placement.iter().filter(|nodes| nodes.len() != count).count();
    if pending_count > 0 {
        text += &format!(" (changing on {pending_count} shards)");
    }
    if let Some(zone) = map.get_leader_zone() {
        let nodes = overview.nodes.iter().filter(|node| node.info.zone.as_ref() == Some(&zone));
        let leader_count = nodes.flat_map(NodeOverview::get_led_replicas).count();
        text += &format!(", with {leader_count} leaders in the leader zone {zone}");
    }
    text
}

fn describe_versions(overview: &Overview) -> String {
    let (active, target) = (overview.map.cluster_version, overview.map.target_cluster_version);
    let mut nodes_by_range = BTreeMap::<_, Vec<_>>::new();
    for status in overview.nodes.iter().flat_map(|node| &node.status) {
        nodes_by_range.entry(status.versions.supported.to_string()).or_default().push(status.node);
    }
    let ranges = nodes_by_range.iter().map(|(range, nodes)| {
        let nodes = format_list(nodes.iter().map(|node| format!("node {node}")));
        match nodes.filter(|_| nodes_by_range.len() > 1) {
            Some(nodes) => format!("{range} on {nodes}"),
            None => range.clone(),
        }
    });
    let progress = if target > active { format!(", finalizing {target}") } else { String::new() };
    format!("{active}{progress} (the binaries support {})", Vec::from_iter(ranges).join("; "))
}

fn format_nodes(overview: &Overview, row_limit: usize) -> String {
    let rows = overview.nodes.iter().map(|node| {
        let process = node.status.as_ref().map(|status| status.process).ok();
        let cells = [
            node.id.to_string(),
            node.get_address(),
            node.get_state_name().into(),
            node.get_led_replicas().count().to_string(),
            node.get_replicas().len().to_string(),
            process.map_or("-".into(), |process| format_mebibytes(process.rss_bytes)),
            process.map_or("-".into(), |process| format_mebibytes(process.disk_bytes)),
        ];
        (!node.is_ready(), cells)
    });
    let header = ["node", "address", "state", "leaders", "replicas", "memory", "disk"];
    format_limited_table(header, rows.collect(), row_limit)
}

fn format_shards(context: &Context, overview: &Overview, row_limit: usize) -> String {
    let rows = overview.get_shards().map(|(shard, leader)| {
        let health = overview.health.shards[shard as usize];
        let Some(leader @ ShardLeader { summary, .. }) = leader else {
            let mut cells = ["-"; 9].map(String::from);
            let state = if health == ShardHealth::Diverged { "diverged" } else { "none" };
            (cells[0], cells[1]) = (shard.to_string(), state.into());
            return (true, cells);
        };
        let congestion_fee = overview.congestion_fees[shard as usize];
        let cells = [
            shard.to_string(),
            leader.node.to_string(),
            format!("{}/{}", leader.get_caught_up_count(), leader.replica.members.len()),
            summary.height.to_string(),
            leader.format_queueing_delay(),
            leader.get_admission().shed_count.to_string(),
            leader.get_backlog_peak().to_string(),
            congestion_fee.map_or("-".into(), |fee| {
                bursa_client::format_shard_fee(&context.client.get_assets(), fee)
            }),
            summary.halted_pair_count.to_string(),
        ];
        let is_busy = congestion_fee.is_some() || leader.get_admission().is_shedding;
        (!health.is_complete() || is_busy, cells)
    });
    let header = [
        "shard",
        "leader",
        "caught up",
        "height",
        "peak delay",
        "shed",
        "peak backlog",
        "congestion fee",
        "halted",
    ];
    format_limited_table(header, rows.collect(), row_limit)
}

/// Each row has a flag that says whether it needs attention. Above `row_limit`, only those remain.
fn format_limited_table<const N: usize>(
    header: [&str; N],
    mut rows: Vec<(bool, [String; N])>,
    row_limit: usize,
) -> String {
    let row_count = rows.len();
    rows.retain(|&(needs_attention, _)| needs_attention || row_count <= row_limit);
    rows.truncate(row_limit);
    let note = match row_count - rows.len() {
        0 => String::new(),
        hidden_count => format!("({hidden_count} {}s not listed; use --all)\n", header[0]),
    };
    if rows.is_empty() {
        note
    } else {
        format_table(header, rows.into_iter().map(|row| row.1)) + &note
    }
}
