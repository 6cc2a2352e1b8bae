//! Real nodes with damaged segments, and with an archive in a directory or on an S3 server.

#[path = "../../../archive/tests/s3_server/mod.rs"]
mod s3_server;

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::support::{EXECUTABLE, TestCluster, TestDirectory, wait_until};
use bursa_archive::{open_store, open_store_with};
use bursa_client::{ClientError, create_transfer_id};
use bursa_protocol::{
    AccountId, Event, NodeId, NodeStatus, RequestError, Transfer, TransferId, TransferResult, Wait,
};
use bursa_server::{LocalCluster, Tuning, get_node_directory, write_tuning};
use bursa_storage::{ObjectStore, copy_object};
use s3_server::{S3Server, create_credentials};

const SEGMENT_LENGTH: usize = 131_072;
const FIRST_SEGMENT: &str = "segment-0000-00000000";
const INIT_FLAGS: &str = "--shards 1 --accounts 1000 --initial-balance 100000000";

/// Receives only the first transfer of each call of [`send_credited_transfers`].
const QUIET_ACCOUNT: AccountId = 999;

/// Ends a request that cannot be answered.
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

fn create_scrub_tuning() -> Tuning {
    Tuning {
        scrub_interval_ms: Some(200),
        scrub_mib_per_second: Some(40),
        archive_scrub_mib_per_second: Some(40),
        ..Tuning::default()
    }
}

fn launch_cluster(directory: TestDirectory) -> TestCluster {
    // With a longer WAL, a restart would write the segments anew from it.
    let tuning = Tuning { wal_max_mib: Some(1), ..create_scrub_tuning() };
    write_tuning(&directory.get_data_directory(), &tuning).unwrap();
    TestCluster::launch(directory)
}

fn create_random_id() -> TransferId {
    TransferId::from_u128(rand::random())
}

fn send_credited_transfers(
    cluster: &TestCluster,
    count: usize,
    create_id: fn() -> TransferId,
) -> Vec<Transfer> {
    let create_transfer = |index: u64| {
        let to = if index == 0 { QUIET_ACCOUNT } else { 500 + index % 499 };
        Transfer { id: create_id(), from: index % 500, to, amount: 1, max_fee: 0 }
    };
    let transfers: Vec<_> = (0..count as u64).map(create_transfer).collect();
    assert_credited(cluster, &transfers, false);
    transfers
}

/// A new transfer may count as replayed too, if the client had to resend it.
#[track_caller]
fn assert_credited(cluster: &TestCluster, transfers: &[Transfer], must_be_replayed: bool) {
    let results = cluster.block_on(cluster.client.transfer(transfers.to_vec(), Wait::Credited));
    for result in results.unwrap() {
        let is_expected = matches!(result, TransferResult::Credited { replayed, .. } if replayed || !must_be_replayed);
        assert!(is_expected, "{result:?}");
    }
}

#[track_caller]
fn assert_unknown(cluster: &TestCluster, transfer: Transfer) {
    let client = cluster.client.with_timeout(SHORT_TIMEOUT);
    let results = cluster.block_on(client.transfer(vec![transfer], Wait::Saved)).unwrap();
    assert!(matches!(results[..], [TransferResult::Unknown { .. }]), "{results:?}");
    let trace = cluster.block_on(cluster.client.get_transfer(transfer.from, transfer.id));
    let is_unknown =
        matches!(trace, Err(ClientError::Request(RequestError::HistoryUnavailable(_))));
    assert!(is_unknown, "{trace:?}");
    cluster.run_command(&format!("trace {} {}", transfer.from, transfer.id)).assert_code(4);

    let config = cluster.nodes.get_client_config();
    let url =
        format!("{}/v1/accounts/{}/transfers/{}", config.endpoints[0], transfer.from, transfer.id);
    let response =
        ureq::get(url).header("authorization", format!("Bearer {}", config.token)).call();
    assert!(matches!(response, Err(ureq::Error::StatusCode(503))), "{response:?}");
}

fn get_status(cluster: &TestCluster, node: NodeId) -> NodeStatus {
    cluster.block_on(cluster.client.get_node_status(node)).unwrap()
}

fn get_state_path(cluster: &TestCluster, node: NodeId, file: &str) -> PathBuf {
    get_node_directory(&cluster.directory.get_data_directory(), node).join("state").join(file)
}

fn count_segment_files(cluster: &TestCluster) -> usize {
    let files = (0..3).flat_map(|node| fs::read_dir(get_state_path(cluster, node, "")).unwrap());
    files
        .flatten()
        .filter(|file| file.file_name().to_string_lossy().starts_with("segment-"))
        .count()
}

fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    file.sync_all().unwrap();
}

fn is_healthy(cluster: &TestCluster) -> bool {
    let status =
        serde_json::from_str::<serde_json::Value>(&cluster.run_command("status --json").stdout);
    status.is_ok_and(|status| status["health"] == "healthy")
}

#[track_caller]
fn wait_for_status(cluster: &TestCluster, text: &str) {
    wait_until(text, || cluster.run_command("status").stdout.contains(text));
}

/// Returns a cluster with four segments of random ids, its transfers, and the first segment's file.
fn create_aged_cluster() -> (TestCluster, Vec<Transfer>, Vec<u8>) {
    let cluster = launch_cluster(TestDirectory::init_cluster(3, INIT_FLAGS));
    let transfers = send_credited_transfers(&cluster, 600_000, create_random_id);
    wait_until("the segments are written", || count_segment_files(&cluster) == 3 * 4);
    let intact = fs::read(get_state_path(&cluster, 0, FIRST_SEGMENT)).unwrap();
    (cluster, transfers, intact)
}

#[track_caller]
fn wait_for_repair(cluster: &TestCluster, intact: &[u8]) {
    let is_intact = |node| {
        fs::read(get_state_path(cluster, node, FIRST_SEGMENT)).is_ok_and(|bytes| bytes == intact)
    };
    wait_until("every copy is intact", || (0..3).all(is_intact));
    wait_until("the cluster is healthy", || is_healthy(cluster));
    assert!((0..3).any(|node| get_status(cluster, node).counters.pages_repaired > 0));
}

fn restart_all(cluster: &mut TestCluster, change_files: impl FnOnce(&mut TestCluster)) {
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    change_files(cluster);
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
}

#[test]
fn a_segment_that_is_damaged_on_every_node_is_repaired_page_by_page() {
    let (mut cluster, transfers, intact) = create_aged_cluster();
    let paths = [0, 1, 2].map(|node| get_state_path(&cluster, node, FIRST_SEGMENT));
    let length = intact.len() as u64;

    restart_all(&mut cluster, |cluster| {
        flip_bit(&paths[0], 100_000);
        flip_bit(&paths[1], 900_000);
        cluster.nodes.wipe_node(2).unwrap();
    });
    wait_for_repair(&cluster, &intact);
    assert_credited(&cluster, &transfers[..SEGMENT_LENGTH], true);

    // The id index, the header and the page directory.
    for offsets in [[80, 82, 84].map(|percent| length * percent / 100), [3, length - 5000, 200_000]]
    {
        restart_all(&mut cluster, |_| {
            paths.iter().zip(offsets).for_each(|(path, at)| flip_bit(path, at))
        });
        send_credited_transfers(&cluster, 100, create_random_id);
        wait_for_repair(&cluster, &intact);
    }

    restart_all(&mut cluster, |cluster| {
        // With the default WAL limit, no routine snapshot replaces the one that is damaged below.
        write_tuning(&cluster.directory.get_data_directory(), &create_scrub_tuning()).unwrap();
        fs::remove_file(&paths[0]).unwrap();
        fs::write(&paths[1], &intact[..1_000_001]).unwrap();
        flip_bit(&paths[2], 500_000);
    });
    wait_for_repair(&cluster, &intact);

    // Only the scrubber can find these.
    let get_counters = |cluster: &TestCluster| get_status(cluster, 1).counters;
    let repaired_count = get_counters(&cluster).files_repaired;
    flip_bit(&paths[1], 700_000);
    flip_bit(&get_state_path(&cluster, 1, "snapshot-0"), 30);
    wait_until("both are repaired", || get_counters(&cluster).files_repaired == repaired_count + 2);
    wait_for_repair(&cluster, &intact);
    assert_credited(&cluster, &transfers[..SEGMENT_LENGTH], true);
    cluster.run_command("status").assert_contains("0 damaged files");
    wait_until("status shows the days of disk left", || {
        send_credited_transfers(&cluster, 100, create_random_id);
        cluster.run_command("status").stdout.contains("days on node")
    });
}

#[test]
fn a_page_that_no_node_has_fails_only_the_requests_that_need_it() {
    let (mut cluster, transfers, intact) = create_aged_cluster();
    let events = cluster.block_on(cluster.client.get_events(0, 0, 1000)).unwrap();
    let get_transfer =
        |event: &Event| *transfers.iter().find(|it| it.id == event.record.id).unwrap();
    restart_all(&mut cluster, |cluster| {
        (0..2).for_each(|node| flip_bit(&get_state_path(cluster, node, FIRST_SEGMENT), 100));
        cluster.nodes.wipe_node(2).unwrap();
    });
    for node in 0..3 {
        wait_for_status(&cluster, &format!("Node {node} has 1 damaged file(s) of shard 0"));
    }
    assert_eq!(cluster.run_json("status", 0)["health"], "degraded");
    assert_unknown(&cluster, get_transfer(&events[0]));
    assert_credited(&cluster, &[get_transfer(&events[999])], true);
    send_credited_transfers(&cluster, 1000, create_random_id);

    // One good copy, as from a backup, repairs them all.
    flip_bit(&get_state_path(&cluster, 1, FIRST_SEGMENT), 100);
    wait_for_repair(&cluster, &intact);
    assert_credited(&cluster, &[get_transfer(&events[0])], true);
}

/// Ages a cluster whose archive is `store`, and checks every kind of read, an outage and a rebuild.
fn check_archive(
    cluster: &mut TestCluster,
    store: &dyn ObjectStore,
    mut set_available: impl FnMut(bool),
) -> Vec<Transfer> {
    let mut transfers = send_credited_transfers(cluster, SEGMENT_LENGTH, create_random_id);
    for _ in 0..4 {
        transfers.extend(send_credited_transfers(
            cluster,
            4 * SEGMENT_LENGTH + 10,
            create_transfer_id,
        ));
    }
    let samples: Vec<_> = transfers.iter().copied().step_by(20_011).collect();
    let is_archived = |cluster: &TestCluster, count| {
        let has_count = |node| get_status(cluster, node).history.archived_segment_count == count;
        (0..3).all(has_count) && count_segment_files(cluster) == 0
    };
    wait_until("all segments are archived", || is_archived(cluster, 17));
    assert_eq!(store.list("segments").unwrap().len(), 17);
    assert_eq!(store.list("manifests").unwrap().len(), 1);

    let check_reads = |cluster: &TestCluster| {
        assert_credited(cluster, &samples, true);
        for sample in samples.iter().step_by(10) {
            let status = cluster.block_on(cluster.client.get_transfer(sample.from, sample.id));
            let event = status.unwrap().expect("the transfer is settled").event;
            assert_eq!((event.record.id, event.record.to), (sample.id, sample.to));
            let events = cluster.block_on(cluster.client.get_events(0, event.index, 300)).unwrap();
            assert_eq!((events[0], events.len()), (event, 300));
        }
        let page = cluster.block_on(cluster.client.get_statement(QUIET_ACCOUNT, None, 100));
        let page = page.unwrap().expect("the account exists");
        assert_eq!(page.next_cursor.balance, cluster.get_balance(QUIET_ACCOUNT));
        assert!(page.events.len() >= 5, "{page:?}");
    };
    check_reads(cluster);

    set_available(false);
    assert_unknown(cluster, samples[1]);
    send_credited_transfers(cluster, SEGMENT_LENGTH, create_transfer_id);
    send_credited_transfers(cluster, 100, create_random_id);
    wait_for_status(cluster, "cannot use the archive");
    wait_until("the new segment is on each disk", || count_segment_files(cluster) == 3);
    set_available(true);
    wait_until("the new segment is archived", || is_archived(cluster, 18));

    for node in 0..3 {
        cluster.nodes.wipe_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
        wait_until("the cluster is healthy", || is_healthy(cluster));
        assert_eq!(get_status(cluster, node).counters.segments_evicted, 0, "it fetched a segment");
    }
    check_reads(cluster);
    restart_all(cluster, |_| {});
    check_reads(cluster);
    samples
}

#[test]
fn history_in_a_directory_gives_the_same_answers_and_a_backup_repairs_it() {
    let stores = tempfile::tempdir().unwrap();
    let [path, moved_path, backup_path] =
        ["archive", "moved", "backup"].map(|name| stores.path().join(name));
    let [url, moved_url, backup_url] =
        [&path, &moved_path, &backup_path].map(|path| format!("file://{}", path.display()));
    let flags = format!("{INIT_FLAGS} --archive {url} --local-history-mib 0");
    let mut cluster = launch_cluster(TestDirectory::init_cluster(3, &flags));
    let (store, backup) = (open_store(&url).unwrap(), open_store(&backup_url).unwrap());
    // As if the directory were unmounted.
    let samples = check_archive(&mut cluster, &*store, |is_available| match is_available {
        false => fs::rename(&path, &moved_path).unwrap(),
        true => fs::rename(&moved_path, &path).unwrap(),
    });

    let names = store.list("segments").unwrap();
    for name in &names[..2] {
        copy_object(&*store, &*backup, name).unwrap();
    }
    fs::remove_file(path.join(&names[0])).unwrap();
    flip_bit(&path.join(&names[1]), 5000);
    names[..2].iter().for_each(|name| wait_for_status(&cluster, &format!("{name} is damaged")));
    assert!(!is_healthy(&cluster));
    assert_unknown(&cluster, samples[1]);
    let report = cluster.run_json(&format!("cluster repair-archive --from {backup_url}"), 0);
    assert_eq!(report["repaired"], serde_json::json!(names[..2]));
    wait_until("the cluster is healthy", || is_healthy(&cluster));

    let output = cluster.run_command(&format!("cluster set-archive {backup_url}"));
    output.assert_code(1).assert_contains("not the store that the cluster shares");
    fs::rename(&path, &moved_path).unwrap();
    let command = format!("cluster set-archive {moved_url}");
    cluster.run_command(&command).assert_code(1).assert_contains("--old-store-lost");
    cluster.run_command(&format!("{command} --old-store-lost")).assert_code(0);
    assert_credited(&cluster, &samples, true);
}

/// Restarts the nodes through a shell script that runs `prelude` first.
fn restart_with_prelude(cluster: &mut TestCluster, prelude: &str) {
    let script = cluster.directory.get_path().join("bursa.sh");
    fs::write(&script, format!("#!/bin/sh\n{prelude}\nexec '{EXECUTABLE}' \"$@\"\n")).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o700)).unwrap();
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    cluster.nodes = LocalCluster::start(&script, &cluster.directory.get_data_directory()).unwrap();
    cluster.wait_until_ready();
}

#[test]
#[ignore = "needs minio; .ci/run installs it and runs this test"]
fn history_on_an_s3_server_gives_the_same_answers() {
    let (mut server, credentials) = (S3Server::start(), create_credentials());
    let mut cluster = launch_cluster(TestDirectory::init_cluster(3, INIT_FLAGS));
    let (key, secret) = (&credentials.access_key_id, &credentials.secret_access_key);
    let prelude = format!(
        "unset AWS_SESSION_TOKEN; export AWS_ACCESS_KEY_ID={key} AWS_SECRET_ACCESS_KEY={secret}"
    );
    restart_with_prelude(&mut cluster, &prelude);
    let url = server.get_url();
    cluster.run_command(&format!("cluster set-archive {url} --local-history-mib 0")).assert_code(0);
    let store = open_store_with(&url.parse().unwrap(), Some(credentials)).unwrap();
    check_archive(&mut cluster, &*store, |is_available| match is_available {
        false => server.stop(),
        true => server.restart(),
    });
}

#[test]
#[cfg(target_os = "linux")]
fn set_archive_changes_nothing_unless_every_node_shares_the_store() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    // Each node gets its own working directory, so this path leads each one somewhere else.
    let prelude = format!("cd \"$(mktemp -d -p '{}')\"", cluster.directory.get_path().display());
    restart_with_prelude(&mut cluster, &prelude);
    let output = cluster.run_command("cluster set-archive file:///proc/self/cwd/archive");
    output.assert_code(1).assert_contains("node 1 cannot use");
    cluster.run_command("cluster set-archive /archive").assert_code(2).assert_contains("file:///");

    let url = format!("file://{}/archive", cluster.directory.get_path().display());
    cluster.nodes.kill_node(2).unwrap();
    let output = cluster.run_command(&format!("cluster set-archive {url}"));
    output.assert_code(4).assert_contains("node 2 must confirm");
    assert!(cluster.run_json("status", 0)["archive"].is_null());
    assert!(!cluster.directory.get_path().join("archive/markers").exists());

    cluster.nodes.start_node(2).unwrap();
    cluster.wait_until_ready();
    assert_eq!(
        cluster.run_json(&format!("cluster set-archive {url}"), 0)["local_history_mib"],
        4096
    );
}

/// `restore --export` would take a second marker for another cluster's.
#[test]
fn concurrent_first_archive_commands_write_one_marker() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let (directory, archive) = (&cluster.directory, cluster.directory.get_path().join("archive"));
    let command = format!("cluster set-archive file://{}", archive.display());
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| directory.run_command(&command));
        }
    });
    cluster.run_command(&command).assert_code(0);
    assert_eq!(std::fs::read_dir(archive.join("markers")).unwrap().count(), 1);
}
