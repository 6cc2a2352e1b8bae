//! The file system operations that storage needs.

mod buffer;
mod os;

use std::fmt::Debug;
use std::io;

pub(crate) use buffer::AlignedBuffer;
pub use buffer::WriteSize;
pub use os::OsDisk;

/// The alignment of direct I/O. A power loss damages no block that was not being written.
pub const BLOCK_BYTES: usize = 4096;

/// A flat directory of files. Changes to the directory are durable after `sync_directory`.
pub trait Disk: Send + Sync + Debug {
    /// Returns the names of all files, sorted.
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>>;
    /// Atomically replaces any file named `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives the file `from` the second name `to`, which must be unused.
    fn link_file(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    fn get_free_bytes(&self) -> io::Result<u64>;
    /// Identifies the inode: its number in the high 64 bits, and its birth time in the low 64. A
    /// write, rename, `chown` or reboot keeps the value, and a copy of the file has another.
    fn get_file_identity(&self, name: &str) -> io::Result<u128>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Reads an existing file through the page cache, at any alignment.
    Cached,
    /// Reads and writes an existing file without the page cache. Offsets, lengths and buffer
    /// addresses must be multiples of [`BLOCK_BYTES`].
    Direct,
    /// Like `Direct`, but creates the file. Fails if it exists.
    Create,
    /// Like `Create`, but through the page cache and at any alignment.
    CreateCached,
}

impl OpenMode {
    pub fn is_creating(self) -> bool {
        matches!(self, Self::Create | Self::CreateCached)
    }

    pub fn is_direct(self) -> bool {
        matches!(self, Self::Direct | Self::Create)
    }
}

/// An open file. Changes are durable after `sync`.
pub trait DiskFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    /// Fills `buffer`, or fails with `UnexpectedEof`. An unreadable sector is `InvalidData`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Hints that a range will be read soon, so that the device can serve many reads at once.
    fn prefetch(&self, _offset: u64, _length: u64) {}
    /// Hints that a read should load no more than its own range.
    fn advise_random_reads(&self) {}
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Extends the file to `length` with zeros, and reserves the space without writing it.
    fn allocate(&self, length: u64) -> io::Result<()>;
    /// Never fails with a disk-full error, since a failed sync cannot be retried. After one
    /// failure every sync on the disk fails, so that the next WAL append ends the process.
    fn sync(&self) -> io::Result<()>;
}
