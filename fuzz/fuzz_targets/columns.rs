//! Bit-packed columns.

#![no_main]

use bursa_protocol::columns::{Column, encode_column};

fn decode_column(mut input: &[u8], length: u8) -> Option<Vec<u64>> {
    let column = Column::take(&mut input, length.into()).ok()?;
    Some((0..length.into()).map(|index| column.get(index)).collect())
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (length, bytes) = input;
    if let Some(values) = decode_column(bytes, length) {
        let mut encoded = Vec::new();
        encode_column(values.iter().copied(), &mut encoded);
        assert_eq!(decode_column(&encoded, length), Some(values));
    }
});
