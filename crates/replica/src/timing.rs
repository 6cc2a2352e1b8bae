//! The periods that several parts of a node share.

use std::time::Duration;

/// The node ticks all its replicas together, so that their heartbeats share packets.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The period of membership queries, follower deliveries and repeated snapshot offers.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(500);
