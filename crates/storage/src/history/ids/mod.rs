//! The leader's answer to "is this id settled?", which is asked for every transfer.
//!
//! Each unwritten segment has a table from hash to block. Written segments are ruled out by their
//! id ranges, then by tables in memory, and only then searched on disk.

mod buckets;
mod merged_table;
mod ordered;
mod segment_table;
mod unloaded;
mod unordered;

use std::collections::VecDeque;
use std::sync::Arc;

use bursa_protocol::{AccountId, TransferId};

use self::ordered::OrderedIds;
use self::segment_table::SegmentTable;
use self::unordered::UnorderedIds;
use super::key::{IdKey, IdRange, Probe};
use super::lookup::{Candidates, SegmentIndex};
use super::segment::IndexKind;
use super::{HistoryCache, HistoryView, SegmentInfo};
use crate::StorageError;

pub struct IdIndex {
    /// One per unwritten segment.
    tables: VecDeque<(SegmentTable, IdRange)>,
    /// The tables cover the events before this index.
    next_index: u64,
    ordered: OrderedIds,
    unordered: UnorderedIds,
    hashes: Vec<u64>,
}

impl IdIndex {
    pub fn new(view: &HistoryView, cache: &Arc<HistoryCache>) -> Self {
        let mut id_index = Self {
            tables: VecDeque::new(),
            next_index: view.event_count - view.get_unwritten_count(),
            ordered: OrderedIds::new(cache.clone(), view.layout.segment_length),
            unordered: UnorderedIds::new(cache.clone()),
            hashes: Vec::new(),
        };
        view.segments.iter().for_each(|segment| id_index.add_segment(segment, None));
        id_index
    }

    /// Call while `segment` is still the first unwritten segment of `view`.
    pub fn complete_segment(&mut self, view: &HistoryView, segment: &SegmentInfo) {
        self.index_new_events(view);
        let table = self.tables.pop_front().map(|(table, _)| table);
        self.add_segment(segment, table);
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
        self.index_new_events(view);
        let probes = Probe::create_batch(ids);
        let mut candidates = Candidates::default();
        for (position, (table, range)) in self.tables.iter().enumerate() {
            table.find(&range.select(&probes), |probe, block| {
                candidates.unwritten.push((probe.index, position, block));
            });
        }
        self.ordered.find_candidates(view, &probes, &mut candidates.written)?;
        self.unordered.find_candidates(view, &probes, &mut candidates.written)?;
        Ok(candidates)
    }

    fn add_segment(&mut self, info: &SegmentInfo, table: Option<SegmentTable>) {
        let [ordered, unordered] =
            IndexKind::IDS.map(|kind| SegmentIndex { segment: info.number as usize, kind });
        self.ordered.add_index(ordered, *info.get_index(ordered.kind), table);
        self.unordered.add_index(unordered, *info.get_index(unordered.kind));
    }

    /// Indexing here keeps `History::append` the same on leaders and followers.
    fn index_new_events(&mut self, view: &HistoryView) {
        while self.next_index < view.event_count {
            let (segment, block, offset) = view.layout.locate_event(self.next_index);
            let position = segment as usize - view.segments.len();
            if position == self.tables.len() {
                let table = SegmentTable::new(view.layout.segment_length);
                self.tables.push_back((table, IdRange::default()));
            }
            let (table, range) = &mut self.tables[position];
            let records = &view.unwritten[position][block].records[offset..];
            self.hashes.clear();
            for record in records.iter().filter(|record| record.kind.settles_id()) {
                let key = IdKey::new(record.from, record.id);
                range.insert(key);
                self.hashes.push(key.hash);
            }
            table.insert(&self.hashes, block);
            self.next_index += records.len() as u64;
        }
    }
}

fn read_hashes(view: &HistoryView, index: SegmentIndex) -> Result<Vec<u64>, StorageError> {
    let entries = view.open_segment(&view.segments[index.segment])?.read_index(index.kind)?;
    Ok(entries.into_iter().map(|entry| entry.get_hash()).collect())
}
