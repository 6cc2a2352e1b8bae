//! The steps by which a client has one replica of each shard copy its state or its history to a
//! store, for a backup or for a move of the archive.
//!
//! Pair messages carry the audit epoch, so the states from which the shards first reach an epoch
//! form a consistent cut. The client arms a replica of every shard, raises the epoch, and then has
//! each replica upload the state that it has kept.
//!
//! A shard that is closed or has a halted pair answers no audit. A copy of the archive then does
//! without a cut: see [`BackupRequest::NO_CUT_EPOCH`].

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ArchiveConfig, ArchiveMove, ClusterVersion};

/// From this version on, a shard's log records the archived segments whose loss was accepted.
pub const LOST_SEGMENTS_VERSION: ClusterVersion = ClusterVersion(9);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRequest {
    /// Tells concurrent backups apart.
    pub backup: uuid::Uuid,
    pub audit_epoch: u64,
    pub step: BackupStep,
}

impl BackupRequest {
    /// As `audit_epoch`, has a serving leader keep its current state. If the node has answered a read
    /// of the shard, that state has every entry that was committed before the read.
    pub const NO_CUT_EPOCH: u64 = 0;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupStep {
    /// Keeps the state before the entry that raises the audit epoch to `audit_epoch` or beyond.
    Arm,
    /// Uploads that state. The client repeats this until it is no longer pending.
    Upload { target: UploadTarget, check: ObjectCheck },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadTarget {
    /// The history and a checkpoint go to the store at `url`, which must hold the cluster's marker.
    Backup { url: String },
    /// The history goes to the store at `url`, which must hold the probe `nonce`. What is not on
    /// the replica's disk is read from `source`, or from a store of its moves.
    Archive { url: String, nonce: uuid::Uuid, source: ArchiveConfig },
    /// Like `Archive`, for a leader, which then commits the segments that the store still lacks as
    /// lost. Without `accepts_loss`, it can only drop some. It needs [`LOST_SEGMENTS_VERSION`].
    LossRecord { url: String, nonce: uuid::Uuid, source: ArchiveConfig, accepts_loss: bool },
}

/// What a node, and not one of its replicas, does with a store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveStep {
    /// Creates, reads and lists an object. The first node also writes one that the others must find.
    /// Answered with `ArchiveProbed`.
    Probe { role: StoreRole, is_first: bool },
    /// Like [`UploadTarget::Archive`], for the node's retained histories. Answered with `Backup`. The
    /// client repeats it with the same `copy` until it is no longer pending.
    CopyRetained { copy: uuid::Uuid, source: ArchiveConfig, check: ObjectCheck },
    /// Reads the store's records of later moves than those of the request. Answered with `Backup`.
    ReadMoves,
    /// Creates the records of the request's moves. With `is_complete`, the store is the destination of
    /// the last one, and needs no former store. Answered with `ArchiveProbed`.
    WriteMoves { is_complete: bool },
}

/// What a probed store is to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreRole {
    /// Its first archive, which gets the marker.
    First,
    Current,
    /// The destination of a move, which has a copy of the marker.
    Next,
    /// A store that gets the marker later: the replacement of a lost one, or a first archive that
    /// has yet to pass its checks.
    Replacement,
}

/// What an object in the destination must pass so that it is not copied again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectCheck {
    /// It is read, and its SHA-256 matches its name.
    Digest,
    /// The store lists it. The manifest's nodes are still read.
    Presence,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupProgress {
    Pending,
    /// For [`UploadTarget::Backup`].
    Done(ShardBackup),
    /// For [`UploadTarget::Archive`].
    HistoryCopied {
        written_bytes: u64,
    },
    /// For [`ArchiveStep::ReadMoves`].
    MovesRead(Vec<ArchiveMove>),
    /// Only a new cut can succeed.
    Failed(String),
    /// For [`UploadTarget::LossRecord`], with the shard's lost segments.
    LossRecorded(Vec<Range<u64>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardBackup {
    /// The name of the object with the shard's state, which names the objects of its history.
    pub checkpoint: String,
    pub event_count: u64,
    /// What this backup added to the store.
    pub written_bytes: u64,
}
