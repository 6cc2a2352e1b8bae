//! Decisions that depend on entries in flight.

use bursa_ledger::{LeaderOptions, RequestId};
use bursa_protocol::*;

use crate::harness::*;

const COMMIT_TICKS: u64 = 3;

/// Returns two idle shards, whose blocks are longer than any test.
fn create_cluster() -> Cluster {
    let config = LedgerConfig { block_interval_ms: 60_000, ..create_config(2, 100) };
    let options = LeaderOptions { pipelined_records_min: 0, ..LeaderOptions::default() };
    let mut cluster = Cluster::with_options(config, options);
    cluster.run_blocks(1);
    cluster.commit_ticks = COMMIT_TICKS;
    cluster
}

/// Builds an entry for `transfer`, and requires that it follows `earlier_count` others in flight.
#[track_caller]
fn build_entry(cluster: &mut Cluster, transfer: Transfer, earlier_count: usize) -> RequestId {
    let request = cluster.submit_transfers(&[transfer], Wait::Credited);
    cluster.run_tick();
    let shard = &cluster.shards[get_shard(transfer.from, 2) as usize];
    assert_eq!(shard.entries_in_flight.len(), earlier_count + 1);
    assert!(cluster.get_results(request).is_empty(), "the entry is not committed");
    request
}

fn wait_for_outcome(cluster: &mut Cluster, request: RequestId) -> &'static str {
    get_outcomes(&cluster.wait_for_results(request))[0]
}

#[test]
fn a_debit_in_flight_is_neither_repeated_nor_spent_again() {
    let mut cluster = create_cluster();
    let transfer = create_transfer(1, 0, 1, BALANCE);
    let requests = [
        build_entry(&mut cluster, transfer, 0),
        build_entry(&mut cluster, transfer, 1),
        build_entry(&mut cluster, create_transfer(2, 0, 1, 1), 2),
    ];
    let outcomes = requests.map(|request| wait_for_outcome(&mut cluster, request));
    assert_eq!(outcomes, ["credited", "credited", "insufficient_funds"]);
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [0, 2 * BALANCE]);
}

#[test]
fn a_credit_in_flight_can_be_spent_once() {
    let mut cluster = create_cluster();
    cluster.submit_transfers(&[create_transfer(1, 0, 1, 50)], Wait::Saved);
    while cluster.shards[1].entries_in_flight.is_empty() {
        cluster.run_tick();
    }
    let requests = [
        build_entry(&mut cluster, create_transfer(2, 1, 3, BALANCE + 50), 1),
        build_entry(&mut cluster, create_transfer(3, 1, 3, 1), 2),
    ];
    let outcomes = requests.map(|request| wait_for_outcome(&mut cluster, request));
    assert_eq!(outcomes, ["credited", "insufficient_funds"]);
}

#[test]
fn a_rejection_that_rests_on_a_lost_entry_is_never_reported() {
    let mut cluster = create_cluster();
    build_entry(&mut cluster, create_transfer(1, 0, 2, BALANCE), 0);
    let transfer = create_transfer(2, 0, 2, 1);
    let request = build_entry(&mut cluster, transfer, 1);
    cluster.start_leader(0);
    assert_eq!(get_outcomes(&cluster.execute_transfers(&[transfer], Wait::Saved)), ["credited"]);
    assert!(cluster.get_results(request).is_empty());
}

#[test]
fn no_entry_follows_a_freeze_in_flight() {
    let mut cluster = create_cluster();
    cluster.submit(0, LedgerOperation::SetFrozen { account: 0, frozen: true, freeze_version: 0 });
    cluster.run_tick();
    let request = build_entry(&mut cluster, create_transfer(1, 0, 2, 1), 0);
    assert_eq!(wait_for_outcome(&mut cluster, request), "account_frozen");
}

#[test]
fn a_credit_from_the_backlog_can_be_spent_while_in_flight() {
    let options = LeaderOptions { pipelined_records_min: 0, ..LeaderOptions::default() };
    let mut cluster = Cluster::with_options(create_config(2, 1), options);
    cluster.submit_transfers(&[1, 2].map(|id| create_transfer(id, 0, 1, 50)), Wait::Saved);
    while cluster.get_balance(1) == BALANCE || cluster.get_ledger(1).get_height() == 0 {
        cluster.run_tick();
    }
    assert_eq!((cluster.get_ledger(1).get_backlog(), cluster.get_balance(1)), (1, BALANCE + 50));
    cluster.commit_ticks = COMMIT_TICKS;
    let request = build_entry(&mut cluster, create_transfer(3, 1, 3, BALANCE + 100), 1);
    assert_eq!(wait_for_outcome(&mut cluster, request), "credited");
}
