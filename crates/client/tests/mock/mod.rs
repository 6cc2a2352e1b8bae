//! An in-process cluster whose leader, failures and transfer responses a test controls.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_client::protocol::wire::{RequestFrame, ResponseFrame};
use bursa_client::protocol::*;
use bursa_client::{Client, Connection, Connector, create_transfer_id};
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

pub const SHARD_COUNT: u32 = 4;
const MEMBER_COUNT: usize = 6;

/// The time that a leader takes for each response.
const RESPONSE_DELAY: Duration = Duration::from_millis(2);

/// Returns a node's response to an operation, with its latency.
pub type ShardHandler = Box<dyn FnMut(NodeId, ShardId, &Operation) -> (Duration, Response) + Send>;

#[derive(Clone)]
pub struct MockCluster(Arc<Mutex<State>>);

pub struct State {
    pub map: ClusterMap,
    /// The leader of every shard.
    pub leader: Option<NodeId>,
    /// Nodes outside the placement name the leader too.
    pub is_leader_announced: bool,
    pub nodes: [Node; MEMBER_COUNT],
    /// The responses to the next transfer requests that reach the leader. Without a script, each
    /// transfer is credited with its amount as the fee, which identifies it.
    pub scripts: VecDeque<Vec<Response>>,
    /// Every transfer request, with the node that received it.
    pub attempts: Vec<(NodeId, Vec<Transfer>)>,
    pub request_count: usize,
    pub connect_count: usize,
    /// The next committed map update gets `NotLeader` instead of its response.
    pub loses_map_response: bool,
    /// The number of map updates that lose against another client's.
    pub map_conflict_count: usize,
    /// The next map update gets `NotLeader`. These changes by other clients then take one version each.
    pub map_failover: Option<MapFailover>,
    /// The responses to the next cancels, creations of accounts and freezes.
    pub write_scripts: VecDeque<Vec<Response>>,
    pub scripted_writes: Vec<Operation>,
    /// Each read of an account reports this, and then advances it.
    pub freeze_version: u64,
    /// Answers the history queries.
    pub history_handler: Option<fn(HistoryQuery) -> Response>,
    /// Replaces the handling of every request to a shard.
    pub shard_handler: Option<ShardHandler>,
    /// With a `shard_handler`, every shard refuses a request on behalf of this token.
    pub revoked_token: Option<[u8; 32]>,
}

pub struct MapFailover {
    pub is_update_committed: bool,
    pub later_changes: Vec<fn(&mut ClusterMap)>,
}

#[derive(Default)]
pub struct Node {
    pub is_down: bool,
    pub is_silent: bool,
    pub refusal: Option<RequestError>,
    connections: Vec<AbortHandle>,
}

impl MockCluster {
    /// Every shard is on nodes 0, 1 and 2, and node 0 leads.
    pub fn start() -> (Self, Client) {
        let map = create_map();
        let cluster = Self(Arc::new(Mutex::new(State {
            map: map.clone(),
            leader: Some(0),
            is_leader_announced: false,
            nodes: Default::default(),
            scripts: VecDeque::new(),
            attempts: Vec::new(),
            request_count: 0,
            connect_count: 0,
            loses_map_response: false,
            map_conflict_count: 0,
            map_failover: None,
            write_scripts: VecDeque::new(),
            scripted_writes: Vec::new(),
            freeze_version: 0,
            history_handler: None,
            shard_handler: None,
            revoked_token: None,
        })));
        (cluster.clone(), Client::with_connector(Arc::new(map), Arc::new(cluster)))
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn close_connections(&self, node: NodeId) {
        for connection in self.lock_state().nodes[node as usize].connections.drain(..) {
            connection.abort();
        }
    }

    pub fn kill_node(&self, node: NodeId) {
        self.lock_state().nodes[node as usize].is_down = true;
        self.close_connections(node);
    }

    async fn serve_connection(
        self,
        node: NodeId,
        mut requests: mpsc::Receiver<RequestFrame>,
        sender: mpsc::Sender<ResponseFrame>,
    ) {
        let mut tasks = tokio::task::JoinSet::new();
        let mut is_silent = false;
        while let Some(RequestFrame { tag, request, .. }) = requests.recv().await {
            let mut state = self.lock_state();
            // Like TCP, a connection delivers nothing after the first request that it loses.
            is_silent |= state.nodes[node as usize].is_silent;
            let is_revoked = matches!(&request, Request::Forwarded { caller, .. }
                if Some(caller.token_digest) == state.revoked_token);
            let (delay, responses) = match (&request, &mut state.shard_handler) {
                (
                    Request::Shard { shard, operation }
                    | Request::Forwarded { shard, operation, .. },
                    Some(handle_operation),
                ) => {
                    let (delay, response) = handle_operation(node, *shard, operation);
                    let refusal =
                        is_revoked.then_some(Response::Failed(RequestError::Unauthorized));
                    (delay, vec![refusal.unwrap_or(response)])
                }
                _ => (RESPONSE_DELAY, state.handle_request(node, request, is_silent)),
            };
            let sender = sender.clone();
            tasks.spawn(async move {
                for response in responses {
                    tokio::time::sleep(delay).await;
                    let _ = sender.send(ResponseFrame { tag, response }).await;
                }
            });
        }
    }
}

impl Connector for MockCluster {
    fn connect(&self, node: NodeId, _: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let mut state = self.lock_state();
        state.connect_count += 1;
        let state = &mut state.nodes[node as usize];
        if state.is_down {
            return Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) });
        }
        let (requests, request_receiver) = mpsc::channel(64);
        let (response_sender, responses) = mpsc::channel(64);
        let server = self.clone().serve_connection(node, request_receiver, response_sender);
        state.connections.push(tokio::spawn(server).abort_handle());
        Box::pin(async { Ok(Connection { requests, responses }) })
    }
}

impl State {
    fn handle_request(&mut self, node: NodeId, request: Request, is_silent: bool) -> Vec<Response> {
        self.request_count += 1;
        if let Request::Shard {
            operation: Operation::Ledger(LedgerOperation::Transfer { transfers, .. }),
            shard,
        } = &request
        {
            assert!(transfers.len() <= BATCH_LENGTH_MAX);
            assert!(transfers.iter().all(|item| get_shard(item.from, SHARD_COUNT) == *shard));
            self.attempts.push((node, transfers.clone()));
        }
        match (request, &self.nodes[node as usize].refusal) {
            _ if is_silent => Vec::new(),
            (_, Some(refusal)) => vec![Response::Failed(refusal.clone())],
            (Request::Shard { operation, .. }, _) if self.leader == Some(node) => {
                self.handle_operation(operation)
            }
            (Request::Shard { .. }, _) => {
                let is_replica = self.map.placement[0].contains(&node);
                let leader = self.leader.filter(|_| is_replica || self.is_leader_announced);
                vec![Response::Failed(RequestError::NotLeader { leader })]
            }
            _ => vec![Response::ClusterMap(Arc::new(self.map.clone()))],
        }
    }

    fn handle_operation(&mut self, operation: Operation) -> Vec<Response> {
        match operation {
            Operation::Ledger(LedgerOperation::Transfer { transfers, .. }) => {
                let results = transfers.iter().map(|transfer| create_credited(transfer.amount));
                let credit_all = || vec![create_updates((0..).zip(results), &[], true)];
                self.scripts.pop_front().unwrap_or_else(credit_all)
            }
            Operation::UpdateClusterMap(map) if self.map_failover.is_some() => {
                let failover = self.map_failover.take().unwrap();
                if failover.is_update_committed {
                    self.map = ClusterMap::clone(&map);
                }
                for change in failover.later_changes {
                    change(&mut self.map);
                    self.map.version += 1;
                }
                vec![Response::Failed(RequestError::NotLeader { leader: None })]
            }
            Operation::UpdateClusterMap(_) if self.map_conflict_count > 0 => {
                self.map_conflict_count -= 1;
                self.map.version += 1;
                vec![Response::Failed(RequestError::VersionConflict)]
            }
            Operation::UpdateClusterMap(map) if map.version != self.map.version + 1 => {
                vec![Response::Failed(RequestError::VersionConflict)]
            }
            Operation::UpdateClusterMap(map) => {
                self.map = ClusterMap::clone(&map);
                match std::mem::take(&mut self.loses_map_response) {
                    true => vec![Response::Failed(RequestError::NotLeader { leader: None })],
                    false => vec![Response::ClusterMap(map)],
                }
            }
            operation if operation.is_write() => {
                self.scripted_writes.push(operation);
                self.write_scripts.pop_front().unwrap()
            }
            Operation::Ledger(LedgerOperation::GetAccounts { accounts }) => {
                let account = Account {
                    id: accounts[0],
                    balance: 0,
                    held: 0,
                    debt: 0,
                    frozen: true,
                    freeze_version: self.freeze_version,
                    status: AccountStatus::Open,
                    external_id: None,
                    group: None,
                    height: 0,
                };
                self.freeze_version += 1;
                vec![Response::Accounts(vec![Some(account)])]
            }
            Operation::History(query) if self.history_handler.is_some() => {
                vec![self.history_handler.unwrap()(query)]
            }
            Operation::GetClusterMap => vec![Response::ClusterMap(Arc::new(self.map.clone()))],
            _ => vec![Response::Blocks(Vec::new())],
        }
    }
}

fn create_map() -> ClusterMap {
    let node = NodeInfo {
        host: "127.0.0.1".into(),
        client_port: 0,
        peer_port: 0,
        zone: None,
        state: NodeState::Active,
    };
    ClusterMap {
        nodes: vec![node; MEMBER_COUNT],
        placement: vec![vec![0, 1, 2]; SHARD_COUNT as usize],
        tokens: vec![TokenInfo::new("admin".into(), Scope::Admin, [0; 32])],
        ..ClusterMap::new(create_transfer_id(), LedgerConfig::new(SHARD_COUNT, 500))
    }
}

pub fn create_transfer(from: AccountId, amount: Amount) -> Transfer {
    Transfer { id: create_transfer_id(), from, to: from + 1, amount, max_fee: 0 }
}

pub fn create_credited(fee: Amount) -> TransferResult {
    TransferResult::Credited { fee, sequence: Some(0), replayed: false }
}

pub fn create_updates(
    results: impl IntoIterator<Item = (u32, TransferResult)>,
    credited: &[u32],
    is_last: bool,
) -> Response {
    let results = results.into_iter().collect();
    Response::Transfers(TransferUpdates {
        results,
        credited: credited.into(),
        is_last,
        retry_after_ms: 0,
    })
}
