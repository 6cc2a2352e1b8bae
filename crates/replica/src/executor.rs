//! Runs one shard's replica. It reads its node only through a [`NodeContext`], and changes it only
//! through a [`ReplicaOutput`], so any thread can run it.
//!
//! It holds a [`LocalReplica`] and the parts that act on it, none of which imports it. It only routes
//! inputs to them, and decides in which order they are polled.

mod file_jobs;
mod messages;
mod status;
mod summary;

use std::mem;
use std::time::Duration;

use bursa_protocol::{RequestError, Response, ShardId};
use rand::Rng;

pub use self::summary::ExecutorSummary;
use crate::context::NodeContext;
use crate::epoch_guard::EpochGuard;
use crate::follower_delivery::FollowerDelivery;
use crate::leader_check::LeaderChecker;
use crate::local_replica::{LocalReplica, StoredReplica};
use crate::output::ReplicaOutput;
use crate::peer_check::PeerCheck;
use crate::read_service::{ReadService, Standing};
use crate::recovery::StateLossEvidence;
use crate::retention_log::RetentionLog;
use crate::shard_input::ShardInput;
use crate::shard_outcome::ShardOutcome;
use crate::shard_pipeline::ShardPipeline;
use crate::shard_recovery::ShardRecovery;
use crate::timing::RETRY_INTERVAL;
use crate::verifier::Verifier;
use crate::{cleanup, follower_delivery, rejoin};

pub struct ShardExecutor {
    pub replica: LocalReplica,
    verifier: Verifier,
    leader_checker: LeaderChecker,
    epoch_guard: EpochGuard,
    peer_check: PeerCheck,
    recovery: ShardRecovery,
    retention_log: RetentionLog,
    follower_delivery: FollowerDelivery,
    reads: ReadService,
    next_retry: Duration,
}

impl ShardExecutor {
    pub fn new(shard: ShardId, stored: StoredReplica, seed: u64, context: &NodeContext) -> Self {
        let output = ReplicaOutput::new(shard);
        Self::with_replica(LocalReplica::new(shard, stored, output, seed, context), context)
    }

    fn with_replica(mut replica: LocalReplica, context: &NodeContext) -> Self {
        let retention_log = RetentionLog::new(replica.rng.random());
        let reads = ReadService::new(replica.consensus.query_nonce);
        let peer_check = PeerCheck::new(replica.shard, context);
        replica.initialize(context);
        Self {
            replica,
            verifier: Verifier::default(),
            leader_checker: LeaderChecker::default(),
            epoch_guard: EpochGuard::default(),
            peer_check,
            recovery: ShardRecovery::default(),
            retention_log,
            follower_delivery: FollowerDelivery::default(),
            reads,
            next_retry: Duration::ZERO,
        }
    }

    fn replace_replica(&mut self, stored: StoredReplica, context: &NodeContext) {
        let old = &mut self.replica;
        self.reads.redirect_all_reads(old, context);
        let (output, seed) = (mem::take(&mut old.output), old.rng.random());
        let mut executor = Self::with_replica(
            LocalReplica::new(old.shard, stored, output, seed, context),
            context,
        );
        executor.replica.maintainer.inherit_id_indexer(&old.maintainer);
        executor.replica.file_scheduler = old.file_scheduler;
        executor.recovery = self.recovery.take_inherited_state();
        *self = executor;
    }

    /// Calls `step`, and discards the check of a leader that it has shown to be superseded.
    fn run_verifier<T>(&mut self, step: impl FnOnce(&mut Verifier, &mut LocalReplica) -> T) -> T {
        let result = step(&mut self.verifier, &mut self.replica);
        for node in self.verifier.take_superseded_nodes() {
            self.leader_checker.invalidate(node);
        }
        result
    }

    fn get_standing(&self, context: &NodeContext) -> Standing {
        let replica = &self.replica;
        Standing {
            is_serving_leader: replica.get_leader().is_some()
                && !self.peer_check.is_awaiting_peers(replica),
            is_leader_confirmed: !replica.is_leading()
                && self.leader_checker.is_leader_confirmed(replica, context.get_time()),
        }
    }

    fn poll_peer_check(&mut self, context: &NodeContext) {
        self.peer_check.poll(&mut self.replica, context);
        if !self.peer_check.is_holding_requests(&self.replica) {
            self.resubmit_held_requests(context);
        }
    }

    fn resubmit_held_requests(&mut self, context: &NodeContext) {
        for input in self.peer_check.take_held_requests() {
            self.handle(input, context);
        }
    }

    pub fn handle(&mut self, input: ShardInput, context: &NodeContext) {
        let Some(input) =
            self.peer_check.hold_until_peers_answer(&mut self.replica, input, context)
        else {
            return;
        };
        match input {
            ShardInput::Start => self.replica.start(context),
            ShardInput::Tick => self.tick(context),
            ShardInput::Message { peer, message } => self.receive(peer, message, context),
            ShardInput::PairMessage { source, follower_node, message } => {
                self.replica.run_pipeline(context, |pipeline, context| {
                    pipeline.receive_pair_message(source, message, context)
                });
                follower_delivery::report_arrival(&mut self.replica, source, follower_node);
            }
            ShardInput::SummaryQuery(query) => {
                if let Some(pipeline) = &mut self.replica.pipeline {
                    pipeline.queue_summary_query(query);
                }
            }
            ShardInput::Summaries(delivery) => {
                self.peer_check.restart_timeout(context);
                self.replica.run_pipeline(context, |pipeline, context| {
                    pipeline.receive_summaries(&delivery, context)
                });
            }
            ShardInput::Arrival { destination, arrived_end } => {
                self.follower_delivery.record_arrival(&mut self.replica, destination, arrived_end)
            }
            ShardInput::Request { id, operation } => {
                self.replica.submit_request(id, context, |pipeline, context| {
                    pipeline.submit_operation(id, operation, context)
                })
            }
            ShardInput::CallerRequest { id, caller, operation } => {
                self.replica.submit_request(id, context, |pipeline, context| {
                    pipeline.submit_for_caller(id, caller, operation, context)
                })
            }
            ShardInput::Reads(reads) => {
                let standing = self.get_standing(context);
                self.reads.start_round(&mut self.replica, reads, standing, context)
            }
            ShardInput::Fence { id, fence } => {
                self.recovery.request_fence(&mut self.replica, id, fence, context)
            }
            ShardInput::Recover { id, plan } => {
                if let Err(message) =
                    self.recovery.request_recovery(&mut self.replica, id, &plan, context)
                {
                    self.replica.output.fail_request(id, RequestError::Invalid(message));
                }
            }
            ShardInput::Backup { id, request } => {
                let progress = self.replica.run_maintainer(context, |maintainer, view| {
                    maintainer.handle_backup(*request, view, context)
                });
                self.replica.output.respond(id, Response::Backup(progress));
            }
            ShardInput::Completion(outcome) => self.complete_job(outcome, context),
            ShardInput::PeerDown(peer) => {
                self.leader_checker.invalidate(peer);
                self.replica.consensus.handle_peer_down(
                    peer,
                    self.replica.get_id_index_state(),
                    context,
                )
            }
            ShardInput::PeerRestart(peer) => {
                self.replica.consensus.handle_peer_restart(peer);
                self.leader_checker.invalidate(peer)
            }
            ShardInput::LeaderChanges(shards) => {
                // Old replicas that return after a recovery could form a majority of their own. A
                // stored hint stops nothing later on, since its epoch may have been lost in turn.
                if shards.contains(&self.replica.shard) {
                    let hint = context.router.get_leader(self.replica.shard);
                    self.epoch_guard.check_recovery_epoch(
                        &mut self.replica,
                        hint.node,
                        hint.term,
                        context,
                    );
                }
                self.follower_delivery.next_delivery = Duration::ZERO;
                self.replica.run_pipeline(context, |pipeline, context| {
                    shards
                        .iter()
                        .for_each(|&peer| pipeline.handle_peer_leader_change(peer, context))
                });
            }
            ShardInput::LostNodes(nodes) => {
                self.peer_check.declare_lost_nodes(&self.replica, &nodes);
                self.verifier.declare_lost_nodes(&self.replica, nodes)
            }
            ShardInput::Abandon => {
                self.replica.record_evidence(StateLossEvidence::Replaced, context)
            }
            ShardInput::Checkpoint => self.replica.request_checkpoint(context),
            ShardInput::TrimLog { size_bytes, size_bytes_max } => {
                self.replica.trim_log(size_bytes, size_bytes_max)
            }
            ShardInput::Scrub(target) => {
                self.replica.run_maintainer(context, |maintainer, view| {
                    maintainer.start_scrub(target, view, context)
                })
            }
            ShardInput::Evict { size_bytes } => {
                self.replica.run_maintainer(context, |maintainer, view| {
                    maintainer.start_eviction(size_bytes, view, context)
                })
            }
            ShardInput::Report(report) => {
                if let Some(pipeline) = &mut self.replica.pipeline {
                    pipeline.record_report(&report.0, &report.1, context.get_time());
                }
            }
            ShardInput::PlanPlacement => {
                self.replica.run_pipeline(context, ShardPipeline::plan_placement);
            }
        }
    }

    fn complete_job(&mut self, outcome: ShardOutcome, context: &NodeContext) {
        match outcome {
            ShardOutcome::Pipeline(outcome) => self.replica.complete_pipeline_job(outcome, context),
            ShardOutcome::Read(result) => {
                self.reads.complete_job(&mut self.replica, *result, context)
            }
            ShardOutcome::File(outcome) => self.complete_file_job(outcome, context),
            ShardOutcome::SegmentRead(read) => self.replica.complete_segment_read(read, context),
            ShardOutcome::ArchiveNeeded(read) => {
                if let Some(failure) = self.replica.start_archive_read(read, context) {
                    self.complete_job(failure, context)
                }
            }
            ShardOutcome::Maintenance(outcome) => {
                self.replica.run_maintainer(context, |maintainer, view| {
                    maintainer.complete_job(outcome, view, context)
                })
            }
            ShardOutcome::Cleanup(outcome) => {
                cleanup::complete_cleanup_job(&mut self.replica, outcome, context)
            }
            ShardOutcome::EventRead(read) => {
                let released =
                    self.leader_checker.complete_event_read(&mut self.replica, read, context);
                self.receive_released(released, context)
            }
        }
    }

    fn tick(&mut self, context: &NodeContext) {
        let replica = &mut self.replica;
        if replica.consensus.state.is_active() {
            let has_stepped_down = replica.consensus.tick_progress(context, &mut replica.output);
            if has_stepped_down
                || replica.consensus.tick_raft(replica.get_id_index_state(), context)
            {
                replica.update_leadership(context);
            }
            replica.consensus.tick_replication(context);
            replica.tick_leadership(context);
            // A new voter may lead before the next periodic notice, and would wait for every shard.
            let raft = &replica.consensus.raft;
            if raft.is_handing_over() || raft.is_changing_membership() {
                self.peer_check.announce_completion(replica);
            }
            replica.catch_up.drop_obsolete_download(&replica.consensus.raft);
            self.follower_delivery.tick(replica, context);
        }
        replica.consensus.tick_readiness(context);
        self.verifier.tick(replica, context);
        self.reads.tick(replica, context);
        if context.get_time() >= self.next_retry {
            self.next_retry = context.get_time() + RETRY_INTERVAL;
            rejoin::send_membership_queries(replica, context);
            replica.consensus.tick_log_repair(
                replica.machine.is_some(),
                context,
                &mut replica.output,
            );
            replica.announce_divergence(context);
            self.epoch_guard.tick(replica, context);
            self.retention_log.send_retention_queries(replica, context);
            self.peer_check.announce_completion(replica);
            replica.consensus.invite_placed_nodes(context, &mut replica.output);
            replica.catch_up.tick_sender(&mut replica.consensus.raft, context);
        }
        replica.run_maintainer(context, |maintainer, view| maintainer.tick(view, context));
    }

    /// Replaces a tick that the node skips, since the replica has just applied an entry.
    pub fn record_progress(&mut self, context: &NodeContext) {
        self.follower_delivery.record_progress(&self.replica, context.get_time());
    }

    /// The first part of a poll, which takes little time.
    pub fn poll_consensus(&mut self, context: &NodeContext) {
        let replica = &mut self.replica;
        if replica.consensus.state.is_active() {
            if replica.consensus.get_next_campaign().is_some()
                && replica.consensus.poll_early_campaign(replica.get_id_index_state(), context)
            {
                replica.update_leadership(context);
            }
            self.reads.commit_read_indexes(replica);
            replica.process_ready(context);
        } else if replica.consensus.state.is_unverified() {
            // A repair may have committed the membership that the verification needs.
            replica.process_ready(context);
        }
    }

    /// Does the rest of what the inputs have made possible, except proposing an entry.
    pub fn poll_state(&mut self, context: &NodeContext) {
        self.replica.apply_committed_entries(context);
        self.run_verifier(|verifier, replica| verifier.poll(replica, context));
        self.poll_peer_check(context);
        if self.replica.consensus.state.is_active() {
            self.leader_checker.poll(&mut self.replica, context);
            if self.replica.is_preparing_to_lead() {
                self.replica.prepare_to_lead(context);
                self.poll_peer_check(context);
                self.resubmit_held_requests(context);
            }
            // Until then, its state may be rolled back.
            if !self.peer_check.is_awaiting_peers(&self.replica) {
                self.replica.run_pipeline(context, ShardPipeline::poll_map);
                self.replica.run_pipeline(context, ShardPipeline::poll_payroll);
            }
            self.replica.run_pipeline(context, ShardPipeline::poll_tokens);
            self.replica.process_ready(context);
            self.replica.consensus.poll_readiness(context);
        }
        if !self.reads.is_idle() {
            let standing = self.get_standing(context);
            self.reads.poll(&mut self.replica, standing, context);
        }
        self.recovery.poll_fence_requests(&mut self.replica, context);
        self.replica.poll_repairs(context);
        self.start_file_job(context);
        if !self.replica.is_spill_pending(context) {
            self.replica.catch_up.poll_download(
                &self.replica.consensus.raft,
                &mut self.replica.output,
                context,
            );
        }
        self.replica.run_pipeline(context, ShardPipeline::poll_id_prefetch);
        self.replica.poll_id_index(context);
    }

    /// Returns when a poll next has work without further input.
    pub fn get_deadline(&self, context: &NodeContext) -> Option<Duration> {
        let replica = &self.replica;
        if !replica.consensus.state.is_active() {
            replica.can_apply(context).then_some(Duration::ZERO)
        } else if replica.can_apply(context)
            || replica.consensus.raft.has_ready()
            || replica.is_preparing_to_lead()
        {
            Some(Duration::ZERO)
        } else {
            replica.consensus.get_next_campaign().into_iter().chain(self.reads.get_deadline()).min()
        }
    }
}
