//! A run is an immutable file with the groups of consecutive segments, sorted by account.
//!
//! It has pages of whole groups, a [`Footer`] and a [`Trailer`]. The footer stays in memory, so a
//! lookup is one read.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bursa_protocol::wire::{decode_value, encode_value};
use bursa_protocol::{AccountId, ShardId};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use super::group::Group;
use crate::checksum::{Checksummed, compute_checksum};
use crate::history::HistoryCache;
use crate::history::cache::DescriptorPermit;
use crate::{Disk, DiskFile, OpenMode, StorageError};

const FILE_PREFIX: &str = "statements-";

/// A file with another version is removed and rebuilt.
const RUN_VERSION: u32 = 1;

/// A page ends with the group that takes it to this size.
const PAGE_BYTES_MIN: usize = 2048;

/// Pages are written once they take this much.
const WRITE_BYTES: usize = 256 << 10;

pub struct Run {
    pub name: String,
    pub span: RunSpan,
    pages: Vec<PageInfo>,
    is_damaged: AtomicBool,
    file: OnceLock<(Box<dyn DiskFile>, DescriptorPermit)>,
    cache: Arc<HistoryCache>,
}

/// Ties a run to the history that it was built from.
#[derive(Serialize, Deserialize)]
pub struct RunSpan {
    pub segments: Range<u64>,
    /// Of the segment before them, if the run continues another.
    pub previous_digest: Option<u32>,
    /// Of the last of `segments`. There is at least one.
    pub digests: Vec<u32>,
}

type Footer = (RunSpan, Vec<PageInfo>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct PageInfo {
    first_account: AccountId,
    end_offset: u64,
    /// It is not in the page, so an intact page of another file fails it too.
    checksum: u32,
}

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct Trailer {
    version: U32,
    footer_length: U64,
    footer_checksum: U32,
}

impl Run {
    /// Reads the footer of the file `name`.
    pub fn load(
        disk: &dyn Disk,
        name: &str,
        cache: Arc<HistoryCache>,
    ) -> Result<Self, StorageError> {
        let classify = |error| StorageError::from_required_read(name, error);
        let damaged = || StorageError::damaged(name, "the footer is incomplete or invalid");
        let file = disk.open_file(name, OpenMode::Cached).map_err(classify)?;
        let read_before = |end: u64, length: u64| {
            let start = end.checked_sub(length).ok_or_else(damaged)?;
            let mut bytes = vec![0; length as usize];
            file.read_at(start, &mut bytes).map_err(classify)?;
            Ok::<_, StorageError>((start, bytes))
        };
        let (end, bytes) = read_before(file.get_length()?, Checksummed::<Trailer>::BYTES as u64)?;
        let trailer = Checksummed::<Trailer>::decode(&bytes);
        let trailer = trailer.filter(|it| it.version == RUN_VERSION).ok_or_else(damaged)?;
        let (_, bytes) = read_before(end, trailer.footer_length.get())?;
        if trailer.footer_checksum != compute_checksum(&[&bytes]) {
            return Err(damaged());
        }
        Ok(Self::new(name.to_owned(), decode_value(&bytes).map_err(|_| damaged())?, cache))
    }

    fn new(name: String, (span, pages): Footer, cache: Arc<HistoryCache>) -> Self {
        let (is_damaged, file) = Default::default();
        Self { name, span, pages, is_damaged, file, cache }
    }

    /// Returns the size of the pages.
    pub fn get_bytes(&self) -> u64 {
        self.get_page_offset(self.pages.len())
    }

    /// Whether a read has found damage.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Reads the only page that can hold `account` into `buffer`, and returns its group.
    pub fn find_group<'a>(
        &self,
        disk: &dyn Disk,
        account: AccountId,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Option<Group<'a>>, StorageError> {
        let end = self.pages.partition_point(|page| page.first_account <= account);
        let Some(page) = end.checked_sub(1) else { return Ok(None) };
        self.read_pages(disk, page..end, buffer)?;
        let mut input = &buffer[..];
        let mut groups = std::iter::from_fn(|| Group::take(&mut input));
        Ok(groups.find(|group| group.account >= account).filter(|group| group.account == account))
    }

    /// Replaces `buffer` with about `length_bytes` of pages from `first_page` on, and returns the
    /// next page. It is empty after the last page.
    pub fn read_next_pages(
        &self,
        disk: &dyn Disk,
        first_page: usize,
        length_bytes: usize,
        buffer: &mut Vec<u8>,
    ) -> Result<usize, StorageError> {
        let end = self.pages.len().min(first_page + length_bytes.div_ceil(PAGE_BYTES_MIN));
        self.read_pages(disk, first_page..end, buffer).map(|()| end)
    }

    fn read_pages(
        &self,
        disk: &dyn Disk,
        pages: Range<usize>,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StorageError> {
        let first_offset = self.get_page_offset(pages.start);
        let get_offset = |page| (self.get_page_offset(page) - first_offset) as usize;
        buffer.resize(get_offset(pages.end), 0);
        let result = (self.read_at(disk, first_offset, buffer))
            .map_err(|error| StorageError::from_required_read(&self.name, error))
            .and_then(|()| {
                let is_damaged = |&page: &usize| {
                    let bytes = &buffer[get_offset(page)..get_offset(page + 1)];
                    compute_checksum(&[bytes]) != self.pages[page].checksum
                };
                let describe = |page| format!("page {page} fails its checksum");
                let detail = pages.into_iter().find(is_damaged).map(describe);
                detail.map_or(Ok(()), |detail| Err(StorageError::damaged(&self.name, detail)))
            });
        if result.as_ref().is_err_and(StorageError::is_damage) {
            self.is_damaged.store(true, Relaxed);
        }
        result
    }

    /// Keeps the file open if the node has a descriptor for that.
    fn read_at(&self, disk: &dyn Disk, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        if let Some((file, _)) = self.file.get() {
            return file.read_at(offset, buffer);
        }
        let file = disk.open_file(&self.name, OpenMode::Cached)?;
        file.advise_random_reads();
        file.read_at(offset, buffer)?;
        if let Some(permit) = self.cache.acquire_descriptor() {
            self.file.get_or_init(|| (file, permit));
        }
        Ok(())
    }

    fn get_page_offset(&self, page: usize) -> u64 {
        page.checked_sub(1).map_or(0, |previous| self.pages[previous].end_offset)
    }
}

/// Writes through the page cache, since queries read a new run at once.
pub struct RunWriter {
    name: String,
    file: Box<dyn DiskFile>,
    pages: Vec<PageInfo>,
    written_bytes: u64,
    unwritten: Vec<u8>,
    /// The first account of the incomplete page, and its offset in `unwritten`.
    open_page: Option<(AccountId, usize)>,
}

impl RunWriter {
    pub fn create(disk: &dyn Disk, name: String) -> Result<Self, StorageError> {
        let file = disk.open_file(&name, OpenMode::CreateCached)?;
        let (pages, written_bytes, unwritten, open_page) = Default::default();
        Ok(Self { name, file, pages, written_bytes, unwritten, open_page })
    }

    pub fn get_bytes(&self) -> u64 {
        self.written_bytes + self.unwritten.len() as u64
    }

    /// The accounts must ascend.
    pub fn add_group(
        &mut self,
        account: AccountId,
        encode_group: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), StorageError> {
        let (_, start) = *self.open_page.get_or_insert((account, self.unwritten.len()));
        encode_group(&mut self.unwritten);
        if self.unwritten.len() - start >= PAGE_BYTES_MIN {
            self.close_page();
            if self.unwritten.len() >= WRITE_BYTES {
                self.write_pages()?;
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        Ok(self.file.sync()?)
    }

    /// Makes the contents durable, but not the name.
    pub fn finish(mut self, span: RunSpan, cache: Arc<HistoryCache>) -> Result<Run, StorageError> {
        self.close_page();
        let footer: Footer = (span, std::mem::take(&mut self.pages));
        let start = self.unwritten.len();
        encode_value(&footer, &mut self.unwritten);
        let trailer = Checksummed::new(Trailer {
            version: RUN_VERSION.into(),
            footer_length: ((self.unwritten.len() - start) as u64).into(),
            footer_checksum: compute_checksum(&[&self.unwritten[start..]]).into(),
        });
        self.unwritten.extend_from_slice(trailer.as_bytes());
        self.write_pages()?;
        self.sync()?;
        Ok(Run::new(self.name, footer, cache))
    }

    fn close_page(&mut self) {
        if let Some((first_account, start)) = self.open_page.take() {
            let end_offset = self.get_bytes();
            let checksum = compute_checksum(&[&self.unwritten[start..]]);
            self.pages.push(PageInfo { first_account, end_offset, checksum });
        }
    }

    fn write_pages(&mut self) -> Result<(), StorageError> {
        self.file.write_at(self.written_bytes, &self.unwritten)?;
        self.written_bytes += self.unwritten.len() as u64;
        self.unwritten.clear();
        Ok(())
    }
}

pub fn get_run_name(shard: ShardId, serial: u64) -> String {
    format!("{FILE_PREFIX}{shard:04}-{serial:08}")
}

/// Returns the shard and the serial number of the run that `file` names.
pub fn split_run_name(file: &str) -> Option<(ShardId, u64)> {
    let (shard, serial) = file.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    Some((shard.parse().ok()?, serial.parse().ok()?))
}

/// Returns the shard that `file` belongs to, if it is part of a statement index.
pub fn parse_statement_index_name(file: &str) -> Option<ShardId> {
    split_run_name(file).map(|(shard, _)| shard)
}
