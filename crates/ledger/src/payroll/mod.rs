//! Batches that pay each payee once.

mod apply;
pub mod claims;
pub mod decide;
mod former_payers;
mod restored;
mod rows;
pub mod runs;
mod state;
mod timeline;
mod unrecorded;
mod usage;

pub use self::apply::{BatchDebits, BatchUpdate};
pub use self::rows::get_chunk_bytes;
pub use self::state::{BatchKey, BatchRecord, PayeeSet, PayrollBatches};
pub use self::timeline::Cutoffs;
pub use self::usage::{MemoryReservation, MemoryUsage};
