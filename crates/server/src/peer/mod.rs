//! Mutual-TLS connections between nodes.
//!
//! Packets travel only from the dialing node to the accepting one, on one connection per lane.
//! A third kind of connection carries client requests that a gateway forwards.

mod handshake;
mod incoming;
mod link;
mod partition;

use std::sync::Arc;

use bursa_protocol::{ClusterMap, NodeId};
use bursa_replica::Lane;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};

pub use self::handshake::Purpose;
pub use self::incoming::serve_peers;
pub use self::link::Links;
pub use self::partition::Partition;
use crate::driver::Inbox;
use crate::tls::Tls;

/// Received packets that the core has not handled yet. At the limit, connections stop reading.
const RECEIVED_CONTROL_BYTES_MAX: usize = 16 << 20;
const RECEIVED_DATA_BYTES_MAX: usize = 64 << 20;

/// What all peer connections of a node share.
pub struct Network {
    node: NodeId,
    tls: Tls,
    map: watch::Receiver<Arc<ClusterMap>>,
    inbox: Arc<Inbox>,
    partition: Arc<Partition>,
    control_budget: Arc<Semaphore>,
    data_budget: Arc<Semaphore>,
    arrivals: Mutex<HashMap<NodeId, Arc<Notify>>>,
}

impl Network {
    pub fn new(
        node: NodeId,
        tls: Tls,
        map: watch::Receiver<Arc<ClusterMap>>,
        inbox: Arc<Inbox>,
        partition: Arc<Partition>,
    ) -> Self {
        Self {
            node,
            tls,
            map,
            inbox,
            partition,
            control_budget: Arc::new(Semaphore::new(RECEIVED_CONTROL_BYTES_MAX)),
            data_budget: Arc::new(Semaphore::new(RECEIVED_DATA_BYTES_MAX)),
            arrivals: Mutex::default(),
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
            Lane::Data => (&self.data_budget, RECEIVED_DATA_BYTES_MAX),
        }
    }
}

/// A node that is not in `map` at all may be newer than the map, so its certificate admits it.
pub fn is_removed(map: &ClusterMap, node: NodeId) -> bool {
    (node as usize) < map.nodes.len() && !map.is_member(node)
}
