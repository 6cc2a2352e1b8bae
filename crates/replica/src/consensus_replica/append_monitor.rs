//! Notices a follower to which no entry arrives, although its leader commits with the others.
//!
//! Receipts take the same connections, so the shards that its node leads cannot receive them. Those
//! leaders cannot notice that, since their own seals commit.

use std::mem;

use super::ConsensusReplica;
use super::progress::STALL_TICKS;
use crate::context::NodeContext;

#[derive(Default)]
pub struct AppendMonitor {
    leader_commit_index: u64,
    /// Ticks since `leader_commit_index` last advanced.
    idle_ticks: u32,
    /// Ticks in a row at which the log lacked a committed entry, and none had arrived.
    missing_ticks: u32,
    is_missing_appends: bool,
    /// That of the leader's node, at the last tick at which the replica could accept appends.
    pub partial_packet_count: u64,
}

impl ConsensusReplica {
    pub fn is_missing_appends(&self) -> bool {
        self.state.is_active() && self.append_monitor.is_missing_appends
    }

    /// Takes any append with entries, even a dropped one. So a slow node or link is no fault.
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
    }
}
