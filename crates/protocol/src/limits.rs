//! The sizes of the queues that a transfer passes between a client and a log entry.
//!
//! Each must hold what the one before it lets through, or it refuses transfers that the shard has
//! time for.

/// The most transfers, accounts or external ids in one request.
pub const BATCH_LENGTH_MAX: usize = 16_384;

/// The most events or balances in one page.
pub const PAGE_LENGTH_MAX: u32 = 65_536;

/// A log entry takes no further request once it has this many transfers.
pub const ENTRY_TRANSFERS_MAX: usize = 1 << 16;

/// The most transfers that a shard queues, however fast it is. Below this, their delay limits them.
pub const SHARD_TRANSFERS_MAX: usize = 1 << 20;

const _: () = assert!(BATCH_LENGTH_MAX <= ENTRY_TRANSFERS_MAX);
