//! Carries a request's body from its connection to its handler.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use axum::body::{Body, Bytes};
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;

/// The connection bounds the unread bytes. It drops the handler if the body cannot be completed.
pub struct BodySender(Arc<Mutex<Channel>>);

struct BodyReceiver(Arc<Mutex<Channel>>);

struct Channel {
    unread: Vec<u8>,
    /// Since the last call of [`BodySender::take_read_count`].
    read_count: usize,
    /// Includes `unread`.
    remaining_bytes: Option<u64>,
    is_complete: bool,
    /// Present while the handler waits for bytes.
    waker: Option<Waker>,
}

/// An empty body has no sender. The connection learns of reads by polling the handler, so the body
/// must not move to another task.
pub fn create_body(length: Option<u64>) -> (Option<BodySender>, Body) {
    if length == Some(0) {
        return (None, Body::empty());
    }
    let channel = Arc::new(Mutex::new(Channel {
        unread: Vec::new(),
        read_count: 0,
        remaining_bytes: length,
        is_complete: false,
        waker: None,
    }));
    (Some(BodySender(Arc::clone(&channel))), Body::new(BodyReceiver(channel)))
}

impl BodySender {
    pub fn send_bytes(&self, bytes: &[u8], is_last: bool) {
        let mut channel = self.0.lock();
        channel.unread.extend_from_slice(bytes);
        channel.is_complete = is_last;
        channel.waker.take().into_iter().for_each(Waker::wake);
    }

    pub fn get_unread_count(&self) -> usize {
        self.0.lock().unread.len()
    }

    pub fn take_read_count(&self) -> usize {
        std::mem::take(&mut self.0.lock().read_count)
    }
}

impl hyper::body::Body for BodyReceiver {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let mut channel = self.0.lock();
        let bytes = std::mem::take(&mut channel.unread);
        if bytes.is_empty() {
            channel.waker = (!channel.is_complete).then(|| context.waker().clone());
            return if channel.is_complete { Poll::Ready(None) } else { Poll::Pending };
        }
        channel.read_count += bytes.len();
        channel.remaining_bytes = channel.remaining_bytes.map(|rest| rest - bytes.len() as u64);
        Poll::Ready(Some(Ok(Frame::data(bytes.into()))))
    }

    fn is_end_stream(&self) -> bool {
        let channel = self.0.lock();
        channel.is_complete && channel.unread.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().remaining_bytes.map(SizeHint::with_exact).unwrap_or_default()
    }
}
