//! Lets any one replica deliver its shard's receipts when the shard cannot commit.
//!
//! A replica may deliver only receipts that it knows to be committed. So a leader announces such a
//! commit together with the receipts, and every replica persists it soon after. After an unverified
//! start it first waits for a new commit, since its receipts may be those of a drill.

use std::time::Duration;

use bursa_ledger::{FollowerSender, PairMessage};
use bursa_protocol::{NodeId, ShardId};

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::output::Action;
use crate::raft_types::get_first_term;
use crate::timing::RETRY_INTERVAL;

/// A replica that has had no contact with a working leader for this long delivers receipts itself,
/// and so does a leader whose next entry is overdue by this much.
const DELIVERY_DELAY: Duration = Duration::from_millis(300);

/// A leader repeats no receipts while its link to a follower has delivered this recently. They would
/// delay the overdue entry, whose commit retransmits them anyway.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct FollowerDelivery {
    pub next_delivery: Duration,
    sender: FollowerSender,
    /// The applied index, and the first tick that saw it.
    last_applied: (u64, Duration),
    /// The commit index at the last tick, and the last one that was persisted or needed no sync.
    observed_commit_index: u64,
    persisted_commit_index: u64,
    persisted_event_count: u64,
}

impl ShardExecutor {
    pub(super) fn tick_follower_delivery(&mut self, context: &NodeContext) {
        self.persist_idle_commit();
        let (now, applied_index) = (context.get_time(), self.consensus.raft.get_applied_index());
        if self.follower_delivery.last_applied.0 != applied_index {
            self.follower_delivery.last_applied = (applied_index, now);
            self.follower_delivery.sender.stop_rounds();
        }
        let last_contact = self.consensus.get_last_quorum_contact();
        let is_isolated =
            now >= last_contact + DELIVERY_DELAY && self.consensus.raft.get_applicable_count() == 0;
        // A leader transmits only after a commit, and heartbeats continue without any.
        let next_seal =
            self.follower_delivery.last_applied.1 + context.map.ledger.get_block_interval();
        let is_stalled = self.consensus.raft.is_leader()
            && now >= next_seal + DELIVERY_DELAY
            && !self.consensus.is_waiting_for_slow_link(SLOW_LINK_TIMEOUT, context);
        if let Some(machine) = &self.machine
            && self.consensus.has_applied_new_commit()
            && (is_isolated || is_stalled)
            && now >= self.follower_delivery.next_delivery
        {
            self.follower_delivery.next_delivery = now + RETRY_INTERVAL;
            let messages = self.follower_delivery.sender.retransmit(&machine.ledger);
            self.send_follower_messages(messages);
        }
    }

    /// The feedback for `source` goes to its leader, so a sending follower needs a report of its own.
    pub(super) fn report_arrival(&mut self, source: ShardId, follower_node: Option<NodeId>) {
        if let Some(node) = follower_node
            && let Some(arrived_end) =
                self.pipeline.as_ref().and_then(|it| it.get_arrived_end(source))
        {
            self.output.push(Action::ReportArrival { node, source, arrived_end });
        }
    }

    pub(super) fn record_arrival(&mut self, destination: ShardId, arrived_end: u64) {
        if let Some(machine) = &self.machine {
            let messages = self.follower_delivery.sender.record_arrival(
                &machine.ledger,
                destination,
                arrived_end,
            );
            self.send_follower_messages(messages);
        }
    }

    fn send_follower_messages(&mut self, messages: Vec<(ShardId, PairMessage)>) {
        let term = get_first_term(self.consensus.get_recovery_epoch());
        for (destination, message) in messages {
            self.output.push(Action::SendPairMessage { term, destination, message });
        }
    }

    /// A commit index goes to disk with the next entry. If none has come for a whole tick, it gets
    /// a sync of its own, so that a restart does not make the replica forget saved receipts, and a
    /// recovery from a leader keeps the last transfers.
    fn persist_idle_commit(&mut self) {
        let commit_index = self.consensus.raft.get_commit_index();
        let previous =
            std::mem::replace(&mut self.follower_delivery.observed_commit_index, commit_index);
        if commit_index == previous
            && commit_index == self.consensus.raft.get_applied_index()
            && commit_index > self.follower_delivery.persisted_commit_index
            && let Some(machine) = &self.machine
        {
            self.follower_delivery.persisted_commit_index = commit_index;
            let event_count = machine.history.get_event_count();
            let has_new_events =
                std::mem::replace(&mut self.follower_delivery.persisted_event_count, event_count)
                    < event_count;
            if has_new_events && self.is_leading()
                || machine.ledger.get_summary().outbox_receipts > 0
            {
                self.write_state();
            }
        }
    }
}
