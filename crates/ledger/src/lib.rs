//! The deterministic state machine of a shard. Contains no I/O, clock or floating point.
//!
//! [`Ledger`] is the replicated state, which changes only by applying log entries. [`Leader`] is
//! the volatile state of one leadership term. It turns requests and [`PairMessage`]s into the next
//! entry, and releases replies and messages once that entry is applied. An entry holds decisions,
//! so a follower only checks invariants.
//!
//! Each feature is a directory: `state` holds what it keeps, `decide` adds its records and updates
//! to the entry that is being built, and `apply` executes them on every replica.

mod accounts;
mod assets;
mod backlog;
mod builder;
mod closures;
mod debts;
mod dense_map;
mod early_credits;
mod entry;
mod follower_sender;
mod heights;
mod holds;
mod injected_bugs;
mod leader;
mod ledger;
mod limits;
mod message;
mod pair;
mod pair_table;
mod payroll;
mod policy;
mod reads;
mod receipt;
mod receipt_details;
mod refunds;
mod sealed_blocks;
mod sparse_table;
mod spending_limits;
mod state_size;
mod stream;
mod token_quota;
mod transactions;
mod transfers;

pub use accounts::AccountCounts;
pub use builder::{IdIndex, PrefetchedId, PrefetchedIds, get_transfer_ids};
pub use early_credits::{ResultReader, UncertainCredit};
pub use follower_sender::FollowerSender;
#[cfg(feature = "injected-bugs")]
pub use injected_bugs::set_injected_bug;
pub use injected_bugs::{InjectedBug, is_injected};
pub use leader::{Leader, LeaderOptions, Output, PairSummary, RequestId};
pub use ledger::{InvariantViolation, Ledger};
pub use limits::Limits;
pub use message::{LosingBids, PairMessage};
pub use policy::{AllocationMode, CongestionPolicy, DestinationLoad, PairLoad, WindowAndPrice};
pub use refunds::{Original, RefundRead, RefundSums, RefundTotals};
pub use state_size::StateSize;
pub use stream::{StreamPage, StreamRead};
pub use token_quota::{ExhaustedQuotas, Quota, TokenKey, find_exhausted_quotas};
