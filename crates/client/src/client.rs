use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_budget::{MemoryBudget, MemoryClass, OPEN_REQUEST_BYTES};
use bursa_client_core::{Admission, FlowPolicy};
use bursa_gateway::is_batchable;
use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, Caller, ClusterMap, GatewayShedding, LedgerOperation, NodeId,
    Operation, PayrollResponse, Request, RequestError, Response, ShardId, TransferResult, ops,
};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use crate::attempts::Attempts;
use crate::cancel::CancelCache;
use crate::feed::FeedHeads;
use crate::flow::Flow;
use crate::http_connector::HttpConnector;
use crate::pool::Pool;
use crate::replica_reader::{BATCHED_READ_TIME_MAX, ReplicaReader};
use crate::router::Router;
use crate::{ClientConfig, ClientError, Connector, Currency, Pacer, WriteLog};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// Longer timeouts are shortened to this, so that a deadline cannot overflow.
const TIMEOUT_MAX: Duration = Duration::from_secs(365 * 24 * 3600);

/// A handle to a cluster. Clones are cheap, and share their connections and known leaders.
#[derive(Clone)]
pub struct Client {
    /// A gateway clones its client for each request, which then changes only this thread's count.
    shared: Arc<SharedState>,
    timeout: Duration,
    pub(crate) overload_timeout: Duration,
    pub(crate) caller: Option<Caller>,
    /// What each call keeps in use of `SharedState::budget` until it returns.
    pub(crate) held_memory: (MemoryClass, usize),
    pub(crate) write_log: Option<Arc<WriteLog>>,
    pub(crate) early_results: Option<UnboundedSender<(u32, TransferResult)>>,
}

#[doc(hidden)]
#[derive(Clone)]
pub struct SharedState {
    pub(crate) router: Arc<Router>,
    /// Present in the gateway of a node.
    pub(crate) replica_reader: Option<Arc<ReplicaReader>>,
    /// That of a gateway's callers.
    pub(crate) budget: Option<Arc<MemoryBudget>>,
    pub(crate) cancel_cache: Arc<CancelCache>,
    /// Indexed by shard.
    flows: Arc<[Flow]>,
    pub(crate) feed_heads: Arc<FeedHeads>,
    /// Serializes the token writes of all clones.
    pub(crate) token_write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl std::ops::Deref for Client {
    type Target = SharedState;

    fn deref(&self) -> &SharedState {
        &self.shared
    }
}

impl Client {
    /// Fetches the cluster map from any endpoint, and retries for [`DEFAULT_TIMEOUT`] unless the
    /// configuration is at fault. Connections to nodes open on first use.
    pub async fn connect(config: &ClientConfig) -> Result<Self, ClientError> {
        Self::connect_within(config, DEFAULT_TIMEOUT).await
    }

    /// Like [`Self::connect`], but retries for `timeout`. Every endpoint gets one whole attempt,
    /// however short that is.
    pub async fn connect_within(
        config: &ClientConfig,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let deadline = Instant::now() + timeout.min(TIMEOUT_MAX);
        let (connector, map) = HttpConnector::discover_cluster(config, deadline).await?;
        Ok(Self::with_connector(map, Arc::new(connector)))
    }

    pub fn with_connector(map: Arc<ClusterMap>, connector: Arc<dyn Connector>) -> Self {
        let shared = SharedState {
            flows: create_flows(&map, FlowPolicy::default()),
            feed_heads: Arc::new(FeedHeads::new(map.placement.len())),
            router: Arc::new(Router::new(Pool::new(map, connector))),
            replica_reader: None,
            budget: None,
            cancel_cache: Arc::default(),
            token_write_lock: Arc::default(),
        };
        Self {
            shared: Arc::new(shared),
            timeout: DEFAULT_TIMEOUT,
            overload_timeout: TIMEOUT_MAX,
            caller: None,
            held_memory: (MemoryClass::Stream, OPEN_REQUEST_BYTES),
            write_log: None,
            early_results: None,
        }
    }

    /// Returns a clone with its own connections, for one thread of the gateway of `node`. It sends
    /// its callers' small reads in batches, to any replica. `connector` should use `pacer` too.
    pub fn for_gateway_thread(
        &self,
        node: NodeId,
        connector: Arc<dyn Connector>,
        pacer: Arc<Pacer>,
    ) -> Self {
        let router = Arc::new(Router::new(self.router.pool.with_connector(connector)));
        let replica_reader = Some(Arc::new(ReplicaReader::new(node, Arc::clone(&router), pacer)));
        let shared = SharedState { router, replica_reader, ..SharedState::clone(self) };
        Self { shared: Arc::new(shared), ..self.clone() }
    }

    /// Returns a clone whose callers hold memory of `budget`. Their requests to a stalled shard time out
    /// early once that shard has its share.
    pub fn with_budget(&self, budget: Arc<MemoryBudget>) -> Self {
        let shared = SharedState { budget: Some(budget), ..SharedState::clone(self) };
        Self { shared: Arc::new(shared), ..self.clone() }
    }

    /// Returns a clone for a caller that holds `bytes` of `class` while it waits. See [`Self::with_budget`].
    pub fn with_held_memory(&self, class: MemoryClass, bytes: usize) -> Self {
        Self { held_memory: (class, bytes), ..self.clone() }
    }

    /// Returns a clone whose calls give up after `timeout`, resends included.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(TIMEOUT_MAX), ..self.clone() }
    }

    pub(crate) fn with_deadline(&self, deadline: Instant) -> Self {
        self.with_timeout(deadline.saturating_duration_since(Instant::now()))
    }

    /// Returns a clone that records all its writes in `log`, for a program that makes several calls.
    pub fn with_write_log(&self, log: Arc<WriteLog>) -> Self {
        Self { write_log: Some(log), ..self.clone() }
    }

    /// Returns a clone that resends shed transfers for at most `timeout`, and then reports them as
    /// `Unknown` with `Overloaded`. By default they are resent until the call's timeout.
    pub fn with_overload_timeout(&self, timeout: Duration) -> Self {
        Self { overload_timeout: timeout.min(TIMEOUT_MAX), ..self.clone() }
    }

    /// Returns a clone for one call with several transfers. The receiver gets the index and the result
    /// of each as soon as it has reached the call's stage, unless it is `Unknown`.
    pub fn with_early_results(&self) -> (Self, UnboundedReceiver<(u32, TransferResult)>) {
        let (sender, receiver) = unbounded_channel();
        (Self { early_results: Some(sender), ..self.clone() }, receiver)
    }

    /// Returns a clone with its own windows and queues, which follow `policy`.
    pub fn with_flow_policy(&self, policy: FlowPolicy) -> Self {
        let flows = create_flows(&self.get_map(), policy);
        Self { shared: Arc::new(SharedState { flows, ..SharedState::clone(self) }), ..self.clone() }
    }

    /// While the client is short of room for `shard`, returns a copy of its admission state. A
    /// caller that tests payers against it need not create the transfers that would be shed.
    pub fn copy_admission(&self, shard: ShardId) -> Option<Admission> {
        self.flows.get(shard as usize)?.copy_admission()
    }

    /// Returns the transfers that this client and its clones have reported as shed without sending them.
    pub fn get_shedding(&self) -> GatewayShedding {
        let statuses = (0..).zip(self.flows.iter().map(Flow::get_status));
        GatewayShedding(statuses.filter(|(_, status)| status.shed_count > 0).collect())
    }

    /// Returns a clone whose requests each shard checks against the token of `caller`. For the
    /// gateway of a node, whose own connections need no token.
    pub fn with_caller(&self, caller: Caller) -> Self {
        Self { caller: Some(caller), ..self.clone() }
    }

    pub(crate) fn without_caller(&self) -> Self {
        Self { caller: None, ..self.clone() }
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns the cached map, which may be stale.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.router.pool.get_map()
    }

    /// Caches `map`, unless the cached one is newer.
    pub fn set_map(&self, map: Arc<ClusterMap>) {
        self.router.pool.set_map(map);
    }

    pub fn get_currency(&self) -> Currency {
        Currency { decimals: self.get_map().currency_decimals }
    }

    pub fn get_shard_count(&self) -> u32 {
        self.router.get_shard_count()
    }

    pub fn get_shard(&self, account: AccountId) -> ShardId {
        bursa_protocol::get_shard(account, self.get_shard_count())
    }

    /// Like [`Self::execute`], but returns the response in the type that `operation` defines.
    pub fn call<Op: ops::Operation>(
        &self,
        shard: ShardId,
        operation: Op,
    ) -> impl Future<Output = Result<Op::Response, ClientError>> {
        self.execute(shard, operation.into()).map(|response| parse_response::<Op>(response?))
    }

    /// Like [`Self::call`], for one step of a call, which must qualify its error with `log`.
    pub(crate) async fn call_step<Op: ops::Operation>(
        &self,
        shard: ShardId,
        operation: Op,
        log: &WriteLog,
    ) -> Result<Op::Response, ClientError> {
        parse_response::<Op>(self.execute_step(shard, operation.into(), log).await?)
    }

    /// Like [`Self::call`], for an operation that is answered with `length` items.
    pub(crate) async fn call_list<Item>(
        &self,
        shard: ShardId,
        length: usize,
        operation: impl ops::Operation<Response = Vec<Item>>,
    ) -> Result<Vec<Item>, ClientError> {
        check_length(self.call(shard, operation).await?, length)
    }

    /// Sends `operation` to the leader of `shard`, retrying until the timeout, and returns the
    /// last response. `Response::Failed` becomes an error, which is `OutcomeUnknown` if an earlier
    /// attempt may have taken effect. For transfers, use [`Self::transfer`].
    pub fn execute(
        &self,
        shard: ShardId,
        operation: Operation,
    ) -> impl Future<Output = Result<Response, ClientError>> {
        self.run_attempts(shard, operation, Duration::ZERO, None)
    }

    /// Like [`Self::execute`], for an operation that a healthy leader may hold for `hold_time`.
    pub(crate) async fn execute_with_hold(
        &self,
        shard: ShardId,
        operation: Operation,
        hold_time: Duration,
    ) -> Result<Response, ClientError> {
        self.run_attempts(shard, operation, hold_time, None).await
    }

    /// Like [`Self::execute`], for one step of a call, which must qualify its error with `log`.
    pub(crate) async fn execute_step(
        &self,
        shard: ShardId,
        operation: Operation,
        log: &WriteLog,
    ) -> Result<Response, ClientError> {
        self.run_attempts(shard, operation, Duration::ZERO, Some(log)).await
    }

    /// Without a `log`, it qualifies its error itself. Each enclosing `async fn` would hold another copy
    /// of `operation`, and a gateway has thousands of these futures.
    #[expect(clippy::manual_async_fn, reason = "an `async fn` stores its arguments twice")]
    fn run_attempts(
        &self,
        shard: ShardId,
        operation: Operation,
        hold_time: Duration,
        log: Option<&WriteLog>,
    ) -> impl Future<Output = Result<Response, ClientError>> {
        async move {
            let deadline = self.get_deadline();
            if let (Some(reader), Some(caller)) = (&self.replica_reader, &self.caller)
                && self.timeout >= BATCHED_READ_TIME_MAX
                && is_batchable(&operation)
            {
                self.validate_shard(shard)?;
                match reader.read(caller, shard, &operation).await {
                    Some(Response::Failed(error)) => return Err(error.into()),
                    Some(response) => return Ok(response),
                    None => {}
                }
            }
            self.run_leader_attempts(shard, operation, hold_time, deadline, log).await
        }
    }

    /// The future is large, and most reads of a gateway never need it. Behind `dyn`, it is also
    /// compiled once instead of in every calling crate.
    fn run_leader_attempts<'a>(
        &'a self,
        shard: ShardId,
        operation: Operation,
        hold_time: Duration,
        deadline: Instant,
        log: Option<&'a WriteLog>,
    ) -> BoxFuture<'a, Result<Response, ClientError>> {
        Box::pin(async move {
            let own_log = WriteLog::default();
            let mut attempts = Attempts::new(self, shard, deadline, log.unwrap_or(&own_log))?;
            attempts.hold_time = hold_time;
            loop {
                let (mut last_response, was_in_doubt) = (None, own_log.may_have_effect());
                let on_response = |response: Response| {
                    last_response = response.is_last().then_some(response);
                    Ok(())
                };
                let result = attempts.run_attempt(operation.clone(), on_response).await;
                result.map_err(
                    |error| if log.is_some() { error } else { own_log.qualify_error(error) },
                )?;
                match last_response {
                    // The batch may have changed again since the earlier attempt took effect.
                    Some(Response::Payroll(PayrollResponse::Refused(refusal))) if was_in_doubt => {
                        let refusal = RequestError::Invalid(refusal.to_string());
                        return Err(ClientError::OutcomeUnknown(refusal));
                    }
                    Some(response) => return Ok(response),
                    None => {}
                }
            }
        })
    }

    /// Sends `request` to `node` once. `Response::Failed` becomes an error.
    pub async fn request_node(
        &self,
        node: NodeId,
        request: Request,
    ) -> Result<Response, ClientError> {
        let response = self.router.pool.fetch_response(node, request);
        tokio::time::timeout(self.timeout, response).await.unwrap_or_else(|_| {
            let detail = format!("no answer within {:?}", self.timeout);
            Err(ClientError::NodeUnreachable { node, detail })
        })
    }

    pub(crate) fn validate_shard(&self, shard: ShardId) -> Result<(), ClientError> {
        let shard_count = self.get_shard_count();
        if shard >= shard_count {
            return Err(ClientError::from_invalid_argument(format!(
                "shard is {shard}, but must be below {shard_count}"
            )));
        }
        Ok(())
    }

    pub(crate) fn get_flow(&self, shard: ShardId) -> Result<&Flow, ClientError> {
        self.validate_shard(shard).map(|()| &self.flows[shard as usize])
    }

    pub(crate) fn get_deadline(&self) -> Instant {
        Instant::now() + self.timeout
    }

    pub(crate) async fn execute_ledger(
        &self,
        shard: ShardId,
        operation: LedgerOperation,
    ) -> Result<Response, ClientError> {
        self.execute(shard, Operation::Ledger(operation)).await
    }

    /// Splits `inputs` into batches of one shard each, and returns the outputs of `run_batch` in
    /// input order. Shards run concurrently, and the batches of one shard in sequence.
    pub(crate) async fn run_by_shard<Input, Output, Batch>(
        inputs: Vec<Input>,
        get_shard: impl Fn(&Input) -> ShardId,
        run_batch: impl Fn(ShardId, Vec<Input>) -> Batch,
    ) -> Result<Vec<Output>, ClientError>
    where
        Batch: Future<Output = Result<Vec<Output>, ClientError>>,
    {
        let shards: Vec<ShardId> = inputs.iter().map(get_shard).collect();
        if (1..=BATCH_LENGTH_MAX).contains(&inputs.len())
            && shards.iter().all(|&shard| shard == shards[0])
        {
            return run_batch(shards[0], inputs).await;
        }

        let mut batches_by_shard = BTreeMap::<ShardId, Vec<Vec<Input>>>::new();
        for (input, &shard) in inputs.into_iter().zip(&shards) {
            let batches = batches_by_shard.entry(shard).or_default();
            match batches.last_mut() {
                Some(batch) if batch.len() < BATCH_LENGTH_MAX => batch.push(input),
                _ => batches.push(vec![input]),
            }
        }
        let run_batch = &run_batch;
        let runs = batches_by_shard.into_iter().map(|(shard, batches)| async move {
            let mut outputs = Vec::new();
            for batch in batches {
                outputs.append(&mut run_batch(shard, batch).await?);
            }
            Ok::<_, ClientError>((shard, outputs.into_iter()))
        });
        // An early return would leave the other shards' writes in doubt.
        let mut outputs_by_shard: foldhash::HashMap<_, _> =
            futures::future::join_all(runs).await.into_iter().collect::<Result<_, _>>()?;
        let outputs = shards.iter().map(|shard| outputs_by_shard.get_mut(shard)?.next());
        Ok(outputs.collect::<Option<_>>().expect("run_batch returns one output per input"))
    }
}

pub fn parse_response<Op: ops::Operation>(response: Response) -> Result<Op::Response, ClientError> {
    let name = std::any::type_name::<Op>();
    Op::parse_response(response)
        .ok_or_else(|| ClientError::Protocol(format!("expected the response to {name}")))
}

pub fn check_length<Item>(items: Vec<Item>, expected: usize) -> Result<Vec<Item>, ClientError> {
    match items.len() {
        length if length == expected => Ok(items),
        length => Err(ClientError::Protocol(format!("expected {expected} items, got {length}"))),
    }
}

fn create_flows(map: &ClusterMap, policy: FlowPolicy) -> Arc<[Flow]> {
    map.placement.iter().map(|_| Flow::new(policy)).collect()
}
