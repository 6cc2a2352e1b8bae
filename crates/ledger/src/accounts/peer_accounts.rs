//! The other shards' accounts of later assets, as far as this shard has committed them.
//!
//! A hold or a closure may name any account that its shard has heard of. So a recovered shard creates
//! every account again that a peer has here, as it does for the first asset.

use std::collections::BTreeMap;
use std::ops::Range;

use bursa_protocol::{AssetId, ClusterVersion, ShardId};
use serde::{Deserialize, Serialize};

use super::{AccountSet, AssetAccountSets};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeerAssetAccounts(BTreeMap<(ShardId, AssetId), AccountSet>);

impl PeerAssetAccounts {
    pub const FIRST_VERSION: ClusterVersion = ClusterVersion(9);

    pub fn insert_range(&mut self, peer: ShardId, asset: AssetId, indexes: Range<u64>) {
        self.0.entry((peer, asset)).or_default().insert_range(indexes);
    }

    pub fn get_sets(&self, peer: ShardId) -> AssetAccountSets {
        let sets = self.0.range((peer, AssetId::MIN)..=(peer, AssetId::MAX));
        AssetAccountSets(sets.map(|(&(_, asset), set)| (asset, set.clone())).collect())
    }

    /// Returns the indexes of `peer` that `reported` has and this lacks.
    pub fn list_missing_ranges(
        &self,
        peer: ShardId,
        reported: &AssetAccountSets,
    ) -> Vec<(AssetId, Range<u64>)> {
        let mut missing = Vec::new();
        for (asset, set) in &reported.0 {
            let mut known = self.0.get(&(peer, *asset)).cloned().unwrap_or_default();
            while let Some(indexes) = known.find_missing_range(set) {
                known.insert_range(indexes.clone());
                missing.push((*asset, indexes));
            }
        }
        missing
    }
}
