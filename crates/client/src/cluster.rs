//! Status, the audit and changes to the cluster map.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::ops::admin::AuditReply;
use bursa_protocol::{
    AccountId, Audit, CLUSTER_MAP_SHARD, ClusterMap, FeeScale, NodeFault, NodeId, NodeStatus,
    Operation, Query, Quote, RecoveryId, RequestError, Response, Scope, ShardId, ShardStatus,
    UnknownReason, get_asset, merge_gateway_shedding, ops,
};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use crate::backoff::Backoff;
use crate::client::parse_response;
use crate::delegation::Delegation;
use crate::error::match_response;
use crate::{Client, ClientError, WriteLog};

/// The longest delay before an audit or a map update that lost a race is repeated.
const CONFLICT_DELAY_MAX: Duration = Duration::from_millis(500);

/// Whether a later update can undo a change of the map.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reversibility {
    Reversible,
    /// A map that lacks the change proves that no earlier attempt was committed.
    Irreversible,
}

impl Client {
    pub async fn get_shard_status(&self, shard: ShardId) -> Result<ShardStatus, ClientError> {
        self.call(shard, ops::admin::GetShardStatus {}).await
    }

    /// Returns the current fee and delay of a transfer between two accounts. The fee is in the asset
    /// of `from`.
    pub async fn get_quote(&self, from: AccountId, to: AccountId) -> Result<Quote, ClientError> {
        if !bursa_protocol::have_same_asset(from, to) {
            let [from, to] = [from, to].map(bursa_protocol::format_account);
            let message = format!("accounts {from} and {to} have different assets");
            return Err(RequestError::Invalid(message).into());
        }
        let query = ops::transfers::GetQuote { destination: self.get_shard(to) };
        let quote = self.call(self.get_shard(from), query).await?;
        let assets = self.load_assets([from]).await?;
        let asset =
            assets.get(usize::from(get_asset(from))).ok_or(RequestError::UnknownAccount(from))?;
        let scale =
            FeeScale { fee_ceiling: asset.fee_ceiling, price_ceiling: assets[0].fee_ceiling };
        Ok(Quote { fee: scale.to_fee(quote.fee), ..quote })
    }

    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus, ClientError> {
        parse_node_status(self.run_query(Query::NodeStatus { node }).await?)
    }

    /// Asks every member concurrently. A silent node delays the call by the timeout, and on a
    /// large cluster by another second. A node whose peers are all down is not reported as isolated.
    pub async fn get_node_statuses(&self) -> Vec<(NodeId, Result<NodeStatus, ClientError>)> {
        let nodes: Vec<NodeId> = self.get_map().get_members().map(|(node, _)| node).collect();
        let delegation = &Delegation::new(self);
        let get_status = |node| async move {
            let response = delegation.run_query(Query::NodeStatus { node }).await;
            (node, response.and_then(parse_node_status))
        };
        let mut statuses = join_all(nodes.into_iter().map(get_status)).await;
        clear_isolation_of_survivors(&self.get_map(), &mut statuses);
        let answered = statuses.iter_mut().filter_map(|(_, status)| status.as_mut().ok());
        merge_gateway_shedding(answered.collect());
        statuses
    }

    /// Sums all shards at one consistent cut, taken during the call.
    pub async fn audit(&self) -> Result<Audit, ClientError> {
        let mut conflicts = Conflicts::new(self);
        loop {
            // Every auditor raises shard 0 first, so no shard is in a higher epoch than shard 0.
            let epoch = self.fetch_capture(0, 0).await?.current_epoch + 1;
            let first = self.fetch_capture(0, epoch).await?;
            let mut replies = self.fetch_captures(1, epoch).await?;
            replies.insert(0, first);

            let highest_epoch = replies.iter().map(|it| it.current_epoch).max().unwrap_or(epoch);
            let recoveries = Vec::from_iter(replies.iter().map(|reply| reply.last_recovery));
            let captures: Option<Vec<_>> = replies.into_iter().map(|reply| reply.capture).collect();
            if let Some(captures) = captures
                && !self.may_span_recovery(&recoveries).await?
            {
                return Ok(Audit::from_captures(&captures));
            }
            // A recovered shard 0 can lag behind the others.
            self.fetch_capture(0, highest_epoch).await?;
            conflicts.wait_for_retry().await?;
        }
    }

    /// Whether the captures that came with `recoveries`, indexed by shard, may be of two histories.
    /// If every shard still reports the same value, all were current when the last one was read.
    async fn may_span_recovery(
        &self,
        recoveries: &[Option<RecoveryId>],
    ) -> Result<bool, ClientError> {
        if recoveries.iter().all(Option::is_none) {
            return Ok(false);
        }
        // Epoch 0 has no capture, and conflicts with no other auditor.
        let replies = self.fetch_captures(0, 0).await?;
        Ok(replies.iter().map(|reply| &reply.last_recovery).ne(recoveries))
    }

    async fn fetch_captures(
        &self,
        first_shard: ShardId,
        epoch: u64,
    ) -> Result<Vec<AuditReply>, ClientError> {
        let delegation = &Delegation::new(self);
        let replies = (first_shard..self.get_shard_count()).map(|shard| async move {
            parse_response::<ops::admin::Audit>(
                delegation.run_query(Query::Audit { shard, epoch }).await?,
            )
        });
        try_join_all(replies).await
    }

    async fn fetch_capture(&self, shard: ShardId, epoch: u64) -> Result<AuditReply, ClientError> {
        parse_response::<ops::admin::Audit>(self.run_query(Query::Audit { shard, epoch }).await?)
    }

    /// Reads the latest committed map, and caches it.
    pub async fn fetch_map(&self) -> Result<Arc<ClusterMap>, ClientError> {
        self.cache_map_response(self.execute(CLUSTER_MAP_SHARD, Operation::GetClusterMap).await?)
    }

    /// Like [`Self::fetch_map`], but fails unless the map has its tokens, which only an admin sees.
    pub(crate) async fn fetch_admin_map(&self) -> Result<Arc<ClusterMap>, ClientError> {
        let map = Some(self.fetch_map().await?).filter(|map| !map.tokens.is_empty());
        Ok(map.ok_or(RequestError::Forbidden { required: Scope::Admin })?)
    }

    /// Applies `change` to the latest map and commits the result, repeating after a conflict.
    ///
    /// A commit whose reply was lost looks like a conflict, so `change` must be idempotent. Its
    /// error is returned as `RequestError::Invalid`. The map's version advances even if `change`
    /// finds nothing to do, so that no delayed update of an earlier call can follow this one.
    ///
    /// `change` is committed at most once. If an attempt may have been committed, and a later
    /// version of the map lacks its effect, the call fails with `OutcomeUnknown`.
    pub async fn update_map(
        &self,
        change: impl FnMut(&mut ClusterMap) -> Result<(), String>,
    ) -> Result<Arc<ClusterMap>, ClientError> {
        let current = self.fetch_admin_map().await?;
        self.commit_map_change(current, Reversibility::Reversible, change).await
    }

    /// Like [`Self::update_map`], from a map that the caller has just fetched.
    pub(crate) async fn commit_map_change(
        &self,
        mut current: Arc<ClusterMap>,
        reversibility: Reversibility,
        mut change: impl FnMut(&mut ClusterMap) -> Result<(), String>,
    ) -> Result<Arc<ClusterMap>, ClientError> {
        let (mut conflicts, first_version) = (Conflicts::new(self), current.version);
        let (mut log, mut may_be_reverted) = (WriteLog::default(), false);
        let update = async {
            loop {
                let mut proposal = ClusterMap::clone(&current);
                let result = change(&mut proposal);
                if result.is_ok() && proposal == *current && current.version != first_version {
                    return Ok(current);
                }
                if may_be_reverted {
                    return Err(ClientError::OutcomeUnknown(RequestError::VersionConflict));
                }
                result.map_err(ClientError::from_invalid_argument)?;
                proposal.version = current.version + 1;
                proposal.validate_change(&current).map_err(ClientError::from_invalid_argument)?;

                let proposal = Arc::new(proposal);
                let operation = Operation::UpdateClusterMap(Arc::clone(&proposal));
                match self.execute_step(CLUSTER_MAP_SHARD, operation, &log).await {
                    Err(ClientError::Request(RequestError::VersionConflict)) => {}
                    result => return self.cache_map_response(result?),
                }
                conflicts.wait_for_retry().await?;
                current = self.fetch_admin_map().await?;
                if current == proposal {
                    return Ok(current);
                }
                // Another update has taken the proposal's version, so no attempt can be committed.
                if current.version == proposal.version {
                    log = WriteLog::default();
                }
                may_be_reverted = reversibility == Reversibility::Reversible
                    && current.version > proposal.version
                    && log.may_have_effect();
            }
        };
        update.await.map_err(|error| log.qualify_error(error))
    }

    fn cache_map_response(&self, response: Response) -> Result<Arc<ClusterMap>, ClientError> {
        let map = parse_response::<ops::admin::GetClusterMap>(response)?;
        self.set_map(Arc::clone(&map));
        Ok(map)
    }
}

/// A node cannot tell its own isolation from the loss of all its peers. The caller can: it has asked them.
fn clear_isolation_of_survivors(
    map: &ClusterMap,
    statuses: &mut [(NodeId, Result<NodeStatus, ClientError>)],
) {
    let live_nodes = BTreeSet::from_iter(statuses.iter().filter(|it| it.1.is_ok()).map(|it| it.0));
    for NodeStatus { node, health, .. } in statuses.iter_mut().flat_map(|(_, status)| status) {
        let mut peers = map.placement.iter().filter(|nodes| nodes.contains(node)).flatten();
        health.fault.take_if(|fault| {
            *fault == NodeFault::Isolated
                && !peers.any(|peer| peer != node && live_nodes.contains(peer))
        });
    }
}

fn parse_node_status(response: Response) -> Result<NodeStatus, ClientError> {
    match_response!(response, Response::NodeStatus(status) => *status)
}

/// Paces the repetitions of an operation that races with other clients.
struct Conflicts {
    backoff: Backoff,
    deadline: Instant,
}

impl Conflicts {
    fn new(client: &Client) -> Self {
        Self { backoff: Backoff::new(CONFLICT_DELAY_MAX), deadline: client.get_deadline() }
    }

    async fn wait_for_retry(&mut self) -> Result<(), ClientError> {
        if Instant::now() >= self.deadline {
            let reason = UnknownReason::Overloaded;
            return Err(ClientError::Timeout { shard: CLUSTER_MAP_SHARD, reason, refusal: None });
        }
        sleep(self.backoff.take_delay()).await;
        Ok(())
    }
}
