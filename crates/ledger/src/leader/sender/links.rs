//! Loads a destination's link when it is needed, and unloads it once it is idle.

use std::borrow::Cow;
use std::sync::Arc;

use bursa_protocol::ShardId;

use super::Sender;
use crate::accounts::AssetAccountSets;
use crate::leader::send_state::{DemandEstimator, SendState};
use crate::leader::shard_set::ShardSet;
use crate::ledger::Ledger;
use crate::sparse_table::SparseTable;

/// What is known of the links that are not loaded.
#[derive(Clone, Debug, Default)]
pub struct UnloadedLinks {
    /// The destinations that had confirmed every delivery when their links were unloaded.
    pub confirmed: ShardSet,
    /// The highest number of those deliveries. A link continues after it, so no number repeats.
    confirmed_end: u64,
    pub demand: DemandEstimator,
    /// See [`SendState::asset_accounts`].
    asset_accounts: SparseTable<Option<Arc<AssetAccountSets>>>,
}

impl UnloadedLinks {
    fn create_link(&self, ledger: &Ledger, peer: ShardId) -> SendState {
        let confirmed_end = self.confirmed.contains(peer).then_some(self.confirmed_end);
        let mut link =
            SendState::new(&ledger.outgoing[peer as usize], self.demand.clone(), confirmed_end);
        link.asset_accounts = self.asset_accounts.get(peer).cloned().flatten();
        link
    }

    fn record_link(
        &mut self,
        peer: ShardId,
        asset_accounts: Option<&Arc<AssetAccountSets>>,
        last_number: u64,
    ) {
        self.confirmed.insert(peer);
        self.confirmed_end = self.confirmed_end.max(last_number);
        if asset_accounts.is_some() || self.asset_accounts.get(peer).is_some() {
            *self.asset_accounts.get_or_insert_with(peer, || None) = asset_accounts.cloned();
        }
    }
}

impl Sender {
    /// No entry in flight changes the pair of a link that is not loaded.
    #[inline(always)]
    pub(super) fn load_link(&mut self, ledger: &Ledger, peer: ShardId) -> &mut SendState {
        self.links.get_or_insert_with(peer, || Box::new(self.unloaded.create_link(ledger, peer)))
    }

    pub(super) fn get_link(&self, ledger: &Ledger, peer: ShardId) -> Cow<'_, SendState> {
        let create_link = || Cow::Owned(self.unloaded.create_link(ledger, peer));
        self.links.get(peer).map_or_else(create_link, |link| Cow::Borrowed(&**link))
    }

    pub fn is_link_loaded(&self, peer: ShardId) -> bool {
        self.links.get(peer).is_some()
    }

    /// Stands for the confirmation of a first probe that has changed nothing.
    pub fn confirm_unloaded_link(
        &mut self,
        peer: ShardId,
        asset_accounts: Option<&Arc<AssetAccountSets>>,
    ) {
        if !self.unloaded.confirmed.contains(peer) {
            self.unloaded.record_link(peer, asset_accounts, 1);
        }
    }

    pub fn count_loaded_links(&self) -> usize {
        self.links.get_length()
    }

    pub fn unload_idle_links(&mut self, ledger: &Ledger) {
        // A waiting transaction refers to the links of all its legs.
        if !self.transactions.is_empty() {
            return;
        }
        self.links.retain(|peer, link| {
            let is_pending = self.due.contains(peer) || self.changed.contains(peer);
            let Some(number) = link.prepare_unload(ledger, peer).filter(|_| !is_pending) else {
                return true;
            };
            self.unloaded.record_link(peer, link.asset_accounts.as_ref(), number);
            false
        });
        self.active.retain(|peer| self.links.get(peer).is_some());
    }
}
