//! The replicated queues of receipts that have arrived and wait for quota.
//!
//! A receipt that its block's quota covers is credited from the entry that carries it, and never
//! enters a queue. Any other is written to the log once, when it arrives, and is credited by
//! reference. Its position and age therefore survive the loss of either shard's leader.

use std::collections::{BTreeMap, VecDeque};

use bursa_protocol::ShardId;
use serde::{Deserialize, Serialize};

use crate::pair::trim_capacity;
use crate::receipt::Receipt;

/// Holds only the sources with waiting receipts, so it is empty on an uncongested shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Backlogs {
    by_source: BTreeMap<ShardId, Backlog>,
}

/// The receipts of one source that follow the last credited one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Backlog {
    pub receipts: VecDeque<Receipt>,
    pub arrivals: ArrivalRuns,
}

/// A queue's receipts as runs of `(arrival height, length)`, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArrivalRuns(VecDeque<(u64, u64)>);

impl Backlogs {
    pub fn is_empty(&self) -> bool {
        self.by_source.is_empty()
    }

    pub fn get(&self, source: ShardId) -> Option<&Backlog> {
        self.by_source.get(&source)
    }

    pub fn get_length(&self, source: ShardId) -> usize {
        self.get(source).map_or(0, |backlog| backlog.receipts.len())
    }

    /// `receipts` must not be empty.
    pub fn enqueue(
        &mut self,
        source: ShardId,
        receipts: impl ExactSizeIterator<Item = Receipt>,
        height: u64,
    ) {
        let backlog = self.by_source.entry(source).or_default();
        backlog.arrivals.push(height, receipts.len() as u64);
        backlog.receipts.extend(receipts);
    }

    /// Moves the oldest receipts of `source`, at most `count_max`, to `output`. Returns how many.
    pub fn dequeue(
        &mut self,
        source: ShardId,
        count_max: usize,
        output: &mut Vec<Receipt>,
    ) -> usize {
        let Some(backlog) = self.by_source.get_mut(&source) else { return 0 };
        let count = count_max.min(backlog.receipts.len());
        output.extend(backlog.receipts.drain(..count));
        backlog.arrivals.pop(count as u64);
        if backlog.receipts.is_empty() {
            self.clear(source);
        } else {
            trim_capacity(&mut backlog.receipts);
        }
        count
    }

    pub fn clear(&mut self, source: ShardId) {
        self.by_source.remove(&source);
    }
}

impl ArrivalRuns {
    /// Returns the arrival height and the length of the oldest run.
    pub fn get_oldest(&self) -> Option<(u64, u64)> {
        self.0.front().copied()
    }

    pub fn push(&mut self, height: u64, count: u64) {
        match self.0.back_mut() {
            Some((last_height, length)) if *last_height == height => *length += count,
            _ => self.0.push_back((height, count)),
        }
    }

    /// Removes the oldest `count` receipts.
    pub fn pop(&mut self, mut count: u64) {
        while let Some((_, length)) = self.0.pop_front_if(|(_, length)| *length <= count) {
            count -= length;
        }
        if let Some((_, length)) = self.0.front_mut() {
            *length -= count;
        }
    }
}
