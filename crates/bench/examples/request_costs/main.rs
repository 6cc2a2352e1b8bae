//! Measures the nodes' CPU time for each kind of request alone, as a multiple of a bare hyper
//! server's under the same generator, and the latency of an unloaded cluster.

mod bare_server;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use bursa_bench::{
    Cluster, InteractiveBenchmark, LocalOptions, Options, run_prefill, run_unchecked_load,
    run_until_interrupted,
};
use bursa_workload::{HttpVersion, Report, Usage, Workload};
use clap::Parser;

use self::bare_server::BareServer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const READ_KINDS: [&str; 3] = ["balance", "status", "statement"];

/// Requests per second at which they rarely overlap.
const UNLOADED_RATE: u64 = 100;

#[derive(Parser)]
struct Arguments {
    /// The bursa executable that runs the nodes, of any version from 0.3.0
    #[arg(long, value_name = "FILE", required_unless_present_any = ["serve", "generator_only"])]
    node_executable: Option<PathBuf>,
    #[arg(long, value_name = "COUNT", default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// 1.1 or 2
    #[arg(long, value_name = "VERSION", default_value = "1.1")]
    http_version: HttpVersion,
    #[arg(long, value_name = "COUNT", default_value_t = 1024)]
    connection_count: u32,
    /// Requests per second
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
    /// The length of each measurement
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, value_name = "COUNT", default_value_t = 200_000)]
    account_count: u64,
    /// The default gives each account 30 statement lines
    #[arg(long, value_name = "COUNT", default_value_t = 3_000_000)]
    prefill_transfers: u64,
    /// Where to create the temporary data directory [default: the system's]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Only send the first --seconds of this workload to the bare server, and start no node
    #[arg(long, value_name = "WORKLOAD")]
    generator_only: Option<PathBuf>,
    /// Multiplies the rates of that workload
    #[arg(long, default_value_t = 1.0, requires = "generator_only")]
    scale: f64,
    #[arg(long, hide = true, value_name = "CA_FILE")]
    serve: Option<PathBuf>,
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    if let Some(ca_file) = &arguments.serve {
        return bare_server::serve(ca_file, arguments.nodes.into()).map(|()| ExitCode::SUCCESS);
    }
    let measurement = async {
        match &arguments.generator_only {
            Some(path) => arguments.measure_generator(path).await,
            None => arguments.measure_nodes().await,
        }
    };
    Ok(run_until_interrupted(true, measurement)?.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS))
}

impl Arguments {
    async fn measure_generator(&self, path: &Path) -> anyhow::Result<()> {
        let mut workload = self.parse_workload(&std::fs::read_to_string(path)?)?;
        let block_count = self.seconds * 1000 / u64::from(workload.block_interval_ms);
        workload.streams.iter_mut().for_each(|it| it.end_block = it.end_block.min(block_count));
        workload
            .read_streams
            .iter_mut()
            .for_each(|it| it.end_block = it.end_block.min(block_count));
        (workload.warmup_blocks, workload.faults) = Default::default();
        let usage = self.measure_bare_server(&workload).await?;
        println!(
            "{} requests: generator {:.1} µs each, bare server {:.1} µs each",
            usage.request_count,
            get_us_per_request(usage.generator_cpu_ms, &usage),
            get_us_per_request(usage.cpu_ms, &usage)
        );
        Ok(())
    }

    async fn measure_nodes(&self) -> anyhow::Result<()> {
        let balances = self.create_workload("balance", self.rate)?;
        let local = LocalOptions {
            node_count: self.nodes.into(),
            replica_count: Default::default(),
            tls: true,
            tuning: None,
            executable: self.node_executable.clone(),
            parent_directory: self.data_dir.clone().unwrap_or_else(std::env::temp_dir),
            log_directory: None,
        };
        let mut cluster = Cluster::start(balances.get_ledger_config(), &local).await?;
        let unix_ms = Some(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let options = Options { start_unix_ms: unix_ms, ..Options::default() };
        run_prefill(&cluster, &balances, &options).await?;
        cluster.restart_nodes().await?;
        let mut run_load = async |kind, rate| {
            let options = Options { prefilled_unix_ms: unix_ms, ..Options::default() };
            let workload = self.create_workload(kind, rate)?;
            let benchmark = InteractiveBenchmark::prepare(&mut cluster, &workload, options).await?;
            let report = benchmark.run().await?.into_report();
            ensure!(report.violations.is_empty(), "{kind}: {:?}", report.violations);
            Ok(report)
        };
        let unloaded_read = run_load("balance", UNLOADED_RATE).await?;
        let unloaded_credit = run_load("transfer", UNLOADED_RATE).await?;

        let mut table = format!(
            "{:<10}{:>9}{:>9}{:>10}{:>14}{:>10}{:>9}{:>9}\n",
            "", "node µs", "bare µs", "multiple", "generator µs", "answered", "p50 ms", "p99 ms"
        );
        // Reads come last, since statements may overload the nodes for a while.
        for kind in ["transfer"].into_iter().chain(READ_KINDS) {
            // It is repeated beside each kind, since the machine's speed may drift.
            let bare = self.measure_bare_server(&balances).await?;
            let bare_us = get_us_per_request(bare.cpu_ms, &bare);
            let report = run_load(kind, self.rate).await?;
            let (count, offered, [p50, p99]) = summarize_report(&report)?;
            let node_us = report.cpu_seconds * 1e6 / count as f64;
            table += &format!(
                "{kind:<10}{node_us:>9.1}{bare_us:>9.1}{:>10.2}{:>14.1}{:>9.1}%{p50:>9.2}{p99:>9.2}\n",
                node_us / bare_us,
                report.generator_cpu_us_per_request,
                100.0 * count as f64 / offered as f64
            );
        }
        println!(
            "\n{table}\nAt {UNLOADED_RATE} requests/s: p50 {:.2} ms for a balance and {:.2} ms for \
             a credit across shards. With the balances, the nodes used {:.2} cores.",
            summarize_report(&unloaded_read)?.2[0],
            summarize_report(&unloaded_credit)?.2[0],
            unloaded_read.cpu_seconds / self.seconds as f64
        );
        Ok(())
    }

    async fn measure_bare_server(&self, workload: &Workload) -> anyhow::Result<Usage> {
        let server = BareServer::start(self.nodes.into())?;
        let options = Options { scale: self.scale, ..Options::default() };
        run_unchecked_load(&server.config, workload, &options, || server.get_cpu_ms()).await
    }

    /// Returns a workload with only requests of `kind`, on uniform accounts.
    fn create_workload(&self, kind: &str, rate: u64) -> anyhow::Result<Workload> {
        let Self { account_count, prefill_transfers, .. } = self;
        let blocks = format!("start_block = 0\nend_block = {}", 2 * self.seconds);
        let is_read = READ_KINDS.contains(&kind);
        let mut text = format!(
            r#"seed = 1
            shard_count = 64
            account_count = {account_count}
            initial_balance = 100_000_000_000
            block_interval_ms = 500
            prefill_transfers = {prefill_transfers}
            [[stream]]
            name = "transfer"
            {blocks}
            transfers_per_block = {}
            source = {{ shards = "all" }}
            destination = {{ shards = "all" }}
            cross_shard_fraction = 1.0
            amount = {{ min = 1, max = 5_000 }}
            max_fee = {{ min = 0, max = 100 }}
            request_size = 1
            "#,
            if is_read { 0 } else { rate / 2 }
        );
        if is_read {
            text += &format!(
                r#"[[read_stream]]
                name = "read"
                kind = "{kind}"
                {blocks}
                reads_per_block = {}
                accounts = {{ shards = "all" }}"#,
                rate / 2
            );
        }
        self.parse_workload(&text)
    }

    fn parse_workload(&self, text: &str) -> anyhow::Result<Workload> {
        let (http_version, connection_count) =
            (Some(self.http_version), Some(self.connection_count));
        Ok(Workload { http_version, connection_count, ..Workload::parse(text)? })
    }
}

/// Returns the successful and the offered requests, and the p50 and p99 in milliseconds.
fn summarize_report(report: &Report) -> anyhow::Result<(u64, u64, [f64; 2])> {
    let reads = report.read_streams.get("read").map(|it| (it.answered, it.offered, it.latency_ms));
    let transfers =
        report.streams.get("transfer").map(|it| (it.credited, it.offered, it.latency_ms));
    let (count, offered, latency_ms) = reads.or(transfers).context("the report has no stream")?;
    Ok((count, offered, [latency_ms.p50, latency_ms.p99]))
}

fn get_us_per_request(cpu_ms: u64, usage: &Usage) -> f64 {
    cpu_ms as f64 * 1000.0 / usage.request_count as f64
}
