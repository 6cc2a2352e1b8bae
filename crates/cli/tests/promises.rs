//! Runs the black-box promise check against node processes that are killed, paused and damaged.

use bursa_promise_check::{CopyTool, LoadOptions, LocalOptions, Scenario, check_local_cluster};

fn check_scenario(scenario: Scenario) {
    let options = LocalOptions {
        bursa: env!("CARGO_BIN_EXE_bursa").into(),
        scenarios: vec![scenario],
        // `Rewrite` leaves the least evidence of a restore, and neither needs rsync.
        copy_tools: vec![CopyTool::Cp, CopyTool::Rewrite],
        nodes: 4,
        rounds: 1,
        load: LoadOptions { payers_per_node: 3, seed: 0 },
    };
    let report = check_local_cluster(&options).unwrap();
    assert!(report.is_success(), "{report}");
}

#[test]
fn promises_hold_while_nodes_fail() {
    check_scenario(Scenario::Nodes);
}

#[test]
fn promises_hold_while_history_is_damaged_or_unreachable() {
    check_scenario(Scenario::History);
}

#[test]
fn promises_hold_through_recoveries_and_restores() {
    check_scenario(Scenario::Rewinds);
}
