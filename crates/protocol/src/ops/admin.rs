//! Status, audits, recovery and the cluster map.

use std::sync::Arc;

use super::RequestCost;
use crate::wire::REQUEST_FRAME_BYTES_MAX;
use crate::*;

/// The fields of [`Response::Audit`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditReply {
    pub current_epoch: u64,
    pub capture: Option<AuditCapture>,
    pub last_recovery: Option<RecoveryId>,
}

define_operations! {
    ledger {
        /// Waits until both directions between the shard and `peer` run.
        ResumePair { peer: ShardId } = 7 {
            is_write: false,
            response: PairStatus = Response::PairResumed(status) => status,
            authorize: |token| token.require_scope(Scope::Admin),
            cost: RequestCost::for_item().with_write_priority(true),
        }

        /// Raises the shard's audit epoch to at least `epoch`.
        Audit { epoch: u64 } = 13 {
            is_write: false,
            response: AuditReply = Response::Audit { current_epoch, capture, last_recovery }
                | Response::AssetAudit { current_epoch, capture, last_recovery } => {
                AuditReply { current_epoch, capture, last_recovery }
            },
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_status(),
        }

        GetRecoveryDetails = 16 {
            is_write: false,
            response: RecoveryDetails = Response::RecoveryDetails(details) => details,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_status(),
        }
    }

    shard {
        GetShardStatus = 34 {
            is_write: false,
            response: ShardStatus = Response::ShardStatus(status) => *status,
            authorize: |token| token.require_scope(Scope::Read),
            cost: RequestCost::for_status(),
        }

        /// For `CLUSTER_MAP_SHARD`.
        GetClusterMap = 35 {
            is_write: false,
            response: Arc<ClusterMap> = Response::ClusterMap(map) => map,
            authorize: |_| Ok(()),
            cost: RequestCost::for_status(),
        }

        /// For `CLUSTER_MAP_SHARD`. Commits the map if its version is the next one, and otherwise
        /// fails with `VersionConflict`.
        UpdateClusterMap(map: Arc<ClusterMap>) = 36 {
            is_write: true,
            response: Arc<ClusterMap> = Response::ClusterMap(map) => map,
            authorize: |token| token.require_scope(Scope::Admin),
            cost: RequestCost {
                request_bytes: REQUEST_FRAME_BYTES_MAX,
                ..RequestCost::for_list(256, 0, 0)
            },
        }

        GetSettings = 106 {
            since: 8,
            is_write: false,
            response: ShardSettings = Response::Settings(settings) => settings,
            authorize: |token| token.require_scope(Scope::Read),
            cost: RequestCost::for_item(),
        }

        /// Answered once the shard's log revokes the token with `digest`, and no request of a
        /// revoked token is open.
        ConfirmRevocation { digest: [u8; 32] } = 37 {
            is_write: false,
            response: () = Response::RevocationConfirmed => (),
            authorize: |token| token.require_scope(Scope::Admin),
            cost: RequestCost::for_item().with_write_priority(true),
        }
    }
}
