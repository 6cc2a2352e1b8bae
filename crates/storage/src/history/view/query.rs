//! Collects events from blocks, oldest first or newest first, up to a limit.

use std::ops::Range;

use bursa_protocol::{Event, StatementOrder};

use super::HistoryView;
use crate::StorageError;
use crate::history::block::SealedBlock;
use crate::history::segment::{SegmentReader, visit_blocks};
use crate::history::selector::Selector;

/// The most segments that a query has open, and the most blocks that it reads at once.
pub const WINDOW_LENGTH_MAX: usize = 64;
pub const WINDOW_LENGTH_MIN: usize = 4;

/// A page that ends early must advance a reader that repeats its last line.
const SHORT_PAGE_LENGTH_MIN: usize = 100;

/// Holds a short page without a reallocation.
const FIRST_CAPACITY_MAX: usize = 32;

/// Its sources must be given in its order.
pub struct Query<'a> {
    pub view: &'a HistoryView,
    pub indexes: Range<u64>,
    selector: Selector,
    order: StatementOrder,
    limit: Limit,
    /// In `order`.
    events: Vec<Event>,
}

/// When a query ends.
#[derive(Clone, Copy)]
pub struct Limit {
    pub event_count: usize,
    pub remaining_block_count: usize,
}

impl Limit {
    pub fn from_event_count(event_count: usize) -> Self {
        Self { event_count, remaining_block_count: usize::MAX }
    }
}

impl<'a> Query<'a> {
    pub fn new(
        view: &'a HistoryView,
        selector: Selector,
        indexes: Range<u64>,
        order: StatementOrder,
        limit: Limit,
    ) -> Self {
        // A table that views share can have later events than this one.
        let indexes = indexes.start..indexes.end.min(view.event_count);
        let events = Vec::with_capacity(limit.event_count.min(FIRST_CAPACITY_MAX));
        Self { view, indexes, selector, order, limit, events }
    }

    /// Returns the events, oldest first, and whether the query has reached its limit.
    pub fn finish(mut self) -> (Vec<Event>, bool) {
        let is_complete = self.is_complete();
        if self.is_descending() {
            self.events.reverse();
        }
        (self.events, is_complete)
    }

    pub fn is_descending(&self) -> bool {
        self.order == StatementOrder::NewestFirst
    }

    pub fn is_complete(&self) -> bool {
        self.get_remaining_count() == 0
            || self.limit.remaining_block_count == 0 && self.events.len() >= SHORT_PAGE_LENGTH_MIN
    }

    pub fn get_remaining_count(&self) -> usize {
        self.limit.event_count - self.events.len()
    }

    /// Yields `items`, which are oldest first, in the query's order.
    pub fn order_items<I: DoubleEndedIterator>(
        &self,
        mut items: I,
    ) -> impl Iterator<Item = I::Item> + use<I> {
        let is_descending = self.is_descending();
        std::iter::from_fn(move || if is_descending { items.next_back() } else { items.next() })
    }

    /// `events` are oldest first. It takes from them only as many as it needs.
    pub fn add_events(&mut self, events: impl DoubleEndedIterator<Item = Event>) {
        // A query that has ended early has skipped the events before these.
        let remaining_count = if self.is_complete() { 0 } else { self.get_remaining_count() };
        let events = self.order_items(events).filter(|event| self.indexes.contains(&event.index));
        self.events.extend(events.take(remaining_count));
    }

    pub fn search_open_block(&mut self) {
        if !self.is_complete() {
            let block = &self.view.open_block;
            self.add_events(block.find_events(self.indexes.clone(), self.selector));
        }
    }

    /// `blocks` are consecutive and oldest first.
    pub fn search_sealed_blocks(&mut self, blocks: &[SealedBlock]) {
        let Range { start, end } = self.indexes;
        let blocks = &blocks[..blocks.partition_point(|block| block.first_index < end)];
        let first = blocks.partition_point(|it| it.first_index + it.length as u64 <= start);
        for block in self.order_items(blocks[first..].iter()) {
            if self.is_complete() {
                break;
            }
            self.add_events(block.parse().find_events(self.indexes.clone(), self.selector));
        }
    }

    /// `blocks` are in the query's order.
    pub fn search_stored_blocks(
        &mut self,
        blocks: &[(&SegmentReader, usize)],
        first_window_length: usize,
    ) -> Result<(), StorageError> {
        self.read_windows(blocks, first_window_length, &|query, blocks| {
            visit_blocks(blocks, |block| {
                query.add_events(block.find_events(query.indexes.clone(), query.selector))
            })?;
            let remaining_block_count = &mut query.limit.remaining_block_count;
            *remaining_block_count = remaining_block_count.saturating_sub(blocks.len());
            Ok(())
        })
    }

    /// Runs `read` on `items`, which are in the query's order. The reads of a window overlap in
    /// time. Windows grow, so that a query that completes early wastes few of them.
    pub fn read_windows<T>(
        &mut self,
        mut items: &[T],
        mut window_length: usize,
        read: &impl Fn(&mut Self, &[T]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        while !items.is_empty() && !self.is_complete() {
            let window;
            (window, items) = items.split_at(window_length.min(items.len()));
            self.read_window(window, read)?;
            window_length = WINDOW_LENGTH_MAX.min(4 * window_length);
        }
        Ok(())
    }

    /// After damage, repeats `read` on each half of `window`, so that the query fails only if it
    /// needs the damaged item.
    fn read_window<T>(
        &mut self,
        window: &[T],
        read: &impl Fn(&mut Self, &[T]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (event_count, limit) = (self.events.len(), self.limit);
        match read(self, window) {
            Err(error) if window.len() > 1 && (error.is_damage() || error.is_object_damage()) => {}
            result => return result,
        }
        self.events.truncate(event_count);
        self.limit = limit;
        let (first, second) = window.split_at(window.len() / 2);
        for half in [first, second] {
            if !self.is_complete() {
                self.read_window(half, read)?;
            }
        }
        Ok(())
    }
}
