//! Changes of the quota and the fee ceiling among a run's faults.

use bursa_protocol::Settings;
use rand::Rng;

use super::{SeedRun, pick};

/// Half of these seeds also have an upgrade, before which the change must be refused.
pub fn has_settings_changes(seed: u64) -> bool {
    matches!(seed % 8, 1 | 7)
}

impl SeedRun {
    pub(super) fn change_settings(&mut self) {
        if !self.rng.random_ratio(1, 2) {
            return;
        }
        let settings = Settings {
            receipt_quota: pick(&mut self.rng, &[1, 2, 3, 4, 8, 32, 1_000]),
            fee_ceiling: pick(&mut self.rng, &[1, 20, 10_000]),
        };
        self.harness.checker.model.settings.record_request(settings);
        self.update_map(|map, _| {
            map.set_settings(settings);
            true
        });
        self.harness.cluster.counters.add("paths/changes of the settings", 1);
    }
}
