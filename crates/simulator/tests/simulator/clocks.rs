//! One wall clock that is wrong.

use std::time::Duration;

use bursa_protocol::{HistoryQuery, Operation, PastState, Response, Wait};
use bursa_simulator::{Stop, create_transfer_operation};

use crate::scenario::Scenario;

const MONTH_MS: i64 = 30 * 86_400_000;

/// Moves the time of every shard, once the nodes have reported their clocks.
pub fn jump_all_clocks(scenario: &mut Scenario, offset_ms: i64) {
    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.jump_clocks(node, offset_ms, Duration::ZERO);
    }
    scenario.advance(Duration::from_millis(200));
}

fn read_shard_time(scenario: &mut Scenario) -> u64 {
    let query = HistoryQuery::CountEventsBefore { unix_ms: u64::MAX };
    match scenario.execute(0, Operation::History(query)) {
        Response::EventCount(PastState::NotReached { clock_unix_ms }) => clock_unix_ms,
        response => panic!("{response:?}"),
    }
}

/// Requires that the time of shard 0 follows the real time through `inject_fault` and a minute after it.
fn assert_time_is_kept(inject_fault: impl Fn(&mut Scenario, i64)) {
    for offset_ms in [MONTH_MS, -MONTH_MS] {
        let mut scenario = Scenario::new(1, 3);
        let (start_ms, start) = (read_shard_time(&mut scenario), scenario.get_time());
        inject_fault(&mut scenario, offset_ms);
        scenario.advance(Duration::from_secs(60));
        scenario.settle_new_transfers(0, 1, 1);
        let expected_ms = start_ms + (scenario.get_time() - start).as_millis() as u64;
        let error_ms = read_shard_time(&mut scenario).abs_diff(expected_ms);
        assert!(error_ms < 5000, "an offset of {offset_ms} ms moved the time by {error_ms} ms");
    }
}

#[test]
fn the_clock_of_its_leader_does_not_move_the_time_of_a_shard() {
    for monotonic in [Duration::ZERO, Duration::from_secs(3600)] {
        assert_time_is_kept(|scenario, offset_ms| {
            let [leader, ..] = scenario.get_replica_nodes(0);
            scenario.cluster.jump_clocks(leader, offset_ms, monotonic);
        });
    }
}

#[test]
fn nor_does_a_node_that_restarts_with_a_wrong_clock() {
    for node in 0..3 {
        assert_time_is_kept(|scenario, offset_ms| {
            (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
            scenario.cluster.jump_clocks(node, offset_ms, Duration::ZERO);
            (0..3).for_each(|node| scenario.cluster.start_node(node));
        });
    }
}

#[test]
fn nor_does_a_clock_that_is_ahead_beside_a_dead_voter() {
    assert_time_is_kept(|scenario, offset_ms| {
        let [leader, follower, _] = scenario.get_replica_nodes(0);
        scenario.cluster.stop_node(follower, Stop::Kill);
        scenario.cluster.jump_clocks(leader, offset_ms.abs(), Duration::ZERO);
    });
}

#[test]
fn nor_does_a_clock_that_falls_behind_before_or_after_the_death_of_a_voter() {
    for (is_leader, is_before) in [(false, false), (false, true), (true, false), (true, true)] {
        assert_time_is_kept(|scenario, offset_ms| {
            let [leader, follower, dead_node] = scenario.get_replica_nodes(0);
            if !is_before {
                scenario.cluster.stop_node(dead_node, Stop::Kill);
                scenario.advance(Duration::from_secs(3));
            }
            let node = if is_leader { leader } else { follower };
            let lag_ms = if offset_ms > 0 { 15_000 } else { MONTH_MS };
            scenario.cluster.jump_clocks(node, -lag_ms, Duration::ZERO);
            scenario.advance(Duration::from_secs(3));
            if is_before {
                scenario.cluster.stop_node(dead_node, Stop::Kill);
            }
        });
    }
}

#[test]
fn nor_does_the_last_report_of_a_dead_voter_confirm_a_later_jump() {
    assert_time_is_kept(|scenario, offset_ms| {
        let [leader, follower, _] = scenario.get_replica_nodes(0);
        scenario.cluster.jump_clocks(follower, offset_ms.abs(), Duration::ZERO);
        scenario.advance(Duration::from_secs(3));
        scenario.cluster.stop_node(follower, Stop::Kill);
        scenario.advance(Duration::from_secs(3));
        scenario.cluster.jump_clocks(leader, offset_ms.abs() / 15, Duration::ZERO);
    });
}

#[test]
fn nor_does_a_voter_that_returns_with_a_corrected_clock() {
    assert_time_is_kept(|scenario, offset_ms| {
        let [leader, follower, _] = scenario.get_replica_nodes(0);
        scenario.cluster.jump_clocks(follower, offset_ms, Duration::ZERO);
        scenario.advance(Duration::from_secs(3));
        scenario.cluster.stop_node(follower, Stop::Kill);
        scenario.cluster.jump_clocks(follower, -offset_ms, Duration::ZERO);
        scenario.cluster.jump_clocks(leader, MONTH_MS / 15, Duration::ZERO);
        scenario.advance(Duration::from_secs(3));
        scenario.cluster.start_node(follower);
    });
}

#[test]
fn nor_does_a_pause_of_the_clock_that_is_behind_beside_a_dead_voter() {
    for is_leader in [false, true] {
        assert_time_is_kept(|scenario, _| {
            let [leader, follower, dead_node] = scenario.get_replica_nodes(0);
            scenario.cluster.stop_node(dead_node, Stop::Kill);
            let node = if is_leader { leader } else { follower };
            scenario.cluster.jump_clocks(node, -15_000, Duration::ZERO);
            scenario.advance(Duration::from_secs(3));
            scenario.cluster.set_paused(node, true);
            scenario.advance(Duration::from_secs(20));
            scenario.cluster.set_paused(node, false);
        });
    }
}

#[test]
#[should_panic(expected = "moved the time by")]
fn known_issue_a_clock_that_was_always_behind_beside_a_dead_voter_holds_the_time() {
    assert_time_is_kept(|scenario, _| {
        (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
        scenario.cluster.jump_clocks(0, -15_000, Duration::ZERO);
        (0..2).for_each(|node| scenario.cluster.start_node(node));
    });
}

#[test]
fn no_event_gets_the_time_from_before_a_pause_of_all_nodes() {
    let mut scenario = Scenario::new(1, 3);
    let (start_ms, [leader, followers @ ..]) =
        (read_shard_time(&mut scenario), scenario.get_replica_nodes(0));
    (0..3).for_each(|node| scenario.cluster.set_paused(node, true));
    scenario.advance(Duration::from_secs(8));
    let transfers = scenario.create_transfers(0, 1, 1);
    scenario.send_to_node(leader, 0, create_transfer_operation(transfers.clone(), Wait::Saved));
    scenario.cluster.set_paused(leader, false);
    scenario.advance(Duration::from_millis(20));
    followers.into_iter().for_each(|node| scenario.cluster.set_paused(node, false));
    scenario.advance(Duration::from_secs(1));
    scenario.settle_transfers(&transfers);
    let unix_ms = scenario.checker.model.get_events(0)[0].stamp.unix_ms;
    assert!(unix_ms >= start_ms + 8000, "the event has the time {} ms", unix_ms - start_ms);
}
