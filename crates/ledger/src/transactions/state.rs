//! The transactions that await the credits of their legs.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::ShardId;

use crate::leader::requests::Slot;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TransactionWatchers {
    /// The destination and the sequence of each uncredited leg.
    legs: BTreeSet<(ShardId, u64, Slot)>,
    uncredited_counts: BTreeMap<Slot, usize>,
}

impl TransactionWatchers {
    pub fn get_length(&self) -> usize {
        self.legs.len()
    }

    pub fn add_transaction(&mut self, slot: Slot, receipts: &[(ShardId, u64)]) {
        self.legs
            .extend(receipts.iter().map(|&(destination, sequence)| (destination, sequence, slot)));
        self.uncredited_counts.insert(slot, receipts.len());
    }

    /// Removes the legs to `destination` below `acknowledged`. Returns the slots that have no other.
    pub fn take_credited(&mut self, destination: ShardId, acknowledged: u64) -> Vec<Slot> {
        let range = (destination, 0, Slot::default())..(destination, acknowledged, Slot::default());
        let mut credited = Vec::new();
        for (.., slot) in self.legs.extract_if(range, |_| true) {
            let count = self.uncredited_counts.get_mut(&slot).expect("a watched leg is counted");
            *count -= 1;
            if *count == 0 {
                self.uncredited_counts.remove(&slot);
                credited.push(slot);
            }
        }
        credited
    }

    /// Removes the transactions of the requests before `live_serial`.
    pub fn expire_requests(&mut self, live_serial: u64) {
        self.legs.retain(|(.., slot)| slot.get_serial() >= live_serial);
        self.uncredited_counts.retain(|slot, _| slot.get_serial() >= live_serial);
    }
}
