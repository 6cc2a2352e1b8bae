//! The node file, which says whose state this is, and how far this node's disk, those of its peers
//! and the shards' recovery epochs have come.
//!
//! It records its own identity and is replaced whenever the WAL has advanced. So it reveals a
//! restore as the WAL's markers do. It lags them, but it also survives a power loss.

use std::collections::BTreeMap;
use std::io;

use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{NodeId, ShardId};
use bursa_storage::{
    Disk, StorageError, read_file_with_correction, remove_file_if_present, write_file_with_identity,
};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::boot::StartChecks;
use crate::message::DiskWatermark;

const NODE_FILE: &str = "node";

/// Format 1 recorded the inode number and change time of this file, which it wrote once.
const FORMAT_1_IDENTITY_FILE: &str = "identity";

/// The disk incarnation of what `init` and `restore` write.
pub const FIRST_DISK_INCARNATION: u64 = 0;

pub const REPLACED_INCARNATIONS_MAX: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NodeFile {
    pub disk_incarnation: u64,
    pub boot_epoch: u64,
    identity: u128,
    /// The highest watermark of each of a peer's recent disk incarnations, oldest first. The node's
    /// own id is present once its first state is known to have run, and also lists the earlier
    /// incarnations that it has superseded.
    pub watermarks: BTreeMap<NodeId, Vec<DiskWatermark>>,
    /// The WAL's durable end. It follows the other fields, and is absent in format 1.
    #[serde(skip)]
    pub wal_position: Option<u64>,
    /// For each shard that is known to have been recovered, a term of its latest recovery epoch. It
    /// follows `wal_position`, and is absent before format 4.
    #[serde(skip)]
    pub recovery_terms: BTreeMap<ShardId, u64>,
    /// The cluster and the node. It and the next two follow `recovery_terms`, and are absent before format 5.
    #[serde(skip)]
    pub owner: Option<(Uuid, NodeId)>,
    /// The first and the latest disk incarnations that these files continue.
    #[serde(skip)]
    pub replaced_incarnations: Vec<u64>,
    #[serde(skip)]
    pub start_checks: StartChecks,
}

impl NodeFile {
    pub fn for_first_state(cluster_id: Uuid, node: NodeId) -> Self {
        let owner = Some((cluster_id, node));
        Self { disk_incarnation: FIRST_DISK_INCARNATION, owner, ..Self::default() }
    }

    /// Returns `None` if the file is missing or damaged.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, StorageError> {
        match read_file_with_correction(disk, NODE_FILE) {
            Ok(payload) => {
                let mut input = &payload[..];
                let file = take_value::<Self>(&mut input).ok();
                let wal_position = take_value(&mut input).ok();
                let recovery_terms = take_value(&mut input).unwrap_or_default();
                let (owner, replaced_incarnations, start_checks) =
                    take_value(&mut input).unwrap_or_default();
                let mut file = file.map(|file| Self {
                    wal_position,
                    recovery_terms,
                    owner,
                    replaced_incarnations,
                    start_checks,
                    ..file
                });
                // The directory that an earlier version's `init` wrote may still exist.
                if let Some(file) = file.as_mut().filter(|file| file.owner.is_none()) {
                    file.record_replaced_incarnation(FIRST_DISK_INCARNATION);
                }
                Ok(file)
            }
            Err(error) if error.is_not_found() || error.is_damage() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// With `is_restored`, the new file shows a restore too.
    pub fn write(
        &self,
        disk: &dyn Disk,
        wal_position: u64,
        is_restored: bool,
    ) -> Result<(), StorageError> {
        write_file_with_identity(disk, NODE_FILE, |identity| {
            let identity = if is_restored { !identity } else { identity };
            let mut payload = Vec::new();
            encode_value(&(Self { identity, ..self.clone() }, wal_position), &mut payload);
            encode_value(&self.recovery_terms, &mut payload);
            let Self { owner, replaced_incarnations, start_checks, .. } = self;
            encode_value(&(owner, replaced_incarnations, start_checks), &mut payload);
            payload
        })?;
        if self.wal_position.is_none() {
            // It would vouch for a restored node file of format 1.
            remove_file_if_present(disk, FORMAT_1_IDENTITY_FILE)?;
        }
        Ok(())
    }

    pub fn check_owner(&self, cluster_id: Uuid, node: NodeId) -> io::Result<()> {
        let owner = match self.owner {
            Some((owner, _)) if owner != cluster_id => format!("cluster {owner}, not {cluster_id}"),
            Some((_, owner)) if owner != node => format!("node {owner}, not {node}"),
            _ => return Ok(()),
        };
        Err(io::Error::other(format!("the state directory belongs to {owner}")))
    }

    pub fn replace_incarnation(&mut self, disk_incarnation: u64) {
        let replaced = std::mem::replace(&mut self.disk_incarnation, disk_incarnation);
        self.record_replaced_incarnation(replaced);
    }

    /// The first one stays, since operators keep the directory that they deployed from.
    pub fn record_replaced_incarnation(&mut self, disk_incarnation: u64) {
        let replaced = &mut self.replaced_incarnations;
        if disk_incarnation != self.disk_incarnation && !replaced.contains(&disk_incarnation) {
            if replaced.len() >= REPLACED_INCARNATIONS_MAX {
                replaced.remove(1);
            }
            replaced.push(disk_incarnation);
        }
    }

    /// Whether this file, or the WAL that ends at `wal_end`, comes from a copy.
    pub fn detect_restore(&self, disk: &dyn Disk, wal_end: u64) -> Result<bool, StorageError> {
        if let Some(wal_position) = self.wal_position {
            return Ok(
                wal_position > wal_end || disk.get_file_identity(NODE_FILE)? != self.identity
            );
        }
        let split = |identity: u128| ((identity >> 64) as u64, identity as u64);
        match disk.get_file_identity(FORMAT_1_IDENTITY_FILE).map_err(StorageError::from) {
            Ok(identity) => {
                let (inode, birth_ns) = split(identity);
                let (expected_inode, change_ns) = split(self.identity);
                Ok(inode != expected_inode || birth_ns > change_ns)
            }
            Err(error) if error.is_not_found() => Ok(true),
            Err(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use bursa_storage::{CopyMode, MemoryDisk, write_file};

    use super::*;

    fn is_restored(disk: &MemoryDisk) -> bool {
        NodeFile::read(disk).unwrap().unwrap().detect_restore(disk, 0).unwrap()
    }

    #[test]
    fn a_file_of_format_1_is_trusted_only_in_its_place_and_before_the_upgrade() {
        let disk = MemoryDisk::new();
        write_file(&disk, FORMAT_1_IDENTITY_FILE, &[]).unwrap();
        let identity = disk.get_file_identity(FORMAT_1_IDENTITY_FILE).unwrap() + 1;
        let mut payload = Vec::new();
        encode_value(&NodeFile { identity, ..NodeFile::default() }, &mut payload);
        write_file(&disk, NODE_FILE, &payload).unwrap();
        let image = disk.get_image();
        assert!(!is_restored(&disk));

        for mode in CopyMode::list_all() {
            disk.restore_image(image.clone());
            NodeFile::read(&disk).unwrap().unwrap().write(&disk, 0, false).unwrap();
            assert!(!is_restored(&disk));
            disk.copy_files(&image, mode, |_| true);
            assert!(is_restored(&disk), "{mode:?}");
        }
    }
}
