//! Creates a node's state, and loads it with the validity that the evidence on disk allows.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::{ClusterMap, LatencyHistogram, NodeCounters, NodeId, ShardId, Time};
use bursa_storage::{
    Continuity, Disk, HistoryCache, OpenMode, StorageError, Wal, WalOptions, WalRecovery,
    read_file, remove_temporary_files, upgrade_reserved_space, write_file,
};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use uuid::Uuid;

use super::Node;
use super::file_writer::NodeFileWriter;
use super::load::load_replicas;
use super::map_gossip::MapGossip;
use crate::bulk::BulkPacer;
use crate::context::{NodeContext, SharedLimits};
use crate::local_replica::StoredReplica;
use crate::node_file::NodeFile;
use crate::node_map::{MapState, NodeMap};
use crate::node_services::NodeServices;
use crate::outbox::Outbox;
use crate::pacer::Pacer;
use crate::peers::Peers;
use crate::raft_types::{FIRST_INCARNATION, GENESIS, Membership, create_replica_id};
use crate::recovery::StateLossEvidence;
use crate::retained::list_retained_histories;
use crate::router::Router;
use crate::snapshot::{SnapshotHeader, write_snapshot};
use crate::snapshot_name::parse_snapshot_name;
use crate::state_machine::{StateCopy, StateStore};
use crate::stored_map::{MapFile, decode_map_file, encode_map_file};
use crate::summary_collector::SummaryCollector;
use crate::wal_queue::WalQueue;
use crate::wal_record::{
    DurableState, ReplicaValidity, append_records, encode_genesis, encode_state,
};
use crate::{Effect, NodeConfig, NodeOptions};

pub(super) const MAP_FILE: &str = "cluster-map";

/// Writes the state of a first voter of each shard that `map` places on `node`: an empty shard,
/// unless a restore has written its snapshot. Only `init`, `restore` and `bootstrap` may call this: a node that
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
            write_first_snapshot(&*disk, node, map, shard, None)?;
            records.push(encode_genesis(shard, get_first_membership(map, shard)));
        }
        records.push(encode_state(shard, DurableState::for_genesis(replica), Bytes::new()));
    }
    append_records(&mut wal, &records)?;
    write_map(&*disk, Arc::new(map.clone()), None)?;
    NodeFile::for_first_state(map, node).write(&*disk, wal.get_position())
}

/// The file also names the cluster, in case the node file is damaged.
pub fn write_map(
    disk: &dyn Disk,
    map: Arc<ClusterMap>,
    verified_nonce: Option<u64>,
) -> Result<(), StorageError> {
    write_file(disk, MAP_FILE, &encode_map_file(map, verified_nonce))
}

/// `None` is the genesis state.
pub fn write_first_snapshot(
    disk: &dyn Disk,
    node: NodeId,
    map: &ClusterMap,
    shard: ShardId,
    state: Option<&StateCopy>,
) -> Result<(), StorageError> {
    let header = SnapshotHeader {
        replica: create_replica_id(node, FIRST_INCARNATION),
        last_entry: GENESIS,
        membership: get_first_membership(map, shard),
        wal_position: 0,
    };
    write_snapshot(disk, shard, &header, state)
}

fn get_first_membership(map: &ClusterMap, shard: ShardId) -> Membership {
    let get_first_id = |&node: &NodeId| create_replica_id(node, FIRST_INCARNATION);
    Membership::from_voters(map.get_replica_nodes(shard).iter().map(get_first_id).collect())
}

impl Node {
    /// Loads the node from `disk`. An empty or damaged disk is not an error: the affected
    /// replicas are repaired, or rejoin their groups under new ids.
    pub fn open(config: NodeConfig, disk: Arc<dyn Disk>, now: Time) -> Result<Self, StorageError> {
        let NodeConfig { node, initial_map, recover, seed, options } = config;
        // Nothing is written before the directory is known to be this node's, and of a supported version.
        let file = NodeFile::read(&*disk)?;
        file.iter().try_for_each(|file| file.check_owner(initial_map.cluster_id, node))?;
        let map_file = read_map(&*disk, initial_map.cluster_id)?;
        file.iter().try_for_each(|file| options.versions.check_floor(file.fence))?;
        map_file.iter().try_for_each(|(map, _)| options.versions.check_map(map))?;
        options.versions.check_floor(initial_map.target_cluster_version)?;
        remove_temporary_files(&*disk)?;
        let (mut wal, recovery) = open_wal(&disk, &options)?;
        let continuity = check_continuity(&*disk, file.as_ref(), wal.get_position(), &recovery)?;
        wal.record_start(continuity, seed)?;
        let wal_nonce = wal.get_nonce();
        tracing::debug!(?continuity, "opened the WAL");
        upgrade_reserved_space(&*disk)?;
        // `remove-node` trusts the first status, which can precede the first tick.
        let retained_ids = list_retained_histories(&*disk)?;
        let cache = Arc::new(HistoryCache::new(options.history_cache_bytes).with_hash_seed(seed));
        let bulk_pacer = BulkPacer::new(options.bulk_bytes_per_second_min);
        let stored_map = map_file.map(|(map, verified_nonce)| {
            let is_verified = verified_nonce == Some(wal_nonce);
            NodeMap::new(map, if is_verified { MapState::Verified } else { MapState::Unverified })
        });
        let node_map = (stored_map.clone())
            .filter(|it| it.get_own().version > initial_map.version || *it.get_own() == initial_map)
            .unwrap_or_else(|| NodeMap::new(initial_map.clone(), MapState::Unverified));
        let map = node_map.get_own().clone();
        let pacer =
            Pacer::new(options.entry_interval, map.ledger.get_block_interval(), options.core_count);
        let wal = WalQueue::new(wal, recovery.damage_end);
        let context = NodeContext {
            node,
            now,
            store: StateStore {
                disk,
                cache,
                map_cache: Arc::default(),
                history_options: options.history,
                ledger_config: map.ledger,
                versions: options.versions,
            },
            archive: None,
            archive_handovers: Default::default(),
            wal: wal.get_status(),
            continuity,
            wal_nonce,
            checked_incarnations: file
                .as_ref()
                .map(|file| file.checked_incarnations.clone())
                .unwrap_or_default(),
            peers: Peers::default(),
            router: Router::new(node, options.routing, &map),
            disk_free_bytes: None,
            is_shutting_down: false,
            has_fault: false,
            is_avoided: false,
            is_flooded: false,
            unwritten_count_max: 0,
            stalled_outbox_count: 0,
            state_size: Default::default(),
            exhausted_quotas: Default::default(),
            limits: SharedLimits::default(),
            options,
            map: map.clone(),
            node_map,
            initial_map,
        };
        let mut services = NodeServices {
            context,
            wal,
            outbox: Outbox::default(),
            reads: Default::default(),
            summaries: SummaryCollector::new(node, seed, map.ledger.shard_count),
            effects: vec![Effect::MapChanged(map)],
            loopback: Default::default(),
            retained_ids,
            leader_changes: Vec::new(),
            should_abandon_replicas: false,
            counters: NodeCounters::default(),
            save_latency: LatencyHistogram::default(),
            congestion: Default::default(),
            health: Default::default(),
            bulk_pacer,
            credit_latency: LatencyHistogram::default(),
            rng: SmallRng::seed_from_u64(seed),
        };

        let validity = match (recover, continuity) {
            (true, _) => StateLossEvidence::OperatorRequest.get_validity(),
            (false, Continuity::Stale) => StateLossEvidence::StaleDisk.get_validity(),
            (false, _) => ReplicaValidity::Valid,
        };
        services.counters.damaged_files_found += u64::from(recovery.damage_end > 0);
        let mut replicas = load_replicas(recovery, validity, &mut services)?;
        restore_commits(&mut replicas, &services.context)?;
        // An erased node has only the map of its configuration, however often it restarts.
        let is_erased = stored_map.is_none()
            && replicas
                .values()
                .flatten()
                .all(|replica| replica.machine.is_none() && replica.entries.is_empty());
        if is_erased {
            services.context.node_map =
                NodeMap::new(services.context.map.clone(), MapState::Initial);
        }
        let mut node = Self {
            file_writer: NodeFileWriter::new(file.unwrap_or_default(), &mut services),
            process_nonce: services.rng.random(),
            map_gossip: MapGossip::new(&services.context.node_map, stored_map),
            services,
            replicas: BTreeMap::new(),
            pacer,
            event_rate: Default::default(),
            history: Default::default(),
            wal_maintenance: Default::default(),
            flood_detector: Default::default(),
            round_cursor: None,
            polled_map: Default::default(),
            raft_peers: BTreeSet::new(),
            next_tick: Duration::ZERO,
            tick_count: 0,
            tick_summaries: Vec::new(),
            deadline: None,
            next_silence_check: None,
            next_data_probe: Duration::ZERO,
            contact_end: Duration::ZERO,
            is_measuring_disk: false,
            fatal_error: None,
        };
        for (shard, stored) in replicas {
            node.add_replica(shard, stored);
        }
        node.update_replica_set();
        node.file_writer.wait_for_wal(&node.services);
        Ok(node)
    }

    pub fn get_continuity(&self) -> Continuity {
        self.services.context.continuity
    }
}

/// A commit index reaches the WAL only with the next entry, and the runtime store before any answer.
fn restore_commits(
    replicas: &mut BTreeMap<ShardId, Option<StoredReplica>>,
    context: &NodeContext,
) -> io::Result<()> {
    let is_continued = context.continuity == Continuity::Continued;
    let Some(store) = context.options.runtime_store.as_ref().filter(|_| is_continued) else {
        return Ok(());
    };
    for (&shard, replica) in replicas {
        if let Some((StoredReplica { state, entries, .. }, commit)) =
            replica.as_mut().zip(store.read_commit(shard)?)
            && entries.iter().any(|stored| stored.entry.position == commit)
        {
            state.commit_index = state.commit_index.max(commit.index);
        }
    }
    Ok(())
}

/// Returns the WAL's verdict, or `Stale` if it is unproven and any file comes from a copy.
pub fn check_continuity(
    disk: &dyn Disk,
    file: Option<&NodeFile>,
    wal_end: u64,
    recovery: &WalRecovery,
) -> Result<Continuity, StorageError> {
    let is_restored =
        recovery.is_restored || file.map_or(Ok(true), |file| file.detect_restore(disk, wal_end))?;
    if is_restored {
        // Copy tools do not sync, and the replicas are about to depend on these files.
        for name in disk.list_files()? {
            disk.open_file(&name, OpenMode::Cached)?.sync()?;
        }
    }
    Ok(match recovery.continuity {
        Continuity::Unproven if is_restored => Continuity::Stale,
        continuity => continuity,
    })
}

fn read_map(disk: &dyn Disk, cluster_id: Uuid) -> Result<Option<MapFile>, StorageError> {
    let stored_map = match read_file(disk, MAP_FILE) {
        Ok(payload) => decode_map_file(&payload).ok(),
        // It is a cache, which the peers refill.
        Err(error) if error.is_not_found() || error.is_damage() => None,
        Err(error) => return Err(error),
    };
    match stored_map {
        Some((map, _)) if map.cluster_id != cluster_id => Err(io::Error::other(format!(
            "the state directory belongs to cluster {}, not {cluster_id}",
            map.cluster_id
        ))
        .into()),
        map => Ok(map),
    }
}

/// Starts a new WAL if nothing is left of an earlier one.
fn open_wal(
    disk: &Arc<dyn Disk>,
    options: &NodeOptions,
) -> Result<(Wal, WalRecovery), StorageError> {
    let open =
        || Wal::open_with_runtime_store(disk.clone(), options.wal, options.runtime_store.clone());
    match open() {
        Ok((_, recovery))
            if recovery.damage_end > 0 && is_injected(InjectedBug::DeleteDamagedWal) => {}
        Ok((wal, recovery)) => {
            if recovery.damage_end > 0 {
                let (lost_range_count, is_end_unknown) =
                    (recovery.damage.len(), recovery.is_end_unknown);
                tracing::warn!(lost_range_count, is_end_unknown, "the WAL is damaged");
            }
            return Ok((wal, recovery));
        }
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "there is no WAL, so every replica will be rebuilt from its peers");
        }
        Err(error) => return Err(error),
    }
    Wal::create_files(&**disk)?;
    let continuity = Continuity::Stale;
    Ok((open()?.0, WalRecovery { is_end_unknown: true, continuity, ..WalRecovery::default() }))
}
