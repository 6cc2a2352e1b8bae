//! Decides when the node's leaders build entries.
//!
//! They all do so together, in a round, so that one WAL write and one packet per peer carry the
//! entries of every shard. Frequent rounds cut latency; rare ones cut the cost per transfer.

use std::time::Duration;

use crate::executor::TICK_INTERVAL;

const INTERVAL_MIN: Duration = Duration::from_millis(3);

/// Up to this many peers, packets are too few to be worth delaying.
const SMALL_PEER_COUNT: u32 = 8;

/// On larger clusters a round costs packets to and from every peer, at up to 150 µs each.
const INTERVAL_PER_PEER: Duration = Duration::from_millis(6);

/// A cross-shard transfer takes three rounds and up to four flushes, which must fit in 4 blocks.
const ROUNDS_PER_BLOCK_MIN: u32 = 5;

/// Above this load the interval grows. On a small cluster, the short rounds of light traffic keep
/// the core a third busy by themselves.
const BUSY_PERCENT_THRESHOLD: u32 = 20;
const SMALL_BUSY_PERCENT_THRESHOLD: u32 = 45;

/// What full load adds to the interval, in multiples of its idle length.
const GROWTH_AT_FULL_LOAD: u32 = 20;

/// From this load on, the node uses its worker threads.
const SATURATED_PERCENT: u32 = 65;

/// A round's wake-ups and pair messages mostly cost other threads and nodes, so the core's own load
/// understates them. The interval therefore also follows the records that the node applies.
const RECORDS_PER_SECOND_LOW: f64 = 400_000.0;
const RECORDS_PER_SECOND_HIGH: f64 = 2_800_000.0;
const INTERVAL_AT_HIGH_RATE: Duration = Duration::from_millis(40);

pub struct Pacer {
    fixed_interval: Option<Duration>,
    interval_max: Duration,
    /// A moving average.
    busy_percent: u32,
    /// A moving average, with the time and the total of its last sample.
    records_per_second: f64,
    last_sample: (Duration, u64),
    peer_count: u32,
    pub next_round: Duration,
    pub next_flush: Duration,
}

impl Pacer {
    pub fn new(fixed_interval: Option<Duration>, block_interval: Duration) -> Self {
        Self {
            fixed_interval,
            interval_max: (block_interval / ROUNDS_PER_BLOCK_MIN).max(INTERVAL_MIN),
            busy_percent: 0,
            records_per_second: 0.0,
            last_sample: (Duration::ZERO, 0),
            peer_count: 0,
            next_round: Duration::ZERO,
            next_flush: Duration::ZERO,
        }
    }

    pub fn set_peer_count(&mut self, peer_count: u32) {
        self.peer_count = peer_count;
    }

    pub fn record_load(&mut self, busy_percent: u8) {
        self.busy_percent = (3 * self.busy_percent + u32::from(busy_percent)) / 4;
    }

    /// Takes the total of the node's replicas, which jumps when one is installed or removed.
    pub fn record_event_count(&mut self, event_count: u64, now: Duration) {
        let (last_time, last_count) = std::mem::replace(&mut self.last_sample, (now, event_count));
        let elapsed = (now - last_time).max(TICK_INTERVAL);
        let rate = event_count.saturating_sub(last_count) as f64 / elapsed.as_secs_f64();
        let average = (3.0 * self.records_per_second + rate) / 4.0;
        self.records_per_second = average.min(RECORDS_PER_SECOND_HIGH);
    }

    pub fn is_core_saturated(&self) -> bool {
        self.busy_percent >= SATURATED_PERCENT
    }

    fn get_rate_interval(&self) -> Duration {
        let excess = (self.records_per_second - RECORDS_PER_SECOND_LOW).max(0.0);
        INTERVAL_AT_HIGH_RATE.mul_f64(excess / (RECORDS_PER_SECOND_HIGH - RECORDS_PER_SECOND_LOW))
    }

    pub fn get_interval(&self) -> Duration {
        let (idle_interval, threshold) = match self.peer_count {
            ..=SMALL_PEER_COUNT => (INTERVAL_MIN, SMALL_BUSY_PERCENT_THRESHOLD),
            count => (INTERVAL_PER_PEER * count, BUSY_PERCENT_THRESHOLD),
        };
        let excess_percent = self.busy_percent.saturating_sub(threshold);
        let interval = idle_interval
            + idle_interval * GROWTH_AT_FULL_LOAD * excess_percent / (100 - threshold);
        self.fixed_interval.unwrap_or(interval.max(self.get_rate_interval()).min(self.interval_max))
    }

    pub fn record_round(&mut self, now: Duration) {
        self.next_round = now + self.get_interval();
    }

    pub fn record_flush(&mut self, now: Duration) {
        if self.peer_count > SMALL_PEER_COUNT {
            self.next_flush = now + self.get_interval();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_high_record_rate_lengthens_the_interval() {
        let get_interval_ms = |records_per_tick: u64| {
            let mut pacer = Pacer::new(None, Duration::from_millis(500));
            for tick in 1..100 {
                pacer.record_event_count(records_per_tick * u64::from(tick), TICK_INTERVAL * tick);
            }
            pacer.get_interval().as_millis()
        };
        assert_eq!([0, 40_000, 161_000, 900_000].map(get_interval_ms), [3, 3, 20, 40]);
    }
}
