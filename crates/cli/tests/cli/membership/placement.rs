//! Five replicas, live changes of the replica count, and the leader zone.

use bursa_protocol::NodeId;
use bursa_server::find_free_base_port;
use serde_json::Value;

use crate::load::{Load, SHARD_COUNT, create_init_flags};
use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};

#[track_caller]
fn wait_for_health(cluster: &TestCluster, replica_count: usize) -> Value {
    let status = cluster.run_json("status --wait 60s", 0);
    assert_eq!(status["replica_count"], replica_count, "{status}");
    for shard in status["shards"].as_array().unwrap() {
        assert_eq!(shard["replicas"].as_array().unwrap().len(), replica_count, "{status}");
    }
    status
}

#[test]
fn five_replicas_survive_two_killed_and_two_erased_nodes_under_load() {
    let flags = format!("{} --replica-count 5", create_init_flags());
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(5, &flags));
    let load = Load::start(&cluster, TIMEOUT);
    for is_erased in [false, true] {
        wait_for_health(&cluster, 5);
        let leader = cluster.get_leader(0);
        let nodes = [leader, (leader + 1) % 5];
        for node in nodes {
            cluster.nodes.kill_node(node).unwrap();
            if is_erased {
                cluster.nodes.wipe_node(node).unwrap();
            }
        }
        load.wait_for_progress();
        assert_eq!(cluster.run_json("status", 0)["health"], "degraded");
        nodes.into_iter().for_each(|node| cluster.nodes.start_node(node).unwrap());
    }
    wait_for_health(&cluster, 5);
    load.assert_no_failure(&cluster);
}

#[test]
fn the_replica_count_changes_in_both_directions_under_load() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(4, &create_init_flags()));
    let load = Load::start(&cluster, TIMEOUT);
    let output = cluster.run_command("cluster set-replica-count 5").assert_code(1);
    output.assert_contains("replica_count is 5, but the cluster has only 4 active nodes");
    cluster.run_command("cluster set-replica-count 4").assert_code(2).assert_contains("3 or 5");
    cluster.add_node();
    let output = cluster.run_command("cluster set-replica-count 5 --no-wait").assert_code(0);
    output.assert_contains("the change to 5 replicas has started");
    assert_eq!(cluster.run_json("cluster set-replica-count 5", 0)["replica_count"], 5);
    wait_for_health(&cluster, 5);
    cluster.run_command("cluster drain-node 0").assert_code(1).assert_contains("add a node first");

    // Two nodes are gone for good, and no node replaces them.
    (0..2).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    load.wait_for_progress();
    cluster.run_json("cluster set-replica-count 3", 0);
    (0..2).for_each(|node| drop(cluster.run_json(&format!("cluster remove-node {node}"), 0)));
    wait_for_health(&cluster, 3);
    load.assert_no_failure(&cluster);
}

#[test]
fn init_refuses_five_replicas_on_fewer_nodes_and_defaults_to_five_nodes() {
    let directory = TestDirectory::create();
    let output = directory.run_command("init --nodes 4 --replica-count 5").assert_code(2);
    output.assert_contains("replica_count is 5");
    directory.run_command("init --replica-count 5").assert_code(0).assert_contains("5 nodes");
}

#[test]
fn the_leaders_stay_in_the_leader_zone_while_it_is_up() {
    let (directory, port) = (TestDirectory::create(), find_free_base_port(3).unwrap());
    let hosts = "127.0.0.1/east,127.0.0.1/west,127.0.0.1/north";
    let arguments = format!("init --hosts {hosts} --base-port {port} {}", create_init_flags());
    directory.run_command(&arguments).assert_code(0);
    let mut cluster = TestCluster::launch(directory);
    let load = Load::start(&cluster, TIMEOUT);
    let count_leaders = |cluster: &TestCluster, node: NodeId| {
        (0..SHARD_COUNT).filter(|&shard| cluster.get_leader(shard) == node).count() as u32
    };
    cluster.run_command("cluster set-leader-zone south").assert_code(1).assert_contains("south");
    cluster.run_json("cluster set-leader-zone west", 0);
    wait_until("node 1 leads every shard", || count_leaders(&cluster, 1) == SHARD_COUNT);
    cluster.run_command("status").assert_contains("leaders in the leader zone west");

    cluster.nodes.kill_node(1).unwrap();
    cluster.nodes.wipe_node(1).unwrap();
    load.wait_for_progress();
    cluster.nodes.start_node(1).unwrap();
    wait_until("node 1 leads every shard again", || count_leaders(&cluster, 1) == SHARD_COUNT);

    cluster.run_json("cluster set-leader-zone --clear", 0);
    wait_until("other nodes lead", || count_leaders(&cluster, 1) < SHARD_COUNT);
    assert_eq!(wait_for_health(&cluster, 3)["leader_zone"], Value::Null);
    load.assert_no_failure(&cluster);
}

#[test]
fn a_new_cluster_has_copysets_until_they_are_turned_off() {
    let cluster = TestCluster::start(&create_init_flags());
    assert_eq!(cluster.run_json("status", 0)["has_copysets"], true);
    cluster.run_command("cluster set-copysets maybe").assert_code(2);
    cluster.run_json("cluster set-copysets off", 0);
    wait_until("copysets are off", || cluster.run_json("status", 0)["has_copysets"] == false);
}

#[test]
fn a_backup_of_three_replicas_is_restored_onto_five() {
    let original = TestCluster::start(&create_init_flags());
    original.run_json("transfer --from 0 --to 1 --amount 1", 0);
    let balance = original.get_balance(1);
    let url = format!("file://{}", original.directory.get_path().join("store").display());
    std::fs::create_dir(original.directory.get_path().join("store")).unwrap();
    original.run_json(&format!("backup create {url}"), 0);

    let (directory, port) = (TestDirectory::create(), find_free_base_port(5).unwrap());
    let arguments = format!("restore {url} --replica-count 5 --base-port {port}");
    directory.run_command(&arguments).assert_code(0);
    let mut restored = TestCluster::launch(directory);
    wait_for_health(&restored, 5);
    (0..2).for_each(|node| restored.nodes.kill_node(node).unwrap());
    assert_eq!(restored.get_balance(1), balance);
}
