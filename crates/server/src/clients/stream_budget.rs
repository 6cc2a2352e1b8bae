//! Charges the HTTP/2 streams that have been answered, and stay open only because of their client.
//!
//! The API charges large responses. A small one costs little over HTTP/1, but an HTTP/2 connection
//! can leave one unread on each of its streams.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use bursa_api::CHARGED_RESPONSE_BYTES_MIN;
use bursa_budget::{ConnectionMemory, MemoryClass, Reservation};
use futures::FutureExt;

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

struct ChargedBody {
    bytes: Bytes,
    _charge: StreamCharge,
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

    /// The charge goes with the bytes, which the HTTP library keeps after it has dropped their body.
    /// An error resets the stream, since an error response would be left unread too.
    pub fn charge_response(self: &Arc<Self>, response: Response) -> Result<Response, &'static str> {
        let length = response.body().size_hint().exact().unwrap_or(0) as usize;
        if !(1..CHARGED_RESPONSE_BYTES_MIN).contains(&length) {
            return Ok(response);
        }
        let charge = self.charge_stream(length).ok_or("no memory is free for unread responses")?;
        Ok(response.map(|body| {
            let bytes = axum::body::to_bytes(body, length).now_or_never().and_then(Result::ok);
            let bytes = bytes.expect("a body of known length is in memory");
            Body::from(Bytes::from_owner(ChargedBody { bytes, _charge: charge }))
        }))
    }
}

impl Drop for StreamCharge {
    fn drop(&mut self) {
        self.budget.held_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
        if self.reservation.is_some() {
            self.budget.memory.download.remove_message();
        }
    }
}

impl AsRef<[u8]> for ChargedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
