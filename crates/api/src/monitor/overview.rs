//! One poll of all nodes, reduced to a size that a browser can fetch every second.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bursa_client::ClientError;
use bursa_protocol::{
    Amount, ClusterHealth, ClusterMap, HealthVerdict, LATENCY_BOUNDS_MS, LatencyHistogram,
    NodeFault, NodeHealthStatus, NodeId, NodeStatus, ReplicaStatus, Role, ShardCondition,
    ShardHealth, ShardId, ShardLoad, ShardSummary, ShardSurvey,
};
use serde::Serialize;
use utoipa::ToSchema;
use uuid::Uuid;

use crate::json::Decimal;

/// Above this many shards, each row and column of the heat map covers several.
const HEAT_MAP_SIZE_MAX: u32 = 64;

/// A rate over a longer interval would not describe the present.
const RATE_INTERVAL_MAX: Duration = Duration::from_secs(30);

/// Rates and latencies cover the time since the previous poll, and are null without a recent one.
#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Overview {
    /// When the nodes were polled.
    unix_ms: u64,
    cluster_id: Uuid,
    /// The version of the cluster map whose members were polled.
    map_version: u64,
    /// `healthy`, `no_redundancy`, `degraded` or `unavailable`, as in `bursa status`.
    #[schema(value_type = String)]
    pub health: HealthVerdict,
    /// The zones whose failure would now stop shards, each with the number of those shards. Null if
    /// no node has a zone.
    pub critical_zones: Option<BTreeMap<String, usize>>,
    /// Local and cross-shard transfers saved.
    debited_per_second: Option<f64>,
    /// Local and cross-shard transfers credited.
    credited_per_second: Option<f64>,
    /// Attempts answered with `retry_later`.
    refused_per_second: Option<f64>,
    /// Attempts answered with `overloaded`.
    shed_per_second: Option<f64>,
    /// From arrival at the source shard's leader until it reports `saved`.
    save_latency_ms: Option<Percentiles>,
    /// The same until it reports `credited`, for local transfers and callers that wait for it.
    credit_latency_ms: Option<Percentiles>,
    pub nodes: Vec<NodeOverview>,
    pub shards: Vec<ShardOverview>,
    in_flight: HeatMap,
    #[serde(skip)]
    pub recovery_counts: RecoveryCounts,
    #[serde(skip)]
    sample: Sample,
}

/// By shard, the recoveries that it has passed through. `None` if no replica reported its state.
#[derive(Clone, Debug)]
pub(crate) struct RecoveryCounts(Arc<[Option<u32>]>);

impl RecoveryCounts {
    fn new(groups: &[Group]) -> Self {
        let get_count = |group: &Group| {
            let summaries = group.get_replicas().filter_map(|replica| replica.summary);
            summaries.map(|summary| summary.recovery.recovery_count).max()
        };
        Self(groups.iter().map(get_count).collect())
    }

    /// Whether a shard may have been recovered since the poll of `earlier`.
    pub fn has_recovery_since(&self, earlier: &Self) -> bool {
        self.0.iter().zip(&*earlier.0).any(|(now, then)| now.unwrap_or(0) > then.unwrap_or(0))
    }
}

/// The counters that the next poll's rates are relative to.
#[derive(Debug)]
struct Sample {
    time: Instant,
    /// By shard.
    summaries: Vec<Option<ShardSummary>>,
    /// By shard: the leader's node, and what that node has shed.
    shed_counts: Vec<Option<(NodeId, u64)>>,
    /// Without their replicas.
    nodes: BTreeMap<NodeId, NodeStatus>,
}

/// Interpolated within histogram buckets.
#[derive(Debug, Serialize, ToSchema)]
struct Percentiles {
    p50: f64,
    p99: f64,
}

#[derive(Debug, Default, Serialize, ToSchema)]
pub(crate) struct NodeOverview {
    index: NodeId,
    pub health: Health,
    replica_count: usize,
    leader_count: usize,
    /// 100 is one core.
    cpu_percent: Option<f64>,
    /// The cores that the node may use.
    core_count: Option<u32>,
    rss_bytes: u64,
    disk_bytes: u64,
    disk_free_bytes: u64,
    uptime_ms: u64,
    /// Why the node currently cannot use the archive.
    archive_error: Option<String>,
    /// Histories that lost to a recovery, and are kept until an operator deletes them.
    retained_history_count: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Health {
    Ready,
    NotReady,
    DiskFull,
    DiskStalled,
    SlowDisk,
    SlowNetwork,
    SlowCpu,
    Isolated,
    #[default]
    Down,
}

#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct ShardOverview {
    index: ShardId,
    pub leader: Option<NodeId>,
    /// `healthy`, `no_redundancy`, `degraded`, `damaged`, `refusing`, `leaderless` or `diverged`.
    #[schema(value_type = String)]
    health: ShardHealth,
    /// It has no leader, since its replicas run on copied files, and waits for `resume-shard`.
    awaits_resume: bool,
    /// The leader has loaded its state and answers requests.
    serving: bool,
    /// The leader or a majority lacks disk space, so the shard refuses new transfers.
    disk_full: bool,
    /// `open`, or why a shard that lost entries serves no client: `rewound` or `reconciling`.
    recovery_phase: &'static str,
    /// Replicas that the leader sees as caught up, itself included.
    caught_up_replicas: usize,
    /// The nodes whose replica needs the archive or a repair to complete its id index.
    nodes_without_id_index: Vec<NodeId>,
    /// An outgoing receipt is unacknowledged after twice the delay bound.
    receipts_overdue: bool,
    /// A replica has stopped on a broken invariant, or two differ at the same log index.
    pub replica_mismatch: bool,
    height: u64,
    backlog: u64,
    /// The highest backlog in the last 5 s.
    backlog_peak: u64,
    /// Demand exceeded the quota in the last 5 s. The fee is still 0 if no sender bids.
    congested: bool,
    base_fee: Decimal,
    /// The fee that got a transfer through to the shard from every source, in the last 5 s.
    current_fee: Decimal,
    outbox_receipts: u64,
    oldest_receipt_age_blocks: u64,
    halted_pair_count: u32,
    /// The longest wait of a request for its first answer, in the last 5 s.
    queueing_delay_ms: f64,
    /// The leader or a gateway answered transfers with `overloaded` in the last 5 s.
    shedding: bool,
    shed_per_second: Option<f64>,
    debited_per_second: Option<f64>,
    credited_per_second: Option<f64>,
    /// How much of the receipt quota the credits from other shards have used.
    quota_percent: Option<f64>,
    #[serde(skip)]
    pub records_per_second: Option<f64>,
}

/// Receipts that their source has not seen acknowledged.
#[derive(Debug, Serialize, ToSchema)]
struct HeatMap {
    /// Row or column `i` covers this many shards, from `i * shards_per_cell`.
    shards_per_cell: u32,
    /// Rows are sources and columns are destinations.
    receipts: Vec<Vec<u64>>,
}

impl Overview {
    pub fn new(
        map: &ClusterMap,
        statuses: &[(NodeId, Result<NodeStatus, ClientError>)],
        time: Instant,
        previous: Option<&Self>,
    ) -> Self {
        let groups = group_replicas(map, statuses);
        let sample = Sample::new(time, statuses, &groups);
        let interval = previous
            .filter(|previous| time - previous.sample.time < RATE_INTERVAL_MAX)
            .map(|previous| Interval { start: &previous.sample, end: &sample });
        let health = ClusterHealth::new(map, statuses.iter().flat_map(|(_, status)| status));
        let loads = groups.iter().filter_map(Group::get_serving_leader).map(|(_, load)| load);
        let congestion_fees = ShardLoad::merge_congestion_fees(groups.len(), loads);
        let shards: Vec<_> = (0..)
            .zip(&groups)
            .map(|(shard, group)| {
                let (health, fee) =
                    (health.shards[shard as usize], congestion_fees[shard as usize]);
                let survey =
                    || ShardSurvey::new(map, shard, statuses.iter().flat_map(|(_, status)| status));
                let awaits_resume = health == ShardHealth::Leaderless
                    && survey().get_condition() == ShardCondition::Moved;
                ShardOverview {
                    awaits_resume,
                    quota_percent: interval.and_then(|it| it.get_quota_percent(map, shard)),
                    ..group.create_overview(shard, health, fee, interval)
                }
            })
            .collect();
        // The `sum` of no floats is negative zero.
        let sum_rates = |get_rate: fn(&ShardOverview) -> Option<f64>| {
            interval.map(|_| shards.iter().filter_map(get_rate).fold(0.0, |sum, rate| sum + rate))
        };
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            unix_ms: since_epoch.saturating_sub(time.elapsed()).as_millis() as u64,
            cluster_id: map.cluster_id,
            map_version: map.version,
            health: health.verdict,
            critical_zones: health.critical_zones,
            debited_per_second: sum_rates(|shard| shard.debited_per_second),
            credited_per_second: sum_rates(|shard| shard.credited_per_second),
            refused_per_second: interval.map(|interval| {
                interval.get_rate(interval.sum_growth(|node| node.counters.transfers_refused))
            }),
            shed_per_second: sum_rates(|shard| shard.shed_per_second),
            save_latency_ms: interval
                .and_then(|interval| interval.get_percentiles(|node| &node.save_latency)),
            credit_latency_ms: interval
                .and_then(|interval| interval.get_percentiles(|node| &node.credit_latency)),
            nodes: statuses
                .iter()
                .map(|(node, status)| NodeOverview::new(*node, status.as_ref().ok(), interval))
                .collect(),
            shards,
            in_flight: HeatMap::new(&groups),
            recovery_counts: RecoveryCounts::new(&groups),
            sample,
        }
    }

    pub fn has_rates(&self) -> bool {
        self.credited_per_second.is_some()
    }

    pub fn get_age(&self) -> Duration {
        self.sample.time.elapsed()
    }
}

impl NodeOverview {
    fn new(index: NodeId, status: Option<&NodeStatus>, interval: Option<Interval>) -> Self {
        let Some(status) = status else { return Self { index, ..Self::default() } };
        let get_cpu_percent = |interval: Interval| {
            let start = interval.start.nodes.get(&index)?.process.cpu_ms;
            Some(interval.get_rate(status.process.cpu_ms.checked_sub(start)?) / 10.0)
        };
        Self {
            index,
            health: match status {
                NodeStatus { disk_stalled: true, .. } => Health::DiskStalled,
                NodeStatus { disk_full: true, .. } => Health::DiskFull,
                NodeStatus { health: NodeHealthStatus { fault: Some(fault), .. }, .. } => {
                    match fault {
                        NodeFault::SlowDisk => Health::SlowDisk,
                        NodeFault::SlowNetwork => Health::SlowNetwork,
                        NodeFault::SlowCpu => Health::SlowCpu,
                        NodeFault::Isolated => Health::Isolated,
                    }
                }
                NodeStatus { ready: true, .. } => Health::Ready,
                _ => Health::NotReady,
            },
            replica_count: status.replicas.len(),
            leader_count: status
                .replicas
                .iter()
                .filter(|replica| replica.role == Role::Leader)
                .count(),
            cpu_percent: interval.and_then(get_cpu_percent),
            core_count: status.get_core_count(),
            rss_bytes: status.process.rss_bytes,
            disk_bytes: status.process.disk_bytes,
            disk_free_bytes: status.disk_free_bytes,
            uptime_ms: status.process.uptime_ms,
            archive_error: status.history.archive_error.clone(),
            retained_history_count: status.history.retained_histories.len(),
        }
    }
}

/// The replicas of one shard that answered the poll.
#[derive(Clone, Default)]
struct Group<'a>(Vec<(NodeId, &'a ReplicaStatus)>);

fn group_replicas<'a>(
    map: &ClusterMap,
    statuses: &'a [(NodeId, Result<NodeStatus, ClientError>)],
) -> Vec<Group<'a>> {
    let mut groups = vec![Group::default(); map.ledger.shard_count as usize];
    for status in statuses.iter().filter_map(|(_, status)| status.as_ref().ok()) {
        for replica in &status.replicas {
            groups[replica.shard as usize].0.push((status.node, replica));
        }
    }
    groups
}

impl<'a> Group<'a> {
    fn get_replicas(&self) -> impl Iterator<Item = &'a ReplicaStatus> {
        self.0.iter().map(|&(_, replica)| replica)
    }

    /// A deposed leader may still claim the role, in an older term.
    fn get_leader(&self) -> Option<(NodeId, &'a ReplicaStatus)> {
        let leaders = self.0.iter().filter(|(_, replica)| replica.role == Role::Leader);
        leaders.max_by_key(|(_, replica)| replica.term).copied()
    }

    fn get_serving_leader(&self) -> Option<(&'a ReplicaStatus, &'a ShardLoad)> {
        let (_, leader) = self.get_leader()?;
        Some((leader, leader.load.as_ref()?))
    }

    fn get_latest_summary(&self) -> Option<ShardSummary> {
        let replicas = self.get_replicas().filter(|replica| replica.summary.is_some());
        replicas.max_by_key(|replica| replica.applied_index)?.summary
    }

    fn has_mismatch(&self) -> bool {
        let get_states = || {
            let replicas = self
                .get_replicas()
                .filter(|replica| replica.summary.is_some() && replica.role != Role::Recovering);
            replicas.map(|replica| (replica.applied_index, replica.state_digest))
        };
        self.get_replicas().any(|replica| matches!(replica.role, Role::Stopped | Role::Diverged))
            || get_states()
                .any(|first| get_states().any(|second| first.0 == second.0 && first != second))
    }

    fn create_overview(
        &self,
        index: ShardId,
        health: ShardHealth,
        congestion_fee: Option<Amount>,
        interval: Option<Interval>,
    ) -> ShardOverview {
        let leader = self.get_leader();
        let load = self.get_serving_leader().map(|(_, load)| load);
        let members = leader.iter().flat_map(|(_, replica)| &replica.members);
        let summary = self.get_latest_summary().unwrap_or_default();
        let admission = load.map(|load| load.admission).unwrap_or_default();
        let get_rate = |get_count| interval?.get_shard_rate(index, get_count);
        ShardOverview {
            index,
            leader: leader.map(|(node, _)| node),
            health,
            awaits_resume: false,
            serving: self.get_serving_leader().is_some_and(|(leader, _)| !leader.is_stalled),
            disk_full: leader.is_some_and(|(_, replica)| replica.is_disk_full),
            recovery_phase: summary.recovery.phase.get_name(),
            caught_up_replicas: members.filter(|member| member.caught_up).count(),
            nodes_without_id_index: (self.0.iter())
                .filter(|(_, replica)| replica.is_missing_id_index())
                .map(|&(node, _)| node)
                .collect(),
            receipts_overdue: summary.has_overdue_receipt(),
            replica_mismatch: self.has_mismatch(),
            height: summary.height,
            backlog: summary.backlog,
            backlog_peak: load.map_or(summary.backlog, |load| load.backlog_peak),
            congested: congestion_fee.is_some(),
            base_fee: summary.base_fee.into(),
            current_fee: congestion_fee.unwrap_or(0).into(),
            outbox_receipts: summary.outbox_receipts,
            oldest_receipt_age_blocks: summary.oldest_receipt_age_blocks,
            halted_pair_count: summary.halted_pair_count,
            queueing_delay_ms: admission.queueing_delay_us as f64 / 1e3,
            shedding: admission.is_shedding,
            shed_per_second: interval.and_then(|interval| interval.get_shed_rate(index)),
            debited_per_second: get_rate(ShardSummary::count_debited),
            credited_per_second: get_rate(ShardSummary::count_credited),
            quota_percent: None,
            records_per_second: get_rate(ShardSummary::count_transfer_records),
        }
    }
}

impl HeatMap {
    fn new(groups: &[Group]) -> Self {
        let shard_count = groups.len() as u32;
        let shards_per_cell = shard_count.div_ceil(HEAT_MAP_SIZE_MAX);
        let size = shard_count.div_ceil(shards_per_cell) as usize;
        let get_cell = |shard| (shard / shards_per_cell) as usize;
        let mut receipts = vec![vec![0; size]; size];
        for (_, leader) in groups.iter().filter_map(Group::get_leader) {
            for &(destination, count) in &leader.in_flight {
                receipts[get_cell(leader.shard)][get_cell(destination)] += count;
            }
        }
        Self { shards_per_cell, receipts }
    }
}

impl Sample {
    fn new(
        time: Instant,
        statuses: &[(NodeId, Result<NodeStatus, ClientError>)],
        groups: &[Group],
    ) -> Self {
        // Any other replica may be replaying its log, which would count old transfers as new.
        let get_summary = |group: &Group| group.get_serving_leader()?.0.summary;
        let get_shed_count = |group: &Group| {
            let (node, leader) = group.get_leader()?;
            Some((node, leader.load.as_ref()?.admission.shed_count))
        };
        let nodes = statuses.iter().filter_map(|(node, status)| {
            let status = status.as_ref().ok()?;
            Some((
                *node,
                NodeStatus {
                    replicas: Vec::new(),
                    announced_terms: Vec::new(),
                    history: status.history.clone(),
                    extensions: status.extensions.clone(),
                    ..*status
                },
            ))
        });
        Self {
            time,
            summaries: groups.iter().map(get_summary).collect(),
            shed_counts: groups.iter().map(get_shed_count).collect(),
            nodes: nodes.collect(),
        }
    }
}

/// The time between two polls. A node or shard that is missing from either contributes nothing.
#[derive(Clone, Copy)]
struct Interval<'a> {
    start: &'a Sample,
    end: &'a Sample,
}

impl Interval<'_> {
    fn get_rate(self, count: u64) -> f64 {
        (count as f64 / (self.end.time - self.start.time).as_secs_f64() * 10.0).round() / 10.0
    }

    fn get_shard_rate(self, shard: ShardId, get_count: fn(&ShardSummary) -> u64) -> Option<f64> {
        let get_count = |sample: &Sample| sample.summaries[shard as usize].as_ref().map(get_count);
        Some(self.get_rate(get_count(self.end)?.saturating_sub(get_count(self.start)?)))
    }

    fn get_quota_percent(self, map: &ClusterMap, shard: ShardId) -> Option<f64> {
        let rate = self.get_shard_rate(shard, |summary| summary.credit_count)?;
        Some(
            self.end.summaries[shard as usize]?
                .get_quota_percent(rate, map.ledger.block_interval_ms),
        )
    }

    /// The counts of two leaders are unrelated.
    fn get_shed_rate(self, shard: ShardId) -> Option<f64> {
        let get_count = |sample: &Sample| sample.shed_counts[shard as usize];
        let ((start_node, start), (end_node, end)) = (get_count(self.start)?, get_count(self.end)?);
        (start_node == end_node).then(|| self.get_rate(end.saturating_sub(start)))
    }

    /// Sums the growth of a counter over the nodes. A restart resets the counter, so it saturates.
    fn sum_growth(self, get_counter: impl Fn(&NodeStatus) -> u64) -> u64 {
        let get_growth = |(node, end)| {
            Some(get_counter(end).saturating_sub(get_counter(self.start.nodes.get(node)?)))
        };
        self.end.nodes.iter().filter_map(get_growth).sum()
    }

    fn get_percentiles(
        self,
        get_histogram: fn(&NodeStatus) -> &LatencyHistogram,
    ) -> Option<Percentiles> {
        let counts: [u64; LATENCY_BOUNDS_MS.len() + 1] = std::array::from_fn(|bucket| {
            self.sum_growth(|node| get_histogram(node).counts[bucket])
        });
        Some(Percentiles {
            p50: estimate_quantile(&counts, 0.5)?,
            p99: estimate_quantile(&counts, 0.99)?,
        })
    }
}

/// Returns `None` for an empty histogram, and the highest bound for a quantile above it.
fn estimate_quantile(counts: &[u64], quantile: f64) -> Option<f64> {
    let mut rank = counts.iter().sum::<u64>() as f64 * quantile;
    if rank == 0.0 {
        return None;
    }
    let mut lower = 0.0;
    for (&count, upper) in counts.iter().zip(LATENCY_BOUNDS_MS.map(|bound| bound as f64)) {
        if rank <= count as f64 {
            return Some(((lower + (upper - lower) * rank / count as f64) * 10.0).round() / 10.0);
        }
        rank -= count as f64;
        lower = upper;
    }
    Some(lower)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_replica(role: Role, applied_index: u64, state_digest: u64) -> ReplicaStatus {
        let summary = Some(ShardSummary::default());
        ReplicaStatus { role, term: 1, applied_index, state_digest, summary, ..Default::default() }
    }

    #[test]
    fn mismatch_needs_a_stopped_replica_or_different_digests_at_one_index() {
        let leader = create_replica(Role::Leader, 5, 50);
        for (role, applied_index, state_digest, expected) in [
            (Role::Follower, 5, 50, false),
            (Role::Follower, 4, 40, false),
            (Role::Recovering, 5, 51, false),
            (Role::Follower, 5, 51, true),
            (Role::Stopped, 4, 40, true),
        ] {
            let other = create_replica(role, applied_index, state_digest);
            assert_eq!(
                Group(vec![(0, &leader), (1, &other)]).has_mismatch(),
                expected,
                "{other:?}"
            );
        }
    }

    #[test]
    fn a_stalled_leader_is_not_serving() {
        for is_stalled in [false, true] {
            let load = Some(ShardLoad::default());
            let leader = ReplicaStatus { is_stalled, load, ..create_replica(Role::Leader, 1, 1) };
            let group = Group(vec![(0, &leader)]);
            let overview = group.create_overview(0, ShardHealth::Refusing, None, None);
            assert_eq!(overview.serving, !is_stalled);
        }
    }

    #[test]
    fn heat_map_sums_neighbouring_shards_into_one_cell() {
        let in_flight = vec![(0, 1), (2, 2), (3, 4)];
        let leader = ReplicaStatus { shard: 129, in_flight, ..create_replica(Role::Leader, 1, 1) };
        let mut groups = vec![Group::default(); 130];
        groups[129].0.push((0, &leader));
        let HeatMap { shards_per_cell, receipts } = HeatMap::new(&groups);
        assert_eq!((shards_per_cell, receipts.len()), (3, 44));
        assert_eq!(receipts[43][..3], [3, 4, 0]);
    }

    #[test]
    fn quantiles_are_interpolated_within_buckets() {
        let mut histogram = LatencyHistogram::default();
        assert_eq!(estimate_quantile(&histogram.counts, 0.5), None);
        histogram.record(Duration::from_millis(7), 80);
        histogram.record(Duration::from_secs(60), 20);
        assert_eq!(estimate_quantile(&histogram.counts, 0.4), Some(7.5));
        assert_eq!(estimate_quantile(&histogram.counts, 0.99), Some(10_000.0));
    }
}
