//! The cluster map in files and log entries, which may be of format 1 or 2.

use std::sync::Arc;

use bursa_protocol::wire::{DecodeError, decode_value};
use bursa_protocol::{ArchiveConfig, ClusterMap, LedgerConfig, NodeId, NodeInfo, TokenInfo};
use serde::{Deserialize, Serialize};

/// The map in a snapshot. The first two variants have the encoding of format 1's `Option`.
#[derive(Serialize, Deserialize)]
pub enum SnapshotMap {
    Absent,
    Format1(Box<Format1Map>),
    Format2(Box<Format2Map>),
    Format3(Arc<ClusterMap>),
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

/// The fields of [`ClusterMap`] before `last_backup_unix_ms`.
#[derive(Serialize, Deserialize)]
pub struct Format2Map(Format1Map, Option<ArchiveConfig>);

impl Format1Map {
    fn upgrade(self) -> Arc<ClusterMap> {
        Format2Map(self, None).upgrade()
    }
}

impl Format2Map {
    fn upgrade(self) -> Arc<ClusterMap> {
        let Self(map, archive) = self;
        let Format1Map(cluster_id, version, ledger, currency_decimals, nodes, placement, tokens) =
            map;
        Arc::new(ClusterMap {
            cluster_id,
            version,
            ledger,
            currency_decimals,
            nodes,
            placement,
            tokens,
            archive,
            last_backup_unix_ms: None,
        })
    }
}

impl SnapshotMap {
    pub fn new(map: Option<Arc<ClusterMap>>) -> Self {
        map.map_or(Self::Absent, Self::Format3)
    }

    pub fn into_map(self) -> Option<Arc<ClusterMap>> {
        match self {
            Self::Absent => None,
            Self::Format1(map) => Some(map.upgrade()),
            Self::Format2(map) => Some(map.upgrade()),
            Self::Format3(map) => Some(map),
        }
    }
}

/// Decodes a map that fills `bytes`. Each format is a strict prefix of the next, so only one can fit.
pub fn decode_map(bytes: &[u8]) -> Result<Arc<ClusterMap>, DecodeError> {
    decode_value(bytes)
        .or_else(|_| decode_value(bytes).map(Format2Map::upgrade))
        .or_else(|_| decode_value(bytes).map(Format1Map::upgrade))
}

#[cfg(test)]
mod tests {
    use bursa_protocol::wire::encode_value;

    use super::*;

    #[test]
    fn a_map_of_format_2_keeps_its_archive_in_a_log_entry_and_in_a_snapshot() {
        let archive =
            ArchiveConfig { url: "file:///a".into(), id: uuid::Uuid::max(), local_history_mib: 7 };
        let ledger = LedgerConfig::new(1, 500);
        let fields = Format1Map(uuid::Uuid::nil(), 5, ledger, 2, vec![], vec![vec![0]], vec![]);
        let mut entry = Vec::new();
        encode_value(&(fields, Some(&archive)), &mut entry);
        let snapshot: SnapshotMap = decode_value(&[&[2], &entry[..]].concat()).unwrap();
        for map in [decode_map(&entry).unwrap(), snapshot.into_map().unwrap()] {
            assert_eq!(
                (map.version, map.archive.as_ref(), map.last_backup_unix_ms),
                (5, Some(&archive), None)
            );
        }
    }
}
