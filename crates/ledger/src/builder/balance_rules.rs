//! The rules that every debit must meet, each function in the order of precedence.

use bursa_protocol::{
    AccountId, AccountStatus, Amount, RejectReason, SUPPLY_MAX, Transfer, have_same_asset,
};

use super::balance_overlay::BalanceIndex;
use super::balances::EntryBalances;
use super::{Role, TransferContext};
use crate::closures::ClosedSet;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::requests::OpenRequests;
use crate::ledger::Ledger;
use crate::refunds::Refunds;

/// Reads freezes, closures, debts and limits from the applied ledger. An entry that changes any of them is
/// a barrier, so none is in flight.
#[derive(Clone, Copy)]
pub struct BalanceRules<'a> {
    ledger: &'a Ledger,
    /// Absent while no account is closed.
    closed: Option<&'a ClosedSet>,
    has_limits: bool,
}

/// A payer's available balance that covers a transfer's amount. Valid until the next record.
#[derive(Clone, Copy)]
pub struct Funds {
    /// What the payer has left after the amount.
    pub remaining_balance: Amount,
    pub(super) balance_index: BalanceIndex,
}

impl<'a> BalanceRules<'a> {
    pub(super) fn new(ledger: &'a Ledger) -> Self {
        let has_limits = !ledger.spending_limits.is_empty();
        Self { ledger, closed: ledger.closures.get_closed_set(), has_limits }
    }

    /// Loads what the checks of `transfer` read from the applied ledger.
    #[inline(always)]
    pub(super) fn prefetch(&self, transfer: &Transfer) {
        if let Some(closed) = self.closed {
            closed.prefetch(transfer.from);
            closed.prefetch(transfer.to);
        }
        self.ledger.accounts.preload_balances([transfer.from, transfer.to].into_iter());
    }

    /// Makes the checks that precede the lookup of the payee.
    #[inline(always)]
    pub fn validate(&self, transfer: &Transfer) -> Result<(), RejectReason> {
        if !(1..=SUPPLY_MAX).contains(&transfer.amount) {
            Err(RejectReason::InvalidAmount)
        } else if transfer.from == transfer.to {
            Err(RejectReason::SameAccount)
        } else if self.ledger.accounts.get_balance(transfer.from).is_none() {
            Err(RejectReason::UnknownAccount)
        } else if !have_same_asset(transfer.from, transfer.to) {
            // Before cluster version 8, no account has the payee's id.
            Err(match self.ledger.accounts.later.has_system_accounts {
                true => RejectReason::AssetMismatch,
                false => RejectReason::UnknownAccount,
            })
        } else {
            Ok(())
        }
    }

    /// Checks that the payer may pay the payee, whatever its balance is.
    #[inline(always)]
    pub(super) fn check_debit(
        &self,
        context: &TransferContext,
        refunds: &Refunds,
        requests: &OpenRequests,
    ) -> Result<(), RejectReason> {
        let transfer = &context.attempt.transfer;
        // A closing account's holds can still be captured, and its money seized until it is swept.
        // A paused one also pays the resent capture of a hold that has expired since the loss.
        let may_pay_while_closing = || {
            matches!(context.role, Role::Capture { .. })
                || context.is_seizure()
                    && self.ledger.closures.get_status(transfer.from) == AccountStatus::Closing
                || self.ledger.closures.paused.contains(&transfer.from)
                    && requests.is_resend(context.attempt.slot)
        };
        if let Some(closed) = self.closed
            && (closed.contains(transfer.to)
                || closed.contains(transfer.from) && !may_pay_while_closing())
        {
            return Err(RejectReason::AccountClosed);
        }
        if let Some(original) = context.get_original() {
            refunds.check_amount(&original, transfer.amount)?;
        }
        match self.ledger.accounts.is_frozen(transfer.from) && !context.is_seizure() {
            true => Err(RejectReason::AccountFrozen),
            false => Ok(()),
        }
    }

    /// Checks the amount against the payer's balance, less its debt and its reserved sum, plus what
    /// is held or reserved for the transfer.
    #[inline(always)]
    pub(super) fn check_balance(
        &self,
        context: &TransferContext,
        balances: &mut EntryBalances,
    ) -> Result<Funds, RejectReason> {
        let transfer = &context.attempt.transfer;
        let mut balance_index = balances.load_balance(transfer.from);
        let (captured, debt) = (context.get_captured_funds(), balances.get_debt(transfer.from));
        let is_ignored = is_injected(InjectedBug::ReservationIgnored) && captured == 0;
        let unavailable =
            debt + if is_ignored { 0 } else { balances.reservations.get_sum(transfer.from) };
        let get_funds = |balance: Amount| balance.saturating_sub(unavailable) + captured;
        if balances.lacks_credits
            && get_funds(balances.overlay[balance_index])
                < transfer.amount.saturating_add(self.ledger.get_fee_max(transfer))
        {
            balances.load_credits();
            balance_index = balances.load_balance(transfer.from);
        }
        let remaining_balance = (get_funds(balances.overlay[balance_index])
            .checked_sub(transfer.amount))
        .or(is_injected(InjectedBug::Overdraft).then_some(0))
        .ok_or(RejectReason::InsufficientFunds)?;
        Ok(Funds { remaining_balance, balance_index })
    }

    /// Checks the amount against what the payer's spending limits leave. What is held or reserved
    /// for the transfer has passed them already.
    #[inline(always)]
    pub(super) fn check_limits(
        &self,
        context: &TransferContext,
        get_remaining_limit: impl FnOnce(AccountId) -> Amount,
    ) -> Result<(), RejectReason> {
        let transfer = &context.attempt.transfer;
        let is_exceeded = self.has_limits
            && !matches!(context.role, Role::Capture { .. })
            && context.get_captured_funds() == 0
            && !context.is_seizure()
            && transfer.amount > get_remaining_limit(transfer.from);
        if is_exceeded { Err(RejectReason::LimitExceeded) } else { Ok(()) }
    }
}
