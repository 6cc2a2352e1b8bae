//! Reads from Linux's `/proc` how much time the calling thread could not have used for more work.

use std::fs::read_to_string;
use std::time::Duration;

/// The unit of `/proc/stat`, which is part of the kernel's ABI.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// Returns how long the thread has run or waited for a CPU, plus the stolen time of an average CPU.
/// The thread's own times leave out most of that. A time that the kernel does not report is zero.
pub fn read_busy_time() -> Duration {
    let [thread, machine] = ["/proc/thread-self/schedstat", "/proc/stat"]
        .map(|path| read_to_string(path).unwrap_or_default());
    parse_runnable_time(&thread) + parse_stolen_time(&machine).unwrap_or_default()
}

fn parse_runnable_time(schedstat: &str) -> Duration {
    let times_ns = schedstat.split(' ').take(2).filter_map(|field| field.parse::<u64>().ok());
    Duration::from_nanos(times_ns.sum())
}

/// The first line has the totals, and one line per CPU follows.
fn parse_stolen_time(stat: &str) -> Option<Duration> {
    let mut lines = stat.lines().take_while(|line| line.starts_with("cpu"));
    let tick_count: u64 = lines.next()?.split_whitespace().nth(8)?.parse().ok()?;
    CLOCK_TICK.mul_f64(tick_count as f64).checked_div(lines.count() as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_runnable_time_is_the_sum_of_running_and_waiting() {
        let times = ["3000 500 7\n", ""].map(parse_runnable_time);
        assert_eq!(times, [Duration::from_nanos(3500), Duration::ZERO]);
    }

    #[test]
    fn the_stolen_time_is_that_of_an_average_cpu() {
        let stat = "cpu  1 2 3 4 5 6 7 300 9 10\ncpu0 1\ncpu1 1\nintr 5 5\n";
        assert_eq!([stat, ""].map(parse_stolen_time), [Some(Duration::from_millis(1500)), None]);
    }
}
