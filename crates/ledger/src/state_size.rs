//! The state that clients create in a shard, and that its nodes limit over all their replicas.

use std::iter::Sum;
use std::mem;

use bursa_protocol::{ClusterVersion, RESERVED_SHARD_HOLD_COUNT, SHARD_HOLD_COUNT_MAX};
use serde::{Deserialize, Serialize};

use crate::Ledger;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateSize {
    pub payroll_bytes: u64,
    pub hold_count: u64,
}

impl StateSize {
    /// The limit of a shard, and by default that of a node. A node of 4 GiB survives it.
    pub const MAX: Self = Self {
        payroll_bytes: 1 << 30,
        hold_count: (SHARD_HOLD_COUNT_MAX + RESERVED_SHARD_HOLD_COUNT) as u64,
    };

    /// From this version on, a node tells its peers how much it has free.
    pub const REPORT_VERSION: ClusterVersion = ClusterVersion(9);

    pub fn saturating_sub(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_sub)
    }

    /// Returns the lower value of each field.
    pub fn min(self, other: Self) -> Self {
        self.combine_fields(other, u64::min)
    }

    fn combine_fields(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            payroll_bytes: combine(self.payroll_bytes, other.payroll_bytes),
            hold_count: combine(self.hold_count, other.hold_count),
        }
    }
}

impl Sum for StateSize {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |sum, size| sum.combine_fields(size, u64::saturating_add))
    }
}

impl Ledger {
    pub fn get_state_size(&self) -> StateSize {
        StateSize {
            payroll_bytes: self.payroll.get_usage().get_total_bytes(),
            hold_count: self.holds.get_count() as u64,
        }
    }

    /// Returns the whole ledger, and leaves one without holds and payrolls, which must apply no entry.
    pub fn take_holds_and_payrolls(&mut self) -> Self {
        let (holds, payroll) = (mem::take(&mut self.holds), mem::take(&mut self.payroll));
        let mut ledger = self.clone();
        (ledger.holds, ledger.payroll) = (holds, payroll);
        ledger
    }
}
