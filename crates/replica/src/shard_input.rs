//! The inputs of a replica.

use std::sync::Arc;

use bursa_ledger::{PairMessage, RequestId};
use bursa_protocol::{BackupRequest, Caller, Fence, NodeId, Operation, RecoveryPlan, ShardId};

use crate::history_maintainer::ScrubTarget;
use crate::message::{Report, ReportDetails, ShardMessage, SummaryQuery};
use crate::reads::PendingRead;
use crate::shard_outcome::ShardOutcome;
use crate::summary_collector::SummaryDelivery;

/// Everything that can change an executor, apart from polls.
pub enum ShardInput {
    /// Precedes the node's first tick.
    Start,
    Tick,
    Message {
        peer: NodeId,
        message: ShardMessage,
    },
    PairMessage {
        source: ShardId,
        /// The sender, unless it sends as the leader of `source`.
        follower_node: Option<NodeId>,
        message: PairMessage,
    },
    SummaryQuery(Arc<SummaryQuery>),
    Summaries(SummaryDelivery),
    /// See [`crate::message::RoutedMessage::Arrival`].
    Arrival {
        destination: ShardId,
        arrived_end: u64,
    },
    Request {
        id: RequestId,
        operation: Operation,
    },
    /// A request that needs the permission of the caller's token.
    CallerRequest {
        id: RequestId,
        caller: Caller,
        operation: Operation,
    },
    /// The replica's part of a round of reads.
    Reads(Vec<PendingRead>),
    Fence {
        id: RequestId,
        fence: Fence,
    },
    Recover {
        id: RequestId,
        plan: Box<RecoveryPlan>,
    },
    Backup {
        id: RequestId,
        request: Box<BackupRequest>,
    },
    Completion(ShardOutcome),
    PeerDown(NodeId),
    /// The peer has restarted, perhaps without closing its connections.
    PeerRestart(NodeId),
    /// The named shards have new leaders, or this shard's leader has announced itself again.
    LeaderChanges(Arc<[ShardId]>),
    /// An operator has declared these nodes lost, so the running verification does not wait for them.
    LostNodes(Vec<NodeId>),
    /// The node has run alone on an image from before its cluster grew, so the replica's history is a fork.
    Abandon,
    /// The replica should stop needing the oldest part of the WAL.
    Checkpoint,
    /// The replica's share of the node's log budget, and of its hard limit.
    TrimLog {
        size_bytes: usize,
        size_bytes_max: usize,
    },
    /// It is the replica's turn to scrub.
    Scrub(ScrubTarget),
    /// The replica should delete about this much of its archived history.
    Evict {
        size_bytes: usize,
    },
    /// For the placement controller.
    Report(Box<(Report, ReportDetails)>),
    PlanPlacement,
}

impl ShardInput {
    pub fn is_ledger_request(&self) -> bool {
        matches!(
            self,
            Self::Request { operation: Operation::Ledger(_), .. }
                | Self::CallerRequest { operation: Operation::Ledger(_), .. }
        )
    }

    /// Returns the reads that wait for this input to be handled.
    pub fn into_reads(self) -> Vec<PendingRead> {
        match self {
            Self::Reads(reads) => reads,
            Self::Completion(ShardOutcome::Read(result)) => vec![result.job.read],
            _ => Vec::new(),
        }
    }

    /// Returns the request that waits for this input to be handled.
    pub fn get_request(&self) -> Option<RequestId> {
        match self {
            Self::Request { id, .. }
            | Self::CallerRequest { id, .. }
            | Self::Fence { id, .. }
            | Self::Recover { id, .. }
            | Self::Backup { id, .. } => Some(*id),
            _ => None,
        }
    }
}
