//! Records, requests and the cluster map that all Bursa crates share. Contains no I/O.

mod access;
mod account;
mod account_name;
mod backup;
mod bounded;
mod cluster_map;
pub mod column_list;
pub mod columns;
mod config;
mod grid;
mod health;
pub mod limits;
mod node_status;
mod payroll;
mod record;
mod record_batch;
mod recovery;
mod request;
mod shard_status;
mod transfer;
pub mod wire;

pub use access::*;
pub use account::*;
pub use account_name::*;
pub use backup::*;
pub use cluster_map::*;
pub use config::*;
pub use grid::*;
pub use health::*;
pub use limits::{BATCH_LENGTH_MAX, PAGE_LENGTH_MAX};
pub use node_status::*;
pub use payroll::*;
pub use record::*;
pub use record_batch::*;
pub use recovery::*;
pub use request::*;
pub use shard_status::*;
pub use transfer::*;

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
