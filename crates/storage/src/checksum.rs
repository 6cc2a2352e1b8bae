//! CRC-32 for fixed-layout headers, and the correction of one flipped bit with it.

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

/// The generator of CRC-32, with its bits reflected.
const POLYNOMIAL: u32 = 0xEDB8_8320;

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

    /// Like [`Self::decode`], but tolerates one flipped bit.
    pub fn decode_with_correction(bytes: &[u8]) -> Option<T> {
        let (Self { mut value, checksum }, _) = Self::read_from_prefix(bytes).ok()?;
        let syndrome = checksum.get() ^ compute_checksum(&[value.as_bytes()]);
        (syndrome.count_ones() <= 1 || correct_bit(value.as_mut_bytes(), 0, syndrome))
            .then_some(value)
    }
}

/// Returns the checksum of the concatenation of `parts`.
pub fn compute_checksum(parts: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// Flips the bit of `bytes` that explains `syndrome`, the XOR of the expected and the computed
/// checksum, and returns whether there is one. The checksum covers `suffix_length` further bytes.
///
/// Heavier damage passes for one bit with a probability of `8 * bytes.len() / 2^32`, so this is only
/// for a few bytes of metadata.
pub fn correct_bit(bytes: &mut [u8], suffix_length: usize, syndrome: u32) -> bool {
    // A CRC is linear, so a bit's effect depends only on its distance from the end.
    let shift = |effect: &u32| Some((effect >> 1) ^ ((effect & 1) * POLYNOMIAL));
    let effects = std::iter::successors(Some(POLYNOMIAL), shift).skip(8 * suffix_length);
    let mut bits = (0..8 * bytes.len()).rev().zip(effects);
    let Some((bit, _)) = bits.find(|&(_, effect)| effect == syndrome) else { return false };
    bytes[bit / 8] ^= 1 << (bit % 8);
    true
}
