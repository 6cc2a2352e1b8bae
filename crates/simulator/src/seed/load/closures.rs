//! Draws requests to close accounts, and to read their progress.

use std::collections::BTreeMap;

use bursa_protocol::{
    AccountId, CloseRequest, LedgerConfig, LedgerOperation, Operation, ShardId, get_shard,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::seed::pick;

/// The probes pay from each shard's first account to each shard's second.
const PROBE_ACCOUNTS_PER_SHARD: u64 = 2;

pub struct ClosureLoad {
    config: LedgerConfig,
    /// Per operation of the other load.
    probability: f64,
    /// Only these close, so that most transfers are still paid. They also sweep to each other.
    accounts: Vec<AccountId>,
    rng: StdRng,
}

impl ClosureLoad {
    pub fn new(config: LedgerConfig, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(!seed);
        let first_account = PROBE_ACCOUNTS_PER_SHARD * u64::from(config.shard_count);
        // The last two are created during the run, or never.
        let draw_account = |_| rng.random_range(first_account..config.account_count + 2);
        let accounts = (0..config.account_count / 3).map(draw_account).collect();
        Self { config, probability: pick(&mut rng, &[0.0, 0.0, 0.0, 0.03, 0.15]), accounts, rng }
    }

    pub fn draw_operation(
        &mut self,
        freeze_versions: &BTreeMap<AccountId, u64>,
    ) -> Option<(ShardId, Operation)> {
        let rng = &mut self.rng;
        if !rng.random_bool(self.probability) {
            return None;
        }
        let account = pick(rng, &self.accounts);
        let sweep_to = match rng.random_range(0..4) {
            0 => pick(rng, &self.accounts),
            1 => rng.random_range(0..self.config.account_count + 4),
            _ => account / 2,
        };
        let request = CloseRequest { account, sweep_to, may_sweep_frozen: rng.random_ratio(1, 3) };
        let freeze_version = freeze_versions.get(&account).copied().unwrap_or(0);
        let operation = match sweep_to == account || rng.random_ratio(1, 4) {
            true => LedgerOperation::GetClosure { account },
            false => LedgerOperation::CloseAccount { request, freeze_version },
        };
        Some((get_shard(account, self.config.shard_count), Operation::Ledger(operation)))
    }
}
