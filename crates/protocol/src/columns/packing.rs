//! Packs integers of one width back to back, least significant bit first.
//!
//! Each width has its own loop, in which every shift is a constant.

use seq_macro::seq;

/// This many integers fill exactly `width` bytes.
pub const GROUP_LENGTH: usize = 8;

/// Whole words are read and written, which can extend this far past a group.
const PADDING_BYTES: usize = 16;

type Group = [u64; GROUP_LENGTH];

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

/// Fills `groups` from `bytes`, which count as zero past their end.
pub fn unpack_groups(width: usize, bytes: &[u8], groups: &mut [Group]) {
    let padded_count = bytes.len().saturating_sub(PADDING_BYTES) / width.max(1);
    let padded_count = padded_count.min(groups.len());
    seq!(WIDTH in 1..=64 {
        match width {
            0 => return groups.fill(Group::default()),
            #(WIDTH => unpack_with_width::<WIDTH>(bytes, &mut groups[..padded_count]),)*
            _ => panic!("width {width} exceeds 64"),
        }
    });
    let integers = groups.as_flattened_mut().iter_mut().enumerate();
    for (index, integer) in integers.skip(padded_count * GROUP_LENGTH) {
        *integer = read_packed(width, bytes, index);
    }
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
