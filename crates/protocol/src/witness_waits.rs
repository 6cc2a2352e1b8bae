//! The shards that do not serve until their witnesses have confirmed that they were not rolled back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Extension, NodeId, NodeStatus, ShardId};

const WITNESS_COUNT: u32 = 3;

/// Returns the shards that `shard` reports its height to, which are those before it.
pub fn list_witnesses(shard: ShardId, shard_count: u32) -> impl Iterator<Item = ShardId> {
    let distances = 1..=WITNESS_COUNT.min(shard_count - 1);
    distances.map(move |distance| (shard + shard_count - distance) % shard_count)
}

/// For each waiting shard that a node leads, the witnesses that have not answered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessWaits(pub BTreeMap<ShardId, Vec<ShardId>>);

impl Extension for WitnessWaits {
    const TAG: u32 = 213;
}

impl NodeStatus {
    pub fn get_witness_waits(&self) -> BTreeMap<ShardId, Vec<ShardId>> {
        self.extensions.get::<WitnessWaits>().ok().flatten().unwrap_or_default().0
    }
}

impl ClusterMap {
    /// Whether `shard` has no majority of its replicas outside `nodes`.
    pub fn lacks_majority_without(&self, shard: ShardId, nodes: &[NodeId]) -> bool {
        let replica_nodes = self.get_replica_nodes(shard);
        let other_nodes = replica_nodes.iter().filter(|node| !nodes.contains(node));
        other_nodes.count() <= replica_nodes.len() / 2
    }
}
