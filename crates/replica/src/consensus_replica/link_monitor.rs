//! Tells a slow link to a follower from a broken one. An acknowledgement covers a whole entry, so
//! followers also report in their heartbeat responses that parts of packets arrive.

use std::collections::BTreeMap;
use std::time::Duration;

use super::ConsensusReplica;
use crate::context::NodeContext;
use crate::raft_types::{ReplicaId, get_node};
use crate::timing::TICK_INTERVAL;

#[derive(Default)]
pub struct LinkMonitor {
    reports: BTreeMap<ReplicaId, DeliveryReport>,
}

struct DeliveryReport {
    partial_packet_count: u64,
    /// When the count last changed.
    delivered_at: Option<Duration>,
}

impl ConsensusReplica {
    /// Takes the `partial_packet_count` in a heartbeat response of `member`.
    pub(super) fn record_delivery_report(
        &mut self,
        member: ReplicaId,
        partial_packet_count: u64,
        now: Duration,
    ) {
        let reports = &mut self.link_monitor.reports;
        let report = (reports.entry(member))
            .or_insert(DeliveryReport { partial_packet_count, delivered_at: None });
        if report.partial_packet_count != partial_packet_count {
            *report = DeliveryReport { partial_packet_count, delivered_at: Some(now) };
        }
        reports.retain(|&id, _| self.raft.get_membership().is_voter(id));
    }

    /// Whether this node's bytes have reached a fit voter within `timeout`, and no committed entry has
    /// waited that long to be applied. A leader's next entry then only takes time.
    pub fn is_waiting_for_slow_link(&self, timeout: Duration, context: &NodeContext) -> bool {
        let now = context.get_time();
        TICK_INTERVAL * self.progress.committed_ticks < timeout
            && self.link_monitor.reports.iter().any(|(&voter, report)| {
                report.delivered_at.is_some_and(|time| now < time + timeout)
                    && context.peers.get(get_node(voter)).is_locally_fit_for(Duration::ZERO, now)
            })
    }
}
