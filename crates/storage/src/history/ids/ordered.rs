use std::sync::Arc;

use super::read_hashes;
use super::segment_table::SegmentTable;
use super::unloaded::UnloadedIndexes;
use crate::StorageError;
use crate::history::cache::Reservation;
use crate::history::key::Probe;
use crate::history::lookup::{SegmentIndex, WrittenCandidates};
use crate::history::segment::IndexInfo;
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
    table: Arc<SegmentTable>,
    /// The number of probes since the last one in range.
    idle_count: usize,
    reservation: Option<Reservation>,
}

impl OrderedIds {
    pub fn new(cache: Arc<HistoryCache>, segment_length: usize) -> Self {
        Self { cache, segment_length, filters: Vec::new(), unloaded: UnloadedIndexes::default() }
    }

    /// Adds a written segment. The `table` that it had while unwritten stays, because ids arrive
    /// slightly out of order and the next ones are in its range.
    pub fn add_index(
        &mut self,
        index: SegmentIndex,
        info: IndexInfo,
        table: Option<Arc<SegmentTable>>,
    ) {
        let Some(table) = table.filter(|_| info.entry_count > 0) else {
            return self.unloaded.add(index, info);
        };
        // The newest table stays even when the cache is full, to keep new ids off the disk.
        self.unload_filters(|filter| filter.reservation.is_none());
        let reservation = self.cache.reserve(SegmentTable::compute_bytes(self.segment_length));
        self.filters.push(Filter { index, info, table, idle_count: 0, reservation });
    }

    pub fn find_candidates(
        &mut self,
        view: &HistoryView,
        probes: &[Probe],
        candidates: &mut WrittenCandidates,
    ) -> Result<(), StorageError> {
        self.unloaded.probe(probes, candidates, |unloaded, _| {
            let (index, info) = (unloaded.index, unloaded.info);
            let reservation = self.cache.reserve(SegmentTable::compute_bytes(info.entry_count));
            if reservation.is_none() {
                return Ok(false);
            }
            let mut table = SegmentTable::new(info.entry_count);
            table.insert(&read_hashes(view, index)?, 0);
            let table = Arc::new(table);
            self.filters.push(Filter { index, info, table, idle_count: 0, reservation });
            Ok(true)
        })?;
        for filter in &mut self.filters {
            let selected = filter.info.id_range.select(probes);
            filter.idle_count =
                if selected.is_empty() { filter.idle_count + probes.len() } else { 0 };
            filter.table.find(&selected, |probe, _| {
                candidates.entry(filter.index).or_default().push(*probe)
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
