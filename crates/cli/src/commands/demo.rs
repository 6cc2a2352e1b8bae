use std::path::PathBuf;

use bursa_bench::{
    Cluster, InteractiveBenchmark, LocalOptions, Options, get_core_count, print_status,
    run_until_interrupted,
};
use bursa_client::Client;
use bursa_workload::{FaultTarget, Workload, format_count};

use super::audit::format_audit;
use super::bench::run_benchmark;
use crate::context::print_line;
use crate::exit::Exit;

const WORKLOAD: &str = include_str!("demo.toml");

/// A machine with fewer cores gets a proportional share of the load.
const FULL_LOAD_CORE_COUNT: usize = 32;
/// A machine with fewer cores gets three nodes.
const SIX_NODE_CORE_COUNT: usize = 12;

#[derive(clap::Args)]
pub struct Arguments {
    /// Leave the cluster and its dashboard running after the report, until Ctrl-C
    #[arg(long)]
    keep_running: bool,
    /// Where to create the temporary data directory [default: the system's]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    Ok(run_until_interrupted(true, run_demo(arguments))?.unwrap_or(Exit::Interrupted))
}

async fn run_demo(arguments: Arguments) -> anyhow::Result<Exit> {
    let mut workload = Workload::parse(WORKLOAD)?;
    let scale = (get_core_count() as f64 / FULL_LOAD_CORE_COUNT as f64).min(1.0);
    let options = LocalOptions {
        node_count: if get_core_count() < SIX_NODE_CORE_COUNT { 3 } else { 6 },
        replica_count: Default::default(),
        // A browser would warn about the cluster's own certificate authority.
        tls: false,
        tuning: None,
        executable: None,
        parent_directory: arguments.data_dir.unwrap_or_else(std::env::temp_dir),
        log_directory: None,
    };
    print_status(format_args!(
        "Starting {} node processes: {} shards of 3 replicas, {} accounts",
        options.node_count,
        workload.shard_count,
        format_count(workload.account_count)
    ));
    let mut cluster = Cluster::start(workload.get_ledger_config(), &options).await?;
    let client = cluster.connect().await?;
    let endpoint = choose_dashboard_endpoint(&cluster, &client, &mut workload).await?;
    print_status(format_args!("Dashboard: {endpoint}/\nToken:     {}\n", cluster.config.token));
    print_status(
        "It is payday: four shards get 80% of the traffic. Each customer's payment is one HTTP request,\n\
         with three more for the balance, the status and the statement. Payroll comes in batches.\n\
         At 10 s, the node that leads a merchant shard is killed.\n",
    );

    let options = Options { scale, ..Options::default() };
    let benchmark = InteractiveBenchmark::prepare(&mut cluster, &workload, options).await?;
    let Some(tally) = run_benchmark(benchmark.run()).await else { return Ok(Exit::Failed) };
    let report = tally.into_report();
    let audit = format_audit(&client.audit().await?, &client.get_assets());
    print_line(&format!("\n{report}\n\n{}", audit.trim_end()))?;
    if arguments.keep_running {
        print_status("\nThe cluster keeps running. Ctrl-C stops it and deletes its data.");
        std::future::pending::<()>().await;
    }
    Ok(Exit::from_check(report.violations.is_empty()))
}

/// Fixes the node that the fault kills, and returns the endpoint of another one.
async fn choose_dashboard_endpoint<'a>(
    cluster: &'a Cluster,
    client: &Client,
    workload: &mut Workload,
) -> anyhow::Result<&'a str> {
    let target = &mut workload.faults[0].target;
    if let FaultTarget::LeaderOfShard(shard) = *target {
        *target = FaultTarget::Node(client.get_shard_status(shard).await?.leader);
    }
    Ok(&cluster.config.endpoints[usize::from(*target == FaultTarget::Node(0))])
}
