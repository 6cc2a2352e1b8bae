//! A run: an immutable file that maps id hashes to segments.
//!
//! Its entries are sorted, and a hash selects its page by arithmetic. So a lookup needs one read
//! and no memory, whatever the size of the run.

mod page;
mod reader;
mod scrub;
mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bursa_protocol::ShardId;
use bursa_protocol::wire::encode_value;
use serde::{Deserialize, Serialize};

pub use self::reader::{RunScanner, search_run};
pub use self::scrub::{IdScrubJob, IdScrubPosition};
pub use self::writer::RunWriter;
use super::filter::Filter;
use crate::BLOCK_BYTES;
use crate::checksum::compute_checksum;
use crate::history::key::{ID_HASH_BITS, IdRange};

const FILE_PREFIX: &str = "ids-";

/// An entry is one word: a hash, and a segment as an offset from the run's first.
pub const SEGMENT_COUNT_MAX: u64 = 1 << (u64::BITS - ID_HASH_BITS);

#[derive(Clone)]
pub struct Run {
    pub info: RunInfo,
    pub file: Arc<RunFile>,
    pub filter: Option<Arc<Filter>>,
}

/// What the manifest of the index stores about a run.
#[derive(Clone, Serialize, Deserialize)]
pub struct RunInfo {
    pub shape: RunShape,
    /// Entries of other segments are ignored, so a run outlives a rewind of its history.
    pub segments: Range<u64>,
    pub id_range: IdRange,
    pub entry_count: u64,
    /// Exceeds `shape.home_page_count` if the last pages overflowed.
    pub page_count: u64,
}

/// What is fixed before a run is written.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RunShape {
    /// Names the file.
    pub serial: u64,
    first_segment: u64,
    segment_bits: u32,
    home_page_count: u64,
    /// Follows from the entries. A rebuilt replica uses the same serials for other contents, and a
    /// restore of some files can put such a run under this one's name.
    fingerprint: u32,
}

/// The file stays on disk while anything refers to this.
pub struct RunFile {
    pub name: String,
    is_damaged: AtomicBool,
}

impl Run {
    pub fn get_filter_bytes(&self) -> usize {
        Filter::compute_bytes(self.info.entry_count)
    }

    pub fn get_file_bytes(&self) -> u64 {
        self.info.page_count * BLOCK_BYTES as u64
    }
}

impl RunInfo {
    /// Whether the entries fit in a word, and the offsets of the pages in a file.
    pub fn is_valid(&self) -> bool {
        let Self { shape, page_count, .. } = *self;
        shape.segment_bits <= SEGMENT_COUNT_MAX.ilog2()
            && shape.first_segment <= self.segments.start
            && (1..=page_count).contains(&shape.home_page_count)
            && page_count <= u32::MAX.into()
            && self.entry_count <= page_count * 8 * BLOCK_BYTES as u64
    }
}

impl RunShape {
    /// `segments` has at most `SEGMENT_COUNT_MAX` elements.
    pub fn new(serial: u64, segments: &Range<u64>, entry_count: u64, fingerprint: u32) -> Self {
        let segment_bits = (segments.end - segments.start).next_power_of_two().ilog2();
        let home_page_count = page::count_pages(entry_count, ID_HASH_BITS + segment_bits);
        Self { serial, first_segment: segments.start, segment_bits, home_page_count, fingerprint }
    }

    #[inline]
    pub fn create_entry(&self, hash: u64, segment: u64) -> u64 {
        hash << self.segment_bits | (segment - self.first_segment)
    }

    #[inline]
    fn get_hash(&self, entry: u64) -> u64 {
        entry >> self.segment_bits
    }

    #[inline]
    fn get_segment(&self, entry: u64) -> u64 {
        self.first_segment + (entry & ((1 << self.segment_bits) - 1))
    }

    /// Returns the first page that can hold `hash`.
    #[inline]
    fn get_home_page(&self, hash: u64) -> u64 {
        ((u128::from(hash) * u128::from(self.home_page_count)) >> ID_HASH_BITS) as u64
    }

    /// Returns what is mixed into the checksums of the pages, so that those of other files fail.
    fn compute_salt(&self, file: &RunFile) -> u32 {
        let mut bytes = Vec::new();
        encode_value(&(self, &file.name), &mut bytes);
        compute_checksum(&[&bytes])
    }
}

impl RunFile {
    pub fn new(shard: ShardId, serial: u64) -> Arc<Self> {
        Self::from_name(format!("{FILE_PREFIX}{shard:04}-{serial:08}"))
    }

    pub fn from_name(name: String) -> Arc<Self> {
        Arc::new(Self { name, is_damaged: AtomicBool::new(false) })
    }

    /// Whether any reader has found damage.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }
}

pub fn get_manifest_name(shard: ShardId) -> String {
    format!("{FILE_PREFIX}{shard:04}-manifest")
}

/// Returns the shard that `file` belongs to, if it is part of an id index.
pub fn parse_id_index_name(file: &str) -> Option<ShardId> {
    file.strip_prefix(FILE_PREFIX)?.split_once('-')?.0.parse().ok()
}
