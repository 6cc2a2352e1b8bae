//! Narrows down which id indexes of written segments must be searched on disk.
//!
//! An index is loaded into memory once searching it on disk has cost about as much as loading it.
//! Unordered indexes share tables, since a random id must be looked up in all of them. When the
//! cache is full nothing is evicted for a newcomer: every batch needs every table, so eviction
//! would only reload them in a cycle.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::UNWRITTEN_BUCKET_LOAD;
use super::table::{IdTable, Probe, VALUE_COUNT};
use crate::StorageError;
use crate::history::cache::Reservation;
use crate::history::key::IdRange;
use crate::history::segment::{IndexInfo, IndexKind};
use crate::history::{HistoryCache, HistoryView, Layout, SegmentInfo};

const BUCKET_LOAD: usize = 11;

/// Bounds the pause for allocating one filter, which is 24 MB at this size.
const FILTER_CAPACITY_MAX: usize = 1 << 22;

/// Loading this many entries takes about as long as one uncached lookup on disk.
const ENTRIES_PER_DISK_PROBE: usize = 8192;

/// An unordered filter is dropped after this many segments' worth of lookups did not need it, and
/// an ordered one after one.
const UNORDERED_IDLE_SEGMENTS_MAX: u64 = 64;

pub struct Filters {
    cache: Arc<HistoryCache>,
    layout: Layout,
    ordered: FilterSet,
    unordered: FilterSet,
    /// The clock for expiry.
    probe_count: u64,
}

/// One id index of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentIndex {
    pub segment: usize,
    pub kind: IndexKind,
}

/// For each index, the `(hash, index in the batch)` pairs to look up in it.
pub type Candidates = BTreeMap<SegmentIndex, Vec<(u64, usize)>>;

/// The indexes of one kind. Each that has entries is either in a filter or unloaded.
#[derive(Default)]
struct FilterSet {
    filters: Vec<Filter>,
    unloaded: Vec<UnloadedIndex>,
    /// The union of the unloaded ranges, which is all that a new version 7 id is compared with.
    unloaded_range: IdRange,
}

struct Filter {
    /// Its values index `indexes`, unless there is only one.
    table: IdTable,
    indexes: Vec<(SegmentIndex, IndexInfo)>,
    range: IdRange,
    capacity: usize,
    free_count: usize,
    last_used: u64,
    reservation: Option<Reservation>,
}

struct UnloadedIndex {
    index: SegmentIndex,
    info: IndexInfo,
    disk_probe_count: usize,
}

impl Filters {
    pub fn new(cache: Arc<HistoryCache>, layout: Layout) -> Self {
        let (ordered, unordered) = Default::default();
        Self { cache, layout, ordered, unordered, probe_count: 0 }
    }

    /// Adds a written segment. The `table` that it had in memory stays as the filter of its
    /// ordered ids, because ids arrive slightly out of order and the next ones are in its range.
    pub fn add_segment(&mut self, info: &SegmentInfo, table: Option<IdTable>) {
        let get_index =
            |kind| (SegmentIndex { segment: info.number as usize, kind }, *info.get_index(kind));
        self.unordered.add_unloaded(get_index(IndexKind::UnorderedIds));
        let ordered = get_index(IndexKind::OrderedIds);
        let Some(table) = table.filter(|_| ordered.1.entry_count > 0) else {
            return self.ordered.add_unloaded(ordered);
        };
        // The newest table stays even when the cache is full, to keep version 7 ids off the disk.
        self.ordered.unload_filters(|filter| filter.reservation.is_none());
        let bytes = IdTable::compute_bytes(self.layout.segment_length, UNWRITTEN_BUCKET_LOAD);
        let mut filter = Filter::new(table, ordered.1.entry_count, self.cache.reserve(bytes));
        filter.add_index(ordered, self.probe_count);
        self.ordered.filters.push(filter);
    }

    /// Returns the lookups on disk that `probes` need.
    pub fn find_candidates(
        &mut self,
        view: &HistoryView,
        probes: &[Probe],
    ) -> Result<Candidates, StorageError> {
        self.probe_count += probes.len() as u64;
        let now = self.probe_count;
        let mut candidates = Candidates::new();
        for (set, idle_segments_max) in
            [(&mut self.ordered, 1), (&mut self.unordered, UNORDERED_IDLE_SEGMENTS_MAX)]
        {
            set.probe_unloaded(view, &self.cache, probes, now, &mut candidates)?;
            set.filters.iter_mut().for_each(|filter| filter.probe(probes, now, &mut candidates));
            let idle_max = idle_segments_max * self.layout.segment_length as u64;
            set.unload_filters(|filter| now - filter.last_used > idle_max);
        }
        Ok(candidates)
    }
}

impl FilterSet {
    fn add_unloaded(&mut self, (index, info): (SegmentIndex, IndexInfo)) {
        if info.entry_count > 0 {
            self.unloaded.push(UnloadedIndex { index, info, disk_probe_count: 0 });
            self.unloaded_range.merge(info.id_range);
        }
    }

    fn unload_filters(&mut self, is_unloaded: impl Fn(&Filter) -> bool) {
        let filters: Vec<_> = self.filters.extract_if(.., |filter| is_unloaded(filter)).collect();
        filters
            .into_iter()
            .flat_map(|filter| filter.indexes)
            .for_each(|index| self.add_unloaded(index));
    }

    /// Loads each unloaded index that `probes` need, or else adds them to `candidates`.
    fn probe_unloaded(
        &mut self,
        view: &HistoryView,
        cache: &Arc<HistoryCache>,
        probes: &[Probe],
        now: u64,
        candidates: &mut Candidates,
    ) -> Result<(), StorageError> {
        let probes: Vec<&Probe> =
            probes.iter().filter(|probe| self.unloaded_range.contains(probe.key)).collect();
        if probes.is_empty() {
            return Ok(());
        }
        let mut batch_range = IdRange::default();
        probes.iter().for_each(|probe| batch_range.insert(probe.key));

        for position in (0..self.unloaded.len()).rev() {
            let unloaded = &mut self.unloaded[position];
            let (index, info) = (unloaded.index, unloaded.info);
            if !info.id_range.overlaps(batch_range) {
                continue;
            }
            let selected = probes.iter().filter(|probe| info.id_range.contains(probe.key));
            let count = selected.clone().count();
            if count == 0 {
                continue;
            }
            unloaded.disk_probe_count += count;
            let is_worth_loading =
                unloaded.disk_probe_count > info.entry_count / ENTRIES_PER_DISK_PROBE;
            if is_worth_loading
                && let Some(filter) = self.find_room(cache, index.kind, info.entry_count)
            {
                filter.load_index(view, (index, info), now)?;
                self.unloaded.swap_remove(position);
            } else {
                candidates
                    .insert(index, selected.map(|probe| (probe.key.hash, probe.index)).collect());
            }
        }
        self.unloaded_range = IdRange::default();
        self.unloaded.iter().for_each(|unloaded| self.unloaded_range.merge(unloaded.info.id_range));
        Ok(())
    }

    /// Returns a filter with room for `entry_count` ids, unless that exceeds the cache.
    fn find_room(
        &mut self,
        cache: &Arc<HistoryCache>,
        kind: IndexKind,
        entry_count: usize,
    ) -> Option<&mut Filter> {
        let mut capacity = entry_count;
        if kind == IndexKind::UnorderedIds {
            let has_room = |filter: &Filter| {
                filter.free_count >= entry_count && filter.indexes.len() < VALUE_COUNT
            };
            if self.filters.last().is_some_and(has_room) {
                return self.filters.last_mut();
            }
            // Doubling keeps the tables few and at least half full. Other shards share the cache.
            let loaded_capacity: usize = self.filters.iter().map(|filter| filter.capacity).sum();
            let affordable =
                cache.get_free_bytes() / 2 / IdTable::compute_bytes(1, 1) * BUCKET_LOAD;
            capacity = capacity.max(loaded_capacity.min(FILTER_CAPACITY_MAX).min(affordable));
        }
        let reservation = cache.reserve(IdTable::compute_bytes(capacity, BUCKET_LOAD))?;
        self.filters.push(Filter::new(
            IdTable::new(capacity, BUCKET_LOAD),
            capacity,
            Some(reservation),
        ));
        self.filters.last_mut()
    }
}

impl Filter {
    fn new(table: IdTable, capacity: usize, reservation: Option<Reservation>) -> Self {
        let (indexes, range) = Default::default();
        Self { table, indexes, range, capacity, free_count: capacity, last_used: 0, reservation }
    }

    fn load_index(
        &mut self,
        view: &HistoryView,
        (index, info): (SegmentIndex, IndexInfo),
        now: u64,
    ) -> Result<(), StorageError> {
        let entries = view.open_segment(&view.segments[index.segment])?.read_index(index.kind)?;
        let hashes: Vec<u64> = entries.into_iter().map(|entry| entry.get_hash()).collect();
        self.table.insert(&hashes, self.indexes.len());
        self.add_index((index, info), now);
        Ok(())
    }

    fn add_index(&mut self, (index, info): (SegmentIndex, IndexInfo), now: u64) {
        self.indexes.push((index, info));
        self.range.merge(info.id_range);
        self.free_count -= info.entry_count;
        self.last_used = now;
    }

    fn probe(&mut self, probes: &[Probe], now: u64, candidates: &mut Candidates) {
        let is_used = self.table.find(probes, self.range, |probe, value| {
            let (index, _) = self.indexes[value.min(self.indexes.len() - 1)];
            candidates.entry(index).or_default().push((probe.key.hash, probe.index));
        });
        if is_used {
            self.last_used = now;
        }
    }
}
