use std::cell::RefCell;
use std::sync::Arc;

use bursa_protocol::ShardId;
use bytes::Bytes;
use zerocopy::IntoBytes;

use super::index::{IndexEntry, encode_page, partition_entries};
use super::indexer::Indexer;
use super::repair::remove_marker;
use super::{IndexKind, PageEntry, SegmentInfo};
use crate::checksum::compute_checksum;
use crate::file::{PayloadBuffer, read_file};
use crate::history::HistoryView;
use crate::history::block::EncodedBlock;
use crate::history::view::SegmentBlocks;
use crate::{Disk, StorageError, WriteSize};

thread_local! {
    /// About 10 MB. Fresh buffers would have the kernel zero as much for every segment.
    static BUFFERS: RefCell<Buffers> = RefCell::default();
}

/// Indexes and writes one full segment, on any thread.
pub struct SegmentWriter {
    disk: Arc<dyn Disk>,
    shard: ShardId,
    number: u64,
    blocks: SegmentBlocks,
    write_size: WriteSize,
}

#[derive(Default)]
struct Buffers {
    pages: PageWriter,
    entries: [Vec<IndexEntry>; 3],
    partitioned: Vec<u64>,
}

#[derive(Default)]
struct PageWriter {
    payload: PayloadBuffer,
    directory: Vec<PageEntry>,
}

impl SegmentWriter {
    pub fn with_write_size(self, write_size: WriteSize) -> Self {
        Self { write_size, ..self }
    }

    /// Writes the segment durably.
    pub fn write(self) -> Result<SegmentInfo, StorageError> {
        let blocks = self.blocks.iter().enumerate().map(|(index, block)| {
            self.blocks.get(index + 1).inspect(|next| next.prefetch());
            (&block.bytes[..], block.parse())
        });
        encode_segment(self.shard, self.number, blocks, |info, payload| {
            // After a restart the log seals segments again, which must not need disk space.
            let name = info.get_file_name();
            match read_file(&*self.disk, &name).is_ok_and(|old| old == payload.get_payload()) {
                true => self.disk.sync_directory()?,
                false => payload.write_file(&*self.disk, &name, self.write_size)?,
            }
            // The old file may have been marked as damaged.
            remove_marker(&*self.disk, &name)?;
            Ok(info)
        })
    }

    /// Returns the writer for the first unwritten segment of `view`.
    pub(in crate::history) fn new(view: &HistoryView) -> Self {
        Self {
            disk: view.disk.clone(),
            shard: view.shard,
            number: view.get_segment_count(),
            blocks: view.unwritten[0].clone(),
            write_size: WriteSize::Large,
        }
    }
}

impl HistoryView {
    /// Returns the description and the payload of the full segment `number`, which is still in memory.
    pub(in crate::history) fn encode_unwritten_segment(
        &self,
        number: u64,
    ) -> Option<(SegmentInfo, Bytes)> {
        let blocks = self.unwritten.get(number.checked_sub(self.get_segment_count())? as usize);
        let blocks = blocks.filter(|blocks| blocks.len() == self.layout.get_block_count())?;
        let blocks = blocks.iter().map(|block| (&block.bytes[..], block.parse()));
        Some(encode_segment(self.shard, number, blocks, |info, payload| {
            (info, Bytes::copy_from_slice(payload.get_payload()))
        }))
    }
}

/// Indexes `blocks`, each given as bytes and parsed, and passes the payload to `use_payload`.
pub(super) fn encode_segment<'a, T>(
    shard: ShardId,
    number: u64,
    blocks: impl Iterator<Item = (&'a [u8], EncodedBlock<'a>)>,
    use_payload: impl FnOnce(SegmentInfo, &mut PayloadBuffer) -> T,
) -> T {
    BUFFERS.with_borrow_mut(|Buffers { pages, entries, partitioned }| {
        pages.payload.clear();
        pages.directory.clear();
        let mut indexer = Indexer::new(shard, number, entries);
        // One pass, so that each block is loaded from memory once.
        for (index, (bytes, block)) in blocks.enumerate() {
            pages.add_page(|output| output.extend_from_slice(bytes));
            indexer.add_block(index, &block);
        }
        let indexes = IndexKind::ALL.map(|kind| {
            let (info, entries) = indexer.get_index(kind);
            partition_entries(kind, entries, info.get_page_count(), partitioned, |entries| {
                pages.add_page(|output| encode_page(entries, output));
            });
            info
        });
        let info = SegmentInfo {
            shard,
            number,
            directory_offset: pages.payload.get_payload().len() as u32,
            digest: compute_checksum(&[pages.directory.as_bytes()]),
            indexes,
        };
        pages.add_directory(&info);
        use_payload(info, &mut pages.payload)
    })
}

impl PageWriter {
    fn add_page(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.payload.get_payload().len();
        self.payload.append_with(encode);
        let page = &self.payload.get_payload()[start..];
        self.directory.push(PageEntry {
            start: (start as u32).into(),
            length: (page.len() as u32).into(),
            checksum: compute_checksum(&[page]).into(),
        });
    }

    fn add_directory(&mut self, info: &SegmentInfo) {
        for (page, entry) in self.directory.iter_mut().enumerate() {
            entry.checksum = info.salt_checksum(page, entry.checksum.get()).into();
        }
        self.payload.append_with(|output| output.extend_from_slice(self.directory.as_bytes()));
    }
}
