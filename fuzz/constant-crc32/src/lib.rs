//! Replaces `crc32fast` in fuzz builds. Every checksum matches, so that mutated input reaches the
//! decoders behind the checksums.

#[derive(Clone, Debug, Default)]
pub struct Hasher;

impl Hasher {
    pub fn new() -> Self {
        Self
    }

    pub fn new_with_initial(_checksum: u32) -> Self {
        Self
    }

    pub fn new_with_initial_len(_checksum: u32, _length: u64) -> Self {
        Self
    }

    pub fn update(&mut self, _bytes: &[u8]) {}

    pub fn finalize(self) -> u32 {
        0
    }
}

pub fn hash(_bytes: &[u8]) -> u32 {
    0
}
