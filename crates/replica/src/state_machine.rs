//! The replicated state of one shard: its ledger, its history and, on one shard, the cluster map.

use std::sync::Arc;

use bursa_ledger::{IdIndex, Ledger};
use bursa_protocol::wire::{DecodeError, decode_value, encode_value, take_value};
use bursa_protocol::{ClusterMap, LedgerConfig, Record, RecordBatch, ShardId, Transfer};
use bursa_storage::{Disk, History, HistoryCache, HistoryOptions, HistoryView, StorageError};

use crate::checkpoint::Checkpoint;
use crate::raft_types::{EntryKind, LogEntry};
use crate::stored_map::{SnapshotMap, decode_map};

pub struct StateMachine {
    pub ledger: Ledger,
    pub history: History,
    /// The last map that the shard's log committed.
    pub map: Option<Arc<ClusterMap>>,
    /// Not replicated. It goes with this state machine if a snapshot replaces it.
    pub cut: Option<Cut>,
}

/// A backup's cut through the shard's log.
pub enum Cut {
    /// It lies before the first entry that reaches `audit_epoch`.
    Armed {
        audit_epoch: u64,
    },
    Taken(Box<Checkpoint>),
}

/// What opening a state machine needs, in a form that a job can own.
#[derive(Clone)]
pub struct StateStore {
    pub disk: Arc<dyn Disk>,
    pub cache: Arc<HistoryCache>,
    pub history_options: HistoryOptions,
    pub ledger_config: LedgerConfig,
}

/// A copy of the state that is encoded off the core thread.
pub struct StateCopy {
    pub ledger: Ledger,
    pub history: HistoryView,
    pub map: Option<Arc<ClusterMap>>,
}

impl StateMachine {
    /// Decodes the output of [`StateCopy::encode`]. No bytes stand for the genesis state.
    pub fn open(
        store: &StateStore,
        shard: ShardId,
        mut encoded: &[u8],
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
        if encoded.is_empty() {
            let ledger = Ledger::new(store.ledger_config, shard);
            return Ok(Self { ledger, history: open_history(None)?, map: None, cut: None });
        }
        let to_damage = |error: DecodeError| crate::snapshot::create_damage_error(shard, &error);
        let (map, history): (SnapshotMap, &[u8]) = take_value(&mut encoded).map_err(to_damage)?;
        let ledger =
            Ledger::decode_snapshot(store.ledger_config, shard, encoded).map_err(to_damage)?;
        Ok(Self { ledger, history: open_history(Some(history))?, map: map.into_map(), cut: None })
    }

    /// Applies anything but a membership change.
    pub fn apply(&mut self, entry: &LogEntry) -> Result<(), String> {
        match entry.kind {
            EntryKind::Ledger if !entry.data.is_empty() => {
                if let Some(Cut::Armed { audit_epoch }) = self.cut
                    && Ledger::reaches_audit_epoch(&entry.data, audit_epoch)
                {
                    let StateCopy { ledger, history, .. } = self.copy_state();
                    self.cut = Some(Cut::Taken(Box::new(Checkpoint { ledger, history })));
                }
                let mut append = |stamp, records: &RecordBatch| self.history.append(stamp, records);
                self.ledger.apply(&entry.data, &mut append).map_err(|error| error.to_string())?;
            }
            EntryKind::ClusterMap => {
                self.map = Some(decode_map(&entry.data).map_err(|error| error.to_string())?);
            }
            EntryKind::Manifest => {
                let update = decode_value(&entry.data).map_err(|error| error.to_string())?;
                self.history.apply_manifest_update(&update);
            }
            EntryKind::Ledger | EntryKind::Membership => {}
        }
        Ok(())
    }

    pub fn copy_state(&self) -> StateCopy {
        StateCopy {
            ledger: self.ledger.clone(),
            history: self.history.get_view(),
            map: self.map.clone(),
        }
    }
}

impl StateCopy {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let mut history = Vec::new();
        self.history.encode_snapshot(&mut history);
        encode_value(&(SnapshotMap::new(self.map.clone()), bytes::Bytes::from(history)), output);
        self.ledger.encode_snapshot(output);
    }
}

/// Lets the ledger look ids up in the part of the history that is in memory.
pub struct RecentIds<'a>(pub &'a mut History);

impl IdIndex for RecentIds<'_> {
    fn find_settled(
        &mut self,
        transfers: &[Transfer],
        first_event: u64,
        found: &mut Vec<(usize, Record)>,
    ) {
        self.0.find_settled(transfers, first_event, found);
    }
}
