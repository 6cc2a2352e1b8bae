//! The waiting attempts that were counted as demand. A resend of one adds no demand, and neither
//! does an attempt that could not be paid besides them.

use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::num::NonZeroU64;

use bursa_protocol::{AccountId, Amount, Transfer, TransferId};
use foldhash::quality::FixedState;
use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};

use super::auction::BidStatus;
use crate::builder::{EntryBuilder, Funds, TransferContext};

#[derive(Clone, Default)]
pub struct WaitingDemand {
    ids: HashSet<(AccountId, TransferId)>,
    amounts: HashMap<AccountId, Amount>,
    claimed_amounts: HashMap<NonZeroU64, Amount>,
}

/// What a counted attempt would use up.
#[derive(Clone, Copy, Debug)]
pub struct CountedDebit {
    required_balance: Amount,
    /// The hash of a refund's original, or of a payroll row's batch and payee. It keeps the queue
    /// small, and a collision only lowers the demand.
    claim: Option<NonZeroU64>,
}

impl CountedDebit {
    pub fn new(context: &TransferContext) -> Self {
        let hasher = FixedState::default();
        let hash = match context.get_original() {
            Some(original) => hasher.hash_one(original),
            None => context.get_exclusive_payee().map_or(0, |payee| hasher.hash_one(payee)),
        };
        Self { required_balance: context.get_required_balance(), claim: NonZeroU64::new(hash) }
    }

    pub fn from_amount(required_balance: Amount) -> Self {
        Self { required_balance, claim: None }
    }
}

impl WaitingDemand {
    /// The transfer of `context` is new demand if this returns `Funded`.
    #[inline]
    pub fn get_transfer_status(
        &self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        funds: Funds,
    ) -> BidStatus {
        let transfer = &context.attempt.transfer;
        if !self.claimed_amounts.is_empty()
            && let Some(claim) = CountedDebit::new(context).claim
            && let Some(claimed_amount) = self.claimed_amounts.get(&claim)
            && context.get_original().is_none_or(|original| {
                builder.refunds.check_amount(&original, claimed_amount + transfer.amount).is_err()
            })
        {
            return BidStatus::Duplicate;
        }
        self.get_status(transfer, |waiting_amount| {
            waiting_amount <= funds.remaining_balance
                && builder.is_within_limits(context, waiting_amount)
        })
    }

    /// `transfer` is new demand if this returns `Funded`. `can_pay` says whether its payer's balance
    /// and limits also cover the amount that the payer's counted attempts wait to pay.
    #[inline]
    pub fn get_status(
        &self,
        transfer: &Transfer,
        can_pay: impl FnOnce(Amount) -> bool,
    ) -> BidStatus {
        if self.ids.is_empty() {
            BidStatus::Funded
        } else if self.ids.contains(&(transfer.from, transfer.id)) {
            BidStatus::Duplicate
        } else if self.amounts.get(&transfer.from).is_some_and(|&amount| !can_pay(amount)) {
            BidStatus::Underfunded
        } else {
            BidStatus::Funded
        }
    }

    /// `debit` is present if `transfer` was counted.
    pub fn add_attempt(&mut self, transfer: &Transfer, debit: Option<CountedDebit>) {
        let Some(debit) = debit else { return };
        self.ids.insert((transfer.from, transfer.id));
        *self.amounts.entry(transfer.from).or_default() += debit.required_balance;
        if let Some(claim) = debit.claim {
            *self.claimed_amounts.entry(claim).or_default() += transfer.amount;
        }
    }

    /// Undoes [`Self::add_attempt`].
    pub fn remove_attempt(&mut self, transfer: &Transfer, debit: Option<CountedDebit>) {
        let Some(debit) = debit else { return };
        self.ids.remove(&(transfer.from, transfer.id));
        subtract_amount(&mut self.amounts, transfer.from, debit.required_balance);
        if let Some(claim) = debit.claim {
            subtract_amount(&mut self.claimed_amounts, claim, transfer.amount);
        }
    }

    /// Frees the memory of a flood that has ended.
    pub fn trim_capacity(&mut self) {
        if self.ids.is_empty() {
            *self = Self::default();
        }
    }
}

fn subtract_amount<K: Hash + Eq>(totals: &mut HashMap<K, Amount>, key: K, amount: Amount) {
    if let Entry::Occupied(mut total) = totals.entry(key) {
        *total.get_mut() -= amount;
        if *total.get() == 0 {
            total.remove();
        }
    }
}

impl fmt::Debug for WaitingDemand {
    /// Omits the hash tables, because the model checker identifies a state by this output.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} counted attempts", self.ids.len())
    }
}
