//! The records of the entry that is being built, indexed by the ids that they settle.

use std::hash::BuildHasher;

use bursa_protocol::{AccountId, Record, RecordBatch, Transfer, TransferId};
use foldhash::quality::RandomState;
use prefetch_index::prefetch_index;

use crate::entry::SECTION_LENGTH_MAX;

/// A slot holds a record's index plus 1 in these bits, and a fingerprint in the others.
const INDEX_MASK: u32 = 2 * SECTION_LENGTH_MAX as u32 - 1;
const EMPTY_SLOT: u32 = 0;

/// Each occupied slot that a probe passes costs a mispredicted branch, so the load stays low.
const SLOTS_PER_RECORD_MIN: usize = 3;

/// A hash table with linear probing. A large one exceeds the L2 cache, and `hashbrown` offers no
/// prefetch. See journal/hot-leader.md.
pub struct IndexedRecords {
    records: RecordBatch,
    /// Its length is a power of 2.
    slots: Vec<u32>,
    /// With some seeds, the fast variant maps evenly spaced keys to long runs of slots.
    hasher: RandomState,
}

impl IndexedRecords {
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            records: RecordBatch::with_capacity(capacity),
            slots: create_slots(capacity),
            hasher: RandomState::default(),
        }
    }

    pub fn get_records(&self) -> &RecordBatch {
        &self.records
    }

    pub fn into_records(self) -> RecordBatch {
        self.records
    }

    #[inline]
    pub fn prefetch(&self, transfer: &Transfer) {
        prefetch_index(&self.slots, self.locate(transfer.from, transfer.id).0);
    }

    /// Returns the index of the record that settles the id of `transfer`.
    #[inline(always)]
    pub fn find_index(&self, transfer: &Transfer) -> Option<usize> {
        let (mut position, fingerprint) = self.locate(transfer.from, transfer.id);
        while self.slots[position] != EMPTY_SLOT {
            let slot = self.slots[position];
            let index = (slot & INDEX_MASK) as usize - 1;
            if slot & !INDEX_MASK == fingerprint
                && self.get_key(index) == (transfer.from, transfer.id)
            {
                return Some(index);
            }
            position = (position + 1) & (self.slots.len() - 1);
        }
        None
    }

    /// No earlier record may settle the id of `record`.
    #[inline(always)]
    pub fn push(&mut self, record: Record) {
        let index = self.records.get_length();
        if (index + 1) * SLOTS_PER_RECORD_MIN > self.slots.len() {
            self.grow_slots();
        }
        self.insert_index(record.from, record.id, index);
        self.records.push(record);
    }

    #[cold]
    fn grow_slots(&mut self) {
        let length = self.records.get_length();
        self.slots = create_slots(2 * length + 1);
        for index in 0..length {
            let (from, id) = self.get_key(index);
            self.insert_index(from, id, index);
        }
    }

    #[inline(always)]
    fn insert_index(&mut self, from: AccountId, id: TransferId, index: usize) {
        assert!(index < SECTION_LENGTH_MAX, "an entry has too many transfers");
        let (mut position, fingerprint) = self.locate(from, id);
        while self.slots[position] != EMPTY_SLOT {
            position = (position + 1) & (self.slots.len() - 1);
        }
        self.slots[position] = fingerprint | (index as u32 + 1);
    }

    /// Returns the first slot to probe, and the fingerprint.
    #[inline(always)]
    fn locate(&self, from: AccountId, id: TransferId) -> (usize, u32) {
        let hash = self.hasher.hash_one((from, id.as_u128()));
        (hash as usize & (self.slots.len() - 1), (hash >> u32::BITS) as u32 & !INDEX_MASK)
    }

    fn get_key(&self, index: usize) -> (AccountId, TransferId) {
        let RecordBatch { from, id_high, id_low, .. } = &self.records;
        (from[index], TransferId::from_u64_pair(id_high[index], id_low[index]))
    }
}

fn create_slots(record_count: usize) -> Vec<u32> {
    vec![EMPTY_SLOT; (record_count * SLOTS_PER_RECORD_MIN).next_power_of_two()]
}

#[cfg(test)]
mod tests {
    use bursa_protocol::RecordKind;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_key_is_found_at_its_first_index(
            capacity in 0..40_usize,
            keys in prop::collection::vec((0..4_u64, 0..6_u64, 0..6_u64), 0..300),
        ) {
            let (mut records, mut expected) = (IndexedRecords::with_capacity(capacity), Vec::new());
            for key @ (from, id_high, id_low) in keys {
                let id = TransferId::from_u64_pair(id_high, id_low);
                let index = records.find_index(&Transfer { id, from, to: 0, amount: 0, max_fee: 0 });
                prop_assert_eq!(index, expected.iter().position(|&other| other == key));
                if index.is_none() {
                    records.push(Record { id, ..Record::new(RecordKind::Local, from, 0) });
                    expected.push(key);
                }
            }
        }
    }
}
