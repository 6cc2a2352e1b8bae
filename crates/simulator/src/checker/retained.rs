//! Checks that a retained history, which counts as a copy of its entries, has all its segments,
//! or the archive has them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{ClusterVersion, NodeId, RetainedId, VersionRange};
use bursa_replica::{RetainedHistory, list_retained_histories};
use bursa_storage::{Archive, Segment, StorageError};

use super::Checker;
use crate::cluster::Cluster;
use crate::violation::{Verdict, violate};

/// The retained histories of one node.
#[derive(Default)]
pub struct RetainedTrace {
    /// The disk's tamper count at the last check.
    tamper_count: u64,
    /// Those that were unreadable right after a fault had changed the disk.
    damaged_ids: BTreeSet<RetainedId>,
    /// Segments that were damaged on purpose. Unlike a replica's own, nothing repairs them.
    damaged_segments: BTreeSet<(RetainedId, String)>,
}

impl Checker {
    pub fn check_retained_histories(&mut self, cluster: &Cluster) -> Verdict {
        for node in cluster.get_node_ids() {
            let disk = cluster.get_disk(node);
            let mut trace = self.retained.remove(&node).unwrap_or_default();
            let previous_count =
                std::mem::replace(&mut trace.tamper_count, disk.get_tamper_count());
            for id in list_retained_histories(disk).unwrap_or_default() {
                match self.read_retained_history(cluster, node, id, &mut trace) {
                    Ok(()) => self.counters.add("checks/retained histories", 1),
                    Err(_) if previous_count != trace.tamper_count => {
                        trace.damaged_ids.insert(id);
                    }
                    Err(_) if trace.damaged_ids.contains(&id) => {}
                    Err(error) => {
                        violate!("last copy", "node {node} cannot read its retained {id}: {error}")
                    }
                }
            }
            self.retained.insert(node, trace);
        }
        Ok(())
    }

    /// Reads an image of the disk, which the node's injected I/O errors do not affect.
    fn read_retained_history(
        &self,
        cluster: &Cluster,
        node: NodeId,
        id: RetainedId,
        trace: &mut RetainedTrace,
    ) -> Result<(), StorageError> {
        let copy = MemoryDisk::new();
        copy.restore_image(cluster.get_disk(node).get_image());
        let versions = VersionRange { min: ClusterVersion::FIRST, max: ClusterVersion(u8::MAX) };
        let history = RetainedHistory::open(Arc::new(copy), (self.model.config, versions), id)?;
        for segment in history.view.without_archived_files().get_local_segments() {
            let Err(error) = segment.read_payload(&*history.disk) else { continue };
            let file = segment.info.get_file_name();
            if self.is_damage_expected(node, &file) {
                trace.damaged_segments.insert((id, file));
            } else if !trace.damaged_segments.contains(&(id, file))
                && !is_archived(&segment, cluster.get_observed_archive())
            {
                return Err(error);
            }
        }
        Ok(())
    }
}

/// A rebuild drops the log that records an eviction. If a crash interrupts it, the old snapshot
/// returns, and names the evicted segment as local.
fn is_archived(segment: &Segment, archive: &Archive) -> bool {
    let copies = archive.find_copies(segment).unwrap_or_default();
    copies.iter().any(|copy| matches!(segment.write_if_intact(&MemoryDisk::new(), copy), Ok(true)))
}
