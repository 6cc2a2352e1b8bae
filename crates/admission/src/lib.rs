//! Admits transfers to a shard by queueing delay, fairly by connection and by payer. Contains no
//! I/O, so the server and the simulator run the same code. See journal/overload.md.

mod capacity;
mod controller;
mod payer_counts;
mod statistics;
mod ticket;
mod window_max;

pub use controller::{AdmissionController, AdmittedRequest};
pub use payer_counts::{PayerCounts, PayerKey};
pub use ticket::{IndexMap, Ticket};
pub use window_max::WindowMax;
