use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bursa_storage::{BLOCK_BYTES, Disk, DiskFile, OpenMode};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::file::MemoryFile;

const CAPACITY_BYTES_DEFAULT: u64 = 1 << 40;

/// A deterministic in-memory disk with fault injection. Clones share the disk.
///
/// A "write" is any operation that changes the disk, syncs and directory changes included.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<State>>,
}

/// The contents of a [`MemoryDisk`] at one moment.
#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    files: BTreeMap<Inode, MemoryFile>,
    directory: BTreeMap<String, Inode>,
    synced_directory: BTreeMap<String, Inode>,
    unsynced_changes: Vec<DirectoryChange>,
}

type Inode = u64;

/// Creation, removal or both at once, which is a rename.
#[derive(Clone, Debug)]
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, Inode)>,
}

#[derive(Debug, Default)]
struct State {
    image: DiskImage,
    capacity_bytes: Option<u64>,
    is_copy_on_write: bool,
    /// Also the source of inodes, so it never decreases.
    write_count: u64,
    /// The `write_count` from which writes fail.
    first_failing_write: Option<u64>,
    has_failed: bool,
    /// No file can be renamed to a name that starts with this.
    failing_prefix: Option<&'static str>,
    /// Reads that touch one of these blocks fail.
    unreadable_blocks: Vec<(Inode, Range<u64>)>,
    tamper_count: u64,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Simulates a power loss: any subset of the unsynced changes survives, possibly torn.
    pub fn crash(&self, seed: u64) {
        self.clear_failure();
        let mut random = SmallRng::seed_from_u64(seed);
        let image = &mut self.lock().image;
        image.directory = image.synced_directory.clone();
        for change in std::mem::take(&mut image.unsynced_changes) {
            if random.random() {
                image.change_directory(change);
            }
        }
        image.sync_directory();
        image.files.values_mut().for_each(|file| file.crash(&mut random));
    }

    /// Lets `write_count` more writes succeed. Later ones fail without effect, until `crash`,
    /// `clear_failure`, `restore_image` or `wipe`.
    pub fn fail_writes_after(&self, write_count: u64) {
        let mut state = self.lock();
        state.first_failing_write = Some(state.write_count + write_count);
    }

    /// Whether a write has failed because of `fail_writes_after`.
    pub fn has_failed(&self) -> bool {
        self.lock().has_failed
    }

    /// Ends `fail_writes_after` and keeps unsynced changes, as a process restart does.
    pub fn clear_failure(&self) {
        let mut state = self.lock();
        state.first_failing_write = None;
        state.has_failed = false;
    }

    pub fn get_write_count(&self) -> u64 {
        self.lock().write_count
    }

    /// Sets the total size of the disk. `None` restores the default of 1 TiB.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes every write use up capacity, as on Btrfs or ZFS with snapshots.
    pub fn set_copy_on_write(&self, is_copy_on_write: bool) {
        self.lock().is_copy_on_write = is_copy_on_write;
    }

    pub fn set_failing_prefix(&self, prefix: Option<&'static str>) {
        self.lock().failing_prefix = prefix;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.lock().image.get_used_bytes()
    }

    /// Changes the written bytes of a file durably, without changing its identity.
    pub fn corrupt_file(&self, name: &str, corrupt: impl FnOnce(&mut [u8])) -> io::Result<()> {
        let image = &mut self.begin_tampering().image;
        corrupt(&mut image.get_file(image.get_inode(name)?)?.bytes);
        Ok(())
    }

    /// Shortens a file durably, without changing its identity.
    pub fn truncate_file(&self, name: &str, length: usize) -> io::Result<()> {
        let image = &mut self.begin_tampering().image;
        let file = image.get_file(image.get_inode(name)?)?;
        file.length = file.length.min(length);
        file.bytes.truncate(length);
        file.sync();
        Ok(())
    }

    /// Removes a file durably, whatever faults are injected.
    pub fn lose_file(&self, name: &str) {
        self.put_file(name, None, false);
    }

    /// Fails the reads of `blocks` of a file, until `clear_read_errors`.
    pub fn add_read_errors(&self, name: &str, blocks: Range<u64>) -> io::Result<()> {
        let mut state = self.begin_tampering();
        let inode = state.image.get_inode(name)?;
        state.unreadable_blocks.push((inode, blocks));
        Ok(())
    }

    pub fn clear_read_errors(&self) {
        self.lock().unreadable_blocks.clear();
    }

    /// Counts the changes of durable data that did not come through the [`Disk`] trait.
    pub fn get_tamper_count(&self) -> u64 {
        self.lock().tamper_count
    }

    /// Flips one bit of a file, in a byte that is not zero because most zeros are padding.
    pub fn flip_bit(&self, name: &str, seed: u64) -> io::Result<()> {
        let mut random = SmallRng::seed_from_u64(seed);
        self.corrupt_file(name, |bytes| {
            let count = bytes.iter().filter(|byte| **byte != 0).count();
            let index = random.random_range(0..count.max(1));
            if let Some(byte) = bytes.iter_mut().filter(|byte| **byte != 0).nth(index) {
                *byte ^= 1 << random.random_range(0..8);
            }
        })
    }

    pub fn get_image(&self) -> DiskImage {
        self.lock().image.clone()
    }

    /// Rolls the block device back to `image`. Files keep the identities that they had then.
    pub fn restore_image(&self, image: DiskImage) {
        self.clear_failure();
        let mut state = self.begin_tampering();
        let last_inode = image.files.keys().next_back().copied().unwrap_or(0);
        state.write_count = state.write_count.max(last_inode);
        state.image = image;
    }

    /// Returns the value of `get_write_count` at the last change of a file.
    pub fn get_last_write(&self, name: &str) -> io::Result<u64> {
        let image = &mut self.lock().image;
        Ok(image.get_file(image.get_inode(name)?)?.last_write)
    }

    /// Durably replaces the file `name` with `source`, or removes it. Ignores injected faults.
    pub(crate) fn put_file(&self, name: &str, source: Option<MemoryFile>, keeps_inode: bool) {
        let state = &mut *self.begin_tampering();
        state.write_count += 1;
        let image = &mut state.image;
        let old_inode = image.directory.remove(name);
        if let Some(mut file) = source {
            let inode = old_inode.filter(|_| keeps_inode).unwrap_or(state.write_count);
            file.sync();
            image.files.insert(inode, file);
            image.directory.insert(name.to_owned(), inode);
        }
        image.sync_directory();
    }

    pub fn wipe(&self) {
        self.restore_image(DiskImage::default());
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a thread panicked while using the disk")
    }

    fn begin_tampering(&self) -> MutexGuard<'_, State> {
        let mut state = self.lock();
        state.tamper_count += 1;
        state
    }

    fn begin_write(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock();
        if state.first_failing_write.is_some_and(|first| state.write_count >= first) {
            state.has_failed = true;
            return Err(io::Error::other("injected write failure"));
        }
        state.write_count += 1;
        Ok(state)
    }
}

impl State {
    fn get_free_bytes(&self) -> u64 {
        let capacity_bytes = self.capacity_bytes.unwrap_or(CAPACITY_BYTES_DEFAULT);
        capacity_bytes.saturating_sub(self.image.get_used_bytes())
    }

    /// Returns the file for modification, if the disk has room for it to be `length` bytes long.
    fn modify_file(&mut self, inode: Inode, length: usize) -> io::Result<&mut MemoryFile> {
        let growth = length.saturating_sub(self.image.get_file(inode)?.length);
        if growth > 0 && growth as u64 > self.get_free_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = self.image.get_file(inode)?;
        file.last_write = self.write_count;
        Ok(file)
    }
}

impl DiskImage {
    pub fn list_files(&self) -> impl Iterator<Item = &str> {
        self.directory.keys().map(String::as_str)
    }

    pub(crate) fn find_file(&self, name: &str) -> Option<&MemoryFile> {
        self.files.get(self.directory.get(name)?)
    }

    fn get_inode(&self, name: &str) -> io::Result<Inode> {
        let not_found = || io::Error::new(ErrorKind::NotFound, format!("{name}: no such file"));
        self.directory.get(name).copied().ok_or_else(not_found)
    }

    fn get_file(&mut self, inode: Inode) -> io::Result<&mut MemoryFile> {
        self.files.get_mut(&inode).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn get_used_bytes(&self) -> u64 {
        self.directory.values().map(|inode| self.files[inode].length as u64).sum()
    }

    fn change_directory(&mut self, change: DirectoryChange) {
        if let Some(name) = &change.removed {
            self.directory.remove(name);
        }
        self.directory.extend(change.added.clone());
        self.unsynced_changes.push(change);
    }

    fn sync_directory(&mut self) {
        self.unsynced_changes.clear();
        self.synced_directory = self.directory.clone();
        let linked: BTreeSet<Inode> = self.directory.values().copied().collect();
        self.files.retain(|inode, _| linked.contains(inode));
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock().image.directory.keys().cloned().collect())
    }

    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        if mode.is_creating() {
            let mut state = self.begin_write()?;
            if state.image.directory.contains_key(name) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            let inode = state.write_count;
            state.image.files.insert(inode, MemoryFile::default());
            let added = Some((name.to_owned(), inode));
            state.image.change_directory(DirectoryChange { removed: None, added });
        }
        let inode = self.lock().image.get_inode(name)?;
        Ok(Box::new(OpenFile { disk: self.clone(), inode, mode }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        if self.lock().failing_prefix.is_some_and(|prefix| to.starts_with(prefix)) {
            return Err(ErrorKind::QuotaExceeded.into());
        }
        let image = &mut self.begin_write()?.image;
        let added = Some((to.to_owned(), image.get_inode(from)?));
        image.change_directory(DirectoryChange { removed: Some(from.to_owned()), added });
        Ok(())
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        let image = &mut self.begin_write()?.image;
        let added = Some((to.to_owned(), image.get_inode(from)?));
        if image.directory.contains_key(to) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        image.change_directory(DirectoryChange { removed: None, added });
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let image = &mut self.begin_write()?.image;
        image.get_inode(name)?;
        image.change_directory(DirectoryChange { removed: Some(name.to_owned()), added: None });
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.begin_write()?.image.sync_directory();
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(self.lock().get_free_bytes())
    }

    fn get_file_identity(&self, name: &str) -> io::Result<u128> {
        Ok(u128::from(self.lock().image.get_inode(name)?) << 64)
    }
}

struct OpenFile {
    disk: MemoryDisk,
    inode: Inode,
    mode: OpenMode,
}

impl OpenFile {
    /// Enforces the rules of direct I/O, which not every real file system does.
    fn assert_aligned(&self, offset: u64, bytes: &[u8]) {
        let bits = offset as usize | bytes.len() | bytes.as_ptr().addr();
        let is_aligned = bits.is_multiple_of(BLOCK_BYTES);
        assert!(!self.mode.is_direct() || is_aligned, "unaligned direct I/O at {offset}");
    }
}

impl DiskFile for OpenFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.lock().image.get_file(self.inode)?.length as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.assert_aligned(offset, buffer);
        let mut state = self.disk.lock();
        let is_touched = |(inode, blocks): &(Inode, Range<u64>)| {
            *inode == self.inode
                && offset / (BLOCK_BYTES as u64) < blocks.end
                && (offset + buffer.len() as u64).div_ceil(BLOCK_BYTES as u64) > blocks.start
        };
        if state.unreadable_blocks.iter().any(is_touched) {
            return Err(io::Error::new(ErrorKind::InvalidData, "injected read error"));
        }
        let file = state.image.get_file(self.inode)?;
        if offset.saturating_add(buffer.len() as u64) > file.length as u64 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        file.read_at(offset as usize, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert_ne!(self.mode, OpenMode::Cached, "write to a read-only file");
        self.assert_aligned(offset, bytes);
        let mut state = self.disk.begin_write()?;
        if state.is_copy_on_write {
            let free_bytes = state.get_free_bytes().checked_sub(bytes.len() as u64);
            let free_bytes = free_bytes.ok_or(ErrorKind::StorageFull)?;
            state.capacity_bytes = Some(state.image.get_used_bytes() + free_bytes);
        }
        let offset = offset as usize;
        state.modify_file(self.inode, offset + bytes.len())?.write_at(offset, bytes);
        Ok(())
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        let mut state = self.disk.begin_write()?;
        let file = state.modify_file(self.inode, length as usize)?;
        file.length = file.length.max(length as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.begin_write()?.image.get_file(self.inode)?.sync();
        Ok(())
    }
}
