//! The limits and the policy of a leader.

use bursa_protocol::limits::{ENTRY_TRANSFERS_MAX, SHARD_TRANSFERS_MAX};

use crate::policy::{CongestionPolicy, WindowAndPrice};

#[derive(Clone, Copy, Debug)]
pub struct LeaderOptions {
    /// Builds one entry per block. That saves messages and disk syncs, but is off because every
    /// transfer then waits for block boundaries. Turn it on where syncs are very expensive. See
    /// journal/sub-block-entries.md.
    pub seal_only: bool,
    pub policy: &'static dyn CongestionPolicy,
    /// The most transfers between two entries. A request beyond it fails with `Overloaded`, unless
    /// it is the only one.
    pub queued_transfers_max: usize,
    /// The most transfers that wait, unsaved, for their destinations.
    pub waiting_transfers_max: usize,
    /// An entry takes no further request once it has this many transfers. Larger entries overflow
    /// the CPU's caches, which slows a shard down just when it has fallen behind.
    pub entry_transfers_max: usize,
    /// The most credits in one entry.
    pub entry_credits_max: usize,
    pub entries_in_flight_max: usize,
    /// An entry follows one in flight only once this many transfers and receipts are pending. The
    /// rounds already bound the cost of entries, so a higher value only adds latency. See journal/pipeline.md.
    pub pipelined_records_min: usize,
    /// Up to this many shards, a leader probes all its peers at once and keeps every link in memory.
    pub dense_shard_count_max: u32,
    /// With more shards, a new leader awaits the first answer of at least this many peers at a time, and of
    /// eight times as many once receipts arrive.
    pub open_probes_max: u32,
    /// With more shards, the caller passes the leader a [`crate::PairSummary`] of each peer. The leader
    /// then probes only the pairs whose ends differ.
    pub receives_summaries: bool,
}

impl Default for LeaderOptions {
    fn default() -> Self {
        Self {
            seal_only: false,
            policy: &WindowAndPrice,
            queued_transfers_max: SHARD_TRANSFERS_MAX,
            waiting_transfers_max: 1 << 19,
            entry_transfers_max: ENTRY_TRANSFERS_MAX,
            entry_credits_max: ENTRY_TRANSFERS_MAX,
            entries_in_flight_max: 8,
            pipelined_records_min: 1,
            dense_shard_count_max: 256,
            open_probes_max: 32,
            receives_summaries: false,
        }
    }
}
