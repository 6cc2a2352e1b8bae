//! The limits of one class of requests. Every rate is in requests per token and interval.

use foldhash::HashMap;

/// Refusing so few would not relieve a thread, whose delay then has another cause.
const LIMIT_MIN: f64 = 64.0;

/// The limit of a token that offers more can fall to this. With `LIMIT_MIN` on each of a machine's threads,
/// a storm would keep more reads than the usual load has.
const EXCESS_LIMIT_MIN: f64 = 8.0;

/// Credit is added at each sample, so the refusals spread over the interval. This much can be saved.
const CREDIT_MAX: f64 = 256.0;

/// Covers random arrivals, and the clients of a failed node.
const USUAL_FACTOR_MAX: f64 = 1.5;

/// A sole token's usual rate rises at once to keep its rate below this multiple.
const SOLE_FACTOR_MAX: f64 = 1.4;

/// A storm arrives in bursts, so one quiet interval must not lift the limits.
const QUIET_INTERVAL_COUNT_MIN: u32 = 40;

/// A higher rate counts as this multiple of the usual one, so that a storm does not become usual before
/// it is noticed.
const SAMPLE_FACTOR_MAX: f64 = 2.0;

const EXCESS_DECREASE_FACTOR: f64 = 0.5;
const USUAL_DECREASE_FACTOR: f64 = 0.8;
const INCREASE_FACTOR: f64 = 1.07;

#[derive(Debug, Default)]
pub(super) struct RateLimiter {
    /// Absent while nothing is refused.
    limits: Option<Limits>,
    tokens: HashMap<u64, TokenState>,
    /// The consecutive intervals in which no token came near its limit.
    quiet_interval_count: u32,
}

/// A token gets the higher of the two.
#[derive(Clone, Copy, Debug)]
struct Limits {
    common_rate: f64,
    /// Multiplies the token's usual rate.
    usual_factor: f64,
}

#[derive(Debug, Default)]
struct TokenState {
    /// In the current interval.
    offered_count: u32,
    /// In the last complete interval.
    offered_rate: f64,
    usual_rate: f64,
    /// The part of `CREDIT_MAX` that is used. It is negative after a long time between samples.
    debt: f64,
}

impl Limits {
    const NONE: Self = Self { common_rate: f64::INFINITY, usual_factor: USUAL_FACTOR_MAX };

    fn get_limit(self, token: &TokenState) -> f64 {
        let limit_min = if token.offered_rate <= LIMIT_MIN { LIMIT_MIN } else { 0.0 };
        self.common_rate.max(self.usual_factor * token.usual_rate).max(limit_min)
    }

    fn get_admitted_rate(self, token: &TokenState) -> f64 {
        token.offered_rate.min(self.get_limit(token))
    }
}

impl RateLimiter {
    pub fn admit_request(&mut self, token: u64) -> bool {
        let token = self.tokens.entry(token).or_default();
        token.offered_count += 1;
        let is_admitted = self.limits.is_none() || token.debt < CREDIT_MAX;
        token.debt += f64::from(is_admitted && self.limits.is_some());
        is_admitted
    }

    pub fn is_limited(&self) -> bool {
        self.limits.is_some()
    }

    pub fn count_active_tokens(&self) -> usize {
        self.tokens.values().filter(|token| token.offered_count > 0).count()
    }

    pub fn add_credit(&mut self, interval_count: f64) {
        let Some(limits) = self.limits else { return };
        for token in self.tokens.values_mut() {
            token.debt = token.debt.max(0.0) - limits.get_limit(token) * interval_count;
        }
    }

    /// Ends an interval that has lasted `interval_count` times its nominal duration.
    pub fn measure_rates(&mut self, interval_count: f64) {
        let allows_excess = self.tokens.len() == 1
            && self.limits.is_none_or(|limits| limits.usual_factor >= USUAL_FACTOR_MAX);
        for token in self.tokens.values_mut() {
            token.offered_rate =
                f64::from(std::mem::take(&mut token.offered_count)) / interval_count;
            // A sole token's excess would be refused in favor of no other token.
            if allows_excess {
                token.usual_rate = token.usual_rate.max(token.offered_rate / SOLE_FACTOR_MAX);
            }
        }
        let is_quiet = self.limits.is_some_and(|limits| {
            self.tokens.values().all(|token| token.offered_rate * 1.25 < limits.get_limit(token))
        });
        self.quiet_interval_count = if is_quiet { self.quiet_interval_count + 1 } else { 0 };
    }

    /// Limits the busiest of the tokens that exceed their usual rates. Returns false if there is none.
    pub fn lower_excess(&mut self) -> bool {
        let limits = self.limits.unwrap_or(Limits::NONE);
        let floor = Limits { common_rate: EXCESS_LIMIT_MIN, ..limits };
        let rates = self.tokens.values().filter_map(|token| {
            Some(limits.get_admitted_rate(token)).filter(|&rate| rate > floor.get_limit(token))
        });
        let Some(rate) = rates.reduce(f64::max) else { return false };
        self.limits = Some(Limits {
            common_rate: EXCESS_LIMIT_MIN.max(rate * EXCESS_DECREASE_FACTOR),
            ..limits
        });
        true
    }

    /// Limits every token to a smaller part of its usual rate. Returns false if all are at
    /// `LIMIT_MIN`. It must follow a [`Self::lower_excess`] that has returned false.
    pub fn lower_usual_share(&mut self) -> bool {
        let limits = self.limits.unwrap_or(Limits::NONE);
        let factors = self.tokens.values().filter_map(|token| {
            let rate = limits.get_admitted_rate(token);
            (rate > LIMIT_MIN).then(|| rate / token.usual_rate)
        });
        let Some(factor) = factors.reduce(f64::max) else { return false };
        self.limits = Some(Limits {
            common_rate: EXCESS_LIMIT_MIN,
            usual_factor: factor * USUAL_DECREASE_FACTOR,
        });
        true
    }

    /// Restores the usual rates first, and then the excess if `allows_excess`.
    pub fn raise_limits(&mut self, allows_excess: bool) {
        let Some(limits) = &mut self.limits else { return };
        if self.quiet_interval_count >= QUIET_INTERVAL_COUNT_MIN {
            self.limits = None;
        } else if limits.usual_factor < USUAL_FACTOR_MAX {
            limits.usual_factor = USUAL_FACTOR_MAX.min(limits.usual_factor * INCREASE_FACTOR);
        } else if allows_excess && self.quiet_interval_count == 0 {
            limits.common_rate *= INCREASE_FACTOR;
        }
    }

    /// Moves the usual rate of each token that is within its limit toward its last rate, by `weight`.
    pub fn update_usual_rates(&mut self, weight: f64, is_warmup: bool) {
        let limits = self.limits.unwrap_or(Limits::NONE);
        self.tokens.retain(|_, token| {
            if token.offered_rate <= limits.get_limit(token) {
                let rate_max = SAMPLE_FACTOR_MAX * token.usual_rate.max(LIMIT_MIN);
                let rate =
                    if is_warmup { token.offered_rate } else { token.offered_rate.min(rate_max) };
                token.usual_rate += (rate - token.usual_rate) * weight;
            }
            token.offered_rate > 0.0 || token.usual_rate >= 1.0
        });
    }
}
