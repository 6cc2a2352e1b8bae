use std::sync::Arc;

use super::buckets::VALUE_COUNT;
use super::merged_table::{BYTES_PER_ID, MergedTable};
use super::read_hashes;
use super::unloaded::{UnloadedIndex, UnloadedIndexes};
use crate::StorageError;
use crate::history::cache::Reservation;
use crate::history::key::{IdRange, Probe};
use crate::history::lookup::{SegmentIndex, WrittenCandidates};
use crate::history::segment::IndexInfo;
use crate::history::{HistoryCache, HistoryView};

/// The unordered ids of written segments. A random id must be looked up in all of them, so they
/// share tables. Nothing is evicted when the cache is full: every batch needs every table, so
/// eviction would only reload them in a cycle.
pub struct UnorderedIds {
    loaded: LoadedIndexes,
    unloaded: UnloadedIndexes,
}

struct LoadedIndexes {
    cache: Arc<HistoryCache>,
    filters: Vec<Filter>,
}

struct Filter {
    /// Its values index `indexes`.
    table: MergedTable,
    indexes: Vec<SegmentIndex>,
    range: IdRange,
    reservations: Vec<Reservation>,
    /// The number of further ids that `reservations` cover.
    free_count: usize,
}

impl UnorderedIds {
    pub fn new(cache: Arc<HistoryCache>) -> Self {
        let loaded = LoadedIndexes { cache, filters: Vec::new() };
        Self { loaded, unloaded: UnloadedIndexes::default() }
    }

    pub fn add_index(&mut self, index: SegmentIndex, info: IndexInfo) {
        self.unloaded.add(index, info);
    }

    /// Loads one index ahead of its use. Returns false if all are loaded or the cache is full.
    pub fn load_next_index(&mut self, view: &HistoryView) -> Result<bool, StorageError> {
        self.unloaded.load_last(|unloaded, count| self.loaded.load_index(view, unloaded, count))
    }

    pub fn find_candidates(
        &mut self,
        view: &HistoryView,
        probes: &[Probe],
        candidates: &mut WrittenCandidates,
    ) -> Result<(), StorageError> {
        self.unloaded.probe(probes, candidates, |unloaded, count| {
            self.loaded.load_index(view, unloaded, count)
        })?;
        for filter in &self.loaded.filters {
            filter.table.find(&filter.range.select(probes), |probe, value| {
                candidates.entry(filter.indexes[value]).or_default().push(*probe);
            });
        }
        Ok(())
    }
}

impl LoadedIndexes {
    /// Returns false if the cache has no room for the index. `unloaded_count` is the number of ids
    /// in all unloaded indexes, for which a new table is sized.
    fn load_index(
        &mut self,
        view: &HistoryView,
        unloaded: &UnloadedIndex,
        unloaded_count: usize,
    ) -> Result<bool, StorageError> {
        let id_count = unloaded.info.entry_count;
        if !self.filters.last().is_some_and(|filter| filter.is_suitable(id_count)) {
            let Some(filter) = Filter::new(&self.cache, id_count, unloaded_count) else {
                return Ok(false);
            };
            self.filters.push(filter);
        }
        let filter = self.filters.last_mut().expect("the last filter is suitable");
        if let Some(missing_count @ 1..) = id_count.checked_sub(filter.free_count) {
            let Some(reservation) = self.cache.reserve(missing_count * BYTES_PER_ID) else {
                return Ok(false);
            };
            filter.reservations.push(reservation);
            filter.free_count = id_count;
        }
        filter.table.insert(&read_hashes(view, unloaded.index)?, filter.indexes.len());
        filter.indexes.push(unloaded.index);
        filter.range.merge(unloaded.info.id_range);
        filter.free_count -= id_count;
        Ok(true)
    }
}

impl Filter {
    fn new(cache: &Arc<HistoryCache>, id_count: usize, unloaded_count: usize) -> Option<Self> {
        let base_bytes = MergedTable::compute_base_bytes(id_count);
        let affordable_count = cache.get_free_bytes().saturating_sub(base_bytes) / BYTES_PER_ID;
        let capacity =
            unloaded_count.min(VALUE_COUNT * id_count).min(affordable_count).max(id_count);
        let reservation = cache.reserve(base_bytes + capacity * BYTES_PER_ID)?;
        Some(Self {
            table: MergedTable::new(id_count, capacity),
            indexes: Vec::new(),
            range: IdRange::default(),
            reservations: vec![reservation],
            free_count: capacity,
        })
    }

    fn is_suitable(&self, id_count: usize) -> bool {
        self.indexes.len() < VALUE_COUNT && self.table.is_suitable(id_count)
    }
}
