//! The leader's answer to "is this id settled?", which is asked for every transfer.
//!
//! Each unwritten segment has a table from hash to block. Written segments are ruled out by their
//! id ranges, then by tables in memory, and only then searched on disk.

mod buckets;
mod merged_table;
mod ordered;
mod recent;
mod segment_table;
mod unloaded;
mod unordered;

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::sync::Arc;

use bursa_protocol::{AccountId, RecordBatch, TransferId};

use self::ordered::OrderedIds;
use self::recent::RecentSegments;
use self::segment_table::SegmentTable;
use self::unordered::UnorderedIds;
use super::key::{IdKey, IdRange, Probe};
use super::lookup::{Candidates, SegmentIndex};
use super::segment::IndexKind;
use super::view::SegmentBlocks;
use super::{HistoryCache, HistoryView, SegmentInfo};
use crate::StorageError;

pub struct IdIndex {
    /// One per unwritten segment.
    tables: VecDeque<(SegmentTable, IdRange)>,
    ordered: OrderedIds,
    unordered: UnorderedIds,
    recent: RecentSegments,
    hashes: Vec<u64>,
}

impl IdIndex {
    pub fn new(view: &HistoryView, cache: &Arc<HistoryCache>) -> Self {
        let mut id_index = Self {
            tables: VecDeque::new(),
            ordered: OrderedIds::new(cache.clone(), view.layout.segment_length),
            unordered: UnorderedIds::new(cache.clone()),
            recent: RecentSegments::new(cache.clone()),
            hashes: Vec::new(),
        };
        view.segments.iter().for_each(|segment| id_index.add_segment(segment, None));
        let mut records = RecordBatch::default();
        for block in view.get_unwritten_blocks() {
            block.parse().decode_keys(&mut records);
            id_index.add_records(view, block.first_index, &records);
        }
        id_index
    }

    /// Takes over the first unwritten segment, which is now on disk.
    pub fn complete_segment(&mut self, segment: &SegmentInfo, blocks: SegmentBlocks) {
        let table = Arc::new(self.tables.pop_front().expect("the segment was indexed").0);
        self.recent.add_segment(segment.number as usize, table.clone(), blocks);
        self.add_segment(segment, Some(table));
    }

    /// Loads one index ahead of its use, and returns whether there was one to load.
    pub fn load_next_index(&mut self, view: &HistoryView) -> Result<bool, StorageError> {
        self.unordered.load_next_index(view)
    }

    /// Returns where each pair `(from, id)` may be settled.
    pub fn find_candidates(
        &mut self,
        view: &HistoryView,
        ids: impl Iterator<Item = (AccountId, TransferId)>,
    ) -> Result<Candidates, StorageError> {
        let probes = Probe::create_batch(ids);
        let mut candidates = Candidates::default();
        let open_block = LazyCell::new(|| view.open_block.seal());
        for ((table, range), blocks) in self.tables.iter().zip(&view.unwritten) {
            table.find(&range.select(&probes), |probe, block| {
                let block = blocks.get(block).unwrap_or_else(|| &open_block);
                candidates.in_memory.push((probe.index, block.clone()));
            });
        }
        self.ordered.find_candidates(view, &probes, &mut candidates.written)?;
        self.unordered.find_candidates(view, &probes, &mut candidates.written)?;
        self.recent.resolve_candidates(&mut candidates);
        Ok(candidates)
    }

    fn add_segment(&mut self, info: &SegmentInfo, table: Option<Arc<SegmentTable>>) {
        let [ordered, unordered] =
            IndexKind::IDS.map(|kind| SegmentIndex { segment: info.number as usize, kind });
        self.ordered.add_index(ordered, *info.get_index(ordered.kind), table);
        self.unordered.add_index(unordered, *info.get_index(unordered.kind));
    }

    /// Indexes the unwritten `records`, whose events start at `first_index`.
    pub fn add_records(&mut self, view: &HistoryView, first_index: u64, records: &RecordBatch) {
        for (segment, block, indexes) in
            view.layout.split_by_block(first_index, records.get_length())
        {
            let position = segment as usize - view.segments.len();
            if position == self.tables.len() {
                let table = SegmentTable::new(view.layout.segment_length);
                self.tables.push_back((table, IdRange::default()));
            }
            let (table, range) = &mut self.tables[position];
            self.hashes.clear();
            for record in records.get_records(indexes).filter(|record| record.kind.settles_id()) {
                let key = IdKey::new(record.from, record.id);
                range.insert(key);
                self.hashes.push(key.hash);
            }
            table.insert(&self.hashes, block);
        }
    }
}

fn read_hashes(view: &HistoryView, index: SegmentIndex) -> Result<Vec<u64>, StorageError> {
    let entries = view.open_segment(&view.segments[index.segment])?.read_index(index.kind)?;
    Ok(entries.into_iter().map(|entry| entry.get_hash()).collect())
}
