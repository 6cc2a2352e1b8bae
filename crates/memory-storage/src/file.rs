//! The contents of a simulated file, and what a power loss does to them.

use rand::Rng;
use rand::rngs::SmallRng;

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Debug, Default)]
pub struct MemoryFile {
    /// The disk's write count at the last change.
    pub last_write: u64,
    /// The written prefix. The rest of `length` reads as zeros and takes no memory.
    pub bytes: Vec<u8>,
    pub length: usize,
    synced_length: usize,
    /// The offset and the previous contents of each write since the last sync.
    undo_log: Vec<(usize, Vec<u8>)>,
}

impl MemoryFile {
    pub fn read_at(&self, offset: usize, buffer: &mut [u8]) {
        let stored = self.bytes.get(offset..).unwrap_or_default();
        let (head, tail) = buffer.split_at_mut(stored.len().min(buffer.len()));
        head.copy_from_slice(&stored[..head.len()]);
        tail.fill(0);
    }

    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.length = self.length.max(end);
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.undo_log.push((offset, self.bytes[offset..end].to_vec()));
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    pub fn sync(&mut self) {
        self.synced_length = self.length;
        self.undo_log.clear();
    }

    /// Keeps, loses, tears or garbles each unsynced write, independently of the others.
    pub fn crash(&mut self, random: &mut SmallRng) {
        for (offset, previous) in self.undo_log.drain(..).rev() {
            let current = &mut self.bytes[offset..offset + previous.len()];
            match random.random_range(0..7) {
                0..2 => {}
                2..4 => current.copy_from_slice(&previous),
                4..6 => tear_sectors(current, &previous, random),
                _ => random.fill(current),
            }
        }
        if self.length != self.synced_length && random.random() {
            self.length = self.synced_length;
            self.bytes.truncate(self.length);
        }
        self.sync();
    }
}

fn tear_sectors(current: &mut [u8], previous: &[u8], random: &mut SmallRng) {
    for (sector, previous) in current.chunks_mut(SECTOR_BYTES).zip(previous.chunks(SECTOR_BYTES)) {
        let written_bytes = match random.random_range(0..5) {
            0..2 => 0,
            2..4 => sector.len(),
            _ => random.random_range(0..sector.len()),
        };
        sector[written_bytes..].copy_from_slice(&previous[written_bytes..]);
    }
}
