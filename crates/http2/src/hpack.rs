//! Header compression. Only the decoder keeps a dynamic table.

use std::collections::VecDeque;

use crate::frame::ErrorCode;
use crate::{ConnectionError, huffman};

/// The initial value of `SETTINGS_HEADER_TABLE_SIZE`.
pub const TABLE_BYTES_MAX: usize = 4096;

/// What a field counts besides its name and value, in a table and in a header list.
pub const FIELD_OVERHEAD_BYTES: usize = 32;

/// Of the newest entry of the dynamic table.
pub const FIRST_DYNAMIC_INDEX: usize = STATIC_TABLE.len() + 1;

const TRUNCATED: ConnectionError = ErrorCode::Compression.with_detail("a field is truncated");
const UNKNOWN_INDEX: ConnectionError =
    ErrorCode::Compression.with_detail("a field's index is not in the table");

#[rustfmt::skip]
const STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"),
    (":path", "/index.html"), (":scheme", "http"), (":scheme", "https"), (":status", "200"),
    (":status", "204"), (":status", "206"), (":status", "304"), (":status", "400"),
    (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""),
    ("accept", ""), ("access-control-allow-origin", ""), ("age", ""), ("allow", ""),
    ("authorization", ""), ("cache-control", ""), ("content-disposition", ""),
    ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""),
    ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""),
    ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""),
    ("vary", ""), ("via", ""), ("www-authenticate", ""),
];

/// How a field that is not in a table is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Literal {
    Plain,
    Huffman,
    /// Like `Huffman`, and the peer adds it to its dynamic table.
    Indexed,
}

pub struct Decoder {
    /// Newest first. Each has its name and value, and the length of the name.
    entries: VecDeque<(Box<[u8]>, usize)>,
    table_bytes: usize,
    table_bytes_max: usize,
    list_bytes_max: usize,
}

impl Decoder {
    /// A block of a few bytes can name long fields many times, so `list_bytes_max` bounds its work.
    pub fn new(list_bytes_max: usize) -> Self {
        let entries = VecDeque::new();
        Self { entries, table_bytes: 0, table_bytes_max: TABLE_BYTES_MAX, list_bytes_max }
    }

    /// Passes each name and value of the complete `block` to `on_field`. It overwrites `scratch`.
    pub fn decode_block(
        &mut self,
        mut block: &[u8],
        scratch: &mut Vec<u8>,
        mut on_field: impl FnMut(&[u8], &[u8]),
    ) -> Result<(), ConnectionError> {
        while let [0x20..0x40, ..] = block {
            self.table_bytes_max = take_integer(&mut block, 5)?;
            if self.table_bytes_max > TABLE_BYTES_MAX {
                return Err(ErrorCode::Compression.with_detail("the table size exceeds 4096"));
            }
            self.evict_entries();
        }
        let mut remaining_bytes = self.list_bytes_max;
        let mut pass_field = |name: &[u8], value: &[u8]| {
            remaining_bytes = (remaining_bytes
                .checked_sub(name.len() + value.len() + FIELD_OVERHEAD_BYTES))
            .ok_or(ErrorCode::EnhanceYourCalm.with_detail("a header list is too long"))?;
            on_field(name, value);
            Ok(())
        };
        while let Some(&first) = block.first() {
            let prefix_bits = match first {
                0x80.. => {
                    let (name, value) = self.get_entry(take_integer(&mut block, 7)?)?;
                    pass_field(name, value)?;
                    continue;
                }
                0x40.. => 6,
                0x20.. => {
                    return Err(ErrorCode::Compression.with_detail("a table size follows a field"));
                }
                _ => 4,
            };
            scratch.clear();
            match take_integer(&mut block, prefix_bits)? {
                0 => take_string(&mut block, scratch)?,
                index => scratch.extend_from_slice(self.get_entry(index)?.0),
            }
            let name_length = scratch.len();
            take_string(&mut block, scratch)?;
            pass_field(&scratch[..name_length], &scratch[name_length..])?;
            if prefix_bits == 6 {
                self.table_bytes += scratch.len() + FIELD_OVERHEAD_BYTES;
                self.entries.push_front((scratch[..].into(), name_length));
                self.evict_entries();
            }
        }
        Ok(())
    }

    fn get_entry(&self, index: usize) -> Result<(&[u8], &[u8]), ConnectionError> {
        match index.checked_sub(FIRST_DYNAMIC_INDEX) {
            Some(index) => self.entries.get(index).map(|(bytes, length)| bytes.split_at(*length)),
            None => (STATIC_TABLE.get(index.wrapping_sub(1)))
                .map(|(name, value)| (name.as_bytes(), value.as_bytes())),
        }
        .ok_or(UNKNOWN_INDEX)
    }

    fn evict_entries(&mut self) {
        while self.table_bytes > self.table_bytes_max
            && let Some((bytes, _)) = self.entries.pop_back()
        {
            self.table_bytes -= bytes.len() + FIELD_OVERHEAD_BYTES;
        }
    }
}

pub fn encode_table_size(bytes: usize, output: &mut Vec<u8>) {
    encode_integer(0x20, 5, bytes, output);
}

pub fn encode_index(index: usize, output: &mut Vec<u8>) {
    encode_integer(0x80, 7, index, output);
}

/// Writes an index if the static table has the field, and otherwise a `literal`.
pub fn encode_field(name: &str, value: &[u8], literal: Literal, output: &mut Vec<u8>) {
    let name_index = STATIC_TABLE.iter().position(|&(entry, _)| entry == name);
    if let Some(start) = name_index {
        let mut entries = STATIC_TABLE[start..].iter().take_while(|&&(entry, _)| entry == name);
        if let Some(offset) = entries.position(|(_, entry)| entry.as_bytes() == value) {
            return encode_index(start + offset + 1, output);
        }
    }
    let (flags, prefix_bits) = if literal == Literal::Indexed { (0x40, 6) } else { (0, 4) };
    encode_integer(flags, prefix_bits, name_index.map_or(0, |index| index + 1), output);
    for text in name_index.is_none().then_some(name.as_bytes()).into_iter().chain([value]) {
        if literal == Literal::Plain {
            encode_integer(0, 7, text.len(), output);
            output.extend_from_slice(text);
        } else {
            encode_integer(0x80, 7, huffman::measure_encoding(text), output);
            huffman::encode_text(text, output);
        }
    }
}

fn encode_integer(flags: u8, prefix_bits: u32, value: usize, output: &mut Vec<u8>) {
    let prefix_max = (1 << prefix_bits) - 1;
    output.push(flags | value.min(prefix_max) as u8);
    if let Some(mut rest) = value.checked_sub(prefix_max) {
        while rest >= 0x80 {
            output.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        output.push(rest as u8);
    }
}

fn take_integer(block: &mut &[u8], prefix_bits: u32) -> Result<usize, ConnectionError> {
    let mut take_byte = || block.split_off_first().map(|&it| usize::from(it)).ok_or(TRUNCATED);
    let prefix_max = (1 << prefix_bits) - 1;
    let mut value = take_byte()? & prefix_max;
    if value < prefix_max {
        return Ok(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = take_byte()?;
        value += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(ErrorCode::Compression.with_detail("an integer has more than 5 bytes"))
}

fn take_string(block: &mut &[u8], output: &mut Vec<u8>) -> Result<(), ConnectionError> {
    let is_huffman = matches!(block, [0x80..=0xff, ..]);
    let length = take_integer(block, 7)?;
    let bytes = block.split_off(..length).ok_or(TRUNCATED)?;
    if is_huffman {
        return huffman::decode_text(bytes, output);
    }
    output.extend_from_slice(bytes);
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn decode_block(decoder: &mut Decoder, block: &[u8]) -> Result<Vec<String>, ConnectionError> {
        let mut fields = Vec::new();
        decoder.decode_block(block, &mut Vec::new(), |name, value| {
            fields.push(format!("{}={}", name.escape_ascii(), value.escape_ascii()));
        })?;
        Ok(fields)
    }

    #[test]
    fn the_requests_of_rfc_7541_c_4_are_decoded_and_the_first_is_encoded() {
        let first = b"\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";
        let second = b"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf";
        let mut decoder = Decoder::new(usize::MAX);
        let mut expected =
            vec![":method=GET", ":scheme=http", ":path=/", ":authority=www.example.com"];
        assert_eq!(decode_block(&mut decoder, first).unwrap(), expected);
        let mut block = Vec::new();
        for (name, value) in expected.iter().filter_map(|field| field.split_once('=')) {
            encode_field(name, value.as_bytes(), Literal::Indexed, &mut block);
        }
        assert_eq!(block, first);
        expected.push("cache-control=no-cache");
        assert_eq!(decode_block(&mut decoder, second).unwrap(), expected);
        assert_eq!(decoder.table_bytes, 110);
    }

    #[test]
    fn the_oldest_entries_are_evicted() {
        let (mut decoder, mut block) = (Decoder::new(usize::MAX), Vec::new());
        for name in ["a", "b", "c"] {
            encode_field(name, &[b'x'; 2000], Literal::Indexed, &mut block);
        }
        decode_block(&mut decoder, &block).unwrap();
        let names = decode_block(&mut decoder, b"\xbe\xbf").unwrap();
        assert_eq!([&names[0][..2], &names[1][..2]], ["c=", "b="]);
        assert_eq!(decode_block(&mut decoder, b"\xc0"), Err(UNKNOWN_INDEX));
        // The first byte sets the table's size to 0.
        assert_eq!(decode_block(&mut decoder, b"\x20\xbe"), Err(UNKNOWN_INDEX));
    }

    #[test]
    fn invalid_blocks_are_refused() {
        let blocks: [&[u8]; 6] = [
            b"\x80",
            b"\x82\x20",
            b"\x3f\xe2\x1f",
            b"\x04\x05abc",
            b"\xff\x80",
            b"\xff\x80\x80\x80\x80\x01",
        ];
        for block in blocks {
            let error = decode_block(&mut Decoder::new(usize::MAX), block).unwrap_err();
            assert_eq!(error.code, ErrorCode::Compression, "{block:?}");
        }
    }

    proptest! {
        #[test]
        fn a_field_round_trips(name in "[a-z]{1,200}|date|:status", value: Vec<u8>) {
            for literal in [Literal::Plain, Literal::Huffman, Literal::Indexed] {
                let mut block = Vec::new();
                encode_field(&name, &value, literal, &mut block);
                let expected = vec![format!("{name}={}", value.escape_ascii())];
                prop_assert_eq!(decode_block(&mut Decoder::new(usize::MAX), &block), Ok(expected));
            }
        }

        #[test]
        fn any_block_leaves_the_table_within_its_limit(block: Vec<u8>) {
            let mut decoder = Decoder::new(usize::MAX);
            let _ = decode_block(&mut decoder, &block);
            prop_assert!(decoder.table_bytes <= TABLE_BYTES_MAX);
        }
    }
}
