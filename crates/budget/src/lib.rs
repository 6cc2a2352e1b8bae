//! Shares a node's memory and threads fairly between its clients, whichever protocol they use.

mod encoders;
mod fair_queue;
mod memory;
mod stall;
mod turn_state;

pub use encoders::{Encoders, lower_thread_priority};
pub use fair_queue::FairQueue;
pub use memory::{ConnectionMemory, MemoryBudget, MemoryClass, Reservation};
pub use stall::StallTimer;
pub use turn_state::TurnState;
