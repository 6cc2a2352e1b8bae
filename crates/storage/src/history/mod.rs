//! One shard's events: the newest in memory, the rest in immutable segment files.

mod archive;
mod block;
mod cache;
mod ids;
mod key;
mod layout;
mod lookup;
mod manifest;
mod segment;
mod selector;
mod sequences;
mod snapshot;
mod view;

use std::sync::Arc;

use bursa_protocol::{AccountId, Record, RecordBatch, ShardId, Stamp, Transfer, TransferId};

pub use self::archive::{Archive, CopyReport, parse_object_name};
pub use self::cache::HistoryCache;
use self::ids::IdIndex;
use self::layout::Layout;
pub use self::lookup::IdLookup;
pub use self::manifest::{ManifestUpdate, SegmentManifest};
pub use self::segment::{
    RepairReport, Segment, SegmentInfo, SegmentWriter, get_segment_name, parse_segment_name,
    read_segment_copy, split_segment_name,
};
pub use self::view::HistoryView;
use crate::{Disk, StorageError};

const PREPARED_SEGMENTS_PER_CALL: usize = 4;

/// Segment `k` holds exactly the events from `k * segment_length` up to the next segment, and its
/// file is identical on every replica.
pub struct History {
    view: HistoryView,
    cache: Arc<HistoryCache>,
    is_writing: bool,
    local_bytes: usize,
    id_index: Option<IdIndex>,
}

#[derive(Clone, Copy, Debug)]
pub struct HistoryOptions {
    /// Events per segment, at most 4,194,304. A history keeps the value that it was created with.
    pub segment_length: usize,
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self { segment_length: 131_072 }
    }
}

impl History {
    /// Opens the history in `snapshot`, from [`HistoryView::encode_snapshot`], or an empty one.
    /// Checks that the segment files exist, but does not read them.
    pub fn open(
        disk: Arc<dyn Disk>,
        cache: Arc<HistoryCache>,
        shard: ShardId,
        shard_count: u32,
        options: HistoryOptions,
        snapshot: Option<&[u8]>,
    ) -> Result<Self, StorageError> {
        let view = match snapshot {
            Some(snapshot) => HistoryView::decode_snapshot(disk, shard, shard_count, snapshot)?,
            None => {
                let layout = Layout::new(options.segment_length).map_err(|error| {
                    std::io::Error::new(std::io::ErrorKind::InvalidInput, error)
                })?;
                HistoryView::new(disk, shard, shard_count, layout, SegmentManifest::default())
            }
        };
        for name in view.get_segment_files() {
            let identity = view.disk.get_file_identity(&name);
            identity.map_err(|error| StorageError::from_required_read(&name, error))?;
        }
        Ok(Self {
            local_bytes: view.compute_local_bytes(),
            view,
            cache,
            is_writing: false,
            id_index: None,
        })
    }

    /// Appends `records` in memory.
    pub fn append(&mut self, stamp: Stamp, records: &RecordBatch) {
        if let Some(id_index) = &mut self.id_index {
            id_index.add_records(&self.view, self.view.event_count, records);
        }
        self.view.append(stamp, records);
    }

    pub fn get_event_count(&self) -> u64 {
        self.view.event_count
    }

    /// Returns the number of events that are not yet in a durable segment.
    pub fn get_unwritten_count(&self) -> u64 {
        self.view.get_unwritten_count()
    }

    /// Returns the writer for the next segment, if it is full and no writer is outstanding.
    pub fn take_segment_writer(&mut self) -> Option<SegmentWriter> {
        if self.is_writing || !self.has_full_segment() {
            return None;
        }
        self.is_writing = true;
        Some(SegmentWriter::new(&self.view))
    }

    /// Takes the result of the outstanding writer. After `None`, the segment is handed out again.
    pub fn complete_segment(&mut self, segment: Option<SegmentInfo>) {
        self.is_writing = false;
        // The writer may come from the `History` that this one replaced.
        let next = (self.view.shard, self.view.get_segment_count());
        let Some(segment) = segment.filter(|segment| (segment.shard, segment.number) == next)
        else {
            return;
        };
        if self.has_full_segment() {
            let blocks = self.view.unwritten.pop_front().expect("a segment is full");
            if let Some(id_index) = &mut self.id_index {
                id_index.complete_segment(&segment, blocks);
            }
            self.local_bytes += self.view.describe_segment(segment.clone()).get_payload_bytes();
            self.view.segments.push(segment);
        }
    }

    /// Applies an update that the shard's log committed.
    pub fn apply_manifest_update(&mut self, update: &ManifestUpdate) {
        self.view.segments.apply_update(update);
    }

    /// Reads the archived segments below `end` from the archive, so that their files can go.
    pub fn release_local_segments(&mut self, end: u64) {
        self.view.segments.release_local(end);
        self.local_bytes = self.view.compute_local_bytes();
    }

    pub fn get_manifest(&self) -> &SegmentManifest {
        &self.view.segments
    }

    /// Returns the size of the segments that are read from the local disk.
    pub fn get_local_bytes(&self) -> usize {
        self.local_bytes
    }

    /// Pushes the index and the first record of each transfer whose `(from, id)` is settled, in
    /// index order. The first call builds the in-memory id index.
    pub fn find_settled(
        &mut self,
        transfers: &[Transfer],
        found: &mut Vec<(usize, Record)>,
    ) -> Result<(), StorageError> {
        let get_id = |transfer: &Transfer| (transfer.from, transfer.id);
        let (id_index, view) = self.get_id_index();
        let candidates = id_index.find_candidates(view, transfers.iter().map(get_id))?;
        let events = candidates.find_events(view, |index| get_id(&transfers[index]))?;
        found.extend(events.into_iter().map(|(index, event)| (index, event.record)));
        Ok(())
    }

    /// Consults the id index, like `find_settled`, but leaves reading the events to the result.
    pub fn plan_lookup(&mut self, from: AccountId, ids: Vec<TransferId>) -> IdLookup {
        let (id_index, view) = self.get_id_index();
        let candidates = id_index.find_candidates(view, ids.iter().map(|&id| (from, id)));
        IdLookup { view: view.clone(), from, ids, candidates }
    }

    /// Does a few milliseconds of the loading that `find_settled` would do at the first random id,
    /// and returns whether it is finished. Lets a new leader spread out that work.
    pub fn prepare_id_index(&mut self) -> Result<bool, StorageError> {
        let (id_index, view) = self.get_id_index();
        for _ in 0..PREPARED_SEGMENTS_PER_CALL {
            if !id_index.load_next_index(view)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Frees the memory that `find_settled` uses.
    pub fn release_id_index(&mut self) {
        self.id_index = None;
    }

    pub fn get_view(&self) -> HistoryView {
        self.view.clone()
    }

    fn get_id_index(&mut self) -> (&mut IdIndex, &HistoryView) {
        (self.id_index.get_or_insert_with(|| IdIndex::new(&self.view, &self.cache)), &self.view)
    }

    fn has_full_segment(&self) -> bool {
        self.get_unwritten_count() >= self.view.layout.segment_length as u64
    }
}
