//! Finds the leader of a shard, and the first hop toward a node.
//!
//! Both are hints. The receipt protocol tolerates loss, so a wrong hint costs only time.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::{ClusterMap, NodeId, ShardId};

use crate::Routing;
use crate::message::LeaderHint;
use crate::peers::Peers;

/// `Routing::Automatic` relays on clusters larger than this (journal/transport.md).
const DIRECT_NODE_COUNT_MAX: usize = 32;

/// A shard that has not answered for this long may have another leader, or a broken relay.
const DIRECT_ANSWER_TIMEOUT: Duration = Duration::from_millis(900);
const RELAYED_ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);

/// Consecutive answer timeouts after which the relay is suspected.
const RELAY_TIMEOUT_COUNT: u8 = 2;

/// Bypassing a relay costs a TLS handshake. An overloaded node suspects every relay at once, and
/// unlimited handshakes would keep it overloaded (journal/transport.md).
const NEW_BYPASS_INTERVAL: Duration = Duration::from_millis(200);

/// A bypass that was used this recently still has its connection.
const BYPASS_LIFETIME: Duration = Duration::from_secs(30);

pub struct Router {
    node: NodeId,
    routing: Routing,
    /// Present when messages are relayed.
    grid: Option<Grid>,
    routes: Vec<Route>,
    /// When each node that is not a grid neighbor was last sent to directly.
    bypasses: BTreeMap<NodeId, Duration>,
    next_new_bypass: Duration,
}

/// What the answers so far say about the route to a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspect {
    Nothing,
    Leader,
    LeaderOrRelay,
}

#[derive(Clone, Copy)]
struct Route {
    leader: LeaderHint,
    /// When the oldest message that the shard has not answered was sent.
    unanswered_since: Option<Duration>,
    /// Answer timeouts since the last answer.
    timeout_count: u8,
}

/// Nodes in rows of `width`. Any two nodes share a row or a column with two others.
#[derive(Clone, Copy)]
struct Grid {
    width: u32,
}

impl Router {
    pub fn new(node: NodeId, routing: Routing, map: &ClusterMap) -> Self {
        let routes = map.placement.iter().map(|nodes| Route {
            leader: LeaderHint { node: nodes[0], term: 0 },
            unanswered_since: None,
            timeout_count: 0,
        });
        let mut router = Self {
            node,
            routing,
            grid: None,
            routes: routes.collect(),
            bypasses: BTreeMap::new(),
            next_new_bypass: Duration::ZERO,
        };
        router.update_map(map);
        router
    }

    pub fn update_map(&mut self, map: &ClusterMap) {
        let is_relayed = match self.routing {
            Routing::Automatic => map.get_members().count() > DIRECT_NODE_COUNT_MAX,
            routing => routing == Routing::Relay,
        };
        self.grid = is_relayed.then(|| Grid { width: (map.nodes.len() as u32 - 1).isqrt() + 1 });
        for (route, nodes) in self.routes.iter_mut().zip(&map.placement) {
            if route.leader.term == 0 || !map.is_member(route.leader.node) {
                route.leader.node = nodes[0];
            }
        }
    }

    pub fn get_leader(&self, shard: ShardId) -> LeaderHint {
        self.routes[shard as usize].leader
    }

    /// Returns whether the hint names a new leadership.
    pub fn learn_leader(&mut self, shard: ShardId, hint: LeaderHint) -> bool {
        let leader = &mut self.routes[shard as usize].leader;
        let is_new = hint.term > leader.term;
        if is_new {
            *leader = hint;
        }
        is_new
    }

    pub fn record_answer(&mut self, shard: ShardId) {
        let route = &mut self.routes[shard as usize];
        (route.unanswered_since, route.timeout_count) = (None, 0);
    }

    /// Records a message to `shard`. Names a suspect, at most once per timeout, if earlier
    /// messages went unanswered.
    pub fn record_send(&mut self, shard: ShardId, expects_answer: bool, now: Duration) -> Suspect {
        let timeout =
            if self.grid.is_some() { RELAYED_ANSWER_TIMEOUT } else { DIRECT_ANSWER_TIMEOUT };
        let route = &mut self.routes[shard as usize];
        let has_timed_out = route.unanswered_since.is_some_and(|since| now >= since + timeout);
        if has_timed_out || route.unanswered_since.is_none() {
            route.unanswered_since = expects_answer.then_some(now);
        }
        if !has_timed_out {
            return Suspect::Nothing;
        }
        route.timeout_count = route.timeout_count.saturating_add(1);
        if route.timeout_count < RELAY_TIMEOUT_COUNT {
            Suspect::Leader
        } else {
            Suspect::LeaderOrRelay
        }
    }

    /// Returns the nodes that this node relays through; none with direct routing.
    pub fn get_grid_neighbors(&self, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        let is_neighbor = |other| {
            other != self.node && self.grid.is_some_and(|grid| grid.are_neighbors(self.node, other))
        };
        map.get_members().map(|(node, _)| node).filter(move |&node| is_neighbor(node))
    }

    /// Returns how many peers a round of cross-shard traffic reaches.
    pub fn get_peer_count(&self, map: &ClusterMap) -> u32 {
        match self.grid {
            Some(_) => self.get_grid_neighbors(map).count() as u32,
            None => map.get_members().count() as u32 - 1,
        }
    }

    /// Prefers a relay that is known to be up, then a bypass, then a silent relay.
    pub fn choose_first_hop(&mut self, target: NodeId, peers: &Peers, now: Duration) -> NodeId {
        let Some(grid) = self.grid.filter(|grid| !grid.are_neighbors(self.node, target)) else {
            return target;
        };
        let corners = [grid.get_corner(self.node, target), grid.get_corner(target, self.node)];
        match corners.into_iter().find(|&corner| peers.get(corner).is_reachable(now)) {
            Some(corner) => corner,
            None if self.try_bypass(target, now) => target,
            // The last row may be incomplete, but the lower corner always exists.
            None => corners[0].min(corners[1]),
        }
    }

    /// Returns whether `target` may be sent to directly now.
    pub fn try_bypass(&mut self, target: NodeId, now: Duration) -> bool {
        if self.grid.is_none_or(|grid| grid.are_neighbors(self.node, target)) {
            return true;
        }
        if self.bypasses.get(&target).is_none_or(|&used| now >= used + BYPASS_LIFETIME) {
            if now < self.next_new_bypass {
                return false;
            }
            self.next_new_bypass = now + NEW_BYPASS_INTERVAL;
        }
        self.bypasses.insert(target, now);
        true
    }
}

impl Grid {
    fn are_neighbors(self, a: NodeId, b: NodeId) -> bool {
        a / self.width == b / self.width || a % self.width == b % self.width
    }

    /// Returns the position in the row of `row_node` and the column of `column_node`.
    fn get_corner(self, row_node: NodeId, column_node: NodeId) -> NodeId {
        row_node - row_node % self.width + column_node % self.width
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 0 of a 4 x 4 grid, with one shard.
    fn create_router() -> Router {
        let leader = LeaderHint { node: 5, term: 1 };
        Router {
            node: 0,
            routing: Routing::Relay,
            grid: Some(Grid { width: 4 }),
            routes: vec![Route { leader, unanswered_since: None, timeout_count: 0 }],
            bypasses: BTreeMap::new(),
            next_new_bypass: Duration::ZERO,
        }
    }

    #[test]
    fn silent_relays_are_bypassed_one_target_at_a_time() {
        let (mut router, mut peers) = (create_router(), Peers::default());
        let mut choose_hops = |peers: &Peers, now| {
            [5, 10, 15].map(|target| router.choose_first_hop(target, peers, now))
        };
        assert_eq!(choose_hops(&peers, Duration::ZERO), [5, 2, 3]);
        assert_eq!(choose_hops(&peers, NEW_BYPASS_INTERVAL), [5, 10, 3]);
        peers.get_mut(4).record_packet(NEW_BYPASS_INTERVAL);
        assert_eq!(choose_hops(&peers, NEW_BYPASS_INTERVAL), [4, 10, 3]);
    }

    #[test]
    fn relay_is_suspected_only_after_repeated_timeouts() {
        use Suspect::*;
        let mut router = create_router();
        let send = |router: &mut Router, count| {
            router.record_send(0, true, RELAYED_ANSWER_TIMEOUT * count)
        };
        let suspects = [0, 1, 1, 2].map(|count| send(&mut router, count));
        assert_eq!(suspects, [Nothing, Leader, Nothing, LeaderOrRelay]);
        router.record_answer(0);
        assert_eq!([3, 4].map(|count| send(&mut router, count)), [Nothing, Leader]);
    }

    #[test]
    fn an_existing_corner_connects_any_two_nodes() {
        for node_count in [2_u32, 7, 33, 100] {
            let grid = Grid { width: (node_count - 1).isqrt() + 1 };
            for (a, b) in (0..node_count).flat_map(|a| (0..node_count).map(move |b| (a, b))) {
                let corner = grid.get_corner(a, b).min(grid.get_corner(b, a));
                assert!(corner < node_count);
                assert!(grid.are_neighbors(a, corner) && grid.are_neighbors(corner, b));
            }
        }
    }
}
