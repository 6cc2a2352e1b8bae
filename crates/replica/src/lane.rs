//! The classes of traffic between two nodes.

/// Each lane has its own connection, so that entries cannot delay heartbeats, and neither a hot
/// shard nor a replica that catches up can delay the entries of others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Data,
    /// The appends of a shard that proposes large entries.
    Large,
    /// Committed entries for a follower that lags.
    Backlog,
    /// Segments and snapshots. Their order does not matter, so the lane may use several connections.
    Bulk,
}
