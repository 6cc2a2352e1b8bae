//! What `bursa cluster finalize-upgrade` does and waits for.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{CLUSTER_MAP_SHARD, ClusterMap, ClusterVersion, Operation};

use super::Harness;
use crate::violation::Verdict;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl Harness {
    /// Sends the map's update once, without the command's own checks. Returns the id of the call.
    pub fn request_finalization(&mut self, target_cluster_version: ClusterVersion) -> u64 {
        self.cluster.requested_version = self.cluster.requested_version.max(target_cluster_version);
        let map = ClusterMap::clone(self.cluster.get_map());
        let map = ClusterMap { version: map.version + 1, target_cluster_version, ..map };
        self.send(CLUSTER_MAP_SHARD, Operation::UpdateClusterMap(Arc::new(map)))
    }

    /// Every member must run a binary that has `version`.
    pub fn finalize_upgrade(&mut self, version: ClusterVersion, timeout: Duration) -> Verdict {
        let deadline = self.get_time() + timeout;
        while self.cluster.get_map().target_cluster_version < version && self.get_time() < deadline
        {
            self.request_finalization(version);
            self.run_for(RETRY_INTERVAL)?;
        }
        let timeout = deadline.saturating_sub(self.get_time());
        self.wait_until_resolved("liveness", timeout, |it| it.find_other_version(version))?;
        Ok(())
    }

    /// Describes a running member, or one of its replicas, that is not at `version`.
    pub fn find_other_version(&self, version: ClusterVersion) -> Option<String> {
        let statuses = self.get_node_statuses().into_iter().flatten();
        statuses.filter(|status| self.cluster.get_map().is_member(status.node)).find_map(|status| {
            let summaries = status.replicas.iter().filter_map(|replica| replica.summary);
            let versions = Vec::from_iter(summaries.map(|summary| summary.cluster_version));
            let (node, active) = (status.node, status.cluster_version);
            (active != version || versions.iter().any(|&it| it != version)).then(|| {
                format!("node {node} is at version {active} and its replicas at {versions:?}, not {version}")
            })
        })
    }
}
