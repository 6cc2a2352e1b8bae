//! `healthy` and `/readyz` on real nodes.

use std::time::{Duration, Instant};

use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{ClusterHealth, NodeFault, NodeId, Transfer, TransferResult, Wait};
use bursa_server::{Tuning, find_free_base_port, write_tuning};
use serde_json::json;

const FLAGS: &str = "--shards 64 --accounts 128 --initial-balance 1000 --block-interval-ms 100";

const SMALL_FLAGS: &str = "--shards 4 --accounts 8 --initial-balance 1000 --block-interval-ms 100";

/// Polls without a pause, and so returns sooner than `bursa status --wait` would.
fn wait_until_healthy(cluster: &TestCluster) {
    let deadline = Instant::now() + TIMEOUT;
    let client = cluster.client.with_timeout(Duration::from_millis(500));
    loop {
        let statuses = cluster.block_on(client.get_node_statuses());
        let statuses = statuses.iter().flat_map(|(_, status)| status);
        let health = ClusterHealth::new(&client.get_map(), statuses);
        if health.is_complete() {
            return;
        }
        assert!(Instant::now() < deadline, "{health:?}");
    }
}

fn erase_in_turn(erase_count: u64) {
    let mut cluster = TestCluster::start(FLAGS);
    let transfer = Transfer { id: create_transfer_id(), from: 0, to: 1, amount: 7, max_fee: 0 };
    let settle_transfer = |cluster: &TestCluster| {
        cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Credited)).unwrap()[0]
    };
    settle_transfer(&cluster);
    for node in (0..erase_count).map(|index| (index % 3) as NodeId) {
        wait_until_healthy(&cluster);
        cluster.nodes.wipe_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
    }
    cluster.run_command("status --wait 60s").assert_code(0).assert_contains("healthy");
    let result = settle_transfer(&cluster);
    assert!(matches!(result, TransferResult::Credited { replayed: true, .. }), "{result:?}");
    cluster.assert_audit(128_000);
}

#[test]
fn each_node_may_be_erased_as_soon_as_the_cluster_is_healthy() {
    erase_in_turn(12);
}

#[test]
#[ignore = "takes several minutes; .ci/run runs it"]
fn two_hundred_erases_cost_no_leader() {
    erase_in_turn(200);
}

#[test]
fn nodes_stay_ready_but_the_cluster_is_degraded_while_another_node_is_down() {
    let mut cluster = TestCluster::start(FLAGS);
    wait_until_healthy(&cluster);
    cluster.nodes.kill_node(0).unwrap();
    let agent = ureq::Agent::new_with_config(ureq::Agent::config_builder().proxy(None).build());
    let end = Instant::now() + Duration::from_secs(4);
    while Instant::now() < end {
        for endpoint in &cluster.nodes.get_client_config().endpoints[1..] {
            agent.get(format!("{}/readyz", endpoint.trim_end_matches('/'))).call().unwrap();
        }
    }
    let status = cluster.run_json("status", 0);
    assert_eq!([&status["health"], &status["shards"][0]["health"]], ["degraded"; 2]);
}

#[test]
fn status_reports_the_result_of_an_election_that_is_under_way() {
    let mut cluster = TestCluster::start(SMALL_FLAGS);
    wait_until_healthy(&cluster);
    // The command connects through node 0, before the followers miss their leader.
    let leader = (0..4).map(|shard| cluster.get_leader(shard)).max().unwrap();
    cluster.nodes.pause_node(leader).unwrap();
    assert_eq!(cluster.run_json("status --timeout 60s", 0)["health"], "degraded");
}

#[test]
fn a_node_that_is_cut_off_names_its_fault_and_is_not_ready_until_it_is_back() {
    let mut cluster = TestCluster::start(SMALL_FLAGS);
    wait_until_healthy(&cluster);
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent = ureq::Agent::new_with_config(config.build());
    let client_config = cluster.nodes.get_client_config().clone();
    let send_request = |path: &str| {
        let url = format!("{}{path}", client_config.endpoints[2].trim_end_matches('/'));
        let authorization = format!("Bearer {}", client_config.token);
        agent.get(url).header("authorization", authorization).call().unwrap()
    };
    cluster.nodes.partition_node(2).unwrap();
    wait_until("node 2 reports its fault", || {
        let metrics = send_request("/metrics").body_mut().read_to_string().unwrap();
        metrics.contains("bursa_node_fault{cause=\"isolated\"} 1")
    });
    assert_eq!(send_request("/readyz").status(), 503);
    let output = cluster.run_command("status");
    output.assert_contains("isolated").assert_contains("Node 2 hears none of its peers");

    cluster.nodes.heal_node(2).unwrap();
    wait_until_healthy(&cluster);
    // `/readyz` reuses a status for 50 ms.
    wait_until("node 2 is ready", || send_request("/readyz").status() == 200);
}

#[test]
fn the_survivor_of_dead_peers_is_not_isolated_and_is_ready_after_a_recovery() {
    let mut cluster = TestCluster::start(SMALL_FLAGS);
    wait_until_healthy(&cluster);
    let client = cluster.client.clone();
    (1..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    let get_status = || cluster.block_on(client.get_node_status(0)).unwrap();
    wait_until("node 0 hears no peer", || get_status().health.fault == Some(NodeFault::Isolated));
    let output = cluster.run_command("status --timeout 1s").assert_contains("not_ready");
    assert!(!output.stdout.contains("isolated"), "{}", output.stdout);

    cluster.run_json("cluster recover-shard --all --accept-data-loss --lost-nodes 1,2", 0);
    wait_until("node 0 is ready", || get_status().ready);
    // Outlasts the timeout of an isolation.
    let get_height = || cluster.block_on(client.get_shard_status(0)).unwrap().summary.height;
    let end_height = get_height() + 20;
    wait_until("20 blocks are sealed", || {
        let status = get_status();
        assert_eq!((status.ready, status.health.fault), (true, None));
        get_height() >= end_height
    });
}

fn add_node(cluster: &mut TestCluster, host: &str) {
    let port = find_free_base_port(1).unwrap();
    let added = cluster.run_json(&format!("cluster add-node --host {host} --port {port}"), 0);
    cluster.nodes.start_node(added["node"].as_u64().unwrap() as NodeId).unwrap();
}

#[test]
fn a_complete_cluster_has_no_redundancy_until_it_has_three_nodes() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(1, SMALL_FLAGS));
    for (replica_count, expected) in [(1, "no_redundancy"), (2, "no_redundancy"), (3, "healthy")] {
        if replica_count > 1 {
            add_node(&mut cluster, "127.0.0.1");
        }
        let status = cluster.run_json("status --wait 60s", 0);
        assert_eq!(status["health"], expected);
        assert!(status["survives_zone_failure"].is_null());
        for shard in status["shards"].as_array().unwrap() {
            assert_eq!(shard["health"], expected);
            assert_eq!(shard["replicas"].as_array().unwrap().len(), replica_count);
        }
    }
}

#[test]
fn status_names_each_zone_whose_failure_would_stop_shards() {
    let hosts = ["east", "east", "west", "north"].map(|zone| format!("127.0.0.1/{zone}")).join(",");
    let flags = format!("{SMALL_FLAGS} --hosts {hosts}");
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(4, &flags));
    assert_eq!(cluster.run_json("status --wait 60s", 0)["survives_zone_failure"], true);
    cluster.run_command("status").assert_contains("any one may fail");

    cluster.nodes.kill_node(3).unwrap();
    wait_until("both remaining zones are critical", || {
        cluster.run_command("status").stdout.contains("east stops 4 shard(s), losing west stops 4")
    });
    cluster.nodes.start_node(3).unwrap();
    cluster.run_json("status --wait 60s", 0);

    let output = cluster.run_command("cluster drain-node 3").assert_code(0);
    output.assert_contains("losing east stops 4 shard(s)");
    let status = cluster.run_json("status --wait 60s", 0);
    assert_eq!(status["health"], "healthy");
    assert_eq!(status["survives_zone_failure"], false);
    assert_eq!(status["critical_zones"], json!({"east": 4}));

    add_node(&mut cluster, "127.0.0.1/south");
    wait_until("every shard spans three zones", || {
        cluster.run_command("status").stdout.contains("any one may fail")
    });
    cluster.run_json("status --wait 60s", 0);
    (0..2).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    cluster.assert_audit(8000);
}

#[test]
fn a_cluster_whose_disks_are_full_is_unavailable() {
    let mut cluster = TestCluster::start(SMALL_FLAGS);
    let tuning = Tuning { disk_reserve_mib: Some(1 << 30), ..Tuning::default() };
    write_tuning(&cluster.directory.get_data_directory(), &tuning).unwrap();
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    cluster.run_command("transfer --from 0 --to 1 --amount 1").assert_contains("disk_full");
    wait_until("shard 0 refuses transfers", || {
        let status = cluster.run_json("status", 1);
        assert_eq!(status["health"], "unavailable");
        status["shards"][0]["health"] == "refusing"
    });
}

/// A drain is refused while one of the node's shards is still moving to an added node.
fn drain_node(cluster: &TestCluster, node: NodeId) {
    wait_until("the drain is accepted", || {
        let output = cluster.run_command(&format!("cluster drain-node {node}"));
        assert!(output.code == 0 || output.stderr.contains("is down or lags"), "{output:?}");
        output.code == 0
    });
}

#[test]
fn a_wiped_node_rejoins_although_every_peer_of_its_first_map_was_removed() {
    let mut cluster = TestCluster::start(SMALL_FLAGS);
    cluster.run_command("transfer --from 0 --to 1 --amount 1").assert_code(0);
    (0..3).for_each(|_| add_node(&mut cluster, "127.0.0.1"));
    for node in 1..3 {
        drain_node(&cluster, node);
        cluster.run_json(&format!("cluster remove-node {node}"), 0);
        cluster.nodes.stop_node(node).unwrap();
    }
    let rebuild_node = |cluster: &mut TestCluster| {
        cluster.run_json("status --wait 60s", 0);
        cluster.nodes.wipe_node(0).unwrap();
        cluster.nodes.start_node(0).unwrap();
        let status = cluster.run_json("status --wait 60s", 0);
        assert_eq!(status["health"], "healthy");
        status["nodes"][0].clone()
    };
    assert_ne!(rebuild_node(&mut cluster)["replica_count"], 0);

    // Now it shares no shard with any member.
    drain_node(&cluster, 0);
    assert_eq!(rebuild_node(&mut cluster)["state"], "draining");
    cluster.assert_audit(8000);
}
