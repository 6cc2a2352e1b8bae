//! The client through which the HTTP API reaches shard leaders.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_client::{Client, Connection, Connector};
use bursa_protocol::{ClusterMap, NodeId, NodeInfo};
use futures::future::BoxFuture;
use tokio::sync::watch;

use super::{Principal, Sessions};
use crate::peer::Network;

/// Without pacing, nearly every forwarded request costs a TLS record, two system calls and a
/// wake-up at the leader (journal/http-gateway.md).
const WRITE_INTERVAL: Duration = Duration::from_micros(500);

/// Returns a client that follows `map`. Must be called within the client runtime.
pub fn start_gateway(
    node: NodeId,
    network: Arc<Network>,
    sessions: Arc<Sessions>,
    mut map: watch::Receiver<Arc<ClusterMap>>,
) -> Client {
    let connector = Arc::new(GatewayConnector { node, network, sessions });
    let client = Client::with_connector(Arc::clone(&map.borrow_and_update()), connector);
    let follower = client.clone();
    tokio::spawn(async move {
        while map.changed().await.is_ok() {
            follower.set_map(Arc::clone(&map.borrow_and_update()));
        }
    });
    client
}

/// Connects to the local node in-process, and to others through their peer ports.
struct GatewayConnector {
    node: NodeId,
    network: Arc<Network>,
    sessions: Arc<Sessions>,
}

impl Connector for GatewayConnector {
    fn connect(&self, node: NodeId, info: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        if node == self.node {
            let sessions = Arc::clone(&self.sessions);
            return Box::pin(async move { Ok(sessions.connect_locally(Principal::Node(node))) });
        }
        let (network, info) = (Arc::clone(&self.network), info.clone());
        Box::pin(async move {
            let stream = network.dial_gateway(node, &info).await?;
            Ok(Connection::with_pacing(stream, WRITE_INTERVAL))
        })
    }
}
