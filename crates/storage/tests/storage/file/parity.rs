//! Files that are read in windows, and whose damaged blocks are reconstructed from parity.

use std::ops::Range;

use bursa_memory_storage::MemoryDisk;
use bursa_storage::{
    BLOCK_BYTES, StorageError, WriteSize, read_file_with_correction, stream_file, verify_file,
    write_file_with_digest,
};

/// Returns the payload, and the number of blocks of the file.
fn write_payload(disk: &MemoryDisk, length: usize, has_parity: bool) -> (Vec<u8>, usize) {
    let payload = Vec::from_iter((0..length).map(|index| (index % 251 + 1) as u8));
    write_file_with_digest(
        disk,
        "file",
        &Vec::from_iter(payload.chunks(5000)),
        has_parity,
        WriteSize::Small,
    )
    .unwrap();
    (payload, disk.get_used_bytes() as usize / BLOCK_BYTES)
}

fn read_payload(disk: &MemoryDisk) -> Result<Vec<u8>, StorageError> {
    stream_file(disk, "file", |chunks, length| {
        let payload = Vec::from_iter(chunks).concat();
        assert_eq!(payload.len(), length);
        Ok(payload)
    })
}

/// A second call restores the blocks.
fn invert_blocks(disk: &MemoryDisk, indexes: Range<usize>) {
    let range = indexes.start * BLOCK_BYTES..indexes.end * BLOCK_BYTES;
    disk.corrupt_file("file", |bytes| bytes[range].iter_mut().for_each(|it| *it = !*it)).unwrap();
}

#[test]
fn a_payload_of_any_length_is_streamed_with_and_without_parity() {
    // The header and the digest take 56 bytes.
    let boundaries = [56, BLOCK_BYTES, 127 * BLOCK_BYTES, 1 << 20, 4 << 20];
    for length in boundaries.into_iter().flat_map(|end| [end - 56, end - 55, end - 24, end]) {
        for has_parity in [false, true] {
            let disk = MemoryDisk::new();
            let (payload, _) = write_payload(&disk, length, has_parity);
            assert!(read_payload(&disk).unwrap() == payload, "{length} bytes");
            assert!(read_file_with_correction(&disk, "file").unwrap() == payload, "{length} bytes");
            assert_eq!(verify_file(&disk, "file").unwrap(), length);
        }
    }
}

#[test]
fn any_damaged_block_is_reconstructed_and_fails_verification() {
    for length in [0, 50_000, 1_100_000] {
        let disk = MemoryDisk::new();
        let (payload, block_count) = write_payload(&disk, length, true);
        for index in 0..block_count {
            invert_blocks(&disk, index..index + 1);
            assert!(read_payload(&disk).unwrap() == payload, "block {index} of {length} bytes");
            assert!(verify_file(&disk, "file").unwrap_err().is_damage(), "block {index}");
            invert_blocks(&disk, index..index + 1);
        }
    }
}

#[test]
fn a_run_of_127_blocks_is_reconstructed_and_a_longer_one_is_reported() {
    let disk = MemoryDisk::new();
    let (payload, _) = write_payload(&disk, 5 << 20, true);
    invert_blocks(&disk, 200..327);
    assert!(read_payload(&disk).unwrap() == payload);
    invert_blocks(&disk, 327..328);
    assert!(read_payload(&disk).unwrap_err().is_damage());
}

#[test]
fn unreadable_blocks_are_reconstructed() {
    let disk = MemoryDisk::new();
    let (payload, _) = write_payload(&disk, 2 << 20, true);
    [0..2, 300..310].into_iter().for_each(|blocks| disk.add_read_errors("file", blocks).unwrap());
    assert!(read_payload(&disk).unwrap() == payload);
    assert!(verify_file(&disk, "file").unwrap_err().is_damage());
}

#[test]
fn without_parity_only_a_flipped_bit_is_corrected() {
    let disk = MemoryDisk::new();
    let (payload, _) = write_payload(&disk, 50_000, false);
    disk.corrupt_file("file", |bytes| bytes[30_000] ^= 1).unwrap();
    assert!(read_payload(&disk).unwrap() == payload);
    assert!(verify_file(&disk, "file").unwrap_err().is_damage());
    invert_blocks(&disk, 3..4);
    assert!(read_payload(&disk).unwrap_err().is_damage());
}

#[test]
fn a_block_that_changes_after_its_verification_fails_the_read() {
    let disk = MemoryDisk::new();
    write_payload(&disk, 2 << 20, true);
    let result = stream_file(&disk, "file", |chunks, _| {
        invert_blocks(&disk, 300..301);
        Ok(chunks.count())
    });
    assert!(result.unwrap_err().is_damage());
}
