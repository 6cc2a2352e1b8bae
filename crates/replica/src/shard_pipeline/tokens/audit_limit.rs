//! Limits how fast tokens without the `admin` scope raise a shard's audit epoch. Each raise replaces
//! the shard's capture, and the other shards must follow it before an audit or a backup completes.

use std::time::Duration;

const STEP_MAX: u64 = 1 << 24;

/// Several times the duration of an audit, so that most end between two raises.
const RAISE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct AuditLimit {
    /// The highest epoch that was allowed, whose entry may not have been applied yet.
    allowed_epoch: u64,
    next_raise: Duration,
}

impl AuditLimit {
    pub fn can_raise(&self, now: Duration) -> bool {
        now >= self.next_raise
    }

    /// Returns `epoch`, or for too long a step 0, which raises nothing and has no capture. With `None`,
    /// the request waits for the next raise, which concurrent auditors then share.
    pub fn limit_epoch(&mut self, epoch: u64, current_epoch: u64, now: Duration) -> Option<u64> {
        if epoch <= current_epoch.max(self.allowed_epoch) {
            return Some(epoch);
        } else if epoch - current_epoch > STEP_MAX {
            return Some(0);
        } else if !self.can_raise(now) {
            return None;
        }
        (self.allowed_epoch, self.next_raise) = (epoch, now + RAISE_INTERVAL);
        Some(epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_bounded_raise_is_allowed_per_interval_and_shared_by_its_auditors() {
        let (mut limit, start) = (AuditLimit::default(), Duration::ZERO);
        assert_eq!(limit.limit_epoch(STEP_MAX + 6, 5, start), Some(0));
        assert_eq!(limit.limit_epoch(6, 5, start), Some(6));
        assert_eq!(limit.limit_epoch(6, 5, start), Some(6));
        assert_eq!(limit.limit_epoch(7, 6, start), None);
        assert_eq!(limit.limit_epoch(9, 9, start), Some(9));
        assert_eq!(limit.limit_epoch(10, 9, start + RAISE_INTERVAL), Some(10));
    }
}
