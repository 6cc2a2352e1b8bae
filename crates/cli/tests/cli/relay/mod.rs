//! `bursa relay`. python/tests/test_relay.py verifies its signatures with the reference library.

mod cluster_changes;
pub mod support;

use std::collections::BTreeSet;

use axum::http::StatusCode;
use bursa_server::Tuning;
use serde_json::{Value, json};

use self::support::{LOG_FILE, Receiver, Relay, Reply, read_feed};
use crate::load::{start_cluster, start_load};
use crate::payroll::start_cluster_with_dead_shard;
use crate::support::{TestCluster, wait_until};

const FLAGS: &str = "--shards 4 --accounts 8 --initial-balance 100000 --block-interval-ms 100";

fn pay_account(cluster: &TestCluster, payee: u64, amount: u64) {
    cluster.run_json(&format!("transfer --from 4 --to {payee} --amount 0.0{amount}"), 0);
    wait_until("the transfer is credited", || cluster.run_json("audit", 0)["in_flight"] == "0");
}

fn get_amounts(receiver: &Receiver) -> Value {
    receiver.get_unique_events().iter().map(|event| event["amount"].clone()).collect()
}

#[test]
fn every_event_arrives_in_order_through_kills_of_the_relay_the_receiver_and_each_node() {
    let mut cluster = start_cluster(3, &Tuning::default());
    let (mut receiver, load) = (Receiver::start(), start_load(&cluster));
    let mut relay = Relay::start(&cluster, &receiver.get_url(), "");
    let wait_for_delivery = |receiver: &Receiver| {
        let count = receiver.lock_recording().events.len();
        receiver.wait_for_events(count + 5000);
    };
    for node in 0..3 {
        cluster.nodes.kill_node(node).unwrap();
        wait_for_delivery(&receiver);
        receiver.kill();
        load.wait_for_progress();
        receiver.restart();
        for _ in 0..2 {
            wait_for_delivery(&receiver);
            drop(relay);
            relay = Relay::start(&cluster, &receiver.get_url(), "");
        }
        cluster.nodes.start_node(node).unwrap();
        cluster.wait_until_ready();
    }
    load.assert_no_failure(&cluster);

    let expected = read_feed(&cluster);
    wait_until("every event is delivered", || receiver.get_unique_events().len() >= expected.len());
    assert!(receiver.get_unique_events() == expected, "the events differ from the feed");
}

#[test]
fn a_failed_delivery_is_retried_at_the_same_url_and_delays_no_transfer() {
    let (cluster, receiver) = (TestCluster::start(FLAGS), Receiver::start());
    let failures = [307, 302, 400, 429, 500].map(|it| Reply::Status(it.try_into().unwrap()));
    receiver.lock_recording().scripted_replies.extend([Reply::Hang; 2].into_iter().chain(failures));
    pay_account(&cluster, 0, 1);
    let url = receiver.get_url().replace("//", "//user:password@") + "?key=password";
    let relay = Relay::start(&cluster, &url, "--request-timeout 1h");
    wait_until("the request hangs", || receiver.lock_recording().requests.len() == 1);
    pay_account(&cluster, 0, 2);
    cluster
        .run_command(&format!("relay --webhook {url}"))
        .assert_code(2)
        .assert_contains("another");
    drop(relay);

    let relay = Relay::start(&cluster, &url, "--request-timeout 2s");
    receiver.wait_for_events(4);
    assert_eq!(get_amounts(&receiver), json!(["1", "1", "2", "2"]));
    let requests = receiver.lock_recording().requests[1..].to_vec();
    assert!(requests.len() >= 7 && requests[0].0 == "/hook", "{requests:?}");
    assert_eq!(BTreeSet::from_iter(requests).len(), 1);

    receiver.lock_recording().scripted_replies.push_back(Reply::Status(StatusCode::GONE));
    pay_account(&cluster, 0, 3);
    assert_eq!(relay.wait_for_exit_code(), Some(1));
    let _relay = Relay::start(&cluster, &url, "");
    receiver.wait_for_events(6);
    assert_eq!(get_amounts(&receiver), json!(["1", "1", "2", "2", "3", "3"]));
    assert_eq!(receiver.lock_recording().events.len(), 6, "the stored cursor was not used");

    let log = cluster.directory.read_file(LOG_FILE);
    let secret = cluster.directory.read_file("bursa-relay/secret");
    assert!(log.contains("307") && log.contains("timed out"), "{log}");
    assert!(!log.contains("password") && !log.contains(&secret.trim()["whsec_".len()..]), "{log}");
}

#[test]
fn a_killed_relay_repeats_at_most_its_last_two_pages() {
    let (cluster, receiver) = (TestCluster::start(FLAGS), Receiver::start());
    let deliver_page = |amount: usize| {
        pay_account(&cluster, 0, amount as u64);
        wait_until("the credit is delivered", || receiver.get_unique_events().len() == amount);
    };
    let relay = Relay::start(&cluster, &receiver.get_url(), "--kinds credit");
    (1..=5).for_each(deliver_page);
    drop(relay);
    let _relay = Relay::start(&cluster, &receiver.get_url(), "--kinds credit");
    deliver_page(6);
    let events = receiver.lock_recording().events.clone();
    let amounts = Vec::from_iter(events[5..].iter().map(|it| it["amount"].as_str().unwrap()));
    assert!(["4", "5", "6"].ends_with(&amounts), "{amounts:?} followed the kill");
}

#[test]
fn a_relay_selects_its_start_its_shards_and_its_kinds() {
    let (cluster, receiver) = (TestCluster::start(FLAGS), Receiver::start());
    pay_account(&cluster, 1, 1);
    let flags = "--since latest --shards 1-2 --kinds credit --batch-size 1";
    let relay = Relay::start(&cluster, &receiver.get_url(), flags);
    wait_until("the relay starts", || cluster.directory.read_file(LOG_FILE).contains("relaying"));
    drop(relay);
    // The stored cursor takes precedence over `--since`.
    (0..4).for_each(|payee| pay_account(&cluster, payee, 2 + payee));
    let _relay = Relay::start(&cluster, &receiver.get_url(), flags);
    receiver.wait_for_events(2);
    assert_eq!(get_amounts(&receiver), json!(["3", "4"]));
}

#[test]
fn a_new_relay_of_a_live_shard_does_not_wait_for_a_dead_one() {
    let (cluster, _, [_, alive, dead]) = start_cluster_with_dead_shard(|_, _| {});
    let (receiver, flags) = (Receiver::start(), format!("--since latest --shards {alive}"));
    let relay = Relay::start(&cluster, &receiver.get_url(), &flags);
    let is_logged = |text: &str| cluster.directory.read_file(LOG_FILE).contains(text);
    let warning = format!("shard {dead} is unavailable");
    wait_until("the relay starts or warns", || is_logged("relaying") || is_logged(&warning));
    assert!(is_logged("relaying"), "the relay waits for a shard that --shards omits");

    drop(relay);
    let _relay = Relay::start(&cluster, &receiver.get_url(), &format!("{flags},{dead}"));
    let count_starts = || cluster.directory.read_file(LOG_FILE).matches("relaying").count();
    wait_until("the relay starts although the added shard is dead", || count_starts() == 2);
}

#[test]
fn a_shard_that_is_added_to_the_selection_starts_at_the_time_of_since() {
    let (cluster, receiver) = (TestCluster::start(FLAGS), Receiver::start());
    pay_account(&cluster, 2, 1);
    let flags = "--since latest --kinds credit --shards";
    let relay = Relay::start(&cluster, &receiver.get_url(), &format!("{flags} 1"));
    wait_until("the relay starts", || cluster.directory.read_file(LOG_FILE).contains("relaying"));
    drop(relay);
    pay_account(&cluster, 2, 2);
    let _relay = Relay::start(&cluster, &receiver.get_url(), &format!("{flags} 1-2"));
    receiver.wait_for_events(1);
    assert_eq!(get_amounts(&receiver), json!(["2"]));
}

#[test]
fn a_shard_that_is_added_with_an_earlier_since_keeps_its_position_through_a_restart() {
    let (cluster, receiver) = (TestCluster::start(FLAGS), Receiver::start());
    (1..=3).for_each(|amount| pay_account(&cluster, 2, amount));
    let credit = read_feed(&cluster).into_iter().find(|it| it["shard"] == 2 && it["amount"] == "2");
    let since = bursa_client::format_time(credit.unwrap()["unix_ms"].as_u64().unwrap());
    let relay = Relay::start(&cluster, &receiver.get_url(), "--since latest --shards 1");
    wait_until("the relay starts", || cluster.directory.read_file(LOG_FILE).contains("relaying"));
    drop(relay);

    std::fs::remove_file(cluster.directory.get_path().join("bursa-relay/cursor")).unwrap();
    receiver.lock_recording().scripted_replies.push_back(Reply::Hang);
    let flags = format!("--since {since} --shards 1-2 --request-timeout 1h");
    let relay = Relay::start(&cluster, &receiver.get_url(), &flags);
    wait_until("the request hangs", || receiver.lock_recording().requests.len() == 1);
    drop(relay);
    let _relay = Relay::start(&cluster, &receiver.get_url(), &flags);
    receiver.wait_for_events(2);
    assert_eq!(get_amounts(&receiver), json!(["2", "3"]));
}

#[test]
fn bad_arguments_are_refused_without_quoting_a_secret() {
    let (cluster, receiver) = (TestCluster::start(FLAGS), Receiver::start());
    let url = receiver.get_url();
    cluster.directory.write_file("short", "whsec_c2hvcnQ=\n");
    for (flags, expected) in [
        (String::new(), "--webhook"),
        ("--webhook /hook".into(), "--webhook"),
        (format!("--webhook {}", url.replace("http", "ftp")), "--webhook"),
        (format!("--webhook {url} --shards 4"), "--shards"),
        (format!("--webhook {url} --kinds payment"), "--kinds"),
        (format!("--webhook {url} --batch-size 0"), "--batch-size"),
        (format!("--webhook {url} --since 2999-01-01T00:00:00Z"), "--since"),
        (format!("--webhook {url} --secret-file short"), "--secret-file"),
        (format!("--webhook {url} --secret-file whsec_c2hvcnQ="), "--secret-file"),
    ] {
        let output = cluster.run_command(&format!("relay {flags}"));
        assert!(!output.assert_code(2).assert_contains(expected).stderr.contains("c2hvcnQ"));
    }
    cluster.directory.write_file("bursa-relay/cursor", "damaged");
    cluster.run_command(&format!("relay --webhook {url}")).assert_code(2).assert_contains("cursor");
    assert!(receiver.lock_recording().requests.is_empty());
}

#[test]
fn an_unwritable_log_ends_no_delivery_and_changes_no_exit_code() {
    let (cluster, receiver) = (TestCluster::start(FLAGS), Receiver::start());
    let create_command = |arguments: &str| {
        let mut command = cluster.directory.create_command(arguments);
        command.stderr(std::fs::File::create("/dev/full").unwrap());
        command
    };
    receiver.lock_recording().scripted_replies.push_back(Reply::Status(StatusCode::BAD_GATEWAY));
    let _relay = Relay::spawn(create_command(&format!("relay --webhook {}", receiver.get_url())));
    pay_account(&cluster, 0, 1);
    receiver.wait_for_events(2);
    for (arguments, code) in
        [("balance 99", 1), ("cluster remove-node 0", 1), ("relay --webhook x", 2)]
    {
        assert_eq!(create_command(arguments).status().unwrap().code(), Some(code), "{arguments}");
    }
}

#[test]
fn retry_after_delays_a_delivery_by_at_most_a_minute() {
    let (cluster, receiver) = (TestCluster::start(FLAGS), Receiver::start());
    receiver.lock_recording().scripted_replies.push_back(Reply::RetryAfterHour);
    let _relay = Relay::start(&cluster, &receiver.get_url(), "");
    pay_account(&cluster, 0, 1);
    let read_log = || cluster.directory.read_file(LOG_FILE);
    wait_until("the delivery has failed", || read_log().contains("503"));
    assert!(read_log().contains("retrying in 60s"), "{}", read_log());
}
