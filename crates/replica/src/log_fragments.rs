//! Log entries that need not be contiguous, as a damaged WAL leaves them.
//!
//! An index and a term identify an entry and everything before it, and each entry names the term
//! of its predecessor. So a log can be assembled backward from its last position, out of entries
//! from any replica, and an entry of a superseded log never fits.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::raft_types::{LogEntry, LogPosition};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkedEntry {
    pub previous_term: u64,
    pub entry: LogEntry,
}

impl LinkedEntry {
    pub fn get_previous(&self) -> LogPosition {
        LogPosition { term: self.previous_term, index: self.entry.position.index.saturating_sub(1) }
    }

    pub fn get_size(&self) -> usize {
        size_of::<Self>() + self.entry.data.len()
    }
}

/// The entry at `last`, and its predecessors above `after_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogGap {
    pub after_index: u64,
    pub last: LogPosition,
}

#[derive(Default)]
pub struct LogFragments {
    /// By index, and then by term.
    entries: BTreeMap<(u64, u64), LinkedEntry>,
    size_bytes: usize,
}

impl LogFragments {
    pub fn insert(&mut self, linked: LinkedEntry) {
        let LogPosition { term, index } = linked.entry.position;
        self.size_bytes += linked.get_size();
        let replaced = self.entries.insert((index, term), linked);
        self.size_bytes -= replaced.map_or(0, |replaced| replaced.get_size());
    }

    pub fn get(&self, position: LogPosition) -> Option<&LinkedEntry> {
        self.entries.get(&(position.index, position.term))
    }

    /// Returns the entries in the order of their indexes.
    pub fn get_entries(&self) -> impl Iterator<Item = &LinkedEntry> {
        self.entries.values()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Follows the predecessors of `last` until `is_base` accepts one or it is missing. Returns that
    /// position, and the entries after it.
    pub fn trace_chain(
        &self,
        last: LogPosition,
        is_base: impl Fn(LogPosition) -> bool,
    ) -> (LogPosition, Vec<LogEntry>) {
        let (mut base, mut chain) = (last, Vec::new());
        while let Some(linked) = self.get(base).filter(|_| base.index > 0 && !is_base(base)) {
            chain.push(linked.entry.clone());
            base = linked.get_previous();
        }
        chain.reverse();
        (base, chain)
    }

    /// Returns the positions that the fragments connect to the log that `is_in_log` describes.
    pub fn find_connected(&self, is_in_log: impl Fn(LogPosition) -> bool) -> BTreeSet<LogPosition> {
        let mut connected = BTreeSet::new();
        for linked in self.get_entries() {
            let previous = linked.get_previous();
            if is_in_log(previous) || connected.contains(&previous) {
                connected.insert(linked.entry.position);
            }
        }
        connected
    }

    /// Returns what separates `targets` and the fragments from a log that is final up to
    /// `commit_index`, lowest first.
    pub fn find_gaps(
        &self,
        targets: impl Iterator<Item = LogPosition>,
        commit_index: u64,
        is_in_log: impl Fn(LogPosition) -> bool,
    ) -> Vec<LogGap> {
        let required = targets.chain(self.get_entries().map(LinkedEntry::get_previous));
        let missing = required
            .filter(|&last| last.index > commit_index && self.get(last).is_none())
            .filter(|&last| !is_in_log(last));
        let mut gaps: Vec<_> = missing
            .map(|last| {
                let below = self.entries.range(..(last.index, 0)).next_back();
                let after_index = below.map_or(0, |(&(index, _), _)| index).max(commit_index);
                LogGap { after_index, last }
            })
            .collect();
        gaps.sort_by_key(|gap| (gap.last.index, gap.last.term));
        gaps.dedup();
        gaps
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::raft_types::EntryKind;

    const BASE: LogPosition = LogPosition { term: 1, index: 1 };

    /// Takes the `(index, previous_term, term)` of each entry.
    fn create_fragments(entries: &[(u64, u64, u64)]) -> LogFragments {
        let mut fragments = LogFragments::default();
        for &(index, previous_term, term) in entries {
            let position = LogPosition { term, index };
            let entry = LogEntry { position, kind: EntryKind::Ledger, data: Bytes::new() };
            fragments.insert(LinkedEntry { previous_term, entry });
        }
        fragments
    }

    #[test]
    fn an_entry_of_a_superseded_term_does_not_fill_a_gap() {
        let fragments = create_fragments(&[(2, 1, 1), (3, 1, 1), (4, 2, 2)]);
        let last = LogPosition { term: 2, index: 4 };
        assert!(!fragments.find_connected(|position| position == BASE).contains(&last));
        let gaps = fragments.find_gaps([last].into_iter(), 1, |position| position == BASE);
        assert_eq!(gaps, [LogGap { after_index: 2, last: LogPosition { term: 2, index: 3 } }]);
    }

    #[test]
    fn a_chain_follows_the_terms_of_its_last_entry() {
        let fragments = create_fragments(&[(2, 1, 1), (3, 1, 3), (3, 1, 2), (4, 2, 4)]);
        let last = LogPosition { term: 4, index: 4 };
        let (base, chain) = fragments.trace_chain(last, |position| position == BASE);
        let terms: Vec<_> = chain.iter().map(|entry| entry.position.term).collect();
        assert_eq!((base, terms), (BASE, vec![1, 2, 4]));
    }
}
