//! Both stores record a move of the archive, and `restore --export` follows the records.

use std::fs;

use super::archive::{assert_history, run_documented_move};
use super::restore::assert_restore_refused;
use super::*;

/// Of a backup that `start_cluster_with_backup` has made, and one segment.
const LATER_EVENT_COUNT: usize = 131_072 - 1000;

fn start_cluster_with_backup(archive: &Store, store: &Store) -> TestCluster {
    let (cluster, _) = start_archived_cluster(archive, 1, 1000, 0);
    create_backup(&cluster, store);
    cluster
}

/// Returns the number of exported events, and the report on the archive.
#[track_caller]
pub fn export_events(store: &Store, flags: &str) -> (usize, Value) {
    let directory = TestDirectory::create();
    let command =
        format!("restore {} --dry-run --json --export later.csv {flags}", store.get_url());
    let output = directory.run_command(&command).assert_code(0);
    let report = serde_json::from_str::<Value>(&output.stdout).unwrap()["old_archive"].clone();
    (directory.read_file("later.csv").lines().skip(1).count(), report)
}

/// Does what `set-archive` does up to its switch, and copies nothing.
fn interrupt_move(cluster: &TestCluster, archive: &Store, new_archive: &Store) {
    archive.copy_objects("markers", new_archive);
    let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
    let config = map.archive.as_ref().unwrap().with_move_to(&new_archive.get_url(), map.version);
    for store in [archive, new_archive] {
        let store = bursa_archive::open_store(&store.get_url()).unwrap();
        let records = bursa_storage::MoveRecords::new(store, map.cluster_id.as_u128());
        records.write_moves(&config.moves).unwrap();
    }
    let update = cluster.client.update_map(|map| {
        map.archive = Some(config.clone());
        Ok(())
    });
    cluster.block_on(update).unwrap();
}

#[test]
fn an_export_follows_each_move_and_fails_if_it_cannot() {
    let [first, second, third, store] = [(); 4].map(|()| Store::create());
    let cluster = start_cluster_with_backup(&first, &store);
    run_documented_move(&cluster, &first, &second);
    run_documented_move(&cluster, &second, &third);
    send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    drop(cluster);
    let (event_count, report) = export_events(&store, "");
    assert_eq!((event_count, &report["next_url"]), (LATER_EVENT_COUNT, &third.get_url().into()));
    let output =
        TestDirectory::create().run_command(&format!("restore {} --dry-run", store.get_url()));
    output.assert_code(0).assert_contains(&format!("has moved to {}", third.get_url()));

    let second_url = second.get_url();
    drop(second);
    assert_restore_refused(&store, "--export later.csv", &[&second_url, "--old-archive"]);
    let (event_count, report) = export_events(&store, "--allow-incomplete");
    assert_eq!((event_count, report["problems"].as_array().unwrap().len()), (0, 1), "{report}");

    drop(first);
    assert_restore_refused(&store, "--export later.csv", &["latest URL as --old-archive"]);
    let (event_count, report) =
        export_events(&store, &format!("--old-archive {}", third.get_url()));
    assert_eq!((event_count, &report["next_url"]), (LATER_EVENT_COUNT, &Value::Null));
}

#[test]
fn after_an_interrupted_move_reads_and_exports_use_both_stores_and_a_repetition_finishes_it() {
    let [archive, new_archive, store] = [(); 3].map(|()| Store::create());
    let cluster = super::archive::start_unscrubbed_cluster(&archive, 0);
    let mut transfers = send_credited_transfers(&cluster, 1000);
    create_backup(&cluster, &store);
    transfers.extend(send_credited_transfers(&cluster, 140_000));
    cluster.wait_for_eviction(1);
    interrupt_move(&cluster, &archive, &new_archive);
    transfers.extend(send_credited_transfers(&cluster, 140_000));
    cluster.wait_for_eviction(2);
    assert_history(&cluster, &transfers);
    assert_eq!([&archive, &new_archive].map(|it| it.list_objects("segments").len()), [1, 1]);
    let new_flag = format!("--old-archive {}", new_archive.get_url());
    for flags in ["", &new_flag] {
        assert_eq!(export_events(&store, flags).0, LATER_EVENT_COUNT + 131_072);
    }

    cluster.run_command(&format!("cluster set-archive {}", new_archive.get_url())).assert_code(0);
    drop(archive);
    assert_history(&cluster, &transfers);
    assert_eq!(export_events(&store, &new_flag).0, LATER_EVENT_COUNT + 131_072);
}

#[test]
fn an_export_fails_on_a_gap() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let cluster = start_cluster_with_backup(&archive, &store);
    send_credited_transfers(&cluster, 3 * 131_072);
    cluster.wait_for_eviction(3);
    drop(cluster);
    fs::remove_file(&archive.list_objects("segments")[1]).unwrap();
    assert_restore_refused(&store, "--export later.csv", &["leaves a gap", "--allow-incomplete"]);
    assert_eq!(export_events(&store, "--allow-incomplete").0, LATER_EVENT_COUNT + 131_072);

    // Without owner records, as from version 0.4.0, nothing attributes the segment after the gap.
    fs::remove_dir_all(archive.0.path().join("owners")).unwrap();
    assert_restore_refused(&store, "--export later.csv", &["follow a gap", "--allow-incomplete"]);
    assert_eq!(export_events(&store, "--allow-incomplete").0, LATER_EVENT_COUNT);
}

#[test]
fn a_move_needs_the_record_in_the_former_store_unless_that_is_declared_lost() {
    let [archive, new_archive] = [(); 2].map(|()| Store::create());
    let (cluster, transfers) = start_archived_cluster(&archive, 1, 140_000, 1);
    ["markers", "segments"].into_iter().for_each(|it| archive.copy_objects(it, &new_archive));
    fs::remove_dir_all(archive.0.path().join("markers")).unwrap();
    let command = format!("cluster set-archive {}", new_archive.get_url());
    cluster.run_command(&command).assert_code(1).assert_contains("--old-store-lost");
    assert_eq!(fetch_archive_url(&cluster), archive.get_url());
    assert!([&archive, &new_archive].iter().all(|it| it.list_objects("clusters").is_empty()));

    cluster.run_command(&format!("{command} --old-store-lost")).assert_code(0);
    drop(archive);
    assert_history(&cluster, &transfers);
    cluster.run_command("status --wait 60s").assert_code(0);
}

fn run_concurrent_moves(cluster: &TestCluster, archive: &Store, targets: [&Store; 2], flags: &str) {
    let directory = &cluster.directory;
    let exit_codes = std::thread::scope(|scope| {
        let movers = targets.map(|new_archive| {
            archive.copy_objects("markers", new_archive);
            let command = format!("cluster set-archive {} {flags}", new_archive.get_url());
            scope.spawn(move || directory.run_command(&command).code)
        });
        movers.map(|mover| mover.join().unwrap())
    });
    assert!(exit_codes.contains(&0), "{exit_codes:?}");
}

#[test]
fn concurrent_moves_leave_the_map_and_the_records_in_agreement() {
    let [archive, first, second, store] = [(); 4].map(|()| Store::create());
    let cluster = start_cluster_with_backup(&archive, &store);
    run_concurrent_moves(&cluster, &archive, [&first, &second], "");
    send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    let (event_count, report) = export_events(&store, "");
    assert_eq!(
        (event_count, &report["next_url"]),
        (LATER_EVENT_COUNT, &fetch_archive_url(&cluster).into())
    );
}

/// The command that loses the race for the record wins that for the map in about half of the rounds.
#[test]
fn old_store_lost_does_not_override_the_record_of_a_concurrent_move() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let cluster = start_cluster_with_backup(&archive, &store);
    let rounds: [[Store; 2]; 12] = std::array::from_fn(|_| [(); 2].map(|()| Store::create()));
    for targets in &rounds {
        run_concurrent_moves(&cluster, &archive, targets.each_ref(), "--old-store-lost");
        assert_eq!(export_events(&store, "").1["next_url"], fetch_archive_url(&cluster));
    }
}
