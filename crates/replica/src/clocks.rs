//! Keeps one node's wall clock from moving a shard's time, which can never go back.

use std::collections::BTreeMap;

use bursa_protocol::{ClusterVersion, NodeId, Time};

use crate::context::NodeContext;
use crate::message::ClockReport;
use crate::raft_types::{Membership, get_node};

/// From this version on, nodes report their clocks.
pub const CLOCK_REPORT_VERSION: ClusterVersion = ClusterVersion(9);

/// A leader's clock may differ this much from that of its voters, whose reports take time to arrive.
const CLOCK_TOLERANCE_MS: u64 = 2000;

/// The clocks of this node and its peers.
///
/// Two voters alone cannot tell which of their clocks is right, and the slower one decides. So a clock that is
/// known to be behind gets a correction: it went back, or a majority has contradicted it. No correction takes a
/// clock past another node's.
#[derive(Clone, Default)]
pub struct Clocks {
    peers: BTreeMap<NodeId, PeerClock>,
    last_own_ms: u64,
    own_correction_ms: u64,
    /// This node's corrected clock at the last tick, or 0 without a correction.
    own_floor_ms: u64,
}

#[derive(Clone, Copy)]
struct PeerClock {
    report: ClockReport,
    correction_ms: u64,
    /// The report was ahead of this node's clock, so it may be wrong however old it gets.
    was_ahead: bool,
}

impl PeerClock {
    fn is_recent(&self, own_ms: u64) -> bool {
        self.report.echo_unix_ms.is_some_and(|echo_ms| is_close(echo_ms, own_ms))
    }
}

fn is_close(left_ms: u64, right_ms: u64) -> bool {
    left_ms.abs_diff(right_ms) <= CLOCK_TOLERANCE_MS
}

impl Clocks {
    pub fn create_report(&self, peer: NodeId, unix_ms: u64) -> ClockReport {
        ClockReport { unix_ms, echo_unix_ms: self.peers.get(&peer).map(|it| it.report.unix_ms) }
    }

    pub fn record_report(&mut self, peer: NodeId, report: ClockReport, own_ms: u64) {
        let own_ms = own_ms.max(self.own_floor_ms);
        let correction_ms = self.peers.get(&peer).map_or(0, |previous| {
            let step_ms = previous.report.unix_ms.saturating_sub(report.unix_ms);
            previous
                .correction_ms
                .saturating_add(step_ms)
                .min(own_ms.saturating_sub(report.unix_ms))
        });
        let was_ahead = report.unix_ms > own_ms.saturating_add(CLOCK_TOLERANCE_MS);
        self.peers.insert(peer, PeerClock { report, correction_ms, was_ahead });
    }
}

pub fn tick_clocks(context: &mut NodeContext) {
    let (own_ms, now) = (context.now.unix_ms, context.get_time());
    let mut clocks = std::mem::take(&mut context.peers.clocks);
    let step_ms = std::mem::replace(&mut clocks.last_own_ms, own_ms).saturating_sub(own_ms);
    clocks.own_correction_ms = clocks.own_correction_ms.saturating_add(step_ms);
    let mut recent = Vec::from_iter(clocks.peers.iter_mut().filter_map(|(&node, clock)| {
        (clock.is_recent(own_ms) && context.peers.get(node).is_reachable(now)).then_some(clock)
    }));
    let mut values =
        Vec::from_iter(recent.iter().map(|clock| clock.report.unix_ms).chain([own_ms]));
    values.sort_unstable();
    let (median_ms, latest_ms) = (values[(values.len() - 1) / 2], values[values.len() - 1]);
    let agreeing_count = values.iter().filter(|&&it| is_close(it, median_ms)).count();
    // A smaller lag may be the age of a report.
    let get_lag =
        |unix_ms| Some(median_ms.saturating_sub(unix_ms)).filter(|&it| it > CLOCK_TOLERANCE_MS);
    if agreeing_count > (values.len() / 2).max(1) {
        clocks.own_correction_ms = get_lag(own_ms).unwrap_or(0);
        recent.iter_mut().for_each(|it| it.correction_ms = get_lag(it.report.unix_ms).unwrap_or(0));
    }
    clocks.own_floor_ms = 0;
    if !recent.is_empty() {
        clocks.own_correction_ms = clocks.own_correction_ms.min(latest_ms - own_ms);
        if clocks.own_correction_ms > CLOCK_TOLERANCE_MS {
            clocks.own_floor_ms = own_ms + clocks.own_correction_ms;
        }
    }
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
    let own_ms = context.now.unix_ms.max(context.peers.clocks.own_floor_ms);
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
        node => {
            let clock = context.peers.clocks.peers.get(&node).filter(|it| is_usable(it))?;
            Some(clock.report.unix_ms.saturating_add(clock.correction_ms))
        }
    };
    let voters = membership.voters.iter().chain(&membership.outgoing_voters);
    let clocks = voters.filter_map(|&voter| get_clock(voter));
    clocks.filter(|&ms| membership.is_quorum(|voter| get_clock(voter) >= Some(ms))).max()
}
