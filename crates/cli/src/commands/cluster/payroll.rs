//! `release-payroll`.

use anyhow::ensure;
use bursa_protocol::{CancelledRun, ShardId};
use futures::future::try_join_all;
use serde_json::json;

use crate::cancelled_runs::{create_runs_json, format_runs};
use crate::context::Context;

#[derive(clap::Args)]
pub struct Arguments {
    /// The shards whose payers have repeated their cancels [default: all]
    #[arg(value_name = "SHARD")]
    shards: Vec<ShardId>,
}

pub async fn release_payroll(
    context: &Context,
    Arguments { mut shards }: Arguments,
) -> anyhow::Result<()> {
    let shard_count = context.client.get_shard_count();
    for &shard in &shards {
        ensure!(shard < shard_count, "SHARD is {shard}, but the cluster has {shard_count} shards");
    }
    if shards.is_empty() {
        shards.extend(0..shard_count);
    }
    let release_shard = async |shard| {
        let released = context.client.release_payroll(shard).await?.then_some(shard);
        anyhow::Ok((released, context.client.list_recovery_cancels(shard).await?))
    };
    let (released, cancelled): (Vec<_>, Vec<_>) =
        try_join_all(shards.into_iter().map(release_shard)).await?.into_iter().unzip();
    let (released, cancelled) =
        (Vec::from_iter(released.into_iter().flatten()), cancelled.concat());
    let json =
        json!({"released_shards": released, "cancelled_batches": create_runs_json(&cancelled)});
    Ok(context.print_result(&json, || format_release(&released, &cancelled))?)
}

fn format_release(released: &[ShardId], cancelled: &[CancelledRun]) -> String {
    let summary = match released.len() {
        0 => "No shard needed a release.".into(),
        _ => format!("Released payroll on shards {released:?}. A run now pays every pending row."),
    };
    if cancelled.is_empty() {
        return summary;
    }
    format!(
        "{summary}\nThe recovery has cancelled these payrolls. Tell their payers to commit or run \
         them again.\n{}",
        format_runs(cancelled)
    )
}
