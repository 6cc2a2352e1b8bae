//! Admission of cross-shard transfers: who gets a pair's window, and at what fee.

use bursa_protocol::*;

use super::decisions::{Attempt, Decisions, Funds};
use super::outlink::{Outlink, WaitingAttempt};
use crate::ledger::Ledger;
use crate::policy::{AdmissionMode, CongestionPolicy};

/// How many auctions an attempt enters before it is refused.
const AUCTION_COUNT_MAX: u64 = 2;

/// The admission rules, applied to one link during one entry.
pub struct AdmissionControl<'a> {
    link: &'a mut Outlink,
    peer: ShardId,
    rule: AdmissionRule,
    ledger: &'a Ledger,
    height: u64,
}

/// A policy with its mode, which the per-transfer path reads without a dynamic call.
#[derive(Clone, Copy, Debug)]
pub struct AdmissionRule {
    pub policy: &'static dyn CongestionPolicy,
    pub mode: AdmissionMode,
}

impl<'a> AdmissionControl<'a> {
    #[inline]
    pub fn new(
        link: &'a mut Outlink,
        peer: ShardId,
        rule: AdmissionRule,
        ledger: &'a Ledger,
    ) -> Self {
        Self { link, peer, rule, ledger, height: ledger.get_height() }
    }

    /// Decides a new attempt, or makes it wait.
    #[inline(always)]
    pub fn offer(&mut self, decisions: &mut Decisions, attempt: &Attempt) {
        let payee = attempt.transfer.to;
        if self.link.is_halted {
            self.refuse(decisions, attempt, RetryReason::DestinationUnavailable);
        } else if self.is_known_payee(payee) {
            self.offer_verified(decisions, attempt, self.height);
        } else if payee >= ACCOUNT_ID_END {
            decisions.reject(attempt, RejectReason::UnknownAccount);
        } else if self.is_unavailable() {
            self.refuse(decisions, attempt, RetryReason::DestinationUnavailable);
        } else {
            self.link.queue.unverified.push(WaitingAttempt {
                attempt: *attempt,
                arrival_height: self.height,
                bid: 0,
                probe_number: self.link.retransmitter.get_next_number(),
            });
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
        self.link.retransmitter.get_silence_blocks(self.height)
            >= self.ledger.limits.wait_timeout_blocks
    }

    #[inline(always)]
    fn offer_verified(
        &mut self,
        decisions: &mut Decisions,
        attempt: &Attempt,
        arrival_height: u64,
    ) {
        let funds = match decisions.check_funds(&attempt.transfer) {
            Ok(funds) => funds,
            Err(reason) => return decisions.reject(attempt, reason),
        };
        self.link.demand.count_offer(self.height);
        let bid = match self.rule.mode {
            AdmissionMode::WindowOnly => 0,
            AdmissionMode::Auction | AdmissionMode::Windowless => attempt
                .transfer
                .max_fee
                .min(self.ledger.config.fee_ceiling)
                .min(funds.remaining_balance),
        };
        if self.rule.mode == AdmissionMode::Windowless {
            return self.offer_without_window(decisions, attempt, bid, funds);
        }

        let has_window = self.link.get_remaining_window() > 0;
        match self.link.get_base_fee(self.height) {
            None if has_window && self.link.queue.waiting.is_empty() => {
                self.save(decisions, attempt, 0, funds);
            }
            None if !has_window && self.is_unavailable() => {
                self.refuse(decisions, attempt, RetryReason::DestinationUnavailable);
            }
            Some(base_fee) if bid < base_fee => {
                self.refuse(decisions, attempt, RetryReason::FeeTooLow);
            }
            _ => {
                let waiting =
                    WaitingAttempt { attempt: *attempt, arrival_height, bid, probe_number: 0 };
                self.link.queue.waiting.push(waiting);
            }
        }
    }

    #[cold]
    fn offer_without_window(
        &mut self,
        decisions: &mut Decisions,
        attempt: &Attempt,
        bid: Amount,
        funds: Funds,
    ) {
        let load = self.link.get_load(self.ledger, self.peer);
        let Some(fee) = self.rule.policy.price_transfer(&load) else {
            return decisions.refuse(attempt, RetryReason::Congested, 0);
        };
        if bid < fee {
            return decisions.refuse(attempt, RetryReason::FeeTooLow, fee);
        }
        self.save(decisions, attempt, fee, funds);
        let load = self.link.get_load(self.ledger, self.peer);
        self.link.policy_state = self.rule.policy.update_state_after_save(&load);
    }

    #[inline(always)]
    fn save(&mut self, decisions: &mut Decisions, attempt: &Attempt, fee: Amount, funds: Funds) {
        decisions.save(attempt, self.peer, self.link.next_send, fee, funds);
        self.link.next_send += 1;
    }

    fn refuse(&self, decisions: &mut Decisions, attempt: &Attempt, reason: RetryReason) {
        decisions.refuse(attempt, reason, self.link.get_current_fee(self.height));
    }

    /// Decides the waiting attempts that can be decided in this entry.
    pub fn serve(&mut self, decisions: &mut Decisions, is_seal: bool, is_disk_full: bool) {
        if is_disk_full || self.link.is_halted {
            let reason = if is_disk_full {
                RetryReason::DiskFull
            } else {
                RetryReason::DestinationUnavailable
            };
            let all = self.link.queue.take_all();
            return self.resolve(decisions, &all, |control, decisions, waiting| {
                control.refuse(decisions, &waiting.attempt, reason);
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
        let Outlink { queue, retransmitter, .. } = self.link;
        let answered = queue.take_verifiable(|number| retransmitter.is_confirmed(number));
        self.resolve(decisions, &answered, |control, decisions, waiting| {
            if control.is_known_payee(waiting.attempt.transfer.to) {
                control.offer_verified(decisions, &waiting.attempt, waiting.arrival_height);
            } else {
                decisions.reject(&waiting.attempt, RejectReason::UnknownAccount);
            }
        })
    }

    /// Gives the window to the highest bids. If the destination is congested, they pay the highest
    /// losing bid, and at least `base_fee`.
    fn allocate_window(&mut self, decisions: &mut Decisions, base_fee: Option<Amount>) {
        let window = self.link.get_remaining_window();
        let queue = self.link.queue.take_by_priority(window, base_fee.is_some());
        let mut losers = &queue[..];
        // A winner that turns out to be settled or unfunded passes its window to the next round.
        while !losers.is_empty() && self.link.get_remaining_window() > 0 {
            let winners;
            let count = self.link.get_remaining_window().min(losers.len() as u64);
            (winners, losers) = losers.split_at(count as usize);
            let highest_losing_bid = losers.first().map_or(0, |waiting| waiting.bid);
            let fee = base_fee.map_or(0, |base_fee| base_fee.max(highest_losing_bid));
            self.resolve(decisions, winners, |control, decisions, waiting| {
                match decisions.check_funds(&waiting.attempt.transfer) {
                    Ok(funds) if fee <= waiting.bid.min(funds.remaining_balance) => {
                        control.save(decisions, &waiting.attempt, fee, funds);
                    }
                    Ok(_) => decisions.refuse(&waiting.attempt, RetryReason::FeeTooLow, fee),
                    Err(reason) => decisions.reject(&waiting.attempt, reason),
                }
            });
        }
        self.link.queue.return_losers(losers);
    }

    fn expire_waiting(&mut self, decisions: &mut Decisions, is_congested: bool) {
        let (height, timeout) = (self.height, self.ledger.limits.wait_timeout_blocks);
        let window_timeout = if is_congested { AUCTION_COUNT_MAX - 1 } else { timeout };
        let expired = self.link.queue.take_expired(height, window_timeout, timeout);
        self.refuse_losers(decisions, &expired)
    }

    /// Refuses the half of the waiting attempts with the lowest priority.
    pub fn shed_half(&mut self, decisions: &mut Decisions) {
        let shed = self.link.queue.take_lower_half();
        self.refuse_losers(decisions, &shed)
    }

    fn refuse_losers(&mut self, decisions: &mut Decisions, losers: &[WaitingAttempt]) {
        let current_fee = self.link.get_current_fee(self.height);
        let is_silent = self.link.retransmitter.get_silence_blocks(self.height)
            > self.ledger.limits.round_trip_blocks;
        self.resolve(decisions, losers, |control, decisions, waiting| {
            let reason = if is_silent {
                RetryReason::DestinationUnavailable
            } else if waiting.attempt.transfer.max_fee < current_fee {
                RetryReason::FeeTooLow
            } else {
                RetryReason::Congested
            };
            control.refuse(decisions, &waiting.attempt, reason);
        })
    }
}
