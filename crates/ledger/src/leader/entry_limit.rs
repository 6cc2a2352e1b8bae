//! Adapts the number of transfers per entry to how long entries take to commit.
//!
//! With one entry in flight, a distant follower or a busy shard needs large entries. On a node that
//! is short of CPU they only cost memory and cache misses. See journal/overload.md.

use std::fmt;
use std::time::Duration;

use bursa_protocol::BATCH_LENGTH_MAX;

/// The commit time that a full entry may take beyond the term's shortest.
const TARGET_DELAY_MIN: Duration = Duration::from_millis(200);

/// On a large cluster, an entry and its acknowledgement each wait up to a fifth of a block.
const TARGET_DELAY_BLOCKS: f64 = 0.4;

#[derive(Clone)]
pub struct EntryLimit {
    transfer_count: usize,
    transfer_count_min: usize,
    transfer_count_max: usize,
    target_delay: Duration,
    commit_time_min: Duration,
    built_at: Duration,
    is_entry_full: bool,
}

impl EntryLimit {
    pub fn new(block_interval: Duration, transfer_count_max: usize) -> Self {
        let transfer_count_min = BATCH_LENGTH_MAX.min(transfer_count_max);
        let block_delay = block_interval.mul_f64(TARGET_DELAY_BLOCKS);
        Self {
            transfer_count: transfer_count_min,
            transfer_count_min,
            transfer_count_max,
            target_delay: block_delay.max(TARGET_DELAY_MIN),
            commit_time_min: Duration::MAX,
            built_at: Duration::ZERO,
            is_entry_full: false,
        }
    }

    pub fn get_transfer_count(&self) -> usize {
        self.transfer_count
    }

    pub fn record_build(&mut self, queued_count: usize, now: Duration) {
        self.built_at = now;
        self.is_entry_full = queued_count >= self.transfer_count;
    }

    /// Scales the limit toward the target delay, by at most a factor of 2.
    pub fn record_commit(&mut self, now: Duration) {
        let commit_time = now.saturating_sub(self.built_at);
        self.commit_time_min = self.commit_time_min.min(commit_time);
        if self.is_entry_full {
            let ratio = self.target_delay.div_duration_f64(commit_time - self.commit_time_min);
            let scaled_count = (self.transfer_count as f64 * ratio.clamp(0.5, 2.0)) as usize;
            self.transfer_count =
                scaled_count.clamp(self.transfer_count_min, self.transfer_count_max);
        }
    }
}

impl fmt::Debug for EntryLimit {
    /// Omits the timing, because the model checker identifies a state by this output.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("EntryLimit").field(&self.transfer_count).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSFER_COUNT_MAX: usize = 1 << 17;

    /// Returns the limit after one empty entry and `entry_count` full ones.
    fn run_entries(entry_count: u32, round_trip: Duration, transfer_time: Duration) -> usize {
        let mut limit = EntryLimit::new(Duration::from_millis(500), TRANSFER_COUNT_MAX);
        for index in 0..=entry_count {
            let transfer_count = if index == 0 { 0 } else { limit.get_transfer_count() };
            limit.record_build(transfer_count, Duration::ZERO);
            limit.record_commit(round_trip + transfer_time * transfer_count as u32);
        }
        limit.get_transfer_count()
    }

    #[test]
    fn a_fast_node_reaches_the_maximum_in_three_entries_at_any_round_trip() {
        for round_trip in [1, 100, 1000].map(Duration::from_millis) {
            assert_eq!(run_entries(3, round_trip, Duration::from_micros(1)), TRANSFER_COUNT_MAX);
        }
    }

    #[test]
    fn a_slow_node_settles_at_the_target_delay() {
        let round_trip = Duration::from_millis(1);
        assert!(run_entries(20, round_trip, Duration::from_micros(5)).abs_diff(40_000) <= 1);
        assert_eq!(run_entries(20, round_trip, Duration::from_micros(50)), BATCH_LENGTH_MAX);
    }
}
