//! Contacts every other shard at the start of a term, and unloads the links that are then idle.
//!
//! Any pair may show that this shard was rewound, even one that looks idle or new. With many shards,
//! a peer's summary replaces most probes. Sending the others at once would queue more messages than
//! a node has memory for, so it awaits a limited number at a time. See journal/sparse-pairs.md.

use std::collections::VecDeque;

use bursa_protocol::{ShardId, list_witnesses};

use super::{Leader, LeaderOptions};
use crate::ledger::Ledger;

/// A smaller window would save memory, but the entries of its round trips would cost more than the probes.
const ROUND_TRIP_COUNT_MAX: u32 = 32;

/// Fewer new links are not worth a search for idle ones.
const UNLOAD_MARGIN_LINKS: usize = 16;

/// Under load, a round trip takes several long rounds, and the links need their memory anyway.
const LOADED_WINDOW_FACTOR: u32 = 8;

#[derive(Clone, Debug, Default)]
pub struct PeerSweep {
    uses_summaries: bool,
    /// The peers that remain to be visited. The shard's witnesses are first.
    queue: VecDeque<ShardId>,
    /// The visited peers that have not answered, each with the height of its visit.
    open_probes: Vec<(ShardId, u64)>,
    /// Receipts have arrived in this term.
    is_loaded: bool,
    /// How many links the last search for idle ones has left.
    retained_link_count: usize,
}

impl PeerSweep {
    pub fn new(ledger: &Ledger, options: &LeaderOptions) -> Self {
        let shard_count = ledger.config.shard_count;
        let uses_summaries =
            options.receives_summaries && shard_count > options.dense_shard_count_max;
        let queue = (1..shard_count)
            .map(|distance| (ledger.shard + shard_count - distance) % shard_count)
            .filter(|&peer| !uses_summaries || exchanges_heights(ledger, peer));
        Self { uses_summaries, queue: queue.collect(), ..Self::default() }
    }

    pub fn queue_probe(&mut self, peer: ShardId) {
        self.queue.push_back(peer);
    }
}

/// Whether either shard is a witness of the other. Only a probe and its answer carry their heights.
fn exchanges_heights(ledger: &Ledger, peer: ShardId) -> bool {
    let is_witness =
        |witness, shard| list_witnesses(shard, ledger.config.shard_count).any(|it| it == witness);
    is_witness(peer, ledger.shard) || is_witness(ledger.shard, peer)
}

impl Leader {
    /// Whether the caller must request a summary of every peer for [`Self::receive_summaries`].
    pub fn uses_summaries(&self) -> bool {
        self.sweep.uses_summaries
    }

    pub(super) fn awaits_summary(&self, ledger: &Ledger, peer: ShardId) -> bool {
        ledger.is_peer(peer) && !exchanges_heights(ledger, peer)
    }

    /// Whether every peer has been sent a probe in this term, unless its summary is equal or missing.
    pub fn has_probed_all_peers(&self) -> bool {
        self.sweep.queue.is_empty()
    }

    /// Whether peers remain to be probed, and no receipt has arrived in this term. Never true up to
    /// `dense_shard_count_max`, where a new leader probes all peers at once.
    pub fn is_probing_without_load(&self) -> bool {
        !self.has_probed_all_peers() && !self.sweep.is_loaded
    }

    /// Returns the number of links that take memory, over both ends.
    pub fn count_loaded_links(&self) -> usize {
        self.sender.count_loaded_links() + self.receiver.count_loaded_links()
    }

    fn is_sparse(&self) -> bool {
        self.config.shard_count > self.options.dense_shard_count_max
    }

    fn get_open_probes_max(&self) -> u32 {
        let shard_count = self.config.shard_count;
        let factor = if self.sweep.is_loaded { LOADED_WINDOW_FACTOR } else { 1 };
        let window = self.options.open_probes_max.max(shard_count / ROUND_TRIP_COUNT_MAX);
        if self.is_sparse() { factor * window } else { shard_count }
    }

    pub(super) fn advance_sweep(&mut self, ledger: &Ledger) {
        if self.has_probed_all_peers() && self.sweep.open_probes.is_empty() {
            (self.sweep.queue, self.sweep.open_probes) = Default::default();
            return;
        }
        let height = ledger.get_height();
        self.sweep.is_loaded |= self.receiver.get_pending_count() > 0;
        // A peer that is silent until its probe is repeated no longer delays the others.
        let timeout_blocks = self.sender.get_probe_timeout_blocks();
        self.sweep.open_probes.retain(|&(peer, sent_height)| {
            height <= sent_height + timeout_blocks && self.sender.is_silent(peer)
        });
        while self.sweep.open_probes.len() < self.get_open_probes_max() as usize
            && let Some(peer) = self.sweep.queue.pop_front()
        {
            // The peer's own sweep may have caused both exchanges already.
            let is_probed = self.sender.probe_if_unconfirmed(ledger, peer);
            let is_prompted = self.receiver.prompt_if_unsynchronized(ledger, peer);
            self.sweep.open_probes.extend((is_probed || is_prompted).then_some((peer, height)));
        }
    }

    /// No entry may be in flight. Between seals, it searches only once the links have doubled.
    pub(super) fn unload_idle_links(&mut self, ledger: &Ledger) {
        let is_seal = ledger.get_stamp().height < ledger.get_height();
        let link_count_max = 2 * self.sweep.retained_link_count + UNLOAD_MARGIN_LINKS;
        if self.is_sparse()
            && (is_seal || self.count_loaded_links() > link_count_max)
            && self.reconciler.is_idle(ledger)
        {
            self.sender.unload_idle_links(ledger);
            self.receiver.unload_idle_links(ledger);
            self.requests.unload_idle_watchers();
            self.sweep.retained_link_count = self.count_loaded_links();
        }
    }
}
