//! Which peers share this node's archive store, and so may take over its replicas.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{NodeId, ShardId};

/// What the replicas need to know of the comparison of the stores.
#[derive(Clone, Default)]
pub struct ArchiveHandovers {
    /// The peers that have read this node's probe.
    pub readers: BTreeSet<NodeId>,
    /// This node's replicas that were outside the placement before that probe was written.
    pub leaving_shards: BTreeSet<ShardId>,
    /// By shard and leaving node, its last `ArchiveMessage::Successors`.
    pub successors: BTreeMap<(ShardId, NodeId), BTreeSet<NodeId>>,
}
