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

/// Part of the archive's format: it is followed by the next URL.
const RETIRED_MARKER_PREFIX: &str = "This Bursa archive has moved.\n";

/// How much of a retired marker is read. It holds two URLs.
const MARKER_BYTES_MAX: u64 = 16 << 10;

/// One per node, shared by its shards.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    marker: String,
    requires_marker: bool,
    /// The URL by which the store was opened, if [`Self::check_marker`] refuses a retired store.
    url: Option<String>,
    nodes: Mutex<LruCache<ObjectDigest, Arc<Node>>>,
}

impl Archive {
    /// Does no I/O. `id` names the marker object that identifies the store.
    pub fn new(store: Arc<dyn ObjectStore>, id: u128) -> Self {
        let nodes = Mutex::new(LruCache::new(CACHED_NODES_MAX));
        let marker = format!("markers/{id:032x}");
        Self { store, marker, requires_marker: true, url: None, nodes }
    }

    /// Makes [`Self::check_marker`], and so every upload and eviction, fail if the store was retired
    /// for another URL than `url`. A move may lead to another URL of the same store.
    pub fn with_retirement_check(self, url: &str) -> Self {
        Self { url: Some(url.into()), ..self }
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
        let contents = format!("{RETIRED_MARKER_PREFIX}From: {url}\nTo: {next_url}\n");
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
        let range = 0..if self.url.is_some() { MARKER_BYTES_MAX } else { 1 };
        // A ranged read has the shorter timeout, so a silent store is reported sooner.
        let contents =
            self.require_marker(self.store.get_ranges(&[(&self.marker, range)]).remove(0))?;
        let Some(next_url) = parse_next_url(&contents).filter(|it| Some(it) != self.url.as_ref())
        else {
            return Ok(());
        };
        Err(StorageError::StoreUnavailable(io::Error::other(format!(
            "the archive has moved to {next_url}, so nothing is uploaded or evicted. Run `bursa cluster \
             set-archive` with that URL, or with the current one if a clone of the cluster moved it"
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

/// Returns the URL that an archive has moved to from `store`, if one of its `markers` is retired for
/// another URL than `url`.
pub fn find_next_url(
    store: &dyn ObjectStore,
    markers: &[String],
    url: &str,
) -> io::Result<Option<String>> {
    for marker in markers {
        if let Some(next_url) = parse_next_url(&store.get(marker)?).filter(|it| it != url) {
            return Ok(Some(next_url));
        }
    }
    Ok(None)
}

/// Returns the URL that the archive has moved to, if `marker` is that of a retired store.
fn parse_next_url(marker: &[u8]) -> Option<String> {
    let text = String::from_utf8_lossy(marker);
    let (_, next_url) = text.strip_prefix(RETIRED_MARKER_PREFIX)?.split_once("\nTo: ")?;
    Some(next_url.trim_end_matches('\n').into())
}
