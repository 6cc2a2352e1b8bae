//! The balances that the entry being built has read, as its records leave them.

use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

use bursa_protocol::{AccountId, Amount};
use foldhash::quality::RandomState;
use prefetch_index::prefetch_index;

/// No account has this id.
const NO_ACCOUNT: AccountId = AccountId::MAX;

const SLOTS_PER_ACCOUNT_MIN: usize = 3;

/// The largest entries come from a few busy payers, so a larger table would mostly stay empty.
const INITIAL_CAPACITY_MAX: usize = 16_384;

/// A hash table with linear probing. A lookup is one load that can be prefetched, where a
/// `HashMap` needs two in sequence. See journal/hot-leader.md.
#[derive(Clone)]
pub struct BalanceOverlay {
    /// Its length is a power of 2.
    slots: Vec<BalanceSlot>,
    account_count: usize,
    /// With some seeds, the fast variant maps evenly spaced keys to long runs of slots.
    hasher: RandomState,
}

#[derive(Clone, Copy)]
struct BalanceSlot {
    account: AccountId,
    balance: Amount,
    /// Before the entry's records.
    initial_balance: Amount,
}

/// Where a balance is, until the next call of [`BalanceOverlay::load_balance`].
#[derive(Clone, Copy)]
pub struct BalanceIndex(usize);

impl BalanceOverlay {
    pub fn new(transfer_count: usize) -> Self {
        let slots = create_slots(transfer_count.min(INITIAL_CAPACITY_MAX));
        Self { slots, account_count: 0, hasher: RandomState::default() }
    }

    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        prefetch_index(&self.slots, self.get_home(account));
    }

    /// Finds the balance of `account`, which must exist, and starts it at `get_initial()`.
    #[inline(always)]
    pub fn load_balance(
        &mut self,
        account: AccountId,
        get_initial: impl FnOnce() -> Amount,
    ) -> BalanceIndex {
        let position = self.find_position(account);
        match self.slots[position].account {
            NO_ACCOUNT => self.insert_balance(account, get_initial()),
            _ => BalanceIndex(position),
        }
    }

    /// Adds `amount` that the account had before the entry, which is no change of this entry's.
    pub fn raise_initial_balance(&mut self, index: BalanceIndex, amount: Amount) {
        let slot = &mut self.slots[index.0];
        slot.balance = slot.balance.wrapping_add(amount);
        slot.initial_balance = slot.initial_balance.wrapping_add(amount);
    }

    /// Returns what the entry adds to the balance of `account`, in wrapping arithmetic.
    #[inline]
    pub fn get_change(&self, account: AccountId) -> Amount {
        let slot = self.slots[self.find_position(account)];
        slot.balance.wrapping_sub(slot.initial_balance)
    }

    fn insert_balance(&mut self, account: AccountId, balance: Amount) -> BalanceIndex {
        self.account_count += 1;
        if self.account_count * SLOTS_PER_ACCOUNT_MIN > self.slots.len() {
            let slots = std::mem::replace(&mut self.slots, create_slots(2 * self.account_count));
            for slot in slots.into_iter().filter(|slot| slot.account != NO_ACCOUNT) {
                let position = self.find_position(slot.account);
                self.slots[position] = slot;
            }
        }
        let position = self.find_position(account);
        self.slots[position] = BalanceSlot { account, balance, initial_balance: balance };
        BalanceIndex(position)
    }

    /// Returns the slot that holds `account`, or else the empty one where it belongs.
    #[inline(always)]
    fn find_position(&self, account: AccountId) -> usize {
        let mut position = self.get_home(account);
        while self.slots[position].account != account && self.slots[position].account != NO_ACCOUNT
        {
            position = (position + 1) & (self.slots.len() - 1);
        }
        position
    }

    #[inline(always)]
    fn get_home(&self, account: AccountId) -> usize {
        self.hasher.hash_one(account) as usize & (self.slots.len() - 1)
    }
}

impl Index<BalanceIndex> for BalanceOverlay {
    type Output = Amount;

    #[inline]
    fn index(&self, index: BalanceIndex) -> &Amount {
        &self.slots[index.0].balance
    }
}

impl IndexMut<BalanceIndex> for BalanceOverlay {
    #[inline]
    fn index_mut(&mut self, index: BalanceIndex) -> &mut Amount {
        &mut self.slots[index.0].balance
    }
}

fn create_slots(account_count: usize) -> Vec<BalanceSlot> {
    let empty = BalanceSlot { account: NO_ACCOUNT, balance: 0, initial_balance: 0 };
    vec![empty; (account_count * SLOTS_PER_ACCOUNT_MIN).next_power_of_two()]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn balances_match_those_of_a_map(
            transfer_count in 0..20_usize,
            credits in prop::collection::vec((0..100_u64, 0..1000_u64), 0..300),
        ) {
            let (mut overlay, mut expected) = (BalanceOverlay::new(transfer_count), BTreeMap::new());
            for (account, amount) in credits {
                let index = overlay.load_balance(account, || 7 * account);
                let balance = expected.entry(account).or_insert(7 * account);
                prop_assert_eq!(overlay[index], *balance);
                overlay[index] += amount;
                *balance += amount;
                prop_assert_eq!(overlay.get_change(account), *balance - 7 * account);
            }
        }
    }
}
