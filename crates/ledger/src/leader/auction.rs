//! Which of the waiting bids are real: those that could all be paid if they won together.

use std::sync::Arc;

use bursa_protocol::{AccountId, Amount, TransferId};
use hashbrown::{HashMap, HashSet};

use crate::builder::{EntryBuilder, Funds, TransferContext};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::payroll::claims::BatchTag;
use crate::refunds::Original;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BidStatus {
    /// It sets the price if it is the highest that an auction refuses.
    Funded,
    /// Its payer's balance or spending limit cannot cover it besides the payer's earlier attempts.
    Underfunded,
    /// An earlier attempt has its id, its payroll payee or the rest of its refund's original.
    Duplicate,
}

/// What the attempts of one auction would use up. Add them in order of priority.
#[derive(Default)]
pub struct Reservations {
    ids: HashSet<(AccountId, TransferId)>,
    payers: HashMap<AccountId, PayerReservation>,
    payees: HashSet<(Arc<BatchTag>, AccountId)>,
    refunds: HashMap<Original, Amount>,
}

#[derive(Default)]
struct PayerReservation {
    attempt_count: u64,
    amounts: Amount,
    /// The part of `amounts` that counts toward spending limits.
    limited_amounts: Amount,
    bids: Amount,
}

impl Reservations {
    /// Adds the transfer of `context`. Returns its `bid`, lowered to a fee that its
    /// payer can pay on this and on each earlier attempt, or else the reason that it cannot win.
    pub fn add_bid(
        &mut self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        bid: Amount,
        funds: Funds,
    ) -> Result<(Amount, BidStatus), BidStatus> {
        let transfer = &context.attempt.transfer;
        let id = (transfer.from, transfer.id);
        let payee = context.get_exclusive_payee();
        let refund = context.get_original().map(|original| {
            (original, self.refunds.get(&original).unwrap_or(&0) + transfer.amount)
        });
        if self.ids.contains(&id) && !is_injected(InjectedBug::ResendSetsPrice)
            || payee.as_ref().is_some_and(|payee| self.payees.contains(payee))
            || refund.is_some_and(|(it, total)| builder.refunds.check_amount(&it, total).is_err())
        {
            return Err(BidStatus::Duplicate);
        }
        let payer = self.payers.entry(transfer.from).or_default();
        let spare = funds.remaining_balance.checked_sub(payer.amounts);
        // A capture that pays its fee from the rest of its hold takes nothing from other attempts.
        let released = context.get_captured_funds().saturating_sub(transfer.amount);
        if released > 0 && released >= bid.min(spare.unwrap_or(0) / (payer.attempt_count + 1)) {
            self.ids.insert(id);
            return Ok((bid.min(released), BidStatus::Funded));
        }
        let spare = spare.ok_or(BidStatus::Underfunded)?;
        if !builder.is_within_limits(context, payer.limited_amounts)
            && !is_injected(InjectedBug::BidBeyondLimitSetsPrice)
        {
            return Err(BidStatus::Underfunded);
        }
        payer.attempt_count += 1;
        payer.amounts += context.get_required_balance();
        if !context.is_seizure() {
            payer.limited_amounts += context.get_required_balance();
        }
        let bid = bid.min(spare / payer.attempt_count);
        payer.bids = payer.bids.saturating_add(bid);
        self.ids.insert(id);
        self.payees.extend(payee);
        self.refunds.extend(refund);
        Ok((bid, if payer.bids <= spare { BidStatus::Funded } else { BidStatus::Underfunded }))
    }
}
