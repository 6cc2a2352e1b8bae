//! Shares a node's memory and threads fairly between its clients, whichever protocol they use.

mod encoders;
mod fair_queue;
mod memory;
mod stall;

pub use encoders::{Encoders, lower_thread_priority};
pub use fair_queue::FairQueue;
pub use memory::{ConnectionMemory, MemoryBudget, MemoryClass, Reservation};
pub use stall::StallTimer;
