//! The operator's part in a recovery.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use bursa_protocol::{
    NodeId, NodeStatus, RecoveryCommand, RecoveryPhase, ReplicaStatus, Response, Role,
    ShardCondition, ShardId, ShardSurvey, get_recovery_epoch,
};

use super::Harness;
use crate::checker::Loss;
use crate::cluster::{RecoveredClone, Stop};
use crate::violation::{Verdict, require, violate};

/// Long enough for every shard that has a majority to elect a leader.
const OPERATOR_DELAY: Duration = Duration::from_secs(5);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Far below the block interval, so that the samples do not all fall into the jobs of blocks.
const JOB_SAMPLE_INTERVAL: Duration = Duration::from_millis(1);

impl Harness {
    /// Call this before a fault that may cost `shards` committed entries, and
    /// [`Self::verify_recovery`] after the last one.
    pub fn expect_loss(
        &mut self,
        shards: impl IntoIterator<Item = ShardId>,
        loss: Loss,
    ) -> Verdict {
        shards
            .into_iter()
            .try_for_each(|shard| self.checker.expect_loss(&self.cluster, shard, loss))
    }

    /// Replaces the disk of a node with that of its recovered clone, and restarts it. The checker
    /// expects no loss, and exempts only the clone's own replicas.
    pub fn replace_with_clone(&mut self, clone: RecoveredClone) {
        let replicas = clone.epochs.iter().map(|&(shard, epoch)| (clone.node, shard, epoch));
        self.checker.clone_epochs.extend(replicas);
        self.checker.record_unobserved_events(&clone.events);
        self.cluster.stop_node(clone.node, Stop::Kill);
        self.cluster.get_disk(clone.node).restore_image(clone.image);
        self.cluster.start_node(clone.node);
    }

    /// Whether `shard` has no leader, or has stopped on a rewind.
    pub fn needs_recovery(&self, shard: ShardId) -> bool {
        let Some(leader) = self.cluster.find_leader(shard) else { return true };
        // The status also covers a ledger that is in a job.
        let replica = self.get_replicas(shard).into_iter().find(|&(node, _)| node == leader);
        let phase = replica.and_then(|(_, replica)| Some(replica.summary?.recovery.phase));
        matches!(phase, None | Some(RecoveryPhase::Rewound { .. }))
    }

    /// Recovers `shard` as `recover-shard` does, from the best running replica of the epoch whose
    /// history must survive, or else from the best of all. Returns that node.
    pub fn recover_shard(&mut self, shard: ShardId) -> Verdict<NodeId> {
        let epoch = self.checker.get_durable_epoch(shard);
        self.recover_shard_with(shard, self.find_best_log(shard, |it| Some(it) == epoch))
    }

    /// Returns the node that `recover-shard` ranks first among those whose epoch passes `is_chosen`.
    pub fn find_best_log(&self, shard: ShardId, is_chosen: impl Fn(u64) -> bool) -> Option<NodeId> {
        let statuses = self.get_reached_statuses(&Vec::from_iter(self.cluster.get_node_ids()));
        let replicas = ShardSurvey::new(self.cluster.get_map(), shard, &statuses).replicas;
        replicas.into_iter().find_map(|(node, replica)| {
            is_chosen(get_recovery_epoch(replica.log_end?.last_entry.term)).then_some(node)
        })
    }

    pub fn recover_shard_from(&mut self, shard: ShardId, node: NodeId) -> Verdict {
        self.recover_shard_with(shard, Some(node)).map(drop)
    }

    /// Also checks that the replica had described its log correctly.
    fn recover_shard_with(
        &mut self,
        shard: ShardId,
        chosen_node: Option<NodeId>,
    ) -> Verdict<NodeId> {
        let statuses = self.get_reached_statuses(&Vec::from_iter(self.cluster.get_node_ids()));
        let survey = ShardSurvey::new(self.cluster.get_map(), shard, &statuses);
        let Some(command) = survey.plan_recovery(chosen_node, self.draw_epoch_step(&statuses))
        else {
            violate!("recovery", "no replica of shard {shard} is left");
        };
        let (node, plan) = (command.node, &command.plan);
        let replica = survey.replicas.iter().find(|&&(other, _)| other == node);
        let log_end = replica.and_then(|(_, replica)| replica.log_end);
        let applied_count = replica.map_or(0, |(_, replica)| replica.event_count);
        let last_entry = log_end.map(|end| end.last_entry).unwrap_or_default();
        let commit = plan.commits.iter().max();
        let leaders = self.checker.observed_leaders.get(&(shard, plan.highest_term));
        // A voter and the leader that sent its last entry are a majority of three.
        let has_followed_last_leader = last_entry.term == plan.highest_term
            && leaders.is_some_and(|leaders| !leaders.contains(&node))
            && replica.zip(log_end).is_some_and(|((_, replica), end)| {
                replica.voter_ids.len() <= 3 && replica.voter_ids.contains(&end.replica_id)
            });
        let is_log_kept =
            plan.is_lossless || commit == Some(&last_entry) || has_followed_last_leader;
        self.cluster.counters.add("paths/lossless recoveries", plan.is_lossless.into());
        let response = self.run_recovery_command(&command)?;
        let is_expected = matches!((&response, log_end), (Response::ShardRecovered(report), Some(end))
            if report.event_count >= if is_log_kept { end.state.event_count } else { applied_count });
        require!(is_expected, "recovery", "node {node} had {log_end:?}, and answered {response:?}");
        self.cluster.counters.add("paths/recoveries", 1);
        Ok(node)
    }

    /// Sends the fences, and the plan if every one is confirmed. Returns the last response.
    pub fn run_recovery_command(&mut self, command: &RecoveryCommand) -> Verdict<Response> {
        match self.fence_replicas(command)? {
            Response::ShardFenced => {
                self.request_node(command.node, command.create_recovery_request())
            }
            refusal => Ok(refusal),
        }
    }

    /// Sends every fence at once. Returns the first response that is no `ShardFenced`, if any.
    pub fn fence_replicas(&mut self, command: &RecoveryCommand) -> Verdict<Response> {
        let mut responses = self.request_nodes(command.list_fence_requests())?.into_iter();
        Ok(responses.find(|it| *it != Response::ShardFenced).unwrap_or(Response::ShardFenced))
    }

    /// Returns the requests of a `recover-shard` that reaches only `reached_nodes`, unless it refuses.
    /// Between several epochs, the operator chooses the highest.
    pub fn plan_recovery(
        &self,
        shard: ShardId,
        reached_nodes: &[NodeId],
    ) -> Option<RecoveryCommand> {
        let statuses = self.get_reached_statuses(reached_nodes);
        let survey = ShardSurvey::new(self.cluster.get_map(), shard, &statuses);
        let is_allowed =
            matches!(survey.get_condition(), ShardCondition::Moved | ShardCondition::Stopped);
        survey.plan_recovery(None, self.draw_epoch_step(&statuses)).filter(|_| is_allowed)
    }

    /// Differs between any two surveys, without changing the cluster's random sequence.
    fn draw_epoch_step(&self, statuses: &[NodeStatus]) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.get_time(), Vec::from_iter(statuses.iter().map(|it| it.node))).hash(&mut hasher);
        hasher.finish()
    }

    /// A command reaches only the members of the newest map.
    fn get_reached_statuses(&self, nodes: &[NodeId]) -> Vec<NodeStatus> {
        let members = nodes.iter().filter(|&&node| self.cluster.get_map().is_member(node));
        members.filter_map(|&node| self.cluster.get_node_status(node)).collect()
    }

    /// Recovers every shard that needs it until all are healthy, checks what has survived, and puts
    /// every promise back in force. No client may send transfers meanwhile.
    pub fn verify_recovery(&mut self, timeout: Duration) -> Verdict {
        let (start, shards) = (self.get_time(), 0..self.checker.model.config.shard_count);
        let mut serving_times = vec![start; shards.len()];
        let mut healthy_since = None;
        // An idle pair shows a rewind only when a probe has made the round trip.
        while healthy_since.is_none_or(|since| self.get_time() < since + OPERATOR_DELAY / 2) {
            for (shard, serving_time) in shards.clone().zip(&mut serving_times) {
                if !self.needs_recovery(shard) {
                    *serving_time = self.get_time();
                } else if self.get_time() >= *serving_time + OPERATOR_DELAY {
                    self.recover_shard(shard)?;
                    *serving_time = self.get_time();
                }
            }
            self.run_for(SAMPLE_INTERVAL)?;
            let obstacle = self.find_unhealthy_shard().or_else(|| self.find_unreconciled_replica());
            healthy_since = obstacle.is_none().then(|| healthy_since.unwrap_or(self.get_time()));
            let is_late = obstacle.is_some() && self.get_time() >= start + timeout;
            require!(!is_late, "liveness", "after {timeout:?}, {}", obstacle.unwrap_or_default());
        }
        // The recovered map may predate some nodes. They hold nothing that the cluster knows of.
        for node in self.cluster.get_node_ids().skip(self.cluster.get_map().nodes.len()) {
            self.cluster.stop_node(node, Stop::Kill);
        }
        let leaders = self.wait_for_leader_ledgers(timeout)?;
        self.checker.finish_recovery(&self.cluster, &leaders)
    }

    /// Returns the leaders, indexed by shard, at a moment when no job has any of their ledgers.
    fn wait_for_leader_ledgers(&mut self, timeout: Duration) -> Verdict<Vec<NodeId>> {
        let deadline = self.get_time() + timeout;
        loop {
            let find_idle_leader = |shard| {
                let leader = self.cluster.find_leader(shard)?;
                self.cluster.get_node(leader)?.get_ledger(shard).map(|_| leader)
            };
            let shards = 0..self.checker.model.config.shard_count;
            if let Some(leaders) = shards.map(find_idle_leader).collect() {
                return Ok(leaders);
            }
            let is_late = self.get_time() >= deadline;
            require!(!is_late, "liveness", "after {timeout:?}, a shard has no idle leader");
            self.run_for(JOB_SAMPLE_INTERVAL)?;
        }
    }

    /// Describes a replica that is closed, has receipts in flight, or is not one of its shard's.
    fn find_unreconciled_replica(&self) -> Option<String> {
        let map = self.cluster.get_map();
        (0..map.ledger.shard_count).find_map(|shard| {
            let is_reconciled = |(node, replica): &(NodeId, ReplicaStatus)| {
                map.get_replica_nodes(shard).contains(node)
                    && matches!(replica.role, Role::Leader | Role::Follower)
                    && replica.summary.is_some_and(|summary| {
                        summary.recovery.phase == RecoveryPhase::Open
                            && (summary.halted_pair_count, summary.outbox_receipts) == (0, 0)
                    })
            };
            let mut replicas = self.get_replicas(shard).into_iter();
            let (node, replica) =
                replicas.find(|found| map.is_member(found.0) && !is_reconciled(found))?;
            Some(format!("node {node} has {replica:?}"))
        })
    }
}
