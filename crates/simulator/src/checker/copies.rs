//! Checks that the product never deletes the last copy of a committed entry.
//!
//! It compares what all disks hold from one moment to the next. When a fault has changed a disk in
//! between, the entries that are gone are charged to the fault. So are those that it leaves only
//! in a state which its node had already released, since no node can verify a copy and delete its
//! own in one atomic step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{LogPosition, ShardId};
use bursa_replica::{LogInventory, Node, get_recovery_epoch, read_inventories};
use bursa_storage::RuntimeStore;

use crate::violation::{Verdict, require};

/// A disk, and the node that runs on it.
pub type MountedDisk<'a> = (&'a MemoryDisk, Option<&'a Node>);

#[derive(Default)]
pub struct CopyTracker {
    /// The sum of the disks' tamper counts at the last check.
    tamper_count: u64,
    shards: Vec<ShardCopies>,
}

#[derive(Clone, Default)]
struct ShardCopies {
    /// The committed entries with events that had a copy at the last check.
    committed: BTreeSet<LogPosition>,
    /// The lowest index seen in each recovery epoch. Its snapshots contain the indexes below.
    epoch_starts: BTreeMap<u64, u64>,
    /// By disk index and recovery epoch. Concurrent recoveries can share an epoch and start it at
    /// different indexes, of which `epoch_starts` has only the lowest.
    recoveries: BTreeMap<(usize, u64), RecoverySnapshot>,
    /// The indexes of the disks that had a snapshot file at the last check.
    snapshot_disks: BTreeSet<usize>,
    /// The indexes of the disks whose replica was removed. Its WAL records only await their release.
    removed_disks: BTreeSet<usize>,
}

/// The snapshot with which a replica has started a recovery epoch.
#[derive(Clone, Copy)]
struct RecoverySnapshot {
    replica_id: u64,
    index: u64,
}

/// Returns the inventory of each shard on `disk`, which stays unchanged.
fn take_inventories(disk: &MemoryDisk, shard_count: u32) -> Vec<LogInventory> {
    take_inventories_with_store(disk, None, shard_count)
}

/// Like [`take_inventories`], but reads the WAL as a start with `runtime_store` does.
pub fn take_inventories_with_store(
    disk: &MemoryDisk,
    runtime_store: Option<Arc<dyn RuntimeStore>>,
    shard_count: u32,
) -> Vec<LogInventory> {
    let copy = MemoryDisk::new();
    copy.restore_image(disk.get_image());
    read_inventories(Arc::new(copy), runtime_store, shard_count)
        .expect("a memory disk without faults is readable")
}

impl CopyTracker {
    /// Must precede the start of a node, so that what the start deletes is not charged to a fault.
    pub fn account_for_faults(&mut self, disks: &[MountedDisk], shard_count: u32) {
        if self.tamper_count != count_tampering(disks) {
            self.check(disks, shard_count).expect("nothing is required after a fault");
        }
    }

    /// Must follow each recovery on `disk` before a checkpoint replaces the recovery's snapshot.
    pub fn record_recoveries(&mut self, disk_index: usize, disk: &MemoryDisk, shard_count: u32) {
        self.shards.resize(shard_count as usize, ShardCopies::default());
        for (copies, log) in self.shards.iter_mut().zip(take_inventories(disk, shard_count)) {
            // Only a recovery's snapshot has the first term of an epoch.
            if let Some(LogPosition { term, index }) = log.snapshot
                && get_recovery_epoch(term.saturating_sub(1)) < get_recovery_epoch(term)
                && let Some(replica_id) = log.snapshot_replica_id
            {
                let key = (disk_index, get_recovery_epoch(term));
                copies.recoveries.entry(key).or_insert(RecoverySnapshot { replica_id, index });
            }
        }
    }

    pub fn check(&mut self, disks: &[MountedDisk], shard_count: u32) -> Verdict {
        let tamper_count = count_tampering(disks);
        let has_fault = std::mem::replace(&mut self.tamper_count, tamper_count) != tamper_count;
        self.shards.resize(shard_count as usize, ShardCopies::default());
        let mut nodes: Vec<_> =
            disks.iter().map(|(disk, _)| take_inventories(disk, shard_count)).collect();
        for (shard, copies) in self.shards.iter_mut().enumerate() {
            for (disk_index, shards) in nodes.iter_mut().enumerate() {
                copies.exclude_removed_replica(disk_index, &mut shards[shard], has_fault);
                let (_, node) = disks[disk_index];
                if has_fault && node.is_some_and(|node| node.has_released_state(shard as ShardId)) {
                    keep_only_retained(&mut shards[shard]);
                }
            }
            let inventories: Vec<_> = nodes.iter().map(|shards| &shards[shard]).collect();
            let lost = copies.update(&inventories);
            require!(
                has_fault || lost.is_empty(),
                "last copy",
                "no disk holds {} committed entries of shard {shard} any more, from {:?} on",
                lost.len(),
                lost[0]
            );
        }
        Ok(())
    }
}

impl ShardCopies {
    /// Reduces `log` to its retained histories if the replica was removed. A replica that had no
    /// snapshot file before it became lost still keeps its entries. After a fault, `has_fault`, the
    /// two cannot be told apart, and what only such a log holds is charged to the fault.
    fn exclude_removed_replica(
        &mut self,
        disk_index: usize,
        log: &mut LogInventory,
        has_fault: bool,
    ) {
        let had_snapshot_file = self.snapshot_disks.remove(&disk_index);
        let was_removed = self.removed_disks.remove(&disk_index);
        if log.has_snapshot_file {
            self.snapshot_disks.insert(disk_index);
        } else if log.is_lost && (had_snapshot_file || was_removed || has_fault) {
            self.removed_disks.insert(disk_index);
            keep_only_retained(log);
        }
    }

    /// Returns the committed entries that have lost their last copy since the previous call.
    fn update(&mut self, inventories: &[&LogInventory]) -> Vec<LogPosition> {
        let retained = Vec::from_iter(inventories.iter().flat_map(|log| &log.retained));
        let snapshots = inventories.iter().filter_map(|log| log.snapshot);
        let snapshots = Vec::from_iter(snapshots.chain(retained.iter().map(|(base, _)| *base)));
        for position in inventories.iter().flat_map(|log| log.entries.keys()).chain(&snapshots) {
            let start = self.epoch_starts.entry(get_recovery_epoch(position.term));
            let start = start.or_insert(position.index);
            *start = position.index.min(*start);
        }
        let logs = inventories.iter().enumerate();
        let snapshots =
            Vec::from_iter(logs.flat_map(|(index, log)| self.list_snapshots(index, log)));
        let is_in_snapshot = |position: &LogPosition, &(snapshot, start): &(LogPosition, u64)| {
            match get_recovery_epoch(position.term) == get_recovery_epoch(snapshot.term) {
                true => position.index <= snapshot.index,
                false => position.term < snapshot.term && position.index < start,
            }
        };
        let is_lost = |position: &LogPosition| {
            !snapshots.iter().any(|snapshot| is_in_snapshot(position, snapshot))
                && !inventories.iter().any(|log| log.entries.contains_key(position))
                && !retained.iter().any(|(_, entries)| entries.contains(position))
        };
        let lost = self.committed.extract_if(.., is_lost).collect();
        self.committed.extend(inventories.iter().flat_map(|log| &log.event_entries));
        lost
    }

    /// Returns the last entry of each current or retained state in `log`, and the index at which its
    /// recovery epoch starts. A replica that replaces a recovered one has another id, and may descend
    /// from another recovery.
    fn list_snapshots(&self, disk_index: usize, log: &LogInventory) -> Vec<(LogPosition, u64)> {
        let current = log.snapshot.map(|position| (position, false));
        let retained = log.retained.iter().map(|&(base, _)| (base, true));
        let add_start = |(position, is_retained): (LogPosition, bool)| {
            let epoch = get_recovery_epoch(position.term);
            let recovery = (self.recoveries.get(&(disk_index, epoch)))
                .filter(|it| is_retained || log.snapshot_replica_id == Some(it.replica_id));
            (position, recovery.map_or(self.epoch_starts[&epoch], |it| it.index))
        };
        retained.chain(current).map(add_start).collect()
    }
}

fn keep_only_retained(log: &mut LogInventory) {
    *log = LogInventory { retained: std::mem::take(&mut log.retained), ..Default::default() };
}

fn count_tampering(disks: &[MountedDisk]) -> u64 {
    disks.iter().map(|(disk, _)| disk.get_tamper_count()).sum()
}
