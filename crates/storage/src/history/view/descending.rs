//! Finds an account's newest events. The search runs backward and stops at the limit.

use std::ops::Range;

use bursa_protocol::{AccountId, Event};

use super::{
    HistoryView, Limit, WINDOW_LENGTH_MIN, WindowedQuery, find_account_blocks, get_window_lengths,
};
use crate::StorageError;
use crate::history::SegmentInfo;
use crate::history::segment::visit_blocks;
use crate::history::selector::Selector;

/// Collects the last `limit` events of `account` among `indexes`.
struct DescendingQuery<'a> {
    view: &'a HistoryView,
    account: AccountId,
    indexes: Range<u64>,
    limit: Limit,
    /// Newest first.
    events: Vec<Event>,
}

impl HistoryView {
    /// Like [`Self::get_account_events`], but returns the last `limit` events among `indexes`.
    /// They are oldest first too.
    pub fn get_last_account_events(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Event>, StorageError> {
        Ok(self.search_account_backward(account, indexes, Limit::new(limit, usize::MAX))?.0)
    }

    /// Like [`Self::get_account_page`], but returns the last events among `indexes`.
    pub fn get_last_account_page(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<Event>, bool), StorageError> {
        let limit = Limit::new(limit, self.get_page_block_count());
        self.search_account_backward(account, indexes, limit)
    }

    fn search_account_backward(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: Limit,
    ) -> Result<(Vec<Event>, bool), StorageError> {
        let numbers = self.locate_segments(&indexes);
        let mut query = DescendingQuery { view: self, account, indexes, limit, events: Vec::new() };
        query.search_memory();

        let resident =
            self.get_resident_segments().filter(|segment| numbers.contains(&segment.number));
        let (archived, local): (Vec<_>, Vec<_>) =
            resident.partition(|segment| segment.number < self.segments.get_first_local());
        // No window has both kinds, so a page of local events does not depend on the archive.
        query.search_segments(&local)?;
        query.search_segments(&archived)?;

        let folded = numbers.start..numbers.end.min(self.segments.get_first_resident());
        let mut search = self.search_tree(folded, Some(account), |_| true).reverse_order();
        while !query.is_complete()
            && let Some(batch) = search.read_batch()?
        {
            query.search_segments(&Vec::from_iter(batch.iter().rev()))?;
        }
        query.events.reverse();
        let is_complete = query.is_complete();
        Ok((query.events, is_complete))
    }
}

impl WindowedQuery for DescendingQuery<'_> {
    const IS_DESCENDING: bool = true;

    fn get_progress(&mut self) -> (&mut Vec<Event>, &mut Limit) {
        (&mut self.events, &mut self.limit)
    }

    fn is_complete(&self) -> bool {
        self.limit.is_reached(&self.events)
    }
}

impl DescendingQuery<'_> {
    fn get_selector(&self) -> Selector {
        Selector::Account { account: self.account, shard: self.view.shard }
    }

    /// `events` are oldest first, and precede those that were added before.
    fn add_events(&mut self, events: Vec<Event>) {
        let earlier = events.into_iter().rev().filter(|event| self.indexes.contains(&event.index));
        self.events.extend(earlier.take(self.limit.event_count - self.events.len()));
    }

    fn search_memory(&mut self) {
        for block in self.view.get_unwritten_blocks().rev() {
            if !self.is_complete() && block.is_among(&self.indexes) {
                self.add_events(block.parse().find_events(0, self.get_selector()).collect());
            }
        }
    }

    /// `segments` are oldest first.
    fn search_segments(&mut self, segments: &[&SegmentInfo]) -> Result<(), StorageError> {
        for segments in split_windows_from_end(segments) {
            if self.is_complete() {
                break;
            }
            self.read_window(segments, &Self::search_window)?;
        }
        Ok(())
    }

    fn search_window(&mut self, segments: &[&SegmentInfo]) -> Result<(), StorageError> {
        let (view, selector) = (self.view, self.get_selector());
        let readers = view.open_segments(segments)?;
        let mut blocks = find_account_blocks(&readers, self.account)?;
        blocks.retain(|(reader, block)| view.is_block_among(reader, *block, &self.indexes));
        for blocks in split_windows_from_end(&blocks) {
            if self.is_complete() {
                break;
            }
            self.read_window(blocks, &|query, blocks| {
                let mut events = Vec::new();
                visit_blocks(blocks, |block| events.extend(block.find_events(0, selector)))?;
                query.limit.charge_blocks(blocks.len());
                query.add_events(events);
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// Splits `items` into growing windows, from the last item backward.
fn split_windows_from_end<T>(mut items: &[T]) -> impl Iterator<Item = &[T]> {
    get_window_lengths(WINDOW_LENGTH_MIN).map_while(move |length| {
        items.split_off(items.len().saturating_sub(length)..).filter(|window| !window.is_empty())
    })
}
