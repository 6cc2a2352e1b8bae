//! Shares a node's memory and threads fairly between its clients, whichever protocol they use.

mod encoders;
mod fair_queue;
mod memory;
mod pool;
mod stall;
mod token_queue;
mod turn_state;

pub use encoders::{Encoders, lower_thread_priority};
pub use fair_queue::FairQueue;
pub use memory::{
    ANONYMOUS_CLIENT, ConnectionMemory, ConnectionState, MemoryBudget, MemoryClass,
    OPEN_REQUEST_BYTES, PAYROLL_JOB_BYTES, Reservation, StallCharge, get_client_key,
};
pub use stall::StallTimer;
pub use token_queue::TokenQueue;
pub use turn_state::TurnState;
