//! Real nodes on a file system with no free byte.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::process::Command;

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{RetryReason, Transfer, TransferResult, Wait};
use bursa_server::{Tuning, write_tuning};

/// Runs the next test in a mount namespace, where its temporary directory is a small tmpfs.
#[test]
fn nodes_that_restart_with_no_free_byte_serve_reads_until_space_returns() {
    let mount_point = tempfile::tempdir().unwrap();
    let script = r#"mount -t tmpfs -o size=256m none "$TMPDIR" && exec "$0" --ignored full_disk::"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]);
    command.arg(std::env::current_exe().unwrap());
    command.env("TMPDIR", mount_point.path()).env(SMALL_DISK_VARIABLE, "1");
    let output = command.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
}

const SMALL_DISK_VARIABLE: &str = "BURSA_TEST_SMALL_DISK";

#[test]
#[ignore = "fills its file system, so the test above runs it"]
fn restart_on_the_small_disk() {
    assert!(std::env::var_os(SMALL_DISK_VARIABLE).is_some(), "TMPDIR may be a real disk");
    let flags = "--shards 8 --accounts 16 --initial-balance 1000 --block-interval-ms 50";
    let directory = TestDirectory::init_cluster(3, flags);
    let tuning = Tuning { disk_reserve_mib: Some(16), ..Tuning::default() };
    write_tuning(&directory.get_data_directory(), &tuning).unwrap();
    let mut cluster = TestCluster::launch(directory);
    let [first, second] = [(); 2].map(|()| Transfer {
        id: create_transfer_id(),
        from: 0,
        to: 1,
        amount: 7,
        max_fee: 0,
    });
    let send_transfer = |cluster: &TestCluster, transfer| {
        cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Credited)).unwrap()[0]
    };
    send_transfer(&cluster, first);

    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    let filler = cluster.directory.get_path().join("filler");
    let result = io::copy(&mut io::repeat(1).take(1 << 30), &mut File::create(&filler).unwrap());
    assert_eq!(result.unwrap_err().kind(), ErrorKind::StorageFull);
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());

    // More than the WAL's files can hold without being reused.
    wait_until("node 0 has written 3 MiB of WAL", || {
        assert_eq!(cluster.get_balance(1), 1007);
        let status = cluster.block_on(cluster.client.get_node_status(0)).unwrap();
        status.counters.wal_bytes > 3 << 20
    });
    let results = [first, second].map(|transfer| send_transfer(&cluster, transfer));
    assert!(matches!(results[0], TransferResult::Credited { replayed: true, .. }), "{results:?}");
    let is_refused =
        matches!(results[1], TransferResult::RetryLater { reason: RetryReason::DiskFull, .. });
    assert!(is_refused, "{results:?}");

    fs::remove_file(filler).unwrap();
    wait_until("transfers are accepted again", || {
        matches!(send_transfer(&cluster, second), TransferResult::Credited { .. })
    });
    assert_eq!(cluster.get_balance(1), 1014);
}
