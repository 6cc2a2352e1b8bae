//! Spaces the socket polls of a thread that is short of CPU time, so that many requests share a
//! wake-up and a write (journal/connection-pacing.md).
//!
//! A thread's load is the share of the time in which it runs or waits for a CPU, plus the share that
//! a hypervisor steals from the machine. A longer interval lowers the load, so the two settle.

use std::time::Duration;

/// A thread with a lower load never delays a poll.
const LOAD_MIN: f64 = 0.4;

/// The interval at a load of 1. It grows quadratically from `LOAD_MIN` on.
const INTERVAL_MAX: Duration = Duration::from_millis(8);

/// Only open requests can share a poll. This bound spares a thread that is busy with a few large
/// requests, or with a few clients that wait for each answer.
const INTERVAL_PER_OPEN_REQUEST: Duration = Duration::from_micros(25);

/// The time constant of the load, which is sampled four times as often.
const AVERAGING_TIME: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub struct PollSchedule {
    last_poll: Duration,
    /// Its time, and the total busy time.
    last_sample: Option<(Duration, Duration)>,
    load: f64,
}

impl PollSchedule {
    /// Returns how long a thread that has run out of work should sleep before it polls its sockets.
    /// `read_busy_time` returns the total of the times that count as its load.
    pub fn take_poll_delay(
        &mut self,
        open_count: u32,
        now: Duration,
        read_busy_time: impl FnOnce() -> Duration,
    ) -> Duration {
        let is_due = self.last_sample.is_none_or(|(time, _)| now >= time + AVERAGING_TIME / 4);
        if is_due && open_count > 0 {
            self.record_sample(now, read_busy_time());
        }
        let excess = ((self.load - LOAD_MIN) / (1.0 - LOAD_MIN)).clamp(0.0, 1.0);
        let interval =
            INTERVAL_MAX.mul_f64(excess * excess).min(INTERVAL_PER_OPEN_REQUEST * open_count);
        let delay = (self.last_poll + interval).saturating_sub(now);
        self.last_poll = now + delay;
        delay
    }

    fn record_sample(&mut self, now: Duration, busy_time: Duration) {
        if let Some((time, previous)) = self.last_sample.replace((now, busy_time)) {
            let load = busy_time.saturating_sub(previous).div_duration_f64(now - time);
            let weight = (now - time).div_duration_f64(AVERAGING_TIME).min(1.0);
            self.load += weight * (load - self.load);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    #[derive(Default)]
    struct Thread {
        schedule: PollSchedule,
        now: Duration,
        busy_time: Duration,
        load: f64,
    }

    impl Thread {
        /// Polls once per `STEP` until the average has settled.
        fn run_with_load(&mut self, load: f64) {
            self.load = load;
            for _ in 0..600 {
                self.take_delay_us(STEP, 1);
            }
        }

        fn advance_time(&mut self, elapsed: Duration) {
            self.now += elapsed;
            self.busy_time += elapsed.mul_f64(self.load);
        }

        fn take_delay_us(&mut self, elapsed: Duration, open_count: u32) -> u64 {
            self.advance_time(elapsed);
            let delay = self.schedule.take_poll_delay(open_count, self.now, || self.busy_time);
            self.advance_time(delay);
            (delay.as_secs_f64() * 1e5).round() as u64 * 10
        }
    }

    #[test]
    fn open_requests_do_not_delay_a_thread_that_has_spare_time() {
        let mut thread = Thread::default();
        thread.run_with_load(0.35);
        assert_eq!(thread.take_delay_us(Duration::ZERO, 100_000), 0);
    }

    #[test]
    fn the_interval_follows_the_load_in_both_directions() {
        let mut thread = Thread::default();
        let delays_us = [0.7, 1.3, 0.55, 0.1].map(|load| {
            thread.run_with_load(load);
            thread.take_delay_us(Duration::ZERO, 1000)
        });
        assert_eq!(delays_us, [2000, 8000, 500, 0]);
    }

    #[test]
    fn a_thread_sleeps_only_for_the_rest_of_its_interval() {
        let mut thread = Thread::default();
        thread.run_with_load(1.0);
        let delays_us = [7, 9, 1].map(|ms| thread.take_delay_us(Duration::from_millis(ms), 1000));
        assert_eq!(delays_us, [1000, 0, 7000]);
    }

    #[test]
    fn a_busy_thread_with_few_open_requests_is_hardly_delayed() {
        let mut thread = Thread::default();
        thread.run_with_load(1.0);
        let delays_us = [0, 4].map(|open_count| thread.take_delay_us(Duration::ZERO, open_count));
        assert_eq!(delays_us, [0, 100]);
    }

    #[test]
    fn the_first_request_after_an_idle_period_is_not_delayed() {
        let mut thread = Thread::default();
        thread.run_with_load(1.0);
        thread.load = 0.0;
        thread.take_delay_us(AVERAGING_TIME, 0);
        assert_eq!(thread.take_delay_us(Duration::ZERO, 1000), 0);
    }
}
