//! HTTP/1 or HTTP/2 on one client connection, whichever its first bytes are.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::Cursor;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{StatusCode, Version};
use axum::response::IntoResponse;
use bursa_api::{Api, Problem, ResponseFuture};
use bursa_budget::{ConnectionMemory, MemoryClass};
use bursa_http2::frame::CLIENT_PREFACE;
use bursa_protocol::wire::UPGRADE_PATH;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::AsyncReadExt;
use tokio::sync::watch;

use super::http1::{Ending, serve_plain_requests};
use super::http2::serve_http2;
use super::request_body::{BodyHeaders, RequestBody};
use super::transport::{ClientStream, Transport};
use crate::connection_table::Connection;
use crate::gated_future::GatedFuture;

/// Limits the size of a request's head. No budget covers it.
const HTTP_BUFFER_BYTES: usize = 32 << 10;

/// With more shards, a cursor of the event feed may need a head of twice that size.
const SHORT_CURSOR_SHARD_COUNT_MAX: u32 = 2048;

/// Covers the idle time before a request too.
const REQUEST_HEAD_TIMEOUT: Duration = Duration::from_secs(60);

/// A longer head of a stream is charged, since a connection can have 256 of them.
const UNCHARGED_HEAD_BYTES_MAX: usize = 2 << 10;

/// Passes the requests of one connection to the API.
pub struct Service {
    pub connection: Arc<Connection>,
    pub head_bytes_max: usize,
    api: Api,
    memory: Arc<ConnectionMemory>,
    has_recent_request: AtomicBool,
}

/// Begins when the node stops or the connection is idle. The open requests are still answered.
pub struct Closing<'a>(Option<GatedFuture<BoxFuture<'a, ()>>>);

pub async fn serve_http(
    stream: impl ClientStream,
    connection: &Arc<Connection>,
    api: Api,
    shutdown: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let has_long_cursors = api.get_shard_count() > SHORT_CURSOR_SHARD_COUNT_MAX;
    let service = &Service {
        connection: Arc::clone(connection),
        head_bytes_max: HTTP_BUFFER_BYTES << u32::from(has_long_cursors),
        api,
        memory: connection.get_memory(),
        has_recent_request: AtomicBool::new(false),
    };
    // The node waits until every receiver is dropped, so one must outlast the signal.
    let closing = &mut Closing::new(service, shutdown.clone());
    let mut transport = Transport::new(stream);
    while transport.input.len() < CLIENT_PREFACE.len()
        && CLIENT_PREFACE.starts_with(&transport.input)
    {
        let receive = poll_fn(|context| match closing.has_begun(context) {
            true => Poll::Ready(Ok(None)),
            false => transport.poll_receive(context, |_| ()),
        });
        if receive.await?.is_none() {
            return Ok(());
        }
    }
    if transport.input.starts_with(CLIENT_PREFACE) {
        return Ok(Box::pin(serve_http2(transport, service, closing)).await?);
    }
    match serve_plain_requests(&mut transport, service, closing).await? {
        Ending::Closed => Ok(()),
        Ending::OtherRequest => Box::pin(serve_with_hyper(transport, service, closing)).await,
    }
}

async fn serve_with_hyper(
    transport: Transport<impl ClientStream>,
    service: &Service,
    closing: &mut Closing<'_>,
) -> anyhow::Result<()> {
    let connection = &service.connection;
    let serve_request = service_fn(move |request: Request<_>| {
        if request.version() < Version::HTTP_11 {
            connection.resets_unless_shut_down.store(true, Ordering::Relaxed);
        }
        let body_headers = BodyHeaders::new(&request);
        let mut request = request.map(|body| Body::new(RequestBody::new(body, connection)));
        if request.uri().path() == UPGRADE_PATH {
            request.extensions_mut().insert(Arc::clone(connection));
        }
        let response = service.serve_request(request);
        response.map(move |response| Ok::<_, Infallible>(body_headers.mark_response(response)))
    });
    let (reader, writer) = tokio::io::split(transport.stream);
    let stream = tokio::io::join(Cursor::new(transport.input).chain(reader), writer);
    let mut hyper = pin!(
        Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(REQUEST_HEAD_TIMEOUT)
            .max_buf_size(service.head_bytes_max)
            // Otherwise hyper may copy a body, and release its reservation before it is sent.
            .writev(true)
            .serve_connection(TokioIo::new(stream), serve_request)
            .with_upgrades()
    );
    tokio::select! {
        biased;
        result = &mut hyper => return Ok(result?),
        () = poll_fn(|context| closing.poll_start(context)) => {}
    }
    hyper.as_mut().graceful_shutdown();
    Ok(hyper.await?)
}

impl<'a> Closing<'a> {
    fn new(service: &'a Service, mut shutdown: watch::Receiver<()>) -> Self {
        let wait_until_idle = async {
            loop {
                tokio::time::sleep(REQUEST_HEAD_TIMEOUT).await;
                if !service.has_recent_request.swap(false, Ordering::Relaxed) {
                    return;
                }
            }
        };
        let wait = async move {
            tokio::select! {
                _ = shutdown.changed() => {}
                () = wait_until_idle => {}
            }
        };
        Self(Some(GatedFuture::new(wait.boxed())))
    }

    /// If it has not, the task is woken when it does.
    pub fn has_begun(&mut self, context: &mut Context) -> bool {
        self.poll_start(context).is_ready()
    }

    fn poll_start(&mut self, context: &mut Context) -> Poll<()> {
        self.0.take_if(|wait| wait.poll_unpin(context).is_ready());
        if self.0.is_none() { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Service {
    pub fn serve_request(&self, request: Request) -> ResponseFuture {
        self.has_recent_request.store(true, Ordering::Relaxed);
        // The limit of hyper's buffer applies only to a head that is incomplete after a read.
        let head_bytes = measure_head(&request);
        if head_bytes > self.head_bytes_max {
            return self.refuse_long_head();
        }
        if head_bytes <= UNCHARGED_HEAD_BYTES_MAX || request.version() < Version::HTTP_2 {
            return self.api.serve_request(request, &self.memory);
        }
        let Some(reservation) = self.memory.try_reserve(MemoryClass::Request, head_bytes) else {
            let detail = format!("the node has no memory free for a head of {head_bytes} bytes");
            return create_refusal(StatusCode::SERVICE_UNAVAILABLE, detail);
        };
        self.api.serve_request(request, &self.memory).inspect(|_| drop(reservation)).boxed()
    }

    /// Has no effect unless `request` is a valid one of the frequent kinds.
    pub fn serve_direct_request(&self, mut request: Request) -> Option<ResponseFuture> {
        self.has_recent_request.store(true, Ordering::Relaxed);
        self.api.serve_direct_request(&mut request, &self.memory)
    }

    pub fn refuse_long_head(&self) -> ResponseFuture {
        let bytes_max = self.head_bytes_max;
        let detail = format!("the request's head is longer than the limit of {bytes_max} bytes");
        create_refusal(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, detail)
    }
}

fn create_refusal(status: StatusCode, detail: String) -> ResponseFuture {
    future::ready(Problem::new(status, detail).into_response()).boxed()
}

fn measure_head(request: &Request) -> usize {
    let target_bytes = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let lines = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + 4);
    let framing_bytes = request.method().as_str().len() + "  HTTP/1.1\r\n\r\n".len();
    framing_bytes + target_bytes + lines.sum::<usize>()
}
