//! What a shard's leader reports about the ledger.

use serde::{Deserialize, Serialize};

use crate::{Amount, ClusterVersion, RecoverySummary, ShardId, TransferResult};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    pub height: u64,
    /// Receipts that have arrived and are not credited yet.
    pub backlog: u64,
    pub base_fee: Amount,
    pub receipt_quota: u64,
    /// The bound of P4: the most blocks from a transfer's save to its credit.
    pub delay_bound_blocks: u64,
    pub account_count: u64,
    pub fee_balance: Amount,
    /// Outgoing receipts that are not acknowledged yet.
    pub outbox_receipts: u64,
    /// Age of the oldest outgoing receipt that is not acknowledged yet.
    pub oldest_receipt_age_blocks: u64,
    pub halted_pair_count: u32,
    pub recovery: RecoverySummary,
    /// Totals since genesis.
    pub local_count: u64,
    pub debit_count: u64,
    pub credit_count: u64,
    pub rejected_count: u64,
    /// The version that the shard's log has activated.
    pub cluster_version: ClusterVersion,
}

/// Both directions between the reporting shard and `peer`, as the reporting shard knows them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairStatus {
    pub peer: ShardId,
    pub next_send: u64,
    /// Outgoing receipts below this sequence are credited.
    pub acknowledged: u64,
    pub send_limit: u64,
    pub released: u64,
    pub next_expected: u64,
    /// Incoming receipts that have arrived and are not credited yet.
    pub backlog: u64,
    /// Window granted to `peer` and not consumed yet.
    pub granted_window: u64,
    pub halted: bool,
}

/// One sealed block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockSummary {
    pub height: u64,
    pub sealed_unix_ms: u64,
    /// Incoming receipts credited in the block.
    pub credited: u64,
    pub backlog: u64,
    pub base_fee: Amount,
    /// The longest time from arrival to credit among them; 1 is the block of arrival.
    pub max_delay_blocks: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    pub fee: Amount,
    pub expected_delay_blocks: u64,
    pub delay_bound_blocks: u64,
}

/// A recorded transfer with its current result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferStatus {
    pub event: crate::Event,
    pub result: TransferResult,
}
