//! A thread that sends its share of the load in an open loop, on connections of its own.
//!
//! It sheds nothing. A request waits in its node's queue for a free connection, and the wait counts as
//! latency. While the queues are full, due requests stay ungenerated in the plan, which bounds memory.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bursa_client::Pacer;
use bursa_protocol::{NodeId, Transfer, TransferUpdates, get_shard};
use bursa_workload::{
    Batch, LatencyRecorder, LatencyTally, Read, ReadAnswer, ReadId, ReadKind, ReadLog, ReadOrigin,
    ReadPlan, RequestKind, RequestTiming, STATEMENT_LINE_COUNT, Source,
};
use http::StatusCode;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::endpoint::Endpoint;
use super::exchange::{HttpRequest, HttpResponse, Ticket};
use super::pool::{NodeShare, Pool};
use super::readiness::Readiness;
use crate::clock::Clock;
use crate::http_client::is_permanent_error;
use crate::json::{TRANSFERS_PATH, decode_answer, decode_outcomes, encode_transfers};

/// A request goes to another node after this long in a queue, or without a response.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Requests that are due sooner share a wake-up.
const SLEEP_MIN: Duration = Duration::from_micros(100);

/// Bounds the delay of a timeout, and of an ejection.
const SLEEP_MAX: Duration = Duration::from_millis(2);

/// A thread that lags handles responses after each of these many sends.
const BURST_LENGTH_MAX: usize = 256;

/// The most transfers and reads in a thread's queues. It exceeds the load of one `REQUEST_TIMEOUT`,
/// so that a slow node does not delay the requests to the others.
const QUEUED_OPERATION_COUNT_MAX: usize = 1 << 17;

const PATH_BYTES_MAX: usize = 80;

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
}

pub enum Feed {
    /// One stream of one shard.
    Transfers { source: Arc<Mutex<Source>>, stream: usize, request_size: usize },
    /// The next read of a feed of the plan.
    Reads(Option<Read>),
}

#[derive(Default)]
pub struct WorkerLog {
    /// Indexed by shard.
    pub reads: Vec<ReadLog>,
    pub response_count: u64,
    pub latencies: LatencyTally,
    /// The first responses that did not fit their requests.
    pub contradictions: Vec<String>,
}

struct Worker {
    pool: Pool,
    state: State,
}

struct State {
    clock: Clock,
    plan: Arc<ReadPlan>,
    feeds: Vec<Feed>,
    /// By feed. An entry of `schedule` with another time is obsolete.
    due_times: Vec<Option<Duration>>,
    schedule: BinaryHeap<Reverse<(Duration, usize)>>,
    /// Each with the node that failed it.
    resends: VecDeque<(Request, usize)>,
    /// By node: the requests that wait for a connection, each with the start of its wait.
    queues: Vec<VecDeque<(Request, Duration)>>,
    queued_operation_count: usize,
    /// By the keys of their tickets.
    sent_requests: Slab<SentRequest>,
    open_count: usize,
    /// When the poll before the current one began. A response has arrived since then.
    previous_poll: Duration,
    latencies: LatencyRecorder,
    log: WorkerLog,
    error: Option<anyhow::Error>,
}

struct Request {
    http: HttpRequest,
    content: Content,
    scheduled: Duration,
    first_send: Option<Duration>,
}

struct SentRequest {
    request: Request,
    node: usize,
    start: Duration,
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
        let (assignment, mut assignment_receiver) = oneshot::channel();
        let (log_sender, log) = oneshot::channel();
        let run = move || {
            let mut pool = Pool::open(endpoints, shares, readiness)?;
            // A send fails only if the run was abandoned.
            let _ = opened_sender.send(());
            loop {
                match assignment_receiver.try_recv() {
                    Err(TryRecvError::Empty) => pool.poll_idle_connections()?,
                    assignment => return Worker::run(pool, assignment?),
                }
            }
        };
        std::thread::Builder::new()
            .name("load".into())
            .spawn(move || drop(log_sender.send(run())))?;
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
    fn run(pool: Pool, assignment: Assignment) -> anyhow::Result<WorkerLog> {
        let Assignment { clock, deadline, plan, feeds } = assignment;
        let state = State::new(clock, plan, feeds, pool.get_node_count());
        let mut worker = Self { pool, state };
        clock.block_until_start();
        let pacer = Pacer::default();
        while let now = clock.get_time()
            && now < deadline
            && !worker.state.is_done()
        {
            let timeout = match worker.send_due_requests(now) {
                Some(wait) => match pacer.delay_poll(worker.state.open_count as u32) {
                    Duration::ZERO => wait.clamp(SLEEP_MIN, SLEEP_MAX),
                    _ => Duration::ZERO,
                },
                None => Duration::ZERO,
            };
            let Self { pool, state } = &mut worker;
            let poll_start = clock.get_time();
            pool.wait_for_events(timeout)?;
            pool.handle_events(now, &mut |ticket, response| state.end_request(ticket, response));
            state.previous_poll = poll_start;
        }
        let State { log, latencies, error, .. } = worker.state;
        error.map_or(Ok(WorkerLog { latencies: latencies.tally, ..log }), Err)
    }

    /// Returns how long nothing more can be sent, or `None` if more is due.
    fn send_due_requests(&mut self, now: Duration) -> Option<Duration> {
        let (state, mut wait) = (&mut self.state, None);
        for _ in 0..BURST_LENGTH_MAX {
            let (request, failed_node) = match state.take_resend() {
                Some((request, node)) => (Some(request), Some(node)),
                None => {
                    wait = state.get_wait(now);
                    if wait.is_some() {
                        break;
                    }
                    (state.take_request(now), None)
                }
            };
            if let Some(request) = request {
                state.queued_operation_count += request.count_operations();
                state.queues[self.pool.select_node(failed_node)].push_back((request, now));
            }
        }
        for node in 0..state.queues.len() {
            if !self.drain_queue(node, now) {
                wait = None;
            }
        }
        self.pool.flush_requests(&mut |ticket, response| self.state.end_request(ticket, response));
        wait
    }

    /// Sends the requests that wait for `node`, or moves them to other nodes. Returns false if it
    /// stopped at `BURST_LENGTH_MAX`.
    fn drain_queue(&mut self, node: usize, now: Duration) -> bool {
        let Self { pool, state } = self;
        for _ in 0..BURST_LENGTH_MAX {
            let Some(&(_, queued_time)) = state.queues[node].front() else { return true };
            let is_abandoned = !pool.is_reachable(node) || now >= queued_time + REQUEST_TIMEOUT;
            let other_node = is_abandoned.then(|| pool.select_node(Some(node)));
            if let Some(other) = other_node.filter(|&it| it != node && pool.is_reachable(it)) {
                let (request, _) = state.queues[node].pop_front().expect("the queue has a request");
                state.queues[other].push_back((request, now));
            } else if let Some(slot) = pool.acquire_slot(node) {
                let (mut request, _) =
                    state.queues[node].pop_front().expect("the queue has a request");
                state.queued_operation_count -= request.count_operations();
                let (entry, start) = (state.sent_requests.vacant_entry(), state.clock.get_time());
                request.first_send.get_or_insert(start);
                let ticket = Ticket { key: entry.key(), deadline: start + REQUEST_TIMEOUT };
                let http = &entry.insert(SentRequest { request, node, start }).request.http;
                let mut failures = Vec::new();
                pool.send_request(slot, http, ticket, &mut |ticket, _| failures.push(ticket));
                failures.into_iter().for_each(|ticket| state.end_request(ticket, None));
            } else {
                return true;
            }
        }
        false
    }
}

impl State {
    fn new(clock: Clock, plan: Arc<ReadPlan>, feeds: Vec<Feed>, node_count: usize) -> Self {
        let mut state = Self {
            clock,
            previous_poll: Duration::ZERO,
            latencies: LatencyRecorder::new(plan.get_workload()),
            plan,
            due_times: vec![None; feeds.len()],
            feeds,
            schedule: BinaryHeap::new(),
            resends: VecDeque::new(),
            queues: (0..node_count).map(|_| VecDeque::new()).collect(),
            queued_operation_count: 0,
            sent_requests: Slab::new(),
            open_count: 0,
            log: WorkerLog::default(),
            error: None,
        };
        (0..state.feeds.len()).for_each(|feed| state.schedule_feed(feed));
        state
    }

    fn end_request(&mut self, ticket: Ticket, response: Option<HttpResponse>) {
        let SentRequest { request, node, start } = self.sent_requests.remove(ticket.key);
        let Some(response) = response else { return self.resends.push_back((request, node)) };
        let end = self.clock.get_time();
        self.record_timing(&request, node, end);
        let path = request.http.path;
        self.open_count -= 1;
        self.log.response_count += 1;
        let HttpResponse { status, body } = response;
        if is_permanent_error(status) && status != StatusCode::NOT_FOUND {
            let problem = String::from_utf8_lossy(body);
            self.error = Some(anyhow!("node {node} answered {path} with {status}: {problem}"));
            return;
        }
        let result = match request.content {
            Content::Transfers { feed, batch, transfers } => {
                self.record_outcomes(feed, batch, &transfers, &response, end)
            }
            Content::Read(read) => self.record_answer(&read, &response, [start, end]),
        };
        if let Err(error) = result
            && self.log.contradictions.len() < CONTRADICTION_COUNT_MAX
        {
            let evidence = format!("node {node} gave a wrong answer to {path}: {error:#}");
            self.log.contradictions.push(evidence);
        }
    }

    /// Leaves out the requests that have no deadline.
    fn record_timing(&mut self, request: &Request, node: usize, received: Duration) {
        let workload = self.plan.get_workload();
        let (kind, deadline, shard, destination_shard) = match &request.content {
            Content::Transfers { feed, transfers, .. } => {
                let Feed::Transfers { stream, request_size, .. } = self.feeds[*feed] else {
                    unreachable!("feed {feed} has sent a transfer")
                };
                let Some(deadline) = workload.get_credit_deadline(stream) else { return };
                let [from, to] = [transfers[0].from, transfers[0].to]
                    .map(|account| get_shard(account, workload.shard_count));
                match request_size {
                    1 => (RequestKind::Transfer, deadline, from, Some(to)),
                    _ => (RequestKind::Batch, deadline, from, None),
                }
            }
            Content::Read(read) => match self.plan.get_feeds()[read.id.feed as usize].origin {
                ReadOrigin::ReadStream(index) if !workload.read_streams[index].judged => return,
                _ => (
                    read.kind.into(),
                    workload.get_read_deadline(),
                    self.plan.get_shard(read),
                    None,
                ),
            },
        };
        self.latencies.record_request(RequestTiming {
            kind,
            node: node as NodeId,
            shard,
            destination_shard,
            deadline,
            scheduled: request.scheduled,
            sent: request.first_send.expect("the request was sent"),
            polled: self.previous_poll,
            received,
        });
    }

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
    fn take_request(&mut self, now: Duration) -> Option<Request> {
        let Reverse((due, feed)) = self.schedule.pop()?;
        self.due_times[feed].take_if(|current| *current == due)?;
        let request = match &mut self.feeds[feed] {
            Feed::Transfers { source, request_size, .. } => {
                let mut source = source.lock();
                source.record_lag(now);
                // Taking only what is due at `due` keeps resends in order with new transfers.
                source.take_batch(due, *request_size).map(|(batch, transfers)| {
                    let body = Some(encode_transfers(&transfers).into());
                    let http = HttpRequest { path: TRANSFERS_PATH.into(), body };
                    let content = Content::Transfers { feed, batch, transfers };
                    Request { http, content, scheduled: due, first_send: None }
                })
            }
            Feed::Reads(next) => next.take().map(|read| {
                *next = self.plan.find_next_read(read.id.get_next());
                let http = HttpRequest { path: format_path(&read), body: None };
                Request { http, content: Content::Read(read), scheduled: due, first_send: None }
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
            StatusCode::OK => decode_outcomes(response.body, transfers).map(Some),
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
        read: &Read,
        response: &HttpResponse,
        [start, end]: [Duration; 2],
    ) -> anyhow::Result<()> {
        let answer = match (response.status, read.kind) {
            (StatusCode::OK, _) => decode_answer(response.body, read)?,
            (StatusCode::NOT_FOUND, ReadKind::Status) => ReadAnswer::NOT_FOUND,
            (StatusCode::NOT_FOUND, _) => return Err(anyhow!("status 404")),
            _ => return Ok(()),
        };
        let (logs, shard) = (&mut self.log.reads, self.plan.get_shard(read) as usize);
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
    let mut path = String::with_capacity(PATH_BYTES_MAX);
    path.extend(["/v1/accounts/", itoa::Buffer::new().format(*account)]);
    match kind {
        ReadKind::Balance => {}
        ReadKind::Status => {
            path.extend(["/transfers/", transfer_id.hyphenated().encode_lower(&mut [0; 36])]);
        }
        ReadKind::Statement => {
            let mut limit = itoa::Buffer::new();
            path.extend(["/statement?order=desc&limit=", limit.format(STATEMENT_LINE_COUNT)]);
        }
    }
    path
}
