//! The rate of a node's bulk work: catch-up, repair, index builds and the backlog of uploads.
//!
//! The work takes bytes from one [`BulkBudget`]. The [`BulkPacer`] refills it at a rate that falls
//! while commits are slow on this node or a peer, or requests queue up. What a shard grows meanwhile
//! is not charged, so the backlog shrinks at that rate whatever the load.
//! See journal/bulk-transfer.md.

mod budget;
mod congestion;
mod pacer;

pub use self::budget::{BulkBudget, Priority};
pub use self::congestion::{CommitTimer, CongestionDetector};
pub use self::pacer::BulkPacer;
