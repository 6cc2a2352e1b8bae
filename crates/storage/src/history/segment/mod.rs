//! Segment files: the event blocks and three hash indexes, as pages, then a page directory.
//!
//! What a reader needs to find a page is in [`SegmentInfo`], so a lookup reads no file header.

mod index;
mod indexer;
mod reader;
mod repair;
mod source;
mod writer;

use std::ops::Range;

use bursa_protocol::ShardId;
use bursa_protocol::wire::DecodeError;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub use self::index::{IndexInfo, IndexKind};
pub use self::reader::{SegmentReader, search_indexes, visit_blocks};
pub use self::repair::{RepairReport, Segment, read_segment_copy, remove_segment};
pub use self::source::Source;
pub use self::writer::SegmentWriter;
use super::Layout;
use crate::checksum::compute_checksum;

const FILE_PREFIX: &str = "segment-";

/// Describes a durable segment. Part of the replicated state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentInfo {
    pub(super) shard: ShardId,
    pub(super) number: u64,
    /// Where the pages end in the payload.
    directory_offset: u32,
    /// A digest of the file. It is mixed into each page's checksum, so that an intact page of
    /// another file, even of another history of this shard, fails verification.
    pub(super) digest: u32,
    /// In the order of [`IndexKind::ALL`].
    indexes: [IndexInfo; 3],
}

/// An entry of the page directory.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct PageEntry {
    /// The offset in the payload.
    start: U32,
    length: U32,
    checksum: U32,
}

impl PageEntry {
    fn get_extent(&self) -> Range<usize> {
        let start = self.start.get() as usize;
        start..start + self.length.get() as usize
    }
}

impl SegmentInfo {
    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    pub fn get_number(&self) -> u64 {
        self.number
    }

    pub fn get_file_name(&self) -> String {
        get_segment_name(self.shard, self.number)
    }

    /// Returns the directory of the segment's object. Two histories of a shard share none.
    pub(super) fn get_directory(&self) -> String {
        format!("segments/{:04}/{:08}-{:08x}", self.shard, self.number, self.digest)
    }

    pub(super) fn get_index(&self, kind: IndexKind) -> &IndexInfo {
        &self.indexes[kind as usize]
    }

    /// Checks a decoded value, so that later arithmetic and allocations can trust it.
    pub(super) fn validate(
        &self,
        shard: ShardId,
        number: u64,
        layout: Layout,
    ) -> Result<(), DecodeError> {
        // A record changes at most three accounts, and is smaller encoded than in memory.
        let is_bounded = |index: &IndexInfo| index.entry_count <= 3 * layout.segment_length;
        let payload_bytes_max = 256 * layout.segment_length + 1024;
        if (self.shard, self.number) != (shard, number)
            || !self.indexes.iter().all(is_bounded)
            || self.directory_offset as usize > payload_bytes_max
        {
            return Err(DecodeError(format!("segment {number} of shard {shard} is {self:?}")));
        }
        Ok(())
    }

    /// Returns the pages of an index. Page `n` below the first index is block `n`.
    fn get_index_pages(&self, kind: IndexKind, layout: Layout) -> Range<usize> {
        let earlier_pages = self.indexes[..kind as usize].iter().map(IndexInfo::get_page_count);
        let start = layout.get_block_count() + earlier_pages.sum::<usize>();
        start..start + self.get_index(kind).get_page_count()
    }

    fn get_page_count(&self, layout: Layout) -> usize {
        self.get_index_pages(IndexKind::Accounts, layout).end
    }

    /// Returns where the directory entry of `page` is in the payload.
    fn get_entry_offset(&self, page: usize) -> usize {
        self.directory_offset as usize + page * size_of::<PageEntry>()
    }

    /// Whether `bytes` are `page`. A damaged `entry` fails the checksum too.
    fn is_page(&self, page: usize, entry: &PageEntry, bytes: &[u8]) -> bool {
        entry.checksum == self.salt_checksum(page, compute_checksum(&[bytes]))
    }

    /// Returns the checksum to store for `page`, given that of its bytes.
    fn salt_checksum(&self, page: usize, checksum: u32) -> u32 {
        checksum ^ self.digest ^ page as u32
    }
}

pub fn get_segment_name(shard: ShardId, number: u64) -> String {
    format!("{FILE_PREFIX}{shard:04}-{number:08}")
}

/// Returns the shard that `file` belongs to, if it names a segment or a segment's damage marker.
pub fn parse_segment_name(file: &str) -> Option<ShardId> {
    split_segment_or_marker_name(file).map(|(shard, _)| shard)
}

/// Like [`split_segment_name`], but also accepts the name of a segment's damage marker.
pub fn split_segment_or_marker_name(file: &str) -> Option<(ShardId, u64)> {
    split_segment_name(file.strip_prefix(repair::MARKER_PREFIX).unwrap_or(file))
}

/// Returns the shard and the number of the segment that `file` names.
pub fn split_segment_name(file: &str) -> Option<(ShardId, u64)> {
    let (shard, number) = file.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    Some((shard.parse().ok()?, number.parse().ok()?))
}
