//! Finds the position of a time in a history.

use super::HistoryView;
use crate::StorageError;

/// The search ends with one read of this many events. A power of two.
const FINAL_READ_LENGTH: u64 = 256;

impl HistoryView {
    /// Returns the index of the first event at or after `unix_ms`, or else the event count.
    ///
    /// Formats 1 and 2 can hold times that go back. The search therefore probes the same indexes
    /// whatever the event count, so that later events do not change its result, and a later
    /// `unix_ms` never gets a lower one.
    pub fn count_events_before(&self, unix_ms: u64) -> Result<u64, StorageError> {
        let cached_count = self.query_cache.find_event_count(unix_ms);
        if let Some(count) = cached_count.filter(|&count| count <= self.event_count) {
            return Ok(count);
        }
        let is_earlier = |index| self.is_event_earlier(index, unix_ms);
        // A time in the local history does not depend on the archive.
        let first_local = self.get_first_local_index();
        let known_earlier = if is_earlier(first_local)? { first_local } else { 0 };

        let (mut start, mut step) = (0, self.event_count.next_power_of_two() / 2);
        while step >= FINAL_READ_LENGTH {
            let probe = start + step;
            if probe <= known_earlier || probe < self.event_count && is_earlier(probe)? {
                start = probe;
            }
            step /= 2;
        }
        let first_index = start.max(known_earlier);
        let length = (start + FINAL_READ_LENGTH - first_index) as usize;
        let events = self.get_events(first_index, length)?;
        let earlier_events = events.iter().take_while(|event| event.stamp.unix_ms < unix_ms);
        let count = first_index + earlier_events.count() as u64;
        if count < self.event_count {
            self.query_cache.insert_event_count(unix_ms, count);
        }
        Ok(count)
    }

    /// The neighbors of a lost range answer for it, unless `unix_ms` is between them.
    fn is_event_earlier(&self, index: u64, unix_ms: u64) -> Result<bool, StorageError> {
        let is_earlier = |index| -> Result<bool, StorageError> {
            let events = self.get_events(index, 1)?;
            Ok(events.first().is_some_and(|event| event.stamp.unix_ms < unix_ms))
        };
        let (number, ..) = self.layout.locate_event(index);
        if let Some(lost) = self.segments.find_lost_range(&(number..number + 1)) {
            let [start, end] = [lost.start, lost.end].map(|it| self.layout.get_first_index(it, 0));
            if is_earlier(end)? {
                return Ok(true);
            } else if start > 0 && !is_earlier(start - 1)? {
                return Ok(false);
            }
        }
        is_earlier(index)
    }
}
