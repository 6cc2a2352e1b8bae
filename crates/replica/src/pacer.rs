//! Decides when the node builds entries, appends to the WAL and sends.
//!
//! Its leaders build their entries together, in a round. One append holds those, and whatever its
//! followers have received since the previous one. When it completes, one packet per peer carries the
//! entries, the acknowledgements and the pair messages. Short intervals cut latency; long ones cut the
//! cost per transfer. They follow the rates of records and reads and the measured load of the core's
//! thread, and are zero on an idle node. See journal/pacing.md.

use std::time::Duration;

use crate::timing::TICK_INTERVAL;

/// A round costs packets to and from every peer.
const INTERVAL_PER_PEER: Duration = Duration::from_micros(400);

/// The resolution of the server's timers. A shorter wait would take this long, so it is omitted.
const WAIT_MIN: Duration = Duration::from_millis(1);

/// A round's wake-ups and pair messages mostly cost other threads and nodes, so the core's own load
/// understates them. The rate of records also keeps the intervals of all nodes alike.
/// Each point has a rate per second and an interval, and the interval is linear in between.
const RATE_POINTS: [(f64, Duration); 5] = [
    (0.0, Duration::ZERO),
    (5_000.0, Duration::from_millis(2)),
    (100_000.0, Duration::from_millis(6)),
    (200_000.0, Duration::from_millis(16)),
    (RECORDS_PER_SECOND_MAX, Duration::from_millis(32)),
];
const RECORDS_PER_SECOND_MAX: f64 = 2_000_000.0;

/// Many small reads take most of a machine's CPU time on its client threads, so rounds then yield theirs.
/// The interval grows by this for each read per second beyond the free rate (journal/connection-pacing.md).
const INTERVAL_PER_READ_RATE: Duration = Duration::from_micros(1);
const FREE_READS_PER_SECOND: f64 = 10_000.0;
const READS_PER_SECOND_MAX: f64 = 30_000.0;

/// An entry costs its three replicas about 100 µs, whatever it holds. So each one beyond a free number
/// delays the next round, up to a multiple of the rate's interval, which is zero on an idle node.
const INTERVAL_PER_ENTRY: Duration = Duration::from_micros(900);
const FREE_ENTRIES_PER_ROUND: u32 = 64;
const ENTRY_INTERVAL_FACTOR_MAX: u32 = 16;

/// A cross-shard transfer takes three rounds and up to four flushes, which must fit in 4 blocks.
const ROUNDS_PER_BLOCK_MIN: u32 = 5;

/// Up to this many peers, each gets a packet after every append, and pair messages share those.
const SMALL_PEER_COUNT: u32 = 8;

/// From this rate on, a node of a large cluster has something for most of its peers in every round.
const ALL_PEERS_RECORDS_PER_SECOND: f64 = 2_500.0;

/// Records wait half a round for their append, up to this. From `LONG_INTERVAL_MIN` on, that wait grows
/// by a third of the interval's excess.
const SHORT_GATHERING_MAX: Duration = Duration::from_millis(8);
const LONG_INTERVAL_MIN: Duration = Duration::from_millis(32);

/// An append of this size amortizes its cost, and a hot shard is waiting for it.
const FULL_APPEND_BYTES: usize = 384 << 10;

pub struct Pacer {
    fixed_interval: Option<Duration>,
    interval_max: Duration,
    /// A moving average.
    busy_permille: u32,
    record_rate: AverageRate,
    read_rate: AverageRate,
    peer_count: u32,
    next_append: Duration,
    pub last_round: Duration,
    pub next_round: Duration,
    pub next_flush: Duration,
}

/// A moving average of a counter's rate.
#[derive(Default)]
struct AverageRate {
    per_second: f64,
    /// The time and the counter's total.
    last_sample: (Duration, u64),
}

impl Pacer {
    pub fn new(fixed_interval: Option<Duration>, block_interval: Duration) -> Self {
        Self {
            fixed_interval,
            interval_max: (block_interval / ROUNDS_PER_BLOCK_MIN).max(WAIT_MIN),
            busy_permille: 0,
            record_rate: AverageRate::default(),
            read_rate: AverageRate::default(),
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
        self.record_rate.record_total(event_count, now, RECORDS_PER_SECOND_MAX);
    }

    /// Takes the total since the node started.
    pub fn record_read_count(&mut self, read_count: u64, now: Duration) {
        self.read_rate.record_total(read_count, now, READS_PER_SECOND_MAX);
    }

    pub fn get_records_per_second(&self) -> f64 {
        self.record_rate.per_second
    }

    /// Returns the time in which the node can afford a packet to every peer. It grows without bound
    /// as the core thread runs out of idle time.
    fn get_packet_interval(&self) -> Duration {
        let unloaded = INTERVAL_PER_PEER * self.peer_count;
        let loaded = unloaded * 1_000_000 / (1000 - self.busy_permille).max(1).pow(2);
        // With many peers, the packets also cost time that the core's load does not show.
        let traffic_share = (self.record_rate.per_second / ALL_PEERS_RECORDS_PER_SECOND).min(1.0);
        loaded - unloaded + unloaded.mul_f64(if self.is_small() { 0.0 } else { traffic_share })
    }

    fn is_small(&self) -> bool {
        self.peer_count <= SMALL_PEER_COUNT
    }

    fn get_rate_interval(&self) -> Duration {
        let get_increase = |points: &[(f64, Duration)]| {
            let ((low_rate, low), (high_rate, high)) = (points[0], points[1]);
            let share = (self.record_rate.per_second - low_rate) / (high_rate - low_rate);
            (high - low).mul_f64(share.clamp(0.0, 1.0))
        };
        RATE_POINTS.windows(2).map(get_increase).sum()
    }

    /// Returns the least time between two rounds.
    pub fn get_interval(&self) -> Duration {
        // A relayed message takes two flushes, so more rounds would not speed it up.
        let flush_count = if self.is_small() { 1 } else { 2 };
        let excess_read_rate = (self.read_rate.per_second - FREE_READS_PER_SECOND).max(0.0);
        let rate_interval =
            self.get_rate_interval().max(INTERVAL_PER_READ_RATE.mul_f64(excess_read_rate));
        self.limit_interval((self.get_packet_interval() * flush_count).max(rate_interval))
    }

    fn limit_interval(&self, interval: Duration) -> Duration {
        self.fixed_interval.unwrap_or(omit_short_wait(interval.min(self.interval_max)))
    }

    /// Returns the least time between two appends, unless the second is that of a round.
    pub fn get_append_interval(&self) -> Duration {
        let interval = self.get_interval();
        let excess = interval.saturating_sub(LONG_INTERVAL_MIN);
        omit_short_wait((interval / 2).min(SHORT_GATHERING_MAX) + excess / 3)
    }

    /// The round's append gathers nothing further, since its entries leave only after it.
    pub fn record_round(&mut self, now: Duration, entry_count: u32) {
        let entry_interval = (INTERVAL_PER_ENTRY
            * entry_count.saturating_sub(FREE_ENTRIES_PER_ROUND))
        .min(self.get_rate_interval() * ENTRY_INTERVAL_FACTOR_MAX);
        let interval = self.get_interval().max(self.limit_interval(entry_interval));
        (self.last_round, self.next_round, self.next_append) = (now, now + interval, now);
    }

    /// Returns when a WAL append of `size_bytes` may start.
    pub fn get_append_time(&self, size_bytes: usize) -> Duration {
        if size_bytes >= FULL_APPEND_BYTES { Duration::ZERO } else { self.next_append }
    }

    pub fn record_append(&mut self, now: Duration) {
        let interval = self.get_append_interval();
        // An append shortly before a round would only delay that of the round.
        let is_round_near = (now..now + interval * 3 / 2).contains(&self.next_round);
        self.next_append = if is_round_near { self.next_round } else { now + interval };
    }

    /// The packets that a durable append releases take the waiting messages with them.
    pub fn record_append_completion(&mut self) {
        if self.is_small() {
            self.next_flush = Duration::ZERO;
        }
    }

    pub fn record_flush(&mut self, now: Duration) {
        self.next_flush = now
            + match self.is_small() {
                // The next append normally completes before this.
                true => self.get_append_interval().min(SHORT_GATHERING_MAX) * 2,
                false => self.limit_interval(self.get_packet_interval()),
            };
    }
}

impl AverageRate {
    fn record_total(&mut self, total: u64, now: Duration, per_second_max: f64) {
        let (last_time, last_total) = std::mem::replace(&mut self.last_sample, (now, total));
        let elapsed = (now - last_time).max(TICK_INTERVAL);
        let rate = total.saturating_sub(last_total) as f64 / elapsed.as_secs_f64();
        self.per_second = ((3.0 * self.per_second + rate) / 4.0).min(per_second_max);
    }
}

fn omit_short_wait(wait: Duration) -> Duration {
    if wait < WAIT_MIN { Duration::ZERO } else { wait }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_interval(peer_count: u32, busy_permille: u32, records_per_tick: u64) -> Duration {
        create_pacer(peer_count, busy_permille, records_per_tick).get_interval()
    }

    fn create_pacer(peer_count: u32, busy_permille: u32, records_per_tick: u64) -> Pacer {
        let mut pacer = Pacer::new(None, Duration::from_millis(500));
        pacer.set_peer_count(peer_count);
        for tick in 1..100 {
            pacer.record_load(busy_permille);
            pacer.record_event_count(records_per_tick * u64::from(tick), TICK_INTERVAL * tick);
        }
        pacer
    }

    #[test]
    fn the_interval_grows_with_each_cost_up_to_a_fifth_of_a_block() {
        let base = get_interval(5, 200, 0);
        assert_eq!(get_interval(5, 100, 200), Duration::ZERO);
        assert_eq!(get_interval(31, 10, 1), Duration::ZERO);
        assert_eq!(get_interval(31, 0, 300).as_millis(), 24);
        assert!(get_interval(14, 200, 0) > base);
        assert!(get_interval(5, 400, 0) > base);
        assert_eq!(get_interval(5, 200, 100), base);
        assert_eq!(get_interval(5, 200, 10_500).as_millis(), 6);
        assert_eq!(get_interval(5, 200, 115_000).as_millis(), 24);
        assert_eq!(get_interval(5, 200, 1_000_000), Duration::from_millis(32));
        assert_eq!(get_interval(5, 1000, 0), Duration::from_millis(100));
    }

    #[test]
    fn only_a_high_rate_of_reads_lengthens_the_interval() {
        let get_interval_ms = |reads_per_second: f64| {
            let mut pacer = create_pacer(5, 0, 0);
            for now in (1..100).map(|tick| TICK_INTERVAL * tick) {
                pacer.record_read_count((reads_per_second * now.as_secs_f64()) as u64, now);
            }
            pacer.get_interval().as_millis()
        };
        assert_eq!([9_000.0, 15_500.0, 1e6].map(get_interval_ms), [0, 5, 20]);
    }

    #[test]
    fn only_many_entries_of_a_loaded_node_delay_its_next_round() {
        let get_delay_ms = |records_per_tick, entry_count| {
            let mut pacer = create_pacer(5, 0, records_per_tick);
            pacer.record_round(Duration::ZERO, entry_count);
            pacer.next_round.as_millis()
        };
        assert_eq!(get_delay_ms(0, 700), 0);
        assert_eq!([1, 64, 164, 700].map(|count| get_delay_ms(21_000, count)), [16, 16, 90, 100]);
    }

    #[test]
    fn a_round_has_two_appends_and_the_second_does_not_delay_the_next_round() {
        let millis = Duration::from_millis;
        let mut pacer = Pacer::new(Some(millis(6)), millis(500));
        pacer.record_round(millis(100), 1);
        assert_eq!(pacer.get_append_time(1), millis(100));
        pacer.record_append(millis(100));
        assert_eq!(pacer.get_append_time(1), millis(103));
        assert_eq!(pacer.get_append_time(FULL_APPEND_BYTES), Duration::ZERO);
        pacer.record_append(millis(104));
        assert_eq!(pacer.get_append_time(1), pacer.next_round);
    }
}
