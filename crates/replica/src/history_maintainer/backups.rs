//! Keeps the replica's state at a backup's cut, and uploads it. A follower can, so the leader's
//! node need not. Backups do not exclude each other, so an interrupted one blocks no other.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bursa_protocol::{
    BackupProgress, BackupRequest, BackupStep, LOST_SEGMENTS_VERSION, ObjectCheck, ShardId,
    UploadTarget,
};
use bursa_storage::{Archive, ManifestUpdate, StorageError};
use uuid::Uuid;

use super::output::{MaintenanceAction, MaintenanceOutcome, MaintenanceOutput};
use super::replica_view::{LeaderPhase, ReplicaView};
use crate::checkpoint::Checkpoint;
use crate::context::NodeContext;
use crate::history_maintainer::ArchiveCopy;
use crate::state_machine::{BackupKey, Cut};
use crate::{JobClass, OpenStore};

/// A backup whose client has been silent for this long is dropped, with the state that it holds. So
/// is one whose replica is before the cut, and has applied nothing for this long.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(20);

/// Each may hold a copy of the ledger. A further one replaces the one whose client is most overdue.
const BACKUP_COUNT_MAX: usize = 4;

pub type BackupResult = Result<BackupProgress, StorageError>;

#[derive(Default)]
pub struct Backups {
    backups: BTreeMap<BackupKey, Backup>,
}

struct Backup {
    deadline: Duration,
    /// The replica's applied index when the client last asked for the upload.
    polled_index: Option<u64>,
    /// Present once the upload has started.
    progress: Option<BackupProgress>,
}

/// What an upload job needs.
struct Upload {
    shard: ShardId,
    checkpoint: Box<Checkpoint>,
    target: UploadTarget,
    check: ObjectCheck,
    cluster_id: Uuid,
    open_store: OpenStore,
}

impl Backups {
    pub fn handle_request(
        &mut self,
        request: BackupRequest,
        replica: &mut ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) -> BackupProgress {
        let key = BackupKey { backup: request.backup, audit_epoch: request.audit_epoch };
        match request.step {
            BackupStep::Arm => self.arm_backup(key, replica, context.get_time()),
            BackupStep::Upload { target, check } => {
                self.poll_upload(key, target, check, replica, context, output)
            }
        }
    }

    fn arm_backup(
        &mut self,
        key: BackupKey,
        replica: &mut ReplicaView,
        now: Duration,
    ) -> BackupProgress {
        let has_cut = key.audit_epoch != BackupRequest::NO_CUT_EPOCH;
        // Any other replica may not have applied the upload of a segment yet.
        if !has_cut && replica.leader_phase != LeaderPhase::Serving {
            return BackupProgress::Failed("the replica no longer leads the shard".into());
        }
        let Some(machine) = replica.machine.as_mut().filter(|machine| {
            replica.is_active && (!has_cut || machine.ledger.get_audit_epoch() < key.audit_epoch)
        }) else {
            return BackupProgress::Failed("the replica has no state before the cut".into());
        };
        if self.backups.len() == BACKUP_COUNT_MAX
            && let Some((&oldest, _)) = self.backups.iter().min_by_key(|(_, it)| it.deadline)
        {
            self.backups.remove(&oldest);
            machine.cuts.remove(&oldest);
        }
        let cut = match has_cut {
            true => Cut::Armed,
            false => Cut::take(&machine.ledger, &machine.history),
        };
        machine.cuts.insert(key, cut);
        let deadline = now + CLIENT_TIMEOUT;
        self.backups.insert(key, Backup { deadline, polled_index: None, progress: None });
        BackupProgress::Pending
    }

    fn poll_upload(
        &mut self,
        key: BackupKey,
        target: UploadTarget,
        check: ObjectCheck,
        replica: &mut ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) -> BackupProgress {
        let lost = || BackupProgress::Failed("the replica has lost its state at the cut".into());
        let Some(backup) = self.backups.get_mut(&key) else { return lost() };
        // A replica that is cut off from its leader never reaches the cut, and must give up.
        let cut = replica.machine.as_ref().and_then(|machine| machine.cuts.get(&key));
        let previous_index = backup.polled_index.replace(replica.applied_index);
        if previous_index != backup.polled_index || !matches!(cut, Some(Cut::Armed)) {
            backup.deadline = context.get_time() + CLIENT_TIMEOUT;
        }
        match &backup.progress {
            Some(BackupProgress::LossRecorded(ranges)) => {
                return commit_lost_segments(ranges, replica, output);
            }
            Some(progress) => return progress.clone(),
            None => {}
        }
        let Some(machine) = replica.machine.as_mut().filter(|it| it.cuts.contains_key(&key)) else {
            return lost();
        };
        if let Cut::Taken(_) = machine.cuts[&key]
            && let Some(permit) = context.limits.backups.try_acquire()
            && let Some(Cut::Taken(mut checkpoint)) = machine.cuts.remove(&key)
        {
            if let Some(archive) = &context.archive {
                checkpoint.history = checkpoint.history.with_archive(archive.clone());
            }
            backup.progress = Some(BackupProgress::Pending);
            let (shard, cluster_id) = (replica.shard, context.map.cluster_id);
            let (UploadTarget::Backup { url }
            | UploadTarget::Archive { url, .. }
            | UploadTarget::LossRecord { url, .. }) = &target;
            tracing::info!(shard, backup = %key.backup, url, "copying the shard to a store");
            let open_store = context.options.open_store.clone();
            let upload = Upload { shard, checkpoint, target, check, cluster_id, open_store };
            output.run_job(JobClass::Archive, move || {
                let _permit = permit;
                MaintenanceOutcome::Backup { key, result: upload.run() }
            });
        }
        BackupProgress::Pending
    }

    /// Returns the error if it names damage, which starts a repair or shows in the status.
    pub fn complete_upload(
        &mut self,
        key: BackupKey,
        result: BackupResult,
    ) -> Option<StorageError> {
        let (progress, error) = match result {
            Ok(progress) => (progress, None),
            Err(error) => (BackupProgress::Failed(error.to_string()), Some(error)),
        };
        if let Some(backup) = self.backups.get_mut(&key) {
            backup.progress = Some(progress);
        }
        error.filter(|error| {
            matches!(error, StorageError::Damaged { .. } | StorageError::DamagedObject { .. })
        })
    }

    pub fn expire_backups(&mut self, replica: &mut ReplicaView, now: Duration) {
        self.backups.retain(|_, backup| now < backup.deadline);
        if let Some(machine) = &mut replica.machine {
            machine.cuts.retain(|key, _| self.backups.contains_key(key));
        }
    }
}

/// Proposes `ranges` on each call until the replica has applied them.
fn commit_lost_segments(
    ranges: &[Range<u64>],
    replica: &ReplicaView,
    output: &mut MaintenanceOutput,
) -> BackupProgress {
    let is_serving = replica.leader_phase == LeaderPhase::Serving;
    let Some(machine) = replica.machine.as_ref().filter(|_| is_serving) else {
        return BackupProgress::Failed("the replica no longer leads the shard".into());
    };
    if machine.history.get_manifest().get_lost_segments() == ranges {
        return BackupProgress::LossRecorded(ranges.into());
    }
    if let Err(error) = LOST_SEGMENTS_VERSION.require_active(machine.ledger.get_cluster_version()) {
        return BackupProgress::Failed(error.to_string());
    }
    tracing::warn!(shard = replica.shard, ?ranges, "recording the lost segments of the archive");
    output.push(MaintenanceAction::ProposeUpdate(ManifestUpdate::SetLostSegments(ranges.into())));
    BackupProgress::Pending
}

impl Upload {
    fn run(&self) -> BackupResult {
        match &self.target {
            UploadTarget::Backup { .. } if self.checkpoint.ledger.capture_audit().is_none() => {
                Ok(BackupProgress::Failed("a pair was halted at the cut".into()))
            }
            UploadTarget::Backup { url } => {
                let store = self.open_store.0(url).map_err(StorageError::StoreUnavailable)?;
                let destination = Archive::new(store, self.cluster_id.as_u128());
                destination.download_marker()?;
                let result =
                    self.checkpoint.upload(self.shard, destination.get_store(), self.check);
                result.map(BackupProgress::Done)
            }
            UploadTarget::Archive { url, nonce, source } => {
                let copy = ArchiveCopy::open(&self.open_store, source, url, *nonce)?;
                let written_bytes = copy.copy_history(&self.checkpoint.history, self.check)?;
                Ok(BackupProgress::HistoryCopied { written_bytes })
            }
            UploadTarget::LossRecord { url, nonce, source, accepts_loss } => {
                let history = &self.checkpoint.history;
                if !accepts_loss && history.get_manifest().get_lost_segments().is_empty() {
                    return Ok(BackupProgress::LossRecorded(Vec::new()));
                }
                let copy = ArchiveCopy::open(&self.open_store, source, url, *nonce)?;
                copy.find_lost_segments(history, *accepts_loss).map(BackupProgress::LossRecorded)
            }
        }
    }
}
