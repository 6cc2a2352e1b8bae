//! The decisions of one client thread of a node: which HTTP requests it admits, which replica
//! serves each read, and when it writes to its peers. The caller supplies the time and does the I/O.

mod batch_gate;
mod load_shedder;
mod poll_schedule;
mod read_batcher;

pub use batch_gate::{BATCH_WAIT_TIMEOUT, BatchEnd, BatchGate};
pub use load_shedder::{LoadShedder, RequestClass, SAMPLE_INTERVAL};
pub use poll_schedule::PollSchedule;
pub use read_batcher::{
    OutgoingBatch, READ_ATTEMPT_COUNT_MAX, ReadBatcher, ReadRoute, is_batchable,
};
