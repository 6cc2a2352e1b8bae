//! Past balances, and the requests that the event feed waits with.

use std::time::Duration;

use bursa_protocol::{HistoryQuery, Operation, PastState, Response};
use bursa_simulator::Stop;

use crate::scenario::{BLOCK_INTERVAL, INITIAL_BALANCE, Scenario};

/// Below the timeout of a simulated call.
const WAIT_MS: u32 = 1500;

fn create_wait(known_event_count: u64) -> Operation {
    Operation::History(HistoryQuery::GetFeedHead { known_event_count, wait_ms: WAIT_MS })
}

fn read_balance(scenario: &mut Scenario, unix_ms: u64) -> PastState<u64> {
    let query = HistoryQuery::GetBalanceBefore { account: 0, unix_ms };
    match scenario.execute(0, Operation::History(query)) {
        Response::PastBalance(Some(state)) => state,
        response => panic!("{response:?}"),
    }
}

#[test]
fn a_past_balance_is_unchanged_under_a_leader_whose_clock_is_behind() {
    let mut scenario = Scenario::new(1, 3);
    scenario.settle_new_transfers(0, 1, 500);
    scenario.advance(BLOCK_INTERVAL);
    let PastState::NotReached { clock_unix_ms } = read_balance(&mut scenario, u64::MAX) else {
        panic!("the end of time is final");
    };
    let expected = PastState::Final(INITIAL_BALANCE - 500);
    assert_eq!(read_balance(&mut scenario, clock_unix_ms), expected);

    let [leader, followers @ ..] = scenario.get_replica_nodes(0);
    for node in followers {
        scenario.cluster.jump_clocks(node, -3_600_000, Duration::ZERO);
    }
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.settle_new_transfers(0, 1, 500);
    assert_eq!(read_balance(&mut scenario, clock_unix_ms), expected);
    let state = read_balance(&mut scenario, clock_unix_ms + 1000);
    assert!(matches!(state, PastState::NotReached { .. }), "{state:?}");
}

#[test]
fn a_wait_for_events_ends_at_its_timeout_at_an_event_or_with_the_leadership() {
    let mut scenario = Scenario::new(1, 3);
    let (start, timeout) = (scenario.get_time(), Duration::from_millis(WAIT_MS.into()));
    let response = scenario.execute(0, create_wait(0));
    assert!(matches!(response, Response::FeedHead(head) if head.event_count == 0));
    assert!((timeout..timeout + 2 * BLOCK_INTERVAL).contains(&(scenario.get_time() - start)));

    let (start, wait) = (scenario.get_time(), scenario.send(0, create_wait(0)));
    scenario.advance(BLOCK_INTERVAL);
    let transfers = scenario.create_transfers(0, 1, 3);
    scenario.send_transfers(&transfers, bursa_protocol::Wait::Saved);
    let responses = scenario.wait_for_call(wait).unwrap().responses;
    assert!(matches!(responses[..], [Response::FeedHead(head)] if head.event_count == 3));
    assert!(scenario.get_time() - start < 2 * BLOCK_INTERVAL);

    let [leader, ..] = scenario.get_replica_nodes(0);
    let wait = scenario.send_to_node(leader, 0, create_wait(3));
    scenario.advance(BLOCK_INTERVAL);
    scenario.cluster.set_isolated(leader, true);
    let responses = scenario.wait_for_call(wait).unwrap().responses;
    assert!(matches!(responses[..], [Response::Failed(_)]), "{responses:?}");
}
