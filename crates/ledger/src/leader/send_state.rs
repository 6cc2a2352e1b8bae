//! The leader's volatile state for one destination: the window, and what feedback has said.

mod demand_estimator;
mod flood_filter;
mod retransmitter;
mod window_queue;

use std::sync::Arc;

use bursa_protocol::*;

pub use self::demand_estimator::DemandEstimator;
use self::flood_filter::FloodFilter;
use self::retransmitter::Retransmitter;
pub use self::window_queue::WaitingAttempt;
use self::window_queue::WindowQueue;
use super::Output;
use crate::accounts::AssetAccountSets;
use crate::entry::PairUpdate;
use crate::ledger::Ledger;
use crate::limits::Limits;
use crate::message::{Body, Delivery, Demand, Feedback, Serial};
use crate::pair::{Halt, Outgoing, Window};
use crate::policy::PairLoad;

/// A congested destination repeats its fee every block, so an older one is void.
const FEE_LIFETIME_BLOCKS: u64 = 3;

/// Counters here include the entries in flight. If one is not applied, the leader is dropped.
#[derive(Clone, Debug, Default)]
pub struct SendState {
    pub next_send: u64,
    pub acknowledged: u64,
    pub window: Window,
    pub account_count: u64,
    /// From this term's feedback, which always repeats them.
    pub asset_accounts: Option<Arc<AssetAccountSets>>,
    pub is_halted: bool,

    /// Where the sender holds this link's unprocessed feedback.
    pub feedback_index: Option<usize>,
    feedback_serial: Serial,
    feedback_height: u64,
    /// The destination's view of `window.released`.
    confirmed_released: u64,
    base_fee: Option<Amount>,
    pub backlog: u64,

    pub retransmitter: Retransmitter,
    pub demand: DemandEstimator,
    pub queue: WindowQueue,
    flood_filter: Option<Box<FloodFilter>>,
    /// The legs of waiting splits, which are not in `queue`.
    pub waiting_leg_count: u64,
    /// The block whose auction leaves the window to a transaction that outbids every transfer.
    pub accumulation_height: Option<u64>,
    /// See [`PairLoad::state`].
    pub policy_state: u64,
}

impl SendState {
    /// `confirmed_end` is present for a link that was unloaded, and is at least its last number.
    pub fn new(pair: &Outgoing, demand: DemandEstimator, confirmed_end: Option<u64>) -> Self {
        let mut link = Self { demand, ..Self::default() };
        link.load_pair(pair);
        if let Some(number) = confirmed_end {
            link.retransmitter.resume_after(number);
            link.confirmed_released = pair.window.released;
        }
        link
    }

    /// Returns the last delivery's number if [`Self::new`] can recreate all but outdated hints.
    pub fn prepare_unload(&self, ledger: &Ledger, peer: ShardId) -> Option<u64> {
        let (height, limits) = (ledger.get_height(), &ledger.limits);
        let is_applied = || {
            let pair = &ledger.outgoing[peer as usize];
            (self.acknowledged, self.next_send, self.window, self.account_count)
                == (
                    pair.acknowledged.sequence,
                    pair.get_next_send(),
                    pair.window,
                    pair.account_count,
                )
        };
        let is_unloadable = !self.is_unanswered()
            && self.policy_state == 0
            && self.demand.is_negligible()
            && !self.demand.has_recent_offer(height)
            && self.feedback_index.is_none()
            && self.flood_filter.is_none()
            && self.get_base_fee(height).is_none()
            && self.get_remaining_window() <= limits.base_window + limits.get_release_threshold()
            && is_applied();
        self.retransmitter.get_confirmed_end().filter(|_| is_unloadable)
    }

    /// Takes the counters from `pair`, which no entry in flight may change.
    pub fn load_pair(&mut self, pair: &Outgoing) {
        (self.next_send, self.acknowledged) = (pair.get_next_send(), pair.acknowledged.sequence);
        (self.window, self.account_count) = (pair.window, pair.account_count);
        (self.is_halted, self.asset_accounts) = (pair.halt.is_some(), None);
        self.retransmitter.restart_from(self.acknowledged);
    }

    #[inline]
    pub fn get_remaining_window(&self) -> u64 {
        self.window.get_remaining(self.next_send)
    }

    /// Returns the remaining window without the receipt that is kept for a sweep until the next seal.
    #[inline]
    pub fn get_free_window(&self) -> u64 {
        self.get_remaining_window().saturating_sub(self.demand.has_waiting_sweep().into())
    }

    #[inline]
    pub fn is_known_payee(&self, ledger: &Ledger, peer: ShardId, payee: AccountId) -> bool {
        let (index, _) = split_account(payee, ledger.config.shard_count);
        index < self.account_count && !ledger.is_skipped_account(peer, index)
            || self.is_other_payee(ledger, peer, payee)
    }

    /// Whether `payee` is a system account of `peer`, or one of its accounts of a later asset.
    #[inline(never)]
    fn is_other_payee(&self, ledger: &Ledger, peer: ShardId, payee: AccountId) -> bool {
        let shard_count = ledger.config.shard_count;
        self.asset_accounts.as_ref().is_some_and(|accounts| accounts.contains(payee, shard_count))
            || payee == get_asset_fee_account(get_asset(payee), peer)
            || is_issuer_account(payee)
    }

    /// Whether the destination has been silent for longer than an election takes.
    #[inline]
    pub fn is_unavailable(&self, ledger: &Ledger) -> bool {
        self.retransmitter.get_silence_blocks(ledger.get_height())
            >= ledger.limits.wait_timeout_blocks
    }

    /// Returns how many receipts wait for window.
    fn get_waiting_count(&self) -> u64 {
        self.queue.get_waiting_count() as u64 + self.waiting_leg_count
    }

    /// Returns the base fee if the destination is congested.
    #[inline]
    pub fn get_base_fee(&self, height: u64) -> Option<Amount> {
        self.base_fee.filter(|_| height <= self.feedback_height + FEE_LIFETIME_BLOCKS)
    }

    /// Returns the fee that a transfer must offer to have a chance.
    pub fn get_current_fee(&self, height: u64) -> Amount {
        self.get_base_fee(height).map_or(0, |base_fee| base_fee.max(self.queue.clearing_fee))
    }

    /// Returns the filter that counts the offers which have to wait or to bid.
    pub fn get_flood_filter(&mut self, ledger: &Ledger) -> &mut FloodFilter {
        self.flood_filter.get_or_insert_with(|| Box::new(FloodFilter::new(ledger, self.next_send)))
    }

    /// Counts such an offer, and returns whether it goes first and pays no fee.
    #[inline(never)]
    pub fn claim_exemption(&mut self, ledger: &Ledger, transfer: &Transfer) -> bool {
        let filter = self.get_flood_filter(ledger);
        let light_count = filter.count_offer(transfer.from, transfer.to);
        light_count.is_some_and(|count| filter.take_exemption(count))
    }

    pub fn seal_block(&mut self, height: u64) {
        self.demand.seal_block(height);
        // An idle link gets no further seal.
        let is_idle = self.is_idle();
        self.flood_filter.take_if(|filter| is_idle || !filter.seal_block(self.next_send));
    }

    pub fn get_load(&self, ledger: &Ledger, peer: ShardId) -> PairLoad {
        PairLoad {
            source: ledger.shard,
            destination: peer,
            shard_count: ledger.config.shard_count,
            height: ledger.get_height(),
            quota: ledger.limits.quota,
            fee_ceiling: ledger.settings.target.fee_ceiling,
            base_fee: self.get_current_fee(ledger.get_height()),
            backlog: self.backlog,
            unacknowledged_count: self.next_send - self.acknowledged,
            state: self.policy_state,
        }
    }

    /// Checks `feedback` for a rewind of either end, and returns the halt to commit, if any.
    pub fn check_feedback(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        feedback: &Feedback,
    ) -> Option<PairUpdate> {
        let (must_halt, resume_count) =
            (is_contradiction(ledger, peer, feedback), feedback.resume_count);
        self.is_halted |= must_halt;
        must_halt.then_some(PairUpdate::HaltOutgoing { resume_count, halt: Halt::default() })
    }

    /// Takes the counters and hints of a consistent `feedback`. Returns whether to send now.
    pub fn accept_feedback(&mut self, feedback: &Feedback, nonce: u64, height: u64) -> bool {
        self.acknowledged = self.acknowledged.max(feedback.next_expected);
        self.window.merge(feedback.window);
        self.account_count = self.account_count.max(feedback.account_count);
        if !self.feedback_serial.is_superseded_by(feedback.serial) {
            return false;
        }
        self.feedback_serial = feedback.serial;
        self.feedback_height = height;
        self.confirmed_released = feedback.window.released;
        (self.base_fee, self.backlog) = (feedback.base_fee, feedback.backlog);
        self.retransmitter.accept_feedback(feedback, nonce, height)
    }

    /// Returns the window beyond the base that covers the demand until the next grant arrives.
    fn get_extra_window(&self, limits: &Limits) -> u64 {
        let blocks = self.retransmitter.get_round_trip_blocks().min(2 * limits.round_trip_blocks);
        self.demand.predict_offers(blocks + 1) + self.get_waiting_count()
    }

    /// Hands back window that the demand does not justify. Returns whether there was any.
    pub fn release_surplus(&mut self, limits: &Limits) -> bool {
        let needed = limits.base_window + self.get_extra_window(limits);
        let hysteresis = limits.get_release_threshold() + self.get_extra_window(limits);
        let remaining = self.get_remaining_window();
        if remaining > needed + hysteresis {
            self.window.released += remaining - needed;
        }
        remaining > needed + hysteresis
    }

    /// Whether the destination owes an answer.
    pub fn is_unanswered(&self) -> bool {
        self.acknowledged < self.next_send
            || self.retransmitter.is_awaiting_confirmation()
            || self.confirmed_released < self.window.released
            || self.queue.get_length() > 0
            || self.waiting_leg_count > 0
            || self.is_halted
    }

    /// Forgets lost deliveries once none needs an answer, so that idleness is not taken for silence.
    pub fn stop_timers(&mut self) {
        if !self.is_unanswered() {
            self.retransmitter.stop_timers();
        }
    }

    /// Whether the link needs no work at the next seal.
    pub fn is_idle(&self) -> bool {
        !self.is_unanswered() && self.demand.is_idle() && self.policy_state == 0
    }

    /// Whether the seal of block `height` must send: to report demand, or because of a timeout.
    pub fn is_due(&self, height: u64, timeout_blocks: u64) -> bool {
        let is_contended = self.get_base_fee(height).is_some() && self.demand.height == height;
        let has_timed_out = self.retransmitter.has_timed_out(height, timeout_blocks);
        is_contended || self.get_waiting_count() > 0 || (self.is_unanswered() && has_timed_out)
    }

    /// Sends at most `receipt_limit` of the applied receipts that were not sent yet, or else a probe.
    pub fn transmit(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        nonce: u64,
        receipt_limit: u64,
        output: &mut Output,
    ) {
        let pair = &ledger.outgoing[peer as usize];
        let saved_end = pair.get_next_send();
        assert!(saved_end <= self.next_send, "next_send for shard {peer}");
        let limit = if self.is_halted { 0 } else { receipt_limit };
        let range = self.retransmitter.take_unsent(self.acknowledged..saved_end, limit);
        let limits = &ledger.limits;
        let window = limits.base_window + self.get_extra_window(limits);
        // Reports that queue up behind a stalled link or leader would all count for one block.
        let is_stalled = self.retransmitter.get_silence_blocks(ledger.get_stamp().height)
            > self.retransmitter.get_round_trip_blocks();
        let offered_count =
            if is_stalled { 0 } else { self.demand.get_report(ledger.get_height()) };
        for mut delivery in Delivery::split_outbox(pair, range) {
            delivery.demand = Some(Demand {
                serial: Serial { nonce, number: self.retransmitter.take_number() },
                requested_limit: self.next_send + self.window.released + window,
                offered_count,
                height: self.demand.height,
                losing_bids: self.queue.losing_bids,
                reported_height: ledger.get_reported_height(peer),
            });
            output.messages.push((peer, ledger.create_message(Body::Delivery(delivery))));
        }
        self.retransmitter.start_timers(ledger.get_stamp().height, ledger.get_height());
    }
}

/// The feedback's counters were committed. So if `ledger` is fully applied, a contradiction is real
/// however old the message is, unless this leader is deposed, and then the entry that would halt
/// the pair cannot commit.
pub fn is_contradiction(ledger: &Ledger, peer: ShardId, feedback: &Feedback) -> bool {
    let pair = &ledger.outgoing[peer as usize];
    let Feedback { resume_count, next_expected, .. } = *feedback;
    let is_consistent = !feedback.is_halted
        && feedback.skipped_account_count == ledger.get_peer_accounts(peer).gaps.count_indexes()
        && (next_expected < pair.acknowledged.sequence
            || pair.get_checksum(next_expected) == Some(feedback.checksum));
    resume_count > pair.resume_count
        || resume_count == pair.resume_count && !is_consistent && pair.halt.is_none()
}
