//! The transfers that a client holds for one shard, from admission until a log entry covers them.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_admission::Statistics;
use bursa_protocol::{RequestError, Response, Transfer};

use crate::admission::{Admission, Reservation};
use crate::window::{Permit, WINDOW_MAX, Window};
use crate::{Call, CallOptions};

/// The transfers that the client holds for a shard, unless that is overloaded.
const HELD_TRANSFERS_MAX: usize = 3 * WINDOW_MAX;

/// A transfer that has waited this long for the window is shed.
pub const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

/// A shard counts as overloaded for this long after the client last held most of its limit, or
/// a ticket expired.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);

/// While the open calls of a shard have more transfers, a new call does not wait out an overload.
const OPEN_TRANSFERS_MAX: usize = 1 << 21;

#[derive(Debug)]
pub struct ClientCore {
    policy: FlowPolicy,
    admission: Admission,
    window: Window,
    /// With the time at which each was queued.
    queued: BTreeMap<TicketId, (Reservation, Duration)>,
    sent: BTreeMap<TicketId, (Reservation, Permit)>,
    next_ticket: TicketId,
    overloaded_until: Duration,
    /// The transfers of all open calls, whatever their stage.
    open_transfer_count: usize,
    /// Of the transfers that the client itself has reported as shed.
    pub statistics: Statistics,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlowPolicy {
    Shed(QueueOrder),
    /// Sends everything at once. It only serves to test that nodes protect themselves.
    Unlimited,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum QueueOrder {
    #[default]
    OldestFirst,
    /// Lowers the median latency under overload. It is off because the transfers that then expire
    /// include those of light payers. See journal/client-overload.md.
    NewestFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TicketId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Send,
    /// The ticket has waited too long, and is released.
    Expired,
}

impl TicketId {
    /// Of an attempt that no [`ClientCore`] limits.
    pub(crate) const NONE: Self = Self(u64::MAX);
}

impl Default for FlowPolicy {
    fn default() -> Self {
        Self::Shed(QueueOrder::default())
    }
}

impl ClientCore {
    pub fn new(policy: FlowPolicy) -> Self {
        let limit = if policy == FlowPolicy::Unlimited { usize::MAX } else { HELD_TRANSFERS_MAX };
        Self {
            policy,
            admission: Admission::new(limit),
            window: Window::default(),
            queued: BTreeMap::new(),
            sent: BTreeMap::new(),
            next_ticket: TicketId(0),
            overloaded_until: Duration::ZERO,
            open_transfer_count: 0,
            statistics: Statistics::default(),
        }
    }

    /// The length of `transfers` must be passed to [`Self::close_call`] when the call is dropped.
    pub fn open_call(&mut self, transfers: Vec<Transfer>, mut options: CallOptions) -> Call {
        self.open_transfer_count += transfers.len();
        if self.open_transfer_count > OPEN_TRANSFERS_MAX {
            options.overload_deadline = Duration::ZERO;
        }
        Call::new(transfers, options)
    }

    pub fn close_call(&mut self, transfer_count: usize) {
        self.open_transfer_count -= transfer_count;
    }

    /// Returns the transfers that are queued, or sent and not yet covered by a log entry.
    pub fn get_held_count(&self) -> usize {
        self.admission.held_count
    }

    /// Returns a copy of the admission state, unless there is ample room. A caller that tests
    /// payers against it need not create the transfers that would be shed.
    pub fn copy_admission(&self) -> Option<Admission> {
        self.admission.is_contended().then(|| self.admission.clone())
    }

    /// Returns the next queued ticket that has a verdict. Call it until `None` after any change.
    pub fn poll_ticket(&mut self, now: Duration) -> Option<(TicketId, Verdict)> {
        let (&oldest, (reservation, queued_at)) = self.queued.first_key_value()?;
        if now >= *queued_at + QUEUE_TIMEOUT {
            let expired_count = reservation.transfer_count;
            self.overloaded_until = now + OVERLOAD_DURATION;
            self.adapt_limit(expired_count, now);
            self.release_ticket(oldest);
            return Some((oldest, Verdict::Expired));
        }
        let (id, (reservation, _)) = match self.policy {
            FlowPolicy::Shed(_) if !self.window.has_room() => None,
            FlowPolicy::Shed(QueueOrder::NewestFirst) => self.queued.pop_last(),
            _ => self.queued.pop_first(),
        }?;
        let permit = self.window.acquire_permit(reservation.transfer_count, now);
        self.sent.insert(id, (reservation, permit));
        Some((id, Verdict::Send))
    }

    /// Adapts the window to `response`, and releases the ticket unless it is still in the node's
    /// queue or must be sent to another node.
    pub fn record_response(&mut self, id: TicketId, response: &Response, now: Duration) {
        let Some((reservation, permit)) = self.sent.get(&id) else { return };
        let (transfer_count, permit) = (reservation.transfer_count, *permit);
        match response {
            Response::Transfers(updates) if updates.retry_after_ms == 0 => {
                self.window.record_answer(permit, now);
                // A limit below what is held would shed every payer, so half of the room stays.
                self.adapt_limit(transfer_count / 2, now);
                self.release_ticket(id);
            }
            Response::Transfers(_)
            | Response::Failed(RequestError::Shed { .. } | RequestError::Overloaded) => {
                self.window.record_shed(permit, now);
            }
            _ => {}
        }
    }

    /// Must be called for each ticket when its attempt ends or is dropped. It may be repeated.
    pub fn release_ticket(&mut self, id: TicketId) {
        if let Some((reservation, permit)) = self.sent.remove(&id) {
            self.window.release_permit(permit);
            self.admission.release(reservation);
        } else if let Some((reservation, _)) = self.queued.remove(&id) {
            self.admission.release(reservation);
        }
    }

    pub(crate) fn get_admission_mut(&mut self) -> &mut Admission {
        &mut self.admission
    }

    pub(crate) fn queue_ticket(&mut self, reservation: Reservation, now: Duration) -> TicketId {
        if self.admission.held_count > self.admission.limit / 8 * 5 {
            self.overloaded_until = now + OVERLOAD_DURATION;
        }
        let id = self.next_ticket;
        self.next_ticket.0 += 1;
        self.queued.insert(id, (reservation, now));
        id
    }

    /// A long queue absorbs a stall, but under a lasting overload it only adds latency.
    fn adapt_limit(&mut self, decrease: usize, now: Duration) {
        if self.policy == FlowPolicy::Unlimited {
            return;
        }
        let Admission { held_count, limit, .. } = self.admission;
        let lowered = limit.saturating_sub(decrease).min(held_count / 2 * 3);
        let size = self.window.get_size();
        self.admission.limit = if now < self.overloaded_until {
            lowered.max(size / 4 * 7)
        } else if self.queued.is_empty() {
            HELD_TRANSFERS_MAX
        } else {
            // More would expire in the queue, whoever pays it.
            lowered.max(3 * size).min(HELD_TRANSFERS_MAX)
        };
    }
}
