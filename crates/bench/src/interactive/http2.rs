//! The client side of HTTP/2: the `h2` crate on buffers in memory, polled without a runtime.

use std::cell::RefCell;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use anyhow::{Context as _, bail};
use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use h2::RecvStream;
use h2::client::{Builder, ResponseFuture, SendRequest};
use http::header::{AUTHORIZATION, CONTENT_LENGTH};
use http::uri::PathAndQuery;
use http::{HeaderValue, Method, Request, StatusCode, Uri};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::exchange::{HttpRequest, HttpResponse, OnEnd, Ticket};

/// Unless the server allows fewer.
const STREAM_COUNT_MAX: usize = 256;
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

/// What every request to one node has.
pub struct CommonHead {
    pub uri: Uri,
    pub authorization: HeaderValue,
}

pub struct Session {
    sender: SendRequest<Bytes>,
    driver: h2::client::Connection<MemoryStream, Bytes>,
    buffers: Rc<RefCell<StreamBuffers>>,
    streams: Slab<Stream>,
    /// No stream has an earlier deadline.
    earliest_deadline: Duration,
    /// By the keys of `streams`. Each adds its key to `woken_keys`.
    wakers: Vec<Waker>,
    woken_keys: Arc<Mutex<Vec<usize>>>,
    /// A copy of the sender's, which takes a lock. Zero until the server's settings arrive.
    stream_count_max: usize,
    /// It has refused a request, or has ended.
    is_closing: bool,
}

struct Stream {
    ticket: Ticket,
    stage: Stage,
}

enum Stage {
    Head(ResponseFuture),
    Body { status: StatusCode, stream: RecvStream, bytes: Vec<u8> },
}

struct StreamWaker {
    key: usize,
    woken_keys: Arc<Mutex<Vec<usize>>>,
}

struct MemoryStream(Rc<RefCell<StreamBuffers>>);

#[derive(Default)]
struct StreamBuffers {
    input: BytesMut,
    /// The caller's buffer, during a poll.
    output: Vec<u8>,
}

impl Session {
    pub fn start(output: &mut Vec<u8>) -> anyhow::Result<Self> {
        let buffers = Rc::<RefCell<StreamBuffers>>::default();
        let handshake = Builder::new()
            .initial_max_send_streams(0)
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .handshake(MemoryStream(Rc::clone(&buffers)));
        let (sender, driver) =
            pin!(handshake).now_or_never().context("the preface has blocked")??;
        output.append(&mut buffers.borrow_mut().output);
        let (streams, wakers, woken_keys, stream_count_max, is_closing) = Default::default();
        let mut session = Self {
            sender,
            driver,
            buffers,
            streams,
            earliest_deadline: Duration::MAX,
            wakers,
            woken_keys,
            stream_count_max,
            is_closing,
        };
        session.poll_driver(output)?;
        Ok(session)
    }

    pub fn has_capacity(&self) -> bool {
        !self.is_closing && self.streams.len() < self.stream_count_max
    }

    pub fn is_finished(&self) -> bool {
        self.is_closing && self.streams.is_empty()
    }

    /// The request leaves with the next call of [`Self::poll_driver`].
    pub fn queue_request(
        &mut self,
        head: &CommonHead,
        request: &HttpRequest,
        ticket: Ticket,
        on_end: &mut impl OnEnd,
    ) {
        let Ok(response) = self.open_stream(head, request) else {
            self.is_closing = true;
            return on_end(ticket, None);
        };
        self.earliest_deadline = self.earliest_deadline.min(ticket.deadline);
        let key = self.streams.insert(Stream { ticket, stage: Stage::Head(response) });
        if key == self.wakers.len() {
            let woken_keys = Arc::clone(&self.woken_keys);
            self.wakers.push(Arc::new(StreamWaker { key, woken_keys }).into());
        }
        self.poll_stream(key, on_end);
    }

    pub fn receive(
        &mut self,
        input: &mut &[u8],
        output: &mut Vec<u8>,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        self.buffers.borrow_mut().input.extend_from_slice(std::mem::take(input));
        self.poll_driver(output)?;
        if self.stream_count_max == 0 {
            self.stream_count_max = self.sender.current_max_send_streams().min(STREAM_COUNT_MAX);
        }
        while let Some(key) = { self.woken_keys.lock().pop() } {
            self.poll_stream(key, on_end);
        }
        // Window updates leave with the next poll of the driver. The input that the server can still
        // send causes one, since `h2` grants more when half of a window is used.
        Ok(())
    }

    /// Cancels the requests whose deadlines are not after `now`.
    pub fn expire_requests(
        &mut self,
        now: Duration,
        output: &mut Vec<u8>,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        if now < self.earliest_deadline {
            return Ok(());
        }
        let stream_count = self.streams.len();
        self.streams.retain(|_, stream| {
            let is_open = stream.ticket.deadline > now;
            if !is_open {
                on_end(stream.ticket, None);
            }
            is_open
        });
        let deadlines = self.streams.iter().map(|(_, stream)| stream.ticket.deadline);
        self.earliest_deadline = deadlines.min().unwrap_or(Duration::MAX);
        if self.streams.len() == stream_count { Ok(()) } else { self.poll_driver(output) }
    }

    fn open_stream(
        &mut self,
        head: &CommonHead,
        HttpRequest { path, body }: &HttpRequest,
    ) -> anyhow::Result<ResponseFuture> {
        let mut parts = head.uri.clone().into_parts();
        parts.path_and_query = Some(PathAndQuery::try_from(path.as_str())?);
        let mut request = Request::new(());
        *request.uri_mut() = Uri::from_parts(parts)?;
        request.headers_mut().insert(AUTHORIZATION, head.authorization.clone());
        if let Some(body) = body {
            *request.method_mut() = Method::POST;
            request.headers_mut().insert(CONTENT_LENGTH, body.len().into());
        }
        let (response, mut stream) = self.sender.send_request(request, body.is_none())?;
        if let Some(body) = body {
            stream.send_data(body.clone(), true)?;
        }
        Ok(response)
    }

    pub fn poll_driver(&mut self, output: &mut Vec<u8>) -> anyhow::Result<()> {
        std::mem::swap(output, &mut self.buffers.borrow_mut().output);
        let poll = self.driver.poll_unpin(&mut Context::from_waker(Waker::noop()));
        std::mem::swap(output, &mut self.buffers.borrow_mut().output);
        match poll {
            Poll::Pending => {}
            // The last responses may still be unread.
            Poll::Ready(Ok(())) => self.is_closing = true,
            Poll::Ready(Err(error)) => bail!(error),
        }
        Ok(())
    }

    fn poll_stream(&mut self, key: usize, on_end: &mut impl OnEnd) {
        let Some(Stream { ticket, stage }) = self.streams.get_mut(key) else { return };
        let Poll::Ready(result) = stage.poll_response(&mut Context::from_waker(&self.wakers[key]))
        else {
            return;
        };
        on_end(
            *ticket,
            result.as_ref().ok().map(|(status, body)| HttpResponse { status: *status, body }),
        );
        self.streams.remove(key);
    }
}

impl Stage {
    fn poll_response(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<(StatusCode, Bytes), h2::Error>> {
        loop {
            match self {
                Self::Head(response) => {
                    let (head, stream) = ready!(response.poll_unpin(context))?.into_parts();
                    *self = Self::Body { status: head.status, stream, bytes: Vec::new() };
                }
                Self::Body { status, stream, bytes } => {
                    let Some(chunk) = ready!(stream.poll_data(context)).transpose()? else {
                        return Poll::Ready(Ok((*status, std::mem::take(bytes).into())));
                    };
                    stream.flow_control().release_capacity(chunk.len())?;
                    if bytes.is_empty() && stream.is_end_stream() {
                        return Poll::Ready(Ok((*status, chunk)));
                    }
                    bytes.extend_from_slice(&chunk);
                }
            }
        }
    }
}

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        self.woken_keys.lock().push(self.key);
    }
}

impl AsyncRead for MemoryStream {
    /// It registers no waker, since the driver is polled after each input.
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let input = &mut self.0.borrow_mut().input;
        if input.is_empty() {
            return Poll::Pending;
        }
        let length = input.len().min(buffer.remaining());
        buffer.put_slice(&input[..length]);
        input.advance(length);
        if input.is_empty() {
            // A new allocation is more likely to be in the cache.
            *input = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MemoryStream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.borrow_mut().output.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
