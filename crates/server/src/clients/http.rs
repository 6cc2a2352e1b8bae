//! The client port: the HTTP API, and the upgrade to the binary protocol.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use bursa_api::{Api, ApiState, Authenticator, Problem};
use bursa_budget::MemoryBudget;
use bursa_protocol::wire::{UPGRADE_PATH, UPGRADE_PROTOCOL};
use futures::TryFutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::server::Acceptor;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

use super::handshake_queue::HandshakeQueue;
use super::request_body::{BodyHeaders, RequestBody};
use super::socket::ClientSocket;
use super::{Principal, Sessions};
use crate::connection_table::{Connection, ConnectionTable};
use crate::socket::{accept_connection, configure_client_stream};
use crate::tls::ClientPortTls;

/// The buffers of one connection, which no budget covers. The first holds one TLS record, and the
/// last limits the size of a request's head.
const TLS_READ_BUFFER_BYTES: usize = 17 << 10;
const TLS_WRITE_BUFFER_BYTES: usize = 64 << 10;
const HTTP_BUFFER_BYTES: usize = 32 << 10;

/// With more shards, a cursor of the event feed may need a head of twice that size.
const SHORT_CURSOR_SHARD_COUNT_MAX: u32 = 2048;

const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const TLS_HANDSHAKES_PER_THREAD: usize = 4;

/// Covers the idle time before a request too.
const REQUEST_HEAD_TIMEOUT: Duration = Duration::from_secs(60);

/// Drops a client that is unreachable or does not read.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

pub struct HttpServer {
    /// Each connection holds a receiver. A send asks them to close after the current request.
    shutdown: watch::Sender<()>,
}

#[derive(Clone)]
struct UpgradeState {
    authenticator: Arc<Authenticator>,
    sessions: Arc<Sessions>,
}

/// The limits of the client port.
pub struct ClientLimits {
    pub connections: Arc<ConnectionTable>,
    /// Apart from that of the binary protocol, since an HTTP request waits for binary ones.
    pub http_budget: Arc<MemoryBudget>,
}

impl HttpServer {
    /// Must be called within the client runtime.
    pub fn start(
        listener: TcpListener,
        tls: Option<ClientPortTls>,
        api: ApiState,
        sessions: Arc<Sessions>,
        limits: ClientLimits,
    ) -> Self {
        let budgets = [&limits.http_budget, sessions.get_budget()].map(Arc::clone);
        let connections = Arc::clone(&limits.connections);
        tokio::spawn(async move { connections.evict_stalled_connections(&budgets).await });
        let authenticator = Arc::new(Authenticator::new(&api.client));
        let state = UpgradeState { authenticator, sessions };
        let upgrade = get(upgrade_connection).with_state(state);
        let api = Api::new(api, Router::new().route(UPGRADE_PATH, upgrade));
        let (shutdown, mut receiver) = watch::channel(());
        let accept_loop = accept_connections(listener, tls, api, limits, receiver.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = accept_loop => {}
                _ = receiver.changed() => {}
            }
        });
        Self { shutdown }
    }

    /// Stops accepting connections, and waits for the HTTP requests in progress.
    pub async fn drain_requests(self) {
        self.shutdown.send_replace(());
        // The rest are cut off, and their clients resend.
        let _ = timeout(DRAIN_TIMEOUT, self.shutdown.closed()).await;
    }
}

async fn accept_connections(
    listener: TcpListener,
    tls: Option<ClientPortTls>,
    api: Api,
    limits: ClientLimits,
    shutdown: watch::Receiver<()>,
) {
    let turn_count = TLS_HANDSHAKES_PER_THREAD * Handle::current().metrics().num_workers();
    let tls = tls.map(|tls| (tls, HandshakeQueue::start(turn_count)));
    loop {
        let (stream, address) = accept_connection(&listener).await;
        if let Err(error) = configure_client_stream(&stream, SILENCE_TIMEOUT) {
            tracing::debug!(%address, %error, "cannot configure a client connection");
            continue;
        }
        let slot = limits.connections.admit_connection(limits.http_budget.add_connection()).await;
        let connection = Arc::clone(&slot.connection);
        let socket = ClientSocket::new(stream, slot);
        let (tls, api, shutdown) = (tls.clone(), api.clone(), shutdown.clone());
        tokio::spawn(async move {
            let serve = serve_socket(socket, &connection, tls, api, shutdown);
            match connection.run_until_evicted(serve).await {
                None => tracing::debug!(%address, "client connection evicted"),
                Some(Err(error)) => tracing::debug!(%address, %error, "client connection failed"),
                Some(Ok(())) => {}
            }
        });
    }
}

async fn serve_socket(
    socket: ClientSocket,
    connection: &Arc<Connection>,
    tls: Option<(ClientPortTls, HandshakeQueue)>,
    api: Api,
    shutdown: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let Some((tls, queue)) = tls else {
        return serve_http(socket, connection, api, shutdown).await;
    };
    let socket = BufReader::with_capacity(TLS_READ_BUFFER_BYTES, socket);
    let handshake = queue.run_handshake(async {
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        // The `ClientHello` stays readable after its client has timed out.
        start.io.get_ref().check_open()?;
        let config = tls.select_config(&start.client_hello());
        start.into_stream(config).await
    });
    let mut stream = timeout(TLS_HANDSHAKE_TIMEOUT, handshake).await??;
    stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_BYTES));
    serve_http(stream, connection, api, shutdown).await
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: &Arc<Connection>,
    api: Api,
    mut shutdown: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let has_long_cursors = api.get_shard_count() > SHORT_CURSOR_SHARD_COUNT_MAX;
    let head_bytes_max = HTTP_BUFFER_BYTES << u32::from(has_long_cursors);
    let service = service_fn(move |request: Request<_>| {
        if request.version() < Version::HTTP_11 {
            connection.resets_unless_shut_down.store(true, Ordering::Relaxed);
        }
        let body_headers = BodyHeaders::new(&request);
        let mut request = request.map(|body| Body::new(RequestBody::new(body, connection)));
        if request.uri().path() == UPGRADE_PATH {
            request.extensions_mut().insert(Arc::clone(connection));
        }
        api.serve_request(request, connection.get_memory())
            .map_ok(move |response| body_headers.mark_response(response))
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_HEAD_TIMEOUT)
        .max_buf_size(head_bytes_max)
        // The buffer's limit applies only to a head that is incomplete after a read.
        .max_header_size(head_bytes_max)
        // Otherwise hyper may copy a body, and release its reservation before it is sent.
        .writev(true)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    let mut connection = pin!(connection);
    tokio::select! {
        biased;
        result = &mut connection => return Ok(result?),
        _ = shutdown.changed() => connection.as_mut().graceful_shutdown(),
    }
    Ok(connection.await?)
}

async fn upgrade_connection(
    State(state): State<UpgradeState>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
) -> Result<Response, Problem> {
    let (digest, _) = state.authenticator.authenticate(request.headers()).await?;
    let upgrade_headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, UPGRADE_PROTOCOL)];
    if request.headers().get(header::UPGRADE).is_none_or(|value| value != UPGRADE_PROTOCOL) {
        let detail = format!("expected the header `Upgrade: {UPGRADE_PROTOCOL}`");
        let problem = Problem::new(StatusCode::UPGRADE_REQUIRED, detail);
        return Ok((upgrade_headers, problem).into_response());
    }
    let memory = state.sessions.get_budget().add_connection();
    memory.set_client(&digest);
    connection.set_memory(Arc::clone(&memory));
    let serve = async move {
        if let Ok(stream) = hyper::upgrade::on(request).await {
            let principal = Principal::Token(digest);
            state.sessions.serve_stream(principal, memory, TokioIo::new(stream)).await;
        }
    };
    tokio::spawn(async move { connection.run_until_evicted(serve).await });
    Ok((StatusCode::SWITCHING_PROTOCOLS, upgrade_headers).into_response())
}
