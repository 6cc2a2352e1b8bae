//! Chooses the path to each node, and finds another one when it is blocked.
//!
//! A path is named by its first hop. After an answer timeout the sender probes several paths at
//! once and takes the shortest that answers. Detours use only connections that exist anyway, so a
//! node that is down attracts no handshakes. Replies return on the path of the latest request.

use std::time::Duration;

use bursa_protocol::{Grid, NodeId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::message::Direction;
use crate::peers::Peers;

/// The shards that one node leads time out separately, but share its probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(800);

/// How many random detours a round of probes tries.
const DETOUR_COUNT: usize = 4;

/// About this many nodes at a time dial a node that no detour reaches. If all did, their handshakes
/// would starve it when it restarts (journal/transport.md).
const BYPASS_SOURCE_COUNT: usize = 8;

/// Bypassing a relay costs a TLS handshake. An overloaded node suspects every relay at once, and
/// unlimited handshakes would keep it overloaded (journal/transport.md).
const NEW_BYPASS_INTERVAL: Duration = Duration::from_millis(200);

/// A bypass that was used this recently still has its connection.
const BYPASS_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Paths {
    node: NodeId,
    /// Absent when every node is a neighbor.
    grid: Option<Grid>,
    /// Indexed by node.
    targets: Vec<Target>,
    next_new_bypass: Duration,
}

/// In order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PathKind {
    Default,
    OtherCorner,
    Detour,
    Bypass,
}

#[derive(Clone, Copy, Default)]
struct Target {
    /// The first hops. `None` stands for the default path.
    request_hop: Option<NodeId>,
    reply_hop: Option<NodeId>,
    /// The earliest times of the next round after a timeout, and of the next probe of the corners.
    /// With one timer, the periodic probes would suppress every round after a timeout.
    next_timeout_probe: Duration,
    next_corner_probe: Duration,
    /// Rounds of probes since the last one that was answered.
    unanswered_round_count: usize,
    last_bypass: Option<Duration>,
}

impl Paths {
    pub fn new(node: NodeId, node_count: usize, is_relayed: bool) -> Self {
        let grid = is_relayed.then(|| Grid::new(node_count));
        let targets = vec![Target::default(); node_count];
        Self { node, grid, targets, next_new_bypass: Duration::ZERO }
    }

    pub fn get_node_count(&self) -> usize {
        self.targets.len()
    }

    pub fn is_relayed(&self) -> bool {
        self.grid.is_some()
    }

    pub fn is_neighbor(&self, other: NodeId) -> bool {
        self.grid.is_none_or(|grid| grid.are_neighbors(self.node, other))
    }

    /// Records that a request of `origin` arrived from `peer`, so that replies take the same path.
    pub fn record_request(&mut self, origin: NodeId, peer: NodeId) {
        if let Some(state) = self.targets.get_mut(origin as usize) {
            state.reply_hop = Some(peer);
        }
    }

    /// Follows the current path if its relay is known to be up. Otherwise prefers a corner, then a
    /// bypass, then a silent corner.
    pub fn choose_first_hop(
        &mut self,
        target: NodeId,
        direction: Direction,
        peers: &Peers,
        now: Duration,
    ) -> NodeId {
        let Some(state) = self.targets.get(target as usize) else { return target };
        let current = match direction {
            Direction::Request => state.request_hop,
            Direction::Reply => state.reply_hop,
        };
        let is_reachable = |&hop: &NodeId| peers.get(hop).is_reachable(now);
        if let Some(relay) = current.filter(|&hop| hop != target).filter(is_reachable) {
            return relay;
        }
        let Some(corners) = self.get_corners(target) else { return target };
        let relay = corners.into_iter().find(is_reachable);
        if (current == Some(target) || relay.is_none()) && self.try_bypass(target, now) {
            return target;
        }
        // The last row may be incomplete, but the lower corner always exists.
        relay.unwrap_or(corners[0].min(corners[1]))
    }

    /// Returns where a first hop passes a message from `peer`. Without a connection of its own to
    /// `target`, a detour turns here, so that it arrives on another link than either corner's, and a
    /// reply retraces it.
    pub fn choose_second_hop(
        &self,
        peer: NodeId,
        target: NodeId,
        peers: &Peers,
        now: Duration,
    ) -> NodeId {
        let turn = self.get_second_hop(peer, self.node, target);
        [target, turn].into_iter().find(|&hop| peers.get(hop).is_reachable(now)).unwrap_or(turn)
    }

    fn get_second_hop(&self, source: NodeId, first_hop: NodeId, target: NodeId) -> NodeId {
        match self.grid.filter(|grid| !grid.are_neighbors(first_hop, target)) {
            None => target,
            Some(grid) if grid.get_row(source) == grid.get_row(first_hop) => {
                grid.get_corner(target, first_hop)
            }
            Some(grid) => grid.get_corner(first_hop, target),
        }
    }

    /// Returns the first hops to probe: many after a timeout, and otherwise the paths that are
    /// preferable to the current one.
    pub fn plan_probes(
        &mut self,
        target: NodeId,
        has_timed_out: bool,
        peers: &Peers,
        rng: &mut impl Rng,
        now: Duration,
    ) -> Vec<NodeId> {
        let Some(state) = self.targets.get_mut(target as usize) else { return Vec::new() };
        let has_timed_out = has_timed_out && now >= state.next_timeout_probe;
        let is_corner_probe_due = state.request_hop.is_some() && now >= state.next_corner_probe;
        if !(has_timed_out || is_corner_probe_due) || target == self.node {
            return Vec::new();
        }
        state.next_corner_probe = now + PROBE_INTERVAL;
        if has_timed_out {
            state.next_timeout_probe = now + PROBE_INTERVAL;
        }
        let failed_round_count = state.unanswered_round_count;
        state.unanswered_round_count += usize::from(has_timed_out);
        let mut hops = self.get_corners(target).map_or(vec![target], Vec::from);
        if !has_timed_out {
            return hops;
        }

        let is_reachable = |hop| peers.get(hop).is_reachable(now);
        let is_on_grid = |hop| {
            self.is_neighbor(hop)
                && (self.get_second_hop(self.node, hop, target) as usize) < self.targets.len()
        };
        // Where the grid has gaps, a connection to a Raft peer may be the only other way.
        let detours = (0..self.targets.len() as NodeId).filter(|&hop| {
            is_reachable(hop)
                && self.classify_path(target, hop) == PathKind::Detour
                && (failed_round_count > 0 || is_on_grid(hop))
        });
        hops.extend(detours.choose_multiple(rng, DETOUR_COUNT));
        let bypass_period = self.targets.len().div_ceil(BYPASS_SOURCE_COUNT);
        let has_turn = (failed_round_count + self.node as usize + target as usize)
            .is_multiple_of(bypass_period);
        let may_bypass = failed_round_count > 0 && (has_turn || is_reachable(target));
        if may_bypass && !self.is_neighbor(target) && self.try_bypass(target, now) {
            hops.push(target);
        }
        hops
    }

    /// Takes the first path that answers after a timeout, and later any preferable one.
    pub fn record_probe_reply(&mut self, target: NodeId, first_hop: NodeId) {
        let Some(&state) = self.targets.get(target as usize) else { return };
        let kind = self.classify_path(target, first_hop);
        let is_preferable =
            state.request_hop.is_some_and(|hop| kind < self.classify_path(target, hop));
        if state.unanswered_round_count > 0 || is_preferable {
            let request_hop = (kind != PathKind::Default).then_some(first_hop);
            self.targets[target as usize] =
                Target { request_hop, unanswered_round_count: 0, ..state };
        }
    }

    /// Returns the relays in this node's row and in its column, unless `target` is a neighbor.
    fn get_corners(&self, target: NodeId) -> Option<[NodeId; 2]> {
        let grid = self.grid.filter(|_| !self.is_neighbor(target))?;
        Some([grid.get_corner(self.node, target), grid.get_corner(target, self.node)])
    }

    fn classify_path(&self, target: NodeId, first_hop: NodeId) -> PathKind {
        match self.get_corners(target) {
            None if first_hop == target => PathKind::Default,
            Some(_) if first_hop == target => PathKind::Bypass,
            Some([corner, _]) if first_hop == corner => PathKind::Default,
            Some([_, corner]) if first_hop == corner => PathKind::OtherCorner,
            _ => PathKind::Detour,
        }
    }

    /// Returns whether `target` may be sent to directly now.
    fn try_bypass(&mut self, target: NodeId, now: Duration) -> bool {
        let last_bypass = &mut self.targets[target as usize].last_bypass;
        if last_bypass.is_none_or(|time| now >= time + BYPASS_IDLE_TIMEOUT) {
            if now < self.next_new_bypass {
                return false;
            }
            self.next_new_bypass = now + NEW_BYPASS_INTERVAL;
        }
        *last_bypass = Some(now);
        true
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    /// Returns the peers of a node that hears from each of its neighbors.
    fn create_peers(paths: &Paths, now: Duration) -> Peers {
        let mut peers = Peers::default();
        let nodes = 0..paths.get_node_count() as NodeId;
        for neighbor in nodes.filter(|&node| node != paths.node && paths.is_neighbor(node)) {
            peers.get_mut(neighbor).record_packet(now);
        }
        peers
    }

    /// Returns the first hop from node 0 of a 4 x 4 grid to node 5, whose corners are 1 and 4.
    fn choose_hop(paths: &mut Paths, direction: Direction) -> NodeId {
        let peers = create_peers(paths, Duration::ZERO);
        paths.choose_first_hop(5, direction, &peers, Duration::ZERO)
    }

    fn plan_round(
        paths: &mut Paths,
        target: NodeId,
        round: u32,
        has_timed_out: bool,
    ) -> Vec<NodeId> {
        let (now, mut rng) = (PROBE_INTERVAL * round, SmallRng::seed_from_u64(round.into()));
        paths.plan_probes(target, has_timed_out, &create_peers(paths, now), &mut rng, now)
    }

    #[test]
    fn silent_relays_are_bypassed_one_target_at_a_time() {
        let (mut paths, mut peers) = (Paths::new(0, 16, true), Peers::default());
        let mut choose_hops = |peers: &Peers, now| {
            [5, 10, 15].map(|node| paths.choose_first_hop(node, Direction::Request, peers, now))
        };
        assert_eq!(choose_hops(&peers, Duration::ZERO), [5, 2, 3]);
        assert_eq!(choose_hops(&peers, NEW_BYPASS_INTERVAL), [5, 10, 3]);
        peers.get_mut(4).record_packet(NEW_BYPASS_INTERVAL);
        assert_eq!(choose_hops(&peers, NEW_BYPASS_INTERVAL), [4, 10, 3]);
    }

    #[test]
    fn a_request_takes_the_most_preferable_path_that_answered() {
        let mut paths = Paths::new(0, 16, true);
        plan_round(&mut paths, 5, 0, true);
        let hops = [5, 2, 3, 4, 2, 1, 4].map(|first_hop| {
            paths.record_probe_reply(5, first_hop);
            choose_hop(&mut paths, Direction::Request)
        });
        assert_eq!(hops, [5, 2, 2, 4, 4, 1, 1]);
    }

    #[test]
    fn the_corners_are_probed_only_while_another_path_is_in_use() {
        let mut paths = Paths::new(0, 16, true);
        assert_eq!(plan_round(&mut paths, 5, 0, false), []);
        plan_round(&mut paths, 5, 0, true);
        paths.record_probe_reply(5, 2);
        assert_eq!(plan_round(&mut paths, 5, 0, false), []);
        assert_eq!(plan_round(&mut paths, 5, 1, false), [1, 4]);
    }

    #[test]
    fn a_timeout_probes_detours_right_after_a_periodic_probe() {
        let mut paths = Paths::new(0, 16, true);
        plan_round(&mut paths, 5, 0, true);
        paths.record_probe_reply(5, 4);
        assert_eq!(plan_round(&mut paths, 5, 1, false), [1, 4]);
        assert_eq!(plan_round(&mut paths, 5, 1, true).len(), 2 + DETOUR_COUNT);
        assert_eq!(plan_round(&mut paths, 5, 1, true), []);
    }

    #[test]
    fn a_reply_takes_the_path_of_the_latest_request() {
        let mut paths = Paths::new(0, 16, true);
        for peer in [4, 5, 2, 1] {
            paths.record_request(5, peer);
            assert_eq!(choose_hop(&mut paths, Direction::Reply), peer);
        }
    }

    #[test]
    fn among_1000_nodes_the_first_round_of_probes_avoids_both_corners_on_existing_links() {
        const CLUSTER_SIZE: NodeId = 1000;
        let nodes: Vec<_> =
            (0..CLUSTER_SIZE).map(|node| Paths::new(node, CLUSTER_SIZE as usize, true)).collect();
        // Returns the hops after `source`, unless one is missing from the incomplete last row.
        let trace_path = |source, first_hop: NodeId, target| {
            let second_hop =
                nodes.get(first_hop as usize)?.get_second_hop(source, first_hop, target);
            let mut path = vec![source, first_hop, second_hop, target];
            path.dedup();
            (second_hop < CLUSTER_SIZE).then_some(path)
        };
        for source in [0, 31, 517, 991, 999] {
            let mut paths = Paths::new(source, CLUSTER_SIZE as usize, true);
            for target in (0..CLUSTER_SIZE).filter(|&target| target != source) {
                let hops = plan_round(&mut paths, target, target, true);
                let corners = paths.get_corners(target).unwrap_or([source; 2]);
                let detours =
                    hops.into_iter().filter(|hop| *hop != target && !corners.contains(hop));
                let detours: Vec<_> =
                    detours.filter_map(|hop| trace_path(source, hop, target)).collect();
                assert!(!detours.is_empty(), "from {source} to {target}");
                for mut path in detours {
                    let last_relay = path[path.len() - 2];
                    assert!(!corners.contains(&last_relay), "{path:?}");
                    let is_link = |link: &[NodeId]| nodes[link[0] as usize].is_neighbor(link[1]);
                    assert!(path.windows(2).all(is_link), "{path:?}");
                    path.reverse();
                    assert_eq!(trace_path(target, last_relay, source), Some(path));
                }
            }
        }
    }

    #[test]
    fn few_of_1000_nodes_per_round_dial_a_node_that_is_down() {
        let mut nodes: Vec<_> = (1..1000).map(|node| Paths::new(node, 1000, true)).collect();
        nodes.retain(|paths| !paths.is_neighbor(0));
        for round in 0..4 {
            let rounds = nodes.iter_mut().map(|paths| plan_round(paths, 0, round, true));
            let dial_count = rounds.filter(|hops| hops.contains(&0)).count();
            assert_eq!(dial_count > 0, round > 0);
            assert!(dial_count <= BYPASS_SOURCE_COUNT, "{dial_count}");
        }
    }
}
