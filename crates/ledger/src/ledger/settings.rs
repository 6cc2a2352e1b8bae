//! Applies a change of the quota or the fee ceiling.

use bursa_protocol::{Settings, ShardSettings};

use super::Ledger;
use super::apply::{Result, create_violation, ensure};
use crate::entry::Header;
use crate::limits::Limits;

impl Ledger {
    pub fn get_settings(&self) -> ShardSettings {
        self.settings
    }

    pub(super) fn set_settings(&mut self, settings: ShardSettings) {
        (self.settings, self.limits) = (settings, self.compute_limits(settings.target));
    }

    pub(crate) fn compute_limits(&self, settings: Settings) -> Limits {
        Limits::new(&settings.apply_to(self.config))
    }

    /// Follows the entry's seal, so that each block has one quota.
    pub(super) fn apply_settings(&mut self, header: &Header) -> Result {
        let Some(settings @ ShardSettings { target, credit_quota }) = header.settings else {
            return Ok(());
        };
        let is_valid = header.seal.is_some()
            && self.cluster_version >= Settings::FIRST_VERSION
            && target.validate(self.config).is_ok()
            && credit_quota >= target.receipt_quota;
        ensure!(
            is_valid,
            "{settings:?} with {:?} at version {}",
            header.seal,
            self.cluster_version
        );
        self.set_settings(settings);
        Ok(())
    }
}
