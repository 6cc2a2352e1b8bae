//! The records of which cluster has uploaded a segment. Several clusters may share a store, and a
//! segment names neither its cluster nor its predecessor. Version 0.4.0 wrote no such record.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::ShardId;
use bytes::Bytes;

use super::Archive;
use super::moves::create_object;
use crate::{ObjectStore, StorageError};

const PREFIX: &str = "owners/";

impl Archive {
    /// Call it after the upload, so that a record without its object proves a loss.
    pub(super) fn write_owner_record(&self, segment_directory: &str) -> Result<(), StorageError> {
        let Some(cluster_id) = self.cluster_id else { return Ok(()) };
        let name = format!("{PREFIX}{segment_directory}/{cluster_id:032x}");
        let contents = Bytes::from_static(b"This cluster has uploaded this segment.\n");
        create_object(&*self.store, &name, contents).map_err(StorageError::StoreUnavailable)?;
        Ok(())
    }
}

/// Returns the ids of the clusters that have uploaded each segment directory of `shard`.
pub(super) fn list_owners(
    store: &dyn ObjectStore,
    shard: ShardId,
) -> Result<BTreeMap<String, BTreeSet<u128>>, StorageError> {
    let names = store.list(&format!("{PREFIX}segments/{shard:04}"));
    let mut owners: BTreeMap<String, BTreeSet<u128>> = BTreeMap::new();
    for name in names.map_err(StorageError::StoreUnavailable)? {
        if let Some((directory, id)) = name.strip_prefix(PREFIX).and_then(|it| it.rsplit_once('/'))
            && let Ok(cluster_id) = u128::from_str_radix(id, 16)
        {
            owners.entry(directory.into()).or_default().insert(cluster_id);
        }
    }
    Ok(owners)
}
