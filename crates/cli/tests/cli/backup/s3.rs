//! Real nodes and commands with an S3 server that fails, leaks or is slow.

use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::time::Instant;

use bursa_server::LocalCluster;

use super::mock_s3::{Fault, MockS3};
use super::*;
use crate::support::{CommandOutput, EXECUTABLE};

const CREDENTIALS: [(&str, &str); 3] = [
    ("AWS_ACCESS_KEY_ID", "MockAccessKeyId"),
    ("AWS_SECRET_ACCESS_KEY", "MockSecretAccessKey"),
    ("AWS_SESSION_TOKEN", "MockSessionToken"),
];

/// Longer than the timeout for a response.
const SLOW_TRANSFER_TIME: Duration = Duration::from_secs(33);

/// Longer than a replica reports an error that does not recur.
const OUTAGE_TIME: Duration = Duration::from_secs(13);

/// Starts one shard on three nodes that have the credentials, and that log every HTTP exchange.
fn start_s3_cluster() -> TestCluster {
    let flags = format!("--shards 1 --accounts {ACCOUNT_COUNT} --initial-balance {BALANCE}");
    let mut cluster = TestCluster::start(&flags);
    let variables = CREDENTIALS.map(|(name, value)| format!("{name}={value}")).join(" ");
    let filter = "info,object_store=trace,reqwest=trace,hyper_util=trace";
    let script = cluster.directory.get_path().join("bursa.sh");
    let contents = format!(
        "#!/bin/sh\nexec env {variables} NO_PROXY=127.0.0.1 BURSA_LOG={filter} '{EXECUTABLE}' \"$@\"\n"
    );
    fs::write(&script, contents).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o700)).unwrap();
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    cluster.nodes = LocalCluster::start(&script, &cluster.directory.get_data_directory()).unwrap();
    cluster.wait_until_ready();
    cluster
}

fn create_command(directory: &TestDirectory, arguments: &str) -> Command {
    let mut command = directory.create_command(arguments);
    command.envs(CREDENTIALS).env("NO_PROXY", "127.0.0.1");
    command
}

fn run_command(directory: &TestDirectory, arguments: &str) -> CommandOutput {
    create_command(directory, arguments).output().unwrap().into()
}

fn count_archive_errors(cluster: &TestCluster) -> usize {
    let get_status = |node| cluster.block_on(cluster.client.get_node_status(node)).unwrap();
    (0..3).filter(|&node| get_status(node).history.archive_error.is_some()).count()
}

/// Requires that at least `node_count` nodes report the outage, without a break until it ends.
#[track_caller]
fn assert_outage_is_visible(cluster: &TestCluster, server: &MockS3, node_count: usize) {
    wait_until("the outage is reported", || count_archive_errors(cluster) >= node_count);
    let started_at = Instant::now();
    while started_at.elapsed() < OUTAGE_TIME {
        assert!(count_archive_errors(cluster) >= node_count, "after {:?}", started_at.elapsed());
        std::thread::sleep(Duration::from_millis(100));
    }
    cluster.run_command("status").assert_contains("(failing").assert_contains("degraded");
    server.set_faults(|_, _| None);
    wait_until("the outage has ended", || count_archive_errors(cluster) == 0);
}

#[test]
fn backup_list_reports_a_failed_download_of_a_manifest_as_an_outage() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    let url = server.get_url("backup");
    run_command(&cluster.directory, &format!("backup create {url}")).assert_code(0);
    server.set_faults(|_, target| (!target.contains("prefix=")).then_some(Fault::EchoRequest(503)));
    let output = run_command(&cluster.directory, &format!("backup list {url} --json"));
    assert_eq!(output.assert_code(3).stdout, "");
}

#[test]
fn an_outage_of_an_idle_archive_is_visible_and_leaks_no_secret() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    let (archive_url, backup_url) = (server.get_url("archive"), server.get_url("backup"));
    cluster.run_command(&format!("cluster set-archive {archive_url}")).assert_code(0);
    let mut texts = Vec::new();
    for status in [200, 301, 400, 404, 500, 403] {
        server.set_faults(move |_, _| Some(Fault::EchoRequest(status)));
        for command in [
            format!("backup create {backup_url}"),
            format!("backup verify {backup_url}"),
            format!("restore {backup_url} --data-dir restored"),
            format!("cluster set-archive {backup_url}"),
            format!("cluster repair-archive --all --from {backup_url}"),
        ] {
            let output = run_command(&cluster.directory, &command);
            assert_ne!(output.code, 0, "{status} {command}: {output:?}");
            texts.extend([output.stdout, output.stderr]);
        }
    }
    let expected_error = "403 Forbidden (SignatureDoesNotMatch)";
    wait_until("the status has the error", || {
        fetch_page(&cluster, "/v1/status").contains(expected_error)
    });
    texts.extend([fetch_page(&cluster, "/v1/status"), cluster.run_command("status").stdout]);
    assert_outage_is_visible(&cluster, &server, 3);

    texts.extend((0..3).map(|node| fs::read_to_string(cluster.nodes.get_log_path(node)).unwrap()));
    assert!(texts.last().unwrap().contains(expected_error));
    for (text, (name, secret)) in texts.iter().flat_map(|text| CREDENTIALS.map(|it| (text, it))) {
        assert!(!text.contains(secret), "{name} is in {text}");
    }
}

#[test]
fn set_archive_refuses_a_store_without_conditional_uploads_or_listings() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    let command = format!("cluster set-archive {}", server.get_url("a"));
    server.set_faults(|method, _| (method == "PUT").then_some(Fault::RefuseCondition));
    cluster.run_command(&command).assert_code(1).assert_contains("501");
    server.set_faults(|method, _| (method == "PUT").then_some(Fault::IgnoreCondition));
    cluster.run_command(&command).assert_code(1).assert_contains("ignores If-None-Match");
    server.set_faults(|_, target| target.contains("prefix=").then_some(Fault::EchoRequest(403)));
    cluster.run_command(&command).assert_code(1).assert_contains("403");
    assert!(cluster.run_json("status", 0)["archive"].is_null());
}

#[test]
fn a_move_between_buckets_waits_for_its_record_and_an_export_follows_it() {
    let (cluster, server, store) = (start_s3_cluster(), MockS3::start(), Store::create());
    let [url, new_url] = ["a", "b"].map(|prefix| server.get_url(prefix));
    cluster.run_command(&format!("cluster set-archive {url} --local-history-mib 0")).assert_code(0);
    send_credited_transfers(&cluster, 1000);
    create_backup(&cluster, &store);
    server.copy_objects("a/markers/", "b/markers/");
    let command = format!("cluster set-archive {new_url}");
    let refuse_records = |prefix: &'static str| {
        server.set_faults(move |method, name| {
            (method == "PUT" && name.starts_with(prefix)).then_some(Fault::EchoRequest(403))
        })
    };
    refuse_records("a/clusters/");
    cluster.run_command(&command).assert_code(1).assert_contains("--old-store-lost");
    // Only the former store gets the record, as if the command were killed.
    refuse_records("b/clusters/");
    cluster.run_command(&command).assert_code(1).assert_contains("repeat this command");
    assert_eq!(fetch_archive_url(&cluster), url);
    wait_until("every node reports the move", || count_archive_errors(&cluster) == 3);

    server.set_faults(|_, _| None);
    cluster.run_command(&command).assert_code(0);
    let transfers = send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    cluster.run_command("status --wait 60s").assert_code(0);
    assert_eq!(find_known_transfers(&cluster, &transfers[..100]).len(), 100);
    let command = format!("restore {} --dry-run --export later.csv", store.get_url());
    run_command(&cluster.directory, &command).assert_code(0).assert_contains(&new_url);
    assert_eq!(cluster.directory.read_file("later.csv").lines().skip(1).count(), 131_072 - 1000);
}

#[test]
fn an_idle_archive_that_refuses_writes_is_failing() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    cluster.run_command(&format!("cluster set-archive {}", server.get_url("a"))).assert_code(0);
    server.set_faults(|method, _| (method == "PUT").then_some(Fault::EchoRequest(403)));
    assert_outage_is_visible(&cluster, &server, 3);
}

#[test]
fn an_archive_that_fails_only_its_segments_is_failing_between_scrubs() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    cluster.run_command(&format!("cluster set-archive {}", server.get_url("a"))).assert_code(0);
    server.set_faults(|method, name| {
        (method == "GET" && name.contains("segments/")).then_some(Fault::EchoRequest(403))
    });
    send_credited_transfers(&cluster, 140_000);
    assert_outage_is_visible(&cluster, &server, 1);
}

#[test]
fn a_store_that_confirms_what_it_does_not_keep_makes_no_backup() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    send_credited_transfers(&cluster, 270_000);
    wait_for_written_segments(&cluster, 2);
    for directory in ["segments/", "checkpoints/", "backups/"] {
        server.set_faults(move |method, name| {
            (method == "PUT" && name.contains(directory)).then_some(Fault::Truncate)
        });
        let output =
            run_command(&cluster.directory, &format!("backup create {}", server.get_url("b")));
        assert_ne!(output.assert_contains(directory).code, 0);
    }
}

#[test]
fn slow_commands_finish_and_an_interrupted_restore_can_be_repeated() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    let transfers = send_credited_transfers(&cluster, 100_000);
    let (url, other_url) = (server.get_url("slow-reads"), server.get_url("slow-writes"));
    run_command(&cluster.directory, &format!("backup create {url}")).assert_code(0);
    server.set_faults(|method, name| {
        let prefix = if method == "GET" { "slow-reads" } else { "slow-writes" };
        name.starts_with(&format!("{prefix}/checkpoints/"))
            .then_some(Fault::Delay(SLOW_TRANSFER_TIME))
    });

    let directory = TestDirectory::create();
    let restore = format!("restore {url} --base-port {}", find_free_base_port(3).unwrap());
    let mut interrupted =
        create_command(&directory, &restore).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the restore reads a checkpoint", || server.get_fault_count() > 0);
    run_command(&directory, &restore).assert_code(2).assert_contains("in use by another process");
    interrupted.kill().unwrap();
    interrupted.wait().unwrap();
    assert!(!directory.get_data_directory().join("node-0").exists());

    let commands = [
        (&directory, restore),
        (&directory, format!("backup verify {url}")),
        (&cluster.directory, format!("backup create {other_url}")),
    ];
    std::thread::scope(|scope| {
        for (directory, command) in &commands {
            scope.spawn(|| run_command(directory, command).assert_code(0));
        }
    });
    assert_eq!(server.get_fault_count(), 4, "a slow request was repeated");
    assert_ledger(&TestCluster::launch(directory), &transfers);
}

#[test]
fn a_backup_command_exits_with_3_while_its_store_is_down() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    server.set_faults(|_, _| Some(Fault::EchoRequest(503)));
    for verb in ["create", "list", "verify"] {
        let command = format!("backup {verb} {}", server.get_url("b"));
        run_command(&cluster.directory, &command).assert_code(3);
    }
}

#[test]
fn a_failure_after_the_switch_of_stores_is_no_refusal() {
    let (cluster, server) = (start_s3_cluster(), MockS3::start());
    let [url, new_url] = ["a", "b"].map(|prefix| server.get_url(prefix));
    cluster.run_command(&format!("cluster set-archive {url}")).assert_code(0);
    server.copy_objects("a/markers/", "b/markers/");
    server.set_faults(|method, name| {
        (method == "PUT" && name.contains("/completions/")).then_some(Fault::EchoRequest(403))
    });
    let command = format!("cluster set-archive {new_url}");
    cluster.run_command(&command).assert_code(4).assert_contains("error: the move to");
    assert_eq!(fetch_archive_url(&cluster), new_url);
    server.set_faults(|_, _| None);
    cluster.run_command(&command).assert_code(0);
}
