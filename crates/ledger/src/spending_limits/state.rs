//! The limits of a shard's accounts, and what each has paid since it first had one.

use std::hash::{Hash, Hasher};

use bursa_protocol::*;
use chrono::{DateTime, Datelike};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::dense_map::DenseMap;
use crate::ledger::Ledger;

const DAY_MS: u64 = 24 * 3600 * 1000;

/// One value per element of [`LimitPeriod::ALL`].
pub type ByPeriod<T> = [T; LimitPeriod::ALL.len()];

/// An account stays in it without limits, so that removing them resets nothing.
#[derive(Clone, Debug, Default)]
pub struct SpendingLimits(pub(super) DenseMap<AccountId, LimitState>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LimitState {
    /// Relative to [`crate::accounts::Accounts::get_version_base`].
    pub(super) version: u64,
    pub limits: DebitLimits,
    /// In the periods that have `last_payment_unix_ms`.
    paid: ByPeriod<Amount>,
    last_payment_unix_ms: u64,
}

/// The periods that have one time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Calendar {
    pub unix_ms: u64,
    pub starts_ms: ByPeriod<u64>,
    ends_ms: ByPeriod<u64>,
}

impl Calendar {
    pub fn new(unix_ms: u64) -> Self {
        // A clock beyond the range of dates gets months of one day.
        let time = DateTime::from_timestamp((unix_ms / 1000) as i64, 0);
        let (day, day_count) = time.map_or((1, 1), |it| (it.day(), it.num_days_in_month()));
        let day_start_ms = unix_ms - unix_ms % DAY_MS;
        let month_start_ms = day_start_ms - u64::from(day - 1) * DAY_MS;
        let month_end_ms = month_start_ms.saturating_add(u64::from(day_count) * DAY_MS);
        let ends_ms = [day_start_ms.saturating_add(DAY_MS), month_end_ms];
        Self { unix_ms, starts_ms: [day_start_ms, month_start_ms], ends_ms }
    }
}

/// Returns what the record at `index` pays of its payer's limits. Fees are not counted.
#[inline]
pub fn get_counted_payment(records: &RecordBatch, index: usize) -> Amount {
    let is_counted = records.kind[index].debits_payer() && !records.details.get(index).is_seizure;
    if is_counted { records.amount[index] } else { 0 }
}

impl LimitState {
    fn get_paid(&self, calendar: &Calendar) -> ByPeriod<Amount> {
        let is_current = calendar.starts_ms.map(|start_ms| start_ms <= self.last_payment_unix_ms);
        std::array::from_fn(|period| if is_current[period] { self.paid[period] } else { 0 })
    }

    pub(super) fn add_payment(&mut self, amount: Amount, calendar: &Calendar) {
        self.paid = self.get_paid(calendar).map(|paid| paid.saturating_add(amount));
        self.last_payment_unix_ms = calendar.unix_ms;
    }
}

impl SpendingLimits {
    pub fn is_empty(&self) -> bool {
        self.0.as_slice().is_empty()
    }

    #[inline]
    pub fn get(&self, account: AccountId) -> Option<&LimitState> {
        self.0.get(account)
    }
}

impl Ledger {
    /// Returns the payments in the periods of `calendar`, plus the open holds.
    pub(crate) fn get_limit_usage(
        &self,
        account: AccountId,
        state: &LimitState,
        calendar: &Calendar,
    ) -> ByPeriod<Amount> {
        let held = self.holds.get_total(account).amount;
        state.get_paid(calendar).map(|paid| paid.saturating_add(held))
    }

    /// Returns `None` for an unknown account.
    pub(crate) fn get_limits(&self, account: AccountId) -> Option<AccountLimits> {
        self.accounts.get_balance(account)?;
        let state = self.spending_limits.get(account).copied().unwrap_or_default();
        let calendar = Calendar::new(self.get_stamp().unix_ms);
        let usage = self.get_limit_usage(account, &state, &calendar);
        let reserved = self.payroll.runs.reserved.get(&account).copied().unwrap_or(0);
        let get_status = |period: LimitPeriod| {
            let (amount, index) = (state.limits.0[period as usize]?, period as usize);
            let used = usage[index].saturating_add(reserved);
            Some(LimitStatus { period, amount, used, period_end_unix_ms: calendar.ends_ms[index] })
        };
        Some(AccountLimits {
            version: self.accounts.get_version_base().wrapping_add(state.version),
            debit_limits: LimitPeriod::ALL.into_iter().filter_map(get_status).collect(),
        })
    }
}

impl PartialEq for SpendingLimits {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_slice() == other.0.as_slice()
    }
}

impl Eq for SpendingLimits {}

impl Hash for SpendingLimits {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.as_slice().hash(state);
    }
}

impl Serialize for SpendingLimits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.as_slice().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SpendingLimits {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut limits = Self::default();
        for (account, state) in Vec::deserialize(deserializer)? {
            limits.0.get_or_insert(account, state);
        }
        Ok(limits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periods_are_calendar_days_and_months_in_utc() {
        // 2028-02-01, 2028-02-29 and 2028-03-01.
        let [february, leap_day, march] = [21_215, 21_243, 21_244].map(|day| day * DAY_MS);
        let get_bounds =
            |unix_ms| (Calendar::new(unix_ms).starts_ms, Calendar::new(unix_ms).ends_ms);
        assert_eq!(get_bounds(march - 1), ([leap_day, february], [march, march]));
        assert_eq!(get_bounds(march), ([march, march], [march + DAY_MS, march + 31 * DAY_MS]));
        assert_eq!(get_bounds(u64::MAX).1, [u64::MAX; 2]);
    }
}
