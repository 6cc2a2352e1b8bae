//! The leader's work: taking requests, proposing one ledger entry at a time, and answering.
//!
//! Every answer waits for an entry that was built after its request arrived. That entry's commit
//! proves that the replica still led, which makes reads and refusals linearizable.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{Leader, Ledger, Output, PairMessage, RequestId};
use bursa_protocol::wire::encode_value;
use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, LedgerOperation, Operation, RequestError, Response, ShardId,
};

use super::ShardExecutor;
use super::reads::Read;
use super::standby::CommitNotice;
use super::tokens::TokenState;
use crate::context::NodeContext;
use crate::controller::Controller;
use crate::id_prefetch::IdPrefetch;
use crate::message::{LeaderHint, Report};
use crate::output::{Action, ReplicaOutput, TransferSample};
use crate::raft_types::{EntryKind, ReplicaId, get_node};
use crate::state_machine::RecentIds;

const WAITING_READS_MAX: usize = 16_384;

/// What a new leader holds until its first entry is applied.
const EARLY_OPERATIONS_MAX: usize = 1024;
const EARLY_MESSAGES_MAX: usize = 4096;

/// Lives for one term of leadership.
pub struct Leadership {
    term: u64,
    pub since: Duration,
    state: LeaderState,
    /// Ledger requests that are not finished, with their times of arrival.
    pub open_requests: BTreeMap<RequestId, Duration>,
    pub tokens: TokenState,
    pub id_prefetch: IdPrefetch,
    waiting_reads: Vec<(RequestId, Read)>,
    /// The index of a proposed cluster map, and who asked for it.
    map_proposal: Option<(u64, Option<RequestId>)>,
    controller: Option<Controller>,
    pub last_heard: BTreeMap<ReplicaId, Duration>,
    /// When each replica last asked to be admitted.
    pub join_requests: BTreeMap<ReplicaId, Duration>,
    pub next_handover: Duration,
}

enum LeaderState {
    /// Holds its input until the entries of earlier terms are applied.
    Preparing {
        operations: Vec<(RequestId, LedgerOperation)>,
        messages: Vec<(ShardId, PairMessage)>,
    },
    Serving {
        leader: Box<Leader>,
        in_flight: Option<EntryInFlight>,
    },
}

struct EntryInFlight {
    index: u64,
    reads: Vec<(RequestId, Read)>,
}

impl ShardExecutor {
    /// Follows Raft's role. Must run after anything that can change it.
    pub(super) fn update_leadership(&mut self, context: &NodeContext) {
        self.observe_election(context);
        let term = (self.raft.is_leader() && self.state.is_active()).then(|| self.raft.get_term());
        if let Some(ended) = self.leadership.take_if(|leadership| Some(leadership.term) != term) {
            self.end_leadership(ended, context);
        }
        if let Some(term) = term
            && self.leadership.is_none()
        {
            self.begin_leadership(term, context);
        }
    }

    /// Whether a new leader has applied the earlier terms, but does not serve requests yet.
    pub(super) fn is_preparing_to_lead(&self) -> bool {
        self.is_leading() && self.get_leader().is_none() && self.raft.has_applied_current_term()
    }

    pub(super) fn prepare_to_lead(&mut self, context: &NodeContext) {
        let (Some(leadership), Some(machine)) = (&mut self.leadership, &mut self.machine) else {
            return;
        };
        let options = context.options.leader;
        let leader = Box::new(Leader::new(&machine.ledger, options, leadership.term, context.now));
        let serving = LeaderState::Serving { leader, in_flight: None };
        let LeaderState::Preparing { operations, messages } =
            mem::replace(&mut leadership.state, serving)
        else {
            unreachable!("a term is prepared once");
        };
        self.update_disk_state(context);
        self.update_reopening(context);
        for (id, operation) in operations {
            self.submit(id, Operation::Ledger(operation), context);
        }
        for (source, message) in messages {
            self.receive_pair_message(source, message, context);
        }
    }

    fn begin_leadership(&mut self, term: u64, context: &NodeContext) {
        tracing::debug!(shard = self.shard, term, "became leader");
        self.output.count(|counters| counters.elections_won += 1);
        self.leadership = Some(Leadership {
            term,
            since: context.get_time(),
            state: LeaderState::Preparing { operations: Vec::new(), messages: Vec::new() },
            open_requests: BTreeMap::new(),
            tokens: TokenState::default(),
            id_prefetch: IdPrefetch::default(),
            waiting_reads: Vec::new(),
            map_proposal: None,
            controller: (self.shard == CLUSTER_MAP_SHARD).then(|| Controller::new(&context.map)),
            last_heard: BTreeMap::new(),
            join_requests: BTreeMap::new(),
            next_handover: Duration::ZERO,
        });

        let hint = LeaderHint { node: context.node, term };
        self.output.push(Action::LearnLeader(hint));
        // Every node starts out expecting the preferred leader, so a new cluster stays quiet.
        let is_expected = self.raft.get_log().get_last().index <= 1
            && context.map.get_replica_nodes(self.shard)[0] == context.node;
        if !is_expected {
            self.output.push(Action::AnnounceLeader(hint));
        }
    }

    fn end_leadership(&mut self, ended: Leadership, context: &NodeContext) {
        let held_requests: Vec<_> = match ended.state {
            LeaderState::Preparing { operations, .. } => {
                operations.into_iter().map(|(id, _)| id).collect()
            }
            LeaderState::Serving { in_flight, .. } => {
                in_flight.into_iter().flat_map(|entry| entry.reads).map(|(id, _)| id).collect()
            }
        };
        let requests = (ended.open_requests.into_keys())
            .chain(held_requests)
            .chain(ended.tokens.into_held_requests())
            .chain(ended.waiting_reads.into_iter().map(|(id, _)| id))
            .chain(ended.map_proposal.and_then(|(_, id)| id));
        for id in requests {
            self.output.fail_request(id, self.get_not_leader_error(context));
        }
        if let Some(machine) = &mut self.machine {
            machine.history.release_id_tables();
        }
        self.drop_snapshot_sender();
    }

    fn get_not_leader_error(&self, context: &NodeContext) -> RequestError {
        // During an election, the replica that got this one's vote is the best guess.
        let candidate = self.raft.get_recent_vote().filter(|&id| id != self.raft.get_id());
        // A replica that has yet to join hears from no leader, so it relies on the router.
        let is_active_voter = self.state.is_active() && self.raft.is_voter();
        let hint = Some(context.router.get_leader(self.shard).node)
            .filter(|&node| node != context.node && !is_active_voter);
        let leader = self.get_leader_node().or(candidate.map(get_node)).or(hint);
        RequestError::NotLeader { leader }
    }

    /// Tells the placed nodes that do not follow yet whom to ask for admission, since the
    /// placement may no longer name the leader.
    pub(super) fn invite_placed_nodes(&mut self, context: &NodeContext) {
        let Some(leadership) = &self.leadership else { return };
        let hint = LeaderHint { node: context.node, term: leadership.term };
        for &node in context.map.get_replica_nodes(self.shard) {
            let is_following = leadership.last_heard.keys().any(|&id| get_node(id) == node);
            if node != context.node && !is_following {
                self.output.push(Action::Invite { node, hint });
            }
        }
    }

    pub fn is_leading(&self) -> bool {
        self.leadership.is_some()
    }

    /// Whether this replica leads and another could.
    pub fn can_hand_over(&self) -> bool {
        self.is_leading() && self.raft.get_membership().voters.len() > 1
    }

    pub(super) fn submit(&mut self, id: RequestId, operation: Operation, context: &NodeContext) {
        let Some(leadership) = &mut self.leadership else {
            return self.output.fail_request(id, self.get_not_leader_error(context));
        };
        let read = match operation {
            Operation::Ledger(operation) => {
                return match &mut leadership.state {
                    LeaderState::Serving { .. } => {
                        leadership.open_requests.insert(id, context.get_time());
                        self.submit_to_leader(id, operation, context);
                    }
                    LeaderState::Preparing { operations, .. }
                        if operations.len() < EARLY_OPERATIONS_MAX =>
                    {
                        operations.push((id, operation));
                    }
                    LeaderState::Preparing { .. } => {
                        self.output.fail_request(id, RequestError::Overloaded)
                    }
                };
            }
            Operation::GetClusterMap | Operation::UpdateClusterMap(_)
                if self.shard != CLUSTER_MAP_SHARD =>
            {
                let message =
                    format!("the cluster map is on shard {CLUSTER_MAP_SHARD}, not {}", self.shard);
                return self.output.fail_request(id, RequestError::Invalid(message));
            }
            Operation::CommitTokens { map_version } => {
                let result =
                    leadership.tokens.add_confirmation(id, map_version, context.get_time());
                return result.unwrap_or_else(|error| self.output.fail_request(id, error));
            }
            Operation::UpdateClusterMap(map) => Read::MapUpdate(map),
            Operation::GetClusterMap => Read::ClusterMap,
            Operation::GetShardStatus => Read::ShardStatus,
            Operation::History(query) => Read::History(query),
        };
        if leadership.waiting_reads.len() < WAITING_READS_MAX {
            leadership.waiting_reads.push((id, read));
        } else {
            self.output.fail_request(id, RequestError::Overloaded);
        }
    }

    pub(super) fn receive_pair_message(
        &mut self,
        source: ShardId,
        message: PairMessage,
        context: &NodeContext,
    ) {
        match self.leadership.as_mut().map(|leadership| &mut leadership.state) {
            Some(LeaderState::Preparing { messages, .. })
                if messages.len() < EARLY_MESSAGES_MAX =>
            {
                messages.push((source, message));
            }
            _ => self.run_leader(context, |leader, ledger, output| {
                leader.receive(ledger, source, message, context.now, output);
            }),
        }
    }

    /// Calls `step` if this replica serves as leader, and acts on its output.
    pub(super) fn run_leader(
        &mut self,
        context: &NodeContext,
        step: impl FnOnce(&mut Leader, &Ledger, &mut Output),
    ) {
        if let (Some(leadership), Some(machine)) = (&mut self.leadership, &self.machine)
            && let LeaderState::Serving { leader, .. } = &mut leadership.state
        {
            let mut output = Output::default();
            step(leader, &machine.ledger, &mut output);
            let stream_reads = mem::take(&mut output.stream_reads);
            leadership.emit(output, context, &mut self.output);
            stream_reads.into_iter().for_each(|read| self.start_stream_read(read));
        }
    }

    pub(super) fn get_leader(&self) -> Option<&Leader> {
        match &self.leadership.as_ref()?.state {
            LeaderState::Serving { leader, .. } => Some(leader),
            LeaderState::Preparing { .. } => None,
        }
    }

    pub(super) fn get_leader_mut(&mut self) -> Option<&mut Leader> {
        match &mut self.leadership.as_mut()?.state {
            LeaderState::Serving { leader, .. } => Some(leader),
            LeaderState::Preparing { .. } => None,
        }
    }

    pub(super) fn handle_peer_leader_change(&mut self, peer: ShardId) {
        self.standby.next_delivery = Duration::ZERO;
        if let (Some(leadership), Some(machine)) = (&mut self.leadership, &self.machine)
            && let LeaderState::Serving { leader, .. } = &mut leadership.state
        {
            let mut output = Output::default();
            leader.handle_peer_leader_change(&machine.ledger, peer, &mut output);
            for (destination, message) in output.messages {
                self.output.push(Action::SendPairMessage {
                    term: leadership.term,
                    destination,
                    message,
                });
            }
        }
    }

    /// Refuses new transfers unless this replica and a majority have disk space.
    pub(super) fn update_disk_state(&mut self, context: &NodeContext) {
        let get_peer = |voter: ReplicaId| context.peers.get(get_node(voter));
        let has_space = |&&voter: &&ReplicaId| {
            let peer = get_peer(voter);
            voter == self.raft.get_id() || peer.is_reachable(context.get_time()) && !peer.disk_full
        };
        let voters = &self.raft.get_membership().voters;
        let is_any_full = voters.iter().any(|&voter| get_peer(voter).disk_full);
        let is_full = context.is_disk_full()
            || is_any_full && voters.iter().filter(has_space).count() <= voters.len() / 2;
        if let Some(leader) = self.get_leader_mut() {
            leader.set_disk_full(is_full);
        }
    }

    /// Returns when the leader builds its next entry, which may be in the past. Only a full entry
    /// does not wait for `next_round`.
    pub fn get_next_entry_time(
        &self,
        next_round: Duration,
        context: &NodeContext,
    ) -> Option<Duration> {
        let leadership = self.leadership.as_ref()?;
        let LeaderState::Serving { leader, in_flight: None } = &leadership.state else {
            return None;
        };
        if self.raft.is_handing_over() {
            None
        } else if leader.has_full_entry() {
            Some(Duration::ZERO)
        } else if !leadership.waiting_reads.is_empty() || leader.has_work(context.now) {
            Some(next_round)
        } else {
            Some(leader.get_next_seal().max(next_round))
        }
    }

    /// Returns the size of the last ledger entry, which predicts that of the next.
    pub fn get_last_entry_bytes(&self) -> usize {
        let log = self.raft.get_log();
        let entries = (0..=log.get_last().index).rev().map_while(|index| log.get(index));
        let mut entries = entries.map(|stored| &stored.entry);
        entries.find(|entry| entry.kind == EntryKind::Ledger).map_or(0, |entry| entry.data.len())
    }

    /// Builds and proposes the entry that is due.
    pub fn propose_entry(&mut self, context: &NodeContext) {
        let (
            Some(Leadership {
                state: LeaderState::Serving { leader, in_flight },
                waiting_reads,
                ..
            }),
            Some(machine),
        ) = (&mut self.leadership, &mut self.machine)
        else {
            unreachable!("only a serving leader has an entry due");
        };
        let data =
            leader.build_entry(&machine.ledger, &mut RecentIds(&mut machine.history), context.now);

        let index = self.raft.propose_ledger_entry(data).expect("the leader is not handing over");
        *in_flight = Some(EntryInFlight { index, reads: mem::take(waiting_reads) });
        self.output.count(|counters| counters.entries_proposed += 1);
        self.process_ready(context);
    }

    /// Releases what waited for the entry that was just applied.
    pub(super) fn complete_entry(&mut self, context: &NodeContext) {
        let (applied_index, map) = (self.raft.get_applied_index(), self.get_map(context).clone());
        let Some(leadership) = &mut self.leadership else { return };
        if let Some((_, Some(id))) =
            leadership.map_proposal.take_if(|(index, _)| *index == applied_index)
        {
            self.output.respond(id, Response::ClusterMap(map));
        }
        if let LeaderState::Serving { in_flight, .. } = &mut leadership.state
            && let Some(entry) = in_flight.take_if(|entry| entry.index == applied_index)
        {
            let mut notice = CommitNotice::Omitted;
            self.run_leader(context, |leader, ledger, output| {
                leader.complete_entry(ledger, context.now, output);
                notice = CommitNotice::for_output(output);
            });
            self.announce_commit(notice);
            for (id, read) in entry.reads {
                self.answer_read(id, read, context);
            }
        }
    }

    /// Returns the newest cluster map, which the node may not have taken from the output yet.
    pub(super) fn get_map<'a>(&'a self, context: &'a NodeContext) -> &'a Arc<ClusterMap> {
        let applied = self.machine.as_ref().and_then(|machine| machine.map.as_ref());
        applied.filter(|map| map.version > context.map.version).unwrap_or(&context.map)
    }

    /// Proposes `map` as the successor of the current one, for `request` or for the controller.
    pub(super) fn propose_map(
        &mut self,
        map: &Arc<ClusterMap>,
        request: Option<RequestId>,
        context: &NodeContext,
    ) -> Result<(), RequestError> {
        let (error, current) = (self.get_not_leader_error(context), self.get_map(context).clone());
        let Some(leadership @ Leadership { state: LeaderState::Serving { .. }, .. }) =
            &mut self.leadership
        else {
            return Err(error);
        };
        if leadership.map_proposal.is_some() || map.version != current.version + 1 {
            return Err(RequestError::VersionConflict);
        }
        map.validate_change(&current).map_err(RequestError::Invalid)?;
        let mut data = Vec::new();
        encode_value(map, &mut data);
        let index = self.raft.propose_cluster_map(data).ok_or(error)?;
        leadership.map_proposal = Some((index, request));
        Ok(())
    }

    fn get_controller_mut(&mut self) -> Option<&mut Controller> {
        self.leadership.as_mut()?.controller.as_mut()
    }

    pub(super) fn record_report(&mut self, report: &Report, context: &NodeContext) {
        if let Some(controller) = self.get_controller_mut() {
            controller.record_report(report, context.get_time());
        }
    }

    pub(super) fn plan_placement(&mut self, context: &NodeContext) {
        if let Some(controller) = self.get_controller_mut()
            && let Some(map) = controller.plan_map(context)
            && let Err(error) = self.propose_map(&Arc::new(map), None, context)
        {
            tracing::debug!(%error, "a placement change was not proposed");
        }
    }
}

impl Leadership {
    fn emit(&mut self, ledger_output: Output, context: &NodeContext, output: &mut ReplicaOutput) {
        for (id, response) in ledger_output.responses {
            let arrival = match response.is_last() {
                true => self.open_requests.remove(&id),
                false => self.open_requests.get(&id).copied(),
            };
            if let (Response::Transfers(updates), Some(arrival)) = (&response, arrival) {
                let sample = TransferSample::new(updates, context.get_time() - arrival);
                output.push(Action::RecordTransfers(sample));
            }
            output.respond(id, response);
        }
        for (destination, message) in ledger_output.messages {
            output.push(Action::SendPairMessage { term: self.term, destination, message });
        }
    }
}
