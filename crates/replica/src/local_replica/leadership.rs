//! Gives each term of leadership a [`ShardPipeline`], and connects it to the replica's other parts.

use std::time::Duration;

use bursa_ledger::{Leader, RequestId};

use super::LocalReplica;
use crate::clocks::get_shard_time;
use crate::context::NodeContext;
use crate::raft_types::EntryKind;
use crate::shard_outcome::PipelineOutcome;
use crate::shard_pipeline::{PipelineContext, RECORD_BYTES, Read, ShardPipeline};

impl LocalReplica {
    /// Follows Raft's role. Must run after anything that can change it.
    pub fn update_leadership(&mut self, context: &NodeContext) {
        let term = self.consensus.observe_role(&mut self.rng, context);
        if let Some(ended) = self.pipeline.take_if(|pipeline| Some(pipeline.get_term()) != term) {
            self.consensus.end_leadership();
            for id in ended.into_unfinished_requests() {
                self.output.fail_request(id, self.consensus.get_not_leader_error(context));
            }
            self.catch_up.drop_sender(&mut self.consensus.raft);
        }
        if let Some(term) = term
            && self.pipeline.is_none()
        {
            self.consensus.begin_leadership(term, context, &mut self.output);
            self.pipeline = Some(ShardPipeline::new(self.shard, term, context));
        }
    }

    /// Calls `step` if the replica leads.
    pub fn run_pipeline<T>(
        &mut self,
        context: &NodeContext,
        step: impl FnOnce(&mut ShardPipeline, &mut PipelineContext) -> T,
    ) -> Option<T> {
        let (pipeline, machine) = self.pipeline.as_mut().zip(self.machine.as_mut())?;
        let (raft, output) = (&mut self.consensus.raft, &mut self.output);
        Some(step(pipeline, &mut PipelineContext { node: context, raft, machine, output }))
    }

    /// Calls `submit` if the replica leads, and otherwise redirects request `id`.
    pub fn submit_request(
        &mut self,
        id: RequestId,
        context: &NodeContext,
        submit: impl FnOnce(&mut ShardPipeline, &mut PipelineContext),
    ) {
        if self.run_pipeline(context, submit).is_none() {
            self.output.fail_request(id, self.consensus.get_not_leader_error(context));
        }
    }

    /// Whether a new leader has applied the earlier terms, but does not serve requests yet.
    pub fn is_preparing_to_lead(&self) -> bool {
        self.is_leading()
            && self.get_leader().is_none()
            && self.consensus.raft.has_applied_current_term()
    }

    pub fn prepare_to_lead(&mut self, context: &NodeContext) {
        self.run_pipeline(context, ShardPipeline::start_serving);
        self.update_leader_conditions(context);
        self.run_pipeline(context, ShardPipeline::submit_early_input);
    }

    pub fn tick_leadership(&mut self, context: &NodeContext) {
        let Some(pipeline) = &mut self.pipeline else { return };
        pipeline.forget_finished_callers();
        self.update_leader_conditions(context);
        self.consensus.tick_membership(self.get_id_index_state(), context, &mut self.output);
    }

    /// Tells the leader whether it may save transfers and reopen a recovered shard, and its version and settings.
    fn update_leader_conditions(&mut self, context: &NodeContext) {
        let (is_disk_full, can_reopen) =
            (self.consensus.is_disk_full(context), self.can_reopen(context));
        if let Some(leader) = self.pipeline.as_mut().and_then(ShardPipeline::get_leader_mut)
            && let Some(machine) = &self.machine
        {
            leader.set_cluster_version(context.get_committed_version(machine));
            let committed = context.get_committed_map(machine);
            let verified = context.node_map.get_verified();
            leader.set_assets(
                verified.filter(|it| it.version > committed.version).unwrap_or(committed),
            );
            leader.set_settings(context.get_committed_map(machine).get_settings());
            leader.set_disk_full(is_disk_full);
            leader.set_node_free_state(
                context.get_free_state(self.consensus.get_peer_nodes(context)),
            );
            leader.set_node_exhausted_quotas(
                context.get_exhausted_quotas(self.consensus.get_peer_nodes(context)),
            );
            leader.set_reopening_allowed(can_reopen);
        }
    }

    /// Keeps a shard that resumed without loss closed while it would save on one disk only.
    fn can_reopen(&self, context: &NodeContext) -> bool {
        let is_alone = self.consensus.raft.get_membership().voters.len() == 1
            && context.map.get_replica_nodes(self.shard).len() > 1
            && self
                .machine
                .as_ref()
                .is_some_and(|machine| machine.ledger.is_second_voter_required());
        !is_alone
    }

    pub fn get_applied_index(&self) -> u64 {
        self.consensus.raft.get_applied_index()
    }

    pub fn is_leading(&self) -> bool {
        self.consensus.is_leading()
    }

    pub fn get_leader(&self) -> Option<&Leader> {
        self.pipeline.as_ref()?.get_leader()
    }

    /// Returns the earliest time of the leader's next entry, which may be in the past.
    pub fn get_next_entry_time(&self, context: &NodeContext) -> Option<Duration> {
        let pipeline = self.pipeline.as_ref().filter(|_| !self.consensus.raft.is_handing_over())?;
        let time = pipeline.get_next_entry_time(&self.machine.as_ref()?.ledger, context)?;
        get_shard_time(self.consensus.raft.get_membership(), context).map(|_| time)
    }

    pub fn has_full_entry(&self) -> bool {
        self.get_leader().is_some_and(Leader::has_full_entry)
    }

    /// Returns the size of an entry that takes as long to build as the next one may.
    pub fn estimate_next_entry_bytes(&self) -> usize {
        self.get_leader().map_or(0, |leader| leader.get_pending_count() * RECORD_BYTES)
    }

    pub fn get_last_entry_bytes(&self) -> usize {
        let log = self.consensus.raft.get_log();
        let entries = (0..=log.get_last().index).rev().map_while(|index| log.get(index));
        let mut entries = entries.map(|stored| &stored.entry);
        entries.find(|entry| entry.kind == EntryKind::Ledger).map_or(0, |entry| entry.data.len())
    }

    /// Builds and proposes the entry that is due.
    pub fn propose_entry(&mut self, context: &NodeContext) {
        self.run_pipeline(context, ShardPipeline::propose_entry)
            .expect("only a leader has an entry due");
        self.process_ready(context);
    }

    /// Releases what waited for the entry that was just applied.
    pub fn complete_entry(&mut self, context: &NodeContext) {
        let Some(entry) = self.run_pipeline(context, ShardPipeline::complete_entry).flatten()
        else {
            return;
        };
        self.consensus.announce_commit(entry.notice, &mut self.output);
        let needs_members = entry.reads.iter().any(|(_, read)| matches!(read, Read::ShardStatus));
        let members = if needs_members { self.consensus.get_member_statuses() } else { Vec::new() };
        self.run_pipeline(context, |pipeline, context| {
            for (id, read) in entry.reads {
                pipeline.answer_read(id, read, &members, context);
            }
        });
    }

    /// Read errors go to the maintainer.
    pub fn complete_pipeline_job(&mut self, outcome: PipelineOutcome, context: &NodeContext) {
        match outcome {
            PipelineOutcome::Prefetch(outcome) => {
                let errors = self
                    .pipeline
                    .as_mut()
                    .map(|it| it.complete_prefetch(outcome, context.get_time()));
                errors.iter().flatten().for_each(|error| self.record_read_error(error, context));
            }
            PipelineOutcome::RefundRead(outcome) => {
                let errors = self.run_pipeline(context, |pipeline, context| {
                    pipeline.complete_refund_read(outcome, context)
                });
                errors.iter().flatten().for_each(|error| self.record_read_error(error, context));
            }
            PipelineOutcome::StreamRead { read, result } => {
                let page = result.inspect_err(|error| self.record_read_error(error, context)).ok();
                self.run_pipeline(context, |pipeline, context| {
                    pipeline.complete_stream_read(&read, page, context)
                });
            }
        }
    }
}
