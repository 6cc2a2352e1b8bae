use bursa_protocol::{Record, ShardId, Stamp};

use super::index::IndexEntry;
use super::{IndexInfo, IndexKind};
use crate::history::block::Block;
use crate::history::key::{IdKey, IdRange, get_changed_accounts, hash_account};

/// How far the time of an ordered id may be from the stamp of its event.
const ORDERED_SKEW_MS_MAX: u64 = 10_000;

const RECENT_ENTRY_COUNT: usize = 1024;

/// Collects the entries of a segment's three indexes.
///
/// Record kinds are unpredictable, so the loops write every candidate and advance only past the
/// ones to keep, instead of branching.
pub struct Indexer {
    shard: ShardId,
    segment: u64,
    entries: [Vec<IndexEntry>; 3],
    id_ranges: [IdRange; 3],
    /// Recent account entries by hash, so that a busy account gets about one entry per block.
    recent_entries: [IndexEntry; RECENT_ENTRY_COUNT],
    offsets: Vec<usize>,
    accounts: Vec<u64>,
}

impl Indexer {
    pub fn new(shard: ShardId, segment: u64, event_count: usize) -> Self {
        Self {
            shard,
            segment,
            entries: [event_count, 0, 2 * event_count].map(Vec::with_capacity),
            id_ranges: Default::default(),
            recent_entries: [IndexEntry::NONE; RECENT_ENTRY_COUNT],
            offsets: Vec::new(),
            accounts: Vec::new(),
        }
    }

    pub fn add_block(&mut self, number: usize, block: &Block) {
        block.get_runs().for_each(|(stamp, records)| self.add_ids(number, stamp, records));
        self.add_accounts(number, &block.records);
    }

    pub fn get_index(&self, kind: IndexKind) -> (IndexInfo, &[IndexEntry]) {
        let (entries, id_range) = (&self.entries[kind as usize], self.id_ranges[kind as usize]);
        (IndexInfo { entry_count: entries.len(), id_range }, entries)
    }

    fn add_ids(&mut self, block: usize, stamp: Stamp, records: &[Record]) {
        self.offsets.clear();
        extend_where(&mut self.offsets, records.len(), |output| {
            records
                .iter()
                .enumerate()
                .for_each(|(offset, record)| output.push(offset, record.kind.settles_id()));
        });
        for record in self.offsets.iter().map(|&offset| &records[offset]) {
            let key = IdKey::new(record.from, record.id);
            let is_ordered = key.unix_ms.abs_diff(stamp.unix_ms) <= ORDERED_SKEW_MS_MAX;
            let kind = if is_ordered { IndexKind::OrderedIds } else { IndexKind::UnorderedIds };
            self.entries[kind as usize].push(IndexEntry::new(key.hash, block));
            self.id_ranges[kind as usize].insert(key);
        }
    }

    fn add_accounts(&mut self, block: usize, records: &[Record]) {
        self.accounts.clear();
        extend_where(&mut self.accounts, 3 * records.len(), |output| {
            for record in records {
                for (account, is_changed) in get_changed_accounts(record, self.shard) {
                    output.push(account, is_changed);
                }
            }
        });
        let entries = &mut self.entries[IndexKind::Accounts as usize];
        extend_where(entries, self.accounts.len(), |output| {
            for &account in &self.accounts {
                let hash = hash_account(account, self.segment);
                let entry = IndexEntry::new(hash, block);
                let recent = &mut self.recent_entries[hash as usize % RECENT_ENTRY_COUNT];
                output.push(entry, std::mem::replace(recent, entry) != entry);
            }
        });
    }
}

/// A buffer with room for every candidate.
struct Output<'a, T> {
    items: &'a mut [T],
    length: usize,
}

impl<T> Output<'_, T> {
    #[inline]
    fn push(&mut self, item: T, is_kept: bool) {
        self.items[self.length] = item;
        self.length += usize::from(is_kept);
    }
}

/// Appends the items that `produce` keeps, out of at most `candidate_count`.
#[inline]
fn extend_where<T: Clone + Default>(
    items: &mut Vec<T>,
    candidate_count: usize,
    produce: impl FnOnce(&mut Output<T>),
) {
    let length = items.len();
    items.resize(length + candidate_count, T::default());
    let mut output = Output { items, length };
    produce(&mut output);
    let length = output.length;
    items.truncate(length);
}
