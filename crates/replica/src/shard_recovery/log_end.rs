//! Predicts the end of the history after entries that are not applied yet.

use std::cell::RefCell;

use bursa_ledger::Ledger;
use bursa_protocol::{HistoryPoint, Stamp};

use crate::raft_types::{EntryKind, LogEntry, LogPosition};

/// Decodes each entry once. A restarted replica has no leader while it applies its whole WAL, and
/// is asked for its status after every step of that.
#[derive(Default)]
pub struct LogEndCache(RefCell<Suffixes>);

#[derive(Default)]
struct Suffixes {
    last_entry: LogPosition,
    /// Element `i` is the effect of the last `i + 1` entries of the log.
    effects: Vec<HistoryEffect>,
}

/// What a sequence of entries does to the end of a history.
#[derive(Clone, Copy, Default)]
struct HistoryEffect {
    event_count: u64,
    /// Absent if none of them is a ledger entry with data.
    unix_ms: Option<u64>,
}

/// `entries` must follow the last one that `applied_end` includes.
pub fn predict_end<'a>(
    applied_end: HistoryPoint,
    entries: impl Iterator<Item = &'a LogEntry>,
) -> HistoryPoint {
    entries.fold(applied_end, |end, entry| HistoryEffect::new(entry).apply_to(end))
}

impl LogEndCache {
    /// Has the result of [`predict_end`]. `entries` must reach the end of the log.
    pub fn predict_end<'a>(
        &self,
        applied_end: HistoryPoint,
        entries: impl DoubleEndedIterator<Item = &'a LogEntry> + ExactSizeIterator,
    ) -> HistoryPoint {
        let (entry_count, mut entries) = (entries.len(), entries.rev().peekable());
        let Some(last_entry) = entries.peek().map(|it| it.position) else { return applied_end };
        let mut suffixes = self.0.borrow_mut();
        if suffixes.last_entry != last_entry || suffixes.effects.len() < entry_count {
            let effects = entries.scan(HistoryEffect::default(), |suffix, entry| {
                let effect = HistoryEffect::new(entry);
                suffix.event_count += effect.event_count;
                suffix.unix_ms = suffix.unix_ms.or(effect.unix_ms);
                Some(*suffix)
            });
            *suffixes = Suffixes { last_entry, effects: effects.collect() };
        }
        suffixes.effects[entry_count - 1].apply_to(applied_end)
    }

    pub fn clear(&self) {
        self.0.take();
    }
}

impl HistoryEffect {
    fn new(entry: &LogEntry) -> Self {
        if entry.kind != EntryKind::Ledger {
            return Self::default();
        }
        let last_entry = Stamp { height: 0, unix_ms: u64::MAX };
        let end = Ledger::predict_end(HistoryPoint { last_entry, event_count: 0 }, &entry.data);
        let unix_ms = (end.last_entry != last_entry).then_some(end.last_entry.unix_ms);
        Self { event_count: end.event_count, unix_ms }
    }

    fn apply_to(self, end: HistoryPoint) -> HistoryPoint {
        let unix_ms = self.unix_ms.unwrap_or(end.last_entry.unix_ms);
        HistoryPoint {
            last_entry: Stamp { unix_ms, ..end.last_entry },
            event_count: end.event_count + self.event_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use bursa_ledger::{Leader, LeaderOptions, Output};
    use bursa_memory_storage::MemoryDisk;
    use bursa_protocol::{LedgerOperation, Time, Transfer, TransferId, Wait};

    use super::*;
    use crate::state_machine::{RecentIds, StateMachine};
    use crate::test_fixtures::create_context;

    /// Returns a log with entries of 1, 2 and 3 transfers, each followed by an empty one, and
    /// the end of the history before each entry and after the last.
    fn create_log() -> (Vec<LogEntry>, Vec<HistoryPoint>) {
        let context = create_context(MemoryDisk::new().into());
        let mut machine = StateMachine::open(&context.store, 0, &[]).unwrap();
        let mut leader = Leader::new(&machine.ledger, LeaderOptions::default(), 0, context.now);
        let (mut log, mut ends, mut output) = (vec![], vec![machine.get_end()], Output::default());
        for count in 1..=3 {
            let create_transfer = |index| {
                let id = TransferId::from_u64_pair(count, index);
                Transfer { id, from: 0, to: 1, amount: 1, max_fee: 0 }
            };
            let transfers = (0..count).map(create_transfer).collect();
            let operation = LedgerOperation::Transfer { transfers, wait: Wait::Saved };
            leader.submit(count, operation, &mut output);
            let now = Time { unix_ms: 1000 * count, ..context.now };
            let data =
                leader.build_entry(&machine.ledger, &mut RecentIds(&mut machine.history), now);
            for data in [data, Vec::new()] {
                let position = LogPosition { term: 1, index: ends.len() as u64 };
                let entry = LogEntry { position, kind: EntryKind::Ledger, data: data.into() };
                machine.apply(&entry).unwrap();
                ends.push(machine.get_end());
                log.push(entry);
            }
            leader.complete_entry(&machine.ledger, &mut output);
        }
        (log, ends)
    }

    fn get_count_and_time(end: HistoryPoint) -> (u64, u64) {
        (end.event_count, end.last_entry.unix_ms)
    }

    #[test]
    fn the_prediction_matches_the_applied_end_for_every_range_of_the_log() {
        let ((log, ends), cache) = (create_log(), LogEndCache::default());
        assert_eq!(get_count_and_time(ends[log.len()]), (6, 3000));
        for length in (0..=log.len()).chain((0..log.len()).rev()) {
            for start in (0..=length).rev().chain(0..=length) {
                let (entries, expected) = (&log[start..length], get_count_and_time(ends[length]));
                assert_eq!(get_count_and_time(predict_end(ends[start], entries.iter())), expected);
                let cached = cache.predict_end(ends[start], entries.iter());
                assert_eq!(get_count_and_time(cached), expected);
            }
        }
    }

    #[test]
    fn an_unchanged_log_is_not_read_again_while_it_is_applied() {
        let ((log, ends), cache) = (create_log(), LogEndCache::default());
        let mut read_count = 0;
        for start in 0..log.len() {
            cache.predict_end(ends[start], log[start..].iter().inspect(|_| read_count += 1));
        }
        // Each later call reads only the position of the last entry.
        assert_eq!(read_count, log.len() + log.len() - 1);
    }
}
