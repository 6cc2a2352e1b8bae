//! The records of the entry that is being built, indexed by the ids that they settle.

use std::hash::BuildHasher;

use bursa_protocol::{
    AccountId, Amount, DetailedRecord, Details, Record, RecordBatch, RecordKind, TransferId,
};
use foldhash::quality::RandomState;
use hashbrown::HashMap;
use prefetch_index::prefetch_index;

use crate::entry::SECTION_LENGTH_MAX;

/// A slot holds a record's index plus 1 in these bits, and a fingerprint in the others.
const INDEX_MASK: u32 = 2 * SECTION_LENGTH_MAX as u32 - 1;
const EMPTY_SLOT: u32 = 0;

/// Each occupied slot that a probe passes costs a mispredicted branch, so the load stays low.
const SLOTS_PER_RECORD_MIN: usize = 3;

/// A hash table with linear probing. A large one exceeds the L2 cache, and `hashbrown` offers no
/// prefetch. See journal/hot-leader.md.
#[derive(Clone)]
pub struct IndexedRecords {
    records: RecordBatch,
    /// Its length is a power of 2.
    slots: Vec<u32>,
    /// The index of the first record of each later payer of a transaction, by that payer and the id.
    later_payers: HashMap<(AccountId, (u64, u64)), usize, RandomState>,
    /// No id has a greater upper half.
    id_high_max: u64,
    /// With some seeds, the fast variant maps evenly spaced keys to long runs of slots.
    hasher: RandomState,
}

/// A payer and an id, with their hash. The tables of one leader share a hasher, so that it is
/// computed once.
#[derive(Clone, Copy, Default)]
pub struct IdKey {
    pub from: AccountId,
    id: (u64, u64),
    hash: u64,
}

impl IndexedRecords {
    pub fn new(capacity: usize, hasher: RandomState) -> Self {
        let (records, slots) = (RecordBatch::with_capacity(capacity), create_slots(capacity));
        Self {
            records,
            slots,
            later_payers: HashMap::with_hasher(hasher.clone()),
            id_high_max: 0,
            hasher,
        }
    }

    pub fn get_records(&self) -> &RecordBatch {
        &self.records
    }

    #[inline(always)]
    pub fn create_key(&self, from: AccountId, id: TransferId) -> IdKey {
        IdKey { from, id: id.as_u64_pair(), hash: self.hasher.hash_one((from, id.as_u128())) }
    }

    /// Time-ordered ids are mostly newer than all those of an earlier entry, and then need no probe.
    #[inline(always)]
    pub fn may_contain(&self, key: &IdKey) -> bool {
        key.id.0 <= self.id_high_max
    }

    #[inline(always)]
    pub fn prefetch(&self, key: &IdKey) {
        prefetch_index(&self.slots, self.locate(key).0);
    }

    #[inline(always)]
    pub fn contains(&self, key: &IdKey) -> bool {
        self.find_index(key).is_some()
            || !self.later_payers.is_empty() && self.find_later_index(key).is_some()
    }

    #[inline(never)]
    fn find_later_index(&self, key: &IdKey) -> Option<usize> {
        self.later_payers.get(&(key.from, key.id)).copied()
    }

    /// Returns the records that use `key`, oldest first. A transaction and a hold have several.
    pub fn find_records(&self, key: &IdKey) -> impl Iterator<Item = DetailedRecord> {
        let (home, fingerprint) = self.locate(key);
        let slots = (home..).map(|position| self.slots[position & (self.slots.len() - 1)]);
        (slots.take_while(|&slot| slot != EMPTY_SLOT))
            .filter(move |&slot| slot & !INDEX_MASK == fingerprint)
            .map(|slot| (slot & INDEX_MASK) as usize - 1)
            .filter(|&index| self.get_id(index) == (key.from, key.id))
            .filter(|&index| self.records.kind[index] != RecordKind::Shortfall)
            .chain(self.find_later_index(key))
            .map(|index| self.records.get_detailed_record(index))
    }

    pub fn set_last_details(&mut self, details: &Details) {
        let index = self.records.get_length() - 1;
        self.records.details.push(index, details);
        if details.first_payer.is_some() {
            self.later_payers.entry(self.get_payer_id(index)).or_insert(index);
        }
    }

    pub fn set_receipt(&mut self, index: usize, sequence: u64, fee: Amount) {
        (self.records.sequence[index], self.records.fee[index]) = (sequence, fee);
    }

    /// Removes the records from `length` on. The newest goes first, so no remaining probe sequence
    /// passes a slot that is emptied.
    pub fn truncate(&mut self, length: usize) {
        for index in (length..self.records.get_length()).rev() {
            let (mut position, fingerprint) = self.locate(&self.get_key(index));
            while self.slots[position] != fingerprint | (index as u32 + 1) {
                position = (position + 1) & (self.slots.len() - 1);
            }
            self.slots[position] = EMPTY_SLOT;
            let payer_id = self.get_payer_id(index);
            if self.later_payers.get(&payer_id) == Some(&index) {
                self.later_payers.remove(&payer_id);
            }
        }
        self.records.truncate(length);
    }

    #[inline(always)]
    fn find_index(&self, key: &IdKey) -> Option<usize> {
        let (mut position, fingerprint) = self.locate(key);
        while self.slots[position] != EMPTY_SLOT {
            let slot = self.slots[position];
            let index = (slot & INDEX_MASK) as usize - 1;
            if slot & !INDEX_MASK == fingerprint && self.get_id(index) == (key.from, key.id) {
                return Some(index);
            }
            position = (position + 1) & (self.slots.len() - 1);
        }
        None
    }

    /// `key` must be that of `record`, with the details that [`Self::set_last_details`] gives it.
    #[inline(always)]
    pub fn push(&mut self, record: Record, key: &IdKey) {
        debug_assert_eq!(key.id, record.id.as_u64_pair());
        let index = self.records.get_length();
        if (index + 1) * SLOTS_PER_RECORD_MIN > self.slots.len() {
            self.grow_slots();
        }
        self.insert_index(key, index);
        self.id_high_max = self.id_high_max.max(key.id.0);
        self.records.push(record);
    }

    #[cold]
    fn grow_slots(&mut self) {
        let length = self.records.get_length();
        self.slots = create_slots(2 * length + 1);
        for index in 0..length {
            self.insert_index(&self.get_key(index), index);
        }
    }

    #[inline(always)]
    fn insert_index(&mut self, key: &IdKey, index: usize) {
        assert!(index < SECTION_LENGTH_MAX, "an entry has too many transfers");
        let (mut position, fingerprint) = self.locate(key);
        while self.slots[position] != EMPTY_SLOT {
            position = (position + 1) & (self.slots.len() - 1);
        }
        self.slots[position] = fingerprint | (index as u32 + 1);
    }

    /// Returns the first slot to probe, and the fingerprint.
    #[inline(always)]
    fn locate(&self, &IdKey { hash, .. }: &IdKey) -> (usize, u32) {
        (hash as usize & (self.slots.len() - 1), (hash >> u32::BITS) as u32 & !INDEX_MASK)
    }

    fn get_key(&self, index: usize) -> IdKey {
        let (from, (id_high, id_low)) = self.get_id(index);
        self.create_key(from, TransferId::from_u64_pair(id_high, id_low))
    }

    fn get_payer_id(&self, index: usize) -> (AccountId, (u64, u64)) {
        let RecordBatch { from, id_high, id_low, .. } = &self.records;
        (from[index], (id_high[index], id_low[index]))
    }

    fn get_id(&self, index: usize) -> (AccountId, (u64, u64)) {
        let RecordBatch { from, id_high, id_low, details, .. } = &self.records;
        (details.get(index).get_id_owner(from[index]), (id_high[index], id_low[index]))
    }
}

fn create_slots(record_count: usize) -> Vec<u32> {
    vec![EMPTY_SLOT; (record_count * SLOTS_PER_RECORD_MIN).next_power_of_two()]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_key_is_found_at_its_first_index(
            capacity in 0..40_usize,
            keys in prop::collection::vec((0..4_u64, 0..6_u64, 0..6_u64), 0..300),
        ) {
            let (mut records, mut expected) = (IndexedRecords::new(capacity, RandomState::default()), Vec::new());
            for key @ (from, id_high, id_low) in keys {
                let id = TransferId::from_u64_pair(id_high, id_low);
                let id_key = records.create_key(from, id);
                let index = records.find_index(&id_key);
                prop_assert!(index.is_none() || records.may_contain(&id_key));
                prop_assert_eq!(index, expected.iter().position(|&other| other == key));
                if index.is_none() {
                    records.push(Record { id, ..Record::new(RecordKind::Local, from, 0) }, &id_key);
                    expected.push(key);
                }
            }
        }
    }
}
