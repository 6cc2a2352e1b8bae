//! The file that records where the WAL starts and ends, apart from the records themselves.
//!
//! Each bound has two slots, and only one slot is written at a time, so a power loss leaves the
//! other intact. Each block of a slot holds two copies of its position, in different sectors.
//!
//! A build that does not know the file's version stops before it changes any other file, so that
//! version is the format of the whole state directory.

use std::cmp::Ordering;
use std::io;
use std::ops::Range;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use super::bounds_format::{BoundsFormat, END_SLOTS, FILE_BYTES_MAX, SLOT_COUNT, START_SLOTS};
use super::continuity::Discontinuity;
use super::summary::WalSummary;
use crate::checksum::Checksummed;
use crate::disk::AlignedBuffer;
use crate::file::{replace_file_with, write_parts};
use crate::{BLOCK_BYTES, Disk, DiskFile, OpenMode, StorageError};

pub const BOUNDS_FILE: &str = "wal-bounds";

const MAGIC: [u8; 4] = *b"BRSW";

const COPY_BYTES: usize = BLOCK_BYTES / 2;
const PAYLOAD_OFFSET: usize = Checksummed::<SlotCopy>::BYTES;
const PAYLOAD_BYTES: usize = COPY_BYTES - PAYLOAD_OFFSET;
const PAGE_BYTES: usize = 2 * PAYLOAD_BYTES;

/// The lowest and the highest position among the copies in each slot. A damaged copy is `None`.
type Slots = [[Option<u64>; 2]; SLOT_COUNT];

pub struct BoundsFile {
    file: Box<dyn DiskFile>,
    identity: u128,
    buffer: AlignedBuffer,
    format: BoundsFormat,
    slots: Slots,
    discontinuity: Option<Discontinuity>,
}

/// What is left of the file.
#[derive(Default)]
pub struct Bounds {
    /// The position of the first append that is still needed, or zero if both slots are lost.
    pub start: u64,
    pub has_start: bool,
    /// Everything before this position was synced, and perhaps more. Absent if both slots are lost.
    pub end: Option<u64>,
    /// An end slot is lost, so it may have recorded appends after `end`.
    pub has_lost_slot: bool,
    /// The device failed to read a part of the file.
    pub is_unreadable: bool,
    /// The summary was written to another inode.
    pub is_copy: bool,
    pub summary: WalSummary,
    /// Absent before format 7, and if both start slots are lost.
    pub discontinuity: Option<Discontinuity>,
    format: BoundsFormat,
    slots: Slots,
    /// The overflow pages that are newer than `summary`, since the write of their slot was torn.
    orphan_blocks: Vec<usize>,
    /// The highest in any intact copy, or zero.
    state_version: u32,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct SlotCopy {
    magic: [u8; 4],
    version: U32,
    position: U64,
}

impl Bounds {
    pub fn read(disk: &dyn Disk) -> Result<Self, StorageError> {
        let file = match disk.open_file(BOUNDS_FILE, OpenMode::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(Self { has_lost_slot: true, ..Self::default() });
            }
            result => result?,
        };
        let mut buffer = AlignedBuffer::default();
        let (bytes, is_readable) =
            buffer.read_available_blocks(&*file, file.get_length()?.min(FILE_BYTES_MAX))?;
        let mut bounds = Self { is_unreadable: !is_readable, ..Self::default() };
        let copies = bytes.chunks(COPY_BYTES).map(decode_copy).collect::<Result<Vec<_>, _>>()?;
        let versions = copies.iter().flatten().map(|copy| copy.version.get());
        bounds.state_version = versions.max().unwrap_or(0);
        let format = BoundsFormat::for_file(bounds.state_version, bytes.len() / BLOCK_BYTES);
        // Where a restore has overwritten the file in place, blocks of another layout can remain.
        let version_min = if format == BoundsFormat::Compact { 0 } else { format.get_version() };
        let get_copy = |index: usize| {
            copies
                .get(index)?
                .filter(|copy| copy.version >= version_min)
                .map(|it| it.position.get())
        };
        bounds.format = format;
        bounds.slots = std::array::from_fn(|slot| {
            let Range { start, end } = format.get_slot_blocks(slot);
            let positions = (2 * start..2 * end).map(get_copy);
            [positions.clone().min().flatten(), positions.max().flatten()]
        });
        let [starts, ends] = [START_SLOTS, END_SLOTS]
            .map(|slots| slots.map(|slot| get_position(&bounds.slots, slot)));
        bounds.start = starts[0].max(starts[1]).unwrap_or(0);
        bounds.has_start = starts != [None; 2];
        bounds.end = ends[0].max(ends[1]);
        bounds.has_lost_slot = ends.contains(&None);

        let start_block = format.get_slot_blocks(START_SLOTS[0]).start;
        let mut start_copies =
            bytes.chunks(COPY_BYTES).skip(2 * start_block).take(2 * START_SLOTS.len());
        bounds.discontinuity =
            start_copies.find_map(|copy| Checksummed::decode(copy.get(PAYLOAD_OFFSET..)?));

        let get_page = |block: usize| {
            get_copy(2 * block).or(get_copy(2 * block + 1))?;
            decode_summary(bytes.chunks(BLOCK_BYTES).nth(block)?)
        };
        let end_blocks = END_SLOTS.into_iter().flat_map(|slot| format.get_slot_blocks(slot));
        let summaries = end_blocks.filter_map(get_page).filter(|summary| summary.position > 0);
        if let Some(summary) = summaries.max_by_key(|summary| summary.position) {
            bounds.is_copy = summary.file_identity != disk.get_file_identity(BOUNDS_FILE)?;
            bounds.summary = summary;
        }
        for block in END_SLOTS.into_iter().flat_map(|slot| format.get_overflow_blocks(slot)) {
            let Some(page) = get_page(block) else { continue };
            match page.position.cmp(&bounds.summary.position) {
                Ordering::Less => {}
                Ordering::Equal => bounds.summary.states.extend(page.states),
                Ordering::Greater => bounds.orphan_blocks.push(block),
            }
        }
        Ok(bounds)
    }

    /// Whether the file can be updated in place, which needs an intact slot of each kind.
    fn is_usable(&self) -> bool {
        self.has_start && self.end.is_some() && !self.is_unreadable
    }
}

impl BoundsFile {
    /// Atomically replaces any earlier file. `get_summary` takes the identity of the new one.
    pub fn create(
        disk: &dyn Disk,
        format: BoundsFormat,
        Range { start, end }: Range<u64>,
        discontinuity: Option<Discontinuity>,
        get_summary: impl FnOnce(u128) -> WalSummary,
    ) -> io::Result<Self> {
        replace_file_with(disk, BOUNDS_FILE, |temporary_name, file| {
            let summary = get_summary(disk.get_file_identity(temporary_name)?);
            let (end_slot, mut overflow) = encode_end_slot(format, end, &summary);
            // Appends must not need new space for it.
            overflow.resize(format.get_overflow_page_count() * BLOCK_BYTES, 0);
            let start_slot = encode_start_slot(format, start, discontinuity);
            write_parts(
                file,
                &[&end_slot, &end_slot, &start_slot, &start_slot, &overflow, &overflow],
            )
        })?;
        let slots = [end, end, start, start].map(|position| [Some(position); 2]);
        Self::open_with_slots(disk, format, slots, discontinuity)
    }

    /// Writes the bounds to a new file. `summary` must be that of the last append.
    pub fn replace(
        &mut self,
        disk: &dyn Disk,
        format: BoundsFormat,
        summary: &WalSummary,
    ) -> io::Result<()> {
        let get_summary = |file_identity| WalSummary { file_identity, ..summary.clone() };
        let range = self.get_start()..summary.position;
        *self = Self::create(disk, format, range, self.discontinuity, get_summary)?;
        Ok(())
    }

    /// Returns the format that holds `group_count` states of up to `state_bytes_max` each.
    pub fn select_format(group_count: u32, state_bytes_max: usize) -> BoundsFormat {
        let page_count = WalSummary::count_pages_max(group_count, state_bytes_max, PAGE_BYTES);
        BoundsFormat::for_summary_pages(page_count)
    }

    pub fn get_format(&self) -> BoundsFormat {
        self.format
    }

    /// Makes the file that `bounds` was read from record `end`, and raises its format.
    ///
    /// After a restore it gets a new inode. A later restore of the abandoned log's bounds is then
    /// recognized as a copy, even if it overwrites the file in place.
    pub fn recover(
        disk: &dyn Disk,
        bounds: &Bounds,
        end: u64,
        is_restored: bool,
    ) -> Result<Self, StorageError> {
        if is_restored || !bounds.is_usable() {
            let get_summary = |identity| WalSummary {
                file_identity: if is_restored { 0 } else { identity },
                ..bounds.summary.clone()
            };
            match Self::create(
                disk,
                bounds.format,
                bounds.start..end,
                bounds.discontinuity,
                get_summary,
            )
            .map_err(StorageError::from)
            {
                Err(error) if error.is_disk_full() && bounds.is_usable() => {}
                result => return result,
            }
        }
        let mut file =
            Self::open_with_slots(disk, bounds.format, bounds.slots, bounds.discontinuity)?;
        // The previous process may have ended between a write and its sync.
        file.file.sync()?;
        // Another append may come to end at their position.
        for &block in &bounds.orphan_blocks {
            file.write_blocks(block, &[0; BLOCK_BYTES])?;
            file.file.sync()?;
        }
        if bounds.state_version < BoundsFormat::COMPACT_VERSION {
            for slot in file.sort_slots(START_SLOTS) {
                file.write_start_slot(slot, bounds.start)?;
            }
        }
        file.set_start(bounds.start)?;
        file.set_end(end, &bounds.summary)?;
        Ok(file)
    }

    fn open_with_slots(
        disk: &dyn Disk,
        format: BoundsFormat,
        slots: Slots,
        discontinuity: Option<Discontinuity>,
    ) -> io::Result<Self> {
        let file = disk.open_file(BOUNDS_FILE, OpenMode::Direct)?;
        let identity = disk.get_file_identity(BOUNDS_FILE)?;
        Ok(Self { file, identity, buffer: AlignedBuffer::default(), format, slots, discontinuity })
    }

    /// Fails if the file is missing or unreadable, or if both start slots are damaged. The WAL
    /// writes one slot at a time, so it may be in use.
    pub fn verify(disk: &dyn Disk) -> Result<(), StorageError> {
        let bounds = Bounds::read(disk)?;
        let is_intact = |&slot: &usize| bounds.slots[slot].iter().all(Option::is_some);
        match bounds.is_usable() && START_SLOTS.iter().any(is_intact) {
            true => Ok(()),
            false => Err(StorageError::damaged(BOUNDS_FILE, "its slots are missing or damaged")),
        }
    }

    pub fn get_identity(&self) -> u128 {
        self.identity
    }

    /// Records that everything before `end` is synced, which must be true already.
    ///
    /// The other slot keeps an earlier end. If this write is torn, recovery therefore finds a
    /// complete append after that one.
    pub fn set_end(&mut self, end: u64, summary: &WalSummary) -> io::Result<()> {
        if END_SLOTS.iter().any(|&slot| self.slots[slot] == [Some(end); 2]) {
            return Ok(());
        }
        let [older, newer] = self.sort_slots(END_SLOTS);
        let is_half_written = get_position(&self.slots, newer) == Some(end);
        let slot = if is_half_written { newer } else { older };
        let (bytes, overflow) = encode_end_slot(self.format, end, summary);
        // These go first, so that a killed process leaves no slot without them.
        if !overflow.is_empty() {
            let block = self.format.get_overflow_blocks(slot).start;
            self.write_blocks(block, &overflow).map_err(io::Error::other)?;
        }
        self.write_slot(slot, end, &bytes)
    }

    /// Records `start` in both slots, so that neither refers to files that are reused afterwards.
    pub fn set_start(&mut self, start: u64) -> io::Result<()> {
        for slot in self.sort_slots(START_SLOTS) {
            if self.slots[slot] != [Some(start); 2] {
                self.write_start_slot(slot, start)?;
            }
        }
        Ok(())
    }

    /// Records `discontinuity` in both start slots. After a disk-full error the call can be retried,
    /// since the slots are written in the same order.
    pub fn set_discontinuity(&mut self, discontinuity: Discontinuity) -> io::Result<()> {
        self.discontinuity = Some(discontinuity);
        let bytes = encode_start_slot(self.format, self.get_start(), self.discontinuity);
        START_SLOTS.into_iter().try_for_each(|slot| self.sync_slot(slot, &bytes))
    }

    pub fn get_end(&self) -> u64 {
        let end = END_SLOTS.iter().filter_map(|&slot| get_position(&self.slots, slot)).max();
        end.expect("recovery wrote an end slot")
    }

    fn get_start(&self) -> u64 {
        get_position(&self.slots, START_SLOTS[0]).expect("recovery wrote both slots")
    }

    fn sort_slots(&self, mut slots: [usize; 2]) -> [usize; 2] {
        slots.sort_by_key(|&slot| get_position(&self.slots, slot));
        slots
    }

    fn write_start_slot(&mut self, slot: usize, start: u64) -> io::Result<()> {
        self.write_slot(slot, start, &encode_start_slot(self.format, start, self.discontinuity))
    }

    fn write_slot(&mut self, slot: usize, position: u64, bytes: &[u8]) -> io::Result<()> {
        // The slot may have changed, so not even a disk-full error can be retried.
        self.sync_slot(slot, bytes).map_err(io::Error::other)?;
        self.slots[slot] = [Some(position); 2];
        Ok(())
    }

    fn sync_slot(&mut self, slot: usize, bytes: &[u8]) -> io::Result<()> {
        self.write_blocks(self.format.get_slot_blocks(slot).start, bytes)?;
        self.file.sync()
    }

    fn write_blocks(&mut self, first_block: usize, bytes: &[u8]) -> io::Result<()> {
        self.buffer.write_parts(&*self.file, (first_block * BLOCK_BYTES) as u64, &[bytes])
    }
}

fn get_position(slots: &Slots, slot: usize) -> Option<u64> {
    slots[slot][0].max(slots[slot][1])
}

fn encode_start_slot(
    format: BoundsFormat,
    start: u64,
    discontinuity: Option<Discontinuity>,
) -> [u8; BLOCK_BYTES] {
    let payload = discontinuity.map(Checksummed::new);
    encode_block(format, start, payload.iter().map(IntoBytes::as_bytes).cycle())
}

/// Returns the blocks of the slot, and the overflow pages that `summary` needs.
fn encode_end_slot(format: BoundsFormat, end: u64, summary: &WalSummary) -> (Vec<u8>, Vec<u8>) {
    let mut blocks = (summary.encode_pages(PAGE_BYTES))
        .map(|page| encode_block(format, end, page.chunks(PAYLOAD_BYTES)));
    let first_block = blocks.next().expect("a summary has a first page");
    let overflow: Vec<_> = blocks.take(format.get_overflow_page_count()).collect();
    (first_block.repeat(format.get_slot_blocks(END_SLOTS[0]).len()), overflow.into_flattened())
}

/// Each half of a block holds a copy of the position, and then the next of `payloads`.
fn encode_block<'a>(
    format: BoundsFormat,
    position: u64,
    mut payloads: impl Iterator<Item = &'a [u8]>,
) -> [u8; BLOCK_BYTES] {
    let version = format.get_version().into();
    let copy = SlotCopy { magic: MAGIC, version, position: position.into() };
    let copy = Checksummed::new(copy);
    let mut slot = [0; BLOCK_BYTES];
    for half in slot.chunks_mut(COPY_BYTES) {
        let payload = payloads.next().unwrap_or_default();
        half[..PAYLOAD_OFFSET].copy_from_slice(copy.as_bytes());
        half[PAYLOAD_OFFSET..][..payload.len()].copy_from_slice(payload);
    }
    slot
}

fn decode_summary(slot: &[u8]) -> Option<WalSummary> {
    let parts: Vec<_> = slot.chunks(COPY_BYTES).map(|half| &half[PAYLOAD_OFFSET..]).collect();
    WalSummary::decode(&parts.concat())
}

fn decode_copy(bytes: &[u8]) -> Result<Option<SlotCopy>, StorageError> {
    let Some(copy) = Checksummed::<SlotCopy>::decode(bytes).filter(|copy| copy.magic == MAGIC)
    else {
        return Ok(None);
    };
    StorageError::check_version(BOUNDS_FILE, copy.version.get(), BoundsFormat::MIRRORED_VERSION)?;
    Ok(Some(copy))
}
