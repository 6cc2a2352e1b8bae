//! The client port: the HTTP API, and the upgrade to the binary protocol.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use bursa_api::{Api, ApiState, Authenticator, Problem};
use bursa_budget::MemoryBudget;
use bursa_client::Client;
use bursa_protocol::wire::{
    CLIENT_VERSION_HEADER, UPGRADE_PATH, UPGRADE_PROTOCOL, offers_protocol, parse_client_version,
};
use hyper_util::rt::TokioIo;
use rustls::server::Acceptor;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

use super::handshake_queue::HandshakeQueue;
use super::http_connection::serve_http;
use super::socket::ClientSocket;
use super::turns::run_in_turns;
use super::{ClientThreads, Principal, Sessions};
use crate::connection_table::{Connection, ConnectionTable};
use crate::socket::{accept_connection, adopt_stream, configure_client_stream};
use crate::tls::Tls;

/// Of one connection. No budget covers it.
const TLS_WRITE_BUFFER_BYTES: usize = 64 << 10;

const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that returns under load must take thousands of connections within a second.
const TLS_HANDSHAKES_PER_THREAD: usize = 32;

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

/// What serves the connections of one client thread.
struct HttpThread {
    runtime: Handle,
    api: Api,
}

/// The limits of the client port.
pub struct ClientLimits {
    pub connections: Arc<ConnectionTable>,
    /// Apart from that of the binary protocol, since an HTTP request waits for binary ones.
    pub http_budget: Arc<MemoryBudget>,
}

impl HttpServer {
    /// Must be called within a client runtime. `clients` has the gateway client of each of `threads`.
    pub fn start(
        listener: TcpListener,
        tls: Option<Tls>,
        api: ApiState,
        threads: &ClientThreads,
        clients: Vec<Client>,
        sessions: Arc<Sessions>,
        limits: ClientLimits,
    ) -> Self {
        let budgets = [&limits.http_budget, sessions.get_budget()].map(Arc::clone);
        let connections = Arc::clone(&limits.connections);
        tokio::spawn(async move { connections.evict_stalled_connections(&budgets).await });
        let authenticator = Arc::new(Authenticator::new(&api.client));
        let state = UpgradeState { authenticator, sessions };
        let upgrade = get(upgrade_connection).with_state(state);
        let add_budget = |client: &Client| client.with_budget(Arc::clone(&limits.http_budget));
        let clients = clients.iter().map(add_budget).collect();
        let apis = Api::create_instances(api, clients, &Router::new().route(UPGRADE_PATH, upgrade));
        let runtimes = threads.get_runtimes().iter().cloned();
        let threads =
            runtimes.zip(apis).map(|(runtime, api)| HttpThread { runtime, api }).collect();
        let (shutdown, mut receiver) = watch::channel(());
        let accept_loop = accept_connections(listener, tls, threads, limits, receiver.clone());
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
    tls: Option<Tls>,
    threads: Vec<HttpThread>,
    limits: ClientLimits,
    shutdown: watch::Receiver<()>,
) {
    let turn_count = TLS_HANDSHAKES_PER_THREAD * threads.len();
    let tls = tls.map(|tls| (tls, HandshakeQueue::start(turn_count)));
    for HttpThread { runtime, api } in threads.iter().cycle() {
        let (stream, address) = accept_connection(&listener).await;
        if let Err(error) = configure_client_stream(&stream, SILENCE_TIMEOUT) {
            tracing::debug!(%address, %error, "cannot configure a client connection");
            continue;
        }
        let slot = limits.connections.admit_connection(limits.http_budget.add_connection()).await;
        let connection = Arc::clone(&slot.connection);
        let (tls, api, shutdown) = (tls.clone(), api.clone(), shutdown.clone());
        runtime.spawn(async move {
            let memory = connection.get_memory();
            let serve = pin!(async {
                let socket = ClientSocket::new(adopt_stream(stream)?, slot);
                serve_socket(socket, &connection, tls, api, shutdown).await
            });
            match connection.run_until_evicted(run_in_turns(serve, &memory)).await {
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
    tls: Option<(Tls, HandshakeQueue)>,
    api: Api,
    shutdown: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let Some((tls, queue)) = tls else {
        return serve_http(socket, connection, api, shutdown).await;
    };
    let handshake = queue.run_handshake(async {
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        // The `ClientHello` stays readable after its client has timed out.
        start.io.check_open()?;
        let config = tls.select_client_port_config(&start.client_hello());
        start.into_stream(config).await
    });
    let mut stream = Box::pin(timeout(TLS_HANDSHAKE_TIMEOUT, handshake)).await??;
    stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_BYTES));
    serve_http(stream, connection, api, shutdown).await
}

async fn upgrade_connection(
    State(state): State<UpgradeState>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
) -> Result<Response, Problem> {
    let (digest, _) = state.authenticator.authenticate(request.headers()).await?;
    let upgrade_headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, UPGRADE_PROTOCOL)];
    if !request.headers().get_all(header::UPGRADE).iter().any(|it| offers_protocol(it.as_bytes())) {
        let detail = format!("expected the header `Upgrade: {UPGRADE_PROTOCOL}`");
        let problem = Problem::new(StatusCode::UPGRADE_REQUIRED, detail);
        return Ok((upgrade_headers, problem).into_response());
    }
    let version_header = request.headers().get(CLIENT_VERSION_HEADER).map(|it| it.as_bytes());
    let client_version = parse_client_version(version_header).ok_or_else(|| {
        let detail =
            format!("the header `{CLIENT_VERSION_HEADER}` must be an integer from 0 to 255");
        Problem::new(StatusCode::BAD_REQUEST, detail)
    })?;
    let memory = state.sessions.get_budget().add_connection();
    memory.set_client(&digest);
    connection.set_memory(Arc::clone(&memory));
    let serve = async move {
        if let Ok(stream) = hyper::upgrade::on(request).await {
            let (principal, stream) = (Principal::Token(digest), TokioIo::new(stream));
            let session =
                state.sessions.serve_stream(principal, client_version, Arc::clone(&memory), stream);
            run_in_turns(pin!(session), &memory).await;
        }
    };
    tokio::spawn(async move { connection.run_until_evicted(serve).await });
    Ok((StatusCode::SWITCHING_PROTOCOLS, upgrade_headers).into_response())
}
