//! A segment's index maps a hash to the blocks that may hold its key.
//!
//! Entries are partitioned into pages by hash, and unsorted within a page. A page is one column,
//! which drops the leading bits that its hashes share.

use bursa_protocol::columns::{Column, ColumnWriter};
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use serde::{Deserialize, Serialize};

use crate::history::key::{ACCOUNT_HASH_BITS, ID_HASH_BITS, IdRange, ORDERED_ID_HASH_BITS};
use crate::history::layout::BLOCK_BITS;

const PAGE_LENGTH_MEAN: usize = 256;

/// This many entries are loaded before any is stored, so that no load waits for a store's address.
const STEP_LENGTH: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IndexKind {
    /// Settled version 7 ids whose time is close to that of their event.
    OrderedIds,
    /// All other settled ids. Kept apart so that they do not widen the range of the ordered ones.
    UnorderedIds,
    /// Accounts whose balance changed.
    Accounts,
}

impl IndexKind {
    pub const ALL: [Self; 3] = [Self::OrderedIds, Self::UnorderedIds, Self::Accounts];

    pub const IDS: [Self; 2] = [Self::OrderedIds, Self::UnorderedIds];

    /// Clears the bits of `hash` that the index does not compare, and need not store.
    #[inline]
    pub fn truncate_hash(self, hash: u64) -> u64 {
        let shift = if self == Self::OrderedIds { ID_HASH_BITS - ORDERED_ID_HASH_BITS } else { 0 };
        hash >> shift << shift
    }

    /// Returns which of the index's `page_count` pages holds `hash`. An entry and its probe must
    /// agree on that, and only the probe has the bits that are not stored.
    #[inline]
    pub fn get_page(self, hash: u64, page_count: usize) -> usize {
        let hash_bits = if self == Self::Accounts { ACCOUNT_HASH_BITS } else { ID_HASH_BITS };
        ((self.truncate_hash(hash) * page_count as u64) >> hash_bits) as usize
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexInfo {
    pub entry_count: usize,
    /// Empty for the account index.
    pub id_range: IdRange,
}

impl IndexInfo {
    pub fn get_page_count(&self) -> usize {
        self.entry_count.div_ceil(PAGE_LENGTH_MEAN).max(1)
    }
}

/// A hash and a block number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndexEntry(u64);

impl IndexEntry {
    /// Equals no entry of any index.
    pub const NONE: Self = Self(u64::MAX);

    #[inline]
    pub fn new(hash: u64, block: usize) -> Self {
        Self(hash << BLOCK_BITS | block as u64)
    }

    #[inline]
    pub fn get_hash(self) -> u64 {
        self.0 >> BLOCK_BITS
    }

    #[inline]
    pub fn has_hash(self, kind: IndexKind, hash: u64) -> bool {
        kind.truncate_hash(self.get_hash() ^ hash) == 0
    }

    #[inline]
    pub fn get_block(self) -> usize {
        (self.0 % (1 << BLOCK_BITS)) as usize
    }
}

/// Partitions `entries` into `partitioned` with a counting sort, and passes each page to `add_page`.
pub fn partition_entries(
    kind: IndexKind,
    entries: &[IndexEntry],
    page_count: usize,
    partitioned: &mut Vec<u64>,
    mut add_page: impl FnMut(&[u64]),
) {
    let get_page = |entry: IndexEntry| kind.get_page(entry.get_hash(), page_count);
    let (steps, remainder) = entries.as_chunks::<STEP_LENGTH>();
    let mut cursors = vec![0; page_count];
    for step in steps {
        step.map(get_page).into_iter().for_each(|page| cursors[page] += 1);
    }
    remainder.iter().for_each(|&entry| cursors[get_page(entry)] += 1);
    cursors.iter_mut().fold(0, |start, cursor| start + std::mem::replace(cursor, start));

    // Filling the buffer in order also loads it into the cache, ahead of the scattered writes.
    partitioned.clear();
    partitioned.resize(entries.len(), 0);
    let mut take_offset = |page: usize| {
        cursors[page] += 1;
        cursors[page] - 1
    };
    for &step in steps {
        let offsets = step.map(get_page).map(&mut take_offset);
        offsets.into_iter().zip(step).for_each(|(offset, entry)| partitioned[offset] = entry.0);
    }
    remainder.iter().for_each(|&entry| partitioned[take_offset(get_page(entry))] = entry.0);
    let mut start = 0;
    for end in cursors {
        add_page(&partitioned[start..end]);
        start = end;
    }
}

pub fn encode_page(entries: &[u64], output: &mut Vec<u8>) {
    encode_value(&entries.len(), output);
    ColumnWriter::new(output).write_slice(entries);
}

/// Appends the entries of the page in `input` to `entries`, which may hold `length_max` in all.
pub fn decode_page(
    mut input: &[u8],
    length_max: usize,
    entries: &mut Vec<IndexEntry>,
) -> Result<(), DecodeError> {
    let length: usize = take_value(&mut input)?;
    if length > length_max - entries.len() {
        return Err(DecodeError(format!(
            "an index of {length_max} entries has a page of {length}"
        )));
    }
    let column = Column::take(&mut input, length)?;
    entries.extend((0..length).map(|index| IndexEntry(column.get(index))));
    Ok(())
}
