//! Keeps what a recovered clone sends from the node's replicas, router and map, and ends its epoch.

use std::time::Duration;

use bursa_protocol::{CLUSTER_MAP_SHARD, ClusterMap, MapRevision, NodeId, ShardId};

use super::Node;
use crate::clone_detector::EpochReport;
use crate::executor::ExecutorSummary;
use crate::message::{Message, RoutedMessage};
use crate::raft_types::{get_map_epoch, get_recovery_epoch};

/// The map's shard counts as working for this long after its leader has answered a report.
pub(super) const REPORT_ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a map of an unannounced recovery waits for a refusal by the map's shard.
const MAP_REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);

impl Node {
    /// Runs during the boot too, so that a clone is refused before it serves.
    pub(super) fn tick_epochs(&mut self, summaries: &[ExecutorSummary]) {
        let host = &mut self.host;
        let statuses = Vec::from_iter(summaries.iter().map(|it| (it.replica_id, &it.status)));
        host.clone_detector.record_statuses(&statuses, host.context.now);
        for &peer in &self.raft_peers {
            let shared = summaries.iter().filter(|summary| summary.peer_nodes.contains(&peer));
            let reports = shared.filter_map(|it| host.clone_detector.get_report(it.status.shard));
            let message = Message::EpochReports(reports.cloned().collect());
            host.send(peer, message);
        }
        for (shard, epoch) in self.host.clone_detector.list_refused_epochs() {
            self.pass_refusal(shard, epoch);
        }
    }

    /// Tells the shards that have left this node that it still cannot have recovered them.
    pub(super) fn send_discarded_reports(&mut self) {
        let map = self.host.context.map.clone();
        for report in self.host.clone_detector.list_discarded_reports() {
            for &node in map.get_replica_nodes(report.shard) {
                self.host.send(node, Message::EpochReports(vec![report.clone()]));
            }
        }
    }

    pub(super) fn receive_epoch_report(&mut self, peer: NodeId, report: &EpochReport) {
        let (&EpochReport { shard, epoch, .. }, now) = (report, self.host.get_time());
        self.host.context.peers.record_recovery_epoch(peer, shard, epoch);
        if self.host.clone_detector.is_refused(shard, epoch) {
            self.host.clone_detector.record_clone_node(peer);
            self.host.send_via(peer, peer, RoutedMessage::EpochRefused { shard, epoch });
        } else if self.host.clone_detector.receive_report(peer, report, now) {
            self.host.clone_detector.record_clone_node(peer);
            self.broadcast_refusal(shard, epoch);
        } else if let Some(own) = self.host.clone_detector.get_report(shard)
            && own.epoch > epoch
        {
            // The peer may no longer be among this replica's.
            self.host.send(peer, Message::EpochReports(vec![own.clone()]));
        }
    }

    fn broadcast_refusal(&mut self, shard: ShardId, epoch: u64) {
        self.refuse_epoch(shard, epoch);
        for (node, _) in self.host.context.map.clone().get_members() {
            self.host.send_routed(node, RoutedMessage::EpochRefused { shard, epoch });
        }
    }

    /// A clone without a replica of the map's shard shows that shard's epoch only in `map_version`.
    pub(super) fn refuse_drill_map(&mut self, holder: NodeId, map_version: u64) {
        let (detector, now) = (&self.host.clone_detector, self.host.get_time());
        if let Some(epoch) = get_map_epoch(map_version)
            && detector.is_drill_epoch(CLUSTER_MAP_SHARD, epoch, holder, now)
        {
            self.broadcast_refusal(CLUSTER_MAP_SHARD, epoch);
        }
    }

    pub(super) fn refuse_epoch(&mut self, shard: ShardId, epoch: u64) {
        if self.host.clone_detector.refuse_epoch(shard, epoch) {
            tracing::warn!(
                shard,
                epoch,
                "refused a recovery that was run on a copy of a working replica; stop that copy"
            );
            self.host.context.router.forget_leader(shard, epoch);
            if self.host.clone_detector.find_epoch_report(shard, epoch).is_some() {
                self.boot.forget_peer_watermarks(&self.host);
            }
            self.pass_refusal(shard, epoch);
        }
    }

    /// A replica that is in a job gets it at a later tick.
    fn pass_refusal(&mut self, shard: ShardId, epoch: u64) {
        self.report_own_clone(shard, epoch);
        if let Some(executor) = self.replicas.get_mut(&shard).and_then(|it| it.get_executor_mut()) {
            executor.handle_refused_epoch(epoch, &self.host.context);
            self.host.take_output(shard, &mut executor.output);
        }
    }

    /// If the local replica of `shard` is of the refused `epoch`, shows the map's shard that this node
    /// is a clone. Its replicas may share no shard with this node, and only they can refuse its map.
    fn report_own_clone(&mut self, shard: ShardId, epoch: u64) {
        let (map, host) = (self.host.context.map.clone(), &mut self.host);
        let Some(report) = host.clone_detector.find_epoch_report(shard, epoch).cloned() else {
            return;
        };
        for &node in map.get_replica_nodes(CLUSTER_MAP_SHARD) {
            host.send(node, Message::EpochReports(vec![report.clone()]));
        }
    }

    /// Returns whether the node may act on the claim of `node` that `shard` has reached `term`.
    pub(super) fn admit_term(&mut self, shard: ShardId, term: u64, node: NodeId) -> bool {
        let (epoch, host) = (get_recovery_epoch(term), &mut self.host);
        if host.clone_detector.is_refused(shard, epoch) {
            host.send_routed(node, RoutedMessage::EpochRefused { shard, epoch });
            return false;
        }
        !host.clone_detector.is_doubtful(shard, epoch, node, host.get_time())
    }

    /// Any node passes a map on, so its sender may not be the clone.
    pub(super) fn admit_map(&mut self, peer: NodeId, map: &ClusterMap) -> bool {
        self.refuse_drill_map(peer, map.version);
        let (context, detector) = (&self.host.context, &self.host.clone_detector);
        let (current_epoch, now) = (get_recovery_epoch(context.map.version), context.get_time());
        let Some(epoch) = get_map_epoch(map.version).filter(|&epoch| epoch > current_epoch) else {
            return true;
        };
        if detector.is_refused(CLUSTER_MAP_SHARD, epoch) {
            return false;
        }
        if detector.is_doubtful(CLUSTER_MAP_SHARD, epoch, peer, now)
            || detector.has_missed_no_voter(CLUSTER_MAP_SHARD, epoch, now)
        {
            // The peer's revision is higher, so it would never be sent a revocation that it missed.
            self.send_map_if_newer(peer, MapRevision::default());
            return false;
        }
        // Only the replicas of the map's shard can recognize a drill's map, so the others wait for them.
        now >= self.map_shard_working_until
            || get_recovery_epoch(context.router.get_highest_term(CLUSTER_MAP_SHARD)) >= epoch
            || now >= *self.map_refusal_deadlines.entry(epoch).or_insert(now + MAP_REFUSAL_TIMEOUT)
    }
}
