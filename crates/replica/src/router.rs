//! Finds the leader of a shard, and the first hop toward a node.
//!
//! Both are hints. The receipt protocol tolerates loss, so a wrong hint costs only time.

use std::time::Duration;

use bursa_protocol::{ClusterMap, NodeId, ShardId};

use crate::Routing;
use crate::message::LeaderHint;
use crate::peers::Peers;

/// `Routing::Automatic` relays on clusters larger than this (journal/transport.md).
const DIRECT_NODE_COUNT_MAX: usize = 32;

/// A shard that has not answered for this long may have another leader, or a broken relay.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(900);

pub struct Router {
    node: NodeId,
    routing: Routing,
    /// Present when messages are relayed.
    grid: Option<Grid>,
    routes: Vec<Route>,
}

#[derive(Clone, Copy)]
struct Route {
    leader: LeaderHint,
    /// When the oldest message that the shard has not answered was sent.
    unanswered_since: Option<Duration>,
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
        });
        let mut router = Self { node, routing, grid: None, routes: routes.collect() };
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
        self.routes[shard as usize].unanswered_since = None;
    }

    /// Records a message to `shard`. Returns true, at most once per timeout, if the route is in
    /// doubt because earlier messages went unanswered.
    pub fn record_send(&mut self, shard: ShardId, expects_answer: bool, now: Duration) -> bool {
        let since = &mut self.routes[shard as usize].unanswered_since;
        let is_in_doubt = since.is_some_and(|since| now >= since + ANSWER_TIMEOUT);
        if is_in_doubt || since.is_none() {
            *since = expects_answer.then_some(now);
        }
        is_in_doubt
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

    pub fn get_first_hop(&self, target: NodeId, peers: &Peers, now: Duration) -> NodeId {
        let Some(grid) = self.grid.filter(|grid| !grid.are_neighbors(self.node, target)) else {
            return target;
        };
        [grid.get_corner(self.node, target), grid.get_corner(target, self.node)]
            .into_iter()
            .find(|&corner| peers.get(corner).is_reachable(now))
            .unwrap_or(target)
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
