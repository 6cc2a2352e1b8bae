//! Counts and latencies of one source shard's transfers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::deadline::{Phase, get_phase};
use crate::stream_tally::{Observation, StreamTally, get_window_ms};
use crate::{Fault, FaultAction, Outcome, Source, Status};

/// Without `credit_deadline_ms`, a transfer is on time if it is credited within this many blocks.
const ON_TIME_BLOCKS: u64 = 4;

/// Transfers of the faulted node's shards that are scheduled this soon after a fault are judged
/// by the recovery limits instead.
const FAULT_WINDOW: Duration = Duration::from_secs(5);

const NEVER: u64 = u64::MAX;

/// A fault as it was injected.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultWindow {
    pub fault: Fault,
    pub node: NodeId,
    pub start: Duration,
    /// The shards that `node` led.
    pub shards: BTreeSet<ShardId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceTally {
    pub(crate) streams: Vec<StreamTally>,
    pub(crate) faults: Vec<FaultTally>,
    /// By source shard and nominal block: the transfers that were reported as credited in it.
    pub(crate) goodput: BTreeMap<ShardId, Vec<u64>>,
    pub(crate) lag_us_max: u64,
}

/// Covers the transfers in one fault's window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FaultTally {
    pub action: FaultAction,
    pub at_block: u64,
    pub node: NodeId,
    pub shard_count: usize,
    pub transfer_count: u64,
    /// The longest latency of a saved transfer; `NEVER` if one was not credited.
    credit_latency_us_max: u64,
    outages: BTreeMap<(ShardId, Duty), Outage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Duty {
    Save,
    Credit,
}

/// From the first transfer that needs a duty of a shard until the first that gets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Outage {
    start_us: u64,
    end_us: u64,
}

impl SourceTally {
    pub fn new(source: &Source, windows: &[FaultWindow]) -> Self {
        let (plan, shard) = (source.get_plan(), source.get_shard());
        let workload = plan.get_workload();
        let mut tally = Self {
            streams: vec![StreamTally::default(); workload.streams.len()],
            faults: windows.iter().map(FaultTally::new).collect(),
            goodput: BTreeMap::new(),
            lag_us_max: source.get_progress().lag_us_max,
        };
        let mut goodput = vec![0; workload.get_block_count() as usize];
        let window_us = get_window_ms(workload.get_duration().as_millis() as u64) * 1000;
        let is_hot = workload.find_hot_shards();
        for position in source.get_positions() {
            let outcome = source.get_outcome(position).unwrap_or(Outcome::UNSENT);
            let scheduled_us = plan.get_scheduled_us(shard, position);
            let scheduled = Duration::from_micros(scheduled_us);
            let route = [shard, plan.draw_destination(shard, position)];
            let is_rejected = matches!(outcome.get_status(), Status::Rejected(_));
            let is_affected =
                !is_rejected && tally.record_in_windows(windows, route, scheduled, &outcome);
            let credited_time = outcome.get_credited_time();
            if let Some(time) = credited_time
                && let Some(count) = goodput.get_mut(plan.get_block(time) as usize)
            {
                *count += 1;
            }
            let latency = credited_time.map(|time| time.saturating_sub(scheduled));
            let stream = &mut tally.streams[position.get_stream()];
            let phase = get_phase(workload, windows, scheduled);
            let (is_judged, latency_limit) = match workload
                .get_credit_deadline(position.get_stream())
            {
                Some(deadline) => {
                    if !is_rejected {
                        stream.deadlines.record_offer(phase);
                        latency.inspect(|&it| stream.deadlines.record_latency(phase, it, deadline));
                    }
                    (phase == Phase::Judged, deadline)
                }
                None => (
                    phase != Phase::Warmup && !is_affected,
                    workload.get_block_time(ON_TIME_BLOCKS),
                ),
            };
            let is_judged = is_judged && !is_rejected;
            stream.record(&Observation {
                outcome,
                window: (scheduled_us / window_us) as usize,
                is_hot: route.map(|shard| is_hot[shard as usize]),
                latency_us: latency.map(convert_to_us),
                is_warmup: phase == Phase::Warmup,
                is_judged,
                is_on_time: is_judged && latency.is_some_and(|it| it <= latency_limit),
                is_answered_in_time: source.is_answered_in_time(position),
            });
        }
        tally.goodput.insert(shard, goodput);
        tally
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        if self.streams.is_empty() {
            return self.clone_from(other);
        }
        self.streams.iter_mut().zip(&other.streams).for_each(|(tally, other)| tally.merge(other));
        self.faults.iter_mut().zip(&other.faults).for_each(|(tally, other)| tally.merge(other));
        self.goodput.extend(other.goodput.clone());
        self.lag_us_max = self.lag_us_max.max(other.lag_us_max);
    }

    /// Returns whether any of `windows` covers the transfer.
    fn record_in_windows(
        &mut self,
        windows: &[FaultWindow],
        route: [ShardId; 2],
        scheduled: Duration,
        outcome: &Outcome,
    ) -> bool {
        let mut is_covered = false;
        for (window, tally) in windows.iter().zip(&mut self.faults) {
            if (window.start..window.start + FAULT_WINDOW).contains(&scheduled) {
                is_covered |= tally.record(window, route, scheduled, outcome);
            }
        }
        is_covered
    }
}

impl FaultTally {
    fn new(window: &FaultWindow) -> Self {
        Self {
            action: window.fault.action,
            at_block: window.fault.at_block,
            node: window.node,
            shard_count: window.shards.len(),
            transfer_count: 0,
            credit_latency_us_max: 0,
            outages: BTreeMap::new(),
        }
    }

    /// Returns the longest outage of an affected shard, unless one never ended.
    pub fn get_resume_ms(&self) -> Option<u64> {
        self.outages.values().try_fold(0, |longest_ms, Outage { start_us, end_us }| {
            let outage_ms = end_us.saturating_sub(*start_us).div_ceil(1000);
            (*end_us != NEVER).then_some(outage_ms.max(longest_ms))
        })
    }

    /// Absent if a saved transfer was never reported as credited.
    pub fn get_max_credit_ms(&self) -> Option<u64> {
        (self.credit_latency_us_max != NEVER).then(|| self.credit_latency_us_max.div_ceil(1000))
    }

    /// Returns whether the faulted node led the `source` or the `destination`.
    fn record(
        &mut self,
        window: &FaultWindow,
        [source, destination]: [ShardId; 2],
        scheduled: Duration,
        outcome: &Outcome,
    ) -> bool {
        let start_us = convert_to_us(scheduled);
        let [saved_us, credited_us] = [outcome.get_saved_time(), outcome.get_credited_time()]
            .map(|time| time.map_or(NEVER, convert_to_us));
        let mut is_affected = false;
        for (shard, duty, end_us) in
            [(source, Duty::Save, saved_us), (destination, Duty::Credit, credited_us)]
        {
            if window.shards.contains(&shard) {
                is_affected = true;
                // A local transfer does not show that the shard credits receipts again.
                if duty == Duty::Save || source != destination {
                    self.add_outage((shard, duty), Outage { start_us, end_us });
                }
            }
        }
        if is_affected && saved_us != NEVER {
            let latency_us =
                if credited_us == NEVER { NEVER } else { credited_us.saturating_sub(start_us) };
            self.credit_latency_us_max = self.credit_latency_us_max.max(latency_us);
        }
        self.transfer_count += u64::from(is_affected);
        is_affected
    }

    fn add_outage(&mut self, key: (ShardId, Duty), other: Outage) {
        let outage = self.outages.entry(key).or_insert(other);
        outage.start_us = outage.start_us.min(other.start_us);
        outage.end_us = outage.end_us.min(other.end_us);
    }

    fn merge(&mut self, other: &Self) {
        self.transfer_count += other.transfer_count;
        self.credit_latency_us_max = self.credit_latency_us_max.max(other.credit_latency_us_max);
        other.outages.iter().for_each(|(&key, &outage)| self.add_outage(key, outage));
    }
}

fn convert_to_us(duration: Duration) -> u64 {
    duration.as_micros() as u64
}
