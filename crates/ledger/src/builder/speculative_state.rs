//! What the entries in flight will do to ids and balances once they are applied.
//!
//! Sequences and windows need no copy here, since the links count the entries in flight. Nothing
//! is ever rolled back: if an entry is not applied, the leader is dropped.

use std::fmt;

use bursa_protocol::{AccountId, Amount, DetailedRecord};
use foldhash::quality::RandomState;

use super::balance_overlay::BalanceOverlay;
use super::entry_ids::{IdKey, IndexedRecords};
use super::spending::EntrySpending;
use crate::holds::decide::CreatedHolds;
use crate::receipt::Receipt;

#[derive(Clone, Default)]
pub struct SpeculativeState {
    /// Oldest first.
    entries: Vec<EntryEffects>,
    id_hasher: RandomState,
}

#[derive(Clone)]
pub struct EntryEffects {
    pub records: IndexedRecords,
    /// Only the changes that `records` make.
    pub balances: BalanceOverlay,
    /// A record may have spent a credit of an earlier entry in flight.
    pub depends_on_credits: bool,
    /// Summed only when a later entry has a payer that may need them.
    pub credits: Vec<Receipt>,
    pub created_holds: CreatedHolds,
    pub spending: EntrySpending,
    /// The entry adds debts, which later decisions read from the applied ledger.
    pub has_loans: bool,
}

impl SpeculativeState {
    pub fn push_entry(&mut self, effects: EntryEffects) {
        self.entries.push(effects);
    }

    pub fn pop_entry(&mut self) {
        self.entries.remove(0);
    }

    /// Returns the table for the next entry, whose keys are also valid for this state.
    pub fn create_records(&self, capacity: usize) -> IndexedRecords {
        IndexedRecords::new(capacity, self.id_hasher.clone())
    }

    #[inline(always)]
    pub fn prefetch_id(&self, key: &IdKey) {
        self.get_candidates(key).for_each(|records| records.prefetch(key));
    }

    #[inline(always)]
    pub fn contains(&self, key: &IdKey) -> bool {
        self.get_candidates(key).any(|records| records.contains(key))
    }

    /// Returns the records that settle `key`.
    pub fn find_records(&self, key: &IdKey) -> impl Iterator<Item = DetailedRecord> {
        self.get_candidates(key).flat_map(|records| records.find_records(key))
    }

    #[inline(always)]
    fn get_candidates(&self, key: &IdKey) -> impl Iterator<Item = &IndexedRecords> {
        self.entries.iter().map(|entry| &entry.records).filter(|records| records.may_contain(key))
    }

    #[inline(always)]
    pub fn prefetch_changes(&self, account: AccountId) {
        self.entries.iter().for_each(|entry| entry.balances.prefetch(account));
    }

    /// Returns `applied_balance` with the changes of every record, but without [`Self::get_credits`].
    /// The result can be negative, and so wrap, only if [`Self::depends_on_credits`].
    #[inline]
    pub fn add_changes(&self, account: AccountId, applied_balance: Amount) -> Amount {
        let changes = self.entries.iter().map(|entry| entry.balances.get_change(account));
        changes.fold(applied_balance, Amount::wrapping_add)
    }

    pub fn depends_on_credits(&self) -> bool {
        self.entries.iter().any(|entry| entry.depends_on_credits)
    }

    pub fn get_created_holds(&self) -> impl Iterator<Item = &CreatedHolds> {
        self.entries.iter().map(|entry| &entry.created_holds)
    }

    pub fn get_spending(&self) -> impl Iterator<Item = &EntrySpending> {
        self.entries.iter().map(|entry| &entry.spending)
    }

    pub fn get_credits(&self) -> impl Iterator<Item = &Receipt> {
        self.entries.iter().flat_map(|entry| &entry.credits)
    }
}

impl fmt::Debug for SpeculativeState {
    /// Omits the hash tables, because the model checker identifies a state by this output.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut list = formatter.debug_list();
        for EntryEffects { records, depends_on_credits, credits, .. } in &self.entries {
            list.entry(&(records.get_records(), depends_on_credits, credits));
        }
        list.finish()
    }
}
