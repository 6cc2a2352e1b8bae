//! The write-ahead log, checksummed files and history segments, behind a disk trait.
//!
//! Every call blocks, and the caller picks the thread. `docs/storage.md` specifies the formats.

// `bursa-memory-storage` implements the traits of the library, not those of its test build. So the
// unit tests compile its source.
#[cfg(test)]
extern crate self as bursa_storage;
#[cfg(test)]
#[allow(dead_code, unused_imports, reason = "the unit tests use a subset")]
#[path = "../../memory-storage/src/lib.rs"]
mod memory_storage;
#[cfg(test)]
use memory_storage::{MemoryDisk, MemoryObjectStore};

mod checksum;
mod disk;
mod error;
mod file;
mod history;
mod object_store;
mod reserved_space;
mod runtime_store;
mod wal;

pub use disk::{BLOCK_BYTES, Disk, DiskFile, OpenMode, OsDisk, WriteSize};
pub use error::StorageError;
pub use file::{
    TEMPORARY_PREFIX, read_file, read_file_with_correction, read_mirrored_file,
    remove_file_if_present, remove_temporary_files, stream_file, verify_file, write_file,
    write_file_with_digest, write_file_with_identity,
};
pub use history::{
    Archive, CopyReport, EndBalances, History, HistoryCache, HistoryOptions, HistoryView,
    IdIndexJob, IdIndexOutcome, IdLookup, IdMatches, IdRole, IdScrubJob, IdScrubPosition,
    IdSearcher, ManifestUpdate, MoveRecords, RepairReport, Segment, SegmentInfo, SegmentManifest,
    SegmentWriter, StatementBacklog, StatementIndexJob, StatementIndexOutcome,
    StatementIndexTotals, get_segment_name, parse_id_index_name, parse_object_name,
    parse_retired_marker, parse_segment_name, parse_statement_index_name, read_segment_copy,
    remove_segment, split_segment_name, split_segment_or_marker_name,
};
pub use object_store::{
    ObjectDigest, ObjectStore, StoreUnion, copy_object, get_object, list_objects, put_object,
};
pub use reserved_space::{adjust_reserved_space, upgrade_reserved_space};
pub use runtime_store::RuntimeStore;
pub use wal::{
    Continuity, Wal, WalDamage, WalLayout, WalOptions, WalRecord, WalRecovery, WalSummary,
};

/// The version of a checksummed file without a digest.
pub const FORMAT_VERSION: u32 = 1;
