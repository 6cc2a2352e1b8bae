//! Chooses a replica for each small read, and collects the reads for one node into one request.

mod hedge_policy;

use std::time::Duration;

use bursa_protocol::{
    BatchedRead, Caller, NodeId, Operation, READ_BATCH_LENGTH_MAX, ReadBatch, ShardId,
};
use foldhash::HashMap;

use self::hedge_policy::HedgePolicy;

/// After this many batches without an answer, a read waits for its shard's leader by itself.
pub const READ_ATTEMPT_COUNT_MAX: usize = 3;

/// A larger read would delay the others of its batch.
const READ_PAGE_BYTES_MAX: usize = 32 << 10;
const READ_WORK_MAX: u32 = 64;

const BATCH_PAGE_BYTES_MAX: usize = 1 << 20;

/// A replica that refuses a read only after this long is behind, or cut off from its leader.
const SLOW_REFUSAL_TIME: Duration = Duration::from_millis(100);

const AVOIDANCE_DURATION: Duration = Duration::from_secs(1);

pub struct ReadBatcher<Waiter> {
    local_node: NodeId,
    batches: Vec<OutgoingBatch<Waiter>>,
    /// Until when each replica is avoided. Without a shard, it stands for the whole node.
    avoided: HashMap<(NodeId, Option<ShardId>), Duration>,
    pub hedge_policy: HedgePolicy,
}

pub struct OutgoingBatch<Waiter> {
    pub node: NodeId,
    pub batch: ReadBatch,
    /// One per read.
    pub waiters: Vec<Waiter>,
    page_bytes: usize,
}

/// What the earlier attempts of one read have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadRoute {
    failed_node: Option<NodeId>,
    leader: Option<NodeId>,
}

pub fn is_batchable(operation: &Operation) -> bool {
    let cost = operation.estimate_cost();
    operation.is_replica_read()
        && cost.page_bytes <= READ_PAGE_BYTES_MAX
        && cost.work <= READ_WORK_MAX
}

impl<Waiter> ReadBatcher<Waiter> {
    pub fn new(local_node: NodeId) -> Self {
        let hedge_policy = HedgePolicy::new();
        Self { local_node, batches: Vec::new(), avoided: HashMap::default(), hedge_policy }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Prefers the local node, which needs no socket, then one that gets a batch anyway, and then
    /// `leader`. The first of `replicas` may have lost the leadership because it is slow.
    pub fn select_node(
        &self,
        shard: ShardId,
        replicas: &[NodeId],
        leader: Option<NodeId>,
        route: ReadRoute,
    ) -> NodeId {
        let get_rank = |&node: &NodeId| {
            let is_avoided = self.is_avoided(node, shard);
            let has_batch = self.batches.iter().any(|batch| batch.node == node);
            let (has_failed, is_leader) = (route.failed_node == Some(node), leader == Some(node));
            (has_failed, is_avoided, node != self.local_node, !has_batch, !is_leader)
        };
        let replica = || replicas.iter().copied().min_by_key(get_rank);
        route.leader.or_else(replica).unwrap_or(self.local_node)
    }

    /// Returns where to repeat a read that `slow_node` has not answered yet, if the budget allows it.
    /// Only the leader is worth asking, since every other replica has to ask the leader too.
    pub fn select_hedge_node(
        &mut self,
        (slow_node, shard): (NodeId, ShardId),
        leader: Option<NodeId>,
    ) -> Option<NodeId> {
        leader.filter(|&node| {
            node != slow_node && !self.is_avoided(node, shard) && self.hedge_policy.charge_hedge()
        })
    }

    fn is_avoided(&self, node: NodeId, shard: ShardId) -> bool {
        !self.avoided.is_empty()
            && [None, Some(shard)].iter().any(|&scope| self.avoided.contains_key(&(node, scope)))
    }

    pub fn push_read(
        &mut self,
        node: NodeId,
        (caller, shard, operation): (Caller, ShardId, Operation),
        waiter: Waiter,
    ) {
        let has_room = |batch: &OutgoingBatch<Waiter>| {
            batch.node == node
                && batch.waiters.len() < READ_BATCH_LENGTH_MAX
                && batch.page_bytes < BATCH_PAGE_BYTES_MAX
        };
        let index = self.batches.iter().rposition(has_room).unwrap_or_else(|| {
            let (batch, waiters) = Default::default();
            self.batches.push(OutgoingBatch { node, batch, waiters, page_bytes: 0 });
            self.batches.len() - 1
        });
        let OutgoingBatch { batch, waiters, page_bytes, .. } = &mut self.batches[index];
        // Connections share an entry, so that the node checks each token once.
        let caller = Caller { connection_id: 0, ..caller };
        let caller_index = batch.callers.iter().position(|&it| it == caller).unwrap_or_else(|| {
            batch.callers.push(caller);
            batch.callers.len() - 1
        });
        *page_bytes += operation.estimate_cost().page_bytes;
        batch.reads.push(BatchedRead { caller_index: caller_index as u16, shard, operation });
        waiters.push(waiter);
    }

    pub fn take_batches(&mut self, now: Duration) -> Vec<OutgoingBatch<Waiter>> {
        self.avoided.retain(|_, until| *until > now);
        std::mem::take(&mut self.batches)
    }

    /// Records that `node` is unreachable or silent.
    pub fn record_node_failure(&mut self, node: NodeId, now: Duration) {
        self.avoided.insert((node, None), now + AVOIDANCE_DURATION);
    }

    /// Records that the replica of `shard` on `node` was slower than another.
    pub fn record_slow_replica(&mut self, (node, shard): (NodeId, ShardId), now: Duration) {
        self.avoided.insert((node, Some(shard)), now + AVOIDANCE_DURATION);
    }

    /// Returns the route for the next attempt of a read that `node` did not answer. It had waited
    /// for `wait_time`, and `leader` is the node's hint.
    pub fn record_refusal(
        &mut self,
        (node, shard): (NodeId, ShardId),
        leader: Option<NodeId>,
        wait_time: Duration,
        now: Duration,
    ) -> ReadRoute {
        if wait_time >= SLOW_REFUSAL_TIME {
            self.record_slow_replica((node, shard), now);
        }
        let is_usable =
            |&leader: &NodeId| leader != node && !self.avoided.contains_key(&(leader, None));
        ReadRoute { failed_node: Some(node), leader: leader.filter(is_usable) }
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::ops::accounts::GetAccounts;

    use super::*;

    const NOW: Duration = Duration::ZERO;

    fn create_read(token: u8, connection_id: u64) -> (Caller, ShardId, Operation) {
        let caller = Caller { token_digest: [token; 32], map_version: 1, connection_id };
        (caller, 7, GetAccounts { accounts: vec![1] }.into())
    }

    #[test]
    fn a_read_goes_to_the_local_replica_or_joins_an_open_batch() {
        let mut batcher = ReadBatcher::new(0);
        assert_eq!(batcher.select_node(7, &[1, 2, 3], None, ReadRoute::default()), 1);
        batcher.push_read(3, create_read(1, 1), ());
        assert_eq!(batcher.select_node(7, &[1, 2, 3], None, ReadRoute::default()), 3);
        assert_eq!(batcher.select_node(7, &[3, 2, 0], None, ReadRoute::default()), 0);
    }

    #[test]
    fn a_remote_read_follows_the_leadership() {
        let batcher = ReadBatcher::<()>::new(0);
        assert_eq!(batcher.select_node(7, &[1, 2, 3], Some(2), ReadRoute::default()), 2);
        assert_eq!(batcher.select_node(7, &[1, 2, 0], Some(2), ReadRoute::default()), 0);
    }

    #[test]
    fn a_read_is_hedged_only_on_a_leader_that_is_not_slow_itself() {
        let mut batcher = ReadBatcher::<()>::new(0);
        batcher.record_node_failure(2, NOW);
        let leaders = [None, Some(0), Some(1), Some(2)];
        let nodes = leaders.map(|leader| batcher.select_hedge_node((0, 7), leader));
        assert_eq!(nodes, [None, None, Some(1), None]);
    }

    #[test]
    fn a_failed_node_and_a_lagging_replica_are_avoided_for_a_while() {
        let mut batcher = ReadBatcher::<()>::new(0);
        let select_node = |batcher: &ReadBatcher<()>, shard| {
            batcher.select_node(shard, &[0, 1, 2], None, ReadRoute::default())
        };
        let route = batcher.record_refusal((0, 7), Some(2), Duration::ZERO, NOW);
        assert_eq!(
            (batcher.select_node(7, &[0, 1, 2], None, route), select_node(&batcher, 7)),
            (2, 0)
        );

        batcher.record_node_failure(1, NOW);
        let route = batcher.record_refusal((0, 7), Some(1), SLOW_REFUSAL_TIME, NOW);
        assert_eq!(batcher.select_node(7, &[0, 1, 2], None, route), 2);
        assert_eq!([7, 8].map(|shard| select_node(&batcher, shard)), [2, 0]);
        batcher.take_batches(NOW + AVOIDANCE_DURATION);
        assert_eq!(select_node(&batcher, 7), 0);
    }

    #[test]
    fn each_read_keeps_its_token_and_its_waiter_across_full_batches() {
        let mut batcher = ReadBatcher::new(0);
        let read_count = READ_BATCH_LENGTH_MAX + 5;
        for index in 0..read_count {
            batcher.push_read(1, create_read(index as u8 % 3, index as u64), index);
        }
        let batches = batcher.take_batches(NOW);
        assert_eq!(Vec::from_iter(batches.iter().map(|it| it.waiters.len())), [read_count - 5, 5]);
        for OutgoingBatch { batch, waiters, .. } in batches {
            assert_eq!(batch.callers.len(), 3);
            for (read, index) in batch.reads.iter().zip(waiters) {
                let caller = batch.callers[usize::from(read.caller_index)];
                assert_eq!(caller.token_digest[0], index as u8 % 3);
            }
        }
        assert!(batcher.is_empty());
    }
}
