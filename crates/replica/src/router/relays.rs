//! Chooses among the three paths to a node: through either relay, or direct.
//!
//! Requests keep their path until it times out, and replies return on the path of the latest
//! request. So the requester alone finds a path that works in both directions.

use std::time::Duration;

use bursa_protocol::{Grid, NodeId};

use super::RELAYED_ANSWER_TIMEOUT;
use crate::peers::Peers;

/// Consecutive answer timeouts after which the path changes. The first suggests a new leader.
const PATH_TIMEOUT_COUNT: u8 = 2;

/// About this many nodes at a time try the direct path to a silent node. If all did, their
/// handshakes would starve it when it restarts (journal/transport.md).
const BYPASSING_NODE_COUNT: usize = 8;

/// Bypassing a relay costs a TLS handshake. An overloaded node suspects every relay at once, and
/// unlimited handshakes would keep it overloaded (journal/transport.md).
const NEW_BYPASS_INTERVAL: Duration = Duration::from_millis(200);

/// A bypass that was used this recently still has its connection.
const BYPASS_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A direct path costs extra packets, so a relay is tried again after this long.
const DIRECT_PATH_LIFETIME: Duration = Duration::from_secs(120);

pub struct Relays {
    node: NodeId,
    grid: Grid,
    /// Indexed by node.
    targets: Vec<Target>,
    next_new_bypass: Duration,
}

#[derive(Clone, Copy)]
pub enum Direction {
    Request,
    Reply,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Path {
    #[default]
    RowFirst,
    ColumnFirst,
    Direct,
}

#[derive(Clone, Copy, Default)]
struct Target {
    request_path: Path,
    reply_path: Path,
    /// When and how often `request_path` has changed.
    changed_at: Duration,
    change_count: usize,
    last_bypass: Option<Duration>,
}

impl Relays {
    pub fn new(node: NodeId, node_count: usize) -> Self {
        let (grid, targets) = (Grid::new(node_count), vec![Target::default(); node_count]);
        Self { node, grid, targets, next_new_bypass: Duration::ZERO }
    }

    pub fn get_node_count(&self) -> usize {
        self.targets.len()
    }

    pub fn is_neighbor(&self, other: NodeId) -> bool {
        self.grid.are_neighbors(self.node, other)
    }

    pub fn record_request(&mut self, origin: NodeId, peer: NodeId) {
        let Some(state) = self.targets.get_mut(origin as usize) else { return };
        state.reply_path = if peer == origin {
            Path::Direct
        } else if self.grid.get_row(peer) == self.grid.get_row(self.node) {
            Path::RowFirst
        } else {
            Path::ColumnFirst
        };
    }

    /// Alternates between the relays. Once both have failed, nodes take turns at the direct path.
    pub fn record_timeout(&mut self, target: NodeId, timeout_count: u8, now: Duration) {
        // A period of at least 3 leaves a turn for each relay.
        let bypass_period = (self.targets.len() / BYPASSING_NODE_COUNT).max(3);
        let Some(state) = self.targets.get_mut(target as usize) else { return };
        // The shards that one node leads time out separately.
        if timeout_count < PATH_TIMEOUT_COUNT || now < state.changed_at + RELAYED_ANSWER_TIMEOUT {
            return;
        }
        (state.changed_at, state.change_count) = (now, state.change_count + 1);
        let may_bypass = (state.change_count + self.node as usize + target as usize)
            .is_multiple_of(bypass_period);
        state.request_path = match state.change_count % 2 {
            _ if may_bypass && timeout_count > PATH_TIMEOUT_COUNT => Path::Direct,
            0 => Path::RowFirst,
            _ => Path::ColumnFirst,
        };
    }

    /// Follows the current path if its relay is known to be up. Otherwise prefers the other relay,
    /// then a bypass, then a silent relay.
    pub fn choose_first_hop(
        &mut self,
        target: NodeId,
        direction: Direction,
        peers: &Peers,
        now: Duration,
    ) -> NodeId {
        let state = self.targets.get(target as usize).filter(|_| !self.is_neighbor(target));
        let Some(state) = state else { return target };
        let path = match (direction, state.request_path) {
            (Direction::Reply, _) => state.reply_path,
            (_, Path::Direct) if now >= state.changed_at + DIRECT_PATH_LIFETIME => Path::RowFirst,
            (_, path) => path,
        };
        let mut corners =
            [self.grid.get_corner(self.node, target), self.grid.get_corner(target, self.node)];
        if path == Path::ColumnFirst {
            corners.reverse();
        }
        let relay = corners.into_iter().find(|&corner| peers.get(corner).is_reachable(now));
        if (path == Path::Direct || relay.is_none()) && self.try_bypass(target, now) {
            return target;
        }
        // The last row may be incomplete, but the lower corner always exists.
        relay.unwrap_or(corners[0].min(corners[1]))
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
    use super::*;

    /// Returns the first hop from node 0 to node 5 while their relays, nodes 1 and 4, are up.
    fn choose_hop(relays: &mut Relays, direction: Direction, now: Duration) -> NodeId {
        let mut peers = Peers::default();
        [1, 4].into_iter().for_each(|relay| peers.get_mut(relay).record_packet(now));
        relays.choose_first_hop(5, direction, &peers, now)
    }

    #[test]
    fn silent_relays_are_bypassed_one_target_at_a_time() {
        let (mut relays, mut peers) = (Relays::new(0, 16), Peers::default());
        let mut choose_hops = |peers: &Peers, now| {
            [5, 10, 15].map(|node| relays.choose_first_hop(node, Direction::Request, peers, now))
        };
        assert_eq!(choose_hops(&peers, Duration::ZERO), [5, 2, 3]);
        assert_eq!(choose_hops(&peers, NEW_BYPASS_INTERVAL), [5, 10, 3]);
        peers.get_mut(4).record_packet(NEW_BYPASS_INTERVAL);
        assert_eq!(choose_hops(&peers, NEW_BYPASS_INTERVAL), [4, 10, 3]);
    }

    #[test]
    fn the_direct_path_follows_both_relays_and_expires() {
        let mut relays = Relays::new(0, 16);
        let hops = [1, 2, 2, 3, 4, 5].map(|timeout_count| {
            let now = RELAYED_ANSWER_TIMEOUT * timeout_count;
            relays.record_timeout(5, timeout_count as u8, now);
            choose_hop(&mut relays, Direction::Request, now)
        });
        assert_eq!(hops, [1, 4, 4, 1, 4, 5]);
        assert_eq!(choose_hop(&mut relays, Direction::Request, DIRECT_PATH_LIFETIME), 5);
        assert_eq!(choose_hop(&mut relays, Direction::Request, 2 * DIRECT_PATH_LIFETIME), 1);
    }

    #[test]
    fn a_reply_takes_the_path_of_the_latest_request() {
        let mut relays = Relays::new(0, 16);
        for peer in [4, 5, 1] {
            relays.record_request(5, peer);
            assert_eq!(choose_hop(&mut relays, Direction::Reply, Duration::ZERO), peer);
        }
    }
}
