//! Finds the leader of a shard, and the first hop toward a node.
//!
//! Both are hints. The receipt protocol tolerates loss, so a wrong hint costs only time.

mod relays;

use std::time::Duration;

use bursa_protocol::{ClusterMap, DIRECT_NODE_COUNT_MAX, NodeId, ShardId};

pub use self::relays::Direction;
use self::relays::Relays;
use crate::Routing;
use crate::message::LeaderHint;
use crate::peers::Peers;

/// A shard that has not answered for this long may have another leader, or a broken relay.
const DIRECT_ANSWER_TIMEOUT: Duration = Duration::from_millis(900);
const RELAYED_ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct Router {
    node: NodeId,
    routing: Routing,
    /// Present when messages are relayed.
    relays: Option<Relays>,
    routes: Vec<Route>,
}

#[derive(Clone, Copy)]
struct Route {
    leader: LeaderHint,
    /// When the oldest message that the shard has not answered was sent.
    unanswered_since: Option<Duration>,
    /// Answer timeouts since the last answer.
    timeout_count: u8,
}

impl Router {
    pub fn new(node: NodeId, routing: Routing, map: &ClusterMap) -> Self {
        let routes = map.placement.iter().map(|nodes| Route {
            leader: LeaderHint { node: nodes[0], term: 0 },
            unanswered_since: None,
            timeout_count: 0,
        });
        let mut router = Self { node, routing, relays: None, routes: routes.collect() };
        router.update_map(map);
        router
    }

    pub fn update_map(&mut self, map: &ClusterMap) {
        let is_relayed = match self.routing {
            Routing::Automatic => map.get_members().count() > DIRECT_NODE_COUNT_MAX,
            routing => routing == Routing::Relay,
        };
        let node_count = map.nodes.len();
        let current = self.relays.take().filter(|relays| relays.get_node_count() == node_count);
        self.relays =
            is_relayed.then(|| current.unwrap_or_else(|| Relays::new(self.node, node_count)));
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

    /// Records that a request of `origin` arrived from `peer`, so that replies take the same path.
    pub fn record_request(&mut self, origin: NodeId, peer: NodeId) {
        if let Some(relays) = &mut self.relays {
            relays.record_request(origin, peer);
        }
    }

    /// Records a message to `shard`. Returns true, at most once per timeout, if earlier messages
    /// went unanswered.
    pub fn record_send(&mut self, shard: ShardId, expects_answer: bool, now: Duration) -> bool {
        let timeout =
            if self.relays.is_some() { RELAYED_ANSWER_TIMEOUT } else { DIRECT_ANSWER_TIMEOUT };
        let route = &mut self.routes[shard as usize];
        let has_timed_out = route.unanswered_since.is_some_and(|since| now >= since + timeout);
        if has_timed_out || route.unanswered_since.is_none() {
            route.unanswered_since = expects_answer.then_some(now);
        }
        if has_timed_out && let Some(relays) = &mut self.relays {
            route.timeout_count = route.timeout_count.saturating_add(1);
            relays.record_timeout(route.leader.node, route.timeout_count, now);
        }
        has_timed_out
    }

    /// Returns the nodes that this node relays through; none with direct routing.
    pub fn get_grid_neighbors(&self, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        let is_neighbor = |other| {
            other != self.node
                && self.relays.as_ref().is_some_and(|relays| relays.is_neighbor(other))
        };
        map.get_members().map(|(node, _)| node).filter(move |&node| is_neighbor(node))
    }

    /// Returns how many peers a round of cross-shard traffic reaches.
    pub fn get_peer_count(&self, map: &ClusterMap) -> u32 {
        match self.relays {
            Some(_) => self.get_grid_neighbors(map).count() as u32,
            None => map.get_members().count() as u32 - 1,
        }
    }

    pub fn choose_first_hop(
        &mut self,
        target: NodeId,
        direction: Direction,
        peers: &Peers,
        now: Duration,
    ) -> NodeId {
        let relays = self.relays.as_mut();
        relays.map_or(target, |relays| relays.choose_first_hop(target, direction, peers, now))
    }
}
