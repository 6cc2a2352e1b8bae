//! Runs a workload against real nodes, injects its faults and checks the result.
//!
//! `bursa-workload` decides what to send and what is correct. This crate adds the clock, the
//! connections and the node processes.

mod api;
mod benchmark;
mod check;
mod clock;
mod cluster;
mod faults;
mod history;
mod http_client;
mod http_load;
mod interactive;
mod json;
mod load;
mod part;
mod progress;
mod runtime;
mod throttles;
mod usage;

pub use benchmark::{Benchmark, Options};
pub use cluster::{Cluster, LocalOptions};
pub use history::write_history_rows;
pub use interactive::{InteractiveBenchmark, run_prefill, run_unchecked_load};
pub use part::{Merger, Part, encode_tally};
pub use progress::print_status;
pub use runtime::{get_core_count, run_until_interrupted};
pub use throttles::Throttles;
