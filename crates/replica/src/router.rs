//! Finds the leader of a shard, and the first hop toward a node.
//!
//! Both are hints. The receipt protocol tolerates loss, so a wrong hint costs only time.

mod paths;

use std::time::Duration;

use bursa_protocol::{ClusterMap, DIRECT_NODE_COUNT_MAX, NodeId, ShardId};

use self::paths::Paths;
use crate::Routing;
use crate::message::LeaderHint;

/// A shard that has not answered for this long may have another leader, or a blocked path.
const DIRECT_ANSWER_TIMEOUT: Duration = Duration::from_millis(900);
const RELAYED_ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone)]
pub struct Router {
    node: NodeId,
    routing: Routing,
    pub paths: Paths,
    routes: Vec<Route>,
}

#[derive(Clone, Copy)]
struct Route {
    /// Its term is zero unless it is known to be recent.
    leader: LeaderHint,
    highest_term: u64,
    /// The term that `leader` had before any timeout.
    adopted_term: u64,
    /// When the oldest message that the shard has not answered was sent.
    unanswered_since: Option<Duration>,
}

impl Router {
    pub fn new(node: NodeId, routing: Routing, map: &ClusterMap) -> Self {
        let routes = map.placement.iter().map(|nodes| Route {
            leader: LeaderHint { node: nodes[0], term: 0 },
            highest_term: 0,
            adopted_term: 0,
            unanswered_since: None,
        });
        let mut router =
            Self { node, routing, paths: Paths::new(node, 0, false), routes: routes.collect() };
        router.update_map(map);
        router
    }

    pub fn update_map(&mut self, map: &ClusterMap) {
        let is_relayed = match self.routing {
            Routing::Automatic => map.get_members().count() > DIRECT_NODE_COUNT_MAX,
            routing => routing == Routing::Relay,
        };
        let node_count = map.nodes.len();
        if (node_count, is_relayed) != (self.paths.get_node_count(), self.paths.is_relayed()) {
            self.paths = Paths::new(self.node, node_count, is_relayed);
        }
        for (route, nodes) in self.routes.iter_mut().zip(&map.placement) {
            if route.adopted_term == 0 || !map.is_member(route.leader.node) {
                route.leader.node = nodes[0];
            }
        }
    }

    pub fn get_leader(&self, shard: ShardId) -> LeaderHint {
        self.routes[shard as usize].leader
    }

    /// Returns the highest term of `shard` that the node has heard of. A restart keeps at least its
    /// recovery epoch.
    pub fn get_highest_term(&self, shard: ShardId) -> u64 {
        self.routes[shard as usize].highest_term
    }

    pub fn record_term(&mut self, shard: ShardId, term: u64) {
        let route = &mut self.routes[shard as usize];
        route.highest_term = term.max(route.highest_term);
    }

    /// Returns whether the hint names a new leadership.
    pub fn learn_leader(&mut self, shard: ShardId, hint: LeaderHint) -> bool {
        self.record_term(shard, hint.term);
        let route = &mut self.routes[shard as usize];
        if hint.term <= route.leader.term {
            return false;
        }
        // A timeout makes the route take the same hint again, which must not resend every receipt.
        let is_new = (hint.node, hint.term) != (route.leader.node, route.adopted_term);
        (route.leader, route.adopted_term) = (hint, hint.term);
        is_new
    }

    pub fn record_answer(&mut self, shard: ShardId) {
        self.routes[shard as usize].unanswered_since = None;
    }

    /// Records a message to `shard`. Returns true, at most once per timeout, if earlier messages
    /// went unanswered.
    pub fn record_send(&mut self, shard: ShardId, expects_answer: bool, now: Duration) -> bool {
        let timeout =
            if self.paths.is_relayed() { RELAYED_ANSWER_TIMEOUT } else { DIRECT_ANSWER_TIMEOUT };
        let route = &mut self.routes[shard as usize];
        let has_timed_out = route.unanswered_since.is_some_and(|since| now >= since + timeout);
        if has_timed_out || route.unanswered_since.is_none() {
            route.unanswered_since = expects_answer.then_some(now);
        }
        if has_timed_out {
            // A rollback of the shard's disks lowers its term, so any hint may now be the right one.
            route.leader.term = 0;
        }
        has_timed_out
    }

    /// Returns the nodes that this node relays through; none with direct routing.
    pub fn get_grid_neighbors(&self, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        let is_neighbor =
            |other| other != self.node && self.paths.is_relayed() && self.paths.is_neighbor(other);
        map.get_members().map(|(node, _)| node).filter(move |&node| is_neighbor(node))
    }

    /// Returns how many peers a round of cross-shard traffic reaches.
    pub fn get_peer_count(&self, map: &ClusterMap) -> u32 {
        match self.paths.is_relayed() {
            true => self.get_grid_neighbors(map).count() as u32,
            false => map.get_members().count() as u32 - 1,
        }
    }
}
