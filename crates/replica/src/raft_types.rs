//! Bursa's encodings of Raft entries, messages and memberships. They replace protobuf on the wire
//! and on disk, so the protobuf parser never reads outside input.

use std::ops::Range;

mod incarnation;

pub use bursa_protocol::{
    LogPosition, get_first_term, get_recovery_epoch, get_replica_node as get_node,
};
use bursa_protocol::{NODE_COUNT_MAX, NodeId};
use bytes::Bytes;
use rand::Rng;
use serde::{Deserialize, Serialize};

pub use self::incarnation::{Incarnation, IncarnationDigest, IncarnationTable};

/// A Raft id: a random number in the high bits and the node in the low bits. A replica that lost
/// state takes a new id, so it can never go back on a vote or an acknowledgement.
pub type ReplicaId = u64;

const NODE_BITS: u32 = NODE_COUNT_MAX.ilog2();

/// The incarnation of the voters that `init` creates.
pub const FIRST_INCARNATION: u64 = 1;

pub const fn create_replica_id(node: NodeId, incarnation: u64) -> ReplicaId {
    incarnation << NODE_BITS | node as u64
}

/// Returns an id that no replica has had.
pub fn draw_replica_id(node: NodeId, rng: &mut impl Rng) -> ReplicaId {
    create_replica_id(node, rng.random_range(FIRST_INCARNATION + 1..1 << 48))
}

/// The log of a first voter starts after this position. An empty log is therefore behind it, and
/// always gets a snapshot.
pub const GENESIS: LogPosition = LogPosition { term: 1, index: 1 };

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: LogPosition,
    pub kind: EntryKind,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// A ledger entry, or no data for a new leader's first entry.
    Ledger,
    ClusterMap,
    /// A [`MembershipChange`], or no data to leave a joint configuration.
    Membership,
    /// A change to the history's segment manifest.
    Manifest,
    /// The set of the nodes that retain a history of the shard.
    RetainingNodes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    AddLearner(ReplicaId),
    /// Removes a learner. Logs from before format 7 remove voters with it too.
    Remove(ReplicaId),
    /// With `replaces`, this passes through a joint configuration.
    Promote {
        learner: ReplicaId,
        replaces: Option<ReplicaId>,
    },
    /// Passes through a joint configuration. In a single step from three voters to two, the removed
    /// voter could still win an election that no verification hears of.
    RemoveVoter(ReplicaId),
}

/// A Raft configuration, with each list sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub voters: Vec<ReplicaId>,
    /// The previous voters, while the configuration is joint.
    pub outgoing_voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}

impl Membership {
    pub fn from_voters(mut voters: Vec<ReplicaId>) -> Self {
        voters.sort_unstable();
        Self { voters, ..Self::default() }
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.voters.contains(&replica) || self.outgoing_voters.contains(&replica)
    }

    /// Whether `replica` counts in every majority. Halfway through its promotion it does not, and
    /// the replica that it replaces still does.
    pub fn is_committed_voter(&self, replica: ReplicaId) -> bool {
        self.voters.contains(&replica)
            && (!self.is_joint() || self.outgoing_voters.contains(&replica))
    }

    /// Whether the members that satisfy `is_included` are a majority of each set of voters.
    pub fn is_quorum(&self, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        let is_majority = |voters: &[ReplicaId]| {
            voters.iter().filter(|&&voter| is_included(voter)).count() > voters.len() / 2
        };
        is_majority(&self.voters) && (!self.is_joint() || is_majority(&self.outgoing_voters))
    }

    pub fn contains(&self, replica: ReplicaId) -> bool {
        self.is_voter(replica) || self.learners.contains(&replica)
    }

    /// Returns each member once.
    pub fn get_members(&self) -> impl Iterator<Item = ReplicaId> {
        let outgoing = self.outgoing_voters.iter().filter(|id| !self.voters.contains(id));
        self.voters.iter().chain(outgoing).chain(&self.learners).copied()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftMessageKind,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    /// In a heartbeat, `log.index` is the leader's commit index.
    pub log: LogPosition,
    pub commit: LogPosition,
    pub reject: bool,
    pub reject_hint: u64,
    pub context: Bytes,
    pub entries: Vec<LogEntry>,
    /// Those that the sender knows of the members, of itself and of the addressee.
    pub incarnations: IncarnationTable,
}

/// The message types that cross the network. A snapshot travels as `ShardMessage::SnapshotOffer`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftMessageKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

impl RaftMessage {
    pub fn is_vote_request(&self) -> bool {
        matches!(self.kind, RaftMessageKind::PreVote | RaftMessageKind::Vote)
    }
}

/// Tells a follower what to fetch in order to install the leader's snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOffer {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    pub last_entry: LogPosition,
    pub membership: Membership,
    pub state_length: u64,
    /// The segments that are not archived.
    pub segments: Range<u64>,
}
