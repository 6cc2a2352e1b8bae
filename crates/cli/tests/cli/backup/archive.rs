//! An archive that is moved, or that a restored cluster takes over, is complete.

use std::collections::BTreeSet;
use std::fs;

use bursa_protocol::wire::encode_value;
use bursa_protocol::{ClusterHealth, DAMAGED_OBJECT_COUNT_MAX};
use bursa_server::{Tuning, write_tuning};
use bursa_storage::{OsDisk, write_file};

use super::*;

/// On one shard, these fill the 16 segments of a manifest node and one more.
const FOLDED_TRANSFER_COUNT: u64 = 17 * 131_072 + 100;

/// Reads one event of each segment, and replays transfers from all of them.
#[track_caller]
pub fn assert_history(cluster: &TestCluster, transfers: &[Transfer]) {
    for index in (0..transfers.len() as u64).step_by(131_072) {
        assert_eq!(
            cluster.block_on(cluster.client.get_events(0, index, 1)).unwrap()[0].index,
            index
        );
    }
    let samples = Vec::from_iter(transfers.iter().copied().step_by(10_007));
    assert_eq!(find_known_transfers(cluster, &samples).len(), samples.len());
}

#[test]
fn a_moved_or_inherited_archive_gets_every_object_that_it_lacks() {
    let [archive, new_archive, store] = [(); 3].map(|()| Store::create());
    let (cluster, transfers) = start_archived_cluster(&archive, 1, FOLDED_TRANSFER_COUNT, 17);
    assert_eq!(archive.list_objects("manifests").len(), 1);
    create_backup(&cluster, &store);

    // The manifest's node is there, but none of its children.
    archive.copy_objects("markers", &new_archive);
    archive.copy_objects("manifests", &new_archive);
    let set_archive = format!("cluster set-archive {}", new_archive.get_url());
    let segment = archive.list_objects("segments").remove(3);
    flip_bit(&segment);
    let output = cluster.run_command(&set_archive);
    output.assert_code(1).assert_contains(&archive.get_object_name(&segment));
    assert_eq!(cluster.run_json("status", 0)["archive"]["url"], archive.get_url());

    flip_bit(&segment);
    flip_bit(&new_archive.list_objects("segments")[0]);
    cluster.run_command(&set_archive).assert_code(0);
    drop(archive);
    assert_history(&cluster, &transfers);
    drop(cluster);

    let segments = new_archive.list_objects("segments");
    fs::remove_file(&segments[2]).unwrap();
    flip_bit(&segments[5]);
    let (restored, _) = restore_cluster(&store, 1, &format!("--archive {}", new_archive.get_url()));
    assert_history(&restored, &transfers);

    // A store that lacks a child of a node that it has.
    fs::remove_file(&store.list_objects("segments")[4]).unwrap();
    create_backup(&restored, &store);
    restored.run_command(&format!("backup verify {}", store.get_url())).assert_code(0);
}

#[test]
fn an_archive_that_moves_under_load_loses_no_segment() {
    let [archive, new_archive] = [(); 2].map(|()| Store::create());
    let (cluster, mut transfers) = start_archived_cluster(&archive, 1, 140_000, 1);
    archive.copy_objects("markers", &new_archive);
    let (directory, command) =
        (&cluster.directory, format!("cluster set-archive {}", new_archive.get_url()));
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| {
            wait_until("the load fills segments", || archive.list_objects("segments").len() > 2);
            directory.run_command(&command).assert_code(0)
        });
        while !mover.is_finished() {
            transfers.extend(send_credited_transfers(&cluster, 140_000));
        }
    });
    drop(archive);
    assert_history(&cluster, &transfers);
    create_backup(&cluster, &Store::create());
}

#[test]
fn a_map_that_lost_its_archive_accepts_only_a_complete_store() {
    let [archive, empty_store] = [(); 2].map(|()| Store::create());
    let flags = format!("--shards 2 --accounts {ACCOUNT_COUNT} --initial-balance {BALANCE}");
    let directory = TestDirectory::init_cluster(6, &flags);
    let data_directory = directory.get_data_directory();
    // With a longer WAL, a restart would rewrite the first evicted segment from it.
    write_tuning(&data_directory, &Tuning { wal_max_mib: Some(1), ..Tuning::default() }).unwrap();
    let mut cluster = TestCluster::launch(directory);
    let placement = cluster.client.get_map().placement.clone();
    let (survivor, lost_nodes, intact_nodes) = (placement[0][0], &placement[0][1..], &placement[1]);
    let survivor_directory = data_directory.join(format!("node-{survivor}"));
    // Shard 1 logs the map of the revocation, and no later one with the same tokens.
    cluster.run_command("token create unused --scope admin").assert_code(0);
    wait_until("the token is revoked", || cluster.run_command("token revoke unused").code == 0);
    cluster.nodes.kill_node(survivor).unwrap();
    run_script(&survivor_directory, "cp -a state copy");
    cluster.nodes.start_node(survivor).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.wait_until_ready();

    let set_archive = format!("cluster set-archive {} --local-history-mib 0", archive.get_url());
    cluster.run_command(&set_archive).assert_code(0);
    let create_transfer =
        |_| Transfer { id: create_transfer_id(), from: 1, to: 3, amount: 1, max_fee: 0 };
    let transfers = Vec::from_iter((0..3 * 131_072 + 100).map(create_transfer));
    cluster.send_bulk_transfers(&transfers);
    wait_until("shard 1 has evicted 3 segments", || {
        intact_nodes.iter().all(|&node| cluster.has_evicted(node, 3))
    });

    (0..6).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    run_script(&survivor_directory, "rm -r state && mv copy state");
    lost_nodes.iter().for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    for node in intact_nodes {
        fs::remove_file(data_directory.join(format!("node-{node}/state/cluster-map"))).unwrap();
    }
    (0..6).for_each(|node| cluster.nodes.start_node(node).unwrap());
    wait_until("shard 0 needs a recovery", || {
        cluster.run_command("status").stdout.contains("replicas of shard 0 is up and intact")
    });
    cluster.run_command("cluster recover-shard 0 --accept-data-loss").assert_code(0);
    wait_until("shard 0 is complete, and shard 1 reports the missing archive", || {
        let statuses = cluster.block_on(cluster.client.get_node_statuses());
        let statuses = Vec::from_iter(statuses.into_iter().flat_map(|(_, status)| status));
        let health = ClusterHealth::new(&cluster.client.get_map(), &statuses);
        let error_count = statuses.iter().filter(|it| it.history.archive_error.is_some()).count();
        health.shards[0].is_complete() && error_count == intact_nodes.len()
    });
    cluster.wait_until_ready();

    let output = cluster.run_command(&format!("cluster set-archive {}", empty_store.get_url()));
    output.assert_code(1).assert_contains("is incomplete, so nothing was changed");
    assert!(!empty_store.0.path().join("markers").exists());
    cluster.run_command(&set_archive).assert_code(0);
    cluster.run_command("status --wait 60s").assert_code(0);
    assert_eq!(cluster.block_on(cluster.client.get_events(1, 0, 1)).unwrap()[0].index, 0);
}

#[test]
fn a_recovery_that_misses_a_move_follows_the_record_in_the_former_store() {
    let [archive, new_archive] = [(); 2].map(|()| Store::create());
    let (mut cluster, mut transfers) = start_archived_cluster(&archive, 1, 140_000, 1);
    let survivor_directory = cluster.directory.get_data_directory().join("node-0");
    cluster.nodes.kill_node(0).unwrap();
    run_script(&survivor_directory, "cp -a state copy");
    cluster.nodes.start_node(0).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
    run_documented_move(&cluster, &archive, &new_archive);

    // No node is left that knows of the move.
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    run_script(&survivor_directory, "rm -r state && mv copy state");
    (1..3).for_each(|node| cluster.nodes.wipe_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    wait_until("the survivor has booted and recovered shard 0", || {
        cluster.run_command("cluster recover-shard 0 --accept-data-loss --timeout 60s").code == 0
    });
    cluster.wait_until_ready();
    // The copy may lack the last entries.
    cluster.block_on(cluster.client.transfer(transfers.clone(), Wait::Credited)).unwrap();
    transfers.extend(send_credited_transfers(&cluster, 140_000));
    cluster.wait_for_eviction(2);
    wait_until("the map has the move", || fetch_archive_url(&cluster) == new_archive.get_url());
    assert_eq!(new_archive.list_objects("segments").len(), 2);
    assert_eq!(archive.list_objects("segments").len(), 1);

    // A move back makes the former store the archive again.
    cluster.run_command(&format!("cluster set-archive {}", archive.get_url())).assert_code(0);
    drop(new_archive);
    transfers.extend(send_credited_transfers(&cluster, 140_000));
    cluster.wait_for_eviction(3);
    assert_history(&cluster, &transfers);
}

#[test]
fn the_store_of_the_backups_cannot_become_the_archive() {
    let (cluster, store) = (start_cluster(""), Store::create());
    create_backup(&cluster, &store);
    let output = cluster.run_command(&format!("cluster set-archive {}", store.get_url()));
    output.assert_code(1).assert_contains("holds the cluster's backups");
    create_backup(&cluster, &store);
}

/// Returns the shell block that follows `heading` in docs/operating.md.
fn get_shell_block(heading: &str) -> &'static str {
    let section = include_str!("../../../../../docs/operating.md").split_once(heading).unwrap().1;
    section.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0
}

pub fn run_documented_move(cluster: &TestCluster, archive: &Store, new_archive: &Store) {
    let script = get_shell_block("### Move the archive")
        .replace("/mnt/ledger-archive", archive.0.path().to_str().unwrap())
        .replace("/mnt/new-archive", new_archive.0.path().to_str().unwrap());
    run_script(cluster.directory.get_path(), &script);
}

#[test]
fn the_documented_move_keeps_the_history() {
    let [archive, new_archive] = [(); 2].map(|()| Store::create());
    let (cluster, transfers) = start_archived_cluster(&archive, 1, 140_000, 1);
    run_documented_move(&cluster, &archive, &new_archive);
    drop(archive);
    assert_history(&cluster, &transfers);
}

#[test]
fn the_documented_move_leaves_an_archive_that_also_holds_backups() {
    let [archive, new_archive, store] = [(); 3].map(|()| Store::create());
    let cluster = start_cluster(&format!("--archive {}", archive.get_url()));
    // Version 0.2.0 wrote backups to the archive's store too.
    create_backup(&cluster, &store);
    for directory in ["markers", "checkpoints", "backups"] {
        store.copy_objects(directory, &archive);
    }
    run_documented_move(&cluster, &archive, &new_archive);
    let output = cluster.run_command(&format!("cluster set-archive {}", archive.get_url()));
    output.assert_code(1).assert_contains("holds the cluster's backups");
}

#[test]
fn a_move_keeps_the_archived_segments_of_a_retained_history() {
    let [archive, new_archive] = [(); 2].map(|()| Store::create());
    let flags = format!(
        "--shards 1 --accounts {ACCOUNT_COUNT} --initial-balance {BALANCE} --archive {} \
         --local-history-mib 0",
        archive.get_url()
    );
    let directory = TestDirectory::init_cluster(3, &flags);
    // With a longer WAL, a restart would write the evicted segment anew from it.
    let tuning = Tuning { wal_max_mib: Some(1), ..Tuning::default() };
    write_tuning(&directory.get_data_directory(), &tuning).unwrap();
    let mut cluster = TestCluster::launch(directory);
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.nodes.kill_node(0).unwrap();
    for segment_count in [1, 2] {
        send_credited_transfers(&cluster, 140_000);
        wait_until("the segment is evicted", || {
            (1..3).all(|node| cluster.has_evicted(node, segment_count))
        });
    }
    (1..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    cluster.nodes.start_node(0).unwrap();
    let recover = "cluster recover-shard 0 --accept-data-loss";
    wait_until("the shard is recovered", || cluster.run_command(recover).code == 0);
    (1..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    // The two are a majority of the former epoch, so the operator must choose a history.
    wait_until("the shard stops", || cluster.run_command("status").stdout.contains("diverged"));
    cluster.run_command(&format!("{recover} --node 0")).assert_code(0);
    cluster.run_command("status --wait 60s").assert_code(0);
    let list_histories = || cluster.run_json("cluster retained list", 0)["retained"].clone();
    wait_until("both histories are retained", || list_histories().as_array().unwrap().len() == 2);

    run_documented_move(&cluster, &archive, &new_archive);
    drop(archive);
    let id = list_histories()[0]["id"].as_str().unwrap().to_owned();
    let report = cluster.run_json(&format!("cluster retained show {id}"), 0);
    assert_eq!(report["transfers"].as_array().unwrap().len(), 280_000);
}

/// Returns a cluster whose followers have its one archived segment only in memory, and its transfers.
fn start_cluster_with_unwritten_segment(archive: &Store) -> (TestCluster, Vec<Transfer>) {
    // The load that completes the segment is too light to move the leadership.
    let (mut cluster, mut transfers) = start_archived_cluster(archive, 1, 130_500, 0);
    let preferred_leader = cluster.replace_controller();
    // A directory with the segment's name fails each write of it.
    for node in (0..3).filter(|&node| node != preferred_leader) {
        let path = format!("node-{node}/state/segment-0000-00000000");
        fs::create_dir(cluster.directory.get_data_directory().join(path)).unwrap();
    }
    transfers.extend(send_credited_transfers(&cluster, 1_000));
    wait_until("the leader has evicted the segment", || cluster.has_evicted(preferred_leader, 1));
    (cluster, transfers)
}

#[test]
fn a_backup_and_a_full_repair_copy_an_archived_segment_that_the_followers_have_yet_to_write() {
    let [archive, store, empty_archive, new_archive] = [(); 4].map(|()| Store::create());
    let (cluster, transfers) = start_cluster_with_unwritten_segment(&archive);
    create_backup(&cluster, &store);
    assert_eq!(store.list_objects("segments").len(), 1);

    fs::remove_file(&archive.list_objects("segments")[0]).unwrap();
    archive.copy_objects("markers", &empty_archive);
    let repair = format!("cluster repair-archive --all --from {}", empty_archive.get_url());
    cluster.run_command(&repair).assert_code(0);
    assert_history(&cluster, &transfers);

    drop((cluster, archive));
    for flags in [String::new(), format!("--archive {}", new_archive.get_url())] {
        assert_history(&restore_cluster(&store, 1, &flags).0, &transfers);
    }
}

#[test]
fn a_move_copies_an_archived_segment_that_the_followers_have_yet_to_write() {
    let [archive, new_archive] = [(); 2].map(|()| Store::create());
    let (cluster, transfers) = start_cluster_with_unwritten_segment(&archive);
    run_documented_move(&cluster, &archive, &new_archive);
    assert_eq!(new_archive.list_objects("segments").len(), 1);
    drop(archive);
    assert_history(&cluster, &transfers);
}

#[test]
fn no_command_exits_with_0_while_the_archive_lacks_an_object() {
    let [archive, former_archive, unrelated_store] = [(); 3].map(|()| Store::create());
    let (cluster, transfers) = start_archived_cluster(&archive, 1, 140_000, 1);
    // What a move leaves if it is interrupted after the switch.
    archive.copy_objects("segments", &former_archive);
    let segment = archive.list_objects("segments").remove(0);
    fs::remove_file(&segment).unwrap();
    archive.copy_objects("markers", &unrelated_store);

    let repair = |store: &Store| format!("cluster repair-archive --all --from {}", store.get_url());
    let set_archive = format!("cluster set-archive {}", archive.get_url());
    for command in [&set_archive, &repair(&unrelated_store)] {
        cluster
            .run_command(command)
            .assert_code(1)
            .assert_contains("could not copy shard 0")
            .assert_contains(&archive.get_object_name(&segment));
    }
    cluster
        .run_command(&repair(&Store::create()))
        .assert_code(2)
        .assert_contains("holds no history");
    for command in [&repair(&former_archive), &set_archive] {
        cluster.run_command(command).assert_code(0);
    }
    assert_history(&cluster, &transfers);
}

#[test]
fn a_full_repair_reads_the_objects_that_its_source_lacks() {
    let [archive, early_store] = [(); 2].map(|()| Store::create());
    let cluster = start_unscrubbed_cluster(&archive, 0);
    create_backup(&cluster, &early_store);
    send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    let segment = archive.list_objects("segments").remove(0);
    flip_bit(&segment);
    let command = format!("cluster repair-archive --all --from {}", early_store.get_url());
    cluster
        .run_command(&command)
        .assert_code(1)
        .assert_contains(&archive.get_object_name(&segment));
}

#[test]
fn a_repair_checks_every_object_if_a_replica_cannot_list_all_damage() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let mut cluster = start_unscrubbed_cluster(&archive, 0);
    send_credited_transfers(&cluster, 280_000);
    cluster.wait_for_eviction(2);
    create_backup(&cluster, &store);
    let segments = archive.list_objects("segments");
    segments.iter().for_each(|segment| fs::remove_file(segment).unwrap());

    // As many real segments would take 8 million transfers. These names stay while segment 0 is missing.
    let create_name = |index| format!("segments/0000/00000000-{index:08x}/0");
    let (names, mut payload) =
        (BTreeSet::from_iter((0..DAMAGED_OBJECT_COUNT_MAX).map(create_name)), Vec::new());
    encode_value(&names, &mut payload);
    cluster.nodes.kill_node(0).unwrap();
    let disk = OsDisk::open(cluster.directory.get_data_directory().join("node-0/state")).unwrap();
    write_file(&disk, "damaged-objects-0000", &payload).unwrap();
    drop(disk);
    cluster.nodes.start_node(0).unwrap();
    wait_until("node 0 has a full list", || {
        let status = cluster.block_on(cluster.client.get_node_status(0));
        let replicas = status.map(|status| status.replicas).unwrap_or_default();
        replicas.iter().any(|replica| replica.damaged_objects.len() == DAMAGED_OBJECT_COUNT_MAX)
    });
    cluster.run_command(&format!("cluster repair-archive --from {}", store.get_url()));
    assert_eq!(archive.list_objects("segments"), segments);
}

/// Starts one shard whose nodes read an object back only before they delete its file.
pub fn start_unscrubbed_cluster(archive: &Store, local_history_mib: u64) -> TestCluster {
    let flags = format!(
        "--shards 1 --accounts {ACCOUNT_COUNT} --initial-balance {BALANCE} --archive {} \
         --local-history-mib {local_history_mib}",
        archive.get_url()
    );
    let directory = TestDirectory::init_cluster(3, &flags);
    // With a longer WAL, a restart would write the segment anew from it.
    let tuning = Tuning {
        wal_max_mib: Some(1),
        archive_scrub_mib_per_second: Some(0),
        dead_node_timeout_ms: Some(2000),
        ..Tuning::default()
    };
    write_tuning(&directory.get_data_directory(), &tuning).unwrap();
    TestCluster::launch(directory)
}

/// Leaves the only copy of an archived segment on node 2, which is down and has lost its snapshot
/// and its log. Requires that the archive has the segment once the node has deleted it.
fn check_last_copy_survives(prepare_restart: impl FnOnce(&mut TestCluster)) {
    let archive = Store::create();
    let mut cluster = start_unscrubbed_cluster(&archive, 100);
    let transfers = send_credited_transfers(&cluster, 140_000);
    wait_until("the segment is archived", || {
        let get_status = |node| cluster.block_on(cluster.client.get_node_status(node)).unwrap();
        (0..3).all(|node| get_status(node).history.archived_segment_count == 1)
    });
    // A new replica fetches no archived segment.
    for node in 0..2 {
        cluster.nodes.wipe_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
        cluster.wait_until_ready();
        cluster.run_command("status --wait 60s").assert_code(0);
    }
    cluster.nodes.kill_node(2).unwrap();
    run_script(cluster.directory.get_path(), "cd bursa-data/node-2/state; rm -f snapshot-* wal-*");
    prepare_restart(&mut cluster);
    fs::remove_file(&archive.list_objects("segments")[0]).unwrap();

    cluster.nodes.start_node(2).unwrap();
    let file = cluster.directory.get_data_directory().join("node-2/state/segment-0000-00000000");
    wait_until("the file is deleted", || !file.exists());
    assert_eq!(archive.list_objects("segments").len(), 1);
    assert_history(&cluster, &transfers);
}

#[test]
fn a_replica_that_is_rebuilt_in_place_repairs_the_archive_before_it_deletes_a_segment() {
    check_last_copy_survives(|_| {});
}

#[test]
fn a_moved_replica_without_state_repairs_the_archive_before_it_deletes_a_segment() {
    check_last_copy_survives(|cluster| {
        cluster.add_node();
        wait_until("the shard has left node 2", || {
            let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
            !map.get_replica_nodes(0).contains(&2)
        });
    });
}

#[test]
fn a_lost_archive_is_refilled_if_any_replica_has_each_segment() {
    const SHARD_COUNT: u64 = 16;
    let [archive, store] = [(); 2].map(|()| Store::create());
    let flags = format!(
        "--shards {SHARD_COUNT} --accounts {ACCOUNT_COUNT} --initial-balance {BALANCE} --archive {}",
        archive.get_url()
    );
    let cluster = TestCluster::launch(TestDirectory::init_cluster(5, &flags));
    create_backup(&cluster, &store);
    send_credited_transfers(&cluster, 4 * SEGMENT_TRANSFER_COUNT);
    wait_until("every replica knows that its segment is archived", || {
        let get_status = |node| cluster.block_on(cluster.client.get_node_status(node)).unwrap();
        let counts = (0..5).map(|node| get_status(node).history.archived_segment_count);
        counts.sum::<u64>() == 3 * SHARD_COUNT
    });

    // A moved replica fetches no archived segment, so each of the other nodes lacks some.
    for node in [3, 4] {
        let command = format!("cluster drain-node {node}");
        wait_until("the node is drained", || cluster.run_command(&command).code == 0);
    }
    cluster.run_command("status --wait 60s").assert_code(0);
    for directory in ["markers", "segments"] {
        fs::remove_dir_all(archive.0.path().join(directory)).unwrap();
    }
    let command = format!("cluster repair-archive --all --from {}", store.get_url());
    cluster.run_command(&command).assert_code(0);
    assert_eq!(archive.list_objects("segments").len(), SHARD_COUNT as usize);
}

#[test]
fn a_backup_refills_a_lost_archive_and_an_incomplete_one_only_if_told_to() {
    let [archive, early_store, store] = [(); 3].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 1, 1000, 0);
    create_backup(&cluster, &early_store);
    let transfers = send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    create_backup(&cluster, &store);
    let lose_archive = || {
        for directory in ["markers", "segments"] {
            fs::remove_dir_all(archive.0.path().join(directory)).unwrap();
        }
    };
    let repair = get_shell_block("### Archive failures");

    lose_archive();
    run_script(
        cluster.directory.get_path(),
        &repair.replace("file:///mnt/backups/bursa", &store.get_url()),
    );
    assert_history(&cluster, &transfers);
    cluster.run_command("status --wait 60s").assert_code(0);

    lose_archive();
    let command = format!("cluster repair-archive --all --from {}", early_store.get_url());
    cluster.run_command(&command).assert_code(1).assert_contains("--accept-data-loss");
    assert!(archive.list_objects("markers").is_empty());
    cluster.run_command(&format!("{command} --accept-data-loss")).assert_code(1);
    assert_eq!(archive.list_objects("markers").len(), 1);
}
