//! The attempts that wait, unsaved, for one destination, and their order of priority.
//!
//! Attempts are bucketed by bid as they arrive. An allocation takes whole buckets, orders only the
//! one that the window splits, and leaves the losers where they are. See journal/waiting-path.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use bursa_protocol::Amount;

use crate::builder::Attempt;
use crate::leader::auction::BidStatus;
use crate::leader::fair_share::assign_turns;
use crate::leader::waiting_demand::{CountedDebit, WaitingDemand};
use crate::leader::window_allocator::AUCTION_COUNT_MAX;
use crate::message::LosingBids;

/// With this many attempts per unit of window, most are refused whatever their order.
const OVERLOAD_RATIO: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct WindowQueue {
    /// Attempts that get the next window without a fee, oldest first.
    exempt: VecDeque<WaitingAttempt>,
    /// The other funded attempts that wait for window, by bid. No bucket is empty.
    buckets: BTreeMap<Amount, Bucket>,
    bid_count: usize,
    /// How many of them are not `Funded`.
    void_count: usize,
    pub demand: WaitingDemand,
    /// Attempts that wait for a fresh account count, each with the number of the delivery whose
    /// feedback has one.
    unverified: Vec<(u64, WaitingAttempt)>,
    /// The highest funded bid that the latest auction refused.
    pub clearing_fee: Amount,
    pub losing_bids: LosingBids,
    /// What the latest auction had to allocate.
    pub last_window: usize,
    pub last_auction_height: Option<u64>,
    /// Like `clearing_fee`, but absent if it refused none, and kept until the next auction.
    pub last_refused_bid: Option<Amount>,
}

#[derive(Clone, Copy, Debug)]
pub struct WaitingAttempt {
    pub attempt: Attempt,
    pub arrival_height: u64,
    /// How long it had waited for its original by `arrival_height`.
    pub refund_wait_blocks: u32,
    pub bid: Amount,
    /// As of its arrival, or of the latest auction.
    pub status: BidStatus,
    /// How many auctions it may enter.
    pub auction_count: u8,
    /// See [`WaitingDemand::add_attempt`].
    pub counted_debit: Option<CountedDebit>,
}

impl WaitingAttempt {
    pub fn new(attempt: &Attempt, arrival_height: u64) -> Self {
        let (bid, status) = (attempt.transfer.max_fee, BidStatus::Funded);
        Self {
            attempt: *attempt,
            arrival_height,
            refund_wait_blocks: 0,
            bid,
            status,
            auction_count: AUCTION_COUNT_MAX,
            counted_debit: None,
        }
    }

    /// Whether a funded attempt is refused if it loses the auction of block `height`.
    pub fn is_last_auction(&self, height: u64) -> bool {
        height - self.arrival_height >= u64::from(self.auction_count) - 1
    }
}

#[derive(Clone, Debug, Default)]
struct Bucket {
    attempts: VecDeque<WaitingAttempt>,
    /// No attempt has arrived since the last [`Bucket::order_by_turn`].
    is_ordered: bool,
}

impl WindowQueue {
    #[inline]
    pub fn get_length(&self) -> usize {
        self.get_waiting_count() + self.unverified.len()
    }

    /// Returns the number of attempts that wait only for window.
    #[inline]
    pub fn get_waiting_count(&self) -> usize {
        self.exempt.len() + self.bid_count
    }

    /// Returns the number of those that are not exempt.
    pub fn get_bid_count(&self) -> usize {
        self.bid_count
    }

    pub fn has_exempt(&self) -> bool {
        !self.exempt.is_empty()
    }

    pub fn push_exempt(&mut self, waiting: WaitingAttempt) {
        self.demand.add_attempt(&waiting.attempt.transfer, waiting.counted_debit);
        self.exempt.push_back(waiting);
    }

    /// Takes the oldest exempt attempts, up to `count_max`.
    pub fn take_exempt(&mut self, count_max: usize) -> Vec<WaitingAttempt> {
        let attempts = Vec::from_iter(self.exempt.drain(..count_max.min(self.exempt.len())));
        for waiting in &attempts {
            self.demand.remove_attempt(&waiting.attempt.transfer, waiting.counted_debit);
        }
        attempts
    }

    pub fn get_void_count(&self) -> usize {
        self.void_count
    }

    pub fn push_waiting(&mut self, waiting: WaitingAttempt) {
        self.demand.add_attempt(&waiting.attempt.transfer, waiting.counted_debit);
        self.void_count += usize::from(waiting.status != BidStatus::Funded);
        let bucket = self.buckets.entry(waiting.bid).or_default();
        bucket.attempts.push_back(waiting);
        bucket.is_ordered = false;
        self.bid_count += 1;
    }

    pub fn push_unverified(&mut self, probe_number: u64, waiting: WaitingAttempt) {
        self.unverified.push((probe_number, waiting));
    }

    pub fn clear_auction_result(&mut self) {
        (self.clearing_fee, self.losing_bids) = Default::default();
        self.demand.trim_capacity();
    }

    /// Takes up to `window` attempts with the highest priority, of those that bid at least `base_fee`.
    pub fn take_winners(&mut self, window: usize, base_fee: Option<Amount>) -> Vec<WaitingAttempt> {
        let mut winners = Vec::with_capacity(window.min(self.bid_count));
        while winners.len() < window
            && let Some(mut highest) = self.buckets.last_entry()
            && base_fee <= Some(*highest.key())
        {
            let (bucket, count) = (highest.get_mut(), window - winners.len());
            if bucket.attempts.len() <= count {
                winners.extend(highest.remove().attempts);
            } else {
                // A flood of lower bids does not make these lose.
                let is_overloaded = bucket.attempts.len() / OVERLOAD_RATIO > count;
                bucket.order_by_turn(base_fee.is_some() && is_overloaded);
                winners.extend(bucket.attempts.drain(..count));
            }
        }
        self.record_removals(&winners);
        winners
    }

    /// Moves the attempts that arrived before `height` ahead of the others with the same bid.
    pub fn prioritize_older_than(&mut self, height: u64) {
        let is_old = |waiting: &WaitingAttempt| waiting.arrival_height < height;
        for bucket in self.buckets.values_mut().filter(|it| it.attempts.iter().any(is_old)) {
            bucket.order_by_turn(false);
            bucket.attempts.make_contiguous().sort_by_key(|waiting| !is_old(waiting));
        }
    }

    /// Makes the current auction the last one of each funded attempt that bids at most `bid_max`.
    pub fn end_auctions_up_to(&mut self, bid_max: Amount) {
        let attempts = self.buckets.range_mut(..=bid_max).flat_map(|(_, it)| &mut it.attempts);
        for waiting in attempts.filter(|waiting| waiting.status == BidStatus::Funded) {
            waiting.auction_count = 1;
        }
    }

    fn record_removals(&mut self, attempts: &[WaitingAttempt]) {
        self.bid_count -= attempts.len();
        for waiting in attempts {
            self.demand.remove_attempt(&waiting.attempt.transfer, waiting.counted_debit);
            self.void_count -= usize::from(waiting.status != BidStatus::Funded);
        }
    }

    /// Returns the `Funded` attempts, highest bid first.
    pub fn iter_funded(&self) -> impl Iterator<Item = &WaitingAttempt> {
        let attempts = self.buckets.values().rev().flat_map(|bucket| &bucket.attempts);
        attempts.filter(|waiting| waiting.status == BidStatus::Funded)
    }

    pub fn get_funded_bids(&self) -> impl Iterator<Item = Amount> {
        self.iter_funded().map(|waiting| waiting.bid)
    }

    /// Records the funded attempts that still wait as the losers of an allocation.
    pub fn record_losers(&mut self) {
        let count = self.bid_count - self.void_count;
        let median = self.get_funded_bids().nth(count / 2);
        if let Some(median) = median {
            self.losing_bids = LosingBids { count: count as u64, median };
        }
    }

    /// Takes the attempts with the lowest priority, until at most `count_max` wait for window.
    pub fn take_excess(&mut self, count_max: usize) -> Vec<WaitingAttempt> {
        let excess_count = self.bid_count.saturating_sub(count_max);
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
        self.record_removals(&excess);
        excess
    }

    /// Takes the unverified attempts whose probe the destination has confirmed.
    pub fn take_verifiable(&mut self, is_confirmed: impl Fn(u64) -> bool) -> Vec<WaitingAttempt> {
        let count = self.unverified.partition_point(|&(number, _)| is_confirmed(number));
        self.unverified.drain(..count).map(|(_, waiting)| waiting).collect()
    }

    /// `timeout_blocks` applies to the exempt and the unverified attempts.
    pub fn take_expired(
        &mut self,
        height: u64,
        get_window_timeout_blocks: impl Fn(&WaitingAttempt) -> u64,
        timeout_blocks: u64,
    ) -> Vec<WaitingAttempt> {
        let mut expired = Vec::new();
        self.buckets.retain(|_, bucket| {
            bucket.attempts.retain(|waiting| {
                let is_expired =
                    height - waiting.arrival_height >= get_window_timeout_blocks(waiting);
                expired.extend(is_expired.then_some(*waiting));
                !is_expired
            });
            !bucket.attempts.is_empty()
        });
        self.record_removals(&expired);
        let is_expired =
            |waiting: &WaitingAttempt| height - waiting.arrival_height >= timeout_blocks;
        // One that has waited for its payee's verification has arrived before those ahead of it.
        self.exempt.make_contiguous().sort_by_key(|waiting| waiting.arrival_height);
        let exempt_count = self.exempt.partition_point(is_expired);
        expired.append(&mut self.take_exempt(exempt_count));
        let unverified = self.unverified.extract_if(.., |(_, waiting)| is_expired(waiting));
        expired.extend(unverified.map(|(_, waiting)| waiting));
        expired
    }

    /// Takes the half of each list with the lowest priority. Exempt attempts go only after all bids.
    pub fn take_lower_half(&mut self) -> Vec<WaitingAttempt> {
        let mut shed = match self.bid_count {
            0 => self.take_exempt(self.exempt.len().div_ceil(2)),
            count => self.take_excess(count / 2),
        };
        shed.extend(self.unverified.drain(self.unverified.len() / 2..).map(|(_, waiting)| waiting));
        shed
    }

    pub fn take_all(&mut self) -> Vec<WaitingAttempt> {
        let mut all = self.take_excess(0);
        all.append(&mut self.take_exempt(usize::MAX));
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
        let turns = assign_turns(self.attempts.iter().map(|it| it.attempt.transfer.from));
        let mut order: Vec<_> = (0_u32..)
            .zip(self.attempts.iter().zip(turns))
            .map(|(index, (waiting, turn))| {
                let recency = if is_overloaded { waiting.arrival_height as u32 } else { 0 };
                (turn, Reverse(recency), index)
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

    fn create_queue(bids: &[(AccountId, Amount)]) -> WindowQueue {
        let mut queue = WindowQueue::default();
        for &(from, max_fee) in bids {
            let transfer = Transfer { id: Default::default(), from, to: 0, amount: 1, max_fee };
            let attempt = Attempt { transfer, slot: Default::default() };
            queue.push_waiting(WaitingAttempt::new(&attempt, 0));
        }
        queue
    }

    #[test]
    fn an_old_second_attempt_precedes_the_newer_attempts_of_its_bid() {
        let mut queue = create_queue(&[(1, 0), (1, 0)]);
        let first = queue.buckets[&0].attempts[0];
        for (from, bid) in [(2, 0), (3, 0), (4, 1)] {
            let mut waiting = WaitingAttempt { arrival_height: 5, bid, ..first };
            waiting.attempt.transfer.from = from;
            queue.push_waiting(waiting);
        }
        assert_eq!(get_payers(queue.clone().take_winners(3, None)), [4, 2, 3]);
        queue.prioritize_older_than(5);
        assert_eq!(get_payers(queue.take_winners(3, None)), [4, 1, 1]);
    }

    fn get_payers(attempts: Vec<WaitingAttempt>) -> Vec<AccountId> {
        attempts.iter().map(|waiting| waiting.attempt.transfer.from).collect()
    }

    #[test]
    fn higher_bids_win_and_equal_bids_take_turns() {
        let mut queue = create_queue(&[(1, 5), (1, 5), (1, 5), (2, 5), (3, 9), (4, 0), (5, 1)]);
        assert_eq!(get_payers(queue.take_winners(3, Some(0))), [3, 2, 1]);
        queue.record_losers();
        assert_eq!(
            (queue.get_funded_bids().next(), queue.losing_bids),
            (Some(5), LosingBids { count: 4, median: 1 })
        );
        assert_eq!(get_payers(queue.take_excess(1)), [4, 5, 1]);
        assert_eq!((queue.get_length(), queue.take_all().len(), queue.get_length()), (1, 1, 0));
    }
}
