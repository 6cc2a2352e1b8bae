//! The last few written segments. Most resent ids are in them, and the leader must not wait for the
//! disk to answer those.

use std::collections::VecDeque;
use std::sync::Arc;

use super::segment_table::SegmentTable;
use crate::history::HistoryCache;
use crate::history::block::SealedBlock;
use crate::history::cache::Reservation;
use crate::history::lookup::Candidates;
use crate::history::view::SegmentBlocks;

const SEGMENT_COUNT_MAX: usize = 8;

/// A segment is dropped for one that ends this much later.
const AGE_MS_MAX: u64 = 1_500;

pub struct RecentSegments {
    cache: Arc<HistoryCache>,
    segments: VecDeque<RecentSegment>,
}

struct RecentSegment {
    number: usize,
    end_unix_ms: u64,
    table: Arc<SegmentTable>,
    blocks: SegmentBlocks,
    _reservation: Reservation,
}

impl RecentSegments {
    pub fn new(cache: Arc<HistoryCache>) -> Self {
        Self { cache, segments: VecDeque::new() }
    }

    /// Keeps the segment if the cache has room for it.
    pub fn add_segment(&mut self, number: usize, table: Arc<SegmentTable>, blocks: SegmentBlocks) {
        let last_block = blocks.last().expect("a segment has blocks").parse();
        let end_unix_ms = last_block.get_runs().last().map_or(0, |(stamp, _)| stamp.unix_ms);
        self.segments.retain(|kept| {
            kept.number + SEGMENT_COUNT_MAX > number
                && kept.end_unix_ms.abs_diff(end_unix_ms) <= AGE_MS_MAX
        });
        let get_bytes =
            |block: &SealedBlock| block.bytes.len() + SegmentTable::compute_bytes(block.length);
        if let Some(_reservation) = self.cache.reserve(blocks.iter().map(get_bytes).sum()) {
            self.segments.push_back(RecentSegment {
                number,
                end_unix_ms,
                table,
                blocks,
                _reservation,
            });
        }
    }

    /// Replaces the candidates on disk with ones in memory, where it has the segment.
    pub fn resolve_candidates(&self, Candidates { in_memory, written }: &mut Candidates) {
        written.retain(|index, probes| {
            let Some(segment) = self.segments.iter().find(|kept| kept.number == index.segment)
            else {
                return true;
            };
            segment.table.find(probes, |probe, block| {
                in_memory.push((probe.index, segment.blocks[block].clone()));
            });
            false
        });
    }
}
