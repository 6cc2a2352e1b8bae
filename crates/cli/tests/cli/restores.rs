//! An operator restores the files of real nodes, with real tools.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{NodeId, Role, Transfer, TransferResult, Wait};

const FLAGS: &str = "--shards 2 --accounts 4 --initial-balance 1000 --block-interval-ms 100";

/// Runs `script` in the directory of `node`.
#[track_caller]
fn run_script(cluster: &TestCluster, node: NodeId, script: &str) {
    let directory = cluster.directory.get_data_directory().join(format!("node-{node}"));
    let status = Command::new("sh").args(["-ec", script]).current_dir(directory).status().unwrap();
    assert!(status.success(), "{script} failed");
}

/// Runs `script` while the node is paused, so that its files are of one moment.
fn run_paused(cluster: &mut TestCluster, node: NodeId, script: &str) {
    cluster.nodes.pause_node(node).unwrap();
    wait_until("the node has stopped", || {
        let probe = cluster.client.with_timeout(Duration::from_millis(100));
        cluster.block_on(probe.get_node_status(node)).is_err()
    });
    run_script(cluster, node, script);
    cluster.nodes.resume_node(node).unwrap();
}

fn restart_with(cluster: &mut TestCluster, node: NodeId, script: &str) {
    cluster.nodes.kill_node(node).unwrap();
    run_script(cluster, node, script);
    cluster.nodes.start_node(node).unwrap();
}

fn reboot_with(cluster: &mut TestCluster, node: NodeId, script: &str) {
    cluster.nodes.kill_node(node).unwrap();
    run_script(cluster, node, script);
    cluster.nodes.erase_runtime_record(node).unwrap();
    cluster.nodes.start_node(node).unwrap();
}

/// Has 100 transfers of 1 credited from account 0 to account 1.
fn send_credited_transfers(cluster: &TestCluster) {
    let create_transfer =
        |_| Transfer { id: create_transfer_id(), from: 0, to: 1, amount: 1, max_fee: 0 };
    let transfers = (0..100).map(create_transfer).collect();
    for result in cluster.block_on(cluster.client.transfer(transfers, Wait::Credited)).unwrap() {
        assert!(matches!(result, TransferResult::Credited { .. }), "{result:?}");
    }
}

#[track_caller]
fn wait_until_healthy(cluster: &TestCluster) {
    cluster.run_command("status --wait 60s").assert_code(0);
}

/// Returns none while the node does not answer.
fn get_roles(cluster: &TestCluster, node: NodeId) -> Vec<Role> {
    let status = cluster.block_on(cluster.client.get_node_status(node));
    status.iter().flat_map(|status| &status.replicas).map(|replica| replica.role).collect()
}

/// Commits on nodes 0 and 1 after `copy`, and restarts node 0 after `restore` with node 2 only.
fn restore_behind_absent_peer(
    copy: &str,
    restore: &str,
    restart: fn(&mut TestCluster, NodeId, &str),
) -> TestCluster {
    let mut cluster = TestCluster::start(FLAGS);
    cluster.nodes.kill_node(2).unwrap();
    run_paused(&mut cluster, 0, copy);
    send_credited_transfers(&cluster);
    cluster.nodes.kill_node(1).unwrap();
    restart(&mut cluster, 0, restore);
    cluster.nodes.start_node(2).unwrap();
    cluster
}

#[test]
fn restored_files_wait_for_the_absent_peer() {
    let restores = [
        // These two touch only the files that differ, as rsync does with and without --inplace.
        "cd copy; for f in *; do cmp -s $f ../state/$f || cp -p $f ../state; done",
        "cd copy; for f in *; do cmp -s $f ../state/$f || mv $f ../state; done",
        "cp -a copy/. state",
        "tar -cf - -C copy . | tar -xf - -C state",
        "rm -r state; mv copy state",
        "cp -p copy/wal-* state",
    ];
    for restore in restores {
        let cluster = restore_behind_absent_peer("cp -a state copy", restore, restart_with);
        assert_waits_for_absent_peer(cluster, restore);
    }
}

fn assert_waits_for_absent_peer(mut cluster: TestCluster, restore: &str) {
    wait_until("node 2 campaigns", || get_roles(&cluster, 2) == [Role::Candidate; 2]);
    wait_until("node 0 answers", || !get_roles(&cluster, 0).is_empty());
    cluster.run_command("balance 0 --timeout 2s").assert_code(4);
    assert_eq!(get_roles(&cluster, 0), [Role::Recovering; 2], "{restore}");
    cluster.nodes.start_node(1).unwrap();
    wait_until_healthy(&cluster);
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [900, 1100], "{restore}");
    cluster.assert_audit(4000);
}

#[test]
fn a_change_of_owner_or_mode_keeps_the_majority() {
    let script = "chown -R $(id -u) .; chmod -R g+r state";
    let cluster = restore_behind_absent_peer("true", script, restart_with);
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [900, 1100]);
}

#[test]
fn a_disk_image_waits_for_the_absent_peer_after_a_restart_or_a_reboot() {
    // A hard link keeps the inode of the file that records its own, as an image would.
    let (copy, restore) = ("cp -a state copy; ln -f state/node copy", "rm -r state; mv copy state");
    for restart in [restart_with, reboot_with] {
        assert_waits_for_absent_peer(restore_behind_absent_peer(copy, restore, restart), restore);
    }
}

#[test]
fn a_trusted_disk_image_that_lost_commits_stops_the_shard_when_the_absent_peer_returns() {
    let copy = "cp -a state copy; ln -f state/node copy";
    let restore = "rm -r state; mv copy state
        sed -i 's/trust_rebooted_disks = false/trust_rebooted_disks = true/' node.toml";
    let mut cluster = TestCluster::start(FLAGS);
    wait_until_healthy(&cluster);
    cluster.nodes.kill_node(2).unwrap();
    run_paused(&mut cluster, 0, copy);
    send_credited_transfers(&cluster);
    // Node 1 persists that the transfers are committed with the next block.
    std::thread::sleep(Duration::from_secs(2));
    cluster.nodes.kill_node(1).unwrap();
    reboot_with(&mut cluster, 0, restore);
    cluster.nodes.start_node(2).unwrap();
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [1000, 1000]);

    cluster.nodes.start_node(1).unwrap();
    wait_until("both shards have stopped", || get_roles(&cluster, 1) == [Role::Diverged; 2]);
    wait_until("node 2 knows", || get_roles(&cluster, 2) == [Role::Diverged; 2]);
    wait_until("no shard has a leader", || !get_roles(&cluster, 0).contains(&Role::Leader));
    let status = cluster.run_command("status").assert_code(1);
    status.assert_contains("conflicting commits").assert_contains("bursa cluster recover-shard 1");
    cluster.run_json("cluster recover-shard --all --node 1 --accept-data-loss", 0);
    wait_until_healthy(&cluster);
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [900, 1100]);
    cluster.assert_audit(4000);
}

#[test]
fn files_that_are_copied_on_their_own_machines_need_no_operator() {
    let mut cluster = TestCluster::start(FLAGS);
    send_credited_transfers(&cluster);
    (0..3).for_each(|node| cluster.nodes.pause_node(node).unwrap());
    for node in 0..3 {
        restart_with(&mut cluster, node, "cp -r state copy; rm -r state; mv copy state");
    }
    wait_until_healthy(&cluster);
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [900, 1100]);
}

#[test]
fn a_cluster_that_is_moved_as_a_whole_resumes_by_one_command() {
    let mut cluster = TestCluster::start(FLAGS);
    send_credited_transfers(&cluster);
    (0..3).for_each(|node| cluster.nodes.pause_node(node).unwrap());
    for node in 0..3 {
        reboot_with(&mut cluster, node, "cp -r state copy; rm -r state; mv copy state");
    }
    let command = "cluster resume-shard --all --timeout 60s";
    wait_until("the shards are resumed", || cluster.run_command(command).code == 0);
    wait_until_healthy(&cluster);
    send_credited_transfers(&cluster);
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [800, 1200]);
}

#[test]
fn a_restored_node_does_not_disqualify_an_intact_one() {
    const RESTORE: &str = "rm -r state; mv copy state";
    let mut cluster = TestCluster::start(FLAGS);
    send_credited_transfers(&cluster);
    let restart_node_1 = |cluster: &mut TestCluster, count, script| {
        for _ in 0..count {
            restart_with(cluster, 1, script);
            wait_until_healthy(cluster);
        }
    };
    run_paused(&mut cluster, 1, "cp -a state copy");
    restart_node_1(&mut cluster, 3, "true");
    run_paused(&mut cluster, 2, "cp -a state copy");
    restart_node_1(&mut cluster, 4, "rm -r state");
    restart_node_1(&mut cluster, 1, RESTORE);

    restart_with(&mut cluster, 2, RESTORE);
    restart_node_1(&mut cluster, 1, "true");
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [900, 1100]);
}

/// A pipe can be read but not synced, so the failure shows that the node syncs the file.
#[cfg(target_os = "linux")]
#[test]
fn a_node_does_not_start_before_its_setup_files_are_durable() {
    for name in ["node.toml", "cluster.json", "node.key", "node.pem", "ca.pem"] {
        let directory = TestDirectory::init_cluster(1, FLAGS);
        let path = directory.get_data_directory().join("node-0").join(name);
        let contents = std::fs::read(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/dev/stdin", &path).unwrap();

        let mut command = directory.create_command("node --data-dir bursa-data/node-0");
        let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(&contents).unwrap();
        wait_until("the node exits", || child.try_wait().unwrap().is_some());
        let stderr = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
        assert!(stderr.contains("cannot sync"), "{name}: {stderr}");
    }
}
