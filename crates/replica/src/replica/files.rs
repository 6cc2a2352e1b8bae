//! A replica's background writes: segments, snapshots, repairs and deletion.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{CLUSTER_MAP_SHARD, ClusterMap, RecoveryReport, Response, ShardId};
use bursa_storage::{Disk, SegmentInfo, StorageError, parse_segment_name, write_file};
use bytes::Bytes;
use rand::seq::IndexedRandom;

use super::{Replica, StoredReplica};
use crate::JobClass;
use crate::host::Host;
use crate::io::Outcome;
use crate::message::{Part, ShardMessage};
use crate::raft_types::{LogPosition, Membership, get_generation, get_next_generation_start};
use crate::snapshot::{SnapshotHeader, get_snapshot_name, write_snapshot};
use crate::state_machine::StateMachine;
use crate::wal_record::{DurableState, Trust};

const FAILURE_RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct Files {
    /// The last entry in the snapshot file.
    pub snapshot_position: LogPosition,
    /// The replica needs no WAL record below this position.
    wal_position: u64,
    is_checkpoint_requested: bool,
    /// Damaged segments, each with a peer's copy once that has arrived.
    repairs: BTreeMap<String, Option<Bytes>>,
    recovery_request: Option<RequestId>,
    is_deleted: bool,
    retry_at: Duration,
}

pub enum FileOutcome {
    Segment(Result<SegmentInfo, StorageError>),
    Checkpoint(Result<SnapshotHeader, StorageError>),
    /// A segment that was fetched from a peer.
    Copy {
        file: String,
        result: Result<(), StorageError>,
    },
    Export {
        last_entry: LogPosition,
        state: Bytes,
    },
    Install(Result<(SnapshotHeader, Box<StateMachine>), StorageError>),
    Recovery(Result<SnapshotHeader, StorageError>),
    Deletion(Result<(), StorageError>),
}

impl Files {
    pub fn new(snapshot: &SnapshotHeader) -> Self {
        Self {
            snapshot_position: snapshot.last_entry,
            wal_position: snapshot.wal_position,
            is_checkpoint_requested: false,
            repairs: BTreeMap::new(),
            recovery_request: None,
            is_deleted: false,
            retry_at: Duration::ZERO,
        }
    }

    pub fn has_damage(&self) -> bool {
        !self.repairs.is_empty()
    }

    pub fn record_snapshot(&mut self, header: &SnapshotHeader) {
        (self.snapshot_position, self.wal_position) = (header.last_entry, header.wal_position);
    }
}

impl Replica {
    pub fn get_needed_wal_position(&self) -> u64 {
        self.files.wal_position
    }

    pub fn is_checkpoint_requested(&self) -> bool {
        self.files.is_checkpoint_requested
    }

    pub fn is_deleted(&self) -> bool {
        self.files.is_deleted
    }

    /// Asks the replica to stop needing the oldest part of the WAL.
    pub fn request_checkpoint(&mut self, host: &mut Host) {
        if self.machine.is_some()
            && self.standing.get_trust() != Trust::Lost
            && !self.standing.is_stopped()
        {
            self.files.is_checkpoint_requested = true;
        } else {
            // Only the state record matters, so a fresh copy of it is enough.
            self.files.wal_position = host.wal.get_position();
            self.standing.forfeit_log();
            self.write_state(host);
        }
    }

    pub(super) fn start_file_job(&mut self, host: &mut Host) {
        if host.busy_shards.contains(&self.shard) || host.get_time() < self.files.retry_at {
            return;
        }
        if self.standing.is_removed() {
            let (disk, shard) = (host.store.disk.clone(), self.shard);
            self.run_file_job(host, move || {
                FileOutcome::Deletion(delete_shard_files(&*disk, shard))
            });
        } else if self.files.recovery_request.is_some() {
            self.start_recovery(host);
        } else if let Some((file, data)) = self
            .files
            .repairs
            .iter_mut()
            .find_map(|(file, data)| Some((file.clone(), data.take()?)))
        {
            self.write_segment_copy(file, data, host);
        } else if self.start_download_job(host) || self.start_export(host) {
            // The job is running.
        } else if self.files.is_checkpoint_requested {
            self.start_checkpoint(host);
        } else if let Some(writer) =
            self.machine.as_mut().and_then(|machine| machine.history.take_segment_writer())
        {
            self.run_file_job(host, move || FileOutcome::Segment(writer.write()));
        }
    }

    pub(super) fn run_file_job(
        &self,
        host: &mut Host,
        work: impl FnOnce() -> FileOutcome + Send + 'static,
    ) {
        let (shard, replica) = (self.shard, self.get_id());
        host.busy_shards.insert(shard);
        host.run_job(JobClass::Background, move || Outcome::FileJobDone {
            shard,
            replica,
            outcome: work(),
        });
    }

    pub fn complete_file_job(&mut self, outcome: FileOutcome, host: &mut Host) {
        let result = match outcome {
            FileOutcome::Segment(result) => {
                let (segment, result) = match result {
                    Ok(segment) => (Some(segment), Ok(())),
                    Err(error) => (None, Err(error)),
                };
                self.machine
                    .as_mut()
                    .expect("a history wrote it")
                    .history
                    .complete_segment(segment);
                result
            }
            FileOutcome::Checkpoint(result) => result.map(|header| {
                self.files.record_snapshot(&header);
                self.files.is_checkpoint_requested = false;
                host.counters.snapshots_written += 1;
            }),
            FileOutcome::Copy { file, result } => result.map(|()| {
                if self.files.repairs.remove(&file).is_some() {
                    tracing::info!(shard = self.shard, file, "repaired a segment from a peer");
                }
                self.complete_segment_download(file);
            }),
            FileOutcome::Export { last_entry, state } => {
                return self.complete_export(last_entry, state);
            }
            FileOutcome::Install(result) => self.complete_install(result, host),
            FileOutcome::Recovery(result) => {
                result.map(|header| self.complete_recovery(header, host))
            }
            FileOutcome::Deletion(result) => result.map(|()| self.files.is_deleted = true),
        };
        if let Err(error) = result {
            tracing::warn!(shard = self.shard, %error, "a background write failed and will be retried");
            self.files.retry_at = host.get_time() + FAILURE_RETRY_DELAY;
        }
    }

    /// Returns the header of a snapshot at `last_entry`, and makes its `wal_position` true.
    pub(super) fn prepare_snapshot(
        &mut self,
        last_entry: LogPosition,
        membership: Membership,
        host: &mut Host,
    ) -> SnapshotHeader {
        let next_entry = self.get_log().get(last_entry.index + 1);
        let wal_position = next_entry.map_or(host.wal.get_position(), |stored| stored.wal_position);
        self.write_state(host);
        SnapshotHeader { replica: self.get_id(), last_entry, membership, wal_position }
    }

    pub(super) fn get_applied_position(&self) -> LogPosition {
        let term = raft::Storage::term(self.get_log(), self.applied_index)
            .expect("the applied entry's term is kept");
        LogPosition { term, index: self.applied_index }
    }

    fn start_checkpoint(&mut self, host: &mut Host) {
        // The file is ahead if Raft declined a snapshot that the log turned out to contain.
        if self.applied_index < self.files.snapshot_position.index || self.standing.is_stopped() {
            self.files.is_checkpoint_requested = false;
            return;
        }
        self.rewrite_unapplied_entries(host);
        let header =
            self.prepare_snapshot(self.get_applied_position(), self.membership.clone(), host);
        self.write_own_snapshot(header, FileOutcome::Checkpoint, host);
    }

    fn write_own_snapshot(
        &self,
        header: SnapshotHeader,
        to_outcome: fn(Result<SnapshotHeader, StorageError>) -> FileOutcome,
        host: &mut Host,
    ) {
        let state = self.machine.as_ref().expect("the replica has state").copy_state();
        let (disk, shard) = (host.store.disk.clone(), self.shard);
        self.run_file_job(host, move || {
            to_outcome(
                write_snapshot(&*disk, shard, &header, |output| state.encode(output))
                    .map(|()| header),
            )
        });
    }

    pub fn record_read_error(&mut self, error: &StorageError, host: &mut Host) {
        tracing::error!(shard = self.shard, %error, "reading the history failed");
        if let StorageError::Damaged { file, .. } = error
            && parse_segment_name(file) == Some(self.shard)
            && !self.files.repairs.contains_key(file)
        {
            self.files.repairs.insert(file.clone(), None);
            self.request_repairs(host);
        }
    }

    pub(super) fn request_repairs(&self, host: &mut Host) {
        for file in self.files.repairs.keys() {
            if let Some(&peer) = self.get_distinct_peer_nodes(host).choose(&mut host.rng) {
                let part = Part::Segment { file: file.clone(), generation: self.get_generation() };
                host.send_to_replica(peer, self.shard, ShardMessage::Fetch(part));
            }
        }
    }

    pub(super) fn get_generation(&self) -> u64 {
        get_generation(self.get_log().get_last().term)
    }

    pub(super) fn receive_repair(&mut self, file: &str, data: &Bytes) {
        if let Some(copy) = self.files.repairs.get_mut(file) {
            *copy = Some(data.clone());
        }
    }

    pub(super) fn write_segment_copy(&self, file: String, data: Bytes, host: &mut Host) {
        let disk = host.store.disk.clone();
        self.run_file_job(host, move || FileOutcome::Copy {
            result: write_file(&*disk, &file, &data),
            file,
        });
    }

    /// Makes this replica the shard's only voter, with its whole log taken as committed.
    pub fn request_recovery(&mut self, request: RequestId, host: &mut Host) -> Result<(), String> {
        if self.machine.is_none() || self.standing.is_removed() || self.standing.is_stopped() {
            return Err(format!("node {} has no usable state of shard {}", host.node, self.shard));
        }
        if let Some(leader) = self.get_leader_node() {
            return Err(format!("shard {} needs no recovery: node {leader} leads it", self.shard));
        }
        self.standing.stop();
        self.download = None;
        let entries: Vec<_> =
            self.get_log().get_entries_after(self.applied_index).cloned().collect();
        for entry in &entries {
            self.apply_entry(entry, host)?;
        }
        if let Some(machine) = self.machine.as_mut().filter(|_| self.shard == CLUSTER_MAP_SHARD) {
            // An unreachable node may hold a map that this replica never saw. The jump keeps
            // that map from sharing a version with, or replacing, the maps that follow.
            let version = get_next_generation_start(host.map.version);
            machine.map = Some(Arc::new(ClusterMap { version, ..ClusterMap::clone(&host.map) }));
        }
        if let Some(machine) = &mut self.machine {
            machine.ledger.mark_recovered();
        }
        self.files.recovery_request = Some(request);
        Ok(())
    }

    fn start_recovery(&mut self, host: &mut Host) {
        let last_index = self.get_log().get_last().index.max(self.files.snapshot_position.index);
        let last_entry =
            LogPosition { term: get_next_generation_start(self.get_term()), index: last_index + 1 };
        let header =
            self.prepare_snapshot(last_entry, Membership::from_voters(vec![self.get_id()]), host);
        self.write_own_snapshot(header, FileOutcome::Recovery, host);
    }

    fn complete_recovery(&mut self, snapshot: SnapshotHeader, host: &mut Host) {
        let machine = self.machine.take().expect("recovery started from a state");
        let report = RecoveryReport {
            last_entry: machine.ledger.get_stamp(),
            event_count: machine.history.get_event_count(),
        };
        tracing::warn!(shard = self.shard, ?report, "recovered the shard from this replica alone");
        if let Some(request) = self.files.recovery_request {
            host.respond(request, Response::ShardRecovered(report));
        }
        let LogPosition { term, index } = snapshot.last_entry;
        let state = DurableState {
            replica: snapshot.replica,
            trust: Trust::Trusted,
            term,
            vote: 0,
            commit_index: index,
        };
        *self = Self::new(
            self.shard,
            StoredReplica { state, snapshot, machine: Some(machine), entries: Vec::new() },
            host,
        );
        self.start(host);
    }
}

/// Removes the snapshot first, so that a crash leaves only files that nothing refers to.
fn delete_shard_files(disk: &dyn Disk, shard: ShardId) -> Result<(), StorageError> {
    let (snapshot, files) = (get_snapshot_name(shard), disk.list_files()?);
    let segments = files.iter().filter(|file| parse_segment_name(file) == Some(shard));
    for file in files.iter().filter(|file| **file == snapshot).chain(segments) {
        disk.remove_file(file)?;
    }
    Ok(())
}
