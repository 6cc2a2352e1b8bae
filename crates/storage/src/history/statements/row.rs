//! A row is one event of one account. It is self-contained, so a merge copies it without decoding.
//!
//! | Bytes | Field |
//! |---|---|
//! | 1 | The length of the row |
//! | 1 | The code of the record's kind |
//! | 4 | The length of each value, in 4 bits |
//! | 16 | The id |
//! | 0 to 8 each | The values: index, height, time, payer, payee, amount, fee and sequence |
//! | The rest | The details, unless they are empty |
//!
//! The time is XORed with that of the id, and the payer and the payee with the account.

use bursa_protocol::wire::{decode_value, encode_value};
use bursa_protocol::{AccountId, Details, Event, Record, RecordKind, Stamp, TransferId};

/// Covers the rows of most events: two of about 36 bytes.
pub const EVENT_BYTES_ESTIMATE: usize = 80;

const HEADER_BYTES: usize = 22;
const VALUE_COUNT: usize = 8;

/// A verified row, followed by the rest of its buffer, which lets a value be loaded as a word.
#[derive(Clone, Copy)]
pub struct Row<'a>(&'a [u8]);

#[inline]
pub fn encode_row(
    account: AccountId,
    (index, stamp): (u64, Stamp),
    record: &Record,
    details: &Details,
    output: &mut Vec<u8>,
) {
    let Record { kind, id, from, to, amount, fee, sequence } = *record;
    let time = stamp.unix_ms ^ get_id_time(id);
    let values = [index, stamp.height, time, from ^ account, to ^ account, amount, fee, sequence];
    let start = output.len();
    output.extend_from_slice(&[0; HEADER_BYTES + 8 * VALUE_COUNT]);
    let row = &mut output[start..];
    let (mut length, mut value_lengths) = (HEADER_BYTES, 0);
    for (position, value) in values.into_iter().enumerate() {
        let value_length = 8 - value.leading_zeros() / 8;
        row[length..length + 8].copy_from_slice(&value.to_le_bytes());
        value_lengths |= value_length << (4 * position);
        length += value_length as usize;
    }
    row[1] = kind.to_code() as u8;
    row[2..6].copy_from_slice(&value_lengths.to_le_bytes());
    row[6..HEADER_BYTES].copy_from_slice(id.as_bytes());
    output.truncate(start + length);
    if !details.is_empty() {
        encode_value(details, output);
    }
    output[start] = (output.len() - start).try_into().expect("a row has at most 255 bytes");
}

/// Returns the consecutive rows in `bytes`.
pub fn split_rows(mut bytes: &[u8]) -> impl Iterator<Item = Row<'_>> {
    std::iter::from_fn(move || {
        let row = Some(Row(bytes)).filter(|_| !bytes.is_empty())?;
        bytes = &bytes[row.get_bytes().len()..];
        Some(row)
    })
}

impl<'a> Row<'a> {
    /// `bytes` start with a row.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn get_bytes(self) -> &'a [u8] {
        &self.0[..self.0[0].into()]
    }

    #[inline]
    pub fn get_event_index(self) -> u64 {
        self.load_value(HEADER_BYTES, usize::from(self.0[2] & 0xF))
    }

    #[inline]
    pub fn has_id(self, id: TransferId) -> bool {
        self.0[6..HEADER_BYTES] == *id.as_bytes()
    }

    pub fn decode(self, account: AccountId) -> Event {
        let header = self.0.first_chunk::<HEADER_BYTES>().expect("a row has a header");
        let [_, code, length_0, length_1, length_2, length_3, id @ ..] = *header;
        let value_lengths = u32::from_le_bytes([length_0, length_1, length_2, length_3]);
        let mut offset = HEADER_BYTES;
        let values: [u64; VALUE_COUNT] = std::array::from_fn(|position| {
            let length = (value_lengths >> (4 * position) & 0xF) as usize;
            offset += length;
            self.load_value(offset - length, length)
        });
        let [index, height, time, from, to, amount, fee, sequence] = values;
        let (id, from, to) = (TransferId::from_bytes(id), from ^ account, to ^ account);
        let kind = RecordKind::from_code(code.into()).expect("a row has a known kind");
        Event {
            index,
            stamp: Stamp { height, unix_ms: time ^ get_id_time(id) },
            record: Record { kind, id, from, to, amount, fee, sequence },
            details: match &self.get_bytes()[offset..] {
                [] => Details::NONE,
                encoded => decode_value(encoded).expect("a row ends with its details"),
            },
        }
    }

    #[inline]
    fn load_value(self, offset: usize, length: usize) -> u64 {
        match self.0[offset..].first_chunk() {
            Some(&word) => u64::from_le_bytes(word) & !u64::MAX.unbounded_shl(8 * length as u32),
            None => (self.0[offset..offset + length].iter().rev())
                .fold(0, |value, &byte| value << 8 | u64::from(byte)),
        }
    }
}

#[inline]
fn get_id_time(id: TransferId) -> u64 {
    id.as_u64_pair().0 >> 16
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{LegPosition, REFERENCE_BYTES_MAX};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn rows_round_trip(
            raw_values: [u64; 9],
            shifts in prop::array::uniform9(prop_oneof![Just(0_u32), 0..=64_u32]),
            id: u128,
            has_details: bool,
            request_digest: Option<u64>,
        ) {
            let [account, index, height, unix_ms, from, to, amount, fee, sequence] =
                std::array::from_fn(|field| raw_values[field].unbounded_shr(shifts[field]));
            let (kind, id) = (RecordKind::Repayment, TransferId::from_u128(id));
            let largest_details = Details {
                reference: "x".repeat(REFERENCE_BYTES_MAX).parse().ok(),
                refund_of: Some(id),
                leg: Some(LegPosition { index: 254, count: 255 }),
                is_non_payroll: false,
                code: Some(u16::MAX),
                first_payer: Some(u64::MAX),
                is_partial: true,
                is_capture: true,
                is_seizure: request_digest.is_none(),
                request_digest,
            };
            let event = Event {
                index,
                stamp: Stamp { height, unix_ms },
                record: Record { kind, id, from, to, amount, fee, sequence },
                details: if has_details { largest_details } else { Details::NONE },
            };
            let mut bytes = Vec::new();
            for _ in 0..2 {
                encode_row(account, (index, event.stamp), &event.record, &event.details, &mut bytes);
            }
            let rows = split_rows(&bytes).map(|row| (row.get_event_index(), row.decode(account)));
            prop_assert_eq!(Vec::from_iter(rows), [(index, event); 2]);
        }
    }
}
