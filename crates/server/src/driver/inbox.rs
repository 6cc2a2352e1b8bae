//! The input queues of the core thread.
//!
//! A batch holds every waiting event but only a bounded amount of client work, so a heartbeat or
//! a WAL completion never waits for more than one batch.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bursa_admission::NodeQueue;
use bursa_budget::TokenQueue;
use bursa_protocol::UnsupportedVersion;
use bursa_protocol::{RequestError, Response};
use bursa_replica::Input;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};
use tokio::task::yield_now;
use tokio::time::timeout_at;

use super::write_queue::WriteQueue;
use super::{Flow, QueuedRequest};

/// The limits on requests are in the units of `RequestCost::work`.
const QUEUED_WRITE_WORK_MAX: u32 = 1 << 21;
const QUEUED_READ_WORK_MAX: u32 = 1 << 19;
const BATCH_WRITE_WORK_MAX: u32 = 1 << 16;
const BATCH_READ_WORK_MAX: u32 = 1 << 12;

/// A token may queue this many times the work that its queue has free, which is 80% of it.
const TOKEN_SHARE_RATIO: u32 = 4;

/// A read of more work has another queue, so that its pause does not delay the light ones.
const LIGHT_READ_WORK_MAX: u32 = 1 << 8;

/// While writes arrive, each queue of reads is paced to one unit of work per this time, which is
/// about a fifth of the thread.
const READ_PACE: Duration = Duration::from_micros(1);
const READ_PACING_DURATION: Duration = Duration::from_millis(100);

const OVERLOADED: Response = Response::Failed(RequestError::Overloaded);

pub struct Inbox {
    queues: Mutex<Queues>,
    wake: Notify,
    /// Counts the transfers from their admission until an entry has covered them.
    pub node_queue: Arc<NodeQueue>,
}

pub enum Event {
    /// A peer requires a later cluster version than this binary has.
    VersionRefusal(UnsupportedVersion),
    /// Bounded by the number of outstanding jobs and of peers.
    Input(Input),
    /// Bounded by the permit, which is released once the input is handled.
    Packet(Input, #[expect(dead_code, reason = "held until dropped")] OwnedSemaphorePermit),
    /// The sender is dropped once leaderships are handed over.
    Shutdown(oneshot::Sender<()>),
}

#[derive(Default)]
pub struct Batch {
    pub events: Vec<Event>,
    pub requests: Vec<QueuedRequest>,
}

/// Requests only wait before the core's next round of their kind.
#[derive(Clone, Copy)]
pub struct NextRounds {
    pub entries: Instant,
    pub reads: Instant,
}

struct Queues {
    events: Vec<Event>,
    writes: WriteQueue,
    /// The light reads, then the heavy ones.
    reads: [ReadQueue; 2],
    pace_reads_until: Instant,
    /// Set while the thread waits and has not been notified.
    waiting_until: Option<Instant>,
    next_rounds: NextRounds,
}

struct ReadQueue {
    requests: TokenQueue<Flow, QueuedRequest>,
    work: u32,
    next_read: Instant,
}

impl Inbox {
    pub fn new() -> Self {
        let now = Instant::now();
        let queues = Queues {
            events: Vec::new(),
            writes: WriteQueue::default(),
            reads: [(); 2].map(|()| ReadQueue {
                requests: TokenQueue::default(),
                work: 0,
                next_read: now,
            }),
            pace_reads_until: now,
            waiting_until: None,
            next_rounds: NextRounds { entries: now, reads: now },
        };
        Self { queues: Mutex::new(queues), wake: Notify::new(), node_queue: Arc::default() }
    }

    pub fn push_event(&self, event: Event) {
        let mut queues = self.queues.lock();
        queues.events.push(event);
        self.wake_driver(queues);
    }

    /// Answers with `Overloaded` if the request's token has its share of the queue.
    pub fn push_request(&self, request: QueuedRequest) {
        let mut queues = self.queues.lock();
        let next_round = match request.request.is_replica_read() {
            true => queues.next_rounds.reads,
            false => queues.next_rounds.entries,
        };
        if let Some(refused) = queues.push_request(request) {
            drop(queues);
            return refused.responder.send_last(OVERLOADED);
        }
        // A wake-up before the round would only cost CPU time.
        if queues.waiting_until.is_some_and(|wake_time| wake_time > next_round) {
            self.wake_driver(queues);
        }
    }

    fn wake_driver(&self, mut queues: MutexGuard<Queues>) {
        if queues.waiting_until.take().is_some() {
            drop(queues);
            self.wake.notify_one();
        }
    }

    /// Waits for input or until `deadline`, and moves the input into the empty `batch`.
    pub async fn take_batch(&self, deadline: Instant, next_rounds: NextRounds, batch: &mut Batch) {
        let wake_time = self.queues.lock().begin_wait(deadline, next_rounds);
        if let Some(wake_time) = wake_time {
            // Waking without input is harmless.
            let _ = timeout_at(wake_time.into(), self.wake.notified()).await;
        }
        // Lets every ready socket of this thread add its packets to the batch, or send its own.
        yield_now().await;
        let mut queues = self.queues.lock();
        queues.waiting_until = None;
        queues.fill_batch(batch, Instant::now());
    }
}

impl Queues {
    /// Returns until when the driver must wait, unless it has work now.
    fn begin_wait(&mut self, deadline: Instant, next_rounds: NextRounds) -> Option<Instant> {
        self.next_rounds = next_rounds;
        let waiting_reads = self.reads.iter().filter(|queue| !queue.requests.is_empty());
        let wake_time = waiting_reads.map(|queue| queue.next_read).fold(deadline, Instant::min);
        let is_empty = self.events.is_empty() && self.writes.is_empty();
        self.waiting_until = (is_empty && wake_time > Instant::now()).then_some(wake_time);
        self.waiting_until
    }

    /// Returns the request if its token has no room.
    fn push_request(&mut self, request: QueuedRequest) -> Option<QueuedRequest> {
        let (work, flow) = (request.cost.work, request.responder.flow);
        let reads = &mut self.reads[usize::from(work > LIGHT_READ_WORK_MAX)];
        let (work_max, (queued_work, token_work)) = match request.cost.has_write_priority {
            true => (QUEUED_WRITE_WORK_MAX, self.writes.get_work(flow.token)),
            false => (
                QUEUED_READ_WORK_MAX,
                (reads.work, reads.requests.get_queued_cost(flow.token) as u32),
            ),
        };
        if token_work >= TOKEN_SHARE_RATIO * work_max.saturating_sub(queued_work) {
            return Some(request);
        }
        if request.cost.has_write_priority {
            self.writes.push_request(request);
        } else {
            reads.work += work;
            reads.requests.push_item(flow.token, flow, work.into(), request);
        }
        None
    }

    fn fill_batch(&mut self, batch: &mut Batch, now: Instant) {
        std::mem::swap(&mut self.events, &mut batch.events);
        if self.writes.take_requests(BATCH_WRITE_WORK_MAX, &mut batch.requests) > 0 {
            self.pace_reads_until = now + READ_PACING_DURATION;
        }
        for queue in self.reads.iter_mut().filter(|queue| now >= queue.next_read) {
            let work = batch.take_requests(BATCH_READ_WORK_MAX, || queue.pop_request(now));
            if now < self.pace_reads_until {
                queue.next_read = now + READ_PACE * work;
            }
        }
    }
}

impl ReadQueue {
    /// Refuses the abandoned reads that precede the result.
    fn pop_request(&mut self, now: Instant) -> Option<QueuedRequest> {
        loop {
            let request = self.requests.pop_item()?;
            self.work -= request.cost.work;
            if !request.responder.is_abandoned(now) {
                return Some(request);
            }
            request.responder.send_last(OVERLOADED);
        }
    }
}

impl Batch {
    /// Takes requests until their work reaches `work_max`, and returns that work.
    fn take_requests(
        &mut self,
        work_max: u32,
        mut pop: impl FnMut() -> Option<QueuedRequest>,
    ) -> u32 {
        let mut work = 0;
        while work < work_max
            && let Some(request) = pop()
        {
            work += request.cost.work;
            self.requests.push(request);
        }
        work
    }
}

#[cfg(test)]
mod tests {
    use bursa_budget::MemoryBudget;
    use bursa_protocol::Request;
    use tokio::sync::mpsc;

    use super::*;
    use crate::driver::{Reply, RequestCost, RequestPermit, Responder};

    fn create_request(
        request: Request,
        has_write_priority: bool,
        work: u32,
        replies: mpsc::UnboundedSender<Reply>,
    ) -> QueuedRequest {
        let reservation = MemoryBudget::new(0).add_connection().force_reserve(0);
        let (flow, permit) = (Flow::default(), RequestPermit { reservation, _slot: None });
        let responder = Responder {
            tag: 0,
            flow,
            replies,
            permit,
            transfer_permit: None,
            read_deadline: None,
            cancellation: None,
        };
        let cost = RequestCost { has_write_priority, work, request_bytes: 0, page_bytes: 0 };
        QueuedRequest { request, cost, responder }
    }

    fn push_requests(
        inbox: &Inbox,
        has_write_priority: bool,
        work: u32,
        count: u32,
    ) -> mpsc::UnboundedReceiver<Reply> {
        let (replies, receiver) = mpsc::unbounded_channel();
        for _ in 0..count {
            inbox.push_request(create_request(
                Request::GetNodeStatus,
                has_write_priority,
                work,
                replies.clone(),
            ));
        }
        receiver
    }

    /// Returns the number of events, writes and reads in the next batch.
    fn count_batch(inbox: &Inbox, now: Instant) -> (usize, usize, usize) {
        let mut batch = Batch::default();
        inbox.queues.lock().fill_batch(&mut batch, now);
        let write_count =
            batch.requests.iter().filter(|request| request.cost.has_write_priority).count();
        (batch.events.len(), write_count, batch.requests.len() - write_count)
    }

    #[test]
    fn an_event_does_not_wait_behind_a_full_queue() {
        let inbox = Inbox::new();
        let capacity = (QUEUED_WRITE_WORK_MAX / BATCH_WRITE_WORK_MAX * 4).div_ceil(5);
        let mut replies = push_requests(&inbox, true, BATCH_WRITE_WORK_MAX, capacity + 1);
        inbox.push_event(Event::Input(Input::PeerDown(1)));
        assert_eq!(count_batch(&inbox, Instant::now()), (1, 1, 0));
        let refusal = replies.try_recv().unwrap().frame.response;
        assert_eq!(refusal, Response::Failed(RequestError::Overloaded));
        assert!(replies.try_recv().is_err());
    }

    #[test]
    fn a_token_that_floods_a_queue_on_many_connections_neither_excludes_nor_delays_another() {
        for is_write in [false, true] {
            let (inbox, (replies, mut refusals)) = (Inbox::new(), mpsc::unbounded_channel());
            let push_request = |token, connection_id| {
                let mut request =
                    create_request(Request::GetNodeStatus, is_write, 256, replies.clone());
                request.responder.flow = Flow { token, connection_id, ..Flow::default() };
                inbox.push_request(request);
            };
            (0..10_000).for_each(|connection_id| push_request(1, connection_id));
            assert!(std::iter::from_fn(|| refusals.try_recv().ok()).count() > 0);
            push_request(3, 10_000);
            let mut batch = Batch::default();
            inbox.queues.lock().fill_batch(&mut batch, Instant::now());
            assert!(batch.requests.iter().any(|it| it.responder.flow.token == 3), "{is_write}");
        }
    }

    #[test]
    fn an_abandoned_read_is_refused_and_takes_no_part_of_the_batch() {
        let (inbox, now) = (Inbox::new(), Instant::now());
        let (replies, mut receiver) = mpsc::unbounded_channel();
        let (closed_replies, _) = mpsc::unbounded_channel();
        let later = now + Duration::from_secs(1);
        for (deadline, replies) in [(now, &replies), (later, &closed_replies), (later, &replies)] {
            let mut request =
                create_request(Request::GetNodeStatus, false, BATCH_READ_WORK_MAX, replies.clone());
            request.responder.read_deadline = Some(deadline);
            inbox.push_request(request);
        }
        assert_eq!(count_batch(&inbox, now), (0, 0, 1));
        assert_eq!(count_batch(&inbox, now), (0, 0, 0));
        assert_eq!(receiver.try_recv().unwrap().frame.response, OVERLOADED);
        assert!(receiver.try_recv().is_err());
    }

    #[test]
    fn reads_are_paced_only_while_writes_arrive() {
        let inbox = Inbox::new();
        let now = Instant::now();
        push_requests(&inbox, false, BATCH_READ_WORK_MAX, 1000);
        assert_eq!(count_batch(&inbox, now), (0, 0, 1));
        push_requests(&inbox, true, BATCH_WRITE_WORK_MAX, 2);
        assert_eq!(count_batch(&inbox, now), (0, 1, 1));
        assert_eq!(count_batch(&inbox, now), (0, 1, 0));
        // A light read does not wait for the pause of the heavy ones.
        push_requests(&inbox, false, LIGHT_READ_WORK_MAX, 1);
        assert_eq!(count_batch(&inbox, now), (0, 0, 1));
        assert_eq!(count_batch(&inbox, now + READ_PACE * BATCH_READ_WORK_MAX), (0, 0, 1));
    }
}
