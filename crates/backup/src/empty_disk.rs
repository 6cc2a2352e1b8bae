use std::io::{self, ErrorKind};

use bursa_storage::{Disk, DiskFile, OpenMode};

/// A disk without files or space, for a history that is only read from an object store.
#[derive(Debug)]
pub(crate) struct EmptyDisk;

impl Disk for EmptyDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn open_file(&self, _: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        Err(if mode.is_creating() { ErrorKind::StorageFull } else { ErrorKind::NotFound }.into())
    }

    fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        Err(ErrorKind::NotFound.into())
    }

    fn link_file(&self, _: &str, _: &str) -> io::Result<()> {
        Err(ErrorKind::NotFound.into())
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::NotFound.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn get_file_identity(&self, _: &str) -> io::Result<u128> {
        Err(ErrorKind::NotFound.into())
    }
}
