//! Nodes join, leave and restart while transfers run.

mod placement;

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use crate::load::{SHARD_COUNT, start_cluster, start_load};
use crate::support::{CommandOutput, TestCluster, TestDirectory, wait_until};
use bursa_client::ClientConfig;
use bursa_protocol::{NodeId, NodeState, Role};
use bursa_server::{LocalCluster, Tuning, find_free_base_port, write_tuning};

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

fn run_concurrently<const N: usize>(
    cluster: &TestCluster,
    commands: [&str; N],
) -> [CommandOutput; N] {
    let children = commands.map(|arguments| {
        let mut command = cluster.directory.create_command(arguments);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    children.map(|child| child.wait_with_output().unwrap().into())
}

#[test]
fn a_node_is_added_and_another_drained_and_removed_with_no_failed_transfer() {
    let mut cluster = start_cluster(3, &Tuning::default());
    let load = start_load(&cluster);
    cluster.run_command("cluster drain-node 0").assert_code(1).assert_contains("add a node first");

    assert_eq!(cluster.add_node(), 3);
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
fn a_waiting_drain_fails_once_it_is_cancelled() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(4, "--shards 1"));
    let map = cluster.client.get_map();
    let empty_node = (0..4).find(|node| !map.placement[0].contains(node)).unwrap();
    let node = map.placement[0][2];
    // The only target answers the command but not its peers, so the drain cannot end by itself.
    cluster.nodes.partition_node(empty_node).unwrap();

    let mut command = cluster.directory.create_command(&format!("cluster drain-node {node}"));
    let mut drain = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the node is draining", || {
        let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
        map.nodes[node as usize].state == NodeState::Draining
    });
    cluster.run_json(&format!("cluster drain-node {node} --cancel"), 0);
    wait_until("the waiting command returns", || drain.try_wait().unwrap().is_some());
    let output = CommandOutput::from(drain.wait_with_output().unwrap());
    output.assert_code(1).assert_contains("was cancelled");
}

#[test]
fn concurrent_commands_add_distinct_nodes_and_keep_every_removal() {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(4, "--shards 1"));
    let map = cluster.client.get_map();
    let empty_node = (0..4).find(|node| !map.placement[0].contains(node)).unwrap();
    let removal = format!("cluster remove-node {empty_node}");
    let additions =
        ["east", "west", "north"].map(|zone| format!("cluster add-node --host 127.0.0.1/{zone}"));
    let [first, second, third] = additions.each_ref().map(String::as_str);
    cluster.run_json(&format!("cluster drain-node {empty_node}"), 0);
    for output in run_concurrently(&cluster, [first, second, third, &removal]) {
        output.assert_code(0);
    }
    let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
    assert!(map.nodes.is_sorted_by(|a, b| a.peer_port < b.client_port), "{:?}", map.nodes);
    let config = ClientConfig::load(cluster.directory.get_data_directory().join("client.toml"));
    let config = config.unwrap();
    assert_eq!((config.endpoints.len(), config.removed_nodes), (7, vec![empty_node]));
}

#[test]
fn a_removed_node_is_not_ready_and_is_not_started_again() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(4, "--shards 2"));
    let data_directory = cluster.directory.get_data_directory();
    let start = || LocalCluster::start(crate::support::EXECUTABLE.as_ref(), &data_directory);
    let error = start().err().expect("the nodes are running");
    assert!(error.to_string().contains("in use by another process"), "{error}");

    let address = ("127.0.0.1", cluster.client.get_map().nodes[3].client_port);
    cluster.run_json("cluster drain-node 3", 0);
    cluster.run_json("cluster remove-node 3", 0);
    wait_until("/readyz of the removed node is 503", || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap().starts_with("HTTP/1.0 503")
    });
    (0..4).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    assert_eq!(start().unwrap().get_running_node_count(), 3);
}

#[test]
fn a_single_node_grows_into_a_cluster_that_survives_its_loss() {
    let mut cluster = start_cluster(1, &Tuning::default());
    let load = start_load(&cluster);
    cluster.add_node();
    cluster.add_node();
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
fn the_documented_rolling_restart_fails_no_transfer() {
    let page = include_str!("../../../../docs/operating.md");
    let (_, section) = page.split_once("## Restart a node").unwrap();
    let block = section.split("```").nth(1).unwrap().strip_prefix("sh\n").unwrap();
    let mut cluster = start_cluster(3, &Tuning::default());
    let load = start_load(&cluster);
    for node in 0..3 {
        for line in block.lines() {
            if line == "sudo systemctl restart bursa" {
                cluster.nodes.stop_node(node).unwrap();
                cluster.nodes.spawn_node(node).unwrap();
            } else {
                let arguments = line.strip_prefix("bursa ").unwrap();
                cluster.run_command(arguments).assert_code(0).assert_contains("healthy");
            }
        }
    }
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

#[test]
fn the_removal_of_a_dead_node_moves_no_replica_to_a_full_disk() {
    let directory = TestDirectory::init_cluster(5, "--shards 32");
    let tuning = Tuning { disk_reserve_mib: Some(1 << 30), ..Tuning::default() };
    write_tuning(&directory.get_data_directory(), &tuning).unwrap();
    let full_settings = directory.read_file("bursa-data/node-4/node.toml");
    write_tuning(&directory.get_data_directory(), &Tuning::default()).unwrap();
    directory.write_file("bursa-data/node-4/node.toml", full_settings);
    let mut cluster = TestCluster::launch(directory);
    wait_until("the disk of node 4 is full", || {
        cluster.block_on(cluster.client.get_node_status(4)).is_ok_and(|status| status.disk_full)
    });
    let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
    let dead_node = (0..4).find(|node| !map.placement[0].contains(node)).unwrap();
    cluster.nodes.kill_node(dead_node).unwrap();
    let removal = format!("cluster remove-node {dead_node}");
    wait_until("the dead node is removed", || cluster.run_command(&removal).code == 0);

    let new_map = cluster.block_on(cluster.client.fetch_map()).unwrap();
    let [before, after] = [map, new_map].map(|it| BTreeSet::from_iter(it.get_assigned_shards(4)));
    assert!(after.is_subset(&before), "node 4 had {before:?}, and has {after:?}");
}

#[test]
fn the_lost_target_of_a_move_is_removed_while_a_voter_is_down() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(3, "--shards 1"));
    cluster.run_command("status --wait 60s").assert_code(0);
    let target = cluster.add_node();
    cluster.nodes.kill_node(target).unwrap();
    let start_move = cluster.client.update_map(|map| {
        map.placement[0] = vec![0, 1, target];
        Ok(())
    });
    cluster.block_on(start_move).unwrap();
    cluster.nodes.kill_node(1).unwrap();
    for _ in 0..2 {
        cluster.add_node();
    }
    for node in [target, 1] {
        let removal = format!("cluster remove-node {node}");
        wait_until("the lost node is removed", || cluster.run_command(&removal).code == 0);
    }
    cluster.run_command("status --wait 60s").assert_code(0);
}

/// Only Linux routes all of 127.0.0.0/8 to the loopback interface.
#[cfg(target_os = "linux")]
#[test]
fn a_replaced_machine_that_starts_again_is_refused() {
    let mut cluster = start_cluster(3, &Tuning::default());
    cluster.nodes.kill_node(2).unwrap();
    // The node's host name does not reach the old machine's address.
    let old_data_directory = cluster.directory.get_path().join("old-machine");
    fs::create_dir(&old_data_directory).unwrap();
    let mut copy = std::process::Command::new("cp");
    copy.args(["-R", "bursa-data/node-2", "bursa-data/client.toml", "old-machine"]);
    assert!(copy.current_dir(cluster.directory.get_path()).status().unwrap().success());
    let settings = cluster.directory.read_file("old-machine/node-2/node.toml");
    let settings = settings.replace("127.0.0.1", "127.0.0.2");
    cluster.directory.write_file("old-machine/node-2/node.toml", settings);
    cluster.nodes.wipe_node(2).unwrap();
    cluster.nodes.start_node(2).unwrap();
    wait_for_voters(&cluster, |_| true);

    let load = start_load(&cluster);
    let _old_machine =
        LocalCluster::start(crate::support::EXECUTABLE.as_ref(), &old_data_directory).unwrap();
    wait_until("a peer refuses the old machine", || {
        let read_log = |node| cluster.directory.read_file(&format!("bursa-data/node-{node}.log"));
        (0..2).any(|node| read_log(node).contains("refused a machine that was replaced"))
    });
    // A peer that restarts may hear from the old machine first.
    cluster.nodes.stop_node(0).unwrap();
    cluster.nodes.start_node(0).unwrap();
    wait_for_voters(&cluster, |_| true);
    wait_until("the cluster is healthy", || {
        let status = serde_json::from_str(&cluster.run_command("status --json").stdout);
        status.is_ok_and(|status: serde_json::Value| status["health"] == "healthy")
    });
    load.assert_no_failure(&cluster);
}

#[test]
fn an_add_node_that_cannot_write_its_files_is_completed_by_its_repetition() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(1, "--shards 1"));
    let command = format!("cluster add-node --port {}", find_free_base_port(1).unwrap());
    // With a file size limit of 0, the first write kills the command.
    let script = format!("ulimit -c 0 -f 0; exec {} {command}", env!("CARGO_BIN_EXE_bursa"));
    let mut process = Command::new("bash");
    let output = process.args(["-c", &script]).current_dir(cluster.directory.get_path()).output();
    assert!(!output.unwrap().status.success());
    assert_eq!(cluster.block_on(cluster.client.fetch_map()).unwrap().nodes.len(), 2);

    cluster.run_command(&command).assert_code(0);
    cluster.nodes.start_node(1).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.run_command(&command).assert_code(2).assert_contains("node 1 is already added");
}
