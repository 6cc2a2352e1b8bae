//! Status and audit of 1,024 mock nodes, each of which leads one shard.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_client::protocol::wire::{RequestFrame, ResponseFrame};
use bursa_client::protocol::*;
use bursa_client::{Client, ClientError, Connection, Connector, create_transfer_id};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::mpsc;

const ROW_LENGTH: usize = 32;
const MEMBER_COUNT: usize = ROW_LENGTH * ROW_LENGTH;

/// Returns how long a node takes to answer for another, or for itself. `None` is no answer.
type GetDelay = fn(NodeId, NodeId) -> Option<Duration>;

struct MockGrid {
    get_delay: GetDelay,
    connected_nodes: Mutex<BTreeSet<NodeId>>,
}

impl Connector for MockGrid {
    fn connect(&self, node: NodeId, _: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        self.connected_nodes.lock().insert(node);
        let (requests, mut receiver) = mpsc::channel(ROW_LENGTH);
        let (sender, responses) = mpsc::channel(ROW_LENGTH);
        let get_delay = self.get_delay;
        tokio::spawn(async move {
            while let Some(RequestFrame { tag, request, .. }) = receiver.recv().await {
                let ((target, response), sender) = (create_response(node, request), sender.clone());
                tokio::spawn(async move {
                    tokio::time::sleep(get_delay(node, target)?).await;
                    sender.send(ResponseFrame { tag, response }).await.ok()
                });
            }
        });
        Box::pin(async { Ok(Connection { requests, responses }) })
    }
}

/// Returns the node that the response comes from, too. A shard's money equals its index.
fn create_response(node: NodeId, request: Request) -> (NodeId, Response) {
    let create_status =
        |node| Response::NodeStatus(NodeStatus { node, ..Default::default() }.into());
    match request {
        Request::Delegate(Query::NodeStatus { node }) => (node, create_status(node)),
        Request::Delegate(Query::Audit { shard, .. }) | Request::Shard { shard, .. } => {
            let capture =
                AuditCapture { balances: shard.into(), supply: shard.into(), ..Default::default() };
            (
                shard,
                Response::Audit { current_epoch: 1, capture: Some(capture), last_recovery: None },
            )
        }
        _ => (node, create_status(node)),
    }
}

fn create_client(get_delay: GetDelay) -> (Client, Arc<MockGrid>) {
    let (host, state) = ("127.0.0.1".into(), NodeState::Active);
    let map = ClusterMap {
        nodes: vec![
            NodeInfo { host, client_port: 0, peer_port: 0, zone: None, state };
            MEMBER_COUNT
        ],
        placement: (0..MEMBER_COUNT as NodeId).map(|node| vec![node]).collect(),
        ..ClusterMap::new(create_transfer_id(), LedgerConfig::new(MEMBER_COUNT as u32, 500))
    };
    let grid = Arc::new(MockGrid { get_delay, connected_nodes: Mutex::default() });
    (Client::with_connector(Arc::new(map), grid.clone()), grid)
}

/// Requires every status and a complete audit, and returns the number of connections they took.
async fn count_connections(get_delay: GetDelay) -> usize {
    let (client, grid) = create_client(get_delay);
    let statuses = client.get_node_statuses().await.into_iter();
    let nodes = statuses.map(|(node, status)| (node, status.unwrap().node));
    assert!(nodes.eq((0..MEMBER_COUNT as NodeId).map(|node| (node, node))));
    assert_eq!(client.audit().await.unwrap().balances, (0..MEMBER_COUNT as u128).sum());
    grid.connected_nodes.lock().len()
}

#[tokio::test(start_paused = true)]
async fn the_caller_connects_to_one_node_per_row() {
    assert_eq!(count_connections(|_, _| Some(Duration::ZERO)).await, ROW_LENGTH);
}

#[tokio::test(start_paused = true)]
async fn slow_but_steady_responses_cause_no_direct_connection() {
    let get_delay = |_, target| Some(Duration::from_millis(5) * target);
    assert_eq!(count_connections(get_delay).await, ROW_LENGTH);
}

#[tokio::test(start_paused = true)]
async fn the_row_of_a_silent_delegate_is_asked_directly() {
    // Node 64 answers only for itself.
    let get_delay = |node, target| (node != 64 || target == 64).then_some(Duration::ZERO);
    assert_eq!(count_connections(get_delay).await, 2 * ROW_LENGTH - 1);
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_fails_its_own_status_and_the_audit() {
    let (client, _) =
        create_client(|node, target| (node != 64 && target != 64).then_some(Duration::ZERO));
    let statuses = client.get_node_statuses().await.into_iter();
    let failed_nodes = statuses.filter_map(|(node, status)| status.is_err().then_some(node));
    assert_eq!(Vec::from_iter(failed_nodes), [64]);
    assert!(matches!(client.audit().await, Err(ClientError::Timeout { shard: 64, .. })));
}
