//! Derives the sequences of a block's records, since those of one pair are consecutive.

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
        let is_credit = matches!(kind, RecordKind::Credit);
        let has_pair = is_credit | matches!(kind, RecordKind::Debit);
        let peer = get_shard(counterparty, self.shard_count) as usize;
        let index = (1 + 2 * peer + usize::from(is_credit)) * usize::from(has_pair);
        let sequence = match self.next_sequences[index] {
            UNSEEN => get_first(),
            sequence => sequence,
        };
        self.next_sequences[index] = sequence.wrapping_add(has_pair.into());
        sequence
    }
}
