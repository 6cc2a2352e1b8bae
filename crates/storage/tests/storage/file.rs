mod parity;

use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_storage::{
    Disk, StorageError, Wal, WalOptions, WalRecord, WriteSize, read_file,
    read_file_with_correction, remove_temporary_files, write_file, write_file_with_digest,
};

#[test]
fn payloads_round_trip_at_block_and_buffer_boundaries() {
    let disk = MemoryDisk::new();
    for length in [0, 1, 4071, 4072, 4073, (4 << 20) - 24, 9 << 20] {
        let payload: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        write_file(&disk, "file", &payload).unwrap();
        assert!(read_file(&disk, "file").unwrap() == payload, "length {length}");
    }
}

#[test]
fn a_file_is_written_in_parts_of_128_kib_only_with_the_small_write_size() {
    let count_extra_writes = |write: &dyn Fn(Arc<MemoryDisk>, Vec<u8>)| {
        let [small, large] = [100 << 10, 2000 << 10].map(|length| {
            let disk = Arc::new(MemoryDisk::new());
            write(disk.clone(), vec![7; length]);
            disk.get_write_count()
        });
        large - small
    };
    assert_eq!(count_extra_writes(&|disk, bytes| write_file(&*disk, "file", &bytes).unwrap()), 0);
    for (write_size, expected) in [(WriteSize::Small, 15), (WriteSize::Large, 0)] {
        let write = |disk: Arc<MemoryDisk>, bytes: Vec<u8>| {
            write_file_with_digest(&*disk, "file", &[&bytes], false, write_size).unwrap()
        };
        assert_eq!(count_extra_writes(&write), expected, "{write_size:?}");
    }
    let append = |disk, bytes: Vec<u8>| {
        let record = WalRecord { group: 0, header: Vec::new(), body: bytes.into() };
        Wal::create(disk, WalOptions::default()).unwrap().append(&[record]).unwrap()
    };
    assert_eq!(count_extra_writes(&|disk, bytes| append(disk, bytes)), 0);
}

#[test]
fn a_crash_at_any_write_leaves_the_old_or_the_new_payload() {
    let (old, new) = (vec![1; 5000], vec![2; 9000]);
    for (write_count, seed) in (0..=5).flat_map(|count| (0..50).map(move |seed| (count, seed))) {
        let disk = MemoryDisk::new();
        write_file(&disk, "file", &old).unwrap();
        disk.fail_writes_after(write_count);
        let is_written = write_file(&disk, "file", &new).is_ok();
        assert_eq!(is_written, write_count == 5);
        disk.crash(seed);
        remove_temporary_files(&disk).unwrap();
        assert_eq!(disk.list_files().unwrap(), ["file"]);
        let payload = read_file(&disk, "file").unwrap();
        assert!(payload == new || payload == old && !is_written);
    }
}

#[test]
fn a_full_disk_keeps_the_old_payload_and_no_temporary_file() {
    let disk = MemoryDisk::new();
    write_file(&disk, "file", b"old").unwrap();
    disk.set_capacity(Some(disk.get_used_bytes()));
    assert!(write_file(&disk, "file", b"new").unwrap_err().is_disk_full());
    assert_eq!(disk.list_files().unwrap(), ["file"]);
    assert_eq!(read_file(&disk, "file").unwrap(), b"old");
}

#[test]
fn a_change_to_any_byte_is_damage() {
    let disk = MemoryDisk::new();
    for offset in 0..4096 {
        write_file(&disk, "file", &[9; 100]).unwrap();
        disk.corrupt_file("file", |bytes| bytes[offset] ^= 1).unwrap();
        assert!(read_file(&disk, "file").unwrap_err().is_damage(), "offset {offset}");
    }
}

#[test]
fn a_newer_format_is_refused_and_is_not_damage() {
    let disk = MemoryDisk::new();
    write_file(&disk, "file", b"payload").unwrap();
    let set_version = |bytes: &mut [u8]| {
        bytes[4] = 3;
        let checksum = crc32fast::hash(&bytes[..20]);
        bytes[20..24].copy_from_slice(&checksum.to_le_bytes());
    };
    disk.corrupt_file("file", set_version).unwrap();
    let error = read_file(&disk, "file").unwrap_err();
    assert!(matches!(error, StorageError::UnsupportedVersion { version: 3, .. }), "{error}");
}

#[test]
fn a_file_with_a_digest_survives_any_flipped_bit() {
    let (disk, payload) = (MemoryDisk::new(), [9; 1000]);
    for offset in 0..4096 {
        write_file_with_digest(&disk, "file", &[&payload], false, WriteSize::Large).unwrap();
        assert_eq!(read_file(&disk, "file").unwrap(), payload);
        disk.corrupt_file("file", |bytes| bytes[offset] ^= 1 << (offset % 8)).unwrap();
        assert!(read_file(&disk, "file").unwrap_err().is_damage(), "offset {offset}");
        assert_eq!(read_file_with_correction(&disk, "file").unwrap(), payload, "offset {offset}");
    }
}

#[test]
fn a_digest_rejects_damage_that_has_the_checksum_of_one_flipped_bit() {
    // The generator polynomial of CRC-32 leaves the checksum unchanged at any offset.
    const GENERATOR: [u8; 5] = [0x41, 0x06, 0x71, 0xDB, 0x01];
    let disk = MemoryDisk::new();
    write_file_with_digest(&disk, "file", &[&[9; 1000]], false, WriteSize::Large).unwrap();
    let add_generator = |bytes: &mut [u8]| {
        bytes[500..].iter_mut().zip(GENERATOR).for_each(|(byte, mask)| *byte ^= mask)
    };
    disk.corrupt_file("file", add_generator).unwrap();
    assert!(read_file(&disk, "file").is_ok());
    disk.corrupt_file("file", |bytes| bytes[700] ^= 1).unwrap();
    assert!(read_file_with_correction(&disk, "file").unwrap_err().is_damage());
}
