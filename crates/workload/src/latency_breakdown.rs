//! Shows where the HTTP requests of an interactive load were late, and how much of that was the
//! generator's own delay. It judges nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use bursa_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::stream_tally::get_window_ms;
use crate::{Percentiles, ReadKind, Workload};

const WORST_WINDOW_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Balance,
    Status,
    Statement,
    /// Of a stream whose `request_size` is 1.
    Transfer,
    Batch,
}

/// One request that got a response.
#[derive(Clone, Copy, Debug)]
pub struct RequestTiming {
    pub kind: RequestKind,
    /// The gateway that responded.
    pub node: NodeId,
    pub shard: ShardId,
    /// Only for [`RequestKind::Transfer`].
    pub destination_shard: Option<ShardId>,
    pub deadline: Duration,
    pub scheduled: Duration,
    /// Of the first attempt.
    pub sent: Duration,
    /// The start of the last poll that did not find the response.
    pub polled: Duration,
    pub received: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyTally {
    kinds: BTreeMap<RequestKind, KindTally>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct KindTally {
    generator_us: Histogram,
    cluster_us: Histogram,
    groups: BTreeMap<Group, LateCounts>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Group {
    Window { start_ms: u64, node: NodeId },
    Shard(ShardId),
    DestinationShard(ShardId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateCounts {
    pub requests: u64,
    pub late: u64,
    /// Late even without the generator's delay.
    pub late_in_cluster: u64,
    /// Sums over all `requests`.
    pub generator_us: u64,
    pub cluster_us: u64,
}

/// The requests of one kind that got a response, without the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct LatencyBreakdown {
    #[serde(flatten)]
    pub total: LateCounts,
    /// An upper bound: the wait for the send, and the time since the poll before the response.
    pub generator_ms: Percentiles,
    /// The rest of the latency, with the network and any resend.
    pub cluster_ms: Percentiles,
    pub by_start_ms: BTreeMap<u64, LateCounts>,
    pub by_node: BTreeMap<NodeId, LateCounts>,
    pub by_shard: BTreeMap<ShardId, LateCounts>,
    pub by_destination_shard: BTreeMap<ShardId, LateCounts>,
    /// Those with the most late requests first.
    pub worst_windows: Vec<NodeWindow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct NodeWindow {
    pub start_ms: u64,
    pub node: NodeId,
    #[serde(flatten)]
    pub counts: LateCounts,
}

/// Fills a [`LatencyTally`] during a load.
pub struct LatencyRecorder {
    pub tally: LatencyTally,
    warmup_end: Duration,
    window_ms: u64,
}

impl From<ReadKind> for RequestKind {
    fn from(kind: ReadKind) -> Self {
        match kind {
            ReadKind::Balance => Self::Balance,
            ReadKind::Status => Self::Status,
            ReadKind::Statement => Self::Statement,
        }
    }
}

impl LatencyRecorder {
    pub fn new(workload: &Workload) -> Self {
        Self {
            tally: LatencyTally::default(),
            warmup_end: workload.get_block_time(workload.warmup_blocks),
            window_ms: get_window_ms(workload.get_duration().as_millis() as u64),
        }
    }

    pub fn record_request(&mut self, timing: RequestTiming) {
        let RequestTiming { node, deadline, scheduled, sent, polled, received, .. } = timing;
        if scheduled < self.warmup_end {
            return;
        }
        let (latency, cluster_time) =
            (received.saturating_sub(scheduled), polled.saturating_sub(sent));
        let counts = LateCounts {
            requests: 1,
            late: (latency > deadline).into(),
            late_in_cluster: (cluster_time > deadline).into(),
            generator_us: latency.saturating_sub(cluster_time).as_micros() as u64,
            cluster_us: cluster_time.as_micros() as u64,
        };
        let tally = self.tally.kinds.entry(timing.kind).or_default();
        tally.generator_us.record(counts.generator_us, 1);
        tally.cluster_us.record(counts.cluster_us, 1);
        let start_ms = scheduled.as_millis() as u64 / self.window_ms * self.window_ms;
        let groups = [Group::Window { start_ms, node }, Group::Shard(timing.shard)];
        for group in groups.into_iter().chain(timing.destination_shard.map(Group::DestinationShard))
        {
            *tally.groups.entry(group).or_default() += counts;
        }
    }
}

impl LatencyTally {
    pub fn merge(&mut self, other: &Self) {
        for (&kind, other) in &other.kinds {
            let tally = self.kinds.entry(kind).or_default();
            tally.generator_us.merge(&other.generator_us);
            tally.cluster_us.merge(&other.cluster_us);
            for (&group, &counts) in &other.groups {
                *tally.groups.entry(group).or_default() += counts;
            }
        }
    }

    pub(crate) fn create_breakdowns(&self) -> BTreeMap<RequestKind, LatencyBreakdown> {
        self.kinds.iter().map(|(&kind, tally)| (kind, LatencyBreakdown::new(tally))).collect()
    }
}

impl LatencyBreakdown {
    fn new(tally: &KindTally) -> Self {
        let mut breakdown = Self {
            generator_ms: tally.generator_us.get_percentiles(1000.0),
            cluster_ms: tally.cluster_us.get_percentiles(1000.0),
            ..Self::default()
        };
        for (&group, &counts) in &tally.groups {
            match group {
                Group::Window { start_ms, node } => {
                    breakdown.total += counts;
                    *breakdown.by_start_ms.entry(start_ms).or_default() += counts;
                    *breakdown.by_node.entry(node).or_default() += counts;
                    let window = NodeWindow { start_ms, node, counts };
                    breakdown.worst_windows.extend((counts.late > 0).then_some(window));
                }
                Group::Shard(shard) => *breakdown.by_shard.entry(shard).or_default() += counts,
                Group::DestinationShard(shard) => {
                    *breakdown.by_destination_shard.entry(shard).or_default() += counts;
                }
            }
        }
        breakdown.worst_windows.sort_by_key(|window| Reverse(window.counts.late));
        breakdown.worst_windows.truncate(WORST_WINDOW_COUNT);
        breakdown
    }
}

impl AddAssign for LateCounts {
    fn add_assign(&mut self, other: Self) {
        self.requests += other.requests;
        self.late += other.late;
        self.late_in_cluster += other.late_in_cluster;
        self.generator_us += other.generator_us;
        self.cluster_us += other.cluster_us;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the tally of one balance read. The warm-up is 1 s, and the deadline 100 ms.
    fn tally_read(node: NodeId, times_ms: [u64; 4]) -> LatencyTally {
        let [scheduled, sent, polled, received] = times_ms.map(Duration::from_millis);
        let (tally, warmup_end) = (LatencyTally::default(), Duration::from_secs(1));
        let mut recorder = LatencyRecorder { tally, warmup_end, window_ms: 1000 };
        recorder.record_request(RequestTiming {
            kind: RequestKind::Balance,
            node,
            shard: 7,
            destination_shard: None,
            deadline: Duration::from_millis(100),
            scheduled,
            sent,
            polled,
            received,
        });
        recorder.tally
    }

    #[test]
    fn merged_tallies_separate_the_generators_delay_by_node_and_window() {
        let mut tally = tally_read(0, [900, 900, 1500, 1500]);
        // A late send, a late poll, a slow cluster, and a response before the next poll.
        tally.merge(&tally_read(0, [1000, 1100, 1110, 1111]));
        tally.merge(&tally_read(0, [1500, 1501, 1511, 1700]));
        tally.merge(&tally_read(1, [2000, 2001, 2151, 2152]));
        tally.merge(&tally_read(1, [1000, 1002, 1001, 1003]));
        let breakdown = &tally.create_breakdowns()[&RequestKind::Balance];
        let expected = LateCounts {
            requests: 4,
            late: 3,
            late_in_cluster: 1,
            generator_us: 296_000,
            cluster_us: 170_000,
        };
        assert_eq!((breakdown.total, breakdown.by_shard[&7]), (expected, expected));
        assert_eq!([0, 1].map(|node| breakdown.by_node[&node].late_in_cluster), [0, 1]);
        assert_eq!([1000, 2000].map(|start_ms| breakdown.by_start_ms[&start_ms].late), [2, 1]);
        let worst = breakdown.worst_windows.iter().map(|it| (it.start_ms, it.node));
        assert_eq!(Vec::from_iter(worst), [(1000, 0), (2000, 1)]);
    }
}
