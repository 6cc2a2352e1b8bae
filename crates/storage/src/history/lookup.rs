//! The part of an id lookup that reads events, after the id index has said where to look.

use std::collections::BTreeMap;

use bursa_protocol::{AccountId, Event, TransferId};

use super::HistoryView;
use super::block::{EncodedBlock, SealedBlock};
use super::key::Probe;
use super::segment::{IndexKind, visit_blocks};
use super::selector::Selector;
use crate::StorageError;

/// A planned lookup of one payer's ids, which can run on any thread.
pub struct IdLookup {
    pub(super) view: HistoryView,
    pub(super) from: AccountId,
    pub(super) ids: Vec<TransferId>,
    pub(super) candidates: Result<Candidates, StorageError>,
}

/// Where the ids of a batch may be.
#[derive(Default)]
pub struct Candidates {
    /// An id's index in the batch, and a block that may hold it.
    pub in_memory: Vec<(usize, SealedBlock)>,
    pub written: WrittenCandidates,
}

/// The probes to look up on disk in each index.
pub type WrittenCandidates = BTreeMap<SegmentIndex, Vec<Probe>>;

/// One id index of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentIndex {
    pub segment: usize,
    pub kind: IndexKind,
}

impl IdLookup {
    /// Returns the event that settled each id, as of the time of planning.
    pub fn run(self) -> Result<Vec<Option<Event>>, StorageError> {
        let Self { view, from, ids, candidates } = self;
        let mut events = vec![None; ids.len()];
        for (index, event) in candidates?.find_events(&view, |index| (from, ids[index]))? {
            events[index] = Some(event);
        }
        Ok(events)
    }
}

impl Candidates {
    /// Returns the index in the batch and the first event of each settled id, in batch order.
    /// Reads each page and each block at most once per index.
    pub fn find_events(
        mut self,
        view: &HistoryView,
        get_id: impl Fn(usize) -> (AccountId, TransferId),
    ) -> Result<Vec<(usize, Event)>, StorageError> {
        let get_selector = |index| {
            let (from, id) = get_id(index);
            Selector::Transfer { from, id }
        };
        let mut matches = Vec::new();
        let mut search_block = |block: &EncodedBlock, index| {
            let events = block.find_events(0, get_selector(index));
            matches.extend(events.take(1).map(|event| (index, event)));
        };
        self.in_memory.sort_unstable_by_key(|(_, block)| block.first_index);
        for group in
            self.in_memory.chunk_by(|left, right| left.1.first_index == right.1.first_index)
        {
            let block = group[0].1.parse();
            group.iter().for_each(|&(index, _)| search_block(&block, index));
        }
        for (SegmentIndex { segment, kind }, mut probes) in self.written {
            probes.sort_unstable_by_key(|probe| probe.key.hash);
            let reader = view.open_segment(&view.segments[segment])?;
            let mut listed = reader.find_blocks(kind, &probes)?;
            listed.sort_unstable();
            let mut groups = listed.chunk_by(|left, right| left.0 == right.0);
            let blocks: Vec<_> = groups.clone().map(|group| (&reader, group[0].0)).collect();
            visit_blocks(&blocks, |block| {
                let group = groups.next().expect("each block has a group");
                group.iter().for_each(|&(_, index)| search_block(block, index));
            })?;
        }
        matches.sort_unstable_by_key(|(index, event)| (*index, event.index));
        matches.dedup_by_key(|(index, _)| *index);
        Ok(matches)
    }
}
