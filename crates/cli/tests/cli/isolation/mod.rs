//! One client cannot take a node down or lock the others out. `examples/isolation.rs` times this.

mod every_request;
mod flood;
mod heavy_clients;
mod http1;
mod http2;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::sync::atomic::Ordering;

use crate::support::{EXECUTABLE, TIMEOUT, TestCluster, TestDirectory, wait_until};
use bursa_client::{Client, ClientConfig, create_transfer_id};
use bursa_protocol::wire::{self, RequestFrame};
use bursa_protocol::{DetailedTransfer, HistoryQuery, Operation, Request, Transfer, Wait};
use bursa_server::LocalCluster;
use heavy_clients::{Case, FULL_PAGE_PATH, HeavyLoad, INIT_FLAGS, Target};
use rustix::process::{Pid, Signal, kill_process};

const PEAK_MEMORY_BYTES_MAX: u64 = 1 << 30;

fn create_target(config: &ClientConfig) -> Target {
    Target {
        address: config.endpoints[0].trim_start_matches("http://").into(),
        token: config.token.clone(),
    }
}

fn start_node_with_history() -> (TestCluster, Target) {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, INIT_FLAGS));
    let target = create_target(cluster.nodes.get_client_config());
    target.write_history().unwrap();
    (cluster, target)
}

/// Makes new connections with the heavy clients' own token. No request may be refused.
async fn assert_bystander_is_served(config: &ClientConfig) {
    let mut connection = create_target(config).connect().unwrap();
    connection.send_transfers(2, 0, 100).unwrap();
    connection.fetch_text("GET", "/v1/accounts/2/statement?limit=100", "").unwrap();
    let client = Client::connect(config).await.unwrap().with_timeout(TIMEOUT);
    let transfer = Transfer { id: create_transfer_id(), from: 2, to: 1, amount: 1, max_fee: 0 };
    let results = client.transfer(vec![transfer], Wait::Credited).await.unwrap();
    assert_eq!(results[0].get_status_name(), "credited");
    assert_eq!(client.get_events(0, 0, 100).await.unwrap().len(), 100);
}

/// Serves a bystander until `is_finished` shows that the node has taken the load of `case`.
fn check_case(case: Case, is_finished: impl Fn(&HeavyLoad) -> bool) {
    let (mut cluster, target) = start_node_with_history();
    let load = HeavyLoad::start(case, &target).unwrap();
    wait_until("the node has taken the load", || {
        let is_finished = is_finished(&load);
        cluster.block_on(assert_bystander_is_served(cluster.nodes.get_client_config()));
        is_finished
    });
    drop(load);
    // The memory of the closed connections is free again.
    let page = target.connect().unwrap().fetch_text("GET", FULL_PAGE_PATH, "").unwrap();
    assert_eq!(page.matches("\"debit\"").count(), 65_536);
    let events = cluster.block_on(cluster.client.get_events(0, 0, 65_536)).unwrap();
    assert!(events.iter().map(|event| event.index).eq(0..65_536));
    cluster.nodes.check_nodes().unwrap();
    let peak_bytes = cluster.nodes.get_peak_rss_bytes(0);
    assert!(peak_bytes < PEAK_MEMORY_BYTES_MAX, "{case:?} took {} MiB", peak_bytes >> 20);
}

fn has_responses(count: u64) -> impl Fn(&HeavyLoad) -> bool {
    move |load| load.response_count.load(Ordering::Relaxed) >= count
}

#[test]
fn unread_pages_take_bounded_memory() {
    // More pages than fit in the budget, so stalled connections must have been closed.
    check_case(Case::UnreadPages, |load| load.count_served_sockets() >= 12);
    check_case(Case::UnreadBinaryPages, |load| load.count_served_sockets() >= 12);
}

#[test]
fn a_declared_length_reserves_nothing() {
    check_case(Case::EmptyUploads, |_| true);
}

#[test]
fn stalled_uploads_take_bounded_memory() {
    check_case(Case::StalledUploads, has_responses(300));
    check_case(Case::StalledFrames, has_responses(300));
}

#[test]
fn heavy_readers_take_bounded_memory() {
    for case in [Case::FeedReaders, Case::StatementReaders, Case::BinaryReaders] {
        check_case(case, has_responses(20));
    }
}

/// The token's share holds about a dozen of these pages, so the others wait for memory.
#[test]
fn a_cancelled_read_stops_waiting_and_is_not_run() {
    const READ_COUNT: u64 = 200;
    let (_cluster, target) = start_node_with_history();
    let mut connection = target.connect_binary().unwrap().into_socket();
    let operation = Operation::History(HistoryQuery::GetEvents { first_index: 0, limit: 65_536 });
    let mut frames = Vec::new();
    for request in [Request::Shard { shard: 0, operation }, Request::CancelRead] {
        for tag in 0..READ_COUNT {
            wire::encode_frame(&RequestFrame::without_timeout(tag, request.clone()), &mut frames);
        }
    }
    connection.write_all(&frames).unwrap();
    let (mut page_count, mut refusal_count) = (0, 0);
    while page_count + refusal_count < READ_COUNT {
        let mut length = [0; 4];
        connection.read_exact(&mut length).unwrap();
        let mut payload = vec![0; u32::from_le_bytes(length) as usize];
        connection.read_exact(&mut payload).unwrap();
        match wire::decode_fragment(&payload) {
            Some((_, is_last)) => page_count += u64::from(is_last),
            None => refusal_count += 1,
        }
    }
    assert!(page_count < READ_COUNT / 2, "{page_count} pages were read");
}

#[test]
fn oversized_lists_are_refused_before_they_are_allocated() {
    check_case(Case::OversizedLists, has_responses(100));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_leave_descriptors_for_the_disk_and_for_new_clients() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let directory = TestDirectory::init_cluster(1, INIT_FLAGS);
    let script = directory.get_path().join("limited");
    directory
        .write_file("limited", format!("#!/bin/sh\nulimit -n 1024\nexec '{EXECUTABLE}' \"$@\"\n"));
    std::fs::set_permissions(&script, std::fs::Permissions::from_mode(0o700)).unwrap();
    let mut nodes = LocalCluster::start(&script, &directory.get_data_directory()).unwrap();
    let peer_port = nodes.wait_until_ready(TIMEOUT).await.unwrap().get_map().nodes[0].peer_port;
    let config = nodes.get_client_config().clone();
    let target = create_target(&config);
    let mut established = target.connect().unwrap();
    established.send_transfers(0, 2, 100).unwrap();

    let peer_target = Target { address: format!("127.0.0.1:{peer_port}"), ..target.clone() };
    let loads =
        [&target, &peer_target].map(|it| HeavyLoad::start(Case::IdleConnections, it).unwrap());
    wait_until("the excess is closed", || {
        loads.iter().all(|load| load.count_served_sockets() >= 550)
    });
    established.send_transfers(0, 2, 100).unwrap();
    target.write_history().unwrap();
    assert_bystander_is_served(&config).await;

    let _sessions = HeavyLoad::start(Case::IdleSessions, &target).unwrap();
    assert_bystander_is_served(&config).await;
    nodes.check_nodes().unwrap();
}

#[test]
fn refunds_of_a_much_refunded_original_take_bounded_memory() {
    const REFUND_COUNT: u64 = 16_000;
    let flags = "--shards 1 --accounts 300 --initial-balance 100000";
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, flags));
    let create_transfer =
        |from, to, amount| Transfer { id: create_transfer_id(), from, to, amount, max_fee: 0 };
    let original = create_transfer(0, 1, REFUND_COUNT + 1);
    cluster.send_bulk_transfers(&[original]);
    let send_refunds = |payers: Vec<u64>| {
        let create_refund = |from| {
            DetailedTransfer::from(create_transfer(from, 0, 1)).with_refund_of(Some(original.id))
        };
        let refunds = payers.into_iter().map(create_refund).collect();
        let results = cluster.block_on(cluster.client.transfer_detailed(refunds, Wait::Saved));
        Vec::from_iter(results.unwrap().iter().map(|result| result.get_reason_name()))
    };
    assert!(send_refunds(vec![1; REFUND_COUNT as usize]).iter().all(Option::is_none));

    let peak_bytes = cluster.nodes.get_peak_rss_bytes(0);
    assert_eq!(send_refunds((2..258).collect()), [Some("unknown_original"); 256]);
    let growth_bytes = cluster.nodes.get_peak_rss_bytes(0) - peak_bytes;
    assert!(growth_bytes < 128 << 20, "the batch took {} MiB", growth_bytes >> 20);
    assert_eq!(send_refunds(vec![1, 1]), [None, Some("refund_exceeds_original")]);
}

#[test]
fn a_node_serves_after_sighup() {
    let directory = TestDirectory::init_cluster(1, INIT_FLAGS);
    let mut command = directory.create_command("node --data-dir bursa-data/node-0");
    command.env("BURSA_SUPERVISED", "1").stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut node = command.spawn().unwrap();
    directory.run_command("status --wait 60s").assert_code(0);
    kill_process(Pid::from_child(&node), Signal::HUP).unwrap();
    let mut lines = BufReader::new(node.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("ignoring SIGHUP")));
    directory.run_command("balance 0").assert_code(0);
    node.kill().unwrap();
    node.wait().unwrap();
}

#[test]
fn a_node_serves_and_stops_while_nobody_reads_its_log() {
    let directory = TestDirectory::init_cluster(1, INIT_FLAGS);
    let config = ClientConfig::load(directory.get_data_directory().join("client.toml")).unwrap();
    let target = create_target(&config);
    let mut command = directory.create_command("node --data-dir bursa-data/node-0");
    // A supervised node exits with this process, also if the test fails.
    command.env("BURSA_LOG", "debug").env("BURSA_SUPERVISED", "1").stdin(Stdio::piped());
    let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
    let _stdin = node.stdin.take();
    let is_ready =
        || target.connect().and_then(|mut it| it.fetch_text("GET", "/readyz", "")).is_ok();
    wait_until("the node is ready", is_ready);

    // Each is logged with about 150 bytes, and a pipe holds 64 KiB.
    for _ in 0..2000 {
        let mut stream = TcpStream::connect(&target.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(b"\0\r\n\r\n").unwrap();
        std::io::copy(&mut stream, &mut std::io::sink()).unwrap();
    }
    assert!(rustix::io::ioctl_fionread(node.stderr.as_ref().unwrap()).unwrap() > 60_000);
    target.connect().unwrap().send_transfers(0, 1, 10).unwrap();
    kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    wait_until("the node exits", || node.try_wait().unwrap().is_some());
    assert!(node.wait().unwrap().success());
}
