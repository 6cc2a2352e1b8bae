//! The waiting attempts that were counted as demand. A resend of one adds no demand, and neither
//! does an attempt that its payer cannot cover besides them.

use std::fmt;

use bursa_protocol::{AccountId, Amount, Transfer, TransferId};
use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};

use super::auction::BidStatus;

#[derive(Clone, Default)]
pub struct WaitingDemand {
    ids: HashSet<(AccountId, TransferId)>,
    amounts: HashMap<AccountId, Amount>,
}

impl WaitingDemand {
    /// `transfer` is new demand if this returns `Funded`. It leaves its payer `remaining_balance`.
    #[inline]
    pub fn get_status(&self, transfer: &Transfer, remaining_balance: Amount) -> BidStatus {
        if self.ids.is_empty() {
            BidStatus::Funded
        } else if self.ids.contains(&(transfer.from, transfer.id)) {
            BidStatus::Duplicate
        } else if self.amounts.get(&transfer.from) > Some(&remaining_balance) {
            BidStatus::Underfunded
        } else {
            BidStatus::Funded
        }
    }

    /// `counted_amount` is what `transfer` takes from its payer's balance, if it was counted.
    pub fn add_attempt(&mut self, transfer: &Transfer, counted_amount: Option<Amount>) {
        let Some(amount) = counted_amount else { return };
        self.ids.insert((transfer.from, transfer.id));
        *self.amounts.entry(transfer.from).or_default() += amount;
    }

    /// Undoes [`Self::add_attempt`].
    pub fn remove_attempt(&mut self, transfer: &Transfer, counted_amount: Option<Amount>) {
        let Some(amount) = counted_amount else { return };
        self.ids.remove(&(transfer.from, transfer.id));
        if let Entry::Occupied(mut total) = self.amounts.entry(transfer.from) {
            *total.get_mut() -= amount;
            if *total.get() == 0 {
                total.remove();
            }
        }
    }

    /// Frees the memory of a flood that has ended.
    pub fn trim_capacity(&mut self) {
        if self.ids.is_empty() {
            *self = Self::default();
        }
    }
}

impl fmt::Debug for WaitingDemand {
    /// Omits the hash tables, because the model checker identifies a state by this output.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} counted attempts", self.ids.len())
    }
}
