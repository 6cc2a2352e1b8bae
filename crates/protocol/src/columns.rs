//! Bit-packed integer columns, the bulk encoding of log entries, snapshots and history.
//!
//! A column stores a [`Frame`], and each value's offset in that frame in a fixed number of bits.
//! The caller stores the length. Values can be read in any order.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod frame;
mod packing;

use std::ops::Range;

use self::frame::Frame;
use self::packing::{GROUP_LENGTH, pack_groups, read_packed, unpack_groups};
use crate::RecordKind;
use crate::wire::{DecodeError, StreamInput};

/// This many values stay in the L1 cache while they are converted and packed.
const CHUNK_LENGTH: usize = 128 * GROUP_LENGTH;

/// Appends columns to a buffer.
pub struct ColumnWriter<'a> {
    pub output: &'a mut Vec<u8>,
    /// Makes a column's values contiguous, which vector instructions need.
    values: Vec<u64>,
}

impl<'a> ColumnWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self { output, values: Vec::new() }
    }

    #[inline]
    pub fn write_column(&mut self, values: impl ExactSizeIterator<Item = u64>) {
        self.values.clear();
        self.values.reserve(values.len() + GROUP_LENGTH);
        self.values.extend(values);
        let frame = Frame::fit(&self.values);
        frame.encode(self.output);
        if frame.width > 0 {
            self.pack_values(frame);
        }
    }

    /// Writes the same bytes as [`Self::write_column`], without a copy of all of `values`.
    pub fn write_slice(&mut self, values: &[u64]) {
        let frame = Frame::fit(values);
        frame.encode(self.output);
        if frame.width > 0 {
            for chunk in values.chunks(CHUNK_LENGTH) {
                self.values.clear();
                self.values.reserve(chunk.len() + GROUP_LENGTH);
                self.values.extend_from_slice(chunk);
                self.pack_values(frame);
            }
        }
    }

    fn pack_values(&mut self, frame: Frame) {
        let length = self.values.len();
        frame.convert_to_offsets(&mut self.values);
        self.values.resize(length.next_multiple_of(GROUP_LENGTH), 0);
        let end = self.output.len() + (length * frame.width).div_ceil(8);
        pack_groups(frame.width, self.values.as_chunks().0, self.output);
        self.output.truncate(end);
    }
}

/// A borrowed view of one encoded column. The default has only zeros.
#[derive(Clone, Copy, Debug, Default)]
pub struct Column<'a> {
    /// Starts at the first value, and may extend past the last.
    bytes: &'a [u8],
    frame: Frame,
}

impl<'a> Column<'a> {
    /// Reads a column of `length` values and advances `input` past it. A constant column has no
    /// data to check `length` against, so the caller must bound it.
    pub fn take(input: &mut &'a [u8], length: usize) -> Result<Self, DecodeError> {
        let frame = Frame::take(input)?;
        let bytes = *input;
        *input = length
            .checked_mul(frame.width)
            .and_then(|bits| bytes.get(bits.div_ceil(8)..))
            .ok_or_else(|| DecodeError(format!("column of {length} values is truncated")))?;
        Ok(Self { bytes, frame })
    }

    /// Like [`Self::take`], from a stream.
    pub fn read(input: &mut StreamInput<'a>, length: usize) -> Result<Self, DecodeError> {
        let frame = Frame::take(input)?;
        let bytes = input.take_slice(length.saturating_mul(frame.width).div_ceil(8))?;
        Ok(Self { bytes, frame })
    }

    /// Returns the value at `index`, which must be below the column's length.
    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        self.frame.get_value(read_packed(self.frame.width, self.bytes, index))
    }

    /// Replaces `values` with those at `indexes`. Several times faster than [`Self::get`].
    ///
    /// # Panics
    /// Unless `indexes` starts at a multiple of 8.
    pub fn unpack(&self, indexes: Range<usize>, values: &mut Vec<u64>) {
        assert!(indexes.start.is_multiple_of(GROUP_LENGTH), "{indexes:?} starts within a group");
        values.resize(indexes.len().next_multiple_of(GROUP_LENGTH), 0);
        let bytes = &self.bytes[indexes.start / GROUP_LENGTH * self.frame.width..];
        unpack_groups(self.frame, bytes, values.as_chunks_mut().0);
        values.truncate(indexes.len());
    }
}

/// A column whose values are all codes of record kinds.
#[derive(Clone, Copy, Debug)]
pub struct KindColumn<'a>(Column<'a>);

impl<'a> KindColumn<'a> {
    pub fn new(codes: Column<'a>, length: usize) -> Result<Self, DecodeError> {
        let is_unknown = |&code: &u64| RecordKind::from_code(code).is_none();
        // The frame usually proves it without reading the values.
        let length = if is_unknown(&codes.frame.get_upper_bound()) { length } else { 0 };
        match (0..length).map(|index| codes.get(index)).find(is_unknown) {
            Some(code) => Err(DecodeError(format!("record kind {code}"))),
            None => Ok(Self(codes)),
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> RecordKind {
        get_checked_kind(self.0.get(index))
    }

    /// Like [`Column::unpack`]. Overwrites `buffer`.
    pub fn unpack(
        &self,
        indexes: Range<usize>,
        kinds: &mut Vec<RecordKind>,
        buffer: &mut Vec<u64>,
    ) {
        self.0.unpack(indexes, buffer);
        kinds.clear();
        kinds.extend(buffer.iter().copied().map(get_checked_kind));
    }
}

#[inline]
fn get_checked_kind(code: u64) -> RecordKind {
    RecordKind::from_code(code).expect("`KindColumn::new` checked the codes")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn encode_column(values: &[u64]) -> Vec<u8> {
        let mut encoded = Vec::new();
        ColumnWriter::new(&mut encoded).write_column(values.iter().copied());
        encoded
    }

    #[test]
    fn constant_bits_take_no_space() {
        let accounts_of_one_shard: Vec<u64> = (0..256).map(|index| index * 64 + 29).collect();
        assert_eq!(encode_column(&accounts_of_one_shard).len(), 4 + 256);
        let around_version: Vec<u64> =
            (0..256).map(|index| (index / 16) << 8 | 0x70 | (index % 16)).collect();
        assert_eq!(encode_column(&around_version).len(), 4 + 256);
    }

    proptest! {
        #[test]
        fn a_slice_is_written_like_an_iterator(length in 0..3 * CHUNK_LENGTH as u64, factor: u64, shift in 0..=64_u32) {
            let create_value = |index: u64| index.wrapping_mul(factor).unbounded_shr(shift);
            let (values, mut encoded) = (Vec::from_iter((0..length).map(create_value)), Vec::new());
            ColumnWriter::new(&mut encoded).write_slice(&values);
            prop_assert_eq!(encoded, encode_column(&values));
        }

        #[test]
        fn columns_round_trip(raw: Vec<u64>, base: u64, shift in 0..=64_u32, gap in (0..64_u32, 0..64_u32)) {
            let gap_bits = ((1_u64 << gap.1) - 1) << gap.0;
            let create_value = |raw: &u64| base.saturating_add(raw.unbounded_shr(shift)) | gap_bits;
            let values: Vec<u64> = raw.iter().map(create_value).collect();
            let encoded = [encode_column(&values), encode_column(&values)].concat();
            let (mut input, mut unpacked) = (&encoded[..], vec![7; 3]);
            for start in [0, values.len() / 16 * 8] {
                let column = Column::take(&mut input, values.len()).unwrap();
                let decoded: Vec<u64> = (0..values.len()).map(|index| column.get(index)).collect();
                prop_assert_eq!(&decoded, &values);
                column.unpack(start..values.len(), &mut unpacked);
                prop_assert_eq!(&unpacked, &values[start..]);
            }
            prop_assert!(input.is_empty());
        }

        #[test]
        fn arbitrary_input_is_refused_or_readable(bytes: Vec<u8>, length in 1..100_usize) {
            let mut input = &bytes[..];
            if let Ok(column) = Column::take(&mut input, length) {
                let mut values = Vec::new();
                column.unpack(0..length, &mut values);
                prop_assert_eq!(values[length - 1], column.get(length - 1));
                prop_assert!(values.iter().all(|&value| value <= column.frame.get_upper_bound()));
            }
        }
    }
}
