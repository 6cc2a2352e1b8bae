//! A hash map whose lookups can be prefetched, and whose order follows from its operations alone.
//!
//! With a million holds, each lookup in an `IndexMap` is two cache misses in sequence, and it offers
//! no prefetch. See journal/holds.md.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;
use prefetch_index::prefetch_index;

const SLOTS_PER_ENTRY_MIN: usize = 2;

#[derive(Clone)]
pub struct DenseMap<K, V> {
    /// In order of insertion, except that a removal moves the last entry into the gap.
    entries: Vec<(K, V)>,
    /// Linear probing. Its length is a power of 2.
    slots: Vec<Slot>,
    hasher: RandomState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot {
    hash: u32,
    index: u32,
}

const EMPTY_SLOT: Slot = Slot { hash: 0, index: u32::MAX };

impl<K, V> Default for DenseMap<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), slots: vec![EMPTY_SLOT], hasher: RandomState::default() }
    }
}

impl<K: Copy + Eq + Hash, V> DenseMap<K, V> {
    pub fn as_slice(&self) -> &[(K, V)] {
        &self.entries
    }

    /// Loads the slots of `keys` into the CPU cache, and then their entries.
    #[inline]
    pub fn prefetch_keys(&self, keys: impl Iterator<Item = K> + Clone) {
        self.prefetch_slots(keys.clone());
        for hash in keys.map(|key| self.compute_hash(key)) {
            let slot = self.slots[self.find_position(hash, |slot| slot.hash == hash)];
            prefetch_index(&self.entries, slot.index as usize);
        }
    }

    /// Loads the slots of the entries that the next `count` removals move.
    pub fn prefetch_moves(&self, count: usize) {
        self.prefetch_slots(self.entries.iter().rev().take(count).map(|&(key, _)| key));
    }

    #[inline]
    fn prefetch_slots(&self, keys: impl Iterator<Item = K>) {
        keys.for_each(|key| prefetch_index(&self.slots, self.get_home(self.compute_hash(key))));
    }

    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        let (position, _) = self.locate_key(key);
        self.entries.get(self.slots[position].index as usize).map(|(_, value)| value)
    }

    /// Returns the value of `key`, which starts as `initial`.
    #[inline]
    pub fn get_or_insert(&mut self, key: K, initial: V) -> &mut V {
        if (self.entries.len() + 1) * SLOTS_PER_ENTRY_MIN > self.slots.len() {
            self.resize_slots(self.entries.len() + 1);
        }
        let (position, hash) = self.locate_key(key);
        if self.slots[position] == EMPTY_SLOT {
            self.slots[position] = Slot { hash, index: self.entries.len() as u32 };
            self.entries.push((key, initial));
        }
        &mut self.entries[self.slots[position].index as usize].1
    }

    #[inline]
    pub fn remove(&mut self, key: K) -> Option<V> {
        let (position, _) = self.locate_key(key);
        let index = self.slots[position].index;
        self.entries.get(index as usize)?;
        self.clear_slot(position);
        let (_, value) = self.entries.swap_remove(index as usize);
        if let Some(&(moved_key, _)) = self.entries.get(index as usize) {
            let is_moved = |slot: Slot| slot.index as usize == self.entries.len();
            let position = self.find_position(self.compute_hash(moved_key), is_moved);
            self.slots[position].index = index;
        }
        Some(value)
    }

    /// Frees memory if the map has room for over 8 times its entries, and for `length_min`.
    pub fn trim_capacity(&mut self, length_min: usize) {
        let length = self.entries.len().max(length_min);
        if self.entries.capacity() / 8 > length {
            self.entries.shrink_to(2 * length);
            self.resize_slots(2 * length);
        }
    }

    /// Returns the slot that has `key`, or else the empty one where it belongs, and its hash.
    #[inline(always)]
    fn locate_key(&self, key: K) -> (usize, u32) {
        let hash = self.compute_hash(key);
        let is_match = |slot: Slot| slot.hash == hash && self.entries[slot.index as usize].0 == key;
        (self.find_position(hash, is_match), hash)
    }

    /// Returns the first slot from the home of `hash` on that matches or is empty.
    #[inline(always)]
    fn find_position(&self, hash: u32, is_match: impl Fn(Slot) -> bool) -> usize {
        let mut position = self.get_home(hash);
        while self.slots[position] != EMPTY_SLOT && !is_match(self.slots[position]) {
            position = (position + 1) & (self.slots.len() - 1);
        }
        position
    }

    /// Moves back each later slot whose probe would otherwise stop at the gap.
    #[inline]
    fn clear_slot(&mut self, mut gap: usize) {
        let mask = self.slots.len() - 1;
        let mut position = (gap + 1) & mask;
        while self.slots[position] != EMPTY_SLOT {
            let home = self.get_home(self.slots[position].hash);
            if position.wrapping_sub(home) & mask >= position.wrapping_sub(gap) & mask {
                self.slots[gap] = self.slots[position];
                gap = position;
            }
            position = (position + 1) & mask;
        }
        self.slots[gap] = EMPTY_SLOT;
    }

    #[cold]
    fn resize_slots(&mut self, entry_count: usize) {
        let slots = vec![EMPTY_SLOT; (entry_count * SLOTS_PER_ENTRY_MIN).next_power_of_two()];
        let old_slots = std::mem::replace(&mut self.slots, slots);
        for slot in old_slots.into_iter().filter(|&slot| slot != EMPTY_SLOT) {
            let position = self.find_position(slot.hash, |_| false);
            self.slots[position] = slot;
        }
    }

    #[inline(always)]
    fn compute_hash(&self, key: K) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    #[inline(always)]
    fn get_home(&self, hash: u32) -> usize {
        hash as usize & (self.slots.len() - 1)
    }
}

impl<K: std::fmt::Debug, V: std::fmt::Debug> std::fmt::Debug for DenseMap<K, V> {
    /// Omits the hasher, because the model checker identifies a state by this output.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.entries.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn entries_and_their_order_match_those_of_a_list(
            operations in prop::collection::vec((0..5_u8, 0..60_u64), 0..600),
        ) {
            let (mut map, mut expected) = (DenseMap::default(), Vec::<(u64, usize)>::new());
            for (value, (operation, key)) in operations.into_iter().enumerate() {
                let index = expected.iter().position(|entry| entry.0 == key);
                map.prefetch_keys([key].into_iter());
                prop_assert_eq!(map.get(key), index.map(|index| &expected[index].1));
                match operation {
                    0 | 1 => {
                        expected.extend(index.is_none().then_some((key, value)));
                        map.get_or_insert(key, value);
                    }
                    2 | 3 => {
                        let removed = index.map(|index| expected.swap_remove(index).1);
                        prop_assert_eq!(map.remove(key), removed);
                    }
                    _ => map.trim_capacity(0),
                }
                prop_assert_eq!(map.as_slice(), &expected[..]);
            }
            for (key, value) in expected {
                prop_assert_eq!(map.remove(key), Some(value));
                map.trim_capacity(0);
            }
        }
    }
}
