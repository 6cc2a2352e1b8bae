//! The Huffman code of HPACK.

use std::sync::LazyLock;

use httlib_huffman::encoder::table::ENCODE_TABLE;

use crate::ConnectionError;
use crate::frame::ErrorCode;

/// Covers letters, digits and the punctuation of URLs.
const SHORT_CODE_BITS: u32 = 10;

const INVALID_STRING: ConnectionError =
    ErrorCode::Compression.with_detail("a Huffman string has invalid padding or the EOS symbol");

#[derive(Clone, Copy)]
struct Symbol {
    /// Absent for EOS.
    byte: Option<u8>,
    bit_count: u8,
}

struct DecodeTables {
    /// By the next `SHORT_CODE_BITS` bits. An entry with more bits stands for all codes with that prefix.
    short_codes: [Symbol; 1 << SHORT_CODE_BITS],
    /// Ascending, and aligned to the highest bit.
    codes: Vec<(u32, Symbol)>,
}

static TABLES: LazyLock<DecodeTables> = LazyLock::new(|| {
    let create_entry = |(index, &(bit_count, code)): (usize, &(u8, u32))| {
        (code << (32 - bit_count), Symbol { byte: index.try_into().ok(), bit_count })
    };
    let mut codes = Vec::from_iter(ENCODE_TABLE.iter().enumerate().map(create_entry));
    codes.sort_by_key(|&(code, _)| code);
    let short_codes =
        std::array::from_fn(|bits| find_symbol(&codes, (bits as u32) << (32 - SHORT_CODE_BITS)));
    DecodeTables { short_codes, codes }
});

/// The code is complete, so every value of `bits` starts with exactly one symbol.
fn find_symbol(codes: &[(u32, Symbol)], bits: u32) -> Symbol {
    codes[codes.partition_point(|&(code, _)| code <= bits) - 1].1
}

pub fn measure_encoding(text: &[u8]) -> usize {
    text.iter()
        .map(|&byte| usize::from(ENCODE_TABLE[usize::from(byte)].0))
        .sum::<usize>()
        .div_ceil(8)
}

pub fn encode_text(text: &[u8], output: &mut Vec<u8>) {
    let (mut bits, mut bit_count) = (0_u64, 0);
    for &byte in text {
        let (length, code) = ENCODE_TABLE[usize::from(byte)];
        (bits, bit_count) = (bits << length | u64::from(code), bit_count + u32::from(length));
        if bit_count >= 32 {
            bit_count -= 32;
            output.extend(((bits >> bit_count) as u32).to_be_bytes());
        }
    }
    let padded = ((bits << (32 - bit_count)) as u32) | (u32::MAX >> bit_count);
    output.extend_from_slice(&padded.to_be_bytes()[..bit_count.div_ceil(8) as usize]);
}

pub fn decode_text(encoded: &[u8], output: &mut Vec<u8>) -> Result<(), ConnectionError> {
    let (tables, mut bytes) = (&*TABLES, encoded.iter());
    // The unread bits are the highest ones.
    let (mut bits, mut bit_count) = (0_u64, 0);
    loop {
        if bit_count < 32 {
            while bit_count <= 56
                && let Some(&byte) = bytes.next()
            {
                (bits, bit_count) = (bits | u64::from(byte) << (56 - bit_count), bit_count + 8);
            }
        }
        let mut symbol = tables.short_codes[(bits >> (64 - SHORT_CODE_BITS)) as usize];
        if u32::from(symbol.bit_count) > SHORT_CODE_BITS {
            symbol = find_symbol(&tables.codes, (bits >> 32) as u32);
        }
        if symbol.bit_count > bit_count {
            let is_padding = bit_count < 8 && bits.leading_ones() == u32::from(bit_count);
            return if is_padding { Ok(()) } else { Err(INVALID_STRING) };
        }
        output.push(symbol.byte.ok_or(INVALID_STRING)?);
        (bits, bit_count) = (bits << symbol.bit_count, bit_count - symbol.bit_count);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn invalid_padding_and_eos_are_refused() {
        // `0` has the code 00000.
        for encoded in [&[0b0000_0110][..], &[0b0000_0111, 0xff], &[0xff; 4]] {
            assert_eq!(decode_text(encoded, &mut Vec::new()), Err(INVALID_STRING), "{encoded:?}");
        }
    }

    proptest! {
        #[test]
        fn text_round_trips_in_the_encoding_of_the_library(text: Vec<u8>) {
            let (mut encoded, mut expected, mut decoded) = (Vec::new(), Vec::new(), Vec::new());
            encode_text(&text, &mut encoded);
            httlib_huffman::encode(&text, &mut expected).unwrap();
            prop_assert_eq!((&encoded, measure_encoding(&text)), (&expected, expected.len()));
            decode_text(&encoded, &mut decoded).unwrap();
            prop_assert_eq!(decoded, text);
        }
    }
}
