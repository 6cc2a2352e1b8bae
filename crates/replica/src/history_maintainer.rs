//! Keeps one replica's history durable, intact and indexed: sealing, the id and statement indexes,
//! the archive, scrubbing, repair and backups.
//!
//! It knows nothing of Raft or of the executor. Each call reads a [`ReplicaView`], and leaves
//! [`MaintenanceAction`]s for the caller to take. This file routes results and read errors between
//! the parts, which do not call each other.

mod archive_copy;
mod archiver;
mod backups;
mod damaged_objects;
mod file_job;
mod id_indexer;
mod output;
mod read_through;
mod repairer;
mod replica_view;
mod scrubber;
mod statement_indexer;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bursa_protocol::{BackupProgress, BackupRequest, NodeId, RequestError, ShardId};
use bursa_storage::{
    History, RepairReport, Segment, StorageError, parse_id_index_name, parse_statement_index_name,
    split_segment_name,
};
use bytes::Bytes;
use rand::Rng;
use rand::seq::SliceRandom;

pub use self::archive_copy::{ArchiveCopy, open_archive};
use self::archiver::Archiver;
use self::backups::Backups;
pub use self::damaged_objects::get_damaged_objects_name;
pub use self::file_job::{HistoryFileJob, HistoryFileOutcome};
use self::id_indexer::IdIndexer;
use self::output::MaintenanceOutput;
pub use self::output::{MaintenanceAction, MaintenanceOutcome};
pub use self::read_through::{ArchiveRead, HistoryRead, read_local_first, read_view};
use self::repairer::{CopySource, Repairer};
pub use self::replica_view::{LeaderPhase, ReplicaView};
pub use self::scrubber::ScrubTarget;
use self::scrubber::{DiskScrubber, ScrubOutcome};
use self::statement_indexer::StatementIndexer;
use crate::JobClass;
use crate::bulk::Priority;
use crate::context::NodeContext;

pub struct HistoryMaintainer {
    shard: ShardId,
    archiver: Archiver,
    scrubber: DiskScrubber,
    repairer: Repairer,
    backups: Backups,
    id_indexer: IdIndexer,
    statement_indexer: StatementIndexer,
    output: MaintenanceOutput,
}

impl HistoryMaintainer {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            archiver: Archiver::default(),
            scrubber: DiskScrubber::default(),
            repairer: Repairer::default(),
            backups: Backups::default(),
            id_indexer: IdIndexer::default(),
            statement_indexer: StatementIndexer::default(),
            output: MaintenanceOutput::default(),
        }
    }

    /// A replica shares the indexes' files with the one that it replaces.
    pub fn inherit_id_indexer(&mut self, replaced: &Self) {
        self.id_indexer = replaced.id_indexer;
        self.statement_indexer = replaced.statement_indexer.create_successor();
    }

    /// Takes over a history that was just opened, with the segments that it knows to be damaged.
    pub fn adopt_history(&mut self, replica: &mut ReplicaView, context: &NodeContext) {
        let Some(history) = replica.get_history_mut() else { return };
        self.archiver.suspect_orphans();
        for segment in history.take_damaged_segments() {
            if context.map.archive.is_none() {
                self.record_damage(segment, &"the file is missing or marked as damaged", context);
            } else {
                // The log may yet show that it was evicted after the snapshot was written.
                self.archiver.record_missing_segment(segment.info.get_number());
                self.repairer.record_damage(segment, context.get_time());
            }
        }
    }

    pub fn take_actions(&mut self) -> Vec<MaintenanceAction> {
        self.output.take_actions()
    }

    pub fn tick(&mut self, replica: &mut ReplicaView, context: &NodeContext) {
        self.archiver.tick(replica, context, &mut self.output);
        self.prune_repairs(replica);
        self.backups.expire_backups(replica, context.get_time());
    }

    /// Starts a job, unless there is nothing to scrub or another replica has such a job running.
    pub fn start_scrub(
        &mut self,
        target: ScrubTarget,
        replica: &mut ReplicaView,
        context: &NodeContext,
    ) {
        match target {
            ScrubTarget::Disk => {
                let is_damaged = |number| self.repairer.is_damaged(number);
                self.scrubber.start_scrub(is_damaged, replica, context, &mut self.output)
            }
            ScrubTarget::Archive => self.archiver.start_scrub(replica, context, &mut self.output),
        }
    }

    /// Starts to delete about `size_bytes` of archived history.
    pub fn start_eviction(
        &mut self,
        size_bytes: usize,
        replica: &ReplicaView,
        context: &NodeContext,
    ) {
        self.archiver.start_eviction(size_bytes, replica, context, &mut self.output);
    }

    pub fn handle_backup(
        &mut self,
        request: BackupRequest,
        replica: &mut ReplicaView,
        context: &NodeContext,
    ) -> BackupProgress {
        self.backups.handle_request(request, replica, context, &mut self.output)
    }

    /// Reports the log position of the last [`MaintenanceAction::ProposeUpdate`].
    pub fn record_proposal(&mut self, term: u64, index: u64) {
        self.archiver.record_proposal(term, index);
    }

    /// Returns whether the caller should trim the memory index, since only it knows what is pinned.
    pub fn poll_id_index(&mut self, history: &mut History, now: Duration) -> bool {
        self.id_indexer.poll_history(history, now)
    }

    pub fn start_index_jobs(&mut self, replica: &mut ReplicaView, context: &NodeContext) {
        self.id_indexer.start_job(replica, context, &mut self.output);
        self.statement_indexer.start_job(replica, context, &mut self.output);
    }

    /// Asks the next source for a copy of a damaged segment, if one is due. `peers` may repeat.
    pub fn poll_repairs(&mut self, peers: Vec<NodeId>, rng: &mut impl Rng, context: &NodeContext) {
        let budget = &context.limits.bulk_budget;
        if !budget.is_available(Priority::High) {
            return;
        }
        let get_sources = || order_sources(peers, rng, context);
        let Some((source, segment)) =
            self.repairer.poll_fetch(&context.limits.repairs, context.get_time(), get_sources)
        else {
            return;
        };
        budget.charge_bytes(segment.get_payload_bytes());
        match source {
            CopySource::Peer(peer) => self
                .output
                .push(MaintenanceAction::FetchCopy { peer, number: segment.info.get_number() }),
            CopySource::Archive => self.fetch_archived_copies(segment, context),
        }
    }

    pub fn receive_peer_copy(&mut self, peer: NodeId, number: u64, copy: Bytes) {
        self.repairer.receive_peer_copy(peer, number, copy);
    }

    /// Returns whether a repair needs a copy from `node`, which must then keep its files.
    pub fn add_former_member(&mut self, node: NodeId) -> bool {
        self.repairer.add_former_member(node)
    }

    /// The next scrub checks the object, and repairs it if this replica can.
    pub fn receive_damaged_object(&mut self, name: &str) {
        self.archiver.damaged_objects.insert_name(name);
    }

    /// Returns whether a replica that has left its shard may delete its files, which may be the only
    /// intact copies of the shard's first `archived_count` segments. Call it until it does.
    pub fn prepare_deletion(
        &mut self,
        archived_count: u64,
        replica: &ReplicaView,
        context: &NodeContext,
    ) -> bool {
        self.archiver.prepare_deletion(archived_count, replica, context, &mut self.output)
    }

    /// Returns a deletion or a repair, which go ahead of snapshots.
    pub fn take_urgent_file_job(&mut self, history: Option<&History>) -> Option<HistoryFileJob> {
        let numbers = history.map_or(Vec::new(), |it| self.archiver.take_evicted_segments(it));
        if !numbers.is_empty() {
            return Some(HistoryFileJob::Evict { shard: self.shard, numbers });
        }
        if let Some(names) = self.archiver.damaged_objects.take_unsaved_names() {
            return Some(HistoryFileJob::SaveDamagedObjects { shard: self.shard, names });
        }
        let (segment, copies) = self.repairer.take_merge()?;
        Some(HistoryFileJob::Repair { segment, copies })
    }

    /// Returns the job's error, after which the caller delays the next file job.
    pub fn complete_file_job(
        &mut self,
        outcome: HistoryFileOutcome,
        replica: &mut ReplicaView,
    ) -> Result<(), StorageError> {
        match outcome {
            HistoryFileOutcome::Seal(result) => {
                let history = replica.get_history_mut().expect("a history wrote the segment");
                match result {
                    Ok(segment) => history.complete_segment(Some(segment)),
                    Err(error) => {
                        history.complete_segment(None);
                        return Err(error);
                    }
                }
                Ok(())
            }
            HistoryFileOutcome::Repair { segment, result } => {
                self.complete_repair(&segment, result.as_ref().ok().copied());
                result.map(drop)
            }
            HistoryFileOutcome::SaveDamagedObjects => Ok(()),
            HistoryFileOutcome::Evict(result) => {
                result.inspect_err(|_| self.archiver.suspect_orphans())
            }
        }
    }

    pub fn complete_job(
        &mut self,
        outcome: MaintenanceOutcome,
        replica: &mut ReplicaView,
        context: &NodeContext,
    ) {
        let errors = match outcome {
            MaintenanceOutcome::ArchiveTask(outcome) => {
                self.archiver.complete_task(outcome, replica, context, &mut self.output)
            }
            MaintenanceOutcome::ArchivedCopies { number, copies } => {
                return self.repairer.receive_copies(number, copies);
            }
            MaintenanceOutcome::DamagedObjects(names) => {
                return self.archiver.damaged_objects.complete_load(names);
            }
            MaintenanceOutcome::DiskScrub(outcome) => self.complete_disk_scrub(outcome, replica),
            MaintenanceOutcome::Backup { key, result } => {
                Vec::from_iter(self.backups.complete_upload(key, result))
            }
            MaintenanceOutcome::IdIndex(outcome) => {
                Vec::from_iter(self.id_indexer.complete_job(outcome, replica))
            }
            MaintenanceOutcome::StatementIndex { outcome, permit } => {
                let now = context.get_time();
                Vec::from_iter(self.statement_indexer.complete_job(outcome, permit, replica, now))
            }
        };
        for error in &errors {
            self.record_read_error(error, replica, context);
        }
    }

    /// Starts the repair of what `error` names. Damage fails only the reads that need a damaged page.
    pub fn record_read_error(
        &mut self,
        error: &StorageError,
        replica: &ReplicaView,
        context: &NodeContext,
    ) {
        let shard = self.shard;
        match error {
            StorageError::Damaged { file, .. } if parse_id_index_name(file).is_some() => {
                tracing::warn!(shard, %error, "rebuilding a part of the id index");
            }
            StorageError::Damaged { file, .. } if parse_statement_index_name(file).is_some() => {
                tracing::warn!(shard, %error, "rebuilding the statement index");
            }
            StorageError::Damaged { file, .. } => {
                let name = split_segment_name(file).filter(|&(owner, _)| owner == shard);
                let segment =
                    (name.zip(replica.get_history())).and_then(|((_, number), history)| {
                        history.get_view().find_local_segment(number)
                    });
                match segment {
                    Some(segment) => self.record_damage(segment, error, context),
                    None => tracing::debug!(shard, %error, "the file is not in use"),
                }
            }
            StorageError::Io(_)
            | StorageError::UnsupportedVersion { .. }
            | StorageError::ClusterVersion(_) => {
                tracing::error!(shard, %error, "a read failed");
            }
            StorageError::DamagedObject { object, .. } => {
                let manifest = replica.get_history().map(History::get_manifest);
                if !manifest.is_some_and(|it| it.is_lost_object(object))
                    && self.archiver.damaged_objects.insert_name(object)
                {
                    tracing::error!(shard, %error, "the archive needs repair");
                }
            }
            StorageError::StoreUnavailable(_) => {
                self.archiver.record_outage(error, context.get_time())
            }
            StorageError::Archived => {}
        }
    }

    pub fn record_damage(
        &mut self,
        segment: Segment,
        reason: &dyn std::fmt::Display,
        context: &NodeContext,
    ) {
        let file = segment.info.get_file_name();
        if self.repairer.record_damage(segment, context.get_time()) {
            tracing::error!(shard = self.shard, file, %reason, "a segment needs repair");
            self.output.add_count(|counters| &mut counters.damaged_files_found, 1);
        }
    }

    /// A client resends only if the error is likely to pass within moments. Otherwise its request
    /// would hold a gateway's memory for the whole outage.
    pub fn classify_read_error(&self, error: &StorageError, context: &NodeContext) -> RequestError {
        let is_archive_working =
            context.archive.is_some() && self.get_archive_error(context).is_none();
        match error {
            StorageError::Archived if is_archive_working => RequestError::Overloaded,
            StorageError::Damaged { .. } if self.repairer.has_untried_segment() => {
                RequestError::Unavailable(error.to_string())
            }
            StorageError::Io(_) => RequestError::Unavailable(error.to_string()),
            _ => RequestError::HistoryUnavailable(error.to_string()),
        }
    }

    pub fn get_damaged_segment_count(&self) -> usize {
        self.repairer.get_damaged_count()
    }

    pub fn get_damaged_objects(&self) -> impl Iterator<Item = &String> {
        self.archiver.damaged_objects.get_names()
    }

    pub fn get_archive_error(&self, context: &NodeContext) -> Option<&String> {
        self.archiver.get_error(context.get_time())
    }

    /// Returns `None` if nothing of `history` can be deleted now. Otherwise returns whether the disk
    /// may have files that it does not read any more, and the size of those that it does.
    pub fn get_eviction_priority(&self, history: &History, now: Duration) -> Option<(bool, usize)> {
        self.archiver.get_eviction_priority(history, now)
    }

    /// Whether a source that has not answered yet may hold a missing page.
    pub fn has_unasked_repair_source(&self) -> bool {
        self.repairer.has_unasked_source()
    }

    pub fn is_index_job_running(&self) -> bool {
        self.id_indexer.is_job_running() || self.statement_indexer.is_job_running()
    }

    /// Forgets damage to files that the history no longer reads.
    fn prune_repairs(&mut self, replica: &ReplicaView) {
        if let Some(history) = replica.get_history()
            && !replica.is_downloading
            && self.repairer.get_damaged_count() > 0
        {
            let view = history.get_view();
            self.repairer.retain_segments(|segment| {
                let local = view.find_local_segment(segment.info.get_number());
                local.is_some_and(|local| local.info == segment.info)
            });
        }
    }

    fn fetch_archived_copies(&mut self, segment: Segment, context: &NodeContext) {
        if let Some(archive) = context.archive.clone()
            && let Some(permit) = context.limits.internal_archive_reads.try_acquire()
        {
            self.output.run_job(JobClass::Archive, move || {
                let _permit = permit;
                let copies = archive.find_copies(&segment).unwrap_or_default();
                MaintenanceOutcome::ArchivedCopies { number: segment.info.get_number(), copies }
            });
        }
    }

    fn complete_repair(&mut self, segment: &Segment, report: Option<RepairReport>) {
        self.repairer.complete_merge(segment, report);
        let page_count = report.map_or(0, |report| report.repaired_page_count) as u64;
        self.output.add_count(|counters| &mut counters.pages_repaired, page_count);
        if report.is_some_and(|report| report.damaged_page_count == 0) {
            let file = segment.info.get_file_name();
            tracing::info!(shard = self.shard, file, page_count, "repaired a segment");
            self.archiver.forget_missing_segment(segment.info.get_number());
            self.output.add_count(|counters| &mut counters.files_repaired, 1);
        }
    }

    /// Returns the read errors, apart from damage to the snapshot.
    fn complete_disk_scrub(
        &mut self,
        ScrubOutcome { byte_count, snapshot_error, mut segment_errors }: ScrubOutcome,
        replica: &ReplicaView,
    ) -> Vec<StorageError> {
        self.output.add_count(|counters| &mut counters.scrubbed_bytes, byte_count as u64);
        match snapshot_error {
            Some(error) if !error.is_damage() && !error.is_not_found() => {
                segment_errors.push(error)
            }
            Some(error) if replica.machine.is_some() && replica.is_active => {
                tracing::error!(shard = self.shard, %error, "the snapshot needs repair");
                self.output.add_count(|counters| &mut counters.damaged_files_found, 1);
                self.output.push(MaintenanceAction::RewriteSnapshot);
            }
            _ => {}
        }
        segment_errors
    }
}

/// The last source is asked first: reachable peers in random order, the archive, then other peers.
fn order_sources(
    mut peers: Vec<NodeId>,
    rng: &mut impl Rng,
    context: &NodeContext,
) -> Vec<CopySource> {
    peers.sort_unstable();
    peers.dedup();
    peers.shuffle(rng);
    let mut sources = Vec::from_iter(context.archive.as_ref().map(|_| CopySource::Archive));
    sources.extend(peers.into_iter().map(CopySource::Peer));
    sources.sort_by_key(|&source| match source {
        CopySource::Peer(peer) => context.peers.get(peer).is_reachable(context.get_time()),
        CopySource::Archive => true,
    });
    sources
}
