//! The two stores between which a node copies a history, to move the archive or to complete it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::{ArchiveConfig, ObjectCheck};
use bursa_storage::{Archive, HistoryView, ObjectStore, StorageError};
use uuid::Uuid;

use crate::OpenStore;

pub struct ArchiveCopy {
    source: Arc<Archive>,
    destination: Archive,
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
        let destination = Archive::for_backup(open(url)?);
        destination.check_shared_probe(nonce.as_u128())?;
        let source = match source.url == url {
            true => Archive::for_backup(open(url)?)
                .with_former_stores(open_former_stores(open_store, source)),
            false => open_archive(open_store, source).map_err(StorageError::StoreUnavailable)?,
        };
        Ok(Self { source: Arc::new(source), destination })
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

    /// See [`HistoryView::find_lost_segments`].
    pub fn find_lost_segments(
        &self,
        history: &HistoryView,
        accepts_loss: bool,
    ) -> Result<Vec<Range<u64>>, StorageError> {
        let history = history.with_archive(self.source.clone());
        history.find_lost_segments(self.destination.get_store(), accepts_loss)
    }
}

/// Does no I/O.
pub fn open_archive(open_store: &OpenStore, config: &ArchiveConfig) -> io::Result<Archive> {
    let archive = Archive::new(open_store.0(&config.url)?, config.id.as_u128());
    Ok(archive.with_former_stores(open_former_stores(open_store, config)))
}

/// Leaves out those that cannot be opened, such as a bucket whose credentials were withdrawn.
fn open_former_stores(open_store: &OpenStore, config: &ArchiveConfig) -> Vec<Arc<dyn ObjectStore>> {
    config.list_former_urls().into_iter().flat_map(|url| open_store.0(url)).collect()
}
