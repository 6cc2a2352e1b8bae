//! Sends operations to shard leaders, and gives up on silent ones.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{ClusterMap, NodeId, Operation, Request, RequestError, Response, ShardId};

use crate::cluster::Cluster;
use crate::queue::EventQueue;

/// How long a caller waits before it resends a failed operation.
pub const RESEND_DELAY: Duration = Duration::from_millis(20);

/// A call times out after this, plus the blocks that a congested transfer may take.
const CALL_TIMEOUT: Duration = Duration::from_millis(1500);

/// A node that answers nothing for this long gets no new calls until a peer names it as leader.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(750);

/// Each call carries a `T` for its caller, which also decides whether to resend.
pub struct Client<T> {
    /// The presumed leader of each shard.
    leaders: Vec<NodeId>,
    /// When the oldest call since each node's last response was sent.
    silent_since: BTreeMap<NodeId, Duration>,
    calls: BTreeMap<RequestId, Call<T>>,
    deadlines: EventQueue<RequestId>,
    timeout: Duration,
}

struct Call<T> {
    shard: ShardId,
    node: NodeId,
    context: T,
}

impl<T> Client<T> {
    /// `lag` is what the network adds to the round trip between shards.
    pub fn new(map: &ClusterMap, lag: Duration) -> Self {
        Self {
            leaders: map.placement.iter().map(|nodes| nodes[0]).collect(),
            silent_since: BTreeMap::new(),
            calls: BTreeMap::new(),
            deadlines: EventQueue::default(),
            timeout: CALL_TIMEOUT + 4 * map.ledger.get_block_interval() + 2 * lag,
        }
    }

    pub fn set_leader(&mut self, shard: ShardId, node: NodeId) {
        self.leaders[shard as usize] = node;
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    pub fn send(
        &mut self,
        cluster: &mut Cluster,
        shard: ShardId,
        operation: Operation,
        context: T,
    ) -> RequestId {
        self.send_with_timeout(cluster, shard, operation, context, self.timeout)
    }

    pub fn send_with_timeout(
        &mut self,
        cluster: &mut Cluster,
        shard: ShardId,
        operation: Operation,
        context: T,
        timeout: Duration,
    ) -> RequestId {
        let node = self.leaders[shard as usize];
        let id =
            cluster.send_request_with_timeout(node, Request::Shard { shard, operation }, timeout);
        self.calls.insert(id, Call { shard, node, context });
        let now = cluster.get_time();
        self.deadlines.push(now + timeout, id);
        if now >= *self.silent_since.entry(node).or_insert(now) + SILENCE_TIMEOUT {
            self.try_next_replica(cluster, shard, node);
        }
        id
    }

    /// Returns the context of a call that has not ended or timed out.
    pub fn get_context_mut(&mut self, id: RequestId) -> Option<&mut T> {
        Some(&mut self.calls.get_mut(&id)?.context)
    }

    /// Returns the call's context if `response` ends it.
    pub fn receive(&mut self, cluster: &Cluster, id: RequestId, response: &Response) -> Option<T> {
        self.silent_since.remove(&self.calls.get(&id)?.node);
        let call = response.is_last().then(|| self.calls.remove(&id))??;
        match *response {
            Response::Failed(RequestError::NotLeader { leader: Some(leader) })
                if leader != call.node =>
            {
                self.set_leader(call.shard, leader);
            }
            Response::Failed(RequestError::NotLeader { .. } | RequestError::Unavailable(_)) => {
                self.try_next_replica(cluster, call.shard, call.node);
            }
            _ => {}
        }
        Some(call.context)
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.deadlines.get_next_time().unwrap_or(Duration::MAX)
    }

    /// Ends one call that has timed out, and returns its context.
    pub fn pop_expired_call(&mut self, cluster: &Cluster) -> Option<T> {
        while let Some((_, id)) = self.deadlines.pop_due(cluster.get_time()) {
            if let Some(call) = self.calls.remove(&id) {
                self.try_next_replica(cluster, call.shard, call.node);
                return Some(call.context);
            }
        }
        None
    }

    fn try_next_replica(&mut self, cluster: &Cluster, shard: ShardId, failed: NodeId) {
        if self.leaders[shard as usize] == failed {
            let nodes = cluster.get_map().get_replica_nodes(shard);
            let next = nodes.iter().position(|&node| node == failed).map_or(0, |index| index + 1);
            self.set_leader(shard, nodes[next % nodes.len()]);
        }
    }
}
