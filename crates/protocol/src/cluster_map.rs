//! Membership, placement and tokens. Shard 0 replicates the map, and every node caches it.

mod backup_urls;
mod placement_policy;
mod setting_versions;

use serde::{Deserialize, Serialize};

pub use self::placement_policy::*;
use crate::bounded::{decode_batch, decode_list};
use crate::{
    ArchiveConfig, ClusterVersion, Extensions, LedgerConfig, NodeId, SHARD_COUNT_MAX, ShardId,
    TokenInfo,
};

/// The shard whose log orders changes to the [`ClusterMap`].
pub const CLUSTER_MAP_SHARD: ShardId = 0;

pub const NODE_COUNT_MAX: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster_id: uuid::Uuid,
    /// Starts at 1 and increases with each change: by one, except when its shard is recovered or
    /// supersedes a map that its log lacks.
    pub version: u64,
    pub ledger: LedgerConfig,
    pub currency_decimals: u8,
    /// Indexed by [`NodeId`].
    #[serde(deserialize_with = "decode_list::<_, _, NODE_COUNT_MAX>")]
    pub nodes: Vec<NodeInfo>,
    /// For each shard, the nodes that should hold its replicas, preferred leader first. The
    /// shard's leader moves the Raft membership toward this list.
    #[serde(deserialize_with = "decode_list::<_, _, { SHARD_COUNT_MAX as usize }>")]
    pub placement: Vec<Vec<NodeId>>,
    #[serde(deserialize_with = "decode_batch")]
    pub tokens: Vec<TokenInfo>,
    #[serde(default)]
    pub archive: Option<ArchiveConfig>,
    /// The time of the cut of the last backup that succeeded.
    #[serde(default)]
    pub last_backup_unix_ms: Option<u64>,
    /// Follows `target_cluster_version` once every member has stored that as its fence.
    #[serde(default)]
    pub cluster_version: ClusterVersion,
    /// Raised by `finalize-upgrade`. No binary that lacks it may run from then on.
    #[serde(default)]
    pub target_cluster_version: ClusterVersion,
    /// The version that the latest recovery of its shard gave the map, or 0.
    #[serde(default)]
    pub recovered_version: u64,
    /// The `recovered_version` of the map that this recovery continued.
    #[serde(default)]
    pub previous_recovered_version: u64,
    /// The fields that later cluster versions add.
    #[serde(default)]
    pub extensions: Extensions,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub host: String,
    pub client_port: u16,
    pub peer_port: u16,
    pub zone: Option<String>,
    pub state: NodeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Active,
    /// Its replicas are moving away, and it gets no new ones.
    Draining,
    /// No longer a member. Peers refuse its connections.
    Removed,
    /// Removed in a history that a recovery lost. It may hold replicas again, so it drains first.
    Removing,
}

impl NodeState {
    pub const fn has_removal(self) -> bool {
        matches!(self, Self::Removing | Self::Removed)
    }
}

impl ClusterMap {
    /// Returns a first map without nodes or tokens.
    pub fn new(cluster_id: uuid::Uuid, ledger: LedgerConfig) -> Self {
        Self {
            cluster_id,
            version: 1,
            ledger,
            currency_decimals: 2,
            nodes: Vec::new(),
            placement: Vec::new(),
            tokens: Vec::new(),
            archive: None,
            last_backup_unix_ms: None,
            cluster_version: ClusterVersion::LATEST,
            target_cluster_version: ClusterVersion::LATEST,
            recovered_version: 0,
            previous_recovered_version: 0,
            extensions: Extensions::default(),
        }
    }

    pub fn get_replica_nodes(&self, shard: ShardId) -> &[NodeId] {
        &self.placement[shard as usize]
    }

    /// Returns the shards that `node` should hold a replica of.
    pub fn get_assigned_shards(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        (0..)
            .zip(&self.placement)
            .filter(move |(_, nodes)| nodes.contains(&node))
            .map(|(shard, _)| shard)
    }

    /// Returns the nodes that have not been removed.
    pub fn get_members(&self) -> impl Iterator<Item = (NodeId, &NodeInfo)> {
        (0..).zip(&self.nodes).filter(|(_, node)| node.state != NodeState::Removed)
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.nodes.get(node as usize).is_some_and(|node| node.state != NodeState::Removed)
    }

    /// Checks that `self` is a well-formed successor of `previous`.
    pub fn validate_change(&self, previous: &Self) -> Result<(), String> {
        if (self.cluster_id, self.ledger, self.currency_decimals)
            != (previous.cluster_id, previous.ledger, previous.currency_decimals)
        {
            return Err("cluster_id, ledger and currency_decimals cannot change".into());
        }
        self.validate_version_change(previous)?;
        if !(previous.nodes.len()..=NODE_COUNT_MAX).contains(&self.nodes.len()) {
            return Err(format!("nodes can only grow, to at most {NODE_COUNT_MAX} entries"));
        }
        self.validate_placement(previous)?;
        if let Some(previous) = &previous.archive
            && !self.archive.as_ref().is_some_and(|archive| archive.is_successor_of(previous))
        {
            return Err(
                "the archive keeps its id and its moves, and only a move changes its url".into()
            );
        }
        self.validate_permanent_changes(previous)?;
        self.validate_settings()?;
        self.validate_tokens()
    }
}
