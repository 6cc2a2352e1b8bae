//! Chooses the lane of a follower's appends, so that they do not delay those of other shards.
//!
//! A lagging follower gets them on [`Lane::Backlog`], a few at a time. It may be sent as much as the
//! log grows, and beyond that what the node's bulk budget allows.

use crate::Lane;
use crate::bulk::{BulkBudget, Priority};
use crate::raft_group::APPENDS_IN_FLIGHT_MAX;

const BACKLOG_APPENDS_IN_FLIGHT_MAX: usize = 4;

/// About 1 ms of a connection between machines.
const LARGE_APPEND_BYTES_MIN: usize = 128 << 10;

/// Repeating a smaller probe with each heartbeat costs less than asking whether it was lost.
const LARGE_PROBE_BYTES_MIN: usize = 4 << 10;

/// A leader's state for one follower.
pub struct FollowerFlow {
    /// A follower lags if it lacks more committed entries than this.
    lag_bytes_max: usize,
    is_lagging: bool,
    /// The lane of the last append.
    lane: Lane,
    growth_credit_bytes: usize,
    /// The index before the entries of the last append, if that is a large probe in flight.
    probe_index: Option<u64>,
}

/// An append that is about to be sent.
pub struct Append {
    pub entry_bytes: usize,
    /// No commit waits for its entries.
    pub is_committed: bool,
    /// The follower has acknowledged every entry before them.
    pub follows_acknowledged: bool,
}

impl FollowerFlow {
    pub fn new(lag_bytes_max: usize) -> Self {
        Self {
            lag_bytes_max,
            is_lagging: false,
            lane: Lane::Data,
            growth_credit_bytes: 0,
            probe_index: None,
        }
    }

    /// Takes the committed entries that the follower lacks, and the log's growth since the last call.
    pub fn record_lag(&mut self, lag_bytes: usize, growth_bytes: usize) {
        self.is_lagging = lag_bytes > self.lag_bytes_max;
        // The limit covers two ticks of growth, so that credit is not lost between them.
        let credit_max = self.lag_bytes_max.max(2 * growth_bytes);
        self.growth_credit_bytes = (self.growth_credit_bytes + growth_bytes).min(credit_max);
    }

    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    /// Returns the lane for `append`, and charges it if the follower lags.
    pub fn route_append(&mut self, append: &Append, budget: &BulkBudget) -> Lane {
        // The first append of a backlog comes before the next measurement, and so would the rest.
        self.is_lagging |= append.is_committed && append.entry_bytes > self.lag_bytes_max / 8;
        if self.is_lagging {
            let credited_bytes = self.growth_credit_bytes.min(append.entry_bytes);
            self.growth_credit_bytes -= credited_bytes;
            budget.charge_bytes(append.entry_bytes - credited_bytes);
        }
        // While large appends are in flight, one on another lane would overtake them. The follower
        // would reject it, and Raft would send them all again.
        if append.follows_acknowledged || self.lane == Lane::Data {
            self.lane = match append.entry_bytes {
                _ if self.is_lagging => Lane::Backlog,
                LARGE_APPEND_BYTES_MIN.. => Lane::Large,
                _ => Lane::Data,
            };
        }
        self.lane
    }

    /// Takes each routed append. `probe_index` is the index before its entries, if it is a probe.
    pub fn record_probe(&mut self, probe_index: Option<u64>, append: &Append) {
        self.probe_index = probe_index.filter(|_| append.entry_bytes >= LARGE_PROBE_BYTES_MIN);
    }

    /// Returns the lane of the probe after `probe_index`, if it is in flight. A repetition without
    /// entries follows it there, and its acknowledgement shows that the entries were lost.
    pub fn find_probe_in_flight(&self, probe_index: Option<u64>) -> Option<Lane> {
        (probe_index.is_some() && probe_index == self.probe_index).then_some(self.lane)
    }

    pub fn record_acknowledgement(&mut self, index: u64) {
        self.probe_index.take_if(|probe_index| index >= *probe_index);
    }

    /// Returns how many appends may be in flight. `is_needed` says that commits wait for it.
    pub fn get_append_limit(&self, is_needed: bool, budget: &BulkBudget) -> usize {
        if !self.is_lagging {
            APPENDS_IN_FLIGHT_MAX
        } else if self.lane == Lane::Large {
            // Only an append with none before it can leave the lane, where it delays other shards.
            1
        } else if is_needed || self.growth_credit_bytes > 0 || budget.is_available(Priority::High) {
            BACKLOG_APPENDS_IN_FLIGHT_MAX
        } else {
            0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn create_append(entry_bytes: usize, is_committed: bool, follows_acknowledged: bool) -> Append {
        Append { entry_bytes, is_committed, follows_acknowledged }
    }

    #[test]
    fn a_backlog_has_its_own_lane_until_none_of_it_is_in_flight() {
        let (mut flow, budget) = (FollowerFlow::new(8 * MIB), BulkBudget::default());
        assert_eq!(flow.route_append(&create_append(1000, true, true), &budget), Lane::Data);
        assert_eq!(flow.route_append(&create_append(2 * MIB, true, true), &budget), Lane::Backlog);
        assert_eq!(flow.get_append_limit(false, &budget), BACKLOG_APPENDS_IN_FLIGHT_MAX);
        flow.record_lag(MIB, 0);
        assert_eq!(flow.get_append_limit(false, &budget), APPENDS_IN_FLIGHT_MAX);
        assert_eq!(flow.route_append(&create_append(MIB, false, false), &budget), Lane::Backlog);
        assert_eq!(flow.route_append(&create_append(1000, false, true), &budget), Lane::Data);
    }

    #[test]
    fn large_appends_have_their_own_lane_until_none_of_them_is_in_flight() {
        let (mut flow, budget) = (FollowerFlow::new(8 * MIB), BulkBudget::default());
        assert_eq!(flow.route_append(&create_append(MIB, false, false), &budget), Lane::Large);
        assert_eq!(flow.route_append(&create_append(1000, false, false), &budget), Lane::Large);
        flow.record_lag(9 * MIB, 0);
        assert_eq!(flow.route_append(&create_append(MIB, true, false), &budget), Lane::Large);
        assert_eq!(flow.get_append_limit(true, &budget), 1);
        assert_eq!(flow.route_append(&create_append(MIB, true, true), &budget), Lane::Backlog);
        flow.record_lag(0, 0);
        assert_eq!(flow.route_append(&create_append(1000, false, true), &budget), Lane::Data);
    }

    #[test]
    fn without_budget_a_follower_gets_the_growth_of_the_log_or_what_commits_wait_for() {
        let (mut flow, budget) = (FollowerFlow::new(8 * MIB), BulkBudget::default());
        budget.charge_bytes(1000 * MIB);
        flow.record_lag(50 * MIB, 6 * MIB);
        let mut sent_bytes = 0;
        while flow.get_append_limit(false, &budget) > 0 {
            flow.route_append(&create_append(2 * MIB, true, false), &budget);
            sent_bytes += 2 * MIB;
        }
        assert_eq!(sent_bytes, 6 * MIB);
        assert_eq!(flow.get_append_limit(true, &budget), BACKLOG_APPENDS_IN_FLIGHT_MAX);
    }
}
