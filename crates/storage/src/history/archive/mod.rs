//! The archive: an object store that holds sealed segments and the manifest's tree.

mod continuation;
mod copy;
mod objects;
mod probe;
mod rebuild;
mod upload;
mod verify;

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bursa_protocol::NodeId;
use bytes::Bytes;
use lru::LruCache;

pub use self::copy::CopyReport;
pub use self::verify::parse_object_name;
use super::Layout;
use super::manifest::{Node, NodeInfo};
use crate::object_store::read_ranges;
use crate::{ObjectDigest, ObjectStore, StorageError};

/// A header takes at most 40 KB of memory.
const CACHED_NODES_MAX: NonZeroUsize = NonZeroUsize::new(512).unwrap();

/// How much of a retired marker's `next_url` an error shows.
const NEXT_URL_BYTES_MAX: usize = 1024;

/// One per node, shared by its shards.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    marker: String,
    requires_marker: bool,
    /// The start of a marker that [`Self::check_marker`] refuses.
    retired_prefix: Option<String>,
    nodes: Mutex<LruCache<ObjectDigest, Arc<Node>>>,
}

impl Archive {
    /// Does no I/O. `id` names the marker object that identifies the store.
    pub fn new(store: Arc<dyn ObjectStore>, id: u128) -> Self {
        let nodes = Mutex::new(LruCache::new(CACHED_NODES_MAX));
        let marker = format!("markers/{id:032x}");
        Self { store, marker, requires_marker: true, retired_prefix: None, nodes }
    }

    /// Makes [`Self::check_marker`], and so every upload and eviction, fail if the store was retired
    /// as `url`. The URL is compared because a move may lead to another URL of the same store.
    pub fn with_retirement_check(self, url: &str) -> Self {
        Self { retired_prefix: Some(format_retired_prefix(url)), ..self }
    }

    /// For reading a backup, whose store need not have a marker.
    pub fn for_backup(store: Arc<dyn ObjectStore>) -> Self {
        Self { requires_marker: false, ..Self::new(store, 0) }
    }

    pub fn get_store(&self) -> &dyn ObjectStore {
        &*self.store
    }

    /// Unlike [`Self::check_marker`], tells a missing marker from an outage.
    pub fn has_marker(&self) -> Result<bool, StorageError> {
        let markers = self.store.list("markers").map_err(StorageError::StoreUnavailable)?;
        Ok(markers.contains(&self.marker))
    }

    pub fn write_marker(&self) -> Result<(), StorageError> {
        let contents = Bytes::from_static(b"Identifies a Bursa archive. Do not delete it.\n");
        self.store.replace(&self.marker, contents).map_err(StorageError::StoreUnavailable)
    }

    /// Records in the marker that the archive has moved from `url`, this store, to `next_url`.
    /// [`Self::write_marker`] reverts that.
    pub fn retire_store(&self, url: &str, next_url: &str) -> Result<(), StorageError> {
        let contents = format!("{}{next_url}\n", format_retired_prefix(url));
        self.store.replace(&self.marker, contents.into()).map_err(StorageError::StoreUnavailable)
    }

    /// Checks that `node` can write. Call [`Self::check_marker`] first.
    pub fn write_probe(&self, node: NodeId) -> Result<(), StorageError> {
        let contents = Bytes::from_static(b"Shows that a node can write. It may be deleted.\n");
        self.store
            .replace(&format!("probes/{node}"), contents)
            .map_err(StorageError::StoreUnavailable)
    }

    /// Fails unless the store is the one that the cluster shares. An unmounted directory, for
    /// example, would accept uploads that no other node can read.
    pub fn check_marker(&self) -> Result<(), StorageError> {
        let prefix = self.retired_prefix.as_ref().map(String::as_bytes);
        let range = 0..prefix.map_or(1, |prefix| prefix.len() + NEXT_URL_BYTES_MAX) as u64;
        // A ranged read has the shorter timeout, so a silent store is reported sooner.
        let contents =
            self.require_marker(self.store.get_ranges(&[(&self.marker, range)]).remove(0))?;
        let Some(next_url) = prefix.and_then(|prefix| contents.strip_prefix(prefix)) else {
            return Ok(());
        };
        Err(StorageError::StoreUnavailable(io::Error::other(format!(
            "the archive has moved to {}, so nothing is uploaded or evicted. Run `bursa cluster \
             set-archive` with that URL, or with the current one if a clone of the cluster moved it",
            String::from_utf8_lossy(next_url).trim_end()
        ))))
    }

    /// Like [`Self::check_marker`], with the longer timeout, for a store that a copy may saturate.
    pub fn download_marker(&self) -> Result<(), StorageError> {
        self.require_marker(self.store.get(&self.marker)).map(drop)
    }

    fn require_marker(&self, result: io::Result<Bytes>) -> Result<Bytes, StorageError> {
        result.map_err(|error| {
            StorageError::StoreUnavailable(match error.kind() {
                io::ErrorKind::NotFound => io::Error::other(format!(
                    "it lacks the object {}, so it is not the store that the cluster shares",
                    self.marker
                )),
                _ => error,
            })
        })
    }

    /// Reads `ranges` as one batch.
    pub(super) fn read_ranges(
        &self,
        ranges: &[(&str, Range<u64>)],
    ) -> Result<Vec<Bytes>, StorageError> {
        read_ranges(&*self.store, ranges).map_err(|error| self.classify_error(error))
    }

    /// A store that lacks the marker, such as an unmounted directory, lacks every object, which is an
    /// outage and not damage.
    fn classify_error(&self, error: StorageError) -> StorageError {
        match error {
            StorageError::DamagedObject { .. } if self.requires_marker => {
                self.check_marker().err().unwrap_or(error)
            }
            error => error,
        }
    }

    /// Reads the headers that are not cached as one batch.
    pub(super) fn load_nodes(
        &self,
        infos: &[&NodeInfo],
        layout: Layout,
    ) -> Result<Vec<Arc<Node>>, StorageError> {
        let mut nodes: Vec<_> =
            infos.iter().map(|info| self.lock_nodes().get(&info.object).cloned()).collect();
        let missing: Vec<_> = (0..infos.len())
            .filter(|&index| nodes[index].is_none())
            .map(|index| (index, infos[index].get_object_name()))
            .collect();
        let ranges: Vec<_> = (missing.iter())
            .map(|(index, name)| (name.as_str(), infos[*index].header.clone()))
            .collect();
        for ((index, name), header) in missing.iter().zip(self.read_ranges(&ranges)?) {
            let node = Node::decode(infos[*index], &header, layout)
                .map_err(|error| StorageError::damaged_object(name, error))?;
            let node = nodes[*index].insert(Arc::new(node));
            self.lock_nodes().put(infos[*index].object, node.clone());
        }
        Ok(nodes.into_iter().flatten().collect())
    }

    fn lock_nodes(&self) -> MutexGuard<'_, LruCache<ObjectDigest, Arc<Node>>> {
        self.nodes.lock().expect("no holder of the lock panics")
    }
}

/// Part of the archive's format: it is followed by the next URL.
fn format_retired_prefix(url: &str) -> String {
    format!("This Bursa archive has moved.\nFrom: {url}\nTo: ")
}
