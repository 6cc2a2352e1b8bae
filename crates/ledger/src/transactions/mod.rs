//! Transactions, whose legs are saved together or not at all. A split is the case of one payer, and
//! a capture may have legs too. Each source of a leg pays with one plain record, and the sender
//! admits those to the windows of their destinations. See journal/transactions.md.

pub mod decide;
pub mod fees;
pub mod records;
pub mod replay;
pub mod restored;
mod state;

pub use self::state::TransactionWatchers;
