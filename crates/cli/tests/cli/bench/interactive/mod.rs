//! Interactive workloads: one request per payment, with reads.

mod proxy;

use std::time::{Duration, SystemTime};

use serde_json::Value;

use self::proxy::StaleProxy;
use super::*;
use crate::support::{CommandOutput, EXECUTABLE, TestCluster};

const TOP_FIELDS: &str =
    "credit_deadline_ms = 250\nprefill_transfers = 4_000\nwarmup_blocks = 5\nconnection_count = 96";

/// Extends the stream `retail`, which then has 600 transfers at `--scale 0.2`.
const STREAM_FIELDS: &str = r#"
request_size = 1
reads_per_transfer = { balance = 1.0, status = 1.0, statement = 1.0 }

[[read_stream]]
name = "storm"
kind = "statement"
start_block = 0
end_block = 30
reads_per_block = 20
accounts = { shards = [1], accounts_per_shard = 1 }
judged = false
"#;

const FLAGS: &str = "--scale 0.2 --drain-seconds 120";

fn create_workload() -> String {
    format!("{TOP_FIELDS}{WORKLOAD}{STREAM_FIELDS}")
}

fn start_interactive_cluster() -> TestCluster {
    let cluster = start_cluster();
    cluster.directory.write_file("load.toml", create_workload());
    cluster
}

/// Also requires that every kind of read was offered for each transfer, answered and checked.
#[track_caller]
fn parse_interactive_report(output: CommandOutput, offered: u64) -> Value {
    let report = parse_clean_report(output, offered);
    for kind in ["balance", "status", "statement"] {
        let reads = &report["streams"]["retail"]["reads"][kind];
        assert_eq!(reads["offered"], offered, "{kind}");
        assert!(reads["answered"].as_u64().unwrap() > offered / 2, "{kind}: {reads}");
        assert!(reads["latency_ms"]["p999"].as_f64().unwrap() > 0.0, "{kind}: {reads}");
    }
    assert!(report["checked_reads"].as_u64().unwrap() > offered);
    assert_eq!(report["read_streams"]["storm"]["offered"], 120);
    for field in ["cpu_us_per_request", "generator_cpu_us_per_request"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    report
}

#[test]
fn a_local_run_is_prefilled_and_survives_a_kill_a_restart_and_a_reboot() {
    let stream = &WORKLOAD[WORKLOAD.find("[[stream]]").unwrap()..];
    let others = stream.replace("retail", "binary")
        + &stream.replace("retail", "batch")
        + "request_size = 50\n";
    let actions = ["kill", "restart", "reboot"];
    let faults = (0..).zip(actions).map(|(node, action)| {
        format_fault(10 + 30 * node, action, &format!("leader_of_shard = {node}"))
    });
    let workload = create_workload().replacen("end_block = 30", "end_block = 100", 1);
    let directory = create_directory(&(workload + &others + &faults.collect::<String>()));
    let flags =
        format!("{FLAGS} --node-executable {EXECUTABLE} --account-count 800 --history history.csv");
    let output = directory.run_command(&format!("{LOCAL_RUN} {flags}"));
    let output = output.assert_contains("Prefilling 4,000").assert_contains("Restarting the nodes");
    let report = parse_interactive_report(output.assert_contains("eject node"), 2000);
    for (index, action) in actions.into_iter().enumerate() {
        assert_eq!(report["faults"][index]["action"], action);
    }
    for name in ["binary", "batch"] {
        assert!(report["streams"][name]["credited"].as_u64().unwrap() > 0, "{name}");
    }
    assert_eq!(directory.read_file("history.csv").lines().count(), 1 + 2000 + 2 * 600);
    assert_data_deleted(&directory);
}

/// A local run uses TLS, and fails unless ALPN selects HTTP/2.
#[test]
fn a_run_over_http2_survives_a_killed_node() {
    let fault = format_fault(10, "kill", "leader_of_shard = 0");
    let directory = create_directory(&(create_workload() + &fault));
    let output = directory.run_command(&format!("{LOCAL_RUN} {FLAGS} --http-version 2"));
    parse_interactive_report(output, 600);
}

#[test]
fn a_stale_read_of_each_kind_through_a_proxy_is_a_violation() {
    let cluster = start_interactive_cluster();
    let proxy = StaleProxy::start(&cluster, "proxy.toml");
    let arguments = format!("bench load.toml --config proxy.toml --json {FLAGS}");
    let output = cluster.run_command(&arguments).assert_code(0);
    assert_eq!(serde_json::from_str::<Value>(&output.stdout).unwrap()["violation_count"], 0);

    proxy.inject_stale_reads(3);
    let report: Value =
        serde_json::from_str(&cluster.run_command(&arguments).assert_code(1).stdout).unwrap();
    let violations = report["violations"].as_array().unwrap();
    let count_stale = |kind| {
        let prefix = format!("stale {kind} of account");
        violations.iter().filter(|it| it["evidence"].as_str().unwrap().starts_with(&prefix)).count()
    };
    let counts = ["balance", "status", "statement"].map(count_stale);
    assert!(counts.iter().all(|count| (1..=3).contains(count)), "{violations:#?}");
    assert_eq!(report["violation_count"], counts.iter().sum::<usize>(), "{violations:#?}");
    assert_eq!(report["sustained"], false);
}

#[test]
fn parts_share_a_separate_prefill_and_merge() {
    let cluster = start_interactive_cluster();
    let run_parts = |flags: &str| {
        let run_part = |index| {
            let arguments = format!("{EXISTING_RUN} --scale 0.2 --part {index}/2 {flags}");
            cluster.directory.run_command(&arguments).assert_code(0).stdout
        };
        std::thread::scope(|scope| {
            [0, 1].map(|it| scope.spawn(move || run_part(it))).map(|it| it.join().unwrap())
        })
    };
    let get_unix_ms = |delay_seconds| {
        (SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(delay_seconds)).as_millis()
    };
    let prefill_ms = get_unix_ms(0);
    let output =
        cluster.run_command(&format!("{EXISTING_RUN} --part 0/2 --start-at {}", get_unix_ms(60)));
    output.assert_code(2).assert_contains("a part needs --prefilled-at");
    run_parts(&format!("--prefill-only --start-at {prefill_ms}"));
    let outputs = run_parts(&format!("--prefilled-at {prefill_ms} --start-at {}", get_unix_ms(15)));
    cluster.directory.write_file("parts", outputs.concat());
    parse_interactive_report(cluster.run_command("bench --json --merge parts"), 600);
    assert!(!cluster.run_command("token list").assert_code(0).stdout.contains("bench-"));

    let output = cluster.run_command(&format!("{EXISTING_RUN} --account-count 200"));
    output.assert_code(2).assert_contains("account_count is 200 in the workload, but 400");
}

#[test]
fn what_an_interactive_run_does_not_support_is_named() {
    let directory = create_directory(&create_workload());
    for (arguments, expected) in [
        ("bench load.toml --http", "--http is not for a workload with request_size"),
        ("bench load.toml --http-version 3", "must be \"1.1\" or \"2\""),
        ("bench load.toml --connection-count 0", "connection_count is 0"),
        ("bench load.toml --node-executable ./missing", "cannot run ./missing"),
        ("simulate load.toml", "a simulation does not support request_size"),
    ] {
        directory.run_command(arguments).assert_code(2).assert_contains(expected);
    }
}
