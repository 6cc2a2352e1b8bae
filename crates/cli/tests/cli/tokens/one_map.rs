//! The cluster map after a drill, and after a recovery of its shard.

use std::path::Path;
use std::process::Command;

use bursa_protocol::{NodeId, NodeState};
use serde_json::Value;

use super::{call_node, create_token};
use crate::support::fixtures::launch_copy;
use crate::support::{TestCluster, TestDirectory, wait_until};

const INIT_FLAGS: &str = "--shards 1 --accounts 4 --initial-balance 1000 --block-interval-ms 100";

/// Returns the cluster, the voters of its only shard, and the other nodes.
fn start_cluster(node_count: NodeId) -> (TestCluster, [NodeId; 3], Vec<NodeId>) {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(node_count as usize, INIT_FLAGS));
    let voters: [NodeId; 3] = cluster.client.get_map().get_replica_nodes(0).try_into().unwrap();
    let spare_nodes = (0..node_count).filter(|node| !voters.contains(node)).collect();
    (cluster, voters, spare_nodes)
}

fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

fn get_token_status(cluster: &TestCluster, node: NodeId, token: &str) -> u16 {
    call_node(cluster, node, token, "GET /v1/accounts/1", Value::Null)
}

#[test]
fn the_tokens_of_a_drill_do_not_spread_from_its_clone() {
    let (mut cluster, voters, spare_nodes) = start_cluster(4);
    let live_token = create_token(&cluster, "shop", "--scope read");
    // The drill uses the same ports.
    (0..4).for_each(|node| cluster.nodes.stop_node(node).unwrap());
    let directory = TestDirectory::create();
    copy_directory(&cluster.directory.get_data_directory(), &directory.get_data_directory());
    let mut drill = launch_copy(directory);
    let drill_token = create_token(&drill, "drill", "--scope admin");
    drill.run_command("token revoke shop --timeout 60").assert_code(0);
    create_token(&drill, "last", "--scope admin");
    drill.run_command("token revoke last --timeout 60").assert_code(0);
    let drill_version = drill.block_on(drill.client.fetch_map()).unwrap().version;
    (0..4).for_each(|node| drill.nodes.stop_node(node).unwrap());

    let clone = spare_nodes[0];
    let [drill_state, live_state] = [&drill, &cluster]
        .map(|it| it.directory.get_data_directory().join(format!("node-{clone}/state")));
    std::fs::remove_dir_all(&live_state).unwrap();
    copy_directory(&drill_state, &live_state);
    (0..4).for_each(|node| cluster.nodes.start_node(node).unwrap());
    wait_until("every node has one map above the drill's", || {
        for voter in voters {
            assert_ne!(get_token_status(&cluster, voter, &live_token), 401);
        }
        (0..4).for_each(|node| assert_ne!(get_token_status(&cluster, node, &drill_token), 200));
        let statuses = cluster.block_on(cluster.client.get_node_statuses());
        statuses.iter().all(|(_, it)| it.as_ref().is_ok_and(|it| it.map_version > drill_version))
    });
    wait_until("the clone has the live tokens", || {
        [&live_token, &drill_token].map(|it| get_token_status(&cluster, clone, it)) == [200, 401]
    });
    cluster.run_command("status --wait 60s").assert_code(0);
    assert_eq!(cluster.run_json("token list", 0)["tokens"].as_array().unwrap().len(), 2);
}

#[test]
fn a_recovery_of_the_map_shard_keeps_a_removal_and_a_revocation_that_a_witness_knows() {
    let (mut cluster, [first, second, survivor], spare_nodes) = start_cluster(5);
    let [removed_node, witness] = spare_nodes.try_into().unwrap();
    let token = create_token(&cluster, "shop", "--scope read");
    create_token(&cluster, "monitor", "--scope metrics");
    cluster.run_command("token revoke monitor --timeout 60").assert_code(0);
    [survivor, removed_node].into_iter().for_each(|node| cluster.nodes.stop_node(node).unwrap());
    cluster.run_command(&format!("cluster remove-node {removed_node}")).assert_code(0);
    cluster.run_command("token revoke shop --timeout 60").assert_code(0);
    wait_until("the witness has both changes", || {
        let path = format!("bursa-data/node-{witness}/state/cluster-map");
        let bytes = std::fs::read(cluster.directory.get_path().join(path)).unwrap();
        // The last change of a revocation clears the token's name.
        !String::from_utf8_lossy(&bytes).contains("shop")
    });
    cluster.nodes.stop_node(witness).unwrap();
    [first, second].into_iter().for_each(|node| cluster.nodes.wipe_node(node).unwrap());

    cluster.nodes.start_node(survivor).unwrap();
    let command = cluster.append_lost_nodes("cluster recover-shard 0 --accept-data-loss");
    cluster.run_command(&format!("{command} --timeout 60s")).assert_code(0);
    let get_state = |cluster: &TestCluster| {
        cluster.block_on(cluster.client.fetch_map()).unwrap().nodes[removed_node as usize].state
    };
    assert_eq!(get_state(&cluster), NodeState::Active);

    [first, second, witness].into_iter().for_each(|node| cluster.nodes.start_node(node).unwrap());
    wait_until("the node is removed again", || get_state(&cluster) == NodeState::Removed);
    for node in [first, second, survivor, witness] {
        wait_until("the token is revoked", || get_token_status(&cluster, node, &token) == 401);
    }
    cluster.run_command("status --wait 60s").assert_code(0);
}
