//! `bootstrap`, on nodes whose state is apart from their configuration.

use std::fs;
use std::path::PathBuf;

use bursa_protocol::NodeId;
use bursa_server::{BootstrapStage, LocalCluster, OperatorKey, get_node_directory};

use crate::load::{create_init_flags, start_load};
use crate::support::{EXECUTABLE, TestCluster, TestDirectory, wait_until};

const BOOTSTRAP: &str = "cluster bootstrap --timeout 60s";

fn get_volume(directory: &TestDirectory, node: NodeId) -> PathBuf {
    directory.get_path().join(format!("volume-{node}"))
}

fn create_directory_without_state(node_count: NodeId) -> TestDirectory {
    let directory = TestDirectory::init_cluster(node_count as usize, &create_init_flags());
    for node in 0..node_count {
        let path = get_node_directory(&directory.get_data_directory(), node);
        fs::remove_dir_all(path.join("state")).unwrap();
    }
    directory
}

fn start_nodes(directory: &TestDirectory) -> LocalCluster {
    let path = directory.get_path().to_owned();
    let spawn_node = move |node, command: &mut std::process::Command| {
        Ok(command.arg("--state-dir").arg(path.join(format!("volume-{node}"))).spawn()?)
    };
    LocalCluster::start_with(
        EXECUTABLE.as_ref(),
        &directory.get_data_directory(),
        Box::new(spawn_node),
    )
    .unwrap()
}

fn erase_volume(nodes: &mut LocalCluster, directory: &TestDirectory, node: NodeId) {
    nodes.kill_node(node).unwrap();
    fs::remove_dir_all(get_volume(directory, node)).unwrap();
}

fn advance_stage(directory: &TestDirectory, node: NodeId, stage: BootstrapStage) -> BootstrapStage {
    let key = OperatorKey::from_authority(&directory.get_data_directory().join("client.toml"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut result = None;
    wait_until("the node answers", || {
        result = runtime.block_on(key.as_ref().unwrap().advance_bootstrap(node, stage)).ok();
        result.is_some()
    });
    result.unwrap()
}

#[test]
fn empty_nodes_wait_for_one_bootstrap_and_write_nothing_to_their_configuration() {
    let directory = create_directory_without_state(3);
    let mut nodes = start_nodes(&directory);
    assert_ne!(directory.run_command("status --wait 3s --timeout 1s").code, 0);
    nodes.kill_node(1).unwrap();
    let output = directory.run_command("cluster bootstrap --timeout 1s").assert_code(1);
    output.assert_contains("node 1 does not answer");
    nodes.start_node(1).unwrap();
    directory.run_command(BOOTSTRAP).assert_code(0);

    let mut cluster = TestCluster::launch_with(directory, |_| Ok(nodes));
    let load = start_load(&cluster);
    cluster.run_command(BOOTSTRAP).assert_code(1).assert_contains("has had its first state");
    erase_volume(&mut cluster.nodes, &cluster.directory, 0);
    cluster.nodes.start_node(0).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
    load.assert_no_failure(&cluster);
    let configuration = get_node_directory(&cluster.directory.get_data_directory(), 0);
    assert_eq!(fs::read_dir(configuration).unwrap().count(), 5);

    (0..3).for_each(|node| erase_volume(&mut cluster.nodes, &cluster.directory, node));
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.run_command(BOOTSTRAP).assert_code(1).assert_contains("restore a backup");
    fs::remove_file(cluster.directory.get_data_directory().join("bootstrapped")).unwrap();
    cluster
        .run_command(BOOTSTRAP)
        .assert_code(1)
        .assert_contains("lacks the file bootstrap-permit");
}

#[test]
fn nodes_that_have_run_with_copied_states_refuse_the_bootstrap_of_their_empty_volumes() {
    let mut cluster = TestCluster::start(&create_init_flags());
    (0..3).for_each(|node| cluster.nodes.wipe_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.run_command(BOOTSTRAP).assert_code(1).assert_contains("has had some");
}

#[test]
fn nodes_that_start_without_their_volumes_after_a_bootstrap_serve_no_second_ledger() {
    let directory = TestDirectory::init_cluster(3, &create_init_flags());
    let mut nodes = start_nodes(&directory);
    directory.run_command(BOOTSTRAP).assert_code(0);
    directory.run_command("status --wait 60s").assert_code(0);
    directory.run_command("transfer --from 1 --to 2 --amount 1 --timeout 60s").assert_code(0);
    (0..3).for_each(|node| nodes.kill_node(node).unwrap());
    drop(nodes);
    for node in 0..3 {
        let configuration = get_node_directory(&directory.get_data_directory(), node);
        assert_eq!(fs::read_dir(configuration).unwrap().count(), 5, "files of node {node}");
    }

    let _nodes = LocalCluster::start(EXECUTABLE.as_ref(), &directory.get_data_directory()).unwrap();
    directory.run_command(BOOTSTRAP).assert_code(1).assert_contains("has had its first state");
    let output = directory.run_command("balance 2 --timeout 3s");
    assert_ne!(output.code, 0, "{}", output.stdout);
}

#[test]
fn one_node_with_state_refuses_the_bootstrap() {
    let mut cluster = TestCluster::start(&create_init_flags());
    start_load(&cluster).assert_no_failure(&cluster);
    for node in [0, 1] {
        cluster.nodes.wipe_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
    }
    cluster.run_command(BOOTSTRAP).assert_code(1).assert_contains("has state");
    for stage in [BootstrapStage::Prepared, BootstrapStage::Started] {
        assert_eq!(advance_stage(&cluster.directory, 2, stage), BootstrapStage::Started);
    }
    let status = cluster.block_on(cluster.client.get_node_status(2)).unwrap();
    assert!(status.replicas.iter().all(|replica| replica.event_count > 0), "{status:?}");
}

#[test]
fn a_state_that_has_run_beside_the_ca_key_refuses_the_bootstrap_of_other_volumes() {
    let mut cluster = TestCluster::start(&create_init_flags());
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    // The nodes run from a copy of their configuration that has only the files of `init`.
    for node in 0..3 {
        let path = get_node_directory(&cluster.directory.get_data_directory(), node);
        fs::remove_file(path.join("started")).unwrap();
    }
    let _nodes = start_nodes(&cluster.directory);
    cluster.run_command(BOOTSTRAP).assert_code(1).assert_contains("node-0/state has state");
}

#[test]
fn a_volume_keeps_other_files_and_one_with_history_refuses_the_bootstrap() {
    let directory = create_directory_without_state(1);
    fs::create_dir(get_volume(&directory, 0)).unwrap();
    directory.write_file("volume-0/notes.txt", "text");
    directory.write_file("volume-0/retained-0-0", "");
    let mut nodes = start_nodes(&directory);
    directory.run_command(BOOTSTRAP).assert_code(1).assert_contains("node 0 has state");
    nodes.kill_node(0).unwrap();
    fs::remove_file(get_volume(&directory, 0).join("retained-0-0")).unwrap();
    nodes.start_node(0).unwrap();
    directory.run_command(BOOTSTRAP).assert_code(0);
    let cluster = TestCluster::launch_with(directory, |_| Ok(nodes));
    start_load(&cluster).assert_no_failure(&cluster);
    assert_eq!(cluster.directory.read_file("volume-0/notes.txt"), "text");
}

#[test]
fn an_interrupted_bootstrap_is_finished_by_a_repeat() {
    for started_count in 0..3 {
        let directory = create_directory_without_state(3);
        let mut nodes = start_nodes(&directory);
        assert_eq!(advance_stage(&directory, 0, BootstrapStage::Started), BootstrapStage::Empty);
        for node in 0..3 {
            advance_stage(&directory, node, BootstrapStage::Prepared);
        }
        bursa_server::use_bootstrap_permit(&directory.get_data_directory(), &[0, 1, 2]).unwrap();
        for node in 0..started_count {
            advance_stage(&directory, node, BootstrapStage::Started);
        }
        (0..3).for_each(|node| nodes.kill_node(node).unwrap());
        (0..3).for_each(|node| nodes.start_node(node).unwrap());
        // The started nodes ask the others to verify them meanwhile.
        assert_ne!(directory.run_command("status --wait 2s --timeout 1s").code, 0);
        directory.run_command(BOOTSTRAP).assert_code(0);
        let cluster = TestCluster::launch_with(directory, |_| Ok(nodes));
        start_load(&cluster).assert_no_failure(&cluster);
    }
}

#[test]
fn a_single_node_is_bootstrapped_and_differing_configurations_are_refused() {
    let directory = create_directory_without_state(1);
    let nodes = LocalCluster::start(EXECUTABLE.as_ref(), &directory.get_data_directory()).unwrap();
    directory.run_command(BOOTSTRAP).assert_code(0);
    let cluster = TestCluster::launch_with(directory, |_| Ok(nodes));
    start_load(&cluster).assert_no_failure(&cluster);

    let (directory, path) = (create_directory_without_state(2), "bursa-data/node-1/cluster.json");
    let text = directory.read_file(path).replace("\"fee_ceiling\":10000", "\"fee_ceiling\":1");
    directory.write_file(path, text);
    let _nodes = start_nodes(&directory);
    directory
        .run_command(BOOTSTRAP)
        .assert_code(1)
        .assert_contains("cluster.json of node 1 differs");
}
