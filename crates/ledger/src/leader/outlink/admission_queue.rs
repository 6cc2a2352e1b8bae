//! The attempts that wait, unsaved, for one destination, and their order of priority.

use std::cmp::Reverse;

use bursa_protocol::Amount;
use hashbrown::HashMap;

use crate::leader::decisions::Attempt;
use crate::message::LosingBids;

/// With this many attempts per unit of window, most are refused whatever their order.
const OVERLOAD_RATIO: u64 = 4;

#[derive(Clone, Debug, Default)]
pub struct AdmissionQueue {
    /// Funded attempts that wait for window, and attempts that wait for a fresh account count.
    pub waiting: Vec<WaitingAttempt>,
    pub unverified: Vec<WaitingAttempt>,
    /// The highest losing bid of the latest auction.
    pub clearing_fee: Amount,
    pub losing_bids: LosingBids,
}

#[derive(Clone, Copy, Debug)]
pub struct WaitingAttempt {
    pub attempt: Attempt,
    pub arrival_height: u64,
    /// `max_fee`, limited by the fee ceiling and by what the payer could afford on arrival.
    pub bid: Amount,
    /// For an unverified payee: the delivery whose feedback has a fresh account count.
    pub probe_number: u64,
}

impl AdmissionQueue {
    #[inline]
    pub fn get_length(&self) -> usize {
        self.waiting.len() + self.unverified.len()
    }

    pub fn clear_auction_result(&mut self) {
        (self.clearing_fee, self.losing_bids) = Default::default();
    }

    /// Takes the attempts that wait for window, with those that should get `window` first.
    pub fn take_by_priority(&mut self, window: u64, is_congested: bool) -> Vec<WaitingAttempt> {
        let length = self.waiting.len() as u64;
        if is_congested || length > window {
            let is_overloaded = is_congested && length > OVERLOAD_RATIO * (window + 1);
            sort_by_priority(&mut self.waiting, is_overloaded);
        }
        std::mem::take(&mut self.waiting)
    }

    /// Puts back the end of what [`Self::take_by_priority`] returned.
    pub fn return_losers(&mut self, losers: &[WaitingAttempt]) {
        if let Some(highest) = losers.first() {
            self.clearing_fee = highest.bid;
            let median = losers[losers.len() / 2].bid;
            self.losing_bids = LosingBids { count: losers.len() as u64, median };
        }
        self.waiting = losers.to_vec();
    }

    /// Takes the unverified attempts whose probe the destination has confirmed.
    pub fn take_verifiable(&mut self, is_confirmed: impl Fn(u64) -> bool) -> Vec<WaitingAttempt> {
        let count = self.unverified.partition_point(|waiting| is_confirmed(waiting.probe_number));
        self.unverified.drain(..count).collect()
    }

    pub fn take_expired(
        &mut self,
        height: u64,
        window_timeout_blocks: u64,
        verification_timeout_blocks: u64,
    ) -> Vec<WaitingAttempt> {
        let is_expired = |timeout_blocks| {
            move |waiting: &mut WaitingAttempt| height - waiting.arrival_height >= timeout_blocks
        };
        let unverified = self.unverified.extract_if(.., is_expired(verification_timeout_blocks));
        self.waiting.extract_if(.., is_expired(window_timeout_blocks)).chain(unverified).collect()
    }

    /// Takes the half of each list with the lowest priority.
    pub fn take_lower_half(&mut self) -> Vec<WaitingAttempt> {
        sort_by_priority(&mut self.waiting, false);
        let unverified = self.unverified.drain(self.unverified.len() / 2..);
        self.waiting.drain(self.waiting.len() / 2..).chain(unverified).collect()
    }

    pub fn take_all(&mut self) -> Vec<WaitingAttempt> {
        let mut all = std::mem::take(&mut self.waiting);
        all.append(&mut self.unverified);
        all
    }
}

/// Orders by bid. Equal bids take turns by payer, and within a turn the payer with fewer attempts
/// goes first, so a light payer wins even a window of one. The remaining ties go to the oldest
/// attempt, or if `is_overloaded` to the newest block, which spares the winners a block of waiting.
fn sort_by_priority(queue: &mut Vec<WaitingAttempt>, is_overloaded: bool) {
    let get_key = |waiting: &WaitingAttempt| (waiting.attempt.transfer.from, waiting.bid);
    let mut counts: HashMap<_, u32> = HashMap::with_capacity(queue.len());
    let mut take_turn = |waiting| {
        let count = counts.entry(get_key(waiting)).or_default();
        *count += 1;
        *count
    };
    let turns: Vec<u32> = queue.iter().map(&mut take_turn).collect();
    let mut order: Vec<_> = (0_u32..)
        .zip(queue.iter().zip(turns))
        .map(|(index, (waiting, turn))| {
            let recency = if is_overloaded { waiting.arrival_height } else { 0 };
            (Reverse(waiting.bid), turn, counts[&get_key(waiting)], Reverse(recency), index)
        })
        .collect();
    order.sort_unstable();
    *queue = order.iter().map(|&(.., index)| queue[index as usize]).collect();
}
