//! `release-payroll`.

use anyhow::ensure;
use bursa_protocol::ShardId;
use futures::future::try_join_all;
use serde_json::json;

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
    let release_shard =
        async |shard| anyhow::Ok(context.client.release_payroll(shard).await?.then_some(shard));
    let released = try_join_all(shards.into_iter().map(release_shard)).await?;
    let released = Vec::from_iter(released.into_iter().flatten());
    Ok(context.print_result(&json!({"released_shards": released}), || match released.len() {
        0 => "No shard needed a release.".into(),
        _ => format!("Released payroll on shards {released:?}. A run now pays every pending row."),
    })?)
}
