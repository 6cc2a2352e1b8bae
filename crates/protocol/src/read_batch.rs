//! Many reads, of any shards and tokens, in one request to one node.

use serde::{Deserialize, Deserializer, Serialize};

use crate::bounded::decode_list;
use crate::{Caller, LedgerOperation, Operation, Response, ShardId};

pub const READ_BATCH_LENGTH_MAX: usize = 1024;

/// Each read is linearizable by itself. The node answers from its own replica, leading or not, and
/// fails a read with `NotLeader` if only the leader can answer it now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBatch {
    #[serde(deserialize_with = "decode_bounded")]
    pub callers: Vec<Caller>,
    #[serde(deserialize_with = "decode_bounded")]
    pub reads: Vec<BatchedRead>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchedRead {
    /// An index into [`ReadBatch::callers`].
    pub caller_index: u16,
    pub shard: ShardId,
    /// Must be [`Operation::is_replica_read`].
    pub operation: Operation,
}

/// Usually one holds all results of a batch. A slow shard's come later, and so delay no other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResults {
    /// Each with its index in [`ReadBatch::reads`], in any order.
    pub results: Vec<(u32, Response)>,
    /// Every read now has its result.
    pub is_last: bool,
}

fn decode_bounded<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    decode_list::<D, T, READ_BATCH_LENGTH_MAX>(deserializer)
}

impl Operation {
    /// Whether the replicated state alone answers it, so that it needs no log entry.
    pub const fn is_replica_read(&self) -> bool {
        use LedgerOperation::*;
        // An older node could not decode the whole batch. Only replicas read the history, so a
        // client sends a later query of it only once its map has the version.
        if self.get_required_version().0 > crate::ClusterVersion::FIRST.0 {
            return matches!(self, Self::History(_));
        }
        matches!(
            self,
            Self::History(_)
                | Self::Ledger(
                    GetAccounts { .. }
                        | FindAccounts { .. }
                        | ResolveAccounts { .. }
                        | ResolveExternalIds { .. }
                        | GetBalances { .. }
                        | GetBlocks { .. }
                        | GetIdPaddings
                        | GetRecoveryDetails
                        | FindPendingPayment { .. }
                )
        )
    }
}
