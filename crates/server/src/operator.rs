//! A client that proves possession of a key instead of a token. It connects to the peer ports.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bursa_client::{Client, ClientConfig, ClientError, Connection, Connector};
use bursa_protocol::wire::RequestFrame;
use bursa_protocol::{ClusterMap, NodeId, NodeInfo, Request, Response};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::bootstrap::BootstrapStage;
use crate::peer::{Dialer, OPERATOR_PROCESS_ID, Purpose};
use crate::setup::{Credentials, NodeDirectory, issue_operator_credentials, parse_endpoint};
use crate::tls::Tls;

/// The node id in the certificate that an operator issues with the CA key. No node has it.
pub const OPERATOR_NODE: NodeId = NodeId::MAX;

const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(2);
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(10);
const CONCURRENT_DISCOVERIES_MAX: usize = 256;

pub struct OperatorKey {
    connector: OperatorConnector,
    /// Every node that the key's directory knows of, indexed by id.
    nodes: Vec<NodeInfo>,
}

pub struct Discovery {
    /// An error if no node sent its map.
    pub client: Result<Client, ClientError>,
    /// The nodes that sent no map, each with its error message.
    pub failures: Vec<(NodeId, String)>,
}

#[derive(Clone)]
struct OperatorConnector {
    dialer: Dialer,
}

impl OperatorKey {
    /// Uses the `ca.key` beside the client configuration at `config_path`.
    pub fn from_authority(config_path: &Path) -> anyhow::Result<Self> {
        let endpoints = ClientConfig::load(config_path)?.endpoints;
        let nodes = endpoints.iter().map(|url| parse_endpoint(url)).collect::<Result<_, _>>()?;
        let directory = config_path.parent().context("the configuration has no directory")?;
        Self::new(OPERATOR_NODE, &issue_operator_credentials(directory, OPERATOR_NODE)?, nodes)
    }

    pub fn from_node_directory(path: &Path) -> anyhow::Result<Self> {
        let directory = NodeDirectory::load(path)?;
        let nodes = directory.initial_map.nodes.clone();
        Self::new(directory.settings.node, &directory.credentials, nodes)
    }

    fn new(node: NodeId, credentials: &Credentials, nodes: Vec<NodeInfo>) -> anyhow::Result<Self> {
        ensure!(!nodes.is_empty(), "endpoints is empty");
        let dialer = Dialer::new(node, OPERATOR_PROCESS_ID, Tls::new(node, credentials)?);
        Ok(Self { connector: OperatorConnector { dialer }, nodes })
    }

    /// Exceeds the length of a cluster map that is older than the last `add-node`.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Asks every node for its map and takes the newest, since restored nodes have an old one.
    pub async fn discover_cluster(&self) -> Discovery {
        let fetch_map = |node| async move {
            let info = &self.nodes[node as usize];
            (self.fetch_node_map(node).await)
                .map_err(|error| (node, format!("{}:{}: {error}", info.host, info.peer_port)))
        };
        let fetches = stream::iter(0..self.nodes.len() as NodeId).map(fetch_map);
        let results: Vec<_> = fetches.buffer_unordered(CONCURRENT_DISCOVERIES_MAX).collect().await;
        let failures = results.iter().filter_map(|it| it.as_ref().err().cloned()).collect();
        let newest = results.into_iter().max_by_key(|it| it.as_ref().ok().map(|map| map.version));
        let client = match newest.expect("there is a node") {
            Ok(map) => Ok(Client::with_connector(map, Arc::new(self.connector.clone()))),
            Err((_, message)) => Err(ClientError::ClusterUnreachable(message)),
        };
        Discovery { client, failures }
    }

    pub async fn fetch_node_map(&self, node: NodeId) -> io::Result<Arc<ClusterMap>> {
        let info = &self.nodes[node as usize];
        bursa_dial::limit_exchange(&info.host, DISCOVERY_TIMEOUT, self.fetch_map(node, info)).await
    }

    /// Moves `node` to `stage` if that is its next one, and returns the stage that it is in.
    pub async fn advance_bootstrap(
        &self,
        node: NodeId,
        stage: BootstrapStage,
    ) -> io::Result<BootstrapStage> {
        let (dialer, info) = (&self.connector.dialer, &self.nodes[node as usize]);
        let mut stream = dialer.dial_peer(node, info, Purpose::Bootstrap).await?;
        stream.write_u8(stage as u8).await?;
        stream.flush().await?;
        BootstrapStage::from_code(tokio::time::timeout(BOOTSTRAP_TIMEOUT, stream.read_u8()).await??)
    }

    async fn fetch_map(&self, node: NodeId, info: &NodeInfo) -> io::Result<Arc<ClusterMap>> {
        let mut connection = self.connector.connect(node, info).await?;
        let frame = RequestFrame::without_timeout(0, Request::GetClusterMap);
        connection.requests.send(frame).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        match connection.responses.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?.response {
            Response::ClusterMap(map) => Ok(map),
            response => Err(io::Error::other(format!("expected a map, but got {response:?}"))),
        }
    }
}

impl Connector for OperatorConnector {
    fn connect(&self, node: NodeId, info: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let (dialer, info) = (self.dialer.clone(), info.clone());
        Box::pin(async move {
            Ok(Connection::from_stream(dialer.dial_peer(node, &info, Purpose::Gateway).await?))
        })
    }
}
