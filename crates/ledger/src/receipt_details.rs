//! The details of the few receipts that have any, kept beside a queue of receipts.

use std::collections::VecDeque;
use std::ops::Range;

use bursa_protocol::{DetailList, Details};
use serde::{Deserialize, Serialize};

use crate::pair::trim_capacity;

/// By ascending sequence. They are no part of a pair's checksum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReceiptDetails(VecDeque<(u64, Details)>);

impl ReceiptDetails {
    /// `sequence` must exceed all earlier ones. Ignores empty `details`.
    pub fn push(&mut self, sequence: u64, details: &Details) {
        if !details.is_empty() {
            self.0.push_back((sequence, *details));
        }
    }

    pub fn get_last_sequence(&self) -> Option<u64> {
        self.0.back().map(|&(sequence, _)| sequence)
    }

    /// Removes the details of the receipts before `sequence`, and passes them to `take`.
    #[inline]
    pub fn remove_before(&mut self, sequence: u64, mut take: impl FnMut(u64, &Details)) {
        if !self.0.is_empty() {
            let count = self.count_before(sequence);
            self.0.drain(..count).for_each(|(sequence, details)| take(sequence, &details));
            trim_capacity(&mut self.0);
        }
    }

    /// Returns the details of the receipts at `sequences`, indexed from the first of those.
    pub fn copy_range(&self, sequences: Range<u64>) -> DetailList {
        let mut list = DetailList::default();
        let positions = self.count_before(sequences.start)..self.count_before(sequences.end);
        for (sequence, details) in self.0.range(positions) {
            list.push((sequence - sequences.start) as usize, details);
        }
        list
    }

    fn count_before(&self, end: u64) -> usize {
        self.0.partition_point(|&(sequence, _)| sequence < end)
    }
}
