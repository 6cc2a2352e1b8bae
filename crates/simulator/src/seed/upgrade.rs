//! A rolling upgrade among a run's faults. Its steps come in any order, also those that must be refused.

use bursa_protocol::NodeId;
use rand::Rng;

use super::{CONVERGENCE_TIMEOUT, SeedRun};
use crate::cluster::{ClusterOptions, NEW_BINARY, OLD_BINARY};
use crate::violation::Verdict;

/// Makes one seed in four start at one of the old binary's versions, and returns whether `seed` does.
pub fn draw_upgrade(seed: u64, options: &mut ClusterOptions) -> bool {
    let has_upgrade = seed % 4 == 3;
    if has_upgrade {
        let version = if seed % 8 == 3 { OLD_BINARY.min } else { OLD_BINARY.max };
        (options.cluster_version, options.node.versions) = (version, NEW_BINARY);
    }
    has_upgrade
}

impl SeedRun {
    pub(super) fn install_old_binaries(&mut self) {
        let cluster = &mut self.harness.cluster;
        for node in cluster.get_node_ids().filter(|_| self.rng.random()) {
            cluster.replace_binary(node, OLD_BINARY);
        }
    }

    pub(super) fn take_upgrade_step(&mut self) {
        let old_node = self.list_old_nodes().first().copied();
        let cluster = &mut self.harness.cluster;
        match (self.rng.random_range(0..6), old_node) {
            (0, _) => {
                cluster.counters.add("paths/rollbacks of a binary", 1);
                cluster.replace_binary(self.rng.random_range(cluster.get_node_ids()), OLD_BINARY)
            }
            (1..5, Some(node)) => cluster.replace_binary(node, NEW_BINARY),
            _ if cluster.get_map().target_cluster_version < NEW_BINARY.max => {
                self.harness.request_finalization(NEW_BINARY.max);
            }
            _ => cluster.counters.add("paths/faults after a fence", 1),
        }
    }

    /// Requires that every node runs.
    pub(super) fn complete_upgrade(&mut self) -> Verdict {
        for node in self.list_old_nodes() {
            self.harness.cluster.replace_binary(node, NEW_BINARY);
        }
        self.harness.finalize_upgrade(NEW_BINARY.max, CONVERGENCE_TIMEOUT)?;
        self.harness.cluster.counters.add("paths/finalized upgrades", 1);
        Ok(())
    }

    fn list_old_nodes(&self) -> Vec<NodeId> {
        let cluster = &self.harness.cluster;
        cluster.get_node_ids().filter(|&node| cluster.get_binary(node) == OLD_BINARY).collect()
    }
}
