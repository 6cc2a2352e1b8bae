use std::fmt::Display;
use std::ops::Range;

use bytes::Bytes;
use zerocopy::FromBytes;

use super::index::{IndexEntry, decode_page};
use super::source::{Source, read_extents};
use super::{IndexKind, PageEntry, SegmentInfo};
use crate::StorageError;
use crate::history::Layout;
use crate::history::block::EncodedBlock;
use crate::history::key::{ID_HASH_BITS, ORDERED_ID_HASH_BITS, Probe};

/// One read of a whole index costs as much as separate reads of this fraction of its pages.
const WHOLE_INDEX_DIVISOR: usize = 8;

/// An open segment. Readers last for one query, so a repaired file is used at once.
pub struct SegmentReader<'a> {
    pub info: &'a SegmentInfo,
    layout: Layout,
    source: Source,
}

/// Consecutive pages, read but not yet verified.
struct Pages {
    first: usize,
    directory: Vec<PageEntry>,
    bytes: Bytes,
}

impl<'a> SegmentReader<'a> {
    pub fn new(info: &'a SegmentInfo, layout: Layout, source: Source) -> Self {
        Self { info, layout, source }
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

    /// Returns, in order, each block that an index lists under the hash of one of `probes`, which
    /// are sorted by hash.
    pub fn find_blocks(
        &self,
        kind: IndexKind,
        probes: &[Probe],
    ) -> Result<Vec<usize>, StorageError> {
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
        blocks.sort_unstable();
        blocks.dedup();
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
        let first_index = self.layout.get_first_index(self.info.number, block);
        let length = self.layout.get_block_length(block);
        EncodedBlock::take(&mut self.verify_page(pages, block)?, first_index, length)
            .map_err(|error| self.describe_damage(block, error))
    }

    /// Returns the bytes of `page`.
    fn verify_page<'p>(&self, pages: &'p Pages, page: usize) -> Result<&'p [u8], StorageError> {
        let entry = pages.directory[page - pages.first];
        let start = entry.start.get().wrapping_sub(pages.directory[0].start.get()) as usize;
        let is_intact = |bytes: &&[u8]| self.info.is_page(page, &entry, bytes);
        let bytes = pages.bytes.get(start..start + entry.length.get() as usize);
        bytes.filter(is_intact).ok_or_else(|| self.describe_damage(page, "checksum mismatch"))
    }

    /// Returns the range of the payload that the pages in `directory` occupy.
    fn get_extent(&self, directory: &[PageEntry]) -> Range<usize> {
        let last = directory[directory.len() - 1];
        let end =
            last.start.get().saturating_add(last.length.get()).min(self.info.directory_offset);
        directory[0].start.get().min(end) as usize..end as usize
    }

    fn describe_damage(&self, page: usize, detail: impl Display) -> StorageError {
        self.source.describe_damage(format_args!("page {page}: {detail}"))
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

/// Reads `blocks`, which ascend or descend, as one batch, and passes each to `visit` in order.
pub fn visit_blocks(
    blocks: &[(&SegmentReader, usize)],
    mut visit: impl FnMut(&EncodedBlock),
) -> Result<(), StorageError> {
    let is_outside =
        |(reader, block): &&(&SegmentReader, usize)| *block >= reader.layout.get_block_count();
    if let Some((reader, block)) = blocks.iter().find(is_outside) {
        return Err(reader.describe_damage(*block, "an index lists it as a block"));
    }
    // Adjacent blocks share a read.
    let runs = blocks
        .chunk_by(|left, right| std::ptr::eq(left.0, right.0) && left.1.abs_diff(right.1) == 1);
    let requests = Vec::from_iter(runs.clone().map(|run| {
        let first = run[0].1.min(run[run.len() - 1].1);
        (run[0].0, first..first + run.len())
    }));
    for (run, pages) in runs.zip(read_pages(&requests)?) {
        for &(reader, block) in run {
            visit(&reader.take_block(&pages, block)?);
        }
    }
    Ok(())
}

/// Pushes the block of each entry that has the hash of one of `probes`, which are sorted by hash.
fn join_entries(
    kind: IndexKind,
    entries: &[IndexEntry],
    probes: &[Probe],
    blocks: &mut Vec<usize>,
) {
    // Nearly no entry matches, and this filter keeps the cost of a miss the same for any batch.
    let mut has_probe = [false; 1024];
    let get_slot = |hash: u64| (hash >> (ID_HASH_BITS - ORDERED_ID_HASH_BITS)) as usize % 1024;
    probes.iter().for_each(|probe| has_probe[get_slot(probe.key.hash)] = true);
    for entry in entries.iter().filter(|entry| has_probe[get_slot(entry.get_hash())]) {
        let hash = kind.truncate_hash(entry.get_hash());
        if probes.binary_search_by_key(&hash, |probe| kind.truncate_hash(probe.key.hash)).is_ok() {
            blocks.push(entry.get_block());
        }
    }
}

/// Reads ranges of pages in two batches: their directory entries, and then their bytes.
fn read_pages(requests: &[(&SegmentReader, Range<usize>)]) -> Result<Vec<Pages>, StorageError> {
    let extents: Vec<_> = (requests.iter())
        .map(|(SegmentReader { info, source, .. }, range)| {
            (source, info.get_entry_offset(range.start)..info.get_entry_offset(range.end))
        })
        .collect();
    let directories: Vec<Vec<PageEntry>> = (read_extents(&extents)?.iter())
        .map(|bytes| {
            <[PageEntry]>::ref_from_bytes(bytes).expect("whole entries were read").to_vec()
        })
        .collect();
    let extents: Vec<_> = (requests.iter().zip(&directories))
        .map(|((reader, _), directory)| (&reader.source, reader.get_extent(directory)))
        .collect();
    let parts = requests.iter().zip(directories).zip(read_extents(&extents)?);
    let pages = parts.map(|(((_, range), directory), bytes)| Pages {
        first: range.start,
        directory,
        bytes,
    });
    Ok(pages.collect())
}
