//! An archive that is moved, or that a restored cluster takes over, is complete.

use std::fs;

use crate::*;

/// On one shard, these fill the 16 segments of a manifest node and one more.
const FOLDED_TRANSFER_COUNT: u64 = 17 * 131_072 + 100;

/// Reads one event of each segment, and replays transfers from all of them.
#[track_caller]
fn assert_history(cluster: &TestCluster, transfers: &[Transfer]) {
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
fn the_store_of_the_backups_cannot_become_the_archive() {
    let (cluster, store) = (start_cluster(""), Store::create());
    create_backup(&cluster, &store);
    let output = cluster.run_command(&format!("cluster set-archive {}", store.get_url()));
    output.assert_code(1).assert_contains("holds the cluster's backups");
    create_backup(&cluster, &store);
}
