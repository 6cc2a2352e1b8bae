//! Admits transfers to a shard by queueing delay, fairly by token, connection and payer. Contains
//! no I/O, so the server and the simulator run the same code. See journal/overload.md.

mod capacity;
mod controller;
mod node_queue;
mod payer_counts;
mod recent_samples;
mod statistics;
mod ticket;
mod window_max;

pub use controller::{AdmissionController, AdmittedRequest, TokenFlow};
pub use node_queue::NodeQueue;
pub use payer_counts::{PayerCounts, PayerKey};
pub use recent_samples::RecentSamples;
pub use statistics::Statistics;
pub use ticket::{IndexMap, Ticket};
