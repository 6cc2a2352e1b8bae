//! Keeps the node file current.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::ClusterVersion;
use bursa_storage::StorageError;

use crate::JobClass;
use crate::io::Outcome;
use crate::node_file::NodeFile;
use crate::node_services::NodeServices;
use crate::raft_types::get_recovery_epoch;
use crate::wal_status::AppendSequence;
use crate::write_failures::WriteFailures;

/// The file follows the WAL's end with this delay, and a failed write is repeated after it.
const WRITE_INTERVAL: Duration = Duration::from_millis(500);

pub struct NodeFileWriter {
    file: NodeFile,
    /// A write erases the evidence that the file was copied, so the replicas' first state records
    /// must be durable.
    required_sequence: AppendSequence,
    /// Set while the file has unwritten changes.
    write_at: Option<Duration>,
    /// The fence of the write in progress, if there is one.
    writing_fence: Option<ClusterVersion>,
    durable_fence: ClusterVersion,
    write_failures: WriteFailures,
}

impl NodeFileWriter {
    pub fn new(mut file: NodeFile, services: &mut NodeServices) -> Self {
        for (&shard, &term) in &file.recovery_terms {
            services.context.router.record_term(shard, term);
        }
        file.owner = Some((services.context.map.cluster_id, services.context.node));
        file.boot_generation += 1;
        services.wal.set_fence(file.fence, services.context.map.ledger.shard_count);
        Self {
            durable_fence: file.fence,
            file,
            required_sequence: 0,
            write_at: Some(services.get_time()),
            writing_fence: None,
            write_failures: WriteFailures::default(),
        }
    }

    /// Postpones every write until the records that are queued now are durable.
    pub fn wait_for_wal(&mut self, services: &NodeServices) {
        self.required_sequence = services.wal.get_last_sequence();
    }

    pub fn get_boot_generation(&self) -> u64 {
        self.file.boot_generation
    }

    /// Persists each recovery epoch that the router has newly heard of. A recovery from a replica
    /// that missed it must know of it, whichever nodes have restarted by then.
    pub fn record_recovery_terms(&mut self, services: &NodeServices) {
        for shard in 0..services.context.map.ledger.shard_count {
            let term = services.context.router.get_highest_term(shard);
            let stored_term = self.file.recovery_terms.get(&shard).copied().unwrap_or(0);
            if get_recovery_epoch(term) > get_recovery_epoch(stored_term) {
                self.file.recovery_terms.insert(shard, term);
                self.write_at = Some(services.get_time());
            }
        }
    }

    pub fn get_durable_fence(&self) -> ClusterVersion {
        self.durable_fence
    }

    pub fn raise_fence(&mut self, version: ClusterVersion, now: Duration) {
        if version > self.file.fence {
            tracing::info!(%version, "binaries without this cluster version are refused from now on");
            (self.file.fence, self.write_at) = (version, Some(now));
        }
    }

    pub fn poll(&mut self, services: &mut NodeServices) {
        services.wal.set_fence(self.durable_fence, services.context.map.ledger.shard_count);
        let (now, wal_position) = (services.get_time(), services.context.wal.position);
        if self.file.wal_position != Some(wal_position) {
            self.write_at.get_or_insert(now + WRITE_INTERVAL);
        }
        let incarnations = &services.context.checked_incarnations;
        if !Arc::ptr_eq(&self.file.checked_incarnations, incarnations) {
            (self.file.checked_incarnations, self.write_at) = (incarnations.clone(), Some(now));
        }
        if self.writing_fence.is_none()
            && services.context.wal.is_durable(self.required_sequence)
            && self.write_at.take_if(|time| now >= *time).is_some()
        {
            let (disk, file) = (services.context.store.disk.clone(), self.file.clone());
            (self.file.wal_position, self.writing_fence) = (Some(wal_position), Some(file.fence));
            services.run_job(JobClass::Background, move || {
                Outcome::NodeFileWritten(file.write(&*disk, wal_position))
            });
        }
    }

    pub fn complete_write(&mut self, result: Result<(), StorageError>, now: Duration) {
        let fence = self.writing_fence.take().expect("a write is in progress");
        match result {
            Ok(()) => {
                self.durable_fence = fence;
                self.write_failures.clear();
            }
            Err(error) => {
                tracing::warn!(%error, "writing the node file failed");
                self.write_failures.record_failure(now);
                (self.file.wal_position, self.write_at) = (None, Some(now + WRITE_INTERVAL));
            }
        }
    }

    pub fn are_writes_failing(&self) -> bool {
        self.write_failures.is_persistent()
    }
}
