//! The cluster map in files, snapshots and log entries, in the format of any release.

use std::sync::Arc;

use bursa_protocol::wire::{DecodeError, decode_value, encode_value};
use bursa_protocol::{
    ArchiveConfig, ClusterMap, ClusterVersion, LedgerConfig, NodeId, NodeInfo, TokenInfo,
};
use serde::{Deserialize, Serialize};

use crate::raft_types::{get_first_term, get_recovery_epoch};

/// Starts each map that formats 1 to 6 wrote to a file or a log entry: the length of `cluster_id`.
/// No variant of [`StoredMap`] may have this index.
const UNTAGGED_FIRST_BYTE: u8 = 16;

/// The first two variants have the encoding of format 1's `Option`.
#[derive(Serialize, Deserialize)]
pub enum StoredMap {
    Absent,
    Format1(Box<Format1Map>),
    Format2(Box<Format2Map>),
    Format6(Box<Format6Map>),
    Format7(Arc<ClusterMap>),
    /// Only in the node's file. It stays verified while the WAL has `wal_nonce`.
    Verified {
        map: Arc<ClusterMap>,
        wal_nonce: u64,
    },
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

/// Adds `archive`.
#[derive(Serialize, Deserialize)]
pub struct Format2Map(Format1Map, Option<Format2Archive>);

/// The fields of [`ArchiveConfig`] before `moves`.
#[derive(Serialize, Deserialize)]
struct Format2Archive(String, uuid::Uuid, u64);

/// Adds `last_backup_unix_ms`.
#[derive(Serialize, Deserialize)]
pub struct Format6Map(Format2Map, Option<u64>);

impl Format1Map {
    fn upgrade(self) -> Arc<ClusterMap> {
        Format2Map(self, None).upgrade()
    }
}

impl Format2Map {
    fn upgrade(self) -> Arc<ClusterMap> {
        Format6Map(self, None).upgrade()
    }
}

impl Format6Map {
    fn upgrade(self) -> Arc<ClusterMap> {
        let Self(Format2Map(map, archive), last_backup_unix_ms) = self;
        let Format1Map(cluster_id, version, ledger, currency_decimals, nodes, placement, tokens) =
            map;
        let recovered_version = get_first_term(get_recovery_epoch(version));
        Arc::new(ClusterMap {
            version,
            currency_decimals,
            nodes,
            placement,
            tokens,
            archive: archive.map(|Format2Archive(url, id, mib)| ArchiveConfig::new(url, id, mib)),
            last_backup_unix_ms,
            cluster_version: ClusterVersion::FIRST,
            target_cluster_version: ClusterVersion::FIRST,
            recovered_version,
            previous_recovered_version: recovered_version,
            ..ClusterMap::new(cluster_id, ledger)
        })
    }
}

impl StoredMap {
    pub fn new(map: Option<Arc<ClusterMap>>) -> Self {
        map.map_or(Self::Absent, Self::Format7)
    }

    pub fn into_map(self) -> Option<Arc<ClusterMap>> {
        match self {
            Self::Absent => None,
            Self::Format1(map) => Some(map.upgrade()),
            Self::Format2(map) => Some(map.upgrade()),
            Self::Format6(map) => Some(map.upgrade()),
            Self::Format7(map) | Self::Verified { map, .. } => Some(map),
        }
    }
}

pub fn encode_map(map: &ClusterMap) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_value(&StoredMap::Format7(Arc::new(map.clone())), &mut bytes);
    bytes
}

/// The node's map, and the WAL's nonce if the map is verified.
pub type MapFile = (Arc<ClusterMap>, Option<u64>);

pub fn encode_map_file(map: Arc<ClusterMap>, verified_nonce: Option<u64>) -> Vec<u8> {
    let Some(wal_nonce) = verified_nonce else { return encode_map(&map) };
    let mut bytes = Vec::new();
    encode_value(&StoredMap::Verified { map, wal_nonce }, &mut bytes);
    bytes
}

pub fn decode_map_file(bytes: &[u8]) -> Result<MapFile, DecodeError> {
    match decode_value(bytes) {
        Ok(StoredMap::Verified { map, wal_nonce }) => Ok((map, Some(wal_nonce))),
        _ => Ok((decode_map(bytes)?, None)),
    }
}

/// Decodes a map that fills `bytes`.
pub fn decode_map(bytes: &[u8]) -> Result<Arc<ClusterMap>, DecodeError> {
    if bytes.first() == Some(&UNTAGGED_FIRST_BYTE) {
        // Each untagged format is a strict prefix of the next, so only one can fit.
        return decode_value(bytes)
            .map(Format6Map::upgrade)
            .or_else(|_| decode_value(bytes).map(Format2Map::upgrade))
            .or_else(|_| decode_value(bytes).map(Format1Map::upgrade));
    }
    decode_value::<StoredMap>(bytes)?.into_map().ok_or(DecodeError("the map is absent".into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_fixtures::create_map;

    #[test]
    fn a_map_of_format_2_or_6_keeps_its_fields_in_a_log_entry_and_in_a_snapshot() {
        let archive = ArchiveConfig::new("file:///a".into(), uuid::Uuid::max(), 7);
        let ledger = LedgerConfig::new(1, 500);
        let fields = Format1Map(uuid::Uuid::nil(), 5, ledger, 2, vec![], vec![vec![0]], vec![]);
        let mut format_2 = Vec::new();
        encode_value(&(fields, Some((&archive.url, archive.id, 7u64))), &mut format_2);
        let format_6 = [&format_2[..], &[1, 9]].concat();
        for (tag, entry, last_backup_unix_ms) in [(2, format_2, None), (3, format_6, Some(9))] {
            let snapshot: StoredMap = decode_value(&[&[tag], &entry[..]].concat()).unwrap();
            for map in [decode_map(&entry).unwrap(), snapshot.into_map().unwrap()] {
                assert_eq!(
                    (map.version, map.archive.as_ref(), map.last_backup_unix_ms),
                    (5, Some(&archive), last_backup_unix_ms)
                );
                assert_eq!(map.cluster_version, ClusterVersion::FIRST);
            }
        }
    }

    #[test]
    fn a_map_of_the_current_format_keeps_its_cluster_version() {
        let map = ClusterMap { cluster_version: ClusterVersion(8), ..create_map() };
        assert_eq!(*decode_map(&encode_map(&map)).unwrap(), map);
    }
}
