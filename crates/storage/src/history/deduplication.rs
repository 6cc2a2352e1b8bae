//! What a history offers for id deduplication. Nothing here reads the disk.
//!
//! A leader checks an id in two parts, which meet at an event: [`History::find_settled`] searches
//! from that event on, and an [`IdSearcher`] searches before it unless the id rules that out.

use bursa_protocol::{AccountId, Record, Transfer, TransferId};

use super::History;
use super::ids::{IdIndexJob, IdIndexOutcome, IdTables};
use super::key::{IdRange, Probe};
use super::lookup::{IdLookup, IdSearcher, search_blocks};
use crate::StorageError;

impl History {
    /// Returns an event before which none of `ids` is settled, and from which `find_settled` can
    /// search. Without one, the ids need an [`IdSearcher`].
    pub fn find_first_candidate(&mut self, ids: impl Iterator<Item = TransferId>) -> Option<u64> {
        let range = IdRange::from_ids(ids);
        let tables = self.id_tables.get_or_insert_with(|| IdTables::new(&self.view, &self.cache));
        let (first_recent, [ordered, unordered]) = tables.get_older_ranges();
        if ordered.overlaps(range)
            || unordered.overlaps(range) && self.merged.get_view().may_contain(range, first_recent)
        {
            return None;
        }
        let segment = tables.find_first_recent(range).unwrap_or(self.view.get_segment_count());
        Some(self.view.layout.get_first_index(segment, 0))
    }

    /// Returns a searcher of the written segments. `find_settled` can search from its end.
    pub fn get_id_searcher(&mut self) -> IdSearcher {
        let tables = self.id_tables.get_or_insert_with(|| IdTables::new(&self.view, &self.cache));
        IdSearcher {
            view: self.view.clone(),
            ordered_range: tables.get_ordered_range(),
            tables: tables.get_written(),
            merged: self.merged.get_view(),
            cache: self.cache.clone(),
            may_have_reused_ids: false,
        }
    }

    /// Pushes the index of each transfer whose `(from, id)` is settled at or after `first_event`, in
    /// order, with each payment of that id, oldest first, or else with its first rejection.
    ///
    /// # Panics
    /// If `first_event` is before the one that [`Self::trim_id_tables`] was told to keep.
    pub fn find_settled(
        &mut self,
        transfers: &[Transfer],
        first_event: u64,
        found: &mut Vec<(usize, Record)>,
    ) {
        let get_id = |transfer: &Transfer| (transfer.from, transfer.id);
        let probes = Probe::create_batch(transfers.iter().map(get_id));
        let tables = self.id_tables.get_or_insert_with(|| IdTables::new(&self.view, &self.cache));
        let (first_segment, ..) = self.view.layout.locate_event(first_event);
        let candidates = tables.find_blocks(&self.view, first_segment, &probes);
        let events = search_blocks(candidates, |index| get_id(&transfers[index]));
        found.extend(events.into_iter().map(|(index, event)| (index, event.record)));
    }

    /// Plans a search of the whole history, which can run on any thread.
    pub fn plan_lookup(&mut self, from: AccountId, ids: Vec<TransferId>) -> IdLookup {
        let ids: Vec<_> = ids.into_iter().map(|id| (from, id)).collect();
        let probes = Probe::create_batch(ids.iter().copied());
        let searcher = self.get_id_searcher();
        let tables = self.id_tables.as_ref().expect("the searcher has created the tables");
        let unwritten = tables.find_blocks(&self.view, self.view.get_segment_count(), &probes);
        IdLookup { searcher, ids, unwritten }
    }

    /// Frees the memory of older segments, except what `find_settled` needs to search from
    /// `first_pinned_event`. Call it after each completed segment.
    pub fn trim_id_tables(&mut self, first_pinned_event: Option<u64>) {
        if let Some(tables) = &mut self.id_tables {
            let get_segment = |event| self.view.layout.locate_event(event).0;
            let first_unindexed = self.merged.get_view().get_newest_gap_start();
            tables.trim(
                first_pinned_event.map_or(u64::MAX, get_segment),
                first_unindexed.unwrap_or(u64::MAX),
            );
        }
    }

    /// Frees the memory that only a leader uses.
    pub fn release_id_tables(&mut self) {
        self.id_tables = None;
    }

    /// Whether the first job has found the index on disk. Until then, a search reads every segment.
    pub fn is_id_index_loaded(&self) -> bool {
        self.merged.is_loaded()
    }

    /// Whether so many segments are not indexed that ids which are not ordered are slow to check.
    pub fn is_id_index_behind(&self) -> bool {
        self.merged.get_view().is_behind()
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

    /// Returns the segment from which the id index may still have to read the files.
    pub fn get_first_unindexed(&self) -> u64 {
        match self.merged.is_loaded() {
            true => self.merged.get_view().get_first_unindexed().unwrap_or(u64::MAX),
            false => 0,
        }
    }

    pub fn retry_id_index_jobs(&mut self) {
        self.merged.clear_failures();
    }
}
