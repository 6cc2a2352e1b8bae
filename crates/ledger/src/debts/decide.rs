//! Decides the repayments of a seal.

use bursa_protocol::RecoveryPhase;

use crate::entry::AccountUpdate;
use crate::ledger::Ledger;

const BLOCK_REPAYMENTS_MAX: usize = 8192;

/// The amounts stay funded through the entries in flight, since no decision spends them. Only a
/// shard that reconciles does, for a debit that it restores.
pub fn plan_repayments(ledger: &Ledger) -> impl Iterator<Item = AccountUpdate> {
    let is_open = ledger.get_recovery_phase() == RecoveryPhase::Open;
    let repayments = ledger.debts.0.iter().filter_map(move |(&account, &debt)| {
        let amount = debt.min(ledger.accounts.get_balance(account)?);
        (is_open && amount > 0).then_some(AccountUpdate::RepayDebt { account, amount })
    });
    repayments.take(BLOCK_REPAYMENTS_MAX)
}
