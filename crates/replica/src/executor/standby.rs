//! Lets any one replica deliver its shard's receipts when the shard cannot commit.
//!
//! A replica may deliver only receipts that it knows to be committed. So a leader announces such a
//! commit together with the receipts, and every replica persists it soon after.

use std::time::Duration;

use super::{RETRY_INTERVAL, ShardExecutor};
use crate::context::NodeContext;
use crate::output::Action;
use crate::raft_types::get_first_term;

/// A replica that has had no contact with a working leader for this long delivers receipts itself,
/// and so does a leader whose next entry is overdue by this much.
const STANDBY_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Standby {
    pub next_delivery: Duration,
    /// The applied index, and the first tick that saw it.
    last_applied: (u64, Duration),
    /// The commit index at the last tick, and the last one that was persisted or needed no sync.
    observed_commit_index: u64,
    persisted_commit_index: u64,
    persisted_event_count: u64,
}

impl ShardExecutor {
    pub(super) fn tick_standby(&mut self, context: &NodeContext) {
        self.persist_idle_commit();
        let (now, applied_index) = (context.get_time(), self.consensus.raft.get_applied_index());
        if self.standby.last_applied.0 != applied_index {
            self.standby.last_applied = (applied_index, now);
        }
        let last_contact = self
            .consensus
            .get_last_follower_contact()
            .unwrap_or(self.consensus.last_leader_contact);
        let is_isolated =
            now >= last_contact + STANDBY_DELAY && self.consensus.raft.get_applicable_count() == 0;
        // A leader transmits only after a commit, and heartbeats continue without any.
        let next_seal = self.standby.last_applied.1 + context.map.ledger.get_block_interval();
        let is_stalled = self.consensus.raft.is_leader() && now >= next_seal + STANDBY_DELAY;
        if let Some(machine) = &self.machine
            && (is_isolated || is_stalled)
            && now >= self.standby.next_delivery
        {
            self.standby.next_delivery = now + RETRY_INTERVAL;
            let term = get_first_term(self.consensus.get_recovery_epoch());
            for (destination, message) in machine.ledger.get_undelivered_messages() {
                self.output.push(Action::SendPairMessage { term, destination, message });
            }
        }
    }

    /// A commit index goes to disk with the next entry. If none has come for a whole tick, it gets
    /// a sync of its own, so that a restart does not make the replica forget saved receipts, and a
    /// recovery from a leader keeps the last transfers.
    fn persist_idle_commit(&mut self) {
        let commit_index = self.consensus.raft.get_commit_index();
        let previous = std::mem::replace(&mut self.standby.observed_commit_index, commit_index);
        if commit_index == previous
            && commit_index == self.consensus.raft.get_applied_index()
            && commit_index > self.standby.persisted_commit_index
            && let Some(machine) = &self.machine
        {
            self.standby.persisted_commit_index = commit_index;
            let event_count = machine.history.get_event_count();
            let has_new_events =
                std::mem::replace(&mut self.standby.persisted_event_count, event_count)
                    < event_count;
            if has_new_events && self.is_leading()
                || machine.ledger.get_summary().outbox_receipts > 0
            {
                self.write_state();
            }
        }
    }
}
