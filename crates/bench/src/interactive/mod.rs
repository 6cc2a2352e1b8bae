//! The phases of an interactive run: prefill, restart, load and check. They need only the HTTP API,
//! unless a stream has no `request_size`, so they can measure nodes of another version. With nodes of
//! this version, the prefill and the check move their bulk data through the binary protocol.

mod check;
mod connection;
mod endpoint;
mod exchange;
mod generator;
mod http1;
mod http2;
mod pool;
mod prefill;
mod readiness;
#[cfg(test)]
mod tests;
mod timer;
mod unchecked;
mod worker;

use std::cmp::Reverse;
use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bursa_client::Client;
use bursa_protocol::{LedgerConfig, ShardId};
use bursa_server::prefault_heap;
use bursa_workload::{
    FaultWindow, LatencyTally, Outcome, OutcomeLog, Plan, Promise, ReadLog, ReadPlan, ReadTallies,
    ShardLog, Source, Tally, Workload, format_count,
};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use self::check::{BlockLog, CheckInput, check_cluster, fetch_shards, wait_until_idle};
use self::endpoint::Endpoint;
use self::generator::{Generator, GeneratorOptions};
use self::pool::Pool;
use self::prefill::{PrefillClient, settle_prefill};
use self::readiness::Readiness;
pub use self::unchecked::run_unchecked_load;
use self::worker::WorkerLog;
use crate::benchmark::*;
use crate::clock::{Clock, get_unix_time};
use crate::faults::{FaultInjector, LeaderLookup};
use crate::http_client::HttpClient;
use crate::json::StatementView;
use crate::load::Sender;
use crate::progress::{print_duration, print_progress, print_status};
use crate::usage::UsageMeter;
use crate::{Cluster, Part, get_core_count, write_history_rows};

/// Leaves time to draw the arrivals, which takes about 3 ns for each.
const START_DELAY: Duration = Duration::from_secs(1);

pub struct InteractiveBenchmark<'a> {
    cluster: &'a mut Cluster,
    client: Arc<HttpClient>,
    /// Absent for nodes of another version.
    binary_client: Option<Client>,
    workload: Workload,
    options: Options,
    ledger: LedgerConfig,
    shards: Vec<ShardId>,
    history: Option<csv::Writer<File>>,
}

/// A load that has been planned for its start time.
struct Load {
    plan: Arc<Plan>,
    reads: Arc<ReadPlan>,
    clock: Clock,
    /// Indexed like the part's shards, and then by stream.
    sources: Vec<Vec<Arc<Mutex<Source>>>>,
    blocks: Vec<BlockLog>,
    /// Evidence that was found outside the checker.
    violations: Vec<(Promise, String)>,
}

/// Settles only the prefill of an existing cluster, with ids of the time `options.start_unix_ms`.
pub async fn run_prefill(
    cluster: &Cluster,
    workload: &Workload,
    options: &Options,
) -> anyhow::Result<()> {
    let unix_ms = options.start_unix_ms.context("a separate prefill needs a start time")?;
    let client = Arc::new(HttpClient::new(&cluster.config, None)?);
    let (_, shards) = fetch_ledger(&client, workload, options.part).await?;
    let client = PrefillClient { http: client, binary: cluster.try_connect().await };
    settle_prefill(&client, &Arc::new(Plan::for_prefill(workload, unix_ms)?), &shards).await
}

impl<'a> InteractiveBenchmark<'a> {
    /// Changes nothing. An error means bad input or an unusable cluster.
    pub async fn prepare(
        cluster: &'a mut Cluster,
        workload: &Workload,
        options: Options,
    ) -> anyhow::Result<Self> {
        ensure!(
            options.part == Part::WHOLE
                || workload.prefill_transfers == 0
                || options.prefilled_unix_ms.is_some(),
            "a part needs --prefilled-at, after a run of all parts with --prefill-only"
        );
        let history = options.create_history_writer()?;
        let client = Arc::new(HttpClient::new(&cluster.config, None)?);
        let node_count = cluster.config.endpoints.len();
        let readiness = Readiness::fetch(&client, node_count).await;
        let node =
            (0..node_count).find(|&node| readiness.is_ready(node)).context("no node is ready")?;
        let mut endpoints =
            Endpoint::create_all(&cluster.config, workload.http_version.unwrap_or_default())?;
        block_in_place(|| Pool::check_endpoint(endpoints.swap_remove(node)))?;

        let (ledger, shards) = fetch_ledger(&client, workload, options.part).await?;
        options.validate(workload, node_count, shards.iter().copied())?;
        if options.start_unix_ms.is_some() {
            options.get_start_unix_ms(START_DELAY)?;
        }
        let binary_client = if workload.streams.iter().any(|stream| stream.request_size.is_none()) {
            Some(
                cluster
                    .connect()
                    .await
                    .context("a stream without request_size needs the binary protocol")?,
            )
        } else {
            cluster.try_connect().await
        };
        let workload = workload.clone();
        Ok(Self { cluster, client, binary_client, workload, options, ledger, shards, history })
    }

    /// An error means that the cluster failed so badly that the run could not be checked.
    pub async fn run(mut self) -> anyhow::Result<Tally> {
        let prefill = self.fill_ledger().await?;
        if let Some(evidence) = wait_until_idle(&self.client, &self.shards, QUIET_PERIOD).await? {
            bail!("{evidence}; the check needs a cluster with no other clients");
        }
        let readiness =
            Arc::new(Readiness::fetch(&self.client, self.cluster.config.endpoints.len()).await);
        let mut generator = self.start_generator(&readiness).await?;
        let token_names = std::mem::take(&mut generator.token_names);
        let first_views = fetch_shards(&self.client, &self.shards).await?;
        let mut meter =
            UsageMeter::start(self.cluster, self.binary_client.clone(), self.options.part).await;
        let mut load = self.plan_load(prefill, first_views.iter().map(|view| view.height))?;

        // A connection that has presented a token waits in that token's queue, and a load balancer's does not.
        let probe_client = Arc::new(HttpClient::new(&self.cluster.config, None)?);
        let probes =
            readiness.spawn_probes(&probe_client, load.clock, self.workload.get_duration());
        let (windows, logs) = tokio::select! {
            result = self.run_load(&mut load, generator) => result?,
            never = meter.sample_nodes() => never,
        };
        drop(probes);
        let mut usage = meter.finish(self.cluster).await;
        usage.request_count = logs.iter().map(|log| log.response_count).sum();
        usage.missed_returns = readiness.count_missed_returns(&self.workload, &windows);
        let last_views = fetch_shards(&self.client, &self.shards).await?;
        let term_counts = last_views
            .iter()
            .zip(first_views)
            .map(|(it, first)| it.term.saturating_sub(first.term));
        usage.elections = term_counts.sum();

        let check_start = Instant::now();
        print_status("Checking every transfer and read against the shards' histories");
        self.wait_for_histories(&mut load).await?;
        let (mut tally, event_count) = self.check_load(load, windows, logs).await?;
        print_duration("The check", check_start);
        if self.binary_client.is_none() {
            let replica_count = self.workload.replica_count.unwrap_or_default().get();
            usage.stored_records =
                event_count * replica_count.min(self.cluster.config.endpoints.len()) as u64;
        }
        tally.usage = usage;
        for name in token_names.iter().filter(|_| self.cluster.nodes.is_none()) {
            if let Err(error) = self.client.revoke_token(name).await {
                print_status(format_args!("Cannot revoke the token {name}: {error:#}"));
            }
        }
        Ok(tally)
    }

    /// Returns the plan of the prefill, if there is one.
    async fn fill_ledger(&mut self) -> anyhow::Result<Option<Arc<Plan>>> {
        if self.workload.prefill_transfers == 0 {
            return Ok(None);
        }
        let unix_ms = self.options.prefilled_unix_ms.unwrap_or(get_unix_time().as_millis() as u64);
        let plan = Arc::new(Plan::for_prefill(&self.workload, unix_ms)?);
        if self.options.prefilled_unix_ms.is_none() {
            let client = PrefillClient {
                http: Arc::clone(&self.client),
                binary: self.binary_client.clone(),
            };
            settle_prefill(&client, &plan, &self.shards).await?;
            self.cluster.restart_nodes().await?;
        }
        Ok(Some(plan))
    }

    /// Opens the connections, and touches the memory of the logs.
    async fn start_generator(&self, readiness: &Arc<Readiness>) -> anyhow::Result<Generator> {
        let plan = Arc::new(self.options.create_plan(&self.workload, 0)?);
        let reads = ReadPlan::new(Arc::clone(&plan), None, &self.shards)?;
        let (transfer_count, read_count) = self.count_operations(&plan, &reads);
        prefault_heap(
            transfer_count * (OutcomeLog::SLOT_BYTES + size_of::<Outcome>()) as u64
                + read_count * ReadLog::RECORD_BYTES as u64
                + BUFFER_BYTES.min((transfer_count + read_count) * 32),
            u64::MAX,
            get_core_count(),
        )?;
        // Beside local nodes, further threads would only wait for a core.
        let eighths_of_cores = if self.cluster.nodes.is_some() { 3 } else { 8 };
        let options = GeneratorOptions {
            config: &self.cluster.config,
            part: self.options.part,
            shards: &self.shards,
            thread_count_max: (get_core_count() * eighths_of_cores).div_ceil(8),
        };
        Generator::start(&self.client, readiness, (&plan, &reads), options).await
    }

    fn count_operations(&self, plan: &Plan, reads: &ReadPlan) -> (u64, u64) {
        let transfer_count = self.shards.iter().map(|&it| plan.get_transfer_count(it)).sum();
        (transfer_count, reads.get_feeds().iter().map(|feed| feed.expected_count).sum())
    }

    fn plan_load(
        &self,
        prefill: Option<Arc<Plan>>,
        heights: impl Iterator<Item = u64>,
    ) -> anyhow::Result<Load> {
        let start_unix_ms = self.options.get_start_unix_ms(START_DELAY)?;
        let clock = Clock::new(start_unix_ms);
        let plan = Arc::new(self.options.create_plan(&self.workload, start_unix_ms)?);
        let reads = Arc::new(ReadPlan::new(Arc::clone(&plan), prefill, &self.shards)?);
        let sources = create_sources(&plan, &self.shards);
        let create_log =
            |(&shard, first_height)| BlockLog { shard, first_height, blocks: Vec::new() };
        let blocks = self.shards.iter().zip(heights).map(create_log).collect();
        Ok(Load { plan, reads, clock, sources, blocks, violations: Vec::new() })
    }

    async fn run_load(
        &mut self,
        load: &mut Load,
        generator: Generator,
    ) -> anyhow::Result<(Vec<FaultWindow>, Vec<WorkerLog>)> {
        let (workload, client, clock) = (&self.workload, &self.client, load.clock);
        let (transfer_count, read_count) = self.count_operations(&load.plan, &load.reads);
        print_status(format_args!(
            "Sending {} transfers and {} reads over {} s",
            format_count(transfer_count),
            format_count(read_count),
            workload.get_duration().as_secs_f64()
        ));
        let workers = generator.run(
            workload,
            &load.reads,
            &load.sources,
            (clock, self.options.drain_timeout),
        );
        let mut senders = self.spawn_binary_senders(load);
        let await_senders = async {
            while let Some(result) = senders.join_next().await {
                load.violations.extend(result??.map(|evidence| (Promise::P1, evidence)));
            }
            Ok(())
        };
        let lookup = LeaderLookup::Http(Arc::clone(client));
        let injector = FaultInjector::new(lookup, clock, workload, self.cluster);
        let collect_all_blocks = async {
            loop {
                sleep(workload.get_block_time(COLLECTION_INTERVAL_BLOCKS)).await;
                // A shard that is down now is read in the next round.
                join_all(load.blocks.iter_mut().map(|log| log.collect_blocks(client))).await;
            }
        };
        let sources = load.sources.concat();
        tokio::select! {
            result = async { tokio::try_join!(injector.run(), workers, await_senders) } => {
                result.map(|(windows, logs, ())| (windows, logs))
            }
            never = print_progress(&sources, clock, workload.get_duration()) => never,
            never = collect_all_blocks => never,
        }
    }

    fn spawn_binary_senders(&self, load: &Load) -> Senders {
        let Some(client) = &self.binary_client else { return Senders::new() };
        let client =
            client.with_flow_policy(self.options.flow_policy).with_overload_timeout(Duration::ZERO);
        let sources = load.sources.iter().flat_map(|it| it.iter().zip(&self.workload.streams));
        let sources: Vec<_> = sources.filter(|(_, stream)| stream.request_size.is_none()).collect();
        let create_task = |&(source, _): &(&Arc<_>, _)| {
            let sender = Sender {
                client: client.clone(),
                clock: load.clock,
                source: Arc::clone(source),
                send_interval: self.options.send_interval,
                in_flight_count_max: IN_FLIGHT_COUNT_MAX as usize / sources.len(),
            };
            sender.run(self.workload.get_duration() + self.options.drain_timeout)
        };
        sources.iter().map(create_task).collect()
    }

    /// Waits until the histories of this part's shards are complete.
    async fn wait_for_histories(&self, load: &mut Load) -> anyhow::Result<()> {
        let mut is_drained = load.sources.iter().flatten().all(|source| source.lock().is_done());
        if self.options.part != Part::WHOLE {
            // Parts cannot signal each other, so each assumes that the others used all their time.
            load.clock.sleep_until(self.workload.get_duration() + self.options.drain_timeout).await;
            is_drained = false;
        }
        let quiet_period = if is_drained { QUIET_PERIOD } else { QUIET_PERIOD_AFTER_DEADLINE };
        let evidence = wait_until_idle(&self.client, &self.shards, quiet_period).await?;
        load.violations.extend(evidence.map(|evidence| (Promise::P4, evidence)));
        Ok(())
    }

    /// Also returns the number of events in the histories.
    async fn check_load(
        &mut self,
        load: Load,
        windows: Vec<FaultWindow>,
        mut worker_logs: Vec<WorkerLog>,
    ) -> anyhow::Result<(Tally, u64)> {
        let Load { plan, reads, sources, mut blocks, mut violations, .. } = load;
        let mut inputs = Vec::new();
        for (&shard, sources) in self.shards.iter().zip(sources) {
            let take_source =
                |it| Arc::<Mutex<_>>::into_inner(it).expect("the load has ended").into_inner();
            let source = Source::merge_streams(sources.into_iter().map(take_source).collect());
            if let Some(writer) = &mut self.history {
                write_history_rows(writer, &self.workload, &source)
                    .context("cannot write the history")?;
                // Lets a signal interrupt a long export.
                tokio::task::yield_now().await;
            }
            let mut read_log = ReadLog::default();
            let parts = worker_logs.iter_mut().filter_map(|log| log.reads.get_mut(shard as usize));
            parts.for_each(|part| read_log.append(std::mem::take(part)));
            inputs.push((shard, source, read_log));
        }
        let mut latencies = LatencyTally::default();
        worker_logs.iter().for_each(|log| latencies.merge(&log.latencies));
        let contradictions = worker_logs.into_iter().flat_map(|log| log.contradictions);
        violations.extend(contradictions.map(|evidence| (Promise::P1, evidence)));
        let (logs, offers): (_, Vec<_>) = block_in_place(|| {
            let create_log = |(shard, source, log)| (shard, ShardLog::new(&reads, source, log));
            let count_offers = |feed| ReadTallies::count_offers(&reads, feed, &windows);
            let feeds = (0..reads.get_feeds().len()).into_par_iter();
            (inputs.into_par_iter().map(create_log).collect(), feeds.map(count_offers).collect())
        });

        let limit = get_handover_limit(self.cluster, &plan, &windows);
        let client = Arc::clone(&self.client);
        let binary_client = self.binary_client.as_ref().map(|it| it.with_timeout(READ_TIMEOUT));
        let input = Arc::new(CheckInput {
            client,
            binary_client,
            ledger: self.ledger,
            plan: reads,
            logs,
            windows,
        });
        // The longest checks start first.
        blocks.sort_by_key(|log| Reverse(plan.get_transfer_count(log.shard)));
        let check_shard = async |log: BlockLog| {
            let (shard, task) = (log.shard, tokio::spawn(Arc::clone(&input).check_shard(log)));
            task.await?.with_context(|| format!("cannot check shard {shard}"))
        };
        let verdicts = stream::iter(blocks).map(&check_shard).buffer_unordered(get_core_count());
        let verdicts: Vec<_> = verdicts.try_collect().await?;
        let event_count = verdicts.iter().map(|verdict| verdict.event_count).sum();
        let mut read_tallies = ReadTallies::default();
        offers
            .iter()
            .chain(verdicts.iter().map(|it| &it.reads))
            .for_each(|it| read_tallies.merge(it));
        let checks = verdicts.into_iter().map(|it| (it.check, it.transfers)).collect();
        let mut tally = Tally::new(&plan, limit.as_ref(), checks);
        (tally.reads, tally.latencies) = (read_tallies, latencies);

        if let Some(nodes) = &mut self.cluster.nodes {
            nodes.check_nodes()?;
        }
        if self.options.part.owns(0) {
            violations.extend(check_cluster(&self.client).await?);
        }
        violations.iter().for_each(|(promise, evidence)| tally.add_violation(*promise, evidence));
        Ok((tally, event_count))
    }
}

/// The result is indexed like `shards`, and then by stream.
fn create_sources(plan: &Arc<Plan>, shards: &[ShardId]) -> Vec<Vec<Arc<Mutex<Source>>>> {
    let create_streams = |&shard: &ShardId| {
        Source::create_streams(plan, shard).into_iter().map(|it| Arc::new(Mutex::new(it))).collect()
    };
    block_in_place(|| shards.par_iter().map(create_streams).collect())
}

/// Returns the cluster's configuration and the shards of `part`, if the cluster fits `workload`. The
/// checker replays the history from genesis, so the accounts must be exactly the workload's.
async fn fetch_ledger(
    client: &HttpClient,
    workload: &Workload,
    part: Part,
) -> anyhow::Result<(LedgerConfig, Vec<ShardId>)> {
    let view = client.fetch_cluster().await?;
    let ledger = LedgerConfig {
        shard_count: view.shard_count,
        block_interval_ms: view.block_interval_ms,
        receipt_quota: view.receipt_quota,
        fee_ceiling: view.fee_ceiling.0,
        ..workload.get_ledger_config()
    };
    check_compatibility(ledger, &view.placement, workload)?;
    let shards = fetch_shards(client, &Vec::from_iter(0..ledger.shard_count)).await?;
    let (expected, actual) =
        (ledger.account_count, shards.iter().map(|it| it.account_count).sum::<u64>());
    ensure!(
        expected == actual,
        "account_count is {expected} in the workload, but {actual} in the cluster"
    );
    let statement: StatementView = client.fetch_json("/v1/accounts/0/statement?limit=1").await?;
    let (expected, actual) = (ledger.initial_balance, statement.opening_balance.0);
    ensure!(
        expected == actual,
        "initial_balance is {expected} in the workload, but {actual} in the cluster"
    );
    Ok((ledger, part.get_shards(&view.placement)))
}
