//! The blocks of the last written segments, which let the shard's thread answer a prompt resend.
//!
//! A recent segment is in memory for any request. An older one stays while it is pinned by a
//! request that arrived when it was recent.

use std::collections::VecDeque;
use std::time::Duration;

use crate::history::HistoryView;
use crate::history::block::SealedBlock;
use crate::history::view::SegmentBlocks;

/// Most resent ids are in this many segments, which were written at most `RECENT_AGE_MAX` ago.
const RECENT_COUNT_MAX: u64 = 8;
const RECENT_AGE_MAX: Duration = Duration::from_millis(1_500);

pub struct RecentBlocks {
    first_kept: u64,
    first_recent: u64,
    /// From `first_kept` on, each with the time of the first trim after its write.
    segments: VecDeque<(SegmentBlocks, Option<Duration>)>,
}

impl RecentBlocks {
    pub fn new(segment_count: u64) -> Self {
        Self { first_kept: segment_count, first_recent: segment_count, segments: VecDeque::new() }
    }

    pub fn get_first_kept(&self) -> u64 {
        self.first_kept
    }

    pub fn get_first_recent(&self) -> u64 {
        self.first_recent
    }

    pub fn add_segment(&mut self, blocks: SegmentBlocks) {
        self.segments.push_back((blocks, None));
    }

    /// Keeps the segments from `first_pinned` on. Those from `first_unindexed` on are not in the
    /// merged index yet, and stay recent regardless of their age.
    pub fn trim(&mut self, now: Duration, first_pinned: u64, first_unindexed: u64) {
        let segment_count = self.first_kept + self.segments.len() as u64;
        for (number, (_, write_time)) in (self.first_kept..).zip(&mut self.segments) {
            let is_old = now > *write_time.get_or_insert(now) + RECENT_AGE_MAX;
            if number + RECENT_COUNT_MAX < segment_count || is_old && number < first_unindexed {
                self.first_recent = self.first_recent.max(number + 1);
            }
        }
        let first_kept = first_pinned.clamp(self.first_kept, self.first_recent);
        self.segments.drain(..(first_kept - self.first_kept) as usize);
        self.first_kept = first_kept;
    }

    /// Returns the block that starts at `event`, which is kept or unwritten, unless it is the open one.
    pub fn find_block<'a>(&'a self, view: &'a HistoryView, event: u64) -> Option<&'a SealedBlock> {
        let (segment, block, _) = view.layout.locate_event(event);
        match segment.checked_sub(view.get_segment_count()) {
            Some(position) => view.unwritten[position as usize].get(block),
            None => Some(&self.segments[(segment - self.first_kept) as usize].0[block]),
        }
    }
}
