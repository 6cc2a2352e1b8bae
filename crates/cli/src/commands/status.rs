use std::time::{Duration, Instant};

use bursa_protocol::{REPLICA_COUNT, ShardHealth, ShardId};
use serde_json::{Value, json};

use super::history_status::{create_history_json, list_history_fields, list_history_notes};
use crate::context::{ClientOptions, Context, parse_duration};
use crate::exit::Exit;
use crate::overview::{NodeOverview, Overview, ShardLeader, format_mebibytes};
use crate::table::{format_fields, format_table};

/// Longer tables are cut off unless `--all` is given.
const ROW_COUNT_MAX: usize = 16;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if a shard has no leader or a pair is halted.")]
pub struct Arguments {
    /// List every node and shard. By default, large clusters list those that need attention
    #[arg(long)]
    all: bool,
    /// Wait up to this long for a healthy cluster, and exit with 1 if it is not
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let (context, overview) =
        poll_overview(&arguments.client, arguments.wait.unwrap_or_default()).await?;
    let json = json!({
        "cluster_id": overview.map.cluster_id,
        "map_version": overview.map.version,
        "health": overview.get_health_name(),
        "archive": overview.map.archive,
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
    let is_ok =
        if arguments.wait.is_some() { overview.is_healthy() } else { overview.is_available() };
    Ok(Exit::from_check(is_ok))
}

/// Returns the first healthy overview, or the last result once `timeout` has passed.
async fn poll_overview(
    options: &ClientOptions,
    timeout: Duration,
) -> anyhow::Result<(Context, Overview)> {
    let started_at = Instant::now();
    loop {
        let is_last_poll = started_at.elapsed() >= timeout;
        match options.connect().await {
            Ok(context) => {
                let overview = Overview::fetch(&context.client).await?;
                if is_last_poll || overview.is_healthy() {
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

fn create_node_json(node: &NodeOverview) -> Value {
    json!({
        "node": node.id,
        "address": node.get_address(),
        "zone": node.info.zone,
        "state": node.get_state_name(),
        "error": node.status.as_ref().err().map(ToString::to_string),
        "replica_count": node.get_replicas().len(),
        "leader_count": node.get_led_replicas().count(),
        "process": node.status.as_ref().ok().map(|status| status.process),
        "history": node.status.as_ref().ok().map(create_history_json),
    })
}

/// Explains what the tables cannot.
fn list_notes(overview: &Overview) -> Vec<String> {
    let shards = (0..).zip(&overview.health.shards);
    let diverged = shards.filter(|(_, health)| **health == ShardHealth::Diverged);
    let mut notes = Vec::from_iter(diverged.map(|(shard, _): (ShardId, _)| {
        format!(
            "Shard {shard} has stopped: its replicas hold conflicting commits, as after a restored disk \
             image. Choose the one to continue from with `bursa cluster recover-shard {shard}`."
        )
    }));
    notes.extend(list_history_notes(overview));
    let closures = overview
        .get_shards()
        .filter_map(|(shard, leader)| leader?.summary.recovery.phase.describe_closure(shard));
    notes.extend(closures.map(|closure| format!("Closed: {closure}.")));
    if overview.nodes.len() < REPLICA_COUNT {
        notes.push(format!(
            "With fewer than {REPLICA_COUNT} nodes, the cluster survives no node's failure."
        ));
    }
    notes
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
        "account_count": summary.account_count,
        "backlog": summary.backlog,
        "backlog_peak": leader.get_backlog_peak(),
        "congested": congestion_fee.is_some(),
        "base_fee": summary.base_fee.to_string(),
        "current_fee": congestion_fee.unwrap_or(0).to_string(),
        "outbox_receipts": summary.outbox_receipts,
        "halted_pair_count": summary.halted_pair_count,
        "replicas": replica.members,
    })
}

fn format_summary(overview: &Overview) -> String {
    let (node_count, shard_count) = (overview.nodes.len(), overview.leaders.len());
    let transfer_count = overview.sum_summaries(|shard| shard.local_count + shard.debit_count);
    let [disk_left, archive, scrub] = list_history_fields(overview);
    format_fields([
        ("cluster", overview.get_health_name().into()),
        ("nodes", format!("{} of {node_count} ready", overview.get_ready_node_count())),
        ("shards", format!("{} of {shard_count} have a leader", overview.get_led_shard_count())),
        ("congested", format!("{} of {shard_count} shards", overview.get_congested_shard_count())),
        ("accounts", overview.sum_summaries(|shard| shard.account_count).to_string()),
        ("transfers", transfer_count.to_string()),
        ("in flight", overview.sum_summaries(|shard| shard.outbox_receipts).to_string()),
        ("halted pairs", overview.get_halted_pair_count().to_string()),
        disk_left,
        archive,
        scrub,
    ])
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
            let mut cells = ["-"; 7].map(String::from);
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
            leader.get_backlog_peak().to_string(),
            congestion_fee.map_or("-".into(), |fee| context.format_amount(fee)),
            summary.halted_pair_count.to_string(),
        ];
        (
            health != ShardHealth::Healthy
                || congestion_fee.is_some()
                || summary.halted_pair_count > 0,
            cells,
        )
    });
    let header =
        ["shard", "leader", "caught up", "height", "peak backlog", "congestion fee", "halted"];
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
