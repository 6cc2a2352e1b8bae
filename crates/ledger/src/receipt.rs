//! Receipts, their running checksum and their columnar encoding.

use std::ops::Range;

use bursa_protocol::columns::{Column, ColumnWriter};
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use bursa_protocol::{AccountId, Amount, Details, Record, RecordBatch, RecordKind, TransferId};
use serde::{Deserialize, Serialize};

/// The part of a transfer that travels to the destination shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

    /// The record has no fee.
    #[inline]
    pub fn to_record(self, kind: RecordKind, sequence: u64) -> Record {
        let Self { id: (high, low), from, to, amount } = self;
        Record {
            kind,
            id: TransferId::from_u64_pair(high, low),
            from,
            to,
            amount,
            fee: 0,
            sequence,
        }
    }

    #[inline]
    pub fn extend_checksum(&self, checksum: u64) -> u64 {
        fold_checksum(checksum, self.compute_hash())
    }

    /// The inverse of [`Self::extend_checksum`].
    pub fn retract_checksum(&self, checksum: u64) -> u64 {
        (checksum.wrapping_mul(MIX_FACTOR_INVERSE) ^ self.compute_hash()).rotate_right(MIX_ROTATION)
    }

    #[inline]
    fn compute_hash(&self) -> u64 {
        let accounts = self.from ^ self.to.rotate_left(32);
        fold_checksum(fold_checksum(self.id.0, self.id.1), fold_checksum(accounts, self.amount))
    }
}

/// A receipt that a reconciliation copies from one end of a pair to the other.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopiedReceipt {
    pub receipt: Receipt,
    /// Boxed, since a comparison may hold millions of receipts without any.
    details: Option<Box<Details>>,
}

impl CopiedReceipt {
    pub fn new(receipt: Receipt, details: &Details) -> Self {
        Self { receipt, details: (!details.is_empty()).then(|| Box::new(*details)) }
    }

    pub fn get_details(&self) -> &Details {
        self.details.as_deref().unwrap_or(&Details::NONE)
    }
}

const MIX_ROTATION: u32 = 29;
const MIX_FACTOR: u64 = 0x9E37_79B9_7F4A_7C15;
const MIX_FACTOR_INVERSE: u64 = 0xF1DE_83E1_9937_733D;
const _: () = assert!(MIX_FACTOR.wrapping_mul(MIX_FACTOR_INVERSE) == 1);

/// Folds `value` into `state`. Detects accidents, not forgery. Part of the data format.
#[inline]
pub fn fold_checksum(state: u64, value: u64) -> u64 {
    (state.rotate_left(MIX_ROTATION) ^ value).wrapping_mul(MIX_FACTOR)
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

pub fn encode_receipts(receipts: &[Receipt], writer: &mut ColumnWriter) {
    encode_value(&receipts.len(), writer.output);
    if !receipts.is_empty() {
        writer.write_column(receipts.iter().map(|receipt| receipt.id.0));
        writer.write_column(receipts.iter().map(|receipt| receipt.id.1));
        writer.write_column(receipts.iter().map(|receipt| receipt.from));
        writer.write_column(receipts.iter().map(|receipt| receipt.to));
        writer.write_column(receipts.iter().map(|receipt| receipt.amount));
    }
}

/// A borrowed view of what [`encode_receipts`] wrote.
pub struct EncodedReceipts<'a> {
    pub length: usize,
    columns: [Column<'a>; 5],
}

impl<'a> EncodedReceipts<'a> {
    /// Reads at most `length_max` receipts and advances `input` past them.
    pub fn take(input: &mut &'a [u8], length_max: usize) -> Result<Self, DecodeError> {
        let length: usize = take_value(input)?;
        if length > length_max {
            return Err(DecodeError(format!("{length} receipts exceed the limit of {length_max}")));
        }
        let mut take = || take_column(input, length);
        Ok(Self { length, columns: [take()?, take()?, take()?, take()?, take()?] })
    }

    #[inline]
    pub fn decode_range(&self, indexes: Range<usize>) -> impl ExactSizeIterator<Item = Receipt> {
        let [high, low, from, to, amount] = &self.columns;
        indexes.map(|index| Receipt {
            id: (high.get(index), low.get(index)),
            from: from.get(index),
            to: to.get(index),
            amount: amount.get(index),
        })
    }

    /// Returns the indexes of the receipts with `id`. It decodes only one column, into `buffer`.
    pub fn find_id(&self, id: TransferId, buffer: &mut Vec<u64>) -> Vec<usize> {
        let ([high, low, ..], (id_high, id_low)) = (&self.columns, id.as_u64_pair());
        low.unpack(0..self.length, buffer);
        let indexes = (0..self.length).filter(|&index| buffer[index] == id_low);
        indexes.filter(|&index| high.get(index) == id_high).collect()
    }

    /// Replaces the columns of `records` that a receipt has with the receipts at `indexes`.
    pub fn unpack(&self, indexes: Range<usize>, records: &mut RecordBatch) {
        let RecordBatch { id_high, id_low, from, to, amount, .. } = records;
        for (column, values) in self.columns.iter().zip([id_high, id_low, from, to, amount]) {
            column.unpack(indexes.clone(), values);
        }
    }
}

/// Reads a column that is omitted when `length` is zero.
pub fn take_column<'a>(input: &mut &'a [u8], length: usize) -> Result<Column<'a>, DecodeError> {
    if length == 0 { Ok(Column::default()) } else { Column::take(input, length) }
}
