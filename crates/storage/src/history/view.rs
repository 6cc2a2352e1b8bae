//! Queries on an immutable copy of a history.

mod account;
mod balance;
mod query;
mod time;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::{Event, RecordBatch, ShardId, Stamp, StatementOrder};

pub use self::balance::EndBalances;
use self::query::{Limit, Query, WINDOW_LENGTH_MIN};
use super::archive::Archive;
use super::balance_samples::BalanceSamples;
use super::block::{OpenBlock, SealedBlock};
use super::key::IdRange;
use super::manifest::SegmentManifest;
use super::query_cache::QueryCache;
use super::segment::{IndexKind, Segment, SegmentReader, Source};
use super::selector::Selector;
use super::statements::IndexView;
use super::{Layout, SegmentInfo};
use crate::{Disk, OpenMode, StorageError, list_objects};

/// The full blocks of a segment in memory. Copied on write while a view shares them.
pub type SegmentBlocks = Arc<Vec<SealedBlock>>;

/// A history at one moment. Cheap to clone, and usable on any thread.
#[derive(Clone)]
pub struct HistoryView {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) shard: ShardId,
    pub(super) layout: Layout,
    pub(super) segments: SegmentManifest,
    /// Without it, whatever needs the archive fails at once with [`StorageError::Archived`].
    pub(super) archive: Option<Arc<Archive>>,
    pub(super) unwritten: VecDeque<SegmentBlocks>,
    /// Follows the blocks of `unwritten`. Copied on write too.
    pub(super) open_block: Arc<OpenBlock>,
    pub(super) event_count: u64,
    pub(super) balance_samples: BalanceSamples,
    pub(super) query_cache: Arc<QueryCache>,
    pub(super) statement_index: Arc<IndexView>,
}

impl HistoryView {
    pub fn get_event_count(&self) -> u64 {
        self.event_count
    }

    /// Returns a view that reads through to `archive`. Its calls can block for seconds.
    pub fn with_archive(&self, archive: Arc<Archive>) -> Self {
        Self { archive: Some(archive), ..self.clone() }
    }

    /// Returns a view that reads every archived segment from the archive, as a new replica does.
    pub fn without_archived_files(&self) -> Self {
        let mut view = self.clone();
        view.segments.release_local(u64::MAX);
        view
    }

    pub fn get_manifest(&self) -> &SegmentManifest {
        &self.segments
    }

    /// Returns the number of segments that have been written.
    pub fn get_segment_count(&self) -> u64 {
        self.segments.get_segment_count()
    }

    /// Returns the segments that are described in memory, which are the newest ones, in order.
    pub fn get_resident_segments(
        &self,
    ) -> impl DoubleEndedIterator<Item = &SegmentInfo> + ExactSizeIterator {
        self.segments.get_resident().iter()
    }

    /// Returns the union of the id ranges of all written segments' indexes of `kind`.
    pub fn get_id_range(&self, kind: IndexKind) -> IdRange {
        self.segments.get_id_range(kind)
    }

    /// Returns segment `number` if its file should be on the local disk.
    pub fn find_local_segment(&self, number: u64) -> Option<Segment> {
        let info = self.segments.find_resident(number);
        let info = info.filter(|_| number >= self.segments.get_first_local())?;
        Some(self.describe_segment(info.clone()))
    }

    /// Returns the segments whose files should be on the local disk, in order.
    pub fn get_local_segments(&self) -> impl Iterator<Item = Segment> {
        let numbers = self.segments.get_first_local()..self.get_segment_count();
        numbers.filter_map(|number| self.find_local_segment(number))
    }

    /// Returns the files that a snapshot of this view needs.
    pub fn get_segment_files(&self) -> Vec<String> {
        self.get_local_segments().map(|segment| segment.info.get_file_name()).collect()
    }

    /// Returns up to `limit` consecutive events, starting at `first_index`.
    pub fn get_events(&self, first_index: u64, limit: usize) -> Result<Vec<Event>, StorageError> {
        let (indexes, limit) = (first_index..u64::MAX, Limit::from_event_count(limit));
        let mut query =
            Query::new(self, Selector::All, indexes, StatementOrder::OldestFirst, limit);
        let (first_segment, mut first_block, _) = self.layout.locate_event(first_index);
        for number in first_segment..self.get_segment_count() {
            if query.is_complete() {
                break;
            }
            let segment = self.get_segment(number)?;
            let reader = self.open_segment(&segment)?;
            let blocks = std::mem::take(&mut first_block)..self.layout.get_block_count();
            let blocks = Vec::from_iter(blocks.map(|block| (&reader, block)));
            query.search_stored_blocks(&blocks, WINDOW_LENGTH_MIN)?;
        }
        self.unwritten.iter().for_each(|blocks| query.search_sealed_blocks(blocks));
        query.search_open_block();
        Ok(query.finish().0)
    }

    /// Returns the written segments that have one of `indexes`.
    fn locate_segments(&self, indexes: &Range<u64>) -> Range<u64> {
        if indexes.is_empty() {
            return 0..0;
        }
        let get_segment = |index| self.layout.locate_event(index).0;
        get_segment(indexes.start)..(get_segment(indexes.end - 1) + 1).min(self.get_segment_count())
    }

    /// Earlier events are read from the archive.
    fn get_first_local_index(&self) -> u64 {
        self.layout.get_first_index(self.segments.get_first_local(), 0)
    }

    pub(super) fn new(
        disk: Arc<dyn Disk>,
        shard: ShardId,
        shard_count: u32,
        layout: Layout,
        segments: SegmentManifest,
    ) -> Self {
        let event_count = layout.get_first_index(segments.get_segment_count(), 0);
        let open_block = Arc::new(OpenBlock::new(shard_count, event_count));
        Self {
            disk,
            shard,
            layout,
            segments,
            archive: None,
            unwritten: VecDeque::new(),
            open_block,
            event_count,
            balance_samples: BalanceSamples::default(),
            query_cache: Arc::default(),
            statement_index: Arc::default(),
        }
    }

    pub(super) fn append(&mut self, stamp: Stamp, records: &RecordBatch) {
        let count = records.get_length();
        for (segment, block, indexes) in self.layout.split_by_block(self.event_count, count) {
            let position = (segment - self.get_segment_count()) as usize;
            self.unwritten.resize_with(position + 1, SegmentBlocks::default);
            let open_block = Arc::make_mut(&mut self.open_block);
            open_block.append(stamp, records, indexes);
            if open_block.get_length() == self.layout.get_block_length(block) {
                Arc::make_mut(&mut self.unwritten[position]).push(open_block.seal());
                open_block.advance();
            }
        }
        self.event_count += count as u64;
    }

    pub(super) fn get_unwritten_count(&self) -> u64 {
        self.event_count - self.layout.get_first_index(self.get_segment_count(), 0)
    }

    pub(super) fn get_unwritten_blocks(
        &self,
    ) -> impl DoubleEndedIterator<Item = Cow<'_, SealedBlock>> {
        let open_block = Some(&self.open_block).filter(|block| block.get_length() > 0);
        let full_blocks = self.unwritten.iter().flat_map(|blocks| blocks.iter().map(Cow::Borrowed));
        full_blocks.chain(open_block.into_iter().map(|block| Cow::Owned(block.seal())))
    }

    pub(super) fn open_segment<'a>(
        &self,
        segment: &'a SegmentInfo,
    ) -> Result<SegmentReader<'a>, StorageError> {
        let name = segment.get_file_name();
        let file = match segment.number >= self.segments.get_first_local() {
            true => self.disk.open_file(&name, OpenMode::Cached),
            false => Err(io::ErrorKind::NotFound.into()),
        };
        let source = match file {
            Ok(file) => Source::File { name, file },
            // A local file can also have been deleted since this view was taken.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let missing = || StorageError::from_required_read(&name, error);
                let name = self.find_object(segment)?.ok_or_else(missing)?;
                Source::Object {
                    name,
                    archive: self.archive.clone().ok_or(StorageError::Archived)?,
                }
            }
            Err(error) => return Err(StorageError::from_required_read(&name, error)),
        };
        Ok(SegmentReader::new(segment, self.layout, source))
    }

    pub(super) fn compute_local_bytes(&self) -> usize {
        self.get_local_segments().map(|segment| segment.get_payload_bytes()).sum()
    }

    /// Returns the name of the segment's object. After a restart, the store can know of an upload
    /// before the manifest does.
    pub(super) fn find_object(
        &self,
        segment: &SegmentInfo,
    ) -> Result<Option<String>, StorageError> {
        if let Some(child) = self.get_path(segment.number)?.pop() {
            return Ok(Some(child.get_object_name()));
        }
        let Some(archive) = &self.archive else { return Ok(None) };
        Ok(list_objects(archive.get_store(), &segment.get_directory())?.pop())
    }

    pub(super) fn get_archive(&self) -> Result<&Archive, StorageError> {
        self.archive.as_deref().ok_or(StorageError::Archived)
    }

    pub(super) fn describe_segment(&self, info: SegmentInfo) -> Segment {
        Segment { info, layout: self.layout }
    }
}
