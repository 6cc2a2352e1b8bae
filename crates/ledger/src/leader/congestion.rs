//! A destination's two control loops: how much window it grants per block, and its base fee.

use std::cmp::Reverse;

use bursa_protocol::Amount;

use crate::ledger::Ledger;
use crate::limits::Limits;
use crate::message::LosingBids;
use crate::policy::{Policy, get_eip_1559_fee, get_eip_4844_fee};

/// Keeps random clusters of arrivals from looking like congestion when the quota is small.
const NOISE_MARGIN: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Congestion {
    policy: Policy,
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
    pub fn new(ledger: &Ledger, policy: Policy, backlog: u64) -> Self {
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

    /// `elapsed_blocks` is the number of block intervals since the previous seal.
    pub fn seal_block(
        &mut self,
        ledger: &Ledger,
        backlog: u64,
        elapsed_blocks: u64,
        losing_bids: impl Iterator<Item = LosingBids>,
    ) {
        let limits = &ledger.limits;
        let demand = self.excess_demand + std::mem::take(&mut self.offered_count);
        self.excess_demand =
            demand.saturating_sub(limits.quota * elapsed_blocks).min(get_excess_cap(limits));
        self.refill_allowance(limits, backlog);

        let is_congested = self.excess_demand > limits.quota + NOISE_MARGIN;
        let arrived_count = std::mem::take(&mut self.arrived_count);
        let fee = self.base_fee.unwrap_or(0);
        let priced = |fee: Amount| Some(fee).filter(|&fee| fee > 0);
        let base_fee = match self.policy {
            Policy::WindowAndPrice => is_congested
                .then(|| get_base_fee(fee, backlog, losing_bids.collect(), limits.quota)),
            Policy::WindowOnly => is_congested.then_some(0),
            Policy::NoControl | Policy::Polkadot => None,
            Policy::Eip1559 => priced(get_eip_1559_fee(fee, arrived_count, limits.quota)),
            Policy::Eip4844 => priced(get_eip_4844_fee(backlog, limits.quota)),
            // A zero fee makes the destination broadcast its backlog.
            Policy::Nep539 | Policy::Nep539Latest => (backlog > 0).then_some(0),
        };
        self.base_fee = base_fee.map(|fee| fee.min(ledger.config.fee_ceiling));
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

/// Returns one unit per block of work that is queued here or at the sources.
fn get_base_fee(
    current: Amount,
    backlog: u64,
    mut losing_bids: Vec<LosingBids>,
    quota: u64,
) -> Amount {
    let losing_count: u64 = losing_bids.iter().map(|bids| bids.count).sum();
    let target = (backlog + losing_count).div_ceil(quota);
    // The hysteresis keeps a quoted fee valid while the load is steady.
    let fee = if target >= 2 * current || 2 * target < current { target } else { current };

    // A fee above the bids would refuse everyone and idle the quota, so it must leave a block of
    // losing attempts able to pay.
    losing_bids.sort_unstable_by_key(|bids| Reverse(bids.median));
    let mut able_count = 0;
    let marginal = losing_bids.iter().find(|bids| {
        able_count += bids.count;
        able_count >= quota.min(losing_count)
    });
    fee.min(marginal.map_or(0, |bids| bids.median))
}
