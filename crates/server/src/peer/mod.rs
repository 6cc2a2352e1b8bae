//! Mutual-TLS connections between nodes.
//!
//! Packets travel only from the dialing node to the accepting one, on connections of their lane.
//! Another kind of connection carries client requests that a gateway forwards.

mod handshake;
mod incoming;
mod link;
mod partition;
mod processes;
#[cfg(test)]
mod test_network;
mod tunnel;
mod version_check;

use std::sync::Arc;

use bursa_api::TokenLease;
use bursa_protocol::{ClusterMap, NodeId};
use bursa_replica::Lane;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;

pub use self::handshake::{Dialer, Purpose};
pub use self::incoming::serve_peers;
pub use self::link::Links;
pub use self::partition::Partition;
pub use self::processes::OPERATOR_PROCESS_ID;
use self::processes::PeerProcesses;
pub use self::version_check::check_peer_versions;
use crate::driver::Inbox;
use crate::tls::Tls;

/// Received packets that the core has not handled yet. At the limit, connections stop reading.
const RECEIVED_CONTROL_BYTES_MAX: usize = 16 << 20;
const RECEIVED_DATA_BYTES_MAX: usize = 64 << 20;
const RECEIVED_BULK_BYTES_MAX: usize = 16 << 20;

/// What all peer connections of a node share.
pub struct Network {
    pub dialer: Dialer,
    /// Current while the node is in contact with a shard.
    pub token_lease: Arc<TokenLease>,
    /// The core's latest verdict, for the gateway.
    pub unhealthy_peers: RwLock<Vec<NodeId>>,
    map: watch::Receiver<Arc<ClusterMap>>,
    inbox: Arc<Inbox>,
    control_budget: Arc<Semaphore>,
    data_budget: Arc<Semaphore>,
    bulk_budget: Arc<Semaphore>,
    /// Encrypts and copies large entries and segments, so that the core's thread does not.
    bulk_runtime: Handle,
    arrivals: Mutex<HashMap<NodeId, Arc<Notify>>>,
    processes: Mutex<HashMap<NodeId, Arc<PeerProcesses>>>,
    /// For each node that refuses the gateway's connections, when a relay may next be asked.
    next_detours: Mutex<HashMap<NodeId, Instant>>,
}

impl Network {
    pub fn new(
        node: NodeId,
        tls: Tls,
        map: watch::Receiver<Arc<ClusterMap>>,
        inbox: Arc<Inbox>,
        partition: Arc<Partition>,
        bulk_runtime: Handle,
    ) -> Self {
        Self {
            dialer: Dialer {
                partition,
                ..Dialer::new(node, rand::random_range(1..=u64::MAX), tls)
            },
            token_lease: Arc::default(),
            unhealthy_peers: RwLock::default(),
            map,
            inbox,
            control_budget: Arc::new(Semaphore::new(RECEIVED_CONTROL_BYTES_MAX)),
            data_budget: Arc::new(Semaphore::new(RECEIVED_DATA_BYTES_MAX)),
            bulk_budget: Arc::new(Semaphore::new(RECEIVED_BULK_BYTES_MAX)),
            bulk_runtime,
            arrivals: Mutex::default(),
            processes: Mutex::default(),
            next_detours: Mutex::default(),
        }
    }

    /// Returns the signal that `peer` has opened a connection to this node, and so is up.
    fn get_arrival_signal(&self, peer: NodeId) -> Arc<Notify> {
        Arc::clone(self.arrivals.lock().entry(peer).or_default())
    }

    /// Returns the semaphore that bounds the received bytes of `lane`, and its capacity.
    fn get_receive_budget(&self, lane: Lane) -> (&Arc<Semaphore>, usize) {
        match lane {
            Lane::Control => (&self.control_budget, RECEIVED_CONTROL_BYTES_MAX),
            Lane::Data | Lane::Large => (&self.data_budget, RECEIVED_DATA_BYTES_MAX),
            Lane::Backlog | Lane::Bulk => (&self.bulk_budget, RECEIVED_BULK_BYTES_MAX),
        }
    }

    /// Returns the runtime of the connections of `lane`, unless it is the core's.
    fn get_lane_runtime(&self, lane: Lane) -> Option<&Handle> {
        matches!(lane, Lane::Large | Lane::Backlog | Lane::Bulk).then_some(&self.bulk_runtime)
    }
}

/// A node that is not in `map` at all may be newer than the map, so it does not count as removed.
pub fn is_removed(map: &ClusterMap, node: NodeId) -> bool {
    (node as usize) < map.nodes.len() && !map.is_member(node)
}
