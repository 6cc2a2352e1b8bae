//! Gathers the nodes' reports on the leader of the cluster map's shard, and plans placement.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_placement::{Observation, plan_placement};
use bursa_protocol::{ClusterMap, NodeId};

use crate::context::NodeContext;
use crate::message::{Report, ShardReport};

/// A shard whose last report is older than this has not converged.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// The time over which load is averaged, long enough that a burst moves no leader.
const LOAD_TIME_CONSTANT_MS: u64 = 10_000;

/// Lives for one leadership term. It starts out assuming that every node is alive.
pub struct Controller {
    last_reports: BTreeMap<NodeId, Duration>,
    shards: Vec<Option<ShardObservation>>,
}

#[derive(Clone, Copy)]
struct ShardObservation {
    report: ShardReport,
    map_version: u64,
    received: Duration,
    events_per_second: u64,
    /// The last report more than doubled `events_per_second`.
    is_surging: bool,
}

impl Controller {
    pub fn new(map: &ClusterMap) -> Self {
        Self { last_reports: BTreeMap::new(), shards: vec![None; map.placement.len()] }
    }

    pub fn record_report(&mut self, report: &Report, now: Duration) {
        self.last_reports.insert(report.node, now);
        for &shard_report in &report.shards {
            let Some(observation) = self.shards.get_mut(shard_report.shard as usize) else {
                continue;
            };
            let events_per_second = observation.map_or(0, |previous| {
                let elapsed_ms = (now - previous.received).as_millis() as u64;
                let event_count =
                    shard_report.event_count.saturating_sub(previous.report.event_count);
                (previous.events_per_second * LOAD_TIME_CONSTANT_MS + event_count * 1000)
                    / (LOAD_TIME_CONSTANT_MS + elapsed_ms)
            });
            let is_surging = observation
                .is_some_and(|previous| events_per_second > 2 * previous.events_per_second);
            let map_version = report.map_version;
            *observation = Some(ShardObservation {
                report: shard_report,
                map_version,
                received: now,
                events_per_second,
                is_surging,
            });
        }
    }

    /// Returns the next map, if the placement should change.
    pub fn plan_map(&mut self, context: &NodeContext) -> Option<ClusterMap> {
        let (map, now) = (&context.map, context.get_time());
        let members = map.get_members().map(|(node, _)| node);
        let is_dead = |node: &NodeId| {
            now >= *self.last_reports.entry(*node).or_insert(now)
                + context.options.dead_node_timeout
        };
        let is_converged = |shard: ShardObservation| {
            shard.report.is_converged
                && shard.map_version == map.version
                && now < shard.received + REPORT_TIMEOUT
        };
        let observation = Observation {
            dead_nodes: members.filter(is_dead).collect(),
            is_converged: self.shards.iter().map(|shard| shard.is_some_and(is_converged)).collect(),
            load: self
                .shards
                .iter()
                .map(|shard| shard.map_or(0, |shard| shard.events_per_second))
                .collect(),
            surging_shards: (0..)
                .zip(&self.shards)
                .filter_map(|(shard, observation)| {
                    observation.as_ref()?.is_surging.then_some(shard)
                })
                .collect(),
        };
        let placement = plan_placement(map, &observation)?;
        Some(ClusterMap { version: map.version + 1, placement, ..ClusterMap::clone(map) })
    }
}
