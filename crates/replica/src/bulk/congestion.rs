use std::time::Duration;

/// How much longer than the baseline a commit may take. A transfer between shards needs about
/// three commits, and should take under 2 s.
pub const DELAY_MAX: Duration = Duration::from_millis(150);

/// The baseline is the lowest latency of the last one to two of these.
const BASELINE_WINDOW: Duration = Duration::from_secs(30);

/// A sample lasts for twice its latency within these limits, since the next may take as long.
const SAMPLE_LIFETIME_MIN: Duration = Duration::from_secs(1);
const SAMPLE_LIFETIME_MAX: Duration = Duration::from_secs(10);

/// Tells slow commits from those of distant replicas or slow disks, by comparing with a baseline.
#[derive(Default)]
pub struct CongestionDetector {
    /// Since the last tick.
    worst_latency: Option<Duration>,
    /// The lowest `worst_latency` of the previous window and of the current one.
    baselines: [Option<Duration>; 2],
    window_end: Duration,
    sample_end: Duration,
    is_congested: bool,
}

/// Times one of a leader's entries after another, from its append to its application.
#[derive(Default)]
pub struct CommitTimer {
    timed_entry: Option<(u64, Duration)>,
}

impl CongestionDetector {
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.worst_latency = self.worst_latency.max(Some(latency));
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= self.window_end {
            (self.baselines, self.window_end) = ([self.baselines[1], None], now + BASELINE_WINDOW);
        }
        // Commits can be slower than ticks, so a tick without one changes nothing at first.
        let Some(latency) = self.worst_latency.take() else {
            self.is_congested &= now < self.sample_end;
            return;
        };
        self.sample_end = now + (2 * latency).clamp(SAMPLE_LIFETIME_MIN, SAMPLE_LIFETIME_MAX);
        let current = self.baselines[1].map_or(latency, |baseline| baseline.min(latency));
        self.baselines[1] = Some(current);
        let baseline = self.baselines[0].map_or(current, |previous| previous.min(current));
        self.is_congested = latency > baseline + DELAY_MAX;
    }
}

impl CommitTimer {
    /// Returns the latency of the timed entry, once it is applied.
    pub fn poll_latency(
        &mut self,
        last_index: u64,
        applied_index: u64,
        now: Duration,
    ) -> Option<Duration> {
        let applied = self.timed_entry.take_if(|(index, _)| *index <= applied_index);
        if last_index > applied_index {
            self.timed_entry.get_or_insert((last_index, now));
        }
        applied.map(|(_, start)| now - start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the state after each second, which has commits of these latencies.
    fn detect(latencies_ms: impl IntoIterator<Item = u64>) -> Vec<bool> {
        let mut detector = CongestionDetector::default();
        let run_second = |(second, latency_ms)| {
            detector.record_latency(Duration::from_millis(latency_ms));
            detector.record_latency(Duration::ZERO);
            detector.tick(Duration::from_secs(second));
            detector.tick(Duration::from_secs(second) + Duration::from_millis(100));
            detector.is_congested()
        };
        (0..).zip(latencies_ms).map(run_second).collect()
    }

    #[test]
    fn only_latency_beyond_the_baseline_is_congestion() {
        assert_eq!(detect([10, 150, 170, 20]), [false, false, true, false]);
        assert_eq!(detect([400, 500, 600]), [false, false, true]);
    }

    #[test]
    fn a_lasting_latency_becomes_the_baseline() {
        let states = detect([10].into_iter().chain([400; 70]));
        assert_eq!(states.iter().rposition(|&is_congested| is_congested), Some(59));
    }

    #[test]
    fn congestion_lasts_between_commits_that_take_seconds() {
        let (mut detector, at) = (CongestionDetector::default(), Duration::from_secs);
        for (second, latency) in [(0, Duration::ZERO), (4, at(4))] {
            detector.record_latency(latency);
            detector.tick(at(second));
        }
        for (second, is_congested) in [(8, true), (12, false)] {
            detector.tick(at(second));
            assert_eq!(detector.is_congested(), is_congested, "second {second}");
        }
    }

    #[test]
    fn a_later_entry_does_not_restart_the_timer() {
        let (mut timer, at) = (CommitTimer::default(), Duration::from_millis);
        assert_eq!(timer.poll_latency(5, 4, at(10)), None);
        assert_eq!(timer.poll_latency(6, 4, at(20)), None);
        assert_eq!(timer.poll_latency(6, 5, at(40)), Some(at(30)));
        assert_eq!(timer.poll_latency(6, 6, at(45)), Some(at(5)));
        assert_eq!(timer.poll_latency(6, 6, at(90)), None);
    }
}
