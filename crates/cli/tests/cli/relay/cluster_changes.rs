//! Readers of the feed through a CA rotation and a move to other nodes.

use std::fs::{self, File};

use bursa_client::{Client, ClientConfig};
use bursa_server::{find_free_base_port, get_client_config_path};

use super::support::{LOG_FILE, Receiver, Relay, read_feed};
use super::{FLAGS, pay_account};
use crate::support::{TIMEOUT, TestCluster, wait_until};

const ROTATE: &str = "cluster rotate-ca --clients-updated --timeout 60s";
const COPY_FLAG: &str = "--config copy/client.toml";

/// No later command updates the copy.
fn copy_client_files(cluster: &TestCluster) {
    fs::create_dir_all(cluster.directory.get_path().join("copy")).unwrap();
    for name in ["client.toml", "ca.pem"] {
        let text = cluster.directory.read_file(&format!("bursa-data/{name}"));
        cluster.directory.write_file(&format!("copy/{name}"), text);
    }
}

fn start_delivering_relay(cluster: &TestCluster, receiver: &Receiver, flags: &str) -> Relay {
    let relay = Relay::start(cluster, &receiver.get_url(), flags);
    pay_account(cluster, 0, 1);
    receiver.wait_for_events(2);
    relay
}

fn assert_whole_feed_arrives(cluster: &mut TestCluster, receiver: &Receiver) {
    (0..4).for_each(|payee| pay_account(cluster, payee, 2));
    let config =
        ClientConfig::load(get_client_config_path(&cluster.directory.get_data_directory()));
    cluster.client =
        cluster.block_on(Client::connect(&config.unwrap())).unwrap().with_timeout(TIMEOUT);
    let expected = read_feed(cluster);
    wait_until("every event is delivered", || receiver.get_unique_events() == expected);
}

fn remove_first_nodes(cluster: &mut TestCluster) {
    for node in 0..3 {
        cluster.run_command("status --wait 60s").assert_code(0);
        for command in ["drain-node", "remove-node"] {
            cluster.run_command(&format!("cluster {command} {node} --timeout 60s")).assert_code(0);
        }
        cluster.nodes.kill_node(node).unwrap();
    }
}

#[test]
fn the_relay_and_a_following_reader_load_a_new_ca() {
    let (mut cluster, receiver) =
        (TestCluster::start(&format!("{FLAGS} --tls")), Receiver::start());
    let mut command = cluster.directory.create_command("events --follow");
    command.stdout(File::create(cluster.directory.get_path().join("events.txt")).unwrap());
    let _reader = Relay::spawn(command);
    let _relay = start_delivering_relay(&cluster, &receiver, "");
    wait_until("the reader runs", || cluster.directory.read_file("events.txt").contains("0.01"));
    cluster.run_command(ROTATE).assert_code(0);
    for node in 0..3 {
        cluster.nodes.stop_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
        cluster.run_command("status --wait 60s").assert_code(0);
    }
    assert_whole_feed_arrives(&mut cluster, &receiver);
    wait_until("the reader follows", || cluster.directory.read_file("events.txt").contains("0.02"));
}

#[test]
fn a_relay_whose_ca_file_is_outdated_exits_with_the_cause() {
    let (mut cluster, receiver) =
        (TestCluster::start(&format!("{FLAGS} --tls")), Receiver::start());
    copy_client_files(&cluster);
    let relay = start_delivering_relay(&cluster, &receiver, COPY_FLAG);
    cluster.run_command(ROTATE).assert_code(0);
    assert_eq!(relay.wait_for_exit_code(), Some(2));
    let log = cluster.directory.read_file(LOG_FILE);
    assert!(log.contains("copy the cluster's ca.pem"), "{log}");

    copy_client_files(&cluster);
    let _relay = Relay::start(&cluster, &receiver.get_url(), COPY_FLAG);
    assert_whole_feed_arrives(&mut cluster, &receiver);
}

#[test]
fn a_relay_follows_a_move_to_other_nodes_while_its_receiver_is_down() {
    let (mut cluster, mut receiver) = (TestCluster::start(FLAGS), Receiver::start());
    let _relay = start_delivering_relay(&cluster, &receiver, "");
    receiver.kill();
    // One page is being delivered, and the next has been read.
    (0..3).for_each(|payee| pay_account(&cluster, payee, 3));
    assert_eq!([(); 3].map(|()| cluster.add_node()), [3, 4, 5]);
    remove_first_nodes(&mut cluster);
    receiver.restart();
    assert_whole_feed_arrives(&mut cluster, &receiver);
}

#[test]
fn a_silent_node_does_not_hide_a_certificate_error() {
    let mut cluster = TestCluster::start(&format!("{FLAGS} --tls"));
    copy_client_files(&cluster);
    cluster.run_command(ROTATE).assert_code(0);
    cluster.nodes.pause_node(2).unwrap();
    let output = cluster.run_command(&format!("events {COPY_FLAG}"));
    output.assert_code(4).assert_contains("invalid peer certificate");
}

#[test]
fn an_idle_client_finds_the_new_nodes_through_an_endpoint() {
    let mut cluster = TestCluster::start(FLAGS);
    // Like a load balancer's, this endpoint leads to a node that the client's map lacks.
    let (mut config, port) =
        (cluster.nodes.get_client_config().clone(), find_free_base_port(1).unwrap());
    config.endpoints.push(format!("http://127.0.0.1:{port}"));
    let client = cluster.block_on(Client::connect(&config)).unwrap().with_timeout(TIMEOUT);
    cluster.run_json(&format!("cluster add-node --port {port}"), 0);
    cluster.nodes.start_node(3).unwrap();
    assert_eq!([(); 2].map(|()| cluster.add_node()), [4, 5]);
    remove_first_nodes(&mut cluster);
    assert_eq!(cluster.block_on(client.get_account(1)).unwrap().unwrap().balance, 100_000);
}
