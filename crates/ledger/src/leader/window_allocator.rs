//! Admission of cross-shard transfers: who gets a pair's window, and at what fee.
//!
//! Bids and fees are prices here, and become amounts of the payer's asset as they leave. See [`FeeScale`].

use bursa_protocol::*;

use super::auction::{BidStatus, Reservations};
use super::send_state::{SendState, WaitingAttempt};
use super::waiting_demand::CountedDebit;
use crate::builder::{Attempt, EntryBuilder, Funds, Role, TransferContext};
use crate::holds::decide::reserve_funds;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::ledger::Ledger;
use crate::policy::{AllocationMode, CongestionPolicy};
use crate::transfers::decide::save_transfer;

/// The most auctions that an attempt enters before it is refused.
pub const AUCTION_COUNT_MAX: u8 = 2;

/// A queue of up to this length costs too little for its order or its memory to matter.
const SHORT_QUEUE_LENGTH: usize = 1024;

/// Between seals, a window is allocated once it covers this fraction of the queue. That bounds how
/// often the queue is ordered per attempt that it serves.
const ALLOCATION_DIVISOR: usize = 8;

/// The admission rules, applied to one link during one entry.
pub struct WindowAllocator<'a> {
    link: &'a mut SendState,
    peer: ShardId,
    rule: AllocationRule,
    ledger: &'a Ledger,
    height: u64,
}

/// A policy with its mode, which the per-transfer path reads without a dynamic call.
#[derive(Clone, Copy, Debug)]
pub struct AllocationRule {
    pub policy: &'static dyn CongestionPolicy,
    pub mode: AllocationMode,
}

impl<'a> WindowAllocator<'a> {
    #[inline]
    pub fn new(
        link: &'a mut SendState,
        peer: ShardId,
        rule: AllocationRule,
        ledger: &'a Ledger,
    ) -> Self {
        Self { link, peer, rule, ledger, height: ledger.get_height() }
    }

    /// Decides a new attempt, or makes it wait.
    #[inline(always)]
    pub fn offer_attempt(
        &mut self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        refund_wait_blocks: u32,
    ) {
        let (attempt, payee) = (&context.attempt, context.attempt.transfer.to);
        if self.link.is_halted {
            self.refuse(builder, attempt, RetryReason::DestinationUnavailable);
        } else if self.is_known_payee(payee) {
            self.offer_verified(builder, context, self.height, refund_wait_blocks);
        } else if payee >= ACCOUNT_ID_END {
            builder.reject(context, RejectReason::UnknownAccount);
        } else if self.is_unavailable() {
            self.refuse(builder, attempt, RetryReason::DestinationUnavailable);
        } else {
            let waiting =
                WaitingAttempt { refund_wait_blocks, ..WaitingAttempt::new(attempt, self.height) };
            self.link.queue.push_unverified(self.link.retransmitter.get_next_number(), waiting);
        }
    }

    #[inline]
    fn is_known_payee(&self, payee: AccountId) -> bool {
        self.link.is_known_payee(self.ledger, self.peer, payee)
    }

    #[inline]
    fn is_unavailable(&self) -> bool {
        self.link.is_unavailable(self.ledger)
    }

    #[inline(always)]
    fn offer_verified(
        &mut self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        arrival_height: u64,
        refund_wait_blocks: u32,
    ) {
        let attempt = &context.attempt;
        let funds = match builder.check_funds(context) {
            Ok(funds) => funds,
            Err(reason) => return builder.reject(context, reason),
        };
        if matches!(context.role, Role::Reservation) {
            return reserve_funds(builder, context, funds);
        }
        let status = self.link.queue.demand.get_transfer_status(builder, context, funds);
        if status == BidStatus::Funded {
            self.link
                .demand
                .count_offer(self.height, arrival_height - u64::from(refund_wait_blocks));
        }
        if self.rule.mode == AllocationMode::Windowless {
            return self.offer_without_window(
                builder,
                context,
                self.get_bid(attempt, funds),
                funds,
            );
        }

        let (base_fee, queue) = (self.link.get_base_fee(self.height), &self.link.queue);
        let has_window = self.link.get_free_window() > 0;
        if self.is_unavailable() {
            return self.refuse(builder, attempt, RetryReason::DestinationUnavailable);
        }
        let is_uncontended = base_fee.is_none() && has_window && queue.get_waiting_count() == 0;
        let is_exempt =
            !is_uncontended && self.link.claim_exemption(self.ledger, &attempt.transfer);
        if is_uncontended || is_exempt && has_window && !self.link.queue.has_exempt() {
            return self.save(builder, context, 0, funds);
        }
        let bid = self.get_bid(attempt, funds);
        if !is_exempt && Some(bid) < base_fee {
            return self.refuse(builder, attempt, RetryReason::FeeTooLow);
        }
        let waiting = WaitingAttempt {
            attempt: *attempt,
            arrival_height,
            refund_wait_blocks,
            bid,
            status,
            auction_count: AUCTION_COUNT_MAX,
            counted_debit: (status == BidStatus::Funded).then(|| CountedDebit::new(context)),
        };
        match is_exempt {
            true => self.link.queue.push_exempt(waiting),
            false => self.link.queue.push_waiting(waiting),
        }
    }

    /// Returns the price that [`Self::get_fee_max`] pays.
    #[inline(always)]
    fn get_bid(&self, attempt: &Attempt, funds: Funds) -> Amount {
        self.get_scale(attempt).to_price(self.get_fee_max(attempt, funds))
    }

    /// Returns `max_fee`, limited by the fee ceiling and by what the payer can afford.
    #[inline(always)]
    fn get_fee_max(&self, attempt: &Attempt, funds: Funds) -> Amount {
        match self.rule.mode {
            AllocationMode::WindowOnly => 0,
            AllocationMode::Auction | AllocationMode::Windowless => {
                self.ledger.get_fee_max(&attempt.transfer).min(funds.remaining_balance)
            }
        }
    }

    #[inline(always)]
    fn get_scale(&self, attempt: &Attempt) -> FeeScale {
        self.ledger.get_fee_scale(attempt.transfer.from)
    }

    #[cold]
    fn offer_without_window(
        &mut self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        bid: Amount,
        funds: Funds,
    ) {
        let load = self.link.get_load(self.ledger, self.peer);
        let Some(fee) = self.rule.policy.price_transfer(&load) else {
            return builder.refuse(&context.attempt, RetryReason::Congested, 0);
        };
        if bid < fee {
            return self.refuse_at(builder, &context.attempt, RetryReason::FeeTooLow, fee);
        }
        self.save(builder, context, fee, funds);
        let load = self.link.get_load(self.ledger, self.peer);
        self.link.policy_state = self.rule.policy.update_state_after_save(&load);
    }

    #[inline(always)]
    fn save(
        &mut self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        price: Amount,
        funds: Funds,
    ) {
        let fee = if price == 0 { 0 } else { self.get_scale(&context.attempt).to_fee(price) };
        save_transfer(builder, context, self.peer, self.link.next_send, fee, funds);
        self.link.next_send += 1;
    }

    fn refuse(&self, builder: &mut EntryBuilder, attempt: &Attempt, reason: RetryReason) {
        self.refuse_at(builder, attempt, reason, self.link.get_current_fee(self.height));
    }

    fn refuse_at(
        &self,
        builder: &mut EntryBuilder,
        attempt: &Attempt,
        reason: RetryReason,
        price: Amount,
    ) {
        builder.refuse(attempt, reason, self.get_scale(attempt).to_fee(price));
    }

    /// Decides the waiting attempts that can be decided in this entry.
    pub fn serve(&mut self, builder: &mut EntryBuilder, is_seal: bool) {
        if builder.is_disk_full || self.link.is_halted {
            let reason = if builder.is_disk_full {
                RetryReason::DiskFull
            } else {
                RetryReason::DestinationUnavailable
            };
            let all = self.link.queue.take_all();
            return self.resolve(builder, &all, |control, builder, waiting, _| {
                control.refuse(builder, &waiting.attempt, reason);
            });
        }
        self.verify_payees(builder);
        while self.link.queue.has_exempt() && self.get_window() > 0 {
            let exempt = self.link.queue.take_exempt(self.get_window());
            self.save_winners(builder, &exempt, 0);
        }
        let (base_fee, window) = (self.link.get_base_fee(self.height), self.get_window());
        let waiting_count = self.link.queue.get_bid_count();
        let is_window_large = window > 0
            && (waiting_count <= SHORT_QUEUE_LENGTH
                || window >= waiting_count / ALLOCATION_DIVISOR);
        // A congested pair waits for the seal, so that early attempts cannot preempt higher bids.
        match base_fee {
            Some(base_fee) if is_seal => self.run_auction(builder, base_fee),
            None if is_seal || is_window_large => self.allocate_free_window(builder),
            _ => {}
        }
        if is_seal {
            self.expire_waiting(builder);
        }
        if base_fee.is_some() {
            self.refuse_excess(builder, window);
        }
    }

    /// Refuses the attempts that would lose the next auction, which has about as much window as the
    /// last. The highest of them stay for that auction only, which verifies them and takes its price.
    fn refuse_excess(&mut self, builder: &mut EntryBuilder, window: usize) {
        let window = window.max(self.link.queue.last_window).max(SHORT_QUEUE_LENGTH);
        let void_count = self.link.queue.get_void_count();
        if (self.link.queue.get_bid_count() - void_count) / 2 > window {
            let (queue, count_max) = (&mut self.link.queue, window + window / 4 + void_count);
            let excess = queue.take_excess(count_max + window / 8);
            for waiting in queue.take_excess(count_max) {
                queue.push_waiting(WaitingAttempt { auction_count: 1, ..waiting });
            }
            self.refuse_losers(builder, &excess);
        }
    }

    fn get_window(&self) -> usize {
        self.link.get_free_window() as usize
    }

    /// Calls `decide` for each attempt whose id was not settled while it waited.
    fn resolve(
        &mut self,
        builder: &mut EntryBuilder,
        attempts: &[WaitingAttempt],
        mut decide: impl FnMut(&mut Self, &mut EntryBuilder, &WaitingAttempt, &TransferContext),
    ) {
        builder.deduplicate_waiting(
            attempts,
            |waiting| &waiting.attempt,
            |builder, waiting, context| decide(self, builder, waiting, context),
        );
    }

    /// Rejects a payee only on an account count that was read after the attempt arrived.
    fn verify_payees(&mut self, builder: &mut EntryBuilder) {
        let SendState { queue, retransmitter, .. } = self.link;
        let answered = queue.take_verifiable(|number| retransmitter.is_confirmed(number));
        self.resolve(builder, &answered, |control, builder, waiting, context| {
            if control.is_known_payee(waiting.attempt.transfer.to) {
                let WaitingAttempt { arrival_height, refund_wait_blocks, .. } = *waiting;
                control.offer_verified(builder, context, arrival_height, refund_wait_blocks);
            } else {
                builder.reject(context, RejectReason::UnknownAccount);
            }
        })
    }

    /// Gives the window of a destination that is not congested to the highest bids.
    fn allocate_free_window(&mut self, builder: &mut EntryBuilder) {
        self.link.queue.last_window = self.get_window();
        if (1..self.link.queue.get_bid_count()).contains(&self.get_window()) {
            // Payers take turns, so a second transfer would otherwise expire in a queue that drains.
            let wait_blocks = self.ledger.limits.wait_timeout_blocks * 3 / 4;
            self.link.queue.prioritize_older_than(self.height.saturating_sub(wait_blocks));
        }
        // A winner that turns out to be settled or unfunded passes its window to the next round.
        while self.link.queue.get_bid_count() > 0 && self.get_window() > 0 {
            let winners = self.link.queue.take_winners(self.get_window(), None);
            self.save_winners(builder, &winners, 0);
        }
        self.link.queue.record_losers();
    }

    /// Gives the window to the highest bids. All pay the highest funded bid that loses its last
    /// auction, and at least `base_fee`. A newer loser may win the next one, since grants vary.
    fn run_auction(&mut self, builder: &mut EntryBuilder, base_fee: Amount) {
        self.link.queue.last_window = self.get_window();
        let previous_height = self.link.queue.last_auction_height.replace(self.height);
        let excluded = self.verify_bids(builder);
        let is_accumulating = self.link.accumulation_height == Some(self.height);
        let window = if is_accumulating { 0 } else { self.get_window() };
        let winners = self.link.queue.take_winners(window, Some(base_fee));
        // Such a bid has in effect lost twice. Its wait for a further auction would outlast its sender's
        // timeout, and so would that of the resend. See journal/small-batch-floods.md.
        if let Some(bid) = self.link.queue.last_refused_bid
            && previous_height.is_some_and(|height| height + 1 == self.height)
        {
            self.link.queue.end_auctions_up_to(bid);
        }
        let is_refused = |waiting: &&WaitingAttempt| {
            waiting.is_last_auction(self.height) || is_injected(InjectedBug::WaitingBidSetsPrice)
        };
        let refused_bid = self.link.queue.iter_funded().find(is_refused).map(|it| it.bid);
        let clearing_fee = refused_bid.unwrap_or(0);
        self.link.queue.last_refused_bid = refused_bid;
        self.link.queue.clearing_fee = clearing_fee;
        self.link.queue.record_losers();
        self.save_winners(builder, &winners, base_fee.max(clearing_fee));
        // The winners have settled the ids of some, and have spent the funds of others.
        self.resolve_funded(builder, &excluded, |control, _, waiting, _, _| {
            control.link.queue.push_waiting(*waiting);
        });
    }

    /// Updates each bid and its status for the splits, which are served before this seal's auction.
    pub fn update_bids(&mut self, builder: &mut EntryBuilder) {
        if self.link.is_halted || self.link.get_base_fee(self.height).is_none() {
            return;
        }
        for waiting in self.verify_bids(builder) {
            // The auction recomputes `bid`. 0 keeps the attempt behind those that excluded it.
            self.link.queue.push_waiting(WaitingAttempt { bid: 0, ..waiting });
        }
    }

    /// Leaves only attempts in the queue that can win together, each with the bid that its payer can
    /// afford now. Answers those that are settled or unfunded, and returns the others.
    fn verify_bids(&mut self, builder: &mut EntryBuilder) -> Vec<WaitingAttempt> {
        let (mut reservations, mut excluded) = (Reservations::default(), Vec::new());
        let attempts = self.link.queue.take_winners(usize::MAX, None);
        self.resolve_funded(builder, &attempts, |control, builder, waiting, context, funds| {
            let (fee_max, scale) =
                (control.get_fee_max(&waiting.attempt, funds), control.get_scale(&waiting.attempt));
            let create_waiting =
                |fee, status| WaitingAttempt { bid: scale.to_price(fee), status, ..*waiting };
            match reservations.add_bid(builder, context, fee_max, funds) {
                Ok((fee, status)) => control.link.queue.push_waiting(create_waiting(fee, status)),
                Err(status) => excluded.push(create_waiting(fee_max, status)),
            }
        });
        excluded
    }

    fn save_winners(
        &mut self,
        builder: &mut EntryBuilder,
        winners: &[WaitingAttempt],
        fee: Amount,
    ) {
        self.resolve_funded(
            builder,
            winners,
            |control, builder, waiting, context, funds| match fee
                <= control.get_bid(&waiting.attempt, funds)
            {
                true => control.save(builder, context, fee, funds),
                false => control.refuse_at(builder, &waiting.attempt, RetryReason::FeeTooLow, fee),
            },
        );
    }

    /// Like [`Self::resolve`], but rejects each attempt that its payer can no longer fund.
    fn resolve_funded(
        &mut self,
        builder: &mut EntryBuilder,
        attempts: &[WaitingAttempt],
        mut decide: impl FnMut(&mut Self, &mut EntryBuilder, &WaitingAttempt, &TransferContext, Funds),
    ) {
        self.resolve(builder, attempts, |control, builder, waiting, context| {
            match builder.check_funds(context) {
                Ok(funds) => decide(control, builder, waiting, context, funds),
                Err(reason) => builder.reject(context, reason),
            }
        });
    }

    fn expire_waiting(&mut self, builder: &mut EntryBuilder) {
        let (height, timeout) = (self.height, self.ledger.limits.wait_timeout_blocks);
        let current_fee = self.link.get_current_fee(height);
        let last_auction_height = self.link.queue.last_auction_height;
        let get_window_timeout = |waiting: &WaitingAttempt| {
            // It has not lost on price, and its payer's winners have paid less than they reserved.
            let is_deferred = waiting.status == BidStatus::Underfunded && waiting.bid > current_fee;
            // Also if the congestion has ended, or a flood's last losers would queue for many blocks.
            let is_auctioned = Some(waiting.arrival_height) <= last_auction_height;
            if is_auctioned && !is_deferred {
                u64::from(waiting.auction_count) - 1
            } else {
                timeout
            }
        };
        let expired = self.link.queue.take_expired(height, get_window_timeout, timeout);
        self.refuse_losers(builder, &expired)
    }

    /// Refuses the half of the waiting attempts with the lowest priority.
    pub fn shed_half(&mut self, builder: &mut EntryBuilder) {
        let shed = self.link.queue.take_lower_half();
        self.refuse_losers(builder, &shed)
    }

    fn refuse_losers(&mut self, builder: &mut EntryBuilder, losers: &[WaitingAttempt]) {
        let current_fee = self.link.get_current_fee(self.height);
        let is_silent = self.link.retransmitter.get_silence_blocks(self.height)
            > self.ledger.limits.round_trip_blocks;
        self.resolve(builder, losers, |control, builder, waiting, _| {
            let reason = if is_silent {
                RetryReason::DestinationUnavailable
            } else if waiting.bid < current_fee {
                RetryReason::FeeTooLow
            } else {
                RetryReason::Congested
            };
            control.refuse(builder, &waiting.attempt, reason);
        })
    }
}
