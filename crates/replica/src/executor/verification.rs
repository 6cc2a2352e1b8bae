//! Runs a replica's [`Comparison`], answers those of its peers, and fences its Raft messages.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::{NodeId, NodeState, ShardId, VerificationStatus};
use rand::Rng;

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::message::ShardMessage;
use crate::raft_types::{
    GENESIS, Incarnation, IncarnationTable, LogPosition, ReplicaId, get_first_term, get_node,
};
use crate::recovery::StateLossEvidence;
use crate::verification::{
    Comparison, ComparisonInput, Conclusion, IncarnationNotice, Placement, ReplicaReport, Verdict,
    VerificationReply, VerificationRequest, has_quorum,
};
use crate::wal_record::ReplicaValidity;
use crate::wal_writer::RecordSequence;

/// Copies of a first state wait this long for a node that has seen their shard get further. Only the
/// loss of a majority of disks makes that matter.
const FIRST_STATE_DELAY: Duration = Duration::from_secs(3);

/// A replica that is below its floor and has no leader for this long compares again, and fetches the
/// entries itself. The holder of the best log may have lost it since, or may be unable to campaign.
const FLOOR_REVIEW_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Verification {
    round: Option<Round>,
    /// The end of [`FIRST_STATE_DELAY`].
    first_state_deadline: Option<Duration>,
    /// An operator has declared them lost.
    lost_nodes: BTreeSet<NodeId>,
    /// See [`ComparisonInput::possible_voter_nodes`].
    possible_voter_nodes: BTreeSet<NodeId>,
    /// Each leaves once its sequence is durable.
    held_replies: BTreeMap<NodeId, (RecordSequence, VerificationReply)>,
    /// The nodes that have shown a higher incarnation of this replica, and an unknown one of their own.
    objectors: BTreeSet<NodeId>,
    has_new_objection: bool,
}

struct Round {
    comparison: Comparison,
    /// No request leaves before this is durable.
    sequence: RecordSequence,
    /// The requests since the last tick.
    sent_requests: BTreeMap<NodeId, VerificationRequest>,
    /// Something may have changed since `status` was computed.
    is_due: bool,
    status: VerificationStatus,
}

pub fn get_placement(shard: ShardId, context: &NodeContext) -> Placement {
    let nodes = context.map.get_replica_nodes(shard).to_vec();
    Placement { map_version: context.map.version, nodes }
}

impl ShardExecutor {
    pub(super) fn get_verification_status(&self) -> Option<VerificationStatus> {
        let status = self.verification.round.as_ref().map(|round| round.status.clone());
        let state = &self.consensus.state;
        status.filter(|_| state.is_verifying()).or(state.is_unverified().then(Default::default))
    }

    pub(super) fn tick_verification(&mut self, context: &NodeContext) {
        let floor = self.consensus.state.get_unmet_floor().filter(|_| {
            self.consensus.get_leader_node().is_none()
                && context.get_time() >= self.consensus.last_leader_contact + FLOOR_REVIEW_DELAY
        });
        if let Some(floor) = floor {
            self.consensus.fetch_log(floor, context);
        }
        let is_unverified = self.consensus.state.is_unverified();
        match &mut self.verification.round {
            _ if floor.is_none() && !is_unverified => self.verification.round = None,
            Some(round) => (round.sent_requests, round.is_due) = (BTreeMap::new(), true),
            None => self.start_round((!is_unverified).then(|| self.get_own_incarnation())),
        }
        if mem::take(&mut self.verification.has_new_objection) {
            for peer in self.consensus.get_distinct_peer_nodes(context) {
                self.send_notice(peer, self.consensus.raft.get_id());
            }
        }
    }

    fn get_own_incarnation(&self) -> Incarnation {
        self.consensus.incarnations.get(self.consensus.raft.get_id())
    }

    pub(super) fn start_round(&mut self, incarnation: Option<Incarnation>) {
        let known_incarnations = self.consensus.incarnations.clone();
        self.verification.round = Some(Round {
            comparison: Comparison::new(self.rng.random(), incarnation, known_incarnations),
            sequence: incarnation.map_or(0, |_| self.output.wal.get_last_sequence()),
            sent_requests: BTreeMap::new(),
            is_due: true,
            status: VerificationStatus::default(),
        });
    }

    pub(super) fn poll_verification(&mut self, context: &NodeContext) {
        if self.verification.held_replies.is_empty() && self.verification.round.is_none() {
            return;
        }
        let durable_sequence = self.output.wal.get_durable_sequence(&context.wal);
        let replies = &mut self.verification.held_replies;
        for (peer, (_, reply)) in replies.extract_if(.., |_, held| held.0 <= durable_sequence) {
            self.output.send(peer, ShardMessage::VerificationReply(Box::new(reply)));
        }
        if !self.consensus.state.is_verifying() {
            self.verification.round = None;
        }
        let is_due = |round: &mut Round| round.is_due && round.sequence <= durable_sequence;
        if let Some(round) = self.verification.round.take_if(is_due) {
            self.advance_round(round, context);
        }
    }

    fn advance_round(&mut self, mut round: Round, context: &NodeContext) {
        let input = self.create_comparison_input(context);
        let highest = round.comparison.find_highest_incarnation(&input.own);
        let is_superseded = highest > self.get_own_incarnation();
        let is_refused = round.comparison.is_registering() || highest == Incarnation::FENCED;
        let is_explained = input.own.is_stale || input.own.are_incarnations_damaged;
        if is_superseded && (is_refused || !is_explained) {
            return self.handle_supersession(highest, context);
        }
        let now = context.get_time();
        let deadline =
            self.verification.first_state_deadline.get_or_insert(now + FIRST_STATE_DELAY);
        let has_run = context.router.get_highest_term(self.shard) > GENESIS.term;
        round.status = match round.comparison.get_verdict(&input) {
            Verdict::Pending { awaited_nodes } => {
                VerificationStatus { awaited_nodes, is_blocked: false }
            }
            Verdict::FirstState(_) if !has_run && now < *deadline => VerificationStatus::default(),
            Verdict::FirstState(conclusion) if !has_run => {
                return self.complete_round(&round.comparison, highest, conclusion, context);
            }
            Verdict::Complete(conclusion) => {
                return self.complete_round(&round.comparison, highest, conclusion, context);
            }
            Verdict::FirstState(_) | Verdict::Blocked => {
                VerificationStatus { awaited_nodes: Vec::new(), is_blocked: true }
            }
        };
        for (node, request) in round.comparison.list_requests(&input) {
            if round.sent_requests.insert(node, request.clone()).as_ref() != Some(&request) {
                self.output.send(node, ShardMessage::VerificationRequest(request));
            }
        }
        self.verification.round = Some(Round { is_due: false, ..round });
    }

    /// `highest` is the highest incarnation of this replica that a peer has reported.
    fn complete_round(
        &mut self,
        comparison: &Comparison,
        highest: Incarnation,
        Conclusion { term, mut floor, incarnations }: Conclusion,
        context: &NodeContext,
    ) {
        if !comparison.is_registering() {
            let counter = highest.max(self.get_own_incarnation()).counter + 1;
            let incarnation = Incarnation { counter, nonce: self.rng.random() };
            self.consensus.incarnations.raise(self.consensus.raft.get_id(), incarnation);
            self.consensus.are_incarnations_damaged = false;
            self.write_state();
            return self.start_round(Some(incarnation));
        }
        self.raise_incarnations(&incarnations, context);
        self.verification.lost_nodes.clear();
        self.verification.possible_voter_nodes.clear();
        if let Some(former_floor) = self.consensus.state.get_unmet_floor() {
            if floor < former_floor {
                self.consensus.state.mark_verified(floor);
                self.write_state();
            }
            return;
        }
        if is_injected(InjectedBug::VoteFloorIgnored) {
            floor = LogPosition::default();
        }
        if !is_injected(InjectedBug::VoteNotSpent) {
            self.consensus.raft.enter_term_without_vote(term);
        }
        tracing::debug!(shard = self.shard, term, ?floor, "the replica is verified");
        self.consensus.state.mark_verified(floor);
        self.update_leadership(context);
        self.write_state();
        self.start(context);
    }

    /// Takes an `incarnation` of this replica that another process has registered.
    fn handle_supersession(&mut self, incarnation: Incarnation, context: &NodeContext) {
        self.verification.objectors.clear();
        if incarnation == Incarnation::FENCED {
            return self.record_evidence(StateLossEvidence::FencedByVerification, context);
        }
        tracing::warn!(
            shard = self.shard,
            "a peer knows a later start of this replica: its disk was rolled back, or a copy has run"
        );
        if self.consensus.state.is_active() {
            // The reported log must include the entries that Raft has accepted.
            self.process_ready(context);
            self.consensus.raft.step_down();
            self.consensus.raft.discard_messages(|_| true);
        }
        self.consensus.state.mark_stale(context.get_time());
        self.record_inactivity(context);
        self.start_round(None);
    }

    fn create_comparison_input(&self, context: &NodeContext) -> ComparisonInput {
        let nodes = (0..).zip(&context.map.nodes);
        let removed = nodes.filter(|(_, info)| info.state == NodeState::Removed);
        let declared = self.verification.lost_nodes.iter().copied();
        ComparisonInput {
            own: self.create_report(),
            placement: get_placement(self.shard, context),
            lost_nodes: removed.map(|(node, _)| node).chain(declared).collect(),
            possible_voter_nodes: self.verification.possible_voter_nodes.clone(),
        }
    }

    fn create_report(&self) -> ReplicaReport {
        let raft = &self.consensus.raft;
        ReplicaReport {
            replica: raft.get_id(),
            recovery_epoch: self.consensus.get_recovery_epoch(),
            term: raft.get_term(),
            last_entry: raft.get_last_position(),
            promised_entry: raft.get_promised_position(),
            detached_runs: self.consensus.list_detached_runs(),
            applied_index: raft.get_applied_index(),
            membership: raft.get_membership().clone(),
            later_memberships: raft.list_later_memberships(),
            incarnations: self.consensus.incarnations.clone(),
            are_incarnations_damaged: self.consensus.are_incarnations_damaged,
            is_stale: self.consensus.state.get_validity() == ReplicaValidity::Suspect,
        }
    }

    pub(super) fn receive_verification_reply(&mut self, peer: NodeId, reply: VerificationReply) {
        if let Some(round) = &mut self.verification.round
            && round.comparison.record_reply(peer, reply)
        {
            round.is_due = true;
            self.verification.lost_nodes.remove(&peer);
        }
    }

    /// Takes a `peer` that has a replica of the shard.
    pub(super) fn record_possible_voter(&mut self, peer: NodeId) {
        if self.consensus.raft.get_membership().voters.is_empty() {
            self.verification.possible_voter_nodes.insert(peer);
        }
    }

    /// Lets the running verification take `nodes` as having answered without state.
    pub(super) fn declare_lost_nodes(&mut self, nodes: Vec<NodeId>) {
        if let Some(round) = &mut self.verification.round {
            tracing::warn!(shard = self.shard, ?nodes, "verifying without the lost nodes");
            round.is_due = true;
            self.verification.lost_nodes.extend(nodes);
        }
    }

    pub(super) fn answer_verification_request(
        &mut self,
        peer: NodeId,
        request: VerificationRequest,
        context: &NodeContext,
    ) {
        // A lower epoch stops before the reply could verify its replica.
        self.check_recovery_epoch(peer, get_first_term(request.recovery_epoch), context);
        let is_same_epoch = request.recovery_epoch == self.consensus.get_recovery_epoch();
        // A repeated request must not postpone the reply, or a slow disk would never send one.
        let held_reply = self.verification.held_replies.get(&peer);
        if held_reply.is_some_and(|(_, reply)| reply.nonce == request.nonce)
            || self.consensus.state.is_diverged() && is_same_epoch
        {
            return;
        }
        if self.consensus.state.is_active() {
            self.process_ready(context);
        }
        let has_state = self.get_held_epoch().is_some();
        if let Some(incarnation) = request.incarnation
            && has_state
            && is_same_epoch
        {
            let mut incarnations = IncarnationTable::default();
            incarnations.raise(request.replica, incarnation);
            self.raise_incarnations(&incarnations, context);
        }
        let report = has_state.then(|| self.create_report());
        let reply = request.create_reply(get_placement(self.shard, context), report);
        self.verification.held_replies.insert(peer, (self.output.wal.get_last_sequence(), reply));
    }

    /// Adopts the higher ones of `incarnations`, and forgets what their predecessors have sent.
    fn raise_incarnations(&mut self, incarnations: &IncarnationTable, context: &NodeContext) {
        let mut is_changed = false;
        for (replica, incarnation) in incarnations.get_entries() {
            if replica != self.consensus.raft.get_id()
                && self.consensus.incarnations.raise(replica, incarnation)
            {
                is_changed = true;
                self.invalidate_leader_check(get_node(replica));
                self.consensus.forget_process(replica, self.get_id_index_state(), context);
            }
        }
        if is_changed {
            let raft = &self.consensus.raft;
            let is_member = |id| id == raft.get_id() || raft.get_membership().contains(id);
            self.consensus.incarnations.forget_oldest_non_members(is_member);
            self.update_leadership(context);
            self.write_state();
        }
    }

    /// Takes the `incarnations` of a message from `sender`. Returns whether they name the latest
    /// process of both the sender and this replica.
    pub(super) fn admit_incarnations(
        &mut self,
        sender: ReplicaId,
        incarnations: &IncarnationTable,
        context: &NodeContext,
    ) -> bool {
        if is_injected(InjectedBug::EarlierIncarnationAdmitted) {
            return true;
        }
        let (id, own) = (self.consensus.raft.get_id(), self.get_own_incarnation());
        if incarnations.get(id) > own {
            if self.record_objection(sender, incarnations.get(sender), context) {
                self.handle_supersession(incarnations.get(id), context);
            }
            return false;
        }
        self.raise_incarnations(incarnations, context);
        let is_current = incarnations.get(id) == own
            && incarnations.get(sender) == self.consensus.incarnations.get(sender);
        if !is_current {
            self.send_notice(get_node(sender), sender);
        }
        is_current
    }

    /// Returns whether another process of this replica has run. The word of an unknown process does not
    /// prove that, since it may come from a drill on images of all disks.
    fn record_objection(
        &mut self,
        sender: ReplicaId,
        incarnation: Incarnation,
        context: &NodeContext,
    ) -> bool {
        if incarnation <= self.consensus.incarnations.get(sender) {
            return true;
        }
        self.verification.objectors.insert(get_node(sender));
        self.verification.has_new_objection = true;
        // Either may be outdated.
        let voters = self.consensus.raft.get_membership().voters.iter().copied();
        let voter_nodes = Vec::from_iter(voters.map(get_node));
        let has_objected = |node| self.verification.objectors.contains(&node);
        [&voter_nodes, context.map.get_replica_nodes(self.shard)]
            .iter()
            .any(|nodes| !nodes.is_empty() && has_quorum(nodes, context.node, has_objected))
    }

    /// The notice includes the incarnation of `replica`, even if that is no member.
    fn send_notice(&mut self, peer: NodeId, replica: ReplicaId) {
        let notice = IncarnationNotice {
            from: self.consensus.raft.get_id(),
            recovery_epoch: self.consensus.get_recovery_epoch(),
            incarnations: self.consensus.select_incarnations(replica),
        };
        self.output.send(peer, ShardMessage::IncarnationNotice(notice));
    }

    pub(super) fn receive_notice(&mut self, notice: IncarnationNotice, context: &NodeContext) {
        if self.consensus.state.is_active()
            && notice.recovery_epoch == self.consensus.get_recovery_epoch()
        {
            self.admit_incarnations(notice.from, &notice.incarnations, context);
        }
    }
}
