//! Limits the rate of a node's scrubbing, and gives its shards turns.

use std::time::Duration;

use bursa_protocol::ShardId;

#[derive(Default)]
pub struct ScrubPacer {
    next_start: Duration,
    /// The total of scrubbed bytes that `next_start` accounts for.
    paid_bytes: u64,
    /// The shard whose turn it is, or the lowest above it.
    pub next_shard: ShardId,
}

impl ScrubPacer {
    /// Whether a job may start. A job is paid for afterwards, with a pause that fits its size.
    pub fn is_due(&mut self, total_bytes: u64, bytes_per_second: u64, now: Duration) -> bool {
        let unpaid_bytes = total_bytes - std::mem::replace(&mut self.paid_bytes, total_bytes);
        if unpaid_bytes > 0 {
            let seconds = unpaid_bytes as f64 / bytes_per_second.max(1) as f64;
            self.next_start = self.next_start.max(now) + Duration::from_secs_f64(seconds);
        }
        bytes_per_second > 0 && now >= self.next_start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_earns_no_burst() {
        let (mut pacer, at) = (ScrubPacer::default(), Duration::from_secs);
        assert!(pacer.is_due(0, 100, at(50)));
        assert!(!pacer.is_due(300, 100, at(51)));
        assert!(!pacer.is_due(300, 100, at(53)));
        assert!(pacer.is_due(300, 100, at(54)));
        assert!(!pacer.is_due(300, 0, at(99)));
    }
}
