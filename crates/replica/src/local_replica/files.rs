//! A replica's background writes: segments, snapshots, repairs and deletion.

use bursa_ledger::Ledger;
use bursa_protocol::{RecoveryPhase, ShardId};
use bursa_storage::{
    Disk, StorageError, WriteSize, parse_id_index_name, parse_segment_name,
    parse_statement_index_name, remove_file_if_present,
};

use super::LocalReplica;
use super::consensus::UNWRITTEN_SEGMENTS_MAX;
use super::spill::get_spill_name;
use crate::JobClass;
use crate::context::NodeContext;
use crate::history_maintainer::{HistoryFileJob, get_damaged_objects_name};
use crate::raft_types::{GENESIS, LogPosition, Membership};
use crate::segment_stagger::SegmentStagger;
use crate::shard_outcome::{FileOutcome, ShardOutcome};
use crate::snapshot::{SnapshotHeader, has_parity, write_encoded_snapshot};
use crate::snapshot_name::get_snapshot_name;

/// A replica writes no segment while another has over this many times its unwritten events. See
/// journal/disk-contention.md.
const BACKLOG_RATIO_MAX: u64 = 3;

pub struct Files {
    /// The last entry in the snapshot file.
    pub snapshot_position: LogPosition,
    /// The replica needs no WAL record below this position.
    pub wal_position: u64,
    /// A bad block in the snapshot file would lose its state.
    lacks_parity: bool,
    is_checkpoint_requested: bool,
    /// A snapshot holds the unwritten segments, so after one has failed, they go first.
    pub has_checkpoint_failed: bool,
    pub is_snapshot_damaged: bool,
    pub is_deleted: bool,
    stagger: SegmentStagger,
}

impl Files {
    /// `ledger` is that of `snapshot`.
    pub fn new(snapshot: &SnapshotHeader, ledger: Option<&Ledger>) -> Self {
        // The WAL can replace the genesis state, but not a restored one.
        let is_genesis = |ledger: &Ledger| {
            snapshot.last_entry == GENESIS && ledger.get_recovery_phase() == RecoveryPhase::Open
        };
        Self {
            lacks_parity: ledger.is_some_and(|it| !has_parity(it) && !is_genesis(it)),
            snapshot_position: snapshot.last_entry,
            wal_position: snapshot.wal_position,
            is_checkpoint_requested: false,
            has_checkpoint_failed: false,
            is_snapshot_damaged: false,
            is_deleted: false,
            stagger: SegmentStagger::default(),
        }
    }

    pub fn record_snapshot(&mut self, header: &SnapshotHeader, has_parity: bool) {
        (self.snapshot_position, self.wal_position) = (header.last_entry, header.wal_position);
        (self.is_snapshot_damaged, self.lacks_parity) = (false, !has_parity);
    }
}

impl LocalReplica {
    pub fn get_needed_wal_position(&self) -> u64 {
        self.files.wal_position.min(self.consensus.get_fragments_wal_position())
    }

    /// Whether a restart would depend on a damaged part of the WAL.
    pub fn needs_damaged_wal(&self, context: &NodeContext) -> bool {
        self.get_needed_wal_position() < context.wal.damage_end
    }

    /// Whether a checkpoint would give the snapshot the parity that it lacks.
    pub fn is_snapshot_outdated(&self) -> bool {
        self.files.lacks_parity && self.machine.as_ref().is_some_and(|it| has_parity(&it.ledger))
    }

    pub fn is_checkpoint_requested(&self) -> bool {
        self.files.is_checkpoint_requested
    }

    pub fn is_deleted(&self) -> bool {
        self.files.is_deleted
    }

    /// Asks the replica to stop needing the oldest part of the WAL. A stopped one cannot write a
    /// snapshot, so it keeps its entries there.
    pub fn request_checkpoint(&mut self, context: &NodeContext) {
        if context.is_disk_full() && self.is_replaying() {
            // A checkpoint copies the unapplied entries to the WAL's end, where they may never fit.
        } else if self.machine.is_none() || self.consensus.state.is_removed() {
            // Only the state record matters, so a fresh copy of it is enough.
            self.files.wal_position = context.wal.position;
            self.write_state();
        } else if self.consensus.state.can_apply() {
            self.files.is_checkpoint_requested = true;
        }
    }

    fn is_replaying(&self) -> bool {
        self.catch_up.receiver.is_none() && self.is_catching_up() && !self.consensus.is_stalled()
    }

    pub fn start_deletion(&mut self, context: &NodeContext) {
        let (disk, shard) = (context.store.disk.clone(), self.shard);
        self.run_file_job(move || FileOutcome::Deletion(delete_shard_files(&*disk, shard)));
    }

    /// Starts the most urgent write of a segment or a snapshot, if any is due.
    pub fn start_routine_file_job(&mut self, context: &NodeContext) {
        if self.start_urgent_history_job(context)
            || self.start_spill_job(context)
            || self.start_download_job(context)
            || self.start_export(context)
        {
            // The job is running.
        } else if self.should_write_segment(context)
            && let Some(writer) =
                self.machine.as_mut().and_then(|machine| machine.history.take_segment_writer())
        {
            let writer = writer.with_write_size(select_write_size(context));
            self.run_history_file_job(HistoryFileJob::Seal(writer), context);
        } else if self.files.is_checkpoint_requested {
            self.start_checkpoint(context);
        }
    }

    /// A segment that waits only for its turn precedes a checkpoint, which would otherwise contain it
    /// too. One that is due follows it, since a busy shard may always have such a segment.
    fn should_write_segment(&mut self, context: &NodeContext) -> bool {
        let is_due = self.is_segment_write_due(context);
        match self.files.is_checkpoint_requested {
            _ if self.files.has_checkpoint_failed => true,
            true => !is_due && !context.is_disk_full() && !self.file_scheduler.is_failing(),
            false => is_due,
        }
    }

    /// While the disk is behind, the longest backlog goes first, since its replica would pause first.
    fn is_segment_write_due(&mut self, context: &NodeContext) -> bool {
        self.machine.as_ref().is_some_and(|machine| {
            let unwritten_count = machine.history.get_unwritten_count();
            self.files.stagger.is_write_due(
                (self.shard, context.node),
                unwritten_count,
                context.options.history.segment_length as u64,
                context.get_time(),
            ) && unwritten_count * BACKLOG_RATIO_MAX >= context.unwritten_count_max
        })
    }

    pub fn complete_checkpoint(&mut self, header: &SnapshotHeader, has_parity: bool) {
        let repaired_count = self.files.is_snapshot_damaged.into();
        self.output.add_count(|counters| &mut counters.files_repaired, repaired_count);
        self.files.record_snapshot(header, has_parity);
        self.files.is_checkpoint_requested = false;
        self.output.count(|counters| counters.snapshots_written += 1);
    }

    /// Returns whether a job was started.
    pub(super) fn start_urgent_history_job(&mut self, context: &NodeContext) -> bool {
        let history = self.machine.as_ref().map(|machine| &machine.history);
        let Some(job) = self.maintainer.take_urgent_file_job(history) else { return false };
        self.run_history_file_job(job, context);
        true
    }

    fn run_history_file_job(&mut self, job: HistoryFileJob, context: &NodeContext) {
        let disk = context.store.disk.clone();
        self.run_file_job(move || FileOutcome::History(job.run(&*disk)));
    }

    pub fn run_file_job(&mut self, work: impl FnOnce() -> FileOutcome + Send + 'static) {
        self.file_scheduler.record_start(self.consensus.raft.get_id());
        self.output.run_job(JobClass::Background, move || ShardOutcome::File(work()));
    }

    /// Returns the header of a snapshot at `last_entry`, and makes its `wal_position` true.
    pub fn prepare_snapshot(
        &mut self,
        last_entry: LogPosition,
        membership: Membership,
        context: &NodeContext,
    ) -> SnapshotHeader {
        let next_entry = self.consensus.raft.get_log().get(last_entry.index + 1);
        let wal_position = next_entry.map_or(context.wal.position, |stored| stored.wal_position);
        self.write_state();
        SnapshotHeader {
            replica: self.consensus.raft.get_id(),
            last_entry,
            membership,
            wal_position,
        }
    }

    /// The file is ahead if Raft declined a snapshot that the log turned out to contain.
    fn is_snapshot_ahead(&self) -> bool {
        self.consensus.raft.get_applied_index() < self.files.snapshot_position.index
    }

    fn start_checkpoint(&mut self, context: &NodeContext) {
        if self.is_snapshot_ahead() || self.consensus.state.is_stopped() {
            self.files.is_checkpoint_requested = false;
        } else {
            self.write_checkpoint(context);
        }
    }

    fn write_checkpoint(&mut self, context: &NodeContext) {
        let oldest_allowed = context.wal.get_oldest_allowed(context.get_wal_bytes_max() / 2);
        self.consensus.raft.rewrite_unapplied_entries(
            oldest_allowed,
            &mut self.output.wal,
            &context.wal,
        );
        let header = self.prepare_snapshot(
            self.consensus.raft.get_applied_position(),
            self.consensus.raft.get_membership().clone(),
            context,
        );
        let state = self.machine.as_ref().expect("the replica has state").copy_state();
        let (disk, shard) = (context.store.disk.clone(), self.shard);
        let write_size = select_write_size(context);
        self.run_file_job(move || {
            let (encoded, has_parity) = (state.encode_rope(), has_parity(&state.ledger));
            // The write can take a minute, and needs none of the copied tables.
            drop(state);
            let result =
                write_encoded_snapshot(&*disk, shard, &header, &encoded, has_parity, write_size);
            FileOutcome::Checkpoint(result.map(|()| (header, has_parity)))
        });
    }
}

/// Segments and checkpoints yield to the WAL only while memory can take the backlog. It may be the
/// small writes themselves that cannot keep up, and at the limit a replica stops applying.
fn select_write_size(context: &NodeContext) -> WriteSize {
    let segment_length = context.options.history.segment_length as u64;
    match context.unwritten_count_max < UNWRITTEN_SEGMENTS_MAX / 2 * segment_length {
        true => WriteSize::Small,
        false => WriteSize::Large,
    }
}

/// Removes the snapshot first, so that a crash leaves only files that nothing refers to.
fn delete_shard_files(disk: &dyn Disk, shard: ShardId) -> Result<(), StorageError> {
    let (snapshot, files) = (get_snapshot_name(shard), disk.list_files()?);
    let get_shard = |file: &str| {
        parse_segment_name(file)
            .or_else(|| parse_id_index_name(file))
            .or_else(|| parse_statement_index_name(file))
    };
    let others = files.iter().filter(|file| get_shard(file) == Some(shard));
    remove_file_if_present(disk, &snapshot)?;
    disk.sync_directory()?;
    remove_file_if_present(disk, &get_damaged_objects_name(shard))?;
    remove_file_if_present(disk, &get_spill_name(shard))?;
    for file in others {
        disk.remove_file(file)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_fixtures::create_context;

    #[test]
    fn writes_become_large_well_before_a_replica_stops_applying() {
        let mut context = create_context(Default::default());
        let segment_length = context.options.history.segment_length as u64;
        let sizes = [0, 15, 16, UNWRITTEN_SEGMENTS_MAX].map(|segment_count| {
            context.unwritten_count_max = segment_count * segment_length;
            select_write_size(&context)
        });
        assert_eq!(sizes, [WriteSize::Small, WriteSize::Small, WriteSize::Large, WriteSize::Large]);
    }
}
