//! The ledger parameters that can change while the cluster runs. [`LedgerConfig`] has their first values.

use serde::{Deserialize, Serialize};

use crate::{Amount, ClusterMap, ClusterVersion, ConfigError, Extension, LedgerConfig};

/// The cluster map has them once an operator has changed one, and each shard follows the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings {
    pub receipt_quota: u64,
    pub fee_ceiling: Amount,
}

/// How far one shard has followed the map. It changes only when a block is sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardSettings {
    /// They limit new grants and fees.
    pub target: Settings,
    /// The receipts that a block credits. Grants cannot be withdrawn, so it stays above a lowered
    /// target until that can credit all of them within the delay bound.
    pub credit_quota: u64,
}

impl Extension for Settings {
    const TAG: u32 = 106;
}

impl Settings {
    pub const FIRST_VERSION: ClusterVersion = ClusterVersion(8);

    pub const fn from_config(config: &LedgerConfig) -> Self {
        Self { receipt_quota: config.receipt_quota, fee_ceiling: config.fee_ceiling }
    }

    pub const fn apply_to(self, config: LedgerConfig) -> LedgerConfig {
        LedgerConfig { receipt_quota: self.receipt_quota, fee_ceiling: self.fee_ceiling, ..config }
    }

    pub fn validate(self, config: LedgerConfig) -> Result<(), ConfigError> {
        self.apply_to(config).validate()
    }
}

impl From<Settings> for ShardSettings {
    fn from(target: Settings) -> Self {
        Self { target, credit_quota: target.receipt_quota }
    }
}

impl ClusterMap {
    pub fn get_settings(&self) -> Settings {
        let changed = self.extensions.get().ok().flatten();
        changed.unwrap_or(Settings::from_config(&self.ledger))
    }

    pub fn set_settings(&mut self, settings: Settings) {
        if self.extensions.get() != Ok(Some(settings)) {
            self.insert_setting(&settings);
        }
    }

    /// Returns `ledger` with the current settings. Replicas need `ledger` itself, which seeds their digests.
    pub fn get_current_config(&self) -> LedgerConfig {
        self.get_settings().apply_to(self.ledger)
    }

    pub(crate) fn validate_settings(&self) -> Result<(), String> {
        let changed = self.extensions.get::<Settings>().map_err(|it| format!("settings: {it}"))?;
        changed.map_or(Ok(()), |it| it.validate(self.ledger)).map_err(|error| error.to_string())
    }
}
