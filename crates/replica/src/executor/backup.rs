//! Keeps the replica's state at a backup's cut, and uploads it. A follower can, so the leader's
//! node need not.

use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{BackupProgress, BackupRequest, BackupStep, RequestError, Response};
use bursa_storage::{Archive, StorageError};
use uuid::Uuid;

use super::{ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::checkpoint::Checkpoint;
use crate::context::NodeContext;
use crate::state_machine::Cut;

/// A backup whose client has been silent for this long is dropped, with the state that it holds.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Backup {
    key: BackupKey,
    deadline: Duration,
    /// Present once the upload has started.
    progress: Option<BackupProgress>,
}

/// The backup and its audit epoch.
pub type BackupKey = (Uuid, u64);

impl ShardExecutor {
    pub(super) fn handle_backup(
        &mut self,
        id: RequestId,
        request: BackupRequest,
        context: &NodeContext,
    ) {
        let key = (request.backup, request.audit_epoch);
        let result = match request.step {
            BackupStep::Arm => self.arm_backup(key, context),
            BackupStep::Upload { url, is_full } => Ok(self.poll_upload(key, url, is_full, context)),
        };
        self.output.respond(id, result.map_or_else(Response::Failed, Response::Backup));
    }

    fn arm_backup(
        &mut self,
        key: BackupKey,
        context: &NodeContext,
    ) -> Result<BackupProgress, RequestError> {
        let is_running = |backup: &&Backup| {
            backup.key.0 != key.0 && matches!(backup.progress, None | Some(BackupProgress::Pending))
        };
        if self.backup.as_ref().filter(is_running).is_some() {
            return Err(RequestError::Unavailable("another backup is in progress".into()));
        }
        let (_, audit_epoch) = key;
        let Some(machine) = self.machine.as_mut().filter(|machine| {
            self.state.is_active() && machine.ledger.get_audit_epoch() < audit_epoch
        }) else {
            return Ok(BackupProgress::Failed("the replica has no state before the cut".into()));
        };
        machine.cut = Some(Cut::Armed { audit_epoch });
        let deadline = context.get_time() + CLIENT_TIMEOUT;
        self.backup = Some(Backup { key, deadline, progress: None });
        Ok(BackupProgress::Pending)
    }

    fn poll_upload(
        &mut self,
        key: BackupKey,
        url: String,
        is_full: bool,
        context: &NodeContext,
    ) -> BackupProgress {
        let lost = || BackupProgress::Failed("the replica has lost its state at the cut".into());
        let Some(backup) = self.backup.as_mut().filter(|backup| backup.key == key) else {
            return lost();
        };
        backup.deadline = context.get_time() + CLIENT_TIMEOUT;
        if let Some(progress) = &backup.progress {
            return progress.clone();
        }
        let Some(machine) = self.machine.as_mut().filter(|machine| machine.cut.is_some()) else {
            return lost();
        };
        if let Some(Cut::Taken(_)) = machine.cut
            && let Some(permit) = context.limits.backups.try_acquire()
            && let Some(Cut::Taken(mut checkpoint)) = machine.cut.take()
        {
            if let Some(archive) = &context.archive {
                checkpoint.history = checkpoint.history.with_archive(archive.clone());
            }
            backup.progress = Some(BackupProgress::Pending);
            let (open_store, shard) = (context.options.open_store.clone(), self.shard);
            let cluster_id = context.map.cluster_id.as_u128();
            self.output.run_job(JobClass::Archive, move || {
                let _permit = permit;
                let upload = |checkpoint: &Checkpoint| {
                    let store = open_store.0(&url).map_err(StorageError::StoreUnavailable)?;
                    Archive::new(store.clone(), cluster_id).check_marker()?;
                    checkpoint.upload(shard, &*store, is_full)
                };
                let is_consistent = checkpoint.ledger.capture_audit().is_some();
                ShardOutcome::Backup { key, result: is_consistent.then(|| upload(&checkpoint)) }
            });
        }
        BackupProgress::Pending
    }

    /// `result` is absent if a pair was halted at the cut.
    pub(super) fn complete_backup(
        &mut self,
        key: BackupKey,
        result: BackupResult,
        context: &NodeContext,
    ) {
        let progress = match result {
            Some(Ok(shard_backup)) => BackupProgress::Done(shard_backup),
            Some(Err(error)) => {
                // The next attempt then finds a damaged segment repaired.
                if let StorageError::Damaged { .. } = error {
                    self.record_read_error(&error, context);
                }
                BackupProgress::Failed(error.to_string())
            }
            None => BackupProgress::Failed("a pair was halted at the cut".into()),
        };
        if let Some(backup) = self.backup.as_mut().filter(|backup| backup.key == key) {
            backup.progress = Some(progress);
        }
    }

    pub(super) fn expire_backup(&mut self, context: &NodeContext) {
        if self.backup.take_if(|backup| context.get_time() >= backup.deadline).is_some()
            && let Some(machine) = &mut self.machine
        {
            machine.cut = None;
        }
    }
}

pub type BackupResult = Option<Result<bursa_protocol::ShardBackup, StorageError>>;
