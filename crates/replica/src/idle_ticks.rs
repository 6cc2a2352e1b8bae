//! Lets a node with many replicas skip most ticks of the idle ones, and so their heartbeats. A healthy
//! replica that applies an entry in every tick skips them too, since its appends serve as heartbeats.
//!
//! That delays their periodic work by at most two ticks. A failed node is noticed as early as ever,
//! by `NodeHealth`. See journal/sparse-pairs.md.

use std::time::Duration;

use bursa_ledger::Ledger;
use bursa_protocol::{ReplicaStatus, Role};

use crate::context::NodeContext;
use crate::executor::ExecutorSummary;
use crate::local_replica::LocalReplica;
use crate::message::ShardMessage;
use crate::shard_input::ShardInput;
use crate::timing::TICK_INTERVAL;

/// An idle replica gets one of this many ticks. Its followers campaign only after seven.
const TICKS_PER_IDLE_TICK: u32 = 3;

/// The work that follows a change, such as persisting the last commit, has this many ticks.
const SETTLING_TICKS: u32 = 10;

#[derive(Default)]
pub struct IdleTicks {
    /// The ticks in a row that have found the replica idle.
    idle_tick_count: u32,
    /// The term and the event count at the last tick.
    last_state: (u64, u64),
    /// The applied index, and the first tick that saw it.
    last_applied: (u64, Duration),
    /// At its last tick, the replica was ready and in contact, and had no change or checkpoint pending.
    is_healthy: bool,
}

impl IdleTicks {
    /// `tick_number` should differ between the replicas of a node, which spreads their ticks.
    pub fn is_tick_optional(tick_number: u64) -> bool {
        !tick_number.is_multiple_of(TICKS_PER_IDLE_TICK.into())
    }

    pub fn is_settled(&self) -> bool {
        self.idle_tick_count >= SETTLING_TICKS
    }

    /// Returns whether the replica is healthy, and has applied an entry since the node's last tick.
    pub fn record_progress(&mut self, replica: &LocalReplica, context: &NodeContext) -> bool {
        let has_progressed = self.is_healthy && self.last_applied.0 != replica.get_applied_index();
        if has_progressed {
            self.last_applied = (replica.get_applied_index(), context.get_time());
        }
        has_progressed
    }

    pub fn observe_input(&mut self, input: &ShardInput) {
        use ShardMessage::{Committed, PeersChecked, Raft};
        let is_periodic = matches!(
            input,
            ShardInput::Tick
                | ShardInput::Scrub(_)
                | ShardInput::Message { message: Raft(_) | Committed(_) | PeersChecked, .. }
        );
        if !is_periodic {
            self.idle_tick_count = 0;
        }
    }

    pub fn record_tick(
        &mut self,
        replica: &LocalReplica,
        summary: &ExecutorSummary,
        context: &NodeContext,
    ) {
        let (now, status) = (context.get_time(), &summary.status);
        let ReplicaStatus { term, event_count, applied_index, .. } = *status;
        if self.last_applied.0 != applied_index {
            self.last_applied = (applied_index, now);
        }
        let last_contact = replica.consensus.get_last_quorum_contact();
        let has_no_receipts =
            |ledger: &Ledger| ledger.get_backlog() == 0 && ledger.list_outboxes().next().is_none();
        let (last_term, last_event_count) =
            std::mem::replace(&mut self.last_state, (term, event_count));
        self.is_healthy = term == last_term
            && now < last_contact + TICK_INTERVAL * (TICKS_PER_IDLE_TICK + 2)
            && now < self.last_applied.1 + 2 * context.map.ledger.get_block_interval()
            && matches!(status.role, Role::Leader | Role::Follower)
            && summary.report.is_none_or(|report| report.is_converged)
            && summary.is_ready
            && !summary.is_checkpoint_requested;
        let is_idle = self.is_healthy
            && event_count == last_event_count
            && replica.machine.as_ref().is_some_and(|it| has_no_receipts(&it.ledger));
        self.idle_tick_count = if is_idle { self.idle_tick_count.saturating_add(1) } else { 0 };
    }
}
