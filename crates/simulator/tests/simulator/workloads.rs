//! Workload mode.

use bursa_simulator::{Routing, WorkloadOptions, run_workload};
use bursa_workload::Workload;

fn create_workload(shard_count: u32, block_count: u64, faults: &str) -> Workload {
    let text = format!(
        r#"
        seed = 1
        shard_count = {shard_count}
        account_count = 10_000
        initial_balance = 1_000_000
        block_interval_ms = 500

        [[stream]]
        name = "retail"
        start_block = 0
        end_block = {block_count}
        transfers_per_block = 1_000
        source = {{ shards = "all", zipf = 0.5 }}
        destination = {{ shards = "all", zipf = 0.5 }}
        amount = {{ min = 1, max = 50 }}
        max_fee = {{ min = 0, max = 10 }}
        resubmit_fraction = 0.05
        retry_refused = {{ attempts = 10, backoff_blocks = 1 }}
        {faults}
        "#
    );
    Workload::parse(&text).unwrap()
}

#[test]
fn every_transfer_is_credited_through_each_kind_of_fault() {
    for action in ["kill", "pause", "partition", "wipe"] {
        let fault = format!(
            "[[fault]]\nat_block = 4\naction = \"{action}\"\ntarget = {{ leader_of_shard = 1 }}\nduration_blocks = 8"
        );
        let result =
            run_workload(&create_workload(8, 20, &fault), &WorkloadOptions::default()).unwrap();
        assert_eq!(result.report.violations, [], "{action}");
        assert_eq!(result.report.get_credited_count(), 20_000, "{action}");
        assert!(result.report.faults[0].within_limits, "{:?}", result.report.faults);
    }
}

#[test]
fn a_run_without_faults_is_repeatable_and_has_no_election() {
    let run = || run_workload(&create_workload(8, 10, ""), &WorkloadOptions::default()).unwrap();
    let (first, second) = (run(), run());
    assert!(first.report.sustained && first.report.elections == 0, "{first}");
    assert_eq!((first.report, first.network), (second.report, second.network));
}

#[test]
fn feedback_lag_delays_credits() {
    let options = WorkloadOptions { feedback_lag_blocks: 4, ..WorkloadOptions::default() };
    let report = run_workload(&create_workload(4, 10, ""), &options).unwrap().report;
    assert_eq!(report.violations, []);
    assert!(report.streams["retail"].cross_shard_latency_ms.p50 >= 2000.0);
}

#[test]
fn relays_need_fewer_peers_than_direct_routing() {
    let [direct, relay] = [Routing::Direct, Routing::Relay].map(|routing| {
        let options =
            WorkloadOptions { node_count: 64, scale: 4.0, routing, ..WorkloadOptions::default() };
        let result = run_workload(&create_workload(64, 6, ""), &options).unwrap();
        assert!(result.report.sustained, "{result}");
        result.network.peers_per_node
    });
    assert!(relay < direct / 2.0, "{relay} against {direct}");
}

#[test]
fn invalid_options_name_the_field() {
    let fault =
        "[[fault]]\nat_block = 1\naction = \"kill\"\ntarget = { node = 6 }\nduration_blocks = 1";
    let error =
        run_workload(&create_workload(4, 4, fault), &WorkloadOptions::default()).unwrap_err();
    assert_eq!(error.to_string(), "the node of a fault is 6, but must be from 0 to 5");
    let options = WorkloadOptions { node_count: 0, ..WorkloadOptions::default() };
    let error = run_workload(&create_workload(4, 4, ""), &options).unwrap_err();
    assert_eq!(error.to_string(), "the node count is 0, but must be from 1 to 2048");
}

#[test]
fn a_workload_that_cannot_fit_in_memory_is_refused() {
    let mut workload = create_workload(4, 4, "");
    workload.streams[0].transfers_per_block = u32::MAX.into();
    let error = run_workload(&workload, &WorkloadOptions::default()).unwrap_err().to_string();
    assert!(
        error.starts_with("transfers_per_block") && error.ends_with("at most 50000000"),
        "{error}"
    );
}
