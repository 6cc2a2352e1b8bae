//! The layout of one append: a header, a directory of its records, then their bytes.

use std::num::Wrapping;

use bytes::Bytes;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{WalRecord, WalRecovery};
use crate::BLOCK_BYTES;
use crate::checksum::{Checksummed, compute_checksum};

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct AppendHeader {
    /// Tells this append from the stale ones in a reused file.
    position: U64,
    record_count: U32,
    directory_checksum: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct DirectoryEntry {
    group: U32,
    checksum: U32,
    header_length: U32,
    body_length: U32,
}

/// Returns the header and the directory for an append of `records` at `position`.
pub fn encode_prefix(position: u64, records: &[WalRecord]) -> Vec<u8> {
    let encode_length =
        |length: usize| U32::new(length.try_into().expect("a WAL length exceeds 32 bits"));
    let directory: Vec<DirectoryEntry> = records
        .iter()
        .map(|record| DirectoryEntry {
            group: record.group.into(),
            checksum: compute_checksum(&[&record.header, &record.body]).into(),
            header_length: encode_length(record.header.len()),
            body_length: encode_length(record.body.len()),
        })
        .collect();
    let header = Checksummed::new(AppendHeader {
        position: position.into(),
        record_count: encode_length(records.len()),
        directory_checksum: compute_checksum(&[directory.as_bytes()]).into(),
    });
    [header.as_bytes(), directory.as_bytes()].concat()
}

/// Returns the position of the append at the start of `bytes`, if its header is intact.
pub fn decode_position(bytes: &[u8]) -> Option<u64> {
    Some(Checksummed::<AppendHeader>::decode(bytes)?.position.get())
}

/// Returns a checksum of the records of the intact append at the start of `bytes`.
pub fn get_fingerprint(bytes: &[u8]) -> Wrapping<u32> {
    let header = Checksummed::<AppendHeader>::decode(bytes).expect("the append is intact");
    Wrapping(header.directory_checksum.get())
}

/// Adds the records of the append at the start of `bytes` to `recovery`, and returns its padded
/// length. Returns `None` if it is not at `position`, or its header or directory is damaged.
pub fn decode_append(bytes: &[u8], position: u64, recovery: &mut WalRecovery) -> Option<usize> {
    let header = Checksummed::<AppendHeader>::decode(bytes)?;
    let (directory, mut rest) = <[DirectoryEntry]>::ref_from_prefix_with_elems(
        &bytes[Checksummed::<AppendHeader>::BYTES..],
        header.record_count.get() as usize,
    )
    .ok()?;
    if header.position != position
        || header.directory_checksum != compute_checksum(&[directory.as_bytes()])
    {
        return None;
    }
    for entry in directory {
        let header = rest.split_off(..entry.header_length.get() as usize)?;
        let body = rest.split_off(..entry.body_length.get() as usize)?;
        let group = entry.group.get();
        if entry.checksum == compute_checksum(&[header, body]) {
            let (header, body) = (header.to_vec(), Bytes::copy_from_slice(body));
            recovery.records.push((position, WalRecord { group, header, body }));
        } else {
            recovery.damaged.push((position, group));
        }
    }
    Some((bytes.len() - rest.len()).next_multiple_of(BLOCK_BYTES))
}
