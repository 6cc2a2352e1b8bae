//! Runs the black-box promise check against node processes that are killed, paused and damaged.

use bursa_promise_check::{CopyTool, LoadOptions, LocalOptions, Scenario, check_local_cluster};

/// `Rewrite` leaves the least evidence of a restore, and neither needs rsync.
const BASIC_COPY_TOOLS: &[CopyTool] = &[CopyTool::Cp, CopyTool::Rewrite];

fn check_scenario(scenario: Scenario) {
    check_scenario_with(scenario, BASIC_COPY_TOOLS);
}

fn check_scenario_with(scenario: Scenario, copy_tools: &[CopyTool]) {
    let options = LocalOptions {
        bursa: env!("CARGO_BIN_EXE_bursa").into(),
        base_bursa: None,
        scenarios: vec![scenario],
        copy_tools: copy_tools.into(),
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
fn promises_hold_under_large_batches_and_overload() {
    check_scenario(Scenario::Bursts);
}

#[test]
fn promises_hold_when_leaders_fail_with_several_entries_in_flight() {
    check_scenario(Scenario::Pipeline);
}

#[test]
fn promises_hold_while_history_is_damaged_or_unreachable() {
    check_scenario(Scenario::History);
}

#[test]
fn promises_hold_through_recoveries_and_restores() {
    check_scenario(Scenario::Rewinds);
}

#[test]
fn promises_hold_when_two_lost_nodes_return_with_their_disks() {
    check_scenario(Scenario::Divergence);
}

#[test]
fn resend_pays_once_what_a_restore_has_lost() {
    check_scenario(Scenario::Resend);
}

#[test]
#[ignore = "takes minutes; .ci/run runs it"]
fn promises_hold_through_recoveries_and_restores_with_an_archive() {
    check_scenario(Scenario::ArchivedRewinds);
}

#[test]
#[ignore = "needs tar and rsync; .ci/run runs it"]
fn promises_hold_while_files_are_restored_with_the_other_copy_tools() {
    use CopyTool::{CpOver, RewriteSome, Rsync, RsyncInPlace, Tar};
    check_scenario_with(Scenario::Nodes, &[CpOver, Tar, Rsync, RsyncInPlace, RewriteSome]);
}
