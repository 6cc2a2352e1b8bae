//! The change that a recovery makes to a state machine.

use std::sync::Arc;

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::{ClusterMap, HistoryPoint, NodeId, draw_next_epoch};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::raft_types::{LogEntry, get_first_term, get_recovery_epoch};
use crate::state_machine::StateMachine;

/// A recovery advances the shard's time by a random step up to this. While timestamps stand still,
/// its events could otherwise equal lost ones, and a replica would discard their entries.
const TIME_STEP_MS_MAX: u64 = 64;

/// Deterministic, since it is applied twice: to a copy for the snapshot, and to the replica's own
/// state once that is durable. A write that fails has therefore changed nothing in memory.
pub struct Rewind {
    /// The unapplied entries up to the last known commit.
    pub committed_entries: Vec<LogEntry>,
    /// The later entries that the recovery keeps.
    pub later_entries: Vec<LogEntry>,
    /// The end of the history after the whole log, which may be beyond both.
    pub log_end: HistoryPoint,
    pub is_lossless: bool,
    pub is_forked: bool,
    /// The node's map, if the shard is the one that orders maps.
    pub node_map: Option<Arc<ClusterMap>>,
    pub epoch: u64,
    /// The recovered node, if it retains the entries that the recovery omits.
    pub retaining_node: Option<NodeId>,
    pub seed: u64,
}

impl Rewind {
    /// Returns the end of the history that the recovery continues.
    pub fn apply(&self, machine: &mut StateMachine) -> Result<HistoryPoint, String> {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        self.committed_entries.iter().try_for_each(|entry| machine.apply(entry))?;
        let intact_end = match is_injected(InjectedBug::ReportAtLogEnd) {
            true => self.log_end,
            false => machine.get_end(),
        };
        let intact_account_counts = machine.ledger.get_account_counts();
        let was_reconciling = machine.ledger.get_recovery_phase().is_reconciling();
        self.later_entries.iter().try_for_each(|entry| machine.apply(entry))?;
        let end = machine.get_end();

        machine.retaining_nodes.extend(self.retaining_node);
        if was_reconciling {
            machine.ledger.revert_reopening();
        }
        machine.ledger.advance_time(rng.random_range(1..=TIME_STEP_MS_MAX));
        machine.ledger.mark_recovered(Some(intact_end).filter(|_| !self.is_forked));
        match self.is_lossless {
            true => machine.ledger.require_second_voter(),
            false => machine.ledger.remove_uncertain_external_ids(&intact_account_counts),
        }
        if let Some(node_map) = &self.node_map {
            // An unreachable node may hold a map that this replica never saw. The jump keeps
            // that map from sharing a version with, or replacing, the maps that follow.
            machine.recover_map(node_map, |version| {
                get_first_term(match get_recovery_epoch(version) {
                    map_epoch if map_epoch < self.epoch => self.epoch,
                    map_epoch => draw_next_epoch(map_epoch, rng.random()),
                })
            });
        }
        Ok(end)
    }
}
