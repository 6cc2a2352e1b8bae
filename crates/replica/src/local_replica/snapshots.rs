//! Runs the file jobs of a snapshot transfer, and replaces the state machine with what it fetched.

use bursa_protocol::NodeId;
use bursa_storage::StorageError;
use bytes::Bytes;

use super::LocalReplica;
use crate::catch_up::write_download;
use crate::context::NodeContext;
use crate::message::{Part, ShardMessage};
use crate::raft_types::SnapshotOffer;
use crate::shard_outcome::{DownloadOutcome, FileOutcome, SegmentRead};
use crate::snapshot::{ReceiverJob, SnapshotHeader, has_parity, write_snapshot};
use crate::state_machine::StateMachine;
use crate::wal_record::ReplicaValidity;

impl LocalReplica {
    /// Starts encoding a snapshot if a follower needs one. Returns whether a job was started.
    pub(super) fn start_export(&mut self, context: &NodeContext) -> bool {
        let job = self.catch_up.prepare_export(&mut self.consensus, self.machine.as_ref(), context);
        job.map(|job| self.run_file_job(job)).is_some()
    }

    pub fn complete_segment_read(&mut self, read: SegmentRead, context: &NodeContext) {
        let SegmentRead { peer, part, result, damage } = read;
        if let Some(error) = damage {
            self.record_read_error(&error, context);
        }
        match result {
            Ok(data) => self.output.send(peer, ShardMessage::Fetched { part, data }),
            Err(error) => self.record_read_error(&error.into(), context),
        }
    }

    /// Writes a fetched segment, or installs the snapshot. Returns whether a job was started.
    pub fn start_download_job(&mut self, context: &NodeContext) -> bool {
        // Once this replica votes, the one that it replaces may delete the last copy of a page.
        let can_install = self.catch_up.has_current_offer(&self.consensus.raft)
            && !self.maintainer.has_unasked_repair_source();
        let Some(receiver) = &mut self.catch_up.receiver else { return false };
        let permit = context.limits.download_writes.try_acquire();
        match receiver.take_job(permit.is_some(), can_install) {
            None => return false,
            Some(ReceiverJob::WriteSegment { segment, copy, is_from_leader }) => {
                let disk = context.store.disk.clone();
                self.run_file_job(move || {
                    let _permit = permit;
                    let result = write_download(&*disk, &segment, copy, is_from_leader);
                    FileOutcome::Download(DownloadOutcome { segment, result })
                });
            }
            Some(ReceiverJob::Install { chunks }) => {
                let SnapshotOffer { last_entry, membership, .. } = receiver.offer.clone();
                let header = self.prepare_snapshot(last_entry, membership, context);
                self.start_install(header, chunks, context);
            }
        }
        true
    }

    /// The download continues past a segment that the leader has damaged. Other peers complete it.
    pub fn complete_download(
        &mut self,
        DownloadOutcome { segment, result }: DownloadOutcome,
        context: &NodeContext,
    ) -> Result<(), StorageError> {
        if let Some(receiver) = &mut self.catch_up.receiver {
            receiver.complete_write(&segment, matches!(result, Ok(Some(_))));
        }
        if result?.is_some_and(|report| report.damaged_page_count > 0) {
            self.run_maintainer(context, |maintainer, _| {
                maintainer.record_damage(segment, &"the leader's copy is damaged", context)
            });
        }
        Ok(())
    }

    pub fn receive_part(&mut self, peer: NodeId, part: Part, data: Bytes) {
        if let Part::Copy { number } = part {
            self.maintainer.receive_peer_copy(peer, number, data);
        } else if let Some(receiver) = &mut self.catch_up.receiver {
            receiver.receive_part(peer, part, data);
        }
    }

    fn start_install(&mut self, header: SnapshotHeader, chunks: Vec<Bytes>, context: &NodeContext) {
        let (store, shard) = (context.store.clone(), self.shard);
        self.run_file_job(move || {
            let result = StateMachine::from_rope(&store, shard, chunks.into_iter().collect());
            FileOutcome::Install(result.and_then(|machine| {
                let machine = machine.lend_state(|state| {
                    write_snapshot(&*store.disk, shard, &header, Some(state))
                })?;
                Ok((header, Box::new(machine)))
            }))
        });
    }

    /// Hands the durable snapshot to Raft, and adopts its state if Raft accepts it.
    pub fn complete_install(
        &mut self,
        result: Result<(SnapshotHeader, Box<StateMachine>), StorageError>,
        context: &NodeContext,
    ) -> Result<(), StorageError> {
        let receiver = self.catch_up.receiver.take();
        let (header, machine) = result.inspect_err(|_| self.spill.record_install_failure())?;
        // The file holds committed state, so it stays valid even if Raft declines it.
        self.files.record_snapshot(&header, has_parity(&machine.ledger));
        let Some(receiver) =
            receiver.filter(|_| self.consensus.state.get_validity() != ReplicaValidity::Lost)
        else {
            return Ok(());
        };
        self.process_ready(context);
        let is_restored = self.consensus.raft.step_snapshot(&receiver.offer);
        self.finish_step(receiver.offer.from, context);
        if is_restored {
            self.machine = Some(*machine);
            self.spill.record_install();
            self.adopt_history(context);
            self.publish_map();
            self.process_ready(context);
            self.output.count(|counters| counters.snapshots_installed += 1);
        }
        Ok(())
    }
}
