//! What the entry that is being built, and those in flight, use of their payers' spending limits.

use std::collections::BTreeSet;

use bursa_protocol::{AccountId, Amount, HoldState, RecordBatch, RecordKind};
use hashbrown::HashMap;

use super::{EntryBuilder, TransferContext};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::spending_limits::{Calendar, SpendingLimits, get_counted_payment};

/// Derived from the entry's records when a limited payer needs it, so no kind of record can be
/// missed, and a shard without limits does no work.
#[derive(Clone, Default)]
pub struct EntrySpending {
    calendar: Calendar,
    /// Of the limited accounts, in the first `counted_length` records.
    changes: HashMap<AccountId, UsageChange>,
    counted_length: usize,
    /// The accounts whose limits the entry may change.
    pub changed_limits: BTreeSet<AccountId>,
}

#[derive(Clone, Copy, Default)]
struct UsageChange {
    paid: i128,
    held: i128,
}

impl EntrySpending {
    pub fn new(limits: &SpendingLimits, unix_ms: u64) -> Self {
        let calendar = if limits.is_empty() { Calendar::default() } else { Calendar::new(unix_ms) };
        Self { calendar, ..Self::default() }
    }

    /// Makes the changes those of the first `length` of `records`.
    pub(super) fn count_prefix(
        &mut self,
        limits: &SpendingLimits,
        records: &RecordBatch,
        length: usize,
    ) {
        if limits.is_empty() {
            return;
        }
        let previous_length = std::mem::replace(&mut self.counted_length, length);
        let sign = if length < previous_length { -1 } else { 1 };
        for index in length.min(previous_length)..length.max(previous_length) {
            if limits.get(records.from[index]).is_none() {
                continue;
            }
            let change = self.changes.entry(records.from[index]).or_default();
            let amount = sign * i128::from(records.amount[index]);
            match records.kind[index] {
                RecordKind::Hold(HoldState::Held) => change.held += amount,
                RecordKind::Hold(_) => change.held -= amount,
                _ => change.paid += sign * i128::from(get_counted_payment(records, index)),
            }
        }
    }
}

impl EntryBuilder<'_> {
    /// Returns whether the limits would allow the transfer after its payer has paid `waiting_amount`.
    pub fn is_within_limits(&mut self, context: &TransferContext, waiting_amount: Amount) -> bool {
        let rules = self.rules;
        let get_limit = |payer| self.get_remaining_limit(payer).saturating_sub(waiting_amount);
        rules.check_limits(context, get_limit).is_ok()
    }

    /// Returns the most that the limits of `payer` allow it to pay or hold now.
    #[inline(never)]
    pub fn get_remaining_limit(&mut self, payer: AccountId) -> Amount {
        let (limits, records) = (&self.ledger.spending_limits, self.records.get_records());
        let Some(state) = limits.get(payer) else { return Amount::MAX };
        self.spending.count_prefix(limits, records, records.get_length());
        let (calendar, reserved) =
            (self.spending.calendar, self.balances.reservations.get_sum(payer));
        let applied = self.ledger.get_limit_usage(payer, state, &calendar);
        let mut usage = applied.map(|used| i128::from(used) + i128::from(reserved));
        let entries = self.in_flight.get_spending().chain([&self.spending]);
        for entry in entries.filter(|_| !is_injected(InjectedBug::UnappliedSpendingIgnored)) {
            let Some(UsageChange { paid, held }) = entry.changes.get(&payer) else { continue };
            for (used, start_ms) in usage.iter_mut().zip(calendar.starts_ms) {
                *used += held + if start_ms <= entry.calendar.unix_ms { *paid } else { 0 };
            }
        }
        let remaining = state.limits.0.into_iter().zip(usage);
        let remaining = remaining.filter_map(|(limit, used)| Some(i128::from(limit?) - used));
        remaining.min().map_or(Amount::MAX, |remaining| remaining.max(0) as Amount)
    }
}
