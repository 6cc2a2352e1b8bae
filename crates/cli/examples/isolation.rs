//! Measures what heavy or misbehaving clients cost a well-behaved one, and the node's peak memory.
//!
//! Each case starts a new cluster of three local nodes. All clients use the leader of shard 0,
//! and the same token.

#[path = "../tests/cli/isolation/heavy_clients.rs"]
mod heavy_clients;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::ensure;
use bursa_protocol::NodeId;
use bursa_server::{LocalCluster, find_free_base_port};
use clap::{Parser, ValueEnum};
use heavy_clients::{Case, HeavyLoad, HttpConnection, INIT_FLAGS, Target};

const REQUEST_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Parser)]
struct Arguments {
    /// The `bursa` executable
    executable: PathBuf,
    /// The cases to run. The default is all
    cases: Vec<Case>,
    /// The length of each measurement
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

type Call = fn(&mut HttpConnection) -> io::Result<()>;

/// A transfer on the heavy clients' shard, and a lookup in the other shard's history.
const CALLS: [Call; 2] = [
    |connection| connection.send_transfers(2, 0, 1),
    |connection| connection.fetch_text("GET", "/v1/accounts/1/statement?limit=10", "").map(drop),
];

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let cases = if arguments.cases.is_empty() { Case::value_variants() } else { &arguments.cases };
    println!("| Case | Transfer p99 ms | Statement p99 ms | Errors | Peak MiB | Heavy responses |");
    for &case in cases {
        if let Err(error) =
            run_case(&arguments.executable, case, Duration::from_secs(arguments.seconds))
        {
            println!("| {case:?} | failed: {error:#} |");
        }
    }
    Ok(())
}

fn run_case(executable: &Path, case: Case, duration: Duration) -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let data_directory = directory.path().join("cluster");
    let mut init = Command::new(executable);
    init.args(["init", "--base-port", &find_free_base_port(3)?.to_string(), "--data-dir"]);
    ensure!(
        init.arg(&data_directory).args(INIT_FLAGS.split(' ')).output()?.status.success(),
        "init failed"
    );
    let mut cluster = LocalCluster::start(executable, &data_directory)?;
    let config = cluster.get_client_config().clone();
    let get_target = |node: NodeId| Target {
        address: config.endpoints[node as usize].trim_start_matches("http://").into(),
        token: config.token.clone(),
    };
    let target = get_target(0);
    let is_ready = |_| {
        thread::sleep(Duration::from_millis(100));
        target.connect().and_then(|mut it| it.fetch_text("GET", "/readyz", "")).is_ok()
    };
    ensure!((0..300).any(is_ready), "node 0 is not ready");
    target.write_history()?;
    let shard: serde_json::Value =
        serde_json::from_str(&target.connect()?.fetch_text("GET", "/v1/shards/0", "")?)?;
    let leader = serde_json::from_value(shard["leader"].clone())?;
    let target = get_target(leader);
    target.connect()?.send_transfers(1, 3, 10)?;

    let before = measure_calls(&target, duration);
    let load = HeavyLoad::start(case, &target)?;
    let during = measure_calls(&target, duration);
    let response_count = load.response_count.load(Ordering::Relaxed);
    drop(load);
    cluster.check_nodes()?;
    let peak_bytes = cluster.get_peak_rss_bytes(leader);
    let [transfer, statement] =
        [0, 1].map(|index| format!("{:.1} to {:.1}", before[index].0, during[index].0));
    let error_count = during[0].1 + during[1].1;
    println!(
        "| {case:?} | {transfer} | {statement} | {error_count} | {} | {response_count} |",
        peak_bytes >> 20
    );
    Ok(())
}

/// Returns the p99 in milliseconds and the number of errors of each of `CALLS`.
fn measure_calls(target: &Target, duration: Duration) -> [(f64, usize); 2] {
    thread::scope(|scope| {
        CALLS
            .map(|call| scope.spawn(move || measure_call(target, call, duration)))
            .map(|thread| thread.join().unwrap())
    })
}

fn measure_call(target: &Target, call: Call, duration: Duration) -> (f64, usize) {
    let (started_at, mut latencies, mut error_count) = (Instant::now(), Vec::new(), 0);
    let mut connection = target.connect();
    while started_at.elapsed() < duration {
        let sent_at = Instant::now();
        if !connection.as_mut().is_ok_and(|connection| call(connection).is_ok()) {
            error_count += 1;
            connection = target.connect();
        }
        latencies.push(sent_at.elapsed());
        thread::sleep(REQUEST_INTERVAL);
    }
    latencies.sort_unstable();
    (latencies[latencies.len() * 99 / 100].as_secs_f64() * 1000.0, error_count)
}
