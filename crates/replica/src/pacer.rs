//! Decides when the node's leaders build entries.
//!
//! They all do so together, in a round, so that one WAL write and one packet per peer carry the
//! entries of every shard. Frequent rounds cut latency; rare ones cut the cost per transfer.

use std::time::Duration;

const INTERVAL_MIN: Duration = Duration::from_millis(3);

/// Up to this many peers, packets are too few to be worth delaying.
const SMALL_PEER_COUNT: u32 = 8;

/// On larger clusters a round costs packets to and from every peer, at up to 150 µs each.
const INTERVAL_PER_PEER: Duration = Duration::from_millis(6);

/// A cross-shard transfer takes three rounds and up to four flushes, which must fit in 4 blocks.
const ROUNDS_PER_BLOCK_MIN: u32 = 5;

/// Above this load the interval grows, by its idle length for each further step.
const BUSY_PERCENT_THRESHOLD: u32 = 20;
const BUSY_PERCENT_STEP: u32 = 4;

pub struct Pacer {
    fixed_interval: Option<Duration>,
    interval_max: Duration,
    /// A moving average.
    busy_percent: u32,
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

    pub fn get_interval(&self) -> Duration {
        let idle_interval = match self.peer_count {
            ..=SMALL_PEER_COUNT => INTERVAL_MIN,
            count => INTERVAL_PER_PEER * count,
        };
        let excess_percent = self.busy_percent.saturating_sub(BUSY_PERCENT_THRESHOLD);
        let interval = idle_interval + idle_interval * excess_percent / BUSY_PERCENT_STEP;
        self.fixed_interval.unwrap_or(interval.min(self.interval_max))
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
