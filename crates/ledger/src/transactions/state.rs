//! The transactions that await the credits of their legs.

use std::collections::{BTreeSet, VecDeque};

use bursa_protocol::ShardId;

use crate::leader::requests::Slot;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TransactionWatchers {
    /// Indexed by destination.
    destinations: Vec<UncreditedLegs>,
    leg_count: usize,
    /// The slot of each transaction and the number of its uncredited legs, which is 0 at a free index.
    transactions: Vec<(Slot, usize)>,
    free_indexes: Vec<usize>,
}

/// The sequence of each leg to one destination, and its index in `transactions`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct UncreditedLegs {
    ascending: VecDeque<(u64, usize)>,
    /// The legs of resent transactions, which do not come in the order of their sequences.
    unordered: BTreeSet<(u64, usize)>,
}

impl TransactionWatchers {
    pub fn get_length(&self) -> usize {
        self.leg_count
    }

    pub fn add_transaction(&mut self, slot: Slot, receipts: &[(ShardId, u64)]) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.transactions.push(Default::default());
            self.transactions.len() - 1
        });
        self.transactions[index] = (slot, receipts.len());
        self.leg_count += receipts.len();
        for &(destination, sequence) in receipts {
            let length = self.destinations.len().max(destination as usize + 1);
            self.destinations.resize_with(length, Default::default);
            let legs = &mut self.destinations[destination as usize];
            if legs.ascending.back().is_none_or(|&(last, _)| last <= sequence) {
                legs.ascending.push_back((sequence, index));
            } else {
                legs.unordered.insert((sequence, index));
            }
        }
    }

    /// Removes the legs to `destination` below `acknowledged`. Returns the slots that have no other.
    pub fn take_credited(&mut self, destination: ShardId, acknowledged: u64) -> Vec<Slot> {
        let Some(legs) = self.destinations.get_mut(destination as usize) else { return Vec::new() };
        let count = legs.ascending.partition_point(|&(sequence, _)| sequence < acknowledged);
        let unordered = legs.unordered.extract_if(..(acknowledged, 0), |_| true);
        let mut credited = Vec::new();
        for (_, index) in legs.ascending.drain(..count).chain(unordered) {
            let (slot, uncredited_count) = &mut self.transactions[index];
            *uncredited_count -= 1;
            self.leg_count -= 1;
            if *uncredited_count == 0 {
                credited.push(*slot);
                self.free_indexes.push(index);
            }
        }
        credited
    }

    /// Removes the transactions of the requests before `live_serial`.
    pub fn expire_requests(&mut self, live_serial: u64) {
        for (index, (slot, uncredited_count)) in self.transactions.iter_mut().enumerate() {
            if slot.get_serial() < live_serial && *uncredited_count > 0 {
                self.leg_count -= std::mem::take(uncredited_count);
                self.free_indexes.push(index);
            }
        }
        if self.leg_count == 0 {
            *self = Self::default();
        }
        for legs in &mut self.destinations {
            legs.ascending.retain(|&(_, index)| self.transactions[index].1 > 0);
            legs.unordered.retain(|&(_, index)| self.transactions[index].1 > 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_is_credited_with_its_last_leg_unless_it_has_expired() {
        let [expired, live, resent, later] = [0, 1, 2, 3].map(|serial| Slot::new(serial, 0));
        let mut watchers = TransactionWatchers::default();
        watchers.add_transaction(expired, &[(1, 0), (2, 0)]);
        watchers.add_transaction(live, &[(1, 1), (2, 1)]);
        watchers.add_transaction(resent, &[(1, 0), (2, 0)]);
        watchers.expire_requests(1);
        watchers.add_transaction(later, &[(2, 2)]);
        assert_eq!(watchers.take_credited(2, 2), []);
        assert_eq!(watchers.take_credited(1, 1), [resent]);
        assert_eq!(watchers.take_credited(1, 2), [live]);
        assert_eq!(watchers.take_credited(2, 3), [later]);
        assert_eq!(watchers.get_length(), 0);
    }
}
