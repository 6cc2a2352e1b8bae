//! The header and payload of a checksummed file.

#![no_main]

use bursa_memory_storage::MemoryDisk;
use bursa_storage::{StorageError, read_file, write_file};

libfuzzer_sys::fuzz_target!(|prefix: &[u8]| {
    let disk = MemoryDisk::new();
    write_file(&disk, "file", b"payload").unwrap();
    let overwrite =
        |bytes: &mut [u8]| bytes.iter_mut().zip(prefix).for_each(|(old, new)| *old ^= new);
    disk.corrupt_file("file", overwrite).unwrap();
    assert!(!matches!(read_file(&disk, "file"), Err(StorageError::Io(_))));
});
