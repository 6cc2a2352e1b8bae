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
    lists: HashMap<AccountId, RowList, FixedState>,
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
    /// Adds every row of `block`, oldest first. Overwrites `records`.
    pub fn add_block(&mut self, shard: ShardId, block: &EncodedBlock, records: &mut RecordBatch) {
        block.decode_records(records);
        self.add_events(shard, block, records, 0..records.get_length(), u32::MAX, 0);
    }

    /// Adds the rows of `block`, newest first, up to `row_count_max` per account. An account with
    /// further events gets `mask`. Overwrites `records`.
    pub fn add_older_block(
        &mut self,
        shard: ShardId,
        block: &EncodedBlock,
        records: &mut RecordBatch,
        row_count_max: u32,
        mask: u32,
    ) {
        block.decode_records(records);
        let offsets = (0..records.get_length()).rev();
        self.add_events(shard, block, records, offsets, row_count_max, mask);
    }

    fn add_events(
        &mut self,
        shard: ShardId,
        block: &EncodedBlock,
        records: &RecordBatch,
        event_offsets: impl Iterator<Item = usize>,
        row_count_max: u32,
        mask: u32,
    ) {
        for offset in event_offsets {
            let record = records.get_record(offset);
            let changes = get_changed_accounts(&record, shard);
            for (position, &(account, is_changed)) in changes.iter().enumerate() {
                // An event that changes an account twice is one row.
                if !is_changed || changes[..position].contains(&(account, true)) {
                    continue;
                }
                let list = self.lists.entry(account).or_default();
                if list.length == row_count_max {
                    list.omitted_mask |= mask;
                    continue;
                }
                let row_offset = self.rows.len().try_into().expect("a table is below 4 GiB");
                list.push(row_offset, &mut self.offsets);
                let details = records.details.get(offset);
                encode_row(account, block.get_position(offset), &record, details, &mut self.rows);
            }
        }
    }

    pub fn get_bytes(&self) -> usize {
        let list_bytes = self.lists.capacity() * size_of::<(AccountId, RowList)>();
        self.rows.len() + size_of_val(&self.offsets[..]) + list_bytes
    }

    pub fn get_row_bytes(&self) -> usize {
        self.rows.len()
    }

    pub fn find_list(&self, account: AccountId) -> Option<RowList> {
        self.lists.get(&account).copied()
    }

    /// Returns the list of every account, sorted by account.
    pub fn sort_lists(&self) -> Vec<(AccountId, RowList)> {
        let mut lists = Vec::from_iter(self.lists.iter().map(|(&account, &list)| (account, list)));
        lists.sort_unstable_by_key(|&(account, _)| account);
        lists
    }

    pub fn get_row_offsets(&self, list: RowList) -> &[u32] {
        &self.offsets[list.start as usize..][..list.length as usize]
    }

    pub fn get_row(&self, offset: u32) -> Row<'_> {
        Row::new(&self.rows[offset as usize..])
    }

    /// An account's rows are scattered, so each would be a cache miss in turn.
    pub fn prefetch_rows(&self, offsets: &[u32]) {
        for &offset in offsets {
            prefetch_index(&self.rows, offset as usize);
            prefetch_index(&self.rows, offset as usize + 32);
        }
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
