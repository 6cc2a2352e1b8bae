//! The file that records where the WAL starts and ends, apart from the records themselves.
//!
//! Each bound has two slots of one block, and only one slot is written at a time, so a power loss
//! leaves the other intact. A slot holds two copies of its position, in different sectors.

use std::io;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use crate::checksum::Checksummed;
use crate::disk::AlignedBuffer;
use crate::file::replace_file;
use crate::{BLOCK_BYTES, Disk, DiskFile, OpenMode, StorageError};

pub const BOUNDS_FILE: &str = "wal-bounds";

const MAGIC: [u8; 4] = *b"BRSW";

/// The format of the whole state directory. A node reads this file before it changes any other, so
/// a build that does not know the version stops there. The file's own layout is that of format 1.
const STATE_VERSION: u32 = 2;

const COPY_BYTES: usize = BLOCK_BYTES / 2;
const END_SLOTS: [usize; 2] = [0, 1];
const START_SLOTS: [usize; 2] = [2, 3];
const SLOT_COUNT: usize = 4;

pub struct BoundsFile {
    file: Box<dyn DiskFile>,
    buffer: AlignedBuffer,
    /// The two copies in each slot, where intact.
    slots: [[Option<u64>; 2]; SLOT_COUNT],
}

pub struct Bounds {
    /// The position of the first append that is still needed.
    pub start: u64,
    /// Everything before this position was synced.
    pub end: u64,
    /// One end slot is unreadable, so it may have recorded one more append, at `end`.
    pub has_lost_slot: bool,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct SlotCopy {
    magic: [u8; 4],
    version: U32,
    position: U64,
}

impl BoundsFile {
    pub fn create(disk: &dyn Disk) -> io::Result<()> {
        replace_file(disk, BOUNDS_FILE, &[&encode_slot(0)[..]; SLOT_COUNT])
    }

    pub fn open(disk: &dyn Disk) -> Result<(Self, Bounds), StorageError> {
        let classify = |error| StorageError::from_required_read(BOUNDS_FILE, error);
        let file = disk.open_file(BOUNDS_FILE, OpenMode::Direct).map_err(classify)?;
        // The previous process may have ended between a write and its sync.
        file.sync()?;
        let mut buffer = AlignedBuffer::default();
        let length = (SLOT_COUNT * BLOCK_BYTES) as u64;
        let bytes = buffer.read_prefix(&*file, BOUNDS_FILE, length)?;
        let mut slots = [[None; 2]; SLOT_COUNT];
        let mut is_upgraded = false;
        for (position, copy) in slots.as_flattened_mut().iter_mut().zip(bytes.chunks(COPY_BYTES)) {
            let copy = decode_copy(copy)?;
            *position = copy.map(|copy| copy.position.get());
            is_upgraded |= copy.is_some_and(|copy| copy.version == STATE_VERSION);
        }

        let mut bounds_file = Self { file, buffer, slots };
        let get_bound = |slots: [usize; 2]| {
            let [first, second] = slots.map(|slot| bounds_file.get_position(slot));
            first.max(second).ok_or_else(|| {
                StorageError::damaged(BOUNDS_FILE, format!("slots {slots:?} fail their checksums"))
            })
        };
        let bounds = Bounds {
            start: get_bound(START_SLOTS)?,
            end: get_bound(END_SLOTS)?,
            has_lost_slot: END_SLOTS.iter().any(|&slot| bounds_file.get_position(slot).is_none()),
        };
        if !is_upgraded {
            for slot in bounds_file.sort_slots(START_SLOTS) {
                bounds_file.write_slot(slot, bounds.start)?;
            }
        }
        Ok((bounds_file, bounds))
    }

    /// Records that everything before `end` is synced, which must be true already.
    ///
    /// The other slot keeps the start of the last append. If this write is torn, recovery
    /// therefore finds a complete append where it expects one.
    pub fn set_end(&mut self, end: u64) -> io::Result<()> {
        if END_SLOTS.iter().any(|&slot| self.slots[slot] == [Some(end); 2]) {
            return Ok(());
        }
        let [older, newer] = self.sort_slots(END_SLOTS);
        let is_half_written = self.get_position(newer) == Some(end);
        self.write_slot(if is_half_written { newer } else { older }, end)
    }

    /// Records `start` in both slots, so that neither refers to files that are reused afterwards.
    pub fn set_start(&mut self, start: u64) -> io::Result<()> {
        for slot in self.sort_slots(START_SLOTS) {
            if self.slots[slot] != [Some(start); 2] {
                self.write_slot(slot, start)?;
            }
        }
        Ok(())
    }

    fn get_position(&self, slot: usize) -> Option<u64> {
        self.slots[slot][0].max(self.slots[slot][1])
    }

    fn sort_slots(&self, mut slots: [usize; 2]) -> [usize; 2] {
        slots.sort_by_key(|&slot| self.get_position(slot));
        slots
    }

    fn write_slot(&mut self, slot: usize, position: u64) -> io::Result<()> {
        let offset = (slot * BLOCK_BYTES) as u64;
        // The slot may have changed, so not even a disk-full error can be retried.
        self.buffer
            .write_parts(&*self.file, offset, &[&encode_slot(position)])
            .map_err(io::Error::other)?;
        self.file.sync()?;
        self.slots[slot] = [Some(position); 2];
        Ok(())
    }
}

fn encode_slot(position: u64) -> [u8; BLOCK_BYTES] {
    let copy = SlotCopy { magic: MAGIC, version: STATE_VERSION.into(), position: position.into() };
    let copy = Checksummed::new(copy);
    let mut slot = [0; BLOCK_BYTES];
    for bytes in slot.chunks_mut(COPY_BYTES) {
        bytes[..size_of_val(&copy)].copy_from_slice(copy.as_bytes());
    }
    slot
}

fn decode_copy(bytes: &[u8]) -> Result<Option<SlotCopy>, StorageError> {
    let Some(copy) = Checksummed::<SlotCopy>::decode(bytes).filter(|copy| copy.magic == MAGIC)
    else {
        return Ok(None);
    };
    StorageError::check_version(BOUNDS_FILE, copy.version.get(), STATE_VERSION)?;
    Ok(Some(copy))
}
