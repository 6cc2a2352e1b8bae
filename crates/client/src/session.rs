//! Multiplexes concurrent requests over one connection.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::wire::{RequestFrame, ResponseFrame};
use bursa_protocol::{Request, Response};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};

use crate::Connection;

const WATCHDOG_INTERVAL: Duration = Duration::from_secs(1);

/// A connection that owes a response for this many intervals is closed. This only replaces
/// connections whose packets are being dropped; the router leaves a silent leader much sooner.
const SILENT_INTERVALS_MAX: u32 = 10;

/// An unused connection is closed, so that the connection count follows the traffic.
const IDLE_INTERVALS_MAX: u32 = 60;

const RECEIVE_BATCH_LENGTH: usize = 256;

pub struct Session {
    requests: mpsc::Sender<RequestFrame>,
    table: Arc<Mutex<RequestTable>>,
}

#[derive(Default)]
struct RequestTable {
    /// The sender of each open request's next response.
    senders: HashMap<u64, oneshot::Sender<Delivery>>,
    next_tag: u64,
    /// Watchdog intervals since the last response or, if later, the first request after it.
    quiet_intervals: u32,
    /// Ignores cluster maps, which the router requests during every outage and need no replica.
    last_response_at: Option<Instant>,
    is_response_due: bool,
    is_closed: bool,
}

/// The responses to one request. Dropping it discards any that follow.
pub struct ResponseStream {
    session: Arc<Session>,
    tag: u64,
    /// `None` once `tag` is known to have left the table.
    receiver: Option<oneshot::Receiver<Delivery>>,
    /// Whether dropping it before the last response sends `Request::CancelRead`.
    pub is_cancellable: bool,
}

/// An element of a linked list of responses, of which a request has at most two per transfer.
/// Most requests have one, for which an `mpsc` channel would allocate a block of 32.
struct Delivery {
    response: Response,
    next: Option<oneshot::Receiver<Self>>,
}

impl Session {
    pub fn start(connection: Connection) -> Arc<Self> {
        let table = Arc::<Mutex<RequestTable>>::default();
        let session = Arc::new(Self { requests: connection.requests, table: Arc::clone(&table) });
        tokio::spawn(async move {
            dispatch_responses(connection.responses, &table).await;
            table.lock().close();
        });
        session
    }

    /// Ends the open requests at once, and the connection at the next watchdog interval.
    pub fn close(&self) {
        self.table.lock().close();
    }

    pub fn is_closed(&self) -> bool {
        // The tasks of a runtime that has ended have not closed the table.
        self.requests.is_closed() || self.table.lock().is_closed
    }

    pub fn get_last_response_time(&self) -> Option<Instant> {
        self.table.lock().last_response_at
    }

    /// Returns `None` if the connection is closed. In that case, or if the future is dropped,
    /// nothing was sent.
    pub async fn send_request(
        self: Arc<Self>,
        request: Request,
        deadline: Option<Instant>,
    ) -> Option<ResponseStream> {
        let permit = self.requests.reserve().await.ok()?;
        let (sender, receiver) = oneshot::channel();
        let tag = self.table.lock().register_sender(sender)?;
        let mut frame = RequestFrame::without_timeout(tag, request);
        if let Some(deadline) = deadline {
            let timeout = deadline.saturating_duration_since(Instant::now());
            frame.timeout_ms = timeout.as_millis().try_into().unwrap_or(frame.timeout_ms);
        }
        permit.send(frame);
        Some(ResponseStream { session: self, tag, receiver: Some(receiver), is_cancellable: false })
    }
}

impl RequestTable {
    fn close(&mut self) {
        self.is_closed = true;
        self.senders.clear();
    }

    fn register_sender(&mut self, sender: oneshot::Sender<Delivery>) -> Option<u64> {
        if self.is_closed {
            return None;
        }
        if !std::mem::replace(&mut self.is_response_due, true) {
            self.quiet_intervals = 0;
        }
        self.next_tag += 1;
        self.senders.insert(self.next_tag, sender);
        Some(self.next_tag)
    }

    fn deliver_responses(&mut self, frames: impl Iterator<Item = ResponseFrame>) {
        let now = Instant::now();
        for ResponseFrame { tag, response } in frames {
            if !matches!(response, Response::ClusterMap(_)) {
                self.last_response_at = Some(now);
            }
            let Some(sender) = self.senders.remove(&tag) else { continue };
            let next = (!response.is_last()).then(|| {
                let (next_sender, next_receiver) = oneshot::channel();
                self.senders.insert(tag, next_sender);
                next_receiver
            });
            // The receiver outlives its entry in `senders`.
            let _ = sender.send(Delivery { response, next });
        }
        self.quiet_intervals = 0;
        self.is_response_due = false;
    }

    /// Counts one watchdog interval, and returns whether the connection has timed out.
    fn advance_watchdog(&mut self) -> bool {
        self.quiet_intervals += 1;
        let limit = if self.is_response_due { SILENT_INTERVALS_MAX } else { IDLE_INTERVALS_MAX };
        self.is_closed |= self.quiet_intervals > limit;
        self.is_closed
    }
}

async fn dispatch_responses(
    mut responses: mpsc::Receiver<ResponseFrame>,
    table: &Mutex<RequestTable>,
) {
    let mut watchdog = tokio::time::interval(WATCHDOG_INTERVAL);
    watchdog.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut frames = Vec::new();
    loop {
        tokio::select! {
            count = responses.recv_many(&mut frames, RECEIVE_BATCH_LENGTH) => match count {
                0 => return,
                _ => table.lock().deliver_responses(frames.drain(..)),
            },
            _ = watchdog.tick() => if table.lock().advance_watchdog() {
                return;
            },
        }
    }
}

impl ResponseStream {
    /// Returns `None` after the last response, or once the connection is closed.
    pub async fn receive_response(&mut self) -> Option<Response> {
        let delivery = self.receiver.as_mut()?.await;
        self.receiver = None;
        let Delivery { response, next } = delivery.ok()?;
        self.receiver = next;
        Some(response)
    }
}

impl Drop for ResponseStream {
    fn drop(&mut self) {
        if self.receiver.is_some()
            && self.session.table.lock().senders.remove(&self.tag).is_some()
            && self.is_cancellable
        {
            // If the queue is full, the read ends at its timeout.
            let frame = RequestFrame::without_timeout(self.tag, Request::CancelRead);
            let _ = self.session.requests.try_send(frame);
        }
    }
}
