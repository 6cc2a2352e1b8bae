//! Daily and monthly limits on an account's payments.
//!
//! An account uses its limit with the payments of the period, and with whatever it has promised
//! now: its open holds and its payroll reservations. So a capture or a reserved row needs no check,
//! also in a later period. See journal/spending-limits.md.

mod apply;
mod decide;
mod state;

pub use self::state::{Calendar, SpendingLimits, get_counted_payment};
