use std::time::Duration;

use bursa_protocol::NodeId;

use crate::peers::Peers;
use crate::permits::Permit;

const TIMEOUT_MIN: Duration = Duration::from_secs(1);
const TIMEOUT_MAX: Duration = Duration::from_secs(8);

/// A part can take minutes on a slow link, which reports more bytes within this interval.
const PARTIAL_PART_INTERVAL_MAX: Duration = Duration::from_secs(5);
const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(300);

/// A request for a part that has not arrived.
pub struct PartRequest {
    pub source: NodeId,
    pub sent_at: Duration,
    pub permit: Permit,
}

impl PartRequest {
    /// A part may be queued behind others while the source delivers any, and the `timeout_count` of
    /// earlier requests may be due to a slow link. Neither must fill the link with copies.
    pub fn is_expired(&self, timeout_count: u32, peers: &Peers, now: Duration) -> bool {
        let source = peers.get(self.source);
        if source.last_partial_part_received.is_some_and(|at| now < at + PARTIAL_PART_INTERVAL_MAX)
        {
            return now >= self.sent_at + SLOW_LINK_TIMEOUT;
        }
        let last_progress = source.last_part_received.max(self.sent_at);
        now >= (last_progress + TIMEOUT_MIN * (1 + timeout_count)).min(self.sent_at + TIMEOUT_MAX)
    }
}
