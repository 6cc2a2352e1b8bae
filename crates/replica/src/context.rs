//! What a node's replicas may read of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{ExhaustedQuotas, StateSize};
use bursa_protocol::{
    Caller, ClusterMap, ClusterVersion, NodeId, RequestError, ShardId, Time, TokenInfo,
};
use bursa_storage::{Archive, Continuity};

use crate::NodeOptions;
use crate::archive_handovers::ArchiveHandovers;
use crate::bulk::BulkBudget;
use crate::node_map::NodeMap;
use crate::peers::Peers;
use crate::permits::Permits;
use crate::raft_types::IncarnationDigest;
use crate::router::Router;
use crate::state_machine::{StateMachine, StateStore};
use crate::wal_status::WalStatus;

const READ_JOBS_MAX: usize = 4096;

/// About 50 MB of segments and 12 MB of states, which keeps several connections busy.
const SEGMENT_FETCHES_MAX: usize = 16;
const STATE_FETCHES_MAX: usize = 6;

/// Leaves a background thread to the segments of the replicas that are up to date.
const DOWNLOAD_WRITES_MAX: usize = 2;

/// Leaves a background thread to segments and snapshots. Each build holds about 100 MB of rows.
const STATEMENT_BUILDS_MAX: usize = 2;

/// Further reads fail at once, so that a slow archive holds little of the node's memory.
const ARCHIVE_READS_MAX: usize = 32;
/// Each seal repeats the reads of waiting refunds, which must leave threads to the other reads.
const REFUND_ARCHIVE_READS_MAX: usize = 6;
const UPLOADS_MAX: usize = 3;
/// An eviction reads back what it deletes, and a node holds three times what it uploads.
const EVICTIONS_MAX: usize = 4;
const BACKUP_UPLOADS_MAX: usize = 2;

/// Each holds a copy of a segment per peer.
const REPAIRS_MAX: usize = 2;

/// Only the node changes it, so it does not reflect a replica's output until the node has taken
/// that.
#[derive(Clone)]
pub struct NodeContext {
    pub node: NodeId,
    pub now: Time,
    pub options: NodeOptions,
    /// The result of [`NodeMap::create_routing_map`].
    pub map: Arc<ClusterMap>,
    pub node_map: NodeMap,
    /// The map of the node's configuration.
    pub initial_map: Arc<ClusterMap>,
    pub store: StateStore,
    /// Absent if the cluster has none, or if this node cannot open it.
    pub archive: Option<Arc<Archive>>,
    pub archive_handovers: ArchiveHandovers,
    pub wal: WalStatus,
    /// The verdict of this start. Later starts get no better one until the first append is durable.
    pub continuity: Continuity,
    /// Changes at every start that is not [`Continuity::Continued`].
    pub wal_nonce: u64,
    /// The node file stores them, so that a process restart neither ends nor begins a wait for witnesses.
    pub checked_incarnations: Arc<BTreeMap<ShardId, Vec<IncarnationDigest>>>,
    pub peers: Peers,
    pub router: Router,
    /// Absent until it has been measured.
    pub disk_free_bytes: Option<u64>,
    pub is_shutting_down: bool,
    /// It is much slower than its peers.
    pub has_fault: bool,
    /// Other nodes should lead its shards, because of a fault or a recent one.
    pub is_avoided: bool,
    /// It writes so much that derived files must wait.
    pub is_flooded: bool,
    /// The most events that wait for a segment in any replica that can write, as of the last tick.
    pub unwritten_count_max: u64,
    /// The outboxes of all replicas whose shards do not commit, as of the last tick.
    pub stalled_outbox_count: u32,
    /// The sum over all replicas, as of the last tick.
    pub state_size: StateSize,
    /// Of this node as of the last tick, and of each peer as of its last report.
    pub exhausted_quotas: BTreeMap<NodeId, ExhaustedQuotas>,
    pub limits: SharedLimits,
}

#[derive(Clone)]
pub struct SharedLimits {
    pub read_jobs: Permits,
    pub bulk_budget: BulkBudget,
    /// Segments that were requested from peers, or that wait to be written.
    pub segment_fetches: Permits,
    pub state_fetches: Permits,
    /// Fetched segments that are being written.
    pub download_writes: Permits,
    pub statement_builds: Permits,
    pub repairs: Permits,
    pub disk_scrubs: Permits,
    pub archive_reads: Permits,
    pub refund_archive_reads: Permits,
    /// For repair and recovery, which clients must not hold up.
    pub internal_archive_reads: Permits,
    pub archive_scrubs: Permits,
    pub uploads: Permits,
    pub evictions: Permits,
    pub backups: Permits,
}

impl Default for SharedLimits {
    fn default() -> Self {
        Self {
            read_jobs: Permits::new(READ_JOBS_MAX),
            bulk_budget: BulkBudget::default(),
            segment_fetches: Permits::new(SEGMENT_FETCHES_MAX),
            state_fetches: Permits::new(STATE_FETCHES_MAX),
            download_writes: Permits::new(DOWNLOAD_WRITES_MAX),
            statement_builds: Permits::new(STATEMENT_BUILDS_MAX),
            repairs: Permits::new(REPAIRS_MAX),
            disk_scrubs: Permits::new(1),
            archive_reads: Permits::new(ARCHIVE_READS_MAX),
            refund_archive_reads: Permits::new(REFUND_ARCHIVE_READS_MAX),
            internal_archive_reads: Permits::new(ARCHIVE_READS_MAX / 2),
            archive_scrubs: Permits::new(1),
            uploads: Permits::new(UPLOADS_MAX),
            evictions: Permits::new(EVICTIONS_MAX),
            backups: Permits::new(BACKUP_UPLOADS_MAX),
        }
    }
}

impl NodeContext {
    pub fn get_time(&self) -> Duration {
        self.now.monotonic
    }

    pub fn is_assigned(&self, shard: ShardId) -> bool {
        self.map.get_replica_nodes(shard).contains(&self.node)
    }

    /// Whether building or applying `entry_bytes` is worth a job.
    pub fn is_large_step(&self, entry_bytes: usize) -> bool {
        self.options.large_step_bytes.is_some_and(|bytes_min| entry_bytes >= bytes_min)
    }

    /// Whether the leader of `shard` may replace the live voter on `node` with one on `successor`.
    pub fn is_archive_successor(&self, shard: ShardId, node: NodeId, successor: NodeId) -> bool {
        let successors = self.archive_handovers.successors.get(&(shard, node));
        self.map.archive.is_none() || successors.is_some_and(|nodes| nodes.contains(&successor))
    }

    /// Whether a node that keeps `shard` reads the store to which this node uploads its files.
    pub fn is_archive_handed_over(&self, shard: ShardId) -> bool {
        let ArchiveHandovers { readers, leaving_shards, .. } = &self.archive_handovers;
        leaving_shards.contains(&shard)
            && self.map.get_replica_nodes(shard).iter().any(|node| readers.contains(node))
    }

    pub fn get_committed_map<'a>(&'a self, machine: &'a StateMachine) -> &'a Arc<ClusterMap> {
        machine.map.as_ref().unwrap_or(&self.initial_map)
    }

    /// Returns the highest cluster version that is known to be committed. It tells a leader to write
    /// a barrier, and selects no format: only the ledger's version is the same on all replicas.
    pub fn get_committed_version(&self, machine: &StateMachine) -> ClusterVersion {
        let verified = self.node_map.get_verified().map(|map| map.cluster_version);
        self.get_committed_map(machine).cluster_version.max(verified.unwrap_or_default())
    }

    /// Judges `caller` by the newer of the committed map and the node's verified one, and by the
    /// revocations of both.
    pub fn authenticate_caller<'a>(
        &'a self,
        machine: &'a StateMachine,
        caller: &Caller,
    ) -> Result<&'a TokenInfo, RequestError> {
        let committed = self.get_committed_map(machine);
        let verified = self.node_map.get_verified().unwrap_or(committed);
        let (newer, older) = match verified.version > committed.version {
            true => (verified, committed),
            false => (committed, verified),
        };
        if older.is_revoked(&caller.token_digest) {
            return Err(RequestError::Unauthorized);
        }
        newer.authenticate_caller(caller)
    }

    /// Returns the map that a recovery of the map's shard continues from. The node's map can be newer
    /// than the committed one, or belong to a history that the operator has not chosen.
    pub fn choose_recovery_map(&self, machine: &StateMachine) -> Arc<ClusterMap> {
        let (committed, own) = (self.get_committed_map(machine), self.node_map.get_own());
        let is_same_history = own.recovered_version == committed.recovered_version;
        if is_same_history { own.clone() } else { committed.clone() }
    }

    /// Returns the least that this node or a reachable one of `peers` has free.
    pub fn get_free_state(&self, peers: impl IntoIterator<Item = NodeId>) -> StateSize {
        let peers = peers.into_iter().map(|node| self.peers.get(node));
        let reports = peers.filter(|peer| peer.is_reachable(self.get_time()));
        let own = self.options.state_size_max.saturating_sub(self.state_size);
        reports.filter_map(|peer| peer.free_state).fold(own, StateSize::min)
    }

    /// Returns the quotas that tokens have exhausted on this node or a reachable one of `peers`.
    pub fn get_exhausted_quotas(&self, peers: impl IntoIterator<Item = NodeId>) -> ExhaustedQuotas {
        let peers =
            peers.into_iter().filter(|&it| self.peers.get(it).is_reachable(self.get_time()));
        let reports = peers.chain([self.node]).filter_map(|node| self.exhausted_quotas.get(&node));
        reports.flatten().copied().collect()
    }

    pub fn is_disk_full(&self) -> bool {
        self.wal.is_out_of_space
            || self.disk_free_bytes.is_some_and(|free| free < self.options.disk_reserve_bytes)
    }

    /// Returns how far behind the WAL's end a replica may need records. On a full disk the WAL
    /// cannot grow, so it must free each file as soon as it has moved on to the next.
    pub fn get_wal_bytes_max(&self) -> u64 {
        match self.is_disk_full() {
            true => self.options.wal_bytes_max.min(self.wal.position - self.wal.file_start),
            false => self.options.wal_bytes_max,
        }
    }

    /// Whether the node could lead, however slowly.
    pub fn can_lead(&self) -> bool {
        !self.is_shutting_down && !self.is_disk_full()
    }
}
