//! The keyed hash of the memory index. Clients choose ids, so they must not be able to predict it.

use std::hash::BuildHasher;

use bursa_protocol::{AccountId, TransferId};
use foldhash::quality::FixedState;

use super::key::{ID_HASH_BITS, IdKey};
use super::selector::IdRole;

#[derive(Clone, Debug, Default)]
pub struct MemoryKeyHasher {
    hasher: FixedState,
    /// `FixedState` keys only the low half of an id, and one known high half would cancel that.
    id_mask: u128,
}

impl MemoryKeyHasher {
    pub fn new(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), id_mask: u128::from(seed) << u64::BITS }
    }

    /// Includes `role`, so that a resend does not match each refund of its transfer.
    #[inline]
    pub fn create_key(&self, role: IdRole, from: AccountId, id: TransferId) -> IdKey {
        let hash = self.hasher.hash_one((
            id.as_u128() ^ self.id_mask,
            from,
            u64::from(role == IdRole::Refunded),
        ));
        IdKey { hash: hash >> (u64::BITS - ID_HASH_BITS), ..IdKey::from_time(id) }
    }
}
