use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use bursa_bench::{
    Benchmark, Cluster, InteractiveBenchmark, LocalOptions, Merger, Options, Part, Throttles,
    encode_tally, print_status, run_prefill, run_until_interrupted,
};
use bursa_client::{FlowPolicy, QueueOrder};
use bursa_protocol::{BATCH_LENGTH_MAX, ReplicaCount};
use bursa_server::{Routing, Tuning};
use bursa_workload::{HttpVersion, Report, Workload};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;

use crate::context::print_line;
use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file
    #[arg(required_unless_present = "merge")]
    workload: Option<PathBuf>,
    /// A partial workload file. Its streams are added, and its other fields replace the workload's
    #[arg(long = "overlay", value_name = "FILE", requires = "workload")]
    overlays: Vec<PathBuf>,
    /// Multiplies the rate of every stream
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Replaces the workload's seed
    #[arg(long)]
    seed: Option<u64>,
    /// Replaces the workload's shard_count
    #[arg(long, value_name = "COUNT")]
    shards: Option<u32>,
    /// Replaces the workload's replica_count
    #[arg(long, value_name = "3|5")]
    replica_count: Option<ReplicaCount>,
    /// Replaces the workload's account_count
    #[arg(long, value_name = "COUNT")]
    account_count: Option<u64>,
    /// Replaces the workload's prefill_transfers
    #[arg(long, value_name = "COUNT")]
    prefill_transfers: Option<u64>,
    /// Replaces the workload's http_version: 1.1 or 2
    #[arg(long, value_name = "VERSION")]
    http_version: Option<HttpVersion>,
    /// Replaces the workload's connection_count, which all parts share
    #[arg(long, value_name = "COUNT")]
    connection_count: Option<u32>,
    /// Use random transfer ids instead of time-ordered ones
    #[arg(long)]
    random_ids: bool,
    /// How often each shard's due transfers are sent
    #[arg(long, value_name = "MS", default_value_t = 2, value_parser = value_parser!(u64).range(1..=1000))]
    send_interval_ms: u64,
    /// Send through HTTP and JSON to each node in turn, in batches of LENGTH that mix the shards
    #[arg(long, value_name = "LENGTH", num_args = 0..=1, require_equals = true, default_missing_value = "1000",
        value_parser = value_parser!(u16).range(1..=BATCH_LENGTH_MAX as i64), conflicts_with = "send_interval_ms")]
    http: Option<u16>,
    /// Abandon an HTTP request after MS, and resend at once whatever retry_after_ms says
    #[arg(long, value_name = "MS", num_args = 0..=1, require_equals = true, default_missing_value = "1000",
        value_parser = value_parser!(u64).range(1..=60_000), requires = "http")]
    http_timeout_ms: Option<u64>,
    /// Send everything at once, and leave all shedding to the nodes
    #[arg(long, conflicts_with = "http")]
    no_client_shedding: bool,
    /// Send the newest of the batches that wait in the client first
    #[arg(long, conflicts_with_all = ["http", "no_client_shedding"])]
    newest_first: bool,
    /// How long after the last block open transfers are still resent and awaited
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = value_parser!(u64).range(1..=3600))]
    drain_seconds: u64,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Write one CSV row per unique transfer
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    local: LocalArguments,
    #[command(flatten)]
    existing: ExistingArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Local cluster")]
#[group(conflicts_with = "config")]
struct LocalArguments {
    /// The number of node processes
    #[arg(long, value_name = "COUNT", default_value_t = 6, value_parser = value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// The bursa executable that runs the nodes. An interactive workload can measure another
    /// version [default: this one]
    #[arg(long, value_name = "FILE")]
    node_executable: Option<PathBuf>,
    /// Where to create the temporary data directory [default: the system's]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Keep a copy of the nodes' logs here
    #[arg(long, value_name = "DIR")]
    log_dir: Option<PathBuf>,
    /// Replaces the workload's receipt_quota: the receipts that a shard credits per block
    #[arg(long, value_name = "COUNT")]
    receipt_quota: Option<u64>,
    /// Commit each block as one log entry
    #[arg(long)]
    seal_only: bool,
    /// A fixed time between log entries [default: adapts to the load]
    #[arg(long, value_name = "MS")]
    entry_interval_ms: Option<u64>,
    /// How receipts travel between nodes
    #[arg(long, value_parser = create_routing_parser())]
    routing: Option<Routing>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Existing cluster")]
struct ExistingArguments {
    /// Load the cluster of this client configuration, which must have no other clients
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Another program injects the workload's faults on schedule; report on them
    #[arg(long, requires = "config")]
    external_faults: bool,
    /// When to send the first transfer
    #[arg(long, value_name = "UNIX_MS", requires = "config")]
    start_at: Option<u64>,
    /// Only settle the prefill, with ids of the time --start-at, so that the nodes can be restarted
    #[arg(long, requires = "start_at", conflicts_with_all = ["prefilled_at", "history", "compact"])]
    prefill_only: bool,
    /// Skip the prefill, which a run with --prefill-only and this --start-at has settled
    #[arg(long, value_name = "UNIX_MS", requires = "config")]
    prefilled_at: Option<u64>,
    /// Load and check only the shards that nodes I, I + N, ... should lead, and print a partial result
    #[arg(long, value_name = "I/N", requires = "start_at")]
    part: Option<Part>,
    /// Shrink the partial result, at the cost of the series over time and latency precision
    #[arg(long, requires = "part")]
    compact: bool,
    /// Merge the output of all parts into one report; - is standard input
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["workload", "config", "history"])]
    merge: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let Some(path) = &arguments.workload else {
        return print_report(&merge_parts(&arguments.existing.merge)?, arguments.json);
    };
    let workload = load_workload(path, &arguments)
        .with_context(|| format!("cannot load {}", path.display()))?;
    let is_cluster_local = arguments.existing.config.is_none();
    let local_faults = if is_cluster_local { &workload.faults[..] } else { &[] };
    let throttles = Throttles::prepare(local_faults, arguments.local.nodes.into())?;
    let exit =
        run_until_interrupted(is_cluster_local, run_workload(workload, throttles, &arguments))?;
    Ok(exit.unwrap_or(Exit::Interrupted))
}

/// Awaits the `run` of a prepared benchmark. A failure from here on is a failed check, not bad input.
pub async fn run_benchmark<T>(run: impl Future<Output = anyhow::Result<T>>) -> Option<T> {
    run.await.inspect_err(|error| print_status(format_args!("error: {error:#}"))).ok()
}

async fn run_workload(
    workload: Workload,
    throttles: Throttles,
    arguments: &Arguments,
) -> anyhow::Result<Exit> {
    let Arguments { local, existing, .. } = arguments;
    let options = Options {
        scale: arguments.scale,
        random_ids: arguments.random_ids,
        part: existing.part.unwrap_or(Part::WHOLE),
        start_unix_ms: existing.start_at,
        send_interval: Duration::from_millis(arguments.send_interval_ms),
        http_batch_length: arguments.http.map(usize::from),
        http_timeout: arguments.http_timeout_ms.map(Duration::from_millis),
        flow_policy: arguments.get_flow_policy(),
        drain_timeout: Duration::from_secs(arguments.drain_seconds),
        history_file: arguments.history.clone(),
        prefilled_unix_ms: existing.prefilled_at,
    };
    let mut cluster = match &existing.config {
        Some(config_file) => Cluster::load(config_file)?,
        None => {
            options.validate(&workload, local.nodes.into(), 0..workload.shard_count)?;
            print_status(format_args!("Starting {} nodes", local.nodes));
            let local_options = local.create_options(workload.replica_count.unwrap_or_default());
            Cluster::start_with(workload.get_ledger_config(), &local_options, throttles).await?
        }
    };
    if existing.prefill_only {
        run_prefill(&cluster, &workload, &options).await?;
        return Ok(Exit::Done);
    }
    let tally = if workload.is_interactive() {
        let benchmark = InteractiveBenchmark::prepare(&mut cluster, &workload, options).await?;
        run_benchmark(benchmark.run()).await
    } else {
        let benchmark = Benchmark::prepare(&mut cluster, &workload, options).await?;
        run_benchmark(benchmark.run()).await
    };
    let Some(mut tally) = tally else { return Ok(Exit::Failed) };
    if existing.part.is_none() {
        return print_report(&tally.into_report(), arguments.json);
    }
    if existing.compact {
        tally.compact();
    }
    tally.get_violations().iter().for_each(print_status);
    print_line(&encode_tally(&tally)?)?;
    Ok(Exit::from_check(tally.get_violations().is_empty()))
}

impl Arguments {
    fn get_flow_policy(&self) -> FlowPolicy {
        match (self.no_client_shedding, self.newest_first) {
            (true, _) => FlowPolicy::Unlimited,
            (false, true) => FlowPolicy::Shed(QueueOrder::NewestFirst),
            (false, false) => FlowPolicy::default(),
        }
    }
}

impl LocalArguments {
    fn create_options(&self, replica_count: ReplicaCount) -> LocalOptions {
        let is_tuned = self.seal_only || self.entry_interval_ms.is_some() || self.routing.is_some();
        LocalOptions {
            executable: self.node_executable.clone(),
            node_count: self.nodes.into(),
            replica_count,
            tls: true,
            tuning: is_tuned.then(|| Tuning {
                seal_only: self.seal_only.then_some(true),
                entry_interval_ms: self.entry_interval_ms,
                routing: self.routing,
                ..Tuning::default()
            }),
            parent_directory: self.data_dir.clone().unwrap_or_else(std::env::temp_dir),
            log_directory: self.log_dir.clone(),
        }
    }
}

fn create_routing_parser() -> impl TypedValueParser<Value = Routing> {
    PossibleValuesParser::new(["automatic", "direct", "relay"])
        .try_map(|name| serde_json::from_value::<Routing>(name.into()))
}

fn load_workload(path: &Path, arguments: &Arguments) -> anyhow::Result<Workload> {
    let read_overlay = |path: &PathBuf| {
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let overlays: Vec<_> = arguments.overlays.iter().map(read_overlay).collect::<Result<_, _>>()?;
    let mut workload = Workload::parse_with_overlays(&fs::read_to_string(path)?, &overlays)?;
    workload.seed = arguments.seed.unwrap_or(workload.seed);
    workload.shard_count = arguments.shards.unwrap_or(workload.shard_count);
    workload.replica_count = arguments.replica_count.or(workload.replica_count);
    workload.account_count = arguments.account_count.unwrap_or(workload.account_count);
    workload.prefill_transfers = arguments.prefill_transfers.unwrap_or(workload.prefill_transfers);
    workload.http_version = arguments.http_version.or(workload.http_version);
    workload.connection_count = arguments.connection_count.or(workload.connection_count);
    workload.receipt_quota = arguments.local.receipt_quota.or(workload.receipt_quota);
    workload.validate()?;
    let ExistingArguments { config, external_faults, .. } = &arguments.existing;
    if config.is_some() && !external_faults && !workload.faults.is_empty() {
        print_status("Skipping the workload's faults, since the cluster is not local");
        workload.faults.clear();
    }
    Ok(workload)
}

fn merge_parts(paths: &[PathBuf]) -> anyhow::Result<Report> {
    let mut merger = Merger::default();
    for path in paths {
        let mut add_file = || match path.to_str() {
            Some("-") => merger.add_lines(io::stdin().lock()),
            _ => merger.add_lines(BufReader::new(File::open(path)?)),
        };
        add_file().with_context(|| format!("cannot merge {}", path.display()))?;
    }
    merger.into_report()
}

fn print_report(report: &Report, is_json: bool) -> anyhow::Result<Exit> {
    print_line(&if is_json { serde_json::to_string(report)? } else { format!("\n{report}") })?;
    Ok(Exit::from_check(report.violations.is_empty()))
}
