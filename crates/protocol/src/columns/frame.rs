//! Maps the values of a column to small offsets, and back.

use multiversion::multiversion;

use crate::wire::{DecodeError, Input, encode_value, take_value};

/// Set in the stored width if a gap follows it.
const GAP_FLAG: u8 = 0x80;

/// What storing a gap costs.
const GAP_HEADER_BITS: usize = 16;

/// An offset is a value's distance from `base`, with the bits of the gap cut out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Frame {
    base: u64,
    /// Of an offset, in bits.
    pub width: usize,
    gap: Gap,
}

/// A run of bits that all values share, such as the version of UUIDs or the shard of account ids.
#[derive(Clone, Copy, Debug, Default)]
struct Gap {
    start: u8,
    length: u8,
}

impl Frame {
    /// Returns the frame that stores `values` in the fewest bytes.
    pub fn fit(values: &[u64]) -> Self {
        let (min, max, varying_bits) = summarize_values(values);
        let [plain, gapped] = [Gap::default(), Gap::find(varying_bits)].map(|gap| {
            // Without low bits in the base, subtracting it borrows nothing from the gap.
            let frame = Self { base: min & !gap.get_low_mask(), width: 0, gap };
            Self { width: (u64::BITS - frame.get_offset(max).leading_zeros()) as usize, ..frame }
        });
        let saved_bits = plain.width.saturating_sub(gapped.width) * values.len();
        if saved_bits > GAP_HEADER_BITS { gapped } else { plain }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        let Self { base, width, gap } = *self;
        encode_value(&base, output);
        match gap.length {
            0 => output.push(width as u8),
            _ => output.extend([width as u8 | GAP_FLAG, gap.start, gap.length]),
        }
    }

    pub fn take<'a>(input: &mut impl Input<'a>) -> Result<Self, DecodeError> {
        let (base, flagged_width): (u64, u8) = take_value(input)?;
        let (start, length) =
            if flagged_width & GAP_FLAG == 0 { (0, 0) } else { take_value(input)? };
        let frame =
            Self { base, width: (flagged_width & !GAP_FLAG).into(), gap: Gap { start, length } };
        if frame.width.max(usize::from(start) + 1) + usize::from(length) > u64::BITS as usize {
            return Err(DecodeError(format!("column {frame:?} exceeds 64 bits")));
        }
        Ok(frame)
    }

    pub fn get_upper_bound(&self) -> u64 {
        let offset_max = !u64::MAX.unbounded_shl(self.width as u32);
        self.base.saturating_add(self.gap.insert_into(offset_max))
    }

    #[inline]
    fn get_offset(&self, value: u64) -> u64 {
        self.gap.remove_from(value - self.base)
    }

    #[inline]
    pub fn get_value(&self, offset: u64) -> u64 {
        self.base.wrapping_add(self.gap.insert_into(offset))
    }

    pub fn convert_to_offsets(self, values: &mut [u64]) {
        convert_all(values, |value| self.get_offset(value));
    }

    pub fn convert_to_values(self, offsets: &mut [u64]) {
        convert_all(offsets, |offset| self.get_value(offset));
    }
}

impl Gap {
    /// Returns the longest run of zeros below the highest one of `varying_bits`.
    fn find(varying_bits: u64) -> Self {
        let mut run_starts = !varying_bits & u64::MAX.unbounded_shr(varying_bits.leading_zeros());
        let mut gap = Self::default();
        while run_starts != 0 {
            gap = Self { start: run_starts.trailing_zeros() as u8, length: gap.length + 1 };
            run_starts &= run_starts >> 1;
        }
        gap
    }

    #[inline]
    fn get_low_mask(self) -> u64 {
        (1 << self.start) - 1
    }

    /// The gap's bits must be zero in `distance`.
    #[inline]
    fn remove_from(self, distance: u64) -> u64 {
        (distance & !self.get_low_mask()) >> self.length | distance & self.get_low_mask()
    }

    #[inline]
    fn insert_into(self, offset: u64) -> u64 {
        (offset & !self.get_low_mask()) << self.length | offset & self.get_low_mask()
    }
}

/// Returns the minimum, the maximum, and the bits in which any two values differ. Baseline x86-64
/// has no 64-bit vector comparison, so the instruction set is chosen at run time.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn summarize_values(values: &[u64]) -> (u64, u64, u64) {
    let first = values.first().copied().unwrap_or(0);
    let (mut min, mut max, mut varying_bits) = (first, first, 0);
    for &value in values {
        (min, max, varying_bits) = (min.min(value), max.max(value), varying_bits | value ^ first);
    }
    (min, max, varying_bits)
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn convert_all(numbers: &mut [u64], convert: impl Fn(u64) -> u64) {
    for number in numbers {
        *number = convert(*number);
    }
}
