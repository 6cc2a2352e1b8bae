//! The first step of a recovery: each replica that the command has reached leaves its epoch for good.

use bursa_ledger::RequestId;
use bursa_protocol::{Fence, RequestError, Response};

use super::{ShardRecovery, get_log_condition};
use crate::context::NodeContext;
use crate::local_replica::LocalReplica;
use crate::raft_types::get_recovery_epoch;
use crate::wal_record::StoredFence;
use crate::wal_writer::RecordSequence;
use crate::write_failures::PERSISTENT_FAILURE_DURATION;

/// A request that is answered once its state record is durable.
pub(super) struct FenceRequest {
    id: RequestId,
    state_sequence: RecordSequence,
}

impl ShardRecovery {
    pub fn request_fence(
        &mut self,
        replica: &mut LocalReplica,
        id: RequestId,
        fence: Fence,
        context: &NodeContext,
    ) {
        if let Err(message) = self.check_fence(replica, fence, context) {
            return replica.output.fail_request(id, RequestError::Invalid(message));
        }
        if !replica.is_empty() {
            let (epoch, condition) = (fence.epoch, get_log_condition(replica));
            tracing::warn!(
                shard = replica.shard,
                epoch,
                "the replica has left its epoch for a recovery"
            );
            replica.consensus.state.record_fence(StoredFence { epoch, condition });
            replica.record_inactivity(context);
        }
        let state_sequence = replica.output.wal.get_last_sequence();
        self.fence_requests.push(FenceRequest { id, state_sequence });
    }

    /// The request may have been delayed for any time since its survey.
    fn check_fence(
        &self,
        replica: &LocalReplica,
        fence: Fence,
        context: &NodeContext,
    ) -> Result<(), String> {
        let (node, shard) = (context.node, replica.shard);
        let epoch = get_recovery_epoch(replica.consensus.raft.get_term());
        let fence_epoch = replica.consensus.state.get_fence().map_or(0, |stored| stored.epoch);
        if self.pending.is_some() {
            Err(format!("node {node} is still writing an earlier recovery of shard {shard}"))
        } else if !fence.is_epoch_valid() {
            Err(format!("epoch {} cannot follow epoch {}", fence.epoch, fence.surveyed_epoch))
        } else if replica.is_empty() || fence_epoch == fence.epoch {
            Ok(())
        } else if fence_epoch > fence.epoch {
            Err(format!("another command has begun to recover shard {shard} on node {node}"))
        } else if epoch != fence.surveyed_epoch {
            Err(format!("shard {shard} has been recovered since the survey of node {node}"))
        } else if fence.is_rewound {
            Ok(())
        } else if let Some(leader) = replica.consensus.get_leader_node() {
            Err(format!("shard {shard} needs no recovery: node {leader} leads it"))
        } else if self.get_log_end(replica).map(|end| end.last_entry) != fence.last_entry {
            Err(format!("the log of shard {shard} on node {node} has changed since the survey"))
        } else {
            Ok(())
        }
    }

    pub fn poll_fence_requests(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        if self.fence_requests.is_empty() {
            return;
        }
        let durable_sequence = replica.output.wal.get_durable_sequence(&context.wal);
        for request in std::mem::take(&mut self.fence_requests) {
            if request.state_sequence <= durable_sequence || replica.is_deleted() {
                replica.output.respond(request.id, Response::ShardFenced);
            } else if is_wal_failing(context) {
                let error = create_write_error(context, "no space left for the WAL");
                replica.output.fail_request(request.id, error);
            } else {
                self.fence_requests.push(request);
            }
        }
    }
}

pub(super) fn is_wal_failing(context: &NodeContext) -> bool {
    context.wal.is_out_of_space
        && context.wal.get_busy_duration(context.get_time()) >= PERSISTENT_FAILURE_DURATION
}

/// Returns the answer to a step of a recovery that the node has begun, and cannot make durable.
pub(super) fn create_write_error(context: &NodeContext, cause: &str) -> RequestError {
    let node = context.node;
    RequestError::Unavailable(format!("node {node} cannot write its state ({cause})"))
}
