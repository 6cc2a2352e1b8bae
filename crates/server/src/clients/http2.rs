//! Serves HTTP/2. The connection's task polls the handlers of its streams, so the responses that
//! become ready together share a write.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use axum::body::{Body, Bytes};
use axum::http::Method;
use axum::response::Response;
use bursa_api::{BODY_BYTES_MAX, ResponseFuture};
use bursa_http2::frame::{CLIENT_PREFACE, StreamId};
use bursa_http2::{Application, Limits, Output, RequestHead, Server};
use hyper::body::{Body as _, Buf};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;

use super::body_channel::{BodySender, create_body};
use super::http_connection::{Closing, Service};
use super::read_pause::ReadPause;
use super::response_fields::with_added_fields;
use super::transport::{ClientStream, Transport};

const STREAM_COUNT_MAX: u32 = 256;

/// The bytes of request bodies that no handler has read yet. No budget covers them.
const CONNECTION_WINDOW_BYTES: u32 = 512 << 10;
const STREAM_WINDOW_BYTES: u32 = 128 << 10;

/// With this much unsent output, the bodies of responses wait.
const BODY_BACKLOG_BYTES_MAX: usize = 48 << 10;

/// With this much, the connection is not read. That bounds the answers to a client that never reads.
const BACKLOG_BYTES_MAX: usize = 128 << 10;

/// The thread's other connections get a turn after this many reads.
const READ_COUNT_MAX: usize = 8;

thread_local! {
    static OUTPUT: RefCell<Output> = RefCell::default();
}

struct Connection<'a, Stream> {
    transport: Transport<Stream>,
    server: Server<Exchange>,
    requests: Requests<'a>,
    /// The streams that the current turn polls, and then those that wait for the backlog.
    due_streams: Vec<StreamId>,
    pause: ReadPause,
}

struct Requests<'a> {
    service: &'a Service,
    wake_list: Arc<WakeList>,
}

struct WakeList {
    streams: Mutex<(Vec<StreamId>, TaskState)>,
    task: Waker,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TaskState {
    Waiting,
    /// It takes the list before it waits again.
    Awake,
}

struct StreamWaker {
    stream: StreamId,
    wake_list: Arc<WakeList>,
}

struct Exchange {
    waker: Waker,
    request_body: Option<BodySender>,
    stage: Stage,
}

enum Stage {
    Handling {
        response: ResponseFuture,
        is_head_request: bool,
    },
    /// `chunk` is the unsent rest of the body's last frame.
    Sending {
        body: Body,
        chunk: Bytes,
    },
}

/// The input of `transport` must start with the client's preface.
pub async fn serve_http2(
    mut transport: Transport<impl ClientStream>,
    service: &Service,
    closing: &mut Closing<'_>,
) -> io::Result<()> {
    let limits = Limits {
        stream_count_max: STREAM_COUNT_MAX,
        head_bytes_max: service.head_bytes_max,
        stream_window_bytes: STREAM_WINDOW_BYTES,
        connection_window_bytes: CONNECTION_WINDOW_BYTES,
        discarded_bytes_max: BODY_BYTES_MAX,
    };
    let task = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let wake_list = Arc::new(WakeList { streams: (Vec::new(), TaskState::Awake).into(), task });
    let (mut requests, mut output) = (Requests { service, wake_list }, Output::default());
    let mut server = Server::start(limits, &mut output);
    transport.process_input(|input| {
        *input = &input[CLIENT_PREFACE.len()..];
        receive_frames(&mut server, input, &mut requests, &mut output);
    });
    let mut connection = Connection {
        transport,
        server,
        requests,
        due_streams: Vec::new(),
        pause: ReadPause::default(),
    };
    poll_fn(|context| {
        OUTPUT.with_borrow_mut(|shared_output| {
            shared_output.bytes.clear();
            shared_output.bytes.extend(std::mem::take(&mut output.bytes));
            connection.poll_turn(context, closing, shared_output)
        })
    })
    .await?;
    connection.transport.stream.shutdown().await
}

fn receive_frames(
    server: &mut Server<Exchange>,
    input: &mut &[u8],
    requests: &mut Requests,
    output: &mut Output,
) {
    if let Err(error) = server.receive(input, requests, output) {
        tracing::debug!(%error, "the client has violated HTTP/2");
    }
}

impl<Stream: ClientStream> Connection<'_, Stream> {
    /// Is ready once the connection should be closed.
    fn poll_turn(
        &mut self,
        context: &mut Context,
        closing: &mut Closing<'_>,
        output: &mut Output,
    ) -> Poll<io::Result<()>> {
        self.requests.wake_list.streams.lock().1 = TaskState::Awake;
        if closing.has_begun(context) {
            self.server.begin_shutdown(output);
        }
        let Some(has_more_input) = self.read_frames(context, output)? else {
            return Poll::Ready(Ok(()));
        };
        let mut streams = std::mem::take(&mut self.due_streams);
        let mut list = self.requests.wake_list.streams.lock();
        streams.append(&mut list.0);
        list.1 = TaskState::Waiting;
        drop(list);
        if streams.len() > STREAM_COUNT_MAX as usize {
            streams.sort_unstable();
            streams.dedup();
        }
        streams.retain(|&stream| self.poll_stream(stream, output));
        // Streams with long bodies take turns.
        if !streams.is_empty() {
            streams.rotate_left(1);
        }
        self.due_streams = streams;
        if !has_more_input {
            self.pause.start_if_due(context);
        }

        let is_flushed = self.transport.poll_send(context, &output.bytes)?.is_ready();
        if is_flushed && self.server.is_finished() {
            return Poll::Ready(Ok(()));
        }
        let backlog_bytes = self.transport.get_backlog_bytes();
        if has_more_input && backlog_bytes < BACKLOG_BYTES_MAX && !self.server.is_finished()
            || !self.due_streams.is_empty() && backlog_bytes < BODY_BACKLOG_BYTES_MAX
        {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Returns whether it has stopped before the input was exhausted, or `None` at the client's close.
    fn read_frames(
        &mut self,
        context: &mut Context,
        output: &mut Output,
    ) -> io::Result<Option<bool>> {
        let Self { transport, server, requests, pause, .. } = self;
        if pause.is_active(context) {
            return Ok(Some(false));
        }
        for _ in 0..READ_COUNT_MAX {
            if transport.get_backlog_bytes() + output.bytes.len() >= BACKLOG_BYTES_MAX
                || server.is_finished()
            {
                break;
            }
            let receive = |input: &mut &[u8]| receive_frames(server, input, requests, output);
            match transport.poll_receive(context, receive)? {
                Poll::Ready(Some(())) => {}
                Poll::Ready(None) => return Ok(None),
                Poll::Pending => return Ok(Some(false)),
            }
        }
        Ok(Some(true))
    }

    /// Returns whether the stream waits for the backlog to shrink.
    fn poll_stream(&mut self, stream: StreamId, output: &mut Output) -> bool {
        let Some(exchange) = self.server.get_exchange(stream) else { return false };
        let (body, chunk) = match &mut exchange.stage {
            Stage::Sending { body, chunk } => (std::mem::take(body), std::mem::take(chunk)),
            &mut Stage::Handling { ref mut response, is_head_request } => {
                let poll = response.as_mut().poll(&mut Context::from_waker(&exchange.waker));
                let Poll::Ready(response) = poll else {
                    if let Some(count @ 1..) =
                        exchange.request_body.as_ref().map(BodySender::take_read_count)
                    {
                        self.server.release_body(stream, count, output);
                    }
                    return false;
                };
                let Some(body) = self.send_head(stream, response, is_head_request, output) else {
                    return false;
                };
                (body, Bytes::new())
            }
        };
        self.send_body(stream, body, chunk, output)
    }

    /// Returns the body, unless the response is complete.
    fn send_head(
        &mut self,
        stream: StreamId,
        response: Response,
        is_head_request: bool,
        output: &mut Output,
    ) -> Option<Body> {
        self.pause.record_response(&response);
        let is_last = is_head_request || response.body().is_end_stream();
        let head = (response.status(), response.headers());
        with_added_fields(&response, |fields| {
            self.server.send_head(stream, head, fields, is_last, output)
        });
        (!is_last).then(|| response.into_body())
    }

    /// Returns whether the stream waits for the backlog to shrink.
    fn send_body(
        &mut self,
        stream: StreamId,
        mut body: Body,
        mut chunk: Bytes,
        output: &mut Output,
    ) -> bool {
        const REASON: &str = "the response is incomplete";
        let is_blocked = loop {
            if self.transport.get_backlog_bytes() + output.bytes.len() >= BODY_BACKLOG_BYTES_MAX {
                break true;
            }
            let mut is_last = body.is_end_stream();
            if chunk.is_empty() {
                let waker = &self.server.get_exchange(stream).expect(REASON).waker;
                match Pin::new(&mut body).poll_frame(&mut Context::from_waker(waker)) {
                    Poll::Ready(Some(Ok(frame))) => {
                        (chunk, is_last) =
                            (frame.into_data().unwrap_or_default(), body.is_end_stream());
                    }
                    Poll::Ready(Some(Err(_))) => {
                        self.server.abort_response(stream, output);
                        return false;
                    }
                    Poll::Ready(None) => is_last = true,
                    Poll::Pending => break false,
                }
            }
            let length = self.server.send_data(stream, &chunk, is_last, output);
            if length == chunk.len() && is_last {
                return false;
            } else if length == chunk.len() {
                // This releases the chunk's reservation, which the next one may be waiting for.
                chunk = Bytes::new();
            } else if length == 0 {
                break false;
            } else {
                chunk.advance(length);
            }
        };
        self.server.get_exchange(stream).expect(REASON).stage = Stage::Sending { body, chunk };
        is_blocked
    }
}

impl Application for Requests<'_> {
    type Exchange = Exchange;

    fn start_exchange(
        &mut self,
        stream: StreamId,
        head: RequestHead,
        body_length: Option<u64>,
    ) -> Exchange {
        let (request_body, body) = create_body(body_length);
        let stage = match head {
            RequestHead::Valid(request) => Stage::Handling {
                is_head_request: request.method() == Method::HEAD,
                response: self.service.serve_request(request.map(|()| body)),
            },
            RequestHead::TooLong => Stage::Handling {
                response: self.service.refuse_long_head(),
                is_head_request: false,
            },
        };
        let wake_list = Arc::clone(&self.wake_list);
        let waker = Waker::from(Arc::new(StreamWaker { stream, wake_list }));
        waker.wake_by_ref();
        Exchange { waker, request_body, stage }
    }

    fn receive_body(&mut self, exchange: &mut Exchange, bytes: &[u8], is_last: bool) {
        exchange.request_body.iter().for_each(|body| body.send_bytes(bytes, is_last));
    }

    fn resume_response(&mut self, exchange: &mut Exchange) {
        if matches!(exchange.stage, Stage::Sending { .. }) {
            exchange.waker.wake_by_ref();
        }
    }
}

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut list = self.wake_list.streams.lock();
        list.0.push(self.stream);
        if std::mem::replace(&mut list.1, TaskState::Awake) == TaskState::Waiting {
            drop(list);
            self.wake_list.task.wake_by_ref();
        }
    }
}
