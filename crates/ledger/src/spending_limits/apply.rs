//! Applies a change of limits, and counts payments against them.

use bursa_protocol::{AccountId, DebitLimits, RecordBatch};

use super::state::{Calendar, LimitState, get_counted_payment};
use crate::ledger::Ledger;
use crate::ledger::apply::{Result, create_violation, ensure};

impl Ledger {
    pub(crate) fn set_limits(&mut self, account: AccountId, limits: DebitLimits) -> Result {
        ensure!(
            self.accounts.get_balance(account).is_some(),
            "the limits of {account} have no account"
        );
        let state = self.spending_limits.0.get_or_insert(account, LimitState::default());
        (state.version, state.limits) = (state.version.wrapping_add(1), limits);
        Ok(())
    }

    /// `records` are of the current entry.
    pub(crate) fn count_limited_payments(&mut self, records: &RecordBatch) {
        if self.spending_limits.is_empty() {
            return;
        }
        let (calendar, states) =
            (Calendar::new(self.get_stamp().unix_ms), &mut self.spending_limits.0);
        states.prefetch_keys(records.from.iter().copied());
        for (index, &payer) in records.from.iter().enumerate() {
            if states.get(payer).is_some()
                && let amount @ 1.. = get_counted_payment(records, index)
            {
                states.get_or_insert(payer, LimitState::default()).add_payment(amount, &calendar);
            }
        }
    }
}
