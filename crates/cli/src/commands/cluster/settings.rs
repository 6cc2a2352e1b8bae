//! `set-receipt-quota` and `set-fee-ceiling`. They change the map, and wait for the shards to follow it.

use std::time::{Duration, Instant};

use anyhow::ensure;
use bursa_protocol::ops::admin::GetSettings;
use bursa_protocol::{ClusterMap, Settings, ShardId};
use futures::future::join_all;
use serde_json::json;

use super::Refusal;
use crate::context::Context;
use crate::exit::Exit;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn change_settings(
    context: &Context,
    change: impl Fn(&mut Settings),
) -> anyhow::Result<Exit> {
    let map = context.client.fetch_map().await?;
    let previous = map.get_settings();
    if let Err(error) = Settings::FIRST_VERSION.require_active(map.cluster_version) {
        return Err(Refusal(error.to_string()).into());
    }
    let update_map = |map: &mut ClusterMap| {
        let mut settings = map.get_settings();
        change(&mut settings);
        map.set_settings(settings);
        Ok(())
    };
    let settings = context.client.update_map(update_map).await?.get_settings();
    let deadline = Instant::now() + context.client.get_timeout();
    let mut pending_shards = Vec::from_iter(0..map.ledger.shard_count);
    while Instant::now() < deadline && !pending_shards.is_empty() {
        tokio::time::sleep(POLL_INTERVAL).await;
        pending_shards = find_pending_shards(context, pending_shards, settings).await;
    }
    if let Some(shard) = pending_shards.first() {
        let current = context.client.fetch_map().await?.get_settings();
        ensure!(current == settings, "another command has since set {current:?}");
        eprintln!(
            "the change is committed, but not yet in force on {} shards, such as shard {shard}. A \
             shard needs a leader, and a lower quota also needs its sources to return their windows. \
             It continues by itself. Repeat the command to wait for it",
            pending_shards.len()
        );
        return Ok(Exit::Unknown);
    }
    let json = json!({
        "receipt_quota": settings.receipt_quota,
        "fee_ceiling": settings.fee_ceiling.to_string(),
        "previous_receipt_quota": previous.receipt_quota,
        "previous_fee_ceiling": previous.fee_ceiling.to_string(),
    });
    context.print_result(&json, || {
        format!(
            "every shard credits up to {} receipts per block, and charges a fee of at most {}",
            settings.receipt_quota,
            context.format_amount(settings.fee_ceiling)
        )
    })?;
    Ok(Exit::Done)
}

async fn find_pending_shards(
    context: &Context,
    shards: Vec<ShardId>,
    settings: Settings,
) -> Vec<ShardId> {
    let check_shard = async |shard| {
        let result = context.client.call(shard, GetSettings {}).await;
        (result.ok() != Some(settings.into())).then_some(shard)
    };
    join_all(shards.into_iter().map(check_shard)).await.into_iter().flatten().collect()
}
