//! The choice of backpressure rule, and the rules of other ledgers that it is compared with.
//!
//! Only the default is for production. The others exist for `bursa simulate --policy`; the ones
//! without a window cannot bound the credit delay. See journal/backpressure.md.

use std::fmt;
use std::str::FromStr;

use bursa_protocol::{Amount, ShardId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Policy {
    /// A window bounds the backlog, and an auction decides who gets the window.
    #[default]
    WindowAndPrice,
    /// Keeps the bound and charges nothing, but an urgent transfer cannot outbid a flood.
    WindowOnly,
    NoControl,
    /// The price moves by up to one eighth per block.
    Eip1559,
    /// The price is exponential in the backlog.
    Eip4844,
    /// Each source's price grows with its own outbox.
    Polkadot,
    /// NEAR's NEP-539 as specified: sources refuse above a backlog threshold.
    Nep539,
    /// NEP-539 with the constants of protocol version 79.
    Nep539Latest,
}

/// The scale of fixed-point factors.
const ONE: u64 = 1 << 16;

impl Policy {
    pub const ALL: [Self; 8] = [
        Self::WindowAndPrice,
        Self::WindowOnly,
        Self::NoControl,
        Self::Eip1559,
        Self::Eip4844,
        Self::Polkadot,
        Self::Nep539,
        Self::Nep539Latest,
    ];

    pub const fn get_name(self) -> &'static str {
        match self {
            Self::WindowAndPrice => "window-and-price",
            Self::WindowOnly => "window-only",
            Self::NoControl => "no-control",
            Self::Eip1559 => "eip-1559",
            Self::Eip4844 => "eip-4844",
            Self::Polkadot => "polkadot",
            Self::Nep539 => "nep-539",
            Self::Nep539Latest => "nep-539-latest",
        }
    }

    /// Whether the policy keeps the published bound on the credit delay.
    pub const fn has_window(self) -> bool {
        matches!(self, Self::WindowAndPrice | Self::WindowOnly)
    }

    /// Returns the backlogs, in quotas, at which NEP-539 refuses and at which it is saturated.
    pub(crate) const fn get_near_thresholds(self) -> Option<NearThresholds> {
        match self {
            Self::Nep539 => Some(NearThresholds { refusal_quotas: 5, full_quotas: 20 }),
            Self::Nep539Latest => Some(NearThresholds { refusal_quotas: 320, full_quotas: 400 }),
            _ => None,
        }
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl FromStr for Policy {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|policy| policy.get_name() == name).ok_or_else(|| {
            let names = Self::ALL.map(Self::get_name).join(", ");
            format!("policy is {name:?}, but must be one of {names}")
        })
    }
}

// The original rules have a minimum price of 1. Here a fee is the price less 1, so that an idle
// destination is free under every policy.

/// Returns the next fee, with the quota as target and `arrived_count` clamped to twice that.
pub(crate) fn get_eip_1559_fee(fee: Amount, arrived_count: u64, quota: u64) -> Amount {
    let price = fee + 1;
    let step = price * arrived_count.min(2 * quota).abs_diff(quota) / quota / 8;
    // The step down is at least 1 too: at these small prices, it would otherwise round to zero.
    match arrived_count.cmp(&quota) {
        std::cmp::Ordering::Greater => fee + step.max(1),
        std::cmp::Ordering::Equal => fee,
        std::cmp::Ordering::Less => fee.saturating_sub(step.max(1)),
    }
}

/// Returns `exp(backlog / (8.49 * quota)) - 1`, summed as a Taylor series.
pub(crate) fn get_eip_4844_fee(backlog: u64, quota: u64) -> Amount {
    // A larger exponent exceeds every fee ceiling.
    let exponent = (backlog * ONE / quota * 100 / 849).min(23 * ONE);
    let (mut sum, mut term) = (0, u128::from(ONE));
    for index in 1.. {
        term = term * u128::from(exponent) / (u128::from(ONE) * index);
        if term == 0 {
            break;
        }
        sum += term;
    }
    sum as u64 / ONE
}

/// Polkadot's delivery fee factor for one pair, with one quota as the queue threshold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FeeFactor {
    /// The factor less 1, in fixed point.
    surcharge: u64,
}

impl FeeFactor {
    pub fn get_fee(self) -> Amount {
        self.surcharge / ONE
    }

    /// Called for each receipt that is queued above the threshold.
    pub fn increase(&mut self, fee_ceiling: Amount) {
        self.surcharge = ((self.surcharge + ONE) * 105 / 100 - ONE).min(fee_ceiling * ONE);
    }

    /// Called for each block that ends at or below the threshold.
    pub fn decrease(&mut self) {
        self.surcharge = ((self.surcharge + ONE) * 100 / 105).saturating_sub(ONE);
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct NearThresholds {
    pub refusal_quotas: u64,
    full_quotas: u64,
}

impl NearThresholds {
    /// Returns how many receipts `source` may forward per block. A saturated destination accepts
    /// from one source, `allowed_source`.
    pub fn get_forward_limit(
        self,
        backlog: u64,
        quota: u64,
        source: ShardId,
        allowed_source: ShardId,
    ) -> u64 {
        if backlog < self.full_quotas * quota {
            300 * quota - 299 * backlog / self.full_quotas
        } else if source == allowed_source {
            quota
        } else {
            0
        }
    }
}
