//! Nodes join, leave and restart while transfers run.

mod load;
mod support;

use bursa_protocol::{NodeId, NodeState, Role};
use bursa_server::{Tuning, find_free_base_port};
use load::{SHARD_COUNT, start_cluster, start_load};
use support::{TestCluster, wait_until};

/// Returns the caught-up voters of each shard.
fn get_voters(cluster: &TestCluster) -> Vec<Vec<NodeId>> {
    let get_shard_voters = |shard| {
        let status = cluster.block_on(cluster.client.get_shard_status(shard)).unwrap();
        let voters = status.members.iter().filter(|member| member.voter && member.caught_up);
        voters.map(|member| member.node).collect()
    };
    (0..SHARD_COUNT).map(get_shard_voters).collect()
}

fn wait_for_voters(cluster: &TestCluster, is_expected: impl Fn(&[Vec<NodeId>]) -> bool) {
    wait_until("the shards have the expected voters", || {
        let voters = get_voters(cluster);
        voters.iter().all(|nodes| nodes.len() == 3) && is_expected(&voters)
    });
}

fn count_replicas(voters: &[Vec<NodeId>], node: NodeId) -> usize {
    voters.iter().filter(|nodes| nodes.contains(&node)).count()
}

fn add_node(cluster: &mut TestCluster) -> NodeId {
    let port = find_free_base_port(1).unwrap();
    let added = cluster.run_json(&format!("cluster add-node --port {port}"), 0);
    let node = added["node"].as_u64().unwrap() as NodeId;
    cluster.nodes.start_node(node).unwrap();
    node
}

#[test]
fn a_node_is_added_and_another_drained_and_removed_with_no_failed_transfer() {
    let mut cluster = start_cluster(3, &Tuning::default());
    let load = start_load(&cluster);
    cluster.run_command("cluster drain-node 0").assert_code(1).assert_contains("add a node first");

    assert_eq!(add_node(&mut cluster), 3);
    assert_eq!(cluster.directory.read_file("bursa-data/client.toml").matches("http://").count(), 4);
    wait_for_voters(&cluster, |voters| count_replicas(voters, 3) == 6);
    cluster.run_command("cluster remove-node 0").assert_code(1).assert_contains("drain-node");

    assert_eq!(cluster.run_json("cluster drain-node 0", 0)["state"], "drained");
    assert_eq!(count_replicas(&get_voters(&cluster), 0), 0);
    cluster.run_json("cluster remove-node 0", 0);
    cluster.run_json("cluster remove-node 0", 0);
    cluster.run_command("cluster drain-node 0").assert_code(2).assert_contains("not a member");

    cluster.nodes.stop_node(0).unwrap();
    cluster.nodes.start_node(0).unwrap();
    load.assert_no_failure(&cluster);
}

#[test]
fn a_single_node_grows_into_a_cluster_that_survives_its_loss() {
    let mut cluster = start_cluster(1, &Tuning::default());
    let load = start_load(&cluster);
    add_node(&mut cluster);
    add_node(&mut cluster);
    wait_for_voters(&cluster, |_| true);
    cluster.block_on(cluster.client.fetch_map()).unwrap();
    let outcomes = load.stop();
    cluster.nodes.kill_node(0).unwrap();
    outcomes.assert_settled_once(&cluster);
}

#[test]
fn the_replicas_of_a_dead_node_are_rebuilt_with_no_failed_transfer() {
    let tuning = Tuning { dead_node_timeout_ms: Some(4000), ..Tuning::default() };
    let mut cluster = start_cluster(4, &tuning);
    let load = start_load(&cluster);
    let dead_node = cluster.get_leader(0);
    cluster.nodes.kill_node(dead_node).unwrap();
    wait_for_voters(&cluster, |voters| count_replicas(voters, dead_node) == 0);

    // It comes back with its old state, and gets its share again.
    cluster.nodes.start_node(dead_node).unwrap();
    wait_for_voters(&cluster, |voters| count_replicas(voters, dead_node) == 6);
    load.assert_no_failure(&cluster);
}

#[test]
fn drain_and_removal_refuse_to_risk_a_majority() {
    let mut cluster = start_cluster(5, &Tuning::default());
    let load = start_load(&cluster);
    let &[node, dead_node, _] = cluster.client.get_map().get_replica_nodes(0) else {
        panic!("a shard has three replicas");
    };
    cluster.nodes.kill_node(dead_node).unwrap();
    wait_until("no leader counts on the dead node", || {
        count_replicas(&get_voters(&cluster), dead_node) == 0
    });
    let output = cluster.run_command(&format!("cluster drain-node {node}")).assert_code(1);
    output.assert_contains(&format!("node {dead_node} is down or lags"));
    let output = cluster.run_command(&format!("cluster remove-node {node}")).assert_code(1);
    output.assert_contains("majority");
    let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
    assert!(map.nodes.iter().all(|info| info.state == NodeState::Active));

    cluster.run_json(&format!("cluster remove-node {dead_node}"), 0);
    wait_for_voters(&cluster, |_| true);
    cluster.nodes.start_node(dead_node).unwrap();
    wait_until("the removed node is refused", || {
        let log = std::fs::read_to_string(cluster.nodes.get_log_path(dead_node)).unwrap();
        log.contains("was removed from the cluster")
    });
    load.assert_no_failure(&cluster);
}

#[test]
fn a_rolling_restart_hands_leadership_over_with_no_failed_transfer() {
    let mut cluster = start_cluster(3, &Tuning::default());
    let load = start_load(&cluster);
    for node in 0..3 {
        let status = cluster.block_on(cluster.client.get_node_status(node)).unwrap();
        assert!(status.replicas.iter().any(|replica| replica.role == Role::Leader));
        cluster.nodes.stop_node(node).unwrap();
        let log = std::fs::read_to_string(cluster.nodes.get_log_path(node)).unwrap();
        assert!(log.contains("node stopped") && !log.contains("handover timed out"), "{log}");
        load.wait_for_progress();
        cluster.nodes.start_node(node).unwrap();
        cluster.wait_until_ready();
        wait_for_voters(&cluster, |_| true);
    }
    load.assert_no_failure(&cluster);
}
