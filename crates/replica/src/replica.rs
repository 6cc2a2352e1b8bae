//! One replica of one shard. Each submodule implements one of its duties.

mod catch_up;
mod consensus;
mod election;
mod files;
mod leadership;
mod membership;
mod reads;
mod status;
mod trust;

use std::collections::VecDeque;
use std::time::Duration;

use bursa_protocol::{NodeId, ShardId};
use raft::eraftpb::HardState;
use raft::{RawNode, StateRole};

pub use self::catch_up::SegmentRead;
use self::catch_up::{Download, Export};
use self::consensus::PendingReady;
use self::election::Election;
pub use self::files::FileOutcome;
use self::files::Files;
use self::leadership::Leadership;
pub use self::reads::{HistoryAnswer, complete_history_read};
use self::trust::Standing;
use crate::host::Host;
use crate::log::{Log, StoredEntry};
use crate::message::ShardMessage;
use crate::raft_types::{Membership, ReplicaId, get_node};
use crate::snapshot::SnapshotHeader;
use crate::state_machine::StateMachine;
use crate::wal_queue::Ticket;
use crate::wal_record::{DurableState, Trust};

/// The node ticks all its replicas together, so that their heartbeats share packets.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The election timeout is this many ticks, plus one or two per rank in the placement.
const ELECTION_TICKS_MIN: usize = 7;
const ELECTION_TICKS_MAX: usize = 14;

const APPEND_BYTES_MAX: u64 = 2 << 20;
const APPENDS_IN_FLIGHT_MAX: usize = 64;

/// The period of inquiries, standby deliveries and repeated snapshot offers.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A replica that has not heard from a leader for this long delivers receipts itself.
const STANDBY_DELAY: Duration = Duration::from_millis(300);

pub struct Replica {
    shard: ShardId,
    raft: RawNode<Log>,
    /// Absent until a replica that joins has installed its first snapshot.
    machine: Option<StateMachine>,
    /// As of `applied_index`.
    membership: Membership,
    /// An upper bound on the index of the last applied membership change.
    membership_index: u64,
    /// Once this is durable, a restart applies that change again.
    membership_ticket: Ticket,
    applied_index: u64,
    /// Entries up to here are committed and durable.
    apply_limit: u64,
    standing: Standing,
    /// It was read from disk at start, so evidence of a rollback concerns it.
    is_loaded: bool,
    durable_term: u64,
    pending_readies: VecDeque<PendingReady>,
    election: Election,
    last_leader_contact: Duration,
    next_retry: Duration,
    next_standby_delivery: Duration,
    leadership: Option<Leadership>,
    files: Files,
    export: Option<Export>,
    download: Option<Download>,
}

/// A replica as it was found on disk.
pub struct StoredReplica {
    pub state: DurableState,
    pub snapshot: SnapshotHeader,
    pub machine: Option<StateMachine>,
    pub entries: Vec<StoredEntry>,
}

impl Replica {
    pub fn new(shard: ShardId, stored: StoredReplica, host: &mut Host) -> Self {
        let StoredReplica { state, snapshot, machine, entries } = stored;
        // The snapshot's map can be newer than the one that the node has cached.
        if let Some(map) = machine.as_ref().and_then(|machine| machine.map.as_ref()) {
            host.adopt_map(map);
        }
        let base = snapshot.last_entry;
        let last = entries.last().map_or(base, |stored| stored.entry.position);
        // An installed snapshot can be durable before the term in which it arrived.
        let (term, vote) =
            if state.term < last.term { (last.term, 0) } else { (state.term, state.vote) };
        let commit = state.commit_index.clamp(base.index, last.index);
        let hard_state = HardState { term, vote, commit, ..HardState::default() };
        let log = Log::new(base, entries, hard_state, snapshot.membership.clone());
        let config = raft::Config {
            id: state.replica,
            applied: base.index,
            heartbeat_tick: 1,
            election_tick: ELECTION_TICKS_MIN,
            min_election_tick: ELECTION_TICKS_MIN,
            max_election_tick: ELECTION_TICKS_MAX,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // The next append or heartbeat carries the commit index, which halves the packets.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut replica = Self {
            shard,
            raft: RawNode::new(&config, log, &logger).expect("the Raft configuration is valid"),
            is_loaded: machine.is_some(),
            machine,
            membership_index: base.index,
            membership_ticket: 0,
            applied_index: base.index,
            apply_limit: commit,
            standing: Standing::new(state.trust, host),
            durable_term: state.term,
            pending_readies: VecDeque::new(),
            election: Election::new(term),
            last_leader_contact: host.get_time(),
            next_retry: Duration::ZERO,
            next_standby_delivery: Duration::ZERO,
            leadership: None,
            files: Files::new(&snapshot),
            export: None,
            download: None,
            membership: snapshot.membership,
        };
        replica.write_state(host);
        replica
    }

    /// Creates a replica with no state, which asks the shard's leader to admit it.
    pub fn create_empty(shard: ShardId, id: ReplicaId, host: &mut Host) -> Self {
        let stored = StoredReplica {
            state: DurableState {
                replica: id,
                trust: Trust::Trusted,
                term: 0,
                vote: 0,
                commit_index: 0,
            },
            snapshot: SnapshotHeader {
                wal_position: host.wal.get_position(),
                ..SnapshotHeader::default()
            },
            machine: None,
            entries: Vec::new(),
        };
        Self::new(shard, stored, host)
    }

    pub fn get_id(&self) -> ReplicaId {
        self.raft.raft.id
    }

    pub fn get_machine(&self) -> Option<&StateMachine> {
        self.machine.as_ref()
    }

    /// Returns the nodes that hold, or should hold, the shard's replicas, with repetitions.
    pub fn get_peer_nodes(&self, host: &Host) -> impl Iterator<Item = NodeId> {
        let placed = host.map.get_replica_nodes(self.shard).iter().copied();
        let nodes = self.membership.get_members().map(get_node).chain(placed);
        nodes.filter(|&node| node != host.node && host.map.is_member(node))
    }

    fn get_distinct_peer_nodes(&self, host: &Host) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.get_peer_nodes(host).collect();
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    fn get_term(&self) -> u64 {
        self.raft.raft.term
    }

    fn get_log(&self) -> &Log {
        self.raft.store()
    }

    fn is_raft_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    fn get_leader_node(&self) -> Option<NodeId> {
        let leader = self.raft.raft.leader_id;
        (leader != raft::INVALID_ID && self.standing.is_active()).then(|| get_node(leader))
    }

    pub fn receive(&mut self, peer: NodeId, message: ShardMessage, host: &mut Host) {
        match message {
            ShardMessage::Raft(message) => self.receive_raft_message(message, host),
            ShardMessage::Inquiry(inquiry) => self.answer_inquiry(peer, inquiry, host),
            ShardMessage::InquiryReply(reply) => self.receive_inquiry_reply(reply, host),
            ShardMessage::SnapshotOffer(offer) => self.receive_snapshot_offer(offer, host),
            ShardMessage::Fetch(part) => self.serve_part(peer, part, host),
            ShardMessage::Fetched { part, data } => self.receive_part(part, data),
        }
    }

    pub fn tick(&mut self, host: &mut Host) {
        // Old replicas that return after `recover-shard` could form a majority of their own.
        self.check_generation(host.router.get_leader(self.shard).term, host);
        if self.standing.is_active() {
            self.tick_raft(host);
            self.tick_leadership(host);
            self.tick_download(host);
            self.send_undelivered_receipts(host);
        }
        if host.get_time() >= self.next_retry {
            self.next_retry = host.get_time() + RETRY_INTERVAL;
            self.send_inquiries(host);
            self.invite_placed_nodes(host);
            self.tick_export(host);
            self.request_repairs(host);
        }
    }

    /// Does what the inputs since the last call have made possible, up to applying entries.
    pub fn begin_poll(&mut self, host: &mut Host) {
        self.poll_comparison(host);
        if self.standing.is_active() {
            self.poll_early_campaign(host);
            self.process_ready(host);
        }
    }

    /// Does what the applied entries have made possible.
    pub fn finish_poll(&mut self, host: &mut Host) {
        if self.standing.is_active() {
            if self.is_preparing_to_lead() {
                self.prepare_to_lead(host);
            }
            self.process_ready(host);
        }
        self.start_file_job(host);
    }

    /// Returns when a poll next has work without further input.
    pub fn get_deadline(&self, host: &Host) -> Option<Duration> {
        if !self.standing.is_active() {
            None
        } else if self.can_apply(host) || self.raft.has_ready() || self.is_preparing_to_lead() {
            Some(Duration::ZERO)
        } else {
            self.election.get_next_campaign()
        }
    }

    /// A shard without a majority still delivers the receipts that this replica knows to be
    /// committed.
    fn send_undelivered_receipts(&mut self, host: &mut Host) {
        if let Some(machine) = &self.machine
            && self.applied_index >= self.apply_limit
            && host.get_time()
                >= self.next_standby_delivery.max(self.last_leader_contact + STANDBY_DELAY)
        {
            self.next_standby_delivery = host.get_time() + RETRY_INTERVAL;
            for (destination, message) in machine.ledger.get_undelivered_messages() {
                host.send_pair_message(self.shard, 0, destination, message);
            }
        }
    }
}
