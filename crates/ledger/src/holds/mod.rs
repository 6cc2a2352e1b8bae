//! Funds that are reserved for a later capture.

mod apply;
pub mod decide;
mod state;

pub use self::state::{HoldRecords, Holds, OpenHold};
