//! The leader's work: taking requests, proposing one ledger entry at a time, and answering.
//!
//! Every answer waits for an entry that was built after its request arrived. That entry's commit
//! proves that the replica still led, which makes reads and refusals linearizable.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{Leader, Output, PairMessage, RequestId};
use bursa_protocol::wire::encode_value;
use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, LedgerOperation, Operation, RequestError, Response, ShardId,
    Time,
};
use bursa_storage::StorageError;

use super::Replica;
use super::reads::Read;
use crate::controller::Controller;
use crate::host::Host;
use crate::message::{LeaderHint, Report, RoutedMessage};
use crate::raft_types::{CLUSTER_MAP_CONTEXT, ReplicaId, get_node};
use crate::state_machine::HistoryIdIndex;

const WAITING_READS_MAX: usize = 16_384;

/// What a new leader holds until its first entry is applied.
const EARLY_OPERATIONS_MAX: usize = 1024;
const EARLY_MESSAGES_MAX: usize = 4096;

/// Lives for one term of leadership.
pub struct Leadership {
    term: u64,
    pub since: Duration,
    /// Created once the entries of earlier terms are applied.
    leader: Option<Leader>,
    early_operations: Vec<(RequestId, LedgerOperation)>,
    early_messages: Vec<(ShardId, PairMessage)>,
    /// Requests that `leader` has not finished, with their times of arrival.
    open_requests: BTreeMap<RequestId, Duration>,
    waiting_reads: Vec<(RequestId, Read)>,
    in_flight: Option<EntryInFlight>,
    /// The index of a proposed cluster map, and who asked for it.
    map_proposal: Option<(u64, Option<RequestId>)>,
    pub controller: Option<Controller>,
    pub last_heard: BTreeMap<ReplicaId, Duration>,
    /// When each replica last asked to be admitted.
    pub join_requests: BTreeMap<ReplicaId, Duration>,
    pub next_handover: Duration,
}

struct EntryInFlight {
    index: u64,
    reads: Vec<(RequestId, Read)>,
}

impl Replica {
    /// Follows Raft's role. Must run after anything that can change it.
    pub(super) fn update_leadership(&mut self, host: &mut Host) {
        self.observe_election(host);
        let term = (self.is_raft_leader() && self.standing.is_active()).then(|| self.get_term());
        if let Some(ended) = self.leadership.take_if(|leadership| Some(leadership.term) != term) {
            self.end_leadership(ended, host);
        }
        if let Some(term) = term
            && self.leadership.is_none()
        {
            self.begin_leadership(term, host);
        }
    }

    /// Whether a new leader has applied the earlier terms, but does not serve requests yet.
    pub(super) fn is_preparing_to_lead(&self) -> bool {
        self.is_leading() && self.get_leader().is_none() && self.raft.raft.apply_to_current_term()
    }

    /// Loads a part of the id index, and starts serving once all of it is loaded.
    pub(super) fn prepare_to_lead(&mut self, host: &mut Host) {
        let (Some(leadership), Some(machine)) = (&mut self.leadership, &mut self.machine) else {
            return;
        };
        match machine.history.prepare_id_index() {
            Ok(true) => {}
            Ok(false) => return,
            Err(error) => return self.resign(&error, host),
        }
        leadership.leader =
            Some(Leader::new(&machine.ledger, host.options.leader, leadership.term, host.now));
        let operations = mem::take(&mut leadership.early_operations);
        let messages = mem::take(&mut leadership.early_messages);
        self.update_disk_state(host);
        for (id, operation) in operations {
            self.submit(id, Operation::Ledger(operation), host);
        }
        for (source, message) in messages {
            self.receive_pair_message(source, message, host);
        }
    }

    fn begin_leadership(&mut self, term: u64, host: &mut Host) {
        tracing::debug!(shard = self.shard, term, "became leader");
        host.counters.elections_won += 1;
        self.leadership = Some(Leadership {
            term,
            since: host.get_time(),
            leader: None,
            early_operations: Vec::new(),
            early_messages: Vec::new(),
            open_requests: BTreeMap::new(),
            waiting_reads: Vec::new(),
            in_flight: None,
            map_proposal: None,
            controller: (self.shard == CLUSTER_MAP_SHARD).then(|| Controller::new(&host.map)),
            last_heard: BTreeMap::new(),
            join_requests: BTreeMap::new(),
            next_handover: Duration::ZERO,
        });

        let hint = LeaderHint { node: host.node, term };
        host.learn_leader(self.shard, hint);
        // Every node starts out expecting the preferred leader, so a new cluster stays quiet.
        let is_expected = self.get_log().get_last().index <= 1
            && host.map.get_replica_nodes(self.shard)[0] == host.node;
        if !is_expected {
            for (node, _) in host.map.clone().get_members() {
                host.send_routed(node, RoutedMessage::Leader { shard: self.shard, hint });
            }
        }
    }

    fn end_leadership(&mut self, ended: Leadership, host: &mut Host) {
        let reads =
            ended.in_flight.into_iter().flat_map(|entry| entry.reads).chain(ended.waiting_reads);
        let requests = (ended.open_requests.into_keys())
            .chain(ended.early_operations.into_iter().map(|(id, _)| id))
            .chain(reads.map(|(id, _)| id))
            .chain(ended.map_proposal.and_then(|(_, id)| id));
        for id in requests {
            host.fail_request(id, self.get_not_leader_error(host));
        }
        if let Some(machine) = &mut self.machine {
            machine.history.release_id_index();
        }
        self.drop_export();
    }

    fn get_not_leader_error(&self, host: &Host) -> RequestError {
        // During an election, the replica that got this one's vote is the best guess.
        let raft = &self.raft.raft;
        let candidate = (raft.vote != 0 && raft.vote != raft.id && raft.election_elapsed < 2)
            .then(|| get_node(raft.vote));
        // A replica that has yet to join hears from no leader, so it relies on the router.
        let hint = Some(host.router.get_leader(self.shard).node)
            .filter(|&node| node != host.node && !self.is_active_voter());
        RequestError::NotLeader { leader: self.get_leader_node().or(candidate).or(hint) }
    }

    fn is_active_voter(&self) -> bool {
        self.standing.is_active() && self.membership.is_voter(self.get_id())
    }

    /// Tells the placed nodes that do not follow yet whom to ask for admission, since the
    /// placement may no longer name the leader.
    pub(super) fn invite_placed_nodes(&self, host: &mut Host) {
        let Some(leadership) = &self.leadership else { return };
        let hint = LeaderHint { node: host.node, term: leadership.term };
        for &node in host.map.clone().get_replica_nodes(self.shard) {
            if node != host.node && !leadership.last_heard.keys().any(|&id| get_node(id) == node) {
                host.send_via(node, node, RoutedMessage::Leader { shard: self.shard, hint });
            }
        }
    }

    pub fn is_leading(&self) -> bool {
        self.leadership.is_some()
    }

    /// Whether this replica leads and another could.
    pub fn can_hand_over(&self) -> bool {
        self.is_leading() && self.membership.voters.len() > 1
    }

    pub fn submit(&mut self, id: RequestId, operation: Operation, host: &mut Host) {
        let Some(leadership) = &mut self.leadership else {
            return host.fail_request(id, self.get_not_leader_error(host));
        };
        let read = match operation {
            Operation::Ledger(operation) => {
                if let Some(leader) = &mut leadership.leader {
                    let mut output = Output::default();
                    leadership.open_requests.insert(id, host.get_time());
                    leader.submit(id, operation, host.now, &mut output);
                    leadership.emit(self.shard, output, host);
                } else if leadership.early_operations.len() < EARLY_OPERATIONS_MAX {
                    leadership.early_operations.push((id, operation));
                } else {
                    host.fail_request(id, RequestError::Overloaded);
                }
                return;
            }
            Operation::GetClusterMap | Operation::UpdateClusterMap(_)
                if self.shard != CLUSTER_MAP_SHARD =>
            {
                let message =
                    format!("the cluster map is on shard {CLUSTER_MAP_SHARD}, not {}", self.shard);
                return host.fail_request(id, RequestError::Invalid(message));
            }
            Operation::UpdateClusterMap(map) => Read::MapUpdate(map),
            Operation::GetClusterMap => Read::ClusterMap,
            Operation::GetShardStatus => Read::ShardStatus,
            Operation::History(query) => Read::History(query),
        };
        if leadership.waiting_reads.len() < WAITING_READS_MAX {
            leadership.waiting_reads.push((id, read));
        } else {
            host.fail_request(id, RequestError::Overloaded);
        }
    }

    pub fn receive_pair_message(&mut self, source: ShardId, message: PairMessage, host: &mut Host) {
        let (Some(leadership), Some(machine)) = (&mut self.leadership, &self.machine) else {
            return;
        };
        if let Some(leader) = &mut leadership.leader {
            let mut output = Output::default();
            leader.receive(&machine.ledger, source, message, host.now, &mut output);
            leadership.emit(self.shard, output, host);
        } else if leadership.early_messages.len() < EARLY_MESSAGES_MAX {
            leadership.early_messages.push((source, message));
        }
    }

    pub(super) fn get_leader(&self) -> Option<&Leader> {
        self.leadership.as_ref()?.leader.as_ref()
    }

    fn get_leader_mut(&mut self) -> Option<&mut Leader> {
        self.leadership.as_mut()?.leader.as_mut()
    }

    pub fn handle_peer_leader_change(&mut self, peer: ShardId) {
        self.next_standby_delivery = Duration::ZERO;
        if peer != self.shard
            && let Some(leader) = self.get_leader_mut()
        {
            leader.handle_peer_leader_change(peer);
        }
    }

    /// Refuses new transfers unless this replica and a majority have disk space.
    pub(super) fn update_disk_state(&mut self, host: &Host) {
        let has_space = |&&voter: &&ReplicaId| {
            let peer = host.peers.get(get_node(voter));
            voter == self.get_id() || peer.is_reachable(host.get_time()) && !peer.disk_full
        };
        let voters = &self.membership.voters;
        let is_any_full = voters.iter().any(|&voter| host.peers.get(get_node(voter)).disk_full);
        let is_full = host.is_disk_full()
            || is_any_full && voters.iter().filter(has_space).count() <= voters.len() / 2;
        if let Some(leader) = self.get_leader_mut() {
            leader.set_disk_full(is_full);
        }
    }

    /// Returns when the leader builds its next entry, which may be in the past. Only a full entry
    /// does not wait for `next_round`.
    pub fn get_next_entry_time(&self, next_round: Duration, host: &Host) -> Option<Duration> {
        let leadership = self.leadership.as_ref()?;
        let leader = leadership.leader.as_ref()?;
        if leadership.in_flight.is_some() || self.raft.raft.lead_transferee.is_some() {
            None
        } else if leader.has_full_entry() {
            Some(Duration::ZERO)
        } else if !leadership.waiting_reads.is_empty() || leader.has_work(host.now) {
            Some(next_round)
        } else {
            Some(leader.get_next_seal().max(next_round))
        }
    }

    /// Returns the size of the last entry, which predicts that of the next.
    pub fn get_last_entry_bytes(&self) -> usize {
        let last = self.get_log().get(self.get_log().get_last().index);
        last.map_or(0, |stored| stored.entry.data.len())
    }

    /// Builds the entry that is due. May run on any thread. [`Self::propose_entry`] must follow.
    pub fn build_entry(&mut self, now: Time) -> Result<Vec<u8>, StorageError> {
        let leader = self.leadership.as_mut().and_then(|leadership| leadership.leader.as_mut());
        let (leader, machine) =
            leader.zip(self.machine.as_mut()).expect("only a leader has an entry due");
        let mut ids = HistoryIdIndex { history: &mut machine.history, error: None };
        let result = leader.build_entry(&machine.ledger, &mut ids, now);
        result.map_err(|_| ids.error.expect("only the id index fails"))
    }

    /// Returns the size of the proposed entry.
    pub fn propose_entry(
        &mut self,
        entry: Result<Vec<u8>, StorageError>,
        host: &mut Host,
    ) -> usize {
        let data = match entry {
            Ok(data) => data,
            Err(error) => {
                self.resign(&error, host);
                return 0;
            }
        };
        let leadership = self.leadership.as_mut().expect("a leader built the entry");
        let size_bytes = data.len();
        self.raft
            .propose(Vec::new(), data)
            .expect("a leader that is not handing over accepts proposals");
        let index = self.raft.raft.raft_log.last_index();
        leadership.in_flight =
            Some(EntryInFlight { index, reads: mem::take(&mut leadership.waiting_reads) });
        host.counters.entries_proposed += 1;
        self.process_ready(host);
        size_bytes
    }

    /// Without its history a leader cannot detect duplicates.
    fn resign(&mut self, error: &StorageError, host: &mut Host) {
        self.record_read_error(error, host);
        self.raft.raft.become_follower(self.get_term(), raft::INVALID_ID);
        self.update_leadership(host);
    }

    /// Releases what waited for the entry that was just applied.
    pub(super) fn complete_entry(&mut self, host: &mut Host) {
        let (Some(leadership), Some(machine)) = (&mut self.leadership, &self.machine) else {
            return;
        };
        let applied_index = self.applied_index;
        if let Some((_, Some(id))) =
            leadership.map_proposal.take_if(|(index, _)| *index == applied_index)
        {
            host.respond(id, Response::ClusterMap(host.map.clone()));
        }
        if let Some(entry) = leadership.in_flight.take_if(|entry| entry.index == applied_index)
            && let Some(leader) = &mut leadership.leader
        {
            let mut output = Output::default();
            leader.complete_entry(&machine.ledger, host.now, &mut output);
            leadership.emit(self.shard, output, host);
            for (id, read) in entry.reads {
                self.answer_read(id, read, host);
            }
        }
    }

    /// Proposes `map` as the successor of the current one, for `request` or for the controller.
    pub(super) fn propose_map(
        &mut self,
        map: &Arc<ClusterMap>,
        request: Option<RequestId>,
        host: &Host,
    ) -> Result<(), RequestError> {
        let error = self.get_not_leader_error(host);
        let leadership = self
            .leadership
            .as_mut()
            .filter(|leadership| leadership.leader.is_some())
            .ok_or(error.clone())?;
        if leadership.map_proposal.is_some() || map.version != host.map.version + 1 {
            return Err(RequestError::VersionConflict);
        }
        map.validate_change(&host.map).map_err(RequestError::Invalid)?;
        let mut data = Vec::new();
        encode_value(map, &mut data);
        self.raft.propose(CLUSTER_MAP_CONTEXT.to_vec(), data).map_err(|_| error)?;
        leadership.map_proposal = Some((self.raft.raft.raft_log.last_index(), request));
        Ok(())
    }

    /// Returns whether this replica is the controller.
    pub fn record_report(&mut self, report: &Report, now: Duration) -> bool {
        let controller =
            self.leadership.as_mut().and_then(|leadership| leadership.controller.as_mut());
        controller.map(|controller| controller.record_report(report, now)).is_some()
    }

    pub fn run_controller(&mut self, host: &Host) {
        let controller =
            self.leadership.as_mut().and_then(|leadership| leadership.controller.as_mut());
        if let Some(map) = controller.and_then(|controller| controller.plan_map(host))
            && let Err(error) = self.propose_map(&Arc::new(map), None, host)
        {
            tracing::debug!(%error, "a placement change was not proposed");
        }
    }
}

impl Leadership {
    fn emit(&mut self, shard: ShardId, output: Output, host: &mut Host) {
        for (id, response) in output.responses {
            let arrival = match response.is_last() {
                true => self.open_requests.remove(&id),
                false => self.open_requests.get(&id).copied(),
            };
            if let (Response::Transfers(updates), Some(arrival)) = (&response, arrival) {
                host.record_transfer_updates(updates, arrival);
            }
            host.respond(id, response);
        }
        for (destination, message) in output.messages {
            host.send_pair_message(shard, self.term, destination, message);
        }
    }
}
