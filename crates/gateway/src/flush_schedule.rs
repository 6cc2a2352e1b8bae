//! Delays small writes to peers, so that many requests share one system call and one wake-up.

use std::time::Duration;

/// The number of open requests is their rate times their latency. So this delay stays a small part
/// of the latency, and a few clients that wait for each answer are not delayed at all.
const DELAY_PER_OPEN_REQUEST: Duration = Duration::from_micros(25);

/// Timers have no finer resolution.
const DELAY_MIN: Duration = Duration::from_millis(1);
const DELAY_MAX: Duration = Duration::from_millis(5);

/// With fewer open requests, a thread has CPU time to spare, and its connections are not paced.
const PACED_OPEN_COUNT_MIN: u32 = 200;
const CONNECTION_INTERVAL_MAX: Duration = Duration::from_millis(12);

/// All connections of a thread flush together, so that the thread wakes once for them.
#[derive(Debug, Default)]
pub struct FlushSchedule {
    next_flush: Duration,
    next_poll: Duration,
}

impl FlushSchedule {
    /// Returns `None` if a request that is queued at `now` should not wait.
    pub fn get_flush_time(&mut self, open_count: u32, now: Duration) -> Option<Duration> {
        let delay = get_flush_delay(open_count)?;
        if self.next_flush <= now {
            self.next_flush = now + delay;
        }
        Some(self.next_flush)
    }

    /// Returns how long a thread that has run out of work should sleep before it polls its sockets.
    /// Each wake-up by a socket costs about as much as a request, so a thread whose writes wait anyway
    /// polls twice per flush.
    pub fn take_poll_delay(&mut self, open_count: u32, now: Duration) -> Duration {
        let Some(flush_delay) = get_flush_delay(open_count) else { return Duration::ZERO };
        let delay = self.next_poll.saturating_sub(now);
        self.next_poll = now + delay + DELAY_MIN.max(flush_delay / 2);
        delay
    }
}

/// Returns the least time between two polls of a client's HTTP/2 connection, if there is one.
pub fn get_connection_interval(open_count: u32) -> Option<Duration> {
    get_delay(open_count.saturating_sub(PACED_OPEN_COUNT_MIN), CONNECTION_INTERVAL_MAX)
}

fn get_flush_delay(open_count: u32) -> Option<Duration> {
    get_delay(open_count, DELAY_MAX)
}

fn get_delay(request_count: u32, delay_max: Duration) -> Option<Duration> {
    Some(delay_max.min(DELAY_PER_OPEN_REQUEST * request_count)).filter(|&delay| delay >= DELAY_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_thread_waits_and_its_requests_share_a_flush() {
        let (mut schedule, ms) = (FlushSchedule::default(), Duration::from_millis);
        assert_eq!(schedule.get_flush_time(16, ms(10)), None);
        assert_eq!(schedule.get_flush_time(80, ms(10)), Some(ms(12)));
        assert_eq!(schedule.get_flush_time(160, ms(11)), Some(ms(12)));
        assert_eq!(schedule.get_flush_time(100_000, ms(12)), Some(ms(12) + DELAY_MAX));
    }

    #[test]
    fn connections_are_paced_by_the_open_requests_above_the_minimum() {
        let intervals =
            [0, 80, 100_000].map(|excess| get_connection_interval(PACED_OPEN_COUNT_MIN + excess));
        assert_eq!(
            intervals,
            [None, Some(Duration::from_millis(2)), Some(CONNECTION_INTERVAL_MAX)]
        );
    }

    #[test]
    fn only_a_busy_thread_sleeps_and_only_for_the_rest_of_its_interval() {
        let mut schedule = FlushSchedule::default();
        let delays = [(80, 0), (80, 300), (16, 1100), (1000, 2000), (1000, 3000)].map(
            |(open_count, now_us)| {
                schedule.take_poll_delay(open_count, Duration::from_micros(now_us)).as_micros()
            },
        );
        assert_eq!(delays, [0, 700, 0, 0, 1500]);
    }
}
