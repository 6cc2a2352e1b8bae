//! The Rust client's flow control, shedding and resends. Contains no I/O, so the simulator runs it
//! too. Every `Duration` that is a point in time counts from an origin that the caller chooses.
//!
//! One [`ClientCore`] per shard decides which transfers the client holds, and when they are sent.
//! One [`Call`] per batch tracks what its caller was told, over any number of [`Attempt`]s:
//!
//! 1. [`Call::start_attempt`] admits the transfers that are due, fairly by payer, and sheds the rest.
//! 2. The attempt's ticket waits until [`ClientCore::poll_ticket`] gives it a verdict.
//! 3. Each response goes to [`ClientCore::record_response`] and [`Call::record_updates`].
//! 4. [`Call::finish_attempt`] reports the remaining transfers, or defers them to another attempt.

mod admission;
mod call;
mod client_core;
mod window;

pub use admission::Admission;
pub use call::{Attempt, AttemptEnd, Call, CallOptions, CallUpdates, Contradiction};
pub use client_core::{ClientCore, FlowPolicy, QUEUE_TIMEOUT, QueueOrder, TicketId, Verdict};

#[cfg(test)]
mod tests;
