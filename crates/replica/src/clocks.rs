//! Keeps one node's wall clock from moving a shard's time, which can never go back.

use bursa_protocol::{ClusterVersion, Time};

use crate::context::NodeContext;
use crate::raft_types::{Membership, get_node};

/// From this version on, nodes report their clocks.
pub const CLOCK_REPORT_VERSION: ClusterVersion = ClusterVersion(9);

/// A leader's clock may differ this much from that of its voters, whose reports take time to arrive.
const CLOCK_TOLERANCE_MS: u64 = 2000;

/// Returns the time for a leader's next entry, or `None` until a majority has reported its clocks.
///
/// A report is never extrapolated, since this node's monotonic clock may have jumped too. A dead voter
/// thus counts as behind, and the majority that commits the entry decides.
pub fn get_shard_time(membership: &Membership, context: &NodeContext) -> Option<Time> {
    if context.map.cluster_version < CLOCK_REPORT_VERSION {
        return Some(context.now);
    }
    let get_clock = |voter| match get_node(voter) {
        node if node == context.node => Some(context.now.unix_ms),
        node => context.peers.get(node).clock_unix_ms,
    };
    let voters = membership.voters.iter().chain(&membership.outgoing_voters);
    let clocks = voters.filter_map(|&voter| get_clock(voter));
    let median_ms =
        clocks.filter(|&ms| membership.is_quorum(|voter| get_clock(voter) >= Some(ms))).max()?;
    let unix_ms = context.now.unix_ms.clamp(
        median_ms.saturating_sub(CLOCK_TOLERANCE_MS),
        median_ms.saturating_add(CLOCK_TOLERANCE_MS),
    );
    Some(Time { unix_ms, ..context.now })
}
