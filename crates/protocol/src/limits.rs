//! The sizes of the queues that a transfer passes between a client and a log entry.
//!
//! Each must hold what the one before it lets through, or it refuses transfers that the shard has
//! time for.

/// The most transfers, accounts or external ids in one request.
pub const BATCH_LENGTH_MAX: usize = 16_384;

/// The most events or balances in one page.
pub const PAGE_LENGTH_MAX: u32 = 65_536;

/// A log entry takes no further request once it has this many transfers.
pub const ENTRY_TRANSFERS_MAX: usize = 1 << 18;

/// The transfers without an answer that one connection may have at one shard. It is both the
/// client's window and the node's limit: one entry commits while the next one fills.
pub const CONNECTION_TRANSFERS_MAX: usize = 2 * ENTRY_TRANSFERS_MAX;

/// The same for all connections of a shard. One connection gets at most half of what is free.
pub const SHARD_TRANSFERS_MAX: usize = 2 * CONNECTION_TRANSFERS_MAX;

/// The same for all shards of a node. One shard gets at most half of what is free.
pub const NODE_TRANSFERS_MAX: usize = 2 * SHARD_TRANSFERS_MAX;

/// The limits allow one client to send this many transfers per second to one shard, while an entry
/// takes up to `COMMIT_CYCLE_MS_MAX`.
const SHARD_RATE_MIN: usize = 2_500_000;
const COMMIT_CYCLE_MS_MAX: usize = 100;

const _: () = assert!(ENTRY_TRANSFERS_MAX >= SHARD_RATE_MIN * COMMIT_CYCLE_MS_MAX / 1000);
const _: () = assert!(BATCH_LENGTH_MAX <= ENTRY_TRANSFERS_MAX);
