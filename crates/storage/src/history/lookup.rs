//! Looks ids up in the written segments. It reads the disk, so it belongs in a job.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::{AccountId, Event, TransferId};

use super::block::{EncodedBlock, SealedBlock};
use super::ids::{MergedView, WrittenTables};
use super::key::{IdRange, Probe};
use super::segment::{IndexKind, SegmentReader, visit_blocks};
use super::{HistoryCache, HistoryView};
use crate::{Archive, StorageError};

/// A long batch defers its remaining ids after this many page reads for each id of a short one.
const PAGE_READS_PER_ID_MAX: usize = 8;

/// The written segments of a history at one moment, with their id indexes. Usable on any thread.
#[derive(Clone)]
pub struct IdSearcher {
    pub(super) view: HistoryView,
    pub(super) ordered_range: IdRange,
    pub(super) tables: WrittenTables,
    pub(super) merged: MergedView,
    pub(super) cache: Arc<HistoryCache>,
    pub(super) may_have_reused_ids: bool,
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

/// A planned lookup of one payer's ids in a whole history.
#[derive(Clone)]
pub struct IdLookup {
    pub(super) searcher: IdSearcher,
    pub(super) ids: Vec<(AccountId, TransferId)>,
    /// An id's index, and an unwritten block that may hold it.
    pub(super) unwritten: Vec<(usize, SealedBlock)>,
}

/// A search in progress.
pub struct Search<'a> {
    pub view: &'a HistoryView,
    pub page_read_count: usize,
    page_read_limit: usize,
    ids: &'a [(AccountId, TransferId)],
    /// The probes to look up in each index of each segment.
    candidates: BTreeMap<(u64, IndexKind), Vec<Probe>>,
    matches: IdMatches,
}

impl IdSearcher {
    /// Returns the first event that is not searched.
    pub fn get_end_event(&self) -> u64 {
        self.view.layout.get_first_index(self.view.get_segment_count(), 0)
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

    /// Returns a searcher that reads through to `archive`, and so can block for seconds.
    pub fn with_archive(self, archive: Arc<Archive>) -> Self {
        Self { view: self.view.with_archive(archive), ..self }
    }

    /// If `may_have_reused_ids`, an id can have several payments, so the first that is found does not
    /// excuse a segment that could not be searched.
    pub fn with_reused_ids(self, may_have_reused_ids: bool) -> Self {
        Self { may_have_reused_ids, ..self }
    }

    /// Looks up each pair `(from, id)`. Reads each page at most once, unless one is damaged.
    pub fn find_ids(&self, ids: &[(AccountId, TransferId)]) -> IdMatches {
        self.search(ids, usize::MAX)
    }

    /// Like `find_ids`, but defers ids of a long batch rather than take long, as resends from all
    /// over the history would. In an index that is behind, short batches would only repeat reads.
    pub fn find_batch(&self, ids: &[(AccountId, TransferId)]) -> IdMatches {
        let short_length = self.get_short_batch_length();
        match ids.len() > short_length && !self.merged.is_behind() {
            true => self.search(ids, PAGE_READS_PER_ID_MAX * short_length),
            false => self.find_ids(ids),
        }
    }

    fn search(&self, ids: &[(AccountId, TransferId)], page_read_limit: usize) -> IdMatches {
        let view = &self.view;
        let (candidates, matches) = Default::default();
        let mut search =
            Search { view, page_read_count: 0, page_read_limit, ids, candidates, matches };
        let probes = Probe::create_batch(ids.iter().copied());
        let ordered = self.ordered_range.select(&probes).into_owned();
        search.add_segments(0..view.get_segment_count(), IndexKind::OrderedIds, ordered);
        self.merged.find_candidates(&probes, &mut search);

        let mut in_memory = Vec::new();
        for ((number, kind), mut probes) in std::mem::take(&mut search.candidates) {
            if let Some((table, blocks)) = self.tables.get_table(number) {
                let mut listed = Vec::new();
                table.find(&probes, |probe, block| match blocks {
                    Some(blocks) => in_memory.push((probe.index, blocks[block].clone())),
                    None => listed.push(*probe),
                });
                probes = listed;
            }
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
        events.extend(search_blocks(in_memory, |index| ids[index]));
        keep_settling_events(events);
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

    /// Whether no unsearched segment can change the answer for the id of `event`. One may hold a
    /// restored debit of a rejected id.
    fn is_decisive(&self, event: &Event) -> bool {
        !event.record.is_rejection() && !self.may_have_reused_ids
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

    /// Returns the first payment of each id, or else its first rejection, as of the time of planning.
    pub fn run(self) -> Result<Vec<Option<Event>>, StorageError> {
        let Self { searcher, ids, unwritten } = self;
        let IdMatches { events: mut found, failures, .. } = searcher.find_ids(&ids);
        found.extend(search_blocks(unwritten, |index| ids[index]));
        keep_settling_events(&mut found);
        let mut events = vec![None; ids.len()];
        for (index, event) in found {
            events[index].get_or_insert(event);
        }
        let is_undecided =
            |&index: &usize| !events[index].is_some_and(|event| searcher.is_decisive(&event));
        let failure = failures.into_iter().find(|(_, indexes)| indexes.iter().any(is_undecided));
        failure.map_or(Ok(events), |(error, _)| Err(error))
    }
}

impl Search<'_> {
    pub fn add_candidates(&mut self, segment: u64, kind: IndexKind, probes: &[Probe]) {
        self.candidates.entry((segment, kind)).or_default().extend(probes);
    }

    /// Makes each probe a candidate of each of the segments `numbers` whose range holds it.
    pub fn add_segments(&mut self, numbers: Range<u64>, kind: IndexKind, mut probes: Vec<Probe>) {
        if probes.is_empty() {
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
                        self.add_candidates(segment.number, kind, part);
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
        self.matches.deferred.extend(probes.drain(count..).map(|probe| probe.index));
    }

    pub fn record_failure(&mut self, error: StorageError, probes: &[Probe]) {
        self.matches.failures.push((error, probes.iter().map(|probe| probe.index).collect()));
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
        match self.search_pages(reader, kind, probes) {
            Err(error) if error.is_damage() && probes.len() > 1 => {
                let (lower, upper) = probes.split_at(probes.len() / 2);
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
        let mut listed = reader.find_blocks(kind, probes)?;
        listed.sort_unstable();
        let mut groups = listed.chunk_by(|left, right| left.0 == right.0);
        let blocks: Vec<_> = groups.clone().map(|group| (reader, group[0].0)).collect();
        let index_page_count = reader.info.get_index(kind).get_page_count();
        self.page_read_count += probes.len().min(index_page_count) + blocks.len();
        visit_blocks(&blocks, |block| {
            let group = groups.next().expect("each block has a group");
            let find = |&(_, index): &(usize, usize)| find_events(block, index, self.ids[index]);
            self.matches.events.extend(group.iter().flat_map(find));
        })
    }
}

/// Returns what the `candidates` of each id hold for it, as in [`IdMatches::events`].
pub fn search_blocks(
    mut candidates: Vec<(usize, SealedBlock)>,
    get_id: impl Fn(usize) -> (AccountId, TransferId),
) -> Vec<(usize, Event)> {
    let mut events = Vec::new();
    candidates.sort_unstable_by_key(|(_, block)| block.first_index);
    let groups = candidates.chunk_by(|left, right| left.1.first_index == right.1.first_index);
    let mut upcoming = groups.clone().map(|group| &group[0].1);
    upcoming.next().inspect(|block| block.prefetch());
    for group in groups {
        upcoming.next().inspect(|block| block.prefetch());
        let block = group[0].1.parse();
        events
            .extend(group.iter().flat_map(|&(index, _)| find_events(&block, index, get_id(index))));
    }
    keep_settling_events(&mut events);
    events
}

fn find_events(
    block: &EncodedBlock,
    index: usize,
    (from, id): (AccountId, TransferId),
) -> impl Iterator<Item = (usize, Event)> {
    block.find_settling_events(from, id).map(move |event| (index, event))
}

/// Keeps each payment of each id, oldest first, or else its first rejection.
fn keep_settling_events(events: &mut Vec<(usize, Event)>) {
    events
        .sort_unstable_by_key(|(index, event)| (*index, event.record.is_rejection(), event.index));
    events.dedup_by(|(index, event), (kept_index, kept)| {
        index == kept_index && (event.record.is_rejection() || event.index == kept.index)
    });
}
