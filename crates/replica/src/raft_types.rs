//! Bursa's encodings of Raft entries, messages and memberships. They replace protobuf on the wire
//! and on disk, so the protobuf parser never reads outside input.

use bursa_protocol::wire::{DecodeError, decode_value};
use bursa_protocol::{NODE_COUNT_MAX, NodeId};
use bytes::Bytes;
use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState, Entry, EntryType, MessageType,
};
use serde::{Deserialize, Serialize};

/// A Raft id: an incarnation in the high bits and the node in the low bits. A replica that lost
/// state takes a new incarnation, so it can never go back on a vote or an acknowledgement.
pub type ReplicaId = u64;

const NODE_BITS: u32 = NODE_COUNT_MAX.ilog2();

/// The incarnation of the voters that `init` creates.
pub const FIRST_INCARNATION: u64 = 1;

pub const fn create_replica_id(node: NodeId, incarnation: u64) -> ReplicaId {
    incarnation << NODE_BITS | node as u64
}

pub const fn get_node(replica: ReplicaId) -> NodeId {
    (replica % NODE_COUNT_MAX as u64) as NodeId
}

/// `recover-shard` starts a new generation of terms. A log of an older generation may have
/// diverged, so it is never merged with a newer one.
pub const fn get_generation(term: u64) -> u64 {
    term >> 32
}

pub const fn get_next_generation_start(term: u64) -> u64 {
    (get_generation(term) + 1) << 32
}

/// Ordered as Raft orders logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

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
}

/// The `context` that marks a normal Raft entry as a cluster map.
pub const CLUSTER_MAP_CONTEXT: &[u8] = b"map";

impl From<Entry> for LogEntry {
    fn from(entry: Entry) -> Self {
        let (kind, data) = match entry.entry_type {
            EntryType::EntryNormal if entry.context.is_empty() => (EntryKind::Ledger, entry.data),
            EntryType::EntryNormal => (EntryKind::ClusterMap, entry.data),
            _ => (EntryKind::Membership, entry.context),
        };
        Self { position: LogPosition { term: entry.term, index: entry.index }, kind, data }
    }
}

impl From<LogEntry> for Entry {
    fn from(LogEntry { position, kind, data }: LogEntry) -> Self {
        let (entry_type, data, context) = match kind {
            EntryKind::Ledger => (EntryType::EntryNormal, data, Bytes::new()),
            EntryKind::ClusterMap => (EntryType::EntryNormal, data, CLUSTER_MAP_CONTEXT.into()),
            EntryKind::Membership => (EntryType::EntryConfChangeV2, Bytes::new(), data),
        };
        Self {
            entry_type,
            term: position.term,
            index: position.index,
            data,
            context,
            ..Self::default()
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    AddLearner(ReplicaId),
    Remove(ReplicaId),
    /// With `replaces`, this passes through a joint configuration.
    Promote {
        learner: ReplicaId,
        replaces: Option<ReplicaId>,
    },
}

impl MembershipChange {
    pub fn to_conf_change(self) -> ConfChangeV2 {
        let changes = match self {
            Self::AddLearner(id) => [Some((ConfChangeType::AddLearnerNode, id)), None],
            Self::Remove(id) => [Some((ConfChangeType::RemoveNode, id)), None],
            Self::Promote { learner, replaces } => [
                Some((ConfChangeType::AddNode, learner)),
                replaces.map(|id| (ConfChangeType::RemoveNode, id)),
            ],
        };
        let changes = changes.into_iter().flatten().map(|(change_type, node_id)| {
            ConfChangeSingle { change_type, node_id, ..Default::default() }
        });
        ConfChangeV2 { changes: changes.collect(), ..Default::default() }
    }

    /// Decodes the data of an [`EntryKind::Membership`] entry.
    pub fn decode_conf_change(data: &[u8]) -> Result<ConfChangeV2, DecodeError> {
        match data {
            [] => Ok(ConfChangeV2::default()),
            _ => decode_value(data).map(Self::to_conf_change),
        }
    }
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

    pub fn contains(&self, replica: ReplicaId) -> bool {
        self.is_voter(replica) || self.learners.contains(&replica)
    }

    /// Returns each member once.
    pub fn get_members(&self) -> impl Iterator<Item = ReplicaId> {
        let outgoing = self.outgoing_voters.iter().filter(|id| !self.voters.contains(id));
        self.voters.iter().chain(outgoing).chain(&self.learners).copied()
    }
}

impl From<ConfState> for Membership {
    fn from(state: ConfState) -> Self {
        let [voters, outgoing_voters, learners] =
            [state.voters, state.voters_outgoing, state.learners].map(|mut ids| {
                ids.sort_unstable();
                ids
            });
        Self { voters, outgoing_voters, learners }
    }
}

impl From<Membership> for ConfState {
    fn from(membership: Membership) -> Self {
        Self {
            auto_leave: membership.is_joint(),
            voters: membership.voters,
            voters_outgoing: membership.outgoing_voters,
            learners: membership.learners,
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftMessageKind,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    pub log: LogPosition,
    pub commit: LogPosition,
    pub reject: bool,
    pub reject_hint: u64,
    pub context: Bytes,
    pub entries: Vec<LogEntry>,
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

const MESSAGE_TYPES: [(RaftMessageKind, MessageType); 9] = [
    (RaftMessageKind::Append, MessageType::MsgAppend),
    (RaftMessageKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftMessageKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftMessageKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftMessageKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftMessageKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftMessageKind::Vote, MessageType::MsgRequestVote),
    (RaftMessageKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftMessageKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

impl RaftMessage {
    /// Returns `None` for a type that is not in [`RaftMessageKind`].
    pub fn from_raft(message: eraftpb::Message) -> Option<Self> {
        let &(kind, _) = MESSAGE_TYPES.iter().find(|(_, other)| *other == message.msg_type)?;
        Some(Self {
            kind,
            from: message.from,
            to: message.to,
            term: message.term,
            log: LogPosition { term: message.log_term, index: message.index },
            commit: LogPosition { term: message.commit_term, index: message.commit },
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
            entries: message.entries.into_iter().map(LogEntry::from).collect(),
        })
    }

    pub fn into_raft(self) -> eraftpb::Message {
        eraftpb::Message {
            msg_type: MESSAGE_TYPES[self.kind as usize].1,
            from: self.from,
            to: self.to,
            term: self.term,
            log_term: self.log.term,
            index: self.log.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.into_iter().map(Entry::from).collect(),
            ..Default::default()
        }
    }

    pub fn is_vote_request(&self) -> bool {
        matches!(self.kind, RaftMessageKind::PreVote | RaftMessageKind::Vote)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_round_trip_through_the_raft_types() {
        let entries =
            [EntryKind::Ledger, EntryKind::ClusterMap, EntryKind::Membership].map(|kind| {
                LogEntry { position: LogPosition { term: 3, index: 9 }, kind, data: "data".into() }
            });
        for (kind, _) in MESSAGE_TYPES {
            let message = RaftMessage {
                kind,
                from: 1,
                to: 2,
                term: 3,
                log: LogPosition { term: 4, index: 5 },
                commit: LogPosition { term: 6, index: 7 },
                reject: true,
                reject_hint: 8,
                context: "context".into(),
                entries: entries.to_vec(),
            };
            assert_eq!(RaftMessage::from_raft(message.clone().into_raft()), Some(message));
        }
    }
}
