//! The outcomes of consecutive transfers. An unsettled one takes 4 bytes, and a settled one 28.
//!
//! Under overload most transfers are shed or refused, and a run offers billions.

use crate::Outcome;

const IS_SETTLED: u32 = 1 << 31;
const IS_ANSWERED_IN_TIME: u32 = 1 << 30;
const PAYLOAD_MASK: u32 = IS_ANSWERED_IN_TIME - 1;

/// Settled outcomes are allocated in chunks, since their number is not known in advance.
const CHUNK_LENGTH: usize = 1 << 14;

#[derive(Clone, Debug, Default)]
pub struct OutcomeLog {
    /// Two flags, and either an index into `settled` or a packed unsettled outcome.
    slots: Vec<u32>,
    settled: Vec<Vec<Outcome>>,
}

impl OutcomeLog {
    /// The memory of a transfer, without the `Outcome` that it gets if it is settled.
    pub const SLOT_BYTES: usize = size_of::<u32>();

    pub(crate) fn with_capacity(capacity: usize) -> Self {
        Self { slots: Vec::with_capacity(capacity), settled: Vec::new() }
    }

    pub(crate) fn get_length(&self) -> usize {
        self.slots.len()
    }

    /// `outcome` must be unsettled.
    #[inline]
    pub(crate) fn push_outcome(&mut self, outcome: Outcome) {
        self.slots.push(outcome.pack_unsettled());
    }

    #[inline]
    pub(crate) fn get_outcome(&self, offset: usize) -> Option<Outcome> {
        let slot = *self.slots.get(offset)?;
        let payload = slot & PAYLOAD_MASK;
        Some(match slot & IS_SETTLED {
            0 => Outcome::unpack_unsettled(payload),
            _ => self.settled[payload as usize / CHUNK_LENGTH][payload as usize % CHUNK_LENGTH],
        })
    }

    /// A settled outcome must stay settled.
    #[inline]
    pub(crate) fn set_outcome(&mut self, offset: usize, outcome: Outcome) {
        let slot = self.slots[offset];
        if slot & IS_SETTLED != 0 {
            let index = (slot & PAYLOAD_MASK) as usize;
            return self.settled[index / CHUNK_LENGTH][index % CHUNK_LENGTH] = outcome;
        }
        let content = match outcome.get_status().is_settled() {
            true => IS_SETTLED | self.push_settled(outcome),
            false => outcome.pack_unsettled(),
        };
        self.slots[offset] = slot & IS_ANSWERED_IN_TIME | content;
    }

    #[inline]
    pub(crate) fn mark_answered_in_time(&mut self, offset: usize) {
        self.slots[offset] |= IS_ANSWERED_IN_TIME;
    }

    pub(crate) fn is_answered_in_time(&self, offset: usize) -> bool {
        self.slots.get(offset).is_some_and(|slot| slot & IS_ANSWERED_IN_TIME != 0)
    }

    /// Returns the index of `outcome` in `settled`.
    #[inline]
    fn push_settled(&mut self, outcome: Outcome) -> u32 {
        if self.settled.last().is_none_or(|chunk| chunk.len() == CHUNK_LENGTH) {
            self.settled.push(Vec::with_capacity(CHUNK_LENGTH.min(self.slots.capacity())));
        }
        let chunk_index = self.settled.len() - 1;
        let chunk = &mut self.settled[chunk_index];
        let index = chunk_index * CHUNK_LENGTH + chunk.len();
        assert!(index <= PAYLOAD_MASK as usize, "a log holds {PAYLOAD_MASK} settled outcomes");
        chunk.push(outcome);
        index as u32
    }
}
