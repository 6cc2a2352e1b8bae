//! Turns the unordered id indexes of consecutive segments into a run.

use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::RecordBatch;
use zerocopy::IntoBytes;

use super::IdClass;
use crate::StorageError;
use crate::checksum::compute_checksum;
use crate::history::ids::filter::Filter;
use crate::history::ids::run::{Run, RunFile, RunShape, RunWriter};
use crate::history::key::IdRange;
use crate::history::key_columns::KeyColumns;
use crate::history::segment::{IndexKind, SegmentReader, visit_blocks};
use crate::history::{HistoryCache, HistoryView};

/// A flush looks at this many segments, and reads up to `READ_COUNT_MAX` of them.
const SEGMENT_COUNT_MAX: u64 = 4096;
const READ_COUNT_MAX: usize = 8;

const INDEX_ENTRY_BYTES: usize = 6;

pub struct Flush {
    pub class: IdClass,
    pub segments: Range<u64>,
    pub serial: u64,
    pub file: Arc<RunFile>,
    pub cache: Arc<HistoryCache>,
}

pub struct Flushed {
    pub class: IdClass,
    /// A prefix of the planned segments.
    pub segments: Range<u64>,
    /// Absent if they have no id of the class.
    pub run: Option<Run>,
    /// Why the next segment was not indexed.
    pub error: Option<StorageError>,
}

/// The ids of one class, as `(hash, segment)`.
#[derive(Default)]
struct Ids {
    entries: Vec<(u64, u64)>,
    range: IdRange,
}

impl Flush {
    pub fn estimate_read_bytes(&self, view: &HistoryView) -> usize {
        let segment_count = READ_COUNT_MAX.min((self.segments.end - self.segments.start) as usize);
        segment_count * view.layout.segment_length * INDEX_ENTRY_BYTES
    }

    pub fn run(self, view: &HistoryView) -> Flushed {
        let (mut ids, mut segments) = (Ids::default(), self.segments.start..self.segments.start);
        let mut error = self.read_segments(view, &mut ids, &mut segments.end).err();
        let run = self.write_run(view, ids, &segments).unwrap_or_else(|write_error| {
            (segments.end, error) = (segments.start, Some(write_error));
            None
        });
        Flushed { class: self.class, segments, run, error }
    }

    /// Advances `end` past each segment whose ids it has added.
    fn read_segments(
        &self,
        view: &HistoryView,
        ids: &mut Ids,
        end: &mut u64,
    ) -> Result<(), StorageError> {
        let numbers = *end..self.segments.end.min(*end + SEGMENT_COUNT_MAX);
        let is_possible = |range| self.class.is_possible(range);
        let segments = view.find_segments(numbers.clone(), IndexKind::UnorderedIds, is_possible)?;
        for (read_count, segment) in segments.iter().enumerate() {
            *end = segment.number;
            if read_count == READ_COUNT_MAX {
                return Ok(());
            }
            let (hashes, range) = self.read_ids(view, &view.open_segment(segment)?)?;
            ids.entries.extend(hashes.into_iter().map(|hash| (hash, segment.number)));
            ids.range.merge(range);
        }
        *end = numbers.end;
        Ok(())
    }

    /// The index has no times, so a segment that may have both classes is read in full.
    fn read_ids(
        &self,
        view: &HistoryView,
        reader: &SegmentReader,
    ) -> Result<(Vec<u64>, IdRange), StorageError> {
        let range = reader.info.get_index(IndexKind::UnorderedIds).id_range;
        let mut may_be_early = false;
        if let Some(last_ms) = range.get_last_ms() {
            visit_blocks(&[(reader, 0)], |block| {
                may_be_early = block.get_runs().any(|(stamp, _)| last_ms > stamp.unix_ms);
            })?;
        }
        match (may_be_early, self.class) {
            (true, _) => self.read_blocks(view, reader),
            (false, IdClass::Early) => Ok(Default::default()),
            (false, IdClass::Main) => {
                let entries = reader.read_index(IndexKind::UnorderedIds)?;
                Ok((entries.into_iter().map(|entry| entry.get_hash()).collect(), range))
            }
        }
    }

    fn read_blocks(
        &self,
        view: &HistoryView,
        reader: &SegmentReader,
    ) -> Result<(Vec<u64>, IdRange), StorageError> {
        let (mut hashes, mut range, mut records) = <(Vec<_>, IdRange, RecordBatch)>::default();
        let mut keys = KeyColumns::default();
        let blocks: Vec<_> =
            (0..view.layout.get_block_count()).map(|block| (reader, block)).collect();
        visit_blocks(&blocks, |block| {
            block.decode_keys(&mut records);
            for (stamp, offsets) in block.get_runs() {
                keys.load_keys(&records, offsets);
                for key in keys.iter() {
                    if !key.is_ordered(stamp.unix_ms)
                        && IdClass::classify(key, stamp.unix_ms) == self.class
                    {
                        hashes.push(key.hash);
                        range.insert(key.normalize_time());
                    }
                }
            }
        })?;
        Ok((hashes, range))
    }

    fn write_run(
        &self,
        view: &HistoryView,
        ids: Ids,
        segments: &Range<u64>,
    ) -> Result<Option<Run>, StorageError> {
        if ids.entries.is_empty() {
            return Ok(None);
        }
        let entry_count = ids.entries.len() as u64;
        let words: Vec<_> =
            ids.entries.iter().flat_map(|&(hash, segment)| [hash, segment]).collect();
        let fingerprint = compute_checksum(&[words.as_bytes()]);
        let shape = RunShape::new(self.serial, segments, entry_count, fingerprint);
        let mut entries: Vec<_> = ids
            .entries
            .into_iter()
            .map(|(hash, segment)| shape.create_entry(hash, segment))
            .collect();
        entries.sort_unstable();
        let filter = Filter::reserve(&self.cache, entry_count);
        let mut writer = RunWriter::create(&*view.disk, self.file.clone(), shape, filter)?;
        writer.append(&entries)?;
        Ok(Some(writer.finish(segments.clone(), ids.range)?))
    }
}
