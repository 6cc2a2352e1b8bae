//! What a reader of the event feed waits for.

use serde::{Deserialize, Serialize};

/// The longest that a leader holds a `GetFeedHead`. It also bounds what an abandoned one costs.
pub const FEED_HEAD_WAIT_MS_MAX: u32 = 2000;

/// The end of a shard's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedHead {
    pub event_count: u64,
    /// Of the last event, or zero without one.
    pub checksum: u64,
}

impl FeedHead {
    /// Returns the end of the history whose last event is `event`.
    pub fn after_event(event: &crate::Event) -> Self {
        Self { event_count: event.index + 1, checksum: event.get_checksum().value }
    }
}
