//! Limits on what an account pays per day and per month.

use serde::{Deserialize, Serialize};

use crate::Amount;

/// A calendar period in UTC, by the times of the shard's log entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LimitPeriod {
    Day,
    Month,
}

/// The most that an account may use in each period, indexed like [`LimitPeriod::ALL`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DebitLimits(pub [Option<Amount>; LimitPeriod::ALL.len()]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountLimits {
    /// Advances with each write of the limits, and jumps at each recovery of the shard.
    pub version: u64,
    /// The shortest period first.
    pub debit_limits: Vec<LimitStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitStatus {
    pub period: LimitPeriod,
    pub amount: Amount,
    /// The payments of the current period, the open holds, and what payroll runs have reserved.
    pub used: Amount,
    pub period_end_unix_ms: u64,
}

impl LimitPeriod {
    pub const ALL: [Self; 2] = [Self::Day, Self::Month];

    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Day => "day",
            Self::Month => "month",
        }
    }
}

impl AccountLimits {
    /// Returns the most that the account may still pay or hold.
    pub fn get_remaining(&self) -> Amount {
        let remaining = self.debit_limits.iter().map(|it| it.amount.saturating_sub(it.used));
        remaining.min().unwrap_or(Amount::MAX)
    }
}
