//! The ids that a replica has settled lately, mapped to their blocks. Followers keep it too.
//!
//! Each id is in one table. An id whose time is in the window is in that time's partition, for as
//! long as the window holds it. Any other is in an overflow table, while its block is in memory.
//! Clocks decide only which table that is, and never whether an id is found.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{AccountId, RecordBatch, TransferId};

use super::partitions::{Partitions, get_partition, get_partition_end};
use super::table::{IdTable, LookupBatch};
use super::unpartitioned::UnpartitionedIds;
use crate::history::block::SealedBlock;
use crate::history::cache::IndexShare;
use crate::history::key::{FAR_FUTURE_MS, IdKey, IdRange, ORDERED_SKEW_MS_MAX, Probe};
use crate::history::key_columns::KeyColumns;
use crate::history::memory_key::MemoryKeyHasher;
use crate::history::segment::IndexKind;
use crate::history::selector::IdRole;
use crate::history::{HistoryCache, HistoryView};

/// Ids that are 10 minutes late are in the window, also if they come from a slow clock.
const RETENTION: Duration = Duration::from_secs(630);

/// However small the cache, the window reaches this far back from the newest event.
const WINDOW_MS_MIN: u64 = 1_000;

pub struct MemoryIndex {
    /// The window starts here, at the start of a partition. It only advances.
    first_ms: u64,
    partitions: Partitions,
    overflow: Vec<OverflowTable>,
    unpartitioned: UnpartitionedIds,
    /// When the partitions before each time expire.
    expiries: VecDeque<(Duration, u64)>,
    stamp_ms: u64,
    share: IndexShare,
    hasher: MemoryKeyHasher,
    columns: KeyColumns,
    keys: Vec<IdKey>,
}

/// Its blocks are in one segment.
struct OverflowTable {
    table: IdTable,
    segment_events: Range<u64>,
    /// Its ids whose time was ahead of the window.
    early_range: IdRange,
}

impl MemoryIndex {
    /// Reads nothing from disk, so the window starts after the ordered ids of the written segments.
    pub fn new(view: &HistoryView, cache: &Arc<HistoryCache>) -> Self {
        let [ordered, unordered] = IndexKind::IDS.map(|kind| view.get_id_range(kind));
        let mut index = Self {
            first_ms: ordered.get_last_ms().map_or(0, get_partition_end),
            partitions: Partitions::default(),
            overflow: Vec::new(),
            unpartitioned: UnpartitionedIds::new(unordered, view.get_segment_count()),
            expiries: VecDeque::new(),
            stamp_ms: 0,
            share: IndexShare::new(cache.clone()),
            hasher: cache.key_hasher.clone(),
            columns: KeyColumns::default(),
            keys: Vec::new(),
        };
        let mut records = RecordBatch::default();
        for block in view.get_unwritten_blocks() {
            let parsed = block.parse();
            parsed.decode_keys(&mut records);
            for (stamp, offsets) in parsed.get_runs() {
                index.add_run(view, stamp.unix_ms, &records, offsets, block.first_index);
            }
        }
        index
    }

    /// Indexes `records`, which are about to be appended to `view`.
    pub fn add_records(&mut self, view: &HistoryView, stamp_ms: u64, records: &RecordBatch) {
        let parts = view.layout.split_by_block(view.event_count, records.get_length());
        for (segment, block, offsets) in parts {
            self.add_run(
                view,
                stamp_ms,
                records,
                offsets,
                view.layout.get_first_index(segment, block),
            );
        }
    }

    /// Returns a probe for this index. Those of the stored indexes have another hash.
    #[inline]
    pub fn create_probe(
        &self,
        role: IdRole,
        index: usize,
        (from, id): (AccountId, TransferId),
    ) -> Probe {
        Probe { key: self.hasher.create_key(role, from, id), index }
    }

    #[inline]
    pub fn is_in_window(&self, unix_ms: u64) -> bool {
        (self.first_ms..FAR_FUTURE_MS).contains(&unix_ms)
    }

    /// Whether the window holds all of `range`, and its partitions list no block before `event`.
    pub fn is_range_after(&self, range: IdRange, event: u64) -> bool {
        range.get_times().is_some_and(|times| {
            self.is_in_window(*times.start())
                && self.is_in_window(*times.end())
                && !self.partitions.has_block_before(times, event)
        })
    }

    /// Returns the end of the segments that may have an id of `range` which is in the window, and
    /// which [`Self::find_blocks_before`] misses. Such an id is unordered.
    pub fn find_unpartitioned_end(&self, range: IdRange) -> Option<u64> {
        self.unpartitioned.find_end(range)
    }

    /// Returns each probe's index with each block before `event` that its partition lists for it.
    pub fn find_blocks_before(&self, probes: &[Probe], event: u64) -> Vec<(usize, u64)> {
        let mut batch = LookupBatch::new();
        self.partitions.add_lookups(probes, |table| table.has_block_before(event), &mut batch);
        let mut candidates = batch.finish();
        candidates.retain(|&(_, block)| block < event);
        candidates
    }

    /// Returns each probe's index with each block from `event` on that may hold its id. `event`
    /// must be the first of a segment that [`Self::trim`] was told to keep.
    pub fn find_blocks_from(&self, probes: &[Probe], event: u64) -> Vec<(usize, u64)> {
        let mut batch = LookupBatch::new();
        self.partitions.add_lookups(probes, |table| table.has_block_from(event), &mut batch);
        let overflow = self.overflow.iter().filter(|entry| entry.table.has_block_from(event));
        if overflow.clone().next().is_some() {
            let early_range: IdRange = overflow.clone().map(|entry| entry.early_range).collect();
            let is_candidate = |probe: &&Probe| {
                !self.is_in_window(probe.key.unix_ms) | early_range.contains(probe.key)
            };
            let probes = Vec::from_iter(probes.iter().filter(is_candidate));
            for entry in overflow {
                probes.iter().for_each(|probe| batch.add_lookup(&entry.table, probe));
            }
        }
        let mut candidates = batch.finish();
        candidates.retain(|&(_, block)| block >= event);
        candidates
    }

    /// Advances the window as far as its age and the cache require. The ids of the blocks from
    /// `first_kept_event` on, which `get_block` returns, stay in the index.
    pub fn trim(
        &mut self,
        view: &HistoryView,
        now: Duration,
        first_kept_event: u64,
        get_block: impl Fn(u64) -> SealedBlock,
    ) {
        self.overflow.retain(|entry| entry.table.has_block_from(first_kept_event));
        let end_ms = self.take_expired_end(now);
        self.advance_window(view, end_ms, first_kept_event, &get_block);
        let end_ms = self.fit_to_share(first_kept_event);
        self.advance_window(view, end_ms, first_kept_event, &get_block);
    }

    /// Drops the partitions before `end_ms`, and moves their ids of kept blocks to the overflow.
    fn advance_window(
        &mut self,
        view: &HistoryView,
        end_ms: u64,
        first_kept_event: u64,
        get_block: impl Fn(u64) -> SealedBlock,
    ) {
        if end_ms <= self.first_ms {
            return;
        }
        let removed_times = std::mem::replace(&mut self.first_ms, end_ms)..end_ms;
        self.unpartitioned.remove_times_before(end_ms);
        let removed = self.partitions.remove_tables(end_ms);
        let mut blocks = Vec::from_iter(removed.iter().flat_map(IdTable::get_blocks).copied());
        blocks.retain(|&block| block >= first_kept_event);
        blocks.sort_unstable();
        blocks.dedup();
        let mut records = RecordBatch::default();
        for block in blocks {
            get_block(block).parse().decode_keys(&mut records);
            self.columns.load_memory_keys(&self.hasher, &records, 0..records.get_length());
            self.keys.clear();
            self.keys
                .extend(self.columns.iter().filter(|key| removed_times.contains(&key.unix_ms)));
            self.add_overflow(view, 0, block, IdRange::default());
        }
    }

    /// Indexes the `records` at `offsets`, which are in `block`.
    fn add_run(
        &mut self,
        view: &HistoryView,
        stamp_ms: u64,
        records: &RecordBatch,
        offsets: Range<usize>,
        block: u64,
    ) {
        self.stamp_ms = stamp_ms;
        // A partition for each time in the future would make the window unbounded.
        let times =
            self.first_ms..FAR_FUTURE_MS.min(stamp_ms.saturating_add(ORDERED_SKEW_MS_MAX + 1));
        let range = self.columns.load_memory_keys(&self.hasher, records, offsets);
        if let Some((first_ms, last_ms)) = range.get_times().map(|times| times.into_inner())
            && get_partition(first_ms) == get_partition(last_ms)
            && times.contains(&first_ms)
            && times.contains(&last_ms)
        {
            return self.partitions.insert_hashes(first_ms, &self.columns.hashes, block);
        }
        self.keys.clear();
        self.keys.extend(self.columns.iter().filter(|key| times.contains(&key.unix_ms)));
        self.partitions.insert_keys(&mut self.keys, block);
        let partitioned_count = self.keys.len();
        if partitioned_count < self.columns.hashes.len() {
            self.keys.extend(self.columns.iter().filter(|key| !times.contains(&key.unix_ms)));
            let mut early_range = IdRange::default();
            let (segment, ..) = view.layout.locate_event(block);
            for &key in &self.keys[partitioned_count..] {
                if self.is_in_window(key.unix_ms) {
                    early_range.insert(key);
                    self.unpartitioned.insert_key(key, segment);
                }
            }
            self.add_overflow(view, partitioned_count, block, early_range);
        }
    }

    /// Adds the keys from index `first_key` on to an overflow table of the segment of `block`.
    fn add_overflow(
        &mut self,
        view: &HistoryView,
        first_key: usize,
        block: u64,
        early_range: IdRange,
    ) {
        let keys = &self.keys[first_key..];
        let is_own = |entry: &OverflowTable| entry.segment_events.contains(&block);
        let own_index = self.overflow.iter().rposition(is_own);
        let index = own_index.filter(|&index| self.overflow[index].table.has_capacity(keys.len()));
        let index = index.unwrap_or_else(|| {
            let (layout, segment) = (view.layout, view.layout.locate_event(block).0);
            let start = layout.get_first_index(segment, 0);
            // The share of the segment's events so far predicts that of the rest.
            let own = self.overflow.iter().filter(|entry| is_own(entry));
            let id_count = keys.len() + own.map(|entry| entry.table.get_length()).sum::<usize>();
            let event_count = (block - start) as usize + layout.block_length;
            let predicted = id_count * layout.segment_length / event_count;
            let expected_length = predicted.max(2 * id_count).min(layout.segment_length);
            // A refund has two keys.
            let expected_length = expected_length.max(keys.len());
            self.overflow.push(OverflowTable {
                table: IdTable::new(expected_length, block),
                segment_events: start..layout.get_first_index(segment + 1, 0),
                early_range: IdRange::default(),
            });
            self.overflow.len() - 1
        });
        let entry = &mut self.overflow[index];
        entry.early_range.merge(early_range);
        keys.iter().for_each(|key| entry.table.prefetch(key.hash));
        entry.table.insert(keys.iter().map(|key| key.hash), block);
    }

    /// Returns the end of the partitions that existed `RETENTION` ago, or 0 if it has not changed.
    fn take_expired_end(&mut self, now: Duration) -> u64 {
        // Either time can be far ahead, after a clock was wrong.
        let newest_ms = self.partitions.get_tables().next_back().map_or(0, |(end_ms, _)| end_ms);
        let end_ms = newest_ms.min(get_partition_end(self.stamp_ms));
        let is_due = |&(expiry, last_end_ms): &(Duration, u64)| {
            last_end_ms != end_ms && expiry + Duration::from_secs(1) <= now + RETENTION
        };
        if end_ms > self.first_ms && self.expiries.back().is_none_or(is_due) {
            self.expiries.push_back((now + RETENTION, end_ms));
        }
        let expired_count = self.expiries.partition_point(|&(expiry, _)| expiry <= now);
        self.expiries.drain(..expired_count).map(|(_, end_ms)| end_ms).max().unwrap_or(0)
    }

    /// Returns the end of the oldest partitions that exceed this index's share of the cache, or 0.
    /// The newest partitions are required, and take none of it.
    fn fit_to_share(&mut self, first_kept_event: u64) -> u64 {
        let is_required = |&(end_ms, table): &(u64, &IdTable)| {
            end_ms + WINDOW_MS_MIN > self.stamp_ms || !table.has_block_before(first_kept_event)
        };
        let required = self.partitions.get_tables().rev().take_while(is_required);
        let required_bytes: usize = required.map(|(_, table)| table.get_bytes()).sum();
        let cached_bytes = self.partitions.get_bytes() - required_bytes;
        let mut excess_bytes = cached_bytes - self.share.resize(cached_bytes);
        let excess = self.partitions.get_tables().take_while(|(_, table)| {
            let remaining_bytes = excess_bytes.saturating_sub(table.get_bytes());
            std::mem::replace(&mut excess_bytes, remaining_bytes) > 0
        });
        excess.last().map_or(0, |(end_ms, _)| end_ms)
    }
}
