//! The transfers of one source that are to be sent again, by due time in microseconds.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crate::ids::Position;

/// Holds at most one duplicate and one retry per transfer.
#[derive(Debug, Default)]
pub struct Resends {
    duplicates: BinaryHeap<Reverse<(u64, Position)>>,
    /// One queue per delay, which is therefore in order. An overloaded cluster causes millions of
    /// retries, and a heap of them would take most of the generator's time.
    retries: Vec<(u64, VecDeque<(u64, Position)>)>,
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

    pub fn push_retry(&mut self, position: Position, now_us: u64, delay_us: u64) {
        let retry = (now_us + delay_us, position);
        match self.retries.iter_mut().find(|(queue_delay_us, _)| *queue_delay_us == delay_us) {
            Some((_, queue)) => queue.push_back(retry),
            None => self.retries.push((delay_us, VecDeque::from([retry]))),
        }
    }

    pub fn get_next_due_us(&self) -> Option<u64> {
        let retries = self.retries.iter().filter_map(|(_, queue)| queue.front());
        retries.chain(self.duplicates.peek().map(|first| &first.0)).map(|next| next.0).min()
    }

    pub fn pop_next(&mut self) -> Option<(Position, ResendCause)> {
        let due_us = self.get_next_due_us()?;
        let mut queues = self.retries.iter_mut();
        match queues.find_map(|(_, queue)| queue.pop_front_if(|first| first.0 == due_us)) {
            Some((_, position)) => Some((position, ResendCause::Retry)),
            None => self.duplicates.pop().map(|first| (first.0.1, ResendCause::Duplicate)),
        }
    }
}
