//! Converts between Bursa's Raft types and the library's.

use bursa_protocol::wire::{DecodeError, decode_value};
use bytes::Bytes;
use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState, Entry,
    EntryType, MessageType, Snapshot,
};

use crate::raft_types::{
    EntryKind, LogEntry, LogPosition, Membership, MembershipChange, RaftMessage, RaftMessageKind,
};

/// The `context` that marks a normal Raft entry as a cluster map.
pub const CLUSTER_MAP_CONTEXT: &[u8] = b"map";
pub const MANIFEST_CONTEXT: &[u8] = b"manifest";
pub const RETAINING_NODES_CONTEXT: &[u8] = b"retaining";

impl From<Entry> for LogEntry {
    fn from(entry: Entry) -> Self {
        let (kind, data) = match entry.entry_type {
            EntryType::EntryNormal if entry.context.is_empty() => (EntryKind::Ledger, entry.data),
            EntryType::EntryNormal if entry.context == MANIFEST_CONTEXT => {
                (EntryKind::Manifest, entry.data)
            }
            EntryType::EntryNormal if entry.context == RETAINING_NODES_CONTEXT => {
                (EntryKind::RetainingNodes, entry.data)
            }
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
            EntryKind::Manifest => (EntryType::EntryNormal, data, MANIFEST_CONTEXT.into()),
            EntryKind::RetainingNodes => {
                (EntryType::EntryNormal, data, RETAINING_NODES_CONTEXT.into())
            }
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

impl MembershipChange {
    pub(super) fn to_conf_change(self) -> ConfChangeV2 {
        let changes = match self {
            Self::AddLearner(id) => [Some((ConfChangeType::AddLearnerNode, id)), None],
            Self::Remove(id) | Self::RemoveVoter(id) => {
                [Some((ConfChangeType::RemoveNode, id)), None]
            }
            Self::Promote { learner, replaces } => [
                Some((ConfChangeType::AddNode, learner)),
                replaces.map(|id| (ConfChangeType::RemoveNode, id)),
            ],
        };
        let changes = changes.into_iter().flatten().map(|(change_type, node_id)| {
            ConfChangeSingle { change_type, node_id, ..Default::default() }
        });
        let transition = match self {
            Self::RemoveVoter(_) => ConfChangeTransition::Implicit,
            _ => ConfChangeTransition::Auto,
        };
        ConfChangeV2 { transition, changes: changes.collect(), ..Default::default() }
    }

    /// Decodes the data of an [`EntryKind::Membership`] entry.
    pub(super) fn decode_conf_change(data: &[u8]) -> Result<ConfChangeV2, DecodeError> {
        match data {
            [] => Ok(ConfChangeV2::default()),
            _ => decode_value(data).map(Self::to_conf_change),
        }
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
    pub(super) fn from_raft(message: eraftpb::Message) -> Option<Self> {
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
            incarnations: Default::default(),
        })
    }

    pub(super) fn into_raft(self) -> eraftpb::Message {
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
}

/// Raft sees only a snapshot's metadata. The state travels apart from it.
pub fn create_raft_snapshot(last_entry: LogPosition, membership: Membership) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (last_entry.index, last_entry.term);
    metadata.set_conf_state(membership.into());
    snapshot
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_round_trip_through_the_raft_types() {
        let entries = [
            EntryKind::Ledger,
            EntryKind::ClusterMap,
            EntryKind::Membership,
            EntryKind::Manifest,
            EntryKind::RetainingNodes,
        ]
        .map(|kind| LogEntry {
            position: LogPosition { term: 3, index: 9 },
            kind,
            data: "data".into(),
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
                incarnations: Default::default(),
            };
            assert_eq!(RaftMessage::from_raft(message.clone().into_raft()), Some(message));
        }
    }
}
