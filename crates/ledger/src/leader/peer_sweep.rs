//! Contacts every other shard at the start of a term, and unloads the links that are then idle.
//!
//! Any pair may show that this shard was rewound, even one that looks idle or new. With many shards,
//! contacting all at once would queue more messages than a node has memory for, so each entry contacts
//! a few. See journal/sparse-pairs.md.

use super::Leader;
use crate::ledger::Ledger;

#[derive(Clone, Debug, Default)]
pub struct PeerSweep {
    /// The peers that were visited, downwards from this shard, so that its witnesses are first.
    visited_count: u32,
    /// How many links the last search for idle ones has left.
    retained_link_count: usize,
}

impl Leader {
    /// Whether every peer has been sent a probe in this term.
    pub fn has_probed_all_peers(&self) -> bool {
        self.sweep.visited_count == self.config.shard_count - 1
    }

    /// Returns the number of links that take memory, over both ends.
    pub fn count_loaded_links(&self) -> usize {
        self.sender.count_loaded_links() + self.receiver.count_loaded_links()
    }

    fn is_sparse(&self) -> bool {
        self.config.shard_count > self.options.dense_shard_count_max
    }

    fn get_probes_per_entry(&self) -> u32 {
        if self.is_sparse() { self.options.probes_per_entry } else { self.config.shard_count }
    }

    pub(super) fn advance_sweep(&mut self, ledger: &Ledger) {
        let (shard_count, mut remaining_count) =
            (self.config.shard_count, self.get_probes_per_entry());
        while remaining_count > 0 && !self.has_probed_all_peers() {
            self.sweep.visited_count += 1;
            let peer = (self.shard + shard_count - self.sweep.visited_count) % shard_count;
            // The peer's own sweep may have caused both exchanges already.
            let is_probed = self.sender.probe_if_unconfirmed(ledger, peer);
            let is_prompted = self.receiver.prompt_if_unsynchronized(ledger, peer);
            remaining_count -= u32::from(is_probed || is_prompted);
        }
    }

    /// No entry may be in flight. Between seals, it searches only once the links have doubled.
    pub(super) fn unload_idle_links(&mut self, ledger: &Ledger) {
        let is_seal = ledger.get_stamp().height < ledger.get_height();
        let link_count_max =
            2 * self.sweep.retained_link_count + self.get_probes_per_entry() as usize;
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
