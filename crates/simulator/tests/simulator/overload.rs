//! A surge on nodes whose CPU or links are too slow for it, with the real admission and client.

use std::num::NonZeroU64;
use std::time::Duration;

use bursa_simulator::{CostModel, FlowPolicy, WorkloadOptions, run_workload};
use bursa_workload::{Report, Workload};

/// About 45,000 transfers per second and node, with either limit.
pub const SLOW_CPU: CostModel =
    CostModel { transfer_cpu_time: Duration::from_micros(20), link_bytes_per_second: None };
const SLOW_LINKS: CostModel = CostModel {
    transfer_cpu_time: Duration::ZERO,
    link_bytes_per_second: NonZeroU64::new(1_100_000),
};

/// One payer sends 30,000 transfers per second, and for 4 s another 120,000. `after` starts 3 s
/// after that. `light` are the other accounts of the payer's shard.
fn create_surge_workload() -> Workload {
    const PAYER: &str = "{ shards = [0], accounts_per_shard = 1 }";
    let streams = [
        ("before", 0..18, 15_000, PAYER),
        ("surge", 4..12, 60_000, PAYER),
        ("after", 18..24, 15_000, PAYER),
        ("light", 0..24, 200, "{ shards = [0] }"),
    ];
    let mut text = String::from(
        "seed = 1\nshard_count = 3\naccount_count = 30_000\ninitial_balance = 1_000_000_000\n\
         block_interval_ms = 500\n",
    );
    for (name, blocks, rate, source) in streams {
        text += &format!(
            r#"
            [[stream]]
            name = "{name}"
            start_block = {}
            end_block = {}
            transfers_per_block = {rate}
            source = {source}
            destination = {{ shards = "all" }}
            amount = {{ min = 1, max = 50 }}
            max_fee = {{ min = 0, max = 10 }}
            retry_refused = {{ attempts = 1, backoff_blocks = 1 }}
            "#,
            blocks.start, blocks.end
        );
    }
    Workload::parse(&text).unwrap()
}

fn run_surge(costs: CostModel, flow_policy: FlowPolicy, has_admission_control: bool) -> Report {
    let options = WorkloadOptions {
        node_count: 3,
        costs,
        flow_policy,
        has_admission_control,
        ..WorkloadOptions::default()
    };
    let report = run_workload(&create_surge_workload(), &options).unwrap().report;
    println!("{report}\n{:?}", report.shards[0].goodput);
    assert_eq!(report.violations, []);
    report
}

#[track_caller]
fn assert_surge_ended(report: &Report) {
    for name in ["after", "light"] {
        assert!(report.streams[name].on_time_fraction >= 0.99, "{name}");
    }
    for (name, stream) in &report.streams {
        assert!(stream.unknown == 0 && stream.answered_fraction >= 0.99, "{name}");
    }
}

/// In each second of the surge, the shard serves 90% of what it can.
#[track_caller]
fn assert_shard_stayed_busy(report: &Report) {
    let mut seconds = report.shards[0].goodput[6..12].chunks(2);
    assert!(seconds.all(|blocks| blocks.iter().sum::<u64>() > 40_500));
}

#[test]
fn a_surge_beyond_the_cpu_ends() {
    let report = run_surge(SLOW_CPU, FlowPolicy::default(), true);
    assert_surge_ended(&report);
    assert_shard_stayed_busy(&report);
}

#[test]
fn a_surge_beyond_the_links_ends() {
    let report = run_surge(SLOW_LINKS, FlowPolicy::default(), true);
    assert_surge_ended(&report);
    assert_shard_stayed_busy(&report);
}

#[test]
fn the_node_alone_ends_a_surge() {
    let report = run_surge(SLOW_CPU, FlowPolicy::Unlimited, true);
    assert_surge_ended(&report);
    assert!(report.streams["surge"].node_shed > 0 && report.streams["surge"].client_shed == 0);
}

#[test]
fn the_client_alone_ends_a_surge() {
    let report = run_surge(SLOW_CPU, FlowPolicy::default(), false);
    assert_surge_ended(&report);
    assert!(report.streams["surge"].client_shed > 0 && report.streams["surge"].node_shed == 0);
}

#[test]
fn without_either_a_surge_lasts() {
    let report = run_surge(SLOW_CPU, FlowPolicy::Unlimited, false);
    assert!(report.streams["after"].on_time_fraction < 0.01);
}

/// The links carry a payroll of 1,400 and a merchant's 600 transfers per block on time. They are
/// offered three times that.
#[test]
#[should_panic(expected = "the payroll shard starves")]
fn known_issue_a_lasting_overload_of_the_links_starves_a_payroll_shard() {
    const PAYROLL_RATE: u64 = 1_400;
    let mut text = String::from(
        "seed = 1\nshard_count = 6\naccount_count = 600\ninitial_balance = 1_000_000_000\n\
         block_interval_ms = 500\n",
    );
    for (name, rate, source, destination) in [
        ("payroll", 3 * PAYROLL_RATE, "{ shards = [0], accounts_per_shard = 1 }", r#""all""#),
        ("merchant", 3 * 600, r#"{ shards = "all" }"#, "[1]"),
    ] {
        text += &format!(
            r#"
            [[stream]]
            name = "{name}"
            start_block = 0
            end_block = 20
            transfers_per_block = {rate}
            source = {source}
            destination = {{ shards = {destination} }}
            amount = {{ min = 1, max = 50 }}
            max_fee = {{ min = 0, max = 10 }}
            retry_refused = {{ attempts = 3, backoff_blocks = 1 }}
            "#
        );
    }
    let costs = CostModel { link_bytes_per_second: NonZeroU64::new(110_000), ..SLOW_LINKS };
    let options = WorkloadOptions { node_count: 3, costs, ..WorkloadOptions::default() };
    let report = run_workload(&Workload::parse(&text).unwrap(), &options).unwrap().report;
    assert_eq!(report.violations, []);
    let goodput = &report.shards[0].goodput[12..20];
    let mean_goodput = goodput.iter().sum::<u64>() / goodput.len() as u64;
    assert!(mean_goodput >= PAYROLL_RATE * 9 / 10, "the payroll shard starves: {goodput:?}");
}

/// One payer uses over 90% of its leader's CPU, and pays `others` and `merchant`, which is shard 1.
/// Returns the fraction of `others` that is on time.
fn measure_others_near_peak(receipt_quota: u64) -> f64 {
    let mut text = format!(
        "seed = 1\nshard_count = 3\naccount_count = 30_000\ninitial_balance = 1_000_000_000\n\
         block_interval_ms = 500\nreceipt_quota = {receipt_quota}\n"
    );
    for (name, rate, destination) in [("merchant", 13_000, 1), ("others", 8_000, 2)] {
        text += &format!(
            r#"
            [[stream]]
            name = "{name}"
            start_block = 0
            end_block = 30
            transfers_per_block = {rate}
            source = {{ shards = [0], accounts_per_shard = 1 }}
            destination = {{ shards = [{destination}] }}
            amount = {{ min = 1, max = 50 }}
            max_fee = {{ min = 0, max = 10 }}
            retry_refused = {{ attempts = 3, backoff_blocks = 1 }}
            "#
        );
    }
    let options = WorkloadOptions { node_count: 3, costs: SLOW_CPU, ..WorkloadOptions::default() };
    let workload = Workload::parse(&text).unwrap();
    let report = run_workload(&workload, &options).unwrap().report;
    assert_eq!(report.violations, []);
    report.streams["others"].on_time_fraction
}

#[test]
fn near_peak_load_transfers_are_on_time_without_congestion() {
    assert!(measure_others_near_peak(26_000) >= 0.99);
}

/// The merchant's quota is 15% to 26% below its load, so its refused transfers are sent again.
#[test]
#[should_panic(expected = "the congested shard delays others")]
fn known_issue_near_peak_load_a_congested_shard_delays_transfers_to_others() {
    let fraction =
        [9_600, 10_400, 11_000].map(measure_others_near_peak).into_iter().fold(1.0, f64::min);
    assert!(fraction >= 0.99, "the congested shard delays others: {fraction} are on time");
}
