//! Proves at start that the WAL is the one that this machine last wrote.
//!
//! No file can prove that, since an image restores it too. So each append is followed by a runtime
//! record in the machine's memory, which outlives the process. See journal/continuity.md.

use std::io;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use super::summary::WalSummary;
use crate::checksum::Checksummed;
use crate::{BLOCK_BYTES, RuntimeStore};

/// What a start knows about the WAL. Ordered from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Continuity {
    /// It has every append that the previous process acknowledged, and no other process has run on it.
    Continued,
    /// It may be an old image, which a reboot cannot be told from.
    #[default]
    Unproven,
    /// It is known to have lost appends, or to be a copy.
    Stale,
}

/// The appends that the WAL held at one moment.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub(super) struct Extent {
    pub start: U64,
    pub end: U64,
    /// A restore makes the WAL use positions again, so a second one could bring in other appends.
    pub fingerprint: U32,
}

impl Extent {
    /// Stands for the fingerprint of an extent with unreadable appends.
    pub const UNKNOWN_FINGERPRINT: u32 = 0;
}

/// The first page of the last append's summary follows it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub(super) struct RuntimeRecord {
    pub discontinuity: Discontinuity,
    pub extent: Extent,
    /// A bounds file with a lower end was rolled back.
    pub bounds_end: U64,
}

impl RuntimeRecord {
    const SUMMARY_BYTES: usize = BLOCK_BYTES - Checksummed::<Self>::BYTES;

    pub fn can_hold(summary: &WalSummary) -> bool {
        summary.encode_pages(Self::SUMMARY_BYTES).nth(1).is_none()
    }

    pub fn read(store: &dyn RuntimeStore) -> io::Result<Option<(Self, WalSummary)>> {
        let mut block = [0; BLOCK_BYTES];
        store.read_at(0, &mut block)?;
        Ok(Checksummed::decode(&block)
            .zip(WalSummary::decode(&block[Checksummed::<Self>::BYTES..])))
    }

    pub fn write(self, summary: &WalSummary, store: &dyn RuntimeStore) -> io::Result<()> {
        let summary = summary.encode_pages(Self::SUMMARY_BYTES).next().unwrap_or_default();
        let bytes = [Checksummed::new(self).as_bytes(), &summary].concat();
        // No caller may take a failure for a full disk, and repeat the append.
        store.write_at(0, &bytes).map_err(io::Error::other)
    }
}

/// The last start that was not [`Continuity::Continued`], as the bounds file stores it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub(super) struct Discontinuity {
    pub nonce: U64,
    /// The WAL's end at that start.
    position: U64,
    is_stale: u8,
}

impl Discontinuity {
    pub fn new(nonce: u64, position: u64, continuity: Continuity) -> Self {
        let is_stale = u8::from(continuity == Continuity::Stale);
        Self { nonce: nonce.into(), position: position.into(), is_stale }
    }

    /// Returns that start's verdict while the WAL still ends at `end`, since no replica has then
    /// recorded that it has acted on it.
    pub fn get_pending_verdict(&self, end: u64) -> Continuity {
        match (end <= self.position.get(), self.is_stale != 0) {
            (false, _) => Continuity::Continued,
            (true, false) => Continuity::Unproven,
            (true, true) => Continuity::Stale,
        }
    }
}
