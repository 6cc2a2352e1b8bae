//! Decides what becomes of a running node whose disk has also run as a copy or as an image.
//!
//! The original lacks what the other process has acknowledged under the same replica id, so the
//! witnesses ignore its replicas. A drill's clones act apart from the cluster, and must cost no vote.
//!
//! - A copy takes over a replica id only after a comparison with an intact majority, which a drill
//!   lacks. It then reports the original's incarnation as *superseded*, and the original gives up its
//!   votes when it is told.
//! - An image keeps the incarnation and raises the boot epoch. It has asked the witness at its start,
//!   whereas a clone has asked the witness's clone.
//!
//! After any record but a superseded one, the original draws a new incarnation once each of its shards
//! has committed again. No witness ignores that incarnation, or takes its next start for a rollback.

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

/// Tells the boot epochs of a peer's own starts from those of its clones.
#[derive(Default)]
pub struct PeerStarts {
    /// They have sent a query, and no higher boot epoch since.
    starting_peers: BTreeSet<NodeId>,
    /// Their highest boot epoch came without a query to this process.
    cloned_peers: BTreeSet<NodeId>,
}

/// Waits for a commit of each shard that follows the notice.
///
/// A witness that ignores this node then holds all that the other process has acknowledged, as does
/// the rest of that majority. A majority with this node has already served from its log.
pub struct Confirmation {
    notice_time: Duration,
    /// The first commit index that each shard's leader has shown since, with its term.
    first_commits: BTreeMap<ShardId, LogPosition>,
}

impl PeerStarts {
    pub fn record_query(&mut self, peer: NodeId) {
        self.starting_peers.insert(peer);
    }

    fn record_higher_epoch(&mut self, peer: NodeId) {
        match self.starting_peers.remove(&peer) {
            true => self.cloned_peers.remove(&peer),
            false => self.cloned_peers.insert(peer),
        };
    }
}

impl Confirmation {
    /// Returns whether the replica of `summary` is confirmed, or needs no confirmation.
    fn check_replica(&mut self, summary: &ExecutorSummary) -> bool {
        if summary.is_vote_suspended {
            return true;
        }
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

impl Boot {
    fn find_record(&self, node: NodeId, disk_incarnation: u64) -> Option<DiskWatermark> {
        find_watermark(self.file.watermarks.get(&node)?, disk_incarnation)
    }

    fn is_superseded(&self, node: NodeId, disk_incarnation: u64) -> bool {
        self.find_record(node, disk_incarnation).is_some_and(DiskWatermark::is_superseded)
    }

    /// Only the incarnation that was copied is superseded. A move within a drill would otherwise
    /// supersede the live node, from which the clone descends.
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

    /// Returns whether the local replicas may receive what the process of `peer` at `sender` has sent.
    pub fn admit_process(&self, peer: NodeId, sender: DiskWatermark, host: &mut Host) -> bool {
        let Some(record) = self.find_record(peer, sender.disk_incarnation) else { return true };
        let is_restarted = record.boot_epoch > sender.boot_epoch
            && !record.is_replaced()
            && !self.peer_starts.cloned_peers.contains(&peer);
        let is_admitted = !record.is_superseded() && !is_restarted;
        if !is_admitted {
            send_notice(peer, record, host);
        }
        is_admitted
    }

    /// Compares the `watermark` of a process of `peer` with the record, before it is recorded.
    pub(super) fn check_report(&mut self, peer: NodeId, watermark: DiskWatermark, host: &mut Host) {
        match self.find_record(peer, watermark.disk_incarnation) {
            Some(record) if record.boot_epoch > watermark.boot_epoch => {
                send_notice(peer, record, host)
            }
            Some(record) if record.boot_epoch == watermark.boot_epoch => {}
            _ => self.peer_starts.record_higher_epoch(peer),
        }
    }

    /// Takes the records that `peer` has of this node, of any age. Returns whether the disk is superseded,
    /// and the caller must then mark every replica as lost before it calls [`Self::finish_rollback`].
    pub fn receive_notice(
        &mut self,
        peer: NodeId,
        watermarks: &[DiskWatermark],
        host: &Host,
    ) -> bool {
        let Some(record) = find_watermark(watermarks, self.file.disk_incarnation) else {
            return false;
        };
        self.is_rolling_back |= record.is_superseded();
        if record.boot_epoch > self.file.boot_epoch
            && self.is_running()
            && !self.is_rolling_back
            && self.confirmation.is_none()
        {
            tracing::warn!(peer, "a witness has heard from a copy of this node; stop that copy");
            let (notice_time, first_commits) = (host.get_time(), BTreeMap::new());
            self.confirmation = Some(Confirmation { notice_time, first_commits });
        }
        record.is_superseded()
    }

    /// The witnesses keep their records, which still reject every earlier image of the disk.
    pub(super) fn renew_confirmed_incarnation(
        &mut self,
        summaries: &[ExecutorSummary],
        host: &mut Host,
    ) {
        let Some(confirmation) = &mut self.confirmation else { return };
        let pending_count = summaries.iter().filter(|it| !confirmation.check_replica(it)).count();
        if pending_count == 0 && !self.is_rolling_back {
            tracing::info!(
                "every shard has confirmed this node, which draws a new disk incarnation"
            );
            self.draw_incarnation(host);
        }
    }
}

fn send_notice(peer: NodeId, record: DiskWatermark, host: &mut Host) {
    host.send(peer, Message::WatermarkReply { nonce: NOTICE_NONCE, watermarks: vec![record] });
}
