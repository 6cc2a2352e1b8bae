//! What the replicas of one shard report, and which recovery that allows. `bursa status`, the
//! recovery commands and the simulator's operator all decide by it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::*;

pub struct ShardSurvey<'a> {
    pub shard: ShardId,
    /// Every replica that was reached, best first. Those without a `log_end` come last.
    pub replicas: Vec<(NodeId, &'a ReplicaStatus)>,
    /// The placed nodes and the voters' nodes that did not answer.
    pub unreached_nodes: Vec<NodeId>,
    /// The highest term of the shard that any reached node knows of, with or without a replica.
    highest_term: u64,
    /// The greatest height of the shard that a reached witness has heard.
    heard_height: u64,
}

/// The requests of one recovery. Every fence must be confirmed before the plan is sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveryCommand {
    pub shard: ShardId,
    /// The node whose replica the shard continues from.
    pub node: NodeId,
    pub fences: Vec<(NodeId, Fence)>,
    pub plan: RecoveryPlan,
}

impl RecoveryCommand {
    pub fn list_fence_requests(&self) -> Vec<(NodeId, Request)> {
        let create_request =
            |&(node, fence)| (node, Request::FenceShard { shard: self.shard, fence });
        self.fences.iter().map(create_request).collect()
    }

    pub fn create_recovery_request(&self) -> Request {
        Request::RecoverShard { shard: self.shard, plan: self.plan.clone().into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardCondition {
    /// A replica follows `leader`, which steps down unless it has a quorum.
    Open { leader: NodeId },
    /// It was recovered, and opens by itself.
    Reconciling { leader: NodeId },
    /// A majority would vote for an intact replica, and may yet elect it.
    Electing,
    /// A replica repairs its log from, or verifies its disk with, nodes that were reached.
    Restarting,
    /// Every voter was reached, a majority runs on copied files, and none is known to lack anything.
    Moved,
    /// Only a recovery that may lose commits, or the return of a node, reopens it.
    Stopped,
    /// No replica that was reached has any state.
    Stateless,
}

impl<'a> ShardSurvey<'a> {
    /// `statuses` are those of the nodes that answered.
    pub fn new(
        map: &ClusterMap,
        shard: ShardId,
        statuses: impl IntoIterator<Item = &'a NodeStatus>,
    ) -> Self {
        let (mut replicas, mut reached_nodes) = (Vec::new(), BTreeSet::new());
        let (mut highest_term, mut heard_heights) = (0, BTreeMap::new());
        for status in statuses {
            reached_nodes.insert(status.node);
            let replica = status.replicas.iter().find(|replica| replica.shard == shard);
            replicas.extend(replica.map(|replica| (status.node, replica)));
            let announced_term = status.announced_terms.get(shard as usize).copied();
            let terms = announced_term.into_iter().chain(replica.map(|replica| replica.term));
            highest_term = terms.fold(highest_term, u64::max);
            for witness in &status.replicas {
                // A lagging replica may still hold a height from before a recovery of `shard`.
                let progress = (get_recovery_epoch(witness.term), witness.applied_index);
                for &(_, height) in witness.heard_heights.iter().filter(|it| it.0 == shard) {
                    let latest = heard_heights.entry(witness.shard).or_default();
                    *latest = (progress, height).max(*latest);
                }
            }
        }
        let heard_height = heard_heights.values().map(|&(_, height)| height).max().unwrap_or(0);
        // The leader of a rewound shard has lost least, and otherwise the one that Raft would elect.
        replicas.sort_by_key(|(_, replica)| {
            Reverse(replica.log_end.map(|end| (replica.role == Role::Leader, end.last_entry)))
        });
        let voters = replicas.iter().flat_map(|(_, replica)| get_voter_sets(replica)).flatten();
        let placed_nodes = map.get_replica_nodes(shard).iter().copied();
        let nodes: BTreeSet<_> =
            voters.map(|&id| get_replica_node(id)).chain(placed_nodes).collect();
        Self {
            shard,
            replicas,
            unreached_nodes: nodes.difference(&reached_nodes).copied().collect(),
            highest_term,
            heard_height,
        }
    }

    pub fn get_condition(&self) -> ShardCondition {
        if let Some(condition) = self.find_working_leader() {
            return condition;
        }
        let Some((_, best, end)) = self.get_logs().next() else { return ShardCondition::Stateless };
        if is_rewound(best) {
            ShardCondition::Stopped
        } else if self.can_elect_leader() {
            ShardCondition::Electing
        } else if self.replicas.iter().any(|(_, replica)| self.is_restarting(replica)) {
            ShardCondition::Restarting
        } else if self.unreached_nodes.is_empty()
            && self.are_voters_moved(end)
            && !self.is_outdated(best, end)
        {
            ShardCondition::Moved
        } else {
            ShardCondition::Stopped
        }
    }

    /// Whether the condition may change within an election timeout. A replica goes on naming a leader
    /// for that long after the leader, or its quorum, is gone.
    pub fn is_condition_transient(&self) -> bool {
        let leader = match self.get_condition() {
            ShardCondition::Open { leader } | ShardCondition::Reconciling { leader } => leader,
            ShardCondition::Electing | ShardCondition::Restarting => return true,
            _ => return false,
        };
        let followers = || self.replicas.iter().filter(|(_, it)| it.leader == Some(leader));
        let has_majority = |voter_ids: &Vec<u64>| {
            let is_following =
                |&&id: &&u64| followers().any(|&(node, _)| node == get_replica_node(id));
            voter_ids.iter().filter(is_following).count() > voter_ids.len() / 2
        };
        !followers().any(|(_, replica)| get_voter_sets(replica).iter().all(has_majority))
    }

    /// Returns each node that a verification waits for, with the node of the waiting replica.
    pub fn list_verification_waits(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.replicas.iter().flat_map(|&(node, replica)| {
            let awaited_nodes = replica.verification.iter().flat_map(|it| &it.awaited_nodes);
            awaited_nodes.map(move |&awaited_node| (awaited_node, node))
        })
    }

    /// Whether an intact majority has answered, and waits only for the verification by unreached nodes.
    /// It then continues without a recovery once an operator has declared those lost.
    pub fn awaits_unreached_nodes(&self) -> bool {
        let Some((.., end)) = self.get_logs().next() else { return false };
        let has_majority = |voter_ids: &Vec<u64>| {
            let logs = self.get_logs().filter(|(_, replica, it)| {
                it.condition == LogCondition::Intact
                    && replica.fence_epoch.is_none()
                    && voter_ids.contains(&it.replica_id)
            });
            logs.count() > voter_ids.len() / 2
        };
        self.get_condition() == ShardCondition::Stopped
            && self.list_verification_waits().any(|(node, _)| self.unreached_nodes.contains(&node))
            && self.find_latest_voter_sets(end).iter().all(has_majority)
    }

    /// Whether the replicas hold several epochs that no recovery has chosen between. The operator
    /// must then name the node to recover from.
    pub fn has_conflicting_epochs(&self) -> bool {
        let get_epoch = |end: LogEnd| get_recovery_epoch(end.last_entry.term);
        let is_superseded = |replica: &ReplicaStatus| {
            self.get_logs().any(|(.., end)| replica.fence_epoch == Some(get_epoch(end)))
        };
        let logs = self.get_logs().filter(|(_, replica, _)| !is_superseded(replica));
        BTreeSet::from_iter(logs.map(|(.., end)| get_epoch(end))).len() > 1
    }

    /// Returns a recovery from `chosen_node`, or else from the best replica, whose epoch `random`
    /// determines. The caller judges [`Self::get_condition`] and [`Self::has_conflicting_epochs`].
    pub fn plan_recovery(
        &self,
        chosen_node: Option<NodeId>,
        random: u64,
    ) -> Option<RecoveryCommand> {
        let is_chosen = |node| chosen_node.is_none_or(|chosen| chosen == node);
        let (node, _, end) = self.get_logs().find(|&(node, ..)| is_chosen(node))?;
        let is_best = self.get_logs().all(|(.., other)| other.last_entry <= end.last_entry);
        let commits = self.get_logs().map(|(.., end)| end.last_commit);
        let fence_epochs = self.replicas.iter().filter_map(|(_, replica)| replica.fence_epoch);
        let known_epoch = fence_epochs.fold(get_recovery_epoch(self.highest_term), u64::max);
        let plan = RecoveryPlan {
            epoch: draw_next_epoch(known_epoch, random),
            commits: commits.chain(self.find_majority_entry(end)).collect(),
            is_lossless: is_best && self.get_condition() == ShardCondition::Moved,
            is_forked: self.get_logs().any(|(.., it)| it.condition == LogCondition::Diverged),
            highest_term: self.highest_term,
        };
        let fences =
            self.replicas.iter().map(|&(node, it)| (node, self.plan_fence(it, plan.epoch)));
        Some(RecoveryCommand { shard: self.shard, node, fences: fences.collect(), plan })
    }

    fn plan_fence(&self, replica: &ReplicaStatus, epoch: u64) -> Fence {
        let surveyed_epoch = get_recovery_epoch(replica.term);
        let mut replicas = self.replicas.iter();
        Fence {
            epoch,
            surveyed_epoch,
            last_entry: replica.log_end.map(|end| end.last_entry),
            is_rewound: replicas
                .any(|(_, it)| is_rewound(it) && get_recovery_epoch(it.term) == surveyed_epoch),
        }
    }

    /// Whether `replica` waits only for messages of nodes that answer this survey.
    fn is_restarting(&self, replica: &ReplicaStatus) -> bool {
        let has_replica = |node: &NodeId| self.replicas.iter().any(|(other, _)| other == node);
        let can_verify = |verification: &VerificationStatus| {
            !verification.is_blocked
                && !verification.awaited_nodes.iter().any(|it| self.unreached_nodes.contains(it))
        };
        replica.repair_source_nodes.iter().any(has_replica)
            || replica.verification.as_ref().is_some_and(can_verify)
    }

    /// Whether a majority of voters could vote for an intact log. A former member may be
    /// intact too, but is no voter of the others, and its log is too short for their votes.
    fn can_elect_leader(&self) -> bool {
        let intact_logs = Vec::from_iter(self.get_logs().filter(|(_, replica, end)| {
            end.condition == LogCondition::Intact
                && matches!(replica.role, Role::Follower | Role::Candidate | Role::Learner)
        }));
        let has_majority = |candidate: &LogEnd, voter_ids: &[u64]| {
            let floors = self.get_voter_logs(voter_ids).filter_map(|end| end.vote_floor);
            let votes = floors.filter(|&floor| floor <= candidate.last_entry);
            votes.count() > voter_ids.len() / 2
        };
        // Vote messages carry the commit index, so a candidate learns of a later membership.
        intact_logs.iter().any(|(_, candidate, end)| {
            intact_logs.iter().any(|(_, other, _)| {
                other.applied_index >= candidate.applied_index
                    && get_voter_sets(other).iter().all(|voter_ids| has_majority(end, voter_ids))
            })
        })
    }

    /// A follower counts as much as the leader, which the survey may not have reached.
    fn find_working_leader(&self) -> Option<ShardCondition> {
        let followers = || self.replicas.iter().filter_map(|&(_, it)| Some((it.leader?, it)));
        let is_term_rewound = |term| followers().any(|(_, it)| it.term == term && is_rewound(it));
        let (leader, replica) = followers()
            .filter(|(_, replica)| !is_term_rewound(replica.term))
            .max_by_key(|(_, replica)| (replica.term, replica.applied_index))?;
        Some(match replica.summary.is_some_and(|it| it.recovery.phase.is_reconciling()) {
            true => ShardCondition::Reconciling { leader },
            false => ShardCondition::Open { leader },
        })
    }

    /// Whether a witness has heard a height that the log of `replica` cannot reach. An entry seals at
    /// most one block.
    fn is_outdated(&self, replica: &ReplicaStatus, end: LogEnd) -> bool {
        let unapplied_count = end.last_entry.index.saturating_sub(replica.applied_index);
        replica.summary.is_some_and(|it| it.height + unapplied_count < self.heard_height)
    }

    /// Whether every voter has a log that lacks nothing, and a majority of some set are copies.
    fn are_voters_moved(&self, end: LogEnd) -> bool {
        let is_complete = |voter_ids: &Vec<u64>| {
            let logs = self.get_voter_logs(voter_ids);
            logs.filter(|it| it.condition < LogCondition::Incomplete).count() == voter_ids.len()
        };
        let is_copied = |voter_ids: &Vec<u64>| {
            let logs = self.get_voter_logs(voter_ids);
            logs.filter(|it| it.condition == LogCondition::Copied).count() > voter_ids.len() / 2
        };
        let voter_sets = self.find_latest_voter_sets(end);
        voter_sets.iter().all(is_complete) && voter_sets.iter().any(is_copied)
    }

    /// Returns the last entry that a majority stored in the term of `end`, which commits it
    /// although no replica may have learned that.
    fn find_majority_entry(&self, end: LogEnd) -> Option<LogPosition> {
        let mut majority_entries = self.find_latest_voter_sets(end).iter().map(|voter_ids| {
            let entries = self.get_voter_logs(voter_ids).map(|other| other.last_entry);
            let mut entries = Vec::from_iter(entries.filter(|it| it.term == end.last_entry.term));
            entries.sort_by_key(|&entry| Reverse(entry));
            entries.get(voter_ids.len() / 2).copied()
        });
        // A later leader needs a majority of the incoming voters to confirm anything. This term's
        // leader may have counted either set alone, just before or after the joint configuration.
        let incoming_entry = majority_entries.next()??;
        Some(majority_entries.flatten().fold(incoming_entry, Ord::max).min(end.last_entry))
    }

    /// Returns the newest voters that any replica has applied, up to `end`. Each replica applies a
    /// change at its own time, so they disagree during a move.
    fn find_latest_voter_sets(&self, end: LogEnd) -> &'a [Vec<u64>] {
        let logs = self.get_logs().filter(|(.., other)| other.last_commit <= end.last_entry);
        let latest = logs.max_by_key(|(_, replica, it)| (it.last_commit, replica.applied_index));
        latest.map_or(&[], |(_, replica, _)| get_voter_sets(replica))
    }

    fn get_logs(&self) -> impl Iterator<Item = (NodeId, &'a ReplicaStatus, LogEnd)> {
        self.replicas.iter().filter_map(|&(node, replica)| Some((node, replica, replica.log_end?)))
    }

    fn get_voter_logs(&self, voter_ids: &[u64]) -> impl Iterator<Item = LogEnd> {
        self.get_logs().map(|(.., end)| end).filter(|end| voter_ids.contains(&end.replica_id))
    }
}

/// Returns the sets of voters of which an election needs a majority each.
fn get_voter_sets(replica: &ReplicaStatus) -> &[Vec<u64>] {
    match &replica.joint_voter_ids {
        Some(voter_sets) => voter_sets,
        None => std::slice::from_ref(&replica.voter_ids),
    }
}

fn is_rewound(replica: &ReplicaStatus) -> bool {
    replica.summary.is_some_and(|it| matches!(it.recovery.phase, RecoveryPhase::Rewound { .. }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_replica(
        replica_id: u64,
        voter_ids: &[u64],
        applied_index: u64,
        last_index: u64,
    ) -> ReplicaStatus {
        let log_end = LogEnd {
            replica_id,
            last_entry: LogPosition { term: 1, index: last_index },
            last_commit: LogPosition { term: 1, index: applied_index },
            state: HistoryPoint { last_entry: Stamp { height: 0, unix_ms: 0 }, event_count: 0 },
            condition: LogCondition::Intact,
            vote_floor: Some(LogPosition { term: 1, index: last_index }),
            is_recovery_pending: false,
        };
        let is_voter = voter_ids.is_empty() || voter_ids.contains(&replica_id);
        ReplicaStatus {
            role: if is_voter { Role::Candidate } else { Role::Learner },
            applied_index,
            log_end: Some(log_end),
            voter_ids: voter_ids.to_vec(),
            ..ReplicaStatus::default()
        }
    }

    fn get_condition(replicas: [ReplicaStatus; 2]) -> ShardCondition {
        let replicas = (0..).zip(&replicas).collect();
        ShardSurvey {
            shard: 0,
            replicas,
            unreached_nodes: vec![2],
            highest_term: 1,
            heard_height: 0,
        }
        .get_condition()
    }

    #[test]
    fn a_leader_is_transient_unless_a_majority_of_voters_names_it() {
        for (nodes, expected) in [(&[1][..], true), (&[2], true), (&[2, 4], true), (&[2, 3], false)]
        {
            let replica = ReplicaStatus {
                leader: Some(1),
                voter_ids: vec![1, 2, 3],
                ..ReplicaStatus::default()
            };
            let replicas = nodes.iter().map(|&node| (node, &replica)).collect();
            let survey = ShardSurvey {
                shard: 0,
                replicas,
                unreached_nodes: Vec::new(),
                highest_term: 1,
                heard_height: 0,
            };
            assert_eq!(survey.is_condition_transient(), expected, "nodes are {nodes:?}");
        }
    }

    /// Replica 4 has replaced replica 3 at index 10.
    #[test]
    fn a_majority_is_intact_although_one_voter_has_not_applied_a_promotion() {
        let (old_voters, new_voters) = (&[1, 2, 3], &[1, 2, 4]);
        for (lagging_id, current_id) in [(1, 4), (4, 1)] {
            for lagging_last_index in [11, 13] {
                let lagging = create_replica(lagging_id, old_voters, 8, lagging_last_index);
                let current = create_replica(current_id, new_voters, 10, 12);
                assert_eq!(get_condition([lagging, current]), ShardCondition::Electing);
            }
        }
    }

    #[test]
    fn a_joint_configuration_needs_a_majority_of_both_voter_sets() {
        let create_joint_replica = |replica_id| ReplicaStatus {
            joint_voter_ids: Some([vec![1, 2, 4], vec![1, 2, 3]]),
            ..create_replica(replica_id, &[], 10, 10)
        };
        assert_eq!(get_condition([1, 2].map(create_joint_replica)), ShardCondition::Electing);
        for ids in [[1, 3], [1, 4], [3, 4]] {
            assert_eq!(get_condition(ids.map(create_joint_replica)), ShardCondition::Stopped);
        }
    }

    #[test]
    fn a_copy_completes_a_majority_only_for_a_log_that_reaches_its_vote_floor() {
        use ShardCondition::{Electing, Stopped};
        for (floor_index, expected) in [(Some(12), Electing), (Some(13), Stopped), (None, Stopped)]
        {
            let mut copy = create_replica(2, &[1, 2, 3], 8, 8);
            let end = copy.log_end.as_mut().unwrap();
            end.condition = LogCondition::Copied;
            end.vote_floor = floor_index.map(|index| LogPosition { term: 1, index });
            assert_eq!(get_condition([create_replica(1, &[1, 2, 3], 10, 12), copy]), expected);
        }
    }

    #[test]
    fn a_fenced_replica_completes_no_majority_that_could_resume() {
        for fence_epoch in [None, Some(5)] {
            let mut replicas = [1, 2].map(|id| create_replica(id, &[1, 2, 3], 8, 8));
            replicas.iter_mut().for_each(|replica| replica.role = Role::Recovering);
            replicas[0].verification =
                Some(VerificationStatus { awaited_nodes: vec![2], is_blocked: false });
            replicas[1].fence_epoch = fence_epoch;
            let survey = ShardSurvey { unreached_nodes: vec![2], ..create_survey(&replicas) };
            assert_eq!(survey.awaits_unreached_nodes(), fence_epoch.is_none());
        }
    }

    /// Replica 4 replaces replica 3, and replicas 1 to 4 run on copies.
    fn create_joint_copies(last_indexes: [u64; 4]) -> Vec<ReplicaStatus> {
        let create_copy = |(replica_id, last_index)| {
            let mut replica = match replica_id {
                1 => ReplicaStatus {
                    joint_voter_ids: Some([vec![1, 2, 4], vec![1, 2, 3]]),
                    ..create_replica(replica_id, &[], 10, last_index)
                },
                _ => create_replica(replica_id, &[1, 2, 3], 8, last_index),
            };
            replica.log_end.as_mut().unwrap().condition = LogCondition::Copied;
            replica
        };
        (1..).zip(last_indexes).map(create_copy).collect()
    }

    fn create_survey(replicas: &[ReplicaStatus]) -> ShardSurvey<'_> {
        let replicas = (0..).zip(replicas).collect();
        ShardSurvey {
            shard: 0,
            replicas,
            unreached_nodes: Vec::new(),
            highest_term: 1,
            heard_height: 0,
        }
    }

    #[test]
    fn copies_in_a_joint_configuration_are_moved_only_with_every_voter_complete() {
        let copies = create_joint_copies([12, 12, 11, 11]);
        assert_eq!(create_survey(&copies).get_condition(), ShardCondition::Moved);
        for index in 1..4 {
            let mut copies = copies.clone();
            copies[index].log_end.as_mut().unwrap().condition = LogCondition::Incomplete;
            assert_eq!(create_survey(&copies).get_condition(), ShardCondition::Stopped);
            copies[index].log_end = None;
            assert_eq!(create_survey(&copies).get_condition(), ShardCondition::Stopped);
        }
    }

    #[test]
    fn a_recovery_in_a_joint_configuration_keeps_the_last_entry_of_a_majority() {
        let get_commit_index = |replicas: &[ReplicaStatus]| {
            let plan = create_survey(replicas).plan_recovery(None, 0).unwrap().plan;
            plan.commits.iter().max().unwrap().index
        };
        for last_indexes in [[14, 13, 11, 11], [14, 11, 13, 11], [14, 11, 11, 13]] {
            assert_eq!(get_commit_index(&create_joint_copies(last_indexes)), 13);
        }
        // Replicas 2 and 4 may have ended the change, and confirmed other entries in a later term.
        let copies = create_joint_copies([14, 11, 13, 11]);
        assert_eq!(get_commit_index(&[copies[0].clone(), copies[2].clone()]), 10);
    }

    #[test]
    fn a_former_voter_or_a_learner_completes_no_majority() {
        for other_id in [3, 5] {
            let voter = create_replica(1, &[1, 2, 4], 10, 12);
            let other = create_replica(other_id, &[1, 2, 3], 8, 8);
            assert_eq!(get_condition([voter, other]), ShardCondition::Stopped);
        }
    }
}
