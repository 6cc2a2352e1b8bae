//! The cached cluster map, and one lazily opened connection per node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{ClusterMap, NodeId, NodeInfo, Request, RequestError, Response};
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::session::{ResponseStream, Session};
use crate::{ClientError, Connector};

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A failed connection attempt answers for this long, which limits the rate of attempts.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

pub struct Pool {
    map: RwLock<Arc<ClusterMap>>,
    connector: Arc<dyn Connector>,
    links: RwLock<HashMap<NodeId, Link>>,
}

/// A connection attempt, whose outcome all requests to the node share.
type Link = Shared<BoxFuture<'static, Result<Arc<Session>, ConnectFailure>>>;

#[derive(Clone)]
struct ConnectFailure {
    error: ClientError,
    expires_at: Instant,
}

impl Pool {
    pub fn new(map: Arc<ClusterMap>, connector: Arc<dyn Connector>) -> Self {
        Self { map: RwLock::new(map), connector, links: RwLock::default() }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        Arc::clone(&self.map.read())
    }

    /// Ignores a map that is older than the cached one or belongs to another cluster.
    pub fn set_map(&self, map: Arc<ClusterMap>) {
        let mut cached = self.map.write();
        if map.cluster_id == cached.cluster_id && map.version >= cached.version {
            *cached = map;
        }
    }

    /// After an error, or if the future is dropped, nothing was sent.
    pub async fn send_request(
        &self,
        node: NodeId,
        request: Request,
    ) -> Result<ResponseStream, ClientError> {
        let session = self.get_link(node)?.await.map_err(|failure| failure.error)?;
        session.send_request(request).await.ok_or_else(|| create_closed_error(node))
    }

    /// Sends `request` once, with no timeout, and returns its first response.
    pub async fn fetch_response(
        &self,
        node: NodeId,
        request: Request,
    ) -> Result<Response, ClientError> {
        match self.send_request(node, request).await?.receive_response().await {
            Some(Response::Failed(error)) => Err(error.into()),
            Some(response) => Ok(response),
            None => Err(create_closed_error(node)),
        }
    }

    fn get_link(&self, node: NodeId) -> Result<Link, ClientError> {
        let find_link = |links: &HashMap<NodeId, Link>| {
            links.get(&node).filter(|link| is_current(link)).cloned()
        };
        if let Some(link) = find_link(&self.links.read()) {
            return Ok(link);
        }
        let mut links = self.links.write();
        if let Some(link) = find_link(&links) {
            return Ok(link);
        }
        let map = self.get_map();
        if !map.is_member(node) {
            let detail = "it is not in the cluster map".into();
            return Err(ClientError::NodeUnreachable { node, detail });
        }
        let link = self.open_link(node, &map.nodes[node as usize]);
        links.insert(node, link.clone());
        Ok(link)
    }

    fn open_link(&self, node: NodeId, info: &NodeInfo) -> Link {
        let connection = self.connector.connect(node, info);
        let link = async move {
            let result = tokio::time::timeout(CONNECT_TIMEOUT, connection).await;
            result.unwrap_or_else(|elapsed| Err(elapsed.into())).map(Session::start).map_err(
                |error| ConnectFailure {
                    error: get_refusal(&error).map_or_else(
                        || ClientError::NodeUnreachable { node, detail: error.to_string() },
                        ClientError::Request,
                    ),
                    expires_at: Instant::now() + RECONNECT_DELAY,
                },
            )
        };
        let link = link.boxed().shared();
        // The attempt must finish even if every request that waits for it is dropped.
        tokio::spawn(link.clone().map(drop));
        link
    }
}

fn is_current(link: &Link) -> bool {
    match link.peek() {
        None => true,
        Some(Ok(session)) => !session.is_closed(),
        Some(Err(failure)) => Instant::now() < failure.expires_at,
    }
}

/// Returns the node's reason if `error` means that it refused the connection's credentials.
pub fn get_refusal(error: &io::Error) -> Option<RequestError> {
    error.get_ref()?.downcast_ref().cloned()
}

pub fn create_closed_error(node: NodeId) -> ClientError {
    ClientError::NodeUnreachable { node, detail: "the connection was closed".into() }
}
