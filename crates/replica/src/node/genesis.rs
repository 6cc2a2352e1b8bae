//! Checks of a node's disk against the cluster's first state.

use std::io;

use bursa_protocol::ClusterMap;
use bursa_storage::{Disk, StorageError, parse_segment_name, read_file, remove_temporary_files};

use super::open::MAP_FILE;
use crate::node_file::{NODE_FILE, NodeFile};
use crate::retained::is_retained_file;
use crate::snapshot_name::parse_snapshot_name;
use crate::stored_map::decode_map_file;

/// Whether `disk` has history, or a process has run on it with the cluster's map. An erased node stores no map.
pub fn has_started_with_state(disk: &dyn Disk) -> Result<bool, StorageError> {
    let has_started = NodeFile::read(disk)?.is_some_and(|file| file.boot_generation > 0);
    Ok(disk.list_files()?.iter().any(|name| {
        has_started && name == MAP_FILE
            || parse_segment_name(name).is_some()
            || is_retained_file(name)
    }))
}

/// Removes what an empty node or an interrupted [`super::create_state`] wrote, except the WAL, which that
/// replaces. Other programs' files stay.
pub fn remove_first_state(disk: &dyn Disk) -> Result<(), StorageError> {
    for name in disk.list_files()? {
        if name == NODE_FILE || name == MAP_FILE || parse_snapshot_name(&name).is_some() {
            disk.remove_file(&name)?;
        }
    }
    remove_temporary_files(disk)
}

/// Precedes [`super::Node::open`], which judges an unreadable map and that of another cluster.
pub fn check_stored_genesis(disk: &dyn Disk, initial_map: &ClusterMap) -> io::Result<()> {
    let stored = read_file(disk, MAP_FILE).ok().and_then(|payload| decode_map_file(&payload).ok());
    let stored = stored.filter(|(map, _)| map.cluster_id == initial_map.cluster_id);
    stored.map_or(Ok(()), |(map, _)| check_genesis(initial_map, &map))
}

/// Replicas with different first values would have different digests, and stop each other.
pub(super) fn check_genesis(initial_map: &ClusterMap, actual: &ClusterMap) -> io::Result<()> {
    if (initial_map.ledger, initial_map.currency_decimals)
        == (actual.ledger, actual.currency_decimals)
    {
        return Ok(());
    }
    let [edited, expected] = [initial_map, actual]
        .map(|map| format!("{:?} and currency_decimals {}", map.ledger, map.currency_decimals));
    let message = format!(
        "cluster.json was edited: it has {edited}, but the cluster was created with {expected}. Undo \
         the edit, and use `bursa cluster set-receipt-quota` or `set-fee-ceiling`"
    );
    Err(io::Error::new(io::ErrorKind::InvalidInput, message))
}
