//! Decides when the node builds entries, appends to the WAL and sends.
//!
//! Its leaders build their entries together, in a round. One append holds those, and whatever its
//! followers have received since the previous one. When it completes, one packet per peer carries the
//! entries, the acknowledgements and the pair messages.
//!
//! The next round starts when the WAL is free. It waits longer only if the fixed costs of the rounds,
//! which larger rounds would save, exceed the idle time of the core's thread. See journal/pacing.md.

use std::time::Duration;

use crate::outbox::DeferredWork;
use crate::wal_status::WalStatus;

/// The CPU time that an entry or a pair message takes on all core threads, whatever it holds.
const ENTRY_COST: Duration = Duration::from_micros(110);
const MESSAGE_COST: Duration = Duration::from_micros(12);

/// These mostly cost the kernel and other threads, so they are divided by the node's cores.
const APPEND_COST: Duration = Duration::from_micros(400);
const PACKET_COST: Duration = Duration::from_micros(280);
const CORE_COUNT_MAX: usize = 8;

/// The fixed costs may always take this share of the thread. A thread that is busy with other work, or
/// whose host is slow to wake it, would gain little from longer waits.
const BUDGET_PERMILLE_MIN: u32 = 333;

/// The resolution of the server's timers. A shorter wait would take this long, so it is omitted.
const WAIT_MIN: Duration = Duration::from_millis(1);

/// A cross-shard transfer takes three rounds and up to four flushes, which must fit in 4 blocks.
const ROUNDS_PER_BLOCK_MIN: u32 = 5;

/// Up to this many peers, each gets a packet after every append, and pair messages share those.
const SMALL_PEER_COUNT: u32 = 8;

/// Records wait half a round for their append, up to this. From `LONG_INTERVAL_MIN` on, that wait grows
/// by a third of the interval's excess.
const SHORT_GATHERING_MAX: Duration = Duration::from_millis(8);
const LONG_INTERVAL_MIN: Duration = Duration::from_millis(32);

/// An append of this size amortizes its cost, and a hot shard is waiting for it.
const FULL_APPEND_BYTES: usize = 384 << 10;

pub struct Pacer {
    fixed_interval: Option<Duration>,
    interval_max: Duration,
    core_count: u32,
    /// A moving average.
    busy_permille: u32,
    peer_count: u32,
    /// The fixed costs since the last round.
    cost: Duration,
    /// When idle time has covered the earlier costs. It lags by up to `interval_max`, so that a burst
    /// or a round of seals delays nothing.
    budget_time: Duration,
    interval: Duration,
    next_append: Duration,
    pub last_round: Duration,
    pub next_round: Duration,
    pub next_flush: Duration,
}

impl Pacer {
    pub fn new(
        fixed_interval: Option<Duration>,
        block_interval: Duration,
        core_count: usize,
    ) -> Self {
        Self {
            fixed_interval,
            interval_max: (block_interval / ROUNDS_PER_BLOCK_MIN).max(WAIT_MIN),
            core_count: core_count.clamp(1, CORE_COUNT_MAX) as u32,
            busy_permille: 0,
            peer_count: 0,
            cost: Duration::ZERO,
            budget_time: Duration::ZERO,
            interval: fixed_interval.unwrap_or_default(),
            next_append: Duration::ZERO,
            last_round: Duration::ZERO,
            next_round: Duration::ZERO,
            next_flush: Duration::ZERO,
        }
    }

    pub fn set_peer_count(&mut self, peer_count: u32) {
        self.peer_count = peer_count;
    }

    /// Takes the share of recent time in which the core's thread ran or waited for a CPU.
    pub fn record_load(&mut self, busy_permille: u32) {
        self.busy_permille = (3 * self.busy_permille + busy_permille.min(1000)) / 4;
    }

    fn is_small(&self) -> bool {
        self.peer_count <= SMALL_PEER_COUNT
    }

    /// Returns the least time between the last round and the next one.
    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    /// Returns the least time between two appends, unless the second is that of a round.
    pub fn get_append_interval(&self) -> Duration {
        let excess = self.interval.saturating_sub(LONG_INTERVAL_MIN);
        omit_short_wait((self.interval / 2).min(SHORT_GATHERING_MAX) + excess / 3)
    }

    /// Returns when the next round may start. Its entries would only wait for a running append, so it
    /// starts after that, unless the disk stalls.
    pub fn get_round_time(&self, wal: &WalStatus) -> Duration {
        let append_timeout = wal.busy_since.map(|start| start + self.interval_max);
        self.next_round.max(append_timeout.unwrap_or_default())
    }

    pub fn record_entry(&mut self) {
        self.cost += ENTRY_COST;
    }

    /// Keeps the costs since the last round from delaying the next one.
    pub fn discard_cost(&mut self) {
        self.cost = Duration::ZERO;
    }

    /// The round's append gathers nothing further, since its entries leave only after it.
    pub fn record_round(&mut self, now: Duration) {
        let idle_permille = (1000 - self.busy_permille).max(BUDGET_PERMILLE_MIN);
        // On a single core, the node's other threads and the kernel run in that idle time too.
        let budget_permille = idle_permille * self.core_count.min(2) / 2;
        let duration = std::mem::take(&mut self.cost) * 1000 / budget_permille;
        let start = self.budget_time.max(now.saturating_sub(self.interval_max));
        self.budget_time = (start + duration.min(self.interval_max)).min(now + self.interval_max);
        let interval = omit_short_wait(self.budget_time.saturating_sub(now));
        self.interval = self.fixed_interval.unwrap_or(interval);
        (self.last_round, self.next_round, self.next_append) = (now, now + self.interval, now);
    }

    /// A node that only follows or relays has the same budget, so its rounds pass without entries.
    pub fn poll_empty_round(&mut self, now: Duration, wal: &WalStatus) {
        if self.fixed_interval.is_none() && now > self.last_round && now >= self.get_round_time(wal)
        {
            self.record_round(now);
        }
    }

    /// Returns when a WAL append of `size_bytes` may start.
    pub fn get_append_time(&self, size_bytes: usize) -> Duration {
        if size_bytes >= FULL_APPEND_BYTES { Duration::ZERO } else { self.next_append }
    }

    pub fn record_append(&mut self, now: Duration) {
        self.cost += APPEND_COST / self.core_count;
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

    pub fn record_flush(&mut self, now: Duration, work: DeferredWork) {
        self.cost +=
            PACKET_COST * work.packet_count / self.core_count + MESSAGE_COST * work.message_count;
        self.next_flush = now
            + match self.is_small() {
                // The next append normally completes before this.
                true => self.get_append_interval().min(SHORT_GATHERING_MAX) * 2,
                // A relayed message takes two flushes.
                false => omit_short_wait(self.interval / 2),
            };
    }
}

fn omit_short_wait(wait: Duration) -> Duration {
    if wait < WAIT_MIN { Duration::ZERO } else { wait }
}

#[cfg(test)]
mod tests;
