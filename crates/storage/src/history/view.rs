//! Queries on an immutable copy of a history.

mod balance;
mod descending;
mod time;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::{AccountId, Event, RecordBatch, ShardId, Stamp};

pub use self::balance::EndBalances;
use super::archive::Archive;
use super::balance_samples::BalanceSamples;
use super::block::{OpenBlock, SealedBlock};
use super::key::{IdRange, hash_account};
use super::manifest::SegmentManifest;
use super::query_cache::QueryCache;
use super::segment::{IndexKind, Segment, SegmentReader, Source, search_indexes, visit_blocks};
use super::selector::Selector;
use super::{Layout, SegmentInfo};
use crate::{Disk, OpenMode, StorageError, list_objects};

/// The most segments that a query has open, and the most blocks that it reads at once.
const WINDOW_LENGTH_MAX: usize = 64;
const WINDOW_LENGTH_MIN: usize = 4;

/// A page that needs the archive ends after about this many blocks. Each window of blocks costs two
/// round trips, and a page must be answered within one request's timeout.
const ARCHIVE_PAGE_BLOCK_COUNT: usize = 8 * WINDOW_LENGTH_MAX;

/// A page of the API's default length never ends early.
const SHORT_PAGE_LENGTH_MIN: usize = 1000;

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
        let limit = Limit::new(limit, usize::MAX);
        let mut query = Query::new(Selector::All, first_index..u64::MAX, limit);
        let (first_segment, mut first_block, _) = self.layout.locate_event(first_index);
        for number in first_segment..self.get_segment_count() {
            if query.is_complete() {
                break;
            }
            let segment = self.get_segment(number)?;
            let reader = self.open_segment(&segment)?;
            let blocks = std::mem::take(&mut first_block)..self.layout.get_block_count();
            query.add_stored_blocks(
                &blocks.map(|block| (&reader, block)).collect::<Vec<_>>(),
                WINDOW_LENGTH_MIN,
            )?;
        }
        Ok(query.finish(self).0)
    }

    /// Returns the first `limit` events among `indexes` that changed the balance of
    /// `account`. For the shard's fee account, these include the debits that paid a fee.
    pub fn get_account_events(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Event>, StorageError> {
        Ok(self.search_account(account, indexes, Limit::new(limit, usize::MAX))?.0)
    }

    /// Like [`Self::get_account_events`], but may return fewer events if it reads the archive. Also
    /// returns whether `indexes` may have further ones.
    pub fn get_account_page(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<Event>, bool), StorageError> {
        self.search_account(account, indexes, Limit::new(limit, self.get_page_block_count()))
    }

    fn get_page_block_count(&self) -> usize {
        if self.archive.is_some() { ARCHIVE_PAGE_BLOCK_COUNT } else { usize::MAX }
    }

    fn search_account(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: Limit,
    ) -> Result<(Vec<Event>, bool), StorageError> {
        let selector = Selector::Account { account, shard: self.shard };
        let Range { start: mut first_segment, end: end_segment } = self.locate_segments(&indexes);
        let mut query = Query::new(selector, indexes, limit);
        // A query that needs the archive anyway uses the tree for the local segments too.
        if first_segment < self.segments.get_first_resident().min(end_segment) {
            let end = self.segments.get_archived_count().min(end_segment);
            let mut search = self.search_tree(first_segment..end, Some(account), |_| true);
            while !query.is_complete()
                && let Some(batch) = search.read_batch()?
            {
                self.search_segments(&mut query, &Vec::from_iter(&batch), account)?;
            }
            first_segment = end;
        }
        let segments: Vec<&SegmentInfo> = (self.get_resident_segments())
            .filter(|segment| (first_segment..end_segment).contains(&segment.number))
            .collect();
        for window in split_windows(&segments, self.get_first_window_length()) {
            if query.is_complete() {
                break;
            }
            self.search_segments(&mut query, window, account)?;
        }
        Ok(query.finish(self))
    }

    /// Runs `query` on the blocks that each segment lists for `account`.
    fn search_segments(
        &self,
        query: &mut Query,
        segments: &[&SegmentInfo],
        account: AccountId,
    ) -> Result<(), StorageError> {
        query.read_window(segments, &|query, segments| {
            let readers = self.open_segments(segments)?;
            let mut blocks = find_account_blocks(&readers, account)?;
            blocks.retain(|(reader, block)| self.is_block_among(reader, *block, &query.indexes));
            query.add_stored_blocks(&blocks, self.get_first_window_length())
        })
    }

    /// Returns the written segments that have one of `indexes`.
    fn locate_segments(&self, indexes: &Range<u64>) -> Range<u64> {
        if indexes.is_empty() {
            return 0..0;
        }
        let get_segment = |index| self.layout.locate_event(index).0;
        get_segment(indexes.start)..(get_segment(indexes.end - 1) + 1).min(self.get_segment_count())
    }

    fn is_block_among(&self, reader: &SegmentReader, block: usize, indexes: &Range<u64>) -> bool {
        let get_first_index = |block| self.layout.get_first_index(reader.info.number, block);
        get_first_index(block) < indexes.end && indexes.start < get_first_index(block + 1)
    }

    /// Earlier events are read from the archive.
    fn get_first_local_index(&self) -> u64 {
        self.layout.get_first_index(self.segments.get_first_local(), 0)
    }

    fn open_segments<'a>(
        &self,
        segments: &[&'a SegmentInfo],
    ) -> Result<Vec<SegmentReader<'a>>, StorageError> {
        segments.iter().map(|segment| self.open_segment(segment)).collect()
    }

    /// A round trip to the archive costs more than the reads that a long window may waste.
    fn get_first_window_length(&self) -> usize {
        if self.archive.is_some() { WINDOW_LENGTH_MAX } else { WINDOW_LENGTH_MIN }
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

/// When a query ends.
#[derive(Clone, Copy)]
struct Limit {
    event_count: usize,
    remaining_block_count: usize,
}

impl Limit {
    fn new(event_count: usize, remaining_block_count: usize) -> Self {
        Self { event_count, remaining_block_count }
    }

    fn charge_blocks(&mut self, block_count: usize) {
        self.remaining_block_count = self.remaining_block_count.saturating_sub(block_count);
    }

    fn is_reached(self, events: &[Event]) -> bool {
        events.len() == self.event_count
            || self.remaining_block_count == 0 && events.len() >= SHORT_PAGE_LENGTH_MIN
    }
}

/// A query that reads ahead, in windows of segments or of blocks.
trait WindowedQuery: Sized {
    const IS_DESCENDING: bool;

    fn get_progress(&mut self) -> (&mut Vec<Event>, &mut Limit);

    fn is_complete(&self) -> bool;

    /// Runs `read` on `window`. After damage, repeats it on each half, so that the query fails only
    /// if it needs the damaged item.
    fn read_window<T>(
        &mut self,
        window: &[T],
        read: &impl Fn(&mut Self, &[T]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (events, &mut limit) = self.get_progress();
        let event_count = events.len();
        match read(self, window) {
            Err(error) if window.len() > 1 && (error.is_damage() || error.is_object_damage()) => {}
            result => return result,
        }
        let progress = self.get_progress();
        progress.0.truncate(event_count);
        *progress.1 = limit;
        let (first, second) = window.split_at(window.len() / 2);
        for half in if Self::IS_DESCENDING { [second, first] } else { [first, second] } {
            if !self.is_complete() {
                self.read_window(half, read)?;
            }
        }
        Ok(())
    }
}

/// Collects the first matching events from blocks that are given in order.
struct Query {
    selector: Selector,
    indexes: Range<u64>,
    limit: Limit,
    events: Vec<Event>,
}

impl WindowedQuery for Query {
    const IS_DESCENDING: bool = false;

    fn get_progress(&mut self) -> (&mut Vec<Event>, &mut Limit) {
        (&mut self.events, &mut self.limit)
    }

    fn is_complete(&self) -> bool {
        self.limit.is_reached(&self.events)
    }
}

impl Query {
    fn new(selector: Selector, indexes: Range<u64>, limit: Limit) -> Self {
        Self { selector, indexes, limit, events: Vec::new() }
    }

    fn add_events(&mut self, events: impl Iterator<Item = Event>) {
        let events = events.take_while(|event| event.index < self.indexes.end);
        self.events.extend(events.take(self.limit.event_count - self.events.len()));
    }

    fn add_stored_blocks(
        &mut self,
        blocks: &[(&SegmentReader, usize)],
        first_window_length: usize,
    ) -> Result<(), StorageError> {
        for window in split_windows(blocks, first_window_length) {
            if self.is_complete() {
                break;
            }
            self.read_window(window, &|query, blocks| {
                query.limit.charge_blocks(blocks.len());
                visit_blocks(blocks, |block| {
                    query.add_events(block.find_events(query.indexes.start, query.selector))
                })
            })?;
        }
        Ok(())
    }

    /// Continues with the events in memory. Also returns whether the query has reached its limit.
    fn finish(mut self, view: &HistoryView) -> (Vec<Event>, bool) {
        for block in view.get_unwritten_blocks() {
            if !self.is_complete() && block.is_among(&self.indexes) {
                self.add_events(block.parse().find_events(self.indexes.start, self.selector));
            }
        }
        let is_complete = self.is_complete();
        (self.events, is_complete)
    }
}

/// Returns the blocks that the segments of `readers` list for `account`, oldest first.
fn find_account_blocks<'r, 'a>(
    readers: &'r [SegmentReader<'a>],
    account: AccountId,
) -> Result<Vec<(&'r SegmentReader<'a>, usize)>, StorageError> {
    search_indexes(readers, |segment, kind| {
        (kind == IndexKind::Accounts).then(|| hash_account(account, segment.number))
    })
}

/// The reads of a window overlap in time. Windows grow, so that a query that completes early wastes
/// few of them.
fn get_window_lengths(first_length: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(first_length), |length| Some(WINDOW_LENGTH_MAX.min(length * 4)))
}

fn split_windows<T>(mut items: &[T], first_length: usize) -> impl Iterator<Item = &[T]> {
    get_window_lengths(first_length).map_while(move |length| {
        items.split_off(..length.min(items.len())).filter(|window| !window.is_empty())
    })
}
