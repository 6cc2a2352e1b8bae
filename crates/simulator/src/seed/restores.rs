//! File-level restores: any of a node's files, from any earlier moment, as any tool would copy them.

use std::collections::BTreeMap;

use bursa_protocol::NodeId;
use bursa_storage::{CopyMode, Disk, DiskImage, split_segment_name};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{SeedRun, pick};
use crate::cluster::Stop;
use crate::violation::Verdict;

const BACKUPS_PER_NODE_MAX: usize = 4;

/// Copies of each node's files, in no order.
#[derive(Default)]
pub struct Backups(BTreeMap<NodeId, Vec<DiskImage>>);

impl SeedRun {
    /// Copies the files of `node`, whether or not it runs, unless they may be damaged.
    pub(super) fn take_backup(&mut self, node: NodeId) {
        if self.loss.damaged_files.is_empty() {
            let backups = self.backups.0.entry(node).or_default();
            if backups.len() == BACKUPS_PER_NODE_MAX {
                backups.swap_remove(self.rng.random_range(0..BACKUPS_PER_NODE_MAX));
            }
            backups.push(self.harness.cluster.get_disk(node).get_image());
        }
    }

    /// Restores the latest backup of the target node, or an earlier one.
    pub(super) fn restore_backup(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(node) = self.loss.choose_target_node(node) else { return Ok(false) };
        let backups = self.backups.0.get(&node).map_or(&[][..], Vec::as_slice);
        let choices = [backups.last(), backups.iter().choose(&mut self.rng)];
        let Some(image) = pick(&mut self.rng, &choices).cloned() else { return Ok(false) };

        // A power loss or a full disk can take the WAL's markers. An overwrite in place then counts
        // as a block-level rollback until the node has appended again.
        let status = self.harness.cluster.get_node_status(node);
        let has_markers =
            status.is_some_and(|status| status.counters.wal_writes > 0 && !status.disk_full);
        let (mode, selected_fraction) = match has_markers {
            true => (
                CopyMode::list_all().choose(&mut self.rng).expect("there are modes"),
                pick(&mut self.rng, &[1.0, 1.0, 0.8, 0.3]),
            ),
            false => (CopyMode::REPLACE_ALL, 1.0),
        };
        tracing::info!(node, ?mode, selected_fraction, "restoring files");
        self.stop_and_restart(node, Stop::Kill);
        let disk = self.harness.cluster.get_disk(node);
        if selected_fraction < 1.0 {
            // A snapshot may end up without its segments, which is damage.
            let files = disk.list_files().expect("a memory disk lists its files");
            let files = files.iter().map(String::as_str).chain(image.list_files());
            for file in files.filter(|file| split_segment_name(file).is_some()) {
                self.harness.checker.record_damaged_file(node, file.into());
            }
        }
        disk.copy_files(&image, mode, |_| self.rng.random_bool(selected_fraction));
        self.harness
            .cluster
            .counters
            .add("paths/partial restores", (selected_fraction < 1.0).into());
        self.harness.cluster.counters.add("paths/restores in place", mode.is_in_place.into());
        Ok(true)
    }
}
