//! The available balances at the current point of the entry that is being built.

use std::collections::BTreeMap;

use bursa_protocol::{AccountId, Amount, Posting};

use super::SpeculativeState;
use super::balance_overlay::{BalanceIndex, BalanceOverlay};
use super::reservations::EntryReservations;
use crate::ledger::Ledger;

pub struct EntryBalances<'a> {
    pub overlay: BalanceOverlay,
    /// `overlay` lacks the credits of the entries in flight, which few payers need.
    pub lacks_credits: bool,
    pub depends_on_credits: bool,
    pub reservations: EntryReservations<'a>,
    /// The debts that the entry adds.
    pub loans: BTreeMap<AccountId, Amount>,
    ledger: &'a Ledger,
    in_flight: &'a SpeculativeState,
}

impl<'a> EntryBalances<'a> {
    pub fn new(ledger: &'a Ledger, in_flight: &'a SpeculativeState, capacity: usize) -> Self {
        let mut balances = Self {
            overlay: BalanceOverlay::new(capacity),
            lacks_credits: in_flight.get_credits().next().is_some(),
            depends_on_credits: false,
            reservations: EntryReservations::new(ledger),
            loans: BTreeMap::new(),
            ledger,
            in_flight,
        };
        if balances.lacks_credits && in_flight.depends_on_credits() {
            balances.load_credits();
        }
        balances
    }

    /// Loads the slots that [`Self::load_balance`] reads for `account` into the CPU cache.
    #[inline(always)]
    pub fn prefetch(&self, account: AccountId) {
        self.overlay.prefetch(account);
        self.in_flight.prefetch_changes(account);
    }

    #[inline(always)]
    pub fn load_balance(&mut self, account: AccountId) -> BalanceIndex {
        self.overlay.load_balance(account, || {
            // Only a corrupt receipt names an unknown account, and applying it stops the replica.
            let applied_balance = self.ledger.accounts.get_balance(account).unwrap_or(0);
            self.in_flight.add_changes(account, applied_balance)
        })
    }

    #[inline(always)]
    pub fn get_debt(&self, account: AccountId) -> Amount {
        self.ledger.get_debt(account) + self.loans.get(&account).unwrap_or(&0)
    }

    #[cold]
    pub fn load_credits(&mut self) {
        (self.lacks_credits, self.depends_on_credits) = (false, true);
        for receipt in self.in_flight.get_credits() {
            let index = self.load_balance(receipt.to);
            self.overlay.raise_initial_balance(index, receipt.amount);
        }
    }

    #[inline(always)]
    pub fn apply_posting(&mut self, posting: Option<Posting>) {
        let Some(Posting { account, .. }) = posting else { return };
        let index = self.load_balance(account);
        self.apply_posting_at(index, posting);
    }

    /// `index` must be that of the posting's account.
    #[inline(always)]
    pub fn apply_posting_at(&mut self, index: BalanceIndex, posting: Option<Posting>) {
        let Some(posting) = posting else { return };
        self.overlay[index] = posting.apply_to(self.overlay[index]);
    }

    pub fn revert_posting(&mut self, posting: Option<Posting>) {
        let Some(posting) = posting else { return };
        let index = self.load_balance(posting.account);
        self.overlay[index] = posting.revert_from(self.overlay[index]);
    }
}
