//! What `restore` chooses, and what it keeps.

use std::fs;

use bursa_client::{ClientConfig, ClientError};
use bursa_protocol::RequestError;

use super::*;

#[track_caller]
pub fn assert_restore_refused(store: &Store, flags: &str, expected_texts: &[&str]) {
    let directory = TestDirectory::create();
    let output = directory.run_command(&format!("restore {} {flags}", store.get_url()));
    expected_texts.iter().fold(output.assert_code(2), |output, text| output.assert_contains(text));
    assert!(!directory.get_data_directory().exists());
}

#[test]
fn restore_does_not_choose_among_clusters() {
    let (production, store) = (start_cluster(""), Store::create());
    let transfers = send_credited_transfers(&production, 1000);
    let production_id = create_backup(&production, &store);
    let (test_copy, _) = restore_cluster(&store, 1, "");
    send_credited_transfers(&test_copy, 1000);
    let test_copy_id = create_backup(&test_copy, &store);
    assert_restore_refused(&store, "", &["2 clusters", &production_id, &test_copy_id]);
    let flags =
        format!("--backup {production_id} --old-archive {} --export later.csv", store.get_url());
    assert_restore_refused(&store, &flags, &["so it is not an archive"]);

    // Nothing says whose backup a damaged manifest was.
    flip_bit(&store.list_objects("backups")[1]);
    assert_restore_refused(&store, "", &["--backup", &test_copy_id]);
    assert_restore_refused(&store, &flags, &["so it is not an archive"]);
    assert_ledger(&restore_cluster(&store, 1, &format!("--backup {production_id}")).0, &transfers);
}

/// Rewrites the manifest of backup `id` as version 0.2.0 would have written it.
fn convert_manifest_to_format_1(store: &Store, id: &str) {
    let directory = format!("backups/{id}");
    let path = store.list_objects(&directory).remove(0);
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["format"] = 1.into();
    let fields = manifest.as_object_mut().unwrap();
    fields.retain(|name, _| !["archive_url", "recovery_count"].contains(&name.as_str()));
    fs::remove_file(path).unwrap();
    let objects = bursa_archive::open_store(&store.get_url()).unwrap();
    bursa_storage::put_object(&*objects, &directory, manifest.to_string().into()).unwrap();
}

#[test]
fn restore_takes_the_newest_backup_of_a_cluster_that_was_restored_before_its_upgrade() {
    let [first_store, store] = [(); 2].map(|()| Store::create());
    create_backup(&start_cluster(""), &first_store);
    let (cluster, _) = restore_cluster(&first_store, 1, "");
    let [old_id, newest_id] = [(); 2].map(|()| create_backup(&cluster, &store));
    convert_manifest_to_format_1(&store, &old_id);
    let command = format!("restore {} --dry-run", store.get_url());
    TestDirectory::create().run_command(&command).assert_code(0).assert_contains(&newest_id);
}

#[test]
fn restore_does_not_choose_between_a_cluster_and_a_copy_of_its_files() {
    let (mut cluster, store) = (start_cluster(""), Store::create());
    let production_id = create_backup(&cluster, &store);
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    let script = "for node in bursa-data/node-?; do \
        cp -r $node/state copy; rm -r $node/state; mv copy $node/state; done";
    run_script(cluster.directory.get_path(), script);
    (0..3).for_each(|node| cluster.nodes.erase_runtime_record(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    let command = "cluster resume-shard --all --timeout 60s";
    wait_until("the shards are resumed", || cluster.run_command(command).code == 0);
    cluster.run_command("status --wait 60s").assert_code(0);
    send_credited_transfers(&cluster, 100);
    let copy_ids = [(); 2].map(|()| create_backup(&cluster, &store));
    assert_restore_refused(&store, "", &["a copy of its files", &production_id, &copy_ids[1]]);
    for id in [&production_id, &copy_ids[0], &copy_ids[1]] {
        convert_manifest_to_format_1(&store, id);
        assert_restore_refused(&store, "", &["a copy of its files", &production_id, &copy_ids[1]]);
    }
}

#[test]
fn restore_finishes_the_renames_of_an_interrupted_one() {
    let (cluster, store) = (start_cluster(""), Store::create());
    let transfers = send_credited_transfers(&cluster, 100);
    create_backup(&cluster, &store);
    let (directory, port) = (TestDirectory::create(), find_free_base_port(3).unwrap());
    let command = format!("restore {} --base-port {port}", store.get_url());
    directory.run_command(&command).assert_code(0);
    let script = "cd bursa-data; mkdir .complete; mv node-1 client.toml .complete";
    run_script(directory.get_path(), script);
    directory.run_command(&command).assert_code(2).assert_contains("which is now complete");
    assert_ledger(&TestCluster::launch(directory), &transfers);
}

#[test]
fn restore_writes_its_export_before_the_directories_and_accepts_it_again() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let cluster = start_cluster(&format!("--archive {}", archive.get_url()));
    create_backup(&cluster, &store);
    let directory = TestDirectory::create();
    let command =
        format!("restore {} --export archived.csv --tls-name bursa.test", store.get_url());
    // A directory in place of this file fails one of the final renames.
    run_script(directory.get_path(), "mkdir -p bursa-data/tls-names.txt");
    directory.run_command(&command).assert_code(2).assert_contains("cannot move");
    assert!(directory.get_path().join("archived.csv").exists());
    run_script(directory.get_path(), "rm -r bursa-data");
    directory.run_command(&command).assert_code(0);
    directory.run_command(&command).assert_code(2).assert_contains("--dry-run");
    directory.run_command(&format!("{command} --dry-run")).assert_code(0);

    run_script(directory.get_path(), "echo other >> archived.csv");
    let output = directory.run_command(&format!("{command} --data-dir second"));
    output.assert_code(2).assert_contains("already exists");
    assert!(!directory.get_path().join("second").exists());
}

#[test]
fn restore_does_not_choose_a_later_backup_with_less_history() {
    let (directory, store) = (
        TestDirectory::init_cluster(1, "--shards 1 --accounts 16 --initial-balance 1000"),
        Store::create(),
    );
    let cluster = TestCluster::launch(directory);
    let first_id = create_backup(&cluster, &store);
    send_credited_transfers(&cluster, 100);
    let second_id = create_backup(&cluster, &store);
    // As if the clock had been a century ahead for the first.
    let future_id = first_id.replacen("20", "21", 1);
    let backups = store.0.path().join("backups");
    fs::rename(backups.join(&first_id), backups.join(future_id)).unwrap();
    assert_restore_refused(&store, "", &["more events", &second_id]);
}

#[test]
fn restore_revives_only_the_tokens_that_it_is_told_to_keep() {
    let (cluster, store) = (start_cluster(""), Store::create());
    let [leaked, shop] = ["leaked", "shop"].map(|name| {
        cluster.block_on(cluster.client.create_token(name, bursa_protocol::Scope::Admin)).unwrap()
    });
    let admin = cluster.nodes.get_client_config().token.clone();
    create_backup(&cluster, &store);
    cluster.run_command("token revoke leaked").assert_code(0);
    assert_restore_refused(&store, "--keep-tokens shop,shpo", &["\"shpo\""]);

    for (flags, expected, dropped_names) in [
        ("", [false, false, false], &["leaked", "shop"][..]),
        ("--keep-tokens shop", [false, true, false], &["leaked"]),
    ] {
        let (restored, report) = restore_cluster(&store, 1, flags);
        let is_valid = |token: &String| {
            let config =
                ClientConfig { token: token.clone(), ..restored.nodes.get_client_config().clone() };
            match restored.block_on(async { Client::connect(&config).await?.get_account(0).await })
            {
                Err(ClientError::Request(RequestError::Unauthorized)) => false,
                result => result.unwrap().is_some(),
            }
        };
        assert_eq!([&leaked, &shop, &admin].map(is_valid), expected);
        assert_eq!(report["dropped_tokens"], Value::from(dropped_names));
    }
}

#[test]
fn restore_reports_later_history_only_of_the_same_cluster() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 1, 1000, 0);
    create_backup(&cluster, &store);
    let directory = TestDirectory::create();
    let inspect_archive = || {
        let output =
            directory.run_command(&format!("restore {} --dry-run --json", store.get_url()));
        serde_json::from_str::<Value>(&output.assert_code(0).stdout).unwrap()["old_archive"].clone()
    };
    let wait_for_segments = |count| {
        wait_until("the segments are archived", || archive.list_objects("segments").len() == count)
    };

    // A test copy and an unrelated cluster write their own segment 0 to the same store.
    let (test_copy, _) = restore_cluster(&store, 1, &format!("--archive {}", archive.get_url()));
    send_credited_transfers(&test_copy, 140_000);
    start_archived_cluster(&archive, 1, 140_000, 1);
    wait_for_segments(2);
    let report = inspect_archive();
    assert_eq!(report["later_event_count"], 0, "{report}");
    assert_eq!(report["shards"][0]["unattributed_segment_count"], 2, "{report}");

    send_credited_transfers(&cluster, 140_000);
    wait_for_segments(3);
    assert_eq!(inspect_archive()["later_event_count"], 131_072 - 1000);

    drop((cluster, test_copy));
    fs::remove_dir_all(archive.0.path()).unwrap();
    let report = inspect_archive();
    assert!(report["error"].is_string() && report["later_event_count"].is_null(), "{report}");
    let command = format!("restore {} --export later.csv", store.get_url());
    directory.run_command(&command).assert_code(2).assert_contains("cannot export");
    assert_eq!(fs::read_dir(directory.get_path()).unwrap().count(), 0);
}

/// `restore --export` would take that marker for another cluster's once `init` has been repeated.
#[test]
fn a_failed_init_leaves_no_marker_in_the_archive() {
    let (archive, directory) = (Store::create(), TestDirectory::create());
    // A file with the staging directory's name fails the command.
    directory.write_file(".incomplete", "");
    let command = format!("init --data-dir . --archive {}", archive.get_url());
    directory.run_command(&command).assert_contains("cannot remove");
    assert!(archive.list_objects("markers").is_empty(), "the failed init has left a marker");
}

#[test]
fn restore_omits_the_segments_of_a_test_copy_of_a_later_backup() {
    let [archive, store, later_store] = [(); 3].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 1, 1000, 0);
    create_backup(&cluster, &store);
    send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    create_backup(&cluster, &later_store);
    let flags = format!("--archive {}", archive.get_url());
    let (test_copy, _) = restore_cluster(&later_store, 1, &flags);
    send_credited_transfers(&test_copy, 140_000);
    wait_until("the copy has archived segment 1", || archive.list_objects("segments").len() == 2);

    let command = format!("restore {} --dry-run --json", store.get_url());
    let output = TestDirectory::create().run_command(&command).assert_code(0);
    let report = &serde_json::from_str::<Value>(&output.stdout).unwrap()["old_archive"];
    assert_eq!(report["later_event_count"], 131_072 - 1000, "{report}");
    assert_eq!(report["shards"][0]["unattributed_segment_count"], 1, "{report}");

    assert_restore_refused(&store, "--export later.csv", &["1 further", "--allow-incomplete"]);
    let directory = TestDirectory::create();
    directory
        .run_command(&format!("{command} --export later.csv --allow-incomplete"))
        .assert_code(0);
    assert_eq!(directory.read_file("later.csv").lines().skip(1).count(), 131_072 - 1000);
}

#[test]
fn stray_files_in_the_store_hide_no_backup_and_add_none() {
    let (cluster, store) = (start_cluster(""), Store::create());
    let transfers = send_credited_transfers(&cluster, 100);
    create_backup(&cluster, &store);
    let manifest = store.list_objects("backups").remove(0);
    fs::copy(&manifest, manifest.with_extension("json")).unwrap();
    let notes_directory = store.0.path().join("backups/notes");
    fs::create_dir(&notes_directory).unwrap();
    fs::write(notes_directory.join("readme.txt"), "").unwrap();
    cluster.run_command(&format!("backup verify {}", store.get_url())).assert_code(0);
    assert_ledger(&restore_cluster(&store, 1, "").0, &transfers);
}

#[test]
fn only_the_cursors_past_the_cut_are_refused_after_a_restore() {
    let (cluster, store) = (start_cluster(""), Store::create());
    let issue_cursors = || {
        send_credited_transfers(&cluster, 100);
        let events = cluster.block_on(cluster.client.get_event_page(0, "", 1000));
        let statement = cluster.block_on(cluster.client.get_statement_page(0, "", 1000));
        (events.unwrap().next_cursor, statement.unwrap().unwrap().next_cursor)
    };
    let early_cursors = issue_cursors();
    create_backup(&cluster, &store);
    let late_cursors = issue_cursors();
    let (restored, _) = restore_cluster(&store, 1, "");
    send_credited_transfers(&restored, 200);
    for ((event_cursor, statement_cursor), is_valid) in
        [(early_cursors, true), (late_cursors, false)]
    {
        let events = restored.block_on(restored.client.get_event_page(0, &event_cursor, 1));
        let statement =
            restored.block_on(restored.client.get_statement_page(0, &statement_cursor, 1));
        assert_eq!([events.is_ok(), statement.is_ok()], [is_valid; 2], "{events:?} {statement:?}");
    }
}
