use std::fmt::Display;
use std::ops::Range;

use zerocopy::{FromZeros, IntoBytes};

use super::index::{IndexEntry, decode_page};
use super::{IndexKind, PageEntry, SegmentInfo};
use crate::checksum::compute_checksum;
use crate::file::PAYLOAD_OFFSET;
use crate::history::Layout;
use crate::history::block::EncodedBlock;
use crate::history::key::{ID_HASH_BITS, ORDERED_ID_HASH_BITS, Probe};
use crate::{Disk, DiskFile, OpenMode, StorageError};

/// One read of a whole index costs as much as separate reads of this fraction of its pages.
const WHOLE_INDEX_DIVISOR: usize = 8;

/// An open segment file. Readers last for one query, so a repaired file is used at once.
pub struct SegmentReader<'a> {
    pub info: &'a SegmentInfo,
    layout: Layout,
    file: Box<dyn DiskFile>,
}

/// Consecutive pages, read but not yet verified.
struct Pages {
    first: usize,
    directory: Vec<PageEntry>,
    bytes: Vec<u8>,
}

impl<'a> SegmentReader<'a> {
    pub fn open(
        disk: &dyn Disk,
        info: &'a SegmentInfo,
        layout: Layout,
    ) -> Result<Self, StorageError> {
        let name = info.get_file_name();
        let file = disk
            .open_file(&name, OpenMode::Cached)
            .map_err(|error| StorageError::from_required_read(&name, error))?;
        Ok(Self { info, layout, file })
    }

    /// Returns every entry of an index, roughly in hash order.
    pub fn read_index(&self, kind: IndexKind) -> Result<Vec<IndexEntry>, StorageError> {
        let range = self.info.get_index_pages(kind, self.layout);
        let pages = read_pages(&[(self, range.clone())])?;
        let mut entries = Vec::with_capacity(self.info.get_index(kind).entry_count);
        for page in range {
            self.decode_index_page(kind, &pages[0], page, &mut entries)?;
        }
        Ok(entries)
    }

    /// Returns `(block, index in the batch)` for each block that an index lists under the hash of
    /// one of `probes`, which are sorted by hash.
    pub fn find_blocks(
        &self,
        kind: IndexKind,
        probes: &[Probe],
    ) -> Result<Vec<(usize, usize)>, StorageError> {
        let index_pages = self.info.get_index_pages(kind, self.layout);
        let get_page =
            |probe: &Probe| index_pages.start + kind.get_page(probe.key.hash, index_pages.len());
        let groups: Vec<(usize, &[Probe])> = probes
            .chunk_by(|left, right| get_page(left) == get_page(right))
            .map(|group| (get_page(&group[0]), group))
            .collect();
        let requests: Vec<_> = if groups.len() > index_pages.len() / WHOLE_INDEX_DIVISOR {
            vec![(self, index_pages)]
        } else {
            groups.iter().map(|&(page, _)| (self, page..page + 1)).collect()
        };

        let pages = read_pages(&requests)?;
        let (mut entries, mut blocks) = (Vec::new(), Vec::new());
        for (&(page, group), pages) in groups.iter().zip(pages.iter().cycle()) {
            entries.clear();
            self.decode_index_page(kind, pages, page, &mut entries)?;
            join_entries(kind, &entries, group, &mut blocks);
        }
        Ok(blocks)
    }

    fn get_page(&self, kind: IndexKind, hash: u64) -> usize {
        let pages = self.info.get_index_pages(kind, self.layout);
        pages.start + kind.get_page(hash, pages.len())
    }

    fn decode_index_page(
        &self,
        kind: IndexKind,
        pages: &Pages,
        page: usize,
        entries: &mut Vec<IndexEntry>,
    ) -> Result<(), StorageError> {
        let entry_count = self.info.get_index(kind).entry_count;
        decode_page(self.verify_page(pages, page)?, entry_count, entries)
            .map_err(|error| self.describe_damage(page, error))
    }

    fn take_block<'p>(
        &self,
        pages: &'p Pages,
        block: usize,
    ) -> Result<EncodedBlock<'p>, StorageError> {
        if block >= self.layout.get_block_count() {
            return Err(self.describe_damage(block, "an index lists it as a block"));
        }
        let first_index = self.layout.get_first_index(self.info.number, block);
        let length = self.layout.get_block_length(block);
        EncodedBlock::take(&mut self.verify_page(pages, block)?, first_index, length)
            .map_err(|error| self.describe_damage(block, error))
    }

    /// Returns the bytes of `page`. A damaged directory entry fails the checksum too.
    fn verify_page<'p>(&self, pages: &'p Pages, page: usize) -> Result<&'p [u8], StorageError> {
        let entry = pages.directory[page - pages.first];
        let start = entry.start.get().wrapping_sub(pages.directory[0].start.get()) as usize;
        let is_intact = |bytes: &&[u8]| {
            entry.checksum == self.info.salt_checksum(page, compute_checksum(&[bytes]))
        };
        let bytes = pages.bytes.get(start..start + entry.length.get() as usize);
        bytes.filter(is_intact).ok_or_else(|| self.describe_damage(page, "checksum mismatch"))
    }

    fn get_entry_offset(&self, page: usize) -> usize {
        self.info.directory_offset as usize + page * size_of::<PageEntry>()
    }

    /// Returns the range of the payload that the pages in `directory` occupy.
    fn get_extent(&self, directory: &[PageEntry]) -> Range<usize> {
        let last = directory[directory.len() - 1];
        let end =
            last.start.get().saturating_add(last.length.get()).min(self.info.directory_offset);
        directory[0].start.get().min(end) as usize..end as usize
    }

    fn prefetch(&self, extent: Range<usize>) {
        self.file.prefetch((PAYLOAD_OFFSET + extent.start) as u64, extent.len() as u64);
    }

    fn read_at(&self, offset: usize, buffer: &mut [u8]) -> Result<(), StorageError> {
        self.file
            .read_at((PAYLOAD_OFFSET + offset) as u64, buffer)
            .map_err(|error| StorageError::from_required_read(&self.info.get_file_name(), error))
    }

    fn describe_damage(&self, page: usize, detail: impl Display) -> StorageError {
        StorageError::damaged(&self.info.get_file_name(), format!("page {page}: {detail}"))
    }
}

/// Returns, in order, the blocks that are listed under `get_hash` in each index that has one.
pub fn search_indexes<'r, 'a>(
    readers: &'r [SegmentReader<'a>],
    get_hash: impl Fn(&SegmentInfo, IndexKind) -> Option<u64>,
) -> Result<Vec<(&'r SegmentReader<'a>, usize)>, StorageError> {
    let (mut probes, mut requests) = (Vec::new(), Vec::new());
    for reader in readers {
        for kind in IndexKind::ALL {
            if let Some(hash) = get_hash(reader.info, kind) {
                let page = reader.get_page(kind, hash);
                probes.push((reader, kind, hash));
                requests.push((reader, page..page + 1));
            }
        }
    }
    let (mut entries, mut blocks) = (Vec::new(), Vec::new());
    for ((reader, kind, hash), pages) in probes.into_iter().zip(read_pages(&requests)?) {
        entries.clear();
        reader.decode_index_page(kind, &pages, pages.first, &mut entries)?;
        let matches = entries.iter().filter(|entry| entry.has_hash(kind, hash));
        blocks.extend(matches.map(|entry| (reader, entry.get_block())));
    }
    blocks.sort_unstable_by_key(|(reader, block)| (reader.info.number, *block));
    blocks.dedup_by_key(|(reader, block)| (reader.info.number, *block));
    Ok(blocks)
}

/// Reads `blocks` as one batch, and passes each to `visit` in order.
pub fn visit_blocks(
    blocks: &[(&SegmentReader, usize)],
    mut visit: impl FnMut(&EncodedBlock),
) -> Result<(), StorageError> {
    let requests: Vec<_> =
        blocks.iter().map(|&(reader, block)| (reader, block..block + 1)).collect();
    for ((reader, block), pages) in blocks.iter().zip(read_pages(&requests)?) {
        visit(&reader.take_block(&pages, *block)?);
    }
    Ok(())
}

/// Pushes `(block, index in the batch)` for each entry and probe that have the same hash.
fn join_entries(
    kind: IndexKind,
    entries: &[IndexEntry],
    probes: &[Probe],
    blocks: &mut Vec<(usize, usize)>,
) {
    // Nearly no entry matches, and this filter keeps the cost of a miss the same for any batch.
    let mut has_probe = [false; 1024];
    let get_slot = |hash: u64| (hash >> (ID_HASH_BITS - ORDERED_ID_HASH_BITS)) as usize % 1024;
    probes.iter().for_each(|probe| has_probe[get_slot(probe.key.hash)] = true);
    for entry in entries.iter().filter(|entry| has_probe[get_slot(entry.get_hash())]) {
        let matches = probes.iter().filter(|probe| entry.has_hash(kind, probe.key.hash));
        blocks.extend(matches.map(|probe| (entry.get_block(), probe.index)));
    }
}

/// Reads ranges of pages. Each step is prefetched for all requests before it waits for any, so
/// the whole batch waits for the disk twice.
fn read_pages(requests: &[(&SegmentReader, Range<usize>)]) -> Result<Vec<Pages>, StorageError> {
    for (reader, range) in requests {
        reader.prefetch(reader.get_entry_offset(range.start)..reader.get_entry_offset(range.end));
    }
    let mut results = Vec::with_capacity(requests.len());
    for (reader, range) in requests {
        let mut directory = vec![PageEntry::new_zeroed(); range.len()];
        reader.read_at(reader.get_entry_offset(range.start), directory.as_mut_bytes())?;
        reader.prefetch(reader.get_extent(&directory));
        results.push(Pages { first: range.start, directory, bytes: Vec::new() });
    }
    for ((reader, _), pages) in requests.iter().zip(&mut results) {
        let extent = reader.get_extent(&pages.directory);
        pages.bytes = vec![0; extent.len()];
        reader.read_at(extent.start, &mut pages.bytes)?;
    }
    Ok(results)
}
