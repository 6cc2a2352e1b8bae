//! Protects a node from clients that resend large batches without waiting.
//!
//! Parsing such batches can take all the CPU, so that every batch is answered too late or is shed, and
//! is sent again. Once a token's batches are wasted, only a limited number of them are open, and the
//! others wait unread. The newest goes first, since its client will still wait for the answer.

use std::collections::VecDeque;
use std::time::Duration;

/// A batch that gets no turn within this time is refused.
pub const BATCH_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// While the CPU is not the cause, batches may wait for a dead shard, which no limit helps.
const UNSATURATED_LIMIT_MIN: f64 = 16.0;

/// Each wasted batch lowers the limit by one, so it settles where one in 17 is wasted.
const GROWTH_PER_ANSWER: f64 = 1.0 / 16.0;

/// This long after the last wasted batch, the limit doubles per round trip. At the slow growth, the
/// limit that one failover leaves would starve a steady stream of batches for minutes.
const RECOVERY_DELAY: Duration = Duration::from_secs(1);

/// The limit is lifted this long after the last wasted batch, once no batch waits.
const LIMIT_DURATION: Duration = Duration::from_secs(2);

/// The large batches of one token.
pub struct BatchGate<Waiter> {
    open_count: usize,
    /// With the time of the last wasted batch.
    limit: Option<(f64, Duration)>,
    waiters: VecDeque<Waiter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchEnd {
    Answered,
    /// Most of its rows were answered with `overloaded`.
    Shed,
    Abandoned,
}

impl BatchEnd {
    /// For an answered batch of `row_count` rows.
    pub fn from_shed_count(shed_count: usize, row_count: usize) -> Self {
        if shed_count > row_count / 2 { Self::Shed } else { Self::Answered }
    }
}

impl<Waiter> Default for BatchGate<Waiter> {
    fn default() -> Self {
        Self { open_count: 0, limit: None, waiters: VecDeque::new() }
    }
}

impl<Waiter> BatchGate<Waiter> {
    /// Whether it can be dropped. Valid once [`Self::grant_turn`] has returned `None`.
    pub fn is_idle(&self) -> bool {
        self.open_count == 0
    }

    /// First drops the oldest waiters for which `has_left` is true.
    pub fn push_waiter(
        &mut self,
        waiter: Waiter,
        has_left: impl Fn(&Waiter) -> bool,
        now: Duration,
    ) {
        while self.waiters.pop_front_if(|waiter| has_left(waiter)).is_some() {}
        if self.waiters.is_empty() {
            self.limit.take_if(|(_, wasted_at)| now > *wasted_at + LIMIT_DURATION);
        }
        self.waiters.push_back(waiter);
    }

    /// Opens the batch of the returned waiter. Call it until `None` after any change.
    pub fn grant_turn(&mut self) -> Option<Waiter> {
        let has_room = self.limit.is_none_or(|(limit, _)| self.open_count < limit as usize);
        let waiter = self.waiters.pop_back_if(|_| has_room)?;
        self.open_count += 1;
        Some(waiter)
    }

    /// Takes back the turn of a waiter that has left.
    pub fn return_turn(&mut self) {
        self.open_count -= 1;
    }

    /// `is_saturated` says whether the thread that served the batch has a standing queue.
    pub fn close_batch(&mut self, end: BatchEnd, is_saturated: bool, now: Duration) {
        self.open_count -= 1;
        if end == BatchEnd::Abandoned || end == BatchEnd::Shed && is_saturated {
            let limit = self.limit.map_or(f64::INFINITY, |(limit, _)| limit);
            let limit_min = if is_saturated { 1.0 } else { UNSATURATED_LIMIT_MIN.min(limit + 1.0) };
            self.limit = Some(((limit - 1.0).min(self.open_count as f64).max(limit_min), now));
        } else if let Some((limit, wasted_at)) = &mut self.limit {
            *limit += if now > *wasted_at + RECOVERY_DELAY { 1.0 } else { GROWTH_PER_ANSWER };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many batches are open after 100 have ended with `end`, while others wait.
    fn count_open_batches(gate: &mut BatchGate<()>, end: BatchEnd, is_saturated: bool) -> usize {
        for _ in 0..100 {
            (0..50).for_each(|_| gate.push_waiter((), |()| false, Duration::ZERO));
            while gate.grant_turn().is_some() {}
            gate.close_batch(end, is_saturated, Duration::ZERO);
        }
        while gate.grant_turn().is_some() {}
        gate.open_count
    }

    #[test]
    fn only_a_saturated_thread_lowers_the_limit_below_16_or_for_a_shed_batch() {
        assert_eq!(count_open_batches(&mut BatchGate::default(), BatchEnd::Shed, false), 4900);
        let mut gate = BatchGate::default();
        assert_eq!(count_open_batches(&mut gate, BatchEnd::Shed, true), 1);
        assert_eq!(count_open_batches(&mut gate, BatchEnd::Abandoned, false), 16);
        assert_eq!(count_open_batches(&mut gate, BatchEnd::Abandoned, true), 1);
    }

    #[test]
    fn the_limit_doubles_per_round_trip_once_no_batch_is_wasted() {
        let mut gate = BatchGate::default();
        assert_eq!(count_open_batches(&mut gate, BatchEnd::Abandoned, true), 1);
        for expected_count in [2, 4, 8, 16] {
            for _ in 0..gate.open_count {
                gate.close_batch(BatchEnd::Answered, true, 2 * RECOVERY_DELAY);
            }
            while gate.grant_turn().is_some() {}
            assert_eq!(gate.open_count, expected_count);
        }
    }
}
