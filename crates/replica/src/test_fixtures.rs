//! Node 0 of a cluster whose only shard is on nodes 0 to 2. Node 3 holds no replica.

use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{ClusterMap, LedgerConfig, NodeInfo, NodeState, Time};
use bursa_storage::{HistoryCache, HistoryOptions};

use crate::NodeOptions;
use crate::context::NodeContext;
use crate::node_map::{MapState, NodeMap};
use crate::raft_group::RaftGroup;
use crate::raft_types::{GENESIS, Membership, ReplicaId};
use crate::router::Router;
use crate::state_machine::StateStore;
use crate::wal_record::DurableState;

pub const SEGMENT_LENGTH: usize = 64;

pub fn create_map() -> ClusterMap {
    let info = NodeInfo {
        host: "host".into(),
        client_port: 0,
        peer_port: 0,
        zone: None,
        state: NodeState::Active,
    };
    ClusterMap {
        nodes: vec![info; 4],
        placement: vec![vec![0, 1, 2]],
        ..ClusterMap::new(Default::default(), LedgerConfig::new(1, 500))
    }
}

pub fn create_context(disk: Arc<MemoryDisk>) -> NodeContext {
    let history = HistoryOptions { segment_length: SEGMENT_LENGTH };
    let options = NodeOptions { history, ..NodeOptions::default() };
    let map = Arc::new(create_map());
    NodeContext {
        node: 0,
        now: Time { monotonic: Duration::ZERO, unix_ms: 0 },
        store: StateStore {
            disk,
            cache: Arc::new(HistoryCache::new(0)),
            map_cache: Arc::default(),
            history_options: history,
            ledger_config: map.ledger,
            versions: options.versions,
        },
        archive: None,
        archive_handovers: Default::default(),
        wal: Default::default(),
        continuity: bursa_storage::Continuity::Continued,
        wal_nonce: 0,
        checked_incarnations: Arc::default(),
        peers: Default::default(),
        router: Router::new(0, options.routing, &map),
        disk_free_bytes: Some(u64::MAX),
        is_shutting_down: false,
        has_fault: false,
        is_avoided: false,
        is_flooded: false,
        unwritten_count_max: 0,
        stalled_outbox_count: 0,
        state_size: Default::default(),
        exhausted_quotas: Default::default(),
        limits: Default::default(),
        options,
        initial_map: map.clone(),
        node_map: NodeMap::new(map.clone(), MapState::Verified),
        map,
    }
}

/// Returns a follower with an empty log.
pub fn create_raft_group(replica: ReplicaId, voters: Vec<ReplicaId>) -> RaftGroup {
    let state = DurableState::for_genesis(replica);
    RaftGroup::new(state, GENESIS, Membership::from_voters(voters), Vec::new())
}
