//! Lets a new leader compare its pairs with a peer's ends of them, without a message per pair.
//!
//! A summary replaces a probe only if the probe and its answer would change nothing at either end. Any
//! difference leads to a probe, so a summary never halts a pair. See journal/pair-summaries.md.

use std::sync::Arc;

use bursa_protocol::ShardId;
use serde::{Deserialize, Serialize};

use super::Leader;
use crate::accounts::AssetAccountSets;
use crate::closures::LogPosition;
use crate::ledger::Ledger;
use crate::pair::{Incoming, Outgoing, Window};
use crate::receipt::{Position, fold_checksum};

/// A shard's ends of its pairs with the shards that have asked for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PairSummary {
    audit_epoch: u64,
    accounts: AccountTotals,
    asset_accounts: Option<Arc<AssetAccountSets>>,
    closure_log_end: LogPosition,
    /// In ascending order, without the peers whose [`PairEnds`] are those of genesis. A peer without a
    /// digest must probe.
    digests: Vec<(ShardId, Option<u64>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct AccountTotals {
    index_end: u64,
    skipped_count: u64,
    later_asset_count: u64,
}

/// What a shard has committed about one peer.
#[derive(Clone, Copy, PartialEq, Eq)]
struct PairEnds {
    outgoing: StreamEnd,
    incoming: StreamEnd,
    peer_accounts: AccountTotals,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct StreamEnd {
    resume_count: u32,
    position: Position,
    window: Window,
}

impl PairSummary {
    /// Returns roughly the encoded size.
    pub fn get_size_hint(&self) -> usize {
        const DIGEST_BYTES: usize = 12;
        self.digests.len() * DIGEST_BYTES
    }
}

impl AccountTotals {
    fn from_ledger(ledger: &Ledger, asset_accounts: Option<&AssetAccountSets>) -> Self {
        let index_end = ledger.accounts.get_index_end();
        Self {
            index_end,
            skipped_count: index_end - ledger.accounts.get_count(),
            later_asset_count: asset_accounts.map_or(0, AssetAccountSets::count_accounts),
        }
    }
}

impl PairEnds {
    fn new(outgoing: &Outgoing, incoming: &Incoming) -> Self {
        let index_end = outgoing.account_count;
        Self {
            outgoing: StreamEnd {
                resume_count: outgoing.resume_count,
                position: outgoing.acknowledged,
                window: outgoing.window,
            },
            incoming: StreamEnd {
                resume_count: incoming.resume_count,
                position: incoming.credited,
                window: incoming.window,
            },
            peer_accounts: AccountTotals { index_end, skipped_count: 0, later_asset_count: 0 },
        }
    }

    /// Returns the ends that every other shard has for `shard` at genesis.
    fn from_genesis(ledger: &Ledger, shard: ShardId) -> Self {
        Self::new(ledger.outgoing.get_initial(shard), ledger.incoming.get_initial(shard))
    }

    fn compute_digest(&self) -> u64 {
        let fold_stream = |digest, StreamEnd { resume_count, position, window }| {
            let (Position { sequence, checksum, amount }, Window { send_limit, released }) =
                (position, window);
            let values = [resume_count.into(), sequence, checksum, amount, send_limit, released];
            values.into_iter().fold(digest, fold_checksum)
        };
        let digest = [self.outgoing, self.incoming].into_iter().fold(0, fold_stream);
        let AccountTotals { index_end, skipped_count, later_asset_count } = self.peer_accounts;
        [index_end, skipped_count, later_asset_count].into_iter().fold(digest, fold_checksum)
    }
}

impl Leader {
    /// `requesters` must be in ascending order. The summary is only as current as the last entry, which
    /// must therefore have been built after their request arrived.
    pub fn summarize_pairs(
        &self,
        ledger: &Ledger,
        requesters: impl Iterator<Item = ShardId>,
    ) -> PairSummary {
        let list_digest = |peer| match self.get_idle_ends(ledger, peer) {
            Some(ends) if ends == PairEnds::from_genesis(ledger, peer) => None,
            ends => Some((peer, ends.map(|ends| ends.compute_digest()))),
        };
        let asset_accounts = ledger.accounts.later.to_sets();
        PairSummary {
            audit_epoch: ledger.audit.epoch,
            accounts: AccountTotals::from_ledger(ledger, asset_accounts.as_ref()),
            asset_accounts: asset_accounts.map(Arc::new),
            closure_log_end: ledger.closures.get_log_end(),
            digests: requesters.filter_map(list_digest).collect(),
        }
    }

    /// Takes the summaries of peers, which this leader must have requested after its election.
    pub fn receive_summaries<'a>(
        &mut self,
        ledger: &Ledger,
        summaries: impl Iterator<Item = (ShardId, &'a PairSummary)>,
    ) {
        let accounts = AccountTotals::from_ledger(ledger, ledger.accounts.later.to_sets().as_ref());
        let genesis_digest = PairEnds::from_genesis(ledger, ledger.shard).compute_digest();
        for (peer, summary) in summaries {
            if !self.awaits_summary(ledger, peer) {
                continue;
            }
            self.audit_epoch = self.audit_epoch.max(summary.audit_epoch);
            let digest = (summary.digests.binary_search_by_key(&ledger.shard, |&(shard, _)| shard))
                .map_or(Some(genesis_digest), |index| summary.digests[index].1);
            let is_equal = self.get_idle_ends(ledger, peer).is_some_and(|ends| {
                let PairEnds { outgoing: incoming, incoming: outgoing, peer_accounts } = ends;
                let peer_ends = PairEnds { outgoing, incoming, peer_accounts: accounts };
                digest == Some(peer_ends.compute_digest())
                    && peer_accounts == summary.accounts
                    && ledger.closures.get_peer_position(peer) == summary.closure_log_end
            });
            if is_equal && !self.sender.is_link_loaded(peer) && !self.receiver.is_link_loaded(peer)
            {
                self.sender.confirm_unloaded_link(peer, summary.asset_accounts.as_ref());
                self.receiver.synchronize_unloaded_link(peer);
                let copier = &mut self.closure_coordinator.copier;
                copier.observe_log_end(ledger, peer, summary.closure_log_end);
            } else {
                self.sweep.queue_probe(peer);
            }
        }
        self.advance_sweep(ledger);
    }

    /// Returns `None` if the shard has receipts, closures, a halt or window to exchange with `peer`.
    fn get_idle_ends(&self, ledger: &Ledger, peer: ShardId) -> Option<PairEnds> {
        let (outgoing, incoming) =
            (&ledger.outgoing[peer as usize], &ledger.incoming[peer as usize]);
        let mut ends = PairEnds::new(outgoing, incoming);
        ends.peer_accounts.skipped_count = ledger.get_peer_accounts(peer).gaps.count_indexes();
        ends.peer_accounts.later_asset_count =
            ledger.assets.peer_accounts.get_sets(peer).count_accounts();
        let limits = &ledger.limits;
        let idle_windows = limits.base_window - limits.get_grant_threshold()
            ..=limits.base_window + limits.get_release_threshold();
        let is_idle = self.reconciler.is_idle(ledger)
            && outgoing.halt.is_none()
            && !incoming.is_halted
            && outgoing.outbox.is_empty()
            && ledger.backlogs.get(peer).is_none()
            && !self.closure_coordinator.copier.is_behind(peer)
            && [ends.outgoing, ends.incoming]
                .iter()
                .all(|end| idle_windows.contains(&end.window.get_remaining(end.position.sequence)));
        is_idle.then_some(ends)
    }
}
