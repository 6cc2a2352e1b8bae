//! Funds that are reserved for a later capture.

mod apply;
pub mod decide;
pub mod rejected_captures;
mod state;

pub use self::state::{HoldRecords, Holds, OpenHold};
