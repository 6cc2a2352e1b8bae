//! An entry that was built and is not applied yet, with everything that waits for its commit.

use bursa_protocol::{RequestError, Response, ShardId};

use super::RequestId;
use super::operations::Query;
use super::receiver::Reply;
use super::sender::Sender;
use crate::TokenKey;
use crate::closures::decide::ClosureCoordinator;
use crate::early_credits::EarlyCredits;
use crate::entry::{Header, PairUpdate};
use crate::ledger::Ledger;
use crate::refunds::EntryQueries;

#[derive(Clone, Debug)]
pub struct InFlightEntry {
    /// It changes state that the leader reads only from the applied ledger, so the next entry
    /// must wait for it.
    pub is_barrier: bool,
    pub responses: Vec<(RequestId, Response)>,
    pub queries: Vec<PendingQuery>,
    /// The destinations whose acknowledgement it commits.
    pub acknowledged_peers: Vec<ShardId>,
    /// The destinations that get a delivery, and the sources that get feedback.
    pub deliveries: Vec<ShardId>,
    pub replies: Vec<Reply>,
    pub refund_queries: EntryQueries,
}

#[derive(Clone, Debug)]
pub struct PendingQuery {
    pub request: RequestId,
    pub token: Option<TokenKey>,
    pub query: Query,
    /// It stops waiting for another shard at this height.
    pub deadline_height: u64,
}

impl PendingQuery {
    /// Returns `None` while the query waits for another shard.
    pub fn answer(
        &self,
        ledger: &Ledger,
        sender: &Sender,
        closure_coordinator: &ClosureCoordinator,
        credits: &EarlyCredits,
    ) -> Option<Response> {
        self.query.answer(ledger, sender, closure_coordinator, credits).or_else(|| {
            let is_expired = ledger.get_height() >= self.deadline_height;
            let peer = self.query.get_awaited_shard(ledger, credits).filter(|_| is_expired)?;
            let message = format!("shard {peer} did not answer shard {} in time", ledger.shard);
            Some(Response::Failed(RequestError::Unavailable(message)))
        })
    }
}

/// Returns whether the entry only decides transfers, credits receipts and advances the counters of
/// its pairs. The leader tracks those effects itself.
pub fn has_only_payments(header: &Header, ledger: &Ledger) -> bool {
    use PairUpdate::*;
    let is_counter = |(_, update): &(_, _)| {
        matches!(
            update,
            Outgoing { .. }
                | Incoming(_)
                | PeerAccountCount(_)
                | PeerAssetAccounts { .. }
                | Enqueue { .. }
        )
    };
    header.seal.is_none()
        && header.cluster_version.is_none()
        && header.audit_epoch == ledger.audit.epoch
        && header.account_updates.is_empty()
        && header.pair_updates.iter().all(is_counter)
}
