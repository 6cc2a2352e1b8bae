//! A history whose segments and one manifest node are only in an archive.

use std::sync::Arc;

use bursa_memory_storage::{MemoryDisk, MemoryObjectStore};
use bursa_protocol::Stamp;
use bursa_storage::{Archive, History, StorageError};

use crate::history::{create_record, open_history, write_segments};

/// Fills 17 segments, of which a node holds the first 16.
pub const EVENT_COUNT: u64 = 345;

/// Returns an archive with an empty cache.
pub fn open_archive(store: &MemoryObjectStore) -> Arc<Archive> {
    Arc::new(Archive::new(Arc::new(store.clone()), 0))
}

pub fn create_archived_history() -> (History, MemoryObjectStore) {
    let (disk, store) = (MemoryDisk::new(), MemoryObjectStore::default());
    let (mut history, archive) = (open_history(&disk, 0, None).unwrap(), open_archive(&store));
    archive.write_marker().unwrap();
    for index in 0..EVENT_COUNT {
        history.append(Stamp { height: index / 7, unix_ms: index }, &create_record(index).into());
    }
    write_segments(&mut history);
    while let Some(update) =
        history.get_view().with_archive(archive.clone()).upload_next(u64::MAX).unwrap()
    {
        history.apply_manifest_update(&update);
    }
    history.release_local_segments(u64::MAX);
    disk.wipe();
    (history, store)
}

/// A query may report a damaged or missing object or file, but nothing else may fail.
pub fn assert_only_damage<T>(result: Result<T, StorageError>) {
    if let Err(error) = result {
        let is_damage = error.is_damage() || matches!(error, StorageError::DamagedObject { .. });
        assert!(is_damage, "{error}");
    }
}
