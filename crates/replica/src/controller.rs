//! Gathers the nodes' reports on the leader of the cluster map's shard, and plans placement.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bursa_ledger::{InjectedBug, is_injected};
use bursa_placement::{Observation, plan_placement};
use bursa_protocol::{
    ClusterMap, MemberStatus, NodeId, NodeState, NodeVersions, ReplicaCount, RequestError, ShardId,
    get_link_key,
};

use crate::context::NodeContext;
use crate::message::{Report, ReportDetails, ShardReport};

/// A node or a shard whose last report is older than this is silent.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// The time over which load is averaged, long enough that a burst moves few leaders.
const LOAD_TIME_CONSTANT_MS: u64 = 10_000;

/// After a plan, the reports show its handovers for about this long, and only then its effect.
const SETTLING_DURATION: Duration = Duration::from_secs(5);

/// Reports of congestion belong to one episode unless they are this far apart.
const CONGESTION_GAP_MAX: Duration = Duration::from_secs(10);

/// Nodes report a link only while they share a shard, so the move that avoids it also ends its reports.
const BLOCKED_LINK_LIFETIME: Duration = Duration::from_secs(30);

/// Lives for one leadership term. At first it takes no node for dead, and none for a target.
pub struct Controller {
    nodes: BTreeMap<NodeId, NodeObservation>,
    shards: Vec<Option<ShardObservation>>,
    /// By shard, the members in its last report. A cluster below version 9 reports none.
    members: BTreeMap<ShardId, Vec<MemberStatus>>,
    /// The links that both ends have reported as blocked, each with the time at which it is forgotten.
    blocked_links: BTreeMap<[NodeId; 2], Duration>,
    /// Per shard: its placement, and the first map version that was seen with it. The map's version
    /// also rises with every token, which outdates no report.
    placements: Vec<(Vec<NodeId>, u64)>,
    /// The replica count, and the first map version that was seen with it.
    replica_count: (ReplicaCount, u64),
    /// Absent before the first plan. The term may have begun with a move, and has no averages yet.
    settled_at: Option<Duration>,
    highest_map_version: u64,
}

#[derive(Default)]
struct NodeObservation {
    received: Duration,
    map_version: u64,
    is_congested: bool,
    /// From the first report of an episode until it ends without a further one.
    congestion_episode: Range<Duration>,
    disk_full: bool,
    /// Present while every report says that its WAL has stalled.
    stalled_since: Option<Duration>,
    blocked_peers: Vec<NodeId>,
    is_avoided: bool,
    /// Present while it is avoided without a download, which could be the cause.
    slow_since: Option<Duration>,
    /// Absent before the first report.
    has_state: Option<bool>,
    /// Absent before the first report.
    versions: Option<NodeVersions>,
    retaining_nodes: Vec<NodeId>,
}

impl NodeObservation {
    fn record_congestion(&mut self, is_congested: bool, now: Duration) {
        self.is_congested = is_congested;
        if is_congested {
            let episode = &self.congestion_episode;
            let start = if episode.contains(&now) { episode.start } else { now };
            self.congestion_episode = start..now + CONGESTION_GAP_MAX;
        }
    }
}

/// Whether the congestion may have a cause that the nodes share, such as a disk. A handover then takes
/// several slow commits, and gains nothing. The nodes report such a cause at different times.
fn is_congestion_shared(nodes: &BTreeMap<NodeId, NodeObservation>, now: Duration) -> bool {
    let episodes = nodes.values().map(|node| &node.congestion_episode);
    let mut episodes = episodes.filter(|episode| episode.contains(&now));
    episodes.clone().count() * 2 > nodes.len()
        || episodes.any(|episode| now < episode.start + SETTLING_DURATION)
}

#[derive(Clone, Copy)]
struct ShardObservation {
    report: ShardReport,
    map_version: u64,
    received: Duration,
    /// Events per second: the moving average at `received`, and the rate since the report before.
    average_rate: u64,
    last_rate: u64,
    /// The last report more than doubled `average_rate`.
    is_surging: bool,
}

impl ShardObservation {
    /// Nodes report at different moments, so their averages compare only once carried on to `now`.
    fn estimate_rate(&self, now: Duration) -> u64 {
        let elapsed_ms = (now - self.received).min(REPORT_TIMEOUT).as_millis() as u64;
        update_average(self.average_rate, self.last_rate, elapsed_ms)
    }
}

fn update_average(average_rate: u64, rate: u64, elapsed_ms: u64) -> u64 {
    (average_rate * LOAD_TIME_CONSTANT_MS + rate * elapsed_ms)
        / (LOAD_TIME_CONSTANT_MS + elapsed_ms)
}

impl Controller {
    pub fn new(map: &ClusterMap) -> Self {
        Self {
            nodes: BTreeMap::new(),
            shards: vec![None; map.placement.len()],
            members: BTreeMap::new(),
            blocked_links: BTreeMap::new(),
            placements: map.placement.iter().map(|nodes| (nodes.clone(), map.version)).collect(),
            replica_count: (map.get_replica_count(), map.version),
            settled_at: None,
            highest_map_version: 0,
        }
    }

    /// Returns the highest version that a node has reported.
    pub fn get_highest_map_version(&self) -> u64 {
        self.highest_map_version
    }

    pub fn record_report(&mut self, report: &Report, details: &ReportDetails, now: Duration) {
        for &peer in &details.blocked_peers {
            if self.nodes.get(&peer).is_some_and(|it| {
                now < it.received + REPORT_TIMEOUT && it.blocked_peers.contains(&report.node)
            }) {
                let link = get_link_key(report.node, peer);
                self.blocked_links.insert(link, now + BLOCKED_LINK_LIFETIME);
            }
        }
        let shards = report.shards.iter().map(|shard| shard.shard);
        self.members.extend(shards.zip(details.members.iter().cloned()));
        self.highest_map_version = self.highest_map_version.max(report.map_version);
        let node = self.nodes.entry(report.node).or_default();
        (node.has_state, node.versions) = (Some(report.has_state), Some(report.versions));
        node.retaining_nodes.clone_from(&report.retaining_nodes);
        (node.received, node.map_version) = (now, report.map_version);
        node.record_congestion(report.is_congested, now);
        node.disk_full = report.disk_full;
        node.stalled_since = report.disk_stalled.then(|| node.stalled_since.unwrap_or(now));
        node.blocked_peers.clone_from(&details.blocked_peers);
        node.is_avoided = report.is_avoided;
        let is_slow = report.is_avoided && !details.is_receiving_snapshot;
        node.slow_since = is_slow.then(|| node.slow_since.unwrap_or(now));
        for &shard_report in &report.shards {
            let Some(observation) = self.shards.get_mut(shard_report.shard as usize) else {
                continue;
            };
            let (average_rate, last_rate) = observation.map_or((0, 0), |previous| {
                let elapsed_ms = ((now - previous.received).as_millis() as u64).max(1);
                let event_count =
                    shard_report.event_count.saturating_sub(previous.report.event_count);
                let rate = event_count * 1000 / elapsed_ms;
                (update_average(previous.average_rate, rate, elapsed_ms), rate)
            });
            *observation = Some(ShardObservation {
                report: shard_report,
                map_version: report.map_version,
                received: now,
                average_rate,
                last_rate,
                is_surging: observation.is_some_and(|it| average_rate > 2 * it.average_rate),
            });
        }
    }

    /// Fails unless every member runs a binary that has the target version of `map`, which stops any
    /// other binary.
    pub fn check_target_version(
        &self,
        map: &ClusterMap,
        now: Duration,
    ) -> Result<(), RequestError> {
        let target = map.target_cluster_version;
        map.get_members().try_for_each(|(node, _)| {
            let observation = self.nodes.get(&node).filter(|it| now < it.received + REPORT_TIMEOUT);
            match observation.and_then(|it| it.versions) {
                Some(NodeVersions { supported, .. }) if target <= supported.max => Ok(()),
                // The report may be from before the node's restart, so the client resends.
                Some(NodeVersions { supported, .. }) => Err(RequestError::Unavailable(format!(
                    "the binary of node {node} supports cluster version {supported}, not {target}"
                ))),
                None => Err(RequestError::Unavailable(format!("node {node} has not reported"))),
            }
        })
    }

    /// Whether every member has stored the target version as its fence, and it is not active yet.
    fn can_activate_target(&self, map: &ClusterMap) -> bool {
        let target = map.target_cluster_version;
        let get_fence = |node| Some(self.nodes.get(&node)?.versions?.fence);
        let is_fenced = map.get_members().all(|(node, _)| get_fence(node) >= Some(target));
        map.cluster_version < target && (is_fenced || is_injected(InjectedBug::FencesIgnored))
    }

    /// Returns the successor of `map`, if the placement should change, or a removal or an upgrade can
    /// complete.
    pub fn plan_map(&mut self, map: &ClusterMap, context: &NodeContext) -> Option<ClusterMap> {
        if self.can_activate_target(map) {
            let (version, cluster_version) = (map.version + 1, map.target_cluster_version);
            return Some(ClusterMap { version, cluster_version, ..map.clone() });
        }
        let now = context.get_time();
        let settled_at = *self.settled_at.get_or_insert(now + SETTLING_DURATION);
        self.nodes.retain(|&node, _| map.is_member(node));
        for (node, _) in map.get_members() {
            self.nodes
                .entry(node)
                .or_insert(NodeObservation { received: now, ..Default::default() });
        }
        self.blocked_links.retain(|_, expiry| now < *expiry);
        let find_nodes = |is_match: &dyn Fn(&NodeObservation) -> bool| -> BTreeSet<_> {
            self.nodes.iter().filter_map(|(&id, node)| is_match(node).then_some(id)).collect()
        };
        let find_silent_nodes = |timeout| find_nodes(&|node| now >= node.received + timeout);
        for (seen, nodes) in self.placements.iter_mut().zip(&map.placement) {
            if seen.0 != *nodes {
                *seen = (nodes.clone(), map.version);
            }
        }
        if self.replica_count.0 != map.get_replica_count() {
            self.replica_count = (map.get_replica_count(), map.version);
        }
        let recent_reports =
            self.shards.iter().map(|shard| shard.filter(|it| now < it.received + REPORT_TIMEOUT));
        // A node that died just before the count was lowered still passes for caught up, and the removal
        // of a live replica would then cost the majority.
        let (replica_count, count_version) = self.replica_count;
        let has_seen_count =
            |node: &NodeId| self.nodes.get(node).is_some_and(|it| it.map_version >= count_version);
        let is_converged =
            |(shard, (nodes, version)): (Option<ShardObservation>, &(Vec<NodeId>, u64))| {
                shard
                    .is_some_and(|shard| shard.report.is_converged && shard.map_version >= *version)
                    && (nodes.len() <= replica_count.get() || nodes.iter().all(has_seen_count))
            };
        let silent_nodes = find_silent_nodes(REPORT_TIMEOUT);
        let mut dead_nodes = find_silent_nodes(context.options.dead_node_timeout);
        let has_lasted = |node: &NodeObservation, since: Option<Duration>| {
            since.is_some_and(|time| node.received >= time + context.options.dead_node_timeout)
        };
        // A replica whose disk hangs is as lost as one on a silent node.
        dead_nodes
            .extend(find_nodes(&|node| !node.disk_full && has_lasted(node, node.stalled_since)));
        // A node that was removed once will not return.
        dead_nodes
            .extend(silent_nodes.iter().filter(|&&it| map.nodes[it as usize].state.has_removal()));
        let observation = Observation {
            dead_nodes,
            silent_nodes,
            full_nodes: find_nodes(&|node| node.disk_full),
            unreported_nodes: find_nodes(&|node| node.has_state.is_none()),
            stalled_nodes: find_nodes(&|node| node.stalled_since.is_some()),
            blocked_links: self.blocked_links.keys().copied().collect(),
            members: self.members.clone(),
            silent_shards: (0..)
                .zip(recent_reports.clone())
                .filter_map(|(shard, report)| report.is_none().then_some(shard))
                .collect(),
            slow_nodes: find_nodes(&|node| node.is_avoided),
            persistently_slow_nodes: find_nodes(&|node| has_lasted(node, node.slow_since)),
            congested_nodes: find_nodes(&|node| node.is_congested),
            are_cold_leaders_pinned: is_congestion_shared(&self.nodes, now) || now < settled_at,
            is_converged: recent_reports.zip(&self.placements).map(is_converged).collect(),
            load: (self.shards.iter())
                .map(|shard| shard.map_or(0, |shard| shard.estimate_rate(now)))
                .collect(),
            surging_shards: (0..)
                .zip(&self.shards)
                .filter_map(|(shard, observation)| {
                    observation.as_ref()?.is_surging.then_some(shard)
                })
                .collect(),
        };
        if let Some(node) = self.find_removable_node(map, &observation) {
            let mut map = ClusterMap { version: map.version + 1, ..map.clone() };
            map.nodes[node as usize].state = NodeState::Removed;
            return Some(map);
        }
        let placement = plan_placement(map, &observation)?;
        self.settled_at = Some(now + SETTLING_DURATION);
        Some(ClusterMap { version: map.version + 1, placement, ..map.clone() })
    }

    /// Finds a node whose merged removal strands nothing: no shard votes with it, and it reports no
    /// state. For a node that is down, the shards' logs tell whether it retains a history.
    fn find_removable_node(&self, map: &ClusterMap, observation: &Observation) -> Option<NodeId> {
        let is_empty = |node| match self.nodes[&node].has_state {
            Some(has_state) => !has_state,
            None => {
                observation.silent_nodes.contains(&node)
                    && self.nodes.values().all(|it| !it.retaining_nodes.contains(&node))
            }
        };
        let (node, _) = map.get_members().find(|&(node, info)| {
            info.state == NodeState::Removing
                && map.get_assigned_shards(node).next().is_none()
                && is_empty(node)
        })?;
        observation.is_converged.iter().all(|&is_converged| is_converged).then_some(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds in which cold leaders are pinned, out of 20.
    fn list_pinned_seconds(is_congested: impl Fn(NodeId, u64) -> bool) -> Vec<u64> {
        let mut nodes = BTreeMap::<NodeId, NodeObservation>::new();
        let is_pinned = |&second: &u64| {
            let now = Duration::from_secs(second);
            for node in 0..6 {
                nodes.entry(node).or_default().record_congestion(is_congested(node, second), now);
            }
            is_congestion_shared(&nodes, now)
        };
        (0..20).filter(is_pinned).collect()
    }

    #[test]
    fn only_the_lasting_congestion_of_a_minority_moves_cold_leaders() {
        assert!(list_pinned_seconds(|_, _| false).is_empty());
        let one_node = list_pinned_seconds(|node, second| node == 1 && second % 3 == 2);
        assert_eq!(one_node, Vec::from_iter(2..7));
        let each_in_turn = list_pinned_seconds(|node, second| second % 6 == u64::from(node));
        assert_eq!(each_in_turn, Vec::from_iter(0..20));
    }
}
