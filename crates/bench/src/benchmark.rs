//! The phases of a run: baseline, load, settlement and check.

use std::cmp::Reverse;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bursa_client::{Client, FlowPolicy};
use bursa_protocol::{BlockSummary, LedgerConfig, NodeId, ShardId};
use bursa_server::prefault_heap;
use bursa_workload::{
    Baseline, FaultWindow, HandoverLimit, OperationLog, Outcome, OutcomeLog, Plan, PlanOptions,
    Promise, Source, SourceTally, Tally, Workload, format_count,
};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_blocking};

use crate::check::{check_shard, collect_blocks, fetch_baseline, wait_until_idle};
use crate::clock::{Clock, get_unix_time};
use crate::faults::{FaultInjector, LeaderLookup, validate_targets};
use crate::http_client::HttpClient;
use crate::http_load::{CONNECTION_COUNT_MAX, HttpSender, get_connection_count};
use crate::load::Sender;
use crate::progress::{print_progress, print_status};
use crate::usage::{UsageMeter, find_replica_failures};
use crate::{Cluster, Part, get_core_count, write_history_rows};

/// The most transfers that one process logs, at 4 bytes each and 24 more if they are settled.
const TRANSFER_COUNT_MAX: u64 = 1 << 31;

/// Memory is touched in advance for at most this many settled transfers. A run that offers more
/// probably sheds them.
const PREFAULTED_OUTCOMES_MAX: u64 = 1 << 28;

/// With `FlowPolicy::Unlimited`, what one shard may have open. More would only queue for the socket.
const UNLIMITED_IN_FLIGHT_COUNT_MAX: u64 = 1 << 21;

/// Shared by the shards in proportion to their load, at about 120 bytes each.
pub const IN_FLIGHT_COUNT_MAX: u64 = 1 << 25;

/// A shard gets a sending task for this many transfers per second, on average over the run.
const LANE_RATE_MAX: f64 = 500_000.0;

/// Touched in advance for requests and responses, since page faults would delay the first ones.
pub const BUFFER_BYTES: u64 = 256 << 20;

/// Without `start_unix_ms`, the time from the end of the preparation to the first transfer.
const START_DELAY: Duration = Duration::from_millis(200);
const START_DELAY_MAX: Duration = Duration::from_secs(24 * 60 * 60);

/// A part whose clock is ahead must not send a receipt into another part's baseline.
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(1);

/// Shards retain a limited number of block summaries, so they are collected this often.
pub const COLLECTION_INTERVAL_BLOCKS: u64 = 1024;

/// A shard counts as idle after this long without an event. An abandoned request may sit in a
/// queue for a while, so the period is longer if there may be one.
pub const QUIET_PERIOD: Duration = Duration::from_millis(100);
pub const QUIET_PERIOD_AFTER_DEADLINE: Duration = Duration::from_secs(5);

/// The latest arrival of a receipt after its debit, and after the end of a fault.
const HANDOVER_MS_MAX: u64 = 2000;
const FAULT_RECOVERY_MS_MAX: u64 = 10_000;

/// Reads outside the load are not measured, so they may wait for a slow or recovering cluster.
pub const READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Options {
    pub scale: f64,
    pub random_ids: bool,
    pub part: Part,
    /// Absent to start as soon as the baseline is read.
    pub start_unix_ms: Option<u64>,
    pub send_interval: Duration,
    /// Present to send the load through HTTP and JSON, in batches of this length.
    pub http_batch_length: Option<usize>,
    /// Present to abandon an HTTP request after this long, and to resend everything at once.
    pub http_timeout: Option<Duration>,
    pub flow_policy: FlowPolicy,
    /// How long after the last block open transfers are still resent and awaited.
    pub drain_timeout: Duration,
    pub history_file: Option<PathBuf>,
    /// Present if an earlier run has settled the prefill, with ids of this time.
    pub prefilled_unix_ms: Option<u64>,
}

pub struct Benchmark<'a> {
    cluster: &'a mut Cluster,
    client: Client,
    reader: Client,
    http_client: Option<Arc<HttpClient>>,
    options: Options,
    plan: Arc<Plan>,
    clock: Clock,
    shards: Vec<ShardRun>,
    history: Option<csv::Writer<File>>,
    /// Evidence that was found outside the checker.
    violations: Vec<(Promise, String)>,
}

/// Each task returns the first response that contradicted its request.
pub type Senders = JoinSet<anyhow::Result<Option<String>>>;

struct ShardRun {
    shard: ShardId,
    baseline: Baseline,
    first_term: u64,
    lanes: Vec<Arc<Mutex<Source>>>,
    blocks: Vec<BlockSummary>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            scale: 1.0,
            random_ids: false,
            part: Part::WHOLE,
            start_unix_ms: None,
            send_interval: Duration::from_millis(2),
            http_batch_length: None,
            http_timeout: None,
            flow_policy: FlowPolicy::default(),
            drain_timeout: Duration::from_secs(20),
            history_file: None,
            prefilled_unix_ms: None,
        }
    }
}

impl Options {
    /// Checks everything that does not need a running cluster, for a part that owns `shards`.
    pub fn validate(
        &self,
        workload: &Workload,
        node_count: usize,
        shards: impl Iterator<Item = ShardId>,
    ) -> anyhow::Result<()> {
        validate_targets(&workload.faults, node_count)?;
        ensure!(
            self.http_batch_length.is_none() || !workload.is_interactive(),
            "--http is not for a workload with request_size, reads or a prefill"
        );
        let plan = self.create_plan(workload, 0)?;
        let transfer_count: u64 = shards.map(|shard| plan.get_transfer_count(shard)).sum();
        ensure!(
            transfer_count <= TRANSFER_COUNT_MAX,
            "scale {} gives {transfer_count} transfers, but one part can log {TRANSFER_COUNT_MAX}",
            self.scale
        );
        Ok(())
    }

    pub(crate) fn create_plan(
        &self,
        workload: &Workload,
        start_unix_ms: u64,
    ) -> anyhow::Result<Plan> {
        let Self { scale, random_ids, .. } = *self;
        Ok(Plan::new(workload, PlanOptions { scale, start_unix_ms, random_ids })?)
    }

    pub(crate) fn create_history_writer(&self) -> anyhow::Result<Option<csv::Writer<File>>> {
        let create_writer = |path: &PathBuf| {
            csv::Writer::from_path(path)
                .with_context(|| format!("cannot create {}", path.display()))
        };
        self.history_file.as_ref().map(create_writer).transpose()
    }

    /// Without `start_unix_ms`, the load starts after `delay`.
    pub(crate) fn get_start_unix_ms(&self, delay: Duration) -> anyhow::Result<u64> {
        let now = get_unix_time();
        let Some(start) = self.start_unix_ms.map(Duration::from_millis) else {
            return Ok((now + delay).as_millis() as u64);
        };
        ensure!(
            (now + CLOCK_SKEW_MAX..now + START_DELAY_MAX).contains(&start),
            "the start time is {}, but must be from {CLOCK_SKEW_MAX:?} to 24 hours after the \
             baseline was read, at {}",
            start.as_millis(),
            now.as_millis()
        );
        Ok(start.as_millis() as u64)
    }
}

impl<'a> Benchmark<'a> {
    /// Reads the baseline, and changes nothing. An error means bad input or an unusable cluster.
    pub async fn prepare(
        cluster: &'a mut Cluster,
        workload: &Workload,
        options: Options,
    ) -> anyhow::Result<Self> {
        let client = cluster.connect().await?;
        let map = client.get_map();
        check_compatibility(map.get_current_config(), &map.placement, workload)?;
        let shards = options.part.get_shards(&map.placement);
        options.validate(workload, map.nodes.len(), shards.iter().copied())?;
        let history = options.create_history_writer()?;

        let reader = client.with_timeout(READ_TIMEOUT);
        if let Some(status) = wait_until_idle(&reader, &shards, QUIET_PERIOD).await? {
            bail!(
                "shard {} is busy; the check needs a cluster with no other clients",
                status.shard
            );
        }
        let baselines = try_join_all(shards.iter().map(|&it| fetch_baseline(&reader, it))).await?;
        let sizing_plan = options.create_plan(workload, 0)?;
        let transfer_count: u64 = shards.iter().map(|&it| sizing_plan.get_transfer_count(it)).sum();
        prefault_heap(
            transfer_count * OutcomeLog::SLOT_BYTES as u64
                + transfer_count.min(PREFAULTED_OUTCOMES_MAX) * size_of::<Outcome>() as u64
                + BUFFER_BYTES.min(transfer_count * 32),
            u64::MAX,
            get_core_count(),
        )?;
        let mut http_client = None;
        if let Some(batch_length) = options.http_batch_length {
            let rate = transfer_count as f64 / workload.get_duration().as_secs_f64();
            let client = http_client
                .insert(Arc::new(HttpClient::new(&cluster.config, options.http_timeout)?));
            client.open_connections(get_connection_count(rate, batch_length)).await;
        }
        let start_unix_ms = options.get_start_unix_ms(START_DELAY)?;
        let clock = Clock::new(start_unix_ms);
        let plan = Arc::new(options.create_plan(workload, start_unix_ms)?);
        let create_run = |(shard, (baseline, first_term))| {
            // An HTTP batch mixes all shards, so each of its tasks needs a lane of every shard.
            let shared_count = http_client.as_ref().map(|_| transfer_count);
            let count = shared_count.unwrap_or_else(|| plan.get_transfer_count(shard));
            let rate = count as f64 / workload.get_duration().as_secs_f64();
            let lane_count = ((rate / LANE_RATE_MAX).ceil() as usize).min(get_core_count());
            let mut lanes = Source::create_lanes(&plan, shard, lane_count);
            lanes.iter_mut().for_each(|it| it.set_resends_at_once(options.http_timeout.is_some()));
            let lanes = lanes.into_iter().map(|source| Arc::new(Mutex::new(source))).collect();
            ShardRun { shard, baseline, first_term, lanes, blocks: Vec::new() }
        };
        let shards = shards.into_iter().zip(baselines).map(create_run).collect();
        Ok(Self {
            cluster,
            client,
            reader,
            http_client,
            options,
            plan,
            clock,
            shards,
            history,
            violations: Vec::new(),
        })
    }

    /// An error means that the cluster failed so badly that the run could not be checked.
    pub async fn run(mut self) -> anyhow::Result<Tally> {
        print_status(format_args!(
            "Sending {} transfers over {} s",
            format_count(self.count_transfers()),
            self.plan.get_workload().get_duration().as_secs_f64()
        ));
        let mut meter =
            UsageMeter::start(self.cluster, Some(self.client.clone()), self.options.part).await;
        let windows = tokio::select! {
            windows = self.run_load() => windows?,
            never = meter.sample_nodes() => never,
        };
        let mut usage = meter.finish(self.cluster).await;
        usage.elections = self.count_elections().await?;

        print_status("Checking every transfer against the shards' histories");
        self.wait_for_histories().await?;
        let mut tally = self.check_shards(&windows).await?;
        tally.usage = usage;
        self.check_cluster().await?;
        for (promise, evidence) in &self.violations {
            tally.add_violation(*promise, evidence);
        }
        Ok(tally)
    }

    async fn run_load(&mut self) -> anyhow::Result<Vec<FaultWindow>> {
        let mut senders = match self.http_client.as_ref().zip(self.options.http_batch_length) {
            Some((client, batch_length)) => self.spawn_http_senders(client, batch_length),
            None => self.spawn_senders(),
        };
        let await_senders = async {
            while let Some(result) = senders.join_next().await {
                self.violations.extend(result??.map(|evidence| (Promise::P1, evidence)));
            }
            Ok(())
        };
        let (workload, client) = (self.plan.get_workload(), &self.client);
        let injector = FaultInjector::new(
            LeaderLookup::Binary(client.clone()),
            self.clock,
            workload,
            self.cluster,
        );
        let sources: Vec<_> = self.shards.iter().flat_map(|run| run.lanes.clone()).collect();
        let collect_all_blocks = async {
            loop {
                tokio::time::sleep(workload.get_block_time(COLLECTION_INTERVAL_BLOCKS)).await;
                // A shard that is down now is read in the next round.
                join_all(self.shards.iter_mut().map(|run| {
                    collect_blocks(client, run.shard, run.baseline.height, &mut run.blocks)
                }))
                .await;
            }
        };
        tokio::select! {
            result = async { tokio::try_join!(injector.run(), await_senders) } => Ok(result?.0),
            never = print_progress(&sources, self.clock, workload.get_duration()) => never,
            never = collect_all_blocks => never,
        }
    }

    fn spawn_senders(&self) -> Senders {
        let total_count = self.count_transfers().max(1);
        let policy = self.options.flow_policy;
        let client = self.client.with_flow_policy(policy);
        let client = client.with_overload_timeout(Duration::ZERO);
        let create_task = |(run, source): (&ShardRun, _)| {
            let transfer_count = self.plan.get_transfer_count(run.shard);
            let mut share = (IN_FLIGHT_COUNT_MAX * transfer_count).div_ceil(total_count);
            if policy == FlowPolicy::Unlimited {
                share = share.min(UNLIMITED_IN_FLIGHT_COUNT_MAX);
            }
            let sender = Sender {
                client: client.clone(),
                clock: self.clock,
                source: Arc::clone(source),
                send_interval: self.options.send_interval,
                in_flight_count_max: share.div_ceil(run.lanes.len() as u64) as usize,
            };
            sender.run(self.get_deadline())
        };
        let lanes = self.shards.iter().flat_map(|run| run.lanes.iter().map(move |it| (run, it)));
        lanes.map(create_task).collect()
    }

    fn spawn_http_senders(&self, client: &Arc<HttpClient>, batch_length: usize) -> Senders {
        let lane_count = self.shards.first().map_or(0, |run| run.lanes.len());
        let duration = self.plan.get_workload().get_duration();
        let rate = self.count_transfers() as f64 / duration.as_secs_f64();
        let connection_count = match self.options.http_timeout {
            // Such clients do not wait for a free connection.
            Some(_) => CONNECTION_COUNT_MAX,
            None => get_connection_count(rate, batch_length),
        };
        let create_task = |lane: usize| {
            let sender = HttpSender {
                client: Arc::clone(client),
                clock: self.clock,
                sources: self.shards.iter().map(|run| Arc::clone(&run.lanes[lane])).collect(),
                batch_length,
                rate: rate / lane_count as f64,
                request_count_max: connection_count.div_ceil(lane_count),
            };
            sender.run(self.get_deadline())
        };
        (0..lane_count).map(create_task).collect()
    }

    fn count_transfers(&self) -> u64 {
        self.shards.iter().map(|run| self.plan.get_transfer_count(run.shard)).sum()
    }

    /// Returns the time after which no part sends anything.
    fn get_deadline(&self) -> Duration {
        self.plan.get_workload().get_duration() + self.options.drain_timeout
    }

    async fn count_elections(&self) -> anyhow::Result<u64> {
        let counts = self.shards.iter().map(async |run| {
            let status = self.reader.get_shard_status(run.shard).await?;
            anyhow::Ok(status.term.saturating_sub(run.first_term))
        });
        Ok(try_join_all(counts).await?.into_iter().sum())
    }

    /// Waits until the histories of this part's shards are complete.
    async fn wait_for_histories(&mut self) -> anyhow::Result<()> {
        let mut is_drained =
            self.shards.iter().flat_map(|run| &run.lanes).all(|source| source.lock().is_done());
        if self.options.part != Part::WHOLE {
            // Parts cannot signal each other, so each assumes that the others used all their time.
            self.clock.sleep_until(self.get_deadline()).await;
            is_drained = false;
        }
        let quiet_period = if is_drained { QUIET_PERIOD } else { QUIET_PERIOD_AFTER_DEADLINE };
        let shards: Vec<_> = self.shards.iter().map(|run| run.shard).collect();
        if let Some(status) = wait_until_idle(&self.reader, &shards, quiet_period).await? {
            let evidence = format!("shard {} does not settle: {:?}", status.shard, status.summary);
            self.violations.push((Promise::P4, evidence));
        }
        Ok(())
    }

    async fn check_shards(&mut self, windows: &[FaultWindow]) -> anyhow::Result<Tally> {
        let merge_lanes = |mut run: ShardRun| {
            let take_source = |lane: Arc<Mutex<_>>| {
                Arc::into_inner(lane).expect("the sender has ended").into_inner()
            };
            (Arc::new(Source::merge_lanes(run.lanes.drain(..).map(take_source).collect())), run)
        };
        let mut shards: Vec<_> = self.shards.drain(..).map(merge_lanes).collect();
        if let Some(writer) = &mut self.history {
            for (source, _) in &shards {
                write_history_rows(writer, self.plan.get_workload(), source)
                    .context("cannot write the history")?;
                // Lets a signal interrupt a long export.
                tokio::task::yield_now().await;
            }
        }
        // The longest checks start first.
        shards.sort_by_key(|(_, run)| Reverse(self.plan.get_transfer_count(run.shard)));
        let operations = Arc::new(OperationLog::new(self.reader.get_map().get_current_config()));
        let spawn_check = |(source, run): (Arc<Source>, ShardRun)| {
            let (client, operations) = (self.reader.clone(), Arc::clone(&operations));
            let windows = windows.to_vec();
            tokio::spawn(async move {
                let tallied_source = Arc::clone(&source);
                let tally = spawn_blocking(move || SourceTally::new(&tallied_source, &windows));
                let check = check_shard(&client, &source, &operations, run.baseline, run.blocks)
                    .await
                    .with_context(|| format!("cannot check shard {}", run.shard))?;
                anyhow::Ok((check, tally.await?))
            })
        };
        let checks = stream::iter(shards).map(spawn_check).buffer_unordered(get_core_count());
        let checks = checks.map(|result| result?).try_collect().await?;
        Ok(Tally::new(
            &self.plan,
            get_handover_limit(self.cluster, &self.plan, windows).as_ref(),
            checks,
        ))
    }

    /// Checks the nodes and the cluster's own audit.
    async fn check_cluster(&mut self) -> anyhow::Result<()> {
        if let Some(nodes) = &mut self.cluster.nodes {
            nodes.check_nodes()?;
        }
        let failures = find_replica_failures(&self.client, self.options.part).await;
        self.violations.extend(failures.into_iter().map(|evidence| (Promise::P1, evidence)));
        if !self.options.part.owns(0) {
            return Ok(());
        }
        let audit = self.reader.audit().await?;
        if !audit.is_ok() {
            self.violations.push((Promise::P3, format!("the audit fails: {audit:?}")));
        }
        Ok(())
    }
}

/// Absent for an existing cluster, whose clocks and faults are unknown.
pub fn get_handover_limit(
    cluster: &Cluster,
    plan: &Plan,
    windows: &[FaultWindow],
) -> Option<HandoverLimit> {
    let get_outage = |window: &FaultWindow| {
        let start_ms = plan.get_options().start_unix_ms + window.start.as_millis() as u64;
        let duration = plan.get_workload().get_block_time(window.fault.duration_blocks);
        start_ms..start_ms + duration.as_millis() as u64 + FAULT_RECOVERY_MS_MAX
    };
    let outages = windows.iter().map(get_outage).collect();
    let block_interval_ms = Some(plan.get_workload().block_interval_ms.into());
    let limit = HandoverLimit { duration_ms: HANDOVER_MS_MAX, outages, block_interval_ms };
    cluster.nodes.as_ref().map(|_| limit)
}

pub fn check_compatibility(
    ledger: LedgerConfig,
    placement: &[Vec<NodeId>],
    workload: &Workload,
) -> anyhow::Result<()> {
    let replica_count = placement.iter().map(Vec::len).min().unwrap_or_default() as u64;
    let fields = [
        (
            "replica_count",
            workload.replica_count.map_or(replica_count, |it| it.get() as u64),
            replica_count,
        ),
        ("shard_count", workload.shard_count.into(), ledger.shard_count.into()),
        ("block_interval_ms", workload.block_interval_ms.into(), ledger.block_interval_ms.into()),
        // The cluster may have more accounts than the workload uses.
        ("account_count", workload.account_count, ledger.account_count.min(workload.account_count)),
        (
            "receipt_quota",
            workload.receipt_quota.unwrap_or(ledger.receipt_quota),
            ledger.receipt_quota,
        ),
    ];
    for (field, expected, actual) in fields {
        ensure!(
            expected == actual,
            "{field} is {expected} in the workload, but {actual} in the cluster"
        );
    }
    Ok(())
}
