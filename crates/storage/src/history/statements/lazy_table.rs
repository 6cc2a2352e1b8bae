//! The rows of a segment that is in memory. Queries build the table, so a shard whose statements
//! are not read pays nothing for it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

use bursa_protocol::ShardId;

use super::row::EVENT_BYTES_ESTIMATE;
use super::table::{BlockBuffers, RowTable};
use crate::history::HistoryCache;
use crate::history::block::SealedBlock;
use crate::history::cache::TableReservation;

/// One query adds at most this many blocks, which takes about as long as a scan of a whole segment.
const ADDED_BLOCK_COUNT_MAX: usize = 32;

/// Shared by the views of one history. Only jobs lock it, so it never delays a shard's thread.
pub struct LazyTable {
    is_used: AtomicBool,
    contents: RwLock<TableContents>,
}

pub struct TableContents {
    pub table: RowTable,
    /// The table has this many blocks from the start of the segment. A view may have fewer or more.
    pub block_count: usize,
    reservation: TableReservation,
}

impl LazyTable {
    pub fn new(cache: Arc<HistoryCache>) -> Self {
        let reservation = TableReservation::new(cache);
        let contents = TableContents { table: RowTable::default(), block_count: 0, reservation };
        Self { is_used: AtomicBool::new(false), contents: RwLock::new(contents) }
    }

    pub fn is_used(&self) -> bool {
        self.is_used.load(Relaxed)
    }

    /// Adds some of the segment's `blocks` that the table lacks, as far as the cache allows.
    pub fn update(
        &self,
        shard: ShardId,
        blocks: &[SealedBlock],
    ) -> RwLockReadGuard<'_, TableContents> {
        let contents = self.contents.read().expect("no holder of the lock panics");
        if contents.block_count >= blocks.len() {
            return contents;
        }
        drop(contents);
        self.is_used.store(true, Relaxed);
        let mut contents = self.contents.write().expect("no holder of the lock panics");
        let TableContents { table, block_count, reservation } = &mut *contents;
        let mut buffers = BlockBuffers::default();
        for block in blocks.iter().skip(*block_count).take(ADDED_BLOCK_COUNT_MAX) {
            if !reservation.grow_to(table.get_bytes() + block.length * EVENT_BYTES_ESTIMATE) {
                break;
            }
            block.prefetch();
            table.add_block(shard, &block.parse(), &mut buffers);
            *block_count += 1;
        }
        RwLockWriteGuard::downgrade(contents)
    }
}
