//! Runs a query per node or shard without a connection to every node.
//!
//! On a large cluster, the first member of each grid row is the delegate of that row: it runs the
//! row's queries, so the caller and each delegate need about `sqrt(nodes)` connections. Whatever a
//! delegate does not return is fetched directly, so its failure costs only time.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{
    ClusterMap, DIRECT_NODE_COUNT_MAX, FIRST_ASSET, Grid, LedgerOperation, NodeId, Operation,
    Query, Request, Response,
};
use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Client, ClientError};

/// Open queries are also sent directly once no delegate has returned anything for this long. A
/// fixed delay would make a busy caller connect to every node.
const DELEGATE_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Sends `query` directly to the node or the shard leader that answers it.
    pub async fn run_query(&self, query: Query) -> Result<Response, ClientError> {
        match query {
            Query::NodeStatus { node } => self.request_node(node, Request::GetNodeStatus).await,
            Query::Audit { shard, epoch } => {
                self.execute_ledger(shard, LedgerOperation::Audit { epoch }).await
            }
            Query::ShardRevocation { shard, digest } => {
                self.execute(shard, Operation::ConfirmRevocation { digest }).await
            }
            Query::NodeRevocation { node, digest } => self.wait_for_revocation(node, digest).await,
            Query::FindBurn { id } => {
                self.find_burn(FIRST_ASSET, id).await.map(Response::BurnFound)
            }
            Query::FindAssetBurn { asset, id } => {
                self.find_burn(asset, id).await.map(Response::BurnFound)
            }
        }
    }
}

/// One set of concurrent queries.
pub struct Delegation<'a> {
    client: &'a Client,
    map: Arc<ClusterMap>,
    grid: Grid,
    /// By grid row. Empty on a small cluster.
    delegates: HashMap<u32, NodeId>,
    silence_deadline: Mutex<Instant>,
}

impl<'a> Delegation<'a> {
    pub fn new(client: &'a Client) -> Self {
        let map = client.get_map();
        let (grid, mut delegates) = (Grid::new(map.nodes.len()), HashMap::default());
        if map.get_members().count() > DIRECT_NODE_COUNT_MAX {
            for (node, _) in map.get_members() {
                delegates.entry(grid.get_row(node)).or_insert(node);
            }
        }
        let silence_deadline = Mutex::new(Instant::now() + DELEGATE_SILENCE_TIMEOUT);
        Self { client, map, grid, delegates, silence_deadline }
    }

    /// An error is always that of the direct request, which gets the client's whole timeout.
    pub async fn run_query(&self, query: Query) -> Result<Response, ClientError> {
        let node = match query {
            Query::NodeStatus { node } | Query::NodeRevocation { node, .. } => node,
            Query::Audit { shard, .. } | Query::ShardRevocation { shard, .. } => {
                self.map.get_replica_nodes(shard)[0]
            }
            Query::FindBurn { .. } | Query::FindAssetBurn { .. } => {
                return self.client.run_query(query).await;
            }
        };
        let mut direct = pin!(self.client.run_query(query));
        let Some(&delegate) = self.delegates.get(&self.grid.get_row(node)) else {
            return direct.await;
        };
        tokio::select! {
            biased;
            result = self.client.request_node(delegate, Request::Delegate(query)) => {
                if result.is_ok() {
                    *self.silence_deadline.lock() = Instant::now() + DELEGATE_SILENCE_TIMEOUT;
                    return result;
                }
            }
            result = self.wait_for_silence().then(|()| &mut direct) => return result,
        }
        direct.await
    }

    async fn wait_for_silence(&self) {
        let get_deadline = || *self.silence_deadline.lock();
        while Instant::now() < get_deadline() {
            sleep_until(get_deadline()).await;
        }
    }
}
