//! A group is what one run has of one account: its newest rows, and the segments of the others.

use std::ops::Range;

use bursa_protocol::AccountId;
use bursa_protocol::wire::{encode_value, take_value};

#[derive(Clone, Copy)]
pub struct Group<'a> {
    pub account: AccountId,
    /// Newest first. The run has no event of the account that is newer than the last row, and is not
    /// a row.
    pub rows: &'a [u8],
    /// A superset of the segments with the account's other events in the run, as ranges.
    pub older_segments: &'a [u8],
}

impl<'a> Group<'a> {
    pub fn encode(self, output: &mut Vec<u8>) {
        encode_value(&(self.account, self.rows.len(), self.older_segments.len()), output);
        output.extend_from_slice(self.rows);
        output.extend_from_slice(self.older_segments);
    }

    /// Advances the verified `input` past its first group, unless it is empty.
    #[inline]
    pub fn take(input: &mut &'a [u8]) -> Option<Self> {
        if input.is_empty() {
            return None;
        }
        let (account, row_bytes, segment_bytes): (AccountId, usize, usize) =
            take_value(input).expect("a group has a header");
        let (rows, rest) = input.split_at(row_bytes);
        let (older_segments, rest) = rest.split_at(segment_bytes);
        *input = rest;
        Some(Self { account, rows, older_segments })
    }

    /// Returns the ranges of `older_segments`, newest first.
    pub fn decode_older_segments(self) -> impl Iterator<Item = Range<u64>> {
        let (mut input, mut previous_start) = (self.older_segments, None);
        std::iter::from_fn(move || {
            let (position, length): (u64, u64) =
                (!input.is_empty()).then(|| take_value(&mut input).expect("a range is whole"))?;
            let end = previous_start.map_or(position, |start| start - position);
            previous_start = Some(end - length);
            Some(end - length..end)
        })
    }
}

/// Collects the `older_segments` of a group.
#[derive(Default)]
pub struct SegmentList {
    /// Newest first, and not adjacent.
    ranges: Vec<Range<u64>>,
    encoded: Vec<u8>,
}

impl SegmentList {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// No part of `segments` may be newer than the oldest segment in the list.
    pub fn push(&mut self, segments: Range<u64>) {
        match self.ranges.last_mut() {
            _ if segments.is_empty() => {}
            Some(last) if last.start <= segments.end => last.start = segments.start,
            _ => self.ranges.push(segments),
        }
    }

    /// Empties the list and returns its encoding. Joins the closest ranges, until at most
    /// `range_count_max` remain.
    pub fn take_encoded(&mut self, range_count_max: usize) -> &[u8] {
        let mut joined_distance = 1;
        while self.ranges.len() > range_count_max {
            self.ranges.dedup_by(|older, newer| {
                let is_close = newer.start - older.end <= joined_distance;
                if is_close {
                    newer.start = older.start;
                }
                is_close
            });
            joined_distance += joined_distance.div_ceil(4);
        }
        self.encoded.clear();
        let mut previous_start = None;
        for Range { start, end } in self.ranges.drain(..) {
            let position = previous_start.replace(start).map_or(end, |previous| previous - end);
            encode_value(&(position, end - start), &mut self.encoded);
        }
        &self.encoded
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_segment_list_is_exact_up_to_its_limit_and_then_a_superset(
            segments in prop::collection::btree_set(0..500_u64, 0..60),
            range_count_max in 1..80_usize,
        ) {
            let mut list = SegmentList::default();
            for &segment in segments.iter().rev().flat_map(|segment| [segment; 2]) {
                list.push(segment..segment + 1);
            }
            let group = Group { account: 0, rows: &[], older_segments: list.take_encoded(range_count_max) };
            let ranges = Vec::from_iter(group.decode_older_segments());
            let listed = std::collections::BTreeSet::from_iter(ranges.iter().cloned().flatten());
            prop_assert!(ranges.len() <= range_count_max && listed.is_superset(&segments));
            prop_assert!(segments.len() > range_count_max || listed == segments);
        }
    }
}
