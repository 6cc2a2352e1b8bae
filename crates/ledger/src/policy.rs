//! The rule that prices and admits transfers to a congested shard.
//!
//! A node runs only [`WindowAndPrice`]. The simulator implements the trait for the rules of other
//! ledgers, to compare them on the same code. See journal/backpressure.md.

use std::cmp::Reverse;
use std::fmt::Debug;

use bursa_protocol::{Amount, ShardId};

use crate::message::LosingBids;

pub trait CongestionPolicy: Debug + Sync {
    /// Read once per leadership, so that the per-transfer path makes no dynamic call.
    fn get_admission_mode(&self) -> AllocationMode;

    /// Returns the destination's fee for the next block. With any fee, even zero, the destination
    /// reports to every source each block.
    fn compute_base_fee(&self, load: DestinationLoad) -> Option<Amount>;

    // The other methods are called only under `AllocationMode::Windowless`.

    /// Returns the fee of a transfer, or `None` to refuse it at any price.
    fn price_transfer(&self, load: &PairLoad) -> Option<Amount> {
        Some(load.base_fee)
    }

    /// Returns the pair's `state` after a transfer was saved.
    fn update_state_after_save(&self, load: &PairLoad) -> u64 {
        load.state
    }

    /// Returns the pair's `state` after the source sealed a block.
    fn update_state_after_seal(&self, load: &PairLoad) -> u64 {
        load.state
    }

    /// Returns how many saved receipts may be sent after an entry.
    fn get_forward_limit(&self, _load: &PairLoad, _is_seal: bool) -> u64 {
        u64::MAX
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AllocationMode {
    /// A window bounds the backlog, and the highest bids get it.
    Auction,
    /// The same window, but bids are ignored.
    WindowOnly,
    /// Nothing bounds the backlog, so the delay bound does not hold.
    Windowless,
}

/// What a destination knows when it seals a block.
#[derive(Clone, Debug)]
pub struct DestinationLoad {
    pub quota: u64,
    pub base_fee: Amount,
    pub backlog: u64,
    /// Receipts that arrived in the block.
    pub arrived_count: u64,
    /// Whether the sources have been offered more than the quota, beyond noise.
    pub is_congested: bool,
    /// Of each source's latest auction.
    pub losing_bids: Vec<LosingBids>,
}

/// What a source knows of one destination.
#[derive(Clone, Copy, Debug)]
pub struct PairLoad {
    pub source: ShardId,
    pub destination: ShardId,
    pub shard_count: u32,
    /// The source's open block.
    pub height: u64,
    pub quota: u64,
    pub fee_ceiling: Amount,
    /// As the destination last reported them.
    pub base_fee: Amount,
    pub backlog: u64,
    pub unacknowledged_count: u64,
    /// The policy's own value for the pair. It starts at zero, which means idle.
    pub state: u64,
}

/// A window bounds the backlog, and an auction decides who gets the window.
#[derive(Clone, Copy, Debug)]
pub struct WindowAndPrice;

impl CongestionPolicy for WindowAndPrice {
    fn get_admission_mode(&self) -> AllocationMode {
        AllocationMode::Auction
    }

    /// Returns one unit per block of work that is queued at the destination or at its sources.
    fn compute_base_fee(&self, load: DestinationLoad) -> Option<Amount> {
        let DestinationLoad { quota, base_fee: current, backlog, mut losing_bids, .. } = load;
        if !load.is_congested {
            return None;
        }
        let losing_count: u64 = losing_bids.iter().map(|bids| bids.count).sum();
        let target = (backlog + losing_count).div_ceil(quota);
        // The hysteresis keeps a quoted fee valid while the load is steady.
        let fee = if target >= 2 * current || 2 * target < current { target } else { current };

        // A fee above the bids would refuse everyone and idle the quota, so it must leave a block
        // of losing attempts able to pay.
        losing_bids.sort_unstable_by_key(|bids| Reverse(bids.median));
        let mut able_count = 0;
        let marginal = losing_bids.iter().find(|bids| {
            able_count += bids.count;
            able_count >= quota.min(losing_count)
        });
        Some(fee.min(marginal.map_or(0, |bids| bids.median)))
    }
}
