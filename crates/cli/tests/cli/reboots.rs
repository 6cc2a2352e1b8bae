//! Real nodes restart and reboot under load. A reboot empties the node's runtime directory.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use crate::load::{Load, start_cluster, start_load};
use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_protocol::{NodeId, Role};
use bursa_server::{Tuning, get_node_directory};

const NODES: [NodeId; 3] = [0, 1, 2];

fn get_runtime_directory(cluster: &TestCluster, node: NodeId) -> PathBuf {
    cluster.directory.get_path().join(format!("runtime-{node}"))
}

fn get_settings_path(cluster: &TestCluster, node: NodeId) -> PathBuf {
    get_node_directory(&cluster.directory.get_data_directory(), node).join("node.toml")
}

/// Gives each node a runtime directory of its own.
fn start_loaded_cluster() -> (TestCluster, Load) {
    let mut cluster = start_cluster(NODES.len(), &Tuning::default());
    for node in NODES {
        cluster.nodes.kill_node(node).unwrap();
        let path = get_settings_path(&cluster, node);
        let setting = format!("runtime_directory = {:?}\n", get_runtime_directory(&cluster, node));
        fs::write(&path, setting + &fs::read_to_string(&path).unwrap()).unwrap();
    }
    start_nodes(&mut cluster, &NODES, "Unproven");
    wait_until_healthy(&cluster);
    let load = start_load(&cluster);
    (cluster, load)
}

fn kill_nodes(cluster: &mut TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.nodes.pause_node(node).unwrap());
    nodes.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
}

fn power_off_nodes(cluster: &mut TestCluster, nodes: &[NodeId]) {
    kill_nodes(cluster, nodes);
    nodes
        .iter()
        .for_each(|&node| fs::remove_dir_all(get_runtime_directory(cluster, node)).unwrap());
}

/// Requires each node to log the verdict `continuity`.
#[track_caller]
fn start_nodes(cluster: &mut TestCluster, nodes: &[NodeId], continuity: &str) {
    for &node in nodes {
        let path = cluster.nodes.get_log_path(node);
        fs::remove_file(&path).unwrap();
        cluster.nodes.start_node(node).unwrap();
        let read_log = || fs::read_to_string(&path).unwrap();
        wait_until("the node has started", || read_log().contains("node started"));
        assert!(read_log().contains(&format!("continuity={continuity}")), "{}", read_log());
    }
}

#[track_caller]
fn wait_until_healthy(cluster: &TestCluster) {
    cluster.run_command("status --wait 60s").assert_code(0);
}

#[track_caller]
fn assert_waits_for_node_2(cluster: &TestCluster) {
    wait_until("the status names the awaited node", || {
        cluster.run_command("status").stdout.contains("waiting for node 2 to verify node 0")
    });
    cluster.run_command("balance 0 --timeout 3s").assert_code(4);
    let status = cluster.block_on(cluster.client.get_node_status(0)).unwrap();
    assert!(status.replicas.iter().all(|replica| replica.role == Role::Recovering));
}

#[test]
fn any_majority_serves_after_a_restart_of_all_processes() {
    let (mut cluster, load) = start_loaded_cluster();
    for absent_node in NODES {
        kill_nodes(&mut cluster, &NODES);
        start_nodes(&mut cluster, &[(absent_node + 1) % 3, (absent_node + 2) % 3], "Continued");
        load.wait_for_progress();
        start_nodes(&mut cluster, &[absent_node], "Continued");
    }
    load.assert_no_failure(&cluster);
}

#[test]
fn each_node_reboots_in_turn_and_then_replaces_another_voter() {
    let (mut cluster, load) = start_loaded_cluster();
    for node in NODES {
        power_off_nodes(&mut cluster, &[node]);
        load.wait_for_progress();
        start_nodes(&mut cluster, &[node], "Unproven");
        wait_until_healthy(&cluster);
    }
    kill_nodes(&mut cluster, &[0]);
    load.assert_no_failure(&cluster);
}

#[test]
fn a_power_loss_from_which_all_nodes_return_needs_no_operator() {
    let (mut cluster, load) = start_loaded_cluster();
    for _ in 0..3 {
        power_off_nodes(&mut cluster, &NODES);
        start_nodes(&mut cluster, &NODES, "Unproven");
        load.wait_for_progress();
    }
    load.assert_no_failure(&cluster);
}

#[test]
fn a_power_loss_from_which_one_node_returns_empty_needs_no_operator() {
    let (mut cluster, load) = start_loaded_cluster();
    power_off_nodes(&mut cluster, &NODES);
    cluster.nodes.wipe_node(2).unwrap();
    start_nodes(&mut cluster, &[0, 1], "Unproven");
    assert_waits_for_node_2(&cluster);
    start_nodes(&mut cluster, &[2], "Stale");
    wait_until_healthy(&cluster);
    load.assert_no_failure(&cluster);
}

#[test]
fn a_reboot_beside_a_dead_voter_waits_for_it_through_further_restarts() {
    let (mut cluster, load) = start_loaded_cluster();
    kill_nodes(&mut cluster, &[2]);
    load.wait_for_progress();
    power_off_nodes(&mut cluster, &[0]);
    start_nodes(&mut cluster, &[0], "Unproven");
    assert_waits_for_node_2(&cluster);
    kill_nodes(&mut cluster, &[0, 1]);
    start_nodes(&mut cluster, &[0, 1], "Continued");
    assert_waits_for_node_2(&cluster);
    start_nodes(&mut cluster, &[2], "Continued");
    load.assert_no_failure(&cluster);
}

#[test]
fn a_reboot_beside_a_lost_voter_resumes_by_one_command_and_loses_nothing() {
    let (mut cluster, load) = start_loaded_cluster();
    kill_nodes(&mut cluster, &[2]);
    load.wait_for_progress();
    power_off_nodes(&mut cluster, &[0]);
    start_nodes(&mut cluster, &[0], "Unproven");
    assert_waits_for_node_2(&cluster);
    cluster.run_command("status").assert_contains("resume-shard --all --lost-nodes 2");
    let refusal = cluster.run_command("cluster resume-shard --all").assert_code(1);
    refusal.assert_contains("add it to --lost-nodes");
    assert_waits_for_node_2(&cluster);
    let command = cluster.run_command("cluster resume-shard --all --lost-nodes 2");
    command.assert_code(0).assert_contains("none was rewound");
    load.assert_no_failure(&cluster);
    // The node that was declared lost is rebuilt, although it has its disk.
    start_nodes(&mut cluster, &[2], "Continued");
    wait_until_healthy(&cluster);
}

#[test]
fn trusted_disks_need_only_a_majority_after_a_power_loss() {
    let (mut cluster, load) = start_loaded_cluster();
    power_off_nodes(&mut cluster, &NODES);
    for node in NODES {
        let path = get_settings_path(&cluster, node);
        let settings = fs::read_to_string(&path).unwrap();
        fs::write(&path, settings.replace("rebooted_disks = false", "rebooted_disks = true"))
            .unwrap();
    }
    start_nodes(&mut cluster, &[0, 1], "Unproven");
    load.wait_for_progress();
    load.assert_no_failure(&cluster);
}

/// Grows a cluster from one node to three, and pays account 1. Node 0 then starts alone, on an image
/// from before the growth, which it cannot tell from a reboot.
fn start_image_from_before_growth() -> TestCluster {
    let mut cluster = start_single_node();
    take_image(&mut cluster);
    assert_eq!([cluster.add_node(), cluster.add_node()], [1, 2]);
    pay_and_restore_image(&mut cluster);
    start_nodes(&mut cluster, &[0], "Unproven");
    cluster.run_command("balance 1").assert_code(0).assert_contains("10.00");
    cluster
}

fn start_single_node() -> TestCluster {
    let flags = "--shards 2 --accounts 2 --initial-balance 1000";
    TestCluster::launch(TestDirectory::init_cluster(1, flags))
}

/// Runs `script` in the directory of node 0.
fn run_script(cluster: &TestCluster, script: &str) {
    let node_directory = get_node_directory(&cluster.directory.get_data_directory(), 0);
    let status = Command::new("sh").args(["-ec", script]).current_dir(node_directory).status();
    assert!(status.unwrap().success(), "{script} failed");
}

fn take_image(cluster: &mut TestCluster) {
    cluster.nodes.kill_node(0).unwrap();
    // The link keeps the file's identity, as the image of a block device would.
    run_script(cluster, "cp -a state image; ln -f state/node image");
    cluster.nodes.start_node(0).unwrap();
}

/// Leaves every node powered off.
fn pay_and_restore_image(cluster: &mut TestCluster) {
    wait_for_redundancy(cluster);
    cluster.run_command("transfer --from 0 --to 1 --amount 1").assert_code(0);
    kill_nodes(cluster, &NODES);
    NODES.iter().for_each(|&node| cluster.nodes.erase_runtime_record(node).unwrap());
    run_script(cluster, "rm -r state; mv image state");
}

fn wait_for_redundancy(cluster: &TestCluster) {
    wait_until("the cluster is healthy with three nodes", || {
        let status = serde_json::from_str(&cluster.run_command("status --json").stdout);
        status.is_ok_and(|status: serde_json::Value| status["health"] == "healthy")
    });
}

#[test]
fn an_image_from_before_the_growth_of_a_single_node_is_rebuilt_at_the_first_contact() {
    let mut cluster = start_image_from_before_growth();
    start_nodes(&mut cluster, &[1, 2], "Unproven");
    wait_for_redundancy(&cluster);
    cluster.run_command("balance 1").assert_code(0).assert_contains("11.00");
    cluster.assert_audit(2000);
}

#[test]
fn such_an_image_is_rebuilt_although_its_map_has_reached_a_higher_version() {
    let mut cluster = start_image_from_before_growth();
    for index in 0..20 {
        cluster.run_command(&format!("token create reader-{index} --scope read")).assert_code(0);
    }
    start_nodes(&mut cluster, &[1, 2], "Unproven");
    wait_for_redundancy(&cluster);
    cluster.run_command("balance 1").assert_code(0).assert_contains("11.00");
    cluster.assert_audit(2000);
}

#[test]
fn such_an_image_stops_its_shards_at_the_first_contact_if_it_has_confirmed_a_transfer() {
    let mut cluster = start_image_from_before_growth();
    cluster.run_command("transfer --from 0 --to 1 --amount 5").assert_code(0);
    start_nodes(&mut cluster, &[1, 2], "Unproven");
    wait_until("every replica has diverged", || {
        NODES.iter().all(|&node| {
            let log = fs::read_to_string(cluster.nodes.get_log_path(node)).unwrap();
            log.matches("the replicas hold conflicting commits").count() == 2
        })
    });
    cluster.run_command("balance 1 --timeout 2s").assert_code(4);
    let command = "cluster recover-shard --all --node 1 --accept-data-loss";
    cluster.run_command(command).assert_code(0);
    wait_for_redundancy(&cluster);
    cluster.run_command("balance 1").assert_code(0).assert_contains("11.00");
}

#[test]
fn a_recovery_from_before_the_growth_notices_the_added_nodes_that_have_rebooted() {
    let mut cluster = start_single_node();
    take_image(&mut cluster);
    assert_eq!([cluster.add_node(), cluster.add_node()], [1, 2]);
    pay_and_restore_image(&mut cluster);
    run_script(&cluster, "cp -a state copy; rm -r state; mv copy state");
    cluster.nodes.start_node(0).unwrap();
    let command = &cluster.append_lost_nodes("cluster recover-shard --all --accept-data-loss");
    wait_until("node 0 is recovered", || cluster.run_command(command).code == 0);
    start_nodes(&mut cluster, &[1, 2], "Unproven");
    // Contact takes under a second, and stops a shard that has two histories.
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(500));
        if !cluster.run_command("balance 1 --timeout 2s").stdout.contains("10.00") {
            return;
        }
    }
    panic!("the recovered node has not noticed the added nodes");
}
