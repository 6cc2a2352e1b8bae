//! WAL recovery. A log that opens must accept an append and return it.

#![no_main]

use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_storage::{BLOCK_BYTES, Disk, StorageError, Wal, WalOptions, WalRecord};

const OPTIONS: WalOptions = WalOptions { file_bytes: 3 * BLOCK_BYTES as u64 };

/// A file, a half block in it, an offset in that, and the bytes to write there.
type Change = (u8, u8, u8, Vec<u8>);

libfuzzer_sys::fuzz_target!(|changes: Vec<Change>| {
    let disk = Arc::new(MemoryDisk::new());
    let mut wal = Wal::create(disk.clone(), OPTIONS).unwrap();
    let record = WalRecord { group: 1, header: vec![2; 3], body: vec![4; 5].into() };
    for index in 0..8 {
        wal.append(&vec![record.clone(); 1 + index % 2]).unwrap();
        wal.release(wal.get_position() / 2).unwrap();
    }
    let names = disk.list_files().unwrap();
    for (file, half_block, offset, bytes) in changes {
        let start = usize::from(half_block % 8) * BLOCK_BYTES / 2 + usize::from(offset % 64);
        let overwrite = |file: &mut [u8]| {
            file.iter_mut().skip(start).zip(bytes).for_each(|(old, new)| *old = new);
        };
        disk.corrupt_file(&names[usize::from(file) % names.len()], overwrite).unwrap();
    }

    match Wal::open(disk.clone(), OPTIONS) {
        Ok((mut wal, _)) => {
            let position = wal.get_position();
            wal.append(std::slice::from_ref(&record)).unwrap();
            let (_, mut recovery) = Wal::open(disk, OPTIONS).unwrap();
            assert_eq!(recovery.records.pop(), Some((position, record)));
        }
        Err(error) => assert!(!matches!(error, StorageError::Io(_)), "{error}"),
    }
});
