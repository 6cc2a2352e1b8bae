//! The backpressure limits that follow from a [`LedgerConfig`].

use bursa_protocol::LedgerConfig;

/// Receipts that arrived this many blocks ago are credited first, oldest first.
pub const OVERDUE_AGE_BLOCKS: u64 = 2;

/// The base windows of all sources together, in quotas.
const BASE_WINDOW_QUOTAS: u64 = 2;

/// A destination that is silent for less than this is assumed to be electing a leader.
const FAILOVER_TIMEOUT_MS: u64 = 3_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Limits {
    /// Incoming receipts credited per block.
    pub quota: u64,
    pub round_trip_blocks: u64,
    /// The most window that a destination has granted and not yet credited, over all sources.
    pub window_budget: u64,
    /// The window that is reserved for each source, and that it holds at genesis.
    pub base_window: u64,
    /// The part of `window_budget` that is not reserved.
    pub shared_window: u64,
    /// The most blocks from a receipt's save to its credit. The first is for its transit.
    pub delay_bound_blocks: u64,
    /// The most blocks that a transfer waits, unsaved, for a destination that is not congested.
    pub wait_timeout_blocks: u64,
}

impl Limits {
    pub fn new(config: &LedgerConfig) -> Self {
        let quota = config.receipt_quota;
        let round_trip_blocks = u64::from(config.round_trip_limit_blocks);
        let source_count = u64::from(config.shard_count - 1).max(1);
        // Twice the round trip, so that the quota is still used while dead sources hold grants.
        let budget_quotas = BASE_WINDOW_QUOTAS + 2 * (round_trip_blocks + 1);
        let base_window = BASE_WINDOW_QUOTAS * quota / source_count;
        let failover_blocks = FAILOVER_TIMEOUT_MS.div_ceil(config.block_interval_ms.into());
        Self {
            quota,
            round_trip_blocks,
            window_budget: budget_quotas * quota,
            base_window,
            shared_window: budget_quotas * quota - base_window * source_count,
            delay_bound_blocks: OVERDUE_AGE_BLOCKS + budget_quotas + 1,
            wait_timeout_blocks: failover_blocks.max(round_trip_blocks + 4),
        }
    }

    /// Replacing each used unit of window at once would add a pair update to the log for every receipt.
    pub(crate) fn get_grant_threshold(&self) -> u64 {
        self.base_window / 8
    }

    /// An idle source keeps this much window beyond the base, which saves sparse pairs a message.
    pub(crate) fn get_release_threshold(&self) -> u64 {
        self.base_window / 4
    }
}
