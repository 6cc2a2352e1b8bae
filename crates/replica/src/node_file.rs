//! The node file, which says whose state this is, which binaries may open it, and how far the WAL and
//! the shards' recovery epochs have come. A reader ignores trailing fields that it does not know.
//!
//! It records its own identity and is replaced whenever the WAL has advanced, so it reveals a copy.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{ClusterMap, ClusterVersion, NodeId, ShardId};
use bursa_storage::{
    Disk, StorageError, read_mirrored_file, remove_file_if_present, write_file_with_identity,
};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::raft_types::IncarnationDigest;

pub const NODE_FILE: &str = "node";

/// Format 1 recorded the inode number and change time of this file, which it wrote once.
const FORMAT_1_IDENTITY_FILE: &str = "identity";

#[derive(Clone, Default)]
pub struct NodeFile {
    /// Counts the starts.
    pub boot_generation: u64,
    identity: u128,
    /// The WAL's durable end. Absent in format 1.
    pub wal_position: Option<u64>,
    /// For each shard that is known to have been recovered, a term of its latest recovery epoch.
    /// Absent before format 4.
    pub recovery_terms: BTreeMap<ShardId, u64>,
    /// The cluster and the node. Absent before format 5.
    pub owner: Option<(Uuid, NodeId)>,
    /// The other files may be of this version, so a binary that lacks it must not open them.
    pub fence: ClusterVersion,
    /// For each shard, the members' incarnations at its last peer check. An outdated list only makes
    /// the shard wait for its witnesses.
    pub checked_incarnations: Arc<BTreeMap<ShardId, Vec<IncarnationDigest>>>,
}

/// What the file starts with in every format. The unused fields held watermarks until format 6.
#[derive(Default, Serialize, Deserialize)]
struct Prefix {
    unused_disk_incarnation: u64,
    boot_generation: u64,
    identity: u128,
    unused_watermarks: BTreeMap<NodeId, Vec<(u64, u64, u64)>>,
}

impl NodeFile {
    pub fn for_first_state(map: &ClusterMap, node: NodeId) -> Self {
        Self {
            owner: Some((map.cluster_id, node)),
            fence: map.target_cluster_version,
            ..Self::default()
        }
    }

    /// Returns `None` if the file is missing, or both of its copies are damaged.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, StorageError> {
        match read_mirrored_file(disk, NODE_FILE) {
            Ok(payload) => {
                let mut input = &payload[..];
                Ok(take_value(&mut input).ok().map(
                    |Prefix { boot_generation, identity, .. }| Self {
                        boot_generation,
                        identity,
                        wal_position: take_value(&mut input).ok(),
                        recovery_terms: take_value(&mut input).unwrap_or_default(),
                        owner: take_value(&mut input).unwrap_or_default(),
                        fence: take_value(&mut input).unwrap_or_default(),
                        checked_incarnations: take_value(&mut input).unwrap_or_default(),
                    },
                ))
            }
            Err(error) if error.is_not_found() || error.is_damage() => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub fn write(&self, disk: &dyn Disk, wal_position: u64) -> Result<(), StorageError> {
        write_file_with_identity(disk, NODE_FILE, |identity| {
            let prefix =
                Prefix { boot_generation: self.boot_generation, identity, ..Prefix::default() };
            let mut payload = Vec::new();
            encode_value(
                &(prefix, wal_position, &self.recovery_terms, self.owner, self.fence),
                &mut payload,
            );
            encode_value(&self.checked_incarnations, &mut payload);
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
    use bursa_memory_storage::{CopyMode, MemoryDisk};
    use bursa_storage::{BLOCK_BYTES, write_file};

    use super::*;

    fn is_restored(disk: &MemoryDisk) -> bool {
        NodeFile::read(disk).unwrap().unwrap().detect_restore(disk, 0).unwrap()
    }

    #[test]
    fn a_bad_block_neither_fakes_nor_hides_a_copy() {
        let file = NodeFile { fence: ClusterVersion::LATEST, ..NodeFile::default() };
        for (block, is_unreadable) in [(0, false), (0, true), (1, false), (1, true)] {
            let (disk, copy) = (MemoryDisk::new(), MemoryDisk::new());
            file.write(&disk, 0).unwrap();
            file.write(&copy, 0).unwrap();
            file.write(&copy, 0).unwrap();
            copy.copy_files(&disk.get_image(), CopyMode::REPLACE_ALL, |_| true);
            let erase = |bytes: &mut [u8]| bytes[block * BLOCK_BYTES..][..BLOCK_BYTES].fill(0);
            for disk in [&disk, &copy] {
                match is_unreadable {
                    true => {
                        disk.add_read_errors(NODE_FILE, block as u64..block as u64 + 1).unwrap()
                    }
                    false => disk.corrupt_file(NODE_FILE, erase).unwrap(),
                }
            }
            assert_eq!(NodeFile::read(&disk).unwrap().unwrap().fence, file.fence);
            assert!(!is_restored(&disk) && is_restored(&copy), "block {block}");
        }
    }

    #[test]
    fn a_file_of_format_1_is_trusted_only_in_its_place_and_before_the_upgrade() {
        let disk = MemoryDisk::new();
        write_file(&disk, FORMAT_1_IDENTITY_FILE, &[]).unwrap();
        let identity = disk.get_file_identity(FORMAT_1_IDENTITY_FILE).unwrap() + 1;
        let mut payload = Vec::new();
        encode_value(&Prefix { identity, ..Prefix::default() }, &mut payload);
        write_file(&disk, NODE_FILE, &payload).unwrap();
        let image = disk.get_image();
        assert!(!is_restored(&disk));

        for mode in CopyMode::list_all() {
            disk.restore_image(image.clone());
            NodeFile::read(&disk).unwrap().unwrap().write(&disk, 0).unwrap();
            assert!(!is_restored(&disk));
            disk.copy_files(&image, mode, |_| true);
            assert!(is_restored(&disk), "{mode:?}");
        }
    }
}
