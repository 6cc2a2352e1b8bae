//! Sends the shard's log of closures to its peers, and collects their confirmations.

use std::collections::BTreeMap;

use bursa_protocol::ShardId;

use crate::closures::LogPosition;
use crate::leader::Output;
use crate::leader::shard_set::ShardSet;
use crate::ledger::Ledger;
use crate::message::{Body, ClosurePage, ClosureReport};

const PAGE_LENGTH_MAX: u64 = 16_384;

/// A peer commits a page at its next seal, and may report only at the one after.
const RESEND_INTERVAL_BLOCKS: u64 = 3;

#[derive(Clone, Debug, Default)]
pub struct Announcer {
    /// The peers that have reported in this term.
    peers: BTreeMap<ShardId, PeerProgress>,
    /// The destinations of the sweeps that found no window at this seal.
    sweep_destinations: ShardSet,
}

#[derive(Clone, Debug, Default)]
struct PeerProgress {
    position: LogPosition,
    drained_count: u64,
    /// The peer has reported a position other than the log's end since its last page.
    needs_page: bool,
    /// Where the last page ended, and the height from which it may be repeated.
    sent_count: u64,
    resend_height: u64,
}

impl Announcer {
    pub fn receive_report(&mut self, ledger: &Ledger, peer: ShardId, report: ClosureReport) {
        let progress = self.peers.entry(peer).or_default();
        progress.position = report.position;
        progress.needs_page = report.position != ledger.closures.get_log_end();
        if ledger.closures.is_log_prefix(report.drained) {
            progress.drained_count = progress.drained_count.max(report.drained.count);
        }
    }

    /// Returns how many accounts of the log `peer` will never credit again.
    pub fn get_drained_count(&self, ledger: &Ledger, peer: ShardId) -> u64 {
        let reported_count = self.peers.get(&peer).map_or(0, |progress| progress.drained_count);
        reported_count.max(ledger.closures.confirmed_count)
    }

    /// Returns the same for all peers.
    pub fn get_confirmed_count(&self, ledger: &Ledger) -> u64 {
        let end_count = ledger.closures.get_log_end().count;
        if end_count == ledger.closures.confirmed_count {
            return end_count;
        }
        ledger
            .get_peers()
            .map(|peer| self.get_drained_count(ledger, peer))
            .fold(end_count, u64::min)
    }

    /// Has the next pages include one to `peer`, which grants window for it even on a full disk.
    pub fn request_sweep_window(&mut self, peer: ShardId) {
        self.sweep_destinations.insert(peer);
    }

    /// Sends a page to each peer that has not confirmed the whole log, or that a sweep waits for.
    /// It is empty if the peer has the whole log.
    pub fn send_pages(&mut self, ledger: &Ledger, output: &mut Output) {
        let (closures, end_count) = (&ledger.closures, ledger.closures.get_log_end().count);
        let position = closures.get_position(closures.confirmed_count);
        let create_progress = || PeerProgress { position, ..PeerProgress::default() };
        for peer in self.sweep_destinations.take() {
            let progress = self.peers.entry(peer).or_insert_with(create_progress);
            (progress.needs_page, progress.resend_height) = (true, 0);
        }
        if closures.confirmed_count < end_count {
            for peer in ledger.get_peers() {
                let is_pending = self.get_drained_count(ledger, peer) < end_count;
                self.peers.entry(peer).or_insert_with(create_progress).needs_page |= is_pending;
            }
        }
        for (&peer, progress) in self.peers.iter_mut().filter(|(_, it)| it.needs_page) {
            if let Some(page) = progress.take_page(ledger) {
                output.messages.push((peer, ledger.create_message(Body::ClosurePage(page.into()))));
            }
        }
    }
}

impl PeerProgress {
    /// Returns the page that continues the peer's position, unless it is too early to repeat it.
    fn take_page(&mut self, ledger: &Ledger) -> Option<ClosurePage> {
        let (closures, height) = (&ledger.closures, ledger.get_height());
        let replaces = Some(self.position).filter(|&it| !closures.is_log_prefix(it));
        let start = if replaces.is_some() { LogPosition::default() } else { self.position };
        let end_count = closures.get_log_end().count.min(start.count + PAGE_LENGTH_MAX);
        if end_count == self.sent_count && height < self.resend_height {
            return None;
        }
        (self.sent_count, self.resend_height) = (end_count, height + RESEND_INTERVAL_BLOCKS);
        self.needs_page = false;
        let accounts = closures.read_log(start.count).take(PAGE_LENGTH_MAX as usize).collect();
        Some(ClosurePage { start, accounts, replaces })
    }
}
