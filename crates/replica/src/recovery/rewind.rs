//! The change that a recovery makes to a state machine.

use std::sync::Arc;

use bursa_ledger::{Ledger, PlantedBug, is_planted};
use bursa_protocol::{ClusterMap, HistoryPoint, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::raft_types::{EntryKind, LogEntry, draw_recovery_epoch_start};
use crate::state_machine::StateMachine;
use crate::stored_map::decode_map;

/// A recovery advances the shard's time by a random step up to this. While timestamps stand still,
/// its events could otherwise equal lost ones, and a replica would discard their entries.
const TIME_STEP_MS_MAX: u64 = 64;

/// Of the map that a cluster starts with, which no log holds.
const INITIAL_MAP_VERSION: u64 = 1;

/// Deterministic, since it is applied twice: to a copy for the snapshot, and to the replica's own
/// state once that is durable. A recovery that is aborted has therefore changed nothing.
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
    pub plan_time: Time,
    pub seed: u64,
}

impl Rewind {
    /// Whether a history with the last event that the recovery keeps also has every other change
    /// that it keeps. `applied_entries` are those of `machine` that are still in the log.
    pub fn is_covered_by_last_event<'a>(
        &'a self,
        machine: &StateMachine,
        applied_entries: impl DoubleEndedIterator<Item = &'a LogEntry>,
    ) -> bool {
        let kept_entries = || self.committed_entries.iter().chain(&self.later_entries);
        let kept_map = kept_entries().rfind(|entry| entry.kind == EntryKind::ClusterMap);
        let log_map = kept_map.and_then(|it| decode_map(&it.data).ok()).or(machine.map.clone());
        let log_version = log_map.map_or(INITIAL_MAP_VERSION, |map| map.version);
        if self.node_map.as_ref().is_some_and(|map| map.version > log_version) {
            return false;
        }
        let end = machine.get_end();
        for LogEntry { kind, data, .. } in applied_entries.chain(kept_entries()).rev() {
            match kind {
                EntryKind::ClusterMap => return false,
                EntryKind::Ledger if !data.is_empty() => {
                    if Ledger::has_change_without_event(data) {
                        return false;
                    } else if Ledger::predict_end(end, data).event_count > end.event_count {
                        return true;
                    }
                }
                // A history without a manifest update uploads the segment itself.
                EntryKind::Ledger | EntryKind::Manifest | EntryKind::Membership => {}
            }
        }
        // The snapshot does not say what followed its last event.
        false
    }

    /// Returns the end of the history that the recovery continues.
    pub fn apply(&self, machine: &mut StateMachine) -> Result<HistoryPoint, String> {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        self.committed_entries.iter().try_for_each(|entry| machine.apply(entry))?;
        let intact_end = match is_planted(PlantedBug::ReportAtLogEnd) {
            true => self.log_end,
            false => machine.get_end(),
        };
        let intact_account_count = machine.ledger.get_summary().account_count;
        let was_reconciling = machine.ledger.get_recovery_phase().is_reconciling();
        self.later_entries.iter().try_for_each(|entry| machine.apply(entry))?;
        let end = machine.get_end();

        if was_reconciling {
            machine.ledger.revert_reopening();
        }
        machine.ledger.advance_time(rng.random_range(1..=TIME_STEP_MS_MAX));
        machine.ledger.mark_recovered(Some(intact_end).filter(|_| !self.is_forked));
        match self.is_lossless {
            true => machine.ledger.require_second_voter(),
            false => machine.ledger.remove_uncertain_external_ids(intact_account_count),
        }
        if let Some(node_map) = &self.node_map {
            // An unreachable node may hold a map that this replica never saw. The jump keeps
            // that map from sharing a version with, or replacing, the maps that follow.
            let map = machine.get_newer_map(node_map);
            let version = draw_recovery_epoch_start(map.version, self.plan_time, &mut rng);
            machine.map = Some(Arc::new(ClusterMap { version, ..ClusterMap::clone(map) }));
        }
        Ok(end)
    }
}
