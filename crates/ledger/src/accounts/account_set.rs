//! The set of a shard's account indexes, as its peers know it. An index is `id / shard_count`.

use std::ops::Range;

use bursa_protocol::{AccountId, AssetId, find_later_account_index, get_asset};
use serde::{Deserialize, Serialize};

/// Every index below `end`, except those that recoveries have skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccountSet {
    /// The index of the next account.
    pub end: u64,
    pub gaps: Gaps,
}

/// Disjoint ranges of indexes without an account, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gaps(pub Vec<Range<u64>>);

/// A shard's accounts of each later asset, by ascending asset. The indexes are those of
/// [`find_later_account_index`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AssetAccountSets(pub Vec<(AssetId, AccountSet)>);

impl AssetAccountSets {
    /// `account` must be of the sets' shard.
    pub fn contains(&self, account: AccountId, shard_count: u32) -> bool {
        let Some(set) = self.get_set(get_asset(account)) else { return false };
        find_later_account_index(account, shard_count)
            .is_some_and(|index| index < set.end && !set.gaps.contains(index))
    }

    /// Returns the lowest range of indexes that `other` has and these sets lack, with its asset.
    pub fn find_missing_range(&self, other: &Self) -> Option<(AssetId, Range<u64>)> {
        let empty = AccountSet::default();
        other.0.iter().find_map(|(asset, set)| {
            Some((*asset, self.get_set(*asset).unwrap_or(&empty).find_missing_range(set)?))
        })
    }

    fn get_set(&self, asset: AssetId) -> Option<&AccountSet> {
        let position = self.0.binary_search_by_key(&asset, |&(asset, _)| asset).ok()?;
        Some(&self.0[position].1)
    }

    /// It grows with each new account, so it orders the sets of one history.
    pub fn count_accounts(&self) -> u64 {
        self.0.iter().map(|(_, set)| set.end - set.gaps.count_indexes()).sum()
    }
}

impl Gaps {
    pub fn count_indexes(&self) -> u64 {
        self.0.iter().map(|gap| gap.end - gap.start).sum()
    }

    #[inline]
    pub fn contains(&self, index: u64) -> bool {
        let position = self.0.partition_point(|gap| gap.end <= index);
        self.0.get(position).is_some_and(|gap| gap.start <= index)
    }
}

impl AccountSet {
    /// Returns the set of `ranges`, which are disjoint, ascending and below `end`.
    pub fn from_ranges(ranges: impl Iterator<Item = Range<u64>>, end: u64) -> Self {
        Self { end, gaps: Gaps(complement_ranges(ranges, end).collect()) }
    }

    /// Adds `indexes`, which must not be empty.
    pub fn insert_range(&mut self, indexes: Range<u64>) {
        let gaps = self.gaps.0.iter().cloned().chain(std::iter::once(self.end..indexes.start));
        let gaps = gaps.flat_map(|gap| {
            [gap.start..gap.end.min(indexes.start), gap.start.max(indexes.end)..gap.end]
        });
        self.gaps = Gaps(gaps.filter(|gap| !gap.is_empty()).collect());
        self.end = self.end.max(indexes.end);
    }

    /// Returns the lowest range of indexes that `other` has and this set lacks.
    pub fn find_missing_range(&self, other: &Self) -> Option<Range<u64>> {
        let mut present = complement_ranges(other.gaps.0.iter().cloned(), other.end);
        present.find_map(|range| {
            let absent = self.gaps.0.iter().cloned().chain(std::iter::once(self.end..u64::MAX));
            absent
                .map(|gap| gap.start.max(range.start)..gap.end.min(range.end))
                .find(|overlap| !overlap.is_empty())
        })
    }
}

/// Returns the parts of `0..end` that the ascending `ranges` leave out.
fn complement_ranges(
    ranges: impl Iterator<Item = Range<u64>>,
    end: u64,
) -> impl Iterator<Item = Range<u64>> {
    let mut start = 0;
    (ranges.chain(std::iter::once(end..end)))
        .map(move |range| std::mem::replace(&mut start, range.end)..range.start)
        .filter(|range| !range.is_empty())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_set(flags: &[bool]) -> AccountSet {
        let indexes = (0..).zip(flags).filter(|(_, is_present)| **is_present);
        AccountSet::from_ranges(indexes.map(|(index, _)| index..index + 1), flags.len() as u64)
    }

    proptest! {
        #[test]
        fn sets_agree_with_their_flags(own: Vec<bool>, other: Vec<bool>) {
            let (own_set, other_set) = (create_set(&own), create_set(&other));
            for (index, is_present) in (0..).zip(&own) {
                prop_assert_eq!(own_set.gaps.contains(index), !is_present);
            }
            let is_missing = |index: u64| {
                other.get(index as usize) == Some(&true) && own.get(index as usize) != Some(&true)
            };
            let range = own_set.find_missing_range(&other_set);
            let expected_start = (0..other.len() as u64).find(|&index| is_missing(index));
            prop_assert_eq!(range.as_ref().map(|range| range.start), expected_start);
            prop_assert!(range.into_iter().flatten().all(is_missing));
        }

        #[test]
        fn inserted_ranges_form_their_union(
            ranges in prop::collection::vec((0..32_usize, 1..8_usize), 0..8),
        ) {
            let (mut set, mut flags) = (AccountSet::default(), Vec::new());
            for (start, length) in ranges {
                set.insert_range(start as u64..(start + length) as u64);
                flags.resize(flags.len().max(start + length), false);
                flags[start..start + length].fill(true);
            }
            prop_assert_eq!(set, create_set(&flags));
        }
    }
}
