//! One end of each of a shard's pairs. A pair takes memory only once it has been used, and time only
//! while it is. See journal/sparse-pairs.md.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Index, IndexMut};

use bursa_protocol::ShardId;
use bursa_protocol::wire::DecodeError;
use serde::{Serialize, Serializer};

use crate::leader::shard_set::ShardSet;
use crate::sparse_table::SparseTable;

/// Indexes, compares and encodes like a vector with one element per shard.
#[derive(Clone)]
pub struct PairTable<T> {
    /// The values at genesis, as runs of equal ones, each with its end.
    initial_runs: Vec<(usize, T)>,
    used: SparseTable<T>,
    /// Those that [`Self::retain_active`] has kept, and all that were borrowed mutably since.
    active: ShardSet,
}

impl<T: Clone + PartialEq> PairTable<T> {
    pub fn new(initial_values: impl Iterator<Item = T>) -> Self {
        let mut initial_runs: Vec<(usize, T)> = Vec::new();
        for (end, value) in (1..).zip(initial_values) {
            match initial_runs.last_mut() {
                Some(run) if run.1 == value => run.0 = end,
                _ => initial_runs.push((end, value)),
            }
        }
        Self { initial_runs, used: SparseTable::default(), active: ShardSet::default() }
    }

    /// Takes the decoded form of an encoded table.
    pub fn restore(&mut self, values: Vec<T>) -> Result<(), DecodeError> {
        if values.len() != self.len() {
            return Err(DecodeError(format!("{} pairs for {} shards", values.len(), self.len())));
        }
        for (peer, value) in values.into_iter().enumerate() {
            if self[peer] != value {
                self[peer] = value;
            }
        }
        Ok(())
    }
}

impl<T> PairTable<T> {
    pub fn len(&self) -> usize {
        self.initial_runs.last().map_or(0, |&(end, _)| end)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (0..self.len()).map(|peer| &self[peer])
    }

    /// Returns `None` for a pair that has never changed, and for a `peer` that does not exist.
    #[inline(always)]
    pub fn get_used(&self, peer: ShardId) -> Option<&T> {
        self.used.get(peer)
    }

    pub fn get_initial(&self, peer: ShardId) -> &T {
        get_initial(&self.initial_runs, peer as usize)
    }

    /// Returns, in ascending order, at least the pairs that [`Self::retain_active`] would keep.
    pub fn iter_active(&self) -> impl Iterator<Item = (ShardId, &T)> {
        self.active.iter().map(|peer| (peer, &self.used[peer as usize]))
    }

    /// `is_active` must be false for the initial values, and the same in every call.
    pub fn retain_active(&mut self, mut is_active: impl FnMut(&mut T) -> bool) {
        self.active.retain(|peer| is_active(&mut self.used[peer as usize]));
    }
}

#[inline(never)]
fn get_initial<T>(runs: &[(usize, T)], peer: usize) -> &T {
    &runs.iter().find(|&&(end, _)| peer < end).expect("peer is below shard_count").1
}

impl<T> Index<usize> for PairTable<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, peer: usize) -> &T {
        self.used.get(peer as ShardId).unwrap_or_else(|| get_initial(&self.initial_runs, peer))
    }
}

impl<T: Clone> IndexMut<usize> for PairTable<T> {
    #[inline(always)]
    fn index_mut(&mut self, peer: usize) -> &mut T {
        let create = || get_initial(&self.initial_runs, peer).clone();
        let value = self.used.get_or_insert_with(peer as ShardId, create);
        self.active.insert(peer as ShardId);
        value
    }
}

impl<T: Serialize> Serialize for PairTable<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<T: fmt::Debug> fmt::Debug for PairTable<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl<T: PartialEq> PartialEq for PairTable<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: Eq> Eq for PairTable<T> {}

impl<T: Hash> Hash for PairTable<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.iter().for_each(|value| value.hash(state));
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::wire::encode_value;

    use super::*;

    fn encode_to_bytes(value: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode_value(value, &mut bytes);
        bytes
    }

    #[test]
    fn a_table_encodes_like_a_vector_and_stores_only_the_changed_values() {
        let create_table = || PairTable::new([7, 7, 6, 6, 6].into_iter());
        let mut table = create_table();
        (table[3], table[0], table[1]) = (300, 100, 7);
        let expected = vec![100, 7, 6, 300, 6];
        assert_eq!(encode_to_bytes(&table), encode_to_bytes(&expected));

        let mut restored = create_table();
        restored.restore(expected).unwrap();
        assert_eq!(restored, table);
        assert_eq!(Vec::from_iter(restored.used.iter()), [(0, &100), (3, &300)]);
        assert!(create_table().restore(vec![7; 4]).is_err());
    }

    #[test]
    fn a_pair_is_active_from_its_change_until_it_is_found_idle() {
        let mut table = PairTable::new(std::iter::repeat_n(0, 200));
        (table[130], table[5], table[70]) = (1, 1, 2);
        table.retain_active(|value| *value > 1);
        table[130] = 3;
        assert_eq!(Vec::from_iter(table.iter_active()), [(70, &2), (130, &3)]);
        assert_eq!(table[5], 1);
    }
}
