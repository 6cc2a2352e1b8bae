//! Copies the peers' logs of closures, and reports when a closed account gets no further credit.

use std::collections::BTreeMap;

use bursa_protocol::ShardId;

use crate::closures::{ClosureStep, LogPosition};
use crate::leader::Output;
use crate::ledger::Ledger;
use crate::message::{Body, ClosurePage, ClosureReport};
use crate::stream::Side;

/// An entry takes no further page once it copies this many accounts.
const ENTRY_ACCOUNTS_MAX: usize = 1 << 17;

#[derive(Clone, Debug, Default)]
pub struct Copier {
    /// The peers that have closed an account.
    peers: BTreeMap<ShardId, PeerLog>,
}

#[derive(Clone, Debug, Default)]
struct PeerLog {
    freshness: Freshness,
    /// The latest page, until the next seal.
    page: Option<Box<ClosurePage>>,
    /// The receipts that preceded the commit of this position are credited.
    drained: LogPosition,
    /// A later position, and the end of the receipts that preceded it. It is not advanced while it
    /// waits, or a busy pair would never drain.
    draining: Option<(LogPosition, u64)>,
    /// The last `position` and `drained` that were reported.
    reported: [LogPosition; 2],
    needs_report: bool,
}

/// Whether the shard holds every closure that it may have confirmed before a rewind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Freshness {
    #[default]
    Unknown,
    /// It does once it has copied this many.
    Behind(u64),
    Current,
}

impl Copier {
    /// The log of `peer` ended at `end` at some instant of this term.
    pub fn observe_log_end(&mut self, ledger: &Ledger, peer: ShardId, end: LogPosition) {
        let position = ledger.closures.get_peer_position(peer);
        if [position, end] == [LogPosition::default(); 2] && !self.peers.contains_key(&peer) {
            return;
        }
        let log = self.peers.entry(peer).or_default();
        log.freshness = match log.freshness {
            _ if position == end => Freshness::Current,
            // The peer may have lost closures, which the pair must agree on before it resumes.
            Freshness::Current if is_halted(ledger, peer) => Freshness::Behind(end.count),
            Freshness::Unknown => Freshness::Behind(end.count),
            // The peer's log is shorter only if it was rewound meanwhile.
            Freshness::Behind(count) => Freshness::Behind(count.min(end.count)),
            Freshness::Current => Freshness::Current,
        };
    }

    /// Whether `peer` is known to have closures that this shard must copy before it pays there.
    pub fn is_behind(&self, peer: ShardId) -> bool {
        self.peers.get(&peer).is_some_and(|log| matches!(log.freshness, Freshness::Behind(_)))
    }

    pub fn receive_page(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        page: Box<ClosurePage>,
        output: &mut Output,
    ) {
        let log = self.peers.entry(peer).or_default();
        (log.page, log.needs_report) = (Some(page), true);
        log.update_drained(ledger, peer);
        log.send_report(ledger, peer, true, output);
    }

    pub fn plan_copies(&mut self, ledger: &Ledger) -> Vec<ClosureStep> {
        let (mut steps, mut account_count) = (Vec::new(), 0);
        for (&peer, log) in &mut self.peers {
            if account_count < ENTRY_ACCOUNTS_MAX
                && let Some(page) = log.page.take()
                && let old_position = ledger.closures.get_peer_position(peer)
                && let Some((accounts, position)) = page.read_after(old_position)
                // A deposed leader's log is shorter too, and a resume would reopen what it lacks.
                && !(page.replaces == Some(old_position)
                    && log.freshness == Freshness::Current
                    && is_halted(ledger, peer))
            {
                log.freshness = match log.freshness {
                    Freshness::Behind(count) if count <= position.count => Freshness::Current,
                    freshness => freshness,
                };
                if position != old_position {
                    account_count += accounts.len();
                    steps.push(ClosureStep::Copy { peer, accounts: accounts.to_vec(), position });
                }
            }
        }
        steps
    }

    /// Reports progress, and asks for the pages that the shard lacks. Follows an applied seal.
    pub fn send_reports(&mut self, ledger: &Ledger, output: &mut Output) {
        for (&peer, log) in &mut self.peers {
            let is_behind = matches!(log.freshness, Freshness::Behind(_));
            if log.needs_report || is_behind {
                log.update_drained(ledger, peer);
                let position = ledger.closures.get_peer_position(peer);
                if is_behind || log.reported != [position, log.drained] {
                    log.send_report(ledger, peer, false, output);
                }
                log.needs_report = log.drained != position || log.page.is_some();
            }
        }
    }
}

fn is_halted(ledger: &Ledger, peer: ShardId) -> bool {
    ledger.is_side_halted(Side::Source, peer)
}

impl PeerLog {
    fn update_drained(&mut self, ledger: &Ledger, peer: ShardId) {
        let pair = &ledger.outgoing[peer as usize];
        let latest = (ledger.closures.get_peer_position(peer), pair.get_next_send());
        for (position, sequence) in self.draining.take().into_iter().chain([latest]) {
            if pair.acknowledged.sequence < sequence {
                self.draining = Some((position, sequence)).filter(|_| position != self.drained);
                return;
            }
            self.drained = position;
        }
    }

    fn send_report(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        is_answer: bool,
        output: &mut Output,
    ) {
        let (position, drained) = (ledger.closures.get_peer_position(peer), self.drained);
        self.reported = [position, drained];
        let body = Body::ClosureReport(ClosureReport { position, drained, is_answer });
        output.messages.push((peer, ledger.create_message(body)));
    }
}
