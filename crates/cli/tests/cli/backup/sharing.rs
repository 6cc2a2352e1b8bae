//! Nodes and commands detect that one URL leads them to different stores.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use bursa_protocol::{MemberStatus, NodeId, NodeState};
use bursa_server::{LocalCluster, Tuning, get_node_directory, write_tuning};

use super::archive::assert_history;
use super::*;

/// Leads each process to the directory `store` below its own working directory.
const RELATIVE_URL: &str = "file:///proc/self/cwd/store";

/// Restarts each node in the directory that the shell expression `directory` names. `$3` is the
/// node's data directory.
fn restart_in_directory(cluster: &mut TestCluster, directory: &str) {
    let script = cluster.directory.get_path().join("bursa.sh");
    fs::write(&script, format!("#!/bin/sh\ncd \"{directory}\" && exec '{EXECUTABLE}' \"$@\"\n"))
        .unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o700)).unwrap();
    let node_count = cluster.nodes.get_node_count() as NodeId;
    (0..node_count).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    cluster.nodes = LocalCluster::start(&script, &cluster.directory.get_data_directory()).unwrap();
    cluster.wait_until_ready();
}

#[test]
#[cfg(target_os = "linux")]
fn a_move_is_refused_if_each_node_has_its_own_copy_of_the_store() {
    let archive = Store::create();
    let mut cluster = start_cluster(&format!("--archive {}", archive.get_url()));
    let source = archive.0.path().display();
    let script = format!(
        "for node in bursa-data/node-?; do mkdir $node/store; cp -r {source}/markers $node/store; done"
    );
    run_script(cluster.directory.get_path(), &script);
    restart_in_directory(&mut cluster, "$3");
    let output = cluster.run_command(&format!("cluster set-archive {RELATIVE_URL}"));
    output
        .assert_code(1)
        .assert_contains("node 1 cannot use")
        .assert_contains("lacks the new object");
    assert_eq!(cluster.run_json("status", 0)["archive"]["url"], archive.get_url());
}

/// Returns a cluster whose archive is [`RELATIVE_URL`], which each node links to `volume`.
fn start_cluster_with_linked_store(node_count: usize, volume: &Store) -> TestCluster {
    let directory = TestDirectory::create();
    symlink(volume.0.path(), directory.get_path().join("store")).unwrap();
    let port = find_free_base_port(node_count).unwrap();
    let command = format!(
        "init --nodes {node_count} --base-port {port} --shards 1 --accounts {ACCOUNT_COUNT} \
         --initial-balance {BALANCE} --archive {RELATIVE_URL} --local-history-mib 0"
    );
    directory.run_command(&command).assert_code(0);
    let mut cluster = TestCluster::launch(directory);
    (0..node_count).for_each(|node| link_store(&cluster, node as NodeId, volume));
    restart_in_directory(&mut cluster, "$3");
    cluster
}

/// Replaces the target of [`RELATIVE_URL`] on `node` with `volume`.
fn link_store(cluster: &TestCluster, node: NodeId, volume: &Store) {
    let directory = get_node_directory(&cluster.directory.get_data_directory(), node);
    // The rename is atomic, so a running node always finds a store.
    symlink(volume.0.path(), directory.join("new-store")).unwrap();
    fs::rename(directory.join("new-store"), directory.join("store")).unwrap();
}

/// Returns a store that has only the marker of `volume`.
fn create_marker_copy(volume: &Store) -> Store {
    let copy = Store::create();
    volume.copy_objects("markers", &copy);
    copy
}

/// Adds and starts `node`, on which [`RELATIVE_URL`] leads to `volume`.
fn add_node_with_store(cluster: &mut TestCluster, node: NodeId, volume: &Store) {
    let port = find_free_base_port(1).unwrap();
    cluster.run_command(&format!("cluster add-node --port {port}")).assert_code(0);
    link_store(cluster, node, volume);
    cluster.nodes.start_node(node).unwrap();
    cluster.block_on(cluster.client.fetch_map()).unwrap();
    wait_until("the added node is ready", || {
        cluster.block_on(cluster.client.get_node_status(node)).is_ok_and(|status| status.ready)
    });
}

/// A drain is refused until a target node answers the command.
#[track_caller]
fn start_drain(cluster: &TestCluster, node: NodeId) {
    let command = format!("cluster drain-node {node} --no-wait");
    wait_until("the drain starts", || cluster.run_command(&command).code == 0);
}

#[track_caller]
fn drain_node(cluster: &TestCluster, node: NodeId) {
    start_drain(cluster, node);
    cluster.run_command(&format!("cluster drain-node {node} --timeout 60s")).assert_code(0);
}

fn fetch_replica_nodes(cluster: &TestCluster) -> Vec<NodeId> {
    cluster.block_on(cluster.client.fetch_map()).unwrap().get_replica_nodes(0).to_vec()
}

#[track_caller]
fn wait_for_private_copy_error(cluster: &TestCluster, node: NodeId) {
    wait_until("the node reports a private copy", || {
        let status = cluster.block_on(cluster.client.get_node_status(node));
        status
            .is_ok_and(|it| it.history.archive_error.is_some_and(|it| it.contains("private copy")))
    });
}

#[test]
#[cfg(target_os = "linux")]
fn the_only_node_checks_its_store_once_the_cluster_grows() {
    let volume = Store::create();
    let mut cluster = start_cluster_with_linked_store(1, &volume);
    send_credited_transfers(&cluster, 140_000);
    wait_until("the only node evicts the segment", || cluster.has_evicted(0, 1));
    let copy = create_marker_copy(&volume);
    (1..3).for_each(|node| add_node_with_store(&mut cluster, node, &copy));
    wait_for_private_copy_error(&cluster, 0);
}

/// An erased node starts on the map of `init`, which has one member here.
#[test]
#[cfg(target_os = "linux")]
fn the_erased_first_node_of_a_grown_cluster_checks_its_store() {
    let volume = Store::create();
    let mut cluster = start_cluster_with_linked_store(1, &volume);
    (1..3).for_each(|node| add_node_with_store(&mut cluster, node, &volume));
    wait_until("the shard has three replicas", || fetch_replica_nodes(&cluster).len() == 3);
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.nodes.wipe_node(0).unwrap();
    let copy = create_marker_copy(&volume);
    link_store(&cluster, 0, &copy);
    cluster.nodes.start_node(0).unwrap();
    wait_for_private_copy_error(&cluster, 0);
}

#[track_caller]
fn wait_for_archived_segment(store: &Store) {
    wait_until("the store has the segment", || store.list_objects("segments").len() == 1);
}

/// Returns what the leader reports.
fn fetch_members(cluster: &TestCluster) -> Vec<MemberStatus> {
    cluster.block_on(cluster.client.get_shard_status(0)).unwrap().members
}

fn fetch_voter_nodes(cluster: &TestCluster) -> Vec<NodeId> {
    let voters = fetch_members(cluster).into_iter().filter(|member| member.voter);
    BTreeSet::from_iter(voters.map(|member| member.node)).into_iter().collect()
}

#[test]
#[cfg(target_os = "linux")]
fn nodes_that_share_a_wrong_copy_replace_no_voter_until_they_mount_the_store() {
    let volume = Store::create();
    let mut cluster = start_cluster_with_linked_store(3, &volume);
    let copy = create_marker_copy(&volume);
    (3..5).for_each(|node| add_node_with_store(&mut cluster, node, &copy));
    // `drain-node` refuses a second drain once the first has placed a replica that does not vote.
    let start_drains = cluster.client.update_map(|map| {
        map.nodes[1..3].iter_mut().for_each(|node| node.state = NodeState::Draining);
        Ok(())
    });
    cluster.block_on(start_drains).unwrap();
    wait_until("a replica is placed on an added node", || {
        fetch_replica_nodes(&cluster).iter().any(|&node| node >= 3)
    });
    wait_until("the cluster is degraded", || {
        let status = cluster.run_command("status").stdout;
        status.contains("degraded") && status.contains("private copy")
    });
    let transfers = send_credited_transfers(&cluster, 140_000);
    wait_until("the segment is evicted", || (0..3).all(|node| cluster.has_evicted(node, 1)));
    wait_for_archived_segment(&volume);
    wait_until("a learner has caught up", || {
        fetch_members(&cluster).iter().any(|member| !member.voter && member.caught_up)
    });
    assert_eq!(fetch_voter_nodes(&cluster), [0, 1, 2]);

    // As if the volume were mounted over the copy.
    (3..5).for_each(|node| link_store(&cluster, node, &volume));
    (1..3).for_each(|node| drain_node(&cluster, node));
    cluster.run_command("status --wait 60s").assert_code(0);
    assert_eq!(fetch_voter_nodes(&cluster), [0, 3, 4]);
    drop(copy);
    assert_history(&cluster, &transfers);
}

/// Returns a cluster whose voters are node 0 on `volume`, and nodes 1 and 2 on `copy`.
fn start_cluster_with_two_wrong_voters(volume: &Store, copy: &Store) -> TestCluster {
    let mut cluster = start_cluster_with_linked_store(1, volume);
    volume.copy_objects("markers", copy);
    (1..3).for_each(|node| add_node_with_store(&mut cluster, node, copy));
    wait_until("the shard has three voters", || fetch_voter_nodes(&cluster) == [0, 1, 2]);
    cluster
}

#[test]
#[cfg(target_os = "linux")]
fn each_voter_uploads_a_segment_to_its_own_store_even_if_it_keeps_the_file() {
    let [volume, copy] = [(); 2].map(|()| Store::create());
    let cluster = start_cluster_with_two_wrong_voters(&volume, &copy);
    let set_limit = cluster.client.update_map(|map| {
        map.archive.as_mut().unwrap().local_history_mib = 100;
        Ok(())
    });
    cluster.block_on(set_limit).unwrap();
    send_credited_transfers(&cluster, 140_000);
    [&volume, &copy].into_iter().for_each(wait_for_archived_segment);
    assert!((0..3).all(|node| !cluster.has_evicted(node, 1)));
}

#[test]
#[cfg(target_os = "linux")]
fn a_returning_voter_fetches_what_the_others_evicted_to_a_wrong_copy() {
    let [volume, copy] = [(); 2].map(|()| Store::create());
    let mut cluster = start_cluster_with_two_wrong_voters(&volume, &copy);
    // A short WAL makes node 0 catch up from a snapshot, and no scrubber finds the missing object.
    let tuning =
        Tuning { wal_max_mib: Some(1), archive_scrub_mib_per_second: Some(0), ..Tuning::default() };
    write_tuning(&cluster.directory.get_data_directory(), &tuning).unwrap();
    restart_in_directory(&mut cluster, "$3");
    cluster.nodes.kill_node(0).unwrap();
    let transfers = send_credited_transfers(&cluster, 250_000);
    wait_until("the segment is evicted", || (1..3).all(|node| cluster.has_evicted(node, 1)));
    assert!(volume.list_objects("segments").is_empty());
    // The restart drops the log in memory, so node 0 gets a snapshot and never has the file.
    for node in 1..3 {
        cluster.nodes.stop_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
    }
    cluster.nodes.start_node(0).unwrap();
    wait_for_archived_segment(&volume);
    assert_eq!(
        cluster.block_on(cluster.client.get_node_status(0)).unwrap().counters.segments_evicted,
        0
    );

    (1..3).for_each(|node| link_store(&cluster, node, &volume));
    drop(copy);
    assert_history(&cluster, &transfers);
}

#[test]
#[cfg(target_os = "linux")]
fn voters_that_all_mount_an_older_copy_evict_nothing_to_it() {
    let volume = Store::create();
    let mut cluster = start_cluster_with_linked_store(3, &volume);
    // Only an eviction then reports the missing object.
    let tuning = Tuning { archive_scrub_mib_per_second: Some(0), ..Tuning::default() };
    write_tuning(&cluster.directory.get_data_directory(), &tuning).unwrap();
    restart_in_directory(&mut cluster, "$3");
    let copy = create_marker_copy(&volume);
    let mut transfers = send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);

    (0..3).for_each(|node| link_store(&cluster, node, &copy));
    transfers.extend(send_credited_transfers(&cluster, 140_000));
    wait_until("every replica has tried to evict", || {
        (0..3).all(|node| {
            let status = cluster.block_on(cluster.client.get_node_status(node)).unwrap();
            status.replicas[0].has_damage() && status.history.archived_segment_count == 2
        })
    });
    assert!((0..3).all(|node| !cluster.has_evicted(node, 2)));

    (0..3).for_each(|node| link_store(&cluster, node, &volume));
    drop(copy);
    cluster.wait_for_eviction(2);
    assert_history(&cluster, &transfers);
}

#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "only the copy has the evicted segment")]
fn known_issue_voters_that_all_mount_a_current_copy_evict_to_it() {
    let volume = Store::create();
    let cluster = start_cluster_with_linked_store(3, &volume);
    let copy = create_marker_copy(&volume);
    (0..3).for_each(|node| link_store(&cluster, node, &copy));
    send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    assert_eq!(volume.list_objects("segments").len(), 1, "only the copy has the evicted segment");
}

#[test]
#[should_panic(expected = "the drain waits for a write to the archive")]
fn known_issue_a_node_is_not_drained_while_the_archive_is_full() {
    let archive = Store::create();
    let mut cluster = TestCluster::start(&format!(
        "--shards 1 --accounts {ACCOUNT_COUNT} --initial-balance {BALANCE} --archive {}",
        archive.get_url()
    ));
    send_credited_transfers(&cluster, 140_000);
    let segment = cluster.directory.get_data_directory().join("node-2/state/segment-0000-00000000");
    wait_until("node 2 has the archived segment", || {
        let history = cluster.block_on(cluster.client.get_node_status(2)).unwrap().history;
        history.archived_segment_count == 1 && segment.exists()
    });
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    // A file with the directory's name fails each write of a probe, and no read of a segment.
    run_script(archive.0.path(), "rm -rf probes; touch probes");
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    add_node_with_store(&mut cluster, 3, &archive);
    start_drain(&cluster, 2);
    wait_until("the shard has left node 2", || !fetch_replica_nodes(&cluster).contains(&2));
    // The deletion never happens, so only a timeout can end this wait.
    std::thread::sleep(Duration::from_secs(10));
    let is_drained = !segment.exists();

    fs::remove_file(archive.0.path().join("probes")).unwrap();
    wait_until("node 2 deletes the segment", || !segment.exists());
    assert!(is_drained, "the drain waits for a write to the archive");
}

#[test]
fn restarted_nodes_evict_while_the_first_node_is_down() {
    let archive = Store::create();
    let mut cluster = start_archived_cluster(&archive, 1, 0, 0).0;
    cluster.run_command("status --wait 60s").assert_code(0);
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    (1..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    send_credited_transfers(&cluster, 140_000);
    wait_until("the segment is evicted", || (1..3).all(|node| cluster.has_evicted(node, 1)));
}

#[test]
fn the_only_running_node_reports_no_failure_of_the_archive() {
    let archive = Store::create();
    let mut cluster = start_archived_cluster(&archive, 1, 0, 0).0;
    cluster.run_command("status --wait 60s").assert_code(0);
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    fs::remove_dir_all(archive.0.path().join("probes")).unwrap_or_default();
    cluster.nodes.start_node(2).unwrap();
    // The periodic write is the fifth probe, so earlier ones have reported by then.
    wait_until("node 2 has probed the store", || archive.0.path().join("probes/2").exists());
    let status = cluster.block_on(cluster.client.get_node_status(2)).unwrap();
    assert_eq!(status.history.archive_error, None);
}

#[test]
#[cfg(target_os = "linux")]
fn a_backup_fails_if_only_the_nodes_have_its_volume_mounted() {
    let (mut cluster, volume) = (start_cluster(""), Store::create());
    restart_in_directory(&mut cluster, volume.0.path().to_str().unwrap());
    let mount_point = cluster.directory.get_path().join("store");
    fs::create_dir(volume.0.path().join("store")).unwrap();
    symlink(volume.0.path().join("store"), &mount_point).unwrap();
    let command = format!("backup create {RELATIVE_URL}");
    cluster.run_command(&command).assert_code(0);

    fs::remove_file(&mount_point).unwrap();
    cluster.run_command(&command).assert_code(2).assert_contains("no backup was made");
    assert!(!mount_point.join("backups").exists());
}
