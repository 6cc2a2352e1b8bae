//! Damage to the WALs and snapshots of all nodes at once, which must cost no committed entry.

use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{LogPosition, NodeId};
use bursa_replica::LogInventory;
use bursa_storage::{BLOCK_BYTES, Disk};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{CONVERGENCE_TIMEOUT, SeedRun, pick};
use crate::checker::take_inventories_with_store;
use crate::cluster::Cluster;
use crate::harness::Harness;
use crate::violation::Verdict;

/// Covers the header, the directory and the first record's header of a small append.
const METADATA_BYTES: usize = 64;

/// By node and shard.
type Inventories = Vec<Vec<LogInventory>>;

impl SeedRun {
    /// Stops every node, damages each, and restarts them, some repeatedly, until they have healed.
    pub(super) fn damage_all_wals(&mut self, _: NodeId) -> Verdict<bool> {
        self.perform_all_repairs();
        self.update_target_node();
        if self.has_run_data_loss_scenario()
            || self.loss.target_node.is_some()
            || self.harness.find_unhealthy_shard().is_some()
        {
            return Ok(false);
        }
        let map_version = self.harness.cluster.get_map().version;
        let mut nodes: Vec<_> = self.harness.cluster.get_node_ids().collect();
        nodes.shuffle(&mut self.rng);
        // A staggered stop leaves logs of different lengths and terms.
        let stagger = Duration::from_millis(pick(&mut self.rng, &[0, 0, 30, 600]));
        for &node in &nodes {
            let stop = self.draw_stop();
            self.harness.cluster.stop_node(node, stop);
            self.run_with_load(stagger)?;
        }
        // The placement names the voters only while no replica is moving.
        if self.harness.cluster.get_map().version == map_version {
            self.damage_stopped_nodes(&nodes);
        }
        self.loss.record_past_targets(&nodes);

        for _ in 0..self.rng.random_range(0..2 * nodes.len()) {
            let (node, stop) = (pick(&mut self.rng, &nodes), self.draw_stop());
            // A power loss before the first start would add to the damage, by taking the runtime record.
            if self.harness.cluster.get_node(node).is_some() {
                self.harness.cluster.stop_node(node, stop);
            }
            self.harness.cluster.start_node(node);
            let duration = self.rng.random_range(Duration::ZERO..Duration::from_millis(1500));
            self.run_with_load(duration)?;
        }
        self.start_all_nodes();
        let find_obstacle = Harness::find_unhealthy_shard;
        self.harness.wait_until_resolved("liveness", CONVERGENCE_TIMEOUT, find_obstacle)?;
        Ok(true)
    }

    /// Undoes each damage that leaves a shard without the means to resume by itself.
    fn damage_stopped_nodes(&mut self, nodes: &[NodeId]) {
        let (cluster, rng) = (&mut self.harness.cluster, &mut self.rng);
        let map = cluster.get_map().clone();
        // The runtime record of a killed node reveals damage to its last appends.
        let take = |cluster: &Cluster, node| {
            let store = Arc::new(cluster.copy_runtime_store(node));
            take_inventories_with_store(cluster.get_disk(node), Some(store), map.ledger.shard_count)
        };
        let intact: Inventories = cluster.get_node_ids().map(|node| take(cluster, node)).collect();
        let mut damaged = intact.clone();
        for &node in nodes.iter().cycle().take(nodes.len() * rng.random_range(1..=4)) {
            let disk = cluster.get_disk(node).clone();
            let image = disk.get_image();
            let name = damage_file(&disk, rng);
            let previous = std::mem::replace(&mut damaged[node as usize], take(cluster, node));
            let is_survivable = (0..).zip(&map.placement).all(|(shard, nodes)| {
                let [intact, damaged] = [&intact, &damaged].map(|inventories| {
                    nodes.iter().map(|&node| &inventories[node as usize][shard]).collect::<Vec<_>>()
                });
                can_resume(&intact, &damaged)
            });
            if is_survivable {
                tracing::info!(node, name, "damaged");
                cluster.counters.add(name, 1);
            } else {
                disk.restore_image(image);
                damaged[node as usize] = previous;
            }
        }
    }
}

/// Whether a majority knows its state, and every entry that may be committed has an intact copy.
fn can_resume(intact: &[&LogInventory], damaged: &[&LogInventory]) -> bool {
    let voters: Vec<_> = damaged.iter().filter(|log| log.is_state_final).collect();
    if voters.len() <= damaged.len() / 2 {
        return false;
    }
    let Some(snapshot) = voters.iter().filter_map(|log| log.snapshot).max() else { return false };
    // An entry on one replica is known to be uncommitted only if two others can say so.
    let holder_count_min = if voters.len() >= 3 { 2 } else { 1 };
    let is_required = |position| {
        let holders = intact.iter().filter(|log| log.entries.contains_key(position));
        holders.count() >= holder_count_min
    };
    let entries =
        intact.iter().flat_map(|log| log.entries.keys()).filter(|&entry| is_required(entry));
    // Snapshots vouch for entries that no intact log holds. A superseded entry of the same index is
    // not a copy, so each must be the predecessor that the next one names.
    let find_previous =
        |position: &LogPosition| damaged.iter().find_map(|log| log.entries.get(position).copied());
    let last_snapshot = intact.iter().filter_map(|log| log.snapshot).max();
    let mut chain = std::iter::successors(last_snapshot, find_previous);
    let committed = intact.iter().flat_map(|log| &log.committed_entries);
    chain.any(|position| position.index <= snapshot.index)
        && entries.chain(committed).all(|position| {
            position.index <= snapshot.index
                || damaged.iter().any(|log| log.entries.contains_key(position))
        })
}

/// Returns the name of the damage's counter.
fn damage_file(disk: &MemoryDisk, rng: &mut StdRng) -> &'static str {
    let prefix = pick(rng, &["wal-0", "wal-0", "wal-0", "wal-0", "wal-bounds", "snapshot-"]);
    let files = disk.list_files().expect("a memory disk lists its files");
    let Some(file) = files.iter().filter(|file| file.starts_with(prefix)).choose(rng) else {
        return "paths/damage: none";
    };
    let kind = rng.random_range(0..6);
    let (mut name, mut block_start) = ("paths/damage: none", 0);
    let corrupt = |bytes: &mut [u8]| {
        let block_count = bytes.len() / BLOCK_BYTES;
        let Some(block) = (0..block_count).choose(rng) else { return };
        block_start = block * BLOCK_BYTES;
        let block = &mut bytes[block_start..][..BLOCK_BYTES];
        let length = block.iter().rposition(|&byte| byte != 0).map_or(1, |last| last + 1);
        match kind {
            0 => {
                name = "paths/damage: bit in metadata";
                block[rng.random_range(0..METADATA_BYTES)] ^= 1 << rng.random_range(0..8);
            }
            1 | 2 => {
                name = "paths/damage: byte";
                block[rng.random_range(0..length)] ^= 0xFF;
            }
            3 => {
                name = "paths/damage: block";
                rng.fill(block);
            }
            _ => {}
        }
    };
    disk.corrupt_file(file, corrupt).expect("the file was listed");
    match kind {
        4 => {
            let length = block_start + rng.random_range(0..BLOCK_BYTES);
            disk.truncate_file(file, length).expect("the file was listed");
            "paths/damage: truncated file"
        }
        5 => {
            disk.lose_file(file);
            "paths/damage: missing file"
        }
        _ => name,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `snapshot` is `(term, index)`, and each entry is `(previous_term, term, index)`.
    fn create_inventory(snapshot: Option<(u64, u64)>, entries: &[(u64, u64, u64)]) -> LogInventory {
        let to_link = |&(previous_term, term, index): &(u64, u64, u64)| {
            (LogPosition { term, index }, LogPosition { term: previous_term, index: index - 1 })
        };
        LogInventory {
            snapshot: snapshot.map(|(term, index)| LogPosition { term, index }),
            entries: entries.iter().map(to_link).collect(),
            is_state_final: true,
            ..LogInventory::default()
        }
    }

    #[test]
    fn an_entry_of_one_replica_needs_no_copy() {
        let holder = create_inventory(Some((6, 28)), &[(6, 6, 29)]);
        let other = create_inventory(Some((6, 28)), &[]);
        assert!(can_resume(&[&holder, &other, &other], &[&other; 3]));
        assert!(!can_resume(&[&holder, &holder, &other], &[&other; 3]));
    }

    #[test]
    fn a_superseded_entry_is_not_a_copy_of_the_committed_one_at_its_index() {
        let lagging = create_inventory(Some((6, 28)), &[(6, 6, 29)]);
        for (entries, is_survivable) in
            [(&[(7, 7, 30)][..], false), (&[(6, 7, 29), (7, 7, 30)], true)]
        {
            let [intact, damaged] =
                [Some((7, 30)), None].map(|snapshot| create_inventory(snapshot, entries));
            assert_eq!(
                can_resume(&[&lagging, &intact, &intact], &[&lagging, &damaged, &damaged]),
                is_survivable
            );
        }
    }
}
