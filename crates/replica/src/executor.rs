//! Runs one shard's replica. It reads its node only through a [`NodeContext`], and changes it only
//! through a [`ReplicaOutput`], so any thread can run it. Each submodule adds one duty.

mod archive;
mod backup;
mod catch_up;
mod comparison;
mod consensus;
mod divergence;
mod election;
mod files;
mod ids;
mod leadership;
mod membership;
mod read_through;
mod readiness;
mod reads;
mod reconciliation;
mod recovery;
mod rejoin;
mod repair;
mod scrub;
mod standby;
mod status;
mod summary;
mod tokens;

use std::mem;
use std::time::Duration;

use bursa_ledger::{PairMessage, RequestId, StreamPage, StreamRead};
use bursa_protocol::{BackupRequest, Caller, NodeId, Operation, RequestError, ShardId};
use bursa_storage::StorageError;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::archive::{ArchiveOutcome, Archiver};
use self::backup::{Backup, BackupKey, BackupResult};
use self::catch_up::SegmentRead;
use self::comparison::Nominations;
use self::divergence::{EventRead, LeaderCheck};
use self::election::Election;
use self::files::{FileOutcome, Files};
use self::ids::{IdIndexScheduler, IdOutcome};
use self::leadership::Leadership;
use self::read_through::ArchiveRead;
use self::readiness::Readiness;
use self::reads::HistoryAnswer;
use self::recovery::RecoveryCause;
pub use self::scrub::ScrubTarget;
use self::scrub::{ScrubCursor, ScrubOutcome};
use self::standby::Standby;
pub use self::summary::ExecutorSummary;
use crate::context::NodeContext;
use crate::file_scheduler::FileScheduler;
use crate::message::{Report, ShardMessage};
use crate::output::{Action, ReplicaOutput};
use crate::raft_group::{RaftGroup, StoredEntry};
use crate::raft_types::{ReplicaId, draw_replica_id, get_node};
use crate::repairer::Repairer;
use crate::replica_state::ReplicaState;
use crate::snapshot::{SnapshotHeader, SnapshotReceiver, SnapshotSender};
use crate::state_machine::StateMachine;
use crate::wal_record::{DurableState, Trust};

/// The node ticks all its replicas together, so that their heartbeats share packets.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The period of membership queries, standby deliveries and repeated snapshot offers.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub struct ShardExecutor {
    shard: ShardId,
    /// These four outlast a replica that another one replaces.
    pub output: ReplicaOutput,
    file_scheduler: FileScheduler,
    id_index_scheduler: IdIndexScheduler,
    rng: SmallRng,

    raft: RaftGroup,
    /// Absent until a replica that joins has installed its first snapshot.
    machine: Option<StateMachine>,
    state: ReplicaState,
    /// Repeated in the replies to this replica's membership queries.
    query_nonce: u64,
    /// It was read from disk at start, and no comparison or recovery has vouched for it since. So
    /// evidence of a rollback concerns it.
    is_loaded: bool,
    nominations: Nominations,
    leader_check: Option<LeaderCheck>,
    readiness: Readiness,
    election: Election,
    last_leader_contact: Duration,
    next_retry: Duration,
    standby: Standby,
    leadership: Option<Leadership>,
    files: Files,
    repairer: Repairer,
    scrub_cursor: ScrubCursor,
    archiver: Archiver,
    backup: Option<Backup>,
    snapshot_sender: Option<SnapshotSender>,
    snapshot_receiver: Option<SnapshotReceiver>,
}

/// A replica as it was found on disk.
pub struct StoredReplica {
    pub state: DurableState,
    pub snapshot: SnapshotHeader,
    pub machine: Option<StateMachine>,
    pub entries: Vec<StoredEntry>,
}

/// Everything that can change an executor, apart from polls.
pub enum ShardInput {
    /// The node has finished booting.
    Start,
    Tick,
    Message {
        peer: NodeId,
        message: ShardMessage,
    },
    PairMessage {
        source: ShardId,
        message: PairMessage,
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
    Recover {
        id: RequestId,
    },
    Backup {
        id: RequestId,
        request: Box<BackupRequest>,
    },
    Completion(ShardOutcome),
    PeerDown(NodeId),
    /// The named shard has a new leader, or this shard's leader has announced itself again.
    LeaderChange(ShardId),
    /// A peer has proven that the node's disk was rolled back.
    Rollback,
    /// The replica should stop needing the oldest part of the WAL.
    Checkpoint,
    TrimLog {
        size_bytes: usize,
    },
    /// It is the replica's turn to scrub.
    Scrub(ScrubTarget),
    /// The replica should delete about this much of its archived history.
    Evict {
        size_bytes: usize,
    },
    /// For the placement controller.
    Report(Report),
    PlanPlacement,
}

/// The result of one of the executor's jobs.
pub enum ShardOutcome {
    File(FileOutcome),
    Ids(IdOutcome),
    SegmentRead(SegmentRead),
    ArchiveNeeded(ArchiveRead),
    Scrub(ScrubOutcome),
    Archive(ArchiveOutcome),
    EventRead(EventRead),
    Backup { key: BackupKey, result: BackupResult },
    HistoryRead { request: RequestId, result: Result<HistoryAnswer, StorageError> },
    StreamRead { read: StreamRead, result: Result<StreamPage, StorageError> },
}

impl ShardInput {
    /// Returns the request that waits for this input to be handled.
    pub fn get_request(&self) -> Option<RequestId> {
        match self {
            Self::Request { id, .. }
            | Self::CallerRequest { id, .. }
            | Self::Recover { id }
            | Self::Backup { id, .. } => Some(*id),
            Self::Completion(outcome) => outcome.get_request(),
            _ => None,
        }
    }
}

impl ShardOutcome {
    fn get_request(&self) -> Option<RequestId> {
        match self {
            Self::HistoryRead { request, .. } => Some(*request),
            Self::ArchiveNeeded(read) => read.request,
            Self::File(_)
            | Self::Backup { .. }
            | Self::Ids(_)
            | Self::SegmentRead(_)
            | Self::Scrub(_)
            | Self::Archive(_)
            | Self::EventRead(_)
            | Self::StreamRead { .. } => None,
        }
    }
}

impl StoredReplica {
    /// Returns a replica with no state, which asks the shard's leader to admit it.
    pub fn create_empty(id: ReplicaId, context: &NodeContext) -> Self {
        let wal_position = context.wal.position;
        Self {
            state: DurableState {
                replica: id,
                trust: Trust::Trusted,
                term: 0,
                vote: 0,
                commit_index: 0,
            },
            snapshot: SnapshotHeader { wal_position, ..SnapshotHeader::default() },
            machine: None,
            entries: Vec::new(),
        }
    }
}

impl ShardExecutor {
    pub fn new(shard: ShardId, stored: StoredReplica, seed: u64, context: &NodeContext) -> Self {
        Self::with_output(shard, stored, ReplicaOutput::new(shard), seed, context)
    }

    fn with_output(
        shard: ShardId,
        StoredReplica { state, snapshot, machine, entries }: StoredReplica,
        output: ReplicaOutput,
        seed: u64,
        context: &NodeContext,
    ) -> Self {
        let (mut rng, now) = (SmallRng::seed_from_u64(seed), context.get_time());
        let files = Files::new(&snapshot);
        let raft = RaftGroup::new(state, snapshot.last_entry, snapshot.membership, entries);
        let mut executor = Self {
            shard,
            output,
            file_scheduler: FileScheduler::default(),
            id_index_scheduler: IdIndexScheduler::default(),
            election: Election::new(raft.get_term()),
            raft,
            is_loaded: machine.is_some(),
            nominations: Nominations::default(),
            leader_check: None,
            readiness: Readiness::default(),
            machine,
            state: ReplicaState::new(state.trust, draw_replica_id(context.node, &mut rng), now),
            query_nonce: rng.random(),
            rng,
            last_leader_contact: now,
            next_retry: Duration::ZERO,
            standby: Standby::default(),
            leadership: None,
            files,
            repairer: Repairer::default(),
            scrub_cursor: ScrubCursor::default(),
            archiver: Archiver::default(),
            backup: None,
            snapshot_sender: None,
            snapshot_receiver: None,
        };
        // The snapshot's map can be newer than the one that the node has cached.
        executor.publish_map();
        executor.write_state();
        executor.record_known_damage(context);
        executor
    }

    fn replace_replica(&mut self, stored: StoredReplica, context: &NodeContext) {
        let (output, seed) = (mem::take(&mut self.output), self.rng.random());
        let executor = Self::with_output(self.shard, stored, output, seed, context);
        *self = Self {
            file_scheduler: self.file_scheduler,
            id_index_scheduler: self.id_index_scheduler,
            is_loaded: false,
            ..executor
        };
    }

    pub fn handle(&mut self, input: ShardInput, context: &NodeContext) {
        match input {
            ShardInput::Start => self.start(context),
            ShardInput::Tick => self.tick(context),
            ShardInput::Message { peer, message } => self.receive(peer, message, context),
            ShardInput::PairMessage { source, message } => {
                self.receive_pair_message(source, message, context)
            }
            ShardInput::Request { id, operation } => self.submit(id, operation, context),
            ShardInput::CallerRequest { id, caller, operation } => {
                self.submit_for_caller(id, caller, operation, context)
            }
            ShardInput::Recover { id } => {
                if let Err(message) = self.request_recovery(RecoveryCause::Operator(id), context) {
                    self.output.fail_request(id, RequestError::Invalid(message));
                }
            }
            ShardInput::Backup { id, request } => self.handle_backup(id, *request, context),
            ShardInput::Completion(outcome) => self.complete_job(outcome, context),
            ShardInput::PeerDown(peer) => self.handle_peer_down(peer, context),
            ShardInput::LeaderChange(shard) => {
                // Old replicas that return after a recovery could form a majority of their own. A
                // stored hint fences nothing later on, since its epoch may have been lost in turn.
                if shard == self.shard {
                    self.check_epoch(context.router.get_leader(shard).term, context);
                }
                self.handle_peer_leader_change(shard)
            }
            ShardInput::Rollback => self.handle_rollback(context),
            ShardInput::Checkpoint => self.request_checkpoint(context),
            ShardInput::TrimLog { size_bytes } => self.trim_log(size_bytes, context),
            ShardInput::Scrub(ScrubTarget::Disk) => self.start_disk_scrub(context),
            ShardInput::Scrub(ScrubTarget::Archive) => self.start_archive_scrub(context),
            ShardInput::Evict { size_bytes } => self.start_eviction(size_bytes, context),
            ShardInput::Report(report) => self.record_report(&report, context),
            ShardInput::PlanPlacement => self.plan_placement(context),
        }
    }

    fn receive(&mut self, peer: NodeId, message: ShardMessage, context: &NodeContext) {
        match message {
            ShardMessage::Raft(message) => self.receive_raft_message(message, context),
            ShardMessage::Committed(position) => self.receive_commit_notice(peer, position),
            ShardMessage::MembershipQuery(query) => self.answer_query(peer, query, context),
            ShardMessage::MembershipReply(reply) => self.receive_membership_reply(reply, context),
            ShardMessage::Nomination { voter, last_entry } => {
                self.receive_nomination(voter, last_entry, context)
            }
            ShardMessage::CommitProbe(probe) => self.answer_probe(probe),
            ShardMessage::CommitVerdict { probe, verdict } => {
                self.receive_verdict(probe, verdict, context)
            }
            ShardMessage::Divergence { term } => self.receive_divergence(term, context),
            ShardMessage::SnapshotOffer(offer) => self.receive_snapshot_offer(offer, context),
            ShardMessage::Fetch(part) => self.serve_part(peer, part, context),
            ShardMessage::Fetched { part, data } => self.receive_part(peer, part, data),
        }
    }

    fn complete_job(&mut self, outcome: ShardOutcome, context: &NodeContext) {
        match outcome {
            ShardOutcome::Ids(outcome) => self.complete_id_job(outcome, context),
            ShardOutcome::Backup { key, result } => self.complete_backup(key, result, context),
            ShardOutcome::File(outcome) => self.complete_file_job(outcome, context),
            ShardOutcome::SegmentRead(read) => self.complete_segment_read(read, context),
            ShardOutcome::ArchiveNeeded(read) => self.start_archive_read(read, context),
            ShardOutcome::Scrub(outcome) => self.complete_disk_scrub(outcome, context),
            ShardOutcome::Archive(outcome) => self.complete_archive_job(outcome, context),
            ShardOutcome::EventRead(read) => self.complete_event_read(read, context),
            ShardOutcome::HistoryRead { request, result } => {
                self.complete_history_read(request, result, context)
            }
            ShardOutcome::StreamRead { read, result } => {
                self.complete_stream_read(&read, result, context)
            }
        }
    }

    fn tick(&mut self, context: &NodeContext) {
        if self.state.is_active() {
            self.tick_raft(context);
            self.tick_leadership(context);
            self.forget_finished_callers();
            self.tick_snapshot_receiver(context);
            self.tick_standby(context);
        }
        self.tick_readiness(context);
        if context.get_time() >= self.next_retry {
            self.next_retry = context.get_time() + RETRY_INTERVAL;
            self.send_membership_queries(context);
            self.compare_logs(context);
            self.announce_divergence(context);
            self.invite_placed_nodes(context);
            self.tick_snapshot_sender(context);
        }
        self.tick_archiver(context);
        self.prune_repairs();
        self.expire_backup(context);
    }

    /// The first part of a poll, which takes little time.
    pub fn poll_consensus(&mut self, context: &NodeContext) {
        if self.state.is_active() {
            self.poll_early_campaign(context);
            self.process_ready(context);
        }
    }

    /// Does the rest of what the inputs have made possible, except proposing an entry.
    pub fn poll_state(&mut self, context: &NodeContext) {
        self.apply_committed_entries(context);
        if self.state.is_active() {
            self.poll_leader_check(context);
            if self.is_preparing_to_lead() {
                self.prepare_to_lead(context);
            }
            self.poll_tokens(context);
            self.process_ready(context);
            self.poll_readiness(context);
        }
        self.poll_repairs(context);
        self.start_file_job(context);
        self.poll_ids(context);
    }

    /// Returns when a poll next has work without further input.
    pub fn get_deadline(&self, context: &NodeContext) -> Option<Duration> {
        if !self.state.is_active() {
            self.can_apply(context).then_some(Duration::ZERO)
        } else if self.can_apply(context) || self.raft.has_ready() || self.is_preparing_to_lead() {
            Some(Duration::ZERO)
        } else {
            self.election.get_next_campaign()
        }
    }

    pub fn get_machine(&self) -> Option<&StateMachine> {
        self.machine.as_ref()
    }

    /// Returns the nodes that hold, or should hold, the shard's replicas, with repetitions.
    pub fn get_peer_nodes(&self, context: &NodeContext) -> impl Iterator<Item = NodeId> {
        let placed = context.map.get_replica_nodes(self.shard).iter().copied();
        let nodes = self.raft.get_membership().get_members().map(get_node).chain(placed);
        nodes.filter(|&node| node != context.node && context.map.is_member(node))
    }

    fn get_distinct_peer_nodes(&self, context: &NodeContext) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.get_peer_nodes(context).collect();
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    fn get_leader_node(&self) -> Option<NodeId> {
        self.raft.get_leader().filter(|_| self.state.is_active()).map(get_node)
    }

    /// Offers the node the last cluster map that the shard's log committed.
    fn publish_map(&mut self) {
        let map = self.machine.as_ref().and_then(|machine| machine.map.clone());
        self.output.actions.extend(map.map(Action::AdoptMap));
    }
}
