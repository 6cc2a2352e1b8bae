//! The answer to "is this id settled?", which a leader needs for every transfer.
//!
//! The [`MemoryIndex`] names the block of a version 7 id of the last minutes, and of any id in the
//! [`RecentBlocks`]. An older version 7 id names the few segments that could hold it, and the
//! [`MergedIndex`] names them for any other id.

mod filter;
mod memory_index;
mod merged;
mod partitions;
mod recent_blocks;
mod run;
mod table;
mod unpartitioned;

pub use self::memory_index::MemoryIndex;
pub use self::merged::{IdIndexJob, IdIndexOutcome, MergedIndex, MergedView};
pub use self::recent_blocks::RecentBlocks;
pub use self::run::{IdScrubJob, IdScrubPosition, parse_id_index_name};
