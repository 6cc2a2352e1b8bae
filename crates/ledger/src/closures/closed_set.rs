//! The closing and closed accounts of the whole cluster, which every transfer is checked against.

use bursa_protocol::AccountId;
use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize, Serializer};

use crate::payroll::PayeeSet;

/// At most one bit in this many is set, until the filter has its largest size.
const FILTER_BITS_PER_ACCOUNT: u64 = 64;

/// Such a filter takes 8 MiB, and is exact for up to 67 million consecutive ids.
const FILTER_BITS_MAX: u64 = 1 << 26;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "PayeeSet")]
pub struct ClosedSet {
    accounts: PayeeSet,
    /// One bit per value of an id's low bits, which spares most lookups the search of `accounts`.
    /// Its length is a power of two.
    filter: Vec<u64>,
}

impl ClosedSet {
    #[inline(always)]
    pub fn contains(&self, account: AccountId) -> bool {
        self.filter[self.get_word_index(account)] >> (account % 64) & 1 == 1
            && self.search_accounts(account)
    }

    #[cold]
    fn search_accounts(&self, account: AccountId) -> bool {
        self.accounts.0.contains(account)
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.0.is_empty()
    }

    /// Loads what [`Self::contains`] reads into the CPU cache.
    #[inline(always)]
    pub fn prefetch(&self, account: AccountId) {
        prefetch_index(&self.filter, self.get_word_index(account));
    }

    pub fn insert(&mut self, accounts: &[AccountId]) {
        self.accounts.0.extend(accounts);
        if self.filter.len() == get_filter_length(&self.accounts) {
            accounts.iter().for_each(|&account| self.set_filter_bit(account));
        } else {
            *self = std::mem::take(&mut self.accounts).into();
        }
    }

    pub fn remove(&mut self, accounts: &PayeeSet) {
        self.accounts.0 -= &accounts.0;
        *self = std::mem::take(&mut self.accounts).into();
    }

    pub fn iter(&self) -> impl Iterator<Item = AccountId> {
        self.accounts.0.iter()
    }

    fn set_filter_bit(&mut self, account: AccountId) {
        let index = self.get_word_index(account);
        self.filter[index] |= 1 << (account % 64);
    }

    #[inline(always)]
    fn get_word_index(&self, account: AccountId) -> usize {
        (account / 64) as usize & (self.filter.len() - 1)
    }
}

fn get_filter_length(accounts: &PayeeSet) -> usize {
    let bit_count = (accounts.0.len() * FILTER_BITS_PER_ACCOUNT).min(FILTER_BITS_MAX);
    (bit_count / 64).next_power_of_two() as usize
}

impl From<PayeeSet> for ClosedSet {
    fn from(accounts: PayeeSet) -> Self {
        let filter = vec![0; get_filter_length(&accounts)];
        let mut set = Self { accounts: PayeeSet::default(), filter };
        accounts.0.iter().for_each(|account| set.set_filter_bit(account));
        Self { accounts, ..set }
    }
}

impl Default for ClosedSet {
    fn default() -> Self {
        PayeeSet::default().into()
    }
}

impl Serialize for ClosedSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.accounts.serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bursa_protocol::wire::{decode_value, encode_value};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn set_holds_exactly_the_inserted_accounts(
            batches in prop::collection::vec(prop::collection::vec(0..512_u64, 0..8), 0..16),
        ) {
            // The second range shares the filter's bits with the first.
            let get_account = |value: u64| value % 256 + ((value / 256) << 40);
            let (mut set, mut expected) = (ClosedSet::default(), BTreeSet::new());
            for batch in batches {
                let accounts = Vec::from_iter(batch.into_iter().map(get_account));
                set.insert(&accounts);
                expected.extend(accounts);
            }
            for account in (0..512).map(get_account) {
                prop_assert_eq!(set.contains(account), expected.contains(&account));
            }
            let mut encoding = Vec::new();
            encode_value(&set, &mut encoding);
            prop_assert_eq!(decode_value::<ClosedSet>(&encoding).unwrap(), set);
        }
    }
}
