//! The state of the node's WAL queue, as its replicas see it.

use std::time::Duration;

/// An append that takes longer than this makes the node unfit to take over leaderships.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Above this, followers drop appends, and their leaders resend them later.
const PENDING_BYTES_MAX: usize = 64 << 20;

/// Counts appends. A record is durable once the append that holds it is.
pub type AppendSequence = u64;

#[derive(Clone, Copy, Default)]
pub struct WalStatus {
    /// The durable end, which is also a lower bound on the position of any new record.
    pub position: u64,
    /// The position at which the newest file starts.
    pub file_start: u64,
    /// Records below this position may be damaged.
    pub damage_end: u64,
    /// Records below this position are too old to rely on.
    pub expired_end: u64,
    /// The records of this append survive a power loss, but its end may not be recorded yet.
    pub synced_sequence: AppendSequence,
    pub durable_sequence: AppendSequence,
    pub last_latency: Duration,
    pub is_out_of_space: bool,
    pub busy_since: Option<Duration>,
    pub pending_bytes: usize,
}

impl WalStatus {
    pub fn is_durable(&self, append: AppendSequence) -> bool {
        append <= self.durable_sequence
    }

    /// Returns the lowest position that a replica should need, given a limit of `length_max`.
    pub fn get_oldest_allowed(&self, length_max: u64) -> u64 {
        self.position.saturating_sub(length_max).max(self.damage_end).max(self.expired_end)
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        self.get_busy_duration(now) >= STALL_TIMEOUT
    }

    /// Returns how long the unfinished append has taken so far.
    pub fn get_busy_duration(&self, now: Duration) -> Duration {
        self.busy_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    pub fn is_congested(&self) -> bool {
        self.is_out_of_space || self.pending_bytes > PENDING_BYTES_MAX
    }
}
