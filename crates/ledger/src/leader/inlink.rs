//! The leader's volatile state for one source: the backlog and the checks for a rewind.

use std::collections::VecDeque;

use super::source_demand::SourceDemand;
use crate::backlog::{ArrivalRuns, Backlog};
use crate::entry::PairUpdate;
use crate::message::{Delivery, Demand, Serial};
use crate::pair::{Incoming, Window, trim_capacity};
use crate::receipt::{Position, Receipt};

/// Counters here include the entry in flight. If that entry is not applied, the leader is dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inlink {
    /// The receipts that have arrived and are not credited yet are `logged_count` receipts in the
    /// replicated backlog, followed by `unlogged`. They end at `arrived`.
    logged_count: u64,
    unlogged: VecDeque<Receipt>,
    arrivals: ArrivalRuns,
    arrived: Position,
    pub window: Window,
    /// A halt that is not applied yet. Deliveries are ignored until it is.
    pub halt: Option<PairUpdate>,
    /// The latest demand, its arrival height, and the end of the receipts sent up to it.
    pub demand: Demand,
    pub demand_height: u64,
    sent_end: u64,
    /// Measured only while the destination has excess demand.
    pub offered: SourceDemand,
    /// The latest delivery that arrived before the last entry was built, and the gap it showed.
    pub confirmed: Serial,
    pub resend_from: Option<u64>,
    /// `confirmed` changed with the last entry that covered this source.
    pub is_newly_confirmed: bool,
    /// The source may hold receipts that were sent to an earlier leader and lost with it.
    pub is_unsynchronized: bool,
    /// How much of the shared window this source holds.
    pub shared_window: u64,
}

impl Inlink {
    pub fn new(pair: &Incoming, backlog: Option<&Backlog>) -> Self {
        let mut link = Self { arrived: pair.credited, window: pair.window, ..Self::default() };
        if let Some(Backlog { receipts, arrivals }) = backlog {
            receipts.iter().for_each(|receipt| link.arrived.advance(receipt));
            (link.logged_count, link.arrivals) = (receipts.len() as u64, arrivals.clone());
        }
        link
    }

    pub fn get_backlog(&self) -> u64 {
        self.logged_count + self.get_unlogged_count()
    }

    pub fn get_unlogged_count(&self) -> u64 {
        self.unlogged.len() as u64
    }

    /// Whether `delivery` leaves no gap after the receipts that have arrived.
    pub fn is_contiguous(&self, delivery: &Delivery) -> bool {
        delivery.first_sequence <= self.arrived.sequence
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
        self.arrivals.get_oldest()
    }

    /// Checks `delivery` for a rewind of either end, and returns the halt to commit, if any.
    ///
    /// Everything in a delivery was committed. So a contradiction is real however old the message
    /// is, unless this leader is deposed, and then the entry that would halt the pair cannot commit.
    pub fn check_delivery(
        &self,
        pair: &Incoming,
        delivery: &Delivery,
        account_count: u64,
    ) -> Option<PairUpdate> {
        let resume_count = delivery.resume_count;
        if pair.is_halted || resume_count < pair.resume_count {
            return None;
        }
        let is_consistent = resume_count == pair.resume_count
            && !delivery.is_halted
            && delivery.acknowledged <= self.get_next_expected()
            && delivery.account_count <= account_count
            && self.is_checksum_consistent(delivery);
        (!is_consistent).then_some(PairUpdate::HaltIncoming { resume_count })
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
        self.unlogged.extend(receipts);
        self.arrivals.push(height, receipts.len() as u64);
        receipts.len() as u64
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
        self.is_newly_confirmed = self.confirmed != self.demand.serial;
        self.confirmed = self.demand.serial;
        self.resend_from = (self.sent_end > self.arrived.sequence).then_some(self.arrived.sequence);
    }

    /// Moves the oldest `count` unlogged receipts to the entry's `receipts`, to be queued.
    pub fn log_receipts(&mut self, count: u64, receipts: &mut Vec<Receipt>) {
        self.logged_count += count;
        receipts.extend(self.unlogged.drain(..count as usize));
        trim_capacity(&mut self.unlogged);
    }

    /// Removes the oldest `count` receipts, and adds the unlogged ones to the entry's `receipts`.
    pub fn credit_receipts(&mut self, count: u64, receipts: &mut Vec<Receipt>) {
        self.log_receipts(count.saturating_sub(self.logged_count), receipts);
        self.logged_count -= count;
        self.arrivals.pop(count);
    }

    pub fn drop_backlog(&mut self) {
        self.arrived.sequence = self.get_next_expected();
        (self.logged_count, self.unlogged, self.arrivals) = Default::default();
    }
}
