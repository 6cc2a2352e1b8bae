use std::collections::BTreeMap;

use bursa_client::ClientError;
use bursa_protocol::{ShardId, ShardStatus};
use serde::Serialize;
use serde_json::json;

use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::overview::Overview;
use crate::table::{format_fields, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// The destination shard
    #[arg(long, value_name = "SHARD")]
    to: ShardId,
    /// List empty queues too
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    client: ClientOptions,
}

/// The queue from one source. Only `unacknowledged` is known while the destination is down.
#[derive(Default, Serialize)]
struct Queue {
    source: ShardId,
    unacknowledged: u64,
    backlog: Option<u64>,
    granted_window: Option<u64>,
    next_expected: Option<u64>,
    halted: bool,
}

pub async fn run(Arguments { to, all, client }: Arguments) -> anyhow::Result<Exit> {
    let context = client.connect().await?;
    let (destination, overview) =
        tokio::join!(context.client.get_shard_status(to), Overview::fetch(&context.client));
    let destination = match destination {
        Err(ClientError::Timeout { .. }) => None,
        result => Some(result?),
    };
    let mut queues = collect_queues(to, destination.as_ref(), &overview?);
    queues
        .retain(|queue| all || queue.halted || queue.unacknowledged > 0 || queue.backlog > Some(0));

    let summary = destination.as_ref().map(|status| status.summary);
    let json = json!({
        "shard": to,
        "leader": destination.as_ref().map(|status| status.leader),
        "backlog": summary.map(|summary| summary.backlog),
        "base_fee": summary.map(|summary| summary.base_fee.to_string()),
        "receipt_quota": summary.map(|summary| summary.receipt_quota),
        "delay_bound_blocks": summary.map(|summary| summary.delay_bound_blocks),
        "queues": queues,
    });
    context.print_result(&json, || {
        format_destination(&context, destination.as_ref()) + "\n" + &format_queues(&queues)
    })?;
    Ok(Exit::from_check(destination.is_some()))
}

fn collect_queues(
    to: ShardId,
    destination: Option<&ShardStatus>,
    overview: &Overview,
) -> Vec<Queue> {
    let mut queues = BTreeMap::new();
    for (source, leader) in overview.get_shards().filter(|&(source, _)| source != to) {
        let in_flight = leader.iter().flat_map(|leader| &leader.replica.in_flight);
        let unacknowledged =
            in_flight.filter(|(shard, _)| *shard == to).map(|(_, count)| count).sum();
        queues.insert(source, Queue { source, unacknowledged, ..Queue::default() });
    }
    for pair in destination.iter().flat_map(|status| &status.pairs) {
        if let Some(queue) = queues.get_mut(&pair.peer) {
            queue.backlog = Some(pair.backlog);
            queue.granted_window = Some(pair.granted_window);
            queue.next_expected = Some(pair.next_expected);
            queue.halted = pair.halted;
        }
    }
    queues.into_values().collect()
}

fn format_destination(context: &Context, destination: Option<&ShardStatus>) -> String {
    let Some(ShardStatus { leader, summary, .. }) = destination else {
        return "The destination has no reachable leader.\n".into();
    };
    format_fields([
        ("leader", format!("node {leader}")),
        ("backlog", format!("{} receipts", summary.backlog)),
        ("quota", format!("{} receipts per block", summary.receipt_quota)),
        (
            "base fee",
            bursa_client::format_shard_fee(&context.client.get_assets(), summary.base_fee),
        ),
        ("delay bound", format!("{} blocks", summary.delay_bound_blocks)),
    ])
}

fn format_queues(queues: &[Queue]) -> String {
    if queues.is_empty() {
        return "All queues are empty.".into();
    }
    let format_count = |count: Option<u64>| count.map_or("-".into(), |count| count.to_string());
    let rows = queues.iter().map(|queue| {
        [
            queue.source.to_string(),
            queue.unacknowledged.to_string(),
            format_count(queue.backlog),
            format_count(queue.granted_window),
            format_count(queue.next_expected),
            if queue.halted { "yes" } else { "no" }.into(),
        ]
    });
    format_table(["source", "unacknowledged", "backlog", "window", "credited", "halted"], rows)
}
