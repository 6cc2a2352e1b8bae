//! The starts whose watermark a witness has yet to compare with its own.
//!
//! A start raises the disk's watermark, so a later start cannot ask about that one instead.

use std::collections::BTreeSet;

use bursa_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::find_watermark;
use crate::message::DiskWatermark;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StartCheck {
    /// What the disk held at that start.
    watermark: DiskWatermark,
    /// The replicas that were loaded then, and have been neither replaced nor compared since.
    shards: BTreeSet<ShardId>,
    answered_peers: BTreeSet<NodeId>,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartChecks(Vec<StartCheck>);

impl StartChecks {
    pub fn push(&mut self, watermark: DiskWatermark, shards: BTreeSet<ShardId>) {
        self.0.push(StartCheck { watermark, shards, answered_peers: BTreeSet::new() });
    }

    /// Returns whether any check had another shard.
    pub fn retain_shards(&mut self, shards: &BTreeSet<ShardId>) -> bool {
        let has_others = self.0.iter().any(|check| !check.shards.is_subset(shards));
        self.0.iter_mut().for_each(|check| check.shards.retain(|shard| shards.contains(shard)));
        has_others
    }

    /// Takes the watermarks that `peer` has seen of this node. If they prove a rollback, returns the
    /// shards that it concerns.
    pub fn record_answer(
        &mut self,
        peer: NodeId,
        watermarks: &[DiskWatermark],
    ) -> Option<BTreeSet<ShardId>> {
        let mut lost_shards: Option<BTreeSet<_>> = None;
        for check in &mut self.0 {
            let known = find_watermark(watermarks, check.watermark.disk_incarnation);
            if check.answered_peers.insert(peer) && known > Some(check.watermark) {
                lost_shards.get_or_insert_default().extend(&check.shards);
            }
        }
        lost_shards
    }

    pub fn has_answered(&self, peer: NodeId) -> bool {
        self.0.iter().all(|check| check.answered_peers.contains(&peer))
    }

    pub fn is_awaiting(&self, peer: NodeId, shard: ShardId) -> bool {
        let mut checks = self.0.iter();
        checks.any(|check| !check.answered_peers.contains(&peer) && check.shards.contains(&shard))
    }

    /// Adds the checks of `other` that are not present.
    pub fn merge(&mut self, other: Self) {
        for check in other.0 {
            if !self.0.contains(&check) {
                self.0.push(check);
            }
        }
    }

    /// Returns the checks that must outlast a restart. One that an earlier check implies is left
    /// out, so their number does not grow with the restarts that a witness misses.
    pub fn select_pending(&self, witnesses: &BTreeSet<NodeId>) -> Self {
        let mut pending: Vec<StartCheck> = Vec::new();
        for check in self.0.iter().filter(|check| !check.shards.is_empty()) {
            let is_implied = |peer: &NodeId| {
                pending.iter().any(|earlier| {
                    earlier.watermark.disk_incarnation == check.watermark.disk_incarnation
                        && earlier.watermark <= check.watermark
                        && earlier.shards.is_superset(&check.shards)
                        && !earlier.answered_peers.contains(peer)
                })
            };
            if !witnesses.difference(&check.answered_peers).all(is_implied) {
                pending.push(check.clone());
            }
        }
        Self(pending)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_watermark(boot_epoch: u64, wal_position: u64) -> DiskWatermark {
        DiskWatermark { disk_incarnation: 7, boot_epoch, wal_position }
    }

    #[test]
    fn a_witness_that_misses_many_starts_leaves_one_check() {
        let (mut checks, witnesses) = (StartChecks::default(), BTreeSet::from([1, 2]));
        for boot_epoch in 1..100 {
            checks.push(create_watermark(boot_epoch, 10), [0].into());
            assert_eq!(checks.record_answer(1, &[create_watermark(boot_epoch, 10)]), None);
            checks = checks.select_pending(&witnesses);
            assert_eq!(checks.0.len(), 1);
        }
        assert_eq!(checks.record_answer(2, &[create_watermark(1, 11)]), Some([0].into()));
        assert_eq!(checks.select_pending(&witnesses), StartChecks::default());
    }

    #[test]
    fn a_rollback_concerns_only_the_replicas_that_its_start_loaded() {
        let mut checks = StartChecks::default();
        checks.push(create_watermark(1, 10), [0, 1].into());
        checks.retain_shards(&[0].into());
        checks.push(create_watermark(2, 20), [0, 1, 2].into());
        let mut checks = checks.select_pending(&[1, 2].into());
        assert_eq!(checks.record_answer(1, &[create_watermark(1, 11)]), Some([0].into()));
        assert_eq!(checks.record_answer(2, &[create_watermark(2, 21)]), Some([0, 1, 2].into()));
    }
}
