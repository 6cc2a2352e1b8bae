//! The client port: the HTTP API, and the upgrade to the binary protocol.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bursa_api::{Api, ApiState, Problem};
use bursa_client::Client;
use bursa_protocol::wire::{UPGRADE_PATH, UPGRADE_PROTOCOL};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::{Principal, Sessions};
use crate::socket::{READ_BUFFER_BYTES, accept_connection, configure_stream};
use crate::tls::TLS_BUFFER_BYTES_MAX;

/// Further HTTP connections wait in the listen backlog, and further upgrades are refused.
const HTTP_CONNECTION_COUNT_MAX: usize = 8192;
const BINARY_CONNECTION_COUNT_MAX: usize = 8192;

const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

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
    gateway: Client,
    sessions: Arc<Sessions>,
    connections: Arc<Semaphore>,
}

impl HttpServer {
    /// Must be called within the client runtime.
    pub fn start(
        listener: TcpListener,
        tls: Option<TlsAcceptor>,
        api: ApiState,
        sessions: Arc<Sessions>,
    ) -> Self {
        let connections = Arc::new(Semaphore::new(BINARY_CONNECTION_COUNT_MAX));
        let state = UpgradeState { gateway: api.client.clone(), sessions, connections };
        let upgrade = get(upgrade_connection).with_state(state);
        let api = Api::new(api, Router::new().route(UPGRADE_PATH, upgrade));
        let (shutdown, mut receiver) = watch::channel(());
        let accept_loop = accept_connections(listener, tls, api, receiver.clone());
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
    tls: Option<TlsAcceptor>,
    api: Api,
    shutdown: watch::Receiver<()>,
) {
    let connections = Arc::new(Semaphore::new(HTTP_CONNECTION_COUNT_MAX));
    while let Ok(permit) = Arc::clone(&connections).acquire_owned().await {
        let (socket, address) = accept_connection(&listener).await;
        let connection = serve_socket(socket, tls.clone(), api.clone(), shutdown.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%address, %error, "client connection failed");
            }
            drop(permit);
        });
    }
}

async fn serve_socket(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    api: Api,
    shutdown: watch::Receiver<()>,
) -> anyhow::Result<()> {
    configure_stream(&socket, SILENCE_TIMEOUT)?;
    let Some(tls) = tls else { return serve_http(socket, api, shutdown).await };
    let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
    let mut stream = timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(socket)).await??;
    stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX));
    serve_http(stream, api, shutdown).await
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    api: Api,
    mut shutdown: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let service = service_fn(move |request| api.serve_request(request.map(Body::new)));
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_HEAD_TIMEOUT)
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
    request: Request,
) -> Result<Response, Problem> {
    let token = bursa_api::authenticate(&state.gateway.get_map(), request.headers())?;
    let upgrade_headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, UPGRADE_PROTOCOL)];
    if request.headers().get(header::UPGRADE).is_none_or(|value| value != UPGRADE_PROTOCOL) {
        let detail = format!("expected the header `Upgrade: {UPGRADE_PROTOCOL}`");
        let problem = Problem::new(StatusCode::UPGRADE_REQUIRED, detail);
        return Ok((upgrade_headers, problem).into_response());
    }
    let permit = state.connections.try_acquire_owned().map_err(|_| {
        let detail = format!("the node has {BINARY_CONNECTION_COUNT_MAX} binary connections");
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    })?;
    tokio::spawn(async move {
        if let Ok(stream) = hyper::upgrade::on(request).await {
            state.sessions.serve_stream(Principal::Token(token.digest), TokioIo::new(stream)).await;
        }
        drop(permit);
    });
    Ok((StatusCode::SWITCHING_PROTOCOLS, upgrade_headers).into_response())
}
