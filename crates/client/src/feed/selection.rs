//! The shards that one consumer of the feed reads.

use std::ops::RangeInclusive;
use std::str::FromStr;

use bursa_protocol::{SHARD_COUNT_MAX, ShardId, parse_digits};

/// Parsed from indexes and inclusive ranges, such as `0-15,32`. The default selects every shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardSelection {
    /// Ascending and disjoint.
    ranges: Vec<RangeInclusive<ShardId>>,
}

impl ShardSelection {
    pub fn contains(&self, shard: ShardId) -> bool {
        let index = self.ranges.partition_point(|range| *range.end() < shard);
        self.ranges.is_empty() || self.ranges.get(index).is_some_and(|it| it.contains(&shard))
    }

    /// Fails if the selection has a shard that the cluster does not.
    pub fn validate(&self, shard_count: u32) -> Result<(), String> {
        match self.ranges.last().map(|range| *range.end()).filter(|&last| last >= shard_count) {
            Some(shard) => Err(format!("shard {shard} is not below the shard count {shard_count}")),
            None => Ok(()),
        }
    }
}

impl FromStr for ShardSelection {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_shard = |text: &str| parse_digits(text).filter(|&shard| shard < SHARD_COUNT_MAX);
        let parse_range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(parse_shard(first)?..=parse_shard(last)?).filter(|range| !range.is_empty())
        };
        let ranges: Option<Vec<_>> = text.split(',').map(parse_range).collect();
        let mut ranges = ranges.ok_or("expected shard indexes and ranges, such as 0-15,32")?;
        ranges.sort_by_key(|range| *range.start());
        match ranges.windows(2).find(|pair| pair[1].start() <= pair[0].end()) {
            Some(pair) => Err(format!("shard {} is listed twice", pair[1].start())),
            None => Ok(Self { ranges }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_and_ranges_select_their_shards() {
        let list_shards = |selection: ShardSelection| {
            Vec::from_iter((0..8).filter(|&shard| selection.contains(shard)))
        };
        assert_eq!(list_shards("6,0-2,4-4".parse().unwrap()), [0, 1, 2, 4, 6]);
        assert_eq!(list_shards(ShardSelection::default()).len(), 8);
        for text in ["", "1,", "2-1", "-1", "1-2-3", "+1", "0-3,3", "a", "4294967296", "0-99999"] {
            assert!(text.parse::<ShardSelection>().is_err(), "{text:?}");
        }
        let selection: ShardSelection = "7,1".parse().unwrap();
        assert!(selection.validate(8).is_ok() && selection.validate(7).is_err());
    }
}
