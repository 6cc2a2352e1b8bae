//! Verifies a segment file, and repairs it page by page from other copies, which may all be damaged.

use std::io;
use std::ops::Range;

use bursa_protocol::ShardId;
use bursa_protocol::wire::DecodeError;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use super::writer::encode_segment;
use super::{PageEntry, SegmentInfo, get_segment_name};
use crate::checksum::compute_checksum;
use crate::file::PAYLOAD_OFFSET;
use crate::history::Layout;
use crate::history::block::EncodedBlock;
use crate::{
    BLOCK_BYTES, Disk, OpenMode, StorageError, read_file, remove_file_if_present, write_file,
};

/// Starts the name of an empty file that keeps known damage known across a restart.
pub const MARKER_PREFIX: &str = "damaged-";

/// All that is needed to verify a copy of a segment. Decoding validates it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "(SegmentInfo, usize)", into = "(SegmentInfo, usize)")]
pub struct Segment {
    pub info: SegmentInfo,
    pub(in crate::history) layout: Layout,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepairReport {
    pub repaired_page_count: usize,
    /// The pages that no copy has intact. If there are none, the whole file is intact.
    pub damaged_page_count: usize,
}

/// A page that matches its directory entry.
#[derive(Clone, Copy)]
struct Page<'a> {
    entry: PageEntry,
    bytes: &'a [u8],
}

impl Segment {
    /// Returns the payload of the file, read from the device and verified to the last byte.
    pub fn read_payload(&self, disk: &dyn Disk) -> Result<Vec<u8>, StorageError> {
        let name = self.info.get_file_name();
        let payload = read_file(disk, &name).map_err(|error| match error {
            StorageError::Io(error) => StorageError::from_required_read(&name, error),
            error => error,
        })?;
        if !self.is_intact(&payload) {
            return Err(StorageError::damaged(
                &name,
                "the pages do not match the segment's digest",
            ));
        }
        Ok(payload)
    }

    pub(in crate::history) fn is_intact(&self, payload: &[u8]) -> bool {
        payload.len() == self.get_payload_bytes() && self.is_whole(&self.find_pages(&[payload]))
    }

    /// Writes the file if `copy` starts with the intact payload, and returns whether it does.
    pub fn write_if_intact(&self, disk: &dyn Disk, copy: &[u8]) -> Result<bool, StorageError> {
        let payload =
            copy.get(..self.get_payload_bytes()).filter(|payload| self.is_intact(payload));
        let Some(payload) = payload else { return Ok(false) };
        write_file(disk, &self.info.get_file_name(), payload)?;
        remove_marker(disk, &self.info.get_file_name())?;
        Ok(true)
    }

    /// Rewrites the file with each page that it or one of `copies` has intact. The copies are not
    /// trusted, and the file may be missing.
    pub fn repair(&self, disk: &dyn Disk, copies: &[Bytes]) -> Result<RepairReport, StorageError> {
        let local_copy = read_segment_copy(disk, self.info.shard, self.info.number)?;
        let damaged_page_count_before = count_missing(&self.find_pages(&[&local_copy]));
        let copies: Vec<&[u8]> =
            [&local_copy[..]].into_iter().chain(copies.iter().map(|copy| &copy[..])).collect();
        let pages = self.find_pages(&copies);
        let (payload, damaged_page_count) = match self.complete_payload(&pages) {
            Some(payload) => (payload, 0),
            None => (self.assemble_payload(&local_copy, &pages), count_missing(&pages).max(1)),
        };
        let repaired_page_count = damaged_page_count_before.saturating_sub(damaged_page_count);
        let marker = self.get_marker_name();
        if damaged_page_count > 0 {
            write_file(disk, &marker, &[])?;
        }
        if damaged_page_count == 0 || repaired_page_count > 0 {
            write_file(disk, &self.info.get_file_name(), &payload)?;
        }
        if damaged_page_count == 0 {
            remove_marker(disk, &self.info.get_file_name())?;
        }
        Ok(RepairReport { repaired_page_count, damaged_page_count })
    }

    /// Returns the intact payload, if `copies` have all its blocks between them.
    pub(in crate::history) fn merge_copies(&self, copies: &[Bytes]) -> Option<Vec<u8>> {
        self.complete_payload(&self.find_pages(&Vec::from_iter(copies.iter().map(|it| &it[..]))))
    }

    fn complete_payload(&self, pages: &[Option<Page>]) -> Option<Vec<u8>> {
        match self.is_whole(pages) {
            true => Some(self.assemble_payload(&[], pages)),
            false => self.rebuild_indexes(pages),
        }
    }

    /// Describes the intact `payload` of segment `number`, and returns the time of its last event.
    pub(in crate::history) fn recover_info(
        (shard, number): (ShardId, u64),
        layout: Layout,
        mut payload: &[u8],
    ) -> Option<(SegmentInfo, u64)> {
        let take_block = |block: usize| {
            let (rest, first_index) = (payload, layout.get_first_index(number, block));
            let block =
                EncodedBlock::take(&mut payload, first_index, layout.get_block_length(block));
            Some((&rest[..rest.len() - payload.len()], block.ok()?))
        };
        let blocks: Vec<_> =
            (0..layout.get_block_count()).map(take_block).collect::<Option<_>>()?;
        let unix_ms = blocks.last()?.1.get_runs().last()?.0.unix_ms;
        Some((encode_segment(shard, number, blocks.into_iter(), |info, _| info), unix_ms))
    }

    /// Whether the file is missing, or a repair left it incomplete. Reads nothing.
    pub fn is_known_damaged(&self, disk: &dyn Disk) -> io::Result<bool> {
        Ok(!has_file(disk, &self.info.get_file_name())? || has_file(disk, &self.get_marker_name())?)
    }

    fn get_marker_name(&self) -> String {
        get_marker_name(&self.info.get_file_name())
    }

    /// Returns where each page and its directory entry are in the file of the intact `payload`.
    pub fn locate_pages(&self, payload: &[u8]) -> Vec<[Range<usize>; 2]> {
        let locate_page = |(number, page): (usize, Page)| {
            let entry = self.info.get_entry_offset(number)..self.info.get_entry_offset(number + 1);
            [page.entry.get_extent(), entry]
                .map(|at| at.start + PAYLOAD_OFFSET..at.end + PAYLOAD_OFFSET)
        };
        self.find_pages(&[payload]).into_iter().flatten().enumerate().map(locate_page).collect()
    }

    pub fn get_payload_bytes(&self) -> usize {
        self.info.get_entry_offset(self.info.get_page_count(self.layout))
    }

    /// Returns each page that some copy has intact. Its entry may come from another copy.
    fn find_pages<'a>(&self, copies: &[&'a [u8]]) -> Vec<Option<Page<'a>>> {
        // Two pages can have the same bytes, so the checksum alone does not prove the offset.
        let mut expected_start = Some(0);
        let find_page = |number: usize| {
            let offset = self.info.get_entry_offset(number);
            let entries = (copies.iter())
                .filter_map(|copy| Some(PageEntry::read_from_prefix(copy.get(offset..)?).ok()?.0))
                .filter(|entry| entry.get_extent().end <= self.info.directory_offset as usize)
                .filter(|entry| expected_start.is_none_or(|at| at == entry.get_extent().start));
            let page = entries.into_iter().find_map(|entry| {
                let mut candidates = copies.iter().filter_map(|copy| copy.get(entry.get_extent()));
                let bytes = candidates.find(|bytes| self.info.is_page(number, &entry, bytes))?;
                Some(Page { entry, bytes })
            });
            expected_start = page.map(|page| page.entry.get_extent().end);
            page
        };
        (0..self.info.get_page_count(self.layout)).map(find_page).collect()
    }

    /// Whether no page is missing, and together they have the segment's digest.
    fn is_whole(&self, pages: &[Option<Page>]) -> bool {
        let remove_salt = |(number, page): (usize, &Option<Page>)| {
            let entry = page.as_ref()?.entry;
            let checksum = self.info.salt_checksum(number, entry.checksum.get()).into();
            Some(PageEntry { checksum, ..entry })
        };
        let directory: Option<Vec<_>> = pages.iter().enumerate().map(remove_salt).collect();
        directory.is_some_and(|entries| compute_checksum(&[entries.as_bytes()]) == self.info.digest)
    }

    /// Writes `pages` over `base`. What remains of `base` may complete a page in a later repair.
    fn assemble_payload(&self, base: &[u8], pages: &[Option<Page>]) -> Vec<u8> {
        let mut payload = base.to_vec();
        payload.resize(self.get_payload_bytes(), 0);
        for (number, page) in pages.iter().enumerate() {
            let Some(Page { entry, bytes }) = page else { continue };
            payload[entry.get_extent()].copy_from_slice(bytes);
            let offsets =
                self.info.get_entry_offset(number)..self.info.get_entry_offset(number + 1);
            payload[offsets].copy_from_slice(entry.as_bytes());
        }
        payload
    }

    /// The indexes follow from the blocks, so an index page is repairable without any good copy.
    fn rebuild_indexes(&self, pages: &[Option<Page>]) -> Option<Vec<u8>> {
        let Self { info, layout } = self;
        let parse_block = |block: usize| {
            let (bytes, length) = (pages[block]?.bytes, layout.get_block_length(block));
            let first_index = layout.get_first_index(info.number, block);
            Some((bytes, EncodedBlock::take(&mut &*bytes, first_index, length).ok()?))
        };
        let blocks: Vec<_> =
            (0..layout.get_block_count()).map(parse_block).collect::<Option<_>>()?;
        encode_segment(info.shard, info.number, blocks.into_iter(), |rebuilt, payload| {
            (rebuilt == *info).then(|| payload.get_payload().to_vec())
        })
    }
}

impl TryFrom<(SegmentInfo, usize)> for Segment {
    type Error = DecodeError;

    fn try_from((info, segment_length): (SegmentInfo, usize)) -> Result<Self, DecodeError> {
        let layout = Layout::new(segment_length)?;
        info.validate(info.shard, info.number, layout)?;
        Ok(Self { info, layout })
    }
}

impl From<Segment> for (SegmentInfo, usize) {
    fn from(segment: Segment) -> Self {
        (segment.info, segment.layout.segment_length)
    }
}

fn has_file(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    match disk.open_file(name, OpenMode::Cached) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true),
    }
}

fn count_missing(pages: &[Option<Page>]) -> usize {
    pages.iter().filter(|page| page.is_none()).count()
}

/// Returns what can be read of a segment's payload, unverified: zeros for unreadable sectors, and
/// nothing for a missing file.
pub fn read_segment_copy(disk: &dyn Disk, shard: ShardId, number: u64) -> io::Result<Bytes> {
    let file = match disk.open_file(&get_segment_name(shard, number), OpenMode::Cached) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Bytes::new()),
        result => result?,
    };
    let mut bytes = vec![0; file.get_length()? as usize];
    let length = bytes.len();
    let mut is_readable =
        |range: Range<usize>| match file.read_at(range.start as u64, &mut bytes[range]) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(false),
            result => result.map(|()| true),
        };
    if !is_readable(0..length)? {
        for start in (0..length).step_by(BLOCK_BYTES) {
            is_readable(start..length.min(start + BLOCK_BYTES))?;
        }
    }
    Ok(Bytes::from(bytes).slice(PAYLOAD_OFFSET.min(length)..))
}

/// Removes the file of a segment and its damage marker, if they exist.
pub fn remove_segment(disk: &dyn Disk, shard: ShardId, number: u64) -> io::Result<()> {
    let file = get_segment_name(shard, number);
    remove_marker(disk, &file)?;
    remove_file_if_present(disk, &file)
}

pub(super) fn remove_marker(disk: &dyn Disk, segment_file: &str) -> io::Result<()> {
    let marker = get_marker_name(segment_file);
    if has_file(disk, &marker)? {
        disk.remove_file(&marker)?;
    }
    Ok(())
}

fn get_marker_name(segment_file: &str) -> String {
    format!("{MARKER_PREFIX}{segment_file}")
}
