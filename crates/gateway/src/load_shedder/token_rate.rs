//! Tells a storm of requests from a token's usual load, which may be just as heavy: the storm is new.

use std::time::Duration;

use super::{ADMITTED_RATE_MIN, INTERVAL};

/// A token that offers no more than this has no excess.
const LIGHT_RATE_MAX: f64 = ADMITTED_RATE_MIN as f64;

/// With `LIGHT_RATE_MAX` on each of a machine's threads, a storm would keep more reads than the usual
/// load has.
const LIMIT_MIN: f64 = 8.0;

/// Covers random arrivals, and the clients of a failed node.
const USUAL_FACTOR_MAX: f64 = 1.5;

/// The usual requests of this many intervals may arrive at once, as they do after a stall.
const BURST_INTERVAL_COUNT: f64 = 4.0;

/// Where any rate is allowed, the usual one rises at once to keep it below this multiple.
const ALLOWED_FACTOR_MAX: f64 = 1.4;

/// A higher rate counts as this multiple of the usual one, so that a storm does not become usual before
/// it is noticed.
const SAMPLE_FACTOR_MAX: f64 = 2.0;

/// A storm arrives in bursts, so one quiet interval must not lift the limit.
const QUIET_INTERVAL_COUNT_MIN: u32 = 40;

const DECREASE_FACTOR: f64 = 0.5;
const INCREASE_FACTOR: f64 = 1.07;

/// The rate of reads that each token with an excess gets, unless its usual rate allows more.
#[derive(Debug, Default)]
pub(super) struct ExcessLimit {
    /// Absent while nothing is refused.
    rate: Option<f64>,
    /// The consecutive intervals in which no token came near its limit.
    quiet_interval_count: u32,
}

/// The requests of one token.
#[derive(Debug, Default)]
pub(super) struct TokenRate {
    /// In the current interval.
    offered_count: u32,
    /// In the last complete interval.
    offered_rate: f64,
    usual_rate: f64,
    /// A leaky bucket of the requests beyond the usual rate.
    excess_count: f64,
    /// The reads that the limit admitted at `credit_time`. It spreads the refusals over an interval.
    credit: f64,
    credit_time: Duration,
}

impl TokenRate {
    pub fn count_request(&mut self) {
        self.offered_count += 1;
    }

    pub fn admit_read(&mut self, limit: &ExcessLimit, now: Duration) -> bool {
        if !limit.is_in_force() || !self.has_excess() {
            return true;
        }
        let rate = self.get_rate_max(limit.rate);
        let elapsed = now - std::mem::replace(&mut self.credit_time, now);
        self.credit = rate.min(self.credit + rate * elapsed.div_duration_f64(INTERVAL));
        let is_admitted = self.credit >= 1.0;
        self.credit -= f64::from(is_admitted);
        is_admitted
    }

    pub fn has_excess(&self) -> bool {
        self.excess_count > self.get_burst_count()
    }

    pub fn has_usual_rate(&self) -> bool {
        self.usual_rate >= 1.0
    }

    /// Ends an interval that has lasted `interval_count` times its nominal duration.
    pub fn finish_interval(&mut self, interval_count: f64, allows_any_rate: bool) {
        self.offered_rate = f64::from(std::mem::take(&mut self.offered_count)) / interval_count;
        if allows_any_rate {
            self.usual_rate = self.usual_rate.max(self.offered_rate / ALLOWED_FACTOR_MAX);
        }
        let excess_rate = self.offered_rate - self.get_rate_max(Some(LIGHT_RATE_MAX));
        let count_max = 2.0 * self.get_burst_count();
        self.excess_count =
            (self.excess_count + excess_rate * interval_count).clamp(0.0, count_max);
    }

    /// Moves the usual rate toward the last one by `weight`, unless that has exceeded `limit`.
    pub fn update_usual_rate(&mut self, limit: &ExcessLimit, weight: f64) {
        if !self.has_excess() || self.offered_rate <= self.get_rate_max(limit.rate) {
            let rate_max = SAMPLE_FACTOR_MAX * self.usual_rate.max(LIGHT_RATE_MAX);
            self.usual_rate += (self.offered_rate.min(rate_max) - self.usual_rate) * weight;
        }
    }

    fn get_rate_max(&self, limit: Option<f64>) -> f64 {
        limit.unwrap_or(f64::INFINITY).max(USUAL_FACTOR_MAX * self.usual_rate)
    }

    fn get_burst_count(&self) -> f64 {
        LIGHT_RATE_MAX.max(BURST_INTERVAL_COUNT * self.usual_rate)
    }
}

impl ExcessLimit {
    pub fn is_in_force(&self) -> bool {
        self.rate.is_some()
    }

    /// Limits the busiest of the tokens that have an excess. Returns false if none is admitted.
    pub fn lower_limit<'a>(&mut self, tokens: impl Iterator<Item = &'a TokenRate>) -> bool {
        let admitted_rates = tokens.filter(|token| token.has_excess()).filter_map(|token| {
            let rate = token.offered_rate.min(token.get_rate_max(self.rate));
            (rate > token.get_rate_max(Some(LIMIT_MIN))).then_some(rate)
        });
        let Some(rate) = admitted_rates.reduce(f64::max) else { return false };
        self.rate = Some(LIMIT_MIN.max(rate * DECREASE_FACTOR));
        true
    }

    /// Lifts a limit that has long been unused. Raises one that is used, if it `may_rise`.
    pub fn relax_limit<'a>(
        &mut self,
        mut tokens: impl Iterator<Item = &'a TokenRate>,
        may_rise: bool,
    ) {
        let Some(rate) = self.rate else { return };
        if tokens.any(|it| it.has_excess() && it.offered_rate * 1.25 >= it.get_rate_max(self.rate))
        {
            self.quiet_interval_count = 0;
            self.rate = Some(if may_rise { rate * INCREASE_FACTOR } else { rate });
        } else if self.quiet_interval_count < QUIET_INTERVAL_COUNT_MIN {
            self.quiet_interval_count += 1;
        } else {
            *self = Self::default();
        }
    }
}
