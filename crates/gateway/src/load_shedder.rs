//! Refuses requests while a thread has a standing queue: reads before writes, and the requests of
//! the busiest tokens first.

use std::time::Duration;

use foldhash::HashMap;

/// The lowest delay of an interval counts, since a burst or a stall drains by itself.
const INTERVAL: Duration = Duration::from_millis(50);

/// Indexed by `RequestClass`.
const TARGET_DELAYS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(60)];

/// A token may always send this many requests of a class per interval. Refusing so few would not
/// relieve a thread, whose delay then has another cause.
const LIMIT_MIN: u32 = 64;

/// Credit is added at each sample, so the refusals spread over the interval. This much can be saved.
const BURST_REQUEST_COUNT: f64 = 256.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    Read,
    Write,
}

#[derive(Debug, Default)]
pub struct LoadShedder {
    /// Indexed by `RequestClass`.
    classes: [ClassState; 2],
    interval_start: Duration,
    lowest_delay: Option<Duration>,
    last_sample: Duration,
}

#[derive(Debug, Default)]
struct ClassState {
    /// The requests per token and interval. Absent while nothing is refused.
    limit: Option<u32>,
    tokens: HashMap<u64, TokenState>,
}

#[derive(Debug)]
struct TokenState {
    /// In this interval.
    offered_count: u32,
    credit: f64,
}

impl LoadShedder {
    /// `token` identifies the request's token.
    pub fn admit_request(&mut self, class: RequestClass, token: u64) -> bool {
        let ClassState { limit, tokens } = &mut self.classes[class as usize];
        let initial_state = TokenState { offered_count: 0, credit: BURST_REQUEST_COUNT };
        let state = tokens.entry(token).or_insert(initial_state);
        state.offered_count += 1;
        let is_admitted = limit.is_none() || state.credit >= 1.0;
        state.credit -= f64::from(is_admitted && limit.is_some());
        is_admitted
    }

    /// Whether samples are needed.
    pub fn is_active(&self) -> bool {
        self.classes.iter().any(|class| !class.tokens.is_empty())
    }

    /// Takes a sample of how long a task that became runnable has waited for the thread.
    pub fn record_delay(&mut self, delay: Duration, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.last_sample, now);
        self.classes.iter_mut().for_each(|class| class.add_credit(elapsed));
        let lowest_delay = self.lowest_delay.take().map_or(delay, |lowest| lowest.min(delay));
        let interval_count = (now - self.interval_start).div_duration_f64(INTERVAL);
        if interval_count < 1.0 {
            self.lowest_delay = Some(lowest_delay);
            return;
        }
        self.interval_start = now;
        let [reads, writes] = &mut self.classes;
        let [are_reads_late, are_writes_late] = TARGET_DELAYS.map(|target| lowest_delay > target);
        let has_relief =
            reads.adapt_limit(are_reads_late || writes.limit.is_some(), interval_count);
        writes.adapt_limit(are_writes_late && !has_relief, interval_count);
    }
}

impl ClassState {
    fn add_credit(&mut self, elapsed: Duration) {
        let Some(limit) = self.limit else { return };
        let credit = f64::from(limit) * elapsed.div_duration_f64(INTERVAL);
        for state in self.tokens.values_mut() {
            state.credit = state.credit.min(BURST_REQUEST_COUNT) + credit;
        }
    }

    /// Returns whether it has lowered the limit.
    fn adapt_limit(&mut self, is_late: bool, interval_count: f64) -> bool {
        let busiest_count = self.tokens.values().map(|state| state.offered_count).max();
        let busiest_count = (f64::from(busiest_count.unwrap_or(0)) / interval_count) as u32;
        let admitted_count = self.limit.map_or(busiest_count, |limit| limit.min(busiest_count));
        self.limit = match is_late {
            true => Some(LIMIT_MIN.max(admitted_count / 4 * 3)),
            false => self.limit.map(|limit| limit + limit / 8).filter(|&it| it < 2 * busiest_count),
        };
        self.tokens.retain(|_, state| std::mem::take(&mut state.offered_count) > 0);
        is_late && admitted_count > LIMIT_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::RequestClass::{Read, Write};
    use super::*;

    const STEP: Duration = Duration::from_millis(5);

    /// A thread that serves a request in 40 µs, and refuses one in 10 µs.
    #[derive(Default)]
    struct Thread {
        shedder: LoadShedder,
        now: Duration,
        backlog: Duration,
    }

    impl Thread {
        /// Each stream has its token and its requests per second. Returns the fraction of each that
        /// is admitted within `seconds`.
        fn run_streams(&mut self, seconds: u32, streams: &[(RequestClass, u64, u32)]) -> Vec<f64> {
            let mut admitted_counts = vec![0; streams.len()];
            for _ in 0..seconds * 200 {
                for (&(class, token, rate), count) in streams.iter().zip(&mut admitted_counts) {
                    for _ in 0..rate / 200 {
                        let is_admitted = self.shedder.admit_request(class, token);
                        self.backlog += Duration::from_micros(if is_admitted { 40 } else { 10 });
                        *count += u32::from(is_admitted);
                    }
                }
                self.now += STEP;
                self.backlog = self.backlog.saturating_sub(STEP);
                self.shedder.record_delay(self.backlog, self.now);
            }
            let fractions = streams.iter().zip(admitted_counts);
            fractions.map(|(it, count)| f64::from(count) / f64::from(it.2 * seconds)).collect()
        }
    }

    #[test]
    fn a_read_storm_spares_the_writes_and_the_reads_of_other_tokens() {
        let (mut thread, streams) =
            (Thread::default(), [(Write, 1, 2_000), (Read, 1, 4_000), (Read, 2, 40_000)]);
        thread.run_streams(2, &streams);
        let fractions = thread.run_streams(10, &streams);
        assert_eq!(fractions[..2], [1.0, 1.0]);
        assert!(fractions[2] > 0.25, "the storm gets only {}", fractions[2]);
        assert!(thread.backlog < TARGET_DELAYS[1], "the backlog is {:?}", thread.backlog);
    }

    #[test]
    fn writes_are_refused_last_and_every_limit_ends_with_the_overload() {
        let mut thread = Thread::default();
        let fractions = thread.run_streams(10, &[(Write, 1, 40_000), (Read, 1, 10_000)]);
        assert!(fractions[0] > 2.0 * fractions[1], "the admitted fractions are {fractions:?}");
        let streams = [(Write, 1, 5_000), (Read, 1, 15_000)];
        thread.run_streams(2, &streams);
        assert_eq!(thread.run_streams(1, &streams), [1.0, 1.0]);
        thread.run_streams(1, &[]);
        assert!(!thread.shedder.is_active());
    }

    #[test]
    fn a_light_load_is_admitted_on_a_starved_thread() {
        let mut thread = Thread { backlog: Duration::from_secs(60), ..Thread::default() };
        assert_eq!(thread.run_streams(10, &[(Write, 1, 1_000), (Read, 1, 1_000)]), [1.0, 1.0]);
    }
}
