//! Charges the HTTP/2 streams that wait for their answer, and those that stay open only because of their client.
//!
//! The API charges large responses. A small one costs little over HTTP/1, but an HTTP/2 connection
//! can leave one unread on each of its streams.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::HeaderValue;
use axum::http::header::CACHE_CONTROL;
use axum::response::Response;
use bursa_api::CHARGED_RESPONSE_BYTES_MIN;
use bursa_budget::{ConnectionMemory, MemoryClass, OPEN_REQUEST_BYTES, Reservation};
use hyper::body::{Buf, Frame, SizeHint};
use parking_lot::Mutex;

/// The task, the state and the headers of a stream.
const STREAM_BYTES: usize = 2 << 10;

/// Counts as one of the connection's fixed buffers, so that a prompt reader takes no lock.
const UNCHARGED_BYTES_MAX: usize = 32 << 10;

/// So many open requests count as the connection's fixed buffers.
const UNCHARGED_REQUEST_COUNT_MAX: usize = 8;

/// Further ones are reserved in blocks of this many, so that few of them take the budget's lock.
const BLOCK_REQUEST_COUNT: usize = 16;

pub struct StreamBudget {
    memory: Arc<ConnectionMemory>,
    held_bytes: AtomicUsize,
    /// Only the connection's task locks it.
    request_blocks: Mutex<Vec<Reservation>>,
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
        Arc::new(Self { memory, held_bytes: AtomicUsize::new(0), request_blocks: Mutex::default() })
    }

    /// Returns whether the connection's token has memory for one more than `open_count` requests.
    pub fn admit_request(&self, open_count: usize) -> bool {
        let mut blocks = self.request_blocks.lock();
        while open_count >= UNCHARGED_REQUEST_COUNT_MAX + blocks.len() * BLOCK_REQUEST_COUNT {
            let bytes = BLOCK_REQUEST_COUNT * OPEN_REQUEST_BYTES;
            let Some(block) = self.memory.try_reserve(MemoryClass::Stream, bytes) else {
                return false;
            };
            blocks.push(block);
        }
        true
    }

    /// Returns the blocks that `open_count` requests would not need even if none were uncharged.
    pub fn release_requests(&self, open_count: usize) {
        let is_idle = open_count <= UNCHARGED_REQUEST_COUNT_MAX / 2;
        let block_count = if is_idle { 0 } else { open_count.div_ceil(BLOCK_REQUEST_COUNT) };
        self.request_blocks.lock().truncate(block_count);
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
    mut response: Response,
    budget: Option<&Arc<StreamBudget>>,
) -> Result<Response<Charged<Body>>, &'static str> {
    let length = response.body().size_hint().exact().unwrap_or(u64::MAX) as usize;
    let mut charge = (budget.filter(|_| length < CHARGED_RESPONSE_BYTES_MIN))
        .map(|budget| budget.charge_stream(length).ok_or("no memory is free for unread responses"))
        .transpose()?;
    // Without a body, only a header stays in memory until the response is sent.
    if length == 0 && charge.is_some() {
        let value = response
            .headers_mut()
            .entry(CACHE_CONTROL)
            .or_insert(HeaderValue::from_static("no-store"));
        let bytes = Bytes::from_owner(Charged { content: value.clone(), charge: charge.take() });
        *value = HeaderValue::from_maybe_shared(bytes).expect("it was a header's value");
        // The HPACK table would keep any other value.
        value.set_sensitive(true);
    }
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

impl AsRef<[u8]> for Charged<HeaderValue> {
    fn as_ref(&self) -> &[u8] {
        self.content.as_bytes()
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

#[cfg(test)]
mod tests {
    use bursa_budget::MemoryBudget;

    use super::*;

    #[test]
    fn open_requests_are_charged_to_their_token_until_they_end() {
        let budget = MemoryBudget::new(4 << 20);
        let connect = |token| {
            let memory = budget.add_connection();
            memory.set_client(&[token; 32]);
            StreamBudget::new(memory)
        };
        let count_admitted =
            |it: &StreamBudget| (0..256).take_while(|&count| it.admit_request(count)).count();
        let connections = [2, 2, 2, 2, 4].map(connect);
        let counts = connections.each_ref().map(|it| count_admitted(it));
        assert!(
            counts[0] == 256 && counts[3] == UNCHARGED_REQUEST_COUNT_MAX && counts[4] > 100,
            "{counts:?}"
        );
        connections.iter().for_each(|it| it.release_requests(1));
        assert!(connections.iter().all(|it| it.memory.get_held_bytes() == 0));
    }

    #[test]
    fn a_response_without_a_body_is_charged_as_long_as_its_headers_exist() {
        let budget = StreamBudget::new(MemoryBudget::new(4 << 20).add_connection());
        let create_head =
            |_| charge_response(Response::default(), Some(&budget)).unwrap().into_parts().0;
        let heads = Vec::from_iter((0..256).map(create_head));
        assert_eq!(budget.memory.get_held_bytes(), 256 * STREAM_BYTES - UNCHARGED_BYTES_MAX);
        assert_eq!(heads[255].headers[CACHE_CONTROL], "no-store");
        drop(heads);
        assert_eq!(budget.memory.get_held_bytes(), 0);
    }
}
