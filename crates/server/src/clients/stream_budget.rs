//! Charges the HTTP/2 streams that have been answered, and stay open only because of their client.
//!
//! The API charges large responses. A small one costs little over HTTP/1, but an HTTP/2 connection
//! can leave one unread on each of its streams.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use bursa_api::CHARGED_RESPONSE_BYTES_MIN;
use bursa_budget::{ConnectionMemory, MemoryClass, Reservation};
use hyper::body::{Buf, Frame, SizeHint};

/// The task, the state and the headers of a stream.
const STREAM_BYTES: usize = 2 << 10;

/// Counts as one of the connection's fixed buffers, so that a prompt reader takes no lock.
const UNCHARGED_BYTES_MAX: usize = 32 << 10;

pub struct StreamBudget {
    memory: Arc<ConnectionMemory>,
    held_bytes: AtomicUsize,
}

/// Returns its bytes when dropped. With a reservation, it runs the connection's stall timer.
pub struct StreamCharge {
    budget: Arc<StreamBudget>,
    bytes: usize,
    reservation: Option<Reservation>,
}

/// A body or its bytes. The charge goes with the bytes, which the HTTP library keeps after it has
/// dropped their body.
pub struct Charged<T> {
    content: T,
    charge: Option<StreamCharge>,
}

impl StreamBudget {
    pub fn new(memory: Arc<ConnectionMemory>) -> Arc<Self> {
        Arc::new(Self { memory, held_bytes: AtomicUsize::new(0) })
    }

    /// Charges a stream that holds `body_bytes`. Returns `None` if the node has no memory free.
    pub fn charge_stream(self: &Arc<Self>, body_bytes: usize) -> Option<StreamCharge> {
        let bytes = STREAM_BYTES + body_bytes;
        let held_bytes = self.held_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes;
        let mut charge = StreamCharge { budget: Arc::clone(self), bytes, reservation: None };
        if held_bytes > UNCHARGED_BYTES_MAX {
            charge.reservation = Some(self.memory.try_reserve(MemoryClass::Page, bytes)?);
            self.memory.download.add_message();
        }
        Some(charge)
    }
}

/// `budget` is present over HTTP/2. An error resets the stream, since an error response would be left
/// unread too.
pub fn charge_response(
    response: Response,
    budget: Option<&Arc<StreamBudget>>,
) -> Result<Response<Charged<Body>>, &'static str> {
    let length = response.body().size_hint().exact().unwrap_or(0) as usize;
    let charge = (budget.filter(|_| (1..CHARGED_RESPONSE_BYTES_MIN).contains(&length)))
        .map(|budget| budget.charge_stream(length).ok_or("no memory is free for unread responses"))
        .transpose()?;
    Ok(response.map(|content| Charged { content, charge }))
}

impl Drop for StreamCharge {
    fn drop(&mut self) {
        self.budget.held_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
        if self.reservation.is_some() {
            self.budget.memory.download.remove_message();
        }
    }
}

impl HttpBody for Charged<Body> {
    type Data = Charged<Bytes>;
    type Error = axum::Error;

    /// A body of known length is in memory, and has one frame.
    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Self::Data>, Self::Error>>> {
        let Self { content, charge } = &mut *self;
        let add_charge = |content| Charged { content, charge: charge.take() };
        Pin::new(content).poll_frame(context).map_ok(|frame| frame.map_data(add_charge))
    }

    fn is_end_stream(&self) -> bool {
        self.content.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.content.size_hint()
    }
}

impl Buf for Charged<Bytes> {
    fn remaining(&self) -> usize {
        self.content.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.content
    }

    fn advance(&mut self, byte_count: usize) {
        self.content.advance(byte_count);
    }
}
