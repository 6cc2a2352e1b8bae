//! Bit-packed integer columns, the bulk encoding of log entries, snapshots and history.
//!
//! A column stores its minimum, a bit width, and each value's distance from the minimum in that
//! many bits. The caller stores the length. Values can be read in any order.

use crate::RecordKind;
use crate::wire::{DecodeError, encode_value, take_value};

/// Above this width, a value and its bit offset may not fit in one 64-bit load.
const PACKED_WIDTH_MAX: u32 = 56;

/// Appends `values` to `output` as one column.
#[inline]
pub fn encode_column(values: impl Iterator<Item = u64> + Clone, output: &mut Vec<u8>) {
    let (length, min, max) = values.clone().fold((0, u64::MAX, 0), |(length, min, max), value| {
        (length + 1, min.min(value), max.max(value))
    });
    let min = min.min(max);
    let width = match u64::BITS - (max - min).leading_zeros() {
        width @ ..=PACKED_WIDTH_MAX => width,
        _ => u64::BITS,
    };
    encode_value(&(min, width as u8), output);
    if width == 0 {
        return;
    }

    let start = output.len();
    let end = start + (length * width as usize).div_ceil(8);
    // The padding lets the output be written in whole words.
    output.resize(end + 8, 0);
    let (words, _) = output[start..].as_chunks_mut::<8>();
    let (mut index, mut pending, mut pending_bits) = (0, 0_u64, 0);
    for value in values {
        let distance = value - min;
        pending |= distance << pending_bits;
        pending_bits += width;
        if pending_bits >= u64::BITS {
            words[index] = pending.to_le_bytes();
            index += 1;
            pending_bits -= u64::BITS;
            pending = distance.unbounded_shr(width - pending_bits);
        }
    }
    words[index] = pending.to_le_bytes();
    output.truncate(end);
}

/// A borrowed view of one encoded column.
#[derive(Clone, Copy, Debug)]
pub struct Column<'a> {
    /// Starts at the first value, and may extend past the last.
    bytes: &'a [u8],
    min: u64,
    mask: u64,
    width: usize,
}

impl<'a> Column<'a> {
    /// Reads a column of `length` values and advances `input` past it. A constant column has no
    /// data to check `length` against, so the caller must bound it.
    pub fn take(input: &mut &'a [u8], length: usize) -> Result<Self, DecodeError> {
        let (min, width): (u64, u8) = take_value(input)?;
        let width = u32::from(width);
        if width > PACKED_WIDTH_MAX && width != u64::BITS {
            return Err(DecodeError(format!("column width {width}")));
        }
        let bytes = *input;
        *input = length
            .checked_mul(width as usize)
            .and_then(|bits| bytes.get(bits.div_ceil(8)..))
            .ok_or_else(|| DecodeError(format!("column of {length} values is truncated")))?;
        Ok(Self {
            bytes,
            min,
            mask: u64::MAX.unbounded_shr(u64::BITS - width),
            width: width as usize,
        })
    }

    /// Returns the value at `index`, which must be below the column's length.
    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        let bit = index * self.width;
        let word = match self.bytes.get(bit / 8..bit / 8 + 8).and_then(<[u8]>::first_chunk) {
            Some(word) => u64::from_le_bytes(*word),
            None => read_partial_word(&self.bytes[bit / 8..]),
        };
        self.min.wrapping_add(word >> (bit % 8) & self.mask)
    }

    fn get_upper_bound(&self) -> u64 {
        self.min.saturating_add(self.mask)
    }
}

#[cold]
fn read_partial_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// A column whose values are all codes of record kinds.
#[derive(Clone, Copy, Debug)]
pub struct KindColumn<'a>(Column<'a>);

impl<'a> KindColumn<'a> {
    pub fn new(codes: Column<'a>, length: usize) -> Result<Self, DecodeError> {
        let is_unknown = |&code: &u64| RecordKind::from_code(code).is_none();
        // The column's range usually proves it without reading the values.
        let length = if is_unknown(&codes.get_upper_bound()) { length } else { 0 };
        match (0..length).map(|index| codes.get(index)).find(is_unknown) {
            Some(code) => Err(DecodeError(format!("record kind {code}"))),
            None => Ok(Self(codes)),
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> RecordKind {
        RecordKind::from_code(self.0.get(index)).expect("`new` checked the codes")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn columns_round_trip(raw: Vec<u64>, base: u64, shift in 0..=64_u32) {
            let values: Vec<u64> =
                raw.iter().map(|value| base.saturating_add(value.unbounded_shr(shift))).collect();
            let mut encoded = Vec::new();
            for _ in 0..2 {
                encode_column(values.iter().copied(), &mut encoded);
            }
            let mut input = &encoded[..];
            for _ in 0..2 {
                let column = Column::take(&mut input, values.len()).unwrap();
                let decoded: Vec<u64> = (0..values.len()).map(|index| column.get(index)).collect();
                prop_assert_eq!(&decoded, &values);
            }
            prop_assert!(input.is_empty());
        }

        #[test]
        fn arbitrary_input_is_refused_or_readable(bytes: Vec<u8>, length in 1..100_usize) {
            let mut input = &bytes[..];
            if let Ok(column) = Column::take(&mut input, length) {
                prop_assert!(column.get(length - 1).wrapping_sub(column.min) <= column.mask);
            }
        }
    }
}
