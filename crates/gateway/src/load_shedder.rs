//! Refuses requests while a thread is overloaded (journal/edge-overload.md), in this order: the reads
//! by which tokens exceed their usual rates, the other reads, and then the writes likewise.

mod rate_limiter;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::rate_limiter::RateLimiter;

/// The time from one call of [`LoadShedder::record_delay`] until the next is due.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// The lowest delay of an interval counts, since a burst or a stall drains by itself.
const INTERVAL: Duration = Duration::from_millis(50);

const READ_DELAY_MAX: Duration = Duration::from_millis(10);
/// A refused read misses every deadline, so the usual ones are refused only to protect the writes.
const USUAL_READ_DELAY_MAX: Duration = Duration::from_millis(40);
const WRITE_DELAY_MAX: Duration = Duration::from_millis(60);

/// The further decreases of the reads in an interval whose delay is long and growing.
const LONG_QUEUE_STEP_COUNT: u32 = 3;

/// No limit rises while the delay or the latency grows by more per interval.
const GROWTH_MAX: Duration = Duration::from_millis(1);

/// A read is slow if it takes this much longer than usual. That reveals the queues of other threads
/// and nodes, but also a fault, so slow reads never limit a token's usual rate.
const SLOW_READ_MARGIN: Duration = Duration::from_millis(25);

/// Reads count as slow if more than one in this many is. Their tail misses its deadline long before
/// their median rises by the margin.
const SLOW_READ_DIVISOR: u32 = 8;

/// The time constants of the usual rates and latency, without and with a limit in force.
const AVERAGING_TIME: Duration = Duration::from_secs(4);
const LIMITED_AVERAGING_TIME: Duration = Duration::from_secs(60);

/// The averages are unreliable until this long after the first request.
const WARMUP_TIME: Duration = Duration::from_secs(1);

/// The usual rates must outlast the time for which a load balancer ejects an overloaded node.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    Read,
    Write,
    /// Never refused, since [`BatchGate`](crate::BatchGate) limits these.
    LargeBatch,
}

/// Every time counts from its creation.
#[derive(Debug, Default)]
pub struct LoadShedder {
    reads: RateLimiter,
    writes: RateLimiter,
    interval: IntervalSamples,
    interval_start: Duration,
    last_sample: Duration,
    last_request: Duration,
    /// The lowest delay of the last complete interval.
    standing_delay: Duration,
    /// Of the reads of that interval.
    mean_latency: Option<Duration>,
    usual_latency: Duration,
}

#[derive(Debug, Default)]
struct IntervalSamples {
    lowest_delay: Option<Duration>,
    has_large_batch: bool,
    read_count: u32,
    slow_read_count: u32,
    /// A slow read adds only the threshold, so that a fault has little weight.
    latency_sum: Duration,
}

impl LoadShedder {
    /// `token` identifies the request's token.
    pub fn admit_request(&mut self, class: RequestClass, token: u64) -> bool {
        self.last_request = self.last_sample;
        match class {
            RequestClass::Read => self.reads.admit_request(token),
            RequestClass::Write => self.writes.admit_request(token),
            RequestClass::LargeBatch => {
                self.interval.has_large_batch = true;
                true
            }
        }
    }

    /// Whether it can be dropped.
    pub fn is_idle(&self) -> bool {
        self.last_sample > self.last_request + IDLE_TIMEOUT
    }

    pub fn has_standing_queue(&self) -> bool {
        self.standing_delay > READ_DELAY_MAX
    }

    /// Records the time from a read's admission until it was answered or abandoned.
    pub fn record_read_latency(&mut self, latency: Duration) {
        let threshold = self.usual_latency + SLOW_READ_MARGIN;
        self.interval.read_count += 1;
        self.interval.slow_read_count += u32::from(latency > threshold);
        self.interval.latency_sum += latency.min(threshold);
    }

    /// Takes a sample of how long a task that became runnable has waited for the thread.
    pub fn record_delay(&mut self, delay: Duration, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.last_sample, now);
        for limiter in [&mut self.reads, &mut self.writes] {
            limiter.add_credit(elapsed.div_duration_f64(INTERVAL));
        }
        let lowest_delay = self.interval.lowest_delay.map_or(delay, |lowest| lowest.min(delay));
        self.interval.lowest_delay = Some(lowest_delay);
        if now >= self.interval_start + INTERVAL {
            self.finish_interval(lowest_delay, now);
        }
    }

    fn finish_interval(&mut self, delay: Duration, now: Duration) {
        let samples = std::mem::take(&mut self.interval);
        let duration = now - std::mem::replace(&mut self.interval_start, now);
        let latency = samples.latency_sum.checked_div(samples.read_count);
        let previous_delay = std::mem::replace(&mut self.standing_delay, delay);
        let previous_latency = std::mem::replace(&mut self.mean_latency, latency);
        // A queue that has lost a quarter within one interval needs no further refusals.
        let is_draining = delay < previous_delay * 3 / 4;
        // A limit that rose until the threshold would by then be far above the capacity.
        let is_delay_growing = delay > previous_delay + GROWTH_MAX;
        let is_latency_growing = latency > previous_latency.map(|it| it + GROWTH_MAX);
        let flow_count = self.reads.count_active_tokens()
            + self.writes.count_active_tokens()
            + usize::from(samples.has_large_batch);
        // The replicas serve writes first, so a sole reader delays only itself.
        let are_reads_slow = now >= WARMUP_TIME
            && self.reads.count_active_tokens() > 1
            && samples.slow_read_count > samples.read_count / SLOW_READ_DIVISOR;

        let Self { reads, writes, .. } = self;
        let interval_count = duration.div_duration_f64(INTERVAL);
        reads.measure_rates(interval_count);
        writes.measure_rates(interval_count);
        let has_relief;
        if delay > READ_DELAY_MAX {
            // The usual reads yield only to a queue that is long or does not shrink. One
            // interval does not show that, since a stall of the thread can fill it.
            let is_short =
                delay.min(previous_delay) <= USUAL_READ_DELAY_MAX && !writes.is_limited();
            let is_tolerable = is_short || delay < previous_delay.min(WRITE_DELAY_MAX);
            has_relief =
                is_draining || reads.lower_excess() || is_tolerable || reads.lower_usual_share();
            // An interval lasts at least as long as the delay, so single steps would fall behind.
            if !is_short && delay > previous_delay.max(WRITE_DELAY_MAX) {
                for _ in 0..LONG_QUEUE_STEP_COUNT {
                    if !reads.lower_excess() {
                        reads.lower_usual_share();
                    }
                }
            }
            if is_short && !is_delay_growing {
                reads.raise_limits(false);
            }
        } else {
            has_relief = are_reads_slow && reads.lower_excess();
            if !writes.is_limited() && !is_delay_growing {
                reads.raise_limits(!are_reads_slow && !is_latency_growing);
            }
        }
        if delay <= WRITE_DELAY_MAX && !is_delay_growing {
            writes.raise_limits(true);
        } else if delay > WRITE_DELAY_MAX && !has_relief && !writes.lower_excess() {
            writes.lower_usual_share();
        }

        let is_limited = reads.is_limited() || writes.is_limited();
        let averaging_time = if is_limited { LIMITED_AVERAGING_TIME } else { AVERAGING_TIME };
        let weight = duration.div_duration_f64(averaging_time.min(now)).min(1.0);
        if flow_count > 0 {
            reads.update_usual_rates(weight, now < WARMUP_TIME);
            writes.update_usual_rates(weight, now < WARMUP_TIME);
        }
        // Under a limit, a longer latency is usual only if no further refusal can shorten it.
        if let Some(latency) = latency
            && (!is_limited || latency < self.usual_latency || are_reads_slow && !has_relief)
        {
            self.usual_latency = self.usual_latency.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        }
    }
}
