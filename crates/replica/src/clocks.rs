//! Keeps one node's wall clock from moving a shard's time, which can never go back.

use bursa_protocol::{ClusterVersion, Time};

use crate::context::NodeContext;
use crate::peers::clock_estimates::{CLOCK_TOLERANCE_MS, PeerClock, is_close};
use crate::raft_types::{Membership, get_node};

/// From this version on, nodes report their clocks.
pub const CLOCK_REPORT_VERSION: ClusterVersion = ClusterVersion(9);

pub fn tick_clocks(context: &mut NodeContext) {
    let mut clocks = std::mem::take(&mut context.peers.clocks);
    clocks.tick(context.now, |node| context.peers.get(node).is_reachable(context.get_time()));
    context.peers.clocks = clocks;
}

/// Returns the time for a leader's next entry, or `None` until the reports of a majority decide it.
///
/// A report is never extrapolated, since this node's monotonic clock may have jumped too. After a pause,
/// the reports are behind as if this node's clock were ahead. So they overrule it only if they echo
/// about its present value, which shows that they are recent.
pub fn get_shard_time(membership: &Membership, context: &NodeContext) -> Option<Time> {
    if context.map.cluster_version < CLOCK_REPORT_VERSION {
        return Some(context.now);
    }
    let own_ms = context.peers.clocks.correct_own_time(context.now.unix_ms);
    let is_recent = |clock: &PeerClock| clock.is_recent(context.now.unix_ms);
    let reached_ms = find_median(membership, context, own_ms, |it| !it.was_ahead || is_recent(it));
    if reached_ms.is_some_and(|it| is_close(it, own_ms)) {
        return Some(Time { unix_ms: own_ms, ..context.now });
    }
    let median_ms = find_median(membership, context, own_ms, is_recent)?;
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
    own_ms: u64,
    is_usable: impl Fn(&PeerClock) -> bool,
) -> Option<u64> {
    let get_clock = |voter| match get_node(voter) {
        node if node == context.node => Some(own_ms),
        node => Some(context.peers.clocks.get_peer(node).filter(|it| is_usable(it))?.get_time()),
    };
    let voters = membership.voters.iter().chain(&membership.outgoing_voters);
    let clocks = voters.filter_map(|&voter| get_clock(voter));
    clocks.filter(|&ms| membership.is_quorum(|voter| get_clock(voter) >= Some(ms))).max()
}
