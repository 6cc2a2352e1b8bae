//! The write-ahead log, checksummed files and history segments, behind a disk trait.
//!
//! Every call blocks, and the caller picks the thread. `docs/storage.md` specifies the formats.

mod ballast;
mod checksum;
mod disk;
mod error;
mod file;
mod history;
mod object_store;
mod wal;

pub use ballast::adjust_ballast;
pub use disk::{BLOCK_BYTES, CopyMode, Disk, DiskFile, DiskImage, MemoryDisk, OpenMode, OsDisk};
pub use error::StorageError;
pub use file::{
    read_file, remove_file_if_present, remove_temporary_files, write_file, write_file_with_identity,
};
pub use history::{
    Archive, CopyReport, History, HistoryCache, HistoryOptions, HistoryView, IdIndexJob,
    IdIndexOutcome, IdLookup, IdMatches, IdSearcher, ManifestUpdate, RepairReport, Segment,
    SegmentInfo, SegmentManifest, SegmentWriter, get_segment_name, parse_id_index_name,
    parse_object_name, parse_segment_name, read_segment_copy, remove_segment, split_segment_name,
    split_segment_or_marker_name,
};
pub use object_store::{
    MemoryObjectStore, ObjectDigest, ObjectStore, StoreFault, copy_object, get_object, put_object,
};
pub use wal::{Wal, WalOptions, WalRecord, WalRecovery};

/// The version of every on-disk format in this crate.
pub const FORMAT_VERSION: u32 = 1;
