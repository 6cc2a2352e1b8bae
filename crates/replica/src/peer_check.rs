//! After all its voters have restarted, a shard asks its peers before it serves, because only they
//! can tell that its disks were rolled back. A leader that has done so tells its followers, so an
//! ordinary election costs no wait.
//!
//! The verification covers a minority of old disks. If a majority has been verified since the last
//! check, no timeout ends the wait for the shard's witnesses. See journal/waiting-for-witnesses.md.

use std::mem;
use std::time::Duration;

use bursa_protocol::{CLUSTER_MAP_SHARD, NodeId, Operation, RecoveryPhase, RequestError, ShardId};

use crate::context::NodeContext;
use crate::local_replica::LocalReplica;
use crate::map_update::{has_new_ids, is_allowed_on_old_state};
use crate::message::ShardMessage;
use crate::output::Action;
use crate::raft_types::{IncarnationDigest, ReplicaId, get_node};
use crate::shard_input::ShardInput;

/// A peer that is down delays the shard by this much. Only a witness can stop it.
const PEER_TIMEOUT: Duration = Duration::from_secs(5);

const HELD_REQUESTS_MAX: usize = 16_384;

#[derive(Default)]
pub struct PeerCheck {
    is_complete: bool,
    /// The members' incarnations when a leader last announced a complete check.
    checked_incarnations: Vec<IncarnationDigest>,
    /// The last term in which this replica has led.
    term: u64,
    /// Whether a majority may have had unchecked incarnations ever since that term began.
    needs_witnesses: bool,
    /// `is_complete` before that term.
    was_complete: bool,
    awaited_witnesses: Vec<ShardId>,
    /// An operator has declared them lost, in that term.
    lost_nodes: Vec<NodeId>,
    /// Only a witness or an operator can end the wait, so requests are no longer held.
    is_overdue: bool,
    held_requests: Vec<ShardInput>,
    /// When the leader last received a summary, or had further peers to probe. The timeout starts then.
    last_asking_time: Duration,
}

impl PeerCheck {
    pub fn new(shard: ShardId, context: &NodeContext) -> Self {
        let checked_incarnations =
            context.checked_incarnations.get(&shard).cloned().unwrap_or_default();
        Self { checked_incarnations, ..Self::default() }
    }

    pub fn get_awaited_witnesses(&self, replica: &LocalReplica) -> &[ShardId] {
        if self.is_awaiting_peers(replica) { &self.awaited_witnesses } else { &[] }
    }

    /// Ends the current wait for each witness that lacks a majority without `nodes`.
    pub fn declare_lost_nodes(&mut self, replica: &LocalReplica, nodes: &[NodeId]) {
        let witnesses = self.get_awaited_witnesses(replica);
        if !witnesses.is_empty() {
            tracing::warn!(
                shard = replica.shard,
                ?nodes,
                ?witnesses,
                "not waiting for the witnesses on the lost nodes"
            );
            self.lost_nodes = nodes.to_vec();
        }
    }

    /// Returns `input`, unless it is a request whose answer could come from a rolled-back state.
    pub fn hold_until_peers_answer(
        &mut self,
        replica: &mut LocalReplica,
        input: ShardInput,
        context: &NodeContext,
    ) -> Option<ShardInput> {
        let (ShardInput::Request { id, .. } | ShardInput::CallerRequest { id, .. }) = &input else {
            return Some(input);
        };
        if !self.is_awaiting_peers(replica) || !needs_current_state(&input, replica, context) {
            return Some(input);
        }
        // No answer of a peer could make a revoked token valid.
        if let ShardInput::CallerRequest { caller, .. } = &input
            && replica.get_leader().is_some()
            && replica
                .machine
                .as_ref()
                .is_some_and(|it| context.authenticate_caller(it, caller).is_err())
        {
            return Some(input);
        }
        match self.held_requests.len() {
            _ if self.is_overdue => {
                replica.output.fail_request(*id, RequestError::NotLeader { leader: None })
            }
            HELD_REQUESTS_MAX => replica.output.fail_request(*id, RequestError::Overloaded),
            _ => self.held_requests.push(input),
        }
        None
    }

    pub fn is_awaiting_peers(&self, replica: &LocalReplica) -> bool {
        replica.is_leading() && !self.is_complete
    }

    pub fn poll(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let term = replica.consensus.raft.get_term();
        if replica.is_leading() && mem::replace(&mut self.term, term) != term {
            (self.awaited_witnesses, self.lost_nodes, self.is_overdue) = Default::default();
            self.needs_witnesses = self.may_have_unchecked_majority(replica);
            self.was_complete = self.is_complete;
            self.is_complete &= !self.needs_witnesses;
        }
        if !self.is_awaiting_peers(replica) {
            return;
        }
        if self.needs_witnesses && !self.may_have_unchecked_majority(replica) {
            (self.needs_witnesses, self.awaited_witnesses) = Default::default();
            if self.was_complete {
                self.is_complete = true;
                return;
            }
        }
        if replica.get_leader().is_some_and(|leader| !leader.has_probed_all_peers()) {
            self.restart_timeout(context);
        }
        if self.check_peers(replica, context) {
            self.is_complete = true;
            self.announce_completion(replica);
        }
    }

    pub fn restart_timeout(&mut self, context: &NodeContext) {
        self.last_asking_time = context.get_time();
    }

    /// Whether requests that arrive now are held.
    pub fn is_holding_requests(&self, replica: &LocalReplica) -> bool {
        self.is_awaiting_peers(replica) && !self.is_overdue
    }

    pub fn take_held_requests(&mut self) -> Vec<ShardInput> {
        mem::take(&mut self.held_requests)
    }

    pub fn announce_completion(&mut self, replica: &mut LocalReplica) {
        // `poll` judges a new term first.
        if replica.is_leading()
            && self.is_complete
            && self.term == replica.consensus.raft.get_term()
        {
            self.record_completion(replica);
            let members = replica.consensus.raft.get_membership().get_members();
            for member in members.filter(|&member| member != replica.consensus.raft.get_id()) {
                replica.output.send(get_node(member), ShardMessage::PeersChecked);
            }
        }
    }

    pub fn receive_completion(&mut self, replica: &mut LocalReplica, peer: NodeId) {
        if replica.consensus.get_leader_node() == Some(peer) {
            self.record_completion(replica);
        }
    }

    fn record_completion(&mut self, replica: &mut LocalReplica) {
        let members = replica.consensus.raft.get_membership().get_members();
        let digests = Vec::from_iter(
            members.map(|member| replica.consensus.incarnations.compute_digest(member)),
        );
        if digests != self.checked_incarnations {
            self.checked_incarnations = digests.clone();
            replica.output.push(Action::RecordCheckedIncarnations(digests));
        }
        self.is_complete = true;
    }

    /// Each start that cannot prove its disk current takes a new incarnation. Beside one such voter, a
    /// silent one counts too, because it may have verified that voter from an old disk of its own.
    fn may_have_unchecked_majority(&self, replica: &LocalReplica) -> bool {
        let is_unchecked = |&&voter: &&ReplicaId| {
            let digest = replica.consensus.incarnations.compute_digest(voter);
            !self.checked_incarnations.contains(&digest)
        };
        let raft = &replica.consensus.raft;
        let is_silent = |&voter: &ReplicaId| {
            voter != raft.get_id()
                && raft.get_progress(voter).is_none_or(|it| it.matched_index == 0)
        };
        let membership = raft.get_membership();
        [&membership.voters, &membership.outgoing_voters].iter().any(|voters| {
            let doubtful = voters.iter().filter(|voter| is_unchecked(voter) || is_silent(voter));
            voters.iter().any(|voter| is_unchecked(&voter)) && doubtful.count() > voters.len() / 2
        })
    }

    /// Returns whether the shard may serve.
    fn check_peers(&mut self, replica: &LocalReplica, context: &NodeContext) -> bool {
        let (Some(since), Some(leader), Some(machine)) =
            (replica.consensus.get_leadership_start(), replica.get_leader(), &replica.machine)
        else {
            return false;
        };
        // A closed shard refuses requests anyway, and opens only after it has heard from every peer.
        if machine.ledger.get_recovery_phase() != RecoveryPhase::Open
            || leader.have_peers_confirmed(&machine.ledger)
        {
            return true;
        }
        if self.needs_witnesses {
            self.awaited_witnesses = (leader.list_unconfirmed_witnesses(&machine.ledger))
                .filter(|&witness| !context.map.lacks_majority_without(witness, &self.lost_nodes))
                .collect();
        }
        self.is_overdue = context.get_time() >= since.max(self.last_asking_time) + PEER_TIMEOUT;
        self.is_overdue && self.awaited_witnesses.is_empty()
    }
}

fn needs_current_state(input: &ShardInput, replica: &LocalReplica, context: &NodeContext) -> bool {
    let (operation, has_token) = match input {
        ShardInput::Request { operation, .. } => (operation, false),
        ShardInput::CallerRequest { operation, .. } => (operation, true),
        _ => return false,
    };
    let update = match operation {
        Operation::UpdateClusterMap(update) if replica.shard == CLUSTER_MAP_SHARD => update,
        _ => return matches!(operation, Operation::Ledger(_)),
    };
    // The request is judged again once the leader has applied its log.
    let (Some(_), Some(machine)) = (replica.get_leader(), &replica.machine) else { return true };
    let current = context.get_committed_map(machine);
    // An outdated update gets its version conflict. No rollback affects the authority of a key.
    update.version > current.version
        && match has_token {
            true => !is_allowed_on_old_state(update, current),
            false => has_new_ids(update, current),
        }
}
