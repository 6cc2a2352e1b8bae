//! Orders the changes to the cluster map, from clients and from the placement controller.

use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{ClusterMap, RequestError};

use super::{PipelineContext, ShardPipeline};
use crate::message::Report;
use crate::stored_map::encode_map;

impl PipelineContext<'_> {
    pub(super) fn get_map(&self) -> &Arc<ClusterMap> {
        self.machine.get_newer_map(&self.node.map)
    }

    /// Returns the entry's index. A leader that is handing over proposes nothing.
    pub(super) fn propose_map(&mut self, map: &Arc<ClusterMap>) -> Option<u64> {
        self.raft.propose_cluster_map(encode_map(map))
    }
}

impl ShardPipeline {
    pub fn record_report(&mut self, report: &Report, now: Duration) {
        if let Some(controller) = &mut self.controller {
            controller.record_report(report, now);
        }
    }

    /// Commits the changes that this node has merged into the committed map. Otherwise the successor
    /// of a refused map would lack them.
    fn propose_merged_map(&mut self, context: &mut PipelineContext) {
        let current = &context.node.map;
        let is_merged = context.machine.map.as_ref().is_some_and(|committed| {
            committed.version == current.version
                && committed.get_revision() < current.get_revision()
        });
        if is_merged {
            let map = ClusterMap { version: current.version + 1, ..ClusterMap::clone(current) };
            if let Err(error) = self.propose_next_map(&Arc::new(map), None, context) {
                tracing::debug!(%error, "the merged map was not proposed");
            }
        }
    }

    pub fn plan_placement(&mut self, context: &mut PipelineContext) {
        self.propose_merged_map(context);
        if let Some(controller) = &mut self.controller
            && let Some(map) = controller.plan_map(context.node)
            && let Err(error) = self.propose_next_map(&Arc::new(map), None, context)
        {
            tracing::debug!(%error, "a placement change was not proposed");
        }
    }

    /// Proposes `map` as the successor of the current one, for `request` or for the controller.
    pub(super) fn propose_next_map(
        &mut self,
        map: &Arc<ClusterMap>,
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
        if context.machine.is_before_epoch_of(current) {
            // A separate entry lets a later refusal distinguish the adopted changes from this one.
            let adopted = current.clone();
            context.propose_map(&adopted).ok_or(not_serving.clone())?;
        }
        self.map_proposal = Some((context.propose_map(map).ok_or(not_serving)?, request));
        Ok(())
    }
}
