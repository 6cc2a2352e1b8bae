//! Decides what becomes of a running node whose disk has also run as a copy or as an image.
//!
//! The original lacks what the other process has acknowledged under the same replica id. A drill's
//! clones leave the same records against intact nodes, so no record costs a running node its vote for good.
//!
//! - A witness ignores the replicas of a process that was [taken over](is_taken_over), and tells it.
//! - A replica of that process is confirmed by a new commit of its shard. Without a leader it becomes
//!   suspect instead, and compares its log with those of all other voters.
//! - The node then draws a new incarnation. No witness ignores that, or takes its next start for a rollback.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use bursa_protocol::{NodeId, ShardId};

use super::{Boot, find_watermark};
use crate::executor::ExecutorSummary;
use crate::host::Host;
use crate::message::{DiskWatermark, Message, NOTICE_NONCE};
use crate::raft_types::LogPosition;

/// A contact counts only this long after the notice, since a resumed process first reads the packets
/// that arrived before its pause.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(300);

/// A leader that is silent for this long cannot confirm a replica.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(1);

/// An original's reports cancel a query only after this long. Until then they may have been delayed, or
/// the image that sent the query may still be starting.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Recognizes boot epochs that cannot come from a start in this cluster, so that two voters keep
/// serving after a drill. A start that this fails to recognize only costs a comparison.
///
/// A process queries each witness until it is answered, and reports only afterwards. So a boot epoch
/// that rises between two reports without a query was answered by this node's clone.
#[derive(Default)]
pub struct CloneEpochs {
    /// They have reported to this process, and have no pending query.
    reporting_peers: BTreeSet<NodeId>,
    query_deadlines: BTreeMap<NodeId, Duration>,
    /// A peer's record before its clones raised the boot epoch.
    original_records: BTreeMap<NodeId, DiskWatermark>,
}

impl CloneEpochs {
    pub fn record_query(&mut self, peer: NodeId, now: Duration) {
        self.reporting_peers.remove(&peer);
        self.query_deadlines.insert(peer, now + QUERY_TIMEOUT);
    }

    fn record_report(
        &mut self,
        peer: NodeId,
        report: DiskWatermark,
        record: Option<DiskWatermark>,
        now: Duration,
    ) {
        let Some(record) = record.filter(|it| it.boot_epoch < report.boot_epoch) else {
            if self.query_deadlines.get(&peer).is_none_or(|&deadline| now >= deadline) {
                self.reporting_peers.insert(peer);
            }
            return;
        };
        let is_first_report = self.reporting_peers.insert(peer);
        if is_first_report {
            self.original_records.remove(&peer);
        } else if !self.is_original(peer, record) {
            self.original_records.insert(peer, record);
        }
    }

    /// Whether only clones have started after the process of `peer` at `sender`.
    fn is_original(&self, peer: NodeId, sender: DiskWatermark) -> bool {
        self.original_records.get(&peer).is_some_and(|original| {
            original.disk_incarnation == sender.disk_incarnation
                && original.boot_epoch <= sender.boot_epoch
        })
    }
}

/// Waits until each shard has committed after the notice, or its local replica is suspect.
///
/// A witness that ignores this node then holds all that the other process has acknowledged, as does
/// the rest of that majority. A majority with this node has already served from its log.
#[derive(Default)]
pub struct Confirmation {
    notice_time: Duration,
    /// The incarnations that may have acted under this node's replica ids. Empty if the record only
    /// shows a clone, or a copy that has not resumed a replica.
    rival_incarnations: BTreeSet<u64>,
    /// The first commit index that each shard's leader has shown since, with its term.
    first_commits: BTreeMap<ShardId, LogPosition>,
    confirmed_shards: BTreeSet<ShardId>,
}

impl Confirmation {
    /// Returns whether the replica of `summary` is confirmed, or needs no confirmation.
    fn check_replica(&mut self, summary: &ExecutorSummary) -> bool {
        if summary.is_vote_suspended || self.record_commit(summary) {
            self.confirmed_shards.insert(summary.status.shard);
        }
        self.confirmed_shards.contains(&summary.status.shard)
    }

    /// Returns whether the shard has committed since the notice.
    fn record_commit(&mut self, summary: &ExecutorSummary) -> bool {
        if summary.last_quorum_contact < self.notice_time + CONFIRMATION_DELAY {
            return false;
        }
        let commit = summary.leader_commit;
        let first = self.first_commits.entry(summary.status.shard).or_insert(commit);
        // A new leader announces its predecessor's commits.
        if first.term != commit.term {
            *first = commit;
        }
        commit.index > first.index
    }
}

/// Whether `record` shows that another process may have used the replica ids of the one at
/// `boot_epoch`: an image that has started, or a copy that has resumed a replica.
fn is_taken_over(record: DiskWatermark, boot_epoch: u64) -> bool {
    record.is_superseded() || record.boot_epoch > boot_epoch && !record.is_replaced()
}

impl Boot {
    fn find_record(&self, node: NodeId, disk_incarnation: u64) -> Option<DiskWatermark> {
        find_watermark(self.file.watermarks.get(&node)?, disk_incarnation)
    }

    fn is_superseded(&self, node: NodeId, disk_incarnation: u64) -> bool {
        self.find_record(node, disk_incarnation).is_some_and(DiskWatermark::is_superseded)
    }

    /// Only the incarnation that was copied is superseded. A move within a drill on copied files would
    /// otherwise supersede the live node, from which the clone descends.
    pub(super) fn record_resumed_copy(&mut self, host: &mut Host) {
        if mem::take(&mut host.has_resumed_copy)
            && let Some(&original) = self.file.replaced_incarnations.last()
        {
            self.record_watermark(host.context.node, DiskWatermark::for_superseded(original), host);
        }
    }

    /// Reports those of `replaced_incarnations` that this node has superseded.
    pub(super) fn send_superseded_incarnations(
        &self,
        peer: NodeId,
        replaced_incarnations: &[u64],
        host: &mut Host,
    ) {
        let node = host.context.node;
        for &original in replaced_incarnations.iter().filter(|&&it| self.is_superseded(node, it)) {
            let watermark = DiskWatermark::for_superseded(original);
            host.send(peer, Message::Watermark { watermark, replaced_incarnations: Vec::new() });
        }
    }

    /// Returns the record that shows another process of `peer` after the one at `sender`. A clone's
    /// boot epoch counts as a replaced incarnation.
    fn find_later_record(&self, peer: NodeId, sender: DiskWatermark) -> Option<DiskWatermark> {
        let record = self.find_record(peer, sender.disk_incarnation);
        let record = record.filter(|it| it.boot_epoch > sender.boot_epoch)?;
        let is_clone = !record.is_superseded() && self.clone_epochs.is_original(peer, sender);
        Some(if is_clone { DiskWatermark::for_replaced(sender.disk_incarnation) } else { record })
    }

    /// Returns whether the local replicas may receive what the process of `peer` at `sender` has sent.
    pub fn admit_process(&self, peer: NodeId, sender: DiskWatermark, host: &mut Host) -> bool {
        let record = self.find_later_record(peer, sender);
        let Some(record) = record.filter(|&it| is_taken_over(it, sender.boot_epoch)) else {
            return true;
        };
        self.send_notice(peer, record, host);
        false
    }

    /// Compares the `watermark` of a process of `peer` with the record, before it is recorded.
    pub(super) fn check_report(&mut self, peer: NodeId, watermark: DiskWatermark, host: &mut Host) {
        match self.find_later_record(peer, watermark) {
            Some(record) => self.send_notice(peer, record, host),
            None => {
                let record = self.find_record(peer, watermark.disk_incarnation);
                self.clone_epochs.record_report(peer, watermark, record, host.get_time())
            }
        }
    }

    /// Sends `record`, and those of the other incarnations of `peer`.
    fn send_notice(&self, peer: NodeId, record: DiskWatermark, host: &mut Host) {
        let records = self.file.watermarks.get(&peer).into_iter().flatten().copied();
        let others = records.filter(|it| it.disk_incarnation != record.disk_incarnation);
        let watermarks = others.chain([record]).collect();
        host.send(peer, Message::WatermarkReply { nonce: NOTICE_NONCE, watermarks });
    }

    /// Takes the records that `peer` has of this node, of any age. Returns whether the caller must
    /// make every replica suspect before it calls [`Self::finish_rollback`], whose new incarnation
    /// would otherwise clear those that the rollback does not concern.
    pub fn receive_notice(
        &mut self,
        peer: NodeId,
        watermarks: &[DiskWatermark],
        host: &Host,
    ) -> bool {
        let record = find_watermark(watermarks, self.file.disk_incarnation);
        let Some(record) = record.filter(|it| it.boot_epoch > self.file.boot_epoch) else {
            return false;
        };
        if self.is_rolling_back || !self.is_running() {
            return self.is_rolling_back && record.is_superseded();
        }
        let (notice_time, boot_epoch) = (host.get_time(), self.file.boot_epoch);
        let confirmation = self.confirmation.get_or_insert_with(|| {
            tracing::warn!(peer, "a witness has heard from a copy of this node; stop that copy");
            Confirmation { notice_time, ..Confirmation::default() }
        });
        if is_taken_over(record, boot_epoch) {
            if confirmation.rival_incarnations.is_empty() {
                *confirmation = Confirmation { notice_time, ..Confirmation::default() };
            }
            let rivals = watermarks.iter().filter(|it| !it.is_replaced()).chain([&record]);
            confirmation.rival_incarnations.extend(rivals.map(|it| it.disk_incarnation));
        }
        false
    }

    /// Returns the shards whose replicas must become suspect, since no leader can confirm them.
    pub fn list_unconfirmable_shards(
        &self,
        summaries: &[ExecutorSummary],
        now: Duration,
    ) -> Vec<ShardId> {
        let confirmation = self.confirmation.as_ref();
        let Some(confirmation) = confirmation.filter(|it| !it.rival_incarnations.is_empty()) else {
            return Vec::new();
        };
        let leaderless = summaries.iter().filter(|summary| {
            summary.status.leader.is_none() || now >= summary.last_quorum_contact + CONTACT_TIMEOUT
        });
        let shards = leaderless.map(|summary| summary.status.shard);
        shards.filter(|shard| !confirmation.confirmed_shards.contains(shard)).collect()
    }

    /// The witnesses keep their records, which still reject every earlier image of the disk. The node
    /// keeps its replica ids, so it supersedes the other processes, which may be paused in turn.
    pub(super) fn renew_confirmed_incarnation(
        &mut self,
        summaries: &[ExecutorSummary],
        host: &mut Host,
    ) {
        let Some(confirmation) = &mut self.confirmation else { return };
        let pending_count = summaries.iter().filter(|it| !confirmation.check_replica(it)).count();
        if pending_count > 0 || self.is_rolling_back {
            return;
        }
        tracing::info!("every shard has confirmed this node, which draws a new disk incarnation");
        for rival in mem::take(&mut confirmation.rival_incarnations) {
            self.file.record_replaced_incarnation(rival);
            self.record_watermark(host.context.node, DiskWatermark::for_superseded(rival), host);
        }
        self.draw_incarnation(host);
    }
}
