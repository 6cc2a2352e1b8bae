//! The name of a shard's snapshot file.

use bursa_protocol::ShardId;
use bursa_protocol::wire::DecodeError;
use bursa_storage::StorageError;

const FILE_PREFIX: &str = "snapshot-";

pub fn get_snapshot_name(shard: ShardId) -> String {
    format!("{FILE_PREFIX}{shard}")
}

pub fn parse_snapshot_name(file: &str) -> Option<ShardId> {
    file.strip_prefix(FILE_PREFIX)?.parse().ok()
}

pub fn create_damage_error(shard: ShardId, error: &DecodeError) -> StorageError {
    StorageError::Damaged { file: get_snapshot_name(shard), detail: error.to_string() }
}
