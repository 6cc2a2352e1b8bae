//! A destination's two control loops: how much window it grants per block, and its base fee.

use bursa_protocol::Amount;

use crate::ledger::Ledger;
use crate::limits::Limits;
use crate::message::LosingBids;
use crate::policy::{CongestionPolicy, DestinationLoad};

/// Keeps random clusters of arrivals from looking like congestion when the quota is small.
const NOISE_MARGIN: u64 = 16;

#[derive(Clone, Debug)]
pub struct Congestion {
    policy: &'static dyn CongestionPolicy,
    /// Funded attempts that sources have reported, and receipts that arrived, in the open block.
    pub offered_count: u64,
    pub arrived_count: u64,
    /// The queue that would exist if every attempt were admitted, up to a cap. It ignores the real
    /// backlog, so catching up after an outage costs no fee.
    excess_demand: u64,
    /// The window that may still be granted before the next seal.
    pub allowance: u64,
    allowance_remainder: u64,
    /// Present while congested.
    pub base_fee: Option<Amount>,
}

impl Congestion {
    pub fn new(ledger: &Ledger, policy: &'static dyn CongestionPolicy, backlog: u64) -> Self {
        let base_fee = Some(ledger.progress.open_block.base_fee).filter(|&fee| fee > 0);
        Self {
            policy,
            offered_count: 0,
            arrived_count: 0,
            excess_demand: base_fee.map_or(0, |_| get_excess_cap(&ledger.limits)),
            // Repeated elections must not each add a quota to the backlog.
            allowance: ledger.limits.quota.saturating_sub(backlog),
            allowance_remainder: 0,
            base_fee,
        }
    }

    /// `offered_count` has accumulated over `report_blocks` block intervals.
    pub fn seal_block(
        &mut self,
        ledger: &Ledger,
        limits: &Limits,
        backlog: u64,
        report_blocks: u64,
        losing_bids: impl Iterator<Item = LosingBids>,
    ) {
        let demand = self.excess_demand + std::mem::take(&mut self.offered_count);
        self.excess_demand =
            demand.saturating_sub(limits.quota * report_blocks).min(get_excess_cap(limits));
        self.refill_allowance(limits, backlog);

        let base_fee = self.policy.compute_base_fee(DestinationLoad {
            quota: limits.quota,
            base_fee: self.base_fee.unwrap_or(0),
            backlog,
            arrived_count: std::mem::take(&mut self.arrived_count),
            is_congested: self.excess_demand > limits.quota + NOISE_MARGIN,
            losing_bids: losing_bids.filter(|bids| bids.count > 0).collect(),
        });
        self.base_fee = base_fee.map(|fee| fee.min(ledger.settings.target.fee_ceiling));
    }

    pub fn has_excess_demand(&self) -> bool {
        self.excess_demand > 0
    }

    /// Grants leave at the rate of the quota, so receipts return at that rate whatever the round
    /// trip is. The correction holds the backlog near half a block, which absorbs jitter. Its gain
    /// is divided by the round trip, which keeps the loop stable.
    fn refill_allowance(&mut self, limits: &Limits, backlog: u64) {
        let target_backlog = limits.quota / 2 + 1;
        let divisor = limits.round_trip_blocks + 1;
        let scaled = (limits.quota * divisor + target_backlog + self.allowance_remainder)
            .saturating_sub(backlog);
        (self.allowance, self.allowance_remainder) = (scaled / divisor, scaled % divisor);
    }
}

/// The cap makes congestion end within a few blocks of its cause.
fn get_excess_cap(limits: &Limits) -> u64 {
    limits.quota + NOISE_MARGIN + limits.quota.div_ceil(2)
}
