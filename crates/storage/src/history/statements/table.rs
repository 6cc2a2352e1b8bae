//! Rows in memory, grouped by account.

use std::collections::HashMap;

use bursa_protocol::{AccountId, RecordBatch, ShardId};
use foldhash::fast::FixedState;
use prefetch_index::prefetch_index;

use super::row::{Row, encode_row};
use crate::history::block::EncodedBlock;
use crate::history::key::get_changed_accounts;

/// Has no allocation per account, so it is cheap to drop on a shard's thread.
#[derive(Default)]
pub struct RowTable {
    rows: Vec<u8>,
    /// Offsets in `rows`. An account's list is contiguous, and moves to the end when it is full.
    offsets: Vec<u32>,
    lists: Vec<RowList>,
    /// Indexes in `lists`.
    list_indexes: HashMap<AccountId, u32, FixedState>,
}

/// What adding a block overwrites.
#[derive(Default)]
pub struct BlockBuffers {
    records: RecordBatch,
    changes: Vec<Change>,
}

/// A row to add.
#[derive(Clone, Copy, Default)]
struct Change {
    account: AccountId,
    event_offset: u32,
    list_index: u32,
}

/// An account's rows, in the order of their insertion.
#[derive(Clone, Copy, Default)]
pub struct RowList {
    start: u32,
    length: u32,
    /// The union of the masks of the events that exceeded the list's limit.
    pub omitted_mask: u32,
}

impl RowTable {
    pub fn with_row_capacity(row_bytes: usize) -> Self {
        Self { rows: Vec::with_capacity(row_bytes), ..Self::default() }
    }

    /// Adds every row of `block`, oldest first.
    pub fn add_block(&mut self, shard: ShardId, block: &EncodedBlock, buffers: &mut BlockBuffers) {
        buffers.load_block(shard, block);
        self.add_changes(block, buffers, u32::MAX, 0);
    }

    /// Adds the rows of `block`, newest first, up to `row_count_max` per account. An account with
    /// further events gets `mask`.
    pub fn add_older_block(
        &mut self,
        shard: ShardId,
        block: &EncodedBlock,
        buffers: &mut BlockBuffers,
        row_count_max: u32,
        mask: u32,
    ) {
        buffers.load_block(shard, block);
        buffers.changes.reverse();
        self.add_changes(block, buffers, row_count_max, mask);
    }

    /// Each loop has one cache miss per change, and is short enough for them to overlap.
    fn add_changes(
        &mut self,
        block: &EncodedBlock,
        BlockBuffers { records, changes }: &mut BlockBuffers,
        row_count_max: u32,
        mask: u32,
    ) {
        for change in changes.iter_mut() {
            change.list_index = self.list_indexes.get(&change.account).map_or(u32::MAX, |it| *it);
            prefetch_index(&self.lists, change.list_index as usize);
        }
        for change in changes.iter() {
            if let Some(list) = self.lists.get(change.list_index as usize) {
                prefetch_index(&self.offsets, (list.start + list.length - 1) as usize);
            }
        }
        for &Change { account, event_offset, mut list_index } in changes.iter() {
            if list_index == u32::MAX {
                list_index = *self.list_indexes.entry(account).or_insert(self.lists.len() as u32);
                self.lists.resize(self.list_indexes.len(), RowList::default());
            }
            let list = &mut self.lists[list_index as usize];
            if list.length == row_count_max {
                list.omitted_mask |= mask;
                continue;
            }
            let row_offset = self.rows.len().try_into().expect("a table is below 4 GiB");
            list.push(row_offset, &mut self.offsets);
            let offset = event_offset as usize;
            let (record, details) = (records.get_record(offset), records.details.get(offset));
            encode_row(account, block.get_position(offset), &record, details, &mut self.rows);
        }
    }

    pub fn get_bytes(&self) -> usize {
        let map_bytes = self.list_indexes.capacity() * size_of::<(AccountId, u32)>();
        self.rows.len() + size_of_val(&self.offsets[..]) + size_of_val(&self.lists[..]) + map_bytes
    }

    pub fn get_row_bytes(&self) -> usize {
        self.rows.len()
    }

    pub fn find_list(&self, account: AccountId) -> Option<RowList> {
        self.list_indexes.get(&account).map(|&index| self.lists[index as usize])
    }

    /// Returns the list of every account, sorted by account.
    pub fn sort_lists(&self) -> Vec<(AccountId, RowList)> {
        let mut lists = Vec::from_iter(
            self.list_indexes
                .iter()
                .map(|(&account, &index)| (account, self.lists[index as usize])),
        );
        lists.sort_unstable_by_key(|&(account, _)| account);
        lists
    }

    pub fn get_row_offsets(&self, list: RowList) -> &[u32] {
        &self.offsets[list.start as usize..][..list.length as usize]
    }

    pub fn get_row(&self, offset: u32) -> Row<'_> {
        Row::new(&self.rows[offset as usize..])
    }

    pub fn prefetch_list(&self, list: RowList) {
        let start = list.start as usize;
        let indexes = (start..start + list.length as usize).step_by(16);
        indexes.for_each(|index| prefetch_index(&self.offsets, index));
    }

    /// An account's rows are scattered, so each would be a cache miss in turn.
    pub fn prefetch_rows(&self, offsets: &[u32]) {
        for &offset in offsets {
            prefetch_index(&self.rows, offset as usize);
            prefetch_index(&self.rows, offset as usize + 32);
        }
    }
}

impl BlockBuffers {
    /// Kinds are unpredictable, so it writes every candidate and advances only past those to keep.
    fn load_block(&mut self, shard: ShardId, block: &EncodedBlock) {
        block.decode_records(&mut self.records);
        self.changes.resize(3 * self.records.get_length(), Change::default());
        let (changes, mut length) = (&mut self.changes[..], 0);
        for (event_offset, record) in (0..).zip(self.records.iter()) {
            let [from, mut to, mut fee] = get_changed_accounts(&record, shard);
            // An event that changes an account twice is one row.
            to.1 &= !(from.1 & (from.0 == to.0));
            fee.1 &= !(from.1 & (from.0 == fee.0) | to.1 & (to.0 == fee.0));
            for (account, is_changed) in [from, to, fee] {
                changes[length] = Change { account, event_offset, list_index: 0 };
                length += usize::from(is_changed);
            }
        }
        self.changes.truncate(length);
    }
}

impl RowList {
    /// The capacity of a list is its length rounded up to a power of two.
    #[inline]
    fn push(&mut self, row_offset: u32, offsets: &mut Vec<u32>) {
        let (start, length) = (self.start as usize, self.length as usize);
        if length == 0 || length.is_power_of_two() {
            self.start = offsets.len() as u32;
            offsets.extend_from_within(start..start + length);
            offsets.resize(offsets.len() + length.max(1), 0);
        }
        offsets[self.start as usize + length] = row_offset;
        self.length += 1;
    }
}
