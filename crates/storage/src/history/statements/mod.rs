//! The statement index, which keeps each account's newest events together. Every replica derives
//! its own, and a query is right without it (journal/statement-index.md).
//!
//! A segment in memory has a [`LazyTable`]. Written segments are in at most three runs, each of which
//! has a bounded [`Group`] per account. So the index grows with the accounts, and not with time.

mod build;
mod chain;
mod gauge;
mod group;
mod job;
mod lazy_table;
mod maintenance;
mod row;
mod run;
mod table;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

pub use self::chain::RunPrefix;
pub use self::gauge::{SharedTotals, StatementIndexTotals};
pub use self::group::Group;
pub use self::job::{StatementIndexJob, StatementIndexOutcome};
pub use self::lazy_table::LazyTable;
pub use self::maintenance::{StatementBacklog, StatementIndex};
pub use self::row::split_rows;
pub use self::run::parse_statement_index_name;
use super::Layout;
use super::view::SegmentBlocks;
use crate::BLOCK_BYTES;

/// A page of an account's newest events reads each run at most once.
const RUN_COUNT_MAX: usize = 3;

/// The statement index at one moment. It changes only with a segment or a run.
#[derive(Clone, Default)]
pub struct IndexView {
    /// Consecutive, and oldest first.
    pub chain: Vec<RunPrefix>,
    /// The last written segments, if queries use them and no run has them yet.
    pub retained: VecDeque<SegmentBlocks>,
    /// Of `retained`, and then of the unwritten segments. Empty unless the view is of a `History`.
    pub tables: VecDeque<Arc<LazyTable>>,
    /// The queries that have needed a written segment after `chain`, since there was last none.
    miss_count: Arc<AtomicUsize>,
}

impl IndexView {
    pub fn get_indexed_segments(&self) -> Option<Range<u64>> {
        Some(self.chain.first()?.get_segments().start..self.chain.last()?.end_segment)
    }

    pub fn record_miss(&self) {
        self.miss_count.fetch_add(1, Relaxed);
    }
}

/// They follow the block length, so that short segments reach each of them too. The comments have
/// the values for the default.
#[derive(Clone, Copy)]
struct Limits {
    /// Per group: 32.
    row_count_max: usize,
    /// Per group: 128.
    range_count_max: usize,
    /// The new segments of one build, whose rows are in memory together: 16, or about 100 MB.
    built_segment_count_max: u64,
    /// A rebuild starts at most this far before the end of the history: 1,024.
    rebuilt_segment_count_max: u64,
    /// One job writes about this much: 16 MiB.
    step_bytes: u64,
    /// After this many misses a build is cheaper than waiting: 64.
    miss_count_max: usize,
}

impl Limits {
    fn new(layout: Layout) -> Self {
        let block_length = layout.block_length.min(256);
        Self {
            row_count_max: block_length / 8,
            range_count_max: block_length / 2,
            built_segment_count_max: ((1 << 21) / layout.segment_length as u64).clamp(1, 16),
            rebuilt_segment_count_max: 4 * block_length as u64,
            step_bytes: (128 * layout.segment_length as u64).max(BLOCK_BYTES as u64),
            miss_count_max: block_length / 4,
        }
    }
}
