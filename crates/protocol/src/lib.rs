//! Records, requests and the cluster map that all Bursa crates share. Contains no I/O.

mod access;
mod account;
mod account_group;
mod account_name;
mod archive_config;
mod asset;
mod asset_list;
mod audit;
mod backup;
mod bounded;
mod certificate_status;
mod closure;
mod cluster_map;
mod cluster_version;
pub mod column_list;
pub mod columns;
mod config;
mod detailed_transfer;
mod details;
mod downgrade;
mod extensions;
mod feed;
mod gateway_status;
mod grid;
mod health;
mod hold;
pub mod limits;
mod node_status;
pub mod ops;
mod payroll;
mod period;
mod permanent_changes;
mod read_batch;
mod record;
mod record_batch;
mod recovery;
mod refusal_log;
mod request;
mod resend;
mod settings;
mod shard_status;
mod spending_limits;
mod survey;
mod transfer;
mod unreachable_peers;
pub mod wire;
mod witness_waits;

pub use access::*;
pub use account::*;
pub use account_group::*;
pub use account_name::*;
pub use archive_config::*;
pub use asset::*;
pub use asset_list::*;
pub use audit::*;
pub use backup::*;
pub use certificate_status::*;
pub use closure::*;
pub use cluster_map::*;
pub use cluster_version::*;
pub use config::*;
pub use detailed_transfer::*;
pub use details::*;
pub use extensions::*;
pub use feed::*;
pub use gateway_status::*;
pub use grid::*;
pub use health::*;
pub use hold::*;
pub use limits::{BATCH_LENGTH_MAX, PAGE_LENGTH_MAX};
pub use node_status::*;
pub use ops::variants::{HistoryQuery, LedgerOperation, Operation};
pub use payroll::*;
pub use period::*;
pub use permanent_changes::*;
pub use read_batch::*;
pub use record::*;
pub use record_batch::*;
pub use recovery::*;
pub use request::*;
pub use resend::*;
pub use settings::*;
pub use shard_status::*;
pub use spending_limits::*;
pub use survey::*;
pub use transfer::*;
pub use unreachable_peers::*;
pub use witness_waits::*;

/// Index of a shard, in `0..shard_count`.
pub type ShardId = u32;

/// Index of a node in [`ClusterMap::nodes`]. Never reused.
pub type NodeId = u32;

/// Money in minor units.
pub type Amount = u64;

/// The current time, passed into code that must not read a clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Time since an arbitrary origin. Drives every timeout.
    pub monotonic: std::time::Duration,
    /// Wall-clock time, which may jump. It labels history and recoveries, and drives nothing.
    pub unix_ms: u64,
}
