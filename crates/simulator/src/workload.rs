//! Workload mode: the load, faults and report of `bursa bench`, on a simulated cluster.

mod report;
mod sender;

use std::sync::Arc;
use std::time::Duration;

use bursa_client_core::{AttemptEnd, Contradiction, FlowPolicy, TicketId};
use bursa_ledger::LeaderOptions;
use bursa_protocol::{
    BlockSummary, LedgerOperation, NodeId, Operation, ReplicaCount, Response, Role, ShardId,
    UnknownReason, Wait,
};
use bursa_replica::Routing;
use bursa_workload::{
    Fault, FaultAction, FaultTarget, FaultWindow, Plan, PlanOptions, Source, Workload,
    WorkloadError,
};

pub use self::report::{NetworkReport, WorkloadReport};
use self::sender::{Sender, TransferRequest};
use crate::client::{Client, RESEND_DELAY};
use crate::cluster::{Cluster, ClusterOptions, CostModel, START_UNIX_MS, Step, Stop};
use crate::harness::create_transfer_operation;
use crate::policy::Policy;
use crate::queue::EventQueue;

pub const NODE_COUNT_MAX: u32 = 2048;
pub const FEEDBACK_LAG_BLOCKS_MAX: u32 = 60;

/// The time before the load, in which the shards elect their leaders.
const WARM_UP: Duration = Duration::from_secs(2);

/// How long after the load clients wait for their answers, and how long credits may then stall.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);

/// Clients batch for this long per 64 shards, which bounds the rate of simulated requests.
const SEND_INTERVAL: Duration = Duration::from_millis(2);

/// Every transfer stays in memory, with its outcome and on three simulated disks.
const TRANSFER_COUNT_MAX: u64 = 50_000_000;

/// Block summaries are collected this often, since a shard retains a limited number.
const BLOCKS_PER_COLLECTION: u32 = 100;

#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    pub node_count: u32,
    /// Multiplies every stream's rate.
    pub scale: f64,
    /// Draws the timing of the network and the disks. The workload's own seed draws the load.
    pub seed: u64,
    pub policy: Policy,
    /// Added to the round trip between shards, half in each direction. Unless the workload sets
    /// `round_trip_limit_blocks`, that limit is raised to match.
    pub feedback_lag_blocks: u32,
    pub seal_only: bool,
    pub routing: Routing,
    /// The time between log entries. `None` lets the nodes adapt it; a longer one runs faster.
    pub entry_interval: Option<Duration>,
    pub costs: CostModel,
    pub flow_policy: FlowPolicy,
    pub has_admission_control: bool,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        Self {
            node_count: 6,
            scale: 1.0,
            seed: 0,
            policy: Policy::default(),
            feedback_lag_blocks: 0,
            seal_only: false,
            routing: Routing::Automatic,
            entry_interval: None,
            costs: CostModel::default(),
            flow_policy: FlowPolicy::default(),
            has_admission_control: true,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    #[error(transparent)]
    Workload(#[from] WorkloadError),
    #[error("{field} is {value}, but must be from {min} to {max}")]
    OutOfRange { field: &'static str, value: u32, min: u32, max: u32 },
    #[error(
        "transfers_per_block and the scale give {0} transfers, but a simulation holds at most {TRANSFER_COUNT_MAX}"
    )]
    TooManyTransfers(u64),
    #[error("replica_count is 5, but the cluster has only {0} nodes")]
    TooFewNodes(u32),
    #[error("a simulation does not support {0}; use `bursa bench`")]
    Unsupported(&'static str),
    #[error("node {0} exited: {1}")]
    NodeExited(NodeId, String),
    #[error("a response breaks the protocol: {0}")]
    Protocol(String),
    #[error("shard {0} has no leader at the end of the run")]
    NoLeader(ShardId),
    #[error("cannot read the history: {0}")]
    Storage(#[from] bursa_storage::StorageError),
}

struct WorkloadRun {
    cluster: Cluster,
    client: Client<Call>,
    plan: Arc<Plan>,
    /// Indexed by shard, as are the next two.
    senders: Vec<Sender>,
    next_sends: Vec<Duration>,
    blocks: Vec<Vec<BlockSummary>>,
    timers: EventQueue<Timer>,
    fault_windows: Vec<FaultWindow>,
    send_interval: Duration,
    /// One way, between shards.
    lag: Duration,
    is_load_stopped: bool,
    /// The shards whose block summaries are being collected.
    collection_count: usize,
}

#[derive(Clone, Copy)]
enum Call {
    Transfers(ShardId, TicketId),
    Blocks(ShardId),
}

enum Timer {
    Send(ShardId),
    CollectAllBlocks,
    CollectBlocks(ShardId),
    StartFault(Fault),
    EndFault(FaultAction, NodeId),
}

/// Runs `workload` and checks every answer. The result depends only on the arguments.
pub fn run_workload(
    workload: &Workload,
    options: &WorkloadOptions,
) -> Result<WorkloadReport, SimulationError> {
    let mut run = WorkloadRun::new(workload, options)?;
    run.run_until(WARM_UP)?;
    let start_counters = run.cluster.counters.clone();
    let start_elections = run.count_elections();
    run.run_until(WARM_UP + workload.get_duration())?;
    let network = NetworkReport::new(&run.cluster, &start_counters, workload.get_duration());
    let election_count = run.count_elections() - start_elections;
    run.drain()?;
    run.create_report(network, election_count)
}

impl WorkloadRun {
    fn new(workload: &Workload, options: &WorkloadOptions) -> Result<Self, SimulationError> {
        validate_options(workload, options)?;
        let mut workload = workload.clone();
        let default_limit = workload.get_ledger_config().round_trip_limit_blocks;
        workload
            .round_trip_limit_blocks
            .get_or_insert(default_limit.max(options.feedback_lag_blocks));
        let start_unix_ms = START_UNIX_MS + WARM_UP.as_millis() as u64;
        let plan = Arc::new(Plan::new(
            &workload,
            PlanOptions { scale: options.scale, start_unix_ms, random_ids: false },
        )?);

        let config = plan.get_ledger_config();
        let transfer_count =
            (0..config.shard_count).map(|shard| plan.get_transfer_count(shard)).sum();
        if transfer_count > TRANSFER_COUNT_MAX {
            return Err(SimulationError::TooManyTransfers(transfer_count));
        }
        let mut cluster_options = ClusterOptions::new(config, options.node_count, options.seed);
        cluster_options.replica_count = workload.replica_count.unwrap_or_default();
        if cluster_options.replica_count == ReplicaCount::Five && options.node_count < 5 {
            return Err(SimulationError::TooFewNodes(options.node_count));
        }
        cluster_options.costs = options.costs;
        cluster_options.has_admission_control = options.has_admission_control;
        cluster_options.node.routing = options.routing;
        cluster_options.node.sends_to_self = options.feedback_lag_blocks > 0;
        cluster_options.node.entry_interval = options.entry_interval;
        cluster_options.node.leader = LeaderOptions {
            seal_only: options.seal_only,
            policy: options.policy.get_implementation(),
            ..LeaderOptions::default()
        };
        let mut cluster = Cluster::new(cluster_options);
        let lag = config.get_block_interval() * options.feedback_lag_blocks / 2;
        cluster.network.pair_message_delay = lag;

        let shards = 0..config.shard_count;
        let client = Client::new(cluster.get_map(), 2 * lag);
        let create_sender = |shard| {
            Sender::new(Source::new(plan.clone(), shard), options.flow_policy, client.get_timeout())
        };
        let mut run = Self {
            senders: shards.clone().map(create_sender).collect(),
            client,
            cluster,
            next_sends: vec![Duration::MAX; shards.len()],
            blocks: vec![Vec::new(); shards.len()],
            timers: EventQueue::default(),
            fault_windows: Vec::new(),
            send_interval: SEND_INTERVAL * config.shard_count.div_ceil(64),
            lag,
            is_load_stopped: false,
            collection_count: 0,
            plan,
        };
        shards.for_each(|shard| run.schedule_send(shard));
        run.timers
            .push(config.get_block_interval() * BLOCKS_PER_COLLECTION, Timer::CollectAllBlocks);
        for &fault in &workload.faults {
            run.timers
                .push(WARM_UP + workload.get_block_time(fault.at_block), Timer::StartFault(fault));
        }
        Ok(run)
    }

    /// Waits for the clients' answers, and then for the receipts that are still in flight.
    fn drain(&mut self) -> Result<(), SimulationError> {
        let workload = self.plan.get_workload();
        let fault_ends = workload.faults.iter().map(|fault| fault.at_block + fault.duration_blocks);
        let end = WARM_UP
            + workload.get_block_time(fault_ends.fold(workload.get_block_count(), u64::max));
        let step = workload.get_block_time(2) + 2 * self.lag;
        let timeout = DRAIN_TIMEOUT + 8 * step;
        self.run_until(end)?;
        while !self.senders.iter().all(|it| it.source.is_done())
            && self.cluster.get_time() < end + timeout
        {
            self.run_for(step)?;
        }
        self.is_load_stopped = true;

        let (mut last_count, mut deadline) = (None, Duration::MAX);
        loop {
            self.run_for(step)?;
            // A node still executes the requests that their client has abandoned.
            let count =
                self.count_receipts_in_flight().filter(|_| !self.cluster.has_queued_input());
            let now = self.cluster.get_time();
            if Some(count) != last_count {
                (last_count, deadline) = (Some(count), now + timeout);
            }
            if count == Some(0) || now >= deadline {
                break;
            }
        }
        self.collect_all_blocks();
        while self.collection_count > 0 && self.cluster.get_time() < deadline {
            self.run_for(RESEND_DELAY)?;
        }
        Ok(())
    }

    fn run_for(&mut self, duration: Duration) -> Result<(), SimulationError> {
        self.run_until(self.cluster.get_time() + duration)
    }

    fn run_until(&mut self, end: Duration) -> Result<(), SimulationError> {
        while self.cluster.get_time() < end {
            let next_timer = self.timers.get_next_time().unwrap_or(Duration::MAX);
            match self.cluster.step(end.min(next_timer).min(self.client.get_next_deadline())) {
                Some(Step::Polled(_)) => {}
                Some(Step::Exited(node, error)) => {
                    return Err(SimulationError::NodeExited(node, error));
                }
                Some(Step::Response(id, response)) => {
                    if let Some(&mut call) = self.client.get_context_mut(id) {
                        self.client.receive(&self.cluster, id, &response);
                        self.handle_response(call, Some(response))?;
                    }
                }
                None => {
                    while let Some(call) = self.client.pop_expired_call(&self.cluster) {
                        self.handle_response(call, None)?;
                    }
                    while let Some((_, timer)) = self.timers.pop_due(self.cluster.get_time()) {
                        self.handle_timer(timer);
                    }
                }
            }
        }
        Ok(())
    }

    /// `None` is a timeout.
    fn handle_response(
        &mut self,
        call: Call,
        response: Option<Response>,
    ) -> Result<(), SimulationError> {
        let now = self.get_load_time();
        match (call, response) {
            (Call::Transfers(shard, ticket), response) => {
                let sender = &mut self.senders[shard as usize];
                match response {
                    Some(response) => sender
                        .record_response(ticket, response, now)
                        .map_err(|Contradiction(evidence)| SimulationError::Protocol(evidence))?,
                    None => sender.finish_attempt(
                        ticket,
                        AttemptEnd::TimedOut(UnknownReason::Timeout),
                        now,
                    ),
                }
                self.send_requests(shard);
            }
            (Call::Blocks(shard), Some(Response::Blocks(blocks))) => {
                let first_height = self.get_first_missing_height(shard);
                self.blocks[shard as usize]
                    .extend(blocks.into_iter().filter(|block| block.height >= first_height));
                self.collection_count -= 1;
            }
            (Call::Blocks(shard), _) => self
                .timers
                .push(self.cluster.get_time() + RESEND_DELAY, Timer::CollectBlocks(shard)),
        }
        Ok(())
    }

    fn handle_timer(&mut self, timer: Timer) {
        let now = self.cluster.get_time();
        match timer {
            Timer::Send(shard) if self.next_sends[shard as usize] <= now => {
                self.send_due_transfers(shard)
            }
            Timer::Send(_) => {}
            Timer::CollectAllBlocks => {
                self.collect_all_blocks();
                let interval =
                    self.plan.get_ledger_config().get_block_interval() * BLOCKS_PER_COLLECTION;
                self.timers.push(now + interval, Timer::CollectAllBlocks);
            }
            Timer::CollectBlocks(shard) => {
                let operation = LedgerOperation::GetBlocks {
                    first_height: self.get_first_missing_height(shard),
                };
                self.client.send(
                    &mut self.cluster,
                    shard,
                    Operation::Ledger(operation),
                    Call::Blocks(shard),
                );
            }
            Timer::StartFault(fault) => self.start_fault(fault),
            Timer::EndFault(
                FaultAction::Kill | FaultAction::Wipe | FaultAction::Restart | FaultAction::Reboot,
                node,
            ) => self.cluster.start_node(node),
            Timer::EndFault(FaultAction::Pause, node) => self.cluster.set_paused(node, false),
            Timer::EndFault(FaultAction::Partition, node) => self.cluster.set_isolated(node, false),
            Timer::EndFault(action, _) => unreachable!("validate_options refuses {action}"),
        }
    }

    fn send_due_transfers(&mut self, shard: ShardId) {
        let now = self.get_load_time();
        if !self.is_load_stopped {
            self.senders[shard as usize].offer_due_transfers(now);
        }
        self.next_sends[shard as usize] = Duration::MAX;
        self.send_requests(shard);
    }

    fn send_requests(&mut self, shard: ShardId) {
        let now = self.get_load_time();
        while !self.is_load_stopped
            && let Some(request) = self.senders[shard as usize].poll_request(now)
        {
            let TransferRequest { ticket, transfers, timeout } = request;
            let operation = create_transfer_operation(transfers, Wait::Credited);
            let call = Call::Transfers(shard, ticket);
            self.client.send_with_timeout(&mut self.cluster, shard, operation, call, timeout);
        }
        self.schedule_send(shard);
    }

    fn schedule_send(&mut self, shard: ShardId) {
        let due = self.senders[shard as usize].get_next_due().filter(|_| !self.is_load_stopped);
        let Some(due) = due else { return };
        let time = (WARM_UP + due).max(self.cluster.get_time() + self.send_interval);
        if time < self.next_sends[shard as usize] {
            self.next_sends[shard as usize] = time;
            self.timers.push(time, Timer::Send(shard));
        }
    }

    fn collect_all_blocks(&mut self) {
        self.collection_count += self.senders.len();
        (0..self.senders.len() as ShardId)
            .for_each(|shard| self.handle_timer(Timer::CollectBlocks(shard)));
    }

    fn start_fault(&mut self, fault: Fault) {
        let node = match fault.target {
            FaultTarget::Node(node) => node,
            FaultTarget::LeaderOfShard(shard) => self
                .cluster
                .find_leader(shard)
                .unwrap_or(self.cluster.get_map().get_replica_nodes(shard)[0]),
        };
        let replicas =
            self.cluster.get_node_status(node).into_iter().flat_map(|status| status.replicas);
        let shards = replicas
            .filter(|replica| replica.role == Role::Leader)
            .map(|replica| replica.shard)
            .collect();
        self.fault_windows.push(FaultWindow { fault, node, start: self.get_load_time(), shards });
        match fault.action {
            FaultAction::Kill | FaultAction::Wipe => self.cluster.stop_node(node, Stop::Kill),
            FaultAction::Reboot => self.cluster.stop_node(node, Stop::Reboot),
            FaultAction::Pause => self.cluster.set_paused(node, true),
            FaultAction::Partition => self.cluster.set_isolated(node, true),
            action => unreachable!("validate_options refuses {action}"),
        }
        if fault.action == FaultAction::Wipe {
            self.cluster.get_disk(node).wipe();
        }
        let end = self.cluster.get_time()
            + self.plan.get_workload().get_block_time(fault.duration_blocks);
        self.timers.push(end, Timer::EndFault(fault.action, node));
    }

    fn get_load_time(&self) -> Duration {
        self.cluster.get_time().saturating_sub(WARM_UP)
    }

    fn get_first_missing_height(&self, shard: ShardId) -> u64 {
        self.blocks[shard as usize].last().map_or(0, |block| block.height + 1)
    }

    fn count_elections(&self) -> u64 {
        let statuses =
            self.cluster.get_node_ids().filter_map(|node| self.cluster.get_node_status(node));
        self.cluster.counters.get("paths/elections won")
            + statuses.map(|status| status.counters.elections_won).sum::<u64>()
    }

    /// Returns `None` while a shard has no leader.
    fn count_receipts_in_flight(&self) -> Option<u64> {
        let count_outbox = |shard| {
            let leader = self.cluster.get_node(self.cluster.find_leader(shard)?)?;
            Some(leader.get_ledger(shard)?.get_summary().outbox_receipts)
        };
        (0..self.senders.len() as ShardId).map(count_outbox).sum()
    }
}

fn validate_options(workload: &Workload, options: &WorkloadOptions) -> Result<(), SimulationError> {
    if workload.is_interactive() {
        return Err(SimulationError::Unsupported("request_size, reads and prefill_transfers"));
    }
    if workload.faults.iter().any(|fault| fault.action == FaultAction::Restart) {
        return Err(SimulationError::Unsupported("the fault action restart"));
    }
    let slow_actions = [FaultAction::SlowDisk, FaultAction::SlowLink, FaultAction::SlowCpu];
    if workload.faults.iter().any(|fault| slow_actions.contains(&fault.action)) {
        return Err(SimulationError::Unsupported("slow_disk, slow_link and slow_cpu"));
    }
    let fault_nodes = workload.faults.iter().filter_map(|fault| match fault.target {
        FaultTarget::Node(node) => {
            Some(("the node of a fault", node, 0, options.node_count.saturating_sub(1)))
        }
        FaultTarget::LeaderOfShard(_) => None,
    });
    let ranges = [
        ("the node count", options.node_count, 1, NODE_COUNT_MAX),
        ("the feedback lag", options.feedback_lag_blocks, 0, FEEDBACK_LAG_BLOCKS_MAX),
    ];
    match ranges
        .into_iter()
        .chain(fault_nodes)
        .find(|(_, value, min, max)| !(min..=max).contains(&value))
    {
        Some((field, value, min, max)) => {
            Err(SimulationError::OutOfRange { field, value, min, max })
        }
        None => Ok(()),
    }
}
