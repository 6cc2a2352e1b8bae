//! The steps by which a client has one replica of each shard write its part of a backup.
//!
//! Pair messages carry the audit epoch, so the states from which the shards first reach an epoch
//! form a consistent cut. The client arms a replica of every shard, raises the epoch, and then has
//! each replica upload the state that it has kept.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRequest {
    /// Tells concurrent backups apart.
    pub backup: uuid::Uuid,
    pub audit_epoch: u64,
    pub step: BackupStep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupStep {
    /// Keeps the state before the entry that raises the audit epoch to `audit_epoch` or beyond.
    Arm,
    /// Writes that state to the store at `url`, which must hold the cluster's marker. The client
    /// repeats this until it is no longer pending.
    Upload {
        url: String,
        /// Also checks and repairs the objects that the store already has.
        is_full: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupProgress {
    Pending,
    Done(ShardBackup),
    /// Only a new cut can succeed.
    Failed(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardBackup {
    /// The name of the object with the shard's state, which names the objects of its history.
    pub checkpoint: String,
    pub event_count: u64,
    /// What this backup added to the store.
    pub written_bytes: u64,
}
