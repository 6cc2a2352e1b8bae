//! The accounts of one shard: their balances, keys and freezes.

mod account_set;
mod account_table;
mod apply;
mod decide;
mod group_index;
mod later_assets;
mod peer_accounts;
mod state;

pub use self::account_set::{AccountSet, AssetAccountSets, Gaps};
pub use self::decide::PlannedAccounts;
pub use self::later_assets::get_recovery_index_step;
pub use self::peer_accounts::PeerAssetAccounts;
pub use self::state::{AccountCounts, Accounts, PRELOAD_LENGTH, get_genesis_count};
