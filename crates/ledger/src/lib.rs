//! The deterministic state machine of a shard. Contains no I/O, clock or floating point.
//!
//! [`Ledger`] is the replicated state, which changes only by applying log entries. [`Leader`] is
//! the volatile state of one leadership term. It turns requests and [`PairMessage`]s into the next
//! entry, and releases replies and messages once that entry is applied. An entry holds decisions,
//! so a follower only checks invariants.

mod account_set;
mod account_table;
mod accounts;
mod backlog;
mod closures;
mod dense_map;
mod entry;
mod heights;
mod holds;
mod leader;
mod ledger;
mod limits;
mod message;
mod pair;
mod payroll;
mod planted_bugs;
mod policy;
mod receipt;
mod receipt_details;
mod refund_read;
mod standby;
mod stream;

pub use leader::{
    IdIndex, Leader, LeaderOptions, Output, PrefetchedId, PrefetchedIds, RequestId,
    get_transfer_ids,
};
pub use ledger::{InvariantViolation, Ledger};
pub use limits::Limits;
pub use message::{LosingBids, PairMessage};
#[cfg(feature = "planted-bugs")]
pub use planted_bugs::set_planted_bug;
pub use planted_bugs::{PlantedBug, is_planted};
pub use policy::{AdmissionMode, CongestionPolicy, DestinationLoad, PairLoad, WindowAndPrice};
pub use refund_read::{Original, RefundRead, RefundSums, RefundTotals};
pub use standby::StandbySender;
pub use stream::{StreamPage, StreamRead};
