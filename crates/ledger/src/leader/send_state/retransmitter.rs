//! Numbers a pair's deliveries, matches feedback to them, and decides what to send again.

use std::ops::Range;

use crate::message::{Feedback, Serial};

#[derive(Clone, Debug, Default)]
pub struct Retransmitter {
    /// Receipts below this sequence were sent and are presumed to arrive.
    next_transmit: u64,
    /// The number of the last delivery sent, and of the last one that the destination confirmed.
    sent_number: u64,
    confirmed_number: u64,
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
}

impl Retransmitter {
    /// Continues an unloaded link, whose deliveries had numbers up to `number` and were all confirmed.
    pub fn resume_after(&mut self, number: u64) {
        (self.sent_number, self.confirmed_number) = (number, number);
    }

    /// Returns the number of the last delivery, if there is one and it is confirmed.
    pub fn get_confirmed_end(&self) -> Option<u64> {
        Some(self.sent_number).filter(|&number| number > 0 && self.is_confirmed(number))
    }

    /// Presumes that no receipt from `sequence` on has arrived.
    pub fn restart_from(&mut self, sequence: u64) {
        self.next_transmit = sequence;
    }

    #[inline]
    pub fn get_next_number(&self) -> u64 {
        self.sent_number + 1
    }

    /// Returns the number of the next delivery, which the destination must confirm.
    pub fn require_confirmation(&mut self) -> u64 {
        self.required_number = self.get_next_number();
        self.required_number
    }

    pub fn is_confirmed(&self, number: u64) -> bool {
        number <= self.confirmed_number
    }

    pub fn is_awaiting_confirmation(&self) -> bool {
        !self.is_confirmed(self.required_number)
    }

    pub fn get_round_trip_blocks(&self) -> u64 {
        self.round_trip_blocks
    }

    pub fn is_timing_round_trip(&self) -> bool {
        self.timed_delivery.is_some()
    }

    pub fn get_silence_blocks(&self, height: u64) -> u64 {
        self.silent_since.map_or(0, |since| height.saturating_sub(since))
    }

    /// Whether no delivery of the `timeout_blocks` blocks up to `height` is still unanswered.
    pub fn has_timed_out(&self, height: u64, timeout_blocks: u64) -> bool {
        self.last_sent_height + timeout_blocks <= height || self.silent_since.is_none()
    }

    /// Takes the latest feedback. `nonce` is this leader's. Returns whether to send now.
    pub fn accept_feedback(&mut self, feedback: &Feedback, nonce: u64, height: u64) -> bool {
        self.silent_since = None;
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
        self.next_transmit = self.next_transmit.min(gap);
        self.retransmitted_number = self.sent_number;
        true
    }

    /// Returns the sequences to send next: at most `count_max` of `outbox` that were not sent yet.
    pub fn take_unsent(&mut self, outbox: Range<u64>, count_max: u64) -> Range<u64> {
        let start = self.next_transmit.max(outbox.start);
        self.next_transmit = outbox.end.min(start.saturating_add(count_max));
        start..self.next_transmit
    }

    /// Returns the number of a new delivery.
    pub fn take_number(&mut self) -> u64 {
        self.sent_number += 1;
        self.sent_number
    }

    /// Starts the timers for the deliveries that an entry of block `entry_height` released.
    pub fn start_timers(&mut self, entry_height: u64, open_height: u64) {
        self.last_sent_height = entry_height;
        self.silent_since.get_or_insert(open_height);
        self.timed_delivery.get_or_insert((self.sent_number, open_height));
    }

    pub fn stop_timers(&mut self) {
        (self.silent_since, self.timed_delivery) = (None, None);
    }
}
