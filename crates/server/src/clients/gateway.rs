//! The client through which the HTTP API reaches shard leaders.

use std::io;
use std::sync::Arc;

use bursa_client::{Client, Connection, Connector, Pacer};
use bursa_protocol::{ClusterMap, NodeId, NodeInfo};
use futures::future::BoxFuture;
use tokio::sync::watch;

use super::{Principal, Sessions};
use crate::peer::Network;

/// Its clients share their cluster map, their windows and their caches.
pub struct Gateway {
    /// For the node's own requests.
    pub client: Client,
    /// One per client thread, each with its own connections.
    pub thread_clients: Vec<Client>,
}

/// Returns a gateway that follows `map`. Must be called within a client runtime.
pub fn start_gateway(
    node: NodeId,
    network: &Arc<Network>,
    sessions: &Arc<Sessions>,
    mut map: watch::Receiver<Arc<ClusterMap>>,
    pacers: &[Arc<Pacer>],
) -> Gateway {
    let create_connector = |pacer| {
        let (network, sessions) = (Arc::clone(network), Arc::clone(sessions));
        Arc::new(GatewayConnector { node, network, sessions, pacer })
    };
    let initial_map = Arc::clone(&map.borrow_and_update());
    let template = Client::with_connector(initial_map, create_connector(Arc::default()));
    let create_thread_client = |pacer: Arc<Pacer>| {
        template.for_gateway_thread(node, create_connector(Arc::clone(&pacer)), pacer)
    };
    let thread_clients = Vec::from_iter(pacers.iter().cloned().map(create_thread_client));
    tokio::spawn(async move {
        while map.changed().await.is_ok() {
            template.set_map(Arc::clone(&map.borrow_and_update()));
        }
    });
    Gateway { client: thread_clients[0].clone(), thread_clients }
}

/// Connects to the local node in-process, and to others through their peer ports.
struct GatewayConnector {
    node: NodeId,
    network: Arc<Network>,
    sessions: Arc<Sessions>,
    pacer: Arc<Pacer>,
}

impl Connector for GatewayConnector {
    fn connect(&self, node: NodeId, info: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        if node == self.node {
            let sessions = Arc::clone(&self.sessions);
            return Box::pin(async move { Ok(sessions.connect_locally(Principal::Node(node))) });
        }
        let (network, info) = (Arc::clone(&self.network), info.clone());
        let pacer = Arc::clone(&self.pacer);
        Box::pin(async move {
            let stream = network.dial_gateway(node, &info).await?;
            Ok(Connection::with_pacer(stream, pacer))
        })
    }

    fn list_unhealthy_nodes(&self) -> Vec<NodeId> {
        self.network.unhealthy_peers.read().clone()
    }
}
