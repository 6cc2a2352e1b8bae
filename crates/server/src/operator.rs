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

use crate::peer::{Dialer, OPERATOR_PROCESS_ID, Purpose};
use crate::setup::{Credentials, NodeDirectory, issue_operator_credentials, parse_endpoint};
use crate::tls::Tls;

/// The node id in the certificate that an operator issues with the CA key. No node has it.
pub const OPERATOR_NODE: NodeId = NodeId::MAX;

const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(2);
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
        let connector = Tls::new(node, credentials)?.peer_connector;
        let dialer = Dialer::new(node, OPERATOR_PROCESS_ID, connector);
        Ok(Self { connector: OperatorConnector { dialer }, nodes })
    }

    /// Exceeds the length of a cluster map that is older than the last `add-node`.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Asks every node for its map and takes the newest, since restored nodes have an old one.
    pub async fn discover_cluster(&self) -> Discovery {
        let fetch_map = |(node, info)| async move {
            let result = tokio::time::timeout(DISCOVERY_TIMEOUT, self.fetch_map(node, info)).await;
            (result.unwrap_or_else(|elapsed| Err(elapsed.into())))
                .map_err(|error| (node, format!("{}:{}: {error}", info.host, info.peer_port)))
        };
        let fetches = stream::iter((0..).zip(&self.nodes)).map(fetch_map);
        let results: Vec<_> = fetches.buffer_unordered(CONCURRENT_DISCOVERIES_MAX).collect().await;
        let failures = results.iter().filter_map(|it| it.as_ref().err().cloned()).collect();
        let newest = results.into_iter().max_by_key(|it| it.as_ref().ok().map(|map| map.version));
        let client = match newest.expect("there is a node") {
            Ok(map) => Ok(Client::with_connector(map, Arc::new(self.connector.clone()))),
            Err((_, message)) => Err(ClientError::ClusterUnreachable(message)),
        };
        Discovery { client, failures }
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
