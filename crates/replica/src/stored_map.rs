//! The cluster map in files and log entries, which may be of format 1.

use std::sync::Arc;

use bursa_protocol::wire::{DecodeError, decode_value};
use bursa_protocol::{ClusterMap, LedgerConfig, NodeId, NodeInfo, TokenInfo};
use serde::{Deserialize, Serialize};

/// The map in a snapshot. The first two variants have the encoding of format 1's `Option`.
#[derive(Serialize, Deserialize)]
pub enum SnapshotMap {
    Absent,
    Format1(Box<Format1Map>),
    Format2(Arc<ClusterMap>),
}

/// The fields of [`ClusterMap`] before `archive`.
#[derive(Serialize, Deserialize)]
pub struct Format1Map(
    uuid::Uuid,
    u64,
    LedgerConfig,
    u8,
    Vec<NodeInfo>,
    Vec<Vec<NodeId>>,
    Vec<TokenInfo>,
);

impl Format1Map {
    fn upgrade(self) -> Arc<ClusterMap> {
        let Self(cluster_id, version, ledger, currency_decimals, nodes, placement, tokens) = self;
        Arc::new(ClusterMap {
            cluster_id,
            version,
            ledger,
            currency_decimals,
            nodes,
            placement,
            tokens,
            archive: None,
        })
    }
}

impl SnapshotMap {
    pub fn new(map: Option<Arc<ClusterMap>>) -> Self {
        map.map_or(Self::Absent, Self::Format2)
    }

    pub fn into_map(self) -> Option<Arc<ClusterMap>> {
        match self {
            Self::Absent => None,
            Self::Format1(map) => Some(map.upgrade()),
            Self::Format2(map) => Some(map),
        }
    }
}

/// Decodes a map that fills `bytes`. Format 1 is a strict prefix of format 2, so only one can fit.
pub fn decode_map(bytes: &[u8]) -> Result<Arc<ClusterMap>, DecodeError> {
    decode_value(bytes).or_else(|_| decode_value(bytes).map(Format1Map::upgrade))
}
