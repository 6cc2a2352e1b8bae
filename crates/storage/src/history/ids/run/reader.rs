use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::page::Page;
use super::{Run, RunFile, RunInfo};
use crate::disk::AlignedBuffer;
use crate::history::key::Probe;
use crate::{BLOCK_BYTES, Disk, DiskFile, OpenMode, StorageError};

/// The most reads that a search has in flight. A few searches together nearly saturate a disk, and
/// a deeper queue only delays the WAL's writes (journal/id-deduplication.md).
const QUEUE_DEPTH: usize = 12;

/// The most pages that a scan reads at once.
const SCAN_PAGE_COUNT: u64 = 64;

/// Reads a run in hash order.
pub struct RunScanner {
    reader: PageReader,
    next_page: u64,
    /// Read, but past the hashes that were asked for.
    entries: Vec<u64>,
    page_entries: Vec<u64>,
}

#[derive(Default)]
pub struct RunSearch {
    /// The probes of each hash, with each segment that has an id with that hash.
    pub matches: Vec<(Rc<[Probe]>, u64)>,
    pub failures: Vec<(StorageError, Vec<Probe>)>,
    pub page_read_count: usize,
}

/// Records any damage that it finds in the [`RunFile`].
struct PageReader {
    info: RunInfo,
    file: Arc<RunFile>,
    handle: Box<dyn DiskFile>,
    salt: u32,
    bytes: Vec<u8>,
}

/// Looks up `probes` with one read for each page that any of them selects.
pub fn search_run(disk: &dyn Disk, run: &Run, mut probes: Vec<Probe>) -> RunSearch {
    let mut search = RunSearch::default();
    let mut reader = match PageReader::open(disk, run, OpenMode::Cached) {
        Ok(reader) => reader,
        Err(error) => return RunSearch { failures: vec![(error, probes)], ..search },
    };
    probes.sort_unstable_by_key(|probe| probe.key.hash);
    let get_page = |probe: &Probe| run.info.shape.get_home_page(probe.key.hash);
    let groups: Vec<_> = probes.chunk_by(|left, right| get_page(left) == get_page(right)).collect();
    let mut upcoming = groups.iter().map(|group| get_page(&group[0]));
    upcoming.by_ref().take(QUEUE_DEPTH).for_each(|page| reader.prefetch(page));
    for group in &groups {
        if let Err(error) = reader.search_pages(get_page(&group[0]), group, &mut search) {
            search.failures.push((error, group.to_vec()));
        }
        upcoming.by_ref().take(1).for_each(|page| reader.prefetch(page));
    }
    search
}

/// Reads `pages` from the device, and not from the page cache.
pub fn verify_pages(disk: &dyn Disk, run: &Run, pages: Range<u64>) -> Result<(), StorageError> {
    let (reader, mut buffer) =
        (PageReader::open(disk, run, OpenMode::Direct)?, AlignedBuffer::default());
    let [offset, length] = [pages.start, pages.end - pages.start].map(|it| it * BLOCK_BYTES as u64);
    let bytes = (buffer.read_range(&*reader.handle, &run.file.name, offset, length))
        .inspect_err(|error| record_damage(&run.file, error))?;
    let mut pages = bytes.chunks(BLOCK_BYTES).zip(pages);
    pages.try_for_each(|(bytes, number)| reader.decode_page(bytes, number).map(drop))
}

impl PageReader {
    fn open(
        disk: &dyn Disk,
        Run { info, file, .. }: &Run,
        mode: OpenMode,
    ) -> Result<Self, StorageError> {
        let handle = disk.open_file(&file.name, mode).map_err(|error| classify(file, error))?;
        let salt = info.shape.compute_salt(file);
        Ok(Self { info: info.clone(), file: file.clone(), handle, salt, bytes: Vec::new() })
    }

    fn prefetch(&self, page: u64) {
        self.handle.prefetch(page * BLOCK_BYTES as u64, BLOCK_BYTES as u64);
    }

    /// Searches page `number`, which is the home of all `probes`, and the pages that it overflows
    /// into. `probes` are sorted by hash.
    fn search_pages(
        &mut self,
        mut number: u64,
        probes: &[Probe],
        search: &mut RunSearch,
    ) -> Result<(), StorageError> {
        let shape = self.info.shape;
        let get_first_entry =
            |group: &[Probe]| shape.create_entry(group[0].key.hash, shape.first_segment);
        let mut groups = probes.chunk_by(|left, right| left.key.hash == right.key.hash).peekable();
        let (mut shared_group, mut last_entry) = (None::<Rc<[Probe]>>, None);
        loop {
            search.page_read_count += 1;
            self.read_pages(number, 1)?;
            let page = self.decode_page(&self.bytes, number)?;
            while let Some(&group) = groups.peek() {
                let has_larger_hash = page.get_entries_from(get_first_entry(group)).any(|entry| {
                    let (is_match, segment) =
                        (shape.get_hash(entry) == group[0].key.hash, shape.get_segment(entry));
                    if is_match
                        && last_entry.replace(entry) != Some(entry)
                        && self.info.segments.contains(&segment)
                    {
                        search.matches.push((
                            shared_group.get_or_insert_with(|| group.into()).clone(),
                            segment,
                        ));
                    }
                    !is_match
                });
                if !has_larger_hash && page.is_continued {
                    break;
                }
                groups.next();
                shared_group = None;
            }
            let Some(&group) = groups.peek() else { return Ok(()) };
            number += 1;
            // An overflow by chance ends in the next page.
            if number > shape.get_home_page(group[0].key.hash) + 1 && shared_group.is_none() {
                number = self.skip_overflow(number, get_first_entry(group), search)?;
            }
        }
    }

    /// Returns the first page from `start` on that can hold `entry`, by exponential search. Chosen
    /// hashes can overflow into any number of pages, which other ids must not have to read.
    fn skip_overflow(
        &mut self,
        mut start: u64,
        entry: u64,
        search: &mut RunSearch,
    ) -> Result<u64, StorageError> {
        let (mut end, mut step) = (self.info.page_count - 1, 0);
        while start < end {
            let number = (start + step).min(start.midpoint(end));
            search.page_read_count += 1;
            self.read_pages(number, 1)?;
            match self.decode_page(&self.bytes, number)?.is_before(entry) {
                true => (start, step) = (number + 1, 2 * step + 1),
                false => end = number,
            }
        }
        Ok(start)
    }

    fn read_pages(&mut self, first: u64, count: u64) -> Result<(), StorageError> {
        self.bytes.resize(count as usize * BLOCK_BYTES, 0);
        let result = self.handle.read_at(first * BLOCK_BYTES as u64, &mut self.bytes);
        result.map_err(|error| classify(&self.file, error))
    }

    fn decode_page<'a>(&self, bytes: &'a [u8], number: u64) -> Result<Page<'a>, StorageError> {
        Page::decode(bytes, self.salt, number).ok_or_else(|| {
            let detail = format!("page {number}: checksum mismatch");
            classify(&self.file, io::Error::new(io::ErrorKind::InvalidData, detail))
        })
    }
}

impl RunScanner {
    pub fn open(disk: &dyn Disk, run: &Run) -> Result<Self, StorageError> {
        let reader = PageReader::open(disk, run, OpenMode::Cached)?;
        Ok(Self { reader, next_page: 0, entries: Vec::new(), page_entries: Vec::new() })
    }

    /// Passes the hash and the segment of each further entry below `hash_end` to `visit`.
    pub fn scan_until(
        &mut self,
        hash_end: u64,
        mut visit: impl FnMut(u64, u64),
    ) -> Result<(), StorageError> {
        let RunInfo { shape, segments, page_count, .. } = self.reader.info.clone();
        loop {
            let count = self.entries.partition_point(|&entry| shape.get_hash(entry) < hash_end);
            for entry in self.entries.drain(..count) {
                if segments.contains(&shape.get_segment(entry)) {
                    visit(shape.get_hash(entry), shape.get_segment(entry));
                }
            }
            if !self.entries.is_empty() || self.next_page == page_count {
                return Ok(());
            }
            let end = (shape.get_home_page(hash_end) + 1)
                .clamp(self.next_page + 1, page_count.min(self.next_page + SCAN_PAGE_COUNT));
            self.reader.read_pages(self.next_page, end - self.next_page)?;
            for bytes in self.reader.bytes.chunks(BLOCK_BYTES) {
                let page = self.reader.decode_page(bytes, self.next_page)?;
                page.entries.unpack(0..page.length, &mut self.page_entries);
                self.entries.extend_from_slice(&self.page_entries);
                self.next_page += 1;
            }
        }
    }
}

fn classify(file: &RunFile, error: io::Error) -> StorageError {
    let error = StorageError::from_required_read(&file.name, error);
    record_damage(file, &error);
    error
}

fn record_damage(file: &RunFile, error: &StorageError) {
    file.is_damaged.fetch_or(error.is_damage(), Relaxed);
}
