//! Lets restored debits spend what their payers' holds had released in the lost history.
//!
//! The receipts of different pairs have no common order, and an expiry has no receipt. Without
//! this, the recovery account would pay for funds that the payer still has.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{AccountId, Amount, TransferId};

use crate::ledger::{ENTRY_COPIES_MAX, Ledger};
use crate::receipt::Receipt;

type HoldKey = (AccountId, TransferId);

/// The state of one entry's plan.
pub struct HeldFunds<'a> {
    ledger: &'a Ledger,
    /// The available balance of each payer that has a hold and a missing debit.
    balances: BTreeMap<AccountId, Amount>,
    /// The open holds whose capture is missing.
    captured: BTreeSet<HoldKey>,
    /// Those of `captured` whose capture releases a remainder.
    partly_captured: BTreeSet<HoldKey>,
    /// A hold whose capture a refused debit waits for.
    pub awaited_hold: Option<HoldKey>,
}

impl<'a> HeldFunds<'a> {
    /// `debits` must be all that the shard lacks.
    pub fn new<'b>(ledger: &'a Ledger, debits: impl Iterator<Item = &'b Receipt>) -> Self {
        let (balances, captured, partly_captured) = Default::default();
        let mut funds = Self { ledger, balances, captured, partly_captured, awaited_hold: None };
        for debit in debits.filter(|debit| ledger.holds.get_total(debit.from).count > 0) {
            let key @ (from, id) = get_hold_key(debit);
            funds.balances.insert(from, ledger.accounts.get_balance(from).unwrap_or(0));
            if let Some(hold) = ledger.holds.find_hold(from, id) {
                funds.captured.insert(key);
                funds.partly_captured.extend((debit.amount < hold.amount).then_some(key));
            }
        }
        funds
    }

    /// Returns holds of the payers that are due at `unix_ms`, and that no peer has a capture of.
    pub fn find_expired_holds(&self, unix_ms: u64) -> Vec<HoldKey> {
        let due = self.ledger.holds.iter().filter(|(.., hold)| hold.expires_at_ms <= unix_ms);
        due.map(|(from, id, _)| (from, id))
            .filter(|key| self.balances.contains_key(&key.0) && !self.captured.contains(key))
            .take(ENTRY_COPIES_MAX)
            .collect()
    }

    /// Counts `debit` as restored, unless it is unfunded and a missing capture may yet fund it.
    pub fn accept_debit(&mut self, debit: &Receipt) -> bool {
        let key @ (from, id) = get_hold_key(debit);
        let Some(balance) = self.balances.get_mut(&from) else { return true };
        if self.captured.remove(&key) {
            self.partly_captured.remove(&key);
            *balance += self.ledger.holds.find_hold(from, id).map_or(0, |hold| hold.amount);
        } else if *balance < debit.amount
            && let Some(&hold) = (self.partly_captured)
                .range((from, TransferId::nil())..=(from, TransferId::max()))
                .next()
        {
            self.awaited_hold = Some(hold);
            return false;
        }
        *balance = balance.saturating_sub(debit.amount);
        true
    }
}

fn get_hold_key(&Receipt { id: (high, low), from, .. }: &Receipt) -> HoldKey {
    (from, TransferId::from_u64_pair(high, low))
}
