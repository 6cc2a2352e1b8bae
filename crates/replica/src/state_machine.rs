//! The replicated state of one shard: its ledger, its history and, on one shard, the cluster map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bursa_ledger::{IdIndex, Ledger};
use bursa_protocol::wire::{
    DecodeError, Rope, RopeBuilder, StreamInput, decode_slice, decode_stream, decode_value,
    encode_value, take_value,
};
use bursa_protocol::{
    ClusterMap, DetailedRecord, HistoryPoint, LedgerConfig, NodeId, RecordBatch, ShardId, Transfer,
    VersionRange,
};
use bursa_storage::{Disk, History, HistoryCache, HistoryOptions, HistoryView, StorageError};

use crate::checkpoint::Checkpoint;
use crate::map_entry::MapCache;
use crate::raft_types::{EntryKind, LogEntry};
use crate::snapshot_name::create_damage_error;
use crate::stored_map::StoredMap;

/// Starts an encoded state that has `retaining_nodes`. Any other starts with its [`StoredMap`], of
/// which no variant may have this index.
const RETAINING_NODES_TAG: u8 = 64;

pub struct StateMachine {
    pub ledger: Ledger,
    pub history: History,
    /// The last map that the shard's log committed.
    pub map: Option<Arc<ClusterMap>>,
    /// The nodes that retain a history of the shard, or are about to.
    pub retaining_nodes: BTreeSet<NodeId>,
    /// Not replicated. They go with this state machine if a snapshot replaces it.
    pub cuts: BTreeMap<BackupKey, Cut>,
    map_cache: Arc<MapCache>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BackupKey {
    pub backup: uuid::Uuid,
    pub audit_epoch: u64,
}

/// A backup's cut through the shard's log, before the first entry that reaches its audit epoch.
pub enum Cut {
    Armed,
    Taken(Box<Checkpoint>),
}

impl Cut {
    pub fn take(ledger: &Ledger, history: &History) -> Self {
        Self::Taken(Box::new(Checkpoint { ledger: ledger.clone(), history: history.get_view() }))
    }
}

/// What opening a state machine needs, in a form that a job can own.
#[derive(Clone)]
pub struct StateStore {
    pub disk: Arc<dyn Disk>,
    pub cache: Arc<HistoryCache>,
    pub map_cache: Arc<MapCache>,
    pub history_options: HistoryOptions,
    pub ledger_config: LedgerConfig,
    pub versions: VersionRange,
}

/// A copy of the state that is encoded off the core thread.
pub struct StateCopy {
    pub ledger: Ledger,
    pub history: HistoryView,
    pub retaining_nodes: BTreeSet<NodeId>,
    pub map: Option<Arc<ClusterMap>>,
}

impl StateMachine {
    /// Decodes the output of [`StateCopy::encode`]. No bytes stand for the genesis state.
    pub fn open(store: &StateStore, shard: ShardId, encoded: &[u8]) -> Result<Self, StorageError> {
        decode_slice(encoded, |input| Self::read(store, shard, input))
    }

    /// Like [`Self::open`], but frees each part of `encoded` once it is decoded.
    pub fn from_rope(
        store: &StateStore,
        shard: ShardId,
        encoded: Rope,
    ) -> Result<Self, StorageError> {
        let length = encoded.get_length();
        decode_stream(encoded.into_parts(), length, |input| Self::read(store, shard, input))
    }

    /// Like [`Self::open`], from the rest of a stream.
    pub fn read(
        store: &StateStore,
        shard: ShardId,
        input: &mut StreamInput,
    ) -> Result<Self, StorageError> {
        let open_history = |snapshot| {
            History::open(
                store.disk.clone(),
                store.cache.clone(),
                shard,
                store.ledger_config.shard_count,
                store.history_options,
                snapshot,
            )
        };
        if input.get_remaining_bytes() == 0 {
            let ledger = Ledger::new(store.ledger_config, shard);
            return Ok(Self {
                ledger,
                history: open_history(None)?,
                map: None,
                retaining_nodes: BTreeSet::new(),
                cuts: BTreeMap::new(),
                map_cache: store.map_cache.clone(),
            });
        }
        let to_damage = |error: DecodeError| create_damage_error(shard, &error);
        let mut retaining_nodes = BTreeSet::new();
        if input.peek_byte() == Some(RETAINING_NODES_TAG) {
            (_, retaining_nodes) = take_value::<(u8, _)>(input).map_err(to_damage)?;
        }
        let (map, history): (StoredMap, &[u8]) = take_value(input).map_err(to_damage)?;
        store.versions.check_floor(Ledger::peek_snapshot_version(input.peek_byte().as_slice()))?;
        let ledger = Ledger::read_snapshot(store.ledger_config, shard, input).map_err(to_damage)?;
        Ok(Self {
            ledger,
            history: open_history(Some(history))?,
            map: map.into_map().map(|map| store.map_cache.share_map(map)),
            retaining_nodes,
            cuts: BTreeMap::new(),
            map_cache: store.map_cache.clone(),
        })
    }

    /// Returns a state machine that can change without affecting the origin of `copy`.
    pub fn from_copy(
        store: &StateStore,
        shard: ShardId,
        copy: StateCopy,
    ) -> Result<Self, StorageError> {
        let encoded = copy.encode_rope();
        drop(copy);
        Self::from_rope(store, shard, encoded)
    }

    /// Applies anything but a membership change.
    pub fn apply(&mut self, entry: &LogEntry) -> Result<(), String> {
        match entry.kind {
            EntryKind::Ledger if !entry.data.is_empty() => {
                self.take_cuts(&entry.data);
                let mut append = |stamp, records: &RecordBatch| self.history.append(stamp, records);
                self.ledger.apply(&entry.data, &mut append).map_err(|error| error.to_string())?;
                self.history.sample_balances(|id| Some(self.ledger.get_account(id)?.balance));
            }
            EntryKind::ClusterMap => {
                let map = self.map_cache.apply_entry(&entry.data, self.map.as_deref());
                self.map = Some(map.map_err(|error| error.to_string())?);
            }
            EntryKind::Manifest => {
                let update = decode_value(&entry.data).map_err(|error| error.to_string())?;
                self.history.apply_manifest_update(&update);
            }
            EntryKind::RetainingNodes => {
                self.retaining_nodes =
                    decode_value(&entry.data).map_err(|error| error.to_string())?;
            }
            EntryKind::Ledger | EntryKind::Membership => {}
        }
        Ok(())
    }

    fn take_cuts(&mut self, next_entry: &[u8]) {
        for (key, cut) in &mut self.cuts {
            if matches!(cut, Cut::Armed) && Ledger::reaches_audit_epoch(next_entry, key.audit_epoch)
            {
                *cut = Cut::take(&self.ledger, &self.history);
            }
        }
    }

    /// Gives the newer of `node_map` and the committed map the first version of a recovery.
    pub fn recover_map(&mut self, node_map: &ClusterMap, get_version: impl FnOnce(u64) -> u64) {
        let committed = self.map.as_deref().unwrap_or(node_map);
        let (newer, older) = match committed.version > node_map.version {
            true => (committed, node_map),
            false => (node_map, committed),
        };
        let map = newer.merge_permanent_changes(older).unwrap_or_else(|| newer.clone());
        let version = get_version(map.version);
        self.map = Some(Arc::new(ClusterMap {
            version,
            recovered_version: version,
            previous_recovered_version: map.recovered_version,
            ..map
        }));
    }

    pub fn get_end(&self) -> HistoryPoint {
        HistoryPoint {
            last_entry: self.ledger.get_stamp(),
            event_count: self.history.get_event_count(),
        }
    }

    /// Like [`Self::copy_state`], but moves the ledger to `use_state` and back instead of cloning it.
    pub fn lend_state<E>(
        self,
        use_state: impl FnOnce(&StateCopy) -> Result<(), E>,
    ) -> Result<Self, E> {
        let Self { ledger, history, map, retaining_nodes, cuts, map_cache } = self;
        let state = StateCopy { ledger, history: history.get_view(), retaining_nodes, map };
        use_state(&state)?;
        let StateCopy { ledger, retaining_nodes, map, .. } = state;
        Ok(Self { ledger, history, map, retaining_nodes, cuts, map_cache })
    }

    pub fn copy_state(&self) -> StateCopy {
        StateCopy {
            ledger: self.ledger.clone_for_snapshot(),
            history: self.history.get_view(),
            retaining_nodes: self.retaining_nodes.clone(),
            map: self.map.clone(),
        }
    }
}

impl StateCopy {
    pub fn encode(&self, output: &mut Vec<u8>) {
        self.encode_rope().append_to(output);
    }

    pub fn encode_rope(&self) -> Rope {
        let mut builder = RopeBuilder::default();
        let output = &mut builder.buffer;
        if !self.retaining_nodes.is_empty() {
            encode_value(&(RETAINING_NODES_TAG, &self.retaining_nodes), output);
        }
        let mut history = Vec::new();
        self.history.encode_snapshot(&mut history);
        encode_value(&(StoredMap::new(self.map.clone()), bytes::Bytes::from(history)), output);
        self.ledger.build_snapshot(&mut builder);
        builder.build()
    }
}

/// Lets the ledger look ids up in the part of the history that is in memory.
pub struct RecentIds<'a>(pub &'a mut History);

impl IdIndex for RecentIds<'_> {
    fn find_settled(
        &mut self,
        transfers: &[Transfer],
        first_event: u64,
        found: &mut Vec<(usize, DetailedRecord)>,
    ) {
        self.0.find_settled(transfers, first_event, found);
    }
}
