//! Activates the cluster's version on the shard, and refuses the operations that need a later one.

use bursa_protocol::{ClusterVersion, RequestError};

use super::{PipelineContext, ShardPipeline};

impl ShardPipeline {
    /// Fails unless the shard's log has activated `required`. A resend may succeed if its barrier is
    /// only due, or if a new leader has yet to apply it.
    pub(super) fn require_version(
        &self,
        required: ClusterVersion,
        context: &PipelineContext,
    ) -> Result<(), RequestError> {
        let result = required.require_active(context.machine.ledger.get_cluster_version());
        if result.is_err()
            && (self.leader.is_none()
                || required <= context.node.get_committed_version(context.machine))
        {
            let message = format!("shard {} has yet to activate version {required}", self.shard);
            return Err(RequestError::Unavailable(message));
        }
        result
    }
}
