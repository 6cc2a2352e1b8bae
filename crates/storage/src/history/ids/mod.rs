//! The leader's answer to "is this id settled?", which is asked for every transfer.
//!
//! Each unwritten segment has a table from hash to block. Written segments are ruled out by their
//! id ranges, then by filters in memory, and only then searched on disk.

mod filters;
mod table;

use std::collections::VecDeque;
use std::sync::Arc;

use bursa_protocol::{Record, Transfer};

use self::filters::{Filters, SegmentIndex};
use self::table::{IdTable, Probe};
use super::block::Block;
use super::key::{IdKey, IdRange, is_settled_by};
use super::segment::read_blocks;
use super::{HistoryCache, HistoryView, SegmentInfo};
use crate::StorageError;

/// Ids per bucket in the table of a full segment. Low, because every transfer pays for overflows.
const UNWRITTEN_BUCKET_LOAD: usize = 8;

pub struct IdIndex {
    /// One per unwritten segment. Sized for a full segment, so they never resize.
    tables: VecDeque<(IdTable, IdRange)>,
    /// The tables cover the events before this index.
    next_index: u64,
    filters: Filters,
    probes: Vec<Probe>,
    hashes: Vec<u64>,
}

/// A transfer's index in its batch, and the index and record of an event that settled it.
type Match = (usize, u64, Record);

impl IdIndex {
    pub fn new(view: &HistoryView, cache: Arc<HistoryCache>) -> Self {
        let mut filters = Filters::new(cache, view.layout);
        view.segments.iter().for_each(|segment| filters.add_segment(segment, None));
        Self {
            tables: VecDeque::new(),
            next_index: view.event_count - view.get_unwritten_count(),
            filters,
            probes: Vec::new(),
            hashes: Vec::new(),
        }
    }

    /// Call while `segment` is still the first unwritten segment of `view`.
    pub fn complete_segment(&mut self, view: &HistoryView, segment: &SegmentInfo) {
        self.index_new_events(view);
        self.filters.add_segment(segment, self.tables.pop_front().map(|(table, _)| table));
    }

    pub fn find_settled(
        &mut self,
        view: &HistoryView,
        transfers: &[Transfer],
        found: &mut Vec<(usize, Record)>,
    ) -> Result<(), StorageError> {
        self.index_new_events(view);
        self.probes.clear();
        let keys = transfers.iter().map(|transfer| IdKey::new(transfer.from, transfer.id));
        self.probes.extend(keys.enumerate().map(|(index, key)| Probe { key, index }));

        let mut matches = Vec::new();
        for ((table, range), blocks) in self.tables.iter().zip(&view.unwritten) {
            table.find(&self.probes, *range, |probe, block| {
                matches.extend(find_match(&blocks[block], transfers, probe.index));
            });
        }
        for (index, probes) in self.filters.find_candidates(view, &self.probes)? {
            search_segment(view, index, probes, transfers, &mut matches)?;
        }
        matches.sort_unstable_by_key(|&(index, event_index, _)| (index, event_index));
        matches.dedup_by_key(|(index, ..)| *index);
        found.extend(matches.into_iter().map(|(index, _, record)| (index, record)));
        Ok(())
    }

    /// Indexing here keeps `History::append` the same on leaders and followers.
    fn index_new_events(&mut self, view: &HistoryView) {
        while self.next_index < view.event_count {
            let (segment, block, offset) = view.layout.locate_event(self.next_index);
            let position = segment as usize - view.segments.len();
            if position == self.tables.len() {
                let table = IdTable::new(view.layout.segment_length, UNWRITTEN_BUCKET_LOAD);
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

/// Looks up `(hash, index in transfers)` pairs on disk. Reads each page and block once.
fn search_segment(
    view: &HistoryView,
    index: SegmentIndex,
    mut probes: Vec<(u64, usize)>,
    transfers: &[Transfer],
    matches: &mut Vec<Match>,
) -> Result<(), StorageError> {
    probes.sort_unstable();
    let reader = view.open_segment(&view.segments[index.segment])?;
    let mut candidates = reader.find_blocks(index.kind, &probes)?;
    candidates.sort_unstable();
    let groups = candidates.chunk_by(|left, right| left.0 == right.0);
    let blocks: Vec<_> = groups.clone().map(|group| (&reader, group[0].0)).collect();
    for (group, block) in groups.zip(read_blocks(&blocks)?) {
        matches.extend(group.iter().filter_map(|&(_, index)| find_match(&block, transfers, index)));
    }
    Ok(())
}

fn find_match(block: &Block, transfers: &[Transfer], index: usize) -> Option<Match> {
    let Transfer { from, id, .. } = transfers[index];
    let event = block.find_events(0, |record| is_settled_by(record, from, id)).next()?;
    Some((index, event.index, event.record))
}
