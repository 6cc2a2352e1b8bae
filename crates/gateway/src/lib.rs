//! The decisions of one client thread of a node: which HTTP requests it admits, which replica
//! serves each read, and when it writes to its peers. The caller supplies the time and does the I/O.

mod batch_gate;
mod load_shedder;
mod poll_schedule;
mod read_batcher;
mod turn_queue;

pub use batch_gate::{BATCH_WAIT_TIMEOUT, BatchEnd, BatchGate};
pub use load_shedder::{Backlog, LoadShedder, RequestClass, ShedCause};
pub use poll_schedule::PollSchedule;
pub use read_batcher::{
    OutgoingBatch, READ_ATTEMPT_COUNT_MAX, ReadBatcher, ReadRoute, is_batchable,
};
pub use turn_queue::TurnQueue;
