//! File-level restores: any of a node's files, from any earlier moment, as any tool would copy them.

use std::collections::BTreeMap;

use bursa_memory_storage::{CopyMode, DiskImage};
use bursa_protocol::NodeId;
use bursa_storage::{Disk, split_segment_name};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{SeedRun, pick};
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

    /// Returns the latest backup of `node`, or an earlier one.
    pub(super) fn draw_backup(&mut self, node: NodeId) -> Option<DiskImage> {
        let backups = self.backups.0.get(&node).map_or(&[][..], Vec::as_slice);
        let choices = [backups.last(), backups.iter().choose(&mut self.rng)];
        pick(&mut self.rng, &choices).cloned()
    }

    pub(super) fn restore_backup(&mut self, node: NodeId) -> Verdict<bool> {
        let Some(node) = self.loss.choose_target_node(node) else { return Ok(false) };
        let Some(image) = self.draw_backup(node) else { return Ok(false) };
        let mode = CopyMode::list_all().choose(&mut self.rng).expect("there are modes");
        let selected_fraction = pick(&mut self.rng, &[1.0, 1.0, 0.8, 0.3]);
        tracing::info!(node, ?mode, selected_fraction, "restoring files");
        let stop = self.draw_stop();
        self.stop_and_restart(node, stop);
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
