//! A disk that counts its reads and its written bytes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bursa_storage::{Disk, DiskFile, OpenMode, OsDisk};

#[derive(Debug)]
pub struct CountingDisk {
    pub disk: OsDisk,
    pub counts: Arc<Counts>,
}

#[derive(Debug, Default)]
pub struct Counts {
    pub read_count: AtomicU64,
    pub written_bytes: AtomicU64,
}

struct CountingFile(Box<dyn DiskFile>, Arc<Counts>);

impl Disk for CountingDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(CountingFile(self.disk.open_file(name, mode)?, self.counts.clone())))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.link_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_free_bytes()
    }

    fn get_file_identity(&self, name: &str) -> io::Result<u128> {
        self.disk.get_file_identity(name)
    }
}

impl DiskFile for CountingFile {
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.read_count.fetch_add(1, Relaxed);
        self.0.read_at(offset, buffer)
    }

    fn prefetch(&self, offset: u64, length: u64) {
        self.0.prefetch(offset, length);
    }

    fn advise_random_reads(&self) {
        self.0.advise_random_reads();
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.0.write_at(offset, bytes)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.0.allocate(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}
