//! The layout of one append: a header, a directory of its records, then their bytes.

use std::num::Wrapping;
use std::ops::Range;

use bytes::Bytes;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::WalRecord;
use crate::BLOCK_BYTES;
use crate::checksum::{Checksummed, compute_checksum, correct_bit};

const HEADER_BYTES: usize = Checksummed::<AppendHeader>::BYTES;

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct AppendHeader {
    /// Tells this append from the stale ones in a reused file.
    position: U64,
    record_count: U32,
    directory_checksum: U32,
}

#[derive(Clone, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct DirectoryEntry {
    group: U32,
    checksum: U32,
    header_length: U32,
    body_length: U32,
}

/// The last directory entry has this group and no record, and holds the salt. Formats before 7 lack it.
const SALT_GROUP: u32 = u32::MAX;

/// Returns the header and the directory for an append of `records` at `position`.
pub fn encode_prefix(position: u64, salt: u32, records: &[WalRecord]) -> Vec<u8> {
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
        .chain([DirectoryEntry {
            group: SALT_GROUP.into(),
            checksum: salt.into(),
            ..DirectoryEntry::new_zeroed()
        }])
        .collect();
    let header = Checksummed::new(AppendHeader {
        position: position.into(),
        record_count: encode_length(directory.len()),
        directory_checksum: compute_checksum(&[directory.as_bytes()]).into(),
    });
    [header.as_bytes(), directory.as_bytes()].concat()
}

/// An append whose header and directory are readable.
pub struct Append {
    pub range: Range<u64>,
    /// A checksum of its records.
    pub fingerprint: Wrapping<u32>,
    /// A secret of the log, which tells an append from a client's bytes that imitate one.
    pub salt: Option<u32>,
    pub records: Vec<WalRecord>,
    /// The group of each record that is truncated or fails its checksum.
    pub damaged_groups: Vec<u32>,
    has_corrected_bit: bool,
}

impl Append {
    pub fn is_intact(&self) -> bool {
        self.damaged_groups.is_empty() && !self.has_corrected_bit
    }

    pub fn get_length(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }
}

/// The header and the directory of an append.
struct Prefix {
    header: AppendHeader,
    directory: Vec<DirectoryEntry>,
    has_corrected_bit: bool,
}

impl Prefix {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let header = Checksummed::<AppendHeader>::decode_with_correction(bytes)?;
        let count = header.record_count.get() as usize;
        let (directory, _) =
            <[DirectoryEntry]>::ref_from_prefix_with_elems(&bytes[HEADER_BYTES..], count).ok()?;
        let mut directory = directory.to_vec();
        let syndrome = header.directory_checksum.get() ^ compute_checksum(&[directory.as_bytes()]);
        let has_corrected_bit =
            syndrome != 0 || Checksummed::<AppendHeader>::decode(bytes).is_none();
        (syndrome == 0 || correct_bit(directory.as_mut_bytes(), 0, syndrome)).then_some(Self {
            header,
            directory,
            has_corrected_bit,
        })
    }

    fn get_length(&self) -> usize {
        HEADER_BYTES + self.directory.as_bytes().len()
    }

    fn get_append_length(&self) -> usize {
        let record_bytes: usize = self.directory.iter().map(DirectoryEntry::get_length).sum();
        (self.get_length() + record_bytes).next_multiple_of(BLOCK_BYTES)
    }
}

impl DirectoryEntry {
    fn get_length(&self) -> usize {
        self.header_length.get() as usize + self.body_length.get() as usize
    }

    /// Returns the record at the start of `bytes`, and whether a bit of its header was corrected.
    fn decode_record(&self, bytes: &[u8]) -> Option<(WalRecord, bool)> {
        let bytes = bytes.get(..self.get_length())?;
        let syndrome = self.checksum.get() ^ compute_checksum(&[bytes]);
        let (header, body) = bytes.split_at(self.header_length.get() as usize);
        let mut header = header.to_vec();
        (syndrome == 0 || correct_bit(&mut header, body.len(), syndrome)).then(|| {
            let body = Bytes::copy_from_slice(body);
            (WalRecord { group: self.group.get(), header, body }, syndrome != 0)
        })
    }
}

/// Returns the position of the append at the start of `bytes`, if its header is readable.
pub fn decode_position(bytes: &[u8]) -> Option<u64> {
    Some(Checksummed::<AppendHeader>::decode_with_correction(bytes)?.position.get())
}

/// Returns the padded length of the append at the start of `bytes`, if its directory is readable.
pub fn decode_length(bytes: &[u8]) -> Option<usize> {
    Some(Prefix::decode(bytes)?.get_append_length())
}

/// Returns a checksum of the records of the intact append at the start of `bytes`.
pub fn get_fingerprint(bytes: &[u8]) -> Wrapping<u32> {
    let header = Checksummed::<AppendHeader>::decode(bytes).expect("the append is intact");
    Wrapping(header.directory_checksum.get())
}

/// Decodes the append at the start of `bytes`, and corrects one flipped bit in each header and in
/// the directory. Returns `None` if it is not at `position`, or has no readable directory.
pub fn decode_append(bytes: &[u8], position: u64) -> Option<Append> {
    decode_position(bytes).filter(|&decoded| decoded == position)?;
    let prefix = Prefix::decode(bytes)?;
    let (salt, entries) = match prefix.directory.split_last() {
        Some((last, entries)) if last.group == SALT_GROUP => (Some(last.checksum.get()), entries),
        _ => (None, &prefix.directory[..]),
    };
    let mut append = Append {
        salt,
        range: position..position.checked_add(prefix.get_append_length() as u64)?,
        fingerprint: Wrapping(prefix.header.directory_checksum.get()),
        records: Vec::with_capacity(prefix.directory.len()),
        damaged_groups: Vec::new(),
        has_corrected_bit: prefix.has_corrected_bit,
    };
    let mut offset = prefix.get_length();
    for entry in entries {
        match bytes.get(offset..).and_then(|bytes| entry.decode_record(bytes)) {
            Some((record, has_corrected_bit)) => {
                append.records.push(record);
                append.has_corrected_bit |= has_corrected_bit;
            }
            // Only intact records prove that a correction of the directory was right.
            None if prefix.has_corrected_bit => return None,
            None => append.damaged_groups.push(entry.group.get()),
        }
        offset += entry.get_length();
    }
    Some(append)
}
