//! Transfers that return all or part of an earlier one. Their totals are read from the history, so
//! they have no replicated state, and are applied as plain payments.

pub mod decide;
mod read;
mod state;

pub use self::read::*;
pub use self::state::{EntryQueries, RefundVerdict, Refunds, WAITING_REFUNDS_MAX};
