//! The times of the ids that the partitions lack, although the window may hold them. They were
//! settled long before their time, or before the replica opened its history.

use std::collections::BTreeSet;

use crate::history::key::{IdKey, IdRange};

/// Further times widen a range instead, and the ids in it pay for a probe of a filter.
const TIME_COUNT_MAX: usize = 1024;

pub struct UnpartitionedIds {
    times: BTreeSet<u64>,
    range: IdRange,
    /// They are all in the segments below it.
    segment_end: u64,
}

impl UnpartitionedIds {
    pub fn new(range: IdRange, segment_end: u64) -> Self {
        Self { times: BTreeSet::new(), range, segment_end }
    }

    pub fn insert_key(&mut self, key: IdKey, segment: u64) {
        self.segment_end = segment + 1;
        if self.times.len() < TIME_COUNT_MAX {
            self.times.insert(key.unix_ms);
        } else {
            self.range.insert(key);
        }
    }

    pub fn remove_times_before(&mut self, unix_ms: u64) {
        self.times = self.times.split_off(&unix_ms);
    }

    /// Returns the end of their segments, unless `range` has none of them.
    pub fn find_end(&self, range: IdRange) -> Option<u64> {
        let has_time = self.times.range(range.get_times()?).next().is_some();
        (has_time || self.range.overlaps(range)).then_some(self.segment_end)
    }
}
