//! Lets any one replica deliver its shard's receipts when the shard has no majority.
//!
//! A replica may deliver only receipts that it knows to be committed. So a leader announces such a
//! commit together with the receipts, and every replica persists it soon after.

use std::time::Duration;

use bursa_ledger::Output;
use bursa_protocol::{NodeId, Response, TransferResult};

use super::{RETRY_INTERVAL, ShardExecutor};
use crate::context::NodeContext;
use crate::message::ShardMessage;
use crate::output::Action;
use crate::raft_types::{LogPosition, get_node};

/// A replica that has had no contact with a working leader for this long delivers receipts itself.
const STANDBY_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Standby {
    pub next_delivery: Duration,
    /// The commit index at the last tick, and the last one that was persisted or needed no sync.
    observed_commit_index: u64,
    persisted_commit_index: u64,
}

/// When the followers must hear that an entry is committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CommitNotice {
    /// The entry saved no receipt, so the next append or heartbeat is soon enough.
    Omitted,
    /// It shares the packets of the entry's deliveries.
    WithReceipts,
    /// A client stops waiting at `saved`.
    Immediate,
}

impl CommitNotice {
    /// `output` is what the entry's commit released.
    pub fn for_output(output: &Output) -> Self {
        let is_saved = |(_, result): &(_, _)| matches!(result, TransferResult::Saved { .. });
        let ends_at_saved = |(_, response): &(_, _)| {
            matches!(response, Response::Transfers(updates)
                if updates.is_last && updates.results.iter().any(is_saved))
        };
        if output.messages.iter().all(|(_, message)| message.get_receipt_count() == 0) {
            Self::Omitted
        } else if output.responses.iter().any(ends_at_saved) {
            Self::Immediate
        } else {
            Self::WithReceipts
        }
    }
}

impl ShardExecutor {
    /// Tells the followers that the last applied entry is committed.
    pub(super) fn announce_commit(&mut self, notice: CommitNotice) {
        if notice == CommitNotice::Omitted {
            return;
        }
        let position = self.raft.get_applied_position();
        let members = self.raft.get_membership().get_members();
        for peer in members.filter(|&member| member != self.raft.get_id()).map(get_node) {
            let message = ShardMessage::Committed(position);
            self.output.push(match notice {
                CommitNotice::Immediate => Action::Send { peer, message },
                _ => Action::SendDeferred { peer, message },
            });
        }
    }

    /// The sender need not be the known leader: the close of its other connection may have overtaken
    /// its last notice, which is the one that matters.
    pub(super) fn receive_commit_notice(&mut self, peer: NodeId, position: LogPosition) {
        let is_member = self.raft.get_membership().get_members().any(|id| get_node(id) == peer);
        if is_member && self.state.is_active() && position.term == self.raft.get_term() {
            self.raft.commit_entry(position);
        }
    }

    pub(super) fn tick_standby(&mut self, context: &NodeContext) {
        self.persist_idle_commit();
        let last_contact = self.get_last_follower_contact().unwrap_or(self.last_leader_contact);
        if let Some(machine) = &self.machine
            && self.raft.get_applicable_count() == 0
            && context.get_time() >= self.standby.next_delivery.max(last_contact + STANDBY_DELAY)
        {
            self.standby.next_delivery = context.get_time() + RETRY_INTERVAL;
            for (destination, message) in machine.ledger.get_undelivered_messages() {
                self.output.push(Action::SendPairMessage { term: 0, destination, message });
            }
        }
    }

    /// A commit index goes to disk with the next entry. If none has come for a whole tick, it gets
    /// a sync of its own, so that a restart does not make the replica forget saved receipts.
    fn persist_idle_commit(&mut self) {
        let commit_index = self.raft.get_commit_index();
        let previous = std::mem::replace(&mut self.standby.observed_commit_index, commit_index);
        if commit_index == previous
            && commit_index == self.raft.get_applied_index()
            && commit_index > self.standby.persisted_commit_index
            && let Some(machine) = &self.machine
        {
            self.standby.persisted_commit_index = commit_index;
            if machine.ledger.get_summary().outbox_receipts > 0 {
                self.write_state();
            }
        }
    }

    /// Returns when a leader that needs followers last heard from one.
    fn get_last_follower_contact(&self) -> Option<Duration> {
        let leadership = self.leadership.as_ref().filter(|_| self.can_hand_over())?;
        Some(leadership.last_heard.values().copied().fold(leadership.since, Duration::max))
    }
}
