//! Keeps one node's wall clock from moving a shard's time, which can never go back.

use bursa_protocol::{ClusterVersion, Time};

use crate::context::NodeContext;
use crate::message::ClockReport;
use crate::raft_types::{Membership, get_node};

/// From this version on, nodes report their clocks.
pub const CLOCK_REPORT_VERSION: ClusterVersion = ClusterVersion(9);

/// A leader's clock may differ this much from that of its voters, whose reports take time to arrive.
const CLOCK_TOLERANCE_MS: u64 = 2000;

/// Returns the time for a leader's next entry, or `None` until the reports of a majority decide it.
///
/// A report is never extrapolated, since this node's monotonic clock may have jumped too. After a pause,
/// the reports are behind as if this node's clock were ahead. So they overrule it only if they echo
/// about its present value, which shows that they are recent.
pub fn get_shard_time(membership: &Membership, context: &NodeContext) -> Option<Time> {
    let own_ms = context.now.unix_ms;
    let is_close = |unix_ms: u64| unix_ms.abs_diff(own_ms) <= CLOCK_TOLERANCE_MS;
    if context.map.cluster_version < CLOCK_REPORT_VERSION
        || find_median(membership, context, |_| true).is_some_and(is_close)
    {
        return Some(context.now);
    }
    let median_ms = find_median(membership, context, |it| it.echo_unix_ms.is_some_and(is_close))?;
    let unix_ms = own_ms.clamp(
        median_ms.saturating_sub(CLOCK_TOLERANCE_MS),
        median_ms.saturating_add(CLOCK_TOLERANCE_MS),
    );
    Some(Time { unix_ms, ..context.now })
}

/// Returns the latest time that a majority of the voters has reached, by the reports that are usable.
fn find_median(
    membership: &Membership,
    context: &NodeContext,
    is_usable: impl Fn(&ClockReport) -> bool,
) -> Option<u64> {
    let get_clock = |voter| match get_node(voter) {
        node if node == context.node => Some(context.now.unix_ms),
        node => Some(context.peers.get(node).clock.filter(&is_usable)?.unix_ms),
    };
    let voters = membership.voters.iter().chain(&membership.outgoing_voters);
    let clocks = voters.filter_map(|&voter| get_clock(voter));
    clocks.filter(|&ms| membership.is_quorum(|voter| get_clock(voter) >= Some(ms))).max()
}
