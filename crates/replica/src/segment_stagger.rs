//! Spreads the segment writes of a node's replicas over time.
//!
//! Equally loaded shards fill their segments together, and so do the replicas of one shard. Their
//! writes would then take every core and the disk at once. Only the time of a write differs between
//! replicas, never its contents. See journal/segment-stagger.md.

use std::time::Duration;

use bursa_protocol::{NodeId, ShardId};

/// The longest that a full segment waits, so that an idle shard still writes it.
const DELAY_MAX: Duration = Duration::from_secs(2);

/// 2^16 divided by the golden ratio, whose multiples are evenly spread.
const PHASE_STEP: u32 = 40_503;
const PHASE_COUNT: u32 = 1 << 16;

#[derive(Default)]
pub struct SegmentStagger {
    full_since: Option<Duration>,
}

impl SegmentStagger {
    /// Whether a full segment has waited for the replica's share of `DELAY_MAX`, or of the time that
    /// the next segment takes to fill.
    pub fn is_write_due(
        &mut self,
        (shard, node): (ShardId, NodeId),
        unwritten_count: u64,
        segment_length: u64,
        now: Duration,
    ) -> bool {
        let Some(excess_count) = unwritten_count.checked_sub(segment_length) else {
            self.full_since = None;
            return false;
        };
        let phase = shard.wrapping_mul(PHASE_STEP).wrapping_add(node.wrapping_mul(PHASE_COUNT / 6));
        let phase = phase % PHASE_COUNT;
        excess_count >= segment_length * u64::from(phase) / u64::from(PHASE_COUNT)
            || now >= *self.full_since.get_or_insert(now) + DELAY_MAX * phase / PHASE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT_LENGTH: u64 = 1000;

    /// Returns the step at which each of 32 shards first writes, in ascending order.
    fn list_write_steps(get_state: impl Fn(u64) -> (u64, Duration)) -> Vec<u64> {
        let find_step = |shard| {
            let mut stagger = SegmentStagger::default();
            (0..=100).find(|&step| {
                let (unwritten_count, now) = get_state(step);
                stagger.is_write_due((shard, 4), unwritten_count, SEGMENT_LENGTH, now)
            })
        };
        let mut steps = Vec::from_iter((0..32).map(|shard| find_step(shard).unwrap()));
        steps.sort_unstable();
        steps
    }

    #[test]
    fn busy_and_idle_shards_write_apart_and_within_the_limits() {
        let busy = list_write_steps(|step| (SEGMENT_LENGTH + 10 * step, Duration::ZERO));
        let idle = list_write_steps(|step| (SEGMENT_LENGTH, DELAY_MAX * step as u32 / 100));
        for steps in [busy, idle] {
            assert!(steps.windows(2).all(|pair| pair[0] < pair[1]), "{steps:?}");
        }
    }

    #[test]
    fn each_segment_has_its_own_delay() {
        let mut stagger = SegmentStagger::default();
        let mut is_due = |count, now| stagger.is_write_due((1, 0), count, SEGMENT_LENGTH, now);
        assert!(!is_due(SEGMENT_LENGTH, Duration::ZERO));
        assert!(is_due(SEGMENT_LENGTH, DELAY_MAX));
        assert!(!is_due(SEGMENT_LENGTH - 1, 2 * DELAY_MAX));
        assert!(!is_due(SEGMENT_LENGTH, 3 * DELAY_MAX));
    }
}
