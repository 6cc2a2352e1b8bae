//! The quota and the fee ceiling of each block, in a run that changes them.

use std::collections::BTreeMap;

use bursa_ledger::Ledger;
use bursa_protocol::{Amount, LedgerConfig, Settings, ShardId, ShardSettings};

use crate::violation::{Verdict, require};

#[derive(Clone)]
pub struct SettingsTrace {
    /// Those of genesis, and all that an operator has sent since.
    requested: Vec<Settings>,
    /// By shard and height. A replica can apply a whole block between two observations.
    observed: BTreeMap<(ShardId, u64), ShardSettings>,
}

impl SettingsTrace {
    pub fn new(config: &LedgerConfig) -> Self {
        Self { requested: vec![Settings::from_config(config)], observed: BTreeMap::new() }
    }

    /// A recovery repeats heights.
    pub fn copy_without_blocks(&self) -> Self {
        Self { requested: self.requested.clone(), observed: BTreeMap::new() }
    }

    pub fn record_request(&mut self, settings: Settings) {
        self.requested.push(settings);
    }

    pub fn observe_ledger(&mut self, shard: ShardId, ledger: &Ledger) -> Verdict {
        let (settings, height) = (ledger.get_settings(), ledger.get_height());
        let is_requested = self.requested.contains(&settings.target)
            && self.requested.iter().any(|it| it.receipt_quota == settings.credit_quota);
        require!(is_requested, "quota", "shard {shard} has {settings:?}, which nobody has set");
        let expected = *self.observed.entry((shard, height)).or_insert(settings);
        require!(
            settings == expected,
            "quota",
            "block {height} of shard {shard} has both {settings:?} and {expected:?}"
        );
        Ok(())
    }

    /// Returns what the block may have had.
    fn list_candidates(&self, shard: ShardId, height: u64) -> Vec<ShardSettings> {
        match self.observed.get(&(shard, height)) {
            Some(&settings) => vec![settings],
            None => self.requested.iter().map(|&settings| settings.into()).collect(),
        }
    }

    pub fn list_quotas(&self, shard: ShardId, height: u64) -> impl Iterator<Item = u64> {
        self.list_candidates(shard, height).into_iter().map(|settings| settings.credit_quota)
    }

    pub fn get_quota_max(&self, shard: ShardId, height: u64) -> u64 {
        self.list_quotas(shard, height).fold(0, u64::max)
    }

    pub fn get_latest_quota(&self, shard: ShardId) -> u64 {
        let latest = self.observed.range((shard, 0)..(shard + 1, 0)).next_back();
        self.get_quota_max(shard, latest.map_or(0, |(&(_, height), _)| height))
    }

    pub fn list_fee_ceilings(&self, shard: ShardId, height: u64) -> impl Iterator<Item = Amount> {
        self.list_candidates(shard, height).into_iter().map(|settings| settings.target.fee_ceiling)
    }

    pub fn get_fee_max(&self, shard: ShardId, height: u64) -> Amount {
        self.list_fee_ceilings(shard, height).fold(0, Amount::max)
    }

    pub fn get_highest_fee_ceiling(&self) -> Amount {
        self.requested.iter().map(|settings| settings.fee_ceiling).fold(0, Amount::max)
    }
}
