//! Runs one shard's replica. It reads its node only through a [`NodeContext`], and changes it only
//! through a [`ReplicaOutput`], so any thread can run it.
//!
//! It owns the state machine and three parts that do not import it: a [`ConsensusReplica`], a
//! [`ShardPipeline`] while it leads, and a [`HistoryMaintainer`]. Its submodules connect them, and
//! do what replaces the state machine or its files: snapshots and recovery.

mod catch_up;
mod cleanup;
mod consensus;
mod divergence;
mod epochs;
mod fence;
mod files;
mod follower_delivery;
mod leadership;
mod maintenance;
mod peer_check;
mod recovery;
mod rejoin;
mod retention_log;
mod status;
mod summary;
mod verification;

use std::mem;
use std::time::Duration;

use bursa_ledger::{PairMessage, RequestId};
use bursa_protocol::{
    BackupRequest, Caller, Fence, NodeId, Operation, RecoveryPlan, RequestError, Response, ShardId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::divergence::LeaderCheck;
use self::fence::FenceRequest;
use self::files::Files;
use self::follower_delivery::FollowerDelivery;
use self::peer_check::PeerCheck;
pub use self::summary::ExecutorSummary;
use self::verification::Verification;
pub use self::verification::get_placement;
use crate::consensus_replica::{ConsensusReplica, LogRepair};
use crate::context::NodeContext;
use crate::file_scheduler::FileScheduler;
use crate::history_maintainer::{HistoryMaintainer, ScrubTarget};
use crate::message::{Report, ShardMessage};
use crate::node_map::MapSource;
use crate::output::{Action, ReplicaOutput};
use crate::raft_group::{LogPromise, RaftGroup, StoredEntry};
use crate::raft_types::{LogPosition, ReplicaId};
use crate::recovery::{RecoveryEpochCheck, StateLossEvidence};
use crate::shard_outcome::ShardOutcome;
use crate::shard_pipeline::ShardPipeline;
use crate::snapshot::{SnapshotHeader, SnapshotReceiver, SnapshotSender};
use crate::state_machine::StateMachine;
use crate::timing::RETRY_INTERVAL;
use crate::verification::VerificationRecord;
use crate::wal_record::{DurableState, ReplicaValidity};

pub struct ShardExecutor {
    shard: ShardId,
    /// These four outlast a replica that another one replaces.
    pub output: ReplicaOutput,
    file_scheduler: FileScheduler,
    rng: SmallRng,
    fence_requests: Vec<FenceRequest>,

    consensus: ConsensusReplica,
    pipeline: Option<ShardPipeline>,
    maintainer: HistoryMaintainer,
    /// Absent until a replica that joins has installed its first snapshot.
    machine: Option<StateMachine>,
    verification: Verification,
    peer_check: PeerCheck,
    leader_check: Option<LeaderCheck>,
    epoch_check: Option<RecoveryEpochCheck>,
    retention_nonce: u64,
    next_retry: Duration,
    follower_delivery: FollowerDelivery,
    files: Files,
    snapshot_sender: Option<SnapshotSender>,
    snapshot_receiver: Option<SnapshotReceiver>,
}

/// A replica as it was found on disk.
pub struct StoredReplica {
    pub state: DurableState,
    /// Has a floor only if it vouches for this start.
    pub verification: VerificationRecord,
    pub snapshot: SnapshotHeader,
    pub machine: Option<StateMachine>,
    pub entries: Vec<StoredEntry>,
    /// Present if damage has left `entries` behind the log that the replica had.
    pub promise: Option<LogPromise>,
    pub log_repair: LogRepair,
}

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
    /// The named shard has a new leader, or this shard's leader has announced itself again.
    LeaderChange(ShardId),
    /// An operator has declared these nodes lost, so the running verification does not wait for them.
    LostNodes(Vec<NodeId>),
    /// The node has run alone on an image from before its cluster grew, so the replica's history is a fork.
    Abandon,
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

impl ShardInput {
    /// Returns the request that waits for this input to be handled.
    pub fn get_request(&self) -> Option<RequestId> {
        match self {
            Self::Request { id, .. }
            | Self::CallerRequest { id, .. }
            | Self::Fence { id, .. }
            | Self::Recover { id, .. }
            | Self::Backup { id, .. } => Some(*id),
            Self::Completion(outcome) => outcome.get_request(),
            _ => None,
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
                validity: ReplicaValidity::Valid,
                term: 0,
                vote: 0,
                commit_index: 0,
                last_entry: LogPosition::default(),
            },
            verification: VerificationRecord::for_new_replica(),
            snapshot: SnapshotHeader { wal_position, ..SnapshotHeader::default() },
            machine: None,
            entries: Vec::new(),
            promise: None,
            log_repair: LogRepair::default(),
        }
    }
}

impl ShardExecutor {
    pub fn new(shard: ShardId, stored: StoredReplica, seed: u64, context: &NodeContext) -> Self {
        Self::with_output(shard, stored, ReplicaOutput::new(shard), seed, context)
    }

    fn with_output(
        shard: ShardId,
        StoredReplica { state, verification, snapshot, machine, entries, promise, log_repair }: StoredReplica,
        output: ReplicaOutput,
        seed: u64,
        context: &NodeContext,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let files = Files::new(&snapshot);
        let mut raft = RaftGroup::new(state, snapshot.last_entry, snapshot.membership, entries);
        promise.into_iter().for_each(|promise| raft.restore_promise(promise));
        let mut executor = Self {
            shard,
            output,
            file_scheduler: FileScheduler::default(),
            consensus: ConsensusReplica::new(
                shard,
                raft,
                state.validity,
                verification,
                log_repair,
                &mut rng,
                context,
            ),
            verification: Verification::default(),
            peer_check: PeerCheck::default(),
            leader_check: None,
            epoch_check: None,
            retention_nonce: rng.random(),
            fence_requests: Vec::new(),
            machine,
            rng,
            next_retry: Duration::ZERO,
            follower_delivery: FollowerDelivery::default(),
            pipeline: None,
            files,
            maintainer: HistoryMaintainer::new(shard),
            snapshot_sender: None,
            snapshot_receiver: None,
        };
        // The snapshot's map can be newer than the one that the node has cached.
        executor.publish_map();
        executor.write_state();
        executor.adopt_history(context);
        executor
    }

    fn replace_replica(&mut self, stored: StoredReplica, context: &NodeContext) {
        let (output, seed) = (mem::take(&mut self.output), self.rng.random());
        let mut executor = Self::with_output(self.shard, stored, output, seed, context);
        executor.maintainer.inherit_id_indexer(&self.maintainer);
        executor.fence_requests = mem::take(&mut self.fence_requests);
        *self = Self { file_scheduler: self.file_scheduler, ..executor };
    }

    pub fn handle(&mut self, input: ShardInput, context: &NodeContext) {
        let Some(input) = self.hold_until_peers_answer(input, context) else { return };
        match input {
            ShardInput::Start => self.start(context),
            ShardInput::Tick => self.tick(context),
            ShardInput::Message { peer, message } => self.receive(peer, message, context),
            ShardInput::PairMessage { source, follower_node, message } => {
                self.run_pipeline(context, |pipeline, context| {
                    pipeline.receive_pair_message(source, message, context)
                });
                self.report_arrival(source, follower_node);
            }
            ShardInput::Arrival { destination, arrived_end } => {
                self.record_arrival(destination, arrived_end)
            }
            ShardInput::Request { id, operation } => {
                self.submit_request(id, context, |pipeline, context| {
                    pipeline.submit_operation(id, operation, context)
                })
            }
            ShardInput::CallerRequest { id, caller, operation } => {
                self.submit_request(id, context, |pipeline, context| {
                    pipeline.submit_for_caller(id, caller, operation, context)
                })
            }
            ShardInput::Fence { id, fence } => self.request_fence(id, fence, context),
            ShardInput::Recover { id, plan } => {
                if let Err(message) = self.request_recovery(id, &plan, context) {
                    self.output.fail_request(id, RequestError::Invalid(message));
                }
            }
            ShardInput::Backup { id, request } => {
                let progress = self.run_maintainer(context, |maintainer, replica| {
                    maintainer.handle_backup(*request, replica, context)
                });
                self.output.respond(id, Response::Backup(progress));
            }
            ShardInput::Completion(outcome) => self.complete_job(outcome, context),
            ShardInput::PeerDown(peer) => {
                self.invalidate_leader_check(peer);
                self.consensus.handle_peer_down(peer, self.get_id_index_state(), context)
            }
            ShardInput::PeerRestart(peer) => {
                self.consensus.handle_peer_restart(peer);
                self.invalidate_leader_check(peer)
            }
            ShardInput::LeaderChange(shard) => {
                // Old replicas that return after a recovery could form a majority of their own. A
                // stored hint stops nothing later on, since its epoch may have been lost in turn.
                if shard == self.shard {
                    let hint = context.router.get_leader(shard);
                    self.check_recovery_epoch(hint.node, hint.term, context);
                }
                self.follower_delivery.next_delivery = Duration::ZERO;
                self.run_pipeline(context, |pipeline, context| {
                    pipeline.handle_peer_leader_change(shard, context)
                });
            }
            ShardInput::LostNodes(nodes) => self.declare_lost_nodes(nodes),
            ShardInput::Abandon => self.record_evidence(StateLossEvidence::Replaced, context),
            ShardInput::Checkpoint => self.request_checkpoint(context),
            ShardInput::TrimLog { size_bytes } => self.trim_log(size_bytes, context),
            ShardInput::Scrub(target) => self.run_maintainer(context, |maintainer, replica| {
                maintainer.start_scrub(target, replica, context)
            }),
            ShardInput::Evict { size_bytes } => self
                .run_maintainer(context, |maintainer, replica| {
                    maintainer.start_eviction(size_bytes, replica, context)
                }),
            ShardInput::Report(report) => {
                if let Some(pipeline) = &mut self.pipeline {
                    pipeline.record_report(&report, context.get_time());
                }
            }
            ShardInput::PlanPlacement => {
                self.run_pipeline(context, ShardPipeline::plan_placement);
            }
        }
    }

    fn start(&mut self, context: &NodeContext) {
        self.consensus.start(self.get_id_index_state(), context);
    }

    fn receive(&mut self, peer: NodeId, message: ShardMessage, context: &NodeContext) {
        match message {
            ShardMessage::Raft(message) => self.receive_raft_message(message, context),
            ShardMessage::Committed(position) => {
                self.consensus.receive_commit_notice(peer, position)
            }
            ShardMessage::VerificationRequest(request) => {
                self.answer_verification_request(peer, request, context)
            }
            ShardMessage::VerificationReply(reply) => self.receive_verification_reply(peer, *reply),
            ShardMessage::IncarnationNotice(notice) => self.receive_notice(notice, context),
            ShardMessage::MembershipQuery(query) => self.answer_query(peer, query, context),
            ShardMessage::MembershipReply(reply) => self.receive_membership_reply(reply, context),
            ShardMessage::ContainmentQuery { nonce, tail } => {
                self.answer_containment_query(peer, nonce, tail)
            }
            ShardMessage::ContainmentReply { nonce, containment } => {
                self.receive_containment(nonce, containment, context)
            }
            ShardMessage::Retention { nonce } => self.log_retention(peer, nonce),
            ShardMessage::RetentionLogged { nonce } => self.receive_retention_logged(nonce),
            // The node answers it, since it may have no replica.
            ShardMessage::RetentionQuery { .. } => {}
            ShardMessage::RetentionEnded { nonce } => self.log_retention_end(peer, nonce),
            ShardMessage::PeersChecked => self.receive_peer_check(peer),
            ShardMessage::CommitProbe(probe) => self.answer_probe(probe),
            ShardMessage::CommitVerdict { probe, verdict } => {
                self.receive_verdict(probe, verdict, context)
            }
            ShardMessage::Divergence { term } => self.receive_divergence(peer, term, context),
            ShardMessage::EpochQuery { nonce } => self.send_epoch_report(peer, Some(nonce)),
            ShardMessage::EpochReport { nonce, held_epoch } => {
                self.receive_epoch_report(peer, nonce, held_epoch, context)
            }
            ShardMessage::GapQuery(query) => {
                self.consensus.answer_gap_query(peer, query, context, &mut self.output)
            }
            ShardMessage::GapReply(reply) => {
                let has_snapshot = self.machine.is_some();
                self.consensus.receive_gap_reply(
                    peer,
                    reply,
                    has_snapshot,
                    context,
                    &mut self.output,
                )
            }
            ShardMessage::SnapshotOffer(offer) => self.receive_snapshot_offer(offer, context),
            ShardMessage::DamagedObject { name } => self.maintainer.receive_damaged_object(&name),
            ShardMessage::Fetch(part) => self.serve_part(peer, part, context),
            ShardMessage::Fetched { part, data } => self.receive_part(peer, part, data),
        }
    }

    fn complete_job(&mut self, outcome: ShardOutcome, context: &NodeContext) {
        match outcome {
            ShardOutcome::Pipeline(outcome) => self.complete_pipeline_job(outcome, context),
            ShardOutcome::File(outcome) => self.complete_file_job(outcome, context),
            ShardOutcome::SegmentRead(read) => self.complete_segment_read(read, context),
            ShardOutcome::ArchiveNeeded(read) => self.start_archive_read(read, context),
            ShardOutcome::Maintenance(outcome) => self
                .run_maintainer(context, |maintainer, replica| {
                    maintainer.complete_job(outcome, replica, context)
                }),
            ShardOutcome::Cleanup(outcome) => self.complete_cleanup_job(outcome, context),
            ShardOutcome::EventRead(read) => self.complete_event_read(read, context),
        }
    }

    fn tick(&mut self, context: &NodeContext) {
        if self.consensus.state.is_active() {
            let has_stepped_down = self.consensus.tick_progress(context, &mut self.output);
            if has_stepped_down || self.consensus.tick_raft(self.get_id_index_state(), context) {
                self.update_leadership(context);
            }
            self.consensus.tick_replication(context);
            self.consensus.tick_append_monitor(self.snapshot_receiver.is_some(), context);
            self.tick_leadership(context);
            self.drop_obsolete_download();
            self.tick_follower_delivery(context);
        }
        self.consensus.tick_readiness(context);
        self.tick_verification(context);
        if context.get_time() >= self.next_retry {
            self.next_retry = context.get_time() + RETRY_INTERVAL;
            self.send_membership_queries(context);
            self.consensus.tick_log_repair(self.machine.is_some(), context, &mut self.output);
            self.announce_divergence(context);
            self.tick_epoch_check(context);
            self.send_retention_queries(context);
            self.announce_peer_check();
            self.consensus.invite_placed_nodes(context, &mut self.output);
            self.tick_snapshot_sender(context);
        }
        self.run_maintainer(context, |maintainer, replica| maintainer.tick(replica, context));
    }

    /// The first part of a poll, which takes little time.
    pub fn poll_consensus(&mut self, context: &NodeContext) {
        if self.consensus.state.is_active() {
            if self.consensus.get_next_campaign().is_some()
                && self.consensus.poll_early_campaign(self.get_id_index_state(), context)
            {
                self.update_leadership(context);
            }
            self.process_ready(context);
        } else if self.consensus.state.is_unverified() {
            // A repair may have committed the membership that the verification needs.
            self.process_ready(context);
        }
    }

    /// Does the rest of what the inputs have made possible, except proposing an entry.
    pub fn poll_state(&mut self, context: &NodeContext) {
        self.apply_committed_entries(context);
        self.poll_verification(context);
        self.poll_peer_check(context);
        if self.consensus.state.is_active() {
            self.poll_leader_check(context);
            if self.is_preparing_to_lead() {
                self.prepare_to_lead(context);
                self.poll_peer_check(context);
                self.resubmit_held_requests(context);
            }
            // Until then, its state may be rolled back.
            if !self.is_awaiting_peers() {
                self.run_pipeline(context, ShardPipeline::poll_map);
            }
            self.run_pipeline(context, ShardPipeline::poll_tokens);
            self.process_ready(context);
            self.consensus.poll_readiness(context);
        }
        self.poll_fence_requests(context);
        self.poll_repairs(context);
        self.start_file_job(context);
        self.poll_download(context);
        self.run_pipeline(context, ShardPipeline::poll_id_prefetch);
        self.poll_id_index(context);
    }

    /// Returns when a poll next has work without further input.
    pub fn get_deadline(&self, context: &NodeContext) -> Option<Duration> {
        if !self.consensus.state.is_active() {
            self.can_apply(context).then_some(Duration::ZERO)
        } else if self.can_apply(context)
            || self.consensus.raft.has_ready()
            || self.is_preparing_to_lead()
        {
            Some(Duration::ZERO)
        } else {
            self.consensus.get_next_campaign()
        }
    }

    pub fn get_machine(&self) -> Option<&StateMachine> {
        self.machine.as_ref()
    }

    /// Returns the nodes that hold, or should hold, the shard's replicas, with repetitions.
    pub fn get_peer_nodes(&self, context: &NodeContext) -> impl Iterator<Item = NodeId> {
        self.consensus.get_peer_nodes(context)
    }

    /// Whether this replica leads and another could.
    pub fn can_hand_over(&self) -> bool {
        self.consensus.can_hand_over()
    }

    /// Offers the node the last cluster map that the shard's log committed.
    fn publish_map(&mut self) {
        let map = self.machine.as_ref().and_then(|machine| machine.map.clone());
        self.output.actions.extend(map.map(|map| Action::AdoptMap(map, MapSource::Local)));
    }
}
