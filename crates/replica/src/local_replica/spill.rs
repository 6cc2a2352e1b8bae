//! Moves a follower's holds and payrolls to a temporary file while it fetches a snapshot, so that its
//! node never has them in memory beside their replacement.
//!
//! The log, the snapshot file and the rest of the ledger stay, so the replica still votes and delivers
//! its receipts. Whatever applies entries, answers reads or copies the state waits for the reload.

use bursa_ledger::{Ledger, StateSize};
use bursa_protocol::ShardId;
use bursa_protocol::wire::{RopeBuilder, decode_stream};
use bursa_storage::{
    Disk, StorageError, TEMPORARY_PREFIX, WriteSize, remove_file_if_present, stream_file,
    write_file_with_digest,
};

use super::LocalReplica;
use crate::context::NodeContext;
use crate::shard_outcome::{FileOutcome, SpillOutcome};
use crate::state_machine::StateStore;

/// About the memory of a hold with its indexes and its reference.
const HOLD_BYTES: u64 = 300;

/// A spill writes the whole ledger, so it must free at least this fraction of the offered state's length.
const FREED_FRACTION_DENOMINATOR: u64 = 4;

#[derive(Default)]
pub struct LedgerSpill {
    /// Present while the ledger in memory lacks its holds and payrolls.
    size: Option<StateSize>,
    is_writing: bool,
    has_file: bool,
    /// The disk may have no space for both the file and the new snapshot.
    has_write_failed: bool,
}

impl LedgerSpill {
    pub fn record_install(&mut self) {
        (self.size, self.has_write_failed) = (None, false);
    }

    pub fn record_install_failure(&mut self) {
        self.has_write_failed |= self.size.is_some();
    }
}

impl LocalReplica {
    pub fn is_ledger_spilled(&self) -> bool {
        self.spill.size.is_some()
    }

    /// Includes what is spilled, since its room is needed again.
    pub fn get_state_size(&self) -> StateSize {
        let get_loaded_size = || self.machine.iter().map(|it| it.ledger.get_state_size()).sum();
        self.spill.size.unwrap_or_else(get_loaded_size)
    }

    /// Whether the download must wait for the memory that a spill frees.
    pub fn is_spill_pending(&self, context: &NodeContext) -> bool {
        self.spill.is_writing || self.is_spill_due(context)
    }

    fn is_spill_due(&self, context: &NodeContext) -> bool {
        let Some(receiver) = &self.catch_up.receiver else { return false };
        let StateSize { payroll_bytes, hold_count } = self.get_state_size();
        let freed_bytes = payroll_bytes + hold_count * HOLD_BYTES;
        freed_bytes * FREED_FRACTION_DENOMINATOR > receiver.offer.state_length
            && !self.is_ledger_spilled()
            && !self.spill.has_write_failed
            && !context.is_disk_full()
            && !self.needs_whole_ledger(context)
    }

    fn needs_whole_ledger(&self, context: &NodeContext) -> bool {
        let raft = &self.consensus.raft;
        // The install replaces a checkpoint, unless the WAL grows too long meanwhile.
        let oldest_allowed = context.wal.get_oldest_allowed(2 * context.get_wal_bytes_max());
        let is_checkpoint_urgent = self.is_checkpoint_requested()
            && (self.files.is_snapshot_damaged || self.files.wal_position < oldest_allowed);
        self.catch_up.receiver.as_ref().is_none_or(|it| it.offer.term != raft.get_term())
            || !self.consensus.state.is_active()
            || raft.get_applicable_count() > 0
            || is_checkpoint_urgent
    }

    /// Writes the file, or deletes one that is obsolete. Returns whether a job was started.
    pub(super) fn start_spill_job(&mut self, context: &NodeContext) -> bool {
        let (disk, shard) = (context.store.disk.clone(), self.shard);
        if self.is_spill_due(context) {
            let ledger = &mut self.machine.as_mut().expect("the replica has state").ledger;
            tracing::debug!(shard, "spilling the ledger for a snapshot transfer");
            self.spill.size = Some(ledger.get_state_size());
            (self.spill.is_writing, self.spill.has_file) = (true, true);
            let ledger = Box::new(ledger.take_holds_and_payrolls());
            self.run_file_job(move || {
                let result = write_ledger(&*disk, shard, &ledger);
                FileOutcome::Spill(SpillOutcome::Write(result.map_err(|error| (error, ledger))))
            });
        } else if self.spill.has_file {
            self.run_file_job(move || {
                let result = remove_file_if_present(&*disk, &get_spill_name(shard));
                FileOutcome::Spill(SpillOutcome::Deletion(result.map_err(Into::into)))
            });
        } else {
            return false;
        }
        true
    }

    /// Takes the place of every job that copies the state, while the ledger is spilled.
    pub fn start_spilled_file_job(&mut self, is_recovery_pending: bool, context: &NodeContext) {
        if self.consensus.state.is_stopped() {
            // It applies and writes nothing more.
        } else if is_recovery_pending || self.needs_whole_ledger(context) {
            let term = self.consensus.raft.get_term();
            if let Some(receiver) = &mut self.catch_up.receiver
                && receiver.offer.term != term
            {
                receiver.discard_state();
            }
            let (store, shard) = (context.store.clone(), self.shard);
            self.run_file_job(move || {
                FileOutcome::Spill(SpillOutcome::Reload(read_ledger(&store, shard).map(Box::new)))
            });
        } else if !self.start_urgent_history_job(context) {
            self.start_download_job(context);
        }
    }

    pub fn complete_spill_job(
        &mut self,
        outcome: SpillOutcome,
        context: &NodeContext,
    ) -> Result<(), StorageError> {
        self.spill.is_writing = false;
        match outcome {
            SpillOutcome::Write(Ok(())) => {}
            SpillOutcome::Write(Err((error, ledger))) => {
                self.spill.has_write_failed = true;
                self.restore_ledger(*ledger);
                return Err(error);
            }
            // The snapshot file and the WAL still have the state, for the next start.
            SpillOutcome::Reload(Err(error)) if error.is_damage() || error.is_not_found() => {
                self.stop(&format!("the spilled ledger is unreadable: {error}"), context);
            }
            SpillOutcome::Reload(result) => self.restore_ledger(*result?),
            SpillOutcome::Deletion(result) => self.spill.has_file = result.map(|()| false)?,
        }
        Ok(())
    }

    fn restore_ledger(&mut self, ledger: Ledger) {
        self.machine.as_mut().expect("the replica has state").ledger = ledger;
        self.spill.size = None;
    }
}

/// A node deletes the file when it starts.
pub(super) fn get_spill_name(shard: ShardId) -> String {
    format!("{TEMPORARY_PREFIX}ledger-{shard}")
}

fn write_ledger(disk: &dyn Disk, shard: ShardId, ledger: &Ledger) -> Result<(), StorageError> {
    let mut builder = RopeBuilder::default();
    ledger.build_snapshot(&mut builder);
    let rope = builder.build();
    let parts = Vec::from_iter(rope.iter_parts());
    write_file_with_digest(disk, &get_spill_name(shard), &parts, true, WriteSize::Large)
}

fn read_ledger(store: &StateStore, shard: ShardId) -> Result<Ledger, StorageError> {
    let file = get_spill_name(shard);
    stream_file(&*store.disk, &file, |chunks, length| {
        decode_stream(chunks, length, |input| {
            Ledger::read_snapshot(store.ledger_config, shard, input).map_err(|error| {
                StorageError::Damaged { file: file.clone(), detail: error.to_string() }
            })
        })
    })
}
