//! Counts the syncs and round trips of a commit, in simulated time.

use std::time::Duration;

use bursa_protocol::Wait;

use crate::scenario::{Scenario, create_options, is_committed};

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_scenario(sync_time: Duration, one_way_time: Duration) -> Scenario {
    let mut options = create_options(1, 3);
    options.ledger.block_interval_ms = 10_000;
    options.wal_latency = 2 * sync_time..=2 * sync_time;
    options.network_latency = one_way_time..=one_way_time;
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 1, 1);
    scenario.advance(Duration::from_secs(1));
    scenario
}

/// Sends `count` transfers, one per `interval`, and returns the longest time until one is committed.
fn measure_commit_latency(scenario: &mut Scenario, count: usize, interval: Duration) -> Duration {
    let (mut pending, mut latency_max, mut unsent_count) = (Vec::new(), Duration::ZERO, count);
    let (mut next_send, deadline) = (scenario.get_time(), scenario.get_time() + 5000 * MILLISECOND);
    while unsent_count > 0 || !pending.is_empty() {
        let now = scenario.get_time();
        assert!(now < deadline, "{} transfers are not committed", pending.len());
        if unsent_count > 0 && now >= next_send {
            let transfer = scenario.create_transfer(0, 1, 1);
            scenario.send_transfers(&[transfer], Wait::Saved);
            pending.push((now, transfer));
            (unsent_count, next_send) = (unsent_count - 1, now + interval);
        }
        for (sent_at, _) in pending.extract_if(.., |(_, it)| is_committed(scenario, it)) {
            latency_max = latency_max.max(now - sent_at);
        }
        scenario.advance(MILLISECOND / 10);
    }
    latency_max
}

#[test]
fn an_idle_shard_commits_after_three_syncs_and_waits_for_nothing_else() {
    let mut scenario = create_scenario(5 * MILLISECOND, Duration::ZERO);
    let latency = measure_commit_latency(&mut scenario, 5, 25 * MILLISECOND);
    assert_eq!(latency.as_millis(), 15);
}

#[test]
fn a_transfer_does_not_wait_for_the_entries_on_a_long_link() {
    let one_way_time = 32 * MILLISECOND;
    let mut scenario = create_scenario(Duration::ZERO, one_way_time);
    let latency = measure_commit_latency(&mut scenario, 200, MILLISECOND);
    // The request's trip, the commit's round trip, and an eighth of that until the next entry.
    assert!(latency <= 3 * one_way_time + 9 * MILLISECOND, "{latency:?}");
}
