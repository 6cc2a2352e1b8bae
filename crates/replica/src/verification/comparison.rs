//! Collects the replies of one round, and judges them. It uses no clock.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{ClusterVersion, NodeId};

use super::quorum::{has_complete_quorum, list_voter_sets, needs_operator};
use super::{
    Incarnation, IncarnationTable, Placement, ReplicaReport, VerificationReply, VerificationRequest,
};
use crate::raft_types::{GENESIS, LogPosition, ReplicaId, get_node};

pub struct Comparison {
    nonce: u64,
    /// What this round registers. Absent in the first round.
    incarnation: Option<Incarnation>,
    /// As of the start of the round. A reply that shows less comes from an old disk.
    known_incarnations: IncarnationTable,
    /// The latest of each node.
    replies: BTreeMap<NodeId, VerificationReply>,
    /// The nodes whose latest reply states that its log has everything that it ever acknowledged.
    complete_nodes: BTreeSet<NodeId>,
    /// Their nodes have answered without them, and have not reported them since.
    missing_voters: BTreeSet<ReplicaId>,
}

/// The replica's own side of a comparison.
pub struct ComparisonInput {
    pub own: ReplicaReport,
    pub placement: Placement,
    /// That of the node's own map.
    pub cluster_version: ClusterVersion,
    /// They count as having answered without state: an operator has removed them, or declared them lost.
    pub lost_nodes: BTreeSet<NodeId>,
    /// They have contacted a replica that lost its membership with its snapshot. The placement may no
    /// longer name the only voter that knows it.
    pub possible_voter_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Pending {
        awaited_nodes: Vec<NodeId>,
    },
    /// A commit may be in none of the logs, or the shard has continued in a later recovery epoch.
    Blocked,
    /// A majority is stale, but no log shows that the shard has ever run.
    FirstState(Conclusion),
    Complete(Conclusion),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conclusion {
    /// The replica may have voted in this term.
    pub term: u64,
    /// Whatever the replica has acknowledged, and was committed, is in every log at or above this.
    pub floor: LogPosition,
    /// The highest ones, with [`Incarnation::FENCED`] for each missing voter.
    pub incarnations: IncarnationTable,
}

impl Comparison {
    pub fn new(
        nonce: u64,
        incarnation: Option<Incarnation>,
        known_incarnations: IncarnationTable,
    ) -> Self {
        let (replies, complete_nodes, missing_voters) = Default::default();
        Self { nonce, incarnation, known_incarnations, replies, complete_nodes, missing_voters }
    }

    pub fn is_registering(&self) -> bool {
        self.incarnation.is_some()
    }

    /// Returns whether `reply` belongs to this round.
    pub fn record_reply(
        &mut self,
        node: NodeId,
        reply: VerificationReply,
        is_complete: bool,
    ) -> bool {
        let is_current = reply.nonce == self.nonce;
        if is_current {
            self.missing_voters.extend(&reply.missing_voters);
            // The node may have started before its volume was mounted.
            if let Some(report) = &reply.report {
                self.missing_voters.remove(&report.replica);
            }
            self.replies.insert(node, reply);
            match is_complete {
                true => self.complete_nodes.insert(node),
                false => self.complete_nodes.remove(&node),
            };
        }
        is_current
    }

    /// Returns the highest incarnation of `own` that a peer has reported.
    pub fn find_highest_incarnation(&self, own: &ReplicaReport) -> Incarnation {
        let incarnations = self.get_peer_reports(own).map(|it| it.incarnations.get(own.replica));
        incarnations.max().unwrap_or_default()
    }

    /// Returns a request for each placed node and each known or possible voter's node. Those outside the quorum may know
    /// of a later membership.
    pub fn list_requests(&self, input: &ComparisonInput) -> BTreeMap<NodeId, VerificationRequest> {
        let own = &input.own;
        let voters: BTreeSet<_> = self.list_voter_sets(own).concat().into_iter().collect();
        let create_request = |node| VerificationRequest {
            nonce: self.nonce,
            replica: own.replica,
            recovery_epoch: own.recovery_epoch,
            incarnation: self.incarnation,
            voters: voters.iter().copied().filter(|&voter| get_node(voter) == node).collect(),
        };
        let nodes = voters.iter().map(|&voter| get_node(voter));
        let nodes = nodes.chain(self.get_newest_placement(input).iter().copied());
        let nodes = nodes.chain(input.possible_voter_nodes.iter().copied());
        let nodes = nodes.filter(|&node| node != get_node(own.replica));
        nodes.map(|node| (node, create_request(node))).collect()
    }

    pub fn get_verdict(&self, input: &ComparisonInput) -> Verdict {
        let (own, version) = (&input.own, input.cluster_version);
        let reports = self.replies.values().filter_map(|reply| reply.report.as_ref());
        if reports.clone().any(|report| report.recovery_epoch > own.recovery_epoch) {
            return Verdict::Blocked;
        }
        let voter_sets = self.list_voter_sets(own);
        let voters: BTreeSet<_> = voter_sets.concat().into_iter().collect();
        let missing: BTreeSet<_> =
            voters.iter().copied().filter(|&voter| self.is_missing(voter, input)).collect();
        let present: BTreeMap<_, _> = (reports.clone().chain([own]))
            .filter(|report| voters.contains(&report.replica) && !missing.contains(&report.replica))
            .map(|report| (report.replica, report))
            .collect();

        let is_stale = |report: &&ReplicaReport| {
            let id = report.replica;
            let is_behind = report.incarnations.get(id) < self.known_incarnations.get(id);
            report.is_stale || is_behind && !report.are_incarnations_damaged
        };
        let is_blocked = voter_sets.iter().any(|voters| {
            let stale = voters.iter().filter_map(|id| present.get(id).copied()).filter(is_stale);
            let missing_count = voters.iter().filter(|id| missing.contains(id)).count();
            needs_operator(voters.len(), stale.count(), missing_count)
        });
        let has_run = reports.chain([own]).any(|report| report.promised_entry > GENESIS);
        if is_blocked && (has_run || !missing.is_empty()) {
            return Verdict::Blocked;
        }

        let has_answered = |voter| present.contains_key(&voter) || missing.contains(&voter);
        let is_complete =
            |voter| present.contains_key(&voter) && self.is_reply_complete(get_node(voter), own);
        let incomplete_sets = (voter_sets.iter()).filter(|voters| {
            !has_complete_quorum(version, voters, own.replica, has_answered, is_complete)
        });
        let awaited_voters = incomplete_sets.flat_map(|voters| voters.iter().copied());
        let mut awaited_nodes: BTreeSet<_> =
            awaited_voters.filter(|&voter| !has_answered(voter)).map(get_node).collect();
        // A voter also lacks its state if it was replaced, and a small membership may have grown. No
        // voter that has answered need know of that, but the placed nodes do.
        let placement = self.get_newest_placement(input);
        let may_be_outdated = !missing.is_empty() || voters.len() < placement.len();
        let own_node = get_node(own.replica);
        let has_node_answered = |node| {
            node == own_node || self.replies.contains_key(&node) || input.lost_nodes.contains(&node)
        };
        let is_complete = |node| self.is_reply_complete(node, own);
        if may_be_outdated
            && !has_complete_quorum(version, placement, own_node, has_node_answered, is_complete)
        {
            awaited_nodes.extend(placement.iter().copied().filter(|&it| !has_node_answered(it)));
        }
        if !awaited_nodes.is_empty() {
            return Verdict::Pending { awaited_nodes: awaited_nodes.into_iter().collect() };
        }
        if voters.is_empty() {
            return Verdict::Blocked;
        }
        let conclusion = conclude(own, present.into_values(), missing);
        if is_blocked { Verdict::FirstState(conclusion) } else { Verdict::Complete(conclusion) }
    }

    /// The original of a duplicated node takes its log for complete, although its successor has
    /// acknowledged more. That successor has registered with one of the other answering voters.
    fn is_reply_complete(&self, node: NodeId, own: &ReplicaReport) -> bool {
        let is_latest_process = |report: &ReplicaReport| {
            let mut reports = self.get_peer_reports(own).chain([own]);
            let incarnation = report.incarnations.get(report.replica);
            reports.all(|other| other.incarnations.get(report.replica) <= incarnation)
        };
        self.complete_nodes.contains(&node)
            && self.replies[&node].report.as_ref().is_some_and(is_latest_process)
    }

    fn is_missing(&self, voter: ReplicaId, input: &ComparisonInput) -> bool {
        let (own, node) = (&input.own, get_node(voter));
        let is_fenced = |it: &ReplicaReport| it.incarnations.get(voter) == Incarnation::FENCED;
        // A node has one replica of a shard, so this one has replaced any other.
        let is_replaced = node == get_node(own.replica);
        voter != own.replica
            && (is_replaced
                || self.missing_voters.contains(&voter)
                || input.lost_nodes.contains(&node) && !self.replies.contains_key(&node)
                || self.get_peer_reports(own).chain([own]).any(is_fenced))
    }

    fn get_peer_reports(&self, own: &ReplicaReport) -> impl Iterator<Item = &ReplicaReport> {
        let reports = self.replies.values().filter_map(|reply| reply.report.as_ref());
        let recovery_epoch = own.recovery_epoch;
        reports.filter(move |report| report.recovery_epoch == recovery_epoch)
    }

    fn list_voter_sets<'a>(&'a self, own: &'a ReplicaReport) -> Vec<&'a [ReplicaId]> {
        list_voter_sets(&Vec::from_iter(self.get_peer_reports(own).chain([own])))
    }

    fn get_newest_placement<'a>(&'a self, input: &'a ComparisonInput) -> &'a [NodeId] {
        let placements = self.replies.values().map(|reply| &reply.placement);
        let newest = placements.chain([&input.placement]).max_by_key(|it| it.map_version);
        &newest.expect("placements includes that of input").nodes
    }
}

fn conclude<'a>(
    own: &'a ReplicaReport,
    voter_reports: impl Iterator<Item = &'a ReplicaReport>,
    missing_voters: BTreeSet<ReplicaId>,
) -> Conclusion {
    let (mut term, mut floor) = (own.term, LogPosition::default());
    let mut incarnations = IncarnationTable::default();
    let mut detached_runs = BTreeSet::new();
    for report in voter_reports {
        detached_runs.extend(report.detached_runs.iter().map(|&(previous, last)| (last, previous)));
        // A damaged log counts as the one faulty disk, so that entries which nobody has cannot stop the
        // shard. Beside a stale replica it is the second, and its lost entries may be commits.
        let is_second_fault = own.is_stale && report.replica != own.replica;
        floor = floor.max(if is_second_fault { report.promised_entry } else { report.last_entry });
        term = term.max(report.term);
        for (replica, incarnation) in report.incarnations.get_entries() {
            incarnations.raise(replica, incarnation);
        }
    }
    // Log repair can fetch these entries. A peer's copy of them may have gone with the end of its WAL.
    for (last, previous) in detached_runs {
        if floor == previous || floor.term == last.term && floor.index >= previous.index {
            floor = floor.max(last);
        }
    }
    for voter in missing_voters {
        incarnations.raise(voter, Incarnation::FENCED);
    }
    Conclusion { term, floor, incarnations }
}
