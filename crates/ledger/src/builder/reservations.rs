//! The sums that payroll runs reserve, at the current point of the entry that is being built.

use std::collections::BTreeMap;

use bursa_protocol::{AccountId, Amount, Transfer};

use super::EntryBuilder;
use crate::ledger::Ledger;
use crate::payroll::claims::PendingClaim;

/// An overlay on the applied sums. An entry that changes them is a barrier, so none is in flight.
pub struct EntryReservations<'a> {
    /// Absent while no payer has a reservation, which spares every debit two lookups.
    applied: Option<&'a BTreeMap<AccountId, Amount>>,
    changed: BTreeMap<AccountId, Amount>,
}

impl<'a> EntryReservations<'a> {
    pub fn new(ledger: &'a Ledger) -> Self {
        let applied = Some(&ledger.payroll.runs.reserved).filter(|sums| !sums.is_empty());
        Self { applied, changed: BTreeMap::new() }
    }

    #[inline(always)]
    pub fn get_sum(&self, payer: AccountId) -> Amount {
        let Some(applied) = self.applied else { return 0 };
        self.changed.get(&payer).or_else(|| applied.get(&payer)).copied().unwrap_or(0)
    }
}

impl EntryBuilder<'_> {
    /// `amount` must be at most the payer's spendable balance.
    pub fn add_reservation(&mut self, payer: AccountId, amount: Amount) {
        let reservations = &mut self.balances.reservations;
        reservations.applied = Some(&self.ledger.payroll.runs.reserved);
        reservations.changed.insert(payer, reservations.get_sum(payer) + amount);
    }

    /// Claims the payee of a row that is paid, and takes its amount from the reservation.
    #[inline(never)]
    pub fn add_payroll_debit(&mut self, claim: &PendingClaim, row: &Transfer) {
        self.claims.add_debit(claim, row);
        if claim.is_reserved() {
            let reservations = &mut self.balances.reservations;
            reservations.changed.insert(row.from, reservations.get_sum(row.from) - row.amount);
        }
    }
}
