//! Creates a node's state, and loads it with the trust that the evidence on disk allows.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{ClusterMap, LatencyHistogram, NodeCounters, NodeId, ShardId, Time};
use bursa_storage::{
    Disk, HistoryCache, OpenMode, StorageError, Wal, WalOptions, WalRecovery, parse_segment_name,
    read_file, remove_temporary_files,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::Node;
use crate::boot::{Boot, DiskOrigin};
use crate::context::{NodeContext, SharedLimits};
use crate::executor::StoredReplica;
use crate::host::Host;
use crate::node_file::NodeFile;
use crate::outbox::Outbox;
use crate::pacer::Pacer;
use crate::peers::Peers;
use crate::raft_types::{FIRST_INCARNATION, GENESIS, Membership, create_replica_id, get_node};
use crate::router::Router;
use crate::snapshot::{SnapshotHeader, parse_snapshot_name, read_snapshot, write_snapshot};
use crate::state_machine::StateStore;
use crate::stored_map::decode_map;
use crate::wal_queue::WalQueue;
use crate::wal_record::{DurableState, Replay, Trust, encode_state};
use crate::{Effect, NodeConfig};

pub const MAP_FILE: &str = "cluster-map";

/// Writes the state of a first voter of each shard that `map` places on `node`: an empty shard,
/// unless a restore has written its snapshot. Only `init` and `restore` may call this: a node that
/// recreated lost state would vote with an empty log.
pub fn create_state(
    disk: Arc<dyn Disk>,
    node: NodeId,
    map: &ClusterMap,
) -> Result<(), StorageError> {
    let replica = create_replica_id(node, FIRST_INCARNATION);
    let restored_shards: BTreeSet<_> =
        disk.list_files()?.iter().filter_map(|file| parse_snapshot_name(file)).collect();
    let mut wal = Wal::create(disk.clone(), WalOptions::default())?;
    let mut records = Vec::new();
    for shard in map.get_assigned_shards(node) {
        if !restored_shards.contains(&shard) {
            write_first_snapshot(&*disk, node, map, shard, &[])?;
        }
        let state = DurableState {
            replica,
            trust: Trust::Trusted,
            term: GENESIS.term,
            vote: 0,
            commit_index: GENESIS.index,
        };
        records.push(encode_state(shard, state));
    }
    if !records.is_empty() {
        wal.append(&records)?;
    }
    NodeFile::default().write(&*disk, wal.get_position())
}

/// `state` is an encoded state machine, or empty for the genesis state.
pub fn write_first_snapshot(
    disk: &dyn Disk,
    node: NodeId,
    map: &ClusterMap,
    shard: ShardId,
    state: &[u8],
) -> Result<(), StorageError> {
    let get_first_id = |&node: &NodeId| create_replica_id(node, FIRST_INCARNATION);
    let voters = map.get_replica_nodes(shard).iter().map(get_first_id).collect();
    let header = SnapshotHeader {
        replica: get_first_id(&node),
        last_entry: GENESIS,
        membership: Membership::from_voters(voters),
        wal_position: 0,
    };
    write_snapshot(disk, shard, &header, |output| output.extend_from_slice(state))
}

/// What the WAL holds of one shard.
#[derive(Default)]
struct WalEvidence {
    replay: Replay,
    last_damage_position: Option<u64>,
}

impl Node {
    /// Loads the node from `disk`. An empty or damaged disk is not an error: the affected
    /// replicas rejoin their groups under new ids.
    pub fn open(config: NodeConfig, disk: Arc<dyn Disk>, now: Time) -> Result<Self, StorageError> {
        let NodeConfig { node, initial_map, recover, seed, options } = config;
        remove_temporary_files(&*disk)?;
        let map = read_map(&*disk, initial_map)?;
        let (wal, recovery) = open_wal(&disk, options.wal)?;
        let origin = read_origin(&*disk, wal.get_position(), recovery.as_ref())?;
        let is_new_wal = recovery.is_none();
        let cache = Arc::new(HistoryCache::new(options.history_cache_bytes));
        let pacer = Pacer::new(options.entry_interval, map.ledger.get_block_interval());
        let wal = WalQueue::new(wal);
        let context = NodeContext {
            node,
            now,
            store: StateStore {
                disk,
                cache,
                history_options: options.history,
                ledger_config: map.ledger,
            },
            archive: None,
            wal: wal.get_status(),
            peers: Peers::default(),
            router: Router::new(node, options.routing, &map),
            disk_free_bytes: None,
            is_shutting_down: false,
            limits: SharedLimits::default(),
            options,
            map: map.clone(),
        };
        let mut host = Host {
            context,
            wal,
            outbox: Outbox::default(),
            effects: vec![Effect::MapChanged(map)],
            loopback: Vec::new(),
            leader_changes: Vec::new(),
            counters: NodeCounters::default(),
            save_latency: LatencyHistogram::default(),
            credit_latency: LatencyHistogram::default(),
            rng: SmallRng::seed_from_u64(seed),
            is_map_unverified: false,
        };

        let trust = match (recover, origin.is_restored) {
            (true, _) => Trust::Lost,
            (false, true) => Trust::Suspect,
            (false, false) => Trust::Trusted,
        };
        let stored_map_version = host.context.map.version;
        let replicas = load_replicas(recovery, trust, &host)?;
        host.is_map_unverified = is_new_wal && replicas.is_empty();
        let mut node = Self {
            boot: Boot::new(origin, is_new_wal, &mut host),
            stored_map_version,
            pushed_map_version: 0,
            host,
            replicas: BTreeMap::new(),
            pacer,
            history: Default::default(),
            round_cursor: None,
            raft_peers: BTreeSet::new(),
            next_tick: Duration::ZERO,
            tick_count: 0,
            is_rolling_back: false,
            is_writing_map: false,
            is_measuring_disk: false,
            fatal_error: None,
        };
        for (shard, stored) in replicas {
            node.add_replica(shard, stored);
        }
        node.pushed_map_version = node.get_map().version;
        node.update_replica_set();
        Ok(node)
    }
}

fn read_origin(
    disk: &dyn Disk,
    wal_end: u64,
    recovery: Option<&WalRecovery>,
) -> Result<DiskOrigin, StorageError> {
    let file = NodeFile::read(disk)?;
    let is_restored = recovery.is_some_and(|recovery| recovery.is_restored)
        || file.as_ref().map_or(Ok(true), |file| file.detect_restore(disk, wal_end))?;
    if is_restored {
        // Copy tools do not sync, and the replicas are about to depend on these files.
        for name in disk.list_files()? {
            disk.open_file(&name, OpenMode::Cached)?.sync()?;
        }
    }
    Ok(DiskOrigin { file, is_restored })
}

fn read_map(
    disk: &dyn Disk,
    initial_map: Arc<ClusterMap>,
) -> Result<Arc<ClusterMap>, StorageError> {
    let stored_map: Option<Arc<ClusterMap>> = match read_file(disk, MAP_FILE) {
        Ok(payload) => decode_map(&payload).ok(),
        // It is a cache, which the peers refill.
        Err(error) if error.is_not_found() || error.is_damage() => None,
        Err(error) => return Err(error),
    };
    match stored_map {
        Some(map) if map.cluster_id != initial_map.cluster_id => Err(io::Error::other(format!(
            "the state directory belongs to cluster {}",
            map.cluster_id
        ))
        .into()),
        Some(map) if map.version > initial_map.version => Ok(map),
        _ => Ok(initial_map),
    }
}

/// Returns no recovery if the WAL was unusable and had to start over.
fn open_wal(
    disk: &Arc<dyn Disk>,
    options: WalOptions,
) -> Result<(Wal, Option<WalRecovery>), StorageError> {
    match Wal::open(disk.clone(), options) {
        Ok((wal, recovery)) => Ok((wal, Some(recovery))),
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "the WAL is missing or damaged, so every replica will be rebuilt from its peers");
            Ok((Wal::create(disk.clone(), options)?, None))
        }
        Err(error) => Err(error),
    }
}

fn load_replicas(
    recovery: Option<WalRecovery>,
    trust: Trust,
    host: &Host,
) -> Result<BTreeMap<ShardId, Option<StoredReplica>>, StorageError> {
    let (records, damaged) =
        recovery.map(|recovery| (recovery.records, recovery.damaged)).unwrap_or_default();
    let mut evidence = BTreeMap::<ShardId, WalEvidence>::new();
    for (position, shard) in damaged {
        let last_position = &mut evidence.entry(shard).or_default().last_damage_position;
        *last_position = Some(position).max(*last_position);
    }
    for (position, record) in records {
        let evidence = evidence.entry(record.group).or_default();
        if evidence.replay.push(position, record).is_err() {
            evidence.last_damage_position = Some(position).max(evidence.last_damage_position);
        }
    }

    // A shard with segments alone gets an empty replica, which replaces or deletes them.
    let files = host.context.store.disk.list_files()?;
    let shards = files
        .iter()
        .filter_map(|file| parse_snapshot_name(file).or_else(|| parse_segment_name(file)));
    let shards: BTreeSet<_> =
        shards.filter(|&shard| shard < host.context.map.ledger.shard_count).collect();
    let load = |shard| {
        let evidence = evidence.remove(&shard).unwrap_or_default();
        Ok((shard, load_replica(shard, evidence, trust, host)?))
    };
    shards.into_iter().map(load).collect()
}

/// Returns `None` if the shard has no usable snapshot.
fn load_replica(
    shard: ShardId,
    evidence: WalEvidence,
    trust: Trust,
    host: &Host,
) -> Result<Option<StoredReplica>, StorageError> {
    let (mut snapshot, machine) = match read_snapshot(&host.context.store, shard) {
        Ok(loaded) => loaded,
        Err(error) if error.is_not_found() || error.is_damage() => {
            tracing::warn!(shard, %error, "the replica will be rebuilt from its peers");
            return Ok(None);
        }
        Err(error) => return Err(error),
    };
    if get_node(snapshot.replica) != host.context.node {
        let owner = get_node(snapshot.replica);
        return Err(io::Error::other(format!(
            "the state directory belongs to node {owner}, not {}",
            host.context.node
        ))
        .into());
    }

    let own_state = evidence.replay.state.filter(|(_, state)| state.replica == snapshot.replica);
    let entries = own_state.and_then(|_| evidence.replay.into_entries_after(snapshot.last_entry));
    let (state_position, mut state) = own_state.unwrap_or((
        host.context.wal.position,
        DurableState {
            replica: snapshot.replica,
            trust: Trust::Lost,
            term: 0,
            vote: 0,
            commit_index: 0,
        },
    ));
    // The snapshot counts on copies of these records, which a crash may have kept from the WAL.
    let entry_positions = entries.iter().flatten().map(|stored| stored.wal_position);
    snapshot.wal_position =
        entry_positions.fold(snapshot.wal_position.min(state_position), u64::min);
    let is_damaged =
        evidence.last_damage_position.is_some_and(|position| position >= snapshot.wal_position);
    // An older snapshot is harmless only if the WAL still holds all that followed it.
    let is_complete = entries.as_ref().is_some_and(|entries| {
        state.commit_index <= snapshot.last_entry.index + entries.len() as u64
    });
    state.trust = if is_damaged || !is_complete { Trust::Lost } else { state.trust.max(trust) };
    if state.trust != Trust::Trusted {
        tracing::warn!(shard, trust = ?state.trust, is_damaged, "the replica does not vote until its peers have confirmed or replaced it");
    }
    Ok(Some(StoredReplica {
        state,
        snapshot,
        machine: Some(machine),
        entries: entries.unwrap_or_default(),
    }))
}
