//! What a driver configures.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bursa_ledger::{LeaderOptions, StateSize};
use bursa_protocol::{ClusterMap, NodeId, VersionRange};
use bursa_storage::{HistoryOptions, ObjectStore, RuntimeStore, WalOptions};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub node: NodeId,
    /// Used unless the disk holds a newer map.
    pub initial_map: Arc<ClusterMap>,
    /// Treats all local state as lost, so that every replica is rebuilt from its peers.
    pub recover: bool,
    /// Must be fresh at every start, since new replica ids are drawn from it.
    pub seed: u64,
    pub options: NodeOptions,
}

#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// Only the simulator sets another range than its binary's.
    pub versions: VersionRange,
    pub leader: LeaderOptions,
    pub wal: WalOptions,
    pub history: HistoryOptions,
    pub history_cache_bytes: usize,
    /// Over all of the node's replicas. Their leaders refuse what would exceed it.
    pub state_size_max: StateSize,
    /// A replica writes a snapshot once it needs WAL records this far behind the end. Bounds the
    /// WAL's size and the restart time.
    pub wal_bytes_max: u64,
    /// Every replica also writes a snapshot this often, so that no state rests on an old WAL alone.
    pub snapshot_interval: Duration,
    /// Applied log entries kept in memory for lagging followers. A follower that is further
    /// behind gets a snapshot.
    pub log_cache_bytes: usize,
    /// The floor of the rate at which catch-up and other bulk work shrink their backlog. It lets them
    /// finish however long commits are slow.
    pub bulk_bytes_per_second_min: u64,
    /// Below this much free space the node reports a full disk. The reserve lets saved transfers
    /// be credited.
    pub disk_reserve_bytes: u64,
    /// The time between rounds of log entries. `None` adapts it to their cost and the spare CPU time.
    pub entry_interval: Option<Duration>,
    /// The node's share of its machine's cores, which bounds the CPU time that rounds may take.
    pub core_count: usize,
    pub routing: Routing,
    /// Entries of at least this size are built and applied by jobs of `JobClass::Shard`. Absent if
    /// the driver has no core for such jobs.
    pub large_step_bytes: Option<usize>,
    /// With more replicas than this, the idle ones get only every third tick.
    pub fully_ticked_replicas_max: usize,
    /// Divided by the node's replicas, this replaces `leader.open_probes_max` if it is more.
    /// So a node with few replicas probes all peers at once.
    pub open_probes_max: u32,
    /// Messages between two shards that this node leads leave as packets to itself. Only for the
    /// simulator, which can then delay them like those of every other pair.
    pub sends_to_self: bool,
    /// Skips the verification after a reboot, unless there is evidence that the disk is old. A shard then
    /// needs only a majority after a power loss, but a restored disk image can lose confirmed transfers.
    /// Only for operators who never restore images. See journal/verification.md.
    pub trusts_rebooted_disks: bool,
    /// The replicas of a node that is silent or stalled for this long are rebuilt elsewhere.
    pub dead_node_timeout: Duration,
    pub scrub: ScrubOptions,
    pub open_store: OpenStore,
    /// Without one, every start counts as a reboot.
    pub runtime_store: Option<Arc<dyn RuntimeStore>>,
}

/// The rates are per node, and zero turns that scrubbing off.
#[derive(Clone, Copy, Debug)]
pub struct ScrubOptions {
    pub disk_bytes_per_second: u64,
    pub archive_bytes_per_second: u64,
    /// The least time between the starts of two passes over one shard.
    pub pass_interval: Duration,
}

impl Default for ScrubOptions {
    fn default() -> Self {
        Self {
            disk_bytes_per_second: 8 << 20,
            archive_bytes_per_second: 2 << 20,
            pass_interval: Duration::from_secs(30),
        }
    }
}

/// Opens the object store at a URL, without contacting it.
#[derive(Clone)]
pub struct OpenStore(pub Arc<OpenStoreFn>);

type OpenStoreFn = dyn Fn(&str) -> io::Result<Arc<dyn ObjectStore>> + Send + Sync;

impl fmt::Debug for OpenStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("OpenStore").finish_non_exhaustive()
    }
}

impl Default for NodeOptions {
    fn default() -> Self {
        Self {
            versions: VersionRange::SUPPORTED,
            leader: LeaderOptions::default(),
            wal: WalOptions::default(),
            history: HistoryOptions::default(),
            history_cache_bytes: 256 << 20,
            state_size_max: StateSize::MAX,
            wal_bytes_max: 768 << 20,
            snapshot_interval: Duration::from_secs(600),
            log_cache_bytes: 96 << 20,
            bulk_bytes_per_second_min: 32 << 20,
            disk_reserve_bytes: 512 << 20,
            entry_interval: None,
            core_count: 8,
            fully_ticked_replicas_max: 128,
            open_probes_max: 16_384,
            sends_to_self: false,
            trusts_rebooted_disks: false,
            routing: Routing::Automatic,
            large_step_bytes: None,
            dead_node_timeout: Duration::from_secs(300),
            scrub: ScrubOptions::default(),
            open_store: OpenStore(Arc::new(|_| Err(io::ErrorKind::Unsupported.into()))),
            runtime_store: None,
        }
    }
}

/// How messages travel between the leaders of different shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Routing {
    /// Chooses by cluster size.
    #[default]
    Automatic,
    /// One hop, with a connection to every node.
    Direct,
    /// Two hops over a grid, with connections to about `2 * sqrt(nodes)` nodes.
    Relay,
}
