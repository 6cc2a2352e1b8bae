//! The backups and archives that versions 0.2.0 to 0.4.0 wrote, with ../fixtures/create_backup_fixture.py.

use std::process::Command;

use bursa_protocol::TransferId;

use super::archive::assert_history;
use super::restore::assert_restore_refused;
use super::*;

/// Never regenerate it: a failure here means that existing backups no longer restore.
const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/backup-format-1.tar.gz");

/// Its archive was moved after the backup. Never regenerate it either.
const MOVED_FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/backup-format-6.tar.gz");

/// Never regenerate it either.
const FORMAT_7_FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/backup-format-7.tar.gz");

const BACKUP_TRANSFER_COUNT: u64 = 132_000;
const ARCHIVED_TRANSFER_COUNT: u64 = 2 * 131_072;

fn create_transfer(index: u64) -> Transfer {
    let version = if index < 100 { 4 } else { 7 };
    let id = TransferId::from_u64_pair(1_799_351_209_000 << 16 | version << 12, 1 << 63 | index);
    Transfer { id, from: 0, to: if index < 200 { 1 } else { 2 }, amount: 1, max_fee: 0 }
}

fn unpack_store(name: &str) -> Store {
    unpack_store_of(FIXTURE, name)
}

fn unpack_store_of(fixture: &str, name: &str) -> Store {
    let (store, mut command) = (Store::create(), Command::new("tar"));
    command.args(["-xzf", fixture, "--strip-components=1", "-C"]).arg(store.0.path()).arg(name);
    assert!(command.status().unwrap().success());
    store
}

#[test]
fn a_format_1_backup_verifies_and_restores_with_and_without_its_archive() {
    assert_backup_restores(FIXTURE, |url| format!("--archive {url}"));
}

#[test]
fn a_format_7_backup_verifies_and_restores_with_and_without_its_archive() {
    // Its manifest names the directory in which the fixture was made.
    assert_backup_restores(FORMAT_7_FIXTURE, |url| format!("--old-archive {url} --archive {url}"));
}

fn assert_backup_restores(fixture: &str, create_archive_flags: fn(&str) -> String) {
    let [store, archive] = ["backup", "archive"].map(|name| unpack_store_of(fixture, name));
    let verify = format!("backup verify {}", store.get_url());
    TestDirectory::create().run_command(&verify).assert_code(0);
    let transfers = Vec::from_iter((0..BACKUP_TRANSFER_COUNT).map(create_transfer));
    let restore = |flags: &str| {
        let (cluster, report) = restore_cluster(&store, 3, flags);
        let results = cluster.block_on(cluster.client.transfer(transfers.clone(), Wait::Credited));
        let is_replayed = |it| matches!(it, TransferResult::Credited { replayed: true, .. });
        assert!(results.unwrap().into_iter().all(is_replayed));
        assert_eq!(
            [0, 1].map(|id| cluster.get_balance(id)),
            [BALANCE - BACKUP_TRANSFER_COUNT, BALANCE + 200]
        );
        cluster.run_command("balance @ann").assert_code(0);
        cluster.assert_audit(4 * BALANCE);
        (cluster, report)
    };
    assert_eq!(restore("--keep-tokens shop").1["valid_tokens"], Value::from(["shop"]));

    let (cluster, report) =
        restore(&(create_archive_flags(&archive.get_url()) + " --export later.csv"));
    let later_count = ARCHIVED_TRANSFER_COUNT - BACKUP_TRANSFER_COUNT;
    assert_eq!(report["old_archive"]["later_event_count"], later_count);
    assert_eq!(cluster.run_json("resend later.csv", 0)["paid_count"], later_count);
    assert_eq!(cluster.get_balance(0), BALANCE - ARCHIVED_TRANSFER_COUNT);
    create_backup(&cluster, &store);
    cluster.run_command(&verify).assert_code(0);
}

#[test]
fn a_format_6_backup_restores_with_the_history_of_its_moved_archive() {
    let [store, archive, moved_archive] =
        ["backup", "archive", "moved"].map(|name| unpack_store_of(MOVED_FIXTURE, name));
    // The retired marker names the directory in which the fixture was made.
    let marker = &archive.list_objects("markers")[0];
    let text = fs::read_to_string(marker).unwrap();
    let (head, _) = text.split_once("\nTo: ").unwrap();
    fs::write(marker, format!("{head}\nTo: {}\n", moved_archive.get_url())).unwrap();
    let verify = format!("backup verify {}", store.get_url());
    TestDirectory::create().run_command(&verify).assert_code(0);

    let (url, moved_url) = (archive.get_url(), moved_archive.get_url());
    let flags = format!("--old-archive {url} --archive {moved_url} --export later.csv");
    let (cluster, report) = restore_cluster(&store, 3, &flags);
    assert_eq!(report["old_archive"]["next_url"], moved_url);
    assert_eq!(cluster.get_balance(0), BALANCE - BACKUP_TRANSFER_COUNT);
    let later_count = ARCHIVED_TRANSFER_COUNT - BACKUP_TRANSFER_COUNT;
    assert_eq!(cluster.run_json("resend later.csv", 0)["paid_count"], later_count);
    assert_eq!(cluster.get_balance(0), BALANCE - ARCHIVED_TRANSFER_COUNT);
    assert_history(&cluster, &Vec::from_iter((0..ARCHIVED_TRANSFER_COUNT).map(create_transfer)));
    cluster.assert_audit(4 * BALANCE);

    drop((cluster, moved_archive));
    let flags = format!("--old-archive {url} --export later.csv");
    assert_restore_refused(&store, &flags, &[&moved_url, "--allow-incomplete"]);
}

#[test]
fn restore_does_not_use_the_store_of_the_backup_as_an_archive() {
    let store = unpack_store("backup");
    let url = store.get_url();
    for archive_url in [url.clone(), format!("{url}/")] {
        assert_restore_refused(&store, &format!("--archive {archive_url}"), &["no second copy"]);
    }
    assert_eq!(store.list_objects("markers").len(), 1);
    let flags = format!("--old-archive {url} --export later.csv");
    assert_restore_refused(&store, &flags, &["it is not an archive"]);
}

/// A failed first backup of another cluster leaves such a marker.
#[test]
fn a_backup_store_with_a_foreign_marker_does_not_pass_for_the_old_archive() {
    let store = unpack_store("backup");
    let marker = &store.list_objects("markers")[0];
    std::fs::copy(marker, marker.with_file_name(uuid::Uuid::from_u128(1).to_string())).unwrap();
    let flags = format!("--old-archive {} --export later.csv", store.get_url());
    assert_restore_refused(&store, &flags, &["is a store of backups", "--allow-incomplete"]);
}

#[test]
fn a_store_that_is_both_archive_and_backup_store_is_accepted_as_the_old_archive() {
    let [store, archive] = ["backup", "archive"].map(unpack_store);
    for directory in ["markers", "segments"] {
        archive.copy_objects(directory, &store);
    }
    let (url, new_archive) = (store.get_url(), Store::create());
    assert_restore_refused(&store, &format!("--archive {url}"), &["--old-archive"]);
    let flags = format!("--old-archive {url} --archive {}", new_archive.get_url());
    let (cluster, report) = restore_cluster(&store, 1, &flags);
    let later_count = ARCHIVED_TRANSFER_COUNT - BACKUP_TRANSFER_COUNT;
    assert_eq!(report["old_archive"]["later_event_count"], later_count);
    create_backup(&cluster, &store);
}

#[test]
fn a_nested_backup_store_or_a_damaged_manifest_in_the_archive_does_not_block_an_export() {
    let [store, archive] = ["backup", "archive"].map(unpack_store);
    let export_events = |flags: &str| {
        let directory = TestDirectory::create();
        let (url, archive_url) = (store.get_url(), archive.get_url());
        let command =
            format!("restore {url} --old-archive {archive_url} --export later.csv {flags}");
        directory.run_command(&command).assert_code(0);
        directory.read_file("later.csv")
    };
    let expected = export_events("");

    let (source, destination) = (store.0.path().display(), archive.0.path().display());
    run_script(archive.0.path(), &format!("cp -R {source} {destination}/backups"));
    assert!(export_events("") == expected, "a nested store changed the export");

    fs::remove_dir_all(archive.0.path().join("backups")).unwrap();
    ["markers", "backups"].into_iter().for_each(|name| store.copy_objects(name, &archive));
    fs::write(&archive.list_objects("backups")[0], "").unwrap();
    assert!(
        export_events("--allow-incomplete") == expected,
        "a damaged manifest changed the export"
    );
}
