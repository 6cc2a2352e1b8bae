//! Delivers committed receipts while no leader of their shard can. The acknowledgements cannot be
//! committed then, so the destination's reports of what has arrived are kept only here.

use std::collections::BTreeMap;

use bursa_protocol::ShardId;

use crate::ledger::Ledger;
use crate::message::PairMessage;

/// The receipts per pair that a round sends without a report, and the most that are ever in flight.
const WINDOW_MIN: u64 = 1 << 16;
const WINDOW_MAX: u64 = 1 << 20;

#[derive(Debug, Default)]
pub struct FollowerSender {
    links: BTreeMap<ShardId, FollowerLink>,
}

#[derive(Debug, Default)]
struct FollowerLink {
    /// The latest report. A new leader of the destination can report less.
    arrived: u64,
    sent_end: u64,
    window: u64,
    /// Absent after a report. Without reports, the rounds also go through the whole outbox.
    unreported_end: Option<u64>,
}

impl FollowerSender {
    /// Starts a round, which presumes that everything after the latest reports was lost.
    pub fn retransmit(&mut self, ledger: &Ledger) -> Vec<(ShardId, PairMessage)> {
        let mut messages = Vec::new();
        self.links.retain(|&peer, _| ledger.get_undelivered_range(peer).is_some());
        for (peer, _) in ledger.list_outboxes() {
            let Some(outbox) = ledger.get_undelivered_range(peer) else { continue };
            let link = self.links.entry(peer).or_default();
            link.arrived = link.arrived.clamp(outbox.start, outbox.end);
            (link.window, link.sent_end) = (WINDOW_MIN, outbox.end.min(link.arrived + WINDOW_MIN));
            messages.extend(ledger.create_deliveries(peer, link.arrived..link.sent_end));

            let start = link.unreported_end.unwrap_or(outbox.end).max(link.sent_end);
            let range = start..outbox.end.min(start + WINDOW_MIN);
            link.unreported_end = Some(if range.is_empty() { 0 } else { range.end });
            if !range.is_empty() {
                messages.extend(ledger.create_deliveries(peer, range));
            }
        }
        messages
    }

    /// Takes `peer`'s report that the receipts below `arrived` have arrived, and continues the round.
    /// The window doubles with each round trip.
    pub fn record_arrival(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        arrived: u64,
    ) -> Vec<(ShardId, PairMessage)> {
        let (Some(link), Some(outbox)) =
            (self.links.get_mut(&peer), ledger.get_undelivered_range(peer))
        else {
            return Vec::new();
        };
        let arrived = arrived.clamp(outbox.start, outbox.end);
        if arrived < link.arrived {
            link.sent_end = arrived;
        }
        link.window = WINDOW_MAX.min(link.window + arrived.saturating_sub(link.arrived));
        (link.arrived, link.unreported_end) = (arrived, None);
        let range = link.sent_end.max(arrived)..outbox.end.min(arrived + link.window);
        if range.is_empty() {
            return Vec::new();
        }
        link.sent_end = range.end;
        ledger.create_deliveries(peer, range).collect()
    }

    /// Forgets the reports, once the shard commits again.
    pub fn stop_rounds(&mut self) {
        self.links.clear();
    }
}
