//! The congestion policies of other ledgers, for comparison with the one that a node runs.
//!
//! Their minimum price is 1. Here a fee is the price less 1, so that an idle destination is free
//! under every policy. See journal/backpressure.md.

use std::fmt;
use std::str::FromStr;

use bursa_ledger::{AllocationMode, CongestionPolicy, DestinationLoad, PairLoad, WindowAndPrice};
use bursa_protocol::Amount;

/// The scale of fixed-point factors.
const ONE: u64 = 1 << 16;

/// Names each [`CongestionPolicy`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Policy {
    #[default]
    WindowAndPrice,
    WindowOnly,
    NoControl,
    Eip1559,
    Eip4844,
    Polkadot,
    Nep539,
    Nep539Latest,
}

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

    pub const fn get_implementation(self) -> &'static dyn CongestionPolicy {
        match self {
            Self::WindowAndPrice => &WindowAndPrice,
            Self::WindowOnly => &WindowOnly,
            Self::NoControl => &NoControl,
            Self::Eip1559 => &Eip1559,
            Self::Eip4844 => &Eip4844,
            Self::Polkadot => &Polkadot,
            Self::Nep539 => &Nep539 { refusal_quotas: 5, full_quotas: 20 },
            // The constants of protocol version 79.
            Self::Nep539Latest => &Nep539 { refusal_quotas: 320, full_quotas: 400 },
        }
    }

    /// Whether the policy keeps the published bound on the credit delay.
    pub fn has_window(self) -> bool {
        self.get_implementation().get_admission_mode() != AllocationMode::Windowless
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

/// Keeps the bound and charges nothing, but an urgent transfer cannot outbid a flood.
#[derive(Debug)]
struct WindowOnly;

impl CongestionPolicy for WindowOnly {
    fn get_admission_mode(&self) -> AllocationMode {
        AllocationMode::WindowOnly
    }

    fn compute_base_fee(&self, load: DestinationLoad) -> Option<Amount> {
        load.is_congested.then_some(0)
    }
}

#[derive(Debug)]
struct NoControl;

impl CongestionPolicy for NoControl {
    fn get_admission_mode(&self) -> AllocationMode {
        AllocationMode::Windowless
    }

    fn compute_base_fee(&self, _: DestinationLoad) -> Option<Amount> {
        None
    }
}

/// The price moves by up to one eighth per block. The quota is the target, and the arrivals are
/// clamped to twice that.
#[derive(Debug)]
struct Eip1559;

impl CongestionPolicy for Eip1559 {
    fn get_admission_mode(&self) -> AllocationMode {
        AllocationMode::Windowless
    }

    fn compute_base_fee(&self, load: DestinationLoad) -> Option<Amount> {
        let DestinationLoad { base_fee: fee, arrived_count, quota, .. } = load;
        let price = fee + 1;
        let step = price * arrived_count.min(2 * quota).abs_diff(quota) / quota / 8;
        // The step down is at least 1 too: at these small prices, it would otherwise round to zero.
        let fee = match arrived_count.cmp(&quota) {
            std::cmp::Ordering::Greater => fee + step.max(1),
            std::cmp::Ordering::Equal => fee,
            std::cmp::Ordering::Less => fee.saturating_sub(step.max(1)),
        };
        (fee > 0).then_some(fee)
    }
}

/// The price is `exp(backlog / (8.49 * quota))`, summed as a Taylor series.
#[derive(Debug)]
struct Eip4844;

impl CongestionPolicy for Eip4844 {
    fn get_admission_mode(&self) -> AllocationMode {
        AllocationMode::Windowless
    }

    fn compute_base_fee(&self, load: DestinationLoad) -> Option<Amount> {
        let DestinationLoad { backlog, quota, .. } = load;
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
        Some(sum as u64 / ONE).filter(|&fee| fee > 0)
    }
}

/// Each source's price grows with its own outbox, with one quota as the threshold. A pair's state
/// is its delivery fee factor less 1, in fixed point.
#[derive(Debug)]
struct Polkadot;

impl CongestionPolicy for Polkadot {
    fn get_admission_mode(&self) -> AllocationMode {
        AllocationMode::Windowless
    }

    fn compute_base_fee(&self, _: DestinationLoad) -> Option<Amount> {
        None
    }

    fn price_transfer(&self, load: &PairLoad) -> Option<Amount> {
        Some(load.state / ONE)
    }

    fn update_state_after_save(&self, load: &PairLoad) -> u64 {
        let increased = ((load.state + ONE) * 105 / 100 - ONE).min(load.fee_ceiling * ONE);
        if load.unacknowledged_count > load.quota { increased } else { load.state }
    }

    fn update_state_after_seal(&self, load: &PairLoad) -> u64 {
        let decreased = ((load.state + ONE) * 100 / 105).saturating_sub(ONE);
        if load.unacknowledged_count > load.quota { load.state } else { decreased }
    }
}

/// NEAR's rule, with the backlogs at which sources refuse and at which the destination is saturated.
#[derive(Debug)]
struct Nep539 {
    refusal_quotas: u64,
    full_quotas: u64,
}

impl CongestionPolicy for Nep539 {
    fn get_admission_mode(&self) -> AllocationMode {
        AllocationMode::Windowless
    }

    /// A zero fee makes the destination broadcast its backlog.
    fn compute_base_fee(&self, load: DestinationLoad) -> Option<Amount> {
        (load.backlog > 0).then_some(0)
    }

    fn price_transfer(&self, load: &PairLoad) -> Option<Amount> {
        (load.backlog < self.refusal_quotas * load.quota).then_some(0)
    }

    /// A saturated destination accepts one quota per block, from one source in turn.
    fn get_forward_limit(&self, load: &PairLoad, is_seal: bool) -> u64 {
        let turn = (load.height + u64::from(load.destination)) % u64::from(load.shard_count);
        if load.backlog < self.full_quotas * load.quota {
            300 * load.quota - 299 * load.backlog / self.full_quotas
        } else if is_seal && turn == u64::from(load.source) {
            load.quota
        } else {
            0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn policy_names_round_trip() {
        for policy in Policy::ALL {
            assert_eq!(policy.to_string().parse(), Ok(policy));
        }
        assert!("fifo".parse::<Policy>().unwrap_err().contains("window-and-price"));
    }
}
