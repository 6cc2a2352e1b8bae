//! Proves at start that the WAL is the one that this machine last wrote.
//!
//! No file can prove that, since an image restores it too. So each append is followed by a runtime
//! record in the machine's memory, which outlives the process. See journal/continuity.md.

use std::fmt::Debug;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use super::markers::Extent;
use crate::checksum::Checksummed;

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

/// Memory that outlives a process, and that neither a reboot keeps nor a disk image restores.
pub trait RuntimeStore: Send + Sync + Debug {
    /// Returns the last record that was written since the machine started, or no bytes.
    fn read_record(&self) -> io::Result<Vec<u8>>;
    /// Replaces the record, atomically if the process is killed.
    fn write_record(&self, record: &[u8]) -> io::Result<()>;
}

/// The runtime store of a simulated machine. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct MemoryRuntimeStore {
    record: Arc<Mutex<Vec<u8>>>,
}

impl MemoryRuntimeStore {
    /// Simulates a reboot.
    pub fn clear(&self) {
        self.lock().clear();
    }

    fn lock(&self) -> MutexGuard<'_, Vec<u8>> {
        self.record.lock().expect("a thread panicked while using the runtime store")
    }
}

impl RuntimeStore for MemoryRuntimeStore {
    fn read_record(&self) -> io::Result<Vec<u8>> {
        Ok(self.lock().clone())
    }

    fn write_record(&self, record: &[u8]) -> io::Result<()> {
        record.clone_into(&mut self.lock());
        Ok(())
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub(super) struct RuntimeRecord {
    pub nonce: U64,
    pub extent: Extent,
}

impl RuntimeRecord {
    pub fn read(store: &dyn RuntimeStore) -> io::Result<Option<Self>> {
        Ok(Checksummed::decode(&store.read_record()?))
    }

    pub fn write(self, store: &dyn RuntimeStore) -> io::Result<()> {
        // No caller may take a failure for a full disk, and repeat the append.
        store.write_record(Checksummed::new(self).as_bytes()).map_err(io::Error::other)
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
