//! Shared by the fuzz targets. Structured formats are fuzzed as edits of a valid encoding, so
//! they need no seed corpus.

pub mod archive;
pub mod history;
pub mod ledger;

use arbitrary::Arbitrary;
use bursa_protocol::wire::{decode_value, encode_value};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A change at an offset, which wraps around the length of the data.
#[derive(Arbitrary, Debug)]
pub enum Edit {
    Replace(u16, u8),
    Insert(u16, u8),
    Remove(u16),
    /// Replaces one byte with a variable-length integer, which single bytes rarely add up to.
    SetInteger(u16, u64),
}

pub fn apply_edits(original: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for edit in edits {
        let mut inserted = Vec::new();
        let (offset, removed_count) = match *edit {
            Edit::Replace(offset, byte) | Edit::Insert(offset, byte) => {
                inserted.push(byte);
                (offset, usize::from(matches!(edit, Edit::Replace(..))))
            }
            Edit::Remove(offset) => (offset, 1),
            Edit::SetInteger(offset, value) => {
                encode_value(&value, &mut inserted);
                (offset, 1)
            }
        };
        if let Some(start) = usize::from(offset).checked_rem(bytes.len()) {
            bytes.splice(start..start + removed_count, inserted);
        }
    }
    bytes
}

/// Decodes `input`, and checks that a decoded value survives another round trip.
pub fn check_round_trip<T: Serialize + DeserializeOwned>(input: &[u8]) -> Option<T> {
    let encode = |value: &T| {
        let mut output = Vec::new();
        encode_value(value, &mut output);
        output
    };
    let value = decode_value(input).ok()?;
    let encoded = encode(&value);
    assert_eq!(encode(&decode_value(&encoded).unwrap()), encoded);
    Some(value)
}
