//! `bench` and `demo` against real node processes.

mod interactive;
mod throttles;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};

use bursa_protocol::{Transfer, Wait};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{CommandOutput, TestCluster, TestDirectory};

/// 3,000 transfers in 3 s. The balances are small, so some transfers are rejected.
const WORKLOAD: &str = r#"
seed = 11
shard_count = 4
account_count = 400
initial_balance = 2_000
block_interval_ms = 100

[[stream]]
name = "retail"
start_block = 0
end_block = 30
transfers_per_block = 100
source = { shards = "all", zipf = 0.9 }
destination = { shards = "all", zipf = 0.0 }
amount = { min = 1, max = 1_000 }
max_fee = { min = 0, max = 10 }
resubmit_fraction = 0.1
retry_refused = { attempts = 200, backoff_blocks = 1 }
"#;

const INIT_FLAGS: &str = "--shards 4 --accounts 400 --initial-balance 2000 --block-interval-ms 100";

const LOCAL_RUN: &str = "bench load.toml --nodes 3 --data-dir data --json";
const EXISTING_RUN: &str = "bench load.toml --config bursa-data/client.toml --json";

fn create_directory(workload: &str) -> TestDirectory {
    let directory = TestDirectory::create();
    directory.write_file("load.toml", workload);
    directory
}

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(INIT_FLAGS);
    cluster.directory.write_file("load.toml", WORKLOAD);
    cluster
}

fn format_fault(at_block: u64, action: &str, target: &str) -> String {
    format!(
        "[[fault]]\nat_block = {at_block}\naction = {action:?}\ntarget = {{ {target} }}\n\
         duration_blocks = 10\n"
    )
}

/// Requires a run with no violation in which every transfer got a final answer.
#[track_caller]
fn parse_clean_report(output: CommandOutput, offered: u64) -> Value {
    let report: Value = serde_json::from_str(&output.assert_code(0).stdout).unwrap();
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    let get_count = |name| report["streams"]["retail"][name].as_u64().unwrap();
    assert_eq!(get_count("offered"), offered);
    assert_eq!(get_count("credited") + get_count("rejected"), offered, "{}", report["streams"]);
    assert!(report["checked_events"].as_u64().unwrap() > offered);
    report
}

#[track_caller]
fn assert_data_deleted(directory: &TestDirectory) {
    assert_eq!(directory.get_path().join("data").read_dir().unwrap().count(), 0);
}

/// Starts a run, and returns once it has read its baseline.
fn spawn_until_sending(directory: &TestDirectory, arguments: &str) -> Child {
    let mut command = directory.create_command(arguments);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("Sending")), "{:?}", child.wait());
    child
}

#[test]
fn local_run_reports_every_transfer_and_writes_the_history() {
    let directory = create_directory(WORKLOAD);
    let output = directory.run_command(&format!("{LOCAL_RUN} --scale 2 --history history.csv"));
    let report = parse_clean_report(output, 6000);
    assert_data_deleted(&directory);
    for field in ["cpu_seconds", "peak_rss_bytes", "disk_bytes", "max_credit_delay_blocks"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    assert_eq!(report["shards"][3]["credited"].as_array().unwrap().len(), 30);

    let history = directory.read_file("history.csv");
    let (header, rows) = history.split_once('\n').unwrap();
    assert_eq!(
        header,
        "stream,id,from,to,amount,max_fee,status,reason,fee,sequence,scheduled_ms,saved_ms,credited_ms"
    );
    let rows: Vec<Vec<_>> = rows.lines().map(|row| row.split(',').collect()).collect();
    assert_eq!(rows.iter().map(|row| row[1]).collect::<BTreeSet<_>>().len(), 6000);
    let rejected_count =
        rows.iter().filter(|it| it[6..8] == ["rejected", "insufficient_funds"]).count();
    assert!(rejected_count > 0);
    assert_eq!(report["streams"]["retail"]["rejected"], rejected_count);
}

/// The generator skips transfers while all its 128 connections are busy. The whole load takes about
/// 110 requests, so none is skipped however long the failover takes.
#[test]
fn a_run_through_http_survives_a_killed_node() {
    let workload = WORKLOAD.replace("end_block = 30", "end_block = 20");
    let directory = create_directory(&(workload + &format_fault(5, "kill", "leader_of_shard = 0")));
    let output = directory.run_command(&format!("{LOCAL_RUN} --scale 15 --http=300"));
    let report = parse_clean_report(output, 30_000);
    assert!(report["streams"]["retail"]["rejected"].as_u64().unwrap() > 0);
    assert!(report["faults"][0]["resume_ms"].as_u64().is_some(), "{}", report["faults"]);
}

/// Sends 250,000 transfers in 2.5 s to a node that is paused for `pause_blocks`, requires that there
/// is no violation, and returns the stream's report.
///
/// A paused node is an overload that does not depend on the machine's speed. The load starts
/// during the pause, so that the window has its initial size.
fn run_overload(pause_blocks: u64, flags: &str) -> Value {
    let fault = format_fault(0, "pause", "node = 0")
        .replace("blocks = 10", &format!("blocks = {pause_blocks}"));
    let workload = WORKLOAD
        .replace("2_000", "1_000_000_000")
        .replace("start_block = 0", "start_block = 5")
        .replace("source = { shards = \"all\"", "source = { shards = [0]");
    // A fault ends with the load, so an empty stream extends the load to `pause_blocks`.
    let empty_stream = WORKLOAD[WORKLOAD.find("[[stream]]").unwrap()..]
        .replace("retail", "empty")
        .replace("end_block = 30", &format!("end_block = {pause_blocks}"))
        .replace("transfers_per_block = 100", "transfers_per_block = 0");
    let directory = create_directory(&(workload + &empty_stream + &fault));
    let arguments = format!("bench load.toml --nodes 1 --json --scale 100 {flags}");
    let output = directory.run_command(&arguments).assert_code(0);
    let mut report: Value = serde_json::from_str(&output.stdout).unwrap();
    assert!(report["generator_peak_rss_bytes"].as_u64().unwrap() > 0);
    assert_eq!(report["streams"]["retail"]["offered"], 250_000);
    report["streams"]["retail"].take()
}

#[test]
fn an_overload_is_shed_and_checked_with_each_kind_of_client() {
    let run_bench = |pause_blocks, flags: &str| {
        let stream = run_overload(pause_blocks, flags);
        assert_eq!(stream["unknown"], stream["unsent"], "{flags:?}: {stream}");
        ["client_shed", "unsent"].map(|name| stream[name].as_u64().unwrap() > 0)
    };
    assert_eq!(run_bench(30, ""), [true, false]);
    assert_eq!(run_bench(30, "--no-client-shedding"), [false, false]);
    // The pause outlasts the timeout of every first request, so each batch is abandoned and resent.
    assert!(!run_bench(140, "--http --http-timeout-ms=10000 --drain-seconds 120")[0]);
}

/// The pause outlasts three timeouts, so the node resumes with every first batch abandoned and resent.
#[test]
fn an_overload_by_http_clients_that_resend_every_second_ends() {
    let stream = run_overload(30, "--http --http-timeout-ms --drain-seconds 120");
    assert_eq!(stream["client_shed"], 0);
    assert_eq!(stream["unknown"], stream["unsent"], "{stream}");
    assert!(stream["credited"].as_u64().unwrap() > 125_000, "{stream}");
}

#[test]
fn every_fault_is_injected_and_survived() {
    let actions = ["kill", "pause", "partition", "wipe"];
    let faults = (0..).zip(actions).map(|(shard, action)| {
        format_fault(5 + 25 * shard, action, &format!("leader_of_shard = {shard}"))
    });
    let workload = WORKLOAD.replace("end_block = 30", "end_block = 100");
    let directory = create_directory(&(workload + &faults.collect::<String>()));
    let output = directory.run_command(&format!("{LOCAL_RUN} --random-ids --log-dir logs"));
    let report = parse_clean_report(output, 10_000);
    for (index, action) in actions.into_iter().enumerate() {
        let fault = &report["faults"][index];
        assert_eq!(fault["action"], action);
        assert!(fault["resume_ms"].as_u64().is_some(), "{fault}");
    }
    assert!(report["elections"].as_u64().unwrap() > 0);
    assert!(!directory.read_file("logs/node-2.log").is_empty());
}

#[test]
fn flood_is_refused_at_the_source_within_the_bound() {
    let workload = WORKLOAD
        .replace("seed = 11", "seed = 11\nreceipt_quota = 8")
        .replace("2_000", "1_000_000_000")
        .replace("destination = { shards = \"all\"", "destination = { shards = [0]")
        .replace("attempts = 200", "attempts = 0");
    let output = create_directory(&workload).run_command(&format!("{LOCAL_RUN} --seal-only"));
    let report: Value = serde_json::from_str(&output.assert_code(0).stdout).unwrap();
    let stream = &report["streams"]["retail"];
    assert!(stream["refused"].as_u64().unwrap() > 0 && stream["fees"].as_u64().unwrap() > 0);
    assert_eq!(report["sustained"], false);
}

#[test]
fn existing_cluster_can_be_loaded_again_with_the_same_seed() {
    let cluster = start_cluster();
    parse_clean_report(cluster.run_command(EXISTING_RUN), 3000);
    cluster.run_command("account freeze 0").assert_code(0);
    let output = cluster.run_command(&format!("{EXISTING_RUN} --history history.csv"));
    parse_clean_report(output, 3000);
    assert!(cluster.directory.read_file("history.csv").contains("account_frozen"));

    let output = cluster.run_command(&format!("{EXISTING_RUN} --shards 8"));
    output.assert_code(2).assert_contains("shard_count is 8 in the workload, but 4 in the cluster");
    let output = cluster.run_command(&format!("{EXISTING_RUN} --start-at 1000"));
    output.assert_code(2).assert_contains("the start time is 1000");
}

#[test]
fn transfer_that_the_benchmark_did_not_send_is_a_violation() {
    let cluster = start_cluster();
    let child = spawn_until_sending(&cluster.directory, EXISTING_RUN);
    let id = bursa_client::create_transfer_id();
    let transfer = Transfer { id, from: 398, to: 399, amount: 1, max_fee: 0 };
    cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Credited)).unwrap();

    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let evidence = report["violations"][0]["evidence"].as_str().unwrap();
    assert!(
        evidence.contains("no client sent") && evidence.contains(&id.to_string()),
        "{evidence}"
    );
}

#[test]
fn parts_merge_into_one_verdict() {
    let cluster = start_cluster();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(10);
    let run_part = |index: usize| {
        let compact = if index == 2 { "--compact" } else { "" };
        let flags = format!("--part {index}/3 --start-at {} {compact}", start.as_millis());
        let output = cluster.directory.run_command(&format!("{EXISTING_RUN} {flags}"));
        let line = output.assert_code(0).stdout;
        cluster.directory.write_file(&format!("part-{index}"), format!("other output\n{line}"));
    };
    std::thread::scope(|scope| (0..3).for_each(|index| drop(scope.spawn(move || run_part(index)))));

    let merge = |files: &str| cluster.run_command(&format!("bench --json --merge {files}"));
    let report = parse_clean_report(merge("part-2 part-0 part-1"), 3000);
    assert!(report["cpu_seconds"].as_f64().unwrap() > 0.0);
    merge("part-0 part-2").assert_code(2).assert_contains("shards are missing");
    merge("part-0 part-0").assert_code(2).assert_contains("is covered twice");
    merge("load.toml").assert_code(2).assert_contains("no result");
    cluster.directory.write_file("truncated", &cluster.directory.read_file("part-1")[..100]);
    merge("truncated").assert_code(2).assert_contains("line 2: the result is truncated");
}

#[test]
fn nothing_is_sent_before_the_start_time() {
    let cluster = start_cluster();
    // Five transfers per microsecond, so that some are due at the very start.
    let workload = WORKLOAD.replace("end_block = 30", "end_block = 1");
    cluster.directory.write_file("load.toml", workload);
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(3600);
    let arguments = format!("{EXISTING_RUN} --scale 5000 --start-at {}", start.as_millis());
    let mut child = spawn_until_sending(&cluster.directory, &arguments);
    std::thread::sleep(Duration::from_secs(1));
    child.kill().unwrap();
    child.wait().unwrap();
    for shard in 0..4 {
        let status = cluster.block_on(cluster.client.get_shard_status(shard)).unwrap();
        assert_eq!(status.event_count, 0);
    }
}

#[test]
fn interrupt_deletes_the_data() {
    let directory = create_directory(&WORKLOAD.replace("end_block = 30", "end_block = 3000"));
    let mut child = spawn_until_sending(&directory, LOCAL_RUN);
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(130));
    assert_data_deleted(&directory);
}

#[test]
fn bad_input_is_named_before_any_node_starts() {
    let directory = create_directory(WORKLOAD);
    directory.write_file("typo.toml", WORKLOAD.replace("zipf = 0.9", "zipf = -1"));
    directory.write_file("node.toml", WORKLOAD.to_owned() + &format_fault(1, "kill", "node = 6"));
    for (arguments, expected) in [
        ("missing.toml", "cannot load missing.toml"),
        ("typo.toml", "stream \"retail\": source.zipf is -1"),
        ("node.toml", "target.node is 6, but the cluster has 6 nodes"),
        ("load.toml --scale 0", "scale is 0"),
        ("load.toml --scale 1000000", "one part can log"),
        ("load.toml --nodes 0", "--nodes"),
        ("load.toml --part 0/2", "--start-at"),
        ("load.toml --config a --start-at 1 --part 2/2", "expected I/N"),
        ("load.toml --config a --seal-only", "cannot be used with"),
        ("load.toml --config missing.toml", "cannot load missing.toml"),
    ] {
        let output = directory.run_command(&format!("bench {arguments}"));
        assert!(!output.assert_code(2).assert_contains(expected).stderr.contains("Starting"));
    }
}

#[test]
fn demo_settles_payday_outside_the_checkout() {
    let directory = TestDirectory::create();
    let output = directory.run_command("demo --data-dir data").assert_code(0);
    let output = output.assert_contains("Dashboard: http://").assert_contains("kill node");
    let output = output.assert_contains("statement");
    assert!(output.assert_contains(" 0 violations").stdout.trim_end().ends_with(" ok"));
    assert_data_deleted(&directory);
}
