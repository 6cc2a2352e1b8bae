//! Connects the [`Repairer`](crate::repairer::Repairer) to the history, the peers and the disk.
//! Damage never affects elections: it fails only the reads that need a damaged page.

use bursa_storage::{RepairReport, Segment, StorageError, split_segment_name};
use rand::seq::SliceRandom;

use super::{FileOutcome, ShardExecutor};
use crate::context::NodeContext;
use crate::message::{Part, ShardMessage};
use crate::raft_types::get_node;
use crate::repairer::CopySource;

impl ShardExecutor {
    /// Returns the number of files that are known to be damaged or missing.
    pub fn get_damaged_file_count(&self) -> usize {
        self.repairer.get_damaged_count() + usize::from(self.files.is_snapshot_damaged)
    }

    /// Starts the repair of what `error` names.
    pub(super) fn record_read_error(&mut self, error: &StorageError, context: &NodeContext) {
        match error {
            StorageError::Damaged { file, .. } => {
                let name = split_segment_name(file).filter(|&(shard, _)| shard == self.shard);
                let view = self.machine.as_ref().map(|machine| machine.history.get_view());
                match name.zip(view).and_then(|((_, number), view)| view.find_local_segment(number))
                {
                    Some(segment) => self.record_damage(segment, error, context),
                    None => tracing::debug!(shard = self.shard, %error, "the file is not in use"),
                }
            }
            StorageError::Io(_) | StorageError::UnsupportedVersion { .. } => {
                tracing::error!(shard = self.shard, %error, "a read failed");
            }
            StorageError::DamagedObject { object, .. } => self.record_damaged_object(object, error),
            StorageError::StoreUnavailable(_) => {
                self.archiver.record_outage(error, context.get_time())
            }
            StorageError::Archived => {}
        }
    }

    pub(super) fn record_damage(
        &mut self,
        segment: Segment,
        reason: &dyn std::fmt::Display,
        context: &NodeContext,
    ) {
        let file = segment.info.get_file_name();
        if self.repairer.record_damage(segment, context.get_time()) {
            tracing::error!(shard = self.shard, file, %reason, "a segment needs repair");
            self.output.count(|counters| counters.damaged_files_found += 1);
        }
    }

    /// Takes over the segments that were known to be damaged when the history was opened.
    pub(super) fn record_known_damage(&mut self, context: &NodeContext) {
        let Some(machine) = &mut self.machine else { return };
        for segment in machine.history.take_damaged_segments() {
            if context.map.archive.is_none() {
                self.record_damage(segment, &"the file is missing or marked as damaged", context);
            } else {
                // The log may yet show that it was evicted after the snapshot was written.
                self.archiver.missing_segments.push(segment.info.get_number());
                self.repairer.record_damage(segment, context.get_time());
            }
        }
    }

    /// Forgets damage to files that the history no longer reads.
    pub(super) fn prune_repairs(&mut self) {
        if let Some(machine) = &self.machine
            && self.snapshot_receiver.is_none()
            && self.repairer.get_damaged_count() > 0
        {
            let view = machine.history.get_view();
            self.repairer.retain_segments(|segment| {
                let local = view.find_local_segment(segment.info.get_number());
                local.is_some_and(|local| local.info == segment.info)
            });
        }
    }

    pub(super) fn poll_repairs(&mut self, context: &NodeContext) {
        if self.repairer.get_damaged_count() == 0 {
            return;
        }
        let (now, mut peers) = (context.get_time(), self.get_distinct_peer_nodes(context));
        let get_sources = || {
            // A joining replica learns only from the offer whom it replaces.
            let offers = self.snapshot_receiver.iter().map(|receiver| &receiver.offer);
            let members = offers.flat_map(|offer| offer.membership.get_members().map(get_node));
            peers.extend(
                members.filter(|&node| node != context.node && context.map.is_member(node)),
            );
            peers.sort_unstable();
            peers.dedup();
            peers.shuffle(&mut self.rng);
            let mut sources = Vec::from_iter(context.archive.as_ref().map(|_| CopySource::Archive));
            sources.extend(peers.into_iter().map(CopySource::Peer));
            sources.sort_by_key(|&source| match source {
                CopySource::Peer(peer) => context.peers.get(peer).is_reachable(now),
                CopySource::Archive => true,
            });
            sources
        };
        match self.repairer.poll_fetch(&context.limits.repairs, now, get_sources) {
            Some((CopySource::Peer(peer), segment)) => {
                let part = Part::Copy { number: segment.info.get_number() };
                self.output.send(peer, ShardMessage::Fetch(part));
            }
            Some((CopySource::Archive, segment)) => self.fetch_archived_copies(segment, context),
            None => {}
        }
    }

    /// Returns whether a job was started.
    pub(super) fn start_repair(&mut self, context: &NodeContext) -> bool {
        let Some((segment, copies)) = self.repairer.take_merge() else { return false };
        let disk = context.store.disk.clone();
        self.run_file_job(move || FileOutcome::Repair {
            result: segment.repair(&*disk, &copies),
            segment,
        });
        true
    }

    pub(super) fn complete_repair(&mut self, segment: &Segment, report: Option<RepairReport>) {
        let is_whole = report.is_some_and(|report| report.damaged_page_count == 0);
        self.repairer.complete_merge(segment, report);
        let page_count = report.map_or(0, |report| report.repaired_page_count) as u64;
        self.output.add_count(|counters| &mut counters.pages_repaired, page_count);
        if is_whole {
            let (number, file) = (segment.info.get_number(), segment.info.get_file_name());
            tracing::info!(shard = self.shard, file, page_count, "repaired a segment");
            self.archiver.missing_segments.retain(|&missing| missing != number);
            self.output.count(|counters| counters.files_repaired += 1);
        }
    }
}
