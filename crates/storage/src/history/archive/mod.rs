//! The archive: an object store that holds sealed segments and the manifest's tree.

mod continuation;
mod copy;
mod moves;
mod objects;
mod owners;
mod probe;
mod rebuild;
mod upload;
mod verify;

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bursa_protocol::{ArchiveConfig, ArchiveMove, NodeId};
use bytes::Bytes;
use lru::LruCache;

pub use self::copy::CopyReport;
use self::moves::create_object;
pub use self::moves::{MoveRecords, parse_retired_marker};
pub use self::verify::{parse_object_name, parse_object_segments};
use super::Layout;
use super::manifest::{Node, NodeInfo};
use crate::object_store::read_ranges;
use crate::{ObjectDigest, ObjectStore, StorageError, StoreUnion};

/// A header takes at most 40 KB of memory.
const CACHED_NODES_MAX: NonZeroUsize = NonZeroUsize::new(512).unwrap();

/// How much of a marker is read. One that version 0.3.0 has retired holds two URLs.
const MARKER_BYTES_MAX: u64 = 16 << 10;

/// One per node, shared by its shards.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    marker: String,
    requires_marker: bool,
    /// Read only for an object that `store` lacks. They prove nothing before a deletion.
    former_stores: Vec<Arc<dyn ObjectStore>>,
    move_check: Option<MoveCheck>,
    /// The owner of the uploaded segments.
    cluster_id: Option<u128>,
    nodes: Mutex<LruCache<ObjectDigest, Arc<Node>>>,
}

/// What is needed to find a move that a cluster map lacks.
struct MoveCheck {
    records: MoveRecords,
    url: String,
    sequence: u64,
}

impl Archive {
    /// Does no I/O. `id` names the marker object that identifies the store.
    pub fn new(store: Arc<dyn ObjectStore>, id: u128) -> Self {
        let nodes = Mutex::new(LruCache::new(CACHED_NODES_MAX));
        let marker = format!("markers/{id:032x}");
        Self {
            store,
            marker,
            requires_marker: true,
            former_stores: Vec::new(),
            move_check: None,
            cluster_id: None,
            nodes,
        }
    }

    /// Makes [`Self::check_marker`], and so every upload and eviction, fail if the store records a
    /// move that `config` lacks, with the kind `AlreadyExists`. The operator may delete the store after that move.
    /// Uploads then also record `cluster_id` as the owner of their segments.
    pub fn with_move_check(self, cluster_id: u128, config: &ArchiveConfig) -> Self {
        let records = MoveRecords::new(self.store.clone(), cluster_id);
        let check = MoveCheck { records, url: config.url.clone(), sequence: config.get_sequence() };
        Self { move_check: Some(check), cluster_id: Some(cluster_id), ..self }
    }

    pub fn with_former_stores(self, former_stores: Vec<Arc<dyn ObjectStore>>) -> Self {
        Self { former_stores, ..self }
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

    /// Leaves an existing marker as it is.
    pub fn write_marker(&self) -> Result<(), StorageError> {
        let contents = Bytes::from_static(b"Identifies a Bursa archive. Do not delete it.\n");
        let result = create_object(&*self.store, &self.marker, contents);
        result.map(drop).map_err(StorageError::StoreUnavailable)
    }

    /// Returns the moves that make [`Self::with_move_check`] fail.
    pub fn read_later_moves(&self) -> Result<Vec<ArchiveMove>, StorageError> {
        let Some(MoveCheck { records, url, sequence }) = &self.move_check else {
            return Ok(Vec::new());
        };
        let mut moves = records.read_moves(*sequence).map_err(StorageError::StoreUnavailable)?;
        if moves.is_empty() && *sequence == 0 && self.has_marker()? {
            let marker = self.require_marker(self.store.get(&self.marker))?;
            // Version 0.3.0 recorded no map version, so no recovery is known to be later.
            let create_move =
                |to| ArchiveMove { sequence: 1, to, from: url.clone(), map_version: u64::MAX };
            moves.extend(parse_retired_marker(&marker, url).map(create_move));
        }
        Ok(moves)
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
        // A ranged read has the shorter timeout, so a silent store is reported sooner.
        let Some(MoveCheck { records, url, sequence }) = &self.move_check else {
            let result = self.store.get_ranges(&[(&self.marker, 0..1)]).remove(0);
            return self.require_marker(result).map(drop);
        };
        let next_record = records.get_record_name(sequence.saturating_add(1));
        let ranges = [(self.marker.as_str(), 0..MARKER_BYTES_MAX), (&next_record, 0..1)];
        let mut results = self.store.get_ranges(&ranges);
        let marker = self.require_marker(results.remove(0))?;
        let next_url = match results.remove(0) {
            Ok(_) => self.read_later_moves()?.pop().map(|last| last.to),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                parse_retired_marker(&marker, url).filter(|_| *sequence == 0)
            }
            Err(error) => return Err(StorageError::StoreUnavailable(error)),
        };
        let Some(next_url) = next_url else { return Ok(()) };
        Err(StorageError::StoreUnavailable(io::Error::new(
            io::ErrorKind::AlreadyExists,
            format!(
                "the archive has moved to {next_url}, so nothing is uploaded or evicted. Run `bursa cluster \
             set-archive` with that URL, or with the current one to undo the move"
            ),
        )))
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
        match read_ranges(&*self.store, ranges) {
            Err(error) if error.is_object_damage() && !self.former_stores.is_empty() => {
                let stores = [&self.store].into_iter().chain(&self.former_stores).cloned();
                read_ranges(&StoreUnion(stores.collect()), ranges).or(Err(error))
            }
            result => result,
        }
        .map_err(|error| self.classify_error(error))
    }

    /// Returns the first result of `read` that succeeds on a former store. Those may be deleted.
    fn read_former_stores(
        &self,
        read: impl Fn(&dyn ObjectStore) -> Result<Bytes, StorageError>,
    ) -> Option<Bytes> {
        self.former_stores.iter().find_map(|store| read(&**store).ok())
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
