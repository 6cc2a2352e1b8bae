//! A thread that sends its share of the load in an open loop, on connections of its own.
//!
//! It sheds nothing. A request waits in its node's queue for a free connection, and the wait counts as
//! latency. While the queues are full, due requests stay ungenerated in the plan, which bounds memory.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use bursa_protocol::{Transfer, TransferUpdates};
use bursa_workload::{
    Batch, Read, ReadAnswer, ReadId, ReadKind, ReadLog, ReadPlan, STATEMENT_LINE_COUNT, Source,
};
use http::StatusCode;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::{LocalSet, spawn_local, yield_now};
use tokio::time::timeout;

use super::connection::{Endpoint, HttpRequest, HttpResponse};
use super::pool::{Lease, NodeShare, Pool};
use super::readiness::Readiness;
use super::timer::{PreciseTimer, block_for_sleeper, sleep_without_io};
use crate::clock::Clock;
use crate::http_client::is_permanent_error;
use crate::json::{TRANSFERS_PATH, decode_answer, decode_outcomes, encode_transfers};

/// A request goes to another node after this long in a queue, or without a response.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Requests that are due sooner share a wake-up.
const SLEEP_MIN: Duration = Duration::from_micros(100);

/// A busy thread wakes only this often, so that many sends and responses share a wake-up. That adds
/// up to twice as much to a latency.
const BATCH_INTERVAL: Duration = Duration::from_micros(500);

/// Requests per second from which a thread is busy.
const BATCHING_RATE_MIN: f64 = 5000.0;

/// Bounds the wait of a resend, which wakes nothing.
const SLEEP_MAX: Duration = Duration::from_millis(2);

/// A thread that lags handles responses after each of these many sends.
const BURST_LENGTH_MAX: usize = 32;

/// The most transfers and reads in a thread's queues. It exceeds the load of one `REQUEST_TIMEOUT`,
/// so that a slow node does not delay the requests to the others.
const QUEUED_OPERATION_COUNT_MAX: usize = 1 << 17;

const CONTRADICTION_COUNT_MAX: usize = 10;

/// A thread whose connections are open.
pub struct WorkerHandle {
    assignment: oneshot::Sender<Assignment>,
    log: oneshot::Receiver<anyhow::Result<WorkerLog>>,
}

pub struct Assignment {
    pub clock: Clock,
    /// Nothing is sent or awaited after this.
    pub deadline: Duration,
    pub plan: Arc<ReadPlan>,
    pub feeds: Vec<Feed>,
    /// Of all `feeds`, per second.
    pub request_rate: f64,
}

pub enum Feed {
    /// One stream of one shard.
    Transfers { source: Arc<Mutex<Source>>, request_size: usize },
    /// The next read of a feed of the plan.
    Reads(Option<Read>),
}

#[derive(Default)]
pub struct WorkerLog {
    /// Indexed by shard.
    pub reads: Vec<ReadLog>,
    pub response_count: u64,
    /// The first responses that did not fit their requests.
    pub contradictions: Vec<String>,
}

struct Worker {
    pool: Rc<Pool>,
    clock: Clock,
    plan: Arc<ReadPlan>,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    feeds: Vec<Feed>,
    /// By feed. An entry of `schedule` with another time is obsolete.
    due_times: Vec<Option<Duration>>,
    schedule: BinaryHeap<Reverse<(Duration, usize)>>,
    /// Each with the node that failed it.
    resends: VecDeque<(Request, usize)>,
    /// By node: the requests that wait for a connection, each with the start of its wait.
    queues: Vec<VecDeque<(Request, Duration)>>,
    queued_operation_count: usize,
    open_count: usize,
    log: WorkerLog,
    error: Option<anyhow::Error>,
}

struct Request {
    http: HttpRequest,
    content: Content,
}

enum Content {
    Transfers { feed: usize, batch: Batch, transfers: Vec<Transfer> },
    Read(Read),
}

impl WorkerHandle {
    pub async fn start(
        endpoints: Vec<Endpoint>,
        shares: Vec<NodeShare>,
        readiness: Arc<Readiness>,
    ) -> anyhow::Result<Self> {
        let (opened_sender, opened) = oneshot::channel();
        let (assignment, assignment_receiver) = oneshot::channel();
        let (log_sender, log) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .on_thread_park(block_for_sleeper)
            .enable_all()
            .build()?;
        std::thread::Builder::new().name("load".into()).spawn(move || {
            let result = LocalSet::new().block_on(&runtime, async {
                let pool = Pool::open(endpoints, shares, readiness).await?;
                // A send fails only if the run was abandoned.
                let _ = opened_sender.send(());
                Worker::run(pool, assignment_receiver.await?).await
            });
            // Closes the connections, and releases the sources.
            drop(runtime);
            let _ = log_sender.send(result);
        })?;
        match opened.await {
            Ok(()) => Ok(Self { assignment, log }),
            Err(_) => Err(log.await?.err().context("a load thread ended early")?),
        }
    }

    /// Starts the load at once. The future only waits for its end.
    pub fn run(self, assignment: Assignment) -> impl Future<Output = anyhow::Result<WorkerLog>> {
        let _ = self.assignment.send(assignment);
        async { self.log.await.context("a load thread has panicked")? }
    }
}

impl Feed {
    pub fn for_reads(plan: &ReadPlan, feed: usize) -> Self {
        Self::Reads(plan.find_next_read(ReadId { feed: feed as u32, index: 0 }))
    }
}

impl Request {
    fn count_operations(&self) -> usize {
        match &self.content {
            Content::Transfers { transfers, .. } => transfers.len(),
            Content::Read(_) => 1,
        }
    }
}

impl Worker {
    async fn run(pool: Rc<Pool>, assignment: Assignment) -> anyhow::Result<WorkerLog> {
        let Assignment { clock, deadline, plan, feeds, request_rate } = assignment;
        let mut state = State { due_times: vec![None; feeds.len()], feeds, ..State::default() };
        state.queues.resize_with(pool.get_node_count(), VecDeque::new);
        (0..state.feeds.len()).for_each(|feed| state.schedule_feed(feed));
        let worker = Rc::new(Self { pool, clock, plan, state: state.into() });
        let timer = PreciseTimer::new()?;
        // The clock reads zero until the start.
        clock.sleep_until(Duration::ZERO).await;
        while let now = clock.get_time()
            && now < deadline
            && !worker.state.borrow().is_done()
        {
            match worker.send_due_requests(now) {
                Some(_) if request_rate >= BATCHING_RATE_MIN => {
                    sleep_without_io(Instant::now() + BATCH_INTERVAL).await
                }
                Some(wait) => timer.sleep(wait.clamp(SLEEP_MIN, SLEEP_MAX)).await?,
                None => yield_now().await,
            }
        }
        let State { log, error, .. } = worker.state.take();
        error.map_or(Ok(log), Err)
    }

    /// Returns how long nothing more can be sent, or `None` if more is due.
    fn send_due_requests(self: &Rc<Self>, now: Duration) -> Option<Duration> {
        let state = &mut *self.state.borrow_mut();
        let mut wait = None;
        for _ in 0..BURST_LENGTH_MAX {
            let (request, failed_node) = match state.take_resend() {
                Some((request, node)) => (Some(request), Some(node)),
                None => {
                    wait = state.get_wait(now);
                    if wait.is_some() {
                        break;
                    }
                    (state.take_request(&self.plan, now), None)
                }
            };
            if let Some(request) = request {
                state.queued_operation_count += request.count_operations();
                state.queues[self.pool.select_node(failed_node)].push_back((request, now));
            }
        }
        for node in 0..state.queues.len() {
            if !self.drain_queue(state, node, now) {
                wait = None;
            }
        }
        // A released connection wakes nothing.
        wait.map(|wait| if state.queued_operation_count > 0 { SLEEP_MIN } else { wait })
    }

    /// Sends the requests that wait for `node`, or moves them to other nodes. Returns false if it
    /// stopped at `BURST_LENGTH_MAX`.
    fn drain_queue(self: &Rc<Self>, state: &mut State, node: usize, now: Duration) -> bool {
        for _ in 0..BURST_LENGTH_MAX {
            let Some(&(_, queued_time)) = state.queues[node].front() else { return true };
            let is_abandoned =
                !self.pool.is_reachable(node) || now >= queued_time + REQUEST_TIMEOUT;
            let other_node = is_abandoned.then(|| self.pool.select_node(Some(node)));
            if let Some(other) = other_node.filter(|&it| it != node && self.pool.is_reachable(it)) {
                let (request, _) = state.queues[node].pop_front().expect("the queue has a request");
                state.queues[other].push_back((request, now));
            } else if let Some(lease) = self.pool.acquire(node) {
                let (request, _) = state.queues[node].pop_front().expect("the queue has a request");
                state.queued_operation_count -= request.count_operations();
                spawn_local(Rc::clone(self).send_request(lease, request));
            } else {
                return true;
            }
        }
        false
    }

    async fn send_request(self: Rc<Self>, mut lease: Lease, request: Request) {
        let (node, start) = (lease.node, self.clock.get_time());
        let exchange = lease.connection.exchange(self.pool.get_endpoint(node), &request.http);
        let result = timeout(REQUEST_TIMEOUT, exchange).await;
        let end = self.clock.get_time();
        self.pool.release(lease);
        let state = &mut *self.state.borrow_mut();
        let Ok(Ok(response)) = result else { return state.resends.push_back((request, node)) };
        state.open_count -= 1;
        state.log.response_count += 1;
        let HttpResponse { status, body } = &response;
        if is_permanent_error(*status) && *status != StatusCode::NOT_FOUND {
            let (path, problem) = (request.http.path, String::from_utf8_lossy(body));
            return state.error =
                Some(anyhow!("node {node} answered {path} with {status}: {problem}"));
        }
        let result = match request.content {
            Content::Transfers { feed, batch, transfers } => {
                state.record_outcomes(feed, batch, &transfers, &response, end)
            }
            Content::Read(read) => state.record_answer(&self.plan, &read, &response, [start, end]),
        };
        if let Err(error) = result
            && state.log.contradictions.len() < CONTRADICTION_COUNT_MAX
        {
            let evidence =
                format!("node {node} gave a wrong answer to {}: {error:#}", request.http.path);
            state.log.contradictions.push(evidence);
        }
    }
}

impl State {
    fn is_done(&self) -> bool {
        self.error.is_some() || (self.open_count == 0 && self.schedule.is_empty())
    }

    fn schedule_feed(&mut self, feed: usize) {
        let due = match &self.feeds[feed] {
            Feed::Transfers { source, .. } => source.lock().get_next_due(),
            Feed::Reads(next) => next.map(|read| read.scheduled),
        };
        if std::mem::replace(&mut self.due_times[feed], due) != due {
            self.schedule.extend(due.map(|due| Reverse((due, feed))));
        }
    }

    /// Returns how long no new request can be taken, or `None` if one is due.
    fn get_wait(&self, now: Duration) -> Option<Duration> {
        match self.schedule.peek() {
            Some(&Reverse((due, _)))
                if self.queued_operation_count < QUEUED_OPERATION_COUNT_MAX =>
            {
                (due > now).then(|| due - now)
            }
            _ => Some(SLEEP_MAX),
        }
    }

    /// Also returns the node that failed the request.
    fn take_resend(&mut self) -> Option<(Request, usize)> {
        let (mut request, node) = self.resends.pop_front()?;
        if let Content::Transfers { feed, batch, .. } = &mut request.content {
            self.get_source(*feed).lock().repeat_batch(batch);
        }
        Some((request, node))
    }

    /// Absent if the first entry of the schedule is obsolete.
    fn take_request(&mut self, plan: &ReadPlan, now: Duration) -> Option<Request> {
        let Reverse((due, feed)) = self.schedule.pop()?;
        self.due_times[feed].take_if(|current| *current == due)?;
        let request = match &mut self.feeds[feed] {
            Feed::Transfers { source, request_size } => {
                let mut source = source.lock();
                source.record_lag(now);
                // Taking only what is due at `due` keeps resends in order with new transfers.
                source.take_batch(due, *request_size).map(|(batch, transfers)| {
                    let body = Some(encode_transfers(&transfers).into());
                    let http = HttpRequest { path: TRANSFERS_PATH.into(), body };
                    Request { http, content: Content::Transfers { feed, batch, transfers } }
                })
            }
            Feed::Reads(next) => next.take().map(|read| {
                *next = plan.find_next_read(read.id.get_next());
                let http = HttpRequest { path: format_path(&read), body: None };
                Request { http, content: Content::Read(read) }
            }),
        };
        self.schedule_feed(feed);
        self.open_count += usize::from(request.is_some());
        request
    }

    /// The source resends every transfer that has no final result, except as `retry_refused` says.
    fn record_outcomes(
        &mut self,
        feed: usize,
        mut batch: Batch,
        transfers: &[Transfer],
        response: &HttpResponse,
        now: Duration,
    ) -> anyhow::Result<()> {
        let outcomes = match response.status {
            StatusCode::OK => decode_outcomes(&response.body, transfers).map(Some),
            StatusCode::NOT_FOUND => Err(anyhow!("status 404")),
            _ => Ok(None),
        };
        let mut source = self.get_source(feed).lock();
        if let Ok(Some(outcomes)) = &outcomes {
            let updates = TransferUpdates {
                results: (0..).zip(outcomes.results.iter().copied()).collect(),
                retry_after_ms: outcomes.retry_after_ms,
                ..TransferUpdates::default()
            };
            source.record_updates(&mut batch, &updates, now);
        }
        source.finish_batch(batch, now);
        drop(source);
        self.schedule_feed(feed);
        outcomes.map(drop)
    }

    /// A read that is refused stays unanswered.
    fn record_answer(
        &mut self,
        plan: &ReadPlan,
        read: &Read,
        response: &HttpResponse,
        [start, end]: [Duration; 2],
    ) -> anyhow::Result<()> {
        let answer = match (response.status, read.kind) {
            (StatusCode::OK, _) => decode_answer(&response.body, read)?,
            (StatusCode::NOT_FOUND, ReadKind::Status) => ReadAnswer::NOT_FOUND,
            (StatusCode::NOT_FOUND, _) => return Err(anyhow!("status 404")),
            _ => return Ok(()),
        };
        let (logs, shard) = (&mut self.log.reads, plan.get_shard(read) as usize);
        logs.resize_with(logs.len().max(shard + 1), ReadLog::default);
        logs[shard].record_answer(read.id, start, end, answer);
        Ok(())
    }

    fn get_source(&self, feed: usize) -> &Mutex<Source> {
        match &self.feeds[feed] {
            Feed::Transfers { source, .. } => source,
            Feed::Reads(_) => unreachable!("feed {feed} has sent a transfer"),
        }
    }
}

fn format_path(Read { kind, account, transfer_id, .. }: &Read) -> String {
    match kind {
        ReadKind::Balance => format!("/v1/accounts/{account}"),
        ReadKind::Status => format!("/v1/accounts/{account}/transfers/{transfer_id}"),
        ReadKind::Statement => {
            format!("/v1/accounts/{account}/statement?order=desc&limit={STATEMENT_LINE_COUNT}")
        }
    }
}
