//! What a history offers for id deduplication. Nothing here reads the disk.
//!
//! A leader checks an id in two parts, which meet at an event: [`History::find_settled`] searches
//! from that event on, and an [`IdSearcher`] searches before it unless memory rules that out.

use std::cell::LazyCell;
use std::time::Duration;

use bursa_protocol::{AccountId, DetailedRecord, Event, IdIndexState, Transfer, TransferId};

use super::History;
use super::block::SealedBlock;
use super::ids::{IdIndexJob, IdIndexOutcome};
use super::key::{IdKey, IdRange, Probe};
use super::lookup::{IdLocations, IdLookup, IdSearcher, search_blocks};
use super::selector::IdRole;
use crate::StorageError;

impl History {
    /// Returns an event from which [`Self::find_settled`] can search, and in order the indexes of
    /// the `ids` that may be settled before it. Those need an [`IdSearcher`].
    pub fn find_unresolved_ids(
        &self,
        ids: impl Iterator<Item = (AccountId, TransferId)> + Clone,
    ) -> (u64, Vec<usize>) {
        let end = self.recent_blocks.get_first_recent();
        let (first_event, mut indexes) = (self.get_first_event(end), Vec::new());
        let range = IdRange::from_ids(ids.clone().map(|(_, id)| id));
        if end == 0
            || self.memory_index.is_range_after(range, first_event)
                && self.find_unpartitioned_end(range, end).is_none()
        {
            return (first_event, indexes);
        }
        let mut locations = IdLocations::default();
        self.locate_ids(IdRole::Used, ids.enumerate(), end, &mut locations);
        let IdLocations { blocks, unordered, unknown } = locations;
        indexes.extend(blocks.into_iter().map(|(index, _)| index).chain(unordered));
        if range.get_last_ms().is_some() || self.merged.get_view().may_contain(range, end) {
            indexes.extend(unknown);
        }
        indexes.sort_unstable();
        indexes.dedup();
        (first_event, indexes)
    }

    /// Plans a search of the written segments for `ids`. `find_settled` can search from its end.
    pub fn plan_search(&self, ids: &[(AccountId, TransferId)]) -> IdSearcher {
        self.plan_role_search(IdRole::Used, ids)
    }

    fn plan_role_search(&self, role: IdRole, ids: &[(AccountId, TransferId)]) -> IdSearcher {
        let merged = self.merged.get_view();
        // Memory answers faster than the segments that the merged index lacks.
        let first_unindexed = merged.get_newest_gap_start().unwrap_or(u64::MAX);
        let end = first_unindexed
            .clamp(self.recent_blocks.get_first_recent(), self.view.get_segment_count());
        let mut searcher = IdSearcher {
            view: self.view.clone(),
            end,
            ids: Vec::new(),
            role,
            locations: IdLocations::default(),
            merged,
            cache: self.cache.clone(),
            may_have_reused_ids: false,
            may_have_captures: false,
        };
        self.extend_search(&mut searcher, ids);
        searcher
    }

    /// Adds `ids` to a search that this history has planned.
    pub fn extend_search(&self, searcher: &mut IdSearcher, ids: &[(AccountId, TransferId)]) {
        let indexed_ids = (searcher.ids.len()..).zip(ids.iter().copied());
        self.locate_ids(searcher.role, indexed_ids, searcher.end, &mut searcher.locations);
        searcher.ids.extend(ids);
    }

    /// Pushes the index of each transfer whose `(from, id)` is settled at or after `first_event`, in
    /// order, with each payment of that id, oldest first, or else with its first rejection. That includes
    /// the records of a transaction that has `from` as a later payer.
    ///
    /// # Panics
    /// If `first_event` is before the one that [`Self::trim_memory_index`] was told to keep.
    pub fn find_settled(
        &self,
        transfers: &[Transfer],
        first_event: u64,
        found: &mut Vec<(usize, DetailedRecord)>,
    ) {
        let get_id = |transfer: &Transfer| (transfer.from, transfer.id);
        let (first_segment, ..) = self.view.layout.locate_event(first_event);
        let candidates =
            self.find_memory_blocks(IdRole::Used, transfers.iter().map(get_id), first_segment);
        let events = search_blocks(candidates, IdRole::Used, |index| get_id(&transfers[index]));
        found.extend(events.iter().map(|(index, event)| (*index, event.into())));
    }

    /// Returns what [`IdLookup::find_all`] would for one id, or `None` if that needs the disk.
    pub fn find_in_memory(&self, from: AccountId, id: TransferId) -> Option<Vec<Event>> {
        let ids = std::iter::once((from, id));
        let (first_event, unresolved) = self.find_unresolved_ids(ids.clone());
        unresolved.is_empty().then(|| {
            let (first_segment, ..) = self.view.layout.locate_event(first_event);
            let candidates = self.find_memory_blocks(IdRole::Settled, ids, first_segment);
            let events = search_blocks(candidates, IdRole::Settled, |_| (from, id));
            events.into_iter().map(|(_, event)| event).collect()
        })
    }

    /// Plans a search of the whole history, which can run on any thread.
    pub fn plan_lookup(&self, from: AccountId, ids: Vec<TransferId>) -> IdLookup {
        let ids: Vec<_> = ids.into_iter().map(|id| (from, id)).collect();
        self.plan_role_lookup(IdRole::Settled, &ids)
    }

    /// Like [`Self::plan_lookup`], for any payers and for the events in which `ids` have `role`.
    pub fn plan_role_lookup(&self, role: IdRole, ids: &[(AccountId, TransferId)]) -> IdLookup {
        let searcher = self.plan_role_search(role, ids);
        IdLookup {
            in_memory: self.find_memory_blocks(role, ids.iter().copied(), searcher.end),
            searcher,
        }
    }

    /// Frees the memory of older ids and segments, except what `find_settled` needs to search from
    /// `first_pinned_event`. Call it after each completed segment, and about every second.
    pub fn trim_memory_index(&mut self, now: Duration, first_pinned_event: Option<u64>) {
        let Self { view, recent_blocks, memory_index, merged, .. } = self;
        let first_pinned = first_pinned_event.map(|event| view.layout.locate_event(event).0);
        let first_unindexed = merged.get_view().get_newest_gap_start();
        recent_blocks.trim(
            now,
            first_pinned.unwrap_or(u64::MAX),
            first_unindexed.unwrap_or(u64::MAX),
        );
        let first_kept_event = view.layout.get_first_index(recent_blocks.get_first_kept(), 0);
        memory_index.trim(view, now, first_kept_event, |event| {
            recent_blocks.find_block(view, event).cloned().unwrap_or_else(|| view.open_block.seal())
        });
    }

    fn get_first_event(&self, segment: u64) -> u64 {
        self.view.layout.get_first_index(segment, 0)
    }

    /// Adds where in the segments below `end` each of `ids`, given with its index, may be settled.
    fn locate_ids(
        &self,
        role: IdRole,
        ids: impl Iterator<Item = (usize, (AccountId, TransferId))> + Clone,
        end: u64,
        locations: &mut IdLocations,
    ) {
        let (mut probes, mut range) = (Vec::with_capacity(ids.size_hint().0), IdRange::default());
        let is_in_window = |id| self.memory_index.is_in_window(IdKey::from_time(id).unix_ms);
        for (index, (from, id)) in ids.clone() {
            if is_in_window(id) {
                let probe = self.memory_index.create_probe(role, index, (from, id));
                range.insert(probe.key);
                probes.push(probe);
            } else {
                locations.unknown.push(index);
            }
        }
        let blocks = self.memory_index.find_blocks_before(&probes, self.get_first_event(end));
        locations.blocks.extend(blocks);
        if let Some(end) = self.find_unpartitioned_end(range, end) {
            let in_window = ids.filter(|&(_, (_, id))| is_in_window(id));
            let probes = Vec::from_iter(
                in_window.map(|(index, (from, id))| Probe { key: IdKey::new(from, id), index }),
            );
            let probes = self.merged.get_view().filter_probes(&probes, end);
            locations.unordered.extend(probes.iter().map(|probe| probe.index));
        }
    }

    /// Returns which segments below `end` may have an id of `range` that the partitions lack. The
    /// window must hold `range`.
    fn find_unpartitioned_end(&self, range: IdRange, end: u64) -> Option<u64> {
        let end = self.memory_index.find_unpartitioned_end(range)?.min(end);
        self.merged.get_view().may_contain(range, end).then_some(end)
    }

    /// Returns each id's index with each block from `first_segment` on that may hold it.
    fn find_memory_blocks(
        &self,
        role: IdRole,
        ids: impl Iterator<Item = (AccountId, TransferId)>,
        first_segment: u64,
    ) -> Vec<(usize, SealedBlock)> {
        let first_kept = self.recent_blocks.get_first_kept();
        assert!(first_kept <= first_segment, "segment {first_segment} was not pinned");
        let first_event = self.get_first_event(first_segment);
        let probes =
            ids.enumerate().map(|(index, id)| self.memory_index.create_probe(role, index, id));
        let blocks = self.memory_index.find_blocks_from(&Vec::from_iter(probes), first_event);
        let open_block = LazyCell::new(|| self.view.open_block.seal());
        let get_block = |event| {
            self.recent_blocks.find_block(&self.view, event).unwrap_or_else(|| &open_block).clone()
        };
        blocks.into_iter().map(|(index, event)| (index, get_block(event))).collect()
    }

    /// Whether the first job has found the index on disk. Until then, a search reads every segment.
    pub fn is_id_index_loaded(&self) -> bool {
        self.merged.is_loaded()
    }

    /// Whether so many segments are not indexed that ids which are not ordered are slow to check.
    pub fn is_id_index_behind(&self) -> bool {
        self.merged.get_view().is_behind()
    }

    /// Returns how well ids that are not ordered can be checked.
    pub fn get_id_index_state(&self) -> IdIndexState {
        let (merged, manifest) = (self.merged.get_view(), self.get_manifest());
        if merged.has_unreadable_gap(manifest) {
            IdIndexState::Missing
        } else if merged.has_lost_gap(manifest) {
            IdIndexState::Lost
        } else if self.is_id_index_behind() {
            IdIndexState::Behind
        } else {
            IdIndexState::Complete
        }
    }

    /// Returns the next job of the id index, unless one is outstanding. No job of a history that
    /// this one replaced may be running. A merge takes at most `spare_bytes` of the disk.
    pub fn take_id_index_job(&mut self, spare_bytes: u64) -> Option<IdIndexJob> {
        self.merged.take_job(&self.view, spare_bytes)
    }

    /// Returns the error of a job that failed. Flushes and merges that fail wait for
    /// [`Self::retry_id_index_jobs`].
    pub fn complete_id_index_job(&mut self, outcome: IdIndexOutcome) -> Result<(), StorageError> {
        self.merged.complete_job(&self.view, outcome)
    }

    /// Returns the first local segment whose file the id index may still have to read.
    pub fn get_first_unindexed(&self) -> u64 {
        let first_local = self.get_manifest().get_first_local();
        match self.merged.is_loaded() {
            true => self.merged.get_view().find_first_unindexed(first_local).unwrap_or(u64::MAX),
            false => 0,
        }
    }

    pub fn retry_id_index_jobs(&mut self) {
        self.merged.clear_failures();
    }
}
