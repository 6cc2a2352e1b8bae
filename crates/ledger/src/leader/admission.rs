//! Admission of cross-shard transfers: who gets a pair's window, and at what fee.

use std::cmp::Reverse;

use bursa_protocol::*;
use hashbrown::HashMap;

use super::decisions::{Attempt, Decisions};
use super::outlink::Outlink;
use crate::ledger::Ledger;
use crate::message::LosingBids;
use crate::policy::Policy;

/// How many auctions an attempt enters before it is refused.
const AUCTION_COUNT_MAX: u64 = 2;

/// With this many attempts per unit of window, most are refused whatever their order.
const OVERLOAD_RATIO: u64 = 4;

/// The admission rules, applied to one link during one entry.
pub struct Gate<'a> {
    link: &'a mut Outlink,
    peer: ShardId,
    policy: Policy,
    ledger: &'a Ledger,
    height: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WaitingAttempt {
    attempt: Attempt,
    arrival_height: u64,
    /// `max_fee`, limited by the fee ceiling and by what the payer could afford on arrival.
    bid: Amount,
    /// For an unverified payee: the delivery whose feedback has a fresh account count.
    probe_number: u64,
}

impl<'a> Gate<'a> {
    #[inline]
    pub fn new(link: &'a mut Outlink, peer: ShardId, policy: Policy, ledger: &'a Ledger) -> Self {
        Self { link, peer, policy, ledger, height: ledger.get_height() }
    }

    /// Decides a new attempt, or makes it wait.
    #[inline]
    pub fn offer(&mut self, decisions: &mut Decisions, attempt: &Attempt) {
        let probe_number = self.link.sent_number + 1;
        let waiting =
            WaitingAttempt { attempt: *attempt, arrival_height: self.height, bid: 0, probe_number };
        let payee = attempt.transfer.to;
        if self.link.is_halted {
            self.refuse(decisions, &waiting, RetryReason::DestinationUnavailable);
        } else if self.is_known_payee(payee) {
            self.offer_verified(decisions, waiting);
        } else if payee >= ACCOUNT_ID_END {
            decisions.reject(attempt, RejectReason::UnknownAccount);
        } else if self.is_unavailable() {
            self.refuse(decisions, &waiting, RetryReason::DestinationUnavailable);
        } else {
            self.link.unverified.push(waiting);
        }
    }

    #[inline]
    fn is_known_payee(&self, payee: AccountId) -> bool {
        let (index, _) = split_account(payee, self.ledger.config.shard_count);
        index < self.link.account_count && !self.ledger.is_skipped_account(self.peer, index)
            || payee == get_fee_account(self.peer)
            || payee == ISSUER_ACCOUNT
    }

    fn is_unavailable(&self) -> bool {
        self.link.get_silence_blocks(self.height) >= self.ledger.limits.wait_timeout_blocks
    }

    #[inline]
    fn offer_verified(&mut self, decisions: &mut Decisions, mut waiting: WaitingAttempt) {
        let attempt = &waiting.attempt;
        let spare_funds = match decisions.get_spare_funds(&attempt.transfer) {
            Ok(spare_funds) => spare_funds,
            Err(reason) => return decisions.reject(attempt, reason),
        };
        self.link.count_offer(self.height);
        if self.policy != Policy::WindowOnly {
            waiting.bid =
                attempt.transfer.max_fee.min(self.ledger.config.fee_ceiling).min(spare_funds);
        }
        if !self.policy.has_window() {
            return self.offer_without_window(decisions, &waiting, spare_funds);
        }

        let has_window = self.link.get_remaining_window() > 0;
        match self.link.get_base_fee(self.height) {
            None if has_window && self.link.waiting.is_empty() => {
                self.save(decisions, attempt, 0, spare_funds);
            }
            None if !has_window && self.is_unavailable() => {
                self.refuse(decisions, &waiting, RetryReason::DestinationUnavailable);
            }
            Some(base_fee) if waiting.bid < base_fee => {
                self.refuse(decisions, &waiting, RetryReason::FeeTooLow);
            }
            _ => self.link.waiting.push(waiting),
        }
    }

    fn offer_without_window(
        &mut self,
        decisions: &mut Decisions,
        waiting: &WaitingAttempt,
        spare_funds: Amount,
    ) {
        let quota = self.ledger.limits.quota;
        let fee = self.link.get_current_fee(self.height).max(self.link.fee_factor.get_fee());
        let thresholds = self.policy.get_near_thresholds();
        if thresholds.is_some_and(|near| self.link.backlog >= near.refusal_quotas * quota) {
            return decisions.refuse(&waiting.attempt, RetryReason::Congested, 0);
        }
        if waiting.bid < fee {
            return decisions.refuse(&waiting.attempt, RetryReason::FeeTooLow, fee);
        }
        self.save(decisions, &waiting.attempt, fee, spare_funds);
        if self.policy == Policy::Polkadot && self.link.next_send - self.link.acknowledged > quota {
            self.link.fee_factor.increase(self.ledger.config.fee_ceiling);
        }
    }

    #[inline]
    fn save(
        &mut self,
        decisions: &mut Decisions,
        attempt: &Attempt,
        fee: Amount,
        spare_funds: Amount,
    ) {
        decisions.save(attempt, self.peer, self.link.next_send, fee, spare_funds);
        self.link.next_send += 1;
    }

    fn refuse(&self, decisions: &mut Decisions, waiting: &WaitingAttempt, reason: RetryReason) {
        decisions.refuse(&waiting.attempt, reason, self.link.get_current_fee(self.height));
    }

    /// Decides the waiting attempts that can be decided in this entry.
    pub fn serve(&mut self, decisions: &mut Decisions, is_seal: bool, is_disk_full: bool) {
        if is_disk_full || self.link.is_halted {
            let reason = if is_disk_full {
                RetryReason::DiskFull
            } else {
                RetryReason::DestinationUnavailable
            };
            let mut all = std::mem::take(&mut self.link.waiting);
            all.append(&mut self.link.unverified);
            return self.resolve(decisions, &all, |gate, decisions, waiting| {
                gate.refuse(decisions, waiting, reason);
            });
        }
        self.verify_payees(decisions);
        // A congested pair waits for the seal, so that early attempts cannot preempt higher bids.
        let base_fee = self.link.get_base_fee(self.height);
        if is_seal || (base_fee.is_none() && self.link.get_remaining_window() > 0) {
            self.allocate_window(decisions, base_fee);
        }
        if is_seal {
            self.expire_waiting(decisions, base_fee.is_some());
        }
    }

    /// Calls `decide` for each attempt whose id was not settled while it waited.
    fn resolve(
        &mut self,
        decisions: &mut Decisions,
        attempts: &[WaitingAttempt],
        mut decide: impl FnMut(&mut Self, &mut Decisions, &WaitingAttempt),
    ) {
        if attempts.is_empty() {
            return;
        }
        let transfers: Vec<_> = attempts.iter().map(|waiting| waiting.attempt.transfer).collect();
        decisions.deduplicate(
            &transfers,
            |index| attempts[index].attempt.slot,
            |decisions, index| decide(self, decisions, &attempts[index]),
        )
    }

    /// Rejects a payee only on an account count that was read after the attempt arrived.
    fn verify_payees(&mut self, decisions: &mut Decisions) {
        let confirmed_number = self.link.confirmed_number;
        let unverified = &mut self.link.unverified;
        let count = unverified.partition_point(|waiting| waiting.probe_number <= confirmed_number);
        let answered: Vec<_> = unverified.drain(..count).collect();
        self.resolve(decisions, &answered, |gate, decisions, waiting| {
            if gate.is_known_payee(waiting.attempt.transfer.to) {
                gate.offer_verified(decisions, *waiting);
            } else {
                decisions.reject(&waiting.attempt, RejectReason::UnknownAccount);
            }
        })
    }

    /// Gives the window to the highest bids. If the destination is congested, they pay the highest
    /// losing bid, and at least `base_fee`.
    fn allocate_window(&mut self, decisions: &mut Decisions, base_fee: Option<Amount>) {
        let mut queue = std::mem::take(&mut self.link.waiting);
        let (length, window) = (queue.len() as u64, self.link.get_remaining_window());
        if base_fee.is_some() || length > window {
            let is_overloaded = base_fee.is_some() && length > OVERLOAD_RATIO * (window + 1);
            sort_by_priority(&mut queue, is_overloaded);
        }
        let mut losers = &queue[..];
        // A winner that turns out to be settled or unfunded passes its window to the next round.
        while !losers.is_empty() && self.link.get_remaining_window() > 0 {
            let winners;
            let count = self.link.get_remaining_window().min(losers.len() as u64);
            (winners, losers) = losers.split_at(count as usize);
            let highest_losing_bid = losers.first().map_or(0, |waiting| waiting.bid);
            let fee = base_fee.map_or(0, |base_fee| base_fee.max(highest_losing_bid));
            self.resolve(decisions, winners, |gate, decisions, waiting| {
                match decisions.get_spare_funds(&waiting.attempt.transfer) {
                    Ok(spare_funds) if fee <= waiting.bid.min(spare_funds) => {
                        gate.save(decisions, &waiting.attempt, fee, spare_funds);
                    }
                    Ok(_) => decisions.refuse(&waiting.attempt, RetryReason::FeeTooLow, fee),
                    Err(reason) => decisions.reject(&waiting.attempt, reason),
                }
            });
        }
        if let Some(highest) = losers.first() {
            self.link.clearing_fee = highest.bid;
            let median = losers[losers.len() / 2].bid;
            self.link.losing_bids = LosingBids { count: losers.len() as u64, median };
        }
        self.link.waiting = losers.to_vec();
    }

    fn expire_waiting(&mut self, decisions: &mut Decisions, is_congested: bool) {
        let (height, timeout) = (self.height, self.ledger.limits.wait_timeout_blocks);
        let window_timeout = if is_congested { AUCTION_COUNT_MAX - 1 } else { timeout };
        let is_expired = |timeout| {
            move |waiting: &mut WaitingAttempt| height - waiting.arrival_height >= timeout
        };
        let mut expired: Vec<_> =
            self.link.waiting.extract_if(.., is_expired(window_timeout)).collect();
        expired.extend(self.link.unverified.extract_if(.., is_expired(timeout)));
        self.refuse_losers(decisions, &expired)
    }

    /// Refuses the half of the waiting attempts with the lowest priority.
    pub fn shed_half(&mut self, decisions: &mut Decisions) {
        sort_by_priority(&mut self.link.waiting, false);
        let Outlink { waiting, unverified, .. } = self.link;
        let mut shed = waiting.split_off(waiting.len() / 2);
        shed.extend(unverified.drain(unverified.len() / 2..));
        self.refuse_losers(decisions, &shed)
    }

    fn refuse_losers(&mut self, decisions: &mut Decisions, losers: &[WaitingAttempt]) {
        let current_fee = self.link.get_current_fee(self.height);
        let is_silent =
            self.link.get_silence_blocks(self.height) > self.ledger.limits.round_trip_blocks;
        self.resolve(decisions, losers, |gate, decisions, waiting| {
            let reason = if is_silent {
                RetryReason::DestinationUnavailable
            } else if waiting.attempt.transfer.max_fee < current_fee {
                RetryReason::FeeTooLow
            } else {
                RetryReason::Congested
            };
            gate.refuse(decisions, waiting, reason);
        })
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
