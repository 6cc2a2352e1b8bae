//! Loads a source's link when it is needed, and unloads it once it is idle.

use bursa_protocol::ShardId;

use super::{Receiver, is_demand_live};
use crate::leader::receive_state::ReceiveState;
use crate::ledger::Ledger;

impl Receiver {
    /// No entry in flight changes the pair of a link that is not loaded.
    #[inline]
    pub(super) fn load_link(&mut self, ledger: &Ledger, peer: ShardId) {
        if self.links.get(peer).is_none() {
            let mut link =
                ReceiveState::new(&ledger.incoming[peer as usize], ledger.backlogs.get(peer));
            link.was_unloaded = self.unloaded.contains(peer);
            link.is_unsynchronized = !link.was_unloaded;
            self.links.get_or_insert_with(peer, || Box::new(link));
            self.update_shared_window(peer);
        }
    }

    /// Unprompted feedback pulls the receipts that the previous leader did not log. Returns whether
    /// it has sent any.
    pub fn prompt_if_unsynchronized(&mut self, ledger: &Ledger, peer: ShardId) -> bool {
        if self.unloaded.contains(peer) {
            return false;
        }
        self.load_link(ledger, peer);
        let is_unsynchronized = self.links[peer as usize].is_unsynchronized;
        if is_unsynchronized {
            self.due.insert(peer);
            self.requesting.insert(peer);
        }
        is_unsynchronized
    }

    pub fn is_link_loaded(&self, peer: ShardId) -> bool {
        self.links.get(peer).is_some()
    }

    /// Stands for a delivery from the leader of `peer` that has changed nothing.
    pub fn synchronize_unloaded_link(&mut self, peer: ShardId) {
        self.unsynchronized_count -= u32::from(!self.unloaded.contains(peer));
        self.unloaded.insert(peer);
    }

    pub fn count_loaded_links(&self) -> usize {
        self.links.get_length()
    }

    pub fn unload_idle_links(&mut self, ledger: &Ledger) {
        // Every source then gets feedback in every block.
        if self.congestion.base_fee.is_some() {
            return;
        }
        self.links.retain(|peer, link| {
            let has_demand = link.demand.offered_count > 0 || link.demand.losing_bids.count > 0;
            let is_needed = has_demand && is_demand_live(link, ledger)
                || [&self.due, &self.requesting, &self.backlogged]
                    .iter()
                    .any(|it| it.contains(peer))
                || !link.is_unloadable(&ledger.incoming[peer as usize]);
            self.unloaded.extend((!is_needed).then_some(peer));
            is_needed
        });
    }
}
