//! The transfers of one source that are to be sent again, by due time in microseconds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use crate::ids::Position;

/// Holds at most one duplicate and one retry per transfer.
#[derive(Debug, Default)]
pub struct Resends {
    duplicates: BinaryHeap<Reverse<(u64, Position)>>,
    /// The retries of one response share a due time. An overloaded cluster causes millions of
    /// them, and a heap would take most of the generator's time.
    retries: BTreeMap<u64, VecDeque<Position>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResendCause {
    /// Sent whatever the outcome.
    Duplicate,
    /// Dropped if the outcome has become final.
    Retry,
}

impl Resends {
    pub fn push_duplicate(&mut self, position: Position, due_us: u64) {
        self.duplicates.push(Reverse((due_us, position)));
    }

    pub fn push_retry(&mut self, position: Position, due_us: u64) {
        self.retries.entry(due_us).or_default().push_back(position);
    }

    pub fn get_next_due_us(&self) -> Option<u64> {
        let first_duplicate = self.duplicates.peek().map(|first| first.0.0);
        self.retries.keys().next().copied().into_iter().chain(first_duplicate).min()
    }

    pub fn pop_due(&mut self, now_us: u64) -> Option<(Position, ResendCause)> {
        if self.duplicates.peek().is_some_and(|first| first.0.0 <= now_us) {
            return self.duplicates.pop().map(|first| (first.0.1, ResendCause::Duplicate));
        }
        let mut first = self.retries.first_entry().filter(|first| *first.key() <= now_us)?;
        let position = first.get_mut().pop_front()?;
        if first.get().is_empty() {
            first.remove();
        }
        Some((position, ResendCause::Retry))
    }
}
