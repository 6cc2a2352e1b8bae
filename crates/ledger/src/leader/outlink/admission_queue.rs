//! The attempts that wait, unsaved, for one destination, and their order of priority.
//!
//! Attempts are bucketed by bid as they arrive. An auction takes whole buckets, orders only the one
//! that the window splits, and leaves the losers where they are. See journal/waiting-path.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use bursa_protocol::Amount;
use hashbrown::HashMap;

use crate::leader::decisions::Attempt;
use crate::message::LosingBids;

/// With this many attempts per unit of window, most are refused whatever their order.
const OVERLOAD_RATIO: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct AdmissionQueue {
    /// Funded attempts that wait for window, by bid. No bucket is empty.
    buckets: BTreeMap<Amount, Bucket>,
    waiting_count: usize,
    /// Attempts that wait for a fresh account count, each with the number of the delivery whose
    /// feedback has one.
    unverified: Vec<(u64, WaitingAttempt)>,
    /// The highest losing bid of the latest auction.
    pub clearing_fee: Amount,
    pub losing_bids: LosingBids,
    /// What the latest auction had to allocate.
    pub last_window: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct WaitingAttempt {
    pub attempt: Attempt,
    pub arrival_height: u64,
}

#[derive(Clone, Debug, Default)]
struct Bucket {
    attempts: VecDeque<WaitingAttempt>,
    /// No attempt has arrived since the last [`Bucket::order_by_turn`].
    is_ordered: bool,
}

impl AdmissionQueue {
    #[inline]
    pub fn get_length(&self) -> usize {
        self.waiting_count + self.unverified.len()
    }

    /// Returns the number of attempts that wait only for window.
    #[inline]
    pub fn get_waiting_count(&self) -> usize {
        self.waiting_count
    }

    pub fn has_unverified(&self) -> bool {
        !self.unverified.is_empty()
    }

    pub fn push_waiting(&mut self, bid: Amount, waiting: WaitingAttempt) {
        let bucket = self.buckets.entry(bid).or_default();
        bucket.attempts.push_back(waiting);
        bucket.is_ordered = false;
        self.waiting_count += 1;
    }

    pub fn push_unverified(&mut self, probe_number: u64, waiting: WaitingAttempt) {
        self.unverified.push((probe_number, waiting));
    }

    pub fn clear_auction_result(&mut self) {
        (self.clearing_fee, self.losing_bids) = Default::default();
    }

    /// Takes up to `window` attempts with the highest priority. Each has bid at least the
    /// [`Self::get_highest_bid`] of those that remain.
    pub fn take_winners(&mut self, window: usize, is_congested: bool) -> Vec<WaitingAttempt> {
        let is_overloaded = is_congested && self.waiting_count / OVERLOAD_RATIO > window;
        let mut winners = Vec::with_capacity(window.min(self.waiting_count));
        while winners.len() < window
            && let Some(mut highest) = self.buckets.last_entry()
        {
            let (bucket, count) = (highest.get_mut(), window - winners.len());
            if bucket.attempts.len() <= count {
                winners.extend(highest.remove().attempts);
            } else {
                bucket.order_by_turn(is_overloaded);
                winners.extend(bucket.attempts.drain(..count));
            }
        }
        self.waiting_count -= winners.len();
        winners
    }

    pub fn get_highest_bid(&self) -> Option<Amount> {
        self.buckets.last_key_value().map(|(&bid, _)| bid)
    }

    /// Records the attempts that still wait as the losers of an auction.
    pub fn record_losers(&mut self) {
        let mut higher_count = 0;
        let median = self.buckets.iter().rev().find(|(_, bucket)| {
            higher_count += bucket.attempts.len();
            higher_count > self.waiting_count / 2
        });
        if let Some((highest, (&median, _))) = self.get_highest_bid().zip(median) {
            self.clearing_fee = highest;
            self.losing_bids = LosingBids { count: self.waiting_count as u64, median };
        }
    }

    /// Takes the attempts with the lowest priority, until at most `count_max` wait for window.
    pub fn take_excess(&mut self, count_max: usize) -> Vec<WaitingAttempt> {
        let excess_count = self.waiting_count.saturating_sub(count_max);
        let mut excess = Vec::with_capacity(excess_count);
        while excess.len() < excess_count
            && let Some(mut lowest) = self.buckets.first_entry()
        {
            let (bucket, count) = (lowest.get_mut(), excess_count - excess.len());
            if bucket.attempts.len() <= count {
                excess.extend(lowest.remove().attempts);
            } else {
                bucket.order_by_turn(false);
                excess.extend(bucket.attempts.drain(bucket.attempts.len() - count..));
            }
        }
        self.waiting_count -= excess_count;
        excess
    }

    /// Takes the unverified attempts whose probe the destination has confirmed.
    pub fn take_verifiable(&mut self, is_confirmed: impl Fn(u64) -> bool) -> Vec<WaitingAttempt> {
        let count = self.unverified.partition_point(|&(number, _)| is_confirmed(number));
        self.unverified.drain(..count).map(|(_, waiting)| waiting).collect()
    }

    pub fn take_expired(
        &mut self,
        height: u64,
        window_timeout_blocks: u64,
        verification_timeout_blocks: u64,
    ) -> Vec<WaitingAttempt> {
        let mut expired = Vec::new();
        let mut keep = |waiting: &WaitingAttempt, timeout_blocks| {
            let is_expired = height - waiting.arrival_height >= timeout_blocks;
            expired.extend(is_expired.then_some(*waiting));
            !is_expired
        };
        self.buckets.retain(|_, bucket| {
            bucket.attempts.retain(|waiting| keep(waiting, window_timeout_blocks));
            !bucket.attempts.is_empty()
        });
        self.waiting_count = self.buckets.values().map(|bucket| bucket.attempts.len()).sum();
        self.unverified.retain(|(_, waiting)| keep(waiting, verification_timeout_blocks));
        expired
    }

    /// Takes the half of each list with the lowest priority.
    pub fn take_lower_half(&mut self) -> Vec<WaitingAttempt> {
        let mut shed = self.take_excess(self.waiting_count / 2);
        shed.extend(self.unverified.drain(self.unverified.len() / 2..).map(|(_, waiting)| waiting));
        shed
    }

    pub fn take_all(&mut self) -> Vec<WaitingAttempt> {
        let mut all = self.take_excess(0);
        all.append(&mut self.take_verifiable(|_| true));
        all
    }
}

impl Bucket {
    /// Payers take turns, and within a turn the payer with fewer attempts goes first, so a light
    /// payer wins even a window of one. The remaining ties go to the oldest attempt, or if
    /// `is_overloaded` to the newest block, which spares the winners a block of waiting.
    fn order_by_turn(&mut self, is_overloaded: bool) {
        if std::mem::replace(&mut self.is_ordered, true) {
            return;
        }
        let (mut payer_indexes, mut counts) = (HashMap::with_capacity(self.attempts.len()), vec![]);
        let take_turn = |waiting: &WaitingAttempt| {
            let payer_index =
                *payer_indexes.entry(waiting.attempt.transfer.from).or_insert_with(|| {
                    counts.push(0_u32);
                    counts.len() - 1
                });
            counts[payer_index] += 1;
            (counts[payer_index], payer_index)
        };
        let turns: Vec<_> = self.attempts.iter().map(take_turn).collect();
        let mut order: Vec<_> = (0_u32..)
            .zip(self.attempts.iter().zip(turns))
            .map(|(index, (waiting, (turn, payer_index)))| {
                let recency = if is_overloaded { waiting.arrival_height as u32 } else { 0 };
                (turn, counts[payer_index], Reverse(recency), index)
            })
            .collect();
        order.sort_unstable();
        self.attempts = order.iter().map(|&(.., index)| self.attempts[index as usize]).collect();
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{AccountId, Transfer};

    use super::*;

    fn create_queue(bids: &[(AccountId, Amount)]) -> AdmissionQueue {
        let mut queue = AdmissionQueue::default();
        for &(from, max_fee) in bids {
            let transfer = Transfer { id: Default::default(), from, to: 0, amount: 1, max_fee };
            let attempt = Attempt { transfer, slot: Default::default() };
            queue.push_waiting(max_fee, WaitingAttempt { attempt, arrival_height: 0 });
        }
        queue
    }

    fn get_payers(attempts: Vec<WaitingAttempt>) -> Vec<AccountId> {
        attempts.iter().map(|waiting| waiting.attempt.transfer.from).collect()
    }

    #[test]
    fn higher_bids_win_and_equal_bids_take_turns() {
        let mut queue = create_queue(&[(1, 5), (1, 5), (1, 5), (2, 5), (3, 9), (4, 0), (5, 1)]);
        assert_eq!(get_payers(queue.take_winners(3, true)), [3, 2, 1]);
        queue.record_losers();
        assert_eq!(
            (queue.clearing_fee, queue.losing_bids),
            (5, LosingBids { count: 4, median: 1 })
        );
        assert_eq!(get_payers(queue.take_excess(1)), [4, 5, 1]);
        assert_eq!((queue.get_length(), queue.take_all().len(), queue.get_length()), (1, 1, 0));
    }
}
