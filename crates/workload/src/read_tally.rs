//! Counts and latencies of reads, by stream and kind.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::deadline::{DeadlineTally, Phase, get_phase};
use crate::histogram::Histogram;
use crate::stream_tally::get_window_ms;
use crate::{FaultWindow, Read, ReadKind, ReadOrigin, ReadPlan};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTallies {
    pub(crate) tallies: BTreeMap<(ReadOrigin, ReadKind), ReadTally>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReadTally {
    pub offered: u64,
    pub answered: u64,
    pub short_pages: u64,
    pub deadlines: DeadlineTally,
    pub latencies_us: Histogram,
    /// The reads that were offered, and those that were on time.
    pub windows: Vec<[u64; 2]>,
}

impl ReadTallies {
    /// Counts the reads of `feed` as offered, whether or not they were sent.
    pub fn count_offers(plan: &ReadPlan, feed: usize, windows: &[FaultWindow]) -> Self {
        let mut tallies = Self::default();
        for read in plan.list_reads(feed) {
            let (tally, window, phase) = tallies.locate_read(plan, windows, &read);
            tally.offered += 1;
            tally.windows[window][0] += 1;
            tally.deadlines.record_offer(phase);
        }
        tallies
    }

    pub fn merge(&mut self, other: &Self) {
        for (&key, other) in &other.tallies {
            let tally = self.tallies.entry(key).or_default();
            tally.offered += other.offered;
            tally.answered += other.answered;
            tally.short_pages += other.short_pages;
            tally.deadlines += other.deadlines;
            tally.latencies_us.merge(&other.latencies_us);
            tally.extend_windows(other.windows.len());
            let counts = tally.windows.as_flattened_mut().iter_mut();
            counts.zip(other.windows.as_flattened()).for_each(|(count, other)| *count += other);
        }
    }

    pub(crate) fn record_answer(
        &mut self,
        plan: &ReadPlan,
        windows: &[FaultWindow],
        read: &Read,
        end: Duration,
        is_short_page: bool,
    ) {
        let (tally, window, phase) = self.locate_read(plan, windows, read);
        tally.answered += 1;
        if is_short_page {
            return tally.short_pages += 1;
        }
        let deadline = plan.get_workload().get_read_deadline();
        let latency = end.saturating_sub(read.scheduled);
        tally.windows[window][1] += u64::from(latency <= deadline);
        tally.deadlines.record_latency(phase, latency, deadline);
        if phase != Phase::Warmup {
            tally.latencies_us.record(latency.as_micros() as u64, 1);
        }
    }

    pub(crate) fn compact(&mut self) {
        for tally in self.tallies.values_mut() {
            tally.windows.clear();
            tally.latencies_us.coarsen();
        }
    }

    /// Returns the tally of `read`, the index of its window there, and its phase.
    fn locate_read(
        &mut self,
        plan: &ReadPlan,
        windows: &[FaultWindow],
        read: &Read,
    ) -> (&mut ReadTally, usize, Phase) {
        let workload = plan.transfers.get_workload();
        let window_ms = get_window_ms(workload.get_duration().as_millis() as u64);
        let window = (read.scheduled.as_millis() as u64 / window_ms) as usize;
        let origin = plan.get_feeds()[read.id.feed as usize].origin;
        let tally = self.tallies.entry((origin, read.kind)).or_default();
        tally.extend_windows(window + 1);
        (tally, window, get_phase(workload, windows, read.scheduled))
    }
}

impl ReadTally {
    fn extend_windows(&mut self, window_count: usize) {
        self.windows.resize(window_count.max(self.windows.len()), [0; 2]);
    }
}
