//! Bit-packed columns.

#![no_main]

use bursa_protocol::columns::{Column, ColumnWriter};

fn decode_column(mut input: &[u8], length: u8) -> Option<Vec<u64>> {
    let column = Column::take(&mut input, length.into()).ok()?;
    let mut values = Vec::new();
    column.unpack(0..length.into(), &mut values);
    assert!((0..length.into()).map(|index| column.get(index)).eq(values.iter().copied()));
    Some(values)
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (length, bytes) = input;
    if let Some(values) = decode_column(bytes, length) {
        let mut encoded = Vec::new();
        ColumnWriter::new(&mut encoded).write_column(values.iter().copied());
        assert_eq!(decode_column(&encoded, length), Some(values));
    }
});
