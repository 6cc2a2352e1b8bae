//! Closing an account, and sweeping its balance. See journal/account-closure.md.

mod announcer;
mod apply;
mod closed_set;
mod copier;
pub mod decide;
mod late_credits;
pub mod requests;
mod state;

pub use self::closed_set::ClosedSet;
pub use self::copier::Copier;
pub use self::state::{ClosedAccount, ClosureStep, Closures, LogPosition};
