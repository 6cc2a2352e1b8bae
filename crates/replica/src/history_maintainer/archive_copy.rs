//! The two stores between which a node copies a history, to move the archive or to complete it.

use std::sync::Arc;

use bursa_protocol::{ArchiveConfig, ObjectCheck};
use bursa_storage::{Archive, HistoryView, StorageError};
use uuid::Uuid;

use crate::OpenStore;

pub struct ArchiveCopy {
    source: Arc<Archive>,
    destination: Arc<Archive>,
}

impl ArchiveCopy {
    /// Fails unless the store at `url` has the probe `nonce`. It need not have the marker.
    pub fn open(
        open_store: &OpenStore,
        source: &ArchiveConfig,
        url: &str,
        nonce: Uuid,
    ) -> Result<Self, StorageError> {
        let open = |url| open_store.0(url).map_err(StorageError::StoreUnavailable);
        let destination = Arc::new(Archive::for_backup(open(url)?));
        destination.check_shared_probe(nonce.as_u128())?;
        let source = match source.url == url {
            true => destination.clone(),
            false => Arc::new(Archive::new(open(&source.url)?, source.id.as_u128())),
        };
        Ok(Self { source, destination })
    }

    /// Returns the number of bytes written.
    pub fn copy_history(
        &self,
        history: &HistoryView,
        check: ObjectCheck,
    ) -> Result<u64, StorageError> {
        let history = history.with_archive(self.source.clone());
        Ok(history.copy_objects_with_check(self.destination.get_store(), check)?.byte_count)
    }
}
