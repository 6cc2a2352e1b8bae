//! The leader's volatile state for one destination: feedback, retransmission and demand.

use bursa_protocol::{Amount, ShardId};

use super::Output;
use super::admission::WaitingAttempt;
use crate::entry::PairUpdate;
use crate::ledger::Ledger;
use crate::limits::Limits;
use crate::message::{Body, Delivery, Demand, Feedback, LosingBids, Serial};
use crate::pair::{Halt, Outgoing, Window};
use crate::policy::FeeFactor;

/// A congested destination repeats its fee every block, so an older one is void.
const FEE_LIFETIME_BLOCKS: u64 = 3;

/// The fixed-point scale of `offered_rate`.
const RATE_SCALE: u64 = 256;

/// Counters here include the entry in flight. If that entry is not applied, the leader is dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Outlink {
    pub next_send: u64,
    pub acknowledged: u64,
    pub window: Window,
    pub account_count: u64,
    pub is_halted: bool,

    /// Receipts below this sequence were sent and are presumed to arrive.
    pub next_transmit: u64,
    /// The number of the last delivery sent, and of the last one that the destination confirmed.
    pub sent_number: u64,
    pub confirmed_number: u64,
    /// Probes repeat until this delivery is confirmed. They do not raise it, or they would never end.
    required_number: u64,
    /// A gap reported for deliveries up to this number has been retransmitted already.
    retransmitted_number: u64,
    /// The delivery that is being timed, and the height at which it was sent.
    timed_delivery: Option<(u64, u64)>,
    round_trip_blocks: u64,
    /// The height of the first delivery since the last feedback.
    silent_since: Option<u64>,
    last_sent_height: u64,
    /// Where the sender holds this link's unprocessed feedback.
    pub feedback_index: Option<usize>,
    feedback_serial: Serial,
    feedback_height: u64,
    /// The destination's view of `window.released`.
    confirmed_released: u64,
    base_fee: Option<Amount>,
    pub backlog: u64,

    /// Funded attempts that wait for window, and attempts that wait for a fresh account count.
    pub waiting: Vec<WaitingAttempt>,
    pub unverified: Vec<WaitingAttempt>,
    /// The highest losing bid of the latest auction.
    pub clearing_fee: Amount,
    pub losing_bids: LosingBids,
    offered_height: u64,
    offered_count: u64,
    /// A moving average of `offered_count`, times `RATE_SCALE`.
    offered_rate: u64,
    pub fee_factor: FeeFactor,
}

impl Outlink {
    pub fn new(pair: &Outgoing) -> Self {
        let mut link = Self::default();
        link.load_pair(pair);
        link
    }

    /// Takes the counters from `pair`, which no entry in flight may change.
    pub fn load_pair(&mut self, pair: &Outgoing) {
        (self.next_send, self.acknowledged) = (pair.get_next_send(), pair.acknowledged.sequence);
        (self.window, self.account_count) = (pair.window, pair.account_count);
        self.is_halted = pair.halt.is_some();
        self.next_transmit = self.acknowledged;
    }

    #[inline]
    pub fn get_remaining_window(&self) -> u64 {
        self.window.get_remaining(self.next_send)
    }

    /// Returns the base fee if the destination is congested.
    #[inline]
    pub fn get_base_fee(&self, height: u64) -> Option<Amount> {
        self.base_fee.filter(|_| height <= self.feedback_height + FEE_LIFETIME_BLOCKS)
    }

    /// Returns the fee that a transfer must offer to have a chance.
    pub fn get_current_fee(&self, height: u64) -> Amount {
        self.get_base_fee(height).map_or(0, |base_fee| base_fee.max(self.clearing_fee))
    }

    pub fn get_silence_blocks(&self, height: u64) -> u64 {
        self.silent_since.map_or(0, |since| height.saturating_sub(since))
    }

    /// Returns the number of the next delivery, which the destination must confirm.
    pub fn require_confirmation(&mut self) -> u64 {
        self.required_number = self.sent_number + 1;
        self.required_number
    }

    pub fn get_waiting_count(&self) -> usize {
        self.waiting.len() + self.unverified.len()
    }

    #[inline]
    pub fn count_offer(&mut self, height: u64) {
        if self.offered_height != height {
            (self.offered_height, self.offered_count) = (height, 0);
        }
        self.offered_count += 1;
    }

    /// Checks `feedback` for a rewind of either end, and returns the halt to commit, if any.
    ///
    /// The feedback's counters were committed, and `pair` is fully applied. So a contradiction is
    /// real however old the message is, unless this leader is deposed, and then the entry that
    /// would halt the pair cannot commit.
    pub fn check_feedback(&mut self, pair: &Outgoing, feedback: &Feedback) -> Option<PairUpdate> {
        let Feedback { resume_count, next_expected, .. } = *feedback;
        let is_consistent = !feedback.is_halted
            && (next_expected < pair.acknowledged.sequence
                || pair.get_checksum(next_expected) == Some(feedback.checksum));
        let must_halt = resume_count > pair.resume_count
            || resume_count == pair.resume_count && !is_consistent && pair.halt.is_none();
        self.is_halted |= must_halt;
        must_halt.then_some(PairUpdate::HaltOutgoing { resume_count, halt: Halt::default() })
    }

    /// Takes the counters and hints of a consistent `feedback`. Returns whether to send now.
    pub fn accept_feedback(&mut self, feedback: &Feedback, nonce: u64, height: u64) -> bool {
        self.acknowledged = self.acknowledged.max(feedback.next_expected);
        self.next_transmit = self.next_transmit.max(self.acknowledged);
        self.window.merge(feedback.window);
        self.account_count = self.account_count.max(feedback.account_count);
        if !self.feedback_serial.is_superseded_by(feedback.serial) {
            return false;
        }
        self.feedback_serial = feedback.serial;
        self.feedback_height = height;
        self.silent_since = None;
        self.confirmed_released = feedback.window.released;
        (self.base_fee, self.backlog) = (feedback.base_fee, feedback.backlog);
        if feedback.confirmed.nonce != nonce {
            // The destination has not heard from this leader. One of the two is new.
            return feedback.confirmed == Serial::default();
        }

        let number = feedback.confirmed.number.min(self.sent_number);
        self.confirmed_number = self.confirmed_number.max(number);
        if let Some((_, sent_height)) = self.timed_delivery.take_if(|timed| timed.0 <= number) {
            self.round_trip_blocks = height - sent_height;
        }
        // Retransmitting once per round trip keeps one loss from multiplying the traffic.
        let Some(gap) = feedback.resend_from.filter(|_| number > self.retransmitted_number) else {
            return false;
        };
        self.next_transmit = gap.clamp(self.acknowledged, self.next_transmit);
        self.retransmitted_number = self.sent_number;
        true
    }

    /// Returns the window beyond the base that covers the demand until the next grant arrives.
    fn get_extra_window(&self, limits: &Limits) -> u64 {
        let blocks = self.round_trip_blocks.min(2 * limits.round_trip_blocks) + 1;
        self.offered_rate * blocks / RATE_SCALE + self.waiting.len() as u64
    }

    pub fn update_offered_rate(&mut self, height: u64) {
        let count = if self.offered_height == height { self.offered_count } else { 0 };
        let sample = count * RATE_SCALE;
        // A sharp drop is the end of a burst. Averaging it would keep requesting unused window.
        let has_ended = 4 * (sample + RATE_SCALE) < self.offered_rate
            || sample + self.offered_rate < RATE_SCALE / 16;
        self.offered_rate = if has_ended { sample } else { (3 * self.offered_rate + sample) / 4 };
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
            || self.confirmed_number < self.required_number
            || self.confirmed_released < self.window.released
            || self.get_waiting_count() > 0
            || self.is_halted
    }

    /// Forgets lost deliveries once none needs an answer, so that idleness is not taken for silence.
    pub fn stop_timers(&mut self) {
        if !self.is_unanswered() {
            (self.silent_since, self.timed_delivery) = (None, None);
        }
    }

    /// Whether the link needs no work at the next seal.
    pub fn is_idle(&self) -> bool {
        !self.is_unanswered() && self.offered_rate == 0 && self.fee_factor == FeeFactor::default()
    }

    /// Whether the seal of block `height` must send: to report demand, or because of a timeout.
    pub fn is_due(&self, height: u64) -> bool {
        let is_contended = self.get_base_fee(height).is_some() && self.offered_height == height;
        let has_timed_out = self.last_sent_height < height || self.silent_since.is_none();
        is_contended || !self.waiting.is_empty() || (self.is_unanswered() && has_timed_out)
    }

    /// Sends at most `receipt_limit` of the receipts that were not sent yet, or else a probe.
    pub fn transmit(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        nonce: u64,
        receipt_limit: u64,
        output: &mut Output,
    ) {
        let pair = &ledger.outgoing[peer as usize];
        assert_eq!(self.next_send, pair.get_next_send(), "next_send for shard {peer}");
        let limit = if self.is_halted { 0 } else { receipt_limit };
        let range =
            self.next_transmit..self.next_send.min(self.next_transmit.saturating_add(limit));
        self.next_transmit = range.end;
        let limits = &ledger.limits;
        let window = limits.base_window + self.get_extra_window(limits);
        for mut delivery in Delivery::split_outbox(pair, range) {
            self.sent_number += 1;
            delivery.demand = Some(Demand {
                serial: Serial { nonce, number: self.sent_number },
                requested_limit: self.next_send + self.window.released + window,
                offered_count: self.offered_count,
                height: self.offered_height,
                losing_bids: self.losing_bids,
            });
            output.messages.push((peer, ledger.create_message(Body::Delivery(delivery))));
        }
        self.last_sent_height = ledger.get_stamp().height;
        self.silent_since.get_or_insert(ledger.get_height());
        self.timed_delivery.get_or_insert((self.sent_number, ledger.get_height()));
    }
}
