//! Runs the black-box promise check against node processes that are killed, paused and damaged.

use bursa_promise_check::{LoadOptions, LocalOptions, check_local_cluster};

#[test]
fn promises_hold_while_nodes_fail() {
    let load = LoadOptions { payers_per_node: 3, seed: 0 };
    let options =
        LocalOptions { bursa: env!("CARGO_BIN_EXE_bursa").into(), nodes: 4, rounds: 1, load };
    let report = check_local_cluster(&options).unwrap();
    assert!(report.is_success(), "{report}");
}
