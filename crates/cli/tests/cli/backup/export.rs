//! `restore --export` lists the cluster's own archived history, and reports what it cannot tell.

use std::collections::HashSet;
use std::fs;

use super::archive::assert_history;
use super::moves::export_events;
use super::restore::assert_restore_refused;
use super::*;

const SEGMENT_LENGTH: usize = 131_072;

#[test]
fn a_full_repair_takes_only_the_own_history_from_a_shared_store_of_backups() {
    let [archive, other_archive, store] = [(); 3].map(|()| Store::create());
    create_backup(&start_archived_cluster(&other_archive, 1, 280_000, 2).0, &store);
    let (cluster, transfers) = start_archived_cluster(&archive, 1, 140_000, 1);
    let backup_id = create_backup(&cluster, &store);
    let own_objects = archive.list_objects("segments");
    run_script(archive.0.path(), "rm -r markers segments owners");

    let command = format!("cluster repair-archive --all --from {}", store.get_url());
    cluster.run_command(&command).assert_code(0);
    assert_eq!(archive.list_objects("segments"), own_objects);
    assert_history(&cluster, &transfers);
    assert_eq!(export_events(&store, &format!("--backup {backup_id}")).0, 0);
}

#[test]
fn a_repair_that_accepts_a_loss_takes_the_later_segments_from_a_shared_store() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let cluster = super::archive::start_unscrubbed_cluster(&archive, 0);
    send_credited_transfers(&cluster, 400_000);
    cluster.wait_for_eviction(3);
    create_backup(&cluster, &store);
    let own_objects = archive.list_objects("segments");
    fs::write(store.0.path().join(format!("markers/{:032x}", 1)), "another cluster").unwrap();
    fs::remove_file(&store.list_objects("segments")[0]).unwrap();
    run_script(archive.0.path(), "rm -r markers segments owners");

    let url = store.get_url();
    let command = format!("cluster repair-archive --all --accept-data-loss --from {url}");
    cluster.run_command(&command).assert_code(1);
    assert_eq!(archive.list_objects("segments"), own_objects[1..]);
}

#[test]
fn an_unreadable_segment_is_reported_and_omits_only_its_own_events() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 1, 0, 0);
    create_backup(&cluster, &store);
    send_credited_transfers(&cluster, 3 * SEGMENT_LENGTH as u64);
    cluster.wait_for_eviction(3);
    drop(cluster);
    let segments = archive.list_objects("segments");
    let assert_export = |segment_count: usize| {
        assert_restore_refused(&store, "--export later.csv", &["cannot be read"]);
        assert_eq!(export_events(&store, "--allow-incomplete").0, segment_count * SEGMENT_LENGTH);
    };

    flip_bit(&segments[0]);
    assert_export(2);
    // Neither the segment nor its owner record is left.
    let paths = [segments[0].clone(), archive.list_objects("owners").remove(0)];
    let contents = paths.each_ref().map(|path| fs::read(path).unwrap());
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_export(2);
    paths.iter().zip(contents).for_each(|(path, contents)| fs::write(path, contents).unwrap());
    flip_bit(&segments[0]);
    // No later segment reveals this gap.
    fs::remove_file(&segments[2]).unwrap();
    assert_export(2);
    // Version 0.4.0 wrote no owner records.
    fs::remove_dir_all(archive.0.path().join("owners")).unwrap();
    flip_bit(&segments[1]);
    assert_export(1);
}

#[test]
fn an_export_from_an_inherited_archive_has_every_own_segment_and_no_other() {
    let [archive, first_store, store] = [(); 3].map(|()| Store::create());
    let (first_cluster, _) = start_archived_cluster(&archive, 1, 1000, 0);
    create_backup(&first_cluster, &first_store);
    send_credited_transfers(&first_cluster, 3 * SEGMENT_LENGTH as u64);
    first_cluster.wait_for_eviction(3);
    drop(first_cluster);
    let (cluster, _) =
        restore_cluster(&first_store, 1, &format!("--archive {}", archive.get_url()));
    create_backup(&cluster, &store);
    let transfers = send_credited_transfers(&cluster, 2 * SEGMENT_LENGTH as u64);
    wait_until("the segments are archived", || archive.list_objects("owners").len() == 5);

    let directory = TestDirectory::create();
    let url = store.get_url();
    let command = format!("restore {url} --dry-run --export later.csv --allow-incomplete");
    directory.run_command(&command).assert_code(0).assert_contains("3 further segments");
    let own_ids = HashSet::<String>::from_iter(transfers.iter().map(|it| it.id.to_string()));
    let export = directory.read_file("later.csv");
    let ids = Vec::from_iter(export.lines().skip(1).map(|row| row.split(',').nth(4).unwrap()));
    // The cut follows 1000 transfers and the restore's own event.
    assert_eq!(ids.len(), 2 * SEGMENT_LENGTH - 1001);
    assert!(ids.iter().all(|&id| own_ids.contains(id)));
}

#[test]
fn an_export_continues_past_a_resume_and_reports_it() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let (mut cluster, _) = start_archived_cluster(&archive, 1, 0, 0);
    create_backup(&cluster, &store);
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    let script = "for node in bursa-data/node-?; do \
        cp -r $node/state copy; rm -r $node/state; mv copy $node/state; done";
    run_script(cluster.directory.get_path(), script);
    (0..3).for_each(|node| cluster.nodes.erase_runtime_record(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    let command = "cluster resume-shard --all --timeout 60s";
    wait_until("the shard is resumed", || cluster.run_command(command).code == 0);
    cluster.run_command("status --wait 60s").assert_code(0);
    send_credited_transfers(&cluster, 2 * SEGMENT_LENGTH as u64);
    cluster.wait_for_eviction(2);
    drop(cluster);

    let assert_export = || {
        assert_restore_refused(&store, "--export later.csv", &["recovered or resumed", "a drill"]);
        assert_eq!(export_events(&store, "--allow-incomplete").0, 2 * SEGMENT_LENGTH);
    };
    // The owner records suffice in a shared store, and the only marker does without them.
    let other_marker = archive.0.path().join(format!("markers/{:032x}", 1));
    fs::write(&other_marker, "another cluster").unwrap();
    assert_export();
    fs::remove_file(other_marker).unwrap();
    fs::remove_dir_all(archive.0.path().join("owners")).unwrap();
    assert_export();
}

#[test]
fn an_export_follows_a_move_from_a_store_that_was_declared_lost_and_has_returned() {
    let [archive, new_archive, store, deleted_store] = [(); 4].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 1, 0, 0);
    create_backup(&cluster, &store);
    create_backup(&cluster, &deleted_store);
    let deleted_url = deleted_store.get_url();
    drop(deleted_store);
    archive.copy_objects("markers", &new_archive);
    run_script(archive.0.path(), "mv markers unmounted");
    let command = format!("cluster set-archive {} --old-store-lost", new_archive.get_url());
    let expected_warning = format!("the backups in {deleted_url} lack the move");
    cluster.run_command(&command).assert_code(0).assert_contains(&expected_warning);
    send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    drop(cluster);
    run_script(archive.0.path(), "mv unmounted markers");

    let (event_count, report) = export_events(&store, "");
    assert_eq!((event_count, &report["next_url"]), (SEGMENT_LENGTH, &new_archive.get_url().into()));

    fs::write(&store.list_objects("clusters")[0], "damaged").unwrap();
    assert_restore_refused(&store, "--export later.csv", &["moves cannot be read"]);
    let flags = format!("--old-archive {} --allow-incomplete", new_archive.get_url());
    assert_eq!(export_events(&store, &flags).0, SEGMENT_LENGTH);
}
