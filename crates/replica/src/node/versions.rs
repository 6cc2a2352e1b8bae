//! Keeps the node's fence at the cluster's target version, and stops a binary that lacks that version.

use bursa_protocol::{ClusterVersion, NodeVersions, UnsupportedVersion};

use super::Node;
use crate::executor::ExecutorSummary;
use crate::node_map::MapState;

impl Node {
    pub fn get_versions(&self) -> NodeVersions {
        let supported = self.services.context.options.versions;
        NodeVersions { supported, fence: self.file_writer.get_durable_fence() }
    }

    pub(super) fn observe_map_version(&mut self) -> Result<(), UnsupportedVersion> {
        let context = &self.services.context;
        let map = context.node_map.get_own();
        // The map of the configuration may be many upgrades old.
        if context.node_map.get_state() != MapState::Initial {
            context.options.versions.check_map(map)?;
        }
        self.raise_fence(map.target_cluster_version)
    }

    /// A node that has lost its disk can receive a shard's state before the cluster's map.
    pub(super) fn observe_replica_versions(&mut self, summaries: &[ExecutorSummary]) {
        let versions = summaries.iter().filter_map(|it| Some(it.status.summary?.cluster_version));
        if let Err(error) = self.raise_fence(versions.max().unwrap_or_default()) {
            self.fatal_error = Some(error.into());
        }
    }

    fn raise_fence(&mut self, version: ClusterVersion) -> Result<(), UnsupportedVersion> {
        self.services.context.options.versions.check_floor(version)?;
        self.file_writer.raise_fence(version, self.services.get_time());
        Ok(())
    }
}
