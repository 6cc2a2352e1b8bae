//! Decides when the node's leaders build entries.
//!
//! They all do so together, in a round, so that one WAL write and one packet per peer carry the
//! entries of every shard. Frequent rounds cut latency; rare ones cut the cost per transfer. The
//! interval follows the time that the core's thread is measured to be busy, so it suits fast and
//! slow machines alike, and the rate of records. See journal/pacing.md.

use std::time::Duration;

use crate::timing::TICK_INTERVAL;

/// A round costs packets to and from every peer.
const INTERVAL_PER_PEER: Duration = Duration::from_micros(400);
const INTERVAL_MIN: Duration = Duration::from_millis(1);

/// A round's wake-ups and pair messages mostly cost other threads and nodes, so the core's own load
/// understates them. The rate of records also keeps the intervals of all nodes alike.
const RECORDS_PER_SECOND_LOW: f64 = 400_000.0;
const RECORDS_PER_SECOND_HIGH: f64 = 2_000_000.0;
const INTERVAL_AT_HIGH_RATE: Duration = Duration::from_millis(32);

/// A cross-shard transfer takes three rounds and up to four flushes, which must fit in 4 blocks.
const ROUNDS_PER_BLOCK_MIN: u32 = 5;

/// Up to this many peers, packets are too few to be worth delaying.
const SMALL_PEER_COUNT: u32 = 8;

/// Short rounds have no time to spare. Longer ones spend a third of the rest on gathering records,
/// so that the rounds of several peers share an append and their acknowledgements a poll.
const UNGATHERED_INTERVAL_MAX: Duration = Duration::from_millis(8);

/// An append of this size amortizes its cost, and a hot shard is waiting for it.
const FULL_APPEND_BYTES: usize = 384 << 10;

pub struct Pacer {
    fixed_interval: Option<Duration>,
    interval_max: Duration,
    /// A moving average.
    busy_permille: u32,
    /// A moving average, with the time and the total of its last sample.
    records_per_second: f64,
    last_sample: (Duration, u64),
    peer_count: u32,
    next_append: Duration,
    pub last_round: Duration,
    pub next_round: Duration,
    pub next_flush: Duration,
}

impl Pacer {
    pub fn new(fixed_interval: Option<Duration>, block_interval: Duration) -> Self {
        Self {
            fixed_interval,
            interval_max: (block_interval / ROUNDS_PER_BLOCK_MIN).max(INTERVAL_MIN),
            busy_permille: 0,
            records_per_second: 0.0,
            last_sample: (Duration::ZERO, 0),
            peer_count: 0,
            next_append: Duration::ZERO,
            last_round: Duration::ZERO,
            next_round: Duration::ZERO,
            next_flush: Duration::ZERO,
        }
    }

    pub fn set_peer_count(&mut self, peer_count: u32) {
        self.peer_count = peer_count;
    }

    pub fn record_load(&mut self, busy_permille: u32) {
        self.busy_permille = (3 * self.busy_permille + busy_permille.min(1000)) / 4;
    }

    /// Takes the total of the node's replicas, which jumps when one is installed or removed.
    pub fn record_event_count(&mut self, event_count: u64, now: Duration) {
        let (last_time, last_count) = std::mem::replace(&mut self.last_sample, (now, event_count));
        let elapsed = (now - last_time).max(TICK_INTERVAL);
        let rate = event_count.saturating_sub(last_count) as f64 / elapsed.as_secs_f64();
        let average = (3.0 * self.records_per_second + rate) / 4.0;
        self.records_per_second = average.min(RECORDS_PER_SECOND_HIGH);
    }

    /// Returns the time in which the node can afford a packet to every peer. It grows without bound
    /// as the core thread runs out of idle time.
    fn get_packet_interval(&self) -> Duration {
        let unloaded = (INTERVAL_PER_PEER * self.peer_count).max(INTERVAL_MIN);
        unloaded * 1_000_000 / (1000 - self.busy_permille).max(1).pow(2)
    }

    fn get_rate_interval(&self) -> Duration {
        let excess = (self.records_per_second - RECORDS_PER_SECOND_LOW).max(0.0);
        INTERVAL_AT_HIGH_RATE.mul_f64(excess / (RECORDS_PER_SECOND_HIGH - RECORDS_PER_SECOND_LOW))
    }

    pub fn get_interval(&self) -> Duration {
        // A relayed message takes two flushes, so more rounds would not speed it up.
        let flush_count = if self.peer_count > SMALL_PEER_COUNT { 2 } else { 1 };
        self.limit_interval(
            (self.get_packet_interval() * flush_count).max(self.get_rate_interval()),
        )
    }

    fn limit_interval(&self, interval: Duration) -> Duration {
        self.fixed_interval.unwrap_or(interval.min(self.interval_max))
    }

    /// The round's append gathers nothing further, since its entries leave only after it.
    pub fn record_round(&mut self, now: Duration) {
        self.next_append = now;
        (self.last_round, self.next_round) = (now, now + self.get_interval());
    }

    /// Returns when a WAL append of `size_bytes` may start.
    pub fn get_append_time(&self, size_bytes: usize) -> Duration {
        if size_bytes >= FULL_APPEND_BYTES { Duration::ZERO } else { self.next_append }
    }

    pub fn record_append(&mut self, now: Duration) {
        self.next_append = now + self.get_interval().saturating_sub(UNGATHERED_INTERVAL_MAX) / 3;
    }

    pub fn record_flush(&mut self, now: Duration) {
        if self.peer_count > SMALL_PEER_COUNT {
            self.next_flush = now + self.limit_interval(self.get_packet_interval());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_interval(peer_count: u32, busy_permille: u32, records_per_tick: u64) -> Duration {
        let mut pacer = Pacer::new(None, Duration::from_millis(500));
        pacer.set_peer_count(peer_count);
        for tick in 1..100 {
            pacer.record_load(busy_permille);
            pacer.record_event_count(records_per_tick * u64::from(tick), TICK_INTERVAL * tick);
        }
        pacer.get_interval()
    }

    #[test]
    fn the_interval_grows_with_each_cost_up_to_a_fifth_of_a_block() {
        let base = get_interval(5, 200, 0);
        assert_eq!(get_interval(0, 0, 0), INTERVAL_MIN);
        assert!(get_interval(14, 200, 0) > base);
        assert!(get_interval(5, 400, 0) > base);
        assert_eq!(get_interval(5, 200, 10_000), base);
        assert_eq!(get_interval(5, 200, 121_000).as_millis(), 16);
        assert_eq!(get_interval(5, 200, 1_000_000), INTERVAL_AT_HIGH_RATE);
        assert_eq!(get_interval(5, 1000, 0), Duration::from_millis(100));
    }
}
