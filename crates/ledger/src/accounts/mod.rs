//! The accounts of one shard: their balances, external ids and freezes.

mod account_set;
mod account_table;
mod apply;
mod decide;
mod state;

pub use self::account_set::{AccountSet, Gaps};
pub use self::state::{Accounts, PRELOAD_LENGTH, get_genesis_count};
