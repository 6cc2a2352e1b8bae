//! A value for some of the other shards, so that memory follows the pairs that are in use.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Index, IndexMut};

use bursa_protocol::{SHARD_COUNT_MAX, ShardId};

const ABSENT: u16 = u16::MAX;
const _: () = assert!(SHARD_COUNT_MAX <= ABSENT as u32);

/// Indexing panics for a shard without a value. Comparisons ignore the order of insertion.
#[derive(Clone)]
pub struct SparseTable<T> {
    /// By shard, the index in `shards` and `values`.
    indexes: Vec<u16>,
    shards: Vec<ShardId>,
    values: Vec<T>,
}

impl<T> Default for SparseTable<T> {
    fn default() -> Self {
        Self { indexes: Vec::new(), shards: Vec::new(), values: Vec::new() }
    }
}

impl<T> SparseTable<T> {
    pub fn get_length(&self) -> usize {
        self.values.len()
    }

    #[inline(always)]
    fn get_index(&self, shard: usize) -> usize {
        self.indexes.get(shard).copied().unwrap_or(ABSENT).into()
    }

    #[inline(always)]
    pub fn get(&self, shard: ShardId) -> Option<&T> {
        self.values.get(self.get_index(shard as usize))
    }

    #[inline(always)]
    pub fn get_or_insert_with(&mut self, shard: ShardId, create: impl FnOnce() -> T) -> &mut T {
        let index = self.get_index(shard as usize);
        if index < self.values.len() { &mut self.values[index] } else { self.insert(shard, create) }
    }

    #[cold]
    fn insert(&mut self, shard: ShardId, create: impl FnOnce() -> T) -> &mut T {
        if self.indexes.len() <= shard as usize {
            let length = (shard as usize + 1).next_power_of_two();
            self.indexes.resize(length, ABSENT);
        }
        self.indexes[shard as usize] = self.values.len() as u16;
        self.shards.push(shard);
        self.values.push_mut(create())
    }

    /// The order depends on the insertions and removals.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &T)> {
        self.shards.iter().copied().zip(&self.values)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ShardId, &mut T)> {
        self.shards.iter().copied().zip(&mut self.values)
    }

    /// Takes time for every shard, with or without a value.
    pub fn iter_ascending(&self) -> impl Iterator<Item = (ShardId, &T)> {
        (0..self.indexes.len() as ShardId).filter_map(|shard| Some((shard, self.get(shard)?)))
    }

    pub fn retain(&mut self, mut should_keep: impl FnMut(ShardId, &T) -> bool) {
        for index in (0..self.values.len()).rev() {
            if !should_keep(self.shards[index], &self.values[index]) {
                self.values.swap_remove(index);
                self.indexes[self.shards.swap_remove(index) as usize] = ABSENT;
                if let Some(&moved) = self.shards.get(index) {
                    self.indexes[moved as usize] = index as u16;
                }
            }
        }
        if self.values.is_empty() {
            *self = Self::default();
        } else if self.values.capacity() > 8 * self.values.len() {
            self.values.shrink_to(2 * self.values.len());
        }
    }
}

impl<T> Index<usize> for SparseTable<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, shard: usize) -> &T {
        &self.values[self.get_index(shard)]
    }
}

impl<T> IndexMut<usize> for SparseTable<T> {
    #[inline(always)]
    fn index_mut(&mut self, shard: usize) -> &mut T {
        let index = self.get_index(shard);
        &mut self.values[index]
    }
}

impl<T: fmt::Debug> fmt::Debug for SparseTable<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter_ascending()).finish()
    }
}

impl<T: PartialEq> PartialEq for SparseTable<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter_ascending().eq(other.iter_ascending())
    }
}

impl<T: Eq> Eq for SparseTable<T> {}

impl<T: Hash> Hash for SparseTable<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.iter_ascending().for_each(|element| element.hash(state));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_table_behaves_like_a_map(
            steps in prop::collection::vec((0..40_u32, prop::bool::weighted(0.1)), 0..200),
        ) {
            let (mut table, mut expected) = (SparseTable::default(), BTreeMap::new());
            for (shard, is_removal) in steps {
                if is_removal {
                    let should_keep = |key: u32| !key.is_multiple_of(1 + shard % 4);
                    table.retain(|key, _| should_keep(key));
                    expected.retain(|&key, _| should_keep(key));
                } else {
                    *table.get_or_insert_with(shard, || 100 * shard) += 1;
                    *expected.entry(shard).or_insert(100 * shard) += 1;
                }
                prop_assert!(table.iter_ascending().eq(expected.iter().map(|(&key, it)| (key, it))));
                prop_assert!(table.iter().all(|(key, value)| expected[&key] == *value));
                prop_assert_eq!(table.get_length(), expected.len());
            }
        }
    }
}
