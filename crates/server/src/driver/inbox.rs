//! The input queues of the core thread.
//!
//! A batch holds every waiting event but only a bounded amount of client work, so a heartbeat or
//! a WAL completion never waits for more than one batch.

mod budget;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bursa_protocol::{LedgerOperation, Operation, Request, RequestError, Response, ShardId};
use bursa_replica::Input;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

pub use self::budget::TransferPermit;
use self::budget::{Flow, TransferBudget};
use super::QueuedRequest;

/// The limits on requests are in the units of `RequestCost::work`.
const QUEUED_WRITE_WORK_MAX: u32 = 1 << 21;
const QUEUED_READ_WORK_MAX: u32 = 1 << 19;
const BATCH_WRITE_WORK_MAX: u32 = 1 << 16;
const BATCH_READ_WORK_MAX: u32 = 1 << 12;

/// While writes arrive, reads are paced to one unit of work per this time, which is about a fifth
/// of the thread.
const READ_PACE: Duration = Duration::from_micros(1);
const READ_PACING_DURATION: Duration = Duration::from_millis(100);

/// A request does not wake the thread if it will wake by itself this soon.
const WAKE_DELAY_MAX: Duration = Duration::from_millis(1);

const OVERLOADED: Response = Response::Failed(RequestError::Overloaded);

pub struct Inbox {
    queues: Mutex<Queues>,
    wake: Condvar,
    transfer_budget: Arc<TransferBudget>,
}

pub enum Event {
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

struct Queues {
    events: Vec<Event>,
    writes: RequestQueue,
    reads: RequestQueue,
    next_read: Instant,
    pace_reads_until: Instant,
    /// Set while the thread waits and has not been notified.
    waiting_until: Option<Instant>,
}

#[derive(Default)]
struct RequestQueue {
    requests: VecDeque<QueuedRequest>,
    work: u32,
}

impl Inbox {
    pub fn new() -> Self {
        let now = Instant::now();
        let queues = Queues {
            events: Vec::new(),
            writes: RequestQueue::default(),
            reads: RequestQueue::default(),
            next_read: now,
            pace_reads_until: now,
            waiting_until: None,
        };
        Self { queues: Mutex::new(queues), wake: Condvar::new(), transfer_budget: Arc::default() }
    }

    pub fn push_event(&self, event: Event) {
        let mut queues = self.queues.lock();
        queues.events.push(event);
        self.wake_thread(queues, |_| true);
    }

    /// If false, `push_request` would refuse transfers, so they need not be decoded.
    pub fn has_transfer_capacity(&self, connection_id: u64, shard: ShardId) -> bool {
        self.transfer_budget.has_capacity(Flow { connection_id, shard })
    }

    /// Answers with `Overloaded` if the request's queue or the transfer budget is full.
    pub fn push_request(&self, connection_id: u64, request: QueuedRequest) {
        if let Request::Shard { shard, operation: Operation::Ledger(operation) } = &request.request
            && let LedgerOperation::Transfer { transfers, .. } = operation
        {
            let flow = Flow { connection_id, shard: *shard };
            match self.transfer_budget.try_acquire(flow, transfers.len() as u32) {
                None => return request.responder.send_last(OVERLOADED),
                permit => request.responder.transfer_permit.set(permit),
            }
        }
        let mut queues = self.queues.lock();
        let (queue, work_max) = match request.cost.is_write {
            true => (&mut queues.writes, QUEUED_WRITE_WORK_MAX),
            false => (&mut queues.reads, QUEUED_READ_WORK_MAX),
        };
        if queue.work >= work_max {
            drop(queues);
            return request.responder.send_last(OVERLOADED);
        }
        queue.work += request.cost.work;
        queue.requests.push_back(request);
        self.wake_thread(queues, |wake_time| wake_time > Instant::now() + WAKE_DELAY_MAX);
    }

    fn wake_thread(&self, mut queues: MutexGuard<Queues>, is_late: impl FnOnce(Instant) -> bool) {
        if queues.waiting_until.take_if(|wake_time| is_late(*wake_time)).is_some() {
            drop(queues);
            self.wake.notify_one();
        }
    }

    /// Waits for input or until `deadline`, and moves the input into the empty `batch`.
    pub fn take_batch(&self, deadline: Instant, batch: &mut Batch) {
        let mut queues = self.queues.lock();
        if queues.events.is_empty() && queues.writes.requests.is_empty() {
            let has_reads = !queues.reads.requests.is_empty();
            let wake_time = if has_reads { deadline.min(queues.next_read) } else { deadline };
            if wake_time > Instant::now() {
                queues.waiting_until = Some(wake_time);
                self.wake.wait_until(&mut queues, wake_time);
                queues.waiting_until = None;
            }
        }
        queues.fill_batch(batch, Instant::now());
    }
}

impl Queues {
    fn fill_batch(&mut self, batch: &mut Batch, now: Instant) {
        std::mem::swap(&mut self.events, &mut batch.events);
        if self.writes.take_requests(BATCH_WRITE_WORK_MAX, &mut batch.requests) > 0 {
            self.pace_reads_until = now + READ_PACING_DURATION;
        }
        if now >= self.next_read {
            let work = self.reads.take_requests(BATCH_READ_WORK_MAX, &mut batch.requests);
            if now < self.pace_reads_until {
                self.next_read = now + READ_PACE * work;
            }
        }
    }
}

impl RequestQueue {
    /// Takes requests until their work reaches `work_max`, and returns that work.
    fn take_requests(&mut self, work_max: u32, output: &mut Vec<QueuedRequest>) -> u32 {
        let mut work = 0;
        while work < work_max
            && let Some(request) = self.requests.pop_front()
        {
            work += request.cost.work;
            output.push(request);
        }
        self.work -= work;
        work
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{TransferUpdates, Wait};
    use tokio::sync::mpsc;

    use super::*;
    use crate::driver::{Reply, RequestCost, Responder};

    fn push_requests(
        inbox: &Inbox,
        is_write: bool,
        work: u32,
        count: u32,
    ) -> mpsc::UnboundedReceiver<Reply> {
        let (replies, receiver) = mpsc::unbounded_channel();
        for _ in 0..count {
            let responder = Responder::new(0, replies.clone());
            let cost = RequestCost { is_write, work, bytes: 0 };
            inbox.push_request(
                0,
                QueuedRequest { request: Request::GetNodeStatus, cost, responder },
            );
        }
        receiver
    }

    /// Returns the number of events, writes and reads in the next batch.
    fn count_batch(inbox: &Inbox, now: Instant) -> (usize, usize, usize) {
        let mut batch = Batch::default();
        inbox.queues.lock().fill_batch(&mut batch, now);
        let write_count = batch.requests.iter().filter(|request| request.cost.is_write).count();
        (batch.events.len(), write_count, batch.requests.len() - write_count)
    }

    #[test]
    fn an_event_does_not_wait_behind_a_full_queue() {
        let inbox = Inbox::new();
        let capacity = QUEUED_WRITE_WORK_MAX / BATCH_WRITE_WORK_MAX;
        let mut replies = push_requests(&inbox, true, BATCH_WRITE_WORK_MAX, capacity + 1);
        inbox.push_event(Event::Input(Input::PeerDown(1)));
        assert_eq!(count_batch(&inbox, Instant::now()), (1, 1, 0));
        let refusal = replies.try_recv().unwrap().frame.response;
        assert_eq!(refusal, Response::Failed(RequestError::Overloaded));
        assert!(replies.try_recv().is_err());
    }

    #[test]
    fn the_first_response_returns_the_transfer_budget() {
        let inbox = Inbox::new();
        let (replies, mut receiver) = mpsc::unbounded_channel();
        while receiver.is_empty() {
            let transfers = LedgerOperation::Transfer { transfers: Vec::new(), wait: Wait::Saved };
            let request = Request::Shard { shard: 3, operation: Operation::Ledger(transfers) };
            let cost = RequestCost { is_write: true, work: 1, bytes: 0 };
            let responder = Responder::new(0, replies.clone());
            inbox.push_request(7, QueuedRequest { request, cost, responder });
        }
        assert_eq!(receiver.try_recv().unwrap().frame.response, OVERLOADED);

        let mut batch = Batch::default();
        inbox.take_batch(Instant::now(), &mut batch);
        assert!(!inbox.has_transfer_capacity(7, 3));
        batch.requests[0].responder.send_update(Response::Transfers(TransferUpdates::default()));
        assert!(inbox.has_transfer_capacity(7, 3));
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
        assert_eq!(count_batch(&inbox, now + READ_PACE * BATCH_READ_WORK_MAX), (0, 0, 1));
    }
}
