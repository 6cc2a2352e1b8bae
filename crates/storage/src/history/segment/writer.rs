use std::sync::Arc;

use bursa_protocol::{Record, ShardId, Stamp};
use zerocopy::IntoBytes;

use super::index::{IndexEntry, encode_page, partition_entries};
use super::{IndexInfo, IndexKind, PageEntry, SegmentInfo};
use crate::checksum::compute_checksum;
use crate::history::HistoryView;
use crate::history::key::{IdKey, get_changed_accounts, hash_account};
use crate::history::view::UnwrittenSegment;
use crate::{Disk, StorageError, write_file};

/// How far the time of an ordered id may be from the stamp of its event.
const ORDERED_SKEW_MS_MAX: u64 = 10_000;

const RECENT_ENTRY_COUNT: usize = 1024;

/// Encodes, indexes and writes one full segment, on any thread.
pub struct SegmentWriter {
    disk: Arc<dyn Disk>,
    shard: ShardId,
    number: u64,
    blocks: UnwrittenSegment,
}

impl SegmentWriter {
    /// Writes the segment durably. Its file can be copied with `read_file` and `write_file`.
    pub fn write(self) -> Result<SegmentInfo, StorageError> {
        let (info, payload) = self.encode();
        write_file(&*self.disk, &info.get_file_name(), &payload)?;
        Ok(info)
    }

    /// Returns the writer for the first unwritten segment of `view`.
    pub(in crate::history) fn new(view: &HistoryView) -> Self {
        Self {
            disk: view.disk.clone(),
            shard: view.shard,
            number: view.segments.len() as u64,
            blocks: view.unwritten[0].clone(),
        }
    }

    fn encode(&self) -> (SegmentInfo, Vec<u8>) {
        let event_count = self.blocks.iter().map(|block| block.records.len()).sum();
        let mut indexer = Indexer::new(self.shard, self.number, event_count);
        for (number, block) in self.blocks.iter().enumerate() {
            block
                .get_runs()
                .for_each(|(stamp, records)| indexer.add_records(number, stamp, records));
        }
        let indexes = indexer.get_infos();

        let page_count =
            self.blocks.len() + indexes.iter().map(IndexInfo::get_page_count).sum::<usize>();
        let mut pages = PageWriter::new(page_count, event_count * 40);
        for block in self.blocks.iter() {
            pages.add_page(|output| block.encode(output));
        }
        for ((kind, entries), index) in
            IndexKind::ALL.into_iter().zip(&indexer.entries).zip(indexes)
        {
            partition_entries(kind, entries, index.get_page_count(), |entries| {
                pages.add_page(|output| encode_page(entries, output));
            });
        }
        let info = SegmentInfo {
            shard: self.shard,
            number: self.number,
            payload_bytes: pages.payload.len() as u32,
            digest: compute_checksum(&[pages.directory.as_bytes()]),
            indexes,
        };
        let payload = pages.finish(&info);
        (info, payload)
    }
}

/// Collects the entries of a segment's three indexes.
struct Indexer {
    shard: ShardId,
    number: u64,
    entries: [Vec<IndexEntry>; 3],
    infos: [IndexInfo; 3],
    /// Recent account entries by hash, so that a busy account gets about one entry per block.
    recent_entries: [IndexEntry; RECENT_ENTRY_COUNT],
}

impl Indexer {
    fn new(shard: ShardId, number: u64, event_count: usize) -> Self {
        Self {
            shard,
            number,
            entries: [event_count, 0, 2 * event_count].map(Vec::with_capacity),
            infos: Default::default(),
            recent_entries: [IndexEntry::NONE; RECENT_ENTRY_COUNT],
        }
    }

    fn add_records(&mut self, block: usize, stamp: Stamp, records: &[Record]) {
        for record in records {
            if record.kind.settles_id() {
                let key = IdKey::new(record.from, record.id);
                let is_ordered = key.unix_ms.abs_diff(stamp.unix_ms) <= ORDERED_SKEW_MS_MAX;
                let kind = if is_ordered { IndexKind::OrderedIds } else { IndexKind::UnorderedIds };
                self.entries[kind as usize].push(IndexEntry::new(key.hash, block));
                self.infos[kind as usize].id_range.insert(key);
            }
            for account in get_changed_accounts(record, self.shard).into_iter().flatten() {
                let hash = hash_account(account, self.number);
                let entry = IndexEntry::new(hash, block);
                let recent = &mut self.recent_entries[hash as usize % RECENT_ENTRY_COUNT];
                if std::mem::replace(recent, entry) != entry {
                    self.entries[IndexKind::Accounts as usize].push(entry);
                }
            }
        }
    }

    fn get_infos(&self) -> [IndexInfo; 3] {
        std::array::from_fn(|kind| IndexInfo {
            entry_count: self.entries[kind].len(),
            ..self.infos[kind]
        })
    }
}

struct PageWriter {
    payload: Vec<u8>,
    directory: Vec<PageEntry>,
}

impl PageWriter {
    fn new(page_count: usize, capacity: usize) -> Self {
        let mut payload = Vec::with_capacity(capacity);
        payload.resize(page_count * size_of::<PageEntry>(), 0);
        Self { payload, directory: Vec::with_capacity(page_count) }
    }

    fn add_page(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.payload.len();
        encode(&mut self.payload);
        let page = &self.payload[start..];
        self.directory.push(PageEntry {
            start: (start as u32).into(),
            length: (page.len() as u32).into(),
            checksum: compute_checksum(&[page]).into(),
        });
    }

    fn finish(mut self, info: &SegmentInfo) -> Vec<u8> {
        for (page, entry) in self.directory.iter_mut().enumerate() {
            entry.checksum = info.salt_checksum(page, entry.checksum.get()).into();
        }
        let directory = self.directory.as_bytes();
        self.payload[..directory.len()].copy_from_slice(directory);
        self.payload
    }
}
