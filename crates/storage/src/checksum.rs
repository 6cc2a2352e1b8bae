//! CRC-32 for fixed-layout headers.

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

/// A fixed-layout value followed by its checksum.
#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub struct Checksummed<T> {
    value: T,
    checksum: U32,
}

impl<T: FromBytes + IntoBytes + Immutable + Unaligned> Checksummed<T> {
    pub const BYTES: usize = size_of::<Self>();

    pub fn new(value: T) -> Self {
        Self { checksum: compute_checksum(&[value.as_bytes()]).into(), value }
    }

    /// Returns the value at the start of `bytes`, unless it is truncated or fails its checksum.
    pub fn decode(bytes: &[u8]) -> Option<T> {
        let (Self { value, checksum }, _) = Self::read_from_prefix(bytes).ok()?;
        (checksum == compute_checksum(&[value.as_bytes()])).then_some(value)
    }
}

/// Returns the checksum of the concatenation of `parts`.
pub fn compute_checksum(parts: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}
