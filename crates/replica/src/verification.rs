//! A replica that cannot prove its disk current neither votes, acknowledges nor answers.
//!
//! It first registers a new [`Incarnation`] with a quorum of the other voters. From then on they
//! ignore every earlier process of the replica, and their logs and terms bound whatever such a
//! process has acknowledged or voted for. See journal/verification.md.

mod comparison;
mod quorum;
#[cfg(test)]
mod tests;

use bursa_protocol::NodeId;
use serde::{Deserialize, Serialize};

pub use self::comparison::{Comparison, ComparisonInput, Conclusion, Verdict};
pub use self::quorum::has_quorum;
use crate::raft_types::{Incarnation, IncarnationTable, LogPosition, Membership, ReplicaId};

/// The body of a state record. Formats 1, 2 and 6 have none, which stands for the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerificationRecord {
    /// The record vouches for the replica only while the WAL keeps this nonce.
    pub wal_nonce: Option<u64>,
    /// Present if the replica is verified: it votes for no lower log.
    pub floor: Option<LogPosition>,
    pub incarnations: IncarnationTable,
    /// Damage may have taken a later record, so a higher incarnation elsewhere shows no rollback.
    pub is_damaged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerificationRequest {
    /// Names the round, and proves that a reply is fresh.
    pub nonce: u64,
    pub replica: ReplicaId,
    pub recovery_epoch: u64,
    /// Absent in the first round, which only asks for the highest incarnation.
    pub incarnation: Option<Incarnation>,
    /// The voters that the sender expects on the receiving node. Each had state before this request.
    pub voters: Vec<ReplicaId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerificationReply {
    pub nonce: u64,
    /// Those of the request's `voters` whose state the node lacks.
    pub missing_voters: Vec<ReplicaId>,
    pub placement: Placement,
    /// Absent if the node has no state of the request's recovery epoch or a later one.
    pub report: Option<ReplicaReport>,
}

/// The nodes on which a cluster map places the shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub map_version: u64,
    pub nodes: Vec<NodeId>,
}

/// What a replica holds. It is durable before it is sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub replica: ReplicaId,
    pub recovery_epoch: u64,
    pub term: u64,
    pub last_entry: LogPosition,
    /// Above `last_entry` if damage has shortened the log.
    pub promised_entry: LogPosition,
    /// The readable entries between those two, as runs of one term: the entry before each, and its last.
    pub detached_runs: Vec<(LogPosition, LogPosition)>,
    pub applied_index: u64,
    /// As of `applied_index`.
    pub membership: Membership,
    /// The index of each membership change after `applied_index`, and its result.
    pub later_memberships: Vec<(u64, Membership)>,
    pub incarnations: IncarnationTable,
    /// See [`VerificationRecord::is_damaged`].
    pub are_incarnations_damaged: bool,
    /// There is evidence that its disk is old, and it has not caught up since.
    pub is_stale: bool,
}

/// Answers a message that shows an outdated incarnation of its sender or its addressee.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IncarnationNotice {
    pub from: ReplicaId,
    pub recovery_epoch: u64,
    pub incarnations: IncarnationTable,
}

impl VerificationRecord {
    /// An id or a recovery epoch that this process has created has no earlier process.
    pub fn for_new_replica() -> Self {
        Self { floor: Some(LogPosition::default()), ..Self::default() }
    }
}

impl VerificationRequest {
    /// Returns the reply of a node whose replica of the shard is described by `report`.
    pub fn create_reply(
        &self,
        placement: Placement,
        report: Option<ReplicaReport>,
    ) -> VerificationReply {
        let report = report.filter(|report| report.recovery_epoch >= self.recovery_epoch);
        let is_missing = |&voter: &ReplicaId| report.as_ref().is_none_or(|it| it.replica != voter);
        let missing_voters = self.voters.iter().copied().filter(is_missing).collect();
        VerificationReply { nonce: self.nonce, missing_voters, placement, report }
    }
}
