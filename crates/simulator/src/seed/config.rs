//! Draws a small cluster with tiny limits, so that overflow paths run within seconds.

use std::ops::RangeInclusive;
use std::time::Duration;

use bursa_ledger::LeaderOptions;
use bursa_protocol::LedgerConfig;
use bursa_replica::{NodeOptions, Routing, ScrubOptions};
use bursa_storage::{HistoryOptions, WalOptions};
use rand::Rng;
use rand::rngs::StdRng;

use super::pick;
use crate::cluster::ClusterOptions;

pub const DISK_RESERVE_BYTES: u64 = 4 << 20;

pub fn draw_cluster_options(rng: &mut StdRng) -> ClusterOptions {
    let (ledger, node_count) =
        (draw_ledger_config(rng), pick(rng, &[1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 6, 7, 10]));
    let network_latency = draw_latency(rng, &[200, 200, 2_000, 20_000]);
    let job_latency = draw_latency(rng, &[500, 5_000, 30_000]);
    // A replica fetches one segment per round trip and write, and must outpace the load.
    let segment_length_min = (*network_latency.end() + *job_latency.end()).as_millis() as usize;
    ClusterOptions {
        node: draw_node_options(&ledger, segment_length_min, rng),
        network_latency,
        wal_latency: draw_latency(rng, &[200, 2_000, 2_000, 20_000]),
        job_latency,
        local_history_mib: pick(rng, &[None, None, None, Some(0), Some(0), Some(1)]),
        encodes_packets: rng.random_ratio(1, 8),
        ..ClusterOptions::new(ledger, node_count, rng.random())
    }
}

fn draw_ledger_config(rng: &mut StdRng) -> LedgerConfig {
    let shard_count = pick(rng, &[1, 2, 2, 2, 3, 3, 3, 4, 5]);
    LedgerConfig {
        shard_count,
        account_count: u64::from(rng.random_range(3 * shard_count..8 * shard_count)),
        initial_balance: pick(rng, &[200, 5_000, 1_000_000]),
        block_interval_ms: pick(rng, &[50, 100, 100, 200, 500]),
        receipt_quota: pick(rng, &[1, 2, 4, 8, 32, 1_000]),
        round_trip_limit_blocks: pick(rng, &[1, 2, 2, 4]),
        fee_ceiling: pick(rng, &[1, 20, 10_000]),
    }
}

fn draw_node_options(
    ledger: &LedgerConfig,
    segment_length_min: usize,
    rng: &mut StdRng,
) -> NodeOptions {
    let defaults = NodeOptions::default();
    let entry_interval = Duration::from_millis(rng.random_range(1..50));
    let queued_transfers_max = pick(rng, &[8, 64, 1 << 19]);
    NodeOptions {
        leader: LeaderOptions {
            seal_only: rng.random_ratio(1, 5),
            queued_transfers_max,
            entry_transfers_max: queued_transfers_max.min(128) / pick(rng, &[1, 4]),
            waiting_transfers_max: pick(rng, &[4, 32, 1 << 19]),
            // A few entries must hold a whole quota, or blocks would outlast their interval.
            entry_credits_max: ledger.receipt_quota.div_ceil(pick(rng, &[1, 2, 3])) as usize,
            entries_in_flight_max: pick(rng, &[1, 2, 8, 8]),
            pipelined_records_min: pick(rng, &[0, 1, 4]),
            ..defaults.leader
        },
        wal: WalOptions { file_bytes: pick(rng, &[8 << 10, 32 << 10, 128 << 10]) },
        history: HistoryOptions {
            segment_length: pick(rng, &[8, 16, 64, 256]).max(segment_length_min),
        },
        history_cache_bytes: pick(rng, &[0, 4 << 10, 1 << 20]),
        wal_bytes_max: pick(rng, &[16 << 10, 128 << 10, 1 << 20]),
        snapshot_interval: pick(rng, &[Duration::from_secs(3), defaults.snapshot_interval]),
        log_cache_bytes: pick(rng, &[2 << 10, 8 << 10, 1 << 20]),
        disk_reserve_bytes: DISK_RESERVE_BYTES,
        entry_interval: rng.random_bool(0.5).then_some(entry_interval),
        scrub: ScrubOptions {
            pass_interval: Duration::from_secs(pick(rng, &[2, 15])),
            ..defaults.scrub
        },
        routing: pick(rng, &[Routing::Direct, Routing::Relay]),
        // The entries of an idle shard are smaller, so the final checks find every replica idle.
        large_step_bytes: pick(rng, &[None, Some(150), Some(400)]),
        dead_node_timeout: pick(rng, &[Duration::from_secs(3), defaults.dead_node_timeout]),
        ..defaults
    }
}

fn draw_latency(rng: &mut StdRng, maximums_us: &[u64]) -> RangeInclusive<Duration> {
    let maximum = Duration::from_micros(pick(rng, maximums_us));
    maximum / 10..=maximum
}
