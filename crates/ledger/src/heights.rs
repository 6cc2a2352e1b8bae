//! Lets other shards expose a rollback of all of a shard's disks, even if it lost no receipt.
//!
//! A shard commits a height before it reports it, so a witness that has heard a greater one proves
//! the rollback. See journal/witness-shards.md.

use std::collections::BTreeMap;

use bursa_protocol::ShardId;
use serde::{Deserialize, Serialize};

use crate::ledger::Ledger;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heights {
    /// The shard's own height in its last report, by witness.
    reported: BTreeMap<ShardId, u64>,
    /// The pair's resume count and the height in the last report, by sender. A resume voids the
    /// report, since a recovery precedes it and lowers the height on purpose.
    heard: BTreeMap<ShardId, (u32, u64)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HeightUpdate {
    Reported(u64),
    Heard(u64),
}

impl Ledger {
    /// Returns zero if the shard has reported nothing to `peer`.
    pub(crate) fn get_reported_height(&self, peer: ShardId) -> u64 {
        self.heights.reported.get(&peer).copied().unwrap_or(0)
    }

    /// Returns zero if `peer` has reported nothing since their pair last resumed.
    pub(crate) fn get_heard_height(&self, peer: ShardId) -> u64 {
        match self.heights.heard.get(&peer) {
            Some(&(count, height)) if count == self.incoming[peer as usize].resume_count => height,
            _ => 0,
        }
    }

    pub fn list_heard_heights(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.heights.heard.keys().map(|&peer| (peer, self.get_heard_height(peer)))
    }

    pub(crate) fn apply_height_update(&mut self, peer: ShardId, update: HeightUpdate) {
        match update {
            HeightUpdate::Reported(height) => {
                self.heights.reported.insert(peer, height);
            }
            HeightUpdate::Heard(height) => {
                let resume_count = self.incoming[peer as usize].resume_count;
                let height = height.max(self.get_heard_height(peer));
                self.heights.heard.insert(peer, (resume_count, height));
            }
        }
    }
}
