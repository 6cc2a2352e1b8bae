//! The leader's volatile state for one source: the backlog and the checks for a rewind.

use std::collections::VecDeque;

use bursa_protocol::ShardId;

use super::source_demand::SourceDemand;
use crate::backlog::{ArrivalRuns, Backlog};
use crate::entry::{IncomingDetails, PairUpdate};
use crate::message::{Delivery, Demand, Serial};
use crate::pair::{Incoming, Window, trim_capacity};
use crate::receipt::{Position, Receipt};
use crate::receipt_details::ReceiptDetails;

/// Counters here include the entries in flight. If one is not applied, the leader is dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReceiveState {
    /// The receipts that have arrived and are not credited yet. They end at `arrived`.
    receipts: VecDeque<Receipt>,
    /// How many of them, from the first, are in the replicated backlog.
    logged_count: usize,
    /// Of those that are not.
    details: ReceiptDetails,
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
    /// The latest delivery that arrived before the last entry was built.
    confirmed: Serial,
    /// The source may hold receipts that were sent to an earlier leader and lost with it.
    pub is_unsynchronized: bool,
    /// The link was unloaded after a demand, so no earlier leader has counted the next one.
    pub was_unloaded: bool,
    /// How much of the shared window this source holds.
    pub shared_window: u64,
}

/// The latest delivery that an entry covers, and the gap that it showed.
#[derive(Clone, Copy, Debug)]
pub struct Confirmation {
    pub serial: Serial,
    /// No earlier entry covers it.
    pub is_new: bool,
    pub resend_from: Option<u64>,
}

/// The incoming receipts of the entry that is being built.
#[derive(Default)]
pub struct EntryReceipts {
    /// Credited from the entry itself.
    pub carried: Vec<Receipt>,
    /// Moved to the replicated backlogs.
    pub enqueued: Vec<Receipt>,
    /// Credited from the replicated backlogs.
    pub dequeued: Vec<Receipt>,
    /// Of `carried` and `enqueued`.
    pub details: IncomingDetails,
}

impl ReceiveState {
    pub fn new(pair: &Incoming, backlog: Option<&Backlog>) -> Self {
        let mut link = Self { arrived: pair.credited, window: pair.window, ..Self::default() };
        if let Some(Backlog { receipts, arrivals }) = backlog {
            receipts.iter().for_each(|receipt| link.arrived.advance(receipt));
            (link.receipts, link.arrivals) = (receipts.clone(), arrivals.clone());
            link.logged_count = receipts.len();
        }
        link
    }

    /// Whether [`Self::new`] can recreate all but the latest demand.
    pub fn is_unloadable(&self, pair: &Incoming) -> bool {
        self.receipts.is_empty()
            && !self.is_unsynchronized
            && self.halt.is_none()
            && self.shared_window == 0
            && self.sent_end <= self.arrived.sequence
            && self.offered == SourceDemand::default()
            && (self.arrived, self.window, false) == (pair.credited, pair.window, pair.is_halted)
    }

    pub fn get_backlog(&self) -> u64 {
        self.receipts.len() as u64
    }

    pub fn get_unlogged_count(&self) -> u64 {
        (self.receipts.len() - self.logged_count) as u64
    }

    /// Whether `delivery` leaves no gap after the receipts that have arrived.
    pub fn is_contiguous(&self, delivery: &Delivery) -> bool {
        delivery.first_sequence <= self.arrived.sequence
    }

    /// Whether a leader of the source has said how far it has sent, and all of that has arrived.
    pub fn has_all_sent_receipts(&self) -> bool {
        self.demand.serial != Serial::default() && self.sent_end <= self.arrived.sequence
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
    /// `has_accounts` says whether the shard has every account that the source knows of.
    ///
    /// Everything in a delivery was committed. So a contradiction is real however old the message
    /// is, unless this leader is deposed, and then the entry that would halt the pair cannot commit.
    pub fn check_delivery(
        &self,
        pair: &Incoming,
        delivery: &Delivery,
        has_accounts: bool,
    ) -> Option<PairUpdate> {
        let resume_count = delivery.resume_count;
        if pair.is_halted || resume_count < pair.resume_count {
            return None;
        }
        let is_consistent = resume_count == pair.resume_count
            && !delivery.is_halted
            && delivery.acknowledged <= self.get_next_expected()
            && has_accounts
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
        let Some((duplicates, receipts @ [_, ..])) = self.split_duplicates(delivery) else {
            return 0;
        };
        for (index, details) in
            delivery.details.get_range(duplicates.len()..delivery.receipts.len())
        {
            self.details.push(delivery.first_sequence + *index as u64, details);
        }
        receipts.iter().for_each(|receipt| self.arrived.advance(receipt));
        self.receipts.extend(receipts);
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
        // An earlier leader of this shard may have counted the first report.
        if previous.serial == Serial::default() && !self.was_unloaded {
            return 0;
        }
        let counted = if demand.height == previous.height { previous.offered_count } else { 0 };
        self.demand.offered_count = demand.offered_count.max(counted);
        self.demand.offered_count - counted
    }

    /// Marks what has arrived so far as covered by the entry that is being built.
    pub fn confirm(&mut self) -> Confirmation {
        let serial = self.demand.serial;
        Confirmation {
            serial,
            is_new: std::mem::replace(&mut self.confirmed, serial) != serial,
            resend_from: (self.sent_end > self.arrived.sequence).then_some(self.arrived.sequence),
        }
    }

    /// Has the entry queue the oldest `count` unlogged receipts.
    pub fn log_receipts(&mut self, source: ShardId, count: usize, entry: &mut EntryReceipts) {
        entry.enqueued.extend(self.receipts.range(self.logged_count..).take(count));
        self.logged_count += count;
        self.log_details(source, entry);
    }

    /// Has the entry credit the oldest `count` receipts.
    pub fn credit_receipts(&mut self, source: ShardId, count: usize, entry: &mut EntryReceipts) {
        let dequeued_count = count.min(self.logged_count);
        entry.dequeued.extend(self.receipts.drain(..dequeued_count));
        entry.carried.extend(self.receipts.drain(..count - dequeued_count));
        self.logged_count -= dequeued_count;
        self.arrivals.pop(count as u64);
        trim_capacity(&mut self.receipts);
        self.log_details(source, entry);
    }

    fn log_details(&mut self, source: ShardId, entry: &mut EntryReceipts) {
        let logged_end = self.arrived.sequence - self.get_unlogged_count();
        self.details.remove_before(logged_end, |sequence, details| {
            entry.details.push((source, sequence, *details));
        });
    }

    pub fn drop_backlog(&mut self) {
        self.arrived.sequence = self.get_next_expected();
        (self.logged_count, self.receipts, self.details, self.arrivals) = Default::default();
    }
}
