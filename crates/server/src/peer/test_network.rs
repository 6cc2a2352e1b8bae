//! Three nodes' networks in one process, without cores.

use std::sync::Arc;

use bursa_protocol::{ClusterMap, LedgerConfig, NodeId};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::Network;
use crate::driver::Inbox;
use crate::setup::{Host, InitOptions, NodeDirectory, get_node_directory, init_cluster};
use crate::tls::Tls;

pub struct TestCluster {
    pub map: watch::Sender<Arc<ClusterMap>>,
    nodes: [NodeDirectory; 3],
    _directory: TempDir,
}

impl TestCluster {
    /// Also returns the listener on each node's peer port.
    pub async fn create() -> (Self, [Arc<TcpListener>; 3]) {
        let directory = tempfile::tempdir().unwrap();
        let options = InitOptions {
            data_directory: directory.path().join("cluster"),
            hosts: vec![Host::loopback(); 3],
            base_port: 7400,
            replica_count: Default::default(),
            ledger: LedgerConfig::new(1, 500),
            currency_decimals: 2,
            assets: Default::default(),
            tls: false,
            tls_names: Default::default(),
            archive: None,
        };
        init_cluster(&options).unwrap();
        let nodes = [0, 1, 2].map(|node| {
            NodeDirectory::load(&get_node_directory(&options.data_directory, node)).unwrap()
        });
        let mut map = ClusterMap::clone(&nodes[0].initial_map);
        let mut listeners = Vec::new();
        for info in &mut map.nodes {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            info.peer_port = listener.local_addr().unwrap().port();
            listeners.push(Arc::new(listener));
        }
        let map = watch::Sender::new(Arc::new(map));
        (Self { map, nodes, _directory: directory }, listeners.try_into().unwrap())
    }

    /// Each call stands for another process.
    pub fn create_network(&self, node: NodeId) -> Arc<Network> {
        let tls = Tls::new(node, &self.nodes[node as usize].credentials).unwrap();
        let (map, inbox) = (self.map.subscribe(), Arc::new(Inbox::new()));
        Arc::new(Network::new(node, tls, map, inbox, Arc::default(), Handle::current()))
    }
}

/// Answers each handshake on `listener`, and then closes its connection.
pub fn serve_handshakes(network: &Arc<Network>, listener: Arc<TcpListener>) -> JoinHandle<()> {
    let network = Arc::clone(network);
    tokio::spawn(async move {
        loop {
            let (socket, network) = (listener.accept().await.unwrap().0, Arc::clone(&network));
            tokio::spawn(async move { drop(network.accept_peer(socket).await) });
        }
    })
}
