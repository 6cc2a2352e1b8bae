//! Lets the WAL go first on a disk that cannot take both it and the segments. Every commit waits for the
//! WAL, whereas a full segment can wait in memory. See journal/disk-contention.md.

use std::time::Duration;

/// With smaller appends, the segments are too few to be what slows the disk.
const LARGE_APPEND_BYTES: u64 = 128 << 10;
const SLOW_APPEND_LATENCY: Duration = Duration::from_millis(15);

/// After a slow append, segments are written one at a time for this long. All at once, those that
/// have waited would delay the next appends again.
const RECOVERY_DURATION: Duration = Duration::from_secs(3);

/// A replica with this many full segments writes regardless. Applying pauses at four times as many.
pub const DEFERRED_SEGMENTS_MAX: u64 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskContention {
    is_last_append_slow: bool,
    recovery_end: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentWriteMode {
    Unlimited,
    OneAtATime,
    Deferred,
}

impl DiskContention {
    pub fn record_append(&mut self, size_bytes: u64, latency: Duration, now: Duration) {
        self.is_last_append_slow =
            size_bytes >= LARGE_APPEND_BYTES && latency >= SLOW_APPEND_LATENCY;
        if self.is_last_append_slow {
            self.recovery_end = now + RECOVERY_DURATION;
        }
    }

    pub fn get_write_mode(&self, now: Duration) -> SegmentWriteMode {
        match now < self.recovery_end {
            true if self.is_last_append_slow => SegmentWriteMode::Deferred,
            true => SegmentWriteMode::OneAtATime,
            false => SegmentWriteMode::Unlimited,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::SegmentWriteMode::*;
    use super::*;

    #[test]
    fn only_a_large_and_slow_append_defers_segments_and_only_for_a_limited_time() {
        let mut contention = DiskContention::default();
        let steps = [
            (0, 4, 200, Unlimited),
            (1, 500, 3, Unlimited),
            (2, 500, 40, Deferred),
            (3, 500, 3, OneAtATime),
            (5, 500, 3, Unlimited),
            (6, 500, 40, Deferred),
        ];
        for (second, size_kib, latency_ms, expected) in steps {
            let now = Duration::from_secs(second);
            contention.record_append(size_kib << 10, Duration::from_millis(latency_ms), now);
            assert_eq!(contention.get_write_mode(now), expected, "at {second} s");
        }
        assert_eq!(contention.get_write_mode(Duration::from_secs(9)), Unlimited);
    }
}
