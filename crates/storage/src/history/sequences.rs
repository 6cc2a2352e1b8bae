//! Derives the sequences of a block's records, since those of one pair are consecutive.

use std::mem::replace;

use bursa_protocol::{AccountId, RecordKind, get_shard};

const UNSEEN: u64 = u64::MAX;

/// Follows the pairs of one shard through the records of a block.
pub struct SequenceTracker {
    shard_count: u32,
    /// For each peer, the next sequence of its debits and of its credits. The first element is the
    /// zero of all other records, which spares a branch on the unpredictable kind.
    next_sequences: Vec<u64>,
}

impl SequenceTracker {
    pub fn new(shard_count: u32) -> Self {
        let mut next_sequences = vec![UNSEEN; 1 + 2 * shard_count as usize];
        next_sequences[0] = 0;
        Self { shard_count, next_sequences }
    }

    /// Returns the sequence of the next record, from `get_first` if it is the first of its pair.
    #[inline]
    pub fn take_sequence(
        &mut self,
        kind: RecordKind,
        counterparty: AccountId,
        get_first: impl FnOnce() -> u64,
    ) -> u64 {
        let index = get_pair_index(kind, counterparty, self.shard_count);
        let sequence = match self.next_sequences[index] {
            UNSEEN => get_first(),
            sequence => sequence,
        };
        self.next_sequences[index] = sequence.wrapping_add((index != 0).into());
        sequence
    }

    /// The inverse of [`Self::take_sequence`]. Returns whether the record is the first of its pair,
    /// and whether `sequence` is what `take_sequence` returns. Many records are the first, at
    /// random, so this has no branch.
    #[inline]
    pub fn check_sequence(
        &mut self,
        kind: RecordKind,
        counterparty: AccountId,
        sequence: u64,
    ) -> (bool, bool) {
        let index = get_pair_index(kind, counterparty, self.shard_count);
        let next = sequence.wrapping_add((index != 0).into());
        let expected = replace(&mut self.next_sequences[index], next);
        (expected == UNSEEN, (expected == UNSEEN) | (expected == sequence))
    }
}

/// If the last record has a pair, returns that pair's rank in order of appearance, and the number
/// of its earlier records. Overwrites `counterparties`.
pub fn locate_sequence(
    shard_count: u32,
    kinds: &[RecordKind],
    counterparties: &mut [u64],
) -> Option<(usize, u64)> {
    for (value, &kind) in counterparties.iter_mut().zip(kinds) {
        *value = get_pair_index(kind, *value, shard_count) as u64;
    }
    let (&pair, earlier) = counterparties.split_last().filter(|(pair, _)| **pair != 0)?;
    let mut is_seen = vec![false; 1 + 2 * shard_count as usize];
    is_seen[0] = true;
    let before_first = earlier.iter().take_while(|&&other| other != pair);
    let rank = before_first.filter(|&&other| !replace(&mut is_seen[other as usize], true)).count();
    Some((rank, earlier.iter().filter(|&&other| other == pair).count() as u64))
}

/// Returns 0 for a record without a pair.
#[inline]
fn get_pair_index(kind: RecordKind, counterparty: AccountId, shard_count: u32) -> usize {
    let is_credit = matches!(kind, RecordKind::Credit);
    let has_pair = is_credit | matches!(kind, RecordKind::Debit);
    let peer = get_shard(counterparty, shard_count) as usize;
    (1 + 2 * peer + usize::from(is_credit)) * usize::from(has_pair)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn one_sequence_is_located_where_the_tracker_has_it(
            records in prop::collection::vec((0..4_u64, 0..20_u64), 1..60),
        ) {
            let get_kind = |&(code, _): &(u64, u64)| RecordKind::from_code(code).unwrap();
            let kinds = Vec::from_iter(records.iter().map(get_kind));
            let mut counterparties = Vec::from_iter(records.iter().map(|record| record.1));
            let (mut tracker, mut first_sequences) = (SequenceTracker::new(5), (1000..).step_by(1000));
            let expected = kinds.iter().zip(&counterparties).fold(0, |_, (&kind, &account)| {
                tracker.take_sequence(kind, account, || first_sequences.next().unwrap())
            });
            let location = locate_sequence(5, &kinds, &mut counterparties);
            let sequence = location.map_or(0, |(rank, distance)| 1000 * (rank as u64 + 1) + distance);
            prop_assert_eq!(sequence, expected);
        }
    }
}
