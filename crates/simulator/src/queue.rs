//! Events ordered by simulated time.

use std::collections::BTreeMap;
use std::time::Duration;

/// Events of equal time leave in insertion order, which keeps a run deterministic.
pub struct EventQueue<T> {
    events: BTreeMap<(Duration, u64), T>,
    next_sequence: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { events: BTreeMap::new(), next_sequence: 0 }
    }
}

impl<T> EventQueue<T> {
    pub fn push(&mut self, time: Duration, event: T) {
        self.events.insert((time, self.next_sequence), event);
        self.next_sequence += 1;
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.events.first_key_value().map(|(&(time, _), _)| time)
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        self.events.retain(|_, event| is_kept(event));
    }

    pub fn extract_if(&mut self, is_extracted: impl Fn(&T) -> bool) -> Vec<T> {
        self.events.extract_if(.., |_, event| is_extracted(event)).map(|(_, event)| event).collect()
    }

    /// Removes the earliest event, if it is due at or before `limit`.
    pub fn pop_due(&mut self, limit: Duration) -> Option<(Duration, T)> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= limit)?;
        let ((time, _), event) = entry.remove_entry();
        Some((time, event))
    }
}
