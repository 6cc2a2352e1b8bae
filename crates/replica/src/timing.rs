//! The periods that several parts of a node share.

use std::time::Duration;

/// The node ticks all its replicas together, so that their heartbeats share packets.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The period of membership queries, follower deliveries and repeated snapshot offers.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// How often a node sends a probe on the data lane of each peer that shares a shard with it.
pub const DATA_PROBE_INTERVAL: Duration = Duration::from_millis(300);
