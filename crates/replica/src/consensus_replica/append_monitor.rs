//! Notices a follower to which entries arrive late or never, although its leader commits with the
//! others.
//!
//! Receipts take the same connections, so the shards that its node leads cannot receive them. Those
//! leaders cannot notice that, since their own seals commit.

use std::mem;
use std::time::Duration;

use super::ConsensusReplica;
use super::progress::STALL_TICKS;
use crate::context::NodeContext;
use crate::timing::TICK_INTERVAL;

/// A commit is on time if it follows the previous one within a block interval and this much.
const COMMIT_DELAY_MAX: Duration = Duration::from_secs(1);

/// Commits that are on time for this many ticks show that another follower's link is not saturated.
const ON_TIME_TICKS_MIN: u32 = 100;

#[derive(Default)]
pub struct AppendMonitor {
    leader_commit_index: u64,
    /// Ticks since `leader_commit_index` last advanced.
    idle_ticks: u32,
    /// Ticks in a row at which the log lacked a committed entry, and none had arrived.
    missing_ticks: u32,
    is_missing_appends: bool,
    /// Ticks since a commit was last overdue.
    on_time_ticks: u32,
    /// The highest commit index in an append, which shows when the leader sent it.
    append_commit_index: u64,
    delay: AppendDelay,
    /// That of the leader's node, at the last tick at which the replica could accept appends.
    pub partial_packet_count: u64,
}

/// Measures how far appends trail heartbeats. A slow disk or a backlog makes the leader send entries
/// later, but only a queue on the link makes an append's commit index stale.
#[derive(Default)]
struct AppendDelay {
    /// The leader's commit index at the start of the measurement.
    commit_index: u64,
    /// Ticks for which no append has had that index.
    ticks: u32,
    is_excessive: bool,
}

impl ConsensusReplica {
    pub fn is_missing_appends(&self) -> bool {
        let monitor = &self.append_monitor;
        self.state.is_active() && (monitor.is_missing_appends || monitor.delay.is_excessive)
    }

    pub fn record_append_commit(&mut self, commit_index: u64) {
        let monitor = &mut self.append_monitor;
        monitor.append_commit_index = monitor.append_commit_index.max(commit_index);
    }

    /// Takes any append with entries, even a dropped one. So a slow node is no fault.
    pub fn record_append_arrival(&mut self) {
        (self.append_monitor.missing_ticks, self.append_monitor.is_missing_appends) = (0, false);
    }

    pub fn tick_append_monitor(&mut self, is_receiving_snapshot: bool, context: &NodeContext) {
        // An append may take over 5 s on a slow link, or be queued behind other packets.
        if !is_receiving_snapshot && let Some(leader) = self.get_leader_node() {
            let count = context.peers.get(leader).partial_packet_count;
            if mem::replace(&mut self.append_monitor.partial_packet_count, count) != count {
                self.record_append_arrival();
            }
        }
        let commit_index = self.get_leader_commit_index();
        let is_lagging = self.raft.get_last_position().index < commit_index
            && self.state.is_complete()
            && self.raft.get_membership().is_voter(self.raft.get_id());
        let monitor = &mut self.append_monitor;
        let has_advanced = commit_index > monitor.leader_commit_index;
        monitor.leader_commit_index = commit_index;
        monitor.idle_ticks = if has_advanced { 0 } else { STALL_TICKS.min(monitor.idle_ticks + 1) };
        // If the leader commits nothing, the fault may be its own, and then it steps down.
        if !is_lagging || monitor.idle_ticks == STALL_TICKS {
            (monitor.missing_ticks, monitor.is_missing_appends) = (0, false);
        } else if is_receiving_snapshot {
            monitor.missing_ticks = 0;
        } else if !monitor.is_missing_appends {
            monitor.missing_ticks += 1;
            if has_advanced && monitor.missing_ticks >= STALL_TICKS {
                monitor.is_missing_appends = true;
                tracing::warn!(shard = self.shard, commit_index, "unfit to lead: no entry arrives");
            }
        }
        self.tick_append_delay(is_lagging && !is_receiving_snapshot, context);
    }

    /// Notices receipts that would wait behind appends, on a link that is slower than the others.
    fn tick_append_delay(&mut self, is_lagging: bool, context: &NodeContext) {
        let is_data_lane_busy = (self.get_leader_node())
            .and_then(|leader| context.peers.get(leader).last_partial_data_received)
            .is_some_and(|time| context.get_time() < time + TICK_INTERVAL * STALL_TICKS);
        let monitor = &mut self.append_monitor;
        let commit_interval_max = context.map.ledger.get_block_interval() + COMMIT_DELAY_MAX;
        let is_idle = monitor.idle_ticks == STALL_TICKS;
        let is_on_time = !is_idle && TICK_INTERVAL * monitor.idle_ticks < commit_interval_max;
        monitor.on_time_ticks =
            if is_on_time { monitor.on_time_ticks.saturating_add(1) } else { 0 };

        let (delay, commit_index) = (&mut monitor.delay, monitor.leader_commit_index);
        if !is_lagging || is_idle {
            *delay = AppendDelay::default();
        } else if monitor.append_commit_index >= delay.commit_index {
            let is_excessive = delay.is_excessive && delay.ticks >= STALL_TICKS;
            *delay = AppendDelay { commit_index, ticks: 0, is_excessive };
        } else if delay.ticks < STALL_TICKS {
            delay.ticks += 1;
        } else if !delay.is_excessive
            && is_data_lane_busy
            && monitor.on_time_ticks >= ON_TIME_TICKS_MIN
        {
            delay.is_excessive = true;
            tracing::warn!(shard = self.shard, commit_index, "unfit to lead: entries arrive late");
        }
    }
}
