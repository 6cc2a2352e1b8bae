//! The replicated state of the two ends of a receipt stream.

use std::collections::VecDeque;

use bursa_protocol::Amount;
use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};

use crate::receipt::{Position, Receipt};
use crate::receipt_details::ReceiptDetails;

/// The source's end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outgoing {
    /// Rises with each resume, so that a message from before one is recognized as stale.
    pub resume_count: u32,
    pub halt: Option<Halt>,
    /// Lets the destination verify that the last resume was decided on the state that it has.
    pub resume_token: Option<u64>,
    /// The destination has credited everything before this position.
    pub acknowledged: Position,
    pub outbox: VecDeque<SavedReceipt>,
    pub window: Window,
    /// A lower bound on the index of the destination's next account.
    pub account_count: u64,
    /// Of `outbox`. A snapshot has them in a section of their own.
    #[serde(skip)]
    pub details: ReceiptDetails,
}

/// Its value is unused. Format 1 stored a sequence in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Halt(u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedReceipt {
    pub receipt: Receipt,
    /// The stream's checksum and total amount after this receipt.
    pub checksum: u64,
    pub total_amount: Amount,
    pub height: u64,
}

/// The destination's end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incoming {
    pub resume_count: u32,
    pub is_halted: bool,
    /// Its `sequence` is `next_expected`.
    pub credited: Position,
    pub window: Window,
    /// Of the source's backlog. A snapshot has them in a section of their own.
    #[serde(skip)]
    pub details: ReceiptDetails,
}

/// Both counters are cumulative, so repeated and reordered copies merge by maximum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    /// Granted by the destination.
    pub send_limit: u64,
    /// Returned unused by the source.
    pub released: u64,
}

impl Window {
    /// Returns how many receipts the window allows from `sequence` on.
    #[inline]
    pub fn get_remaining(&self, sequence: u64) -> u64 {
        self.send_limit.saturating_sub(self.released).saturating_sub(sequence)
    }

    pub fn merge(&mut self, other: Self) {
        self.send_limit = self.send_limit.max(other.send_limit);
        self.released = self.released.max(other.released);
    }
}

impl Outgoing {
    #[inline]
    pub fn get_next_send(&self) -> u64 {
        self.acknowledged.sequence + self.outbox.len() as u64
    }

    /// Returns the position after the last saved receipt.
    #[inline]
    pub fn get_end(&self) -> Position {
        self.get_position(self.outbox.len())
    }

    /// Returns the checksum of the receipts before `sequence`, if the outbox spans it.
    pub fn get_checksum(&self, sequence: u64) -> Option<u64> {
        let count = sequence.checked_sub(self.acknowledged.sequence)? as usize;
        (count <= self.outbox.len()).then(|| self.get_position(count).checksum)
    }

    /// Returns the position after the first `count` receipts of the outbox.
    #[inline]
    fn get_position(&self, count: usize) -> Position {
        let Some(index) = count.checked_sub(1) else { return self.acknowledged };
        let SavedReceipt { checksum, total_amount: amount, .. } = self.outbox[index];
        Position { sequence: self.acknowledged.sequence + count as u64, checksum, amount }
    }

    #[inline]
    pub fn push_receipt(&mut self, receipt: Receipt, height: u64) {
        let mut end = self.get_end();
        end.advance(&receipt);
        push_with_prefetch(
            &mut self.outbox,
            SavedReceipt { receipt, checksum: end.checksum, total_amount: end.amount, height },
        );
    }

    /// Removes the receipts before `sequence`, which the outbox must span.
    pub fn acknowledge(&mut self, sequence: u64) {
        let count = (sequence - self.acknowledged.sequence) as usize;
        self.acknowledged = self.get_position(count);
        self.outbox.drain(..count);
        self.details.remove_before(sequence, |_, _| {});
        if self.outbox.is_empty() {
            // Returns to the start of the buffer, which is the part most likely to be cached.
            self.outbox.clear();
        }
        trim_capacity(&mut self.outbox);
        // The transfers of the same entry are likely to append.
        self.prefetch_end();
    }

    /// Returns whether the pair has receipts or is halted. One that is rarely used frees its buffer.
    pub fn seal_block(&mut self) -> bool {
        const RARE_RECEIPT_COUNT_MAX: usize = 4;
        if self.outbox.is_empty() && self.outbox.capacity() <= RARE_RECEIPT_COUNT_MAX {
            self.outbox = VecDeque::new();
        }
        !self.outbox.is_empty() || self.halt.is_some()
    }

    /// Loads what [`Self::acknowledge`] reads for `sequence` into the CPU cache.
    #[inline]
    pub fn prefetch_acknowledgement(&self, sequence: u64) {
        let index = sequence.wrapping_sub(self.acknowledged.sequence).wrapping_sub(1);
        if let Some(last) = self.outbox.get(index as usize) {
            prefetch_index(std::slice::from_ref(&last.checksum), 0);
        }
        self.prefetch_end();
    }

    /// Loads what [`Self::push_receipt`] reads and writes next into the CPU cache.
    #[inline]
    pub fn prefetch_end(&self) {
        if let Some(last) = self.outbox.back() {
            prefetch_index(std::slice::from_ref(&last.checksum), 0);
            prefetch_index(std::slice::from_ref(last), 1);
        }
    }
}

/// Appends `item`. A shard appends to more queues at once than the CPU's own prefetcher follows.
#[inline(always)]
pub fn push_with_prefetch<T: Default>(queue: &mut VecDeque<T>, item: T) {
    const PREFETCH_DISTANCE_BYTES: usize = 192;
    // Passing `item` would copy it through the stack, which stalls until all earlier stores retire.
    let element = queue.push_back_mut(T::default());
    *element = item;
    prefetch_index(std::slice::from_ref(element), PREFETCH_DISTANCE_BYTES / size_of::<T>());
}

/// Frees the memory that a burst left in `queue`.
pub fn trim_capacity<T>(queue: &mut VecDeque<T>) {
    const RETAINED_CAPACITY: usize = 4096;
    if queue.capacity() > RETAINED_CAPACITY.max(8 * queue.len()) {
        queue.shrink_to(RETAINED_CAPACITY.max(2 * queue.len()));
    }
}
