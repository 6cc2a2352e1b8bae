//! Looks up a batch of ids in segments and blocks.

use bursa_protocol::{AccountId, Event};

use super::HistoryView;
use super::block::Block;
use super::key::{IdKey, Probe};
use super::segment::{IndexKind, visit_blocks};
use super::selector::Selector;
use crate::StorageError;

/// One id index of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentIndex {
    pub segment: usize,
    pub kind: IndexKind,
}

/// The events that settled a batch of ids, each with the id's index in the batch.
#[derive(Default)]
pub struct Matches(Vec<(usize, Event)>);

impl Matches {
    pub fn add(&mut self, index: usize, event: Option<Event>) {
        self.0.extend(event.map(|event| (index, event)));
    }

    /// Adds the matches in `index` for `probes`, which are sorted by hash. Reads each page and
    /// each block at most once.
    pub fn search_segment(
        &mut self,
        view: &HistoryView,
        index: SegmentIndex,
        probes: &[Probe],
        get_selector: impl Fn(usize) -> Selector,
    ) -> Result<(), StorageError> {
        let reader = view.open_segment(&view.segments[index.segment])?;
        let mut candidates = reader.find_blocks(index.kind, probes)?;
        candidates.sort_unstable();
        let mut groups = candidates.chunk_by(|left, right| left.0 == right.0);
        let blocks: Vec<_> = groups.clone().map(|group| (&reader, group[0].0)).collect();
        visit_blocks(&blocks, |block| {
            for &(_, index) in groups.next().expect("each block has a group") {
                self.add(index, block.find_events(0, get_selector(index)).next());
            }
        })
    }

    /// Adds the matches in `block` for `probes`, which are sorted by hash and all from `payer`.
    pub fn search_block(
        &mut self,
        block: &Block,
        payer: AccountId,
        probes: &[Probe],
        get_selector: impl Fn(usize) -> Selector,
    ) {
        for (offset, record) in
            block.records.iter().enumerate().filter(|(_, record)| record.from == payer)
        {
            let hash = IdKey::new(payer, record.id).hash;
            let rest = &probes[probes.partition_point(|probe| probe.key.hash < hash)..];
            for probe in rest.iter().take_while(|probe| probe.key.hash == hash) {
                let is_match = get_selector(probe.index).is_match(record);
                self.add(probe.index, is_match.then(|| block.get_event(offset)));
            }
        }
    }

    /// Returns the first event for each id that has one, in batch order.
    pub fn finish(mut self) -> Vec<(usize, Event)> {
        self.0.sort_unstable_by_key(|(index, event)| (*index, event.index));
        self.0.dedup_by_key(|(index, _)| *index);
        self.0
    }
}
