//! Progress lines, on standard error so that the report stays machine-readable.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use bursa_workload::{Progress, Source, format_count};
use parking_lot::Mutex;

use crate::clock::Clock;

const BAR_WIDTH: usize = 24;

/// A longer run prints less often than once a second.
const LINE_COUNT_MAX: u64 = 30;

/// A closed standard error must not end a run, so write errors are ignored.
pub fn print_status(status: impl Display) {
    let _ = writeln!(io::stderr(), "{status}");
}

/// Prints the rate of `sources` until it is dropped. `duration` is the load's nominal length.
pub async fn print_progress(sources: &[Arc<Mutex<Source>>], clock: Clock, duration: Duration) -> ! {
    let interval_seconds = duration.as_secs().div_ceil(LINE_COUNT_MAX).max(1);
    let (mut time, mut previous) = (Duration::ZERO, Progress::default());
    loop {
        time += Duration::from_secs(interval_seconds);
        clock.sleep_until(time).await;
        let (mut progress, mut in_flight_count) = (Progress::default(), 0);
        for source in sources {
            let source = source.lock();
            progress += source.get_progress();
            in_flight_count += source.get_in_flight_count() as u64;
        }
        let filled = BAR_WIDTH.min((time.div_duration_f64(duration) * BAR_WIDTH as f64) as usize);
        print_status(format_args!(
            "{:>4} s  {}{}  {:>9} credited/s  {:>7} refused/s  {:>7} in flight{}",
            time.as_secs(),
            "█".repeat(filled),
            "░".repeat(BAR_WIDTH - filled),
            format_count((progress.credited - previous.credited) / interval_seconds),
            format_count((progress.refusals - previous.refusals) / interval_seconds),
            format_count(in_flight_count),
            format_drops(progress, previous, interval_seconds),
        ));
        previous = progress;
    }
}

fn format_drops(current: Progress, previous: Progress, interval_seconds: u64) -> String {
    let counts = [
        ("client-shed", current.client_shed - previous.client_shed),
        ("node-shed", current.node_shed - previous.node_shed),
        ("unsent", current.unsent - previous.unsent),
    ];
    let format_rate = |(name, count): (_, u64)| {
        format!("  {} {name}/s", format_count(count.div_ceil(interval_seconds)))
    };
    counts.into_iter().filter(|&(_, count)| count > 0).map(format_rate).collect()
}

pub fn print_duration(phase: &str, start: tokio::time::Instant) {
    print_status(format_args!("{phase} took {:.1} s", start.elapsed().as_secs_f64()));
}
