//! What a webhook's receiver sees of a rewind.

use std::collections::BTreeSet;

use axum::http::StatusCode;
use bursa_client::format_time;
use bursa_protocol::NodeId;

use super::{
    create_transfers, restore_copies, settle_new_transfer, settle_transfers, start_cluster,
    take_copies,
};
use crate::relay::support::{LOG_FILE, Receiver, Relay, Reply, read_feed};
use crate::support::{TestCluster, wait_until};

#[test]
fn a_relay_stops_at_a_rewind_and_the_events_that_reuse_an_index_have_new_ids() {
    let ((mut cluster, nodes), receiver) = (start_cluster(3), Receiver::start());
    settle_new_transfer(&cluster, 1, 3, 1);
    take_copies(&mut cluster, &nodes);
    settle_new_transfer(&cluster, 1, 3, 2);
    let old_events = read_feed(&cluster);
    let relay = Relay::start(&cluster, &receiver.get_url(), "");
    let cursor_path = cluster.directory.get_path().join("bursa-relay/cursor");
    wait_until("the cursor is stored", || cursor_path.metadata().is_ok_and(|it| it.len() > 1));
    assert_eq!(receiver.get_unique_events(), old_events);

    resume_from_copies(&mut cluster, &nodes);
    (0..3).for_each(|_| drop(settle_new_transfer(&cluster, 1, 3, 2)));
    assert_eq!(relay.wait_for_exit_code(), Some(2));
    assert!(cluster.directory.read_file(LOG_FILE).contains("--since"));

    std::fs::remove_file(cursor_path).unwrap();
    let since = format_time(old_events[2]["unix_ms"].as_u64().unwrap());
    let _relay = Relay::start(&cluster, &receiver.get_url(), &format!("--since {since}"));
    let new_events = read_feed(&cluster);
    // The first transfer is in both histories, and precedes `--since`.
    let expected_count = old_events.len() + new_events.len() - 2;
    wait_until("every event is delivered", || receiver.get_unique_events().len() >= expected_count);
    let events = receiver.get_unique_events();
    assert_eq!(events.len(), expected_count);
    // The first relay may have delivered the other shard's new events, so only these have one copy.
    let count_copies =
        |event| receiver.lock_recording().events.iter().filter(|&it| it == event).count();
    assert!(old_events.iter().all(|event| count_copies(event) == 1));
    assert!(new_events.iter().all(|event| events.contains(event)));
    let at_reused_index = events.iter().filter(|it| it["shard"] == 1 && it["index"] == 1);
    assert!(BTreeSet::from_iter(at_reused_index.map(|it| it["event_id"].as_str())).len() > 2);
}

/// Runs a relay until the receiver has accepted one request, and hangs on the next one of the same page.
fn interrupt_first_page(cluster: &TestCluster, receiver: &Receiver) {
    let replies = [Reply::Status(StatusCode::NO_CONTENT), Reply::Hang];
    receiver.lock_recording().scripted_replies.extend(replies);
    let _relay = Relay::start(cluster, &receiver.get_url(), "--concurrency 1 --batch-size 10");
    wait_until("the second request arrives", || receiver.lock_recording().requests.len() >= 2);
}

fn resume_from_copies(cluster: &mut TestCluster, nodes: &[NodeId]) {
    restore_copies(cluster, nodes);
    let command = "cluster resume-shard --all --timeout 60s";
    wait_until("the shards are resumed", || cluster.run_command(command).code == 0);
}

#[test]
fn a_restarted_relay_stops_at_a_rewind_of_a_partly_delivered_page() {
    let ((mut cluster, nodes), receiver) = (start_cluster(3), Receiver::start());
    take_copies(&mut cluster, &nodes);
    settle_transfers(&cluster, &create_transfers(1, 3, 1, 10));
    interrupt_first_page(&cluster, &receiver);
    resume_from_copies(&mut cluster, &nodes);
    settle_transfers(&cluster, &create_transfers(1, 3, 2, 20));

    let relay = Relay::start(&cluster, &receiver.get_url(), "--shards 1");
    assert_eq!(relay.wait_for_exit_code(), Some(2));
    assert!(receiver.get_unique_events().is_empty());
}

#[test]
fn a_relay_that_restarts_at_a_time_still_delivers_its_earlier_backlog() {
    let ((cluster, _), receiver) = (start_cluster(3), Receiver::start());
    settle_transfers(&cluster, &create_transfers(0, 2, 1, 10));
    interrupt_first_page(&cluster, &receiver);
    settle_new_transfer(&cluster, 1, 3, 1);
    let events = read_feed(&cluster);
    let since = format_time(events.last().unwrap()["unix_ms"].as_u64().unwrap());

    std::fs::remove_file(cluster.directory.get_path().join("bursa-relay/cursor")).unwrap();
    let _relay = Relay::start(&cluster, &receiver.get_url(), &format!("--since {since}"));
    receiver.wait_for_events(events.len());
    assert_eq!(receiver.get_unique_events(), events);
}
