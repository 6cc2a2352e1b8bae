//! Packs integers of one width back to back, least significant bit first.
//!
//! Each width has its own loop, in which every shift is a constant.

use seq_macro::seq;

#[cfg(target_arch = "x86_64")]
use super::avx512::Avx512;
use super::frame::Frame;

/// This many integers fill exactly `width` bytes.
pub const GROUP_LENGTH: usize = 8;

/// Whole words are read and written, which can extend this far past a group.
const PADDING_BYTES: usize = 16;

pub type Group = [u64; GROUP_LENGTH];

/// Appends `groups` to `output`, and then some padding.
pub fn pack_groups(width: usize, groups: &[Group], output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + groups.len() * width + PADDING_BYTES, 0);
    seq!(WIDTH in 1..=64 {
        match width {
            #(WIDTH => pack_with_width::<WIDTH>(groups, &mut output[start..]),)*
            _ => panic!("width {width} is outside 1..=64"),
        }
    });
}

/// Fills `groups` with the values of `frame` at the offsets in `bytes`, which count as zero past
/// their end.
pub fn unpack_groups(frame: Frame, bytes: &[u8], groups: &mut [Group]) {
    if frame.width == 0 {
        return groups.as_flattened_mut().fill(frame.get_value(0));
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = Avx512::detect() {
        return avx512.unpack_groups(frame, bytes, groups);
    }
    unpack_groups_portably(frame, bytes, groups);
}

fn unpack_groups_portably(frame: Frame, bytes: &[u8], groups: &mut [Group]) {
    let width = frame.width;
    let padded_count = bytes.len().saturating_sub(PADDING_BYTES) / width;
    let padded_count = padded_count.min(groups.len());
    seq!(WIDTH in 1..=64 {
        match width {
            #(WIDTH => unpack_with_width::<WIDTH>(bytes, &mut groups[..padded_count]),)*
            _ => panic!("width {width} is outside 1..=64"),
        }
    });
    let integers = groups.as_flattened_mut().iter_mut().enumerate();
    for (index, integer) in integers.skip(padded_count * GROUP_LENGTH) {
        *integer = read_packed(width, bytes, index);
    }
    frame.convert_to_values(groups.as_flattened_mut());
}

/// Returns the integer at `index` of `bytes`, which count as zero past their end.
#[inline(always)]
pub fn read_packed(width: usize, bytes: &[u8], index: usize) -> u64 {
    let bit = index * width;
    let rest = bytes.get(bit / 8..).unwrap_or_default();
    let word = rest
        .first_chunk()
        .map_or_else(|| read_partial_word(rest), |word| u128::from_le_bytes(*word));
    let shifted = if width <= 56 { word as u64 >> (bit % 8) } else { (word >> (bit % 8)) as u64 };
    shifted & !u64::MAX.unbounded_shl(width as u32)
}

#[cold]
fn read_partial_word(bytes: &[u8]) -> u128 {
    let mut word = [0; size_of::<u128>()];
    word[..bytes.len()].copy_from_slice(bytes);
    u128::from_le_bytes(word)
}

#[inline(never)]
fn pack_with_width<const WIDTH: usize>(groups: &[Group], output: &mut [u8]) {
    for (number, group) in groups.iter().enumerate() {
        let mut words = [0; GROUP_LENGTH + 1];
        for (index, &integer) in group.iter().enumerate() {
            let (word, shift) = (index * WIDTH / 64, index * WIDTH % 64);
            words[word] |= integer << shift;
            if shift + WIDTH > 64 {
                words[word + 1] |= integer >> (64 - shift);
            }
        }
        let (chunks, _) = output[number * WIDTH..][..WIDTH.next_multiple_of(8)].as_chunks_mut();
        for (chunk, word) in chunks.iter_mut().zip(words) {
            *chunk = u64::to_le_bytes(word);
        }
    }
}

#[inline(never)]
fn unpack_with_width<const WIDTH: usize>(bytes: &[u8], groups: &mut [Group]) {
    for (number, group) in groups.iter_mut().enumerate() {
        let bytes = &bytes[number * WIDTH..][..WIDTH + PADDING_BYTES];
        for (index, integer) in group.iter_mut().enumerate() {
            *integer = read_packed(WIDTH, bytes, index);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Replicas on different CPUs must read the same values.
        #[test]
        fn every_width_unpacks_alike_with_and_without_vectors(
            bytes in prop::collection::vec(any::<u8>(), 0..400),
            base: u64,
        ) {
            for width in 0..=64 {
                let mut frame = Frame::fit(&[base]);
                frame.width = width;
                let get_value = |index| frame.get_value(read_packed(width, &bytes, index));
                let expected = Vec::from_iter((0..6 * GROUP_LENGTH).map(get_value));
                let mut groups = [[7; GROUP_LENGTH]; 6];
                unpack_groups(frame, &bytes, &mut groups);
                prop_assert_eq!(groups.as_flattened(), &expected);
                if width > 0 {
                    let mut groups = [[7; GROUP_LENGTH]; 6];
                    unpack_groups_portably(frame, &bytes, &mut groups);
                    prop_assert_eq!(groups.as_flattened(), &expected);
                }
            }
        }
    }
}
