//! Runs a replica's [`Comparison`], answers those of its peers, and fences its Raft messages.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::{NodeId, NodeState, PLACEMENT_POLICY_VERSION, ShardId, VerificationStatus};
use rand::Rng;

use crate::context::NodeContext;
use crate::local_replica::LocalReplica;
use crate::message::ShardMessage;
use crate::raft_types::{
    GENESIS, Incarnation, IncarnationTable, LogPosition, ReplicaId, get_node, get_recovery_epoch,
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
pub struct Verifier {
    round: Option<Round>,
    /// The end of [`FIRST_STATE_DELAY`].
    first_state_deadline: Option<Duration>,
    /// An operator has declared them lost.
    lost_nodes: BTreeSet<NodeId>,
    /// See [`ComparisonInput::possible_voter_nodes`].
    possible_voter_nodes: BTreeSet<NodeId>,
    /// Each leaves once its sequence is durable.
    held_replies: BTreeMap<NodeId, HeldReply>,
    /// The nodes that have shown a higher incarnation of this replica, and an unknown one of their own.
    objectors: BTreeSet<NodeId>,
    has_new_objection: bool,
    /// The recovery epoch whose incarnations an empty replica has stored.
    followed_epoch: u64,
    superseded_nodes: Vec<NodeId>,
}

struct HeldReply {
    sequence: RecordSequence,
    nonce: u64,
    message: ShardMessage,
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

impl Verifier {
    pub fn get_status(&self, replica: &LocalReplica) -> Option<VerificationStatus> {
        let status = self.round.as_ref().map(|round| round.status.clone());
        let state = &replica.consensus.state;
        status.filter(|_| state.is_verifying()).or(state.is_unverified().then(Default::default))
    }

    /// Returns the nodes whose replicas have got a new process since the last call.
    pub fn take_superseded_nodes(&mut self) -> Vec<NodeId> {
        mem::take(&mut self.superseded_nodes)
    }

    pub fn tick(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let floor = replica.consensus.state.get_unmet_floor().filter(|_| {
            replica.consensus.get_leader_node().is_none()
                && context.get_time() >= replica.consensus.last_leader_contact + FLOOR_REVIEW_DELAY
        });
        if let Some(floor) = floor {
            replica.consensus.fetch_log(floor, context);
        }
        let is_unverified = replica.consensus.state.is_unverified();
        match &mut self.round {
            _ if floor.is_none() && !is_unverified => self.round = None,
            Some(round) => (round.sent_requests, round.is_due) = (BTreeMap::new(), true),
            None => {
                self.start_round(replica, (!is_unverified).then(|| get_own_incarnation(replica)))
            }
        }
        if mem::take(&mut self.has_new_objection) {
            for peer in replica.consensus.get_distinct_peer_nodes(context) {
                send_notice(replica, peer, replica.consensus.raft.get_id());
            }
        }
    }

    pub fn start_round(&mut self, replica: &mut LocalReplica, incarnation: Option<Incarnation>) {
        let known_incarnations = replica.consensus.incarnations.clone();
        self.round = Some(Round {
            comparison: Comparison::new(replica.rng.random(), incarnation, known_incarnations),
            sequence: incarnation.map_or(0, |_| replica.output.wal.get_last_sequence()),
            sent_requests: BTreeMap::new(),
            is_due: true,
            status: VerificationStatus::default(),
        });
    }

    pub fn poll(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        if self.held_replies.is_empty() && self.round.is_none() {
            return;
        }
        let durable_sequence = replica.output.wal.get_durable_sequence(&context.wal);
        let replies = &mut self.held_replies;
        for (peer, reply) in replies.extract_if(.., |_, held| held.sequence <= durable_sequence) {
            replica.output.send(peer, reply.message);
        }
        if !replica.consensus.state.is_verifying() {
            self.round = None;
        }
        let is_due = |round: &mut Round| round.is_due && round.sequence <= durable_sequence;
        if let Some(round) = self.round.take_if(is_due) {
            self.advance_round(replica, round, context);
        }
    }

    fn advance_round(
        &mut self,
        replica: &mut LocalReplica,
        mut round: Round,
        context: &NodeContext,
    ) {
        let input = self.create_comparison_input(replica, context);
        let highest = round.comparison.find_highest_incarnation(&input.own);
        let is_superseded = highest > get_own_incarnation(replica);
        let is_refused = round.comparison.is_registering() || highest == Incarnation::FENCED;
        let is_explained = input.own.is_stale || input.own.are_incarnations_damaged;
        if is_superseded && (is_refused || !is_explained) {
            return self.handle_supersession(replica, highest, context);
        }
        let now = context.get_time();
        let deadline = self.first_state_deadline.get_or_insert(now + FIRST_STATE_DELAY);
        let has_run = context.router.get_highest_term(replica.shard) > GENESIS.term;
        round.status = match round.comparison.get_verdict(&input) {
            Verdict::Pending { awaited_nodes } => {
                VerificationStatus { awaited_nodes, is_blocked: false }
            }
            Verdict::FirstState(_) if !has_run && now < *deadline => VerificationStatus::default(),
            Verdict::FirstState(conclusion) if !has_run => {
                return self.complete_round(
                    replica,
                    &round.comparison,
                    highest,
                    conclusion,
                    context,
                );
            }
            Verdict::Complete(conclusion) => {
                return self.complete_round(
                    replica,
                    &round.comparison,
                    highest,
                    conclusion,
                    context,
                );
            }
            Verdict::FirstState(_) | Verdict::Blocked => {
                VerificationStatus { awaited_nodes: Vec::new(), is_blocked: true }
            }
        };
        for (node, request) in round.comparison.list_requests(&input) {
            if round.sent_requests.insert(node, request.clone()).as_ref() != Some(&request) {
                replica.output.send(node, ShardMessage::VerificationRequest(request));
            }
        }
        self.round = Some(Round { is_due: false, ..round });
    }

    /// `highest` is the highest incarnation of this replica that a peer has reported.
    fn complete_round(
        &mut self,
        replica: &mut LocalReplica,
        comparison: &Comparison,
        highest: Incarnation,
        Conclusion { term, mut floor, incarnations }: Conclusion,
        context: &NodeContext,
    ) {
        if !comparison.is_registering() {
            let counter = highest.max(get_own_incarnation(replica)).counter + 1;
            let incarnation = Incarnation { counter, nonce: replica.rng.random() };
            replica.consensus.incarnations.raise(replica.consensus.raft.get_id(), incarnation);
            replica.consensus.are_incarnations_damaged = false;
            replica.write_state();
            return self.start_round(replica, Some(incarnation));
        }
        self.raise_incarnations(replica, &incarnations, context);
        self.lost_nodes.clear();
        self.possible_voter_nodes.clear();
        if let Some(former_floor) = replica.consensus.state.get_unmet_floor() {
            if floor < former_floor {
                replica.consensus.state.mark_verified(floor);
                replica.write_state();
            }
            return;
        }
        if is_injected(InjectedBug::VoteFloorIgnored) {
            floor = LogPosition::default();
        }
        if !is_injected(InjectedBug::VoteNotSpent) {
            replica.consensus.raft.enter_term_without_vote(term);
        }
        tracing::debug!(shard = replica.shard, term, ?floor, "the replica is verified");
        replica.consensus.state.mark_verified(floor);
        replica.update_leadership(context);
        replica.write_state();
        replica.start(context);
    }

    /// Takes an `incarnation` of this replica that another process has registered.
    fn handle_supersession(
        &mut self,
        replica: &mut LocalReplica,
        incarnation: Incarnation,
        context: &NodeContext,
    ) {
        self.objectors.clear();
        if incarnation == Incarnation::FENCED {
            return replica.record_evidence(StateLossEvidence::FencedByVerification, context);
        }
        tracing::warn!(
            shard = replica.shard,
            "a peer knows a later start of this replica: its disk was rolled back, or a copy has run"
        );
        if replica.consensus.state.is_active() {
            // The reported log must include the entries that Raft has accepted.
            replica.process_ready(context);
            replica.consensus.raft.step_down();
            replica.consensus.raft.discard_messages(|_| true);
        }
        replica.consensus.state.mark_stale(context.get_time());
        replica.record_inactivity(context);
        self.start_round(replica, None);
    }

    fn create_comparison_input(
        &self,
        replica: &LocalReplica,
        context: &NodeContext,
    ) -> ComparisonInput {
        let nodes = (0..).zip(&context.map.nodes);
        let removed = nodes.filter(|(_, info)| info.state == NodeState::Removed);
        let declared = self.lost_nodes.iter().copied();
        ComparisonInput {
            own: create_report(replica),
            placement: get_placement(replica.shard, context),
            cluster_version: context.map.cluster_version,
            lost_nodes: removed.map(|(node, _)| node).chain(declared).collect(),
            possible_voter_nodes: self.possible_voter_nodes.clone(),
        }
    }

    /// See [`ShardMessage::CompleteVerificationReply`] for `is_complete`.
    pub fn receive_reply(&mut self, peer: NodeId, reply: VerificationReply, is_complete: bool) {
        if let Some(round) = &mut self.round
            && round.comparison.record_reply(peer, reply, is_complete)
        {
            round.is_due = true;
            self.lost_nodes.remove(&peer);
        }
    }

    /// Takes a `peer` that has a replica of the shard.
    pub fn record_possible_voter(&mut self, replica: &LocalReplica, peer: NodeId) {
        if replica.consensus.raft.get_membership().voters.is_empty() {
            self.possible_voter_nodes.insert(peer);
        }
    }

    /// Lets the running verification take `nodes` as having answered without state.
    pub fn declare_lost_nodes(&mut self, replica: &LocalReplica, nodes: Vec<NodeId>) {
        if let Some(round) = &mut self.round {
            tracing::warn!(shard = replica.shard, ?nodes, "verifying without the lost nodes");
            round.is_due = true;
            self.lost_nodes.extend(nodes);
        }
    }

    /// The caller must have compared the recovery epoch of `request` with that of the replica.
    pub fn answer_request(
        &mut self,
        replica: &mut LocalReplica,
        peer: NodeId,
        request: VerificationRequest,
        context: &NodeContext,
    ) {
        let is_same_epoch = request.recovery_epoch == replica.consensus.get_recovery_epoch();
        // A repeated request must not postpone the reply, or a slow disk would never send one.
        let held_reply = self.held_replies.get(&peer);
        if held_reply.is_some_and(|reply| reply.nonce == request.nonce)
            || replica.consensus.state.is_diverged() && is_same_epoch
        {
            return;
        }
        if replica.consensus.state.is_active() {
            replica.process_ready(context);
        }
        let has_state = replica.get_held_epoch().is_some();
        if let Some(incarnation) = request.incarnation
            && has_state
            && is_same_epoch
        {
            let mut incarnations = IncarnationTable::default();
            incarnations.raise(request.replica, incarnation);
            self.raise_incarnations(replica, &incarnations, context);
        }
        let report = has_state.then(|| create_report(replica));
        let reply = request.create_reply(get_placement(replica.shard, context), report);
        let is_complete = context.map.cluster_version >= PLACEMENT_POLICY_VERSION
            && replica.consensus.state.is_complete()
            && !replica.consensus.raft.has_gap();
        let message = match is_complete {
            true => ShardMessage::CompleteVerificationReply(Box::new(reply)),
            false => ShardMessage::VerificationReply(Box::new(reply)),
        };
        let (sequence, nonce) = (replica.output.wal.get_last_sequence(), request.nonce);
        self.held_replies.insert(peer, HeldReply { sequence, nonce, message });
    }

    /// Adopts the higher ones of `incarnations`, and forgets what their predecessors have sent.
    fn raise_incarnations(
        &mut self,
        replica: &mut LocalReplica,
        incarnations: &IncarnationTable,
        context: &NodeContext,
    ) {
        let mut is_changed = false;
        for (id, incarnation) in incarnations.get_entries() {
            if id != replica.consensus.raft.get_id()
                && replica.consensus.incarnations.raise(id, incarnation)
            {
                is_changed = true;
                self.superseded_nodes.push(get_node(id));
                replica.consensus.forget_process(id, replica.get_id_index_state(), context);
            }
        }
        if is_changed {
            let raft = &replica.consensus.raft;
            let is_member = |id| id == raft.get_id() || raft.get_membership().contains(id);
            replica.consensus.incarnations.forget_oldest_non_members(is_member);
            replica.update_leadership(context);
            replica.write_state();
        }
    }

    /// An empty replica follows a leader of any epoch. A recovery keeps the id of its replica and resets
    /// its incarnation, so one from another epoch would fence that leader for good.
    pub fn forget_incarnations_of_other_epoch(&mut self, replica: &mut LocalReplica, term: u64) {
        let epoch = get_recovery_epoch(term);
        if replica.is_empty() && mem::replace(&mut self.followed_epoch, epoch) != epoch {
            replica.consensus.incarnations = IncarnationTable::default();
        }
    }

    /// Takes the `incarnations` of a message from `sender`. Returns whether they name the latest
    /// process of both the sender and this replica.
    pub fn admit_incarnations(
        &mut self,
        replica: &mut LocalReplica,
        sender: ReplicaId,
        incarnations: &IncarnationTable,
        context: &NodeContext,
    ) -> bool {
        if is_injected(InjectedBug::EarlierIncarnationAdmitted) {
            return true;
        }
        let (id, own) = (replica.consensus.raft.get_id(), get_own_incarnation(replica));
        if incarnations.get(id) > own {
            if self.record_objection(replica, sender, incarnations.get(sender), context) {
                self.handle_supersession(replica, incarnations.get(id), context);
            }
            return false;
        }
        self.raise_incarnations(replica, incarnations, context);
        let is_current = incarnations.get(id) == own
            && incarnations.get(sender) == replica.consensus.incarnations.get(sender);
        if !is_current {
            send_notice(replica, get_node(sender), sender);
        }
        is_current
    }

    /// Returns whether another process of this replica has run. The word of an unknown process does not
    /// prove that, since it may come from a drill on images of all disks.
    fn record_objection(
        &mut self,
        replica: &LocalReplica,
        sender: ReplicaId,
        incarnation: Incarnation,
        context: &NodeContext,
    ) -> bool {
        if incarnation <= replica.consensus.incarnations.get(sender) {
            return true;
        }
        self.objectors.insert(get_node(sender));
        self.has_new_objection = true;
        // Either may be outdated.
        let voters = replica.consensus.raft.get_membership().voters.iter().copied();
        let voter_nodes = Vec::from_iter(voters.map(get_node));
        let has_objected = |node| self.objectors.contains(&node);
        [&voter_nodes, context.map.get_replica_nodes(replica.shard)]
            .iter()
            .any(|nodes| !nodes.is_empty() && has_quorum(nodes, context.node, has_objected))
    }

    pub fn receive_notice(
        &mut self,
        replica: &mut LocalReplica,
        notice: IncarnationNotice,
        context: &NodeContext,
    ) {
        // The log of an empty replica names no epoch.
        if replica.consensus.state.is_active()
            && !replica.is_empty()
            && notice.recovery_epoch == replica.consensus.get_recovery_epoch()
        {
            self.admit_incarnations(replica, notice.from, &notice.incarnations, context);
        }
    }
}

fn get_own_incarnation(replica: &LocalReplica) -> Incarnation {
    replica.consensus.incarnations.get(replica.consensus.raft.get_id())
}

fn create_report(replica: &LocalReplica) -> ReplicaReport {
    let raft = &replica.consensus.raft;
    ReplicaReport {
        replica: raft.get_id(),
        recovery_epoch: replica.consensus.get_recovery_epoch(),
        term: raft.get_term(),
        last_entry: raft.get_last_position(),
        promised_entry: raft.get_promised_position(),
        detached_runs: replica.consensus.list_detached_runs(),
        applied_index: raft.get_applied_index(),
        membership: raft.get_membership().clone(),
        later_memberships: raft.list_later_memberships(),
        incarnations: replica.consensus.incarnations.clone(),
        are_incarnations_damaged: replica.consensus.are_incarnations_damaged,
        is_stale: replica.consensus.state.get_validity() == ReplicaValidity::Suspect,
    }
}

/// The notice includes the incarnation of `id`, even if that is no member.
fn send_notice(replica: &mut LocalReplica, peer: NodeId, id: ReplicaId) {
    let notice = IncarnationNotice {
        from: replica.consensus.raft.get_id(),
        recovery_epoch: replica.consensus.get_recovery_epoch(),
        incarnations: replica.consensus.select_incarnations(id),
    };
    replica.output.send(peer, ShardMessage::IncarnationNotice(notice));
}
