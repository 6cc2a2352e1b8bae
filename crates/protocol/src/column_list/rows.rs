//! The columns of transfers, results, credited indexes and events.

use super::Row;
use crate::*;

impl Row<6> for Transfer {
    const LENGTH_MAX: usize = BATCH_LENGTH_MAX;

    /// The random bits of a UUID take this much anyway.
    const ENCODED_BYTES_MIN: usize = 8;

    #[inline]
    fn split_row(&self, _: usize, _: u64) -> [u64; 6] {
        let (id_high, id_low) = self.id.as_u64_pair();
        [id_high, id_low, self.from, self.to, self.amount, self.max_fee]
    }

    #[inline]
    fn join_cells(
        [id_high, id_low, from, to, amount, max_fee]: [u64; 6],
        _: usize,
    ) -> Option<Self> {
        Some(Self { id: TransferId::from_u64_pair(id_high, id_low), from, to, amount, max_fee })
    }
}

/// The index of a credited transfer.
impl Row<1> for u32 {
    const LENGTH_MAX: usize = BATCH_LENGTH_MAX;

    #[inline]
    fn split_row(&self, _: usize, _: u64) -> [u64; 1] {
        [(*self).into()]
    }

    #[inline]
    fn join_cells([index]: [u64; 1], _: usize) -> Option<Self> {
        index.try_into().ok()
    }
}

// The statuses of a result. The two usual ones differ in one bit.
const SAVED: u64 = 0;
const CREDITED_LOCALLY: u64 = 1;
const CREDITED: u64 = 2;
const REJECTED: u64 = 3;
const RETRY_LATER: u64 = 4;
const UNKNOWN: u64 = 5;

/// A result's code holds its status, then the `replayed` flag, then its reason.
const REPLAYED_SHIFT: u32 = 3;
const REASON_SHIFT: u32 = 4;

/// Keeps the distance from a result's position to its index positive.
const INDEX_BIAS: u64 = BATCH_LENGTH_MAX as u64;

/// The columns are the index, the code, the fee, and the sequence or `retry_after_ms`. The index
/// is relative to the position, so it takes no space for results in request order.
impl Row<4> for (u32, TransferResult) {
    const LENGTH_MAX: usize = BATCH_LENGTH_MAX;

    #[inline]
    fn split_row(&self, position: usize, filler: u64) -> [u64; 4] {
        use TransferResult::*;
        let (status, replayed, reason, fee, number) = match self.1 {
            Saved { fee, sequence, replayed } => (SAVED, replayed, 0, fee, sequence),
            Credited { fee, sequence: None, replayed } => {
                (CREDITED_LOCALLY, replayed, 0, fee, filler)
            }
            Credited { fee, sequence: Some(sequence), replayed } => {
                (CREDITED, replayed, 0, fee, sequence)
            }
            Rejected { reason, replayed } => {
                (REJECTED, replayed, RecordKind::Rejected(reason).to_code(), 0, filler)
            }
            RetryLater { reason, current_fee, retry_after_ms } => {
                (RETRY_LATER, false, reason as u64, current_fee, retry_after_ms.into())
            }
            Unknown { reason } => (UNKNOWN, false, reason as u64, 0, filler),
        };
        let code = status | u64::from(replayed) << REPLAYED_SHIFT | reason << REASON_SHIFT;
        [(u64::from(self.0) + INDEX_BIAS).wrapping_sub(position as u64), code, fee, number]
    }

    #[inline]
    fn join_cells([distance, code, fee, number]: [u64; 4], position: usize) -> Option<Self> {
        use TransferResult::*;
        let index = distance.wrapping_add(position as u64).wrapping_sub(INDEX_BIAS);
        let (replayed, reason) = (code >> REPLAYED_SHIFT & 1 == 1, code >> REASON_SHIFT);
        let result = match code % (1 << REPLAYED_SHIFT) {
            SAVED => Saved { fee, sequence: number, replayed },
            CREDITED_LOCALLY => Credited { fee, sequence: None, replayed },
            CREDITED => Credited { fee, sequence: Some(number), replayed },
            REJECTED => match RecordKind::from_code(reason)? {
                RecordKind::Rejected(reason) => Rejected { reason, replayed },
                _ => return None,
            },
            RETRY_LATER => RetryLater {
                reason: decode_variant(reason)?,
                current_fee: fee,
                retry_after_ms: number.try_into().ok()?,
            },
            UNKNOWN => Unknown { reason: decode_variant(reason)? },
            _ => return None,
        };
        Some((index.try_into().ok()?, result))
    }

    fn get_filler(chunk: &[Self]) -> u64 {
        let get_sequence = |(_, result): &Self| match *result {
            TransferResult::Saved { sequence, .. } => Some(sequence),
            TransferResult::Credited { sequence, .. } => sequence,
            _ => None,
        };
        chunk.iter().find_map(get_sequence).unwrap_or(0)
    }
}

/// Returns the variant at `index` of an enum without fields.
fn decode_variant<T: serde::de::DeserializeOwned>(index: u64) -> Option<T> {
    postcard::from_bytes(&[index.try_into().ok()?]).ok()
}

/// The index is relative to the position, so it takes no space for consecutive events.
impl Row<11> for Event {
    const LENGTH_MAX: usize = PAGE_LENGTH_MAX as usize;

    #[inline]
    fn split_row(&self, position: usize, _: u64) -> [u64; 11] {
        let Record { kind, id, from, to, amount, fee, sequence } = self.record;
        let (Stamp { height, unix_ms }, (id_high, id_low)) = (self.stamp, id.as_u64_pair());
        let (distance, code) = (self.index.wrapping_sub(position as u64), kind.to_code());
        [distance, height, unix_ms, code, id_high, id_low, from, to, amount, fee, sequence]
    }

    #[inline]
    fn join_cells(cells: [u64; 11], position: usize) -> Option<Self> {
        let [distance, height, unix_ms, code, id_high, id_low, from, to, amount, fee, sequence] =
            cells;
        let (kind, id) = (RecordKind::from_code(code)?, TransferId::from_u64_pair(id_high, id_low));
        Some(Self {
            index: distance.wrapping_add(position as u64),
            stamp: Stamp { height, unix_ms },
            record: Record { kind, id, from, to, amount, fee, sequence },
            details: Details::NONE,
        })
    }
}
