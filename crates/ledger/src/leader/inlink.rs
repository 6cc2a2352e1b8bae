//! The leader's volatile state for one source: the backlog and the checks for a rewind.

use std::collections::VecDeque;

use crate::entry::PairUpdate;
use crate::message::{Delivery, Demand, Serial};
use crate::pair::{Incoming, Window, trim_capacity};
use crate::receipt::{Position, Receipt};

/// Counters here include the entry in flight. If that entry is not applied, the leader is dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inlink {
    /// The receipts that have arrived and are not credited yet. They end at `arrived`.
    backlog: VecDeque<Receipt>,
    /// The backlog in runs of `(arrival height, length)`, oldest first.
    arrivals: VecDeque<(u64, u64)>,
    arrived: Position,
    pub window: Window,
    /// A halt or resume that is not applied yet. Deliveries are ignored until it is.
    pub transition: Option<PairUpdate>,
    pub is_resume_requested: bool,
    /// The latest demand, its arrival height, and the end of the receipts sent up to it.
    pub demand: Demand,
    pub demand_height: u64,
    sent_end: u64,
    /// The latest delivery that arrived before the last entry was built, and the gap it showed.
    pub confirmed: Serial,
    pub resend_from: Option<u64>,
    /// How much of the shared window this source holds.
    pub shared_window: u64,
}

impl Inlink {
    pub fn new(pair: &Incoming) -> Self {
        Self { arrived: pair.credited, window: pair.window, ..Self::default() }
    }

    pub fn get_backlog(&self) -> u64 {
        self.backlog.len() as u64
    }

    pub fn get_next_expected(&self) -> u64 {
        self.arrived.sequence - self.get_backlog()
    }

    /// Returns the window that is granted and not credited yet.
    pub fn get_granted_window(&self) -> u64 {
        self.window.get_remaining(self.get_next_expected())
    }

    /// Returns the `send_limit` that leaves the source `base_window` beyond what has arrived.
    pub fn get_base_limit(&self, base_window: u64) -> u64 {
        self.arrived.sequence + self.window.released + base_window
    }

    /// Returns the arrival height and the length of the oldest run of the backlog.
    pub fn get_oldest_run(&self) -> Option<(u64, u64)> {
        self.arrivals.front().copied()
    }

    /// Checks `delivery` for a rewind and returns the transition to commit, if any.
    ///
    /// Everything in a delivery was committed. So a contradiction is real however old the message
    /// is, unless this leader is deposed, and then the entry that would halt the pair cannot commit.
    pub fn check_generation(
        &self,
        pair: &Incoming,
        delivery: &Delivery,
        account_count: u64,
    ) -> Option<PairUpdate> {
        let generation = delivery.generation;
        if generation < pair.generation || (generation == pair.generation && pair.is_halted) {
            return None;
        }
        if let Some((checksum, amount)) = delivery.resume_totals
            && pair.is_halted
            && !delivery.is_halted
        {
            return Some(PairUpdate::ResumeIncoming {
                generation,
                credited: Position { sequence: delivery.acknowledged, checksum, amount },
                window: delivery.window,
                account_count: delivery.account_count,
            });
        }
        let is_consistent = generation == pair.generation
            && !delivery.is_halted
            && delivery.acknowledged <= self.get_next_expected()
            && delivery.account_count <= account_count
            && self.is_checksum_consistent(delivery);
        (!is_consistent).then_some(PairUpdate::HaltIncoming { generation })
    }

    fn is_checksum_consistent(&self, delivery: &Delivery) -> bool {
        self.split_duplicates(delivery).is_none_or(|(duplicates, _)| {
            let extend = |checksum, receipt: &Receipt| receipt.extend_checksum(checksum);
            duplicates.iter().fold(delivery.checksum, extend) == self.arrived.checksum
        })
    }

    /// Splits the receipts at `arrived`, if the delivery spans that position.
    fn split_duplicates<'a>(
        &self,
        delivery: &'a Delivery,
    ) -> Option<(&'a [Receipt], &'a [Receipt])> {
        let duplicate_count = self.arrived.sequence.checked_sub(delivery.first_sequence)?;
        delivery.receipts.split_at_checked(duplicate_count as usize)
    }

    /// Appends the receipts that continue the stream, and returns how many. Receipts after a gap
    /// are dropped, since the source retransmits from the gap.
    pub fn accept_receipts(&mut self, delivery: &Delivery, height: u64) -> u64 {
        let Some((_, receipts @ [_, ..])) = self.split_duplicates(delivery) else { return 0 };
        receipts.iter().for_each(|receipt| self.arrived.advance(receipt));
        self.backlog.extend(receipts);
        let count = receipts.len() as u64;
        match self.arrivals.back_mut() {
            Some((last_height, length)) if *last_height == height => *length += count,
            _ => self.arrivals.push_back((height, count)),
        }
        count
    }

    /// Keeps the delivery's demand if it is the latest. Returns the attempts that it adds.
    pub fn accept_demand(&mut self, delivery: &Delivery, height: u64) -> u64 {
        let previous = self.demand;
        let is_latest = |demand: &Demand| previous.serial.is_superseded_by(demand.serial);
        let Some(demand) = delivery.demand.filter(is_latest) else { return 0 };
        (self.demand, self.demand_height) = (demand, height);
        self.sent_end = delivery.first_sequence + delivery.receipts.len() as u64;
        let counted = if demand.height == previous.height { previous.offered_count } else { 0 };
        demand.offered_count.saturating_sub(counted)
    }

    /// Marks what has arrived so far as covered by the entry that is being built.
    pub fn confirm(&mut self) {
        self.confirmed = self.demand.serial;
        self.resend_from = (self.sent_end > self.arrived.sequence).then_some(self.arrived.sequence);
    }

    /// Moves the oldest `count` receipts to `credits`.
    pub fn take_receipts(&mut self, mut count: u64, credits: &mut Vec<Receipt>) {
        credits.extend(self.backlog.drain(..count as usize));
        trim_capacity(&mut self.backlog);
        while let Some((_, length)) = self.arrivals.pop_front_if(|(_, length)| *length <= count) {
            count -= length;
        }
        if let Some((_, length)) = self.arrivals.front_mut() {
            *length -= count;
        }
    }

    pub fn drop_backlog(&mut self) {
        self.arrived.sequence = self.get_next_expected();
        (self.backlog, self.arrivals) = Default::default();
    }
}
