use std::ops::Range;

use bursa_protocol::{AccountId, RecordBatch, ShardId, Stamp};
use multiversion::multiversion;

use super::index::IndexEntry;
use super::{IndexInfo, IndexKind};
use crate::history::block::EncodedBlock;
use crate::history::key::{IdRange, get_changed_accounts, hash_account};
use crate::history::key_columns::KeyColumns;

const RECENT_ENTRY_COUNT: usize = 1024;

/// Collects the entries of a segment's three indexes.
pub struct Indexer<'a> {
    shard: ShardId,
    segment: u64,
    entries: &'a mut [Vec<IndexEntry>; 3],
    id_ranges: [IdRange; 3],
    /// Recent account entries by hash, so that a busy account gets about one entry per block.
    recent_entries: [IndexEntry; RECENT_ENTRY_COUNT],
    records: RecordBatch,
    keys: KeyColumns,
    /// Buffers for selections. Record kinds are unpredictable, so branching on them is slow.
    accounts: Vec<AccountId>,
    account_entries: Vec<IndexEntry>,
}

impl<'a> Indexer<'a> {
    pub fn new(shard: ShardId, segment: u64, entries: &'a mut [Vec<IndexEntry>; 3]) -> Self {
        entries.iter_mut().for_each(Vec::clear);
        Self {
            shard,
            segment,
            entries,
            id_ranges: Default::default(),
            recent_entries: [IndexEntry::NONE; RECENT_ENTRY_COUNT],
            records: RecordBatch::default(),
            keys: KeyColumns::default(),
            accounts: Vec::new(),
            account_entries: Vec::new(),
        }
    }

    pub fn add_block(&mut self, number: usize, block: &EncodedBlock) {
        let mut records = std::mem::take(&mut self.records);
        block.decode_keys(&mut records);
        block.get_runs().for_each(|(stamp, run)| self.add_ids(number, stamp, &records, run));
        self.add_accounts(number, &records);
        self.records = records;
    }

    pub fn get_index(&self, kind: IndexKind) -> (IndexInfo, &[IndexEntry]) {
        let (entries, id_range) = (&self.entries[kind as usize], self.id_ranges[kind as usize]);
        (IndexInfo { entry_count: entries.len(), id_range }, entries)
    }

    fn add_ids(&mut self, block: usize, stamp: Stamp, records: &RecordBatch, run: Range<usize>) {
        let range = self.keys.load_keys(records, run);
        let ([ordered, unordered, _], [ordered_range, unordered_range, _]) =
            (&mut *self.entries, &mut self.id_ranges);
        let create_ordered =
            |hash| IndexEntry::new(IndexKind::OrderedIds.truncate_hash(hash), block);
        if range.is_ordered(stamp.unix_ms) {
            ordered.extend(self.keys.hashes.iter().copied().map(create_ordered));
            return ordered_range.merge(range);
        }
        for key in self.keys.iter() {
            if key.is_ordered(stamp.unix_ms) {
                ordered.push(create_ordered(key.hash));
                ordered_range.insert(key);
            } else {
                unordered.push(IndexEntry::new(key.hash, block));
                unordered_range.insert(key);
            }
        }
    }

    fn add_accounts(&mut self, block: usize, records: &RecordBatch) {
        let hashes = select_accounts(records, self.shard, &mut self.accounts);
        hash_accounts(hashes, self.segment);
        let mut entries = Selection::new(&mut self.account_entries, hashes.len());
        for &hash in &*hashes {
            let entry = IndexEntry::new(hash, block);
            let recent = &mut self.recent_entries[hash as usize % RECENT_ENTRY_COUNT];
            entries.push(entry, std::mem::replace(recent, entry) != entry);
        }
        self.entries[IndexKind::Accounts as usize].extend_from_slice(entries.finish());
    }
}

/// Returns the accounts of `shard` that `records` change, in order.
#[inline(never)]
fn select_accounts<'a>(
    records: &RecordBatch,
    shard: ShardId,
    buffer: &'a mut Vec<AccountId>,
) -> &'a mut [AccountId] {
    let mut accounts = Selection::new(buffer, 3 * records.get_length());
    for record in records.iter() {
        let [from, to, fee] = get_changed_accounts(&record, shard);
        accounts.push(from.0, from.1);
        accounts.push(to.0, to.1);
        // Only a congested pair charges fees, so this branch is predictable.
        if record.fee > 0 {
            accounts.push(fee.0, fee.1);
        }
    }
    accounts.finish()
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn hash_accounts(accounts: &mut [AccountId], segment: u64) {
    for account in accounts {
        *account = hash_account(*account, segment);
    }
}

/// Filters without a branch: it writes every candidate, and advances only past those to keep.
struct Selection<'a, T> {
    items: &'a mut [T],
    length: usize,
}

impl<'a, T: Clone + Default> Selection<'a, T> {
    fn new(buffer: &'a mut Vec<T>, candidate_count: usize) -> Self {
        buffer.resize(buffer.len().max(candidate_count), T::default());
        Self { items: buffer, length: 0 }
    }

    #[inline]
    fn push(&mut self, item: T, is_kept: bool) {
        self.items[self.length] = item;
        self.length += usize::from(is_kept);
    }

    fn finish(self) -> &'a mut [T] {
        &mut self.items[..self.length]
    }
}
