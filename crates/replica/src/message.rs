//! Everything that nodes send to each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{ExhaustedQuotas, PairMessage, PairSummary, StateSize};
use bursa_protocol::{
    ClusterMap, ClusterVersion, IdIndexState, MemberStatus, NodeId, NodeVersions, ShardId,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Lane;
use crate::event_tail::EventTail;
use crate::log_fragments::{LinkedEntry, LogGap};
use crate::node_map::MapSummary;
use crate::raft_group::LogPromise;
use crate::raft_types::{
    IncarnationTable, LogPosition, Membership, RaftMessage, RaftMessageKind, ReplicaId,
    SnapshotOffer,
};
use crate::recovery::Containment;
use crate::verification::{IncarnationNotice, VerificationReply, VerificationRequest};

/// The protocol of every cluster version from 7 on. Those only append messages, which a node sends once
/// that version is active.
pub const PEER_PROTOCOL_VERSION: u32 = 5;

/// From this version on, nodes tell each other which peers they cannot reach.
pub const LINK_VIEW_VERSION: ClusterVersion = ClusterVersion(9);

/// From this version on, a new leader of many shards asks its peers for summaries before it probes them.
pub const SUMMARY_VERSION: ClusterVersion = ClusterVersion(9);

pub const PACKET_BYTES_MAX: usize = 128 << 20;

/// The messages for one peer and lane from one poll.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Packet {
    pub(crate) messages: Vec<Message>,
}

impl Packet {
    /// Returns roughly the encoded size.
    pub fn get_size_hint(&self) -> usize {
        self.messages.iter().map(Message::get_size_hint).sum()
    }

    /// Moves the cross-shard messages into their own packet, so that a simulation can delay them
    /// apart from Raft.
    pub fn split_pair_messages(&mut self) -> Option<Packet> {
        let messages: Vec<_> = self.messages.extract_if(.., |it| it.is_cross_shard()).collect();
        (!messages.is_empty()).then_some(Packet { messages })
    }

    pub fn count_pair_messages(&self) -> usize {
        self.messages.iter().filter(|message| message.is_cross_shard()).count()
    }

    /// Returns the shard and term of each vote request, so that a simulation knows the candidates.
    pub fn list_vote_requests(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.messages.iter().filter_map(|message| match message {
            Message::Shard { shard, message: ShardMessage::Raft(raft) } => {
                (raft.kind == RaftMessageKind::Vote).then_some((*shard, raft.term))
            }
            _ => None,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// For the peer's replica of `shard`.
    Shard {
        shard: ShardId,
        message: ShardMessage,
    },
    /// For node `target`, which is the receiver or up to two hops beyond it.
    Routed {
        target: NodeId,
        /// A relay has passed it on, so the next one must send it straight to `target`.
        is_relayed: bool,
        message: RoutedMessage,
    },
    Health(Box<Health>),
    /// Shows how far the data lane trails the [`LinkReport`]s.
    DataProbe {
        process_nonce: u64,
        sent_at: Duration,
    },
    ClusterMap {
        map: Arc<ClusterMap>,
        is_verified: bool,
    },
    Archive(ArchiveMessage),
    /// The sender's wall clock. It precedes each health message to a peer that shares a shard.
    Clock(ClockReport),
    /// How much more state the sender's replicas may take, and which tokens get none of it.
    /// Needs [`StateSize::REPORT_VERSION`].
    FreeState(StateSize, ExhaustedQuotas),
    /// Follows each health message while the sender cannot reach some peer. Needs [`LINK_VIEW_VERSION`].
    UnreachablePeers(Vec<NodeId>),
    /// Answers the health message of a node that shares no shard with the sender: the sender has a
    /// ready replica, and no newer map. Needs [`CONTACT_VERSION`].
    Contact,
}

pub const CONTACT_VERSION: bursa_protocol::ClusterVersion = bursa_protocol::ClusterVersion(9);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    pub unix_ms: u64,
    /// The receiver's clock in the last report that the sender had read.
    pub echo_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Health {
    /// Drawn at each start, so that a peer notices a restart.
    pub process_nonce: u64,
    pub map: MapSummary,
    pub disk_full: bool,
    /// The node is fit to take over leaderships, unless one of the next two is set.
    pub is_locally_fit: bool,
    /// The sender may be the cause of that.
    pub is_receiving_snapshot: bool,
    /// It is much slower than its peers.
    pub has_fault: bool,
    /// Other nodes should lead its shards, because of a fault or a recent one.
    pub is_avoided: bool,
    /// Its leaders commit more slowly than usual, so its peers slow their bulk work down.
    pub is_congested: bool,
    /// What its peers compare their own delays with.
    pub delays: Delays,
    /// Present if the sender shares a shard with the receiver, and so reports at every tick.
    pub link: Option<LinkReport>,
    /// The node's replicas whose id index is not complete.
    pub id_indexes: Vec<(ShardId, IdIndexState)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    /// How late the core's thread gets the CPU.
    pub scheduling: Duration,
    /// Of a WAL append.
    pub sync: Duration,
    /// On the control lane, beyond the distance. It includes the retransmission of lost packets.
    pub round_trip: Duration,
    /// How far the data lane trails the control lane.
    pub backlog: Duration,
}

impl Delays {
    pub fn to_array(self) -> [Duration; 4] {
        [self.scheduling, self.sync, self.round_trip, self.backlog]
    }
}

impl From<[Duration; 4]> for Delays {
    fn from([scheduling, sync, round_trip, backlog]: [Duration; 4]) -> Self {
        Self { scheduling, sync, round_trip, backlog }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkReport {
    /// By the sender's monotonic clock.
    pub sent_at: Duration,
    pub echo: Option<Echo>,
    /// The [`Delays::backlog`] of the link from the receiver.
    pub inbound_backlog: Duration,
    /// Grows while that link delivers parts of packets, which no acknowledgement shows.
    pub partial_packet_count: u64,
}

/// Repeats the receiver's last [`LinkReport`], which the sender has held for `hold_time`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub process_nonce: u64,
    pub sent_at: Duration,
    pub hold_time: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardMessage {
    Raft(RaftMessage),
    /// The leader has committed this entry. Needs no answer.
    Committed(LogPosition),
    VerificationRequest(VerificationRequest),
    VerificationReply(Box<VerificationReply>),
    IncarnationNotice(IncarnationNotice),
    MembershipQuery(MembershipQuery),
    MembershipReply(MembershipReply),
    /// Asks the leader whether its history holds the last events of a replica that it has replaced.
    ContainmentQuery {
        nonce: u64,
        tail: EventTail,
    },
    ContainmentReply {
        nonce: u64,
        containment: Containment,
    },
    /// Asks the leader to log that the sender retains a history. With `nonce`, the sender waits for that.
    Retention {
        nonce: Option<u64>,
    },
    RetentionLogged {
        nonce: u64,
    },
    /// The node answers with `RetentionEnded` if it has deleted its histories of the shard.
    RetentionQuery {
        nonce: u64,
    },
    RetentionEnded {
        nonce: u64,
    },
    /// The leader has compared the shard with its peers, or has given up waiting for them.
    PeersChecked,
    CommitProbe(CommitProbe),
    CommitVerdict {
        probe: CommitProbe,
        verdict: CommitVerdict,
    },
    /// Another history conflicts with that of the epoch of `term`.
    Divergence {
        term: u64,
    },
    /// Asks which recovery epoch the peer holds. A node without a replica answers too.
    EpochQuery {
        nonce: u64,
    },
    /// Without `nonce`, it answers a message of a lower epoch.
    EpochReport {
        nonce: Option<u64>,
        held_epoch: Option<u64>,
    },
    GapQuery(GapQuery),
    GapReply(GapReply),
    SnapshotOffer(SnapshotOffer),
    /// The sender has found this archived object damaged, and cannot repair it.
    DamagedObject {
        name: String,
    },
    Fetch(Part),
    Fetched {
        part: Part,
        data: Bytes,
    },
    ReadIndex(ReadIndexMessage),
    /// A `VerificationReply` from a replica whose log has everything that it ever acknowledged.
    CompleteVerificationReply(Box<VerificationReply>),
}

/// Confirms a round of reads. A member answers only in the same term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadIndexMessage {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    pub round: ReadRoundId,
    pub kind: ReadIndexKind,
    /// As in a [`RaftMessage`].
    pub incarnations: IncarnationTable,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReadIndexKind {
    Query,
    /// Only the leader gives `commit_index`, once it has committed an entry of its term.
    Reply {
        commit_index: Option<u64>,
    },
}

/// Repeated in the reply, which proves that the reply is fresh.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadRoundId {
    pub nonce: u64,
    pub number: u64,
}

/// Sent by a replica that is not a voter with a leader, to find out where it stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MembershipQuery {
    pub replica: ReplicaId,
    /// Repeated in the reply, which proves that the reply is fresh.
    pub nonce: u64,
    /// Asks the leader to admit this id as a learner and then promote it.
    pub join_as: Option<ReplicaId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MembershipReply {
    pub nonce: u64,
    pub replica: ReplicaId,
    pub term: u64,
    pub last_entry: LogPosition,
    pub applied_index: u64,
    pub membership: Membership,
    /// The replica leads, and every voter knows that `membership` is committed.
    pub is_membership_final: bool,
    /// The replica leads, and lacks a page that the asker, a former member, may hold.
    pub needs_copy: bool,
    /// No new replica fetches these segments, so a former member checks their objects before it leaves.
    pub archived_segment_count: u64,
}

/// Asks the leader of `term` whether it holds the follower's last commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitProbe {
    pub nonce: u64,
    pub follower: ReplicaId,
    pub leader: ReplicaId,
    pub term: u64,
    pub position: LogPosition,
    /// Absent if the entry has left the follower's log.
    pub entry_checksum: Option<u32>,
    /// As of `position`.
    pub event_count: u64,
    /// The follower's entries after `position`, with their checksums. Any of them may be committed.
    pub later_entries: Vec<(LogPosition, u32)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CommitVerdict {
    Held,
    Missing,
    /// One of the `later_entries` is committed, and has left the leader's log. The follower applies
    /// it and asks again, so that its last events are compared.
    Committed(LogPosition),
    /// The leader's history, up to the follower's `event_count`.
    Tail(EventTail),
}

/// Asks for the entries in `gaps`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GapQuery {
    /// Repeated in the reply, which proves that the reply is fresh.
    pub nonce: u64,
    /// The log that the sender requires of a candidate, if damage or its vote floor leaves it behind that.
    pub promise: Option<LogPromise>,
    pub gaps: Vec<LogGap>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GapReply {
    pub nonce: u64,
    /// Present if the sender is valid: its id, and the last entry that it may have acknowledged.
    pub log_end: Option<(ReplicaId, LogPosition)>,
    pub entries: Vec<LinkedEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// The descriptions of the leader's segments from `first` on, which include their digests.
    SegmentList { first: u64, recovery_epoch: u64 },
    /// A copy of a listed segment, from any replica.
    Segment { number: u64, recovery_epoch: u64 },
    /// Whatever the peer can read of a segment. The receiver verifies each page.
    Copy { number: u64 },
    /// A chunk of the state that `leader` offered at log index `index`.
    State { leader: ReplicaId, index: u64, offset: u64 },
    /// Answered with an offer that replaces that one.
    NewerOffer { leader: ReplicaId, index: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveMessage {
    /// Asks whether the peer's store at `url` has the probe `nonce`, which the sender has written.
    ProbeQuery {
        url: String,
        nonce: u128,
    },
    ProbeReply {
        nonce: u128,
        is_found: bool,
    },
    /// To the leader of `shard`: the nodes that may replace the sender's replica.
    Successors {
        shard: ShardId,
        nodes: BTreeSet<NodeId>,
    },
    /// Asks for an object that the sender's store lacks.
    ObjectQuery {
        name: String,
    },
    Object {
        name: String,
        contents: Bytes,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoutedMessage {
    Pair(PairEnvelope),
    Leader {
        shard: ShardId,
        hint: LeaderHint,
    },
    /// Answered with `Leader`.
    FindLeader {
        shard: ShardId,
        origin: NodeId,
    },
    Report(Report),
    ReportReceived,
    /// Tests the path from `origin` that starts with `first_hop`. The reply retraces it.
    PathProbe {
        origin: NodeId,
        first_hop: NodeId,
    },
    PathReply {
        target: NodeId,
        first_hop: NodeId,
    },
    /// Answers a follower delivery: the receipts below `arrived_end` have reached `destination`.
    Arrival {
        source: ShardId,
        destination: ShardId,
        arrived_end: u64,
    },
    /// Replaces `Report` from [`LINK_VIEW_VERSION`] on.
    DetailedReport(Box<(Report, ReportDetails)>),
    /// Needs [`SUMMARY_VERSION`]. Each of its destinations answers with `Summary`.
    SummaryQuery(Arc<SummaryQuery>),
    Summary(Box<SummaryReply>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SummaryQuery {
    pub origin: NodeId,
    pub id: SummaryQueryId,
    /// The shards that `origin` leads and asks for, with their terms.
    pub requesters: BTreeMap<ShardId, u64>,
    pub destinations: Vec<ShardId>,
}

/// Repeated in the reply, which proves that the reply is fresh.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SummaryQueryId {
    pub nonce: u64,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SummaryReply {
    pub query: SummaryQueryId,
    pub shard: ShardId,
    pub summary: PairSummary,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PairEnvelope {
    pub source: ShardId,
    pub destination: ShardId,
    /// The sending node, with its term if it leads `source`, and otherwise with the first term of
    /// its recovery epoch, in which nobody leads.
    pub origin: LeaderHint,
    /// A node that does not lead `destination` has passed it on. That happens at most once.
    pub is_forwarded: bool,
    pub message: PairMessage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderHint {
    pub node: NodeId,
    pub term: u64,
}

/// A node's periodic message to the placement controller.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub node: NodeId,
    pub map_version: u64,
    pub versions: NodeVersions,
    /// The commits of its leaders are slow.
    pub is_congested: bool,
    pub disk_full: bool,
    pub disk_stalled: bool,
    /// See [`Health::is_avoided`].
    pub is_avoided: bool,
    /// It has a replica or a retained history.
    pub has_state: bool,
    /// The nodes whose retained histories the shards in `shards` have logged.
    pub retaining_nodes: Vec<NodeId>,
    pub shards: Vec<ShardReport>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReportDetails {
    /// The peers that the node has not reached for seconds.
    pub blocked_peers: Vec<NodeId>,
    pub is_receiving_snapshot: bool,
    /// For each of [`Report::shards`].
    pub members: Vec<Vec<MemberStatus>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub event_count: u64,
    /// The voters equal the placement and are caught up.
    pub is_converged: bool,
}

#[derive(Clone, Copy)]
pub enum Direction {
    Request,
    Reply,
}

impl RoutedMessage {
    pub fn get_direction(&self) -> Direction {
        match self {
            Self::Pair(envelope) if envelope.message.expects_answer() => Direction::Request,
            Self::FindLeader { .. }
            | Self::Report(_)
            | Self::DetailedReport(_)
            | Self::SummaryQuery(_)
            | Self::PathProbe { .. } => Direction::Request,
            Self::Pair(_)
            | Self::Arrival { .. }
            | Self::Leader { .. }
            | Self::ReportReceived
            | Self::Summary(_)
            | Self::PathReply { .. } => Direction::Reply,
        }
    }

    /// Returns the node that awaits a reply, unless another node has forwarded the message.
    pub fn get_requester(&self) -> Option<NodeId> {
        match self {
            Self::Pair(PairEnvelope { origin, is_forwarded: false, message, .. }) => {
                message.expects_answer().then_some(origin.node)
            }
            Self::FindLeader { origin, .. } => Some(*origin),
            Self::SummaryQuery(query) => Some(query.origin),
            Self::Report(report) => Some(report.node),
            Self::DetailedReport(report) => Some(report.0.node),
            Self::Pair(_)
            | Self::Leader { .. }
            | Self::Arrival { .. }
            | Self::ReportReceived
            | Self::Summary(_) => None,
            // A probe must not redirect the replies to other requests.
            Self::PathProbe { .. } | Self::PathReply { .. } => None,
        }
    }
}

impl Message {
    fn is_cross_shard(&self) -> bool {
        use RoutedMessage::{Pair, Summary, SummaryQuery};
        matches!(self, Self::Routed { message: Pair(_) | SummaryQuery(_) | Summary(_), .. })
    }

    /// Whether this message of the control lane may join a small packet of the data lane.
    pub fn can_share_data_packet(&self) -> bool {
        match self {
            Self::Shard { message: ShardMessage::Raft(message), .. } => {
                message.kind == RaftMessageKind::AppendResponse && !message.reject
            }
            Self::Shard { message: ShardMessage::ReadIndex(_), .. } => true,
            _ => false,
        }
    }

    pub fn get_lane(&self) -> Lane {
        match self {
            // Empty appends too, since they must not overtake the entries before them.
            Self::Shard { message: ShardMessage::Raft(message), .. } => match message.kind {
                RaftMessageKind::Append => Lane::Data,
                _ => Lane::Control,
            },
            Self::Shard { message: ShardMessage::Fetched { part, .. }, .. } => match part {
                Part::SegmentList { .. } => Lane::Control,
                _ => Lane::Bulk,
            },
            Self::Shard {
                message: ShardMessage::Committed(_) | ShardMessage::GapReply(_), ..
            }
            | Self::Routed { .. }
            | Self::DataProbe { .. }
            | Self::ClusterMap { .. } => Lane::Data,
            Self::Archive(ArchiveMessage::Object { .. }) => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    pub fn get_size_hint(&self) -> usize {
        const HEADER_BYTES: usize = 48;
        HEADER_BYTES
            + match self {
                Self::Shard { message: ShardMessage::Raft(message), .. } => {
                    message.entries.iter().map(|entry| HEADER_BYTES + entry.data.len()).sum()
                }
                Self::Shard { message: ShardMessage::Fetched { data, .. }, .. } => data.len(),
                Self::Shard { message: ShardMessage::GapReply(reply), .. } => {
                    reply.entries.iter().map(LinkedEntry::get_size).sum()
                }
                Self::Routed { message: RoutedMessage::Pair(envelope), .. } => {
                    envelope.message.get_size_hint()
                }
                Self::Routed { message: RoutedMessage::SummaryQuery(query), .. } => {
                    size_of::<u64>() * (query.requesters.len() + query.destinations.len())
                }
                Self::Routed { message: RoutedMessage::Summary(reply), .. } => {
                    reply.summary.get_size_hint()
                }
                Self::Archive(ArchiveMessage::Object { contents, .. }) => contents.len(),
                Self::ClusterMap { map, .. } => map.nodes.len() * HEADER_BYTES,
                _ => 0,
            }
    }
}
