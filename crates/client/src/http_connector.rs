//! Connects to a node's client port, and upgrades from HTTP to the binary protocol.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bursa_dial::{dial_host, limit_exchange, prefetch_hosts};
use bursa_protocol::wire::{CLIENT_VERSION_HEADER, RequestFrame, UPGRADE_PATH, UPGRADE_PROTOCOL};
use bursa_protocol::{
    ClusterMap, ClusterVersion, NodeId, NodeInfo, Request, RequestError, Response,
};
use futures::StreamExt;
use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use http::header::{AUTHORIZATION, CONNECTION, HOST, UPGRADE};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use rand::seq::{IndexedRandom, SliceRandom};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsConnector;

use crate::backoff::Backoff;
use crate::identity::verify_identity;
use crate::pool::{CONNECT_TIMEOUT, get_refusal};
use crate::{ClientConfig, ClientError, Connection, Connector, create_crypto_provider};

/// How long an endpoint may stay silent before the next one is tried as well.
const ENDPOINT_STAGGER: Duration = Duration::from_millis(100);

/// While an attempt is silent, a shorter list is repeated up to this length, since an endpoint may
/// be a load balancer. It passes a silent zone of eight nodes.
const ROUND_LENGTH_MIN: usize = 12;

const ROUND_DELAY_MAX: Duration = Duration::from_millis(500);

pub struct HttpConnector {
    dialer: Dialer,
    endpoints: Vec<Address>,
    /// By node id: the endpoint to use instead of the map's address, as behind NAT.
    overrides: Vec<Option<Address>>,
}

#[derive(Clone)]
struct Dialer {
    token: Arc<str>,
    tls: Option<TlsConnector>,
    removed_nodes: Arc<[NodeId]>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Address {
    /// A DNS name or an IP address, without brackets.
    host: String,
    port: u16,
}

type Failure = (Address, io::Error);

impl HttpConnector {
    pub async fn discover_cluster(
        config: &ClientConfig,
        deadline: Instant,
    ) -> Result<(Self, Arc<ClusterMap>), ClientError> {
        let dialer = Dialer::new(config).map_err(ClientError::Config)?;
        let parse_endpoint = |url: &String| Address::parse_url(url, dialer.tls.is_some());
        let endpoints: Result<Vec<_>, _> = config.endpoints.iter().map(parse_endpoint).collect();
        let endpoints = endpoints.map_err(ClientError::Config)?;
        tokio::spawn(prefetch_hosts(endpoints.iter().map(|it| it.host.clone()).collect()));
        let map = dialer.fetch_map_with_retries(&endpoints, deadline).await?;
        tokio::spawn(prefetch_hosts(map.get_members().map(|(_, it)| it.host.clone()).collect()));

        // A partial or reordered list does not tell which node an endpoint belongs to.
        let is_complete = endpoints.len() == map.nodes.len();
        let advertised: foldhash::HashSet<_> = map.nodes.iter().map(Address::from_node).collect();
        let overrides = endpoints.iter().map(|endpoint| {
            (is_complete && !advertised.contains(endpoint)).then(|| endpoint.clone())
        });
        Ok((Self { dialer, overrides: overrides.collect(), endpoints }, map))
    }
}

impl Connector for HttpConnector {
    fn connect(&self, node: NodeId, info: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let address = self.overrides.get(node as usize).cloned().flatten();
        let address = address.unwrap_or_else(|| Address::from_node(info));
        let dialer = self.dialer.clone();
        Box::pin(async move { Ok(dialer.open_connection(&address, Some(node)).await?.0) })
    }

    fn fetch_endpoint_map(&self) -> BoxFuture<'_, Option<Arc<ClusterMap>>> {
        let address = self.endpoints.choose(&mut rand::rng());
        Box::pin(async move {
            let address = address?;
            limit_exchange(&address.host, CONNECT_TIMEOUT, self.dialer.fetch_map(address))
                .await
                .ok()
        })
    }
}

impl Dialer {
    fn new(config: &ClientConfig) -> Result<Self, String> {
        if config.token.is_empty() || !config.token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err("token must be printable ASCII with no spaces".into());
        }
        let create_tls = |path: &Path| {
            create_tls_connector(path)
                .map_err(|error| format!("cannot load ca_file {}: {error}", path.display()))
        };
        let tls = config.ca_file.as_deref().map(create_tls).transpose()?;
        Ok(Self {
            token: config.token.as_str().into(),
            tls,
            removed_nodes: config.removed_nodes.as_slice().into(),
        })
    }

    /// Repeats [`Self::fetch_any_map`] until `deadline`, unless the configuration is at fault. The
    /// first round is never cut short, so that the error names a cause.
    async fn fetch_map_with_retries(
        &self,
        endpoints: &[Address],
        deadline: Instant,
    ) -> Result<Arc<ClusterMap>, ClientError> {
        let (mut failure, mut backoff) = (None, Backoff::new(ROUND_DELAY_MAX));
        let mut map = self.fetch_any_map(endpoints, &mut failure).await;
        let retries = async {
            while map.is_none() && is_transient(&failure) && Instant::now() < deadline {
                sleep(backoff.take_delay()).await;
                map = self.fetch_any_map(endpoints, &mut failure).await;
            }
        };
        let _ = timeout_at(deadline, retries).await;
        map.ok_or_else(|| match failure {
            Some((address, error)) => get_refusal(&error).map_or_else(
                || ClientError::ClusterUnreachable(format!("{address}: {error}")),
                ClientError::Request,
            ),
            None => ClientError::Config("endpoints is empty".into()),
        })
    }

    /// Tries `endpoints` in random order, so that clients spread over the nodes, and keeps the most
    /// informative error in `failure`. A map that may be older than the configuration is the last
    /// resort: it can come from a removed node that runs on restored files, and lead to no current member.
    async fn fetch_any_map(
        &self,
        endpoints: &[Address],
        failure: &mut Option<Failure>,
    ) -> Option<Arc<ClusterMap>> {
        let mut addresses = Vec::from_iter(endpoints);
        addresses.shuffle(&mut rand::rng());
        let (mut fetches, mut old_maps) = (FuturesUnordered::new(), Vec::new());
        for index in 0.. {
            let is_repeated = index < ROUND_LENGTH_MIN
                && !fetches.is_empty()
                && old_maps.is_empty()
                && (failure.is_none() || is_transient(failure));
            if index < addresses.len() || is_repeated {
                let address = addresses[index % addresses.len()];
                let fetch = limit_exchange(&address.host, CONNECT_TIMEOUT, self.fetch_map(address));
                fetches.push(async move { (address, fetch.await) });
            }
            match timeout(ENDPOINT_STAGGER, fetches.next()).await {
                Ok(None) => break,
                Ok(Some((_, Ok(map)))) if self.is_outdated(&map, endpoints.len()) => {
                    old_maps.push(map)
                }
                Ok(Some((_, Ok(map)))) => return Some(map),
                // One node's refusal is not final: its map may predate the token.
                Ok(Some((address, Err(error)))) => {
                    if failure.as_ref().is_none_or(|it| rank_failure(&error) >= rank_failure(&it.1))
                    {
                        *failure = Some((address.clone(), error));
                    }
                }
                Err(_) => {}
            }
        }
        old_maps.into_iter().max_by_key(|map| map.version)
    }

    fn is_outdated(&self, map: &ClusterMap, endpoint_count: usize) -> bool {
        map.nodes.len() < endpoint_count
            || self.removed_nodes.iter().any(|&node| map.is_member(node))
    }

    async fn fetch_map(&self, address: &Address) -> io::Result<Arc<ClusterMap>> {
        let (mut connection, certificate) = self.open_connection(address, None).await?;
        let frame = RequestFrame::without_timeout(0, Request::GetClusterMap);
        connection.requests.send(frame).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        match connection.responses.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?.response {
            Response::ClusterMap(map) => {
                let removed_nodes =
                    (0..map.nodes.len() as NodeId).filter(|&node| !map.is_member(node));
                certificate.map_or(Ok(()), |it| refuse_removed_node(&it, removed_nodes))?;
                Ok(map)
            }
            Response::Failed(error) => Err(io::Error::other(error)),
            _ => Err(io::Error::other("the response is not a cluster map")),
        }
    }

    /// Sends the token only to a certificate of `node`, or without one, of no removed node. Also
    /// returns that certificate.
    async fn open_connection(
        &self,
        address: &Address,
        node: Option<NodeId>,
    ) -> io::Result<(Connection, Option<CertificateDer<'static>>)> {
        let stream = dial_host(&address.host, address.port, CONNECT_TIMEOUT).await?;
        stream.set_nodelay(true)?;
        let Some(tls) = &self.tls else {
            return Ok((self.upgrade_stream(stream, address).await?, None));
        };
        let server_name = ServerName::try_from(address.host.clone()).map_err(io::Error::other)?;
        let stream = tls.connect(server_name, stream).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
        let certificate = certificate.ok_or(io::ErrorKind::InvalidData)?;
        refuse_removed_node(&certificate, self.removed_nodes.iter().copied())?;
        if let Some(node) = node.filter(|&node| verify_identity(&certificate, node).is_err()) {
            return Err(io::Error::other(format!("the certificate is not that of node {node}")));
        }
        Ok((self.upgrade_stream(stream, address).await?, Some(certificate)))
    }

    async fn upgrade_stream(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        address: &Address,
    ) -> io::Result<Connection> {
        let request = http::Request::get(UPGRADE_PATH)
            .header(HOST, address.to_string())
            .header(CONNECTION, "upgrade")
            .header(UPGRADE, UPGRADE_PROTOCOL)
            .header(CLIENT_VERSION_HEADER, ClusterVersion::LATEST.to_string())
            .header(AUTHORIZATION, format!("Bearer {}", self.token))
            .body(String::new())
            .map_err(io::Error::other)?;
        let (sender, connection) =
            http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        // `connection` does the I/O. It ends with the upgrade, and is dropped after a refusal.
        match select(pin!(request_upgrade(sender, request)), connection.with_upgrades()).await {
            Either::Left((result, _)) => result,
            Either::Right((_, upgrade)) => upgrade.await,
        }
    }
}

/// A node that has answered tells more of the cause than one that is down or silent.
fn rank_failure(error: &io::Error) -> (u8, bool, bool) {
    let source_rank = match error.get_ref() {
        Some(cause) if cause.is::<RequestError>() => 2,
        Some(cause) if cause.is::<rustls::Error>() => 1,
        _ => 0,
    };
    (source_rank, is_misconfiguration(error), error.kind() != io::ErrorKind::TimedOut)
}

fn is_transient(failure: &Option<Failure>) -> bool {
    failure.as_ref().is_some_and(|(_, error)| !is_misconfiguration(error))
}

/// Whether the token, the CA or the endpoint's protocol is wrong, which no retry changes.
fn is_misconfiguration(error: &io::Error) -> bool {
    let tls_error = error.get_ref().and_then(|cause| cause.downcast_ref());
    error.kind() == io::ErrorKind::Unsupported
        || matches!(tls_error, Some(rustls::Error::InvalidCertificate(_)))
        || get_refusal(error) == Some(RequestError::Unauthorized)
}

async fn request_upgrade(
    mut sender: http1::SendRequest<String>,
    request: http::Request<String>,
) -> io::Result<Connection> {
    let get_error_kind = |is_other_protocol| match is_other_protocol {
        true => io::ErrorKind::Unsupported,
        false => io::ErrorKind::Other,
    };
    let response = sender.send_request(request).await.map_err(|error| {
        let message = format!("no HTTP response; check the endpoint's scheme and port: {error}");
        io::Error::new(get_error_kind(error.is_parse()), message)
    })?;
    match response.status().as_u16() {
        101 => {
            let upgraded = hyper::upgrade::on(response).await.map_err(io::Error::other)?;
            Ok(Connection::from_stream(TokioIo::new(upgraded)))
        }
        401 => Err(io::Error::other(RequestError::Unauthorized)),
        503 => Err(io::Error::other(
            "the node does not know the token, and cannot reach shard 0 to verify it",
        )),
        code => Err(io::Error::new(
            get_error_kind(code < 500 && !matches!(code, 408 | 429)),
            format!("the upgrade to {UPGRADE_PROTOCOL} was refused with HTTP status {code}"),
        )),
    }
}

fn refuse_removed_node(
    certificate: &CertificateDer,
    mut removed_nodes: impl Iterator<Item = NodeId>,
) -> io::Result<()> {
    match removed_nodes.find(|&node| verify_identity(certificate, node).is_ok()) {
        Some(node) => {
            Err(io::Error::other(format!("the certificate is that of removed node {node}")))
        }
        None => Ok(()),
    }
}

fn create_tls_connector(ca_file: &Path) -> Result<TlsConnector, Box<dyn std::error::Error>> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(ca_file)? {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        return Err("it holds no PEM certificate".into());
    }
    let provider = Arc::new(create_crypto_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

impl Address {
    fn from_node(info: &NodeInfo) -> Self {
        Self { host: info.host.clone(), port: info.client_port }
    }

    fn parse_url(url: &str, has_ca_file: bool) -> Result<Self, String> {
        let uri: http::Uri =
            url.parse().map_err(|error| format!("endpoint {url:?} is not a URL: {error}"))?;
        let default_port = match (uri.scheme_str(), has_ca_file) {
            (Some("http"), false) => 80,
            (Some("https"), true) => 443,
            (Some("https"), false) => return Err(format!("endpoint {url:?} requires ca_file")),
            (_, true) => return Err(format!("with ca_file, endpoint {url:?} must use https://")),
            _ => return Err(format!("endpoint {url:?} must use http:// or https://")),
        };
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']).into();
        Ok(Self { host, port: uri.port_u16().unwrap_or(default_port) })
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]:{}", self.host, self.port),
            false => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}
