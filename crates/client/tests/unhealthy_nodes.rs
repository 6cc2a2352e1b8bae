//! What a client and a gateway do about a node that is slow or silent. Time is virtual.

#[allow(dead_code, reason = "the other test binaries use the rest")]
mod mock;

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bursa_client::protocol::wire::{RequestFrame, ResponseFrame};
use bursa_client::protocol::*;
use bursa_client::{Connection, Connector};
use futures::future::{BoxFuture, join_all, try_join_all};
use mock::{MockCluster, create_transfer};
use tokio::sync::mpsc;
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

/// `holding_node` answers `Overloaded` after `hold_time`, and the other nodes answer at once.
struct HoldingConnector {
    holding_node: NodeId,
    hold_time: Duration,
}

impl Connector for HoldingConnector {
    fn connect(&self, node: NodeId, _: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let (hold_time, result) = match node == self.holding_node {
            true => (self.hold_time, Response::Failed(RequestError::Overloaded)),
            false => (Duration::ZERO, Response::Accounts(vec![None])),
        };
        serve_reads(hold_time, result, |_| {})
    }
}

/// Returns a connection that answers every read with `result` after `latency`.
fn serve_reads(
    latency: Duration,
    result: Response,
    count_reads: impl Fn(usize) + Send + 'static,
) -> BoxFuture<'static, io::Result<Connection>> {
    let (requests, mut request_receiver) = mpsc::channel(16);
    let (response_sender, responses) = mpsc::channel(16);
    tokio::spawn(async move {
        while let Some(RequestFrame { tag, request, .. }) = request_receiver.recv().await {
            let Request::Reads(batch) = request else { panic!("expected Reads: {request:?}") };
            count_reads(batch.reads.len());
            let results = (0..batch.reads.len()).map(|index| (index as _, result.clone()));
            let response =
                Response::Reads(ReadResults { results: results.collect(), is_last: true });
            let response_sender = response_sender.clone();
            tokio::spawn(async move {
                sleep(latency).await;
                drop(response_sender.send(ResponseFrame { tag, response }).await);
            });
        }
    });
    Box::pin(async { Ok(Connection { requests, responses }) })
}

/// A leader that is cut off holds its reads until their timeout of 1 s.
#[tokio::test(start_paused = true)]
async fn a_busy_gateway_resends_the_reads_that_time_out_but_not_those_that_are_shed() {
    const READ_COUNT: usize = 1000;
    let (_cluster, client) = MockCluster::start();
    let holding_node = client.get_map().get_replica_nodes(0)[0];
    for (hold_time_ms, expects_failures) in [(999, false), (10, true)] {
        let hold_time = Duration::from_millis(hold_time_ms);
        let connector = Arc::new(HoldingConnector { holding_node, hold_time });
        let caller = Caller { token_digest: [0; 32], map_version: 1, connection_id: 0 };
        let gateway = client.for_gateway_thread(holding_node, connector, Arc::default());
        let gateway = gateway.with_caller(caller);
        let results = join_all((0..READ_COUNT).map(|_| gateway.get_account(0))).await;
        let failure_count = results.iter().filter(|result| result.is_err()).count();
        assert_eq!(
            failure_count > 0,
            expects_failures,
            "{failure_count} failed after {hold_time:?}"
        );
    }
}

/// Node 0 leads, and node 1 follows. Each answers after its entry of `latencies_ms`.
struct TimedConnector {
    latencies_ms: [u64; 2],
    leader_error: Option<RequestError>,
    /// By node.
    read_counts: Arc<Mutex<[usize; 2]>>,
}

impl Connector for TimedConnector {
    fn connect(&self, node: NodeId, _: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let read_counts = Arc::clone(&self.read_counts);
        let result = match self.leader_error.clone().filter(|_| node == 0) {
            Some(error) => Response::Failed(error),
            None => Response::Accounts(vec![None]),
        };
        let latency = Duration::from_millis(self.latencies_ms[node as usize]);
        serve_reads(latency, result, move |count| {
            read_counts.lock().unwrap()[node as usize] += count
        })
    }
}

/// Sends two waves of `read_count` reads. Returns the time of each in ms, and how many reads the leader
/// and the follower got.
async fn read_twice_at_follower(
    latencies_ms: [u64; 2],
    leader_error: Option<RequestError>,
    read_count: usize,
) -> ([u128; 2], [usize; 2]) {
    let (_cluster, client) = MockCluster::start();
    let read_counts = Arc::<Mutex<[usize; 2]>>::default();
    let connector = TimedConnector { latencies_ms, leader_error, read_counts: read_counts.clone() };
    let caller = Caller { token_digest: [0; 32], map_version: 1, connection_id: 0 };
    let gateway = client.for_gateway_thread(1, Arc::new(connector), Arc::default());
    let gateway = gateway.with_caller(caller);
    let mut durations_ms = [0; 2];
    for duration_ms in &mut durations_ms {
        let start = Instant::now();
        try_join_all((0..read_count).map(|_| gateway.get_account(0))).await.unwrap();
        *duration_ms = start.elapsed().as_millis();
    }
    (durations_ms, *read_counts.lock().unwrap())
}

#[tokio::test(start_paused = true)]
async fn the_leader_answers_for_a_slow_follower_and_gets_the_next_reads() {
    assert_eq!(read_twice_at_follower([2, 80], None, 1).await, ([12, 2], [2, 1]));
}

#[tokio::test(start_paused = true)]
async fn a_prompt_follower_causes_no_hedged_read() {
    assert_eq!(read_twice_at_follower([2, 5], None, 1).await, ([5, 5], [0, 2]));
}

#[tokio::test(start_paused = true)]
async fn a_hedged_read_that_is_slower_or_fails_changes_nothing() {
    assert_eq!(read_twice_at_follower([500, 80], None, 1).await, ([80, 80], [2, 2]));
    let error = Some(RequestError::Overloaded);
    assert_eq!(read_twice_at_follower([2, 80], error, 1).await, ([80, 80], [2, 2]));
}

#[tokio::test(start_paused = true)]
async fn the_hedged_reads_of_an_overload_are_bounded() {
    let (_, read_counts) = read_twice_at_follower([500, 80], None, 1000).await;
    assert_eq!(read_counts, [256 + 100, 2000]);
}
