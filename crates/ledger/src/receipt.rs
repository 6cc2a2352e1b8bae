//! Receipts, their running checksum and their columnar encoding.

use bursa_protocol::columns::{Column, encode_column};
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use bursa_protocol::{AccountId, Amount, Record, RecordKind, TransferId};
use serde::{Deserialize, Serialize};

/// The part of a transfer that travels to the destination shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// The halves of the transfer id, kept apart because time-ordered ids share the high bits.
    pub id: (u64, u64),
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
}

impl Receipt {
    #[inline]
    pub fn from_record(record: &Record) -> Self {
        Self {
            id: record.id.as_u64_pair(),
            from: record.from,
            to: record.to,
            amount: record.amount,
        }
    }

    #[inline]
    pub fn to_record(self, kind: RecordKind, fee: Amount, sequence: u64) -> Record {
        let Self { id: (high, low), from, to, amount } = self;
        Record { kind, id: TransferId::from_u64_pair(high, low), from, to, amount, fee, sequence }
    }

    #[inline]
    pub fn extend_checksum(&self, checksum: u64) -> u64 {
        let accounts = self.from ^ self.to.rotate_left(32);
        mix(checksum, mix(mix(self.id.0, self.id.1), mix(accounts, self.amount)))
    }
}

/// Folds `value` into `state`. Detects accidents, not forgery. Part of the data format.
#[inline]
pub fn mix(state: u64, value: u64) -> u64 {
    (state.rotate_left(29) ^ value).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

/// A point in a pair's receipt stream, with the totals of everything before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub sequence: u64,
    pub checksum: u64,
    /// Wraps; only the difference between the two ends of a pair has a meaning.
    pub amount: Amount,
}

impl Position {
    #[inline]
    pub fn advance(&mut self, receipt: &Receipt) {
        self.sequence += 1;
        self.checksum = receipt.extend_checksum(self.checksum);
        self.amount = self.amount.wrapping_add(receipt.amount);
    }
}

pub fn encode_receipts(
    receipts: impl ExactSizeIterator<Item = Receipt> + Clone,
    output: &mut Vec<u8>,
) {
    encode_value(&receipts.len(), output);
    if receipts.len() > 0 {
        encode_column(receipts.clone().map(|receipt| receipt.id.0), output);
        encode_column(receipts.clone().map(|receipt| receipt.id.1), output);
        encode_column(receipts.clone().map(|receipt| receipt.from), output);
        encode_column(receipts.clone().map(|receipt| receipt.to), output);
        encode_column(receipts.map(|receipt| receipt.amount), output);
    }
}

/// Reads at most `length_max` receipts written by [`encode_receipts`].
pub fn take_receipts<'a>(
    input: &mut &'a [u8],
    length_max: usize,
) -> Result<impl ExactSizeIterator<Item = Receipt> + use<'a>, DecodeError> {
    let length: usize = take_value(input)?;
    if length > length_max {
        return Err(DecodeError(format!("{length} receipts exceed the limit of {length_max}")));
    }
    let mut take = || take_column(input, length);
    let (high, low, from, to, amount) = (take()?, take()?, take()?, take()?, take()?);
    Ok((0..length).map(move |index| Receipt {
        id: (high.get(index), low.get(index)),
        from: from.get(index),
        to: to.get(index),
        amount: amount.get(index),
    }))
}

/// Reads a column that is omitted when `length` is zero.
pub fn take_column<'a>(input: &mut &'a [u8], length: usize) -> Result<Column<'a>, DecodeError> {
    const EMPTY_COLUMN: &[u8] = &[0, 0];
    if length == 0 { Column::take(&mut &*EMPTY_COLUMN, 0) } else { Column::take(input, length) }
}
