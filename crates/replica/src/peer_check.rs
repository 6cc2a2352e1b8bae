//! After all its voters have restarted, a shard asks its peers before it serves, because only they
//! can tell that its disks were rolled back. A leader that has done so tells its followers, so an
//! ordinary election costs no wait.

use std::mem;
use std::time::Duration;

use bursa_protocol::{NodeId, Operation, RecoveryPhase, RequestError};

use crate::context::NodeContext;
use crate::local_replica::LocalReplica;
use crate::message::ShardMessage;
use crate::raft_types::get_node;
use crate::shard_input::ShardInput;

/// A peer that is down delays the shard by this much, and does not stop it.
const PEER_TIMEOUT: Duration = Duration::from_secs(5);

const HELD_REQUESTS_MAX: usize = 16_384;

#[derive(Default)]
pub struct PeerCheck {
    is_complete: bool,
    held_requests: Vec<ShardInput>,
    /// The last poll at which the leader had further peers to ask. The timeout starts after it.
    last_asking_time: Duration,
}

impl PeerCheck {
    /// Returns `input`, unless it is a request whose answer could come from a rolled-back state.
    pub fn hold_until_peers_answer(
        &mut self,
        replica: &mut LocalReplica,
        input: ShardInput,
        context: &NodeContext,
    ) -> Option<ShardInput> {
        let (ShardInput::Request { id, operation }
        | ShardInput::CallerRequest { id, operation, .. }) = &input
        else {
            return Some(input);
        };
        if !self.is_awaiting_peers(replica) || !matches!(operation, Operation::Ledger(_)) {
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
            HELD_REQUESTS_MAX => replica.output.fail_request(*id, RequestError::Overloaded),
            _ => self.held_requests.push(input),
        }
        None
    }

    pub fn is_awaiting_peers(&self, replica: &LocalReplica) -> bool {
        replica.is_leading() && !self.is_complete
    }

    pub fn poll(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        if !self.is_awaiting_peers(replica) {
            return;
        }
        if replica.get_leader().is_some_and(|leader| !leader.has_probed_all_peers()) {
            self.last_asking_time = context.get_time();
        }
        if has_checked_peers(replica, self.last_asking_time, context) {
            self.is_complete = true;
            self.announce_completion(replica);
        }
    }

    pub fn take_held_requests(&mut self) -> Vec<ShardInput> {
        mem::take(&mut self.held_requests)
    }

    pub fn announce_completion(&mut self, replica: &mut LocalReplica) {
        if replica.is_leading() && self.is_complete {
            let members = replica.consensus.raft.get_membership().get_members();
            for member in members.filter(|&member| member != replica.consensus.raft.get_id()) {
                replica.output.send(get_node(member), ShardMessage::PeersChecked);
            }
        }
    }

    pub fn receive_completion(&mut self, replica: &LocalReplica, peer: NodeId) {
        self.is_complete |= replica.consensus.get_leader_node() == Some(peer);
    }
}

/// A closed shard refuses requests anyway, and opens only after it has heard from every peer.
fn has_checked_peers(
    replica: &LocalReplica,
    last_asking_time: Duration,
    context: &NodeContext,
) -> bool {
    let (Some(since), Some(leader), Some(machine)) =
        (replica.consensus.get_leadership_start(), replica.get_leader(), &replica.machine)
    else {
        return false;
    };
    machine.ledger.get_recovery_phase() != RecoveryPhase::Open
        || leader.have_peers_confirmed(&machine.ledger)
        || context.get_time() >= since.max(last_asking_time) + PEER_TIMEOUT
}
