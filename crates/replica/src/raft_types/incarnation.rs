//! Tells apart the processes that have acted under one replica id.

use serde::{Deserialize, Serialize};

use super::ReplicaId;

/// Former members are forgotten beyond this number. Some must be kept, since a replica that lags
/// cannot tell a former member from a future one. This is twice the other voters of a shard with five.
const NON_MEMBER_COUNT_MAX: usize = 8;

/// A replica is created with the default, and takes a higher one at each verification.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    pub counter: u64,
    /// Orders two processes that have chosen the same `counter`.
    pub nonce: u64,
}

impl Incarnation {
    /// A verification has taken the replica for lost, so no process may act under its id again.
    pub const FENCED: Self = Self { counter: u64::MAX, nonce: 0 };
}

/// Identifies one incarnation of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationDigest(u32);

/// The highest known incarnation of each replica, unless it is the default. Oldest change first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationTable(Vec<(ReplicaId, Incarnation)>);

impl IncarnationTable {
    pub fn get(&self, replica: ReplicaId) -> Incarnation {
        let entry = self.0.iter().find(|&&(id, _)| id == replica);
        entry.map_or_else(Incarnation::default, |&(_, incarnation)| incarnation)
    }

    pub fn compute_digest(&self, replica: ReplicaId) -> IncarnationDigest {
        let Incarnation { counter, nonce } = self.get(replica);
        let words = [replica, counter, nonce].map(u64::to_le_bytes);
        IncarnationDigest(crc32fast::hash(words.as_flattened()))
    }

    pub fn get_entries(&self) -> impl Iterator<Item = (ReplicaId, Incarnation)> {
        self.0.iter().copied()
    }

    /// Returns whether `incarnation` is above the stored one, which it then replaces.
    pub fn raise(&mut self, replica: ReplicaId, incarnation: Incarnation) -> bool {
        let is_higher = incarnation > self.get(replica);
        if is_higher {
            self.0.retain(|&(id, _)| id != replica);
            self.0.push((replica, incarnation));
        }
        is_higher
    }

    pub fn select(&self, is_selected: impl Fn(ReplicaId) -> bool) -> Self {
        Self(self.get_entries().filter(|&(id, _)| is_selected(id)).collect())
    }

    pub fn forget_oldest_non_members(&mut self, is_member: impl Fn(ReplicaId) -> bool) {
        let mut count = self.get_entries().filter(|&(id, _)| !is_member(id)).count();
        self.0.retain(|&(id, _)| {
            let is_forgotten = count > NON_MEMBER_COUNT_MAX && !is_member(id);
            count -= usize::from(is_forgotten);
            !is_forgotten
        });
    }
}
