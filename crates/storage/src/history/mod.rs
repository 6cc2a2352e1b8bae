//! One shard's events: the newest in memory, the rest in immutable segment files.

mod archive;
mod balance_samples;
mod block;
mod cache;
mod deduplication;
mod ids;
mod key;
mod key_columns;
mod layout;
mod lookup;
mod manifest;
mod memory_key;
mod query_cache;
mod segment;
mod selector;
mod sequences;
mod snapshot;
mod statements;
mod view;

use std::sync::Arc;

use bursa_protocol::{AccountId, Amount, RecordBatch, ShardId, Stamp};

pub use self::archive::{
    Archive, CopyReport, MoveRecords, parse_object_name, parse_retired_marker,
};
pub use self::cache::HistoryCache;
pub use self::ids::{IdIndexJob, IdIndexOutcome, IdScrubJob, IdScrubPosition, parse_id_index_name};
use self::ids::{MemoryIndex, MergedIndex, RecentBlocks};
use self::layout::Layout;
pub use self::lookup::{IdLookup, IdMatches, IdSearcher};
pub use self::manifest::{ManifestUpdate, SegmentManifest};
pub use self::segment::{
    RepairReport, Segment, SegmentInfo, SegmentWriter, get_segment_name, parse_segment_name,
    read_segment_copy, remove_segment, split_segment_name, split_segment_or_marker_name,
};
pub use self::selector::IdRole;
use self::statements::StatementIndex;
pub use self::statements::{
    StatementBacklog, StatementIndexJob, StatementIndexOutcome, StatementIndexTotals,
    parse_statement_index_name,
};
pub use self::view::{EndBalances, HistoryView};
use crate::{Disk, StorageError};

/// Segment `k` holds exactly the events from `k * segment_length` up to the next segment, and its
/// file is identical on every replica.
pub struct History {
    view: HistoryView,
    cache: Arc<HistoryCache>,
    is_writing: bool,
    local_bytes: usize,
    damaged_segments: Vec<Segment>,
    memory_index: MemoryIndex,
    recent_blocks: RecentBlocks,
    merged: MergedIndex,
    statement_index: StatementIndex,
    /// The accounts of the sampled events since the last [`Self::sample_balances`].
    sampled_accounts: Vec<AccountId>,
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
    /// Reads no segment, but notes which are known to be damaged.
    pub fn open(
        disk: Arc<dyn Disk>,
        cache: Arc<HistoryCache>,
        shard: ShardId,
        shard_count: u32,
        options: HistoryOptions,
        snapshot: Option<&[u8]>,
    ) -> Result<Self, StorageError> {
        let mut view = match snapshot {
            Some(snapshot) => HistoryView::decode_snapshot(disk, shard, shard_count, snapshot)?,
            None => {
                let layout = Layout::new(options.segment_length).map_err(|error| {
                    std::io::Error::new(std::io::ErrorKind::InvalidInput, error)
                })?;
                HistoryView::new(disk, shard, shard_count, layout, SegmentManifest::default())
            }
        };
        let mut damaged_segments = Vec::new();
        for segment in view.get_local_segments() {
            if segment.is_known_damaged(&*view.disk)? {
                damaged_segments.push(segment);
            }
        }
        Ok(Self {
            damaged_segments,
            local_bytes: view.compute_local_bytes(),
            memory_index: MemoryIndex::new(&view, &cache),
            recent_blocks: RecentBlocks::new(view.get_segment_count()),
            merged: MergedIndex::new(&view, &cache),
            statement_index: StatementIndex::new(&mut view, &cache),
            view,
            cache,
            is_writing: false,
            sampled_accounts: Vec::new(),
        })
    }

    /// Returns, once, the segments that [`Self::open`] found missing or marked as damaged.
    pub fn take_damaged_segments(&mut self) -> Vec<Segment> {
        std::mem::take(&mut self.damaged_segments)
    }

    /// Appends `records` in memory.
    pub fn append(&mut self, stamp: Stamp, records: &RecordBatch) {
        self.memory_index.add_records(&self.view, stamp.unix_ms, records);
        let HistoryView { balance_samples, layout, shard, event_count, .. } = &self.view;
        let indexes = *event_count..event_count + records.get_length() as u64;
        for index in balance_samples.select_indexes(*layout, indexes) {
            let postings = records.get_record((index - event_count) as usize).get_postings(*shard);
            self.sampled_accounts.extend(postings.iter().flatten().map(|it| it.account));
        }
        self.view.append(stamp, records);
        StatementIndex::add_tables(&mut self.view, &self.cache);
    }

    /// Keeps a few balances, from which past ones are found. `get_balance` must reflect exactly the
    /// records that have been appended.
    pub fn sample_balances(&mut self, get_balance: impl Fn(AccountId) -> Option<Amount>) {
        self.sampled_accounts.sort_unstable();
        self.sampled_accounts.dedup();
        for account in self.sampled_accounts.drain(..) {
            if let Some(balance) = get_balance(account) {
                self.view.balance_samples.add_sample(account, self.view.event_count, balance);
            }
        }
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
            self.recent_blocks.add_segment(blocks.clone());
            self.merged.add_segment(&segment);
            self.local_bytes += self.view.describe_segment(segment.clone()).get_payload_bytes();
            self.view.segments.push(segment);
            self.statement_index.add_segment(&mut self.view, blocks);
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
        self.statement_index.update_chain(&mut self.view);
    }

    pub fn get_manifest(&self) -> &SegmentManifest {
        &self.view.segments
    }

    /// Returns the size of the segments that are read from the local disk.
    pub fn get_local_bytes(&self) -> usize {
        self.local_bytes
    }

    pub fn get_view(&self) -> HistoryView {
        self.view.clone()
    }

    /// Returns the job that verifies the id index from `position` on, or `None` at its end.
    pub fn plan_id_scrub(&self, position: IdScrubPosition) -> Option<IdScrubJob> {
        self.merged.plan_scrub(position)
    }

    fn has_full_segment(&self) -> bool {
        self.get_unwritten_count() >= self.view.layout.segment_length as u64
    }
}
