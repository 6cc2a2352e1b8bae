//! The backpressure targets of journal/backpressure.md. `--nocapture` prints every measurement.

mod neighbors;

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::path::Path;
use std::time::Duration;

use bursa_protocol::{ShardId, get_shard};
use bursa_simulator::{Policy, WorkloadOptions, run_workload};
use bursa_workload::{Report, Row, ShardSeries, Status, Workload};
use rayon::prelude::*;

const FLOOD_STREAMS: [&str; 3] = ["spread_bids", "identical_bids", "any_price"];

/// One simulated run.
struct Run {
    label: String,
    workload: Workload,
    report: Report,
    rows: Vec<Row>,
}

fn load_workload(name: &str) -> Workload {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let text = std::fs::read_to_string(directory.join(name).with_extension("toml")).unwrap();
    Workload::parse(&text).unwrap()
}

impl Run {
    fn new(label: &str, workload: Workload, options: &WorkloadOptions) -> Self {
        let result = run_workload(&workload, options).unwrap();
        let rows = result.get_rows().collect();
        let WorkloadOptions { scale, feedback_lag_blocks, seal_only, policy, .. } = options;
        let mode = if *seal_only { " seal-only" } else { "" };
        let label = format!("{label} x{scale} lag {feedback_lag_blocks} {policy}{mode}");
        if policy.has_window() {
            assert_eq!(result.report.violations, [], "{label}");
        }
        Self { label, workload, report: result.report, rows }
    }

    fn from_file(name: &str, options: &WorkloadOptions) -> Self {
        Self::new(name, load_workload(name), options)
    }

    #[track_caller]
    fn check(&self, measure: &str, value: f64, expected: impl RangeBounds<f64>) {
        println!("{}: {measure} = {value:.3}", self.label);
        assert!(expected.contains(&value), "{}: {measure} is {value}", self.label);
    }

    fn get_series(&self, shard: ShardId) -> &ShardSeries {
        &self.report.shards[shard as usize]
    }

    fn get_stream_index(&self, name: &str) -> usize {
        self.workload.streams.iter().position(|stream| stream.name == name).unwrap()
    }

    fn get_blocks(&self, stream: &str) -> Range<usize> {
        let stream = &self.workload.streams[self.get_stream_index(stream)];
        stream.start_block as usize..stream.end_block as usize
    }

    /// Returns the stream's cross-shard transfers with their source shards.
    fn get_rows(&self, stream: &str) -> impl Iterator<Item = (ShardId, &Row)> {
        let index = self.get_stream_index(stream);
        self.rows.iter().filter(move |row| row.stream == index).filter_map(|row| {
            let [source, destination] = [row.transfer.from, row.transfer.to]
                .map(|id| get_shard(id, self.workload.shard_count));
            (source != destination).then_some((source, row))
        })
    }

    fn get_utilization(&self, shard: ShardId, blocks: Range<usize>) -> f64 {
        let capacity = blocks.len() as u64 * self.workload.get_ledger_config().receipt_quota;
        self.get_series(shard).credited[blocks].iter().sum::<u64>() as f64 / capacity as f64
    }

    fn get_lowest_utilization(&self, shard: ShardId, blocks: Range<usize>) -> f64 {
        let starts = blocks.start..=blocks.end - 10;
        starts.map(|start| self.get_utilization(shard, start..start + 10)).fold(1.0, f64::min)
    }

    /// Returns Jain's index over the sources' credited transfers.
    fn get_fairness(&self, stream: &str) -> f64 {
        let mut counts: BTreeMap<ShardId, f64> = BTreeMap::new();
        for (source, row) in self.get_rows(stream) {
            *counts.entry(source).or_default() += f64::from(is_credited(row));
        }
        let squares: f64 = counts.values().map(|count| count * count).sum();
        counts.values().sum::<f64>().powi(2) / (counts.len() as f64 * squares)
    }

    fn get_accepted_fraction(&self, stream: &str) -> f64 {
        get_mean(self.get_rows(stream).map(|(_, row)| f64::from(is_credited(row))))
    }

    fn check_flood(&self, stream: &str, shard: ShardId) {
        let utilization = self.get_utilization(shard, self.get_blocks(stream));
        self.check(&format!("{stream} utilization"), utilization, 0.97..);
        self.check(&format!("{stream} Jain's index"), self.get_fairness(stream), 0.98..);
        let latency_ms = self.report.streams[stream].cross_shard_latency_ms.p99;
        let latency_blocks = latency_ms / f64::from(self.workload.block_interval_ms);
        self.check(&format!("{stream} submit to credit p99"), latency_blocks, ..=5.0);
    }

    fn check_delay(&self) {
        self.check("save to credit p99", self.report.save_to_credit_blocks.p99, ..=3.0);
        self.check("save to credit max", self.report.save_to_credit_blocks.max, ..=12.0);
    }

    fn check_free(&self, stream: &str) {
        let report = &self.report.streams[stream];
        self.check(
            &format!("{stream} refusals and fees"),
            (report.refused + report.fees) as f64,
            ..=0.0,
        );
    }

    fn check_bystander(&self) {
        self.check_free("bystander");
        self.check("bystander on time", self.report.streams["bystander"].on_time_fraction, 0.99..);
    }

    /// Returns the highest base fee during `stream`, and checks that it is zero 5 blocks later.
    fn check_price(&self, stream: &str) -> f64 {
        let (blocks, fees) = (self.get_blocks(stream), &self.get_series(0).base_fee);
        let later_fee = fees[blocks.end + 4..blocks.end + 15].iter().max().unwrap();
        self.check(&format!("{stream} base fee afterwards"), *later_fee as f64, ..=0.0);
        *fees[blocks].iter().max().unwrap() as f64
    }

    fn check_higher_bids_win(&self, stream: &str) {
        let get_mean_bid = |is_winner| {
            let rows = self.get_rows(stream).filter(|(_, row)| is_credited(row) == is_winner);
            get_mean(rows.map(|(_, row)| row.transfer.max_fee as f64))
        };
        self.check("winning over losing bids", get_mean_bid(true) / get_mean_bid(false), 1.7..);
    }
}

fn is_credited(row: &Row) -> bool {
    row.outcome.get_status() == Status::Credited
}

fn get_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

fn create_options(scale: f64, feedback_lag_blocks: u32) -> WorkloadOptions {
    // Five entries per block simulate several times faster than the default.
    let entry_interval = Some(Duration::from_millis(20));
    WorkloadOptions {
        scale,
        feedback_lag_blocks,
        entry_interval,
        node_count: 3,
        ..WorkloadOptions::default()
    }
}

/// Returns the base fee of the flood that pays any price.
fn check_three_floods(options: &WorkloadOptions) -> f64 {
    let run = Run::from_file("congestion/three-floods", options);
    for stream in FLOOD_STREAMS {
        run.check_flood(stream, 0);
        run.check(&format!("{stream} base fee"), run.check_price(stream), 1.0..);
    }
    run.check_delay();
    run.check_bystander();
    run.check_higher_bids_win("spread_bids");
    let local_rows = run.rows.iter().filter(|row| row.transfer.from % 64 == row.transfer.to % 64);
    let is_free = |row: &Row| f64::from(is_credited(row) && row.outcome.get_fee() == 0);
    run.check("local transfers credited free", get_mean(local_rows.map(is_free)), 1.0..);
    run.check_price("any_price")
}

#[test]
fn floods_are_bounded_fair_and_priced_by_size() {
    let check = |&scale| check_three_floods(&create_options(scale, 0));
    let fees: Vec<_> = [1.0, 5.0, 32.0].par_iter().map(check).collect();
    assert!(fees.is_sorted_by(|lower, higher| lower < higher), "{fees:?}");
}

#[test]
fn the_targets_hold_with_one_entry_per_block() {
    check_three_floods(&WorkloadOptions { seal_only: true, scale: 5.0, ..Default::default() });
}

#[test]
fn the_fan_in_flood_meets_the_targets() {
    let run = Run::from_file("flood", &WorkloadOptions::default());
    run.check_flood("flood_spread_bids", 0);
    run.check_flood("flood_any_price", 0);
    run.check_delay();
    run.check_bystander();
    run.check_price("flood_any_price");
    run.check_free("after_flood");
}

#[test]
fn light_sources_and_light_payers_are_accepted() {
    let run = Run::from_file("congestion/light-senders", &create_options(1.0, 0));
    for stream in ["light_sources", "light_payers"] {
        run.check(&format!("{stream} accepted"), run.get_accepted_fraction(stream), 0.99..);
    }
    run.check("utilization", run.get_utilization(0, run.get_blocks("heavy_payers")), 0.97..);
}

#[test]
fn one_flooding_source_pays_and_does_not_price_out_the_others() {
    const MERCHANT_SHARD: ShardId = 19;
    const FLOODING_SHARD: ShardId = 4;
    let check_run = |&lag_blocks: &u32| {
        let run = Run::from_file("one-flooder", &create_options(1.0, lag_blocks));
        for stream in ["small_bids", "no_bids"] {
            run.check(&format!("{stream} credited"), run.get_accepted_fraction(stream), 0.95..);
            let others = run.get_rows(stream).filter(|&(source, _)| source != FLOODING_SHARD);
            let is_free = |row: &Row| f64::from(is_credited(row) && row.outcome.get_fee() == 0);
            let free_fraction = get_mean(others.map(|(_, row)| is_free(row)));
            run.check(&format!("{stream} of other shards credited free"), free_fraction, 0.99..);
        }
        let Range { start, end } = run.get_blocks("flooder");
        let blocks = start + (3 * lag_blocks / 2) as usize..end;
        run.check("utilization", run.get_utilization(MERCHANT_SHARD, blocks), 0.97..);
        let winners = run.get_rows("flooder").filter(|(_, row)| is_credited(row));
        let mean_fee = get_mean(winners.map(|(_, row)| row.outcome.get_fee() as f64));
        run.check("the flooder's mean fee", mean_fee, 8_000.0..);
    };
    [0, 4].par_iter().for_each(check_run);
}

fn check_lagged_floods(lag_blocks: u32) {
    for scale in [1.0, 5.0] {
        let run = Run::from_file("congestion/three-floods", &create_options(scale, lag_blocks));
        for stream in FLOOD_STREAMS {
            // The first granted receipts arrive after one round trip and the way back.
            let Range { start, end } = run.get_blocks(stream);
            let blocks = start + (3 * lag_blocks / 2 + 1) as usize..end;
            run.check(
                &format!("{stream} utilization"),
                run.get_utilization(0, blocks.clone()),
                0.95..,
            );
            run.check(&format!("{stream} lowest"), run.get_lowest_utilization(0, blocks), 0.85..);
        }
    }
}

#[test]
fn feedback_lagged_by_4_blocks_keeps_the_quota_in_use() {
    check_lagged_floods(4);
}

#[test]
fn feedback_lagged_by_8_blocks_keeps_the_quota_in_use() {
    check_lagged_floods(8);
}

#[test]
fn feedback_lagged_by_16_blocks_keeps_the_quota_in_use() {
    check_lagged_floods(16);
}

#[test]
fn lag_beyond_the_limit_lowers_throughput_in_proportion() {
    let mut workload = load_workload("congestion/three-floods");
    workload.round_trip_limit_blocks = Some(2);
    workload.streams.retain(|stream| stream.name == "spread_bids");
    for lag_blocks in [4, 8, 16, 32] {
        let run = Run::new("limit 2", workload.clone(), &create_options(5.0, lag_blocks));
        // The budget is 8 quotas, and each grant is out for the lag and about 3 more blocks.
        let expected = (8.0 / f64::from(lag_blocks + 3)).min(1.0);
        run.check("utilization", run.get_utilization(0, 40..110), 0.85 * expected..);
        run.check("delay from arrival", run.report.max_credit_delay_blocks as f64, ..=11.0);
    }
}

#[test]
fn demand_under_the_quota_is_free() {
    let seal_only = WorkloadOptions { seal_only: true, ..create_options(1.0, 0) };
    for options in [create_options(1.0, 0), create_options(1.0, 8), seal_only] {
        let run = Run::from_file("congestion/under-quota", &options);
        ["all_sources", "one_source", "pulses"]
            .into_iter()
            .for_each(|stream| run.check_free(stream));
    }
}

#[test]
fn payday_with_half_the_quota_leaves_other_shards_on_time() {
    // A tenth of the size, which keeps the ratio of demand to quota.
    let mut workload = load_workload("congestion/payday-half-quota");
    (workload.account_count, workload.receipt_quota) = (640_000, Some(750));
    let run = Run::new("payday-half-quota", workload, &create_options(0.1, 0));
    let merchant_shards = [29, 46];
    for shard in merchant_shards {
        run.check("utilization", run.get_utilization(shard, 0..120), 0.97..);
    }
    let rows =
        run.rows.iter().filter(|row| !merchant_shards.contains(&get_shard(row.transfer.to, 64)));
    let is_on_time = |row: &Row| {
        let deadline = row.scheduled + run.workload.get_block_time(4);
        let is_credited = row.outcome.get_credited_time().is_some_and(|time| time <= deadline);
        f64::from(is_credited && row.outcome.get_fee() == 0)
    };
    run.check("others on time and free", get_mean(rows.map(is_on_time)), 0.99..);
}

#[test]
fn repeated_bursts_do_not_accumulate_window() {
    let run = Run::from_file("congestion/bursts", &create_options(1.0, 0));
    run.check("save to credit p99", run.report.save_to_credit_blocks.p99, ..=4.0);
    let bursts = (10..290).step_by(20).map(|start| run.get_utilization(0, start..start + 5));
    run.check("utilization in bursts", get_mean(bursts), 0.97..);
}

#[test]
fn a_quota_below_the_shard_count_is_used_and_shared() {
    let run = Run::from_file("congestion/small-quota", &create_options(1.0, 0));
    run.check_free("half_load");
    run.check_flood("flood", 0);
    run.check_delay();
}

#[test]
fn the_delay_is_under_half_that_of_every_policy_without_a_window() {
    let mut workload = load_workload("congestion/three-floods");
    workload.streams.retain(|stream| stream.name == "any_price");
    (workload.streams[0].start_block, workload.streams[0].end_block) = (0, 60);
    let measure = |policy| {
        let options = WorkloadOptions { policy, ..create_options(1.0, 0) };
        let run = Run::new("any price", workload.clone(), &options);
        run.check("utilization", run.get_utilization(0, 1..60), 0.97..);
        run.report.save_to_credit_blocks.p99
    };
    let delay = measure(Policy::default());
    for policy in Policy::ALL.into_iter().filter(|policy| !policy.has_window()) {
        assert!(2.0 * delay < measure(policy), "{policy}");
    }
}

#[test]
fn shards_that_flood_each_other_do_not_deadlock() {
    let run = Run::from_file("congestion/mutual-flood", &create_options(0.5, 0));
    (0..4).for_each(|shard| run.check_flood("flood", shard));
    run.check_delay();
    run.check_bystander();
}

#[test]
fn a_flood_stays_bounded_and_fair_through_a_failover() {
    let run = Run::from_file("congestion/flood-failover", &create_options(1.0, 0));
    run.check_flood("flood", 2);
    run.check_delay();
}
