use std::io;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::columns::ColumnWriter;

use super::page::encode_page;
use super::{Run, RunFile, RunInfo, RunShape};
use crate::disk::AlignedBuffer;
use crate::history::ids::filter::Filter;
use crate::history::key::IdRange;
use crate::{BLOCK_BYTES, Disk, DiskFile, OpenMode};

/// Pages are written once they take this much.
const WRITE_BYTES: usize = 1 << 20;

/// Writes a run from entries in ascending order. Nothing durable refers to the file until the
/// manifest does, so it needs no temporary name.
pub struct RunWriter {
    pub shape: RunShape,
    file: Arc<RunFile>,
    handle: Box<dyn DiskFile>,
    filter: Option<Filter>,
    salt: u32,
    entry_count: u64,
    /// The entries that are in no page yet.
    pending: Vec<u64>,
    /// Counts the pages in `unwritten` too.
    page_count: u64,
    unwritten: Vec<u8>,
    buffer: AlignedBuffer,
}

impl RunWriter {
    /// Reserves the space first, so that a full disk fails a merge before it has done any work.
    pub fn create(
        disk: &dyn Disk,
        file: Arc<RunFile>,
        shape: RunShape,
        filter: Option<Filter>,
    ) -> io::Result<Self> {
        let handle = disk.open_file(&file.name, OpenMode::Create)?;
        handle.allocate(shape.home_page_count * BLOCK_BYTES as u64)?;
        Ok(Self {
            salt: shape.compute_salt(&file),
            shape,
            file,
            handle,
            filter,
            entry_count: 0,
            pending: Vec::new(),
            page_count: 0,
            unwritten: Vec::new(),
            buffer: AlignedBuffer::default(),
        })
    }

    /// `entries` are sorted, and follow those of earlier calls.
    pub fn append(&mut self, entries: &[u64]) -> io::Result<()> {
        let Some(&last) = entries.last() else { return Ok(()) };
        if let Some(filter) = &mut self.filter {
            entries.iter().for_each(|&entry| filter.insert(self.shape.get_hash(entry)));
        }
        self.entry_count += entries.len() as u64;
        self.pending.extend_from_slice(entries);
        self.encode_pages(self.shape.get_home_page(self.shape.get_hash(last)));
        if self.unwritten.len() >= WRITE_BYTES { self.write_pages() } else { Ok(()) }
    }

    /// Makes the contents durable.
    pub fn finish(mut self, segments: Range<u64>, id_range: IdRange) -> io::Result<Run> {
        self.encode_pages(self.shape.home_page_count);
        while !self.pending.is_empty() {
            self.encode_pages(self.page_count + 1);
        }
        self.write_pages()?;
        self.handle.sync()?;
        let Self { shape, entry_count, page_count, file, filter, .. } = self;
        let info = RunInfo { shape, segments, id_range, entry_count, page_count };
        Ok(Run { info, file, filter: filter.map(Arc::new) })
    }

    /// Encodes the pages before `end`, whose entries have all been appended.
    fn encode_pages(&mut self, end: u64) {
        let (shape, mut rest) = (self.shape, &self.pending[..]);
        let mut writer = ColumnWriter::new(&mut self.unwritten);
        while self.page_count < end {
            let number = self.page_count;
            let count =
                rest.partition_point(|&entry| shape.get_home_page(shape.get_hash(entry)) <= number);
            rest = &rest[encode_page(&rest[..count], self.salt, number, &mut writer)..];
            self.page_count += 1;
        }
        self.pending.drain(..self.pending.len() - rest.len());
    }

    fn write_pages(&mut self) -> io::Result<()> {
        let offset = self.page_count * BLOCK_BYTES as u64 - self.unwritten.len() as u64;
        self.buffer.write_parts(&*self.handle, offset, &[&self.unwritten])?;
        self.unwritten.clear();
        Ok(())
    }
}
