//! A leader's hash tables of the newest segments.
//!
//! | Segments, newest first | In memory | Searched by |
//! |---|---|---|
//! | Unwritten and recent | Table and blocks | The shard's thread |
//! | Pinned | Table and blocks | The same, for requests that arrived while they were newer |
//! | Still in the range of new ordered ids | Table | Jobs, instead of the segment's index |

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::sync::Arc;

use bursa_protocol::RecordBatch;

use super::segment_table::SegmentTable;
use crate::history::block::SealedBlock;
use crate::history::cache::{Pool, Reservation};
use crate::history::key::{IdRange, ORDERED_SKEW_MS_MAX, Probe};
use crate::history::key_columns::KeyColumns;
use crate::history::segment::IndexKind;
use crate::history::view::SegmentBlocks;
use crate::history::{HistoryCache, HistoryView, SegmentInfo};

/// Most resent ids are in this many segments, which end at most `RECENT_MS_MAX` before the newest.
const RECENT_COUNT_MAX: u64 = 8;
const RECENT_MS_MAX: u64 = 1_500;

pub struct IdTables {
    cache: Arc<HistoryCache>,
    unwritten: VecDeque<(SegmentTable, IdRange)>,
    written: WrittenTables,
    first_recent: u64,
    /// The ids of the segments before `first_recent`, in the order of [`IndexKind::IDS`].
    older_ranges: [IdRange; 2],
    keys: KeyColumns,
}

/// The tables of the last written segments, in order and without a gap. Cheap to clone.
#[derive(Clone, Default)]
pub struct WrittenTables(Arc<Vec<WrittenTable>>);

#[derive(Clone)]
struct WrittenTable {
    number: u64,
    end_unix_ms: u64,
    /// In the order of [`IndexKind::IDS`].
    ranges: [IdRange; 2],
    table: Cached<Arc<SegmentTable>>,
    blocks: Option<Cached<SegmentBlocks>>,
}

#[derive(Clone)]
struct Cached<T> {
    value: T,
    /// Absent if the cache was full. The value then stays only while it is required.
    reservation: Option<Arc<Reservation>>,
}

impl IdTables {
    /// Reads nothing from disk, so it takes the same time at any age.
    pub fn new(view: &HistoryView, cache: &Arc<HistoryCache>) -> Self {
        let mut tables = Self {
            cache: cache.clone(),
            unwritten: VecDeque::new(),
            written: WrittenTables::default(),
            first_recent: view.get_segment_count(),
            older_ranges: IndexKind::IDS.map(|kind| view.get_id_range(kind)),
            keys: KeyColumns::default(),
        };
        let mut records = RecordBatch::default();
        for block in view.get_unwritten_blocks() {
            block.parse().decode_keys(&mut records);
            tables.add_records(view, block.first_index, &records);
        }
        tables
    }

    /// Indexes the unwritten `records`, whose events start at `first_index`.
    pub fn add_records(&mut self, view: &HistoryView, first_index: u64, records: &RecordBatch) {
        for (segment, block, indexes) in
            view.layout.split_by_block(first_index, records.get_length())
        {
            let position = (segment - view.get_segment_count()) as usize;
            if position == self.unwritten.len() {
                let table = SegmentTable::new(view.layout.segment_length);
                self.unwritten.push_back((table, IdRange::default()));
            }
            let (table, range) = &mut self.unwritten[position];
            range.merge(self.keys.load_keys(records, indexes));
            table.insert(&self.keys.hashes, block);
        }
    }

    /// Keeps the first unwritten segment, which is now on disk, until [`Self::trim`] drops it.
    pub fn complete_segment(&mut self, segment: &SegmentInfo, blocks: SegmentBlocks) {
        let (table, _) = self.unwritten.pop_front().expect("the segment was indexed");
        let last_block = blocks.last().expect("a segment has blocks").parse();
        let end_unix_ms = last_block.get_runs().last().map_or(0, |(stamp, _)| stamp.unix_ms);
        let reserve = |bytes| self.cache.reserve(Pool::Segments, bytes).map(Arc::new);
        let table = Cached { reservation: reserve(table.get_bytes()), value: Arc::new(table) };
        let reservation = reserve(blocks.iter().map(|block| block.bytes.len()).sum());
        Arc::make_mut(&mut self.written.0).push(WrittenTable {
            number: segment.number,
            end_unix_ms,
            ranges: IndexKind::IDS.map(|kind| segment.get_index(kind).id_range),
            table,
            blocks: Some(Cached { value: blocks, reservation }),
        });
    }

    /// Frees what is no longer useful. Segments from `first_pinned` on stay searchable by
    /// [`Self::find_blocks`]. Those from `first_unindexed` on are not in the merged index yet.
    pub fn trim(&mut self, first_pinned: u64, first_unindexed: u64) {
        let written = Arc::make_mut(&mut self.written.0);
        let Some((newest, older)) = written.split_last() else { return };
        // The newest is always recent, because the next ids are in its range.
        let (newest_number, now_ms) = (newest.number, newest.end_unix_ms);
        let is_near = |segment: &WrittenTable| segment.number + RECENT_COUNT_MAX > newest_number;
        let is_recent = |segment: &WrittenTable| {
            is_near(segment)
                && segment.end_unix_ms.abs_diff(now_ms) <= RECENT_MS_MAX
                && segment.table.reservation.is_some()
                && segment.blocks.as_ref().is_some_and(|blocks| blocks.reservation.is_some())
        };
        if let Some(expired) = older.iter().rfind(|segment| !is_recent(segment)) {
            self.first_recent = self.first_recent.max(expired.number + 1);
        }
        for segment in written.iter_mut().take_while(|segment| segment.number < self.first_recent) {
            for (older, range) in self.older_ranges.iter_mut().zip(segment.ranges) {
                older.merge(range);
            }
            segment.blocks.take_if(|_| segment.number < first_pinned);
        }
        let is_useful = |segment: &WrittenTable| {
            let is_in_range = segment.ranges[0]
                .get_last_ms()
                .is_some_and(|last_ms| last_ms + ORDERED_SKEW_MS_MAX >= now_ms);
            segment.blocks.is_some()
                || segment.number >= first_unindexed && is_near(segment)
                || segment.table.reservation.is_some() && is_in_range
        };
        written.drain(..written.iter().take_while(|segment| !is_useful(segment)).count());
    }

    pub fn get_written(&self) -> WrittenTables {
        self.written.clone()
    }

    /// Returns the first segment that is not older than the recent ones, and the ranges of the
    /// ordered and the unordered ids before it.
    pub fn get_older_ranges(&self) -> (u64, [IdRange; 2]) {
        (self.first_recent, self.older_ranges)
    }

    /// Returns the range of the ordered ids of all written segments.
    pub fn get_ordered_range(&self) -> IdRange {
        let recent = self.written.get_tables_from(self.first_recent).iter();
        recent.map(|segment| segment.ranges[0]).chain([self.older_ranges[0]]).collect()
    }

    /// Returns the first recent segment that may hold an id of `range`.
    pub fn find_first_recent(&self, range: IdRange) -> Option<u64> {
        let recent = self.written.get_tables_from(self.first_recent);
        let has_id = |segment: &&WrittenTable| segment.ranges.iter().any(|own| own.overlaps(range));
        recent.iter().find(has_id).map(|segment| segment.number)
    }

    /// Returns each probe's index with each block from `first_segment` on that may hold its id.
    pub fn find_blocks(
        &self,
        view: &HistoryView,
        first_segment: u64,
        probes: &[Probe],
    ) -> Vec<(usize, SealedBlock)> {
        let mut found = Vec::new();
        let written = self.written.get_tables_from(first_segment);
        let first_available = view.get_segment_count() - written.len() as u64;
        assert!(first_available <= first_segment, "segment {first_segment} was not pinned");
        // Few probes are resends, so one pass leaves few for the range of each older segment.
        let (older, newest) = written.split_at(written.len().saturating_sub(1));
        let older_range: IdRange = older.iter().flat_map(|segment| segment.ranges).collect();
        let older_probes = older_range.select(if older.is_empty() { &[] } else { probes });
        let searches = older.iter().map(|segment| (segment, &*older_probes));
        for (segment, probes) in searches.chain(newest.iter().map(|segment| (segment, probes))) {
            let blocks = &segment.blocks.as_ref().expect("a pinned segment has its blocks").value;
            let range = IdRange::from_iter(segment.ranges);
            segment.table.value.find(&range.select(probes), |probe, block| {
                found.push((probe.index, blocks[block].clone()));
            });
        }
        let open_block = LazyCell::new(|| view.open_block.seal());
        for ((table, range), blocks) in self.unwritten.iter().zip(&view.unwritten) {
            table.find(&range.select(probes), |probe, block| {
                found.push((probe.index, blocks.get(block).unwrap_or_else(|| &open_block).clone()));
            });
        }
        found
    }
}

impl WrittenTables {
    /// Returns the table of segment `number` and, if they are in memory too, its blocks.
    pub fn get_table(&self, number: u64) -> Option<(&SegmentTable, Option<&SegmentBlocks>)> {
        let segment =
            self.get_tables_from(number).first().filter(|first| first.number == number)?;
        Some((&segment.table.value, segment.blocks.as_ref().map(|blocks| &blocks.value)))
    }

    fn get_tables_from(&self, number: u64) -> &[WrittenTable] {
        &self.0[self.0.partition_point(|segment| segment.number < number)..]
    }
}
