//! Orders the changes to the cluster map, from clients and from the placement controller.
//!
//! The log of the map's shard is the only source of maps. Its leader supersedes any other map that a
//! node has, and takes only permanent changes from it.

use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{CLUSTER_MAP_SHARD, ClusterMap, RecoveryPhase, RequestError};

use super::{PipelineContext, ShardPipeline};
use crate::message::{Report, ReportDetails};
use crate::node_map::MapSource;
use crate::output::Action;
use crate::stored_map::encode_map;

impl PipelineContext<'_> {
    pub(super) fn get_map(&self) -> &Arc<ClusterMap> {
        self.node.get_committed_map(self.machine)
    }

    /// Returns the entry's index. A leader that is handing over proposes nothing.
    fn propose_map(&mut self, map: &ClusterMap) -> Option<u64> {
        self.raft.propose_cluster_map(encode_map(map))
    }
}

impl ShardPipeline {
    pub fn record_report(&mut self, report: &Report, details: &ReportDetails, now: Duration) {
        if let Some(controller) = &mut self.controller {
            controller.record_report(report, details, now);
        }
    }

    /// Reconciles the committed map with the node's. A rewound shard leaves that to its recovery.
    pub fn poll_map(&mut self, context: &mut PipelineContext) {
        let phase = context.machine.ledger.get_recovery_phase();
        if self.leader.is_none()
            || self.map_proposal.is_some()
            || matches!(phase, RecoveryPhase::Rewound { .. })
        {
            return;
        }
        let (committed, node_map) = (context.get_map().clone(), &context.node.node_map);
        // No peer can verify the only node of a cluster, and no other log can have added nodes to it.
        if self.controller.is_some()
            && committed.get_replica_nodes(CLUSTER_MAP_SHARD) == [context.node.node]
            && node_map.has_nodes_missing_from(&committed)
        {
            tracing::error!("the cluster has nodes that the log lacks: the disk was rolled back");
            return context.output.push(Action::AbandonReplicas);
        }
        let maps = Some((committed.version, node_map.get_summary()));
        let has_changed = self.compared_maps != maps;
        self.compared_maps = maps;
        // Another shard's log has no map until the first change, and the initial one is unverified.
        if has_changed && (self.controller.is_some() || context.machine.map.is_some()) {
            context.output.push(Action::AdoptMap(committed.clone(), MapSource::Verified));
        }
        let Some(controller) = &self.controller else { return };
        let highest_version = controller.get_highest_map_version().max(node_map.get_own().version);
        if !has_changed && highest_version <= committed.version {
            return;
        }
        let verified = node_map.get_verified();
        let merged = verified.and_then(|map| committed.merge_permanent_changes(map));
        let is_foreign = highest_version > committed.version
            || verified.is_some_and(|map| map.version == committed.version && *map != committed);
        if is_foreign || merged.is_some() {
            let version = highest_version.max(committed.version) + 1;
            tracing::info!(version, "superseding a cluster map that the log lacks");
            let map = ClusterMap { version, ..merged.unwrap_or_else(|| (*committed).clone()) };
            self.map_proposal = context.propose_map(&map).map(|index| (index, None));
            self.compared_maps = None;
        }
    }

    pub fn plan_placement(&mut self, context: &mut PipelineContext) {
        if let Some(controller) = &mut self.controller
            && let Some(map) = controller.plan_map(context.get_map(), context.node)
            && let Err(error) = self.propose_next_map(&map, None, context)
        {
            tracing::debug!(%error, "a placement change was not proposed");
        }
    }

    /// Proposes `map` as the successor of the committed one, for `request` or for the controller.
    pub(super) fn propose_next_map(
        &mut self,
        map: &ClusterMap,
        request: Option<RequestId>,
        context: &mut PipelineContext,
    ) -> Result<(), RequestError> {
        let not_serving = RequestError::NotLeader { leader: Some(context.node.node) };
        if self.leader.is_none() {
            return Err(not_serving);
        }
        let current = context.get_map();
        if self.map_proposal.is_some() || map.version != current.version + 1 {
            return Err(RequestError::VersionConflict);
        }
        map.validate_change(current).map_err(RequestError::Invalid)?;
        check_new_ids(map, current, context.machine.ledger.get_recovery_phase())?;
        if request.is_some() && map.cluster_version != current.cluster_version {
            let message = "cluster_version cannot be set; raise target_cluster_version";
            return Err(RequestError::Invalid(message.into()));
        }
        if map.target_cluster_version > current.target_cluster_version
            && let Some(controller) = &self.controller
        {
            controller.check_target_version(map, context.node.get_time())?;
        }
        self.map_proposal = Some((context.propose_map(map).ok_or(not_serving)?, request));
        Ok(())
    }
}

/// Fails if `map` issues an id that `current` may only have lost. The nodes of the other shards bring
/// such ids back, so the shard has to reconcile with those first.
fn check_new_ids(
    map: &ClusterMap,
    current: &ClusterMap,
    phase: RecoveryPhase,
) -> Result<(), RequestError> {
    let has_new_asset = map.get_asset_list() != current.get_asset_list();
    // A shard that has heard from every peer may need a new node as its second voter, before it opens.
    let has_new_node = map.nodes.len() > current.nodes.len() && phase != RecoveryPhase::Resuming;
    match phase.describe_closure(CLUSTER_MAP_SHARD) {
        Some(message) if has_new_asset || has_new_node => Err(RequestError::Unavailable(message)),
        _ => Ok(()),
    }
}
