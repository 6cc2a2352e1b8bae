//! Decides which HTTP requests a thread refuses (journal/client-turns.md).
//!
//! The [`TurnQueue`](crate::TurnQueue) makes a token that overloads the thread wait by itself, and
//! [`DelayLimit`]s bound that wait: first by refusing its reads, and then its small writes. No turn
//! protects the replicas or the other threads, so a token's reads beyond its usual rate also yield
//! while the requests of the other tokens are slow.

mod delay_limit;
#[cfg(test)]
mod tests;
mod token_rate;

use std::time::Duration;

use foldhash::HashMap;

use self::delay_limit::DelayLimit;
use self::token_rate::{ExcessLimit, TokenRate};

/// Every rate is in requests per token and interval.
const INTERVAL: Duration = Duration::from_millis(50);

/// A longer interval counts as this many, so that the usual rates outlast the time for which a load
/// balancer ejects a node.
const INTERVAL_COUNT_MAX: f64 = 10.0;

/// A request that has waited longer for its turn is late.
const READ_DELAY_MAX: Duration = Duration::from_millis(40);
/// A shed write is resent, so serving it costs less, unless its client would time out.
const WRITE_DELAY_MAX: Duration = Duration::from_millis(300);

/// The consecutive intervals of late requests before any is refused. The queue of a stall drains
/// sooner, and the writes wait for the effect of refusing the reads.
const READ_ONSET_INTERVAL_COUNT: u32 = 10;
const WRITE_ONSET_INTERVAL_COUNT: u32 = 20;

/// Reads are also late while nearly all of their token's took this long after their admission. The
/// queue is then in the replicas, whereas a dead shard or node delays only a part of them.
const READ_LATENCY_MAX: Duration = Duration::from_millis(250);

/// Refusing fewer would not relieve a thread, whose delay then has another cause. The tokens that
/// are refused share it.
const ADMITTED_RATE_MIN: u32 = 64;

/// A request is slow if it takes this much longer than usual.
const SLOW_MARGIN: Duration = Duration::from_millis(25);

/// The tail of the reads misses its deadline long before their median rises by the margin.
const TAIL_DIVISOR: u32 = 8;

/// The excess gets no higher limit while the latency grows by more per interval.
const GROWTH_MAX: Duration = Duration::from_millis(1);

/// The time constants of the usual rates and latency in intervals, without and with a limit in force.
const AVERAGING_INTERVAL_COUNT: f64 = 80.0;
const LIMITED_AVERAGING_INTERVAL_COUNT: f64 = 1200.0;

/// The averages are unreliable until this many intervals have passed.
const WARMUP_INTERVAL_COUNT: f64 = 20.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    Read,
    Write,
    /// Never refused, since [`BatchGate`](crate::BatchGate) limits these.
    LargeBatch,
}

/// The state of a request's connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// How long it has waited for its turn.
    pub delay: Duration,
    /// Most of its streams are open, so the queue is in the client, where no delay shows it.
    pub is_crowded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShedCause {
    /// The read exceeds its token's usual rate, and the requests of other tokens are slow.
    Excess,
    /// The token has a standing queue.
    Delay,
}

/// Every time counts from its creation.
#[derive(Debug, Default)]
pub struct LoadShedder {
    tokens: HashMap<u64, TokenState>,
    excess_limit: ExcessLimit,
    /// Of the tokens that are within their usual rates.
    samples: LatencySamples,
    interval_start: Duration,
    elapsed_interval_count: f64,
    /// The tokens that had a [`DelayLimit`] in force at the end of the last interval.
    delayed_token_count: u32,
    /// Of the reads of the last interval, with their delays.
    mean_latency: Option<Duration>,
    usual_latency: Duration,
}

#[derive(Debug, Default)]
struct TokenState {
    rate: TokenRate,
    reads: DelayLimit,
    writes: DelayLimit,
    /// In the current interval.
    lowest_delay: Option<Duration>,
    answered_count: u32,
    timely_count: u32,
    /// In the last interval that had requests, or answers.
    has_standing_queue: bool,
    has_late_answers: bool,
    has_recent_writes: bool,
}

#[derive(Debug, Default)]
struct LatencySamples {
    request_count: u32,
    slow_count: u32,
    read_count: u32,
    /// A slow read adds only the threshold, so that a fault has little weight.
    latency_sum: Duration,
}

impl LoadShedder {
    pub fn admit_request(
        &mut self,
        class: RequestClass,
        token: u64,
        Backlog { delay, is_crowded }: Backlog,
        now: Duration,
    ) -> Result<(), ShedCause> {
        if now >= self.interval_start + INTERVAL {
            self.finish_interval(now);
        }
        let state = self.tokens.entry(token).or_default();
        state.lowest_delay = Some(state.lowest_delay.map_or(delay, |lowest| lowest.min(delay)));
        state.rate.count_request();
        if class != RequestClass::Read && !state.rate.has_excess() {
            self.samples.request_count += 1;
            self.samples.slow_count += u32::from(delay > SLOW_MARGIN);
        }
        let count_min = ADMITTED_RATE_MIN.div_ceil(self.delayed_token_count.max(1));
        let is_admitted = match class {
            RequestClass::Read if !state.rate.admit_read(&self.excess_limit, now) => {
                return Err(ShedCause::Excess);
            }
            RequestClass::Read => {
                // A client that only reads fills its streams in order to read as fast as it can.
                let blocks_writes = is_crowded && state.has_recent_writes;
                let is_late = delay > READ_DELAY_MAX || state.has_late_answers || blocks_writes;
                state.reads.admit_request(is_late, count_min)
            }
            RequestClass::Write => state.writes.admit_request(delay > WRITE_DELAY_MAX, count_min),
            RequestClass::LargeBatch => true,
        };
        if is_admitted { Ok(()) } else { Err(ShedCause::Delay) }
    }

    /// Whether `token` is far above its usual rate.
    pub fn has_excess(&self, token: u64) -> bool {
        self.tokens.get(&token).is_some_and(|state| state.rate.has_excess())
    }

    /// Whether every recent request of `token` has waited for as long as a late read.
    pub fn has_standing_queue(&self, token: u64) -> bool {
        self.tokens.get(&token).is_some_and(|state| state.has_standing_queue)
    }

    /// `latency` is the time from the read's admission until it was answered or abandoned, and `delay`
    /// is that of its admission.
    pub fn record_read_latency(&mut self, token: u64, delay: Duration, latency: Duration) {
        let Some(state) = self.tokens.get_mut(&token) else { return };
        state.answered_count += 1;
        state.timely_count += u32::from(latency <= READ_LATENCY_MAX);
        if !state.rate.has_excess() {
            let threshold = self.usual_latency + SLOW_MARGIN;
            self.samples.request_count += 1;
            self.samples.slow_count += u32::from(delay + latency > threshold);
            self.samples.read_count += 1;
            self.samples.latency_sum += threshold.min(delay + latency);
        }
    }

    fn finish_interval(&mut self, now: Duration) {
        let duration = now - std::mem::replace(&mut self.interval_start, now);
        let interval_count = duration.div_duration_f64(INTERVAL).min(INTERVAL_COUNT_MAX);
        self.elapsed_interval_count += interval_count;
        let is_warmup = self.elapsed_interval_count < WARMUP_INTERVAL_COUNT;
        let averaging_count = match self.excess_limit.is_in_force() {
            true => LIMITED_AVERAGING_INTERVAL_COUNT,
            false => AVERAGING_INTERVAL_COUNT,
        };
        let weight = interval_count / averaging_count.min(self.elapsed_interval_count);

        // Refusing the excess of a sole token would favor no other.
        let allows_any_rate = is_warmup || self.tokens.len() == 1;
        self.tokens.retain(|_, state| {
            let has_request = state.finish_interval();
            state.rate.finish_interval(interval_count, allows_any_rate);
            if !state.is_delayed() {
                state.rate.update_usual_rate(&self.excess_limit, weight);
            }
            has_request || state.rate.has_usual_rate()
        });
        self.delayed_token_count = self.tokens.values().filter(|it| it.is_delayed()).count() as u32;

        let samples = std::mem::take(&mut self.samples);
        let latency = samples.latency_sum.checked_div(samples.read_count);
        let previous_latency = std::mem::replace(&mut self.mean_latency, latency);
        let are_slow = samples.slow_count > samples.request_count / TAIL_DIVISOR;
        let rates = self.tokens.values().map(|state| &state.rate);
        let has_relief = are_slow && self.excess_limit.lower_limit(rates.clone());
        // A limit that rose until requests are slow would by then be far above the capacity.
        let may_rise = !are_slow && latency <= previous_latency.map(|it| it + GROWTH_MAX);
        self.excess_limit.relax_limit(rates, may_rise);

        // Under a limit, a longer latency is usual only if no further refusal can shorten it.
        if let Some(latency) = latency
            && (!self.excess_limit.is_in_force()
                || latency < self.usual_latency
                || are_slow && !has_relief)
        {
            self.usual_latency = self.usual_latency.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        }
    }
}

impl TokenState {
    fn is_delayed(&self) -> bool {
        self.reads.is_in_force() || self.writes.is_in_force()
    }

    /// Returns whether the interval had a request.
    fn finish_interval(&mut self) -> bool {
        self.has_recent_writes = self.writes.has_requests();
        self.reads.finish_interval(READ_ONSET_INTERVAL_COUNT);
        self.writes.finish_interval(WRITE_ONSET_INTERVAL_COUNT);
        let timely_count = std::mem::take(&mut self.timely_count);
        if let answered_count @ 1.. = std::mem::take(&mut self.answered_count) {
            self.has_late_answers = timely_count * TAIL_DIVISOR < answered_count;
        }
        let Some(delay) = self.lowest_delay.take() else { return false };
        self.has_standing_queue = delay > READ_DELAY_MAX;
        true
    }
}
