//! Lets two replicas find out whether one's history is a prefix of the other's.
//!
//! Two leaders do not read the same time for the same event, so the first event of a timestamp
//! stands for all before it. The later ones do not: after a clock jump, timestamps stand still.

use bursa_protocol::Event;
use bursa_protocol::wire::encode_value;
use bursa_storage::{HistoryView, StorageError};
use serde::{Deserialize, Serialize};

/// Bounds the read while timestamps stand still.
const TAIL_LENGTH_MAX: u64 = 1 << 20;

const READ_LENGTH_MAX: u64 = 8192;

/// The last events of a history: those that have the time of the very last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventTail {
    /// The length of the history.
    pub event_count: u64,
    /// The time of its events, or zero if there are none.
    pub unix_ms: u64,
    checksum: u32,
}

impl EventTail {
    /// Returns the tail of the first `event_count` events, or of all if there are fewer.
    pub fn read(view: &HistoryView, event_count: u64) -> Result<Self, StorageError> {
        Self::read_with(view, event_count.min(view.get_event_count()), Vec::new())
    }

    /// `events` are the last of the `event_count` events. Any earlier ones come from `view`.
    pub fn read_with(
        view: &HistoryView,
        event_count: u64,
        mut events: Vec<Event>,
    ) -> Result<Self, StorageError> {
        let (mut hasher, mut bytes, mut last_unix_ms) =
            (crc32fast::Hasher::new(), Vec::new(), None);
        for index in (event_count.saturating_sub(TAIL_LENGTH_MAX)..event_count).rev() {
            if events.is_empty() {
                // The reads double, so that a short tail needs no older segment.
                let length = (event_count - index).min(READ_LENGTH_MAX).min(index + 1);
                events = view.get_events(index + 1 - length, length as usize)?;
            }
            let is_in_tail = |event: &Event| {
                *last_unix_ms.get_or_insert(event.stamp.unix_ms) == event.stamp.unix_ms
            };
            let Some(event) = events.pop().filter(is_in_tail) else { break };
            bytes.clear();
            encode_value(&event, &mut bytes);
            hasher.update(&bytes);
        }
        Ok(Self { event_count, unix_ms: last_unix_ms.unwrap_or(0), checksum: hasher.finalize() })
    }
}
