//! Looks ids up in the written segments. It reads the disk, so it belongs in a job.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bursa_protocol::{AccountId, Event, TransferId};

use super::block::{EncodedBlock, SealedBlock, SortedIds};
use super::ids::MergedView;
use super::key::{IdKey, IdRange, Probe};
use super::segment::{IndexKind, SegmentReader, visit_blocks};
use super::selector::IdRole;
use super::{HistoryCache, HistoryView};
use crate::{Archive, StorageError};

/// A long batch defers its remaining ids after this many page reads for each id of a short one.
const PAGE_READS_PER_ID_MAX: usize = 8;

/// A planned search of a history's written segments for some ids. Usable on any thread.
#[derive(Clone)]
pub struct IdSearcher {
    pub(super) view: HistoryView,
    /// The first segment that is not searched.
    pub(super) end: u64,
    pub(super) ids: Vec<(AccountId, TransferId)>,
    pub(super) role: IdRole,
    pub(super) locations: IdLocations,
    pub(super) merged: MergedView,
    pub(super) cache: Arc<HistoryCache>,
    pub(super) may_have_reused_ids: bool,
    pub(super) may_have_captures: bool,
}

/// Where ids may be settled, by their indexes. An id in none of the lists is new.
#[derive(Clone, Default)]
pub struct IdLocations {
    /// In the block that starts at this event.
    pub blocks: Vec<(usize, u64)>,
    /// In a segment that the merged index names.
    pub unordered: Vec<usize>,
    /// There, or in any segment whose range of ordered ids holds it.
    pub unknown: Vec<usize>,
}

/// An id that is in none of the lists is not settled in the segments that were searched.
#[derive(Default)]
pub struct IdMatches {
    /// The index of each settled id, in order, with each payment of it, oldest first, or else with
    /// its first rejection. A payment is listed even if its id is undecided.
    pub events: Vec<(usize, Event)>,
    /// Each error, with the indexes of the ids that it left undecided. There may be none.
    pub failures: Vec<(StorageError, Vec<usize>)>,
    /// The indexes of the ids that [`IdSearcher::find_batch`] left for a short batch.
    pub deferred: Vec<usize>,
}

/// A planned lookup of ids in a whole history.
#[derive(Clone)]
pub struct IdLookup {
    pub(super) searcher: IdSearcher,
    /// An id's index, and a block after the searcher's end that may hold it.
    pub(super) in_memory: Vec<(usize, SealedBlock)>,
}

/// A search in progress.
pub struct Search<'a> {
    pub view: &'a HistoryView,
    pub page_read_count: usize,
    page_read_limit: usize,
    end: u64,
    ids: &'a [(AccountId, TransferId)],
    role: IdRole,
    /// The probes to look up in each index of each segment. A client can give any number of ids one
    /// hash, so the segments that have it share their list.
    candidates: BTreeMap<(u64, IndexKind), Vec<Rc<[Probe]>>>,
    /// By index, the [`Omission`]s that `matches` lists the id for.
    omissions: Vec<[bool; 3]>,
    matches: IdMatches,
    /// If present, it gets each block in place of `matches`.
    visit_block: Option<&'a mut dyn FnMut(&EncodedBlock)>,
}

/// Why a segment was not searched for an id. Each is listed once per id, however many segments it
/// concerns.
#[derive(Clone, Copy)]
enum Omission {
    Deferred,
    Archived,
    Failed,
}

impl IdSearcher {
    /// Returns the first event that is not searched.
    pub fn get_end_event(&self) -> u64 {
        self.view.layout.get_first_index(self.end, 0)
    }

    /// Returns how many ids [`Self::find_batch`] should get, to take a few milliseconds if they
    /// are new.
    pub fn get_batch_length(&self) -> usize {
        match self.merged.is_disk_bound() {
            true => self.get_short_batch_length(),
            false => self.get_short_batch_length().max(self.view.layout.segment_length / 8),
        }
    }

    /// Returns the same for ids that each need the disk.
    pub fn get_short_batch_length(&self) -> usize {
        self.view.layout.block_length
    }

    /// Returns about how many pages the search reads, if no filter spares any.
    pub fn estimate_page_reads(&self) -> usize {
        let IdLocations { blocks, unordered, unknown } = &self.locations;
        blocks.chunk_by(|left, right| left.1 == right.1).count() + unordered.len() + unknown.len()
    }

    /// Returns a searcher that reads through to `archive`, and so can block for seconds.
    pub fn with_archive(self, archive: Arc<Archive>) -> Self {
        Self { view: self.view.with_archive(archive), ..self }
    }

    /// If `may_have_reused_ids`, an id can have several payments, so the first that is found does not
    /// excuse a segment that could not be searched.
    pub fn with_reused_ids(self, may_have_reused_ids: bool) -> Self {
        Self { may_have_reused_ids, ..self }
    }

    /// If `may_have_captures`, a payment that starts a block may follow the record of its capture, so
    /// it does not excuse a segment that could not be searched.
    pub fn with_captures(self, may_have_captures: bool) -> Self {
        Self { may_have_captures, ..self }
    }

    /// Looks up each id. Reads each page at most once, unless one is damaged.
    pub fn find_ids(&self) -> IdMatches {
        self.search(usize::MAX, None)
    }

    /// Like `find_ids`, but defers ids of a long batch rather than take long, as resends from all
    /// over the history would. In an index that is behind, short batches would only repeat reads.
    pub fn find_batch(&self) -> IdMatches {
        let short_length = self.get_short_batch_length();
        match self.ids.len() > short_length && !self.merged.is_behind() {
            true => self.search(PAGE_READS_PER_ID_MAX * short_length, None),
            false => self.find_ids(),
        }
    }

    fn search<'a>(
        &'a self,
        page_read_limit: usize,
        visit_block: Option<&'a mut dyn FnMut(&EncodedBlock)>,
    ) -> IdMatches {
        let Self { view, end, ids, locations, .. } = self;
        let (candidates, matches) = Default::default();
        let mut search = Search {
            view,
            page_read_count: 0,
            page_read_limit,
            end: *end,
            ids,
            role: self.role,
            candidates,
            omissions: vec![Default::default(); ids.len()],
            matches,
            visit_block,
        };
        search.search_located_blocks(locations.blocks.clone());
        let create_probe =
            |&index: &usize| Probe { key: IdKey::new(ids[index].0, ids[index].1), index };
        let mut probes: Vec<_> = locations.unknown.iter().map(create_probe).collect();
        let timed = probes.iter().filter(|probe| probe.key.has_time()).copied().collect();
        search.add_segments(0..*end, IndexKind::OrderedIds, timed);
        probes.extend(locations.unordered.iter().map(create_probe));
        self.merged.find_candidates(&probes, &mut search);

        for ((number, kind), groups) in std::mem::take(&mut search.candidates) {
            let mut probes = groups.concat();
            if search.page_read_count >= page_read_limit {
                search.defer_excess(&mut probes);
            }
            if !probes.is_empty()
                && let Err(error) = search.search_segment(number, kind, &mut probes)
            {
                search.record_failure(error, &probes);
            }
        }
        self.cache.record_lookups(ids.len(), search.page_read_count);

        let mut matches = search.matches;
        let IdMatches { events, failures, deferred } = &mut matches;
        keep_settling_events(events, self.role);
        let unsearched = failures.iter().flat_map(|(_, indexes)| indexes).chain(&*deferred);
        let unsearched: BTreeSet<usize> = unsearched.copied().collect();
        events.retain(|(index, event)| !event.record.is_rejection() || !unsearched.contains(index));
        let is_decided = |index: &usize| {
            let position = events.binary_search_by_key(index, |found| found.0);
            position.is_ok_and(|position| self.is_decisive(&events[position].1))
        };
        for indexes in failures.iter_mut().map(|(_, indexes)| indexes).chain([deferred]) {
            indexes.retain(|index| !is_decided(index));
        }
        matches
    }

    /// Tries the statement index for a single id. That takes a read per run, where the segments take
    /// two for each whose range holds the id, and two for its block.
    fn find_only_debit(&self) -> Option<Event> {
        let &[(from, id)] = &self.ids[..] else { return None };
        // The records of a hold are in no statement.
        let is_useful = self.role.has_decisive_debit()
            && !self.may_have_reused_ids
            && !self.may_have_captures
            && self.estimate_page_reads() > 0;
        let debit = is_useful.then(|| self.view.find_indexed_debit(from, id))?;
        debit.filter(|debit| self.is_decisive(debit))
    }

    /// Whether no unsearched segment can change the answer for the id of `event`. One may hold a
    /// restored debit of a rejected id, another leg of a split, another refund, or a capture.
    fn is_decisive(&self, event: &Event) -> bool {
        let (.., block_offset) = self.view.layout.locate_event(event.index);
        // The payment of a hold may be in any later segment.
        event.record.kind.debits_payer()
            && (block_offset > 0 || !self.may_have_captures)
            && !self.may_have_reused_ids
            && event.details.leg.is_none()
            && self.role.has_decisive_debit()
    }
}

impl IdLookup {
    pub fn with_archive(self, archive: Arc<Archive>) -> Self {
        Self { searcher: self.searcher.with_archive(archive), ..self }
    }

    /// See [`IdSearcher::with_reused_ids`].
    pub fn with_reused_ids(self, may_have_reused_ids: bool) -> Self {
        Self { searcher: self.searcher.with_reused_ids(may_have_reused_ids), ..self }
    }

    /// See [`IdSearcher::with_captures`].
    pub fn with_captures(self, may_have_captures: bool) -> Self {
        Self { searcher: self.searcher.with_captures(may_have_captures), ..self }
    }

    /// Returns the first payment of each id, or else its first rejection, as of the time of planning.
    pub fn run(self) -> Result<Vec<Option<Event>>, StorageError> {
        Ok(self.find_all()?.iter().map(|events| events.first().copied()).collect())
    }

    /// Returns the events of each id, as in [`IdMatches::events`].
    pub fn find_all(self) -> Result<Vec<Vec<Event>>, StorageError> {
        let (events, errors) = self.find_each();
        errors.into_iter().next().map_or_else(|| Ok(events.into_iter().flatten().collect()), Err)
    }

    /// Like `find_all`, but an error leaves only the ids that it concerns without their events.
    pub fn find_each(self) -> (Vec<Option<Vec<Event>>>, Vec<StorageError>) {
        let Self { searcher, in_memory } = self;
        if let Some(debit) = in_memory.is_empty().then(|| searcher.find_only_debit()).flatten() {
            return (vec![Some(vec![debit])], Vec::new());
        }
        let IdMatches { events: mut found, failures, .. } = searcher.find_ids();
        found.extend(search_blocks(in_memory, searcher.role, |index| searcher.ids[index]));
        keep_settling_events(&mut found, searcher.role);
        let mut events = vec![Vec::new(); searcher.ids.len()];
        for (index, event) in found {
            events[index].push(event);
        }
        let (mut events, mut errors) = (Vec::from_iter(events.into_iter().map(Some)), Vec::new());
        for (error, mut indexes) in failures {
            let is_decisive =
                |events: &Vec<_>| events.first().is_some_and(|it| searcher.is_decisive(it));
            indexes.retain(|&index| !events[index].as_ref().is_some_and(is_decisive));
            indexes.iter().for_each(|&index| events[index] = None);
            errors.extend((!indexes.is_empty()).then_some(error));
        }
        (events, errors)
    }

    /// Passes each event of the ids to `visit_event` once, in any order. Returns the ids whose
    /// events may be incomplete, and the errors.
    ///
    /// An id can have any number of refunds, so only those of one block are in memory at a time.
    pub fn visit_events(
        self,
        mut visit_event: impl FnMut(&Event),
    ) -> (BTreeSet<(AccountId, TransferId)>, Vec<StorageError>) {
        if self.searcher.role != IdRole::Refunded {
            let ids = self.searcher.ids.clone();
            let (found, errors) = self.find_each();
            let events_by_id = BTreeMap::from_iter(ids.into_iter().zip(found));
            events_by_id.values().flatten().flatten().for_each(visit_event);
            let unread = events_by_id.into_iter().filter(|(_, events)| events.is_none());
            return (unread.map(|(id, _)| id).collect(), errors);
        }
        let Self { searcher, in_memory } = self;
        // Several indexes can name one block, so its first visit is for all ids.
        let ids = SortedIds::from_iter(searcher.ids.iter().map(|&id| (0, id)));
        let (mut visited_blocks, mut events) = (BTreeSet::new(), Vec::new());
        let mut visit_block = |block: &EncodedBlock| {
            if visited_blocks.insert(block.get_first_index()) {
                block.find_id_events(searcher.role, &ids, &mut events);
                events.drain(..).for_each(|(_, event)| visit_event(&event));
            }
        };
        let blocks = BTreeMap::from_iter(in_memory.iter().map(|(_, it)| (it.first_index, it)));
        blocks.values().for_each(|block| visit_block(&block.parse()));
        let mut failures = searcher.search(usize::MAX, Some(&mut visit_block)).failures;
        failures.retain(|(_, indexes)| !indexes.is_empty());
        let indexes = failures.iter().flat_map(|(_, indexes)| indexes);
        let unread_ids = indexes.map(|&index| searcher.ids[index]).collect();
        (unread_ids, failures.into_iter().map(|(error, _)| error).collect())
    }
}

impl Search<'_> {
    pub fn add_candidates(&mut self, segment: u64, kind: IndexKind, probes: Rc<[Probe]>) {
        if segment < self.end {
            self.candidates.entry((segment, kind)).or_default().push(probes);
        }
    }

    /// Makes each probe a candidate of each of the segments `numbers` whose range holds it.
    pub fn add_segments(&mut self, numbers: Range<u64>, kind: IndexKind, mut probes: Vec<Probe>) {
        let numbers = numbers.start..numbers.end.min(self.end);
        if probes.is_empty() || numbers.is_empty() {
            return;
        }
        probes.sort_unstable_by_key(|probe| probe.key.unix_ms);
        self.add_sorted_probes(numbers, kind, &probes);
    }

    /// Halves `probes` after an error, so that it affects only those that cause it.
    fn add_sorted_probes(&mut self, numbers: Range<u64>, kind: IndexKind, probes: &[Probe]) {
        let has_probe =
            |range: IdRange| range.select_sorted(probes).iter().any(|part| !part.is_empty());
        match self.view.find_segments(numbers.clone(), kind, has_probe) {
            Ok(segments) => {
                for segment in segments {
                    for part in segment.get_index(kind).id_range.select_sorted(probes) {
                        self.add_candidates(segment.number, kind, part.into());
                    }
                }
            }
            // Only this error is cheap to repeat, and only different times can fare differently.
            Err(error)
                if error.is_archived()
                    && probes[0].key.unix_ms != probes[probes.len() - 1].key.unix_ms =>
            {
                let (older, newer) = probes.split_at(probes.len() / 2);
                self.add_sorted_probes(numbers.clone(), kind, older);
                self.add_sorted_probes(numbers, kind, newer);
            }
            Err(error) => self.record_failure(error, probes),
        }
    }

    /// Keeps as many `probes` as there are page reads left.
    pub fn defer_excess(&mut self, probes: &mut Vec<Probe>) {
        let count = self.page_read_limit.saturating_sub(self.page_read_count).min(probes.len());
        let indexes = self.record_omissions(Omission::Deferred, &probes.split_off(count));
        self.matches.deferred.extend(indexes);
    }

    pub fn record_failure(&mut self, error: StorageError, probes: &[Probe]) {
        let omission = if error.is_archived() { Omission::Archived } else { Omission::Failed };
        let indexes = self.record_omissions(omission, probes);
        self.matches.failures.push((error, indexes));
    }

    /// Returns the indexes of those `probes` that had no such `omission` before.
    fn record_omissions(&mut self, omission: Omission, probes: &[Probe]) -> Vec<usize> {
        let is_first = |&index: &usize| {
            !std::mem::replace(&mut self.omissions[index][omission as usize], true)
        };
        probes.iter().map(|probe| probe.index).filter(is_first).collect()
    }

    /// Reads the `blocks` that the memory index has named, and no index page.
    fn search_located_blocks(&mut self, mut blocks: Vec<(usize, u64)>) {
        let view = self.view;
        blocks.sort_by_key(|&(_, event)| event);
        let mut remaining = &blocks[..];
        while let Some(&(_, first_event)) = remaining.first()
            && self.page_read_count < self.page_read_limit
        {
            let (number, ..) = view.layout.locate_event(first_event);
            let segment_end = view.layout.get_first_index(number + 1, 0);
            let (own, later) =
                remaining.split_at(remaining.partition_point(|it| it.1 < segment_end));
            remaining = later;
            let mut listed = Vec::with_capacity(own.len());
            for group in own.chunk_by(|left, right| left.1 == right.1) {
                let (_, block, _) = view.layout.locate_event(group[0].1);
                listed.extend(group.iter().map(|&(index, _)| (block, index)));
            }
            let result = view.get_segment(number).and_then(|segment| {
                view.open_segment(&segment)
                    .map(|reader| self.search_intact_blocks(&reader, &listed))
            });
            self.record_block_failure(result, &listed);
        }
        self.matches.deferred.extend(remaining.iter().map(|&(index, _)| index));
    }

    /// Halves `listed` after damage, so that it affects only the ids that need the damaged block.
    fn search_intact_blocks(&mut self, reader: &SegmentReader, listed: &[(usize, usize)]) {
        match self.read_blocks(reader, listed) {
            Err(error) if error.is_damage() && listed[0].0 != listed[listed.len() - 1].0 => {
                let (lower, upper) = listed.split_at(listed.len() / 2);
                self.search_intact_blocks(reader, lower);
                self.search_intact_blocks(reader, upper);
            }
            result => self.record_block_failure(result, listed),
        }
    }

    fn record_block_failure(
        &mut self,
        result: Result<(), StorageError>,
        listed: &[(usize, usize)],
    ) {
        if let Err(error) = result {
            self.matches.failures.push((error, listed.iter().map(|&(_, index)| index).collect()));
        }
    }

    fn search_segment(
        &mut self,
        number: u64,
        kind: IndexKind,
        probes: &mut [Probe],
    ) -> Result<(), StorageError> {
        let segment = self.view.get_segment(number)?;
        let reader = self.view.open_segment(&segment)?;
        probes.sort_unstable_by_key(|probe| probe.key.hash);
        self.search_intact_pages(&reader, kind, probes);
        Ok(())
    }

    /// Halves `probes` after damage, so that it affects only those that need the damaged page.
    fn search_intact_pages(&mut self, reader: &SegmentReader, kind: IndexKind, probes: &[Probe]) {
        let get_hash = |probe: &Probe| kind.truncate_hash(probe.key.hash);
        match self.search_pages(reader, kind, probes) {
            Err(error)
                if error.is_damage()
                    && get_hash(&probes[0]) != get_hash(&probes[probes.len() - 1]) =>
            {
                let middle = get_hash(&probes[0]).midpoint(get_hash(&probes[probes.len() - 1]));
                let (lower, upper) =
                    probes.split_at(probes.partition_point(|probe| get_hash(probe) <= middle));
                self.search_intact_pages(reader, kind, lower);
                self.search_intact_pages(reader, kind, upper);
            }
            Err(error) => self.record_failure(error, probes),
            Ok(()) => {}
        }
    }

    fn search_pages(
        &mut self,
        reader: &SegmentReader,
        kind: IndexKind,
        probes: &[Probe],
    ) -> Result<(), StorageError> {
        let blocks = reader.find_blocks(kind, probes)?;
        self.page_read_count += probes.len().min(reader.info.get_index(kind).get_page_count());
        if blocks.is_empty() {
            return Ok(());
        }
        self.page_read_count += blocks.len();
        // Pairing each probe with its blocks would be quadratic for ids with one hash.
        let ids = probes.iter().map(|probe| (probe.index, self.ids[probe.index])).collect();
        let blocks = Vec::from_iter(blocks.into_iter().map(|block| (reader, block)));
        visit_blocks(&blocks, |block| self.search_block(block, &ids))
    }

    fn search_block(&mut self, block: &EncodedBlock, ids: &SortedIds) {
        match &mut self.visit_block {
            Some(visit_block) => visit_block(block),
            None => block.find_id_events(self.role, ids, &mut self.matches.events),
        }
    }

    /// `listed` has sorted pairs of a block and the index of an id that it may hold.
    fn read_blocks(
        &mut self,
        reader: &SegmentReader,
        listed: &[(usize, usize)],
    ) -> Result<(), StorageError> {
        let mut groups = listed.chunk_by(|left, right| left.0 == right.0);
        let blocks: Vec<_> = groups.clone().map(|group| (reader, group[0].0)).collect();
        self.page_read_count += blocks.len();
        visit_blocks(&blocks, |block| {
            let group = groups.next().expect("each block has a group");
            let ids = group.iter().map(|&(_, index)| (index, self.ids[index]));
            self.search_block(block, &SortedIds::from_iter(ids));
        })
    }
}

/// Returns what the `candidates` of each id hold for it, as in [`IdMatches::events`].
pub fn search_blocks(
    mut candidates: Vec<(usize, SealedBlock)>,
    role: IdRole,
    get_id: impl Fn(usize) -> (AccountId, TransferId),
) -> Vec<(usize, Event)> {
    let mut events = Vec::new();
    candidates.sort_by_key(|(_, block)| block.first_index);
    let groups = candidates.chunk_by(|left, right| left.1.first_index == right.1.first_index);
    let mut upcoming = groups.clone().map(|group| &group[0].1);
    upcoming.next().inspect(|block| block.prefetch());
    for group in groups {
        upcoming.next().inspect(|block| block.prefetch());
        let ids = group.iter().map(|&(index, _)| (index, get_id(index)));
        group[0].1.parse().find_id_events(role, &SortedIds::from_iter(ids), &mut events);
    }
    keep_settling_events(&mut events, role);
    events
}

/// Keeps each payment of each id, oldest first, or else its first rejection. In [`IdRole::Used`], a
/// record under another first payer hides no rejection, which still answers its own request.
fn keep_settling_events(events: &mut Vec<(usize, Event)>, role: IdRole) {
    let get_scope = |(index, event): &(usize, Event)| {
        (*index, (role == IdRole::Used).then(|| event.details.get_id_owner(event.record.from)))
    };
    let get_rank = |(_, event): &(usize, Event)| (event.record.is_rejection(), event.index);
    events.sort_unstable_by_key(|it| (get_scope(it), get_rank(it)));
    events.dedup_by(|it, kept| {
        get_scope(it) == get_scope(kept)
            && (it.1.record.is_rejection() || it.1.index == kept.1.index)
    });
    events.sort_unstable_by_key(|it| (it.0, get_rank(it)));
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{Details, Record, RecordKind, RejectReason, Stamp};

    use super::*;

    #[test]
    fn only_a_payment_under_the_same_first_payer_hides_a_rejection() {
        let rejection = RecordKind::Rejected(RejectReason::InsufficientFunds);
        for (first_payer, expected) in [(None, &[2][..]), (Some(7), &[2, 0])] {
            let uses = [(rejection, None), (rejection, None), (RecordKind::Local, first_payer)];
            let mut events = Vec::from_iter((0..).zip(uses).map(|(index, (kind, first_payer))| {
                let (record, details) =
                    (Record::new(kind, 3, 9), Details { first_payer, ..Details::NONE });
                (0, Event { index, stamp: Stamp::default(), record, details })
            }));
            keep_settling_events(&mut events, IdRole::Used);
            assert_eq!(Vec::from_iter(events.iter().map(|(_, event)| event.index)), expected);
        }
    }
}
