//! Lets a handler answer before it has read the body.
//!
//! hyper closes a connection whose body is dropped unread, and the kernel then resets it. The client
//! gets a broken pipe in place of the status, and a reverse proxy takes the node for failed.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};

use axum::body::Bytes;
use axum::http::{HeaderValue, Request, StatusCode, header};
use axum::response::Response;
use bursa_api::{BODY_BYTES_MAX, BODY_TIMEOUT};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::time::timeout;

use super::stream_budget::StreamBudget;
use crate::connection_table::Connection;

/// Discards its unread rest in the background when it is dropped.
pub struct RequestBody {
    /// Absent after its end or an error.
    incoming: Option<Incoming>,
    connection: Arc<Connection>,
    /// Present over HTTP/2.
    stream_budget: Option<Arc<StreamBudget>>,
}

/// What decides whether a connection can serve another request.
#[derive(Clone, Copy)]
pub struct BodyHeaders {
    is_too_long: bool,
    expects_continue: bool,
}

impl RequestBody {
    pub fn wrap(
        incoming: Incoming,
        connection: &Arc<Connection>,
        stream_budget: Option<&Arc<StreamBudget>>,
    ) -> axum::body::Body {
        if incoming.is_end_stream() {
            return axum::body::Body::empty();
        }
        axum::body::Body::new(Self {
            incoming: Some(incoming),
            connection: Arc::clone(connection),
            stream_budget: stream_budget.cloned(),
        })
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some(incoming) = &mut self.incoming else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(incoming).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.incoming = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.incoming.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.incoming.as_ref().map_or(SizeHint::with_exact(0), Incoming::size_hint)
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        let Some(incoming) = self.incoming.take().filter(|it| !it.is_end_stream()) else { return };
        self.connection.has_unread_body.store(true, Ordering::Relaxed);
        // Without memory for it, the stream is reset after its response.
        let charge = self.stream_budget.as_ref().map(|budget| budget.charge_stream(0));
        if !is_too_long(&incoming) && !matches!(charge, Some(None)) {
            let connection = Arc::clone(&self.connection);
            tokio::spawn(async move {
                if timeout(BODY_TIMEOUT, discard_body(incoming)).await == Ok(true) {
                    connection.has_unread_body.store(false, Ordering::Relaxed);
                }
                drop(charge);
            });
        }
    }
}

fn is_too_long(incoming: &Incoming) -> bool {
    incoming.size_hint().lower() > BODY_BYTES_MAX as u64
}

/// Returns whether the body has ended within `BODY_BYTES_MAX`.
async fn discard_body(mut incoming: Incoming) -> bool {
    let mut length = 0;
    while length <= BODY_BYTES_MAX {
        match std::future::poll_fn(|context| Pin::new(&mut incoming).poll_frame(context)).await {
            Some(Ok(frame)) => length += frame.data_ref().map_or(0, Bytes::len),
            end => return end.is_none(),
        }
    }
    false
}

impl BodyHeaders {
    pub fn new(request: &Request<Incoming>) -> Self {
        let expects_continue = request.headers().contains_key(header::EXPECT);
        Self { is_too_long: is_too_long(request.body()), expects_continue }
    }

    /// Announces the close if the rest of the body is too long or too slow to discard. After an error, a
    /// client that expects `100 Continue` may send its next request in place of the body.
    pub fn mark_response(self, mut response: Response) -> Response {
        let status = response.status();
        if self.is_too_long
            || matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::PAYLOAD_TOO_LARGE)
            || self.expects_continue && status.as_u16() >= 400
        {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}
