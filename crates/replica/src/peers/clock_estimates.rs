//! The wall clocks of this node and its peers.
//!
//! Two voters alone cannot tell which of their clocks is right, and the slower one decides. So a clock that is
//! known to be behind is corrected: it went back, or a majority has contradicted it.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::{NodeId, Time};

use crate::message::ClockReport;

/// A leader's clock may differ this much from that of its voters, whose reports take time to arrive.
pub const CLOCK_TOLERANCE_MS: u64 = 2000;

#[derive(Clone, Default)]
pub struct ClockEstimates {
    peers: BTreeMap<NodeId, PeerClock>,
    own: Estimate,
}

#[derive(Clone, Copy, Default)]
struct Estimate {
    reading_ms: u64,
    /// By this node's monotonic clock.
    read_at: Duration,
    /// A time that another clock had reached too, advanced by this clock's ticks but not by its jumps.
    confirmed_ms: u64,
}

#[derive(Clone, Copy, Default)]
pub struct PeerClock {
    estimate: Estimate,
    echo_ms: Option<u64>,
    /// The report was ahead of this node's clock, so it may be wrong however old it gets.
    pub was_ahead: bool,
}

pub fn is_close(left_ms: u64, right_ms: u64) -> bool {
    left_ms.abs_diff(right_ms) <= CLOCK_TOLERANCE_MS
}

impl Estimate {
    fn record_reading(&mut self, reading_ms: u64, now: Duration) {
        let mut advance_ms = reading_ms.saturating_sub(self.reading_ms);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.read_at, now));
        // A gap that both clocks have measured is a pause or a restart, and not a jump.
        if !is_close(advance_ms, elapsed.as_millis() as u64) {
            advance_ms = advance_ms.min(CLOCK_TOLERANCE_MS);
        }
        self.confirmed_ms = self.confirmed_ms.saturating_add(advance_ms);
        self.reading_ms = reading_ms;
    }

    fn compare_with(&mut self, other_ms: u64) {
        self.confirmed_ms = self.confirmed_ms.max(self.reading_ms).min(other_ms);
    }

    /// Returns 0 unless the clock is behind. A smaller lag may be the age of a report.
    fn get_floor(&self) -> u64 {
        let is_behind = self.confirmed_ms.saturating_sub(self.reading_ms) > CLOCK_TOLERANCE_MS;
        if is_behind { self.confirmed_ms } else { 0 }
    }
}

impl PeerClock {
    pub fn get_time(&self) -> u64 {
        self.estimate.reading_ms.max(self.estimate.get_floor())
    }

    /// Whether the report echoes about `own_ms`, the present reading of this node's clock.
    pub fn is_recent(&self, own_ms: u64) -> bool {
        self.echo_ms.is_some_and(|echo_ms| is_close(echo_ms, own_ms))
    }
}

impl ClockEstimates {
    pub fn get_peer(&self, peer: NodeId) -> Option<&PeerClock> {
        self.peers.get(&peer)
    }

    pub fn correct_own_time(&self, own_ms: u64) -> u64 {
        own_ms.max(self.own.get_floor())
    }

    pub fn create_report(&self, peer: NodeId, unix_ms: u64) -> ClockReport {
        ClockReport { unix_ms, echo_unix_ms: self.get_peer(peer).map(|it| it.estimate.reading_ms) }
    }

    pub fn record_report(&mut self, peer: NodeId, report: ClockReport, now: Time) {
        let own_ms = self.correct_own_time(now.unix_ms);
        let clock = self.peers.entry(peer).or_default();
        clock.estimate.record_reading(report.unix_ms, now.monotonic);
        clock.estimate.compare_with(own_ms);
        clock.echo_ms = report.echo_unix_ms;
        clock.was_ahead = report.unix_ms > own_ms.saturating_add(CLOCK_TOLERANCE_MS);
    }

    pub fn tick(&mut self, now: Time, is_reachable: impl Fn(NodeId) -> bool) {
        // Silent peers count too, or a pause of the right clocks would give the wrong ones a majority.
        let (own_ms, clock_count) = (now.unix_ms, self.peers.len() + 1);
        self.own.record_reading(own_ms, now.monotonic);
        let mut estimates = Vec::from_iter(self.peers.iter_mut().filter_map(|(&node, clock)| {
            (clock.is_recent(own_ms) && is_reachable(node)).then_some(&mut clock.estimate)
        }));
        let Some(latest_ms) = estimates.iter().map(|it| it.reading_ms).max() else { return };
        self.own.compare_with(latest_ms);

        estimates.push(&mut self.own);
        estimates.sort_unstable_by_key(|it| it.reading_ms);
        let median_ms = estimates[(estimates.len() - 1) / 2].reading_ms;
        let agreeing = estimates.iter().filter(|it| is_close(it.reading_ms, median_ms));
        if agreeing.count() > clock_count / 2 {
            estimates.into_iter().for_each(|it| it.confirmed_ms = median_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_of_five_clocks_correct_no_other_while_the_rest_are_silent() {
        let now = Time { unix_ms: 1_000_000, monotonic: Duration::ZERO };
        for (ahead_count, expected_ms) in [(2, now.unix_ms), (3, 2 * now.unix_ms)] {
            let mut clocks = ClockEstimates::default();
            for peer in 1..=4 {
                let unix_ms = if peer <= ahead_count { 2 * now.unix_ms } else { now.unix_ms };
                clocks.record_report(
                    peer,
                    ClockReport { unix_ms, echo_unix_ms: Some(now.unix_ms) },
                    now,
                );
            }
            clocks.tick(now, |peer| peer <= ahead_count);
            assert_eq!(clocks.correct_own_time(now.unix_ms), expected_ms);
        }
    }
}
