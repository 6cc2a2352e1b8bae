//! Ledger parameters, as they were when the cluster was created. See also [`crate::Settings`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, ISSUER_ACCOUNT, SUPPLY_MAX, is_issuer_account};

pub const SHARD_COUNT_MAX: u32 = 4096;
pub const ACCOUNTS_PER_SHARD_MAX: u64 = 1 << 27;
/// Every ordinary account id is below this, and so is exact as a JSON number.
pub const ACCOUNT_ID_END: AccountId = 1 << 53;
pub const RECEIPT_QUOTA_MAX: u64 = 1 << 26;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerConfig {
    pub shard_count: u32,
    /// Accounts `0..account_count` exist from the start, each with `initial_balance`.
    pub account_count: u64,
    pub initial_balance: Amount,
    pub block_interval_ms: u32,
    /// Incoming receipts that a shard credits per block.
    pub receipt_quota: u64,
    /// The longest feedback round trip at which a destination still uses its whole quota.
    pub round_trip_limit_blocks: u32,
    /// No fee exceeds this, and bids above it count as equal.
    pub fee_ceiling: Amount,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field} is {value}, but must be from {min} to {max}")]
pub struct ConfigError {
    pub field: &'static str,
    pub value: u64,
    pub min: u64,
    pub max: u64,
}

impl LedgerConfig {
    /// Returns the default parameters, with no accounts.
    pub const fn new(shard_count: u32, block_interval_ms: u32) -> Self {
        Self {
            shard_count,
            account_count: 0,
            initial_balance: 0,
            block_interval_ms,
            receipt_quota: 1000 * block_interval_ms as u64,
            round_trip_limit_blocks: 2,
            fee_ceiling: 10_000,
        }
    }

    /// Whether `account` is neither a genesis account nor a system account, which have no key.
    pub fn is_created_account(&self, account: AccountId) -> bool {
        account >= self.account_count && !crate::is_system_account(account)
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        let shard_count = u64::from(self.shard_count);
        let ranges = [
            ("shard_count", shard_count, 1, SHARD_COUNT_MAX.into()),
            ("account_count", self.account_count, 0, shard_count * ACCOUNTS_PER_SHARD_MAX),
            ("initial_balance", self.initial_balance, 0, SUPPLY_MAX / self.account_count.max(1)),
            ("block_interval_ms", self.block_interval_ms.into(), 10, 60_000),
            ("receipt_quota", self.receipt_quota, 1, RECEIPT_QUOTA_MAX),
            ("round_trip_limit_blocks", self.round_trip_limit_blocks.into(), 1, 64),
            ("fee_ceiling", self.fee_ceiling, 1, u32::MAX.into()),
        ];
        match ranges.into_iter().find(|(_, value, min, max)| !(min..=max).contains(&value)) {
            Some((field, value, min, max)) => Err(ConfigError { field, value, min, max }),
            None => Ok(()),
        }
    }

    pub const fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.block_interval_ms as u64)
    }

    /// Returns the balance of `account` before the first record of its shard.
    pub const fn get_genesis_balance(&self, account: AccountId) -> Amount {
        if account == ISSUER_ACCOUNT {
            SUPPLY_MAX - self.account_count * self.initial_balance
        } else if is_issuer_account(account) {
            SUPPLY_MAX
        } else if account < self.account_count {
            self.initial_balance
        } else {
            0
        }
    }
}
