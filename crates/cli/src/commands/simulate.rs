//! `bursa simulate`

use std::fs;
use std::num::{NonZeroU64, NonZeroUsize};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context as _;
use bursa_bench::write_history_rows;
use bursa_simulator::{
    CostModel, FlowPolicy, Policy, Routing, SeedReport, SweepReport, WorkloadOptions, run_seed,
    run_seeds, run_workload,
};
use bursa_workload::Workload;
use serde::Serialize;

use crate::context::print_line;
use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// A workload file. Without one, the seed draws the configuration, the load and the faults
    workload: Option<PathBuf>,
    /// The seed to run [default: 0 with a workload file, otherwise a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Run every seed from A up to but not including B
    #[arg(long, value_name = "A..B", value_parser = parse_seed_range, conflicts_with_all = ["workload", "seed", "trace"])]
    seeds: Option<Range<u64>>,
    /// Threads for --seeds [default: one per core]
    #[arg(long, requires = "seeds")]
    threads: Option<NonZeroUsize>,
    /// Log the faults and the nodes' reactions to standard error
    #[arg(long)]
    trace: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    workload_arguments: WorkloadArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "With a workload file")]
struct WorkloadArguments {
    /// The number of nodes
    #[arg(long, default_value_t = 6, requires = "workload")]
    nodes: u32,
    /// Multiplies every stream's rate
    #[arg(long, default_value_t = 1.0, requires = "workload")]
    scale: f64,
    /// The congestion policy
    #[arg(long, value_name = "NAME", default_value_t, requires = "workload")]
    policy: Policy,
    /// Blocks added to the round trip between shards
    #[arg(long, value_name = "L", default_value_t = 0, requires = "workload")]
    feedback_lag_blocks: u32,
    /// Commit one log entry per block
    #[arg(long, requires = "workload")]
    seal_only: bool,
    /// How messages travel between shards: automatic, direct or relay
    #[arg(long, default_value = "automatic", value_parser = parse_routing, requires = "workload")]
    routing: Routing,
    /// The CPU time that a leader needs for one transfer
    #[arg(long, value_name = "NS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1_000_000), requires = "workload")]
    transfer_cpu_ns: u64,
    /// The bandwidth of each connection to a node [default: unlimited]
    #[arg(long, value_name = "BYTES", requires = "workload")]
    link_bytes_per_second: Option<NonZeroU64>,
    /// Send everything at once, and leave all shedding to the nodes
    #[arg(long, requires = "workload")]
    no_client_shedding: bool,
    /// Let nodes queue every transfer
    #[arg(long, requires = "workload")]
    no_admission_control: bool,
    /// Write one CSV row per unique transfer
    #[arg(long, value_name = "FILE.csv", requires = "workload")]
    history: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    if arguments.trace {
        let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::DEBUG);
        subscriber.without_time().with_target(false).with_writer(std::io::stderr).init();
    }
    match (&arguments.workload, &arguments.seeds) {
        (Some(path), _) => simulate_workload(path, &arguments),
        (None, Some(seeds)) => simulate_seeds(seeds.clone(), &arguments),
        (None, None) => simulate_seed(&arguments),
    }
}

fn simulate_workload(path: &Path, arguments: &Arguments) -> anyhow::Result<Exit> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let workload =
        Workload::parse(&text).with_context(|| format!("invalid workload {}", path.display()))?;
    let WorkloadArguments {
        nodes,
        scale,
        policy,
        feedback_lag_blocks,
        seal_only,
        routing,
        transfer_cpu_ns,
        link_bytes_per_second,
        no_client_shedding,
        no_admission_control,
        ref history,
    } = arguments.workload_arguments;
    let seed = arguments.seed.unwrap_or(0);
    let options = WorkloadOptions {
        node_count: nodes,
        scale,
        seed,
        policy,
        feedback_lag_blocks,
        seal_only,
        routing,
        entry_interval: None,
        costs: CostModel {
            transfer_cpu_time: Duration::from_nanos(transfer_cpu_ns),
            link_bytes_per_second,
        },
        flow_policy: if no_client_shedding { FlowPolicy::Unlimited } else { FlowPolicy::default() },
        has_admission_control: !no_admission_control,
    };
    let create_writer = |path: &PathBuf| {
        csv::Writer::from_path(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let history_writer = history.as_ref().map(create_writer).transpose()?;
    let report = run_workload(&workload, &options)?;
    if let Some(mut writer) = history_writer {
        for source in &report.sources {
            write_history_rows(&mut writer, &workload, source)?;
        }
    }
    print_report(arguments, &report, report.to_string())?;
    Ok(Exit::from_check(report.report.violations.is_empty()))
}

fn simulate_seed(arguments: &Arguments) -> anyhow::Result<Exit> {
    let new_seed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let report = run_seed(arguments.seed.unwrap_or(new_seed));
    let SeedReport { seed, ledger, node_count, violation, simulated_ms, history_digest, counters } =
        &report;
    let verdict = violation
        .as_ref()
        .map_or("No violation".into(), |violation| format!("VIOLATION {violation}"));
    let text = format!(
        "Seed {seed}: {} shards on {node_count} nodes, {simulated_ms} ms simulated, history digest \
         {history_digest:016x}\n{counters}{verdict}",
        ledger.shard_count
    );
    print_report(arguments, &report, text)?;
    Ok(Exit::from_check(violation.is_none()))
}

fn simulate_seeds(seeds: Range<u64>, arguments: &Arguments) -> anyhow::Result<Exit> {
    let thread_count = arguments.threads.map_or(0, NonZeroUsize::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let print_violation = |report: &SeedReport| {
        if let Some(violation) = &report.violation {
            eprintln!("Seed {}: VIOLATION {violation}", report.seed);
        }
    };
    let start = Instant::now();
    let report = pool.install(|| run_seeds(seeds, print_violation));
    let SweepReport { seed_count, fault_count, simulated_ms, failures, counters } = &report;
    let text = format!(
        "{counters}{seed_count} seeds, {fault_count} faults, {} s simulated in {:.1?}: {} failed",
        simulated_ms / 1000,
        start.elapsed(),
        failures.len()
    );
    print_report(arguments, &report, text)?;
    Ok(Exit::from_check(failures.is_empty()))
}

fn print_report(
    arguments: &Arguments,
    report: &impl Serialize,
    text: String,
) -> anyhow::Result<()> {
    let text = if arguments.json { serde_json::to_string(report)? } else { text };
    Ok(print_line(&text)?)
}

fn parse_seed_range(text: &str) -> Result<Range<u64>, &'static str> {
    let bounds =
        text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    bounds.filter(|range| !range.is_empty()).ok_or("expected A..B with A below B, such as 0..1000")
}

fn parse_routing(text: &str) -> Result<Routing, serde_json::Error> {
    serde_json::from_value(text.into())
}
