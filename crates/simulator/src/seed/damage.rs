//! Damage to the segments of all replicas at once, and faults of the archive.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_memory_storage::StoreFault;
use bursa_protocol::NodeId;
use bursa_storage::parse_object_name;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{SeedRun, pick};
use crate::cluster::{Stop, create_archive_config};
use crate::violation::Verdict;

#[derive(Default)]
pub struct DamageState {
    /// Each is damaged once, so that a page loses at most one copy besides the target node's.
    files: BTreeSet<String>,
}

impl SeedRun {
    /// Damages a different page of one segment on each replica, and may then erase one of them.
    pub(super) fn damage_all_replicas(&mut self, _: NodeId) -> Verdict<bool> {
        let (cluster, rng) = (&self.harness.cluster, &mut self.rng);
        let shard = rng.random_range(0..cluster.get_map().ledger.shard_count);
        let nodes = cluster.get_map().get_replica_nodes(shard).to_vec();
        let history = nodes.iter().find_map(|&node| cluster.get_history(node, shard));
        let segment = history.iter().flat_map(|history| history.get_local_segments()).choose(rng);
        let Some(segment) = segment.filter(|_| self.loss.is_allowed) else { return Ok(false) };
        let file = segment.info.get_file_name();
        let copies = nodes.iter().map(|&node| segment.read_payload(cluster.get_disk(node)).ok());
        let copies: Option<Vec<_>> = copies.collect();
        let Some(copies) = copies.filter(|_| self.damage.files.insert(file.clone())) else {
            return Ok(false);
        };
        let mut pages = segment.locate_pages(&copies[0]);
        // Favors the blocks, which come first. An index page can be rebuilt without a peer.
        pages.truncate(nodes.len().max(pages.len().saturating_sub(pick(rng, &[0, 3]))));
        pages.shuffle(rng);
        for (&node, [page, entry]) in nodes.iter().zip(pages) {
            let extent = [page.clone(), page, entry, 0..24].into_iter().choose(rng);
            let offset = rng.random_range(extent.expect("there are choices"));
            tracing::info!(node, file, offset, "flipping a bit");
            let flip = |bytes: &mut [u8]| bytes[offset] ^= 1 << rng.random_range(0..8);
            cluster.get_disk(node).corrupt_file(&file, flip).expect("the file was read");
        }
        for &node in &nodes {
            self.harness.checker.record_damaged_file(node, file.clone());
        }
        let target = pick(&mut self.rng, &nodes);
        match self.rng.random_range(0..4) {
            0 => drop(self.wipe_disk(target)?),
            1 if self.loss.choose_target_node(target) == Some(target) => {
                // The restart finds it missing, so the cluster is not healthy until it is back.
                self.stop_and_restart(target, Stop::Kill);
                self.harness.cluster.get_disk(target).lose_file(&file);
            }
            _ => {}
        }
        Ok(true)
    }

    pub(super) fn set_archive(&mut self, _: NodeId) -> Verdict<bool> {
        Ok(self.update_map(|map, rng| {
            let config = create_archive_config(pick(rng, &[0, 0, 1]));
            // Every URL names the same store, so a move needs no copy.
            map.archive = Some(match &map.archive {
                Some(current) if rng.random() => {
                    let url = format!("memory:{}", map.version);
                    config.merge_stores(current).with_move_to(&url, map.version)
                }
                Some(current) => config.merge_stores(current),
                None => config,
            });
            true
        }))
    }

    /// Makes the archive fail, delay its answers, or lose or corrupt objects.
    pub(super) fn disturb_archive(&mut self, _: NodeId) -> Verdict<bool> {
        let (cluster, rng) = (&mut self.harness.cluster, &mut self.rng);
        if cluster.get_map().archive.is_none() {
            return Ok(false);
        }
        match rng.random_range(0..3) {
            0 => {
                let faults = [StoreFault::Down, StoreFault::Full, StoreFault::LostReplies];
                cluster.store.set_fault(Some(pick(rng, &faults)));
            }
            1 => cluster.archive_delay = Duration::from_millis(pick(rng, &[200, 4000])),
            _ => {
                let objects = cluster.store.list_undamaged_objects().into_iter();
                // Probes would outnumber the history's objects, and nothing repairs them.
                let objects = objects.filter(|(name, _)| parse_object_name(name).is_some());
                let object_count = pick(rng, &[1, 8, 64]);
                for (name, intact) in objects.choose_multiple(rng, object_count) {
                    let contents = rng.random_ratio(2, 3).then(|| {
                        let mut bytes = intact.to_vec();
                        bytes[rng.random_range(0..intact.len())] ^= 1;
                        bytes.into()
                    });
                    cluster.store.damage_object(&name, contents);
                }
            }
        }
        Ok(self.schedule_archive_repair())
    }

    /// Ends every fault of the archive, as an operator with a backup would.
    pub(super) fn restore_archive(&mut self) {
        let cluster = &mut self.harness.cluster;
        cluster.archive_delay = Duration::ZERO;
        cluster.store.set_fault(None);
        cluster.store.restore_objects();
    }
}
