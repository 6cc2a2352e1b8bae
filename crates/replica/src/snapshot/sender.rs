//! The snapshot that a leader offers.

use std::time::Duration;

use bursa_protocol::wire::Rope;
use bursa_storage::Segment;
use bytes::Bytes;

use crate::raft_types::{LogPosition, Membership, ReplicaId, SnapshotOffer};

pub const STATE_CHUNK_BYTES: usize = 2 << 20;

/// A snapshot that no follower was offered for this long is dropped.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3);

pub struct SnapshotSender {
    pub last_entry: LogPosition,
    pub membership: Membership,
    /// Consecutive.
    segments: Vec<Segment>,
    /// Absent while it is being encoded.
    state: Option<Rope>,
    last_offered: Duration,
}

impl SnapshotSender {
    pub fn new(
        last_entry: LogPosition,
        membership: Membership,
        segments: Vec<Segment>,
        now: Duration,
    ) -> Self {
        Self { last_entry, membership, segments, state: None, last_offered: now }
    }

    pub fn set_state(&mut self, state: Rope) {
        self.state = Some(state);
    }

    /// Whether the state that was offered at log index `index` is this one.
    pub fn has_state(&self, index: u64) -> bool {
        self.state.is_some() && index == self.last_entry.index
    }

    pub fn is_expired(&self, now: Duration) -> bool {
        self.state.is_some() && now >= self.last_offered + OFFER_TIMEOUT
    }

    pub fn create_offer(
        &mut self,
        from: ReplicaId,
        to: ReplicaId,
        term: u64,
        now: Duration,
    ) -> Option<SnapshotOffer> {
        self.last_offered = now;
        let first_segment = self.get_first_segment();
        Some(SnapshotOffer {
            from,
            to,
            term,
            last_entry: self.last_entry,
            membership: self.membership.clone(),
            state_length: self.state.as_ref()?.get_length() as u64,
            segments: first_segment..first_segment + self.segments.len() as u64,
        })
    }

    pub fn get_segment(&self, number: u64) -> Option<&Segment> {
        self.segments.get(number.checked_sub(self.get_first_segment())? as usize)
    }

    fn get_first_segment(&self) -> u64 {
        self.segments.first().map_or(0, |segment| segment.info.get_number())
    }

    /// Returns the chunk at `offset` of the state that was offered at log index `index`.
    pub fn get_chunk(&self, index: u64, offset: u64) -> Option<Bytes> {
        let state = self.state.as_ref().filter(|_| self.has_state(index))?;
        let start = Some(offset as usize).filter(|&start| start <= state.get_length())?;
        let mut chunk = Vec::new();
        state.copy_range(start..start + STATE_CHUNK_BYTES, &mut chunk);
        Some(chunk.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sender() -> SnapshotSender {
        let last_entry = LogPosition { term: 2, index: 9 };
        SnapshotSender::new(last_entry, Membership::default(), Vec::new(), Duration::ZERO)
    }

    #[test]
    fn only_chunks_of_the_offered_state_are_served() {
        let mut sender = create_sender();
        assert_eq!(sender.get_chunk(9, 0), None);
        sender.set_state(Rope::from_iter([vec![0; STATE_CHUNK_BYTES + 5].into()]));
        let get_length = |index, offset| sender.get_chunk(index, offset).map(|chunk| chunk.len());
        assert_eq!(get_length(9, 0), Some(STATE_CHUNK_BYTES));
        assert_eq!(get_length(9, STATE_CHUNK_BYTES as u64), Some(5));
        assert_eq!(get_length(9, u64::MAX), None);
        assert_eq!(get_length(8, 0), None);
    }

    #[test]
    fn each_offer_postpones_the_expiry() {
        let mut sender = create_sender();
        assert!(!sender.is_expired(OFFER_TIMEOUT));
        sender.set_state(Rope::default());
        assert!(sender.create_offer(1, 2, 3, OFFER_TIMEOUT / 2).is_some());
        assert!(!sender.is_expired(OFFER_TIMEOUT));
        assert!(sender.is_expired(2 * OFFER_TIMEOUT));
    }
}
