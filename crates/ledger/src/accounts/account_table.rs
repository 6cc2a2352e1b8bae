//! Maps a shard's account indexes to offsets, which number the accounts in order of creation.
//!
//! The two are equal until a recovery, which skips the indexes that the lost state may have issued.

use std::ops::Range;

use super::AccountSet;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AccountTable {
    /// Each index below this is its own offset.
    dense_count: u64,
    /// The other accounts, by ascending index.
    extents: Vec<Extent>,
    /// The index of the next new account.
    end: u64,
}

/// Accounts with consecutive indexes and consecutive offsets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Extent {
    indexes: Range<u64>,
    first_offset: usize,
}

impl Extent {
    fn get_offset(&self, index: u64) -> usize {
        self.first_offset + (index - self.indexes.start) as usize
    }
}

impl AccountTable {
    pub fn new(genesis_count: u64) -> Self {
        Self { dense_count: genesis_count, extents: Vec::new(), end: genesis_count }
    }

    pub fn get_end(&self) -> u64 {
        self.end
    }

    /// Makes `index` that of the next new account, unless it is lower.
    pub fn skip_to(&mut self, index: u64) {
        self.end = self.end.max(index);
    }

    /// Returns the end of the last gap, or zero without one. Every recovery leaves a gap above all
    /// accounts, so this is the index that the latest one skipped to.
    pub fn get_last_gap_end(&self) -> u64 {
        let mut start = self.end;
        for extent in self.extents.iter().rev() {
            if extent.indexes.end < start {
                return start;
            }
            start = extent.indexes.start;
        }
        if start > self.dense_count { start } else { 0 }
    }

    #[inline]
    pub fn get_offset(&self, index: u64) -> Option<usize> {
        if index < self.dense_count { Some(index as usize) } else { self.search_extents(index) }
    }

    fn search_extents(&self, index: u64) -> Option<usize> {
        let position = self.extents.partition_point(|extent| extent.indexes.end <= index);
        let extent = self.extents.get(position).filter(|extent| extent.indexes.contains(&index))?;
        Some(extent.get_offset(index))
    }

    /// Adds `index`, which must be absent, at `offset`, which must be the number of accounts.
    pub fn insert(&mut self, index: u64, offset: usize) {
        self.skip_to(index + 1);
        if self.extents.is_empty() && index == self.dense_count {
            self.dense_count += 1;
            return;
        }
        let position = self.extents.partition_point(|extent| extent.indexes.end <= index);
        match self.extents[..position].last_mut() {
            Some(previous)
                if previous.indexes.end == index && previous.get_offset(index) == offset =>
            {
                previous.indexes.end += 1;
            }
            _ => {
                let extent = Extent { indexes: index..index + 1, first_offset: offset };
                self.extents.insert(position, extent);
            }
        }
    }

    /// Returns every index, in order of creation.
    pub fn get_ranges_by_offset(&self) -> Vec<Range<u64>> {
        let mut extents: Vec<_> = self.extents.iter().collect();
        extents.sort_unstable_by_key(|extent| extent.first_offset);
        let ranges = extents.into_iter().map(|extent| extent.indexes.clone());
        std::iter::once(0..self.dense_count).chain(ranges).collect()
    }

    pub fn to_set(&self) -> AccountSet {
        let ranges = self.extents.iter().map(|extent| extent.indexes.clone());
        AccountSet::from_ranges(std::iter::once(0..self.dense_count).chain(ranges), self.end)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn offsets_follow_the_order_of_insertion(
            genesis_count in 0..4_u64,
            inserted in prop::collection::vec(0..16_u64, 0..24),
        ) {
            let mut table = AccountTable::new(genesis_count);
            let mut expected = Vec::from_iter(0..genesis_count);
            for index in inserted {
                if !expected.contains(&index) {
                    table.insert(index, expected.len());
                    expected.push(index);
                }
            }
            let set = table.to_set();
            for index in 0..17 {
                let offset = expected.iter().position(|&other| other == index);
                prop_assert_eq!(table.get_offset(index), offset);
                prop_assert_eq!(index < set.end && !set.gaps.contains(index), offset.is_some());
            }
            prop_assert_eq!(Vec::from_iter(table.get_ranges_by_offset().into_iter().flatten()), expected);
        }
    }
}
