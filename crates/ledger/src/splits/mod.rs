//! Transfers with several payees. The legs are applied as plain payments, and the sender admits them
//! to the windows of their destinations.

pub mod decide;
mod state;

pub use self::state::SplitWatchers;
