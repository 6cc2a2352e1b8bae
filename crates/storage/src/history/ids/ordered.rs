use std::sync::Arc;

use super::read_hashes;
use super::segment_table::SegmentTable;
use super::unloaded::UnloadedIndexes;
use crate::StorageError;
use crate::history::cache::Reservation;
use crate::history::key::Probe;
use crate::history::lookup::{Candidates, SegmentIndex};
use crate::history::segment::IndexInfo;
use crate::history::view::SegmentBlocks;
use crate::history::{HistoryCache, HistoryView};

/// The ordered ids of written segments. Their ranges rule out all but the newest segments, so
/// only the tables that lookups currently need are in memory.
pub struct OrderedIds {
    cache: Arc<HistoryCache>,
    segment_length: usize,
    filters: Vec<Filter>,
    unloaded: UnloadedIndexes,
}

struct Filter {
    index: SegmentIndex,
    info: IndexInfo,
    table: SegmentTable,
    /// What the values of `table` index, unless the table was loaded from disk.
    blocks: Option<SegmentBlocks>,
    /// The number of probes since the last one in range.
    idle_count: usize,
    reservation: Option<Reservation>,
}

impl OrderedIds {
    pub fn new(cache: Arc<HistoryCache>, segment_length: usize) -> Self {
        Self { cache, segment_length, filters: Vec::new(), unloaded: UnloadedIndexes::default() }
    }

    /// Adds a written segment. The table and blocks that it had while unwritten stay: ids arrive
    /// slightly out of order, and a resend must not make the leader wait for the disk.
    pub fn add_index(
        &mut self,
        index: SegmentIndex,
        info: IndexInfo,
        table: Option<(SegmentTable, SegmentBlocks)>,
    ) {
        let Some((table, blocks)) = table.filter(|_| info.entry_count > 0) else {
            return self.unloaded.add(index, info);
        };
        // The newest table stays even when the cache is full, to keep new ids off the disk.
        self.unload_filters(|filter| filter.reservation.is_none());
        let block_bytes: usize = blocks.iter().map(|block| block.bytes.len()).sum();
        let reservation =
            self.cache.reserve(SegmentTable::compute_bytes(self.segment_length) + block_bytes);
        let blocks = Some(blocks);
        self.filters.push(Filter { index, info, table, blocks, idle_count: 0, reservation });
    }

    pub fn find_candidates(
        &mut self,
        view: &HistoryView,
        probes: &[Probe],
        candidates: &mut Candidates,
    ) -> Result<(), StorageError> {
        self.unloaded.probe(probes, &mut candidates.written, |unloaded, _| {
            let (index, info) = (unloaded.index, unloaded.info);
            let reservation = self.cache.reserve(SegmentTable::compute_bytes(info.entry_count));
            if reservation.is_none() {
                return Ok(false);
            }
            let mut table = SegmentTable::new(info.entry_count);
            table.insert(&read_hashes(view, index)?, 0);
            self.filters.push(Filter {
                index,
                info,
                table,
                blocks: None,
                idle_count: 0,
                reservation,
            });
            Ok(true)
        })?;
        for filter in &mut self.filters {
            let selected = filter.info.id_range.select(probes);
            filter.idle_count =
                if selected.is_empty() { filter.idle_count + probes.len() } else { 0 };
            filter.table.find(&selected, |probe, block| match &filter.blocks {
                Some(blocks) => candidates.in_memory.push((probe.index, blocks[block].clone())),
                None => candidates.written.entry(filter.index).or_default().push(*probe),
            });
        }
        let idle_count_max = self.segment_length / 4;
        self.unload_filters(|filter| filter.idle_count > idle_count_max);
        Ok(())
    }

    fn unload_filters(&mut self, is_unloaded: impl Fn(&Filter) -> bool) {
        for filter in self.filters.extract_if(.., |filter| is_unloaded(filter)) {
            self.unloaded.add(filter.index, filter.info);
        }
    }
}
