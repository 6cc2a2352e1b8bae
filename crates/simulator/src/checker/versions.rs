//! Checks the order of an upgrade: every fence, then the map, and then each shard's barrier.

use std::collections::BTreeMap;

use bursa_protocol::{ClusterVersion, NodeId};
use bursa_replica::Node;

use crate::cluster::Cluster;
use crate::violation::{Verdict, require};

#[derive(Default)]
pub struct VersionTrace {
    /// The highest fence that each node has had on its disk.
    fences: BTreeMap<NodeId, ClusterVersion>,
    /// The highest version in any node's map so far.
    committed: ClusterVersion,
}

impl VersionTrace {
    pub fn observe_node(&mut self, cluster: &Cluster, node: NodeId, process: &Node) -> Verdict {
        let (versions, map) = (process.get_versions(), process.get_map());
        let fence = self.fences.entry(node).or_default();
        *fence = versions.fence.max(*fence);
        self.committed = self.committed.max(cluster.get_options().cluster_version);
        if map.cluster_version > self.committed {
            self.committed = map.cluster_version;
            for (member, _) in map.get_members() {
                let fence = self.fences.get(&member);
                require!(
                    fence >= Some(&self.committed),
                    "versions",
                    "version {} is committed, but the fence of node {member} is {fence:?}",
                    self.committed
                );
            }
        }
        let ledgers = (0..map.ledger.shard_count).filter_map(|shard| process.get_ledger(shard));
        let active = ledgers.map(|ledger| ledger.get_cluster_version()).max().unwrap_or_default();
        require!(
            active <= self.committed && active <= versions.supported.max,
            "versions",
            "node {node} with {versions:?} has a ledger of version {active}, and {} is committed",
            self.committed
        );
        Ok(())
    }
}
