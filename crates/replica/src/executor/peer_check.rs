//! After all its voters have restarted, a shard asks its peers before it serves, because only they
//! can tell that its disks were rolled back. A leader that has done so tells its followers, so an
//! ordinary election costs no wait.

use std::mem;
use std::time::Duration;

use bursa_protocol::{NodeId, Operation, RecoveryPhase, RequestError};

use super::{ShardExecutor, ShardInput};
use crate::context::NodeContext;
use crate::message::ShardMessage;
use crate::raft_types::get_node;

/// A peer that is down delays the shard by this much, and does not stop it.
const PEER_TIMEOUT: Duration = Duration::from_secs(5);

const HELD_REQUESTS_MAX: usize = 16_384;

#[derive(Default)]
pub struct PeerCheck {
    is_complete: bool,
    held_requests: Vec<ShardInput>,
}

impl ShardExecutor {
    /// Returns `input`, unless it is a request whose answer could come from a rolled-back state.
    pub(super) fn hold_until_peers_answer(
        &mut self,
        input: ShardInput,
        context: &NodeContext,
    ) -> Option<ShardInput> {
        let (ShardInput::Request { id, operation }
        | ShardInput::CallerRequest { id, operation, .. }) = &input
        else {
            return Some(input);
        };
        if !self.is_awaiting_peers()
            || !matches!(operation, Operation::Ledger(_) | Operation::History(_))
        {
            return Some(input);
        }
        // No answer of a peer could make a revoked token valid.
        if let ShardInput::CallerRequest { caller, .. } = &input
            && self.get_leader().is_some()
            && self
                .machine
                .as_ref()
                .is_some_and(|it| context.authenticate_caller(it, caller).is_err())
        {
            return Some(input);
        }
        match self.peer_check.held_requests.len() {
            HELD_REQUESTS_MAX => self.output.fail_request(*id, RequestError::Overloaded),
            _ => self.peer_check.held_requests.push(input),
        }
        None
    }

    pub(super) fn is_awaiting_peers(&self) -> bool {
        self.is_leading() && !self.peer_check.is_complete
    }

    pub(super) fn poll_peer_check(&mut self, context: &NodeContext) {
        if self.is_awaiting_peers() && self.has_checked_peers(context) {
            self.peer_check.is_complete = true;
            self.announce_peer_check();
        }
        if !self.is_awaiting_peers() {
            self.resubmit_held_requests(context);
        }
    }

    pub(super) fn resubmit_held_requests(&mut self, context: &NodeContext) {
        for input in mem::take(&mut self.peer_check.held_requests) {
            self.handle(input, context);
        }
    }

    /// A closed shard refuses requests anyway, and opens only after it has heard from every peer.
    fn has_checked_peers(&self, context: &NodeContext) -> bool {
        let (Some(since), Some(leader), Some(machine)) =
            (self.consensus.get_leadership_start(), self.get_leader(), &self.machine)
        else {
            return false;
        };
        machine.ledger.get_recovery_phase() != RecoveryPhase::Open
            || leader.have_peers_confirmed(&machine.ledger)
            || context.get_time() >= since + PEER_TIMEOUT
    }

    pub(super) fn announce_peer_check(&mut self) {
        if self.is_leading() && self.peer_check.is_complete {
            let members = self.consensus.raft.get_membership().get_members();
            for member in members.filter(|&member| member != self.consensus.raft.get_id()) {
                self.output.send(get_node(member), ShardMessage::PeersChecked);
            }
        }
    }

    pub(super) fn receive_peer_check(&mut self, peer: NodeId) {
        self.peer_check.is_complete |= self.consensus.get_leader_node() == Some(peer);
    }
}
