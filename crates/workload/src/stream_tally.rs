//! Counts and latencies of one stream: in all, by route and by window of time.

use std::iter::Sum;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::deadline::DeadlineTally;
use crate::histogram::Histogram;
use crate::{Outcome, Shedder, Status};

const WINDOW_COUNT_MAX: u64 = 300;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamTally {
    pub credited: u64,
    pub rejected: u64,
    pub retry_later: u64,
    pub client_shed: u64,
    pub node_shed: u64,
    pub unsent: u64,
    /// Sent, and neither final nor refused.
    pub unresolved: u64,
    pub fees: u64,
    /// Empty without `credit_deadline_ms`.
    pub deadlines: DeadlineTally,
    pub routes: RouteCounts,
    pub latencies_us: Histogram,
    pub cross_shard_latencies_us: Histogram,
    pub windows: Vec<WindowTally>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WindowTally {
    pub routes: RouteCounts,
    pub latencies_ms: Histogram,
}

/// Indexed by whether the source is hot, and by whether the destination is.
type RouteCounts = [[Counts; 2]; 2];

/// Counts of unique ids. Unlike fractions, they add up over any choice of windows and routes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub offered: u64,
    /// Got a first outcome or refusal within 2 s of the scheduled send.
    pub answered: u64,
    /// Neither rejected, in the warm-up nor left out after a fault.
    pub judged: u64,
    /// Judged, and credited within the deadline.
    pub on_time: u64,
}

/// What became of one transfer.
pub(crate) struct Observation {
    pub outcome: Outcome,
    pub window: usize,
    /// Of the source and of the destination.
    pub is_hot: [bool; 2],
    pub latency_us: Option<u64>,
    pub is_warmup: bool,
    pub is_judged: bool,
    pub is_on_time: bool,
    pub is_answered_in_time: bool,
}

/// Returns the length of a window: one second, or more in a long run.
pub(crate) fn get_window_ms(duration_ms: u64) -> u64 {
    duration_ms.div_ceil(1000 * WINDOW_COUNT_MAX).max(1) * 1000
}

impl StreamTally {
    #[inline]
    pub fn record(&mut self, observation: &Observation) {
        let Observation { outcome, window, is_hot, latency_us, .. } = *observation;
        *match outcome.get_status() {
            Status::Credited => &mut self.credited,
            Status::Rejected(_) => &mut self.rejected,
            Status::Refused(_) => &mut self.retry_later,
            Status::Shed(Shedder::Client) => &mut self.client_shed,
            Status::Shed(Shedder::Node) => &mut self.node_shed,
            Status::Unsent => &mut self.unsent,
            Status::Saved | Status::Unknown(_) => &mut self.unresolved,
        } += 1;
        self.fees += outcome.get_fee();
        self.extend_windows(window + 1);
        let window = &mut self.windows[window];
        let counts = Counts {
            offered: 1,
            answered: observation.is_answered_in_time.into(),
            judged: observation.is_judged.into(),
            on_time: observation.is_on_time.into(),
        };
        let [source, destination] = is_hot.map(usize::from);
        self.routes[source][destination] += counts;
        window.routes[source][destination] += counts;
        if let Some(latency_us) = latency_us {
            window.latencies_ms.record(latency_us.div_ceil(1000), 1);
        }
        if let Some(latency_us) = latency_us.filter(|_| !observation.is_warmup) {
            self.latencies_us.record(latency_us, 1);
            if outcome.get_sequence().is_some() {
                self.cross_shard_latencies_us.record(latency_us, 1);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.credited += other.credited;
        self.rejected += other.rejected;
        self.retry_later += other.retry_later;
        self.client_shed += other.client_shed;
        self.node_shed += other.node_shed;
        self.unsent += other.unsent;
        self.unresolved += other.unresolved;
        self.fees += other.fees;
        self.deadlines += other.deadlines;
        merge_routes(&mut self.routes, &other.routes);
        self.latencies_us.merge(&other.latencies_us);
        self.cross_shard_latencies_us.merge(&other.cross_shard_latencies_us);
        self.extend_windows(other.windows.len());
        for (window, other) in self.windows.iter_mut().zip(&other.windows) {
            merge_routes(&mut window.routes, &other.routes);
            window.latencies_ms.merge(&other.latencies_ms);
        }
    }

    /// Drops the windows and some precision of the latencies.
    pub fn compact(&mut self) {
        self.windows.clear();
        self.latencies_us.coarsen();
        self.cross_shard_latencies_us.coarsen();
    }

    #[inline]
    fn extend_windows(&mut self, window_count: usize) {
        if self.windows.len() < window_count {
            self.windows.resize_with(window_count, WindowTally::default);
        }
    }
}

fn merge_routes(routes: &mut RouteCounts, other: &RouteCounts) {
    for (counts, other) in routes.as_flattened_mut().iter_mut().zip(other.as_flattened()) {
        *counts += *other;
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.offered += other.offered;
        self.answered += other.answered;
        self.judged += other.judged;
        self.on_time += other.on_time;
    }
}

impl Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        let mut total = Self::default();
        counts.for_each(|counts| total += counts);
        total
    }
}
