//! What a client and a gateway do about a node that is slow or silent. Time is virtual.

#[allow(dead_code, reason = "the other test binaries use the rest")]
mod mock;

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bursa_client::protocol::*;
use bursa_client::{Connection, Connector};
use futures::future::BoxFuture;
use mock::{MockCluster, create_transfer};
use tokio::time::{Instant, sleep, timeout};

#[tokio::test(start_paused = true)]
async fn a_leader_that_answers_nothing_is_left_as_soon_as_its_successor_is_elected() {
    let (cluster, client) = MockCluster::start();
    let send_transfer = || client.transfer(vec![create_transfer(0, 7)], Wait::Credited);
    send_transfer().await.unwrap();
    cluster.lock_state().nodes[0].is_silent = true;
    let silent_since = Instant::now();
    let elect_successor = async {
        sleep(Duration::from_millis(290)).await;
        cluster.lock_state().leader = Some(2);
    };
    tokio::join!(send_transfer(), elect_successor).0.unwrap();
    assert!(silent_since.elapsed() <= Duration::from_millis(300), "{:?}", silent_since.elapsed());
}

/// Records the nodes that are dialed, and connects to none.
struct RecordingConnector {
    unhealthy_nodes: Vec<NodeId>,
    dialed_nodes: Mutex<Vec<NodeId>>,
}

impl Connector for RecordingConnector {
    fn connect(&self, node: NodeId, _: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        self.dialed_nodes.lock().unwrap().push(node);
        Box::pin(std::future::pending())
    }

    fn list_unhealthy_nodes(&self) -> Vec<NodeId> {
        self.unhealthy_nodes.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_reads_from_an_unhealthy_node_only_if_all_replicas_are() {
    let (_cluster, client) = MockCluster::start();
    let replicas = client.get_map().get_replica_nodes(0).to_vec();
    for (unhealthy_count, expected_index) in [(0, 0), (1, 1), (2, 2), (3, 0)] {
        let unhealthy_nodes = replicas[..unhealthy_count].to_vec();
        let connector =
            Arc::new(RecordingConnector { unhealthy_nodes, dialed_nodes: Mutex::default() });
        let caller = Caller { token_digest: [0; 32], map_version: 1, connection_id: 0 };
        let gateway = client.for_gateway_thread(9, connector.clone(), Arc::default());
        let gateway = gateway.with_caller(caller);
        timeout(Duration::from_millis(100), gateway.get_account(0)).await.unwrap_err();
        assert_eq!(*connector.dialed_nodes.lock().unwrap(), [replicas[expected_index]]);
    }
}
